//! Finds the updates that two calls of one transaction would lose between them.
//!
//! Locks belong to the transaction, so they do not keep its calls apart. Nor can the calls take turns, since
//! one may be waiting for the other. Instead, a call may not change a key that another call has changed since
//! this one last read it. An add or an append overwrites nothing, so for those only a read for update counts.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Attempt, Stop};
use crate::store::KeyRange;

/// What the calls of one transaction have read and changed. Time is the number of changes so far.
#[derive(Default)]
pub(super) struct Overlaps {
    changes: u64,
    /// Which call has last changed each key, and when.
    changed: FxHashMap<Bytes, (u64, u64)>,
    /// When each call has last read each key, and when for update.
    read: FxHashMap<(u64, Bytes), (u64, Option<u64>)>,
    /// The same for the pages of its scans.
    scanned: FxHashMap<u64, Vec<(KeyRange, u64)>>,
}

impl Overlaps {
    pub fn note_read(&mut self, call: u64, key: &Bytes, is_for_update: bool) {
        let read = self.read.entry((call, key.clone())).or_default();
        *read = (self.changes, is_for_update.then_some(self.changes).or(read.1));
    }

    pub fn note_scan(&mut self, call: u64, range: KeyRange) {
        self.scanned.entry(call).or_default().push((range, self.changes));
    }

    fn is_stale(&self, call: u64, key: &Bytes, overwrites: bool) -> bool {
        let Some(&(_, changed_at)) = self.changed.get(key).filter(|(by, _)| *by != call) else {
            return false;
        };
        let mut pages = self.scanned.get(&call).into_iter().flatten();
        let page = pages.rfind(|(range, _)| range.start <= key && range.ends_after(key));
        let read = self.read.get(&(call, key.clone()));
        let read_at = match overwrites {
            true => read.map(|(at, _)| at).max(page.map(|(_, at)| at)),
            false => read.and_then(|(_, for_update_at)| for_update_at.as_ref()),
        };
        read_at.is_some_and(|&at| at < changed_at)
    }
}

impl Attempt<'_> {
    /// Follows each change to a key. It aborts the transaction if the change may rest on an outdated value.
    pub(super) fn note_change(&mut self, key: &Bytes, overwrites: bool) -> Result<(), Stop> {
        self.has_changed = true;
        let part = self.machine.part(self.txn);
        if part.overlaps.is_stale(self.call, key, overwrites) {
            let why = format!(
                "one of its calls changed {:.100} between another's read and write of that key: \
                 make such calls one after the other",
                String::from_utf8_lossy(key)
            );
            return Err(part.doom(&why).into());
        }
        part.overlaps.changes += 1;
        part.overlaps.changed.insert(key.clone(), (self.call, part.overlaps.changes));
        Ok(())
    }
}
