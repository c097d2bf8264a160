//! The limit under which work is let go after lock thrashing.
//!
//! It binds only the users whose work has thrashed, and of those only the owners that meet locks. All others pass
//! it, and those who wait for it. Otherwise one client could have the host limit everybody.

use std::{collections::BTreeSet, time::Duration};

use super::{Place, limit::Limit};
use crate::{Time, contention::Record};

pub(super) struct LockLimit {
    /// It counts only those whom it binds.
    pub limit: Limit,
    /// The places in the queue that it is not known to bind. Some may have left the queue in this epoch.
    pub passers: BTreeSet<Place>,
    users: BTreeSet<u32>,
}

impl LockLimit {
    /// It starts from what the host's own limit has under way.
    pub fn new(limit: &Limit, queue: impl Iterator<Item = Place>) -> Self {
        Self { limit: limit.clone(), passers: queue.collect(), users: BTreeSet::new() }
    }

    pub fn impose(&mut self, user: u32) {
        self.users.insert(user);
        self.limit.impose();
    }

    pub fn binds(&self, record: Record) -> bool {
        !record.meets_no_locks && self.users.contains(&record.user)
    }

    /// False once it is no longer needed.
    pub fn tick(
        &mut self,
        now: Time,
        lull: Duration,
        is_crowded: bool,
        is_queued: impl Fn(&Place) -> bool,
    ) -> bool {
        if self.limit.tick(now, false, lull, is_crowded) {
            self.passers.retain(is_queued);
        }
        self.limit.is_on()
    }
}
