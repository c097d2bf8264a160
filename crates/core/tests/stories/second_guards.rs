//! Rules that another rule backs up, so that the stories of whole races pass without them. Each is checked by itself.

use amalgam_core::{Input, Intake};
use amalgam_wire::{
    Outcome, Reason, Token, Vote,
    local::{Checkpoint, Confirm, HandOver, TakeOver},
    peer::Message,
};

use crate::{
    restarts::one_store,
    stage::{Stage, hears},
};

#[test]
fn a_token_with_any_wrong_byte_in_its_secret_takes_over_nothing() {
    let mut stage = Stage::new(4);
    let (first, second) = (stage.owner(0), stage.owner(0));
    let txn = stage.begin(first);
    stage.ask(first, HandOver { tag: 1, txn, secret: vec![7; 16].into() });
    let token = hears!(stage, first, Issued).token;
    for at in 0..16 {
        let mut forged = Token::parse(&token).unwrap();
        forged.secret[at] ^= 1;
        stage.ask(second, TakeOver { tag: 1, token: forged.to_string() });
        hears!(stage, second, Refused);
    }
    stage.ask(second, TakeOver { tag: 1, token });
    assert_eq!(hears!(stage, second, Begun).txn, txn);
}

#[test]
fn a_call_that_comes_again_after_its_commit_does_not_run() {
    let (mut stage, owner, store) = one_store();
    stage.lose(|_, _, it| matches!(it, Message::Call(_)));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    let calls = stage.lost.clone();
    stage.deliver_lost();
    stage.offer(store, txn, Vote::Recoverable);
    stage.reply_if_called(store);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(store));
    stage.pass_ms(1000);

    stage.lost = calls;
    stage.deliver_lost();
    assert_eq!(stage.next(store), None);
}

#[test]
fn a_return_from_a_second_branch_of_one_host_fails_the_call() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|_, _, it| matches!(it, Message::Return(_)));
    stage.write_in(txn, owner, store);
    let Some((from, to, Message::Return(mut returned))) = stage.lost.pop() else { panic!() };
    returned.ballots[0].branch.sequence += 1;
    returned.proof = None;
    stage.input(to, Input::Message(from, Message::Return(returned)));
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert_eq!(stage.counter(0, "branches_lost_between_calls"), 1);
}

#[test]
fn a_refusal_counts_only_once_the_guardians_of_its_host_hold_it() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.begin(owner);
    stage.host(4).set_intake(Intake::Nothing);
    stage.lose(|from, _, it| from == 4 && matches!(it, Message::Replica(_)));
    stage.send_call(owner, None, txn, store);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert!(stage.returned(owner).is_err());
}

#[test]
fn a_handlers_confirmation_asks_its_caller_whether_it_still_waits() {
    let (mut stage, owner, store) = one_store();
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    let within = Some(hears!(stage, store, Invoke).call);
    stage.lose(|_, _, it| matches!(it, Message::Call(_)));
    stage.ask(store, Confirm { tag: 1, txn, within });
    let [(4, 0, Message::Call(question))] = &stage.lost[..] else { panic!("{:?}", stage.lost) };
    assert_eq!(question.confirms.map(|it| it.host), Some(0));
}

#[test]
fn a_checkpoint_that_changed_nothing_waits_for_the_disks() {
    let (mut stage, owner, _) = one_store();
    stage.hang_disks(0..4);
    let txn = stage.begin(owner);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    let txn = stage.begin(owner);
    stage.ask(owner, Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    assert_eq!(stage.next(owner), None);
    stage.resume_disks();
    hears!(stage, owner, Begun);
}
