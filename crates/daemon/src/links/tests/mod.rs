//! Real sockets and real TLS, on one thread, so that a test chooses whose turn it is.

mod admission;
mod fuzz;
mod versions;

use std::{fs, path::Path, time::Instant};

use amalgam_wire::{
    Stamp,
    peer::{Inquire, MayForget, Ping},
};
use mio::Events;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    dials::{DIALS_MAX, DIALS_MIN},
    *,
};
use crate::setup::{self, Authority, Layout};

/// The links of one daemon, and what its core would have heard.
struct End {
    links: Links,
    turn: Turn,
    heard: Vec<(HostId, u64)>,
    pinged_by: Vec<HostId>,
    losses: usize,
    expects_nonsense: bool,
}

impl End {
    fn start(config: &HostConfig) -> Self {
        let turn = Turn::new().unwrap();
        let patience = Duration::from_secs(30);
        let links = Links::listen(config, patience, Box::new(()), &turn.poller).unwrap();
        Self {
            links,
            turn,
            heard: Vec::new(),
            pinged_by: Vec::new(),
            losses: 0,
            expects_nonsense: false,
        }
    }

    fn say(&mut self, to: HostId, sequence: u64) {
        self.send(to, MayForget { below: Stamp { term: 0, sequence }, estate: None });
    }

    fn send(&mut self, to: HostId, message: impl Into<Message>) {
        self.links.send(to, message.into(), &mut self.turn);
    }

    fn take_turn(&mut self) {
        let mut events = Events::with_capacity(16);
        self.turn.poller.wait(&mut events, Some(Duration::ZERO)).unwrap();
        self.turn.now = self.turn.now + Duration::from_micros(1);
        for event in &events {
            match event.token().into() {
                Source::Connection(id) => self.links.on_ready(id, event, &mut self.turn),
                _ => self.links.accept(&mut self.turn).unwrap(),
            }
        }
        self.links.flush(&mut self.turn);
        for input in self.turn.inputs.drain(..) {
            match input {
                Input::Message(from, Message::MayForget(it)) => {
                    self.heard.push((from, it.below.sequence));
                }
                Input::Message(from, Message::Ping(_)) => self.pinged_by.push(from),
                Input::LinkLost(_) => self.losses += 1,
                other if !self.expects_nonsense => panic!("nobody said {other:?}"),
                _ => {}
            }
        }
    }
}

fn cluster(directory: &Path, hosts: u32) -> Vec<HostConfig> {
    let (layout, sites) = (Layout(directory.to_owned()), setup::loopback_sites(hosts).unwrap());
    setup::init(
        &layout,
        &sites,
        Some(1),
        &setup::Choices { machines_are_never_rolled_back: Some(true), ..Default::default() },
    )
    .unwrap();
    (0..hosts).map(|host| HostConfig::load(&layout.config(host)).unwrap()).collect()
}

fn run_until(ends: &mut [End], done: impl Fn(&[End]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !done(ends) {
        assert!(Instant::now() < deadline, "it never happened");
        ends.iter_mut().for_each(End::take_turn);
    }
}

#[test]
fn two_hosts_that_dial_at_once_end_with_one_link_and_lose_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let mut crossed = 0;
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut ends = [End::start(&configs[0]), End::start(&configs[1])];
        let mut said = [0, 0];
        for _ in 0..40 {
            let host = random.random_range(0..2);
            if random.random_bool(0.5) {
                ends[host].say(1 - host as HostId, said[host]);
                said[host] += 1;
            }
            ends[host].take_turn();
        }
        run_until(&mut ends, |ends| {
            let all_heard = (0..2).all(|host| ends[1 - host].heard.len() as u64 >= said[host]);
            all_heard && ends.iter().all(|end| end.links.connections.len() == 1)
        });
        for host in 0..2 {
            let in_order: Vec<_> = (0..said[host]).map(|n| (host as HostId, n)).collect();
            assert_eq!(ends[1 - host].heard, in_order, "seed {seed}");
            assert_eq!(ends[host].losses, 0, "seed {seed}");
        }
        crossed += usize::from(ends[0].links.opened == 2);
    }
    assert!(crossed > 50, "only {crossed} runs had crossing dials");
}

