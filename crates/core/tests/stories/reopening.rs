//! The group of host 0, with the members 0 to 3, is reopened from two of them.

use amalgam_core::{
    Placement,
    log::{MemoryStorage, Storage},
    replica::{
        Replicas,
        reopening::{Next, Refusal, Reopening, States},
    },
};
use amalgam_wire::{
    HostId, Outcome, TxnId, Vote,
    fleet::Reopen,
    local::{Force, MoveTail, Notice, Write},
    peer::Message,
    replica::{Body, GroupMessage, Roster},
};

use crate::stage::{Stage, hears};

fn states(stage: &mut Stage, hosts: &[HostId]) -> States {
    hosts.iter().map(|&host| (host, stage.host(host).replicas().state(0).unwrap())).collect()
}

/// Takes at most so many steps, and returns the roster if they suffice. Only host 6 can take a seat.
fn agree(stage: &mut Stage, survivors: &[HostId], steps: usize) -> Option<Roster> {
    let reopening = Reopening::begin(&states(stage, survivors), true).unwrap();
    let members = reopening.members(|stayers| (!stayers.contains(&6)).then_some(6)).unwrap();
    agree_on(stage, &reopening, &members, survivors, steps)
}

fn agree_on(
    stage: &mut Stage,
    reopening: &Reopening,
    members: &[HostId],
    survivors: &[HostId],
    steps: usize,
) -> Option<Roster> {
    try_to_agree(stage, reopening, members, survivors, steps).unwrap()
}

fn try_to_agree(
    stage: &mut Stage,
    reopening: &Reopening,
    members: &[HostId],
    survivors: &[HostId],
    steps: usize,
) -> Result<Option<Roster>, Refusal> {
    for _ in 0..steps {
        match reopening.next(&states(stage, survivors), members)? {
            Next::Publish(roster) => return Ok(Some(roster)),
            Next::Await(_) => {}
            Next::Order(hosts, order) => {
                decree(stage, reopening.claim(order.term), survivors);
                let now = stage.now;
                hosts.iter().for_each(|&it| stage.host(it).handle_reopening(now, order.clone()));
            }
        }
        stage.pass_ms(10);
    }
    Ok(None)
}

/// Hosts 1 and 2 go on with a reopening, unless it is refused or gets nowhere.
fn finish_if_possible(stage: &mut Stage, reopening: &Reopening) {
    if let Ok(Some(roster)) = try_to_agree(stage, reopening, &[0, 1, 2, 6], &[1, 2], 20) {
        stage.publish(roster, &[1, 2, 4, 5, 6, 7]);
    }
    stage.pass_ms(1000);
}

/// It reaches the survivors, and all who are no members.
fn decree(stage: &mut Stage, claim: Reopen, survivors: &[HostId]) {
    for host in survivors.iter().copied().chain(4..8) {
        let map = stage.config(host).placement.clone();
        let reopenings = [map.reopenings(), std::slice::from_ref(&claim)].concat();
        stage.give_map(map.with_reopenings(reopenings), &[host]);
    }
}

fn commit(stage: &mut Stage) -> TxnId {
    let (owner, server) = (stage.owner(0), stage.server(5, "stock"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.commit(owner, txn);
    stage.vote(server, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.kill(server);
    txn
}

/// Of the survivors 1 and 2, only the second has the commit.
fn commit_and_lose_0_and_3(stage: &mut Stage) -> TxnId {
    stage.lose(|from, to, _| (from, to) == (0, 1));
    let txn = commit(stage);
    [0, 3].into_iter().for_each(|host| stage.crash(host));
    stage.heal();
    txn
}

#[test]
fn the_best_log_counts_and_a_ward_that_was_missing_starts_from_nothing() {
    let mut stage = Stage::new(8);
    let txn = commit_and_lose_0_and_3(&mut stage);
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    assert_eq!(roster.members, [0, 1, 2, 6]);
    stage.publish(roster, &[1, 2, 6]);
    stage.pass_ms(1000);
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);

    stage.restart(0);
    stage.restart(3);
    stage.pass_ms(3000);
    assert!(stage.status(0).open && stage.host(3).replicas().ledger(0).is_none());
    assert_eq!([0, 1, 2].map(|host| stage.counter(host, "rebuilds")), [1, 0, 0]);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

/// With the defaults three of five are too few to go on by themselves.
#[test]
fn a_group_of_five_is_reopened_from_three() {
    for dead in [[0, 3], [2, 3]] {
        let mut stage = Stage::with(8, |config| config.placement = Placement::ring(8, 5));
        let txn = commit(&mut stage);
        dead.into_iter().for_each(|host| stage.crash(host));
        stage.outcome(5, TxnId { sequence: txn.sequence + 100, ..txn });
        let survivors = Vec::from_iter((0..5).filter(|host| !dead.contains(host)));
        let reopening = Reopening::begin(&states(&mut stage, &survivors), true).unwrap();
        let members = reopening.members(|stayers| (6..8).find(|it| !stayers.contains(it))).unwrap();
        let roster = agree_on(&mut stage, &reopening, &members, &survivors, 10);
        stage.publish(roster.unwrap(), &[&survivors[..], &[5, 6, 7]].concat());
        stage.pass_ms(3000);
        if !stage.is_up(0) {
            stage.restart(0);
            stage.pass_ms(3000);
        }
        assert!(stage.status(0).open, "{dead:?}: {}", stage.status(0).standing);
        assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    }
}

#[test]
fn a_commit_that_no_host_has_learnt_is_kept() {
    keep_a_commit_that_the_root_has_not_learnt(false);
}

#[test]
fn a_commit_that_only_a_watcher_has_learnt_is_kept() {
    keep_a_commit_that_the_root_has_not_learnt(true);
}

fn keep_a_commit_that_the_root_has_not_learnt(is_watched: bool) {
    let mut stage = Stage::new(8);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.contended.extend(is_watched.then_some(store));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|_, to, _| to == 0 || to == 3);
    stage.commit(owner, txn);
    assert!(if is_watched { stage.ended(store) } else { stage.next(store).is_none() });
    [0, 1].into_iter().for_each(|host| stage.crash(host));
    stage.heal();

    let roster = agree(&mut stage, &[2, 3], 10).unwrap();
    stage.publish(roster, &[2, 3, 6]);
    stage.pass_ms(1000);
    assert_eq!(stage.outcome(5, txn), Outcome::Committed);
    assert!(is_watched || stage.ended(store));
}

#[test]
fn the_newcomer_does_not_wait_for_the_missing_ward_although_the_survivors_have_restarted() {
    let mut stage = Stage::new(8);
    let txn = commit_and_lose_0_and_3(&mut stage);
    [1, 2].into_iter().for_each(|host| stage.restart(host));
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.publish(roster, &[1, 2]);
    stage.pass_ms(500);
    assert!(states(&mut stage, &[1, 2, 6]).values().all(|state| !state.at_gate));

    // The word covers no later start. They may have made a commit with the ward, and have been restored.
    [1, 2].into_iter().for_each(|host| stage.crash(host));
    [1, 2].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(2000);
    assert!(stage.host(1).replicas().stall(0).unwrap().contains("waits for host 0"));
    stage.vouch();
    stage.pass_ms(500);
    assert!(states(&mut stage, &[1, 2, 6]).values().all(|state| !state.at_gate));
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);
}

#[test]
fn the_missing_members_may_return_after_any_step() {
    for steps in 0..6 {
        let mut stage = Stage::new(8);
        let txn = commit_and_lose_0_and_3(&mut stage);
        let agreed = agree(&mut stage, &[1, 2], steps);
        assert_eq!(agreed.is_some(), steps == 5);
        // They meet only one survivor, and the operator's last word comes very late.
        stage.crash(1);
        stage.restart(3);
        stage.restart(0);
        stage.pass_ms(3000);
        stage.restart(1);
        stage.pass_ms(3000);
        if let Some(roster) = agreed {
            assert_eq!(stage.host(0).replicas().roster(0).unwrap(), roster);
            stage.publish(roster, &[0, 1, 2, 3, 6]);
        }
        assert_eq!(stage.outcome(4, txn), Outcome::Committed, "after {steps} steps");
        commit(&mut stage);
    }
}

#[test]
fn a_member_that_returns_in_time_to_copy_the_handover_raises_no_alert() {
    let mut stage = Stage::new(8);
    commit(&mut stage);
    stage.crash(3);
    stage.lose(|from, to, _| from == 2 || to == 2);
    agree(&mut stage, &[0, 1], 10).unwrap();
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.host(2).replicas().epoch(0), 1);
    assert!(stage.host(2).replicas().copies_aside().iter().all(|copy| copy.excess.is_none()));
}

