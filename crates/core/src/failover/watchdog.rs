//! Notices that a service's process hangs, so that a standby may take over.
//!
//! A call may wait for a lock until its deadline, so a late reply alone shows nothing. But a process that works answers
//! once it hears that the transaction has ended, or at least answers other calls.

use std::time::Duration;

use crate::{Time, context::Context, servers::ServerId, txn::Table};

/// A process hangs if it owes such an answer, and gives none at all for so long.
const HUNG_TIME: Duration = Duration::from_secs(5);
/// One that starts has that long between reads of its records. It may be only slow, so each further try gets twice as long.
const DOUBLINGS_MAX: u32 = 16;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// It needs no timer, since each standby that could take over keeps asking for this host's role.
#[derive(Default)]
pub(super) struct Watchdog {
    look_at: Time,
    steps: u64,
    overdue_since: Option<Time>,
    is_starting: bool,
    /// How many starts have taken too long.
    late_starts: u32,
}

impl Watchdog {
    pub fn look(&mut self, cx: &Context, txns: &Table, id: ServerId) {
        let server = &cx.servers[id];
        if self.is_starting != (server.has_started() && server.ready().is_none()) {
            self.late_starts += u32::from(self.is_starting && self.is_hung(cx.now));
            (self.is_starting, self.overdue_since) = (!self.is_starting, None);
        }
        if std::mem::replace(&mut self.steps, server.steps) != server.steps {
            self.overdue_since = None;
        } else if self.look_at <= cx.now {
            self.look_at = cx.now + LOOK_INTERVAL;
            // A failover would lose a volatile store's data, and its process may be only slow.
            let is_overdue = self.is_starting
                || !server.has_volatile_data && server.unanswered().any(|txn| !txns.may_call(txn));
            self.overdue_since = self.overdue_since.or(Some(cx.now)).filter(|_| is_overdue);
        }
    }

    pub fn is_hung(&self, now: Time) -> bool {
        let doublings = if self.is_starting { self.late_starts.min(DOUBLINGS_MAX) } else { 0 };
        self.overdue_since.is_some_and(|it| now.since(it) >= HUNG_TIME * (1 << doublings))
    }
}
