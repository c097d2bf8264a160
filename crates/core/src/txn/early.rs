//! Getting ready to vote before being asked.
//!
//! When a subordinate has answered its calls and all its servers have offered their votes, it forces
//! their records while the answer is on its way. It promises nothing yet, and may still abort. But
//! when the question comes it can usually vote at once.

use amalgam_wire::{
    Abort, CallResult, Style, TxnId, Vote,
    peer::{Joined, Return},
};

use super::{
    Manager,
    branch::{Branch, Caller, Member, Phase, Records},
    reply::bare_return,
};
use crate::context::Context;

/// A branch that is called again and again would pay for a force each time.
const EARLY_FORCES_MAX: u8 = 3;

impl Manager {
    /// Answers a call that leaves the transaction running. If the answer goes to another host, this
    /// one starts its force behind it.
    pub(super) fn answer(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        caller: Caller,
        result: CallResult,
    ) {
        let Some(branch) = self.branches.get_mut(&txn) else { return };
        if let Some(abort) = &branch.doomed {
            return caller.abort(cx, Abort::clone(abort));
        }
        if let Err(abort) = caller.reserve(cx, &result) {
            return self.fail_call(cx, txn, caller, abort);
        }
        let (host, call) = match caller {
            Caller::Peer { host, call } => (host, call),
            Caller::Session { .. } => return branch.answer_locally(cx, caller, result),
            Caller::Token(stamp) => return self.close_token_if_done(cx, txn, stamp),
        };
        let is_ready = branch.has_all_offers();
        let forces = is_ready
            && branch.records == Records::Unprepared
            && branch.early_forces < EARLY_FORCES_MAX;
        // A force that comes after the question is proof enough that this copy is the current one.
        let needs_witness = is_ready
            && (forces || branch.records != Records::Unprepared)
            && branch.members.iter().any(Member::needs_proof);
        let joined = (branch.superior() == Some(host)).then(|| Joined {
            branch: branch.stamp,
            waits: Some(std::mem::take(&mut branch.waits)).filter(|&waits| waits > 0),
            incarnation: needs_witness.then(|| cx.replicas.incarnation()),
            epoch: cx.replicas.steady_epoch().filter(|&epoch| needs_witness && epoch > 0),
        });
        let vouchers = if branch.late { Vec::new() } else { branch.view.vouchers.clone() };
        let era = self.eras.present();
        cx.send(host, Return { joined, era, vouchers, ..bare_return(cx, call, result) });
        if forces {
            branch.early_forces += 1;
            cx.out.count("early_forces");
            self.prove(cx, txn);
        }
    }
}

impl Branch {
    fn has_all_offers(&self) -> bool {
        let has_offered =
            |member: &Member| member.style != Style::TwoPhase || member.offer.is_some();
        !self.is_root()
            && self.phase == Phase::Working
            && self.calls.is_empty()
            && self.members.iter().all(has_offered)
    }
}

impl Member {
    /// Whether its vote would be worthless from an old copy of the host. It is not, if a successor
    /// must find its records and take all its locks again.
    pub(super) fn needs_proof(&self) -> bool {
        let is_logged =
            self.wrote && self.offer == Some(Vote::Recoverable) && self.locks_are_logged;
        self.style == Style::TwoPhase && !is_logged
    }
}
