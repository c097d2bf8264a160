//! Commits that only the memory of host 4's group holds, and when that group needs a fence to get them back.

use std::time::Duration;

use amalgam_core::{Placement, State};
use amalgam_wire::{
    HostId, Outcome, Style, TxnId, Vote, local,
    peer::Message,
    record::Witnesses,
    replica::{Body, GroupMessage},
};

use crate::{
    restarts::{committed, end_doubts, one_store, one_store_on, start_store},
    scene::{Cast, HOSTS, Scene, Servers},
    stage::{Process, Stage},
};

/// Six commits from two birth hosts, of which no disk of host 4's group has anything.
fn commit_in_memory() -> (Stage, [Process; 2], Vec<TxnId>) {
    let (mut stage, owner, store) = one_store();
    let other = stage.owner(8);
    stage.warm_up(other, &[store]);
    stage.hang_disks(4..8);
    let owners = [other, owner, owner, other, owner, other];
    let commits = owners.map(|owner| stage.transact(owner, &[store]));
    (stage, [owner, store], commits.into())
}

/// The store starts, and finds just these commits in this order.
#[track_caller]
fn assert_finds(stage: &mut Stage, commits: &[TxnId], case: &str) -> Process {
    let store = start_store(stage);
    stage.pass_ms(1000);
    end_doubts(stage, store);
    let found = Vec::from_iter(committed(stage, store).into_iter().flatten());
    assert_eq!(found, commits, "{case}");
    store
}

fn forbid_fences(stage: &mut Stage) {
    stage.lose(|_, _, it| {
        assert!(!matches!(it, Message::Fence(_)), "a fence was needed");
        false
    });
}

/// The hosts of the group that a number's four bits choose.
fn subset(bits: u32) -> Vec<HostId> {
    (4..8).filter(|host| bits >> (host - 4) & 1 == 1).collect()
}

#[test]
fn commits_come_back_whichever_replicas_lose_power_with_the_host() {
    for hosts in (1..16).step_by(2).map(subset) {
        let (mut stage, _, commits) = commit_in_memory();
        stage.lose_power(hosts.clone());
        stage.resume_disks();
        assert_finds(&mut stage, &commits, &format!("{hosts:?}"));
        assert_eq!(stage.counter(4, "gaps_closed_by_fence"), u64::from(hosts.len() > 1));
    }
}

#[test]
fn commits_come_back_once_although_power_fails_again_at_any_step_of_the_restore() {
    for again in [4..5, 4..6, 5..8, 4..8] {
        for steps in 0.. {
            let (mut stage, _, commits) = commit_in_memory();
            stage.lose_power(4..8);
            stage.crawl_ms(steps, 1);
            let was_done = !stage.host(4).replicas().own_ledger().has_gap()
                && stage.counter(4, "gaps_closed_by_fence") > 0;
            stage.lose_power(again.clone());
            assert_finds(&mut stage, &commits, &format!("{again:?} after {steps} steps"));
            assert!(steps < 200, "the restore never ends");
            if was_done {
                break;
            }
        }
    }
}

#[test]
fn commits_come_back_after_two_losses_of_power_in_a_row_that_each_spare_some_replicas() {
    for (first, second) in (1..16).flat_map(|first| [1, 3, 13, 15].map(|it| (first, it))) {
        for steps in [0, 2, 4, 8, 12, 16] {
            let (mut stage, _, commits) = commit_in_memory();
            stage.lose_power(subset(first));
            stage.crawl_ms(steps, 1);
            stage.lose_power(subset(second));
            stage.resume_disks();
            assert_finds(&mut stage, &commits, &format!("{first:b}, {steps} steps, {second:b}"));
        }
    }
}

#[test]
fn commits_come_back_when_every_host_loses_power() {
    let (mut stage, _, commits) = commit_in_memory();
    stage.lose_power(0..12);
    assert_finds(&mut stage, &commits, "");
    assert_eq!(stage.counter(4, "records_collected"), 6);
}

#[test]
fn restored_commits_stay_after_their_birth_hosts_have_dropped_them() {
    let (mut stage, [owner, _], mut commits) = commit_in_memory();
    stage.lose_power(4..8);
    let store = assert_finds(&mut stage, &commits, "the first time");
    stage.pass_ms(9000);
    assert_eq!(stage.host(0).replicas().own_ledger().held().bytes(), 0);
    stage.warm_up(owner, &[store]);
    stage.hang_disks(4..8);
    commits.push(stage.transact(owner, &[store]));
    stage.lose_power(4..8);
    assert_finds(&mut stage, &commits, "the second time");
}

