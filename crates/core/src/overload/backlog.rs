//! The pace of the old retries that wait in the lines of locks.
//!
//! A lock invites them as fast as it can serve them. But after a slow spell many locks do so at once. If that fills the
//! processors, every lock is held for longer, fresh work is turned away too, and the backlog never ends. So while
//! processors are busy and much fresh work is turned away, the backlog may add only a little to what the host commits.
//!
//! That does not bind a retry whose lock *gives way* to fresh work, since such a lock invites only as it falls free.

use std::{collections::BTreeSet, time::Duration};

use super::queue::Place;

/// For each commit, so many fresh tries may be turned away before there is a limit, and so many of the backlog may then begin.
const PER_COMMIT: f64 = 0.05;
/// Beyond so many, refused tries lengthen the holds that cause them. Below it, a full queue serves a hot key best.
const JAM_PER_COMMIT: f64 = 0.3;
/// The same while processors are busy, so that each refused try slows all others.
const JAM_PER_COMMIT_IF_BUSY: f64 = 0.2;
/// Fewer refusals than this say nothing about the fleet.
const JAM_REFUSALS_MIN: f64 = 8.0;
/// While timers are no later than this, the processors have room for the whole backlog.
const LATENESS_MAX: Duration = Duration::from_micros(250);
/// About how far those counts look back.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Backlog {
    /// How many may begin. `None` while there is no limit.
    turns: Option<f64>,
    /// One that was not invited has begun in this epoch.
    has_asked: bool,
    commits: f64,
    refusals: f64,
    /// In the order of their turns: those that are invited, and then by age. Some may have left the queue.
    waiting: BTreeSet<(bool, u64, Place)>,
}

impl Backlog {
    pub fn push(&mut self, is_invited: bool, age: u64, request: Place) {
        self.waiting.insert((!is_invited, age, request));
    }

    /// The request whose turn it is, if there is one. Without budget, one in each epoch may ask although it is not invited.
    pub fn pop(&mut self, has_budget: bool) -> Option<Place> {
        let &(is_uninvited, ..) = self.waiting.first()?;
        let may_ask = !is_uninvited || has_budget || !self.has_asked;
        let has_turn = may_ask && self.turns.is_none_or(|it| it >= 1.0);
        has_turn.then(|| self.waiting.pop_first())?.map(|(.., request)| request)
    }

    pub fn is_limited(&self) -> bool {
        self.turns.is_some()
    }

    /// Whether locks turn so much fresh work away that their queues may be spreading.
    pub fn sees_jam(&self) -> bool {
        let per_commit = if self.is_limited() { JAM_PER_COMMIT_IF_BUSY } else { JAM_PER_COMMIT };
        self.refusals > (per_commit * self.commits).max(JAM_REFUSALS_MIN)
    }

    pub fn note_begin(&mut self, is_uninvited: bool) {
        self.turns = self.turns.map(|it| it - 1.0);
        self.has_asked |= is_uninvited;
    }

    pub fn note_end(&mut self, has_committed: bool, is_fresh_refusal: bool) {
        self.commits += f64::from(has_committed);
        self.refusals += f64::from(is_fresh_refusal);
        self.turns = self.turns.map(|it| it + f64::from(has_committed) * PER_COMMIT);
    }

    /// The whole fleet gets one turn in each epoch, so that the backlog moves even if nothing commits.
    pub fn end_epoch(
        &mut self,
        length: Duration,
        lateness: Duration,
        hosts: u32,
        is_queued: impl Fn(&Place) -> bool,
    ) {
        let decay = (-length.div_duration_f64(MEMORY)).exp();
        (self.commits, self.refusals) = (self.commits * decay, self.refusals * decay);
        let is_limited =
            lateness > LATENESS_MAX && self.refusals > (PER_COMMIT * self.commits).max(1.0);
        let turns = self.turns.unwrap_or_default().min(1.0) + 1.0 / f64::from(hosts);
        (self.turns, self.has_asked) = (is_limited.then_some(turns), false);
        self.waiting.retain(|(.., request)| is_queued(request));
    }
}
