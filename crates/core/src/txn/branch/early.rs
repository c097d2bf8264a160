//! What [early locks](crate::txn::early) ask of a root.

use std::time::Duration;

use amalgam_wire::{Abort, Reason, local::Interrupt};

use super::{Branch, State};
use crate::{
    context::TxnContext,
    servers::ServerId,
    txn::{
        causes::not_open,
        early::{Footing, Progress, misled},
        shared::Shared,
    },
};

/// Those ahead of a veto are about to be decided, so they take this long only if the log is in trouble.
const VETO_PATIENCE: Duration = Duration::from_secs(1);

impl Branch {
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

    /// Whether it has been vetoed for what it has seen of a write that is yet to commit. If that write is lost,
    /// so is the veto.
    pub(super) fn has_unsettled_veto(&mut self, cx: &TxnContext, shared: &Shared) -> bool {
        let State::Stopped(stop) = &mut self.state else { return false };
        if stop.abort().reason() != Reason::Vetoed || planted!("early-veto-is-told") {
            return false;
        }
        let has_time = cx.now.since(stop.since()) < VETO_PATIENCE && not_open(cx).is_none();
        match shared.early.footing(self.txn) {
            Footing::Firm => {}
            Footing::Undecided if has_time => return true,
            Footing::Undecided => {
                let detail = "its birth host could not commit the plans ahead of its veto";
                stop.settle(Abort::lost(cx.config.host, detail));
            }
            Footing::Lost => stop.settle(misled()),
        }
        false
    }
}
