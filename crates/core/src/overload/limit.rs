//! How many transactions may be under way from this host: any number, until processors are short.
//!
//! That shows as delay, as in TCP Vegas. We time the calls to other hosts that met no lock wait, so
//! hot keys and slow disks have no part in it. What they take while only a few transactions are under
//! way is *usual*, whatever the cause, since holding work back cannot cure it. The limit falls while
//! most of them take clearly longer, or this host's own timers are late, and otherwise it grows.
//!
//! A call counts as slow only if its callee says that it is short of processors. A slow service beside a quick one, a
//! far host beside a near one and an uneven network are no signs of overload.
//!
//! Only young transactions count. An older one sleeps or waits for a lock, and must not keep others out.

use std::{mem, time::Duration};

use amalgam_wire::TxnId;
use rustc_hash::FxHashSet;

use crate::Time;

/// The limit changes once in an epoch. A transaction is young until the end of the next one.
pub(super) const EPOCH: Duration = Duration::from_millis(50);
/// Calls queue for processors if most are this much above twice the usual.
const DELAY_MAX: Duration = Duration::from_millis(1);
/// So few transactions do not slow each other down, and fewer calls say nothing until more have come.
pub(super) const FEW: usize = 8;
/// Calls that have been slow for this long, however few, have another cause than our load.
const USUAL_AFTER: Duration = Duration::from_secs(10);
/// What the limit is multiplied or divided by.
const STEP: f64 = 1.25;

#[derive(Default)]
pub(super) struct Limit {
    /// `None` while there is no need for one.
    places: Option<usize>,
    /// Those that began in this epoch, and in the one before.
    young: [FxHashSet<TxnId>; 2],
    epoch_began: Time,
    /// The most that were young at once in this epoch.
    peak: usize,
    /// A crowd has waited in this epoch, though perhaps not at its very end.
    was_crowded: bool,
    /// With whether the callee was short of processors.
    calls: Vec<(Duration, bool)>,
    usual_call: Option<Duration>,
    usual_at: Time,
}

impl Limit {
    /// Whether less than this share of the places is taken.
    pub fn has_room(&self, share: f64) -> bool {
        self.places.is_none_or(|places| (self.running() as f64) < places as f64 * share)
    }

    pub fn note_begin(&mut self, txn: TxnId) {
        self.young[0].insert(txn);
        self.peak = self.peak.max(self.running());
    }

    pub fn note_end(&mut self, txn: TxnId) {
        _ = self.young.iter_mut().any(|young| young.remove(&txn));
    }

    /// A callee that is short of processors does not say how long its server took.
    pub fn note_call(&mut self, took: Duration, served: Option<Duration>) {
        self.calls.push((took.saturating_sub(served.unwrap_or_default()), served.is_none()));
    }

    /// Begins a new epoch if one is due, and says whether it did. On a host that is far behind it lasts
    /// for the `lull`, or every transaction would be old before its first answer.
    pub fn tick(&mut self, now: Time, is_strained: bool, lull: Duration, is_crowded: bool) -> bool {
        self.was_crowded |= is_crowded;
        if now.since(self.epoch_began) < EPOCH.max(lull) {
            return false;
        }
        let is_crowded = mem::take(&mut self.was_crowded);
        let do_calls_queue = self.do_calls_queue(now, is_crowded);
        // A backlog takes too few places to raise the limit, since it would then slow fresh work down.
        // But that is no reason to hold it back for those who sleep.
        let is_held_by_sleepers = is_crowded && self.young[1].len() >= self.young[0].len().max(1);
        self.places = match self.places {
            places if is_strained || do_calls_queue => {
                let used = self.peak.min(places.unwrap_or(usize::MAX));
                // Promise 2 is at stake on a host that is far behind.
                let least = if lull > EPOCH { FEW / 4 } else { FEW };
                Some(least.max((used as f64 / STEP) as usize))
            }
            Some(places) if 2 * self.peak >= places || is_held_by_sleepers => {
                Some((places as f64 * STEP).ceil() as usize)
            }
            // With no limit, the crowd would all begin at once.
            places => places.filter(|_| is_crowded),
        };
        self.young[1] = mem::take(&mut self.young[0]);
        (self.epoch_began, self.peak) = (now, self.running());
        true
    }

    fn do_calls_queue(&mut self, now: Time, is_crowded: bool) -> bool {
        if self.calls.len() < FEW {
            return false;
        }
        let middle = self.calls.len() / 2;
        let median = self.calls.select_nth_unstable(middle).1.0;
        // Few may also be under way because the limit holds back a crowd, on processors that others
        // keep busy. That is not usual, unless it lasts.
        let is_quiet = self.peak <= FEW && (!is_crowded || now.since(self.usual_at) >= USUAL_AFTER);
        let usual = self.usual_call.filter(|&usual| !is_quiet && usual < median);
        if usual.is_none() {
            self.usual_at = now;
        }
        let slow = 2 * *self.usual_call.insert(usual.unwrap_or(median)) + DELAY_MAX;
        self.calls.drain(..).filter(|&(took, is_short)| is_short && took > slow).count() >= middle
    }

    pub fn running(&self) -> usize {
        self.young.iter().map(FxHashSet::len).sum()
    }
}
