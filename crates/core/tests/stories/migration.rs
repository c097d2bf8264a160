//! Transactions that are born on another host than their owner's, when the link or either machine fails.

use amalgam_core::{Input, Intake, Placement};
use amalgam_wire::{
    Abort, Answer, HostId, Outcome, Reason, TxnId, Vote,
    local::{Begin, Call, Checkpoint, Notice, Plan, PlannedCall, Reply},
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

/// Its group is hosts 0 to 5.
const BIRTH: HostId = 0;
const EDGE: HostId = 10;

/// An owner at the edge, and stores on hosts 6 and 7.
fn start() -> (Stage, Process, [Process; 2]) {
    let mut stage = Stage::with(18, |it| it.placement = Placement::ring(18, 6));
    let (near, stores) = (stage.owner(BIRTH), [6, 7].map(|host| stage.server(host, "store")));
    stage.warm_up(near, &stores);
    let owner = stage.owner(EDGE);
    (stage, owner, stores)
}

fn request() -> Begin {
    Begin { tag: 1, timeout_ms: 60_000, birth_host: Some(BIRTH), ..Begin::default() }
}

fn begin(stage: &mut Stage, owner: Process) -> TxnId {
    stage.ask(owner, request());
    let txn = hears!(stage, owner, Begun).txn;
    assert_eq!(txn.birth, BIRTH);
    txn
}

/// The owner has written at the first store.
fn at_work() -> (Stage, Process, [Process; 2], TxnId) {
    let (mut stage, owner, stores) = start();
    let txn = begin(&mut stage, owner);
    write(&mut stage, owner, txn, stores[0]);
    (stage, owner, stores, txn)
}

fn write(stage: &mut Stage, owner: Process, txn: TxnId, store: Process) {
    stage.write_in(txn, owner, store);
    assert_eq!(stage.returned(owner), Ok(()));
}

fn call(stage: &mut Stage, owner: Process, txn: TxnId, store: Process) {
    let (host, service) = (Some(store.host), store.name.into());
    stage.ask(owner, Call { tag: 77, txn, host, service, ..Call::default() });
}

/// The store is told to stop first, if it has a call in hand.
fn has_aborted(stage: &mut Stage, store: Process) -> bool {
    let mut notices = std::iter::from_fn(|| stage.next(store));
    notices.any(|it| matches!(it, Notice::End(end) if !end.committed))
}

fn is_for_owners(message: &Message) -> bool {
    matches!(message, Message::Forwarded(it) if !it.is_for_root)
}

fn is_for_root(message: &Message) -> bool {
    matches!(message, Message::Forwarded(it) if it.is_for_root)
}

#[test]
fn a_remote_owner_commits_without_its_own_log_and_leaves_nothing_behind() {
    let (mut stage, owner, stores, txn) = at_work();
    stage.lose(|from, to, _| from == EDGE && to != BIRTH);
    stage.pass_ms(3000);
    write(&mut stage, owner, txn, stores[1]);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stores.map(|store| stage.ended(store)), [true; 2]);
    stage.heal();
    stage.pass_ms(3000);
    assert_eq!([BIRTH, EDGE].map(|it| stage.host(it).leftovers().pop()), [None, None]);
}

#[test]
fn a_remote_owner_that_is_lost_in_any_way_frees_its_locks() {
    let losses: [fn(&mut Stage, Process); 5] = [
        |stage, owner| stage.kill(owner),
        |stage, _| stage.crash(EDGE),
        |stage, _| stage.restart(EDGE),
        |stage, _| stage.input(EDGE, Input::LinkLost(BIRTH)),
        |stage, _| stage.lose(|from, to, _| (from, to) == (BIRTH, EDGE)),
    ];
    for lose in losses {
        let (mut stage, owner, [store, _], txn) = at_work();
        lose(&mut stage, owner);
        stage.pass_ms(1500);
        assert!(has_aborted(&mut stage, store));
        assert_eq!(stage.outcome(9, txn), Outcome::Aborted);
    }
}

#[test]
fn a_commit_whose_answer_is_lost_is_unknown_and_can_be_asked_for() {
    for restarts in [false, true] {
        let (mut stage, owner, [store, _], txn) = at_work();
        stage.lose(|_, _, message| is_for_owners(message));
        stage.commit(owner, txn);
        assert!(stage.ended(store));
        stage.heal();
        if restarts {
            stage.restart(EDGE);
        } else {
            stage.pass_ms(600);
            assert_eq!(stage.finished(owner), Ok(Outcome::Undecided));
        }
        stage.crash(BIRTH);
        let is_known = |_| stage.outcome(EDGE, txn) == Outcome::Committed;
        assert!((0..8).any(is_known));
    }
}

#[test]
fn a_birth_host_that_is_rolled_back_commits_no_half_of_its_owners_calls() {
    let ((mut stage, owner, stores, txn), (snapshot, ..)) = (at_work(), at_work());
    // The guardians miss the second call, and so would take the other history.
    stage.lose(|from, to, _| from == BIRTH && to < 6);
    stage.write_in(txn, owner, stores[1]);
    stage.set_back(BIRTH, snapshot);
    stage.heal();
    stage.commit(owner, txn);
    stage.pass_ms(5000);
    assert!(!matches!(stage.next(stores[0]), Some(Notice::End(it)) if it.committed));
    assert_eq!(stage.outcome(9, txn), Outcome::Aborted);
}

