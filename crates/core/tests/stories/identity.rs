//! Ids and receipts: no owner is told of a commit that another history of its machine has made.

use amalgam_core::Placement;
use amalgam_wire::{
    Answer, Outcome, Reason, TxnId,
    local::{Begin, Confirm, HandOver, Issue, Notice, Recall, TakeOver},
};

use crate::stage::{Process, Stage, hears};

const BEGIN: fn() -> Begin = || Begin { tag: 1, timeout_ms: 10_000, ..Begin::default() };

/// A stage, and a twin of it that serves as the snapshot of host 0. The stores are on hosts 6 and 7.
fn twins<T>(before: impl Fn(&mut Stage, [Process; 3]) -> T) -> (Stage, Stage, [Process; 3], T) {
    let [(stage, cast, done), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::with(12, |it| it.placement = Placement::ring(12, 6));
        let cast = [stage.owner(0), stage.server(6, "store"), stage.server(7, "store")];
        stage.warm_up(cast[0], &cast[1..]);
        let done = before(&mut stage, cast);
        (stage, cast, done)
    });
    (stage, snapshot, cast, done)
}

/// The id under which an owner asks whether its own calls have committed.
fn receipt(stage: &mut Stage, owner: Process, txn: TxnId) -> TxnId {
    let returned = hears!(stage, owner, Returned);
    assert!(matches!(returned.result.answer, Some(Answer::Reply(_))), "{returned:?}");
    TxnId { sequence: returned.receipt.expect("it has a receipt"), ..txn }
}

fn decided(stage: &mut Stage, txn: TxnId) -> Outcome {
    (0..20).map(|_| stage.outcome(9, txn)).find(|&it| it != Outcome::Undecided).unwrap()
}

#[test]
fn a_machine_that_is_rolled_back_gives_out_no_id_again() {
    let (mut stage, snapshot, [owner, store, _], plain) = twins(|it, _| it.connect(0, false));
    stage.transact(owner, &[store]);
    stage.pass_ms(1000);
    stage.set_back(0, snapshot);
    stage.ask(plain, BEGIN());
    stage.pass_ms(12_000);
    let heard = stage.next(plain);
    assert!(!matches!(heard, Some(Notice::Begun(_))), "an id is given out again: {heard:?}");
}

#[test]
fn a_machine_that_is_rolled_back_gives_no_answer_after_which_an_sdk_would_show_an_id() {
    for way in ["a call", "a confirmation", "an unused token", "a commit"] {
        let (mut stage, snapshot, [owner, store, other], ()) = twins(|_, _| ());
        let first = stage.transact(owner, &[store]);
        stage.pass_ms(1000);
        stage.set_back(0, snapshot);
        let (txn, secret) = (stage.begin(owner), bytes::Bytes::from_static(&[7; 16]));
        assert_eq!(txn, first);
        match way {
            "a call" => {
                stage.send_call(owner, None, txn, other);
                stage.reply_if_called(other);
            }
            "a confirmation" => stage.ask(owner, Confirm { tag: 2, txn, within: None }),
            "an unused token" => {
                let issue = Issue { tag: 2, returned_tag: 3, txn, ..Issue::default() };
                stage.ask(owner, Issue { secret: secret.clone(), ..issue });
                let token = amalgam_wire::Token::parse(&hears!(stage, owner, Issued).token);
                assert!(token.is_some());
                stage.ask(owner, Recall { txn, secret, has_receipt: false });
            }
            _ => stage.commit(owner, txn),
        }
        stage.pass_ms(12_000);
        let proves = |notice| match notice {
            Notice::Returned(it) => !matches!(it.result.answer, Some(Answer::Aborted(_))),
            Notice::Finished(it) => it.outcome() == Outcome::Committed,
            _ => false,
        };
        assert!(!std::iter::from_fn(|| stage.next(owner)).any(proves), "{way}");
    }
}

#[test]
fn only_an_owner_that_shows_ids_at_once_waits_for_guardians_to_begin() {
    let (mut stage, _, [owner, store, _], plain) = twins(|it, _| it.connect(0, false));
    stage.lose(|from, _, _| from == 0);
    stage.begin(owner);
    stage.ask(plain, BEGIN());
    assert_eq!(stage.next(plain), None);
    stage.deliver_lost();
    let txn = hears!(stage, plain, Begun).txn;
    stage.write_in(txn, plain, store);
    assert_eq!(stage.returned(plain), Ok(()));
    stage.commit(plain, txn);
    assert_eq!(stage.finished(plain), Ok(Outcome::Committed));
}

#[test]
fn a_begin_whose_id_cannot_be_proved_is_refused_and_leaves_nothing() {
    let (mut stage, _, _, plain) = twins(|it, _| it.connect(0, false));
    stage.lose(|from, _, _| from == 0);
    stage.ask(plain, Begin { timeout_ms: 200, ..BEGIN() });
    stage.pass_ms(300);
    assert_eq!(stage.finished(plain), Err(Reason::Timeout));
    assert!(stage.is_idle());
}

#[test]
fn a_receipt_commits_with_its_transaction_and_passes_to_whoever_takes_that_over() {
    let (mut stage, _, [owner, store, other], ()) = twins(|_, _| ());
    let txn = stage.write_once(owner, store);
    let earlier = receipt(&mut stage, owner, txn);
    stage.write_in(txn, owner, other);
    let last = receipt(&mut stage, owner, txn);
    stage.ask(owner, HandOver { tag: 1, txn, secret: vec![7; 16].into() });
    let (token, taker) = (hears!(stage, owner, Issued).token, stage.owner(0));
    stage.ask(taker, TakeOver { tag: 1, token });
    assert_eq!(hears!(stage, taker, Begun).receipt, Some(last.sequence));
    stage.commit(taker, txn);
    assert_eq!(stage.finished(taker), Ok(Outcome::Committed));
    stage.lose_power(0..6);
    let outcomes = [txn, last, earlier].map(|it| decided(&mut stage, it));
    assert_eq!(outcomes, [Outcome::Committed, Outcome::Committed, Outcome::Aborted]);
}