/// The fence closes only the stores that the log knows of.
#[test]
fn the_first_commit_of_a_new_store_comes_back() {
    let mut stage = Stage::new(12);
    let (owner, plain) = (stage.owner(0), stage.server(4, "plain"));
    stage.warm_up(owner, &[plain]);
    let store = stage.server(4, "store");
    stage.hang_disks(4..8);
    let txn = stage.transact(owner, &[store]);
    stage.lose_power(4..8);
    assert_finds(&mut stage, &[txn], "");
}

#[test]
fn a_lone_crash_needs_no_fence() {
    let (mut stage, _, commits) = commit_in_memory();
    forbid_fences(&mut stage);
    stage.lose_power([4]);
    stage.resume_disks();
    assert_finds(&mut stage, &commits, "");
}

#[test]
fn a_rolling_restart_needs_no_fence() {
    for order in [[4, 5, 6, 7], [5, 6, 7, 4], [7, 4, 5, 4]] {
        let (mut stage, owner, mut store) = one_store();
        forbid_fences(&mut stage);
        let mut commits = Vec::new();
        for host in order {
            stage.warm_up(owner, &[store]);
            commits.push(stage.transact(owner, &[store]));
            stage.restart(host);
            stage.pass_ms(100);
            if host == 4 {
                store = assert_finds(&mut stage, &commits, &format!("{order:?}"));
            }
        }
    }
}

#[test]
fn the_move_of_a_guardian_needs_no_fence() {
    let (mut stage, owner, store) = one_store();
    forbid_fences(&mut stage);
    let mut commits = vec![stage.transact(owner, &[store])];
    let now = stage.now;
    stage.host(4).move_guardian(now, 4, 5, Some(9)).unwrap();
    stage.pass_ms(200);
    assert_eq!(stage.host(4).replicas().roster(4).unwrap().members, [4, 9, 6, 7]);
    (0..2).for_each(|_| commits.push(stage.transact(owner, &[store])));
    stage.restart(4);
    assert_finds(&mut stage, &commits, "");
}

#[test]
fn commits_come_back_although_power_fails_at_any_step_of_a_guardians_move() {
    for steps in 0..30 {
        let (mut stage, owner, store) = one_store();
        let commits = [(); 2].map(|()| stage.transact(owner, &[store]));
        let now = stage.now;
        stage.host(4).move_guardian(now, 4, 5, Some(9)).unwrap();
        stage.crawl_ms(steps, 1);
        stage.lose_power([4, 5, 6, 7, 9]);
        assert_finds(&mut stage, &commits, &format!("after {steps} steps"));
    }
}

#[test]
fn an_idle_host_needs_no_fence_even_after_a_loss_of_power() {
    let (mut stage, owner, store) = one_store();
    forbid_fences(&mut stage);
    let txn = stage.transact(owner, &[store]);
    stage.pass_ms(10_100);
    stage.lose_power(0..12);
    assert_finds(&mut stage, &[txn], "");
}

#[test]
fn a_running_store_works_on_after_all_its_guardians_have_lost_power() {
    let (mut stage, [owner, store], mut commits) = commit_in_memory();
    stage.lose_power(5..8);
    stage.resume_disks();
    stage.pass_ms(2000);
    (0..2).for_each(|_| commits.push(stage.transact(owner, &[store])));
    stage.lose_power(4..8);
    assert_finds(&mut stage, &commits, "");
}

