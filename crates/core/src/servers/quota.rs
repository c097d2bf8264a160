//! How a server's part of the log is shared between redo and the checkpoint that frees it.
//!
//! A checkpoint is a second copy of the live data, which is never more than the records so far. So
//! redo may fill just under half of the quota, and the rest is always there for the checkpoint. It may
//! fill more if the server says that less is live. A transaction whose redo does not fit is aborted, and
//! the server goes on.

/// Such a record may be a delete, so it finds room when larger ones no longer do.
const SMALL_BYTES: u64 = 4 << 10;

/// The most that each server may keep.
#[derive(Clone, Copy)]
pub(super) struct Quota(pub u64);

impl Default for Quota {
    fn default() -> Self {
        Self(u64::MAX)
    }
}

impl Quota {
    /// Of the `used` bytes, `chunks` are those of a checkpoint that is under way. The server's checkpoints
    /// are known to need no more than `reserve`.
    pub fn has_room_for_redo(self, bytes: u64, used: u64, chunks: u64, reserve: u64) -> bool {
        let records = used.saturating_sub(chunks);
        records.saturating_add(records.min(reserve)).saturating_add(2 * bytes) <= self.share(bytes)
            && used.saturating_add(bytes) <= self.0
    }

    /// A checkpoint that is under way will keep the `live` data and the `redo` since it began. The next one must fit
    /// beside both, or that redo could never be freed.
    pub fn has_room_after_checkpoint(self, bytes: u64, redo: u64, live: u64) -> bool {
        live.saturating_mul(2).saturating_add(redo).saturating_add(2 * bytes) <= self.share(bytes)
    }

    fn share(self, record_bytes: u64) -> u64 {
        self.0 / 16 * if record_bytes <= SMALL_BYTES { 15 } else { 14 }
    }

    /// Whether to checkpoint before the records have doubled, so that redo fits until that is done.
    pub fn is_nearly_used(self, used: u64, kept: u64) -> bool {
        used > self.0 / 32 * 11 && used.saturating_sub(kept) > self.0 / 32
    }
}
