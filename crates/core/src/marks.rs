//! Bits that ride on calls and returns, for the rule on contention.

use amalgam_wire::TxnId;

#[derive(Default)]
pub(crate) struct Marks;

impl Marks {
    pub fn of(&self, _txn: TxnId) -> Option<u32> {
        None
    }

    pub fn is_urgent(&self, _txn: TxnId) -> bool {
        false
    }
}
