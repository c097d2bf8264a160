//! One try of one plan, from its begin to its owner's last answer.

use std::mem::take;

use amalgam_wire::{
    Abort, Answer, Outcome, PLAN_BYTES_MAX, Reason, TxnId,
    flows::Label,
    local::{
        Begun, Call, Cancel, Commit, Finished, Notice, Plan, PlanReport, PlannedCall, Refused,
        Request,
    },
};
use bytes::Bytes;

use super::{
    Step, Steps,
    key::{Key, KeyError},
    last::Last,
};
use crate::{Outbox, Recipient, SessionId, context::Context};

/// Which of its requests an answer is for.
#[derive(Clone, Copy)]
pub(super) enum Tag {
    Call(u8),
    Begin,
    Id,
    Find,
    Keep,
    Commit,
}

impl Tag {
    const BITS: u32 = 9;

    fn encode(self, number: u64) -> u64 {
        number << Self::BITS
            | match self {
                Self::Call(place) => place.into(),
                Self::Begin => 256,
                Self::Id => 257,
                Self::Find => 258,
                Self::Keep => 259,
                Self::Commit => 260,
            }
    }

    /// With the number of its run.
    pub fn decode(tag: u64) -> (u64, Self) {
        let kind = match tag % (1 << Self::BITS) {
            256 => Self::Begin,
            257 => Self::Id,
            258 => Self::Find,
            259 => Self::Keep,
            260 => Self::Commit,
            place => Self::Call(place as u8),
        };
        (tag >> Self::BITS, kind)
    }
}

pub(super) struct Run {
    number: u64,
    owner: SessionId,
    begin_tag: u64,
    exchange: Exchange,
    stage: Stage,
    /// As the manager has answered the planner.
    begun: Begun,
    /// Each gives up its payload as it is made.
    calls: Vec<PlannedCall>,
    is_one_by_one: bool,
    last: Option<Last>,
    key: Option<Key>,
    /// Its calls that have yet to be answered, those to the store of its key included.
    outstanding: usize,
    replies: Vec<Bytes>,
    reply_bytes: usize,
    is_key_rejected: bool,
}

/// How far its owner has come.
#[derive(Clone, Copy, PartialEq)]
enum Exchange {
    AwaitsId,
    HasId,
    /// It has asked to commit, by the request with this tag.
    AwaitsOutcome(u64),
    Over,
}

/// What it does next, once no call is outstanding.
enum Stage {
    Find,
    /// The calls from this place on.
    Call(usize),
    /// The calls to a hot store, once its owner has asked to commit.
    Last,
    Keep,
    /// It has every reply, and commits when its owner has asked.
    Commit,
    /// It has asked for an abort. The manager may yet give another cause, if this one rests on stale values.
    Failing,
    Aborted(Box<Abort>),
    /// It has asked to commit, and only passes the answer on.
    Ending,
}

impl Run {
    pub fn new(
        cx: &Context,
        number: u64,
        (owner, tag): (SessionId, u64),
        plan: Plan,
        has_raced: bool,
    ) -> Self {
        let Plan { calls, key } = plan;
        Self {
            number,
            owner,
            begin_tag: tag,
            exchange: Exchange::AwaitsId,
            stage: Stage::Find,
            begun: Begun::default(),
            is_one_by_one: has_raced,
            last: Last::choose(cx, &calls).filter(|_| !has_raced),
            key: key.map(|key| Key::new(key, &calls)),
            outstanding: 0,
            replies: vec![Bytes::new(); calls.len()],
            reply_bytes: 0,
            is_key_rejected: false,
            calls,
        }
    }

    pub fn owner(&self) -> SessionId {
        self.owner
    }

    pub fn begin_tag(&self) -> u64 {
        self.begin_tag
    }

    pub fn txn(&self) -> TxnId {
        self.begun.txn
    }

    pub fn tag(&self, tag: Tag) -> u64 {
        tag.encode(self.number)
    }

    /// Whether this session may commit it or cancel it now.
    pub fn awaits_word_of(&self, session: SessionId) -> bool {
        session == self.owner && self.exchange == Exchange::HasId
    }

    /// Whether this session has asked it to commit, and has had no answer.
    pub fn owes_outcome_to(&self, session: SessionId) -> bool {
        session == self.owner && matches!(self.exchange, Exchange::AwaitsOutcome(_))
    }

    pub fn is_over(&self) -> bool {
        self.exchange == Exchange::Over
    }

    pub fn handle_commit(&mut self, tag: u64, out: &mut Outbox, steps: &mut Steps) {
        self.exchange = Exchange::AwaitsOutcome(tag);
        self.advance(out, steps);
    }

    pub fn cancel(&mut self, steps: &mut Steps) {
        self.end_by(Cancel { txn: self.txn() }, steps);
        self.exchange = Exchange::Over;
    }

    /// Its owner has asked to commit, and has then stopped waiting. It aborts unless it is decided, and that request
    /// gets its answer either way. Its deadline alone would not do: this host counts it from when it read the begin.
    pub fn abandon(&mut self, steps: &mut Steps) {
        let abort = Abort::new(Reason::Requested, "its owner stopped waiting for it");
        match self.stage {
            Stage::Ending => self.push(Step::Fail(self.txn(), abort), steps),
            _ => self.fail(abort, steps),
        }
    }