#[test]
fn a_survivor_that_then_loses_its_log_makes_no_majority_with_the_missing() {
    let mut stage = Stage::new(8);
    commit_and_lose_0_and_3(&mut stage);
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.publish(roster, &[1, 2, 6]);
    stage.pass_ms(1000);

    let is_stale = |host| [0, 1, 3].contains(&host);
    stage.lose(move |from, to, _| is_stale(from) != is_stale(to));
    stage.swap_disk(1, MemoryStorage::new());
    stage.restart(3);
    stage.restart(0);
    stage.pass_ms(3000);
    assert!(!stage.status(0).open);
}

/// Each of a host's replicas draws its incarnation at random, so this takes several starts.
#[test]
fn a_missing_guardian_that_keeps_its_seat_is_not_taken_for_an_old_copy_of_itself() {
    for starts in 0..8 {
        let mut stage = Stage::new(8);
        (0..starts).for_each(|_| stage.restart(3));
        stage.lose(|from, to, _| [from, to].iter().any(|host| [2, 3].contains(host)));
        let roster = agree(&mut stage, &[0, 1], 10).unwrap();
        assert_eq!(roster.members, [0, 1, 6, 3]);
        stage.publish(roster, &[0, 1, 6]);
        stage.heal();
        stage.pass_ms(3000);
        assert!(stage.host(3).replicas().is_caught_up() && stage.counter(3, "rebuilds") == 1);
    }
}

#[test]
fn nor_when_its_daemon_restarts_later_beside_a_dead_host() {
    let mut stage = Stage::with(8, |config| config.disks_are_never_restored = false);
    commit(&mut stage);
    stage.lose(|from, to, _| [from, to].iter().any(|it| [0, 3].contains(it)));
    let reopening = Reopening::begin(&states(&mut stage, &[1, 2]), true).unwrap();
    let roster = agree_on(&mut stage, &reopening, &[0, 1, 2, 3], &[1, 2], 10).unwrap();
    stage.crash(0);
    stage.publish(roster, &[1, 2, 4, 5, 6, 7]);
    stage.heal();
    stage.restart(0);
    stage.pass_ms(5000);
    assert!(stage.host(3).replicas().is_caught_up());
    stage.crash(2);
    stage.restart_daemon(3);
    stage.pass_ms(1000);
    assert!(!stage.host(3).replicas().state(0).unwrap().at_gate, "it waits for the dead one");
}

#[test]
fn nothing_is_proposed_until_every_survivor_has_every_record() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    let server = stage.server(0, "s");
    for lsn in 0..400 {
        stage.ask(server, Write { lsn, txn: None, data: vec![0; 500].into() });
        stage.ask(server, Force { tag: lsn });
    }
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetch(_)), .. }))
    });
    stage.swap_disk(2, MemoryStorage::new());
    stage.pass_ms(1000);
    [0, 3].into_iter().for_each(|host| stage.crash(host));
    assert_eq!(agree(&mut stage, &[1, 2], 100), None);
    stage.heal();
    assert!(agree(&mut stage, &[1, 2], 500).is_some());
}

#[test]
fn a_handover_that_may_have_been_committed_is_kept() {
    let mut stage = Stage::new(8);
    // Hosts 1 and 2 store it, but never hear that it is committed.
    stage.lose(|_, to, message| match message {
        Message::Replica(GroupMessage { epoch: Some(1..), .. }) => [1, 2].contains(&to),
        Message::Replica(GroupMessage { body: Some(Body::Roster(_)), .. }) => [1, 2].contains(&to),
        _ => false,
    });
    let now = stage.now;
    stage.host(0).move_guardian(now, 0, 1, Some(7)).unwrap();
    stage.pass_ms(200);
    let committed = stage.host(0).replicas().roster(0).unwrap();
    assert_eq!(committed.members, [0, 7, 2, 3]);
    assert_eq!(agree(&mut stage, &[1, 2], 10), Some(committed));
}

#[test]
fn it_is_refused_unless_just_enough_replicas_answer_and_all_of_them_are_sound() {
    let mut stage = Stage::new(8);
    let refusal = |stage: &mut Stage, hosts: &[HostId], no_disk_is_old| {
        Reopening::begin(&states(stage, hosts), no_disk_is_old).err()
    };
    let too_few = Some(Refusal::TooFew { sound: 1, needed: 2 });
    assert_eq!(refusal(&mut stage, &[1, 2, 3], true), Some(Refusal::NotNeeded));
    commit_and_lose_0_and_3(&mut stage);
    assert_eq!(refusal(&mut stage, &[1, 2], false), Some(Refusal::MayBeSetBack(1)));
    assert_eq!(refusal(&mut stage, &[1], true), too_few);
    stage.restart(2);
    assert_eq!(refusal(&mut stage, &[1, 2], false), Some(Refusal::MayBeOld(2)));
    assert_eq!(refusal(&mut stage, &[1, 2], true), None);
    stage.swap_disk(2, MemoryStorage::new());
    stage.pass_ms(1000);
    assert_eq!(refusal(&mut stage, &[1, 2], true), too_few);
}