#[test]
fn a_new_copy_of_a_peer_takes_over_a_link_that_looks_alive() {
    for (stays, moves) in [(0, 1), (1, 0)] {
        let directory = tempfile::tempdir().unwrap();
        let mut configs = cluster(directory.path(), 2);
        let mut ends = vec![End::start(&configs[stays]), End::start(&configs[moves])];
        ends[1].say(stays as HostId, 1);
        run_until(&mut ends, |ends| !ends[0].heard.is_empty());

        let _frozen = ends.pop();
        configs[moves].listen.set_port(0);
        ends.push(End::start(&configs[moves]));
        ends[1].say(stays as HostId, 2);
        run_until(&mut ends, |ends| ends[0].heard.len() == 2);
        assert_eq!(ends[0].losses, 1);
        ends[0].say(moves as HostId, 3);
        run_until(&mut ends, |ends| ends[1].heard == [(stays as HostId, 3)]);
    }
}

/// Links two hosts, and has the second drop the link's packets until the first notices.
fn stick(ends: &mut [End], from: usize, to: usize) {
    ends[from].say(to as HostId, 1);
    run_until(ends, |ends| ends[to].heard.len() == 1);
    only_connection(&ends[to]).stream.socket.set_min_ttl_v4(255).unwrap();
    ends[from].say(to as HostId, 2);
    run_until(ends, |ends| only_connection(&ends[from]).is_stuck());
    ends[from].turn.now = ends[from].turn.now + INSPECTION_PAUSE;
    ends[from].say(to as HostId, 3);
    ends[from].take_turn();
    assert_eq!(ends[from].links.connections.len(), 2);
}

fn only_connection(end: &End) -> &Connection {
    end.links.connections.values().next().unwrap()
}

#[test]
fn a_stuck_link_gives_way_to_a_connection_that_gets_through() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    for (from, to) in [(0, 1), (1, 0)] {
        let mut ends: Vec<End> = configs.iter().map(End::start).collect();
        stick(&mut ends, from, to);
        run_until(&mut ends, |ends| ends[from].losses == 1);
        ends[from].say(to as HostId, 4);
        run_until(&mut ends, |ends| ends[to].heard.len() == 2);
        assert_eq!(ends[to].heard, [(from as HostId, 1), (from as HostId, 4)]);
    }
}

#[test]
fn a_link_is_not_bypassed_for_a_packet_that_is_under_a_second_late() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    let began = Instant::now();
    stick(&mut ends, 0, 1);
    assert!(began.elapsed() > Duration::from_secs(1));
}

#[test]
fn a_stuck_link_that_recovers_first_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    stick(&mut ends, 0, 1);
    only_connection(&ends[1]).stream.socket.set_min_ttl_v4(0).unwrap();
    run_until(&mut ends[..1], |ends| !ends[0].links.connections.values().any(Connection::is_stuck));
    run_until(&mut ends, |ends| ends[1].heard.len() == 3 && ends[0].links.connections.len() == 1);
    assert_eq!((ends[0].losses, ends[1].losses), (0, 0));
}

#[test]
fn one_late_packet_does_not_have_a_link_overtaken() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    ends[0].say(1, 1);
    run_until(&mut ends, |ends| ends[1].heard.len() == 1);
    only_connection(&ends[1]).stream.socket.set_min_ttl_v4(255).unwrap();
    ends[0].say(1, 2);
    run_until(&mut ends, |ends| only_connection(&ends[0]).retransmissions() > 0);
    ends[0].turn.now = ends[0].turn.now + INSPECTION_PAUSE;
    ends[0].say(1, 3);
    ends[0].take_turn();
    // This thread may have had no core until the second retransmission.
    let is_later = ends[0].links.connections.values().any(|it| it.retransmissions() > 1);
    assert!(ends[0].links.opened == 1 || is_later, "a second connection was dialled");
}

#[test]
fn what_was_queued_for_a_failed_dial_is_never_sent_and_the_next_dial_waits() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let mut ends = vec![End::start(&configs[0])];
    ends[0].say(1, 1);
    run_until(&mut ends, |ends| ends[0].losses == 1);

    ends.push(End::start(&configs[1]));
    ends[0].say(1, 2);
    ends[0].take_turn();
    assert_eq!(ends[0].links.opened, 1);
    ends[0].turn.now = ends[0].turn.now + REDIAL_PAUSE;
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());
    assert_eq!(ends[1].heard, [(0, 2)]);
}

