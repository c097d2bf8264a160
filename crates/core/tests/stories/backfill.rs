//! What hosts do while a replica of host 0's log has gaps. Hosts 1 to 3 begin as its guardians.

use amalgam_core::{State, log::MemoryStorage, replica::Standing};
use amalgam_wire::{
    HostId, Lsn, Style,
    local::{Force, MoveTail, Request, Scan, Write},
    peer::Message,
    replica::{Body, GroupMessage},
};

use crate::stage::{Process, Stage, hears};

/// A few of these are more than a replica keeps in memory.
const RECORD_BYTES: usize = 3000;

fn stage() -> (Stage, Process) {
    let mut stage = Stage::with(8, |config| {
        (config.segment_bytes, config.checkpoint_bytes) = (8 << 10, u64::MAX);
    });
    let server = stage.server(0, "s");
    (stage, server)
}

fn force(stage: &mut Stage, server: Process, lsns: impl IntoIterator<Item = Lsn>) {
    for lsn in lsns {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; RECORD_BYTES].into() });
        stage.ask(server, Force { tag: lsn });
        hears!(stage, server, Forced);
    }
}

fn body(message: &Message) -> Option<&Body> {
    match message {
        Message::Replica(GroupMessage { group: 0, body, .. }) => body.as_ref(),
        _ => None,
    }
}

fn is_fetched(message: &Message) -> bool {
    matches!(body(message), Some(Body::Fetched(_)))
}

fn members(stage: &mut Stage) -> Vec<HostId> {
    stage.host(0).replicas().roster(0).unwrap().members
}

/// Host 2 holds record 19 in an entry that a new epoch would make it give up. Were host 1 to
/// leave, that record would be on two disks.
#[test]
fn a_guardian_leaves_only_when_a_majority_has_every_record() {
    let (mut stage, server) = stage();
    stage.trust_vouchers();
    stage.crash(3);
    force(&mut stage, server, 0..20);
    stage.crash(2);
    stage.lose(|_, to, message| to == 3 && is_fetched(message));
    stage.restart(3);
    stage.pass_ms(1000);
    force(&mut stage, server, 20..21);
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, 1, Some(6)).unwrap();
    stage.pass_ms(20_000);
    assert_eq!(members(&mut stage), [0, 1, 2, 3]);

    // The leader finds out even if it misses the news.
    stage.lose(|from, _, it| from == 3 && matches!(body(it), Some(Body::CaughtUp(_))));
    stage.pass_ms(3000);
    assert_eq!(members(&mut stage), [0, 6, 2, 3]);
}

#[test]
fn a_wiped_host_fetches_its_own_records_before_those_that_it_guards() {
    let mut stage = Stage::with(4, |config| {
        (config.segment_bytes, config.checkpoint_bytes) = (4 << 20, u64::MAX);
    });
    for host in 0..4 {
        let server = stage.server(host, "s");
        for lsn in 0..100 {
            stage.ask(server, Write { lsn, txn: None, data: vec![0; 200_000].into() });
            stage.ask(server, Force { tag: lsn });
            hears!(stage, server, Forced);
        }
    }
    stage.crash(0);
    stage.put_disk(0, MemoryStorage::default());
    stage.restart(0);
    while stage.counter(0, "backfills") == 0 {
        stage.pass_ms(5);
    }
    let fetched = stage.counter(0, "records_fetched");
    assert!(fetched < 200, "its first log was whole after {fetched} records");
    stage.pass_ms(100);
    assert_eq!(stage.host(0).replicas().standing(), Standing::Open);
}

/// Seed 173.
#[test]
fn a_newcomer_stops_asking_for_records_that_an_entry_of_its_own_has_dropped() {
    let (mut stage, server) = stage();
    force(&mut stage, server, 0..20);
    stage.lose(|_, _, it| is_fetched(it) || matches!(body(it), Some(Body::Appended(_))));
    stage.ask(server, MoveTail { lsn: 20 });
    stage.pass_ms(60);
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, 1, Some(6)).unwrap();
    stage.pass_ms(100);
    stage.heal();
    stage.pass_ms(3000);
    assert_eq!(members(&mut stage), [0, 6, 2, 3]);
}

/// Only the `told` guardians hear that the last request has committed. Then host 0 loses its disk, and takes the
/// ledger of host 1. It has no record yet.
fn rebuild_ward_after(last: impl Into<Request>, told: &'static [HostId]) -> Stage {
    let (mut stage, server) = stage();
    force(&mut stage, server, 0..100);
    stage.pass_ms(1000);
    stage.lose(|_, to, it| to == 0 && body(it).is_some());
    stage.ask(server, last);
    stage.ask(server, Force { tag: 100 });
    stage.pass_ms(60);
    stage.lose(|_, to, it| to != 0 && !told.contains(&to) && body(it).is_some());
    stage.hop();
    stage.pass_ms(2000);
    hears!(stage, server, Forced);

    stage.lose(|from, _, it| is_fetched(it) || from > 1 && body(it).is_some());
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(100);
    stage.lose(|_, _, it| is_fetched(it));
    stage.pass_ms(500);
    stage
}

fn assert_ward_opens(mut stage: Stage) {
    stage.heal();
    stage.pass_ms(3000);
    assert!(stage.status(0).open, "{}", stage.status(0).standing);
}