/// Neither the first look nor the operator's word says anything of what happens afterwards.
#[test]
fn a_survivor_that_goes_back_in_time_after_the_first_look_loses_no_commit() {
    for is_set_back in [false, true] {
        let twin = || Stage::new(8);
        let (mut stage, snapshot) = (twin(), twin());
        let txn = commit_and_lose_0_and_3(&mut stage);
        let reopening = Reopening::begin(&states(&mut stage, &[1, 2]), true).unwrap();
        match is_set_back {
            true => stage.set_back(2, snapshot),
            false => stage.swap_disk(2, snapshot.backup(2)),
        }
        finish_if_possible(&mut stage, &reopening);
        [0, 3].into_iter().for_each(|host| stage.restart(host));
        stage.pass_ms(5000);
        assert_eq!(stage.outcome(4, txn), Outcome::Committed, "{is_set_back}");
    }
}

/// The ward forces records without one survivor, is set back, writes others to that one alone, and dies.
/// The operator's word about both survivors is true.
#[test]
fn survivors_on_two_branches_of_a_ward_that_was_set_back_lose_no_commit() {
    let write = |stage: &mut Stage, server, count, byte| {
        for lsn in 0..count {
            stage.ask(server, Write { lsn, txn: None, data: vec![byte; 100].into() });
            stage.ask(server, Force { tag: lsn });
            stage.pass_ms(30);
        }
    };
    for (laggard, holder) in [(1, 2), (2, 1)] {
        for (forced, others) in [1, 3].into_iter().flat_map(|it| (0..5).map(move |n| (it, n))) {
            let (mut stage, mut snapshot) = (Stage::new(8), Stage::new(8));
            let [server, _] = [&mut stage, &mut snapshot].map(|it| it.server(0, "s"));
            [&mut stage, &mut snapshot].into_iter().for_each(|it| it.pass_ms(1000));
            stage.lose(move |from, to, _| from == laggard || to == laggard);
            write(&mut stage, server, forced, 1);
            (0..forced).for_each(|_| _ = hears!(stage, server, Forced));
            stage.crash(3);
            stage.lose(move |from, to, _| from == holder || to == holder);
            stage.set_back(0, snapshot);
            write(&mut stage, server, others, 2);
            stage.crash(0);
            stage.heal();

            let reopening = Reopening::begin(&states(&mut stage, &[1, 2]), true).unwrap();
            finish_if_possible(&mut stage, &reopening);
            [3, 0].into_iter().for_each(|host| stage.restart(host));
            stage.pass_ms(5000);
            let case = format!("{forced} were forced, and host {laggard} has {others} others");
            assert!(stage.status(0).open, "{case}: {}", stage.status(0).standing);
            let server = stage.server(0, "s");
            assert!(stage.records(server) == vec![vec![1; 100]; forced as usize], "{case}");
        }
    }
}

/// The records of host 0's servers in each copy that a host has set aside, as its disk has them.
fn records_aside(stage: &Stage, host: HostId) -> Vec<u64> {
    let examined = Replicas::examine(stage.config(host), &mut stage.backup(host)).unwrap().unwrap();
    let copies = examined.iter().filter(|it| it.aside.is_some() && it.group == 0);
    copies.map(|it| it.streams.iter().map(|it| it.next - it.tail).sum()).collect()
}

/// A server on `host` writes so many records, and keeps only the last unless it `hoards`.
fn write_records(stage: &mut Stage, host: HostId, count: u64, hoards: bool) {
    let server = stage.server(host, "s");
    for lsn in 0..count {
        stage.ask(server, Write { lsn, txn: None, data: vec![7; 500].into() });
        if !hoards {
            stage.ask(server, MoveTail { lsn });
        }
        stage.ask(server, Force { tag: lsn });
    }
    // A disk learns that an entry is committed from the next one.
    stage.pass_ms(2000);
    stage.server(host, "store");
    stage.pass_ms(2000);
}

#[test]
fn a_member_that_returns_with_more_than_the_survivors_had_keeps_it_until_it_is_discarded() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    let backup = stage.backup(0);
    stage.crash(3);
    write_records(&mut stage, 0, 20, true);
    // The operator is wrong about host 0's disk.
    (0..3).for_each(|host| stage.crash(host));
    stage.swap_disk(0, backup);
    stage.restart(3);
    let roster = agree(&mut stage, &[0, 3], 10).unwrap();
    assert_eq!(roster.members, [0, 6, 2, 3]);
    stage.publish(roster, &[0, 3, 6]);
    [1, 2].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(3000);

    // One has lost its seat and one has not. Neither cleaning nor a restart takes the copy away.
    for host in [1, 2] {
        write_records(&mut stage, host, 400, false);
        assert!(stage.counter(host, "cleanings") > 3);
        stage.restart(host);
        stage.pass_ms(30_000);
        let copies = stage.host(host).replicas().copies_aside();
        assert!(matches!(&copies[..], [copy] if copy.excess.is_some() && copy.bytes > 10_000));
        assert_eq!(records_aside(&stage, host), [20]);
        assert!(stage.host(host).replicas().is_caught_up());

        stage.host(host).discard_copies(0).unwrap();
        stage.pass_ms(10);
        assert_eq!(records_aside(&stage, host), []);
    }
}

#[test]
fn a_void_replica_is_kept_until_it_is_rebuilt_and_no_longer() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    write_records(&mut stage, 0, 20, true);
    [0, 3].into_iter().for_each(|host| stage.crash(host));
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.publish(roster, &[1, 2, 6]);
    stage.pass_ms(1000);

    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetch(_)), .. }))
    });
    stage.restart(0);
    stage.pass_ms(3000);
    let copies = stage.host(0).replicas().copies_aside();
    assert!(matches!(&copies[..], [copy] if copy.excess.is_none()));
    assert_eq!(records_aside(&stage, 0), [20]);
    stage.heal();
    stage.pass_ms(3000);
    assert!(stage.status(0).open);
    assert_eq!(records_aside(&stage, 0), []);
}

