//! Plans: the calls leave at once, and nothing commits before the owner could ask for the outcome.

use amalgam_core::Placement;
use amalgam_wire::{
    Answer, Outcome, Reason, STORE_REPLY_PREFIX, TxnId, Vote,
    local::{Begin, Cancel, Commit, Notice, Plan, PlanKey, PlannedCall, Reply},
    store::StoreReply,
};
use prost::Message;

use crate::stage::{Process, Stage, hears};

/// An owner on host 0, and stores on hosts 6 and 7, which are not among its guardians.
fn start() -> (Stage, Process, [Process; 2]) {
    let mut stage = Stage::with(12, |it| it.placement = Placement::ring(12, 6));
    let (owner, stores) = (stage.owner(0), [6, 7].map(|host| stage.server(host, "store")));
    stage.warm_up(owner, &stores);
    (stage, owner, stores)
}

fn send_plan(stage: &mut Stage, owner: Process) {
    let call = |host| PlannedCall { host: Some(host), service: "store".into(), payload: "".into() };
    let plan = Some(Plan { calls: vec![call(6), call(7)], key: None }.into());
    stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, plan, ..Begin::default() });
}

fn proved_id(stage: &mut Stage, owner: Process) -> TxnId {
    let begun = hears!(stage, owner, Begun);
    assert_eq!(begun.is_plan_proved, Some(true));
    begun.txn
}

fn write(stage: &mut Stage, store: Process, txn: TxnId) {
    stage.offer(store, txn, Vote::Recoverable);
    let call = hears!(stage, store, Invoke).call;
    stage.reply(store, call);
}

#[test]
fn a_plan_commits_only_when_its_owner_has_asked_and_sends_its_replies_ahead_of_the_decision() {
    let (mut stage, owner, stores) = start();
    send_plan(&mut stage, owner);
    let txn = proved_id(&mut stage, owner);
    stores.into_iter().for_each(|store| write(&mut stage, store, txn));
    stage.pass_ms(100);
    assert_eq!((stage.next(owner), stage.outcome(9, txn)), (None, Outcome::Undecided));

    stage.lose(|from, _, _| from == 0);
    stage.ask(owner, Commit { tag: 2, txn });
    assert_eq!(hears!(stage, owner, PlanReport).replies.len(), 2);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stores.map(|store| stage.ended(store)), [true; 2]);
}

#[test]
fn a_plans_calls_leave_before_its_id_is_proved_and_that_is_shown_only_then() {
    let (mut stage, owner, stores) = start();
    stage.lose(|from, to, _| from == 0 && to < 6);
    send_plan(&mut stage, owner);
    assert!(stores.into_iter().all(|it| matches!(stage.next(it), Some(Notice::Invoke(_)))));
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    proved_id(&mut stage, owner);
}

#[test]
fn a_machine_that_is_rolled_back_proves_the_id_of_no_plan() {
    let ((mut stage, owner, stores), (snapshot, ..)) = (start(), start());
    stage.transact(owner, &stores);
    stage.pass_ms(1000);
    stage.set_back(0, snapshot);
    send_plan(&mut stage, owner);
    stage.pass_ms(12_000);
    let heard = stage.next(owner);
    assert!(!matches!(heard, Some(Notice::Begun(it)) if it.is_plan_proved()), "{heard:?}");
}

