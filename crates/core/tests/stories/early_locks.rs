//! Early locks, as the root sees them: last calls, and the order in which their plans are decided.

use amalgam_core::Placement;
use amalgam_wire::{
    Abort, Answer, Outcome, Reason, Style, TxnId, Vote,
    local::{Begin, Commit, Invoke, LocksKept, Notice, Plan, PlannedCall, Reply, Taken},
};

use crate::stage::{HOT, Process, Stage, hears};

/// A hot store on host 0, and a cold one on host 6, which is not among its guardians.
struct Shop {
    stage: Stage,
    hot: Process,
    cold: Process,
}

/// A plan whose last call the hot store has yet to answer.
#[derive(Clone, Copy)]
struct Buyer {
    owner: Process,
    txn: TxnId,
    call: u64,
}

impl Shop {
    fn new() -> Self {
        let mut stage = Stage::with(12, |it| {
            (it.placement, it.stores_are_always_hot) = (Placement::ring(12, 6), true);
        });
        let (owner, hot, cold) = (stage.owner(0), stage.server(0, HOT), stage.server(6, "store"));
        stage.warm_up(owner, &[hot, cold]);
        Self { stage, hot, cold }
    }

    /// Sends a plan, whose call to the cold store comes at once.
    fn begin(&mut self) -> (Process, Invoke) {
        let call = |it: Process| PlannedCall {
            host: Some(it.host),
            service: it.name.into(),
            payload: "".into(),
        };
        let plan = Some(Plan { calls: vec![call(self.hot), call(self.cold)], key: None }.into());
        let owner = self.stage.owner(0);
        self.stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, plan, ..Begin::default() });
        hears!(self.stage, owner, Begun);
        (owner, hears!(self.stage, self.cold, Invoke))
    }

    fn arrive(&mut self, cold_vote: Vote) -> Buyer {
        let (owner, Invoke { txn, call, .. }) = self.begin();
        self.stage.offer(self.cold, txn, cold_vote);
        self.stage.reply(self.cold, call);
        assert_eq!(self.stage.next(self.hot), None, "its owner has yet to ask");
        self.stage.ask(owner, Commit { tag: 2, txn });
        let invoke = hears!(self.stage, self.hot, Invoke);
        assert_eq!(invoke.passes_after, Some(1));
        Buyer { owner, txn, call: invoke.call }
    }

    fn answer(&mut self, buyer: Buyer, answer: Answer, vote: Vote, taken: Option<Taken>) {
        if vote == Vote::Recoverable {
            self.stage.write(self.hot, buyer.txn);
        }
        let (call, offer, taken) = (buyer.call, Some(vote.into()), taken.map(Box::new));
        let reply = Reply { call, result: answer.into(), offer, taken, ..Reply::default() };
        self.stage.ask(self.hot, reply);
    }

    fn sell(&mut self, buyer: Buyer, taken: Option<Taken>) {
        self.answer(buyer, Answer::Reply("".into()), Vote::Recoverable, taken);
    }

    fn stop(&mut self, buyer: Buyer) {
        self.stage.kill(buyer.owner);
    }

    /// What its owner has heard by now.
    fn fate(&mut self, buyer: Buyer) -> Option<Result<Outcome, Reason>> {
        std::iter::from_fn(|| self.stage.next(buyer.owner)).find_map(|notice| match notice {
            Notice::Finished(it) => {
                Some(it.abort.as_ref().map_or(Ok(it.outcome()), |it| Err(it.reason())))
            }
            _ => None,
        })
    }
}

fn behind(writer: Buyer) -> Option<Taken> {
    Some(Taken { writers: vec![writer.txn], readers: vec![], ahead: 1 })
}

#[test]
fn a_last_call_may_pass_no_lock_on_while_a_vote_is_missing() {
    let mut shop = Shop::new();
    let (owner, Invoke { txn, call, .. }) = shop.begin();
    shop.stage.ask(owner, Commit { tag: 2, txn });
    assert_eq!(shop.stage.next(shop.hot), None);
    let result = Answer::Reply("".into()).into();
    shop.stage.ask(shop.cold, Reply { call, result, ..Reply::default() });
    assert_eq!(hears!(shop.stage, shop.hot, Invoke).passes_after, None);
}

#[test]
fn a_taker_is_decided_only_behind_the_writer_ahead() {
    let mut shop = Shop::new();
    let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
    shop.sell(second, behind(first));
    shop.stage.pass_ms(100);
    assert_eq!(shop.fate(second), None);
    shop.sell(first, None);
    assert_eq!([first, second].map(|it| shop.fate(it)), [Some(Ok(Outcome::Committed)); 2]);
}

#[test]
fn a_writer_is_decided_only_behind_the_reader_ahead_and_outlives_its_abort() {
    let mut shop = Shop::new();
    let [reader, writer] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
    shop.sell(writer, Some(Taken { writers: vec![], readers: vec![reader.txn], ahead: 1 }));
    assert_eq!(shop.fate(writer), None);
    shop.stop(reader);
    assert_eq!(shop.fate(writer), Some(Ok(Outcome::Committed)));
}

#[test]
fn a_taker_aborts_with_the_writer_ahead_whether_that_ends_before_its_reply_or_after() {
    for is_before in [true, false] {
        let mut shop = Shop::new();
        let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
        is_before.then(|| shop.stop(first));
        shop.sell(second, behind(first));
        shop.stop(first);
        assert_eq!(shop.fate(second), Some(Err(Reason::Conflict)));
    }
}

#[test]
fn a_store_hears_at_once_that_a_plan_has_stopped_whose_last_call_it_has_answered() {
    let mut shop = Shop::new();
    let buyer = shop.arrive(Vote::Recoverable);
    shop.stage.lose(|from, _, _| from == 0);
    shop.sell(buyer, None);
    shop.stop(buyer);
    assert_eq!(hears!(shop.stage, shop.hot, Interrupt).txn, buyer.txn);
}

