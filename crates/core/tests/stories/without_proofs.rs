//! The fleet has `machines_are_never_rolled_back`, so most proofs are skipped. The owner is on host 0, which hosts 1 to 3
//! guard. The store is on host 4, which hosts 5 to 7 guard.

use amalgam_core::log::MemoryStorage;
use amalgam_wire::{HostId, Outcome, Reason, Style, TxnId, Vote, local, peer::Message};

use crate::{
    failover::Play,
    restarts::{committed, end_doubts, one_store, start_store},
    stage::{Process, Stage, hears},
};

pub fn set_word(stage: &mut Stage, hosts: impl IntoIterator<Item = HostId>, is_said: bool) {
    for host in hosts {
        let map = stage.config(host).placement.clone();
        stage.give_map(map.with_machines_are_never_rolled_back(is_said), &[host]);
    }
}

fn with_word() -> (Stage, Process, Process) {
    let (mut stage, owner, store) = one_store();
    set_word(&mut stage, 0..12, true);
    (stage, owner, store)
}

/// These hosts' guardians hear nothing from them, so they get nothing proved or forced.
fn cut_off_guardians(stage: &mut Stage, hosts: &'static [HostId]) {
    stage.lose(|from, _, it| hosts.contains(&from) && matches!(it, Message::Replica(_)));
}

/// Whether the owner gets the reply of a call that it makes now.
fn is_answered(stage: &mut Stage, owner: Process, store: Process) -> bool {
    stage.write_once(owner, store);
    stage.next(owner).is_some()
}

#[track_caller]
fn assert_finds(stage: &mut Stage, commits: &[TxnId]) {
    let store = start_store(stage);
    stage.pass_ms(1000);
    end_doubts(stage, store);
    assert_eq!(Vec::from_iter(committed(stage, store).into_iter().flatten()), commits);
}

#[test]
fn nothing_before_the_commit_sends_anything_to_a_guardian() {
    let (mut stage, _, store) = with_word();
    let (owner, local) = (stage.connect(0, false), stage.server(0, "store"));
    stage.pass_ms(1000);
    stage.lose(|_, _, it| matches!(it, Message::Replica(_) | Message::Witnessed(_)));

    let txn = stage.begin(owner);
    stage.ask(owner, local::Confirm { tag: 2, txn, within: None });
    assert_eq!(stage.returned(owner), Ok(()));
    // The second call to a volatile store would otherwise wait for its caller's proof.
    for server in [store, local, store] {
        stage.offer(server, txn, Vote::Volatile);
        stage.call(txn, &[owner, server]);
    }
    stage.ask(owner, local::Cancel { txn });
    assert!(!stage.ended(store) && !stage.ended(local));
    assert_eq!(stage.lost, []);
}

#[test]
fn commits_that_no_guardian_has_seen_come_back_after_any_restart() {
    let restarts: [fn(&mut Stage); 3] = [
        |stage| stage.restart_daemon(4),
        |stage| stage.restart(4),
        |stage| stage.swap_disk(4, MemoryStorage::new()),
    ];
    for restart in restarts {
        let (mut stage, owner, store) = with_word();
        let commits = [(); 3].map(|()| stage.transact(owner, &[store]));
        restart(&mut stage);
        assert_finds(&mut stage, &commits);
        assert_eq!(stage.counter(4, "records_collected"), 3);
    }
}

#[test]
fn a_vote_that_a_restart_has_erased_never_counts_once_the_store_is_open() {
    for vote in [Vote::ReadOnly, Vote::Volatile, Vote::Recoverable] {
        let (mut stage, owner, store) = with_word();
        let txn = stage.work(owner, &[store], vote);
        stage.lose(|_, to, it| to < 4 && matches!(it, Message::Fence(_)));
        stage.restart_daemon(4);
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), None, "{vote:?}");
        stage.heal();
        stage.pass_ms(1000);
        assert_eq!(stage.attached(store), Some(vec![]), "{vote:?}");
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure), "{vote:?}");
    }
}

