//! Hosts are restored from copies that were taken at different times. With a ring of twelve hosts, the
//! logs of hosts 0, 4 and 8 share no disk.

use std::{cell::RefCell, collections::BTreeSet, ops::Range, rc::Rc};

use amalgam_core::{Input, Placement, log::MemoryStorage};
use amalgam_wire::{
    HostId, Outcome, Reason, Vote, local,
    peer::{Message, RollCallStep},
    replica::Body,
};

use crate::stage::Stage;

const LOW: Range<HostId> = 0..4;

/// Both ways of voting.
fn stages() -> [Stage; 2] {
    [Stage::new(12), Stage::with(12, |config| config.coordinator_log = false)]
}

/// Born on the first host, it calls along the chain. Only the last host writes.
fn commit(stage: &mut Stage, chain: &[HostId]) {
    let mut processes = vec![stage.owner(chain[0])];
    processes.extend(chain[1..].iter().map(|&host| stage.server(host, "store")));
    let (owner, txn) = (processes[0], stage.begin(processes[0]));
    processes[1..].iter().for_each(|&server| stage.offer(server, txn, Vote::ReadOnly));
    stage.offer(processes[chain.len() - 1], txn, Vote::Recoverable);
    stage.call(txn, &processes);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(15_000);
    processes.into_iter().for_each(|process| stage.kill(process));
}

fn back_up(stage: &Stage, hosts: Range<HostId>) -> Vec<(HostId, MemoryStorage)> {
    hosts.map(|host| (host, stage.backup(host))).collect()
}

/// The other hosts keep their disks, but all lose power.
fn restore(stage: &mut Stage, disks: Vec<(HostId, MemoryStorage)>) {
    disks.into_iter().for_each(|(host, disk)| stage.put_disk(host, disk));
    stage.restart_all_at(stage.now);
    stage.pass_ms(3000);
}

/// The log of host 0 lacks the second of two such transactions.
fn lose_a_commit(stage: &mut Stage, chain: &[HostId]) {
    commit(stage, chain);
    let early = back_up(stage, LOW);
    commit(stage, chain);
    restore(stage, early);
}

/// Cuts their link, and lets no other host pass their questions on.
fn keep_0_and_4_apart(stage: &mut Stage) {
    stage.lose(|from, to, message| {
        let is_pair = |pair| [(0, 4), (4, 0)].contains(&pair);
        let is_theirs = |it: &RollCallStep| is_pair((it.asker, it.host));
        is_pair((from, to))
            || matches!(message, Message::Watermarks(it) if it.roll_call.iter().any(is_theirs))
    });
}

#[track_caller]
fn assert_refuses(stage: &mut Stage, host: HostId) {
    let status = stage.status(host);
    assert!(status.standing.contains("the log of host 0 lacks commits"), "{}", status.standing);
    assert!(!status.open);
    let owner = stage.owner(host);
    stage.ask(owner, local::Begin { tag: 1, timeout_ms: 1000, ..Default::default() });
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

fn accept_losses(stage: &mut Stage, hosts: &[HostId]) {
    let now = stage.now;
    hosts.iter().for_each(|&host| assert!(stage.host(host).accept_losses(now)));
    stage.pass_ms(2000);
}

#[test]
fn a_host_that_lacks_a_commit_refuses_to_serve_and_so_does_its_witness() {
    for chain in [[0, 4], [4, 0]] {
        for mut stage in stages() {
            lose_a_commit(&mut stage, &chain);
            [0, 4].into_iter().for_each(|host| assert_refuses(&mut stage, host));
            let server = stage.start(0, "store", amalgam_wire::Style::TwoPhase);
            assert_eq!(stage.attached(server), None);
            assert!(stage.status(8).open);
        }
    }
}

#[test]
fn a_loss_is_found_through_a_host_that_only_passed_the_calls_on() {
    for chain in [[0, 8, 4], [4, 8, 0]] {
        for mut stage in stages() {
            commit(&mut stage, &chain);
            let early = [back_up(&stage, LOW), back_up(&stage, 8..12)].into_iter().flatten();
            commit(&mut stage, &chain);
            restore(&mut stage, early.collect());
            [0, 4].into_iter().for_each(|host| assert_refuses(&mut stage, host));
        }
    }
}

#[test]
fn copies_of_one_moment_are_restored_without_a_refusal() {
    for mut stage in stages() {
        commit(&mut stage, &[0, 4]);
        let all = back_up(&stage, 0..12);
        commit(&mut stage, &[0, 4]);
        restore(&mut stage, all);
        assert!((0..12).all(|host| stage.status(host).open));
    }
}

#[test]
fn a_refusal_outlasts_restarts_while_the_other_host_is_down() {
    for (stays, dies) in [(0, 4), (4, 0)] {
        let mut stage = Stage::new(12);
        lose_a_commit(&mut stage, &[0, 4]);
        stage.crash(dies);
        stage.restart_daemon(stays);
        stage.pass_ms(5000);
        assert_refuses(&mut stage, stays);
    }
}

#[test]
fn an_accepted_loss_stays_accepted_and_a_later_one_is_found() {
    for mut stage in stages() {
        lose_a_commit(&mut stage, &[0, 4]);
        accept_losses(&mut stage, &[0, 4]);
        let owner = stage.owner(0);
        assert!(stage.begin(owner).term > 1000, "it may reuse the id of a lost transaction");
        restore(&mut stage, Vec::new());
        commit(&mut stage, &[4, 0]);
        lose_a_commit(&mut stage, &[0, 4]);
        assert_refuses(&mut stage, 0);
    }
}

#[test]
fn a_witness_that_returns_after_the_loss_was_accepted_changes_nothing() {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4]);
    let early = back_up(&stage, LOW);
    commit(&mut stage, &[0, 4]);
    stage.restart(0);
    stage.pass_ms(2000);
    commit(&mut stage, &[0, 8]);
    stage.lose(|from, to, _| from == 8 || to == 8);
    restore(&mut stage, early);
    accept_losses(&mut stage, &[0, 4]);
    stage.heal();
    stage.pass_ms(5000);
    commit(&mut stage, &[8, 0]);
}