/// Its read lock has left no trace, so only the fence keeps a writer from slipping in before its commit.
#[test]
fn a_store_stays_closed_until_a_lost_reader_can_no_longer_commit() {
    let (mut stage, owner, store) = one_store();
    stage.hang_disks(4..8);
    let txn = stage.work(owner, &[store], Vote::ReadOnly);
    stage.lose(|from, to, _| from > 3 && to < 4);
    stage.lose_power(4..8);
    let store = stage.start(4, "store", Style::TwoPhase);
    stage.pass_ms(100);
    assert_eq!(stage.attached(store), None);

    stage.deliver_lost();
    assert_eq!(stage.attached(store), Some(vec![]));
    stage.ask(store, local::Ready {});
    stage.commit(owner, txn);
    assert_ne!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn commits_come_back_in_groups_of_any_size() {
    for (replicas, lost) in (2..=6).flat_map(|all| (1..=all).map(move |lost| (all, lost))) {
        let stage = Stage::with(16, |config| config.placement = Placement::ring(16, replicas));
        let (mut stage, _, store) = one_store_on(stage);
        let owner = stage.owner(10);
        stage.warm_up(owner, &[store]);
        stage.hang_disks(4..4 + replicas);
        let commits = [(); 3].map(|()| stage.transact(owner, &[store]));
        stage.lose_power(4..4 + lost);
        stage.resume_disks();
        assert_finds(&mut stage, &commits, &format!("{lost} of {replicas}"));
    }
}

/// The restore takes several pages and several batches.
#[test]
fn much_redo_comes_back_once_although_power_fails_again_at_any_step_of_the_restore() {
    for steps in 0..70 {
        let (mut stage, owner, store) = one_store();
        stage.hang_disks(4..8);
        stage.redo_bytes = 3000;
        let commits = [(); 20].map(|()| stage.transact(owner, &[store]));
        stage.lose_power(4..8);
        stage.crawl_ms(steps, 1);
        stage.lose_power(4..8);
        assert_finds(&mut stage, &commits, &format!("after {steps} steps"));
    }
}

#[test]
fn a_commit_of_which_the_disks_have_only_the_first_vote_comes_back_whole_and_once() {
    for steps in 0..40 {
        let (mut stage, owner, store) = one_store();
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.pass_ms(1000);
        stage.hang_disks(4..8);
        stage.call(txn, &[owner, store]);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert!(stage.ended(store));
        let next = stage.transact(owner, &[store]);
        stage.lose_power(4..8);
        stage.crawl_ms(steps, 1);
        stage.lose_power(4..8);
        assert_finds(&mut stage, &[txn, txn, next], &format!("after {steps} steps"));
    }
}

#[test]
fn a_commit_comes_back_from_the_guardians_of_a_birth_host_that_has_lost_its_disk() {
    let (mut stage, _, commits) = commit_in_memory();
    stage.put_disk(0, Default::default());
    stage.lose_power([0, 4, 5, 6, 7]);
    assert_finds(&mut stage, &commits, "");
}

#[test]
fn a_commit_comes_back_after_its_birth_group_has_replaced_every_guardian() {
    let (mut stage, _, commits) = commit_in_memory();
    (4..8).for_each(|host| stage.crash(host));
    for (from, to) in [(1, 9), (2, 10), (3, 11)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(3000);
    }
    assert_eq!(stage.host(0).replicas().roster(0).unwrap().members, [0, 9, 10, 11]);
    stage.crash(0);
    stage.lose_power(4..8);
    stage.pass_ms(3000);
    assert_finds(&mut stage, &commits, "");
}

#[test]
fn a_rolled_back_host_does_not_agree_to_forget_a_commit_that_it_has_yet_to_collect() {
    let warm = || {
        let stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(1));
        let (mut stage, owner, store) = one_store_on(stage);
        stage.warm_up(owner, &[store]);
        stage.pass_ms(2000);
        (stage, owner, store)
    };
    let ((snapshot, ..), (mut stage, owner, store)) = (warm(), warm());
    stage.hang_disks(4..8);
    let txn = stage.transact(owner, &[store]);
    stage.lose(|from, to, it| (from == 4 || to == 4) && matches!(it, Message::Replica(_)));
    stage.set_back(4, snapshot);
    stage.lose_power(5..8);
    stage.resume_disks();
    // It is asked now, and knows of no gap. Its answer is ready only in the next term, which has one.
    stage.pass_ms(3000);
    stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
    stage.pass_ms(5000);
    assert!(stage.host(4).replicas().own_ledger().has_gap());
    stage.restart(4);
    stage.heal();
    assert_finds(&mut stage, &[txn], "");
}

#[test]
fn a_fence_waits_for_no_group_that_has_been_dissolved() {
    for removed in [0..1, 0..4] {
        let stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(1));
        let (mut stage, owner, store) = one_store_on(stage);
        let mut commits = vec![stage.transact(owner, &[store])];
        for host in removed.clone() {
            stage.crash(host);
            stage.change_map(|sites| sites[host as usize].state = State::Removed, |_, _| {});
            stage.pass_ms(30_000);
        }
        assert!(stage.host(4).replicas().is_dissolved(0));
        let other = stage.owner(8);
        stage.warm_up(other, &[store]);
        let group = stage.host(4).replicas().roster(4).unwrap().members;
        commits.push(stage.transact(other, &[store]));
        stage.lose_power(group);
        assert_finds(&mut stage, &commits, &format!("{removed:?}"));
    }
}

