//! Rogues with good certificates make many connections to one host, in both directions, and spoil
//! the handshake, the greeting, the frames and the TLS records. An input is one act of a rogue.
//!
//! The sockets are real, so a seed repeats the acts but not always the kernel's timing.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

use amalgam_fuzz::{fuzz, mutate};
use amalgam_wire::frame::Framed;
use bytes::BytesMut;
use rand::seq::IndexedRandom;
use socket2::SockRef;

use super::*;

const VICTIM: usize = 1;
/// An honest peer, whose link must come to no harm.
const BYSTANDER: usize = 3;
/// One peer that chooses the link, and one for which the victim does.
const IMPERSONATED: [usize; 2] = [0, 2];
/// Certified, but not in the victim's cluster.
const OUTSIDER: usize = 4;

const ACTS: u64 = 2000;
const ROGUES_MAX: usize = 6;

/// The other end of one connection.
struct Rogue {
    socket: TcpStream,
    tls: rustls::Connection,
    has_greeted: bool,
}

impl Rogue {
    fn new(socket: TcpStream, tls: io::Result<impl Into<rustls::Connection>>) -> Self {
        socket.set_nonblocking(true).unwrap();
        socket.set_nodelay(true).unwrap();
        // Millions of orderly closes would use up the ports.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
        Self { socket, tls: tls.unwrap().into(), has_greeted: false }
    }

    /// Fails once the victim has hung up.
    fn act(&mut self, rng: &mut SmallRng, spoiling: f64) -> io::Result<()> {
        self.listen()?;
        let spoil = |rng: &mut SmallRng, sample: Vec<u8>, chance| {
            if rng.random_bool(chance) { mutate::bytes(rng, &sample, &sample) } else { sample }
        };
        if !self.tls.is_handshaking() {
            let mut plain = BytesMut::new();
            if !std::mem::replace(&mut self.has_greeted, true) || rng.random_bool(spoiling / 4.0) {
                let run: u64 = rng.random_range(0..2);
                plain.extend([run, mutate::number(rng, 0)].into_iter().flat_map(u64::to_le_bytes));
                plain.extend([amalgam_wire::PEER_VERSION.to_le_bytes(); 3].as_flattened());
            }
            for _ in 0..rng.random_range(0..3) {
                Message::from(MayForget::default()).write(&mut plain).unwrap();
            }
            self.tls.writer().write_all(&spoil(rng, plain.into(), spoiling))?;
        }
        let mut sealed = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut sealed)?;
        }
        self.socket.write_all(&spoil(rng, sealed, spoiling / 4.0))
    }

    fn listen(&mut self) -> io::Result<()> {
        match self.tls.read_tls(&mut self.socket) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
            _ => {}
        }
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        self.tls.reader().read_exact(&mut vec![0; state.plaintext_bytes_to_read()])
    }
}

#[test]
fn links() {
    let directory = tempfile::tempdir().unwrap();
    let layout = directory.path().to_owned();
    cluster(&layout, 5);
    fuzz(move |rng| {
        let configs = moved(&Layout(layout.clone()));
        let mut ends = vec![End::start(&configs[VICTIM]), End::start(&configs[BYSTANDER])];
        ends[0].expects_nonsense = true;
        ends[1].say(VICTIM as HostId, 0);
        run_until(&mut ends, |ends| !ends[0].heard.is_empty());

        besiege(&mut ends[0], &configs, rng);
        run_until(&mut ends, |ends| ends[0].links.connections.len() == 1);
        let victim = &mut ends[0];
        assert!(victim.heard.drain(1..).all(|(from, _)| IMPERSONATED.contains(&(from as usize))));

        ends.extend(IMPERSONATED.map(|host| End::start(&configs[host])));
        ends[1..].iter_mut().for_each(|end| end.say(VICTIM as HostId, 1));
        run_until(&mut ends, |ends| ends[0].heard.len() == 4);
        [0, 2, 3].into_iter().for_each(|host| ends[0].say(host, 2));
        run_until(&mut ends, |ends| ends[1..].iter().all(|end| end.heard.contains(&(1, 2))));
        assert!(ends[1..].iter().all(|end| end.losses == 0));
        ACTS
    });
}

/// The same hosts at addresses of their own, with the outsider left out of the cluster.
fn moved(layout: &Layout) -> Vec<HostConfig> {
    let mut configs =
        Vec::from_iter((0..5).map(|it| HostConfig::load(&layout.config(it)).unwrap()));
    let sites = setup::loopback_sites(5).unwrap();
    for (config, site) in configs.iter_mut().zip(&sites) {
        config.listen = site.address.to_bind();
        config.cluster.hosts.truncate(OUTSIDER);
        config
            .cluster
            .hosts
            .iter_mut()
            .zip(&sites)
            .for_each(|(it, at)| it.address = at.address.clone());
    }
    configs
}

fn besiege(victim: &mut End, configs: &[HostConfig], rng: &mut SmallRng) {
    let identity = |host: usize| Credentials::load(&configs[host]).unwrap();
    let identities = [0, 0, 0, 2, 2, 2, VICTIM, OUTSIDER].map(identity);
    let listeners = IMPERSONATED.map(|host| TcpListener::bind(configs[host].listen).unwrap());
    listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
    let spoiling = *[0.02, 0.1, 0.4].choose(rng).unwrap();
    let mut rogues = Vec::new();
    for _ in 0..ACTS {
        let identity = identities.choose(rng).unwrap();
        if let Ok((socket, _)) = listeners.choose(rng).unwrap().accept() {
            rogues.push(Rogue::new(socket, identity.accept()));
        } else if rogues.is_empty() || rng.random_bool(0.04) {
            let socket = TcpStream::connect(configs[VICTIM].listen).unwrap();
            rogues.push(Rogue::new(socket, identity.dial(VICTIM as HostId)));
        }
        let at = rng.random_range(0..rogues.len());
        if rogues[at].act(rng, spoiling).is_err() || rogues.len() > ROGUES_MAX {
            rogues.swap_remove(at);
        }
        if rng.random_bool(0.1) {
            victim.say(*IMPERSONATED.choose(rng).unwrap() as HostId, 0);
        }
        if rng.random() {
            victim.turn.now = victim.turn.now + Duration::from_millis(rng.random_range(0..4));
            victim.take_turn();
            assert_consistent(&victim.links);
        }
    }
    drop((rogues, listeners));
    victim.turn.now = victim.turn.now + REDIAL_PAUSE;
    victim.take_turn();
}

/// A peer's link and dial are connections that exist, and no other connection is a link.
fn assert_consistent(links: &Links) {
    for (host, peer) in (0..).zip(&links.peers) {
        let linked = links.connections.iter().filter(|(_, it)| it.stage == Stage::Linked(host));
        assert!(linked.map(|(&id, _)| id).eq(peer.link.map(|(id, _)| id)), "host {host}");
        assert!(peer.dial.is_none_or(|dial| links.connections.contains_key(&dial)), "host {host}");
    }
}
