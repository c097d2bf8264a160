//! The bounds of one session's entries in a collection that is ordered by session, so that its end costs no look at the others.

use std::ops::RangeInclusive;

use amalgam_wire::{HostId, TxnId};

use crate::SessionId;

pub const FIRST_TXN: TxnId = TxnId { birth: 0, term: 0, sequence: 0 };
pub const LAST_TXN: TxnId = TxnId { birth: HostId::MAX, term: u64::MAX, sequence: u64::MAX };

pub fn txns_of(session: SessionId) -> RangeInclusive<(SessionId, TxnId)> {
    (session, FIRST_TXN)..=(session, LAST_TXN)
}

/// For tags and other numbers.
pub fn numbers_of(session: SessionId) -> RangeInclusive<(SessionId, u64)> {
    (session, 0)..=(session, u64::MAX)
}