#[test]
fn a_guardian_that_restarts_beside_a_dead_one_costs_a_term_and_no_commit() {
    let (mut stage, [owner, store], mut commits) = commit_in_memory();
    stage.crash(7);
    stage.lose_power([5]);
    stage.resume_disks();
    stage.pass_ms(3000);
    stage.vouch();
    stage.pass_ms(3000);
    assert!(stage.counter(4, "terms_ended_for_a_restart") > 0);
    (0..2).for_each(|_| commits.push(stage.transact(owner, &[store])));
    stage.lose_power(4..8);
    assert_finds(&mut stage, &commits, "");
}

/// Their ballots have later positions than the lost ones, and must not pass for the end of a whole log.
#[test]
fn votes_of_other_servers_during_a_gap_hide_no_lost_commit() {
    let (mut stage, [owner, _], commits) = commit_in_memory();
    stage.lose(|_, _, it| matches!(it, Message::Fence(_)));
    stage.lose_power(4..8);
    stage.pass_ms(100);
    let plain = stage.server(4, "plain");
    for _ in 0..3 {
        stage.transact(owner, &[plain]);
        stage.pass_ms(5000);
    }
    stage.heal();
    assert_finds(&mut stage, &commits, "");
}

#[test]
fn a_birth_host_keeps_the_part_of_a_host_that_is_long_in_doubt() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|_, _, it| matches!(it, Message::Commit(_) | Message::Verdicts(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(20_000);
    stage.heal();
    stage.pass_ms(1000);
    assert!(stage.ended(store));
}

/// So many open votes are too many exceptions to ride a ballot. No time passes, so no timer helps.
#[test]
fn a_birth_host_drops_settled_parts_while_many_votes_are_open() {
    let (mut stage, owner, store) = one_store();
    (0..70).for_each(|_| _ = stage.work(owner, &[store], Vote::Recoverable));
    stage.redo_bytes = 3000;
    for _ in 0..2000 {
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        while stage.next(store).is_some() {}
        let held = stage.host(0).replicas().own_ledger().held().bytes();
        assert!(held < 2 << 20, "it holds {held} bytes");
    }
}

/// The branch on host 4 has a vote from the old term, and a lock from the new one. No cancel arrives.
/// In later protocols the voter's call would name the old term, and so stop the branch.
#[test]
fn a_handler_is_stopped_in_time_when_a_fence_frees_a_lock_of_the_new_term() {
    let cast = Cast { servers: Servers::Plain, is_warm: true, writes_y_first: false };
    let stage = Stage::with(HOSTS, |it| it.placement = it.placement.clone().with_protocol(12));
    let mut scene = Scene::on(stage, cast, 0);
    let (relay, voter) = (scene.stateless(2, "relay"), scene.stateless(4, "voter"));
    let call = scene.leave_call_in_hand(relay);
    scene.read(voter);
    scene.stage.lose(|_, _, it| matches!(it, Message::Fence(_)));
    scene.stage.lose_power(5..8);
    scene.wait_for("a fence", |it| it.stage.lost.first().map(drop));
    scene.call(scene.txn, relay, Some(call), scene.x);
    scene.start_call(scene.txn, relay, Some(call), scene.y);

    scene.stage.lose(|_, _, it| matches!(it, Message::Cancel(_)));
    scene.stage.hop();
    assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
    scene.write();
    scene.assert_stopped_in_time();
}

/// The removed host may run on, and would take a commit that lacks its part for an abort of that part.
#[test]
fn a_decision_in_flight_keeps_the_part_of_a_host_that_has_been_removed() {
    let stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(1));
    let (mut stage, owner, store) = one_store_on(stage);
    stage.lose(|_, _, it| matches!(it, Message::Settled(_)));
    let forgotten = stage.transact(owner, &[store]);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.pass_ms(3950);
    assert_eq!(stage.host(0).replicas().own_ledger().outcome(forgotten), Outcome::Forgotten);

    stage.hang_disks(0..4);
    stage.commit(owner, txn);
    stage.crash(4);
    stage.change_map(|sites| sites[4].state = State::Removed, |_, _| {});
    stage.pass_ms(100);
    stage.resume_disks();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(500);
    assert_eq!(stage.host(0).replicas().own_ledger().held().of_txn(txn).count(), 1);
    stage.pass_ms(30_000);
    assert_eq!(stage.host(0).replicas().own_ledger().held().bytes(), 0);
}

