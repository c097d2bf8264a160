//! The pace of the tries that cannot yield, so that a stall at hot keys costs them time and not their work.
//!
//! A full lock queue turns other tries away, as a router drops a packet. It lets these in and marks them as *crowded*,
//! as in TCP's explicit congestion notification. Their birth host then limits how many of them are under way. The rest
//! wait to begin, in order, while they hold no locks. Without such marks there is no limit.
//!
//! Waiting cannot cure keys that stay past their limit, and it delays owners that want other keys. So once a request
//! has waited for a second, the pacing is *suspended*, and full queues turn these tries away too. The time of a
//! stall is not counted: while all tries are slow, a wait says nothing about the keys.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::TxnId;
use rustc_hash::FxHashMap;

use super::{
    queue::{FRESH, Place},
    retries::PAUSE_MAX,
};
use crate::Time;

/// It starts with as many places as are usually taken, and at least so many.
const FIRST_PLACES_MIN: f64 = 2.0;
const SMOOTHING: f64 = 64.0;
/// The places lost for a crowded try, and won for any other. So about one try in eleven is crowded.
const DECREASE: f64 = 0.25;
const INCREASE: f64 = 0.025;
/// The places that a crowded try takes. This acts at once, where their number falls only by many marks.
const CROWDED_PLACES: f64 = 4.0;
/// More places for each second that the oldest request has waited. Otherwise the busiest hosts fall behind alone.
const PLACES_PER_SECOND: f64 = 3.0;
/// The limit ends once nobody waits, and no try has been crowded for this long.
const CALM: Duration = Duration::from_millis(500);
/// A crowded try that has not ended after this long suspends the pacing too.
const JAM: Duration = Duration::from_millis(1500);
/// So does a backlog that lasts for longer than a stall's.
const BACKLOG_MAX: Duration = Duration::from_secs(4);
/// A longer stall is no stall. Requests must be refused before half of the usual timeout has gone.
const STALL_MAX: Duration = Duration::from_secs(3);
/// A suspension ends once no such try has been turned away for this long.
const SUSPENSION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Crowd {
    /// `None` while there is no limit.
    places: Option<f64>,
    usually_taken: f64,
    tries: FxHashMap<TxnId, Try>,
    /// Since when each request has waited for a place, and where it is in the queue, unless it has left that.
    waiting: BTreeSet<(Time, Place)>,
    crowded_at: Time,
    /// Since then, the oldest request has always waited for longer than [`FRESH`].
    backlog_since: Option<Time>,
    suspended_until: Time,
    /// While not even tries that have met no full queue are prompt: since when `stall` has not been counted.
    stalled_since: Option<Time>,
    /// How long that has lasted, while there has been a limit. Waiting for so long says nothing about the keys.
    stall: Duration,
}

struct Try {
    /// It takes [`CROWDED_PLACES`].
    is_crowded: bool,
    /// After that it sleeps or is in a convoy, and must not keep others out.
    counts_until: Time,
}

impl Crowd {
    pub fn is_suspended(&self, now: Time) -> bool {
        now < self.suspended_until
    }

    pub fn has_room(&self, now: Time) -> bool {
        let Some(places) = self.places else { return true };
        let mut free = places + PLACES_PER_SECOND * self.longest_wait(now).as_secs_f64();
        self.tries.values().all(|it| {
            free -= if it.is_crowded { CROWDED_PLACES } else { 1.0 };
            free > 0.0
        })
    }

    pub fn push(&mut self, since: Time, request: Place) {
        self.waiting.insert((since, request));
    }

    /// The request that has waited longest, if there is room for it.
    pub fn pop(&mut self, now: Time) -> Option<Place> {
        let has_turn = !self.waiting.is_empty() && self.has_room(now);
        has_turn.then(|| self.waiting.pop_first())?.map(|(_, request)| request)
    }

    pub fn note_begin(&mut self, now: Time, txn: TxnId) {
        self.tries.insert(txn, Try { is_crowded: false, counts_until: now + FRESH });
    }

    pub fn note_crowded(&mut self, now: Time, txn: TxnId) {
        if !self.is_suspended(now) {
            let places = self.places.unwrap_or(self.usually_taken.max(FIRST_PLACES_MIN));
            (self.places, self.crowded_at) = (Some((places - DECREASE).max(1.0)), now);
            self.tries.insert(txn, Try { is_crowded: true, counts_until: now + JAM });
        }
    }

