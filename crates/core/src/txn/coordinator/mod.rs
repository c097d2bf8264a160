//! What only the root of a transaction does: it decides, and tells the [`owner`].
//!
//! ```text
//!   Collecting ── every vote ──► Deciding ── the force, or a reader's proof ──► Decided
//!       └──────── a failure ───► Aborting ── the force, and all returns ───────────┘
//! ```
//!
//! The root forces one record, which names the ballots that count and holds their redo. A transaction that only
//! read has nothing to force, so its end need only be proved. Either way no lock goes before that.
//!
//! The log names only the commits that take effect, and all of those are forced. So to whoever asks later, a reader
//! is the same as an abort, and no loss of power can change that answer. Only its owner can [tell](identity) them apart.
//!
//! A coordinator sends nothing to servers or to other hosts. It says what has been decided, and its branch acts on that.

mod aborting;
mod identity;
pub mod owner;
mod timing;

use amalgam_wire::{Outcome, TxnId, Vote, local::Begun, record::Decided};

use self::{aborting::Aborting, owner::Owner, timing::Timing};
pub(crate) use self::{
    aborting::{Guard, Release, Returns},
    identity::RECEIPTS_SINCE,
    timing::Awaited,
};
use super::{calls::ballots::Ballots, proofs::Proofs};
use crate::{SessionId, Time, context::TxnContext, replica::Ticket};

pub(crate) struct Coordinator {
    txn: TxnId,
    age: u64,
    state: State,
    owner: Owner,
    /// It is kept when the owner has had its answer, or has handed the transaction over.
    last_owner: Option<SessionId>,
    /// The [receipt](identity) of the owner's latest call.
    receipt: Option<u64>,
    pub timing: Timing,
}

#[derive(Debug)]
enum State {
    /// The owner is at work, or the votes are coming in. Any failure aborts it.
    Collecting,
    /// It has proposed to commit. From here on only the log decides.
    Deciding(Decision),
    Aborting(Aborting),
    Decided {
        /// The log has a record of the decision, which ends the root's own records too.
        is_logged: bool,
    },
}

/// What a root that has decided to commit waits for.
#[derive(Clone, Copy, Debug)]
enum Decision {
    /// The force of the record that says so.
    Logged(Ticket),
    /// It only read, but the host's news must be forced: whoever overwrites what it has read must get that news, even
    /// after a loss of power. Or the decisions must, whose writes it has read.
    Forced(Ticket),
    /// It only read, so a proof is enough.
    Proved(Ticket),
}

/// What the root's branch knows of the transaction, besides the ballots of other hosts.
#[derive(Clone, Copy)]
pub(crate) struct Work {
    /// The strongest vote of the root's own servers.
    pub own_vote: Vote,
    /// It ends with a checkpoint.
    pub has_heir: bool,
    /// Some server, here or elsewhere, may have done work for it.
    pub has_called: bool,
    /// It has seen [writes](crate::txn::early) whose decisions are in the log, and not yet forced.
    pub rests_on_decisions: bool,
}

impl Coordinator {
    pub fn new(now: Time, txn: TxnId, age: u64, owner: Owner) -> Self {
        Self {
            txn,
            age,
            state: State::Collecting,
            owner,
            last_owner: owner.session(),
            receipt: None,
            timing: Timing::new(now),
        }
    }

    pub fn owner(&self) -> Owner {
        self.owner
    }

    pub fn last_owner(&self) -> Option<SessionId> {
        self.last_owner
    }

    pub fn set_owner(&mut self, owner: Owner) {
        (self.owner, self.last_owner) = (owner, owner.session().or(self.last_owner));
    }