/// Host 0 has opened without its witness, and has been written to since.
fn restore_behind_a_cut() -> Stage {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4]);
    let early = back_up(&stage, LOW);
    commit(&mut stage, &[0, 4]);
    keep_0_and_4_apart(&mut stage);
    restore(&mut stage, early);
    (0..3).for_each(|_| commit(&mut stage, &[0, 0]));
    stage.heal();
    stage
}

#[test]
fn a_third_host_reads_no_half_of_a_transaction_from_copies_that_have_yet_to_meet() {
    let mut stage = Stage::new(12);
    let (owner, stores) = (stage.owner(0), [0, 4].map(|host| stage.server(host, "store")));
    let mut transfer = || {
        let before = back_up(&stage, LOW);
        stage.transact(owner, &stores);
        stage.pass_ms(15_000);
        before
    };
    let [_, early] = [transfer(), transfer()];
    keep_0_and_4_apart(&mut stage);
    restore(&mut stage, early);

    let (reader, stores) = (stage.owner(8), [0, 4].map(|host| stage.server(host, "store")));
    assert_eq!(stores.map(|store| stage.scan(store).len()), [1, 2]);
    let txn = stage.work(reader, &stores[..1], Vote::ReadOnly);
    stage.lose(|from, to, _| [(0, 4), (4, 0)].contains(&(from, to)));
    stage.send_call(reader, None, txn, stores[1]);
    stage.reply_if_called(stores[1]);
    assert_eq!(stage.returned(reader), Err(Reason::Failure), "it has read half of a transaction");
    // The reader's host has carried the question.
    stage.pass_ms(1000);
    assert_refuses(&mut stage, 0);
}

#[test]
fn a_witness_that_was_cut_off_gets_no_call_served() {
    let mut stage = restore_behind_a_cut();
    let (owner, server) = (stage.owner(4), stage.server(0, "store"));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert!(stage.next(server).is_none());
    [0, 4].into_iter().for_each(|host| assert_refuses(&mut stage, host));
}

#[test]
fn a_transaction_that_has_read_the_restored_host_is_shown_nothing_of_its_witness() {
    let mut stage = restore_behind_a_cut();
    let (owner, near, far) = (stage.owner(0), stage.server(0, "store"), stage.server(4, "store"));
    let txn = stage.work(owner, &[near], Vote::ReadOnly);
    stage.send_call(owner, None, txn, far);
    stage.reply_if_called(far);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert_refuses(&mut stage, 0);
}

#[test]
fn a_host_whose_group_has_rebooted_waits_two_seconds_for_a_silent_host_and_no_other_waits() {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4]);
    // Its guardians cannot answer for it either.
    [8, 9].into_iter().for_each(|host| stage.crash(host));
    stage.restart(0);
    stage.pass_ms(500);
    assert!(stage.status(0).open);
    LOW.for_each(|host| stage.crash(host));
    LOW.for_each(|host| stage.restart(host));
    stage.pass_ms(1500);
    assert!(stage.status(0).standing.contains("comparing"));
    stage.pass_ms(1000);
    assert!(stage.status(0).open);
}

