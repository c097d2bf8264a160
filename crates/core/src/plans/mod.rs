//! Plans: transactions whose owners hand over all their calls as they begin.
//!
//! ```text
//!   owner                    planner                          transaction manager
//!     ── Begin, with a plan ──►  ── Begin, and every Call ──►
//!     ◄── Begun ───────────────  ◄── the id is proved ───────
//!     ── Commit ──────────────►  ◄── every Returned ─────────
//!     ◄── PlanReport ──────────  ── Commit ─────────────────►
//!     ◄── Finished ────────────  ◄── Finished ───────────────
//! ```
//!
//! Each connection has a [planner](SessionId::planner), which is an owner within the host. To the transaction manager
//! it is like any other, so a plan adds no rule to the commit. Each plan is one [`run`].
//!
//! **Why the owner still sends Commit.** An owner that gets no outcome must be able to ask for it, and so needs a proved
//! id before the decision can be appended. Its Commit shows that it has one. That exchange takes place while the calls
//! are under way, so no lock usually waits for it.
//!
//! **Why a plan has no receipt.** Its calls were fixed before its id was drawn. So all histories that have this id
//! proved have these very calls, and whichever of them commits has committed this plan.

mod key;
mod last;
mod run;
mod runs;

use std::{borrow::Cow, collections::VecDeque};

use amalgam_wire::{
    Abort, Answer, TxnId,
    local::{Begin, Call, Cancel, Commit, Notice, Quit, Request},
};
use rustc_hash::{FxHashMap, FxHashSet};

use self::{
    run::{Run, Tag},
    runs::Runs,
};
use crate::{Outbox, SessionId, context::Context, servers::ServerId, txn::Manager};

/// What a planner asks of its host.
pub(crate) enum Step {
    /// Answered like a call.
    ProveId {
        tag: u64,
        txn: TxnId,
    },
    Call(Call),
    /// The calls that it has kept for the end, which all go to this store.
    LastCalls(ServerId, Vec<Call>),
    /// Its calls so far have all replied, and it keeps their locks while it waits for something else.
    ShortenDeadline(TxnId),
    Fail(TxnId, Abort),
    /// A Commit or a Cancel.
    End(Box<Request>),
    /// Its connection has closed.
    Leave,
}

type Steps = VecDeque<(SessionId, Step)>;

#[derive(Default)]
pub(crate) struct Plans {
    runs: Runs,
    numbers: FxHashMap<TxnId, u64>,
    last_number: u64,
    /// The connections that have ever sent one.
    owners: FxHashSet<SessionId>,
    steps: Steps,
}

impl Plans {
    /// Who is to begin what, for a request whose turn has come. For a plan, that is the planner.
    pub fn take_begin<'a>(
        &mut self,
        cx: &Context,
        owner: SessionId,
        begin: &'a Begin,
    ) -> (SessionId, Cow<'a, Begin>) {
        if begin.plan.is_none() {
            return (owner, Cow::Borrowed(begin));
        }
        let mut begin = begin.clone();
        let plan = *begin.plan.take().expect("it was just seen");
        self.last_number += 1;
        let run = Run::new(cx, self.last_number, (owner, begin.tag), plan, begin.has_raced());
        begin.tag = run.tag(Tag::Begin);
        self.runs.insert(self.last_number, run);
        self.owners.insert(owner);
        (owner.planner(), Cow::Owned(begin))
    }

    /// Takes an owner's request to end its plan, and is then true. A handler's abort gets the place of its call.
    pub fn take_request(
        &mut self,
        out: &mut Outbox,
        txns: &Manager,
        session: SessionId,
        request: &mut Request,
    ) -> bool {
        let (txn, commit) = match request {
            Request::Commit(Commit { tag, txn }) => (*txn, Some(*tag)),
            Request::Cancel(Cancel { txn }) => (*txn, None),
            Request::Reply(reply) => {
                if let Some(Answer::Aborted(abort)) = &mut reply.result.answer {
                    abort.plan_call = txns.place_in_plan(reply.call);
                }
                return false;
            }
            Request::Quit(Quit { abort, .. }) => {
                abort.plan_call = None;
                return false;
            }
            _ => return false,
        };
        let Some(&number) = self.numbers.get(&txn) else { return false };
        let run = self.runs.get_mut(number).expect("only a run has a number");
        match commit {
            Some(tag) if run.awaits_word_of(session) => {
                run.handle_commit(tag, out, &mut self.steps)
            }
            None if run.awaits_word_of(session) => run.cancel(&mut self.steps),
            None if run.owes_outcome_to(session) => run.abandon(&mut self.steps),
            _ => return false,
        }
        self.retire_if_over(number);
        true
    }

    /// The transaction manager answers a planner. A run that is over may still get the answers to its calls.
    pub fn handle_notice(&mut self, out: &mut Outbox, notice: Notice) {
        let (number, tag) = Tag::decode(notice.tag().expect("an owner gets only answers"));
        let Some(run) = self.runs.get_mut(number) else { return };
        if let Notice::Begun(begun) = &notice {
            out.count("plans");
            self.numbers.insert(begun.txn, number);
        }
        run.handle_notice(tag, notice, out, &mut self.steps);
        self.retire_if_over(number);
    }

    /// Its plans abort, unless their planner has asked to commit.
    pub fn handle_disconnected(&mut self, session: SessionId) {
        if self.owners.remove(&session) {
            self.runs.remove_of(session).for_each(|run| _ = self.numbers.remove(&run.txn()));
            self.steps.push_back((session.planner(), Step::Leave));
        }
    }

    pub fn poll_step(&mut self) -> Option<(SessionId, Step)> {
        self.steps.pop_front()
    }

    /// Each with its owner, and the tag of that one's request to begin.
    pub fn running(&self) -> impl Iterator<Item = (SessionId, u64, TxnId)> {
        self.runs.iter().map(|run| (run.owner(), run.begin_tag(), run.txn()))
    }

    /// How often a plan has been looked at.
    pub fn visits(&self) -> u64 {
        self.runs.visits()
    }

    fn retire_if_over(&mut self, number: u64) {
        if self.runs.get_mut(number).is_some_and(|run| run.is_over()) {
            let run = self.runs.remove(number).expect("it was just seen");
            self.numbers.remove(&run.txn());
        }
    }
}