    pub fn handle_notice(&mut self, tag: Tag, notice: Notice, out: &mut Outbox, steps: &mut Steps) {
        match (tag, notice) {
            (_, Notice::Begun(begun)) => {
                self.begun = begun;
                if planted!("plan-id-unproved") {
                    self.handle_answer(Tag::Id, Answer::Reply(Bytes::new()), out, steps);
                } else {
                    self.push(Step::ProveId { tag: self.tag(Tag::Id), txn: begun.txn }, steps);
                }
            }
            (_, Notice::Finished(finished)) => return self.finish(finished, out),
            (_, Notice::Returned(returned)) => {
                let answer = (returned.result.answer)
                    .unwrap_or_else(|| Answer::Rejected("a server's answer was empty".into()));
                self.handle_answer(tag, answer, out, steps);
            }
            // Its call names a host or a service that does not exist.
            (Tag::Call(_) | Tag::Find | Tag::Keep, Notice::Refused(Refused { why, .. })) => {
                self.handle_answer(tag, Answer::Rejected(why), out, steps);
            }
            (Tag::Commit, Notice::Refused(Refused { why, .. })) => {
                self.stage = Stage::Aborted(Abort::new(Reason::Failure, why).into());
            }
            (_, other) => unreachable!("the planner of {} was told {other:?}", self.txn()),
        }
        self.advance(out, steps);
    }

    fn handle_answer(&mut self, tag: Tag, answer: Answer, out: &mut Outbox, steps: &mut Steps) {
        if let Tag::Id = tag {
            let is_plan_proved = Some(matches!(answer, Answer::Reply(_)));
            out.notify(self.owner, Begun { tag: self.begin_tag, is_plan_proved, ..self.begun });
            self.exchange = Exchange::HasId;
            if matches!(self.stage, Stage::Last | Stage::Commit) {
                self.shorten_deadline(steps);
            }
        } else {
            self.outstanding -= 1;
        }
        match (tag, answer) {
            _ if matches!(self.stage, Stage::Aborted(_)) => {}
            // This abort may be unforced, on a machine that was rolled back from a history in which the plan has
            // committed. A remote owner outlives that, so only the manager may answer its Commit.
            (_, Answer::Aborted(abort))
                if self.owner.is_remote() && !planted!("remote-plan-abort-unforced") =>
            {
                self.fail(abort, steps);
            }
            (_, Answer::Aborted(abort)) => self.stage = Stage::Aborted(abort.into()),
            _ if matches!(self.stage, Stage::Failing) => {}
            (Tag::Call(place), Answer::Reply(reply)) => {
                self.reply_bytes += reply.len();
                self.replies[usize::from(place)] = reply;
                if self.reply_bytes > PLAN_BYTES_MAX {
                    let why = format!(
                        "a plan's replies have at most {PLAN_BYTES_MAX} bytes in all: use `transact` for more"
                    );
                    self.veto(why, None, steps);
                }
            }
            (Tag::Call(_), Answer::Rejected(_)) if planted!("plan-commits-a-rejection") => {}
            (Tag::Call(place), Answer::Rejected(why)) => self.veto(why, Some(place), steps),
            (Tag::Find | Tag::Keep, answer) => {
                let key = self.key.as_mut().expect("only a plan with a key asks its store");
                match key.take_answer(answer, self.calls.len()) {
                    Ok(None) => {}
                    Ok(Some(saved)) => {
                        out.count("plans_repeated");
                        self.reply_bytes = saved.iter().map(Bytes::len).sum();
                        (self.replies, self.stage) = (saved, Stage::Commit);
                        self.shorten_deadline(steps);
                    }
                    Err(KeyError::Rejected(why)) => {
                        self.is_key_rejected = true;
                        self.veto(why, None, steps);
                    }
                    Err(KeyError::NoStore(why)) => self.veto(why, None, steps),
                }
            }
            (Tag::Begin | Tag::Id | Tag::Commit, _) => {}
        }
    }

    /// Goes as far as the answers and its owner allow.
    fn advance(&mut self, out: &mut Outbox, steps: &mut Steps) {
        while self.outstanding == 0 && self.make_calls(steps) {}
        let Exchange::AwaitsOutcome(tag) = self.exchange else { return };
        match &self.stage {
            // Like any owner whose call has aborted, it never asks to commit. That would take a second force.
            Stage::Aborted(abort) => {
                let (outcome, abort) = (Outcome::Aborted.into(), Some(Abort::clone(abort)));
                self.finish(Finished { tag, outcome, abort }, out);
                self.cancel(steps);
            }
            Stage::Commit | Stage::Failing if self.outstanding == 0 => {
                if let Stage::Commit = self.stage {
                    self.report_replies(out, steps);
                }
                self.stage = Stage::Ending;
                self.end_by(Commit { tag: self.tag(Tag::Commit), txn: self.txn() }, steps);
            }
            _ => {}
        }
    }

