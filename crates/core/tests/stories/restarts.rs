//! A host that has voted from memory starts again, alone or with its whole group. It is host 4, which hosts
//! 5 to 7 guard. The owner is on host 0, which hosts 1 to 3 guard.

use std::time::Duration;

use amalgam_core::{Intake, log::MemoryStorage};
use amalgam_wire::{Outcome, Reason, Style, TxnId, Vote, local, peer::Message};

use crate::stage::{Process, Stage, hears};

/// Only the second loses the memory of the replicas, and so needs a fence.
const RESTARTS: [fn(&mut Stage); 2] = [|stage| stage.restart(4), lose_power];

pub fn one_store() -> (Stage, Process, Process) {
    one_store_on(Stage::new(12))
}

pub fn one_store_on(mut stage: Stage) -> (Stage, Process, Process) {
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.warm_up(owner, &[store]);
    (stage, owner, store)
}

/// Without the operator's word, the host would first wait two seconds to compare its log with a dead host's.
fn lose_power(stage: &mut Stage) {
    stage.lose_power(4..8);
    stage.vouch();
}

/// The store asks to attach, and has had time to be answered.
pub fn start_store(stage: &mut Stage) -> Process {
    stage.pass_ms(10);
    let store = stage.start(4, "store", Style::TwoPhase);
    stage.pass_ms(1000);
    store
}

/// What each of its records belongs to, unless it is aborted.
pub fn committed(stage: &mut Stage, store: Process) -> Vec<Option<TxnId>> {
    let mut txns = Vec::new();
    loop {
        stage.ask(store, local::Scan { tag: 1, from: txns.len() as u64, limit: None, txn: None });
        let page = hears!(stage, store, Scanned).records;
        if page.is_empty() {
            return txns;
        }
        txns.extend(page.iter().map(|record| record.txn.filter(|_| !record.aborted)));
    }
}

/// The store is open, and hears that all which it is in doubt about has committed.
pub fn end_doubts(stage: &mut Stage, store: Process) {
    let in_doubt = stage.attached(store).expect("it is not closed");
    stage.ask(store, local::Ready {});
    in_doubt.iter().for_each(|_| assert!(stage.ended(store)));
}

fn crash_all(stage: &mut Stage, hosts: impl IntoIterator<Item = u32>) {
    hosts.into_iter().for_each(|host| stage.crash(host));
}

#[test]
fn redo_that_was_never_forced_comes_back_in_the_order_of_its_locks() {
    for is_alone in [true, false] {
        let (mut stage, owner, store) = one_store();
        let other = stage.owner(8);
        stage.warm_up(other, &[store]);
        stage.hang_disks(4..8);
        let mut expected =
            [owner, other, other].map(|owner| Some(stage.transact(owner, &[store]))).to_vec();
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.ask(owner, local::Cancel { txn });
        assert!(!stage.ended(store));
        expected.extend(is_alone.then_some(None));
        expected.push(Some(stage.transact(owner, &[store])));

        stage.put_disk(4, MemoryStorage::new());
        stage.lose_power(if is_alone { 4..5 } else { 4..8 });
        stage.resume_disks();
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), Some(vec![]));
        assert_eq!(committed(&mut stage, store), expected);
        let counts = ["records_collected", "gaps_closed_by_fence"].map(|it| stage.counter(4, it));
        assert_eq!(counts, if is_alone { [0, 0] } else { [4, 1] });
    }
}

// Known issue: journal/bugs/one-dead-group-closes-all-stores.md
#[test]
#[should_panic(expected = "stands: one-dead-group-closes-all-stores")]
fn after_a_power_loss_a_store_opens_without_a_dead_group() {
    let has_opened = [false, true].map(opens_without_host_8);
    assert!(has_opened == [true; 2], "stands: one-dead-group-closes-all-stores");
}

#[test]
fn after_a_power_loss_a_store_opens_whole_once_every_group_is_back() {
    for is_caller in [false, true] {
        opens_without_host_8(is_caller);
    }
}

/// In any case the store must open whole once that group is back.
fn opens_without_host_8(is_caller: bool) -> bool {
    let (mut stage, owner, store) = one_store();
    let (stranger, other) = (stage.owner(8), stage.server(0, "store"));
    stage.warm_up(stranger, &[if is_caller { store } else { other }]);
    let txn = stage.transact(owner, &[store]);
    stage.pass_ms(1000);
    crash_all(&mut stage, 8..10);
    lose_power(&mut stage);
    let store = start_store(&mut stage);
    stage.pass_ms(30_000);
    let has_opened = stage.attached(store).is_some();

    (8..10).for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(has_opened || stage.attached(store).is_some());
    assert_eq!(committed(&mut stage, store), [Some(txn)]);
    has_opened
}