    pub fn is_collecting(&self) -> bool {
        matches!(self.state, State::Collecting)
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.state, State::Deciding(_))
    }

    pub fn is_aborting(&self) -> bool {
        matches!(self.state, State::Aborting(_))
    }

    pub fn awaits_logged_decision(&self) -> bool {
        matches!(self.state, State::Deciding(Decision::Logged(_)))
    }

    pub fn has_logged_decision(&self) -> bool {
        matches!(self.state, State::Decided { is_logged: true })
    }

    /// Proposes to commit, with every vote in hand. True if it has committed at once, and otherwise
    /// [`Self::poll_outcome`] will say.
    pub fn decide(
        &mut self,
        cx: &mut TxnContext,
        proofs: &mut Proofs,
        ballots: &mut Ballots,
        work: Work,
    ) -> bool {
        let txn = self.txn;
        assert!(self.is_collecting(), "{txn} decides when {:?}", self.state);
        // Volatile changes need a durable decision too, or a root that died while telling them would leave a
        // mix. So does a chained transaction, or a reader that asked would abort the next one. And the
        // host of a one-phase server may have to ask.
        let strongest = work.own_vote.max(ballots.strongest());
        let has_changed =
            strongest > if planted!("volatile-unlogged") { Vote::Volatile } else { Vote::ReadOnly };
        let takes_effect = has_changed
            || ballots.has_one_phase_server()
            || work.has_heir && !planted!("checkpoint-unlogged");
        if takes_effect || planted!("reader-is-logged") {
            let receipt = self.receipt.filter(|_| !planted!("receipt-unlogged"));
            cx.log.append(Decided { txn, parts: ballots.take_parts(txn), receipt });
        }
        let decision = if takes_effect {
            Decision::Logged(proofs.force(cx, txn))
        } else if work.rests_on_decisions || work.has_called && !cx.is_news_forced() {
            cx.log.append(self.readers_end(cx.now));
            Decision::Forced(proofs.force(cx, txn))
        } else {
            let ticket = proofs.prove_record(cx, self.readers_end(cx.now));
            proofs.await_proof(ticket, txn);
            Decision::Proved(ticket)
        };
        let is_done = match decision {
            Decision::Logged(_) | Decision::Forced(_) => planted!("ack-before-force"),
            Decision::Proved(_) => !cx.log.has_guardians() || planted!("reader-unconfirmed"),
        };
        self.state = if is_done { decision.done() } else { State::Deciding(decision) };
        is_done
    }

    /// What has become of its proposal to commit. The record may have reached the log only in a later term, where it
    /// is void, and then the transaction has aborted.
    pub fn poll_outcome(&mut self, cx: &TxnContext, proofs: &Proofs) -> Outcome {
        let State::Deciding(decision) = self.state else {
            unreachable!("{} has proposed nothing", self.txn)
        };
        let is_in_time = match decision {
            Decision::Logged(force) if force <= cx.log.forced() => {
                cx.log.outcome(self.txn) == Outcome::Committed
            }
            Decision::Forced(force) | Decision::Proved(force) if force <= cx.log.forced() => {
                cx.log.term() == self.txn.term
            }
            Decision::Proved(proof) if proofs.is_proved(proof) => true,
            _ => return Outcome::Undecided,
        };
        self.state = decision.done();
        if is_in_time { Outcome::Committed } else { Outcome::Aborted }
    }

    /// Tells the owner of the commit. After a checkpoint that begins the heir.
    pub fn report_commit(&mut self, cx: &mut TxnContext, heir: Option<TxnId>) {
        assert!(matches!(self.state, State::Decided { .. }), "{} is undecided", self.txn);
        cx.out.count("commits");
        let took = cx.now.since(Time(self.age));
        cx.out.commit_times.record(took);
        tracing::debug!(txn = %self.txn, took_us = took.as_micros() as u64, "committed");
        match heir {
            Some(txn) => {
                cx.out.count("heirs");
                self.owner.tell(cx, |tag| Begun { tag, txn, age: self.age, ..Begun::default() });
            }
            None => self.owner.tell_outcome(cx, Outcome::Committed, None),
        }
    }

    /// Tells the owner that there is no decision yet. False if it had no owner left to tell.
    pub fn report_delay(&mut self, cx: &mut TxnContext) -> bool {
        let has_owner = self.owner.session().is_some();
        if has_owner {
            tracing::warn!(txn = %self.txn, "its decision has not reached a majority");
            self.owner.tell_outcome(cx, Outcome::Undecided, None);
        }
        has_owner
    }
}

impl Decision {
    fn done(self) -> State {
        State::Decided { is_logged: matches!(self, Self::Logged(_)) }
    }
}
