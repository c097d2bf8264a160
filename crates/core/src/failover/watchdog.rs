//! Notices that a service's process hangs, so that a standby may take over.
//!
//! A call may wait for a lock until its deadline, so a late reply alone shows nothing. But a process that works answers
//! once it hears that the transaction has ended, or at least answers other calls.

use std::time::Duration;

use crate::{Time, context::Context, servers::ServerId, txn::Table};

/// A process hangs if it owes such an answer, and gives none at all for so long.
const HUNG_TIME: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// It needs no timer, since each standby that could take over keeps asking for this host's role.
#[derive(Default)]
pub(super) struct Watchdog {
    look_at: Time,
    replies: u64,
    overdue_since: Option<Time>,
}

impl Watchdog {
    pub fn look(&mut self, cx: &Context, txns: &Table, id: ServerId) {
        let server = &cx.servers[id];
        if std::mem::replace(&mut self.replies, server.replies) != server.replies {
            self.overdue_since = None;
        } else if self.look_at <= cx.now {
            self.look_at = cx.now + LOOK_INTERVAL;
            // A failover would lose a volatile store's data, and its process may be only slow.
            let is_overdue =
                !server.has_volatile_data && server.unanswered().any(|txn| !txns.may_call(txn));
            self.overdue_since = self.overdue_since.or(Some(cx.now)).filter(|_| is_overdue);
        }
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.overdue_since.is_some_and(|it| now.since(it) >= HUNG_TIME)
    }
}