/// With and without relays. Groups of six open after a power loss although one member stays down.
fn stages_of_six() -> [Stage; 2] {
    [12, 49].map(|hosts| Stage::with(hosts, |config| config.placement = Placement::ring(hosts, 6)))
}

/// All lose power, and every dial of the host that stays down fails. Of the time that passes, the first second is the
/// wait for the dead host's replicas.
fn restore_without(stage: &mut Stage, disks: Vec<(HostId, MemoryStorage)>, dead: HostId) {
    restore_without_for(stage, disks, dead, 1850);
}

fn restore_without_for(
    stage: &mut Stage,
    disks: Vec<(HostId, MemoryStorage)>,
    dead: HostId,
    ms: u64,
) {
    disks.into_iter().for_each(|(host, disk)| stage.put_disk(host, disk));
    let hosts = 0..stage.config(0).placement.hosts();
    hosts.clone().for_each(|host| stage.crash(host));
    let living = hosts.filter(|&host| host != dead);
    stage.lose_power(living.clone());
    for passed in (0..ms).step_by(250) {
        stage.pass_ms((ms - passed).min(250));
        living.clone().for_each(|host| stage.input(host, Input::LinkLost(dead)));
    }
}

#[test]
fn nobody_waits_two_seconds_for_a_dead_host_whose_guardians_answer() {
    for mut stage in stages_of_six() {
        commit(&mut stage, &[0, 6]);
        restore_without(&mut stage, Vec::new(), 6);
        let hosts = 0..stage.config(0).placement.hosts();
        let closed = hosts.filter(|&host| host != 6 && !stage.status(host).open);
        assert_eq!(Vec::from_iter(closed), []);
    }
}

// Known issue: journal/bugs/power-loss-waits-a-second-for-a-dead-host.md
#[test]
#[should_panic(expected = "some are closed after a second")]
fn all_open_a_second_after_a_power_loss_that_leaves_a_host_dead() {
    for mut stage in stages_of_six() {
        commit(&mut stage, &[0, 6]);
        restore_without_for(&mut stage, Vec::new(), 6, 1000);
        let mut living = (0..stage.config(0).placement.hosts()).filter(|&host| host != 6);
        assert!(living.all(|host| stage.status(host).open), "some are closed after a second");
    }
}

#[test]
fn the_guardians_of_a_dead_host_answer_for_it_although_no_dial_fails() {
    let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
    commit(&mut stage, &[0, 6]);
    (0..12).for_each(|host| stage.crash(host));
    let living = (0..12).filter(|&host| host != 6);
    stage.lose_power(living.clone());
    stage.pass_ms(3500);
    let is_early = living.clone().all(|host| stage.status(host).open);
    stage.pass_ms(1500);
    assert!(living.into_iter().all(|host| stage.status(host).open));
    assert!(is_early, "its guardians were not asked");
}

#[test]
fn the_guardians_of_a_dead_witness_show_a_host_its_loss() {
    for mut stage in stages_of_six() {
        commit(&mut stage, &[0, 6]);
        let early = back_up(&stage, 0..6);
        commit(&mut stage, &[0, 6]);
        restore_without(&mut stage, early, 6);
        assert_refuses(&mut stage, 0);
    }
}

#[test]
fn a_witness_waits_for_a_host_that_lacks_a_commit_although_its_guardians_lead() {
    for mut stage in stages_of_six() {
        commit(&mut stage, &[0, 6]);
        let early = back_up(&stage, 0..6);
        commit(&mut stage, &[0, 6]);
        restore_without(&mut stage, early, 0);
        assert!(stage.status(6).standing.contains("comparing"));
        stage.restart(0);
        stage.pass_ms(900);
        [0, 6].into_iter().for_each(|host| assert_refuses(&mut stage, host));
    }
}

#[test]
fn a_rebooted_wide_fleet_finds_a_loss_without_linking_all_hosts() {
    let mut stage = Stage::with(144, |config| config.placement = Placement::ring(144, 6));
    commit(&mut stage, &[0, 77]);
    let early = back_up(&stage, 0..6);
    commit(&mut stage, &[0, 77]);
    let links = Rc::new(RefCell::new(BTreeSet::new()));
    let record = links.clone();
    stage.lose(move |from, to, _| {
        record.borrow_mut().insert((from.min(to), from.max(to)));
        false
    });
    early.into_iter().for_each(|(host, disk)| stage.put_disk(host, disk));
    stage.restart_all_at(stage.now);
    stage.pass_ms(500);
    assert_eq!(Vec::from_iter((0..144).filter(|&host| !stage.status(host).open)), [0, 77]);
    [0, 77].into_iter().for_each(|host| assert_refuses(&mut stage, host));
    let links_of_each = 2 * links.borrow().len() / 144;
    assert!(links_of_each <= 32, "{links_of_each}");
}