#[test]
fn only_its_owner_ends_a_plan_and_nobody_adds_a_call_to_it() {
    let (mut stage, owner, stores) = start();
    let stranger = stage.owner(0);
    send_plan(&mut stage, owner);
    let txn = proved_id(&mut stage, owner);
    stores.into_iter().for_each(|store| write(&mut stage, store, txn));
    stage.ask(stranger, Cancel { txn });
    stage.ask(stranger, Commit { tag: 2, txn });
    hears!(stage, stranger, Refused);
    stage.send_call(owner, None, txn, stores[0]);
    assert_eq!((stage.returned(owner), stage.next(stores[0])), (Err(Reason::Failure), None));

    stage.ask(owner, Commit { tag: 2, txn });
    hears!(stage, owner, PlanReport);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn the_owner_hears_of_expired_results_although_their_store_refuses_only_at_the_commit() {
    let (mut stage, owner, _) = start();
    let store = stage.server(8, "plain");
    let key = PlanKey { host: 8, store: "plain".into(), key: "k".into(), ..PlanKey::default() };
    let plan = Some(Plan { calls: Vec::new(), key: Some(key) }.into());
    stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, plan, ..Begin::default() });
    let txn = proved_id(&mut stage, owner);
    stage.ask(owner, Commit { tag: 2, txn });
    let reply = StoreReply { has_expired: Some(true), ..StoreReply::default() }.encode_to_vec();
    for _ in ["find", "keep"] {
        let call = hears!(stage, store, Invoke).call;
        let result = Answer::Reply([STORE_REPLY_PREFIX, &reply].concat().into()).into();
        stage.ask(store, Reply { call, result, ..Reply::default() });
    }
    assert!(hears!(stage, owner, PlanReport).has_expired());
    stage.kill(store);
    stage.pass_ms(1000);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

#[test]
fn a_plan_that_its_owner_cancels_after_asking_to_commit_aborts_unless_it_is_decided() {
    for is_decided in [false, true] {
        let (mut stage, owner, stores) = start();
        send_plan(&mut stage, owner);
        let txn = proved_id(&mut stage, owner);
        stage.ask(owner, Commit { tag: 2, txn });
        write(&mut stage, stores[0], txn);
        if is_decided {
            stage.lose(|from, _, _| from == 0);
            write(&mut stage, stores[1], txn);
            hears!(stage, owner, PlanReport);
        }
        stage.ask(owner, Cancel { txn });
        if is_decided {
            stage.deliver_lost();
        } else {
            write(&mut stage, stores[1], txn);
        }
        let expected = if is_decided { Ok(Outcome::Committed) } else { Err(Reason::Requested) };
        assert_eq!(stage.finished(owner), expected);
    }
}

#[test]
fn a_plan_whose_owner_is_busy_frees_its_locks_within_five_seconds_of_its_last_reply() {
    let (mut stage, owner, stores) = start();
    send_plan(&mut stage, owner);
    let txn = proved_id(&mut stage, owner);
    stores.into_iter().for_each(|store| write(&mut stage, store, txn));
    stage.pass_ms(4000);
    assert_eq!(stores.map(|store| stage.ended(store)), [false; 2]);
    stage.ask(owner, Commit { tag: 2, txn });
    hears!(stage, owner, PlanReport);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
}

#[test]
fn a_plan_whose_calls_reply_before_its_id_is_proved_still_waits_only_briefly_for_its_owner() {
    let (mut stage, owner, _) = start();
    stage.lose(|from, _, _| from == 0);
    let plan = Some(Plan::default().into());
    stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, plan, ..Begin::default() });
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    let txn = proved_id(&mut stage, owner);
    stage.pass_ms(4000);
    stage.ask(owner, Commit { tag: 2, txn });
    hears!(stage, owner, PlanReport);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
}

#[test]
fn a_plan_whose_key_cannot_be_saved_aborts_within_five_seconds_of_its_last_reply() {
    let (mut stage, owner, [store, keys]) = start();
    let key = PlanKey { host: 7, store: "store".into(), key: "k".into(), ..PlanKey::default() };
    let calls = vec![PlannedCall { host: Some(6), service: "store".into(), payload: "".into() }];
    let plan = Some(Plan { calls, key: Some(key) }.into());
    stage.ask(owner, Begin { tag: 1, timeout_ms: 20_000, plan, ..Begin::default() });
    let txn = proved_id(&mut stage, owner);
    stage.ask(owner, Commit { tag: 2, txn });
    let call = hears!(stage, keys, Invoke).call;
    let result = Answer::Reply(STORE_REPLY_PREFIX.into()).into();
    stage.ask(keys, Reply { call, result, ..Reply::default() });
    stage.pass_ms(6000);
    write(&mut stage, store, txn);
    hears!(stage, keys, Invoke);
    stage.pass_ms(4000);
    hears!(stage, owner, PlanReport);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
}
