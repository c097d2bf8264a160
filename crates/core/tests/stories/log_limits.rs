//! A server whose redo meets its share of the log.

use amalgam_wire::{Answer, Reason, TxnId, Vote, local};

use crate::stage::{Process, Stage, hears};

const LIMIT_BYTES: u64 = 64 << 10;

#[test]
fn a_transaction_whose_redo_is_refused_does_not_commit_on_its_offer() {
    for birth in [0, 1] {
        let mut stage = Stage::new(4);
        stage.host(1).allow_log_bytes(LIMIT_BYTES);
        let (owner, server) = (stage.owner(birth), stage.server(1, "store"));
        let txn = stage.work(owner, &[server], Vote::Recoverable);
        stage.redo_bytes = 40 << 10;
        stage.send_call(owner, None, txn, server);
        let call = hears!(stage, server, Invoke).call;
        stage.reply(server, call);
        assert_eq!(stage.returned(owner), Err(Reason::Overload));
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Overload));
    }
}

/// All of its records are on their way before it hears that a checkpoint is wanted, so that will wait for
/// the small one too.
#[test]
fn a_small_writer_that_follows_the_refused_ones_cannot_hold_the_checkpoint_back() {
    let mut stage = Stage::new(4);
    stage.host(1).allow_log_bytes(LIMIT_BYTES);
    let (owners, server) = ([(); 4].map(|()| stage.owner(0)), stage.server(1, "store"));
    let txns = owners.map(|owner| {
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, server);
        hears!(stage, server, Invoke);
        txn
    });
    let write =
        |lsn, txn: TxnId, bytes| local::Write { lsn, txn: Some(txn), data: vec![0; bytes].into() };
    for (lsn, txn) in (0..).zip(txns) {
        stage.ask(server, write(lsn, txn, if lsn == 2 { 10 } else { 40 << 10 }));
    }
    assert_eq!(owners.map(|owner| stage.returned(owner)), [Err(Reason::Overload); 4]);
}

fn on_small_disks() -> Stage {
    with_small_disks(0..4)
}

fn with_small_disks(hosts: std::ops::Range<u32>) -> Stage {
    shrink_disks(Stage::new(4), hosts)
}

fn shrink_disks(mut stage: Stage, hosts: std::ops::Range<u32>) -> Stage {
    for host in hosts {
        let mut small = stage.backup(host);
        small.set_capacity(Some(20 * (64 << 10)));
        stage.swap_disk(host, small);
        stage.pass_ms(3000);
    }
    stage
}

fn write(stage: &mut Stage, server: Process, lsns: std::ops::Range<u64>, txn: Option<TxnId>) {
    for lsn in lsns {
        stage.ask(server, local::Write { lsn, txn, data: vec![0; 8000].into() });
        stage.pass_ms(10);
    }
}

fn assert_checkpoint_fits(stage: &mut Stage, server: Process) {
    write(stage, server, 160..192, None);
    stage.ask(server, local::MoveTail { lsn: 160 });
    stage.ask(server, local::Force { tag: 0 });
    stage.pass_ms(3000);
    let mut notices = std::iter::from_fn(|| stage.next(server));
    assert!(notices.any(|it| matches!(it, local::Notice::Forced(_))), "the disks stay full");
}

/// Its limit is far away, but redo would fill the disks, and they would then take no checkpoint.
#[test]
fn redo_leaves_room_on_a_small_disk_for_the_next_checkpoint() {
    let mut stage = on_small_disks();
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..32, None);
    stage.ask(server, local::MoveTail { lsn: 0 });
    while stage.next(server).is_some() {}
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    write(&mut stage, server, 32..160, Some(txn));
    assert_checkpoint_fits(&mut stage, server);
}