#[test]
fn the_last_resort_from_a_replica_that_lacks_records_destroys_no_other() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    write_records(&mut stage, 0, 20, true);
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetch(_)), .. }))
    });
    stage.swap_disk(2, MemoryStorage::new());
    stage.pass_ms(1000);
    [0, 1, 3].into_iter().for_each(|host| stage.crash(host));
    let now = stage.now;
    stage.host(2).refound(now, 0, vec![0, 1, 2, 6]).unwrap();
    stage.heal();
    [0, 1, 3].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(stage.status(0).open);
    assert_eq!([0, 1, 3].map(|host| records_aside(&stage, host)), [[20]; 3]);
}

#[test]
fn the_one_replica_that_has_what_three_old_disks_lost_says_so_and_keeps_it() {
    let mut stage = Stage::with(8, |config| config.segment_bytes = 4 << 10);
    let backups = [0, 1, 2].map(|host| stage.backup(host));
    write_records(&mut stage, 0, 20, true);
    let sound = stage.backup(3);
    // For a while host 3 has an old disk too, so that no gate waits for it.
    (0..4).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.swap_disk(3, MemoryStorage::new());
    stage.pass_ms(3000);
    stage.restart(0);
    stage.pass_ms(1000);
    write_records(&mut stage, 0, 3, true);

    stage.swap_disk(3, sound);
    stage.pass_ms(3000);
    assert_eq!(records_aside(&stage, 3), [20]);
    assert!(stage.host(3).replicas().copies_aside()[0].excess.is_some());
    let ledgers = [0, 3].map(|host| stage.host(host).replicas().ledger(0).cloned());
    assert_eq!(ledgers[0], ledgers[1]);
}

#[test]
fn a_last_write_that_the_survivors_never_had_raises_an_alert() {
    for have_restarted in [false, true] {
        let mut stage = Stage::new(8);
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        stage.lose(|from, to, _| from == 0 && to != 3);
        stage.ask(server, Write { lsn: 0, txn: None, data: "late".into() });
        stage.ask(server, Force { tag: 1 });
        [0, 3].into_iter().for_each(|host| stage.crash(host));
        stage.heal();
        [1, 2].into_iter().filter(|_| have_restarted).for_each(|host| stage.restart(host));
        let roster = agree(&mut stage, &[1, 2], 10).unwrap();
        stage.publish(roster, &[1, 2, 6]);
        stage.restart(0);
        stage.pass_ms(5000);
        assert_eq!(stage.host(0).replicas().copies_aside().len(), 1);
    }
}

/// Hosts 2 and 3 never restart, so they vouch for whoever knocks in their epoch.
#[test]
fn a_survivor_whose_directory_is_restored_makes_no_majority_with_the_missing() {
    let mut stage = Stage::new(8);
    let (backup, map) = (stage.backup(0), stage.config(0).placement.clone());
    stage.lose(|from, to, _| [2, 3].contains(&from) != [2, 3].contains(&to));
    let roster = agree(&mut stage, &[0, 1], 10).unwrap();
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(1000);
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 1, 6, 3]);
    let txn = commit(&mut stage);

    stage.lose(|from, to, _| [0, 2, 3].contains(&from) != [0, 2, 3].contains(&to));
    stage.restore_directory(0, backup, map);
    stage.pass_ms(10_000);
    assert!(!stage.status(0).open);
    stage.heal();
    stage.pass_ms(3000);
    assert!(stage.status(0).open);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

/// The operator's word was false: the two that were left out have only been cut off, and still follow the ward in the old epoch.
fn set_the_ward_back_to_before_a_reopening() -> (Stage, TxnId) {
    let (mut stage, snapshot) = (Stage::new(8), Stage::new(8));
    stage.lose(|from, to, _| [2, 3].contains(&from) != [2, 3].contains(&to));
    let reopening = Reopening::begin(&states(&mut stage, &[0, 1]), true).unwrap();
    let members = reopening.members(|stayers| (6..8).find(|it| !stayers.contains(it))).unwrap();
    let roster = agree_on(&mut stage, &reopening, &members, &[0, 1], 10).unwrap();
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(2000);
    let txn = commit(&mut stage);
    stage.lose(|from, to, _| [0, 2, 3].contains(&from) != [0, 2, 3].contains(&to));
    stage.set_back(0, snapshot);
    stage.pass_ms(3000);
    (stage, txn)
}

/// Whether host 0 calls a record forced.
fn forces_a_record(stage: &mut Stage) -> bool {
    let server = stage.server(0, "s");
    stage.ask(server, Write { lsn: 0, txn: None, data: vec![1; 100].into() });
    stage.ask(server, Force { tag: 1 });
    stage.pass_ms(1000);
    matches!(stage.next(server), Some(Notice::Forced(_)))
}

/// Whether a ward that is set back forces a record with the members that a reopening has left out. They have their
/// old disks and maps, and reach only the ward, which has not heard of their shut-out either.
fn forces_with_those_left_out(were_off: bool) -> bool {
    let (mut stage, mut snapshot) = (Stage::new(8), Stage::new(8));
    let [server, _] = [&mut stage, &mut snapshot].map(|it| it.server(0, "s"));
    stage.lose(|from, to, _| [2, 3].contains(&from) != [2, 3].contains(&to));
    let off = if were_off { &[2, 3][..] } else { &[] };
    off.iter().for_each(|&host| stage.crash(host));
    let reopening = Reopening::begin(&states(&mut stage, &[0, 1]), true).unwrap();
    let members = reopening.members(|stayers| (6..8).find(|it| !stayers.contains(it))).unwrap();
    let roster = agree_on(&mut stage, &reopening, &members, &[0, 1], 10).unwrap();
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(2000);
    let txn = commit(&mut stage);

    stage.lose(|from, to, _| [0, 2, 3].contains(&from) != [0, 2, 3].contains(&to));
    stage.set_back(0, snapshot);
    off.iter().for_each(|&host| stage.restart(host));
    stage.pass_ms(3000);
    stage.ask(server, Write { lsn: 0, txn: None, data: vec![1; 100].into() });
    stage.ask(server, Force { tag: 1 });
    stage.pass_ms(10_000);
    let mut notices = std::iter::from_fn(|| stage.next(server));
    let is_forced = notices.any(|it| matches!(it, Notice::Forced(_)));
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    is_forced
}

#[test]
fn a_ward_that_is_set_back_to_before_a_reopening_commits_nothing_with_members_that_were_off() {
    assert!(!forces_with_those_left_out(true));
}

// Bound: journal/bugs/false-word-loses-commits.md
#[test]
fn a_false_word_that_members_are_off_lets_a_ward_that_is_set_back_commit_with_them() {
    assert!(forces_with_those_left_out(false));
}