#[test]
fn a_ward_stops_asking_for_records_that_an_entry_of_its_own_has_dropped() {
    let mut stage = rebuild_ward_after(MoveTail { lsn: 100 }, &[2, 3]);
    stage.crash(1);
    assert_ward_opens(stage);
}

#[test]
fn a_ward_needs_no_room_for_records_that_an_entry_of_its_own_has_dropped() {
    let mut stage = rebuild_ward_after(MoveTail { lsn: 100 }, &[]);
    stage.resize_disk(0, 200_000);
    assert_ward_opens(stage);
}

#[test]
fn a_ward_gets_a_record_that_its_guardians_do_not_know_is_committed() {
    let last = Write { lsn: 100, txn: None, data: vec![0; RECORD_BYTES].into() };
    let mut stage = rebuild_ward_after(last, &[1]);
    stage.crash(1);
    assert_ward_opens(stage);
}

#[test]
fn a_scan_waits_for_a_record_that_its_host_gave_up_while_it_was_deposed() {
    let (mut stage, server) = stage();
    stage.lose(|_, to, _| to == 0);
    stage.ask(server, Write { lsn: 0, txn: None, data: vec![0; RECORD_BYTES].into() });
    stage.ask(server, Force { tag: 0 });
    stage.lose(|from, to, _| from == 0 || to == 0);
    stage.change_map(|sites| sites[1].state = State::Draining, |_, _| {});
    stage.pass_ms(5000);
    stage.lose(|_, _, message| is_fetched(message));
    stage.pass_ms(5000);
    assert!(stage.status(0).standing.contains("fetching"), "{}", stage.status(0).standing);

    stage.ask(server, Scan { tag: 1, from: 0, limit: None, txn: None });
    assert!(stage.next(server).is_none());
    stage.heal();
    stage.pass_ms(2000);
    hears!(stage, server, Forced);
    assert_eq!(hears!(stage, server, Scanned).records.len(), 1);
}

#[test]
fn the_last_resort_from_a_replica_with_gaps_keeps_the_records_before_them_and_says_so() {
    let (mut stage, server) = stage();
    force(&mut stage, server, 0..2);
    stage.pass_ms(1000);
    stage.crash(3);
    force(&mut stage, server, 2..20);
    stage.lose(|_, _, message| is_fetched(message));
    stage.restart(3);
    stage.pass_ms(1000);
    force(&mut stage, server, 20..21);
    (0..3).for_each(|host| stage.crash(host));
    stage.heal();

    let now = stage.now;
    let loss = stage.host(3).refound(now, 0, vec![0, 3, 4, 5]).unwrap();
    assert!(loss.contains("may have lost all: s."), "{loss}");
    stage.pass_ms(1000);
    stage.restart(3);
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(5000);
    let (server, _) = stage.attach(0, "s", Style::TwoPhase);
    let aborted = (0..21).map(|from| {
        stage.ask(server, Scan { tag: 1, from, limit: Some(1), txn: None });
        hears!(stage, server, Scanned).records[0].aborted
    });
    assert!(aborted.eq((0..21).map(|lsn| lsn >= 2)));
}

/// Nobody is left who has the records of "a", but host 2 has those of "z".
#[test]
fn a_gap_that_nobody_can_fill_keeps_no_other_servers_records_from_being_fetched() {
    let (mut stage, _) = stage();
    let (a, z) = (stage.server(0, "a"), stage.server(0, "z"));
    force(&mut stage, z, 0..20);
    stage.pass_ms(1000);
    stage.crash(2);
    force(&mut stage, a, 0..20);
    stage.lose(|_, _, message| is_fetched(message));
    stage.restart(2);
    stage.pass_ms(2000);
    stage.swap_disk(3, MemoryStorage::new());
    stage.pass_ms(2000);
    let incomplete = |stage: &mut Stage| {
        let reports = stage.host(3).replicas().reports();
        reports.into_iter().find(|it| it.roster.group == 0).unwrap().incomplete_servers
    };
    assert_eq!(incomplete(&mut stage), ["a", "z"]);

    (0..2).for_each(|host| stage.crash(host));
    stage.heal();
    stage.pass_ms(20_000);
    assert_eq!(incomplete(&mut stage), ["a"]);
}

#[test]
fn a_guardian_that_has_dropped_entries_asks_for_them_as_soon_as_its_disk_has_caught_up() {
    for is_heard in [true, false] {
        let (mut stage, server) = stage();
        let others = [1, 2, 7].map(|host| stage.server(host, "s"));
        stage.crash(3);
        stage.hang_disks([2]);
        for lsn in 0..40 {
            for other in others {
                stage.ask(other, Write { lsn, txn: None, data: vec![0; RECORD_BYTES].into() });
                stage.ask(other, Force { tag: lsn });
            }
            stage.pass_ms(5);
        }
        stage.ask(server, Write { lsn: 0, txn: None, data: vec![0].into() });
        stage.ask(server, Force { tag: 0 });
        stage.pass_ms(20);
        assert!(stage.counter(2, "appends_shed") > 0 && stage.next(server).is_none());

        stage.lose(move |_, _, it| !is_heard && matches!(body(it), Some(Body::CaughtUp(_))));
        stage.resume_disks();
        if !is_heard {
            assert!(stage.next(server).is_none(), "only the leader's next retry is left");
            stage.pass_ms(1000);
        }
        hears!(stage, server, Forced);
    }
}