/// The store is asked for a checkpoint while it is small, and grows as far as it may before it writes one.
#[test]
fn redo_during_a_checkpoint_leaves_room_for_the_next_one() {
    let mut stage = shrink_disks(Stage::with(4, |config| config.checkpoint_bytes = 20_000), 0..4);
    let server = stage.server(0, "s");
    let insert = |stage: &mut Stage, lsn: u64, values: u64| {
        while stage.next(server).is_some() {}
        let owner = stage.owner(0);
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, server);
        let call = hears!(stage, server, Invoke).call;
        write(stage, server, lsn..lsn + 1, Some(txn));
        let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(8000 * values));
        stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
        stage.returned(owner).is_ok()
    };
    let values = (0..).find(|&lsn| !insert(&mut stage, lsn, lsn + 1)).unwrap();
    let checkpoint = |stage: &mut Stage, next: u64, base: u64| {
        assert_eq!(write_while_forced(stage, server, next..next + values), next + values);
        stage.ask(server, local::MoveTail { lsn: base });
        stage.pass_ms(3000);
        next + values
    };
    let next = checkpoint(&mut stage, values + 1, 3);

    assert!(!insert(&mut stage, next, values));
    let mut notices = std::iter::from_fn(|| stage.next(server));
    let is_asked = notices.any(|it| matches!(it, local::Notice::CheckpointWanted(_)));
    assert!(is_asked, "its writes are refused for good");
    let next = checkpoint(&mut stage, next + 1, next + 1);
    assert!(insert(&mut stage, next, values));
}

/// What it kept at its last checkpoint was nearly half redo, and its next run cannot tell from that alone.
#[test]
fn redo_leaves_that_room_after_a_restart_too() {
    let mut stage = on_small_disks();
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..58, None);
    stage.ask(server, local::MoveTail { lsn: 0 });
    stage.ask(server, local::Force { tag: 0 });
    stage.pass_ms(100);
    stage.kill(server);
    let server = stage.server(0, "s");
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(256_000));
    stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
    assert_eq!(stage.returned(owner), Ok(()));
    stage.send_call(owner, None, txn, server);
    write(&mut stage, server, 58..160, Some(txn));
    assert_checkpoint_fits(&mut stage, server);
}

/// No second copy of its data fits. It is refused in the end, and nobody else is.
#[test]
fn a_server_that_is_too_large_for_a_checkpoint_does_not_fill_the_disks() {
    let mut stage = on_small_disks();
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..60, None);
    // The first ends a checkpoint that was asked for on the way, and the second makes all of it count.
    (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
    while stage.next(server).is_some() {}
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(480_000));
    stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
    assert_eq!(stage.returned(owner), Ok(()));
    stage.send_call(owner, None, txn, server);
    write(&mut stage, server, 60..160, Some(txn));
    stage.pass_ms(3000);
    assert!(!stage.host(0).replicas().is_short_of_space(), "the disks are full");
    assert_eq!(stage.returned(owner), Err(Reason::Overload));
    let mut notices = std::iter::from_fn(|| stage.next(server));
    assert!(!notices.any(|it| matches!(it, local::Notice::CheckpointWanted(_))));

    let (owner, other) = (stage.owner(0), stage.server(0, "other"));
    stage.transact(owner, &[other]);
}

/// Each record waits for the force of the last, as in a checkpoint. Returns the first that it cannot write.
fn write_while_forced(stage: &mut Stage, server: Process, lsns: std::ops::Range<u64>) -> u64 {
    for lsn in lsns.clone() {
        write(stage, server, lsn..lsn + 1, None);
        stage.ask(server, local::Force { tag: 0 });
        stage.pass_ms(100);
        if !has_heard_forced(stage, server) {
            return lsn + 1;
        }
    }
    lsns.end
}

fn has_heard_forced(stage: &mut Stage, server: Process) -> bool {
    std::iter::from_fn(|| stage.next(server)).any(|it| matches!(it, local::Notice::Forced(_)))
}

