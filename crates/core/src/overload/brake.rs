//! Holds back a host that begins too few transactions for the [limit](super::limit) to bind.
//!
//! Hundreds of hosts that share a few processors fill them with less than one transaction each. Locks are then held
//! for longer, and the processors go to tries that full lock queues turn away. So after such an abort, a host skips
//! some begins for as long as its timers are late. That keeps the aborts to a small share of the offered load.
//! Late timers alone hold nobody back, since other programs may be the cause. Nor do aborts alone, which hot keys cause.

use std::{mem, time::Duration};

use super::limit::EPOCH;
use crate::{Time, relays};

/// Processors are short if timers are this late on average. A transaction waits that long a dozen times.
pub(super) const LATENESS_MAX: Duration = Duration::from_millis(1);
/// An abort holds the host back for the time of so many requests to begin, or this long at most.
const REQUESTS_PER_ABORT: u32 = 10;
const HOLD_MAX: Duration = Duration::from_secs(3);
/// For so long after an abort, the backlog gets one turn in this interval, or it would fill the processors again.
const MEMORY: Duration = Duration::from_secs(10);
const BACKLOG_INTERVAL: Duration = Duration::from_secs(2);
const SMOOTHING: u32 = 8;

#[derive(Default)]
pub(super) struct Brake {
    /// The usual time between two first tries, and when the last one asked.
    gap: Duration,
    asked_at: Time,
    pub is_short_of_cpu: bool,
    held_until: Time,
    wary_until: Time,
    next_backlog_at: Time,
}

impl Brake {
    /// A few hosts with so little work fill no processor for long, and the brake would starve their backlog.
    pub fn note_lateness(&mut self, lateness: Duration, hosts: u32) {
        self.is_short_of_cpu = lateness > LATENESS_MAX && relays::is_wide(hosts);
    }

    pub fn note_first_try(&mut self, now: Time) {
        let gap = now.since(mem::replace(&mut self.asked_at, now));
        self.gap =
            (self.gap * (SMOOTHING - 1) + gap.min(HOLD_MAX / REQUESTS_PER_ABORT)) / SMOOTHING;
    }

    /// A transaction that was born here has aborted as `overload`.
    pub fn note_overload(&mut self, now: Time) {
        if self.is_short_of_cpu && self.gap > EPOCH {
            (self.held_until, self.wary_until) =
                (now + self.gap * REQUESTS_PER_ABORT, now + MEMORY);
        }
    }

    pub fn note_backlog_turn(&mut self, now: Time) {
        self.next_backlog_at = now + BACKLOG_INTERVAL;
    }

    pub fn holds_all(&self, now: Time) -> bool {
        now < self.held_until && self.is_short_of_cpu
    }

    pub fn holds_backlog(&self, now: Time) -> bool {
        now < self.wary_until
            && (self.is_short_of_cpu || now < self.held_until.max(self.next_backlog_at))
    }
}