#[test]
fn an_owner_that_is_rolled_back_is_not_shown_the_reply_to_its_other_historys_call() {
    let ((mut stage, owner, stores, txn), (snapshot, ..)) = (at_work(), at_work());
    call(&mut stage, owner, txn, stores[1]);
    let other_call = hears!(stage, stores[1], Invoke).call;
    stage.set_back(EDGE, snapshot);
    call(&mut stage, owner, txn, stores[0]);
    stage.reply(stores[1], other_call);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn a_birth_host_that_is_rolled_back_shows_no_remote_owner_an_id() {
    let ((mut stage, owner, stores), (snapshot, ..)) = (start(), start());
    let near = stage.owner(BIRTH);
    stage.transact(near, &stores);
    stage.pass_ms(1000);
    stage.set_back(BIRTH, snapshot);
    stage.ask(owner, request());
    stage.pass_ms(12_000);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

/// The plan's owner has asked to commit, and the store has its only call in hand.
fn plan_at_work() -> (Stage, Process, Process, u64) {
    let (mut stage, owner, [store, _]) = start();
    let call = PlannedCall { host: Some(6), service: "store".into(), payload: "".into() };
    stage.ask(
        owner,
        Begin { plan: Some(Plan { calls: vec![call], key: None }.into()), ..request() },
    );
    let txn = hears!(stage, owner, Begun).txn;
    stage.commit(owner, txn);
    stage.offer(store, txn, Vote::Recoverable);
    let call = hears!(stage, store, Invoke).call;
    (stage, owner, store, call)
}

#[test]
fn a_plan_that_its_remote_owner_abandons_after_asking_to_commit_aborts() {
    let (mut stage, owner, store, call) = plan_at_work();
    let txn = stage.host(BIRTH).running_plans().next().unwrap().2;
    stage.ask(owner, amalgam_wire::local::Cancel { txn });
    stage.reply(store, call);
    assert_eq!(stage.finished(owner), Err(Reason::Requested));
}

#[test]
fn a_birth_host_that_is_rolled_back_never_says_that_a_committed_plan_has_aborted() {
    let ((mut stage, owner, store, call), (snapshot, ..)) = (plan_at_work(), plan_at_work());
    stage.lose(|_, _, message| is_for_owners(message));
    stage.reply(store, call);
    assert!(stage.ended(store));
    stage.set_back(BIRTH, snapshot);
    stage.lose(|from, to, _| from.min(to) == BIRTH && from.max(to) != EDGE);
    stage.input(BIRTH, Input::LinkLost(store.host));
    stage.pass_ms(12_000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Undecided));
}

#[test]
fn a_remote_plan_is_told_which_call_has_vetoed_it() {
    let (mut stage, owner, store, call) = plan_at_work();
    let result = Answer::Aborted(Abort::new(Reason::Vetoed, "sold out")).into();
    stage.ask(store, Reply { call, result, ..Reply::default() });
    stage.pass_ms(100);
    let abort = hears!(stage, owner, Finished).abort.unwrap();
    assert_eq!((&*abort.detail, abort.plan_call), ("sold out", Some(0)));
}

#[test]
fn a_retry_waits_for_its_birth_host_and_a_first_try_does_not() {
    let (mut stage, owner, _) = start();
    stage.lose(|from, to, _| (from, to) == (EDGE, BIRTH));
    stage.input(EDGE, Input::LinkLost(BIRTH));
    stage.ask(owner, request());
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
    stage.ask(owner, Begin { age: Some(7), ..request() });
    stage.pass_ms(300);
    assert_eq!(stage.next(owner), None);
    stage.heal();
    stage.pass_ms(600);
    assert_eq!(hears!(stage, owner, Begun).age, 7);
}

#[test]
fn a_request_that_comes_twice_is_made_once() {
    let (mut stage, owner, [_, store], txn) = at_work();
    stage.lose(|_, _, message| is_for_root(message));
    call(&mut stage, owner, txn, store);
    stage.lost.push(stage.lost[0].clone());
    stage.deliver_lost();
    let call = hears!(stage, store, Invoke).call;
    stage.reply(store, call);
    assert_eq!((stage.next(store), stage.returned(owner)), (None, Ok(())));
}

#[test]
fn what_cannot_be_done_for_a_remote_owner_is_refused() {
    let (mut stage, owner, _, txn) = at_work();
    stage.ask(owner, Checkpoint { tag: 2, txn, timeout_ms: 1000 });
    hears!(stage, owner, Refused);
    stage.ask(owner, Begin { birth_host: Some(18), ..request() });
    assert_eq!(hears!(stage, owner, Refused).why, "there is no host 18");
    for draining in [BIRTH, EDGE] {
        stage.host(draining).set_intake(Intake::Calls);
        stage.ask(owner, request());
        assert_eq!(hears!(stage, owner, Finished).abort.unwrap().lost_host, Some(draining));
    }
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_fleet_that_may_have_an_earlier_release_gets_no_message_of_a_remote_owner() {
    let mut stage = Stage::with(6, |it| it.placement = it.placement.clone().with_protocol(11));
    let owner = stage.owner(3);
    stage.ask(owner, request());
    assert!(hears!(stage, owner, Refused).why.contains("0.4.0"));
    assert_eq!(stage.counter(3, "messages_owners"), 0);
    stage.ask(owner, Begin { birth_host: Some(3), ..request() });
    assert_eq!(hears!(stage, owner, Begun).txn.birth, 3);
}
