//! Which claims are worth a quick search, and when. Nothing here costs a message.
//!
//! On a hot key nearly everybody waits for somebody older, who is about to commit. A cycle is
//! different in two ways. Somewhere in it an older transaction waits for a younger one, so such a wait
//! is searched at once, and again while it lasts. And its locks stop, so any other claim is searched
//! only if its lock has not changed hands for longer than a transaction should need.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    Time, TxnId,
    deadlock::{Claim, Queue, Standing},
};

use super::{
    Transactions,
    patience::RoundTrip,
    queues::{ClaimId, Queues},
};

/// A lock has stopped after this many round trips: enough for a holder's remaining calls.
const STOP_ROUND_TRIPS: u32 = 6;

/// The pause before a search is repeated, which doubles each time.
const FIRST_PAUSE_MIN: Duration = Duration::from_millis(4);
const REPEATS_MAX: u32 = 5;
/// A later search would be too late for the promise, and the sweeps will have come by then.
const PAUSE_MAX: Duration = Duration::from_secs(3);

/// A server can report faster than its claims are looked at. Those beyond this many are left to the sweeps.
const PLANNED_MAX: usize = 1 << 17;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Suspect {
    claim: ClaimId,
    reported: Time,
    searches: u32,
}

/// Where a quick search begins.
pub(super) struct Start {
    pub origin: TxnId,
    /// What it waits for. A holder has none.
    pub wait: Option<Queue>,
    pub waits_for_younger: bool,
}

#[derive(Default)]
pub(super) struct Suspects {
    planned: BTreeSet<(Time, Suspect)>,
}

impl Suspects {
    pub fn add(&mut self, now: Time, claim: ClaimId) {
        if self.planned.len() < PLANNED_MAX {
            self.planned.insert((now, Suspect { claim, reported: now, searches: 0 }));
        }
    }

    /// Has it searched again a little later, if it still stands then.
    pub fn repeat(&mut self, now: Time, suspect: Suspect, round_trip: RoundTrip) {
        let pause = FIRST_PAUSE_MIN.max(round_trip.usual() * 2) * (1 << suspect.searches);
        if suspect.searches < REPEATS_MAX && pause <= PAUSE_MAX {
            self.planned
                .insert((now + pause, Suspect { searches: suspect.searches + 1, ..suspect }));
        }
    }

    pub fn poll(
        &mut self,
        now: Time,
        queues: &Queues,
        txns: &impl Transactions,
        round_trip: RoundTrip,
        looks_left: &mut usize,
    ) -> Option<(Suspect, Start)> {
        loop {
            self.planned.first().filter(|(due, _)| *due <= now)?;
            *looks_left = looks_left.checked_sub(1)?;
            let (_, suspect) = self.planned.pop_first()?;
            let Some(start) = Start::at(suspect.claim, queues, txns) else { continue };
            let stops_at = suspect.reported + round_trip.usual() * STOP_ROUND_TRIPS;
            // A new holder is a suspect itself, and a search from it covers all who wait behind.
            let has_moved =
                start.wait.is_some() && queues.has_moved(suspect.claim, suspect.reported);
            if start.waits_for_younger || (!has_moved && stops_at <= now) {
                return Some((suspect, start));
            } else if !has_moved {
                self.planned.insert((stops_at, suspect));
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.planned.first().map(|&(due, _)| due)
    }
}

impl Start {
    /// None if the claim has gone, or all that it leads to is ending.
    fn at(id: ClaimId, queues: &Queues, txns: &impl Transactions) -> Option<Self> {
        let own = queues.claim(id).filter(|it| !txns.is_ending(it.txn))?;
        let Some(mut wait) = queues.excerpt(id, None) else {
            return Some(Self { origin: own.txn, wait: None, waits_for_younger: false });
        };
        let claims = wait.claims.len();
        wait.claims.retain(|claim| !txns.is_ending(claim.txn));
        if wait.claims.len() == 1 || (wait.pool && wait.claims.len() < claims) {
            return None;
        }
        let age = |claim: &Claim| match claim.standing() {
            Standing::Holding => txns.age(claim.txn).unwrap_or(u64::MAX),
            _ => claim.age,
        };
        let is_younger = |other: &Claim| other.txn != own.txn && age(other) >= own.age;
        let waits_for_younger = wait.claims.iter().any(is_younger);
        Some(Self { origin: own.txn, wait: Some(wait), waits_for_younger })
    }
}