#[test]
fn no_proof_is_skipped_until_the_log_says_so_on_its_disks() {
    let (mut stage, owner, store) = one_store();
    stage.hang_disks(4..8);
    set_word(&mut stage, 0..12, true);
    stage.transact(owner, &[store]);
    assert_eq!(stage.counter(4, "returns_unproved"), 0);
    stage.resume_disks();
    stage.transact(owner, &[store]);
    assert_eq!(stage.counter(4, "returns_unproved"), 1);
}

#[test]
fn a_return_is_proved_unless_its_host_and_its_caller_both_have_the_word() {
    for hosts in [&[0][..], &[4], &[0, 4]] {
        let (mut stage, owner, store) = one_store();
        set_word(&mut stage, hosts.iter().copied(), true);
        cut_off_guardians(&mut stage, &[4]);
        assert_eq!(is_answered(&mut stage, owner, store), hosts.len() == 2, "{hosts:?}");
    }
}

#[test]
fn a_root_without_the_word_gets_no_unproved_vote_by_way_of_a_host_that_has_it() {
    let (mut stage, owner, store) = one_store();
    let middle = stage.server(8, "store");
    stage.warm_up(owner, &[middle, store]);
    set_word(&mut stage, 1..12, true);
    let txn = stage.begin(owner);
    [middle, store].into_iter().for_each(|it| stage.offer(it, txn, Vote::Recoverable));
    stage.call(txn, &[owner, middle, store]);
    assert_eq!([4, 8].map(|host| stage.counter(host, "returns_unproved")), [0, 0]);
}

#[test]
fn no_proof_is_skipped_while_a_host_may_go_back_to_a_release_that_would_not_fence() {
    let (mut stage, owner, store) = one_store();
    let map = stage.config(0).placement.clone().with_protocol(11);
    stage.give_map(map.with_machines_are_never_rolled_back(true), &Vec::from_iter(0..12));
    cut_off_guardians(&mut stage, &[4]);
    assert!(!is_answered(&mut stage, owner, store));
}

#[test]
fn taking_the_word_back_forces_the_unproved_votes_and_ends_the_need_for_a_fence() {
    let (mut stage, owner, store) = with_word();
    let mut commits = vec![stage.transact(owner, &[store])];
    set_word(&mut stage, 0..12, false);
    commits.push(stage.transact(owner, &[store]));
    stage.restart_daemon(4);
    assert_finds(&mut stage, &commits);
    assert_eq!(stage.counter(4, "gaps_closed_by_fence"), 0);
}

#[test]
fn a_host_that_restarts_without_the_word_fences_the_votes_that_it_gave_with_it() {
    let (mut stage, owner, store) = with_word();
    let txn = stage.transact(owner, &[store]);
    stage.reconfigure(4, |it| {
        it.placement = it.placement.clone().with_machines_are_never_rolled_back(false)
    });
    assert_finds(&mut stage, &[txn]);
}

/// The guardians have begun a new term, and the host has not noticed. Unless it restarts, it needs no fence.
#[test]
fn a_vote_of_a_host_that_has_been_taken_over_unawares_is_never_lost() {
    for restarts in [false, true] {
        let (mut stage, owner, store) = with_word();
        let (born_there, asker) = (stage.owner(4), stage.owner(5));
        let doubted = stage.begin(born_there);
        stage.lose(|from, to, _| (from == 4) != (to == 4) && from.min(to) >= 4);
        for _ in 0..15 {
            stage.ask(asker, local::AskOutcome { tag: 1, txn: doubted });
            stage.starve_ms(4, 100);
        }
        assert!(stage.host(5).replicas().ledger(4).unwrap().term() > doubted.term);

        let txn = stage.transact(owner, &[store]);
        stage.heal();
        if restarts {
            stage.restart_daemon(4);
        } else {
            stage.pass_ms(2000);
            stage.kill(store);
        }
        assert_finds(&mut stage, &[txn]);
        assert_eq!(stage.counter(4, "gaps_closed_by_fence"), u64::from(restarts));
    }
}