#[test]
fn a_ward_that_is_set_back_to_before_a_reopening_overwrites_nothing_and_keeps_what_it_wrote() {
    let (mut stage, txn) = set_the_ward_back_to_before_a_reopening();
    forces_a_record(&mut stage);
    stage.heal();
    stage.pass_ms(5000);
    assert!(stage.status(0).open);
    assert_eq!([0, 1, 6, 7].map(|host| stage.outcome(host, txn)), [Outcome::Committed; 4]);
    assert!(stage.host(0).replicas().copies_aside().iter().any(|copy| copy.excess.is_some()));
}

/// Host 2 is the one survivor that had the commit, and its machine goes back to a snapshot with its memory.
fn reopen_with_a_survivor_that_was_set_back() -> (Stage, TxnId) {
    set_back_and_reopen(3000, false)
}

fn set_back_and_reopen(idle_ms: u64, is_vouched_for: bool) -> (Stage, TxnId) {
    let (mut stage, snapshot) = (Stage::new(8), Stage::new(8));
    stage.lose(|from, to, _| (from, to) == (0, 1));
    let txn = commit(&mut stage);
    stage.pass_ms(idle_ms);
    [0, 3].into_iter().for_each(|host| stage.crash(host));
    stage.set_back(2, snapshot);
    stage.heal();
    if Reopening::begin(&states(&mut stage, &[1, 2]), is_vouched_for).is_ok() {
        let roster = agree(&mut stage, &[1, 2], 10).unwrap();
        stage.publish(roster, &[1, 2, 4, 5, 6, 7]);
    }
    stage.pass_ms(1000);
    (stage, txn)
}

#[test]
fn a_reopening_that_asks_for_no_word_loses_no_commit() {
    let (mut stage, txn) = reopen_with_a_survivor_that_was_set_back();
    assert_ne!(stage.outcome(4, txn), Outcome::Aborted, "the reopening has lost a commit");
}

#[test]
fn what_a_survivor_that_was_set_back_had_forgotten_is_kept_by_those_who_return() {
    for idle_ms in [3000, 0] {
        let (mut stage, _) = set_back_and_reopen(idle_ms, true);
        for host in [0, 3] {
            stage.restart(host);
            stage.pass_ms(3000);
            let copies = stage.host(host).replicas().copies_aside();
            assert!(copies.iter().any(|copy| copy.group == 0 && copy.excess.is_some()));
        }
    }
}

/// Hosts 2 and 3 have a commit, and go down. The ward then writes so many entries that only host 1 gets.
/// Returns whether each of the two keeps its copy when it returns, after a reopening on the operator's word.
fn keep_their_copies(is_set_back: bool, idle_ms: u64, entries: u64) -> [bool; 2] {
    let (mut stage, mut snapshot) = (Stage::new(8), Stage::new(8));
    let [server, _] = [&mut stage, &mut snapshot].map(|it| it.server(0, "s"));
    stage.lose(|from, to, _| (from, to) == (0, 1));
    commit(&mut stage);
    stage.pass_ms(idle_ms);
    [2, 3].into_iter().for_each(|host| stage.crash(host));
    if is_set_back {
        stage.set_back(0, snapshot);
    }
    stage.heal();
    for lsn in 0..entries {
        stage.ask(server, Write { lsn, txn: None, data: vec![1; 100].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(1);
    }
    let roster = agree(&mut stage, &[0, 1], 10).unwrap();
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(1000);
    [2, 3].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(3000);
    [2, 3]
        .map(|host| stage.host(host).replicas().copies_aside().iter().any(|it| it.excess.is_some()))
}

#[test]
fn a_commit_that_a_ward_has_written_over_after_it_was_set_back_is_kept_by_those_who_return() {
    for (idle_ms, entries) in
        [0, 3000].into_iter().flat_map(|it| [0, 1, 2, 3, 100].map(|n| (it, n)))
    {
        assert_eq!(keep_their_copies(true, idle_ms, entries), [true; 2], "{idle_ms} ms, {entries}");
        assert_eq!(
            keep_their_copies(false, idle_ms, entries),
            [false; 2],
            "{idle_ms} ms, {entries}"
        );
    }
}

/// Damage cuts host 2's log short of all that is in question, and leaves its later entries loose.
#[test]
fn a_commit_that_was_written_over_is_kept_by_one_who_returns_with_a_hole_before_it() {
    let write = |stage: &mut Stage, server, lsn, byte| {
        stage.ask(server, Write { lsn, txn: None, data: vec![byte; 3000].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(30);
    };
    for is_set_back in [true, false] {
        let (mut stage, mut snapshot) = (Stage::new(8), Stage::new(8));
        let [server, _] = [&mut stage, &mut snapshot].map(|stage| {
            let server = stage.server(0, "s");
            (0..5).for_each(|lsn| write(stage, server, lsn, b'a' + lsn as u8));
            server
        });
        stage.lose(|from, to, _| (from, to) == (0, 1));
        write(&mut stage, server, 5, b't');
        stage.pass_ms(200);
        [2, 3].into_iter().for_each(|host| stage.crash(host));
        stage.heal();
        if is_set_back {
            stage.set_back(0, snapshot);
            (5..8).for_each(|lsn| write(&mut stage, server, lsn, b'f'));
        }
        let roster = agree(&mut stage, &[0, 1], 10).unwrap();
        stage.publish(roster, &[0, 1, 4, 5, 6, 7]);

        let mut disk = stage.backup(2);
        for (file, len) in disk.list().unwrap() {
            let mut bytes = vec![0; len as usize];
            disk.read(file, 0, &mut bytes).unwrap();
            if let Some(at) = bytes.windows(100).position(|it| it == [b'b'; 100]) {
                disk.flip_bit(file, at as u64, 0);
            }
        }
        stage.swap_disk(2, disk);
        stage.pass_ms(3000);
        let copies = stage.host(2).replicas().copies_aside();
        assert_eq!(copies.iter().any(|it| it.excess.is_some()), is_set_back);
    }
}

#[test]
fn a_copy_that_ends_among_the_survivors_uncommitted_entries_raises_no_alert() {
    let mut stage = Stage::new(8);
    let server = stage.server(0, "s");
    stage.crash(3);
    // Host 2 gets the first three, and the ward never hears of that.
    stage.lose(|from, _, _| from == 2);
    for lsn in 0..6 {
        stage.ask(server, Write { lsn, txn: None, data: vec![1; 100].into() });
        stage.ask(server, Force { tag: lsn });
        stage.pass_ms(20);
        if lsn == 2 {
            stage.lose(|from, to, _| from == 2 || to == 2);
        }
    }
    let last = states(&mut stage, &[2])[&2].last;
    stage.crash(2);
    stage.heal();
    let roster = agree(&mut stage, &[0, 1], 10).unwrap();
    let founding = roster.founding.clone().unwrap();
    assert!(founding.committed() < last.index && last < founding.after);
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.restart(2);
    stage.pass_ms(3000);
    assert!(stage.host(2).replicas().copies_aside().iter().all(|copy| copy.excess.is_none()));
}

/// A group whose ward is down logs nothing after its reopening, so backups of that time are all alike.
#[test]
fn former_members_that_are_restored_to_just_after_a_reopening_revive_nothing() {
    let mut stage = Stage::new(8);
    commit_and_lose_0_and_3(&mut stage);
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.publish(roster, &[1, 2, 4, 5, 6, 7]);
    stage.pass_ms(60_000);
    let backups = [1, 2, 6].map(|host| (host, stage.backup(host)));
    [0, 3].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    for (from, to) in [(1, 3), (2, 4), (6, 7)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(1000);
    }
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 3, 4, 7]);

    stage.lose(|from, to, _| [1, 2, 6].contains(&from) != [1, 2, 6].contains(&to));
    backups.iter().for_each(|&(host, _)| stage.crash(host));
    backups.into_iter().for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.pass_ms(10_000);
    let states = states(&mut stage, &[1, 2, 6]);
    assert!(states.values().all(|it| it.at_gate), "they have revived an epoch that has ended");
}

#[test]
fn backups_from_between_a_reopening_and_its_first_entry_revive_nothing() {
    const MEMBERS: [HostId; 4] = [0, 1, 2, 6];
    let mut stage = Stage::new(10);
    stage.lose(|from, to, _| [0, 3].contains(&from) || [0, 3].contains(&to));
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.lose(|_, _, _| true);
    stage.may_be_overruled = Some(0);
    stage.publish(roster, &Vec::from_iter(0..10));
    stage.pass_ms(1000);
    let backups = MEMBERS.map(|host| stage.backup(host));
    stage.heal();
    stage.pass_ms(3000);
    for (from, to) in [(1, 7), (2, 8), (6, 9)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(1000);
    }
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 7, 8, 9]);
    let txn = commit(&mut stage);

    stage.lose(|from, to, _| MEMBERS.contains(&from) != MEMBERS.contains(&to));
    MEMBERS.into_iter().for_each(|host| stage.crash(host));
    MEMBERS.into_iter().zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.pass_ms(5000);
    assert!(!stage.status(0).open, "it serves from an epoch that has ended");
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(0, txn), Outcome::Committed);
}