fn assert_all_hosts_work(stage: &mut Stage) {
    stage.pass_ms(3000);
    for host in 0..4 {
        assert!(!stage.host(host).replicas().is_short_of_space(), "the disks are full");
        let (owner, other) = (stage.owner(host), stage.server(host, "other"));
        stage.transact(owner, &[other]);
    }
}

/// Nobody has asked for it, and its server has not said how large it is.
#[test]
fn a_checkpoint_that_does_not_fit_stops_only_its_server_and_goes_on_once_there_is_room() {
    for small in [0..4, 0..1, 1..4, 2..4] {
        let mut stage = with_small_disks(small);
        let (large, leaving) = (stage.server(0, "large"), stage.server(0, "leaving"));
        assert_eq!(write_while_forced(&mut stage, leaving, 0..60), 60);
        assert!((30..200).contains(&write_while_forced(&mut stage, large, 0..200)));
        assert_all_hosts_work(&mut stage);
        assert!(!has_heard_forced(&mut stage, large));

        stage.ask(leaving, local::MoveTail { lsn: 60 });
        stage.pass_ms(3000);
        assert!(has_heard_forced(&mut stage, large), "it waits although there is room");
    }
}

#[test]
fn one_guardian_with_a_small_disk_holds_no_server_back() {
    let mut stage = with_small_disks(3..4);
    let server = stage.server(0, "s");
    assert_eq!(write_while_forced(&mut stage, server, 0..200), 200);
}

/// Most of what its last checkpoint kept was redo, so its records are far from having doubled.
#[test]
fn a_full_guardian_brings_on_the_checkpoint_that_frees_it() {
    let mut stage = with_small_disks(3..4);
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..100, None);
    (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
    while stage.next(server).is_some() {}
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    write(&mut stage, server, 100..180, Some(txn));
    let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(240_000));
    stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
    stage.pass_ms(3000);
    assert!(stage.host(3).replicas().is_short_of_space());
    let is_asked = |stage: &mut Stage| {
        let mut notices = std::iter::from_fn(|| stage.next(server));
        notices.any(|it| matches!(it, local::Notice::CheckpointWanted(_)))
    };
    assert!(is_asked(&mut stage), "the guardian stays full");

    // One that frees nothing calls for no other.
    stage.ask(server, local::MoveTail { lsn: 0 });
    stage.pass_ms(3000);
    assert!(!is_asked(&mut stage));
    write(&mut stage, server, 180..210, None);
    stage.ask(server, local::MoveTail { lsn: 180 });
    stage.ask(server, local::Force { tag: 0 });
    stage.pass_ms(5000);
    assert!(!stage.host(3).replicas().is_short_of_space());
}

// Known issue: journal/bugs/small-disk-can-stay-full-at-rest.md
#[test]
#[should_panic(expected = "the guardian stays full")]
fn a_full_guardian_brings_on_a_checkpoint_however_little_that_needs_to_free() {
    let mut stage = with_small_disks(3..4);
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..112, None);
    (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
    stage.pass_ms(3000);
    assert!(!stage.host(3).replicas().is_short_of_space(), "what is live does not fit");
    while stage.next(server).is_some() {}
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    write(&mut stage, server, 112..138, Some(txn));
    let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(112 * 8000));
    stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
    stage.pass_ms(30_000);
    let is_asked = std::iter::from_fn(|| stage.next(server))
        .any(|it| matches!(it, local::Notice::CheckpointWanted(_)));
    assert!(is_asked || !stage.host(3).replicas().is_short_of_space(), "the guardian stays full");
}

/// The records take under 15 segments of 20, which leaves one to write in and four spares.
#[test]
fn a_shortage_ends_if_one_segment_of_garbage_is_all_that_it_takes() {
    let mut stage = with_small_disks(3..4);
    let server = stage.server(0, "s");
    assert_eq!(write_while_forced(&mut stage, server, 0..118), 118);
    assert_all_hosts_work(&mut stage);
}

