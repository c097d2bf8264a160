//! Cuts that the kernel carries out, without privileges.
//!
//! A socket can be told to drop every packet that arrives with less than a given time to live.
//! Demanding the highest makes it deaf: data, acknowledgements and resets all vanish, and both ends
//! see what TCP really does in a partition.
//!
//! A paused daemon cannot change its sockets. So every socket demands a little at all times, and a
//! sender that is cut off gives its packets less than that.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use amalgam_daemon::Tap;
use amalgam_wire::HostId;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket};

const TTL_MUTE: u32 = 1;
const TTL_USUAL: u32 = 64;
const TTL_MAX: u32 = 255;

/// Which packets vanish.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Cut {
    /// Parts `hosts` from all others.
    Around { hosts: Vec<HostId>, one_way: bool },
    /// Parts these hosts from each other.
    Between(Vec<HostId>),
}

impl Cut {
    fn drops(&self, from: HostId, to: HostId) -> bool {
        match self {
            Self::Around { hosts, one_way } => {
                let (from_inside, to_inside) = (hosts.contains(&from), hosts.contains(&to));
                from_inside != to_inside && (from_inside || !one_way)
            }
            Self::Between(hosts) => hosts.contains(&from) && hosts.contains(&to),
        }
    }
}

/// One daemon's sockets, and the cuts in force.
#[derive(Clone)]
pub struct CutNetwork(Arc<Mutex<State>>);

struct State {
    host: HostId,
    cuts: Vec<Cut>,
    sockets: Vec<Tapped>,
}

struct Tapped {
    socket: Weak<Socket>,
    peer: HostId,
    /// The peer cannot yet tell whose socket this is, so this end stands in for it.
    dialling: bool,
    /// Whether it was last made deaf, and whether mute.
    set: Option<(bool, bool)>,
}

impl CutNetwork {
    pub fn new(host: HostId) -> Self {
        Self(Arc::new(Mutex::new(State { host, cuts: Vec::new(), sockets: Vec::new() })))
    }

    pub fn set_cuts(&self, cuts: Vec<Cut>) {
        let mut state = self.state();
        state.cuts = cuts;
        state.enforce();
    }

    fn tap(&self, peer: HostId, socket: &Arc<Socket>, dialling: bool) {
        let mut state = self.state();
        let socket = Arc::downgrade(socket);
        match state.sockets.iter_mut().find(|known| known.socket.ptr_eq(&socket)) {
            Some(known) => known.dialling = dialling,
            None => state.sockets.push(Tapped { socket, peer, dialling, set: None }),
        }
        state.enforce();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Tap for CutNetwork {
    fn dialling(&self, peer: HostId, socket: &Arc<Socket>) {
        self.tap(peer, socket, true);
    }

    fn identified(&self, peer: HostId, socket: &Arc<Socket>) {
        self.tap(peer, socket, false);
    }
}

impl State {
    fn enforce(&mut self) {
        let drops = |from, to| self.cuts.iter().any(|cut| cut.drops(from, to));
        self.sockets.retain_mut(|tapped| {
            let Some(socket) = tapped.socket.upgrade() else { return false };
            let mute = drops(self.host, tapped.peer);
            let deaf = drops(tapped.peer, self.host) || tapped.dialling && mute;
            if tapped.set.replace((deaf, mute)) != Some((deaf, mute)) {
                set_ttls(&socket, deaf, mute)
                    .expect("a cut that does not happen would fake a result");
            }
            true
        });
    }
}

fn set_ttls(socket: &Socket, deaf: bool, mute: bool) -> io::Result<()> {
    let least = if deaf { TTL_MAX } else { TTL_MUTE + 1 };
    let given = if mute { TTL_MUTE } else { TTL_USUAL };
    match socket.domain()? {
        Domain::IPV6 => socket.set_min_hopcount_v6(least).and(socket.set_unicast_hops_v6(given)),
        _ => socket.set_min_ttl_v4(least).and(socket.set_ttl_v4(given)),
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{ErrorKind, Read, Write},
        net::{TcpListener, TcpStream},
        time::Duration,
    };

    use super::*;

    #[test]
    fn a_cut_parts_its_hosts_from_the_others_only() {
        let both_ways = Cut::Around { hosts: vec![1, 2], one_way: false };
        assert!(both_ways.drops(1, 0) && both_ways.drops(0, 1));
        assert!(!both_ways.drops(1, 2) && !both_ways.drops(0, 3));
        let one_way = Cut::Around { hosts: vec![1, 2], one_way: true };
        assert!(one_way.drops(1, 0) && !one_way.drops(0, 1));
    }

    #[test]
    fn a_cut_link_leaves_every_other() {
        let link = Cut::Between(vec![1, 2]);
        assert!(link.drops(1, 2) && link.drops(2, 1));
        assert!(!link.drops(1, 0) && !link.drops(0, 2) && !link.drops(0, 3));
    }

    #[test]
    fn neither_data_nor_a_close_crosses_a_cut_until_it_heals() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let near = Arc::new(Socket::from(listener.accept().unwrap().0));
        let network = CutNetwork::new(0);
        network.identified(1, &near);
        network.set_cuts(vec![Cut::Around { hosts: vec![1], one_way: true }]);

        far.write_all(b"late").unwrap();
        drop(far);
        near.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!((&*near).read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        network.set_cuts(Vec::new());
        near.set_read_timeout(None).unwrap();
        assert_eq!(io::read_to_string(&*near).unwrap(), "late");
    }

    #[test]
    fn a_cut_holds_against_a_host_that_has_not_heard_of_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sender =
            Arc::new(Socket::from(TcpStream::connect(listener.local_addr().unwrap()).unwrap()));
        let paused = Arc::new(Socket::from(listener.accept().unwrap().0));
        CutNetwork::new(0).identified(1, &paused);
        let network = CutNetwork::new(1);
        network.identified(0, &sender);
        network.set_cuts(vec![Cut::Around { hosts: vec![1], one_way: true }]);

        (&*sender).write_all(b"x").unwrap();
        paused.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!((&*paused).read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        network.set_cuts(Vec::new());
        paused.set_read_timeout(None).unwrap();
        assert_eq!((&*paused).read(&mut [0]).unwrap(), 1);
    }
}
