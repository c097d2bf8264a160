//! What an owner may say of its transaction's id, and of a commit under that id.
//!
//! A machine that is rolled back gives the same ids out again. So an owner shows its id only once an answer has proved
//! it, which only one history of the machine can get. A snapshot from the middle of a transaction leaves the id to
//! both histories. So each answer also brings a *receipt*, and a commit is the owner's only if it has the latest.

use std::collections::BTreeMap;

use amalgam_wire::{Abort, Answer, NEVER_ISSUED, Reason, TxnId, local::Notice};

/// So many commits without an answer are remembered.
const RECEIPTS_MAX: usize = 1 << 16;

/// What the answers to one owner's calls have shown.
#[derive(Clone, Default)]
pub(crate) struct Identity {
    pub is_proved: bool,
    pub receipt: Option<u64>,
    /// The first that a call has met.
    pub abort: Option<Abort>,
}

impl Identity {
    pub fn note_answer(&mut self, answer: &Notice) {
        let Notice::Returned(returned) = answer else { return };
        self.receipt = self.receipt.max(returned.receipt);
        match &returned.result.answer {
            Some(Answer::Reply(_)) => self.is_proved = true,
            Some(Answer::Aborted(abort)) => _ = self.abort.get_or_insert_with(|| abort.clone()),
            Some(Answer::Rejected(_)) | None => {}
        }
    }

    /// Why a request to commit that got no answer cannot have had an effect, if that is so. Any commit under
    /// the id is then another history's.
    pub fn sure_abort(&self) -> Option<Abort> {
        let idle = || Abort::new(Reason::Failure, "its host failed before it had done anything");
        self.abort.clone().or_else(|| (!self.is_proved).then(idle))
    }
}

/// What stands in for an id that is not proved.
pub(crate) fn stand_in(txn: TxnId) -> TxnId {
    TxnId { sequence: NEVER_ISSUED, ..txn }
}

/// Ends a transaction whose owner has been given the stand-in, and may have saved it.
pub(crate) fn asked_too_soon() -> Abort {
    let why = "its owner called `id()` before any call had returned: use `proved_id().await`";
    Abort::new(Reason::Vetoed, why)
}

/// The receipts of the transactions whose requests to commit got no answer.
#[derive(Default)]
pub(super) struct Receipts(BTreeMap<TxnId, u64>);

impl Receipts {
    pub fn keep(&mut self, txn: TxnId, receipt: u64) {
        if self.0.len() >= RECEIPTS_MAX {
            self.0.pop_first();
        }
        self.0.insert(txn, receipt);
    }

    /// The receipt as an id, under which the daemon answers for it.
    pub fn of(&self, txn: TxnId) -> Option<TxnId> {
        self.0.get(&txn).map(|&sequence| TxnId { sequence, ..txn })
    }
}