/// Each would fit, but half of each would leave no room for either.
#[test]
fn two_servers_are_not_asked_at_once_for_checkpoints_that_do_not_fit_together() {
    let mut stage = on_small_disks();
    let (owner, servers) = (stage.owner(0), ["a", "b"].map(|name| stage.server(0, name)));
    for server in servers {
        write(&mut stage, server, 0..30, None);
        (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
        while stage.next(server).is_some() {}
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, server);
        let call = hears!(stage, server, Invoke).call;
        let (result, live_bytes) = (Answer::Reply(Default::default()).into(), Some(240_000));
        stage.ask(server, local::Reply { call, result, live_bytes, ..Default::default() });
        assert_eq!(stage.returned(owner), Ok(()));
    }
    let is_asked = |stage: &mut Stage, server, lsn| {
        write(stage, server, lsn..lsn + 1, None);
        let mut notices = std::iter::from_fn(|| stage.next(server));
        notices.any(|it| matches!(it, local::Notice::CheckpointWanted(_)))
    };
    let asked = (30..36).flat_map(|lsn| servers.map(|server| (server, lsn)));
    assert_eq!(asked.filter(|&(server, lsn)| is_asked(&mut stage, server, lsn)).count(), 1);
}

/// Others have taken the room for a while, and the log has written nothing since they gave it back.
#[test]
fn redo_is_not_refused_for_a_disk_that_has_room_again() {
    let mut stage = on_small_disks();
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..110, None);
    (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
    stage.pass_ms(3000);
    (0..4).for_each(|host| stage.resize_disk(host, 200 * (64 << 10)));
    stage.pass_ms(1000);
    assert_takes_redo(&mut stage, owner, server);
}

#[test]
fn nor_for_one_that_others_have_filled_for_a_moment() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    write(&mut stage, server, 0..110, None);
    (0..2).for_each(|_| stage.ask(server, local::MoveTail { lsn: 0 }));
    let used_bytes = stage.backup(0).used_bytes();
    stage.resize_disk(0, used_bytes);
    stage.pass_ms(1000);
    stage.resize_disk(0, 200 * (64 << 10));
    assert_takes_redo(&mut stage, owner, server);
}

fn assert_takes_redo(stage: &mut Stage, owner: Process, server: Process) {
    while stage.next(server).is_some() {}
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    write(stage, server, 110..111, Some(txn));
    let result = Answer::Reply(Default::default()).into();
    stage.ask(server, local::Reply { call, result, ..Default::default() });
    assert_eq!(stage.returned(owner), Ok(()));
}

/// All of its records are outside transactions, and garbage once it has written its small state.
#[test]
fn a_diary_that_has_run_out_of_room_may_write_the_checkpoint_that_frees_it() {
    for (small, next) in [0..4, 0..1, 1..4].into_iter().flat_map(|it| [(it.clone(), 20), (it, 21)])
    {
        let mut stage = with_small_disks(small.clone());
        let (diary, large) = (stage.server(0, "diary"), stage.server(0, "large"));
        write(&mut stage, diary, 0..20, None);
        assert!(write_while_forced(&mut stage, large, 0..200) < 200);
        write(&mut stage, diary, 20..next, None);
        stage.ask(diary, local::Force { tag: 0 });
        stage.pass_ms(3000);
        let notices = Vec::from_iter(std::iter::from_fn(|| stage.next(diary)));
        assert!(notices.iter().any(|it| matches!(it, local::Notice::CheckpointWanted(_))));
        assert!(notices.iter().any(|it| matches!(it, local::Notice::Forced(_))), "{small:?}");

        assert_eq!(write_while_forced(&mut stage, diary, next..24), 24);
        stage.ask(diary, local::MoveTail { lsn: next });
        stage.pass_ms(3000);
        assert!(has_heard_forced(&mut stage, large), "no room was freed");
    }
}