// Known issue: journal/bugs/locks-outlast-their-birth-group.md
#[test]
#[should_panic(expected = "the store keeps its locks")]
fn work_that_never_asked_to_commit_frees_its_locks_without_its_birth_group() {
    let (mut stage, owner, store) = one_store();
    stage.work(owner, &[store], Vote::Recoverable);
    let hears_abort = |stage: &mut Stage| {
        let mut notices = std::iter::from_fn(|| stage.next(store));
        notices.any(|it| matches!(it, local::Notice::End(end) if !end.committed))
    };
    crash_all(&mut stage, 0..2);
    stage.pass_ms(30_000);
    let is_freed = hears_abort(&mut stage);

    (0..2).for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(is_freed || hears_abort(&mut stage));
    assert!(is_freed, "the store keeps its locks");
}

#[test]
fn much_redo_comes_back_in_pages() {
    let (mut stage, owner, store) = one_store();
    stage.transact(owner, &[store]);
    stage.hang_disks(4..8);
    stage.redo_bytes = 3000;
    (0..20).for_each(|_| _ = stage.transact(owner, &[store]));
    stage.put_disk(4, MemoryStorage::new());
    lose_power(&mut stage);
    stage.pass_ms(1000);
    assert!(stage.counter(4, "records_collected") >= 20 && stage.counter(0, "fence_pages") > 2);
}

#[test]
fn a_fence_whose_answer_is_slow_does_not_get_it_again_and_again() {
    let (mut stage, owner, store) = one_store();
    stage.transact(owner, &[store]);
    stage.hang_disks(4..8);
    stage.redo_bytes = 300;
    (0..20).for_each(|_| _ = stage.transact(owner, &[store]));
    stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
    stage.put_disk(4, MemoryStorage::new());
    lose_power(&mut stage);
    stage.pass_ms(1000);
    let parts = |it: &Message| if let Message::Fenced(it) = it { it.parts.len() } else { 0 };
    let under_way: usize = stage.lost.iter().map(|(.., it)| parts(it)).sum();
    assert!((1..=40).contains(&under_way), "{under_way} parts are under way, of 20");
    stage.deliver_lost();
    assert!(stage.counter(4, "records_collected") >= 20);
}

#[test]
fn no_earlier_vote_counts_after_the_fence_not_even_a_readers() {
    for restart in RESTARTS {
        for vote in [Vote::ReadOnly, Vote::Volatile, Vote::Recoverable] {
            let (mut stage, owner, store) = one_store();
            let txn = stage.work(owner, &[store], vote);
            restart(&mut stage);
            stage.pass_ms(10);
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Err(Reason::Failure), "{vote:?}");
        }
    }
}

#[test]
fn no_earlier_vote_counts_in_a_later_term_of_the_birth_host_either() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        stage.transact(owner, &[store]);
        stage.restart(0);
        stage.pass_ms(1000);
        let owner = stage.owner(0);
        stage.warm_up(owner, &[store]);
        let txn = stage.work(owner, &[store], Vote::ReadOnly);
        restart(&mut stage);
        stage.pass_ms(10);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure));
    }
}

#[test]
fn the_answer_to_an_earlier_runs_fence_opens_nothing() {
    let (mut stage, owner, store) = one_store();
    let first = stage.transact(owner, &[store]);
    let restart_unanswered = |stage: &mut Stage| {
        stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
        lose_power(stage);
        stage.pass_ms(10);
        std::mem::take(&mut stage.lost)
    };
    let old_answers = restart_unanswered(&mut stage);
    assert!(!old_answers.is_empty());
    stage.heal();
    let store = start_store(&mut stage);
    stage.attached(store);
    stage.ask(store, local::Ready {});
    stage.warm_up(owner, &[store]);
    stage.hang_disks(4..8);
    let second = stage.transact(owner, &[store]);

    restart_unanswered(&mut stage);
    stage.lost = old_answers;
    stage.deliver_lost();
    let store = start_store(&mut stage);
    assert_eq!(stage.attached(store), Some(vec![]));
    assert_eq!(committed(&mut stage, store), [Some(first), Some(second)]);
}

#[test]
fn a_fence_waits_for_a_decision_that_holds_its_redo() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|from, to, it| {
        from == 0 && matches!(it, Message::Replica(_)) || from == 4 && (1..4).contains(&to)
    });
    stage.commit(owner, txn);
    lose_power(&mut stage);
    let store = stage.start(4, "store", Style::TwoPhase);
    stage.pass_ms(50);
    assert_eq!(stage.attached(store), None);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.attached(store), Some(vec![]));
    assert_eq!(committed(&mut stage, store), [Some(txn)]);
}

