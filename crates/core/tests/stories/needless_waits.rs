//! Open bugs in which sound work waits or fails. Each story is told twice: without its trigger, and with it.

use amalgam_core::{Placement, Service};
use amalgam_wire::{
    HostId, Outcome, Reason, Vote,
    backup::{Confirm, Take},
    local,
};

use crate::{
    backups::{arm, cluster, order},
    failover::Play,
    stage::{Stage, hears, replicas},
};

/// Hosts 12 to 15 are dead, so the log of host 12 has no majority. The daemon of host 4 restarts, which serves.
fn opens_beside_a_dead_group(hosts: &[HostId]) -> bool {
    let mut stage = Stage::new(16);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let service = Service {
        name: "stock".into(),
        server: "store".into(),
        first: 4,
        candidates: hosts.into(),
        hosts: hosts.into(),
        ..Service::default()
    };
    let map = Placement::ring(16, replicas()).with_services(vec![service]);
    stage.give_map(map, &Vec::from_iter(0..16));
    stage.warm_up(owner, &[store]);
    let mut play = Play { stage, owner, stores: [(4, store)].into() };
    let txn = play.commit_at(4);
    play.stage.pass_ms(1000);

    (12..16).for_each(|host| play.kill(host));
    play.stage.restart_daemon(4);
    play.start(4);
    play.stage.pass_ms(10_000);
    assert!(play.stage.status(4).open);
    let has_opened = play.serving() == [4];
    if !has_opened {
        (12..16).for_each(|host| play.stage.restart(host));
    }
    assert_eq!(play.open(4), [txn]);
    has_opened
}

#[test]
fn a_service_opens_after_a_restart_although_a_group_that_it_does_not_list_is_dead() {
    assert!(opens_beside_a_dead_group(&[4, 8]));
}

#[test]
#[should_panic(expected = "stands: standbys-lower-a-services-availability")]
fn a_service_opens_after_a_restart_although_the_group_of_an_unused_standby_is_dead() {
    assert!(
        opens_beside_a_dead_group(&[4, 8, 12]),
        "stands: standbys-lower-a-services-availability"
    );
}

/// A transaction has written at the store as its move begins, and asks to commit so much later.
fn commits_in_a_planned_move(after_ms: u64) -> bool {
    let mut play = Play::new();
    let mut commits = vec![play.commit_at(4)];
    let txn = play.stage.work(play.owner, &[play.stores[&4]], Vote::Recoverable);
    play.take(8);
    play.stage.pass_ms(after_ms);
    play.stage.commit(play.owner, txn);
    match play.stage.finished(play.owner) {
        Ok(Outcome::Committed) => commits.push(txn),
        other => assert_eq!(other, Err(Reason::Failure)),
    }
    assert_eq!(play.open(8), commits);
    commits.contains(&txn)
}

#[test]
fn a_planned_move_lets_a_transaction_of_20_ms_commit() {
    assert!(commits_in_a_planned_move(20));
}

#[test]
#[should_panic(expected = "stands: planned-move-aborts-its-users")]
fn a_planned_move_lets_a_transaction_of_200_ms_commit() {
    assert!(commits_in_a_planned_move(200), "stands: planned-move-aborts-its-users");
}

/// The backup's command reaches all hosts but host 3, and tries for 10 s to get a cut of all four logs.
fn gets_a_cut_without_host_3(is_running: bool) -> bool {
    const REACHED: [HostId; 3] = [0, 1, 2];
    let (mut stage, owner, stores) = cluster();
    if !is_running {
        stage.crash(3);
    }
    let has_cut = (0..50).any(|_| {
        stage.pass_ms(200);
        let logs = REACHED.map(|host| order(&mut stage, host, arm(&REACHED)).unwrap().groups);
        logs.concat().contains(&3)
            && REACHED.iter().all(|&host| order(&mut stage, host, Take {}).is_ok())
            && REACHED.iter().all(|&host| order(&mut stage, host, Confirm {}).is_ok())
    });
    stage.transact(owner, &stores);
    stage.pass_ms(2000);
    assert_eq!(stores.map(|store| stage.scan(store)), [[false; 2]; 2]);
    has_cut
}

#[test]
fn a_backup_gets_a_cut_although_a_host_is_dead() {
    assert!(gets_a_cut_without_host_3(false));
}

#[test]
#[should_panic(expected = "stands: backup-needs-every-running-host")]
fn a_backup_gets_a_cut_although_it_cannot_reach_a_running_host() {
    assert!(gets_a_cut_without_host_3(true), "stands: backup-needs-every-running-host");
}

/// Another server of the birth host writes 500 segments just before a small transaction asks to commit. Every disk takes
/// 20 ms for what it has been asked so far.
fn is_decided_in_time_beside_a_flood(is_redo: bool) -> bool {
    let mut stage = Stage::with(4, |config| config.segment_bytes = 8 << 10);
    let (owner, loader) = (stage.owner(0), stage.owner(0));
    let (store, large) = (stage.server(0, "store"), stage.server(0, "large"));
    stage.warm_up(owner, &[store]);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    let load = stage.begin(loader);
    stage.send_call(loader, None, load, large);
    hears!(stage, large, Invoke);
    stage.hang_disks(0..4);
    for lsn in 0..5000 {
        let (txn, data) = (is_redo.then_some(load), vec![0; 820].into());
        stage.ask(large, local::Write { lsn, txn, data });
    }

    stage.commit(owner, txn);
    for _ in 0..250 {
        stage.pass_ms(20);
        stage.step_disks();
    }
    let in_time = stage.next(store);
    stage.resume_disks();
    stage.pass_ms(1000);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    let is_in_time = in_time.is_some();
    let end = in_time.or_else(|| stage.next(store));
    assert!(matches!(end, Some(local::Notice::End(it)) if it.committed));
    assert_eq!(stage.scan(store), [false]);
    is_in_time
}

#[test]
fn a_decision_takes_under_five_seconds_beside_a_servers_own_records() {
    assert!(is_decided_in_time_beside_a_flood(false));
}

#[test]
#[should_panic(expected = "stands: large-redo-delays-other-decisions")]
fn a_decision_takes_under_five_seconds_beside_the_redo_of_a_large_transaction() {
    assert!(is_decided_in_time_beside_a_flood(true), "stands: large-redo-delays-other-decisions");
}
