//! Host 0 has more hosts to ping than its budget allows.

use std::{ops::Range, time::Duration};

use amalgam_core::Input;
use amalgam_wire::{HostId, Reason, Vote, local};

use crate::stage::{Process, Stage, hears};

const HEALTHY: HostId = 16;
/// It shares no group with host 0.
const FAR: HostId = 130;

/// Many hosts are down, and owners keep trying to call them. Hosts 0 to 15 are healthy, and so are the
/// groups of hosts 0 to 12.
struct Outage {
    stage: Stage,
    dead: Range<HostId>,
    /// It is on host 0.
    owner: Process,
}

impl Outage {
    fn of(dead_hosts: u32) -> Self {
        let dead = HEALTHY..HEALTHY + dead_hosts;
        let mut stage = Stage::with(dead.end, |config| config.patience = Duration::from_secs(1));
        let owner = stage.owner(0);
        for host in dead.clone() {
            stage.crash(host);
            stage.input(0, Input::LinkLost(host));
        }
        let mut outage = Self { stage, dead, owner };
        outage.pass_s(2);
        outage
    }

    /// Once in each second, somebody on host 0 tries to call every dead host.
    fn pass_s(&mut self, seconds: u32) {
        let stage = &mut self.stage;
        for _ in 0..seconds {
            let hopeful = stage.owner(0);
            for host in self.dead.clone() {
                let (txn, service) = (stage.begin(hopeful), "store".into());
                let payload = Default::default();
                stage.ask(
                    hopeful,
                    local::Call {
                        tag: 2,
                        txn,
                        host: Some(host),
                        service,
                        payload,
                        within: None,
                        tasks: vec![],
                    },
                );
                assert_eq!(stage.returned(hopeful), Err(Reason::Failure));
            }
            stage.kill(hopeful);
            stage.pass_ms(1000);
        }
    }
}

fn a_healthy_host_whose_link_broke_once_is_called_again(dead_hosts: u32) {
    let mut outage = Outage::of(dead_hosts);
    let (owner, store) = (outage.owner, outage.stage.server(8, "store"));
    outage.stage.input(0, Input::LinkLost(8));
    for _ in 0..60 {
        outage.pass_s(1);
        let txn = outage.stage.begin(owner);
        outage.stage.send_call(owner, None, txn, store);
        if outage.stage.next(store).is_some() {
            return;
        }
        assert_eq!(outage.stage.returned(owner), Err(Reason::Failure));
        outage.stage.ask(owner, local::Cancel { txn });
    }
    panic!("host 8 has been healthy for a minute, and every call to it has failed");
}

#[test]
fn a_broken_link_is_forgiven_while_110_hosts_are_down() {
    a_healthy_host_whose_link_broke_once_is_called_again(110);
}

fn a_call_to_a_host_that_falls_silent_fails_in_time(dead_hosts: u32) {
    let mut outage = Outage::of(dead_hosts);
    let (owner, [held, silent]) = (outage.owner, [4, 8].map(|it| outage.stage.server(it, "store")));
    let txn = outage.stage.work(owner, &[held], Vote::Recoverable);
    outage.stage.crash(8);
    outage.stage.send_call(owner, None, txn, silent);
    outage.pass_s(5);
    assert!(outage.stage.next(owner).is_some(), "after 5 s it still waits, with its locks");
    assert!(!outage.stage.ended(held));
}

#[test]
fn silence_is_noticed_while_110_hosts_are_down() {
    a_call_to_a_host_that_falls_silent_fails_in_time(110);
}

/// It is `a_transaction_that_waits_does_not_keep_locks_beyond_a_partition`. Nothing else breaks a cycle
/// across a partition.
fn a_waiter_keeps_no_locks_beyond_a_partition(dead_hosts: u32) {
    let mut outage = Outage::of(dead_hosts);
    let (owner, [slow, far]) = (outage.owner, [2, 8].map(|it| outage.stage.server(it, "store")));
    let txn = outage.stage.work(owner, &[far], Vote::Recoverable);
    outage.stage.send_call(owner, None, txn, slow);
    hears!(outage.stage, slow, Invoke);
    outage.stage.lose(|from, to, _| (from < 8) != (to < 8));
    outage.pass_s(3);
    assert!(outage.stage.next(owner).is_some(), "after 3 s it still waits, with its locks");
}

#[test]
fn a_partition_ends_a_wait_while_110_hosts_are_down() {
    a_waiter_keeps_no_locks_beyond_a_partition(110);
}

/// Nothing is wrong, and transactions of host 0 wait for locks on each of so many other hosts. The store is
/// on a host with a higher number than those.
fn while_waiting_on(hosts: u32) -> (Stage, Process, Process) {
    let mut stage = Stage::with(FAR + 10, |config| config.patience = Duration::from_secs(1));
    let patient = stage.owner(0);
    for host in 1..=hosts {
        let busy = stage.server(host, "store");
        let begin = local::Begin { tag: 1, timeout_ms: 60_000, ..Default::default() };
        stage.ask(patient, begin);
        stage.pass_ms(3);
        let txn = hears!(stage, patient, Begun).txn;
        stage.send_call(patient, None, txn, busy);
    }
    stage.pass_ms(2000);
    let (owner, store) = (stage.owner(0), stage.server(FAR, "store"));
    (stage, owner, store)
}

fn silence_is_noticed_while_waiting_on(hosts: u32) {
    let (mut stage, owner, store) = while_waiting_on(hosts);
    stage.crash(FAR);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    stage.pass_ms(9000);
    assert!(stage.next(owner).is_some(), "its callee has been silent for 9 s, and it still waits");
}

#[test]
fn silence_is_noticed_beside_waits_on_120_healthy_hosts() {
    silence_is_noticed_while_waiting_on(120);
}

fn a_broken_link_is_forgiven_while_waiting_on(hosts: u32) {
    let (mut stage, owner, store) = while_waiting_on(hosts);
    stage.input(0, Input::LinkLost(FAR));
    stage.pass_ms(20_000);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    assert!(stage.next(store).is_some(), "it has been healthy for 20 s, and the call failed");
}

#[test]
fn a_broken_link_is_forgiven_beside_waits_on_120_healthy_hosts() {
    a_broken_link_is_forgiven_while_waiting_on(120);
}

/// The store's host is restarting, so the first pings are lost, and the later ones must get their turn too.
#[test]
fn a_host_that_was_down_is_found_again_beside_waits_on_120_healthy_hosts() {
    let (mut stage, owner, store) = while_waiting_on(120);
    stage.lose(|from, to, _| (from, to) == (0, FAR));
    stage.input(0, Input::LinkLost(FAR));
    stage.pass_ms(2000);
    stage.heal();
    stage.pass_ms(1000);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    hears!(stage, store, Invoke);
}