#[test]
fn after_a_lone_restart_the_birth_host_answers_without_a_majority() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.transact(owner, &[store]);
    crash_all(&mut stage, 1..4);
    stage.restart(4);
    let store = start_store(&mut stage);
    assert_eq!(stage.attached(store), Some(vec![]));
    assert_eq!(committed(&mut stage, store), [Some(txn)]);
}

#[test]
fn the_guardians_of_a_dead_birth_host_take_over_and_answer() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        let txn = stage.transact(owner, &[store]);
        stage.crash(0);
        restart(&mut stage);
        let store = start_store(&mut stage);
        stage.pass_further_patience();
        end_doubts(&mut stage, store);
        assert_eq!(committed(&mut stage, store), [Some(txn)]);
    }
}

/// Host 0 is silent, and its links do not break.
fn restart_beside_a_silent_birth_host(has_been_taken_over: bool) -> (Stage, Process) {
    let mut stage = Stage::with(12, |config| config.patience = Duration::from_secs(1));
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.transact(owner, &[store]);
    stage.pass_ms(1000);
    let undecided = stage.begin(owner);
    stage.lose(|from, to, _| from == 0 || to == 0);
    if has_been_taken_over {
        let asker = stage.owner(8);
        stage.ask(asker, local::AskOutcome { tag: 1, txn: undecided });
        stage.pass_ms(300);
    }
    lose_power(&mut stage);
    stage.pass_ms(10);
    let store = stage.start(4, "store", Style::TwoPhase);
    stage.pass_ms(200);
    (stage, store)
}

#[test]
fn guardians_that_have_taken_over_answer_long_before_a_silent_birth_host_is_overdue() {
    let (mut stage, store) = restart_beside_a_silent_birth_host(true);
    assert_eq!(stage.attached(store), Some(vec![]));
}

#[test]
fn guardians_take_over_for_a_fence_only_once_the_birth_host_is_overdue() {
    let (mut stage, store) = restart_beside_a_silent_birth_host(false);
    stage.pass_ms(700);
    assert!((1..4).all(|guardian| stage.counter(guardian, "takeovers") == 0));
    stage.pass_ms(1500);
    assert_eq!(stage.attached(store), Some(vec![]));
}

#[test]
fn a_reader_whose_root_was_deposed_unawares_does_not_commit() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        let txn = stage.work(owner, &[store], Vote::ReadOnly);
        stage.lose(|from, to, _| from == 0 || to == 0);
        restart(&mut stage);
        let store = start_store(&mut stage);
        stage.pass_further_patience();
        assert_eq!(stage.attached(store), Some(vec![]));
        stage.heal();
        stage.commit(owner, txn);
        stage.pass_ms(100);
        assert_eq!(stage.finished(owner), Err(Reason::Failure));
    }
}

#[test]
fn without_an_answer_only_the_stores_stay_closed_and_the_host_says_why() {
    let (mut stage, owner, store) = one_store();
    stage.trust_vouchers();
    let txn = stage.transact(owner, &[store]);
    crash_all(&mut stage, 0..2);
    lose_power(&mut stage);
    let store = start_store(&mut stage);
    stage.pass_ms(10_000);
    assert_eq!((stage.attached(store), stage.status(4).awaited_groups), (None, vec![0]));
    let (other, plain) = (stage.owner(8), stage.server(4, "plain"));
    stage.transact(other, &[plain]);

    stage.restart(1);
    stage.pass_ms(2000);
    assert_eq!((stage.attached(store), stage.status(4).awaited_groups), (Some(vec![]), vec![]));
    assert_eq!(committed(&mut stage, store), [Some(txn)]);
}

#[test]
fn a_host_that_stopped_in_order_waits_for_nobody() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        let txn = stage.transact(owner, &[store]);
        stage.host(4).set_intake(Intake::Nothing);
        stage.pass_ms(1);
        assert!(stage.host(4).is_drained());
        crash_all(&mut stage, 0..4);
        restart(&mut stage);
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), Some(vec![]));
        assert_eq!(committed(&mut stage, store), [Some(txn)]);
    }
}

#[test]
fn a_host_that_was_idle_waits_for_nobody() {
    for restart in RESTARTS {
        let stage = Stage::with(12, |config| config.trust_idle = Duration::from_secs(3));
        let (mut stage, owner, store) = one_store_on(stage);
        stage.transact(owner, &[store]);
        stage.pass_ms(3100);
        crash_all(&mut stage, 0..4);
        restart(&mut stage);
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), Some(vec![]));
    }
}