    /// Enters the next stage. False if no calls are left to make.
    fn make_calls(&mut self, steps: &mut Steps) -> bool {
        self.stage = match self.stage {
            Stage::Find => {
                if let Some(call) = self.key.as_ref().map(Key::find) {
                    self.call_key_store(Tag::Find, call, steps);
                }
                Stage::Call(0)
            }
            Stage::Call(from) if from < self.calls.len() => {
                let until = if self.is_one_by_one { from + 1 } else { self.calls.len() };
                for place in from..until {
                    if self.last.as_ref().is_none_or(|it| it.places.binary_search(&place).is_err())
                    {
                        let call = self.take_call(place);
                        self.push(Step::Call(call), steps);
                    }
                }
                Stage::Call(until)
            }
            Stage::Call(_) => {
                self.shorten_deadline(steps);
                if self.last.is_some() { Stage::Last } else { Stage::Keep }
            }
            // All who come after it at the hot lock would wait for its owner.
            Stage::Last if !matches!(self.exchange, Exchange::AwaitsOutcome(_)) => return false,
            Stage::Last => {
                let Last { store, places } = self.last.take().expect("it has kept some calls");
                let calls = places.into_iter().map(|place| self.take_call(place)).collect();
                self.push(Step::LastCalls(store, calls), steps);
                Stage::Call(self.calls.len())
            }
            Stage::Keep => match self.key.as_ref().map(|key| key.keep(&self.replies)) {
                Some(Err(why)) => {
                    self.is_key_rejected = true;
                    self.veto(why, None, steps);
                    return false;
                }
                Some(Ok(call)) => {
                    self.call_key_store(Tag::Keep, call, steps);
                    Stage::Commit
                }
                None => Stage::Commit,
            },
            Stage::Commit | Stage::Failing | Stage::Aborted(_) | Stage::Ending => return false,
        };
        true
    }

    /// Until its id is proved it waits for its own replicas, and nobody else is late.
    fn shorten_deadline(&self, steps: &mut Steps) {
        if self.exchange != Exchange::AwaitsId {
            self.push(Step::ShortenDeadline(self.txn()), steps);
        }
    }

    fn take_call(&mut self, place: usize) -> Call {
        let (call, place) = (take(&mut self.calls[place]), place as u8);
        self.expect(
            Tag::Call(place),
            call,
            vec![Label::of_plan(place, self.is_one_by_one).encode()],
        )
    }

    fn call_key_store(&mut self, tag: Tag, call: PlannedCall, steps: &mut Steps) {
        let call = self.expect(tag, call, Vec::new());
        self.push(Step::Call(call), steps);
    }

    /// Counts a call as outstanding, and gives the request for it.
    fn expect(&mut self, tag: Tag, call: PlannedCall, tasks: Vec<u64>) -> Call {
        let (PlannedCall { host, service, payload }, txn) = (call, self.txn());
        self.outstanding += 1;
        Call { tag: self.tag(tag), txn, host, service, payload, within: None, tasks }
    }

    /// They leave before the decision does, so that the owner has them even if this daemon dies before the outcome.
    fn report_replies(&mut self, out: &mut Outbox, steps: &mut Steps) {
        let recipient = Recipient::Session(self.owner);
        if !out.reserve(recipient, self.reply_bytes) {
            out.count("pushed_back");
            return self.fail(recipient.overload(self.txn().birth), steps);
        }
        let (txn, replies) = (self.txn(), take(&mut self.replies));
        // A full store may refuse only at the commit, and no report follows this one.
        let has_expired = self.key.take().map(|key| key.has_expired());
        out.notify(self.owner, PlanReport { txn, replies, has_expired, is_key_rejected: None });
    }

    fn veto(&mut self, why: String, place: Option<u8>, steps: &mut Steps) {
        self.fail(
            Abort { plan_call: place.map(Into::into), ..Abort::new(Reason::Vetoed, why) },
            steps,
        );
    }

    fn fail(&mut self, abort: Abort, steps: &mut Steps) {
        self.stage = Stage::Failing;
        self.push(Step::Fail(self.txn(), abort), steps);
    }

    /// Gives the owner its last answer, to its request to commit or else to begin.
    fn finish(&mut self, finished: Finished, out: &mut Outbox) {
        let tag = match std::mem::replace(&mut self.exchange, Exchange::Over) {
            Exchange::AwaitsOutcome(tag) => {
                // It still has its key only if it has reported no replies.
                if let Some(key) = &self.key {
                    let report = PlanReport {
                        txn: self.txn(),
                        replies: Vec::new(),
                        is_key_rejected: Some(self.is_key_rejected),
                        has_expired: Some(key.has_expired()),
                    };
                    out.notify(self.owner, report);
                }
                tag
            }
            _ => self.begin_tag,
        };
        out.notify(self.owner, Finished { tag, ..finished });
    }

    fn end_by(&self, request: impl Into<Request>, steps: &mut Steps) {
        self.push(Step::End(Box::new(request.into())), steps);
    }

    fn push(&self, step: Step, steps: &mut Steps) {
        steps.push_back((self.owner.planner(), step));
    }
}
