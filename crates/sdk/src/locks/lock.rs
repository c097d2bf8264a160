//! One lock: who holds it, who waits for it, and how much of that the detector has been told.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use amalgam_wire::{
    TxnId,
    deadlock::{Claim, Close, Standing, change::Kind::Remove},
};
use bytes::Bytes;

use super::{Marks, Mode, Rank, Ticket, reports::Reports};

/// A reader looks so far into a queue for another.
const FRONT: usize = 16;
/// At a counter a turn weighs as much as so many others, and so many waiters weigh one more.
const SHARED_TURN: usize = 3;
const SHARERS_PER_TURN: usize = 8;
/// A blocker counts as this much older than it is. So it goes first, and yet nobody is passed for ever.
const HEAD_START_US: u64 = 10_000_000;
/// A blocker goes first, so that its own queue does not wait for the whole of this one. So does one
/// that has waited for another lock, since that lock is likely to be wanted again.
const GOES_FIRST: Marks = Marks::BLOCKER.union(Marks::WAITED);

/// A waiter's place in the queue, which is in the order of these fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    /// Upgrades come first.
    standing: Standing,
    /// By its transaction's rank, unless it shares another's turn.
    turn: u64,
    /// The id of its claim.
    pub claim: u64,
}

#[derive(Debug)]
pub(super) struct Waiter {
    pub claim: Claim,
    pub ticket: Ticket,
    reported: bool,
    is_capped: bool,
}

#[derive(Debug, Default)]
pub(super) struct Lock {
    /// In order of transaction. An upgrade adds a claim, so that no claim ever changes its mode. An exclusive one is
    /// last, since no other transaction holds beside it.
    holders: VecDeque<Claim>,
    queue: BTreeMap<Place, Waiter>,
    /// How many of those wait to add.
    adders: usize,
    /// How many of them the cap does not count.
    uncapped: usize,
    /// The place of the last of the backlog that joined.
    backlog: Option<Place>,
    /// The detector has a copy for as long as a reported wait lasts.
    copy: Option<DetectorCopy>,
}

#[derive(Debug)]
struct DetectorCopy {
    queue: u64,
    waits: usize,
}

impl Lock {
    pub fn is_free(&self) -> bool {
        self.holders.is_empty() && self.queue.is_empty()
    }

    /// How many turns would come before that of a newcomer, unless it need not wait. Readers near the
    /// front share one, and so do all adders.
    pub fn turns_before(&self, mode: Mode) -> Option<usize> {
        let is_other = |holder: &Claim| Mode::of(holder) != mode;
        let must_wait = mode == Mode::Exclusive
            || !self.queue.is_empty()
            || self.holders.back().is_some_and(is_other);
        if !must_wait {
            return None;
        }
        let sharer = self.first_sharer(mode);
        let of_adders = self.first_sharer(Mode::Add);
        let of_adders = usize::from(of_adders.is_some_and(|it| sharer.is_none_or(|own| it < own)));
        let front = self.front().take_while(|(place, _)| sharer.is_none_or(|own| *place < own));
        let (ahead, readers) = front.fold((0, 0), |(ahead, readers), (_, waiter)| {
            (ahead + 1, readers + usize::from(!waiter.claim.exclusive))
        });
        let ahead = if sharer.is_some() { ahead } else { self.queue.len() - self.adders };
        Some((ahead - readers.saturating_sub(1) + of_adders).saturating_sub(self.uncapped))
    }

    /// The first few readers and writers in the queue.
    fn front(&self) -> impl Iterator<Item = (&Place, &Waiter)> {
        let others = self.queue.len() - self.adders;
        self.queue.iter().filter(|(_, waiter)| !waiter.claim.adds()).take(FRONT.min(others))
    }

    /// The place of the waiter whose turn a newcomer in this mode would share.
    fn first_sharer(&self, mode: Mode) -> Option<&Place> {
        let sharer = match mode {
            Mode::Shared => self.front().find(|(_, waiter)| !waiter.claim.exclusive),
            Mode::Add if self.adders > 0 => self.queue.iter().find(|(_, it)| it.claim.adds()),
            Mode::Add | Mode::Exclusive => None,
        };
        sharer.map(|(place, _)| place)
    }