/// Host 4 has replied, has lost touch with the whole birth group, and has restarted alone.
fn restart_cut_off(vote: Vote, reads: bool) -> (Stage, Process, TxnId, Process) {
    let (mut stage, owner, store) = one_store();
    stage.readers.extend(reads.then_some(store));
    let txn = stage.work(owner, &[store], vote);
    stage.lose(|from, to, _| (from == 4) != (to == 4) && from.min(to) < 4);
    stage.pass_ms(4000);
    stage.restart(4);
    let store = start_store(&mut stage);
    assert_eq!(stage.status(4).awaited_groups, []);
    (stage, owner, txn, store)
}

#[test]
fn a_successor_that_is_cut_off_from_the_birth_group_takes_the_write_locks_again() {
    let (mut stage, owner, txn, store) = restart_cut_off(Vote::Recoverable, false);
    assert_eq!(stage.attached(store), Some(vec![txn]));
    stage.ask(store, local::Ready {});
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.heal();
    stage.pass_ms(500);
    assert!(stage.ended(store));
}

#[test]
fn a_successor_keeps_a_server_closed_whose_locks_it_could_not_take_again() {
    for vote in [Vote::ReadOnly, Vote::Volatile, Vote::Recoverable] {
        let (mut stage, owner, txn, store) = restart_cut_off(vote, true);
        assert_eq!(stage.attached(store), None, "{vote:?}");
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed), "nothing has fenced its vote");
        stage.heal();
        stage.pass_ms(500);
        assert_eq!(stage.attached(store), Some(vec![]));
    }
}

#[test]
fn a_server_that_dies_with_read_locks_stays_closed_until_its_vote_is_spent() {
    for reads in [true, false] {
        let (mut stage, owner, store) = one_store();
        stage.readers.extend(reads.then_some(store));
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.lose(|from, to, _| from == 4 && to < 4);
        stage.kill(store);
        let store = stage.start(4, "store", Style::TwoPhase);
        assert_eq!(stage.attached(store), (!reads).then(|| vec![txn]));

        stage.deliver_lost();
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure));
        assert_eq!(stage.attached(store), reads.then(Vec::new));
    }
}

#[test]
fn a_server_never_finds_a_commit_above_a_record_whose_end_was_lost() {
    let (mut stage, owner, store) = one_store();
    stage.transact(owner, &[store]);
    // The first is prepared plainly, so its records are forced and its end is not.
    let (other, plain) = (stage.owner(8), stage.server(4, "plain"));
    let first = stage.transact(other, &[store, plain]);
    stage.hang_disks(4..8);
    let second = stage.transact(owner, &[store]);

    stage.lose(|_, _, it| matches!(it, Message::Verdicts(_)));
    for _ in 0..3 {
        lose_power(&mut stage);
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), Some(vec![]));
        assert_eq!(committed(&mut stage, store)[1..], [Some(first), Some(second)]);
    }
}

#[test]
fn nothing_is_forgotten_while_a_host_has_yet_to_collect_it() {
    let stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(1));
    let (mut stage, owner, store) = one_store_on(stage);
    stage.hang_disks(4..8);
    let txn = stage.transact(owner, &[store]);
    stage.lose(|_, _, it| matches!(it, Message::Fenced(_)));
    lose_power(&mut stage);
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(8, txn), Outcome::Committed);
    stage.heal();
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(8, txn), Outcome::Forgotten);
}

#[test]
fn a_vote_stands_although_its_server_has_come_back_as_a_plain_one() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.lose(|from, to, _| (from == 4) != (to == 4) && from.min(to) < 4);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        stage.kill(store);
        let admin = stage.owner(4);
        stage.ask(admin, local::Seize { tag: 1, name: "store".into() });
        hears!(stage, admin, Attached);

        restart(&mut stage);
        stage.heal();
        let store = start_store(&mut stage);
        end_doubts(&mut stage, store);
        assert_eq!(committed(&mut stage, store), [Some(txn)]);
    }
}

#[test]
fn a_birth_host_that_runs_on_with_a_decision_and_no_majority_keeps_no_store_closed() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    crash_all(&mut stage, 1..3);
    stage.commit(owner, txn);
    stage.pass_ms(60_000);

    stage.restart(4);
    let store = start_store(&mut stage);
    stage.pass_ms(60_000);
    assert_eq!(stage.status(4).awaited_groups, []);
    assert_eq!(stage.attached(store), Some(vec![txn]));
}

#[test]
fn a_birth_host_that_fell_silent_while_nobody_needed_it_keeps_no_store_closed() {
    for restart in RESTARTS {
        let (mut stage, owner, store) = one_store();
        stage.transact(owner, &[store]);
        stage.pass_ms(2000);
        crash_all(&mut stage, 0..2);
        stage.pass_ms(12_000);

        restart(&mut stage);
        let store = start_store(&mut stage);
        assert_eq!((stage.attached(store), stage.status(4).awaited_groups), (Some(vec![]), vec![]));
    }
}