#[test]
fn no_receipt_is_given_while_a_replica_might_not_log_it() {
    let mut stage = Stage::with(4, |it| it.placement = it.placement.clone().with_protocol(11));
    let (owner, store) = (stage.owner(0), stage.server(1, "store"));
    stage.write_once(owner, store);
    assert_eq!(hears!(stage, owner, Returned).receipt, None);
}

/// The first history's decision reaches the disks of two guardians. The other three prove one more call of the second
/// from memory, and forget it when the power goes. The id has then committed, without that call.
#[test]
fn an_owner_is_not_given_the_commit_of_a_history_that_lacks_its_last_call() {
    let (mut stage, snapshot, [owner, store, other], (txn, first)) =
        twins(|it, [owner, store, _]| {
            let txn = it.write_once(owner, store);
            let first = receipt(it, owner, txn);
            it.pass_ms(1000);
            (txn, first)
        });
    stage.lose(|from, to, _| from == 0 && to > 2);
    stage.commit(owner, txn);
    stage.pass_ms(40);
    assert_eq!(stage.next(owner), None);

    stage.set_back(0, snapshot);
    stage.hang_disks([0, 3, 4, 5]);
    stage.lose(|from, to, _| [from, to].iter().any(|it| [1, 2].contains(it)));
    stage.write_in(txn, owner, other);
    stage.pass_ms(300);
    let second = receipt(&mut stage, owner, txn);
    stage.commit(owner, txn);
    assert_eq!(stage.next(owner), None);

    stage.lose_power(0..6);
    stage.lose(|from, to, _| from == 0 || to == 0);
    stage.pass_ms(200);
    stage.heal();
    assert_eq!(decided(&mut stage, txn), Outcome::Committed, "the story misses the hole");
    stage.pass_ms(5000);
    assert!(stage.ended(store));
    assert!(!stage.ended(other), "the second history's call has committed");
    assert_eq!(decided(&mut stage, first), Outcome::Committed);
    assert_eq!(decided(&mut stage, second), Outcome::Aborted);
}

/// The question about the id is the same for both owners, so only the receipt can tell them apart.
#[test]
fn an_owner_is_not_given_the_commit_of_a_history_that_made_more_calls() {
    let (mut stage, snapshot, [owner, _, other], (txn, first)) = twins(|it, [owner, store, _]| {
        let txn = it.write_once(owner, store);
        (txn, receipt(it, owner, txn))
    });
    stage.write_in(txn, owner, other);
    let last = receipt(&mut stage, owner, txn);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.set_back(0, snapshot);
    stage.commit(owner, txn);
    let outcomes = [txn, last, first].map(|it| decided(&mut stage, it));
    assert_eq!(outcomes, [Outcome::Committed, Outcome::Committed, Outcome::Aborted]);
    assert_eq!(stage.next(owner), None);
}

/// Its root has called nobody, so its abort forced nothing.
#[test]
fn what_was_said_to_have_had_no_effect_takes_none_after_a_rollback() {
    let (mut stage, snapshot, [owner, store, _], txn) = twins(|it, [owner, ..]| it.begin(owner));
    stage.ask(owner, amalgam_wire::local::Cancel { txn });
    assert_eq!(stage.outcome(9, txn), Outcome::Aborted);
    stage.set_back(0, snapshot);
    stage.offer(store, txn, amalgam_wire::Vote::Recoverable);
    stage.send_call(owner, None, txn, store);
    stage.reply_if_called(store);
    stage.pass_ms(300);
    stage.commit(owner, txn);
    assert_eq!(decided(&mut stage, txn), Outcome::Aborted);
}

/// Gives a reader's id and its receipt.
fn read(stage: &mut Stage, [owner, store, _]: [Process; 3]) -> (TxnId, TxnId) {
    let txn = stage.begin(owner);
    stage.offer(store, txn, amalgam_wire::Vote::ReadOnly);
    stage.send_call(owner, None, txn, store);
    stage.reply_if_called(store);
    (txn, receipt(stage, owner, txn))
}

#[test]
fn a_reader_that_is_rolled_back_never_hears_that_it_aborted_after_its_commit() {
    let (mut stage, snapshot, [owner, ..], (txn, receipt)) = twins(read);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.set_back(0, snapshot);
    stage.commit(owner, txn);
    stage.pass_ms(3000);
    let is_abort = |it| matches!(it, Notice::Finished(it) if it.outcome() == Outcome::Aborted);
    assert!(!std::iter::from_fn(|| stage.next(owner)).any(is_abort));
    assert_eq!(decided(&mut stage, receipt), Outcome::Committed, "its second answer is an abort");
    assert_eq!(decided(&mut stage, txn), Outcome::Aborted, "a reader has had an effect");
}

// Known issue: journal/bugs/readers-mark-is-lost.md
#[test]
#[should_panic(expected = "stands: readers-mark-is-lost")]
fn a_readers_mark_outlives_a_power_loss() {
    let (mut stage, _, [owner, ..], (txn, receipt)) = twins(read);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.lose_power(0..6);
    stage.pass_ms(3000);
    assert_eq!(decided(&mut stage, txn), Outcome::Aborted, "a reader has had an effect");
    assert!(decided(&mut stage, receipt) == Outcome::Committed, "stands: readers-mark-is-lost");
}
