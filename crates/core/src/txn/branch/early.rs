//! What plans and their [early locks](crate::txn::early) ask of a root.

use amalgam_wire::{Abort, local::Interrupt};

use super::{Branch, State, voting::VOTING_TIME};
use crate::{
    Time,
    context::TxnContext,
    servers::ServerId,
    txn::{
        causes::not_open,
        early::{Footing, Progress, misled},
        shared::Shared,
    },
};

impl Branch {
    /// No handler of the plan is at work. Whatever it now waits for gets no more time than votes do.
    pub fn shorten_deadline(&mut self, now: Time) {
        if now + VOTING_TIME < self.deadline {
            self.full_deadline.get_or_insert(self.deadline);
            self.deadline = now + VOTING_TIME;
        }
    }

    /// The plan has calls to make after all, and those may wait for locks.
    pub fn restore_deadline(&mut self) {
        self.deadline = self.full_deadline.take().unwrap_or(self.deadline);
    }

    /// Whether nothing but the replies of this store stands between it and its decision.
    pub fn lacks_only(&self, cx: &TxnContext, store: ServerId) -> bool {
        let members = self.participant.members();
        let has_votes = self.tree.unvoted().is_empty()
            && members.have_voted_but_for(store)
            && self.tree.ballots().last_calls().is_empty()
            && members.last_calls(cx.servers).is_empty();
        let is_idle = self.calls.is_empty() && self.withheld.is_empty();
        matches!(self.state, State::Working)
            && (has_votes && is_idle || planted!("last-call-is-not-last"))
    }

    pub fn progress(&self) -> Progress {
        match self.state {
            State::Working | State::Preparing => Progress::Open,
            State::Deciding => Progress::Decided,
            State::Committed | State::Ended(None) => Progress::Committed,
            State::Stopped(_) | State::Ended(Some(_)) => Progress::Stopped,
        }
    }

    /// Somebody ahead of it has been decided, or has ended.
    pub fn follow(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        if self.may_stop() && shared.early.footing(self.txn) == Footing::Lost {
            cx.out.count("takers_aborted");
            self.fail(cx, shared, misled());
        } else if matches!(self.state, State::Working) && shared.early.awaits_turn(self.txn) {
            self.collect_votes(cx, shared);
        } else {
            self.advance_abort(cx, shared);
        }
    }

    /// It is about to stop. Its store may have passed its writes on, even if that has no call of it left.
    pub(super) fn withdraw_writes(&self, cx: &mut TxnContext, shared: &Shared) {
        if let Some(store) = shared.early.store_of(self.txn)
            && !planted!("passed-write-stays")
        {
            cx.servers.notify(store, Interrupt { txn: self.txn }, cx.out);
        }
    }

    /// Whether it has seen a write that is yet to commit. A handler chooses an abort's reason and its words, so any
    /// abort may tell of that write. It stands only if the write commits, and is otherwise replaced.
    pub(super) fn must_withhold_abort(&mut self, cx: &TxnContext, shared: &Shared) -> bool {
        let State::Stopped(stop) = &mut self.state else { return false };
        match shared.early.footing(self.txn) {
            _ if planted!("early-veto-is-told") => {}
            Footing::Firm => {}
            Footing::Undecided if not_open(cx).is_some() => {
                let detail = "its birth host could not commit the plans ahead of it";
                stop.settle(Abort::lost(cx.config.host, detail));
            }
            Footing::Undecided if cx.now < self.deadline.min(stop.since() + VOTING_TIME) => {
                return true;
            }
            Footing::Undecided | Footing::Lost => stop.settle(misled()),
        }
        false
    }
}
