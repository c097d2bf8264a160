//! Notices that a service's process hangs or keeps dying, or that its disk stays full, so that a standby may take over.
//!
//! A call may wait for a lock until its deadline, so a late reply alone shows nothing. But a process that works answers
//! once it hears that the transaction has ended, or at least answers other calls.

use std::time::Duration;

use crate::{
    Time,
    context::Context,
    servers::{Duty, Server, ServerId},
    txn::Table,
};

/// A process hangs if it owes such an answer, and gives none at all for so long.
const HUNG_TIME: Duration = Duration::from_secs(5);
const DOUBLINGS_MAX: u32 = 16;
/// So many processes in a row make a crash loop, if each has died within `HUNG_TIME`.
const SHORT_LIVES_MAX: u32 = 3;
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// It needs no timer, since each standby that could take over keeps asking for this host's role.
#[derive(Default)]
pub(super) struct Watchdog {
    look_at: Time,
    steps: u64,
    overdue_since: Option<Time>,
    is_starting: bool,
    /// How long the service's last start took on any host, whether it ended or was cut short. A process that starts
    /// may be only slow, so it gets twice that much more between reads of its records.
    pub start_time: Duration,
    /// The server's count of exits, when that last grew, and how often in a row it has grown soon again.
    exits: u64,
    exited_at: Option<Time>,
    short_lives: u32,
    full_since: Option<Time>,
    /// How often it has given the service up while the disk was full. The standby may have had no room either, and a
    /// checkpoint needs time, so each doubles the wait.
    full_yields: u32,
}

impl Watchdog {
    pub fn look(&mut self, cx: &Context, txns: &Table, id: ServerId) {
        let server = &cx.servers[id];
        self.look_for_crashes(cx.now, server);
        // Redo is refused long before the disk is full, to leave room for a checkpoint.
        let has_outgrown_disk = server.cramped_at.is_some_and(|then| {
            cx.replicas.room_on_disk() < Some(then + u64::from(cx.config.segment_bytes))
        });
        self.look_at_disk(cx.now, server, has_outgrown_disk || cx.replicas.is_short_of_space());
        if self.is_starting != (server.has_started() && server.ready().is_none()) {
            self.start_time = self.start_time_so_far(cx.now);
            (self.is_starting, self.overdue_since) = (!self.is_starting, None);
        }
        if server.ready().is_some() {
            self.start_time = server.start_time;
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

    fn look_for_crashes(&mut self, now: Time, server: &Server) {
        let has_lasted = self.exited_at.is_some_and(|it| now.since(it) >= HUNG_TIME);
        if has_lasted || server.has_volatile_data || server.duty != Duty::Serving {
            (self.exited_at, self.short_lives) = (None, 0);
        }
        if std::mem::replace(&mut self.exits, server.exits) != server.exits {
            self.short_lives += u32::from(self.exited_at.replace(now).is_some());
        }
    }

    fn look_at_disk(&mut self, now: Time, server: &Server, is_full: bool) {
        let is_stuck = is_full && server.duty == Duty::Serving && !server.has_volatile_data;
        let has_yielded = !is_stuck && self.full_since.is_some();
        self.full_yields = if is_full { self.full_yields + u32::from(has_yielded) } else { 0 };
        self.full_since = self.full_since.or(Some(now)).filter(|_| is_stuck);
    }

    /// Whether a standby had better take over.
    pub fn is_alarmed(&self, now: Time) -> bool {
        let full_time_max = HUNG_TIME * (1 << self.full_yields.min(DOUBLINGS_MAX));
        self.is_hung(now)
            || self.short_lives >= SHORT_LIVES_MAX
            || self.full_since.is_some_and(|it| now.since(it) >= full_time_max)
    }

    fn is_hung(&self, now: Time) -> bool {
        let extra = if self.is_starting { 2 * self.start_time } else { Duration::ZERO };
        self.overdue_since.is_some_and(|it| now.since(it) >= HUNG_TIME + extra)
    }

    /// What a standby should reckon with.
    pub fn start_time_so_far(&self, now: Time) -> Duration {
        let since = self.overdue_since.filter(|_| self.is_starting);
        since.map_or(self.start_time, |it| self.start_time.max(now.since(it)))
    }
}