#[test]
fn the_last_resort_needs_no_second_acceptance_of_its_loss() {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[4, 0]);
    stage.lose(|_, to, it| to == 3 && matches!(it, Message::Replica(it) if it.group == 0));
    commit(&mut stage, &[4, 0]);
    (0..3).for_each(|host| stage.crash(host));
    stage.heal();
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(3000);
    let now = stage.now;
    stage.host(3).refound(now, 0, vec![0, 6, 7, 3]).unwrap();
    stage.pass_ms(5000);
    commit(&mut stage, &[4, 0]);
    assert!(stage.status(0).open && stage.status(4).open);
}

#[test]
fn an_old_copy_does_not_take_its_successors_commits_for_lost() {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[4, 0]);
    stage.supplant(0, |stage| {
        stage.pass_ms(1000);
        commit(stage, &[4, 0]);
        stage.input(4, Input::LinkLost(0));
        stage.pass_ms(1000);
    });
    stage.lose(|from, _, it| from != 4 && matches!(it, Message::Replica(_)));
    let owner = stage.owner(4);
    stage.ask(
        owner,
        local::AskOutcome { tag: 1, txn: amalgam_wire::TxnId { birth: 0, term: 9, sequence: 1 } },
    );
    stage.pass_ms(100);
    assert!(stage.status(0).standing.contains("comparing"), "{}", stage.status(0).standing);
    stage.heal();
    stage.pass_ms(3000);
    assert!(!stage.is_up(0) && stage.status(4).open);
}

#[test]
fn a_nested_call_commits_after_a_reboot_although_its_ends_have_no_link() {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4, 8]);
    stage.lose(|from, to, _| [(0, 8), (8, 0)].contains(&(from, to)));
    stage.lose_power(0..12);
    stage.pass_ms(5000);
    commit(&mut stage, &[0, 4, 8]);
}

#[test]
fn a_loss_is_found_however_often_the_host_has_restarted_before_it_meets_its_witness() {
    let mut stage = restore_behind_a_cut();
    keep_0_and_4_apart(&mut stage);
    for _ in 0..20 {
        stage.restart_daemon(0);
        stage.pass_ms(4000);
        assert!(stage.status(0).open);
    }
    stage.heal();
    stage.restart_all_at(stage.now);
    stage.pass_ms(3000);
    [0, 4].into_iter().for_each(|host| assert_refuses(&mut stage, host));
}

#[test]
fn the_loss_of_a_last_commit_is_found_although_its_witness_learned_it_from_guardians() {
    for mut stage in stages() {
        commit(&mut stage, &[0, 4]);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        let txn = stage.begin(owner);
        stage.offer(store, txn, Vote::Recoverable);
        stage.call(txn, &[owner, store]);
        let early = back_up(&stage, LOW);
        stage.lose(|from, to, it| {
            (from, to) == (0, 4)
                && matches!(it, Message::Commit(_) | Message::Verdicts(_) | Message::Watermarks(_))
        });
        stage.commit(owner, txn);
        stage.pass_ms(20);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        stage.crash(0);
        stage.heal();
        stage.pass_ms(15_000);
        assert!(stage.ended(store));
        restore(&mut stage, early);
        [0, 4].into_iter().for_each(|host| assert_refuses(&mut stage, host));
    }
}

fn stage_with_a_lost_commit() -> (Stage, amalgam_wire::TxnId) {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4]);
    let early = back_up(&stage, LOW);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let lost = stage.transact(owner, &[store]);
    stage.pass_ms(15_000);
    restore(&mut stage, early);
    (stage, lost)
}

#[test]
fn an_accepted_loss_stays_unknown_after_a_last_resort() {
    let (mut stage, lost) = stage_with_a_lost_commit();
    accept_losses(&mut stage, &[0, 4]);
    assert!(stage.host(0).replicas().has_accepted_loss_since(lost));

    (1..=2).for_each(|host| stage.crash(host));
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(3000);
    let now = stage.now;
    stage.host(3).refound(now, 0, vec![0, 6, 7, 3]).unwrap();
    stage.pass_ms(10_000);
    assert!(stage.host(0).has_opened());
    assert!(stage.host(0).replicas().has_accepted_loss_since(lost));
}

