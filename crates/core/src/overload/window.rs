//! The admission window: how many transactions may be under way from this host. Any number, until something is short.
//!
//! By Little's law, the number under way is the rate times the latency. Past the capacity of the processors or the
//! network, a greater number adds only latency, and locks are then held for longer. So the window shrinks in each
//! *epoch* that shows a [shortage](Shortage), and grows in each other.
//!
//! Only young transactions take a place. An older one sleeps or waits for a lock, and must not keep others out.
//! Hundreds of hosts can fill a network with less than one transaction each. So the window can be a fraction of a place,
//! as in Swift: that is the share of the time for which one transaction may be under way.

use std::{mem, time::Duration};

use amalgam_wire::TxnId;
use rustc_hash::FxHashMap;

use crate::Time;

/// The shortest epoch. A transaction is young until the end of the next one.
pub(super) const EPOCH: Duration = Duration::from_millis(50);
/// So few transactions do not slow each other down.
pub(super) const FEW: usize = 8;
/// What the window is multiplied or divided by.
const STEP: f64 = 1.25;
/// The load that a host has been carrying gets places for the commits of so many epochs, which is two lifetimes of the young.
/// So it can double its rate, however slow it is.
const CARRIED_EPOCHS: u32 = 4;
const CARRIED_MAX: f64 = 64.0;
/// Enough for several hundred a second that each take a few stalls.
const OWN_MAX: f64 = 2.0 * CARRIED_MAX;
/// About how far the rate of commits looks back.
const MEMORY: Duration = Duration::from_secs(1);

/// What an epoch has shown.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Shortage {
    None,
    /// Nothing was measured.
    Unknown,
    /// Processors are busy, which may be the work of other programs. The host keeps the load that it has been carrying:
    /// it works mostly for other hosts, and would keep its own owners waiting for seconds to save those milliseconds.
    Mild,
    /// This host alone is short of processors, or its link is slow. The window stays wide, and bounds only a rush of its
    /// own owners.
    Own {
        /// Then its cutoff holds them back once it cannot keep up, so the window is twice as wide.
        is_straggler: bool,
    },
    /// Work queues for so long that the window must fall by this factor, or by a step, down to so many places.
    Severe {
        factor: f64,
        least: f64,
    },
}

#[derive(Default)]
pub(super) struct Window {
    /// `None` while there is no limit.
    places: Option<f64>,
    /// In two halves, the newer first.
    young: [FxHashMap<TxnId, Time>; 2],
    epoch_began: Time,
    /// When the newer half of the young began, and how long the older took.
    aged_at: Time,
    youth: Duration,
    /// The most that were young at once in this epoch.
    peak: usize,
    /// When the last to give up its place began, and for how long it had that.
    last: (Time, Duration),
    /// Commits, which decay over [`MEMORY`].
    commits: f64,
}

impl Window {
    /// Whether less than this share of the places is taken.
    pub fn has_room(&self, now: Time, share: f64) -> bool {
        self.places.is_none_or(|it| (self.running() as f64) < it * share && now >= self.opens_at())
    }

    /// When a fraction of a place is free again.
    pub fn opens_at(&self) -> Time {
        let (began, took) = self.last;
        self.places.filter(|&it| it < 1.0).map_or(Time::default(), |it| began + took.div_f64(it))
    }

    pub fn places(&self) -> Option<f64> {
        self.places
    }

    /// Whether so few have been under way in this epoch that they have slowed nothing down.
    pub fn is_nearly_empty(&self) -> bool {
        self.peak <= FEW
    }

    /// Whether the load that the host has been carrying needs more than a few places.
    pub fn carries_load(&self) -> bool {
        self.carried() > FEW as f64
    }

    pub fn epoch_began(&self) -> Time {
        self.epoch_began
    }

    pub fn note_begin(&mut self, now: Time, txn: TxnId) {
        self.young[0].insert(txn, now);
        self.peak = self.peak.max(self.running());
    }

    pub fn note_end(&mut self, now: Time, txn: TxnId, has_committed: bool) {
        self.commits += f64::from(has_committed);
        if let Some(began) = self.young.iter_mut().find_map(|young| young.remove(&txn)) {
            self.last = (began, now.since(began));
        }
    }

    /// `was_crowded` says that a crowd has waited to begin in it.
    pub fn end_epoch(&mut self, now: Time, shortage: Shortage, was_crowded: bool, lull: Duration) {
        let length = now.since(mem::replace(&mut self.epoch_began, now));
        self.commits *= (-length.div_duration_f64(MEMORY)).exp();
        let (few, peak) = (FEW as f64, self.peak as f64);
        let used = self.places.map_or(peak.max(1.0), |it| it.min(peak.max(1.0)));
        // A backlog takes too few places to raise the window, since it would then slow fresh work down.
        // But that is no reason to hold it back for those who sleep.
        let is_held_by_sleepers = was_crowded && self.young[1].len() >= self.young[0].len().max(1);
        let is_too_small =
            |places: f64| places < few || 2.0 * peak >= places || is_held_by_sleepers;
        self.places = match (shortage, self.places) {
            (Shortage::Severe { factor, least }, _) => {
                // A fraction falls twice as fast, as it grows.
                let factor = if used < 1.0 { factor * factor } else { factor };
                Some(least.max(used * factor.min(1.0 / STEP)))
            }
            (Shortage::Mild, places) => {
                let least = few.max(self.carried());
                let most = places.filter(|&it| it < few).map_or(f64::MAX, |it| it * STEP);
                Some(least.max((used / STEP).floor()).min(most))
            }
            (Shortage::Own { is_straggler }, places) => {
                let most = if is_straggler { 2.0 * OWN_MAX } else { OWN_MAX };
                let least = few.max(self.carried());
                Some(places.map_or(most, |it| (it * STEP).clamp(least, most)))
            }
            (Shortage::Unknown, places) => places,
            // A fraction can be very small, and has further to go.
            (Shortage::None, Some(places)) if places < 1.0 => Some(places * STEP * STEP),
            (Shortage::None, Some(places)) if is_too_small(places) => Some(places * STEP),
            // With no limit, the crowd would all begin at once.
            (Shortage::None, places) => places.filter(|_| was_crowded),
        };
        // On a host that is far behind, every transaction would otherwise be old before its first answer.
        if now.since(self.aged_at) >= lull {
            self.youth = now.since(mem::replace(&mut self.aged_at, now));
            self.young.swap(0, 1);
            if let Some(began) = self.young[0].drain().map(|(_, began)| began).max() {
                self.last = (began, now.since(began));
            }
        }
        self.peak = self.running();
    }

    fn carried(&self) -> f64 {
        CARRIED_MAX.min(self.commits * (self.youth * CARRIED_EPOCHS).div_duration_f64(MEMORY))
    }

    fn running(&self) -> usize {
        self.young.iter().map(FxHashMap::len).sum()
    }
}
