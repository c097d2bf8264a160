//! Keeps retries from feeding the trouble that caused them.
//!
//! A try that fails has used the network and held locks almost like one that commits. If everybody
//! keeps trying, the load multiplies, locks are held longer, and still more tries fail: a stall of a
//! moment would never end. So a retry needs a token, and waits for one before it begins, holding
//! nothing. Commits earn tokens. Retries that succeed thus cost nothing and drain a backlog as fast
//! as it goes, while those that fail stay a small part of the load.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::local::Begin;
use rustc_hash::FxHashSet;

use crate::{SessionId, Time};

/// Savings are counted in the time that it takes to earn them without any commit.
const TOKEN: Duration = Duration::from_millis(50);
const TOKENS_MAX: u32 = 8;
const FIRST_TRIES_PER_TOKEN: u32 = 4;
/// Time earns half as much after each retry that meets overload, and twice as much after each that
/// commits. Or a thousand quiet hosts would together retry far more than they ever begin.
const HALVINGS_MAX: u32 = 5;

/// A retry that has waited this long is refused, so that its owner hears something.
const WAIT_MAX: Duration = Duration::from_secs(1);
const VICTIMS_MAX: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Retries {
    saved: Duration,
    earned_until: Time,
    halvings: u32,
    /// With when each gives up.
    waiting: VecDeque<(Time, SessionId, Begin)>,
    /// The ages of the victims of deadlocks. What stopped those is over, so they need no token.
    victims: FxHashSet<u64>,
}

pub(super) enum Turn {
    Go(SessionId, Begin),
    GiveUp(SessionId, Begin),
}

impl Retries {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn needs_token(&mut self, begin: &Begin) -> bool {
        begin.age.is_some_and(|age| !self.victims.remove(&age))
    }

    pub fn push(&mut self, now: Time, session: SessionId, begin: Begin) {
        self.waiting.push_back((now + WAIT_MAX, session, begin));
    }

    pub fn note_commit(&mut self, had_token: bool) {
        self.halvings = self.halvings.saturating_sub(had_token.into());
        self.earn(if had_token { TOKEN } else { TOKEN / FIRST_TRIES_PER_TOKEN });
    }

    pub fn note_overload(&mut self, had_token: bool) {
        self.halvings = HALVINGS_MAX.min(self.halvings + u32::from(had_token));
    }

    pub fn note_victim(&mut self, age: u64) {
        if self.victims.len() == VICTIMS_MAX {
            self.victims.clear();
        }
        self.victims.insert(age);
    }

    pub fn forget(&mut self, session: SessionId) {
        self.waiting.retain(|&(_, owner, _)| owner != session);
    }

    pub fn poll(&mut self, now: Time) -> Option<Turn> {
        let &(until, session, begin) = self.waiting.front()?;
        self.earn(now.since(self.earned_until) / (1 << self.halvings));
        self.earned_until = now;
        let turn = match self.saved.checked_sub(TOKEN) {
            Some(left) => {
                self.saved = left;
                Turn::Go(session, begin)
            }
            None if until <= now => Turn::GiveUp(session, begin),
            None => return None,
        };
        self.waiting.pop_front();
        Some(turn)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let &(until, ..) = self.waiting.front()?;
        let missing = TOKEN.saturating_sub(self.saved) * (1 << self.halvings);
        // Time counts whole microseconds, and a wake-up that comes early would earn too little.
        let missing = Duration::from_micros(missing.as_nanos().div_ceil(1000) as u64);
        Some(until.min(self.earned_until + missing))
    }

    fn earn(&mut self, amount: Duration) {
        self.saved = (self.saved + amount).min(TOKEN * TOKENS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a crowd of retries may begin in one second, and how many are then refused.
    fn admitted(end: impl Fn(&mut Retries)) -> (usize, usize) {
        let (mut retries, start) = (Retries::default(), Time(1 << 30));
        let retry = Begin { tag: 1, timeout_ms: 1, age: Some(1) };
        (0..500).for_each(|_| retries.push(start, SessionId(1), retry));
        let (mut begun, mut refused) = (0, 0);
        while let Some(now) = retries.wake_at().map(|at| at.max(start)) {
            match retries.poll(now).unwrap() {
                Turn::Go(..) => begun += 1,
                Turn::GiveUp(..) => refused += 1,
            }
            end(&mut retries);
        }
        (begun, refused)
    }

    #[test]
    fn retries_that_fail_trickle_and_those_that_succeed_flow() {
        assert_eq!(admitted(|_| {}), (28, 472));
        assert_eq!(admitted(|retries| retries.note_overload(true)), (8, 492));
        assert_eq!(admitted(|retries| retries.note_commit(true)), (500, 0));
    }
}
