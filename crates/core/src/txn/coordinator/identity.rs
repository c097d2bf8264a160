//! What lets an owner ask later what became of its transaction, although its machine may be rolled back.
//!
//! **The id.** A machine that is rolled back gives the same ids out again. But only one history can have an entry
//! proved that follows the snapshot. So an owner learns its id only once a later entry of its root is proved. Every
//! reply waits for such a proof anyway, and the SDKs hide the id until the first. For any other owner, `Begun` waits.
//!
//! **The receipt.** A snapshot from the middle of a transaction leaves one id to two histories, which may ask to
//! commit different calls. So each of an owner's calls draws one more number from the sequence of ids, and its reply
//! shows that number. The decision marks the latest one as committed, beside the id. An owner whose id has committed
//! but whose receipt has not knows that the commit is the other history's.
//!
//! **A reader** marks its receipt alone. Its id has had no effect, but an owner that is rolled back and asks to commit
//! again finds that it has committed.

use amalgam_wire::{
    TxnId,
    local::Begun,
    record::{Decided, Pledge, Record},
};

use super::{Coordinator, owner::Owner};
use crate::{Time, context::TxnContext, txn::proofs::digest_of};

/// The protocol from which all replicas understand a decision's receipt.
pub(crate) const RECEIPTS_SINCE: u32 = 12;

impl Coordinator {
    /// The id is proved, so the request to begin can be answered.
    pub fn show_id(&mut self, cx: &mut TxnContext) {
        if let Owner::Beginning { session, tag } = self.owner {
            self.set_owner(Owner::Working(session));
            cx.notify(session, self.begun(tag));
        }
    }

    /// What its owner is told as it begins it, or takes it over.
    pub fn begun(&self, tag: u64) -> Begun {
        Begun { tag, txn: self.txn, age: self.age, receipt: self.receipt, ..Begun::default() }
    }

    /// The owner is about to make a call. The number must be drawn before that call's proof, so that no other
    /// history can commit with it.
    pub fn set_receipt(&mut self, receipt: u64) {
        self.receipt = Some(receipt);
    }

    /// The record whose proof ends a transaction that only read.
    pub(super) fn readers_end(&self, now: Time) -> Record {
        match self.receipt.filter(|_| !planted!("reader-is-unmarked")) {
            Some(sequence) => {
                Decided { txn: TxnId { sequence, ..self.txn }, ..Decided::default() }.into()
            }
            None => Pledge { checksum: digest_of("end", (self.txn, now.0)) }.into(),
        }
    }

    pub fn receipt(&self) -> Option<u64> {
        self.receipt
    }
}