#[test]
fn a_guardians_move_needs_no_fence_and_a_crash_at_any_step_of_it_loses_nothing() {
    for steps in (0..20).chain([200]) {
        let (mut stage, owner, store) = with_word();
        let txn = stage.transact(owner, &[store]);
        let now = stage.now;
        stage.host(4).move_guardian(now, 4, 5, Some(9)).unwrap();
        stage.crawl_ms(steps, 1);
        let has_moved = stage.host(4).replicas().roster(4).unwrap().members.contains(&9);
        assert!(has_moved || steps < 200);
        assert_eq!(stage.counter(4, "gaps_closed_by_fence"), 0);
        stage.restart_daemon(4);
        assert_finds(&mut stage, &[txn]);
    }
}

#[test]
fn a_readers_end_waits_for_the_guardians_of_its_birth_host() {
    let (mut stage, owner, store) = with_word();
    cut_off_guardians(&mut stage, &[0]);
    let txn = stage.work(owner, &[store], Vote::ReadOnly);
    stage.commit(owner, txn);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_confirmation_waits_for_the_guardians_of_the_birth_host_and_of_the_store() {
    for (hosts, is_by_handler) in [(&[0], false), (&[4], false), (&[0], true)] {
        let (mut stage, owner, store) = with_word();
        cut_off_guardians(&mut stage, hosts);
        let txn = stage.work(owner, &[store], Vote::ReadOnly);
        let within = is_by_handler.then(|| {
            stage.send_call(owner, None, txn, store);
            hears!(stage, store, Invoke).call
        });
        let asker = if is_by_handler { store } else { owner };
        stage.ask(asker, local::Confirm { tag: 2, txn, within });
        assert_eq!(stage.next(asker), None, "{hosts:?}, {is_by_handler}");
        stage.deliver_lost();
        assert_eq!(stage.returned(asker), Ok(()));
    }
}

#[test]
fn a_service_with_standbys_has_its_calls_and_its_replies_proved() {
    let mut play = Play::new();
    set_word(&mut play.stage, 0..16, true);
    let (store, stage) = (play.stores[&4], &mut play.stage);
    for owner in [play.owner, stage.owner(4)] {
        let txn = stage.begin(owner);
        cut_off_guardians(stage, &[4]);
        stage.send_call(owner, None, txn, store);
        assert_eq!(stage.next(store), None);
        stage.deliver_lost();

        let call = hears!(stage, store, Invoke).call;
        cut_off_guardians(stage, &[4]);
        stage.reply(store, call);
        assert_eq!(stage.next(owner), None);
        stage.deliver_lost();
        assert_eq!(stage.returned(owner), Ok(()));
    }
}

/// The word is false here, since a replaced machine must be off.
#[test]
fn nothing_commits_that_a_replaced_machine_has_answered() {
    for name in ["plain", "store"] {
        for (birth, vote) in [(0, Vote::ReadOnly), (0, Vote::Recoverable), (4, Vote::ReadOnly)] {
            let mut stage = Stage::new(12);
            set_word(&mut stage, 0..12, true);
            let (owner, server) = (stage.owner(birth), stage.server(4, name));
            stage.warm_up(owner, &[server]);
            let frozen_at = stage.now;
            stage.supplant(4, |stage| {
                let successor = stage.start(4, name, Style::TwoPhase);
                stage.pass_ms(1000);
                assert_eq!(stage.attached(successor), Some(vec![]));
            });
            stage.now = frozen_at;
            cut_off_guardians(&mut stage, &[4]);

            let txn = stage.begin(owner);
            stage.offer(server, txn, vote);
            stage.send_call(owner, None, txn, server);
            stage.reply_if_called(server);
            stage.commit(owner, txn);
            stage.pass_ms(6000);
            let has_committed = std::iter::from_fn(|| stage.next(owner)).any(
                |it| matches!(it, local::Notice::Finished(it) if it.outcome() == Outcome::Committed),
            );
            assert!(!has_committed, "{name}, {vote:?}, born on host {birth}");
        }
    }
}