#[test]
fn guardians_call_no_commit_aborted_that_their_log_is_known_to_lack() {
    let (mut stage, txn) = stage_with_a_lost_commit();
    stage.crash(0);
    let asker = stage.owner(8);
    assert!((0..10).any(|_| stage.outcome(8, txn) == Outcome::Aborted));
    stage.ask(asker, local::AskOutcome { tag: 1, txn });
    stage.pass_ms(600);
    let known = crate::stage::hears!(stage, asker, Known);
    assert_eq!((known.outcome(), known.may_be_lost()), (Outcome::Aborted, true));
}

/// Host 4's store needs the answer of host 0 to its fence. Host 0 gives none before it has compared its log with host 8's.
#[test]
fn a_store_opens_soon_although_its_birth_host_has_no_link_to_a_third() {
    let mut stage = Stage::new(12);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.warm_up(owner, &[store]);
    stage.transact(owner, &[store]);
    stage.lose(|from, to, _| [(0, 8), (8, 0)].contains(&(from, to)));
    stage.lose_power(0..8);
    stage.pass_ms(10);
    let store = stage.start(4, "store", amalgam_wire::Style::TwoPhase);
    stage.pass_ms(900);
    assert!(stage.attached(store).is_some(), "{}", stage.status(0).standing);
    assert_eq!(stage.counter(4, "gaps_closed_by_fence"), 1);
}

/// To the host that looks much as if former members had elected it, for which it would stop.
#[test]
fn a_host_runs_on_whose_guardians_change_members_while_it_compares_its_log() {
    change_members_behind_a_comparing_host(true);
}

#[test]
fn a_comparing_host_runs_on_although_it_has_missed_the_end_of_its_epoch() {
    change_members_behind_a_comparing_host(false);
}

#[test]
fn an_old_copy_that_was_comparing_its_log_stops_as_replaced_although_its_group_has_changed() {
    let mut stage = Stage::new(12);
    stage.trust_vouchers();
    commit(&mut stage, &[0, 4]);
    [8, 9].into_iter().for_each(|host| stage.crash(host));
    stage.lose_power(LOW);
    stage.pass_ms(100);
    assert!(stage.status(0).standing.starts_with("comparing"), "{}", stage.status(0).standing);
    stage.lose(|from, to, _| from == 0 || to == 0);
    [8, 9].into_iter().for_each(|host| stage.restart(host));
    stage.heal();
    stage.supplant(0, |stage| {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, 3, Some(5)).unwrap();
        stage.pass_ms(500);
        assert_eq!(stage.host(1).replicas().epoch(0), 1);
    });
    stage.lose(|from, to, it| (from == 0 || to == 0) && !matches!(it, Message::Replica(_)));
    stage.pass_ms(1000);
    assert!(!stage.is_up(0));
}

fn change_members_behind_a_comparing_host(gets_entries: bool) {
    let mut stage = Stage::new(12);
    commit(&mut stage, &[0, 4]);
    [8, 9].into_iter().for_each(|host| stage.crash(host));
    stage.lose_power(LOW);
    stage.pass_ms(100);
    stage.lose(|from, to, _| from == 0 || to == 0);
    stage.input(1, Input::Message(4, amalgam_wire::peer::Suspect { host: 0 }.into()));
    stage.pass_ms(500);
    let now = stage.now;
    stage.host(1).move_guardian(now, 0, 3, Some(5)).unwrap();
    stage.pass_ms(500);
    assert_eq!(stage.host(1).replicas().epoch(0), 1);
    // It has yet to hear that the last entries are committed.
    stage.lost.retain(|(_, _, it)| match it {
        Message::Replica(it) if it.group == 0 => match &it.body {
            Some(Body::Append(append)) => gets_entries && !append.entries.is_empty(),
            body => matches!(body, Some(Body::Roster(_))),
        },
        _ => false,
    });
    stage.deliver_lost();
    stage.pass_ms(3000);
    assert!(stage.status(0).open);
}

#[test]
fn in_a_wide_fleet_two_hosts_compare_although_their_relays_cannot_reach_them() {
    let mut stage = Stage::new(49);
    // Host 14 is the relay from 0 to 16, and host 2 the one from 16 to 0.
    stage.lose(|from, to, message| {
        matches!(message, Message::Watermarks(_)) && [(14, 16), (2, 0)].contains(&(from, to))
    });
    stage.lose_power(0..49);
    stage.crawl_ms(2500, 10);
    let (owner, stores) = (stage.owner(30), [0, 16].map(|host| stage.server(host, "store")));
    stage.transact(owner, &stores);
}
