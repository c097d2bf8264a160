//! The requests that wait to begin, served by adaptive LIFO.
//!
//! A short queue is served in order. A request that has been due for long is *backlog*. While there is a
//! backlog the newest request goes first, so new owners see the usual latency as soon as an overload ends.
//! The backlog gets the spare room, and some turns in each epoch so that it does not starve.
//!
//! After a fault the backlog is the retries of all that the fault struck. A first try never waits behind those,
//! except for their first turn in each epoch.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{HostId, Marks, NEVER_BEGUN, TxnId, local::Begin};
use rustc_hash::FxHashMap;

use super::{retries::PAUSE_MAX, window::FEW};
use crate::{SessionId, Time, by_session};

/// A request that has been due for this long is backlog.
pub(super) const FRESH: Duration = Duration::from_millis(100);
/// Nobody passes a request that has been due for this long.
const OVERDUE: Duration = Duration::from_secs(5);
/// A place or an invitation can be lost, so a retry asks again by itself when its lock has said nothing for this long.
const LINE_WAIT_MAX: Duration = Duration::from_millis(2500);
/// A first try is looked for among so many of the newest requests.
const LOOKS_MAX: usize = 256;

/// When a request is due, and its number in order of arrival.
pub(super) type Place = (Time, u64);

/// An owner's request to begin.
pub(crate) struct Request {
    pub session: SessionId,
    pub begin: Begin,
    pub since: Time,
    /// The host whose loss ended the last try. A retry pauses while it is away.
    pub(super) lost_host: Option<HostId>,
    pub(super) line: Line,
}

/// A retry's part in the line of a lock.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Line {
    #[default]
    None,
    /// Under the id of the try that was turned away. It is *again* if that try had been invited, most likely by another lock.
    Waiting { txn: TxnId, again: bool },
    /// It is *awaited* if the lock gives way to fresh work, and would otherwise stand idle.
    Invited { again: bool, is_awaited: bool },
}

impl Line {
    pub fn is_invited(self) -> bool {
        matches!(self, Self::Invited { .. })
    }

    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Invited { is_awaited: true, .. })
    }

    /// The same after its invitation.
    pub fn invited(self, is_awaited: bool) -> Self {
        Self::Invited { again: matches!(self, Self::Waiting { again: true, .. }), is_awaited }
    }
}

#[derive(Default)]
pub(super) struct Queue {
    requests: BTreeMap<Place, Request>,
    /// Those that wait in a line.
    in_line: FxHashMap<TxnId, Place>,
    /// When each is due, by its session and its number.
    by_session: BTreeMap<(SessionId, u64), Time>,
    arrivals: u64,
    /// How many of the backlog have begun in this epoch.
    pub backlog_begun: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.requests.len()
    }

    pub fn push(&mut self, due: Time, request: Request) -> Place {
        self.arrivals += 1;
        if let Line::Waiting { txn, .. } = request.line {
            self.in_line.insert(txn, (due, self.arrivals));
        }
        self.by_session.insert((request.session, self.arrivals), due);
        self.requests.insert((due, self.arrivals), request);
        (due, self.arrivals)
    }

    pub fn has(&self, place: &Place) -> bool {
        self.requests.contains_key(place)
    }

    pub fn take(&mut self, place: Place) -> Option<Request> {
        let request = self.requests.remove(&place)?;
        self.by_session.remove(&(request.session, place.1));
        if let Line::Waiting { txn, .. } = request.line {
            self.in_line.remove(&txn);
        }
        Some(request)
    }

    /// Makes the retry of this try due. False if it is not here.
    pub fn invite(&mut self, now: Time, txn: TxnId, is_awaited: bool) -> bool {
        let request = self.take_from_line(txn);
        request
            .map(|it| self.push(now, Request { line: it.line.invited(is_awaited), ..it }))
            .is_some()
    }

    /// Lets the retry of this try wait on for its invitation.
    pub fn keep_in_line(&mut self, now: Time, txn: TxnId) {
        if let Some(request) = self.take_from_line(txn) {
            self.push(now + LINE_WAIT_MAX, request);
        }
    }

    fn take_from_line(&mut self, txn: TxnId) -> Option<Request> {
        self.take(*self.in_line.get(&txn)?)
    }

    pub fn push_backlog(&mut self, now: Time, request: Request) {
        self.push(backlog_end(now), request);
    }

    /// Takes the request whose turn it is, and says whether it was backlog.
    pub fn pop(&mut self, now: Time, has_spare_room: bool) -> Option<(Request, bool)> {
        let mut due = self.requests.range(..=(now, u64::MAX)).map(|(&place, _)| place);
        let is_fresh = |&(due, _): &Place| due > backlog_end(now);
        let oldest = due.next()?;
        let waited = now.since(oldest.0);
        if !is_fresh(&oldest)
            && waited < OVERDUE
            && self.backlog_begun > 0
            && self.requests[&oldest].has_aborted()
            && let Some(place) = self.newest_first_try(now)
        {
            return Some((self.take(place)?, false));
        }
        let place = if is_fresh(&oldest) || self.backlog_begun < turns(waited) {
            oldest
        } else {
            due.next_back().filter(is_fresh).or(has_spare_room.then_some(oldest))?
        };
        Some((self.take(place)?, !is_fresh(&place)))
    }

    fn newest_first_try(&self, now: Time) -> Option<Place> {
        let mut newest = self.requests.range(..=(now, u64::MAX)).rev().take(LOOKS_MAX);
        newest.find(|(_, it)| it.begin.age.is_none()).map(|(&place, _)| place)
    }

    /// Takes the oldest of the backlog and of those in a line, of one session or of any.
    pub fn pop_backlog(&mut self, now: Time, session: Option<SessionId>) -> Option<Request> {
        let (&place, _) = self.requests.iter().find(|&(&(due, _), it)| {
            (it.is_old(now) || matches!(it.line, Line::Waiting { .. }) || due <= backlog_end(now))
                && session.is_none_or(|only| only == it.session)
        })?;
        self.take(place)
    }

    pub fn forget(&mut self, session: SessionId) {
        let own = self.by_session.range(by_session::numbers_of(session));
        let places = Vec::from_iter(own.map(|(&(_, number), &due)| (due, number)));
        places.into_iter().for_each(|place| _ = self.take(place));
    }

    pub fn extract(&mut self, is_it: impl Fn(&Request) -> bool) -> Vec<Request> {
        let places = Vec::from_iter(self.requests.iter().filter(|it| is_it(it.1)).map(|it| *it.0));
        places.into_iter().filter_map(|place| self.take(place)).collect()
    }

    /// Whether more are due than a stall of a moment would leave.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.requests.range(..=(now, u64::MAX)).nth(FEW).is_some()
    }

    /// When the next pause ends.
    pub fn next_due(&self, now: Time) -> Option<Time> {
        self.requests.range((now, u64::MAX)..).next().map(|(&(due, _), _)| due)
    }
}