#[test]
fn a_taker_that_only_read_waits_for_the_force_of_the_write_that_it_saw() {
    let mut shop = Shop::new();
    let (writer, reader) = (shop.arrive(Vote::Recoverable), shop.arrive(Vote::ReadOnly));
    shop.stage.hang_disks(0..6);
    shop.sell(writer, None);
    shop.answer(reader, Answer::Reply("".into()), Vote::ReadOnly, behind(writer));
    shop.stage.pass_ms(20);
    assert_eq!(shop.fate(reader), None);
    shop.stage.resume_disks();
    assert_eq!(shop.fate(reader), Some(Ok(Outcome::Committed)));
}

#[test]
fn an_owner_hears_a_takers_veto_only_if_the_write_that_it_rests_on_commits() {
    let veto = Answer::Aborted(Abort::new(Reason::Vetoed, "sold out"));
    for answer in [veto, Answer::Rejected("sold out".into())] {
        for (commits, reason) in [(true, Reason::Vetoed), (false, Reason::Conflict)] {
            let mut shop = Shop::new();
            let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
            shop.answer(second, answer.clone(), Vote::ReadOnly, behind(first));
            shop.stage.pass_ms(100);
            assert_eq!(shop.fate(second), None);
            if commits {
                shop.sell(first, None)
            } else {
                shop.stop(first)
            }
            assert_eq!(shop.fate(second), Some(Err(reason)));
        }
    }
}

#[test]
fn a_last_calls_handler_calls_others_only_once_its_store_has_settled() {
    for is_misled in [false, true] {
        let mut shop = Shop::new();
        let Buyer { txn, call, .. } = shop.arrive(Vote::Recoverable);
        shop.stage.send_call(shop.hot, Some(call), txn, shop.cold);
        assert_eq!(shop.stage.next(shop.cold), None);
        assert_eq!(hears!(shop.stage, shop.hot, KeepLocks).txn, txn);
        shop.stage.ask(shop.hot, LocksKept { txn, is_misled });
        assert_eq!(matches!(shop.stage.next(shop.cold), Some(Notice::Invoke(_))), !is_misled);
    }
}

#[test]
fn a_store_that_dies_starts_again_only_when_all_who_passed_its_locks_on_have_ended() {
    let mut shop = Shop::new();
    let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
    shop.stage.hang_disks(0..6);
    shop.sell(first, None);
    shop.sell(second, behind(first));
    shop.stage.kill(shop.hot);
    let hot = shop.stage.start(0, HOT, Style::TwoPhase);
    shop.stage.resume_disks();
    assert_eq!(shop.stage.attached(hot), Some(Vec::new()));
    assert_eq!(shop.fate(second), Some(Ok(Outcome::Committed)));
}

#[test]
fn no_abort_of_a_handler_reaches_its_owner_before_the_write_that_it_saw_has_committed() {
    use Reason::*;
    for reason in [Requested, Failure, Timeout, Overload, Conflict] {
        for commits in [true, false] {
            let mut shop = Shop::new();
            let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
            let abort = Abort::new(reason, "sold out");
            shop.answer(second, Answer::Aborted(abort), Vote::ReadOnly, behind(first));
            shop.stage.pass_ms(100);
            assert_eq!(shop.stage.next(second.owner), None);
            if commits {
                shop.sell(first, None)
            } else {
                shop.stop(first)
            }
            let abort = hears!(shop.stage, second.owner, Finished).abort.unwrap();
            assert_eq!(abort.detail == "sold out", commits);
            assert_eq!(abort.reason(), if commits { reason } else { Conflict });
        }
    }
}

#[test]
fn a_veto_behind_a_slow_plan_is_told_as_a_veto_or_as_a_conflict_and_in_time() {
    for (ms, reason) in [(2500, Reason::Vetoed), (4000, Reason::Conflict)] {
        let mut shop = Shop::new();
        let [first, second] = [(); 2].map(|()| shop.arrive(Vote::Recoverable));
        shop.answer(second, Answer::Rejected("sold out".into()), Vote::ReadOnly, behind(first));
        shop.stage.pass_ms(ms);
        if reason == Reason::Vetoed {
            shop.sell(first, None);
        }
        assert_eq!(shop.fate(second), Some(Err(reason)));
    }
}

#[test]
fn a_taker_waits_for_its_turn_for_less_than_five_seconds() {
    let mut shop = Shop::new();
    let [first, second, third] = [(); 3].map(|()| shop.arrive(Vote::Recoverable));
    shop.sell(second, behind(first));
    shop.sell(third, Some(Taken { writers: vec![], readers: vec![first.txn], ahead: 1 }));
    shop.stage.pass_ms(4000);
    assert_eq!(shop.fate(second), Some(Err(Reason::Conflict)));
    assert_eq!(shop.fate(third), Some(Err(Reason::Timeout)));
}

#[test]
fn a_plan_waits_only_briefly_for_its_owner_before_its_last_call_and_that_has_the_whole_timeout() {
    let mut shop = Shop::new();
    let buyer = shop.arrive(Vote::Recoverable);
    shop.stage.pass_ms(8000);
    shop.sell(buyer, None);
    assert_eq!(shop.fate(buyer), Some(Ok(Outcome::Committed)));
    assert!(shop.stage.ended(shop.cold));

    let (_, Invoke { txn, call, .. }) = shop.begin();
    shop.stage.offer(shop.cold, txn, Vote::Recoverable);
    shop.stage.reply(shop.cold, call);
    shop.stage.pass_ms(4000);
    assert!(!shop.stage.ended(shop.cold));
}