/// The operator stops after so many steps. Host 2 then loses all that it knew of them, and is in reach
/// of everybody but the other survivor. Returns the roster, if the operator was about to publish one.
fn lose_a_survivors_disk(stage: &mut Stage, steps: usize, is_wiped: bool) -> Option<Roster> {
    let (backup, map) = (stage.backup(2), stage.config(2).placement.clone());
    stage.lose(|from, to, _| [0, 3].contains(&from) != [0, 3].contains(&to));
    let roster = agree(stage, &[1, 2], steps);
    stage.lose(|from, to, _| from == 1 || to == 1);
    stage.restore_directory(2, if is_wiped { MemoryStorage::new() } else { backup }, map);
    stage.pass_ms(3000);
    roster
}

#[test]
fn a_survivor_that_loses_its_disk_after_any_step_helps_commit_nothing_that_is_then_overwritten() {
    for (steps, is_wiped) in (0..6).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut stage = Stage::new(8);
        let server = stage.server(0, "s");
        let roster = lose_a_survivors_disk(&mut stage, steps, is_wiped);
        stage.ask(server, Write { lsn: 0, txn: None, data: "saved".into() });
        stage.ask(server, Force { tag: 1 });
        stage.pass_ms(20);
        let is_forced = matches!(stage.next(server), Some(Notice::Forced(_)));
        meet_again(&mut stage, roster);
        let case = format!("after {steps} steps, wiped: {is_wiped}");
        assert!(stage.status(0).open || is_wiped && !is_forced, "it stays closed {case}");
        if is_forced {
            let server = stage.server(0, "s");
            assert_eq!(stage.records(server).len(), 1, "a forced record is lost {case}");
        }
    }
}

/// The guardians find each other first, and the operator's last word comes late.
fn meet_again(stage: &mut Stage, roster: Option<Roster>) {
    let txn = TxnId { birth: 0, term: 2, sequence: 1000 };
    stage.crash(0);
    stage.heal();
    for _ in 0..5 {
        stage.outcome(4, txn);
    }
    roster.into_iter().for_each(|it| stage.publish(it, &Vec::from_iter(1..8)));
    stage.restart(0);
    stage.pass_ms(5000);
}

#[test]
fn a_survivor_that_is_wiped_after_the_handover_was_proposed_stalls_nothing() {
    let mut stage = Stage::new(8);
    let roster = lose_a_survivors_disk(&mut stage, 2, true);
    meet_again(&mut stage, roster);
    assert!(stage.status(0).open, "{}", stage.status(0).standing);
}

// Known issue: journal/bugs/survivor-wiped-in-the-next-epoch.md
#[test]
#[should_panic(expected = "too few copies are left")]
fn a_survivor_that_is_wiped_after_the_roster_was_published_stalls_nothing() {
    let mut stage = Stage::new(8);
    commit_and_lose_0_and_3(&mut stage);
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.crash(2);
    stage.publish(roster, &[1, 4, 5, 6, 7]);
    stage.swap_disk(2, MemoryStorage::new());
    [0, 3].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "{}", stage.status(0).standing);
}

/// Host 1 has rebooted, so it might have been restored from the next epoch, in which host 2 made promises.
#[test]
fn a_wiped_survivor_is_not_spared_on_the_answer_of_one_that_may_be_old() {
    let mut stage = Stage::new(8);
    commit_and_lose_0_and_3(&mut stage);
    agree(&mut stage, &[1, 2], 10).unwrap();
    stage.crash(2);
    stage.restart(1);
    stage.swap_disk(2, MemoryStorage::new());
    [0, 3].into_iter().for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    let state = &states(&mut stage, &[2])[&2];
    assert!(state.roster.epoch == 1 && state.rebuilding, "{state:?}");
}