impl Request {
    /// The marks that its transaction begins with.
    pub fn marks(&self, now: Time) -> Marks {
        let mut marks = Marks::empty();
        marks.set(Marks::CAN_YIELD, self.begin.can_yield());
        marks.set(Marks::HAS_RACED, self.begin.has_raced());
        marks.set(Marks::SNAPSHOT, self.begin.is_snapshot());
        marks.set(Marks::RETRY, self.begin.age.is_some());
        // The backlog has a place in every queue. If all the invited had that in a jam, the queues would keep each other long.
        let is_first_invitation = self.line == Line::Invited { again: false, is_awaited: true };
        marks.set(Marks::BACKLOG, self.is_old(now) && !is_first_invitation);
        marks.set(Marks::INVITED, self.line.is_invited());
        marks
    }

    /// Whether it is a retry that has been failing for so long that fresh work goes first.
    pub(super) fn is_old(&self, now: Time) -> bool {
        self.begin.age.is_some_and(|age| age == NEVER_BEGUN || now.since(Time(age)) >= PAUSE_MAX)
    }

    /// The age that its transaction has, or will have.
    pub(super) fn first_asked(&self) -> u64 {
        self.begin.age.filter(|&age| age != NEVER_BEGUN).unwrap_or(self.since.0)
    }

    /// A cutoff holds it back only so long that it can still begin.
    pub(super) fn may_wait_for_cutoff(&self, now: Time) -> bool {
        self.begin.can_yield() && now + 2 * FRESH < self.since + self.wait_max()
    }

    fn has_aborted(&self) -> bool {
        self.begin.age.is_some_and(|age| age != NEVER_BEGUN)
    }

    pub(super) fn timeout(&self) -> Duration {
        Duration::from_millis(self.begin.timeout_ms.into())
    }

    /// Half of its timeout. A request with very little time says nothing about the load by running out of it.
    pub(super) fn wait_max(&self) -> Duration {
        self.timeout().min((self.timeout() / 2).max(2 * FRESH))
    }

    pub(super) fn pause_ends_by(&self) -> Time {
        let longest = if let Line::Waiting { .. } = self.line { LINE_WAIT_MAX } else { PAUSE_MAX };
        self.since + longest.min(self.timeout() / 4)
    }
}

/// Whatever was due by then is backlog.
fn backlog_end(now: Time) -> Time {
    Time(now.0.saturating_sub(FRESH.as_micros() as u64))
}

/// How many of the backlog go first in an epoch, if its oldest has waited so long: the square of the seconds,
/// and a few at most. More would slow down the fresh work after a rush.
fn turns(waited: Duration) -> usize {
    match waited < OVERDUE {
        true => (waited.as_secs_f64().powi(2) as usize).clamp(1, FEW),
        false => usize::MAX,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_try_that_has_had_to_wait_still_passes_a_backlog_of_retries() {
        let (mut queue, at) = (Queue::default(), |ms: u64| Time((1 << 30) + ms * 1000));
        for (tag, due_ms) in (0..100).map(|tag| (tag, 10 * tag)) {
            let begin = Begin { tag, age: (tag != 80).then_some(at(0).0), ..Begin::default() };
            let (session, since) = (SessionId(1), at(due_ms));
            queue.push(since, Request { session, begin, since, lost_host: None, line: Line::None });
        }
        assert_eq!(queue.pop(at(2000), false).unwrap().0.begin.tag, 0);
        queue.backlog_begun = 1;
        assert_eq!(queue.pop(at(2000), false).unwrap().0.begin.tag, 80);
        assert_eq!(queue.pop(at(2000), false).unwrap().0.begin.tag, 1);
    }
}
