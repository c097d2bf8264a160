//! Which servers' waits are worth showing.
//!
//! A victim is accused of one cycle, the same one each time. If a server of that cycle does not answer, or
//! denies what it has reported, the victim is never convicted, and its other cycles stand too. So the waits of
//! such a server are hidden for now. That is safe, since only a confirmation aborts anybody.
//!
//! That does not stop a server which ends each invented wait as it denies it, since an honest one does the same.
//! But such waits never last, so a sweep [looks first](super::untangling) at those that do. A server that fails
//! a check of those too, by denying it or by being late, is *doubted*, and left out of that look.
//! One user could start many servers that take turns, so a [sweep](super::sweep) also doubts users.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Time,
    deadlock::{Checked, QueueId},
};

/// A server whose answer is overdue by so long is hidden until it gives one.
const OVERDUE_MAX: Duration = Duration::from_millis(300);
/// An answer is due when the server's last ones were, so that slow servers of one cycle are not hidden in turn.
/// But no later than this, or one that was slow and is then paused would be shown for too long.
const LAG_MAX: Duration = Duration::from_millis(1200);
/// While sweeps come, each server is asked something this often. All that are paused are then found at once,
/// and not by one failed confirmation after the other.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the time between two sweeps.
const DISBELIEF: Duration = Duration::from_secs(1);
/// As long as any cycle may stand.
const DOUBT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Witnesses {
    pub now: Time,
    by_reporter: BTreeMap<u64, Witness>,
    users: BTreeMap<u64, u32>,
}

#[derive(Default)]
struct Witness {
    /// Or when it first reported.
    asked_at: Time,
    /// The first check that it was sent after it had caught up, and when.
    owed: Option<(u64, Time)>,
    /// How long its answers have taken of late. It rises at once, and falls by halves.
    lag: Duration,
    /// The queue of which it last denied edges that it had reported, its version then, and when that was.
    denial: Option<(QueueId, u64, Time)>,
    /// The checks of lasting waits that it has yet to answer, and when each is overdue.
    lasting_checks: BTreeMap<u64, Time>,
    doubted_until: Time,
}

impl Witness {
    fn note_overdue_checks(&mut self, now: Time) {
        while let Some(first) = self.lasting_checks.first_entry().filter(|it| *it.get() <= now) {
            self.doubted_until = self.doubted_until.max(first.remove() + DOUBT);
        }
    }
}

impl Witnesses {
    pub fn note_user(&mut self, reporter: u64, user: u32) {
        self.users.insert(reporter, user);
    }

    pub fn user(&self, reporter: u64) -> u32 {
        self.users.get(&reporter).copied().unwrap_or_default()
    }

    /// The user of each server that is doubted.
    pub fn doubted_users(&self) -> impl Iterator<Item = u32> {
        self.by_reporter.keys().filter(|&&it| self.is_doubted(it)).map(|&it| self.user(it))
    }

    pub fn note_report(&mut self, now: Time, reporter: u64) {
        self.by_reporter.entry(reporter).or_insert(Witness { asked_at: now, ..Witness::default() });
    }

    pub fn note_check(&mut self, now: Time, reporter: u64, check: u64) {
        if let Some(witness) = self.by_reporter.get_mut(&reporter) {
            witness.asked_at = now;
            witness.owed.get_or_insert((check, now));
            witness.note_overdue_checks(now);
        }
    }

    pub fn note_lasting_check(&mut self, now: Time, reporter: u64, check: u64) {
        if let Some(witness) = self.by_reporter.get_mut(&reporter) {
            witness.lasting_checks.insert(check, now + OVERDUE_MAX);
        }
    }

    pub fn doubt(&mut self, now: Time, reporter: u64) {
        if let Some(witness) = self.by_reporter.get_mut(&reporter) {
            witness.doubted_until = now + DOUBT;
        }
    }

    /// A later answer counts too, so that one which is lost hides nobody for ever.
    pub fn note_answer(&mut self, now: Time, reporter: u64, Checked { id, stands }: Checked) {
        let Some(witness) = self.by_reporter.get_mut(&reporter) else { return };
        if let Some((_, since)) = witness.owed.take_if(|(owed, _)| *owed <= id) {
            witness.lag = now.since(since).clamp(witness.lag / 2, LAG_MAX);
        }
        witness.note_overdue_checks(now);
        if witness.lasting_checks.remove(&id).is_some() && !stands {
            self.doubt(now, reporter);
        }
    }

    /// A server denies edges that it has reported. An honest one is about to change that queue.
    pub fn note_denial(&mut self, now: Time, queue: QueueId, version: u64) {
        if let Some(witness) = self.by_reporter.get_mut(&queue.reporter) {
            witness.denial = Some((queue, version, now));
        }
    }

    pub fn forget(&mut self, reporter: u64) {
        self.by_reporter.remove(&reporter);
        self.users.remove(&reporter);
    }

    /// Those that have not been asked anything for long.
    pub fn unchecked(&self, now: Time) -> Vec<u64> {
        let due =
            self.by_reporter.iter().filter(|(_, it)| now.since(it.asked_at) >= CHECK_INTERVAL);
        due.map(|(&reporter, _)| reporter).collect()
    }

    pub fn is_believed(&self, reporter: u64, version_of: impl Fn(QueueId) -> Option<u64>) -> bool {
        let denial = self.by_reporter.get(&reporter).and_then(|witness| witness.denial);
        denial.is_none_or(|(queue, version, since)| {
            self.now.since(since) >= DISBELIEF || version_of(queue) != Some(version)
        })
    }

    pub fn is_overdue(&self, reporter: u64) -> bool {
        self.by_reporter.get(&reporter).is_some_and(|witness| {
            witness.owed.is_some_and(|(_, at)| self.now.since(at) >= witness.lag + OVERDUE_MAX)
        })
    }

    pub fn is_doubted(&self, reporter: u64) -> bool {
        self.by_reporter.get(&reporter).is_some_and(|witness| {
            let first_due = witness.lasting_checks.values().next();
            self.now < witness.doubted_until || first_due.is_some_and(|&due| due <= self.now)
        })
    }
}