    /// What so many turns weigh, if adders and readers take this lock in turn. Each of those turns lasts until the
    /// slowest of many has ended, and any number can join one. So the queue can be long although it has only two.
    pub fn weigh(&self, turns: usize, mode: Mode) -> usize {
        let has_adders =
            mode == Mode::Add || self.adders > 0 || self.holders.back().is_some_and(Claim::adds);
        let sharers = self.queue.len() - self.uncapped;
        if has_adders { turns * SHARED_TURN + sharers / SHARERS_PER_TURN } else { turns }
    }

    pub fn waiters(&self) -> usize {
        self.queue.len()
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.is_some_and(|place| self.queue.contains_key(&place))
    }

    pub fn holders(&self) -> impl Iterator<Item = &Claim> {
        self.holders.iter()
    }

    pub fn held_by(&self, txn: TxnId) -> Option<Mode> {
        self.holds_of(txn).next_back().map(Mode::of)
    }

    fn holds_of(&self, txn: TxnId) -> impl DoubleEndedIterator<Item = &Claim> {
        self.holders.range(self.places_of(txn))
    }

    fn places_of(&self, txn: TxnId) -> Range<usize> {
        self.holders.partition_point(|it| it.txn < txn)
            ..self.holders.partition_point(|it| it.txn <= txn)
    }

    /// Whether a new claim can be granted without waiting.
    pub fn admits(&self, claim: &Claim) -> bool {
        (self.queue.is_empty() || claim.standing() == Standing::Upgrading) && self.fits(claim)
    }

    fn fits(&self, claim: &Claim) -> bool {
        if claim.exclusive {
            self.holders.iter().all(|holder| holder.txn == claim.txn)
        } else {
            self.holders.back().is_none_or(|holder| !holder.conflicts_with(claim))
        }
    }

    pub fn hold(&mut self, mut claim: Claim, reports: &mut Reports) {
        claim.set_standing(Standing::Holding);
        claim.turn = None;
        self.holders.insert(self.places_of(claim.txn).end, claim);
        if let Some(copy) = &self.copy {
            reports.change(copy.queue, claim);
        }
    }

    pub fn let_go(&mut self, txn: TxnId, reports: &mut Reports) {
        for holder in self.holders.drain(self.places_of(txn)) {
            if let Some(copy) = &self.copy {
                reports.change(copy.queue, Remove(holder.id));
            }
        }
    }

    /// The heir's claim has a new id, so no proof of a wait for the old holder covers it.
    pub fn pass_on(&mut self, txn: TxnId, heir: TxnId, id: u64, reports: &mut Reports) {
        let strongest = self.holds_of(txn).next_back().copied();
        if let Some(strongest) = strongest {
            self.let_go(txn, reports);
            self.hold(Claim { id, txn: heir, ..strongest }, reports);
        }
    }

    /// Keeps the head of the queue ahead of a newcomer that would pass it by age alone. Victims of deadlocks come back
    /// at once with their old ages, and would pass it for ever. A reported turn never changes, so the head gets
    /// a new claim. Gives its transaction, and its old and new places.
    pub fn keep_head(
        &mut self,
        rank: Rank,
        id: u64,
        reports: &mut Reports,
    ) -> Option<(TxnId, Place, Place)> {
        let after_upgrades = Place { standing: Standing::Queued, turn: 0, claim: 0 };
        let (&old, head) = self.queue.range(after_upgrades..).next()?;
        if rank.marks.intersects(GOES_FIRST) || old.turn <= turn_of(rank) {
            return None;
        }
        // Half of the head start, so that it is seldom moved twice, and blockers still pass.
        let turn = (turn_of(rank) - 1).min(head.claim.age.saturating_add(HEAD_START_US / 2));
        let (mut head, new) = (self.queue.remove(&old)?, Place { turn, claim: id, ..old });
        (head.claim.id, head.claim.turn) = (id, Some(turn));
        if let Some(copy) = self.copy.as_ref().filter(|_| head.reported) {
            reports.change(copy.queue, Remove(old.claim));
            reports.change(copy.queue, head.claim);
        }
        self.backlog = self.backlog.map(|it| if it == old { new } else { it });
        let txn = head.claim.txn;
        self.queue.insert(new, head);
        Some((txn, old, new))
    }