/// The ward and host 3 answer first, and would vouch for a log without the handover.
#[test]
fn a_survivor_that_loses_its_disk_takes_the_handover_back_although_others_vouch_for_it() {
    let mut stage = Stage::new(8);
    stage.trust_vouchers();
    let (backup, map) = (stage.backup(2), stage.config(2).placement.clone());
    stage.lose(|from, to, _| [0, 3].contains(&from) != [0, 3].contains(&to));
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.lose(|from, to, message| {
        let is_copy =
            matches!(message, Message::Replica(GroupMessage { body: Some(Body::Pulled(_)), .. }));
        (from == 1 || to == 1) && (is_copy || from != 2 && to != 2)
    });
    stage.restore_directory(2, backup, map);
    stage.pass_ms(3000);
    assert!(states(&mut stage, &[2])[&2].at_gate);
    stage.may_be_overruled = Some(0);
    stage.heal();
    stage.pass_ms(3000);
    assert_eq!(stage.host(2).replicas().roster(0), Some(roster));
}

#[test]
fn a_reopening_that_was_given_up_holds_nobody_at_the_gate_once_a_later_term_has_an_entry() {
    let mut stage = Stage::new(8);
    stage.trust_vouchers();
    stage.lose(|from, to, _| [0, 3].contains(&from) != [0, 3].contains(&to));
    agree(&mut stage, &[1, 2], 1);
    stage.heal();
    stage.pass_ms(3000);
    commit(&mut stage);
    let backup = stage.backup(2);
    stage.crash(1);
    stage.swap_disk(2, backup);
    stage.pass_ms(3000);
    commit(&mut stage);
}

/// Host 2 is the one guardian that gets a commit and returns. The ward is set back, and writes over it.
#[test]
fn the_last_resort_keeps_a_commit_that_a_ward_has_written_over_after_it_was_set_back() {
    for (idle_ms, entries) in
        [0, 3000].into_iter().flat_map(|it| [0, 1, 2, 3, 100].map(|n| (it, n)))
    {
        let (mut stage, mut snapshot) = (Stage::new(8), Stage::new(8));
        let [server, _] = [&mut stage, &mut snapshot].map(|it| it.server(0, "s"));
        stage.lose(|from, to, _| (from, to) == (0, 1));
        commit(&mut stage);
        stage.pass_ms(idle_ms);
        [2, 3].into_iter().for_each(|host| stage.crash(host));
        stage.set_back(0, snapshot);
        stage.heal();
        for lsn in 0..entries {
            stage.ask(server, Write { lsn, txn: None, data: vec![1; 100].into() });
            stage.ask(server, Force { tag: lsn });
            stage.pass_ms(1);
        }
        stage.crash(0);
        let now = stage.now;
        stage.host(1).refound(now, 0, vec![0, 1, 6, 7]).unwrap();
        stage.pass_ms(1000);
        stage.restart(2);
        stage.pass_ms(3000);
        let copies = stage.host(2).replicas().copies_aside();
        assert!(copies.iter().any(|it| it.excess.is_some()), "{idle_ms} ms, {entries}");
    }
}

/// Hosts 0 and 1 have agreed to give the seats of hosts 2 and 3 to hosts 6 and 7.
fn about_to_publish() -> (Stage, Roster) {
    let mut stage = Stage::new(8);
    stage.lose(|from, to, _| [2, 3].contains(&from) || [2, 3].contains(&to));
    let reopening = Reopening::begin(&states(&mut stage, &[0, 1]), true).unwrap();
    let roster = agree_on(&mut stage, &reopening, &[0, 1, 6, 7], &[0, 1], 10).unwrap();
    (stage, roster)
}

fn body_in_group_0(message: &Message) -> Option<&Body> {
    let Message::Replica(GroupMessage { group: 0, body, .. }) = message else { return None };
    body.as_ref()
}

/// Host 7 has taken its seat, but gets no entry. Host 6 is down when the survivors go back.
#[test]
fn two_survivors_that_are_restored_wait_for_the_member_that_has_the_commit() {
    let (mut stage, roster) = about_to_publish();
    let backups = [0, 1].map(|host| stage.backup(host));
    stage.lose(|from, to, it| {
        let is_append = matches!(body_in_group_0(it), Some(Body::Append(_)));
        [2, 3].contains(&from) || [2, 3].contains(&to) || to == 7 && is_append
    });
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(1000);
    let txn = commit(&mut stage);
    [0, 1, 6].into_iter().for_each(|host| stage.crash(host));
    stage.heal();
    [0, 1].into_iter().zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    stage.pass_ms(5000);
    assert_ne!(stage.outcome(7, txn), Outcome::Aborted);
    stage.restart(6);
    stage.pass_ms(3000);
    assert_eq!(stage.outcome(7, txn), Outcome::Committed);
}

/// Host 1 gets no entry, so the commit is on just the three disks that go bad.
#[test]
fn newcomers_that_have_lost_their_disks_do_not_trust_a_survivor_that_may_be_old() {
    for has_rebooted in [false, true] {
        let (mut stage, roster) = about_to_publish();
        let backup = stage.backup(0);
        stage.lose(|from, to, it| {
            let is_append = matches!(body_in_group_0(it), Some(Body::Append(_)));
            [2, 3].contains(&from) || [2, 3].contains(&to) || to == 1 && is_append
        });
        stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
        stage.pass_ms(1000);
        let txn = commit(&mut stage);
        [0, 6, 7].into_iter().for_each(|host| stage.crash(host));
        stage.heal();
        if has_rebooted {
            stage.restart(1);
        }
        stage.swap_disk(0, backup);
        [6, 7].into_iter().for_each(|host| stage.swap_disk(host, MemoryStorage::new()));
        stage.pass_ms(5000);
        assert_ne!(stage.outcome(1, txn), Outcome::Aborted);
        assert!(stage.host(6).replicas().stall(0).unwrap().contains("waits for an operator"));
    }
}