#[test]
fn ledgers_do_not_grow_with_the_commits_of_other_servers_during_a_gap() {
    let (mut stage, [owner, _], commits) = commit_in_memory();
    stage.lose(|_, _, it| matches!(it, Message::Fence(_)));
    stage.lose_power(4..8);
    stage.pass_ms(100);
    let plain = stage.server(4, "plain");
    (0..1000).for_each(|_| _ = stage.transact(owner, &[plain]));
    for host in [0, 4] {
        let bytes = stage.host(host).replicas().own_ledger().encode().len();
        assert!(bytes < 2000, "the ledger of host {host} has {bytes} bytes");
    }
    stage.heal();
    assert_finds(&mut stage, &commits, "");
}

/// The ledger does not list such a vote by its name.
#[test]
fn a_vote_from_during_a_gap_commits_after_a_restart_in_that_gap_or_after_it() {
    for closes_gap in [false, true] {
        let (mut stage, [owner, _], _) = commit_in_memory();
        stage.lose(|_, _, it| matches!(it, Message::Fence(_)));
        stage.lose_power(4..8);
        stage.pass_ms(100);
        let plain = stage.server(4, "plain");
        let is_outcome = |it: &Message| matches!(it, Message::Commit(_) | Message::Verdicts(_));
        stage.lose(move |_, _, it| is_outcome(it) || matches!(it, Message::Fenced(_)));
        stage.hop();
        let answers = std::mem::take(&mut stage.lost);
        for _ in 0..2 {
            let txn = stage.work(owner, &[plain], Vote::Recoverable);
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        }
        stage.lost = if closes_gap { answers } else { Vec::new() };
        stage.hop();
        assert_eq!(stage.host(4).replicas().own_ledger().has_gap(), !closes_gap);

        stage.restart(4);
        stage.heal();
        stage.pass_ms(2000);
        let plain = stage.server(4, "plain");
        assert_eq!(stage.scan(plain), [false, false]);
    }
}

#[test]
fn guardians_answer_a_fence_while_their_ward_copies_its_servers_records() {
    let stage = Stage::with(12, |config| config.checkpoint_bytes = u64::MAX);
    let (mut stage, owner, store) = one_store_on(stage);
    let large = stage.server(0, "store");
    stage.redo_bytes = 3000;
    (0..200).for_each(|_| _ = stage.transact(owner, &[large]));
    let txn = stage.transact(owner, &[store]);
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetched(_)), .. }))
    });
    stage.put_disk(0, Default::default());
    stage.lose_power([0, 4, 5, 6, 7]);
    stage.vouch();
    assert_finds(&mut stage, &[txn], "");
    assert!(!stage.status(0).open);
    stage.heal();
    stage.pass_ms(2000);
    assert!(stage.status(0).open);
}

/// It may have been rolled back, and only its guardians could have told it.
#[test]
fn a_host_that_went_idle_unheard_by_its_guardians_fences_after_a_loss_of_power() {
    let (mut stage, ..) = one_store();
    stage.pass_ms(8900);
    stage.lose(|from, _, _| from == 4);
    stage.pass_ms(200);
    stage.lose_power(4..8);
    stage.heal();
    assert_finds(&mut stage, &[], "");
    assert_eq!(stage.counter(4, "gaps_closed_by_fence"), 1);
}

#[test]
fn a_record_of_no_witnesses_closes_no_gap_when_it_is_proposed_again_in_a_later_term() {
    let mut ledger = one_store().0.host(4).replicas().own_ledger().clone();
    let term = ledger.term();
    ledger.apply(term + 1, [Witnesses { term, ..Witnesses::default() }.into()]);
    assert!(ledger.has_gap());
}

/// Hosts 5 and 6 prove the vote. Host 4 is rolled back, host 6 loses power, and host 5 misses the election.
#[test]
fn a_witness_whose_entry_the_new_term_has_truncated_closes_no_gap() {
    let ((mut stage, owner, store), (snapshot, ..)) = (one_store(), one_store());
    stage.lose(|from, to, _| (from, to) == (4, 7));
    stage.hang_disks(4..8);
    let txn = stage.transact(owner, &[store]);
    stage.lose_power([4, 6]);
    stage.set_back(4, snapshot);
    stage.lose(|from, to, it| from == 5 || to == 5 || matches!(it, Message::Fence(_)));
    stage.resume_disks();
    stage.pass_ms(2000);
    stage.vouch();
    stage.pass_ms(3000);
    assert!(stage.host(4).replicas().own_ledger().has_gap());
    stage.lose(|_, _, it| matches!(it, Message::Fence(_)));
    stage.pass_ms(3000);
    assert!(stage.host(4).replicas().own_ledger().has_gap());
    stage.heal();
    stage.pass_ms(3000);
    assert_finds(&mut stage, &[txn], "");
}