#[test]
fn the_first_dial_to_get_through_a_cut_has_the_others_made_again() {
    struct Deaf;
    impl Tap for Deaf {
        fn dialling(&self, _: HostId, socket: &Arc<Socket>) {
            socket.set_min_ttl_v4(255).unwrap();
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 4).iter().map(End::start).collect();
    ends[0].links.tap = Box::new(Deaf);
    (1..4).for_each(|to| ends[0].say(to, 1));
    ends[0].take_turn();
    ends[0].turn.now = ends[0].turn.now + ends[0].links.patience;
    run_until(&mut ends, |ends| ends[0].losses == 3);
    ends[0].say(2, 2);
    ends[0].take_turn();

    ends[0].links.tap = Box::new(());
    ends[0].say(1, 3);
    run_until(&mut ends, |ends| ends[2].heard == [(0, 2)] && ends[3].pinged_by == [0]);
    assert_eq!(ends[0].losses, 3);
}

#[test]
fn hosts_that_do_not_answer_get_few_dials_and_hold_up_no_inquiry() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 40).iter().map(End::start).collect();
    let dials = |end: &End| end.links.peers.iter().filter(|it| it.dial.is_some()).count();
    // The others take no turns, so no handshake ends.
    (1..39).for_each(|to| ends[0].send(to, Ping::default()));
    ends[0].take_turn();
    assert_eq!(dials(&ends[0]), DIALS_MAX);

    ends[39].expects_nonsense = true;
    ends[0].send(39, Inquire::default());
    ends[0].take_turn();
    assert!(ends[0].links.peers[39].dial.is_some());
    assert_eq!(dials(&ends[0]), DIALS_MAX + 1);

    ends[0].turn.now = ends[0].turn.now + ends[0].links.patience;
    ends[0].take_turn();
    assert_eq!(dials(&ends[0]), 2 * DIALS_MAX + 1);
    run_until(&mut ends, |ends| ends[1..39].iter().all(|end| end.pinged_by == [0]));
}

#[test]
fn while_handshakes_are_slow_few_begin_and_none_is_thrown_away() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 40).iter().map(End::start).collect();
    let patience = Duration::from_millis(250);
    ends[0].links.patience = patience;
    let pass = |end: &mut End, patiences| {
        for _ in 0..patiences {
            end.turn.now = end.turn.now + patience;
            end.take_turn();
        }
    };
    let are_connected =
        |ends: &[End]| ends[0].links.connections.values().all(Connection::is_connected);
    (1..4).for_each(|to| ends[0].say(to, 1));
    ends[0].take_turn();
    run_until(&mut ends[..1], are_connected);
    pass(&mut ends[0], 3);
    run_until(&mut ends[..4], |ends| ends[1..].iter().all(|end| !end.heard.is_empty()));

    (4..40).for_each(|to| ends[0].say(to, 1));
    ends[0].take_turn();
    run_until(&mut ends[..1], are_connected);
    pass(&mut ends[0], SILENCE_PATIENCES - 1);
    assert_eq!(ends[0].links.opened, 3 + DIALS_MIN as u64);
    pass(&mut ends[0], 1);
    run_until(&mut ends, |ends| ends[1..].iter().all(|end| !end.heard.is_empty()));
    assert_eq!((ends[0].links.opened, ends[0].losses), (39, 0));
}

/// Hosts 0 and 1 share a machine, and host 2 has one of its own.
fn two_machines(directory: &Path) -> Vec<HostConfig> {
    let (layout, mut sites) = (Layout(directory.to_owned()), setup::loopback_sites(2).unwrap());
    sites.extend(setup::loopback_sites(1).unwrap());
    setup::init(
        &layout,
        &sites,
        Some(1),
        &setup::Choices { machines_are_never_rolled_back: Some(true), ..Default::default() },
    )
    .unwrap();
    (0..3).map(|host| HostConfig::load(&layout.config(host)).unwrap()).collect()
}

