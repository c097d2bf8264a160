//! When a retry may begin. Its pause is random, so that those who failed together part ways, and it
//! counts from the abort, so that an owner's own pause is not added to it.
//!
//! A try that fails has used processors and locks almost like one that commits, so a crowd of retries
//! could keep each other failing for ever. They therefore have a *budget*, which commits pay into.
//!
//! A retry that a lock has [put in line](amalgam_wire::Abort::in_line) waits for its invitation instead, and then needs
//! no budget, since the lock has room for it.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, NEVER_BEGUN, Reason, TxnId, local::Begin};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::{FxHashMap, FxHashSet};

use super::queue::{FRESH, Line};
use crate::Time;

/// A pause lasts for up to so many times the transaction's age, and so grows with each try.
const AGES: u32 = 3;
pub(super) const PAUSE_MAX: Duration = Duration::from_secs(1);
/// However young the transaction is, it takes so long for a queue to move, and for a failure to pass.
const QUEUE_TIME: Duration = Duration::from_millis(30);
const TROUBLE_TIME: Duration = Duration::from_millis(250);
/// A retry costs one, which it gets back unless the crowd makes it fail. Every commit earns this much.
const EARNED_BY_COMMIT: f64 = 0.1;
/// The backlog leaves half of it to fresh retries.
const BUDGET_MAX: f64 = 16.0;
/// Any server may invite anybody, so these need a bound.
const EARLY_INVITATIONS_MAX: usize = 1 << 16;

#[derive(Clone, Copy, Default)]
pub(super) struct Pause {
    pub until: Time,
    /// It goes on while this host is away.
    pub lost_host: Option<HostId>,
    pub line: Line,
}

/// The abort of a try that may be repeated.
struct Setback {
    at: Time,
    reason: Reason,
    lost_host: Option<HostId>,
    line: Line,
}

pub(super) struct Retries {
    random: SmallRng,
    /// By age, which is how a retry is known. The newer half comes first. Nobody says when an owner gives
    /// up, so the older half is forgotten once all its pauses are over.
    pauses: [FxHashMap<u64, Setback>; 2],
    /// The tries whose invitations have come before their retries, in the same two halves, and whether they are awaited.
    invited: [FxHashMap<TxnId, bool>; 2],
    older_end_by: Time,
    budget: f64,
    /// The retries under way that it has paid for.
    paid: FxHashSet<TxnId>,
    /// And those that were invited.
    guests: FxHashSet<TxnId>,
}

impl Retries {
    pub fn new(seed: u64) -> Self {
        let (pauses, invited, older_end_by, paid, guests) = Default::default();
        let random = SmallRng::seed_from_u64(seed);
        Self { random, pauses, invited, older_end_by, budget: BUDGET_MAX, paid, guests }
    }

    pub fn can_afford(&self, is_backlog: bool) -> bool {
        self.budget >= if is_backlog { BUDGET_MAX / 2.0 } else { 1.0 }
    }

    pub fn pay_for(&mut self, txn: TxnId) {
        self.budget = (self.budget - 1.0).max(0.0);
        self.paid.insert(txn);
    }

    pub fn note_invited_begin(&mut self, txn: TxnId) {
        self.guests.insert(txn);
    }

    pub fn note_end(&mut self, now: Time, txn: TxnId, age: u64, abort: Option<&Abort>) {
        let paid = f64::from(self.paid.remove(&txn));
        let earned = match abort.map(Abort::reason) {
            None | Some(Reason::Requested) => paid + EARNED_BY_COMMIT,
            Some(Reason::Overload | Reason::Conflict) if !abort.is_some_and(Abort::is_behind) => {
                0.0
            }
            // It was no part of a crowd, and those who need a dead host must not hold up the others.
            Some(_) => paid,
        };
        self.budget = BUDGET_MAX.min(self.budget + earned);
        let again = self.guests.remove(&txn);
        if let Some(abort) = abort {
            let line = if abort.is_in_line() { Line::Waiting { txn, again } } else { Line::None };
            self.note_abort(now, age, abort, line);
        }
    }

    pub fn note_invitation(&mut self, now: Time, txn: TxnId, is_awaited: bool) {
        self.forget(now);
        if self.invited[0].len() < EARLY_INVITATIONS_MAX {
            self.invited[0].insert(txn, is_awaited);
        }
    }

    /// Also for a retry that has waited in vain to begin, so that the next one keeps its place in line.
    pub fn note_abort(&mut self, now: Time, age: u64, abort: &Abort, line: Line) {
        let reason = match abort.reason() {
            it @ (Reason::Failure | Reason::Conflict | Reason::Overload) => it,
            // What stopped a victim or a late one is over, and the others are not tried again.
            Reason::Deadlock | Reason::Timeout | Reason::Requested | Reason::Vetoed => return,
        };
        self.forget(now);
        self.pauses[0].insert(age, Setback { at: now, reason, lost_host: abort.lost_host, line });
    }

    fn forget(&mut self, now: Time) {
        if now >= self.older_end_by {
            self.pauses[1] = std::mem::take(&mut self.pauses[0]);
            self.invited[1] = std::mem::take(&mut self.invited[0]);
            self.older_end_by = now + PAUSE_MAX;
        }
    }

    /// The pause of a try that asks to begin on host `here`.
    pub fn take(&mut self, now: Time, here: HostId, begin: &Begin) -> Pause {
        let Some(age) = begin.age else { return Pause::default() };
        if age == NEVER_BEGUN {
            return Pause { until: self.again(now), lost_host: Some(here), line: Line::None };
        }
        let setback = self.pauses.iter_mut().find_map(|it| it.remove(&age));
        let Some(Setback { at, reason, lost_host, line }) = setback else {
            return Pause::default();
        };
        if let Line::Waiting { txn, .. } = line {
            return match self.invited.iter_mut().find_map(|it| it.remove(&txn)) {
                Some(is_awaited) => Pause { line: line.invited(is_awaited), ..Pause::default() },
                None => Pause { until: Time(u64::MAX), lost_host, line },
            };
        }
        if reason == Reason::Overload && lost_host.is_some() {
            return Pause { until: at, lost_host, line };
        }
        let age = at.since(Time(age));
        let longest = match reason == Reason::Failure {
            true => (AGES * age).clamp(TROUBLE_TIME, PAUSE_MAX),
            // A healthy hot lock has room again after one turn. An owner with few tries must not risk one on that.
            false if begin.can_yield() && age < FRESH => age / 2,
            false => (AGES * age).clamp(QUEUE_TIME, PAUSE_MAX),
        };
        let until = at + self.random.random_range(Duration::ZERO..=longest);
        Pause { until, lost_host, line }
    }

    /// When to look again whether a lost host is back, or there is budget.
    pub fn again(&mut self, now: Time) -> Time {
        now + self.random.random_range(Duration::from_micros(1)..=TROUBLE_TIME)
    }
}
