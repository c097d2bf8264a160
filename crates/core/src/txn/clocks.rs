//! How wrong the clocks of other hosts are, so that their transactions take their fair place in a queue.
//!
//! An age is a time on the birth host's clock, and servers order their waiters by it. If that clock is a minute
//! behind, each of its newcomers would pass everybody else for a minute. So a server is shown the age on this host's clock.
//!
//! A first try never comes before it began, and some come soon after. So the latest age among many tells the
//! clock's *lead*. Only the order of waiters depends on that.

use std::time::Duration;

use amalgam_wire::{HostId, Marks, TxnId, peer::Call};
use rustc_hash::FxHashMap;

use crate::Time;

/// A smaller lead is left alone, so that among sound clocks every host sees the same order.
const TOLERANCE: Duration = Duration::from_secs(1);
/// It takes so many to show that a clock is behind, since a few may really be old.
const TRIES_MIN: u32 = 16;
/// A clock may stand still for a while, so only the last two periods count. Each has that many tries, and lasts this long.
const PERIOD_MIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Clocks(FxHashMap<HostId, Clock>);

struct Clock {
    /// In another term its daemon may have started again, with another clock.
    term: u64,
    period_began: Time,
    tries: u32,
    /// The greatest in this period, and in the last.
    lead_us: i64,
    last_lead_us: Option<i64>,
}

impl Clocks {
    /// A transaction has come to this host. The age of a retry or of a chained one says nothing of the present.
    pub fn note_arrival(&mut self, now: Time, call: &Call) {
        if Marks::from(call.marks).contains(Marks::RETRY) || call.is_chained() {
            return;
        }
        let (term, lead_us) = (call.txn.term, call.age.wrapping_sub(now.0).cast_signed());
        let fresh = || Clock { term, period_began: now, tries: 0, lead_us, last_lead_us: None };
        let clock = self.0.entry(call.txn.birth).or_insert_with(fresh);
        if clock.term != term {
            *clock = fresh();
        } else if clock.tries >= TRIES_MIN && now.since(clock.period_began) >= PERIOD_MIN {
            *clock = Clock { last_lead_us: Some(clock.lead_us), ..fresh() };
        }
        clock.tries = clock.tries.saturating_add(1);
        clock.lead_us = clock.lead_us.max(lead_us);
    }

    /// The transaction's age on this host's clock.
    pub fn age_here(&self, now: Time, txn: TxnId, age: u64) -> u64 {
        let lead_us = self.0.get(&txn.birth).and_then(Clock::lead_us).unwrap_or(0);
        let age = age.saturating_sub_signed(lead_us);
        // A retry may be the first that comes from a host whose clock is ahead.
        if Time(age).since(now) > TOLERANCE { now.0 } else { age }
    }
}

impl Clock {
    /// None unless it is known to be wrong.
    fn lead_us(&self) -> Option<i64> {
        let lead_us = self.last_lead_us.map_or(self.lead_us, |last| last.max(self.lead_us));
        let is_known = lead_us > 0 || self.tries >= TRIES_MIN || self.last_lead_us.is_some();
        (is_known && Duration::from_micros(lead_us.unsigned_abs()) > TOLERANCE).then_some(lead_us)
    }
}