#[test]
fn hosts_link_ahead_to_other_machines_and_a_peer_that_is_not_there_yet_is_no_loss() {
    let directory = tempfile::tempdir().unwrap();
    let configs = two_machines(directory.path());
    let mut ends = vec![End::start(&configs[0]), End::start(&configs[1])];
    let is_at_rest = |end: &End| end.links.opened == 1 && end.links.connections.is_empty();
    run_until(&mut ends, |ends| ends.iter().all(is_at_rest));

    ends.push(End::start(&configs[2]));
    run_until(&mut ends, |ends| ends[0].pinged_by == [2] && ends[1].pinged_by == [2]);
    assert!(ends[0].links.peers[1].link.is_none());
    assert!(ends.iter().all(|end| end.losses == 0));
}

#[test]
fn a_peer_that_stops_reading_is_lost_instead_of_filling_the_memory() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    ends[0].say(1, 1);
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());

    let call = amalgam_wire::peer::Call { payload: vec![0; 1 << 20].into(), ..Default::default() };
    let End { links, turn, .. } = &mut ends[0];
    for _ in 0..2 * (UNSENT_BYTES_MAX >> 20) {
        links.send(1, call.clone().into(), turn);
        links.flush(turn);
    }
    assert!(matches!(turn.inputs[..], [Input::LinkLost(1), ..]));
}

#[test]
fn a_ping_passes_a_flood_which_keeps_its_order() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    ends[0].say(1, 0);
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());
    ends[1].pinged_by.clear();
    let flood = 200_000;
    (1..=flood).for_each(|sequence| ends[0].say(1, sequence));
    let End { links, turn, .. } = &mut ends[0];
    links.send(1, amalgam_wire::peer::Ping::default().into(), turn);
    run_until(&mut ends, |ends| !ends[1].pinged_by.is_empty());
    assert!(ends[1].heard.len() < flood as usize / 2);
    run_until(&mut ends, |ends| ends[1].heard.len() > flood as usize);
    assert!(ends[1].heard.iter().map(|heard| heard.1).eq(0..=flood));
}

#[test]
fn a_message_that_fits_no_frame_is_dropped_and_the_link_stays() {
    let directory = tempfile::tempdir().unwrap();
    let mut ends: Vec<End> = cluster(directory.path(), 2).iter().map(End::start).collect();
    let payload = vec![0; amalgam_wire::frame::FRAME_BYTES_MAX].into();
    let End { links, turn, .. } = &mut ends[0];
    links.send(1, amalgam_wire::peer::Call { payload, ..Default::default() }.into(), turn);
    ends[0].say(1, 1);
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());
    assert!(ends.iter().all(|end| end.losses == 0));
}

#[test]
fn a_host_at_the_address_of_another_cannot_speak_for_it() {
    let directory = tempfile::tempdir().unwrap();
    let mut configs = cluster(directory.path(), 3);
    configs[2].listen = configs[1].listen;
    let mut ends = [End::start(&configs[0]), End::start(&configs[2])];
    ends[0].say(1, 1);
    run_until(&mut ends, |ends| ends[0].losses == 1);
    assert_eq!(ends[1].heard, []);
}

#[test]
fn a_certificate_from_another_authority_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let pass = Authority::found().unwrap().0.issue(1, 1, 1).unwrap();
    fs::write(&configs[1].tls.certificate, pass.chain).unwrap();
    fs::write(&configs[1].tls.key, pass.key).unwrap();
    for (from, to) in [(0, 1), (1, 0)] {
        let mut ends: Vec<End> = configs.iter().map(End::start).collect();
        ends[from].say(to as HostId, 1);
        run_until(&mut ends, |ends| ends[from].losses == 1);
        assert_eq!(ends[to].heard, []);
    }
}

/// Loopback's packets are as large as those of the network on which such a link stood still.
#[test]
fn a_segment_is_far_smaller_than_any_window_also_where_packets_are_huge() {
    const WINDOW_BYTES_MIN: u32 = 48 << 10;
    let directory = tempfile::tempdir().unwrap();
    let configs = cluster(directory.path(), 2);
    let mut ends = [End::start(&configs[0]), End::start(&configs[1])];
    ends[0].say(1, 0);
    run_until(&mut ends, |ends| !ends[1].heard.is_empty());
    for end in &ends {
        let connection = end.links.connections.values().next().unwrap();
        let segment_bytes = connection.stream.socket.tcp_mss().unwrap();
        assert!(4 * segment_bytes < WINDOW_BYTES_MIN, "{segment_bytes}");
    }
}