/// Host 6 is rebuilt from both survivors, and helps to rebuild host 7, of which host 1 hears nothing.
#[test]
fn nor_does_one_whose_fellow_newcomer_was_removed() {
    let (mut stage, roster) = about_to_publish();
    stage.trust_vouchers();
    let backup = stage.backup(0);
    stage.lose(|from, to, it| {
        let is_append = matches!(body_in_group_0(it), Some(Body::Append(_)));
        let is_cut = [(1, 7), (7, 1)].contains(&(from, to));
        [2, 3].contains(&from) || [2, 3].contains(&to) || to == 1 && is_append || is_cut
    });
    stage.publish(roster.clone(), &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(2000);
    let txn = commit(&mut stage);
    [0, 6, 7].into_iter().for_each(|host| stage.crash(host));
    stage.heal();
    stage.swap_disk(0, backup);
    stage.swap_disk(7, MemoryStorage::new());
    let mut sites = stage.config(1).placement.sites().to_vec();
    sites[6].state = amalgam_core::State::Removed;
    stage.give_map(Placement::of(sites).with_rosters(vec![roster]), &[0, 1, 2, 3, 4, 5, 7]);
    stage.pass_ms(5000);
    assert_ne!(stage.outcome(1, txn), Outcome::Aborted);
    assert!(stage.host(7).replicas().stall(0).unwrap().contains("waits for an operator"));
}

/// Host 7 has never been rebuilt, so nothing can have been committed without host 1.
// Known issue: journal/bugs/restored-survivor-stalls-its-newcomers.md
#[test]
#[should_panic(expected = "waits for an operator")]
fn a_newcomer_that_restarts_beside_a_restored_survivor_needs_no_last_resort() {
    let (mut stage, roster) = about_to_publish();
    let backup = stage.backup(0);
    stage.lose(|from, to, it| {
        let is_pull = matches!(body_in_group_0(it), Some(Body::Pull(_)));
        [2, 3].contains(&from) || [2, 3].contains(&to) || is_pull
    });
    stage.publish(roster, &[0, 1, 4, 5, 6, 7]);
    stage.pass_ms(1000);
    stage.restart(6);
    stage.swap_disk(0, backup);
    stage.pass_ms(500);
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.host(7).replicas().stall(0), None);
}

/// The ward's machine is paused, and a copy of it goes on with hosts 1 and 6, if it may. Then host 1 has a bad
/// disk, and the paused machine wakes among those who have heard of none of that.
#[test]
fn an_old_copy_of_a_survivor_beside_a_bad_disk_of_the_other_loses_no_commit() {
    let is_forced = |stage: &mut Stage, data: &'static str| {
        if !stage.status(0).open {
            return false;
        }
        let server = stage.server(0, data);
        stage.ask(server, Write { lsn: 0, txn: None, data: data.into() });
        stage.ask(server, Force { tag: 1 });
        stage.pass_ms(100);
        matches!(stage.next(server), Some(Notice::Forced(_)))
    };
    for is_wiped in [true, false] {
        let ((mut stage, roster), (paused, _)) = (about_to_publish(), about_to_publish());
        let (backup, map) = (stage.backup(1), stage.config(1).placement.clone());
        stage.lose(|from, to, _| [2, 3, 7].contains(&from) || [2, 3, 7].contains(&to));
        stage.relocate(0);
        stage.publish(roster, &[0, 1, 4, 5, 6]);
        stage.pass_ms(1000);
        let is_first_forced = is_forced(&mut stage, "first");

        let is_cut = |from, to| [4, 5, 6].contains(&from) != [4, 5, 6].contains(&to);
        // Host 1 passes the gate before anybody is elected and commits the handover.
        let is_canvass = |it: &Message| matches!(body_in_group_0(it), Some(Body::Canvass(_)));
        stage.lose(move |from, to, it| is_cut(from, to) || is_canvass(it));
        stage.crash(1);
        stage.set_back(0, paused);
        stage.restore_directory(1, if is_wiped { MemoryStorage::new() } else { backup }, map);
        stage.pass_ms(1000);
        stage.lose(move |from, to, _| is_cut(from, to));
        stage.pass_ms(5000);
        assert!(!(is_first_forced && is_forced(&mut stage, "second")), "wiped: {is_wiped}");
    }
}

/// Its old copy would otherwise vouch for a lost disk, together with the member that has not heard.
#[test]
fn a_replacement_that_learns_late_of_its_seat_in_a_reopened_group_must_be_heard_by_all() {
    let mut stage = Stage::new(14);
    stage.lose(|from, to, it| body_in_group_0(it).is_some() && (from > 1 || to > 1));
    let reopening = Reopening::begin(&states(&mut stage, &[0, 1]), true).unwrap();
    let roster = agree_on(&mut stage, &reopening, &[0, 1, 6, 10], &[0, 1], 10).unwrap();
    stage.heal();
    stage.publish(roster, &[0, 1, 6]);
    stage.pass_ms(1000);
    commit(&mut stage);
    assert!(stage.host(10).replicas().state(0).is_some_and(|it| !it.at_gate));

    stage.crash(6);
    stage.lose(|_, to, it| to == 10 && body_in_group_0(it).is_some());
    stage.supplant(10, |stage| {
        stage.pass_ms(1000);
        assert!(!stage.host(10).replicas().is_replacement(), "it has passed all that it knows");
        stage.heal();
        stage.pass_ms(20_000);
        let stall = stage.host(10).replicas().stall(0).expect("it waits");
        assert!(stall.contains("waits for host 6"), "{stall}");
        stage.restart(6);
        stage.pass_ms(1000);
        assert!(stage.host(10).replicas().is_caught_up());
    });
}

/// Host 6 starts from a log that names no machine, and gets a seat beside a dead ward. Why does it wait?
fn stall_of_a_newcomer_after_an_upgrade(
    has_run_elsewhere: bool,
    restarts_early: bool,
) -> Option<String> {
    let mut stage = Stage::new(8);
    let before_the_upgrade = stage.backup(6);
    (0..8).for_each(|host| stage.crash(host));
    for host in 0..8 {
        stage.name_machine(host, host + 1);
        stage.relocate(host);
        if restarts_early && host == 6 {
            stage.pass_ms(500);
            stage.relocate(6);
        }
    }
    stage.pass_ms(2000);
    if has_run_elsewhere {
        stage.name_machine(6, 100);
        stage.crash(6);
        stage.put_disk(6, before_the_upgrade);
        stage.relocate(6);
        stage.pass_ms(1000);
    }
    commit_and_lose_0_and_3(&mut stage);
    let roster = agree(&mut stage, &[1, 2], 10).unwrap();
    stage.publish(roster, &[1, 2, 4, 5, 6, 7]);
    stage.pass_ms(5000);
    stage.host(6).replicas().stall(0)
}

#[test]
fn a_host_that_was_only_upgraded_takes_a_seat_beside_a_dead_ward() {
    assert_eq!(stall_of_a_newcomer_after_an_upgrade(false, false), None);
}

#[test]
fn a_host_that_restarted_during_its_upgrade_takes_a_seat_beside_a_dead_ward() {
    assert_eq!(stall_of_a_newcomer_after_an_upgrade(false, true), None);
}

#[test]
fn but_not_if_its_guardians_know_it_from_another_machine() {
    let stall = stall_of_a_newcomer_after_an_upgrade(true, false).expect("it waits");
    assert!(stall.contains("--old-machines-are-off"), "{stall}");
}