    pub fn note_end(&mut self, now: Time, txn: TxnId, is_overload: bool) {
        if self.tries.remove(&txn).is_none_or(|it| it.is_crowded) {
            return;
        }
        self.stalled_since = None;
        if is_overload && self.is_suspended(now) {
            self.suspended_until = now + SUSPENSION;
        }
        if self.places.is_none() {
            self.usually_taken += (self.tries.len() as f64 - self.usually_taken) / SMOOTHING;
        }
        self.grow();
    }

    pub fn tick(&mut self, now: Time) {
        // The times add up, since a reader can be prompt in the middle of a stall of the disks.
        if let Some(since) = &mut self.stalled_since {
            self.stall = STALL_MAX.min(self.stall + now.since(std::mem::replace(since, now)));
        }
        // A host with few requests never has one that waits for long, and would feed a jam for ever.
        let is_over = |it: &Try| it.counts_until + self.stall * it.is_crowded.into() <= now;
        let (mut is_jammed, mut slow) = (false, 0);
        for (_, it) in self.tries.extract_if(|_, it| is_over(it)) {
            is_jammed |= it.is_crowded;
            slow += usize::from(!it.is_crowded);
        }
        for _ in 0..slow {
            self.stalled_since.get_or_insert(now);
            self.grow();
        }
        let wait = self.longest_wait(now);
        self.backlog_since = self.backlog_since.or(Some(now)).filter(|_| wait > FRESH);
        let is_lasting =
            self.backlog_since.is_some_and(|at| now.since(at) >= BACKLOG_MAX + self.stall);
        if is_jammed || is_lasting || wait >= PAUSE_MAX + self.stall {
            if wait >= PAUSE_MAX {
                // So many must not begin at once. Each does when its own time is up.
                self.waiting.clear();
            }
            self.tries.clear();
            (self.places, self.suspended_until) = (None, now + SUSPENSION);
        } else if self.waiting.is_empty() && now.since(self.crowded_at) > CALM {
            (self.places, self.stall) = Default::default();
        }
    }

    fn longest_wait(&self, now: Time) -> Duration {
        self.waiting.first().map_or(Duration::ZERO, |&(since, _)| now.since(since))
    }

    /// Places that are not used say nothing about the locks.
    fn grow(&mut self) {
        let most = 2.0 * (self.tries.len() + 1) as f64;
        self.places = self.places.map(|it| if it < most { it + INCREASE } else { it });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(ms * 1000)
    }

    fn crowded_with_a_waiter() -> Crowd {
        let mut window = Crowd::default();
        window.note_crowded(at(0), TxnId::none_at(0));
        window.push(at(0), Place::default());
        window
    }

    #[test]
    fn a_request_waits_for_crowded_tries_but_not_for_sleepers() {
        let mut window = crowded_with_a_waiter();
        (1..10).for_each(|it| window.note_begin(at(0), TxnId::none_at(it)));
        window.note_crowded(at(0), TxnId::none_at(1));
        window.tick(at(400));
        assert_eq!(window.pop(at(400)), None);
        window.note_end(at(400), TxnId::none_at(0), false);
        assert_eq!(window.pop(at(400)), None);
        window.note_end(at(400), TxnId::none_at(1), false);
        assert!(window.pop(at(400)).is_some());

        window.tick(at(600));
        (1..100).for_each(|it| window.note_begin(at(600), TxnId::none_at(it)));
        assert!(window.has_room(at(600)), "the limit outlasts the crowd");
    }

    #[test]
    fn a_crowded_try_that_does_not_end_suspends_the_window_although_nobody_waits() {
        let mut window = Crowd::default();
        window.note_crowded(at(0), TxnId::none_at(0));
        window.tick(at(1500));
        assert!(window.is_suspended(at(1500)));
    }

    #[test]
    fn short_waits_suspend_the_window_if_they_go_on_for_four_seconds() {
        let mut window = Crowd::default();
        for ms in (0..=4000).step_by(200) {
            assert!(!window.is_suspended(at(ms)));
            window.push(at(ms), Place::default());
            window.tick(at(ms + 200));
            window.pop(at(ms + 200));
        }
        assert!(window.is_suspended(at(4200)));
    }

    #[test]
    fn a_wait_of_a_second_suspends_the_window_until_refusals_have_ended() {
        let (mut window, txn) = (crowded_with_a_waiter(), TxnId::none_at(1));
        window.tick(at(1000));
        window.note_crowded(at(1000), txn);
        assert!(window.has_room(at(1000)));
        window.note_begin(at(5000), txn);
        window.note_end(at(5000), txn, true);
        // This one could yield.
        window.note_end(at(9000), TxnId::none_at(2), true);
        assert_eq!([14_999, 15_000].map(|ms| window.is_suspended(at(ms))), [true, false]);
    }
}