#[test]
fn a_checkpoint_whose_records_leave_much_of_each_segment_unused_stops_only_its_server_too() {
    let mut stage = on_small_disks();
    let server = stage.server(0, "large");
    for lsn in 0..100 {
        stage.ask(server, local::Write { lsn, txn: None, data: vec![0; 22_000].into() });
        stage.ask(server, local::Force { tag: 0 });
        stage.pass_ms(100);
        if !has_heard_forced(&mut stage, server) {
            break;
        }
    }
    assert_all_hosts_work(&mut stage);
}

fn force_a_byte(stage: &mut Stage, server: Process, lsn: u64) {
    stage.ask(server, local::Write { lsn, txn: None, data: vec![0].into() });
    stage.ask(server, local::Force { tag: lsn });
}

/// Nearly all that is live is the ledger, and nearly all garbage is its earlier saves.
fn with_a_large_ledger() -> (Stage, Process) {
    let mut stage = Stage::with(4, |config| config.segment_bytes = 2048);
    let servers = Vec::from_iter((0..200).map(|it| stage.server(0, format!("{it:060}").leak())));
    servers.iter().for_each(|&server| force_a_byte(&mut stage, server, 0));
    (stage, servers[0])
}

/// Seed 1792.
#[test]
fn the_last_save_does_not_leave_an_idle_log_too_long() {
    let (mut stage, server) = with_a_large_ledger();
    let lengths = Vec::from_iter((1..20).map(|lsn| {
        force_a_byte(&mut stage, server, lsn);
        stage.pass_ms(15_000);
        stage.backup(1).used_bytes() / 2048
    }));
    assert!(lengths.iter().all(|&segments| segments <= 64), "{lengths:?}");
}

/// Seed 273.
#[test]
fn an_idle_log_is_trimmed_after_a_save_that_shared_the_fsync_of_its_last_write() {
    let (mut stage, server) = with_a_large_ledger();
    let mut lsns = 1..;
    let lengths = Vec::from_iter((1..20).map(|_| {
        let saves = stage.counter(1, "saves");
        while stage.counter(1, "saves") == saves {
            stage.pass_ms(900);
            force_a_byte(&mut stage, server, lsns.next().unwrap());
        }
        // Or it would still write that the record is committed.
        stage.lose(|from, to, _| (from, to) == (0, 1));
        stage.pass_ms(15_000);
        stage.heal();
        stage.backup(1).used_bytes() / 2048
    }));
    assert!(lengths.iter().all(|&segments| segments <= 64), "it rests with {lengths:?} segments");
}

#[test]
fn an_idle_log_is_trimmed_again_if_work_came_between_a_trim_and_its_save() {
    let (mut stage, server) = with_a_large_ledger();
    let mut lsns = 1..;
    let mut make_garbage = |stage: &mut Stage| {
        let lsn = lsns.next().unwrap();
        stage.ask(server, local::Write { lsn, txn: None, data: vec![0; 400].into() });
        stage.ask(server, local::MoveTail { lsn });
        stage.ask(server, local::Force { tag: lsn });
        stage.pass_ms(1);
    };
    let lengths = Vec::from_iter((1..20).map(|round| {
        let mut is_trimmed = false;
        while !is_trimmed {
            make_garbage(&mut stage);
            stage.pass_ms(500);
            let [saves, cleanings] = ["saves", "cleanings"].map(|it| stage.counter(1, it));
            while stage.counter(1, "saves") == saves {
                stage.pass_ms(100);
            }
            stage.pass_ms(100);
            is_trimmed = stage.counter(1, "cleanings") > cleanings;
        }
        (0..5 * round).for_each(|_| make_garbage(&mut stage));
        stage.pass_ms(15_000);
        stage.backup(1).used_bytes() / 2048
    }));
    assert!(lengths.iter().all(|&segments| segments <= 64), "it rests with {lengths:?} segments");
}
