//! The root's group is hit while it forces a decision. The owner is on host 0, which hosts 1 to 3 guard.

use amalgam_core::{Placement, log::MemoryStorage};
use amalgam_wire::{HostId, Outcome, Style, TxnId, Vote, local, peer::Message, replica::Body};

use crate::stage::{Process, Stage, hears};

/// A transaction that is ready to commit, and has waited for a lock in the store.
fn after_a_wait(store_host: HostId) -> (Stage, Process, Process, TxnId) {
    after_a_wait_on(Stage::new(12), store_host)
}

fn after_a_wait_on(mut stage: Stage, store_host: HostId) -> (Stage, Process, Process, TxnId) {
    let (owner, store) = (stage.owner(0), stage.server(store_host, "store"));
    stage.warm_up(owner, &[store]);
    stage.contended.push(store);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    (stage, owner, store, txn)
}

/// Without this message a host cannot watch the decision, and only the root could tell it.
fn is_for_a_watcher(message: &Message) -> bool {
    matches!(message, Message::Deciding(_))
}

fn is_append(message: &Message) -> bool {
    matches!(message, Message::Replica(it) if matches!(it.body, Some(Body::Append(_))))
}

#[test]
fn a_decision_that_the_guardians_hold_commits_although_the_root_dies_before_it_knows() {
    for store_host in [4, 2] {
        let (mut stage, owner, store, txn) = after_a_wait(store_host);
        stage.lose(|_, to, it| to == 0 || is_for_a_watcher(it));
        stage.commit(owner, txn);
        assert_eq!([owner, store].map(|it| stage.next(it)), [None, None]);

        stage.crash(0);
        stage.heal();
        assert_eq!(stage.outcome(8, txn), Outcome::Committed);
        stage.pass_ms(1000);
        assert!(stage.ended(store));
    }
}

#[test]
fn half_of_the_replicas_are_not_enough() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    stage.lose(|from, to, it| from == 0 && to > 1 && is_append(it));
    stage.commit(owner, txn);
    assert_eq!(stage.next(store), None);

    stage.deliver_lost();
    assert!(stage.ended(store));
}

#[test]
fn a_decision_that_reaches_the_log_in_a_later_term_is_not_announced() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    let is_outcome = |it: &Message| matches!(it, Message::Verdicts(_) | Message::Abort(_));
    stage.lose(move |from, to, it| from == 0 || to == 0 || to == 4 && is_outcome(it));
    stage.commit(owner, txn);
    assert_eq!(stage.outcome(8, txn), Outcome::Aborted);

    stage.lose(move |_, to, it| to == 4 && is_outcome(it));
    stage.pass_ms(1000);
    assert_eq!(stage.counter(0, "decisions_too_late"), 1);
    assert_eq!(stage.next(store), None);
}

#[test]
fn a_decision_takes_a_quorum_of_any_number_of_replicas() {
    for replicas in 1..=6 {
        for holders in 1..=replicas {
            let stage = Stage::with(13, |config| config.placement = Placement::ring(13, replicas));
            let (mut stage, owner, store, txn) = after_a_wait_on(stage, 6);
            stage.lose(move |from, to, it| from == 0 && to >= holders && is_append(it));
            stage.commit(owner, txn);
            // A guardian that rests is asked only after a while.
            stage.pass_ms(40);
            let has_ended = stage.next(store).is_some();
            assert_eq!(
                has_ended,
                holders >= [1, 2, 2, 3, 4, 4][replicas as usize - 1],
                "{holders} of {replicas}"
            );
        }
    }
}

#[test]
fn a_replica_that_has_lost_its_disk_since_it_spoke_makes_no_majority() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    stage.trust_vouchers();
    stage.lose(|from, to, it| from == 0 && to > 1 && is_append(it));
    stage.commit(owner, txn);

    // Hosts 2 and 3 vouch for host 1, and only then does host 2 get the decision.
    let late = std::mem::take(&mut stage.lost);
    stage.lose(|from, to, it| from == 0 || to == 0 || matches!(it, Message::Inquire(_)));
    stage.swap_disk(1, MemoryStorage::new());
    stage.pass_ms(20);
    assert!(!stage.host(1).replicas().state(0).unwrap().at_gate);
    let before = stage.host(2).replicas().state(0).unwrap().last;
    for (from, to, append) in late.into_iter().filter(|&(_, to, _)| to == 2) {
        stage.input(to, amalgam_core::Input::Message(from, append));
    }
    assert!(stage.host(2).replicas().state(0).unwrap().last > before);
    assert_eq!(stage.next(store), None);

    // With the decision on two disks only, the loss of those two loses it.
    stage.crash(0);
    stage.swap_disk(2, MemoryStorage::new());
    stage.heal();
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(2000);
    assert_eq!(stage.outcome(8, txn), Outcome::Aborted);
    assert!(!stage.ended(store));
}

#[test]
fn a_store_that_loses_power_before_the_root_knows_waits_for_its_redo() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)) || is_for_a_watcher(it));
    stage.commit(owner, txn);
    assert_eq!(stage.next(store), None);

    stage.lose_power(4..8);
    stage.pass_ms(20);
    let store = stage.start(4, "store", Style::TwoPhase);
    assert_eq!(stage.attached(store), None);
    stage.heal();
    stage.pass_ms(1000);
    assert_eq!(stage.attached(store), Some(Vec::new()));
    assert_eq!(stage.scan(store), [false]);
}

#[test]
fn nobody_in_a_deep_tree_lets_go_before_the_root_knows() {
    let mut stage = Stage::new(12);
    let (owner, stores) = (stage.owner(0), [4, 5, 6].map(|host| stage.server(host, "store")));
    let txn = stage.begin(owner);
    stores.into_iter().for_each(|it| stage.offer(it, txn, Vote::Recoverable));
    stage.call(txn, &[&[owner], &stores[..]].concat());
    stage.lose(|_, to, _| to == 0);
    stage.commit(owner, txn);
    assert_eq!(stores.map(|it| stage.next(it)), [None, None, None]);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stores.into_iter().all(|it| stage.ended(it)) && stage.is_idle());
}

#[test]
fn a_delayed_server_still_hears_last_and_at_once() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    let delayed = stage.styled_server(5, "delayed", Style::Delayed);
    stage.call(txn, &[owner, delayed]);
    stage.lose(|_, to, it| to == 4 && matches!(it, Message::Commit(_)));
    stage.commit(owner, txn);
    assert_eq!([store, delayed].map(|it| stage.next(it)), [None, None]);

    stage.deliver_lost();
    assert!(stage.ended(store) && stage.ended(delayed));
}

#[test]
fn the_locks_of_a_checkpoint_go_if_the_root_dies_before_it_knows_of_the_commit() {
    let (mut stage, owner, store, txn) = after_a_wait(4);
    stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)));
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    assert_eq!(stage.next(owner), None);

    stage.crash(0);
    stage.pass_ms(2000);
    let ends = [(); 2].map(|()| hears!(stage, store, End));
    assert_eq!(ends.map(|end| (end.txn == txn, end.committed)), [(false, false), (true, true)]);
    assert!(stage.is_idle());
    assert_eq!(stage.outcome(8, txn), Outcome::Committed);
}