    /// Readers share a turn, which leaves more of a hot lock's time for writers.
    pub fn enqueue(
        &mut self,
        mut claim: Claim,
        marks: Marks,
        ticket: Ticket,
        is_capped: bool,
    ) -> Place {
        let own_turn = turn_of(Rank { age: claim.age, marks });
        let sharer = self.first_sharer(Mode::of(&claim));
        let turn = sharer.map_or(own_turn, |place| place.turn.min(own_turn));
        self.adders += usize::from(claim.adds());
        self.uncapped += usize::from(!is_capped);
        claim.turn = Some(turn);
        let place = Place { standing: claim.standing(), turn, claim: claim.id };
        if marks.contains(Marks::BACKLOG) {
            self.backlog = Some(place);
        }
        self.queue.insert(place, Waiter { claim, ticket, reported: false, is_capped });
        place
    }

    pub fn dequeue(&mut self, place: Place, reports: &mut Reports) {
        let Some(waiter) = self.queue.remove(&place) else { return };
        self.adders -= usize::from(waiter.claim.adds());
        self.uncapped -= usize::from(!waiter.is_capped);
        if waiter.reported {
            self.end_reported_wait(reports);
            if let Some(copy) = &self.copy {
                reports.change(copy.queue, Remove(place.claim));
            }
        }
    }

    /// Gives the lock to the head of the queue, if it can have it.
    pub fn grant_next(&mut self, reports: &mut Reports) -> Option<Waiter> {
        self.queue.values().next().filter(|head| self.fits(&head.claim))?;
        let (_, head) = self.queue.pop_first()?;
        self.adders -= usize::from(head.claim.adds());
        self.uncapped -= usize::from(!head.is_capped);
        if head.reported {
            self.end_reported_wait(reports);
        }
        self.hold(head.claim, reports);
        Some(head)
    }

    /// Tells the detector of a wait that has lasted.
    pub fn report(&mut self, key: &Bytes, place: Place, reports: &mut Reports) {
        let Some(waiter) = self.queue.get_mut(&place) else { return };
        let copy = self.copy.get_or_insert_with(|| {
            let queue = waiter.claim.id;
            reports.open(queue, key, false);
            self.holders.iter().for_each(|&it| reports.change(queue, it));
            DetectorCopy { queue, waits: 0 }
        });
        copy.waits += 1;
        waiter.reported = true;
        reports.change(copy.queue, waiter.claim);
    }

    fn end_reported_wait(&mut self, reports: &mut Reports) {
        let Some(copy) = &mut self.copy else { return };
        copy.waits -= 1;
        if copy.waits == 0 {
            reports.change(copy.queue, Close {});
            self.copy = None;
        }
    }

    /// The claims that the waiter at `place` waits for, holders first.
    pub fn obstacles(&self, place: Place) -> impl Iterator<Item = &Claim> {
        let ahead = self.queue.range(..place).map(|(_, waiter)| &waiter.claim);
        self.holders.iter().chain(ahead).filter(move |other| self.conflicts(place, other))
    }

    /// Whether this claim is one of those. `queued` is its place, if it waits for some lock.
    pub fn is_obstacle(&self, place: Place, claim: (TxnId, u64), queued: Option<Place>) -> bool {
        let ahead = queued.filter(|&other| other < place).and_then(|other| self.queue.get(&other));
        let other = self
            .holds_of(claim.0)
            .find(|held| held.id == claim.1)
            .or(ahead.map(|waiter| &waiter.claim));
        other.is_some_and(|other| (other.txn, other.id) == claim && self.conflicts(place, other))
    }

    fn conflicts(&self, place: Place, other: &Claim) -> bool {
        let wait = self.queue.get(&place).map(|waiter| waiter.claim);
        wait.is_some_and(|wait| wait.txn != other.txn && wait.conflicts_with(other))
    }
}

fn turn_of(Rank { age, marks }: Rank) -> u64 {
    if marks.intersects(GOES_FIRST) { age } else { age.saturating_add(HEAD_START_US) }
}
