//! Who may begin, and when. None of it affects an outcome.
//!
//! Every request to begin passes one queue, where it holds nothing and so delays nobody. It leaves
//! when it is due, which for a retry is after a pause (see [`retries`]), the [`limit`] has room and
//! the [`slow_start`] allows it.
//!
//! A short queue is served in order. Whoever has been due for long, or has been failing for a second, is
//! *backlog*, and gets only spare room and budget, oldest first. A younger retry that finds the budget
//! spent pauses again instead, or it would wait behind the whole backlog of a rush that is over.
//! While there is a backlog the newest of the others goes first.
//! So most owners see the usual latency, and all new ones do as soon as an overload ends. The backlog has
//! some turns in each epoch in any case, more as its oldest gets older, and in the end all of them.
//!
//! When locks begin to thrash, work that cannot be tried again is *held* here, since a lock would have to
//! turn it away. It must not then fall upon the locks all at once. So it joins the backlog, under a [`lock_limit`], if
//! much of its user's work meets busy locks, and is otherwise only spread out.

mod limit;
mod lock_limit;
mod retries;
mod slow_start;

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId, NEVER_BEGUN, Outcome, Reason, TxnId,
    local::{Begin, Finished},
    peer::{Ping, Pong},
};

use self::{
    limit::{EPOCH, FEW, Limit},
    lock_limit::LockLimit,
    retries::{PAUSE_MAX, Pause, Retries},
    slow_start::{ROUND, SlowStart, WIDE_FLEET_HOSTS},
};
use crate::{
    SessionId, Time,
    contention::{Record, Records},
    context::Context,
    replica::Standing,
    txn::Manager,
};

/// Whoever has been due for this long is backlog.
const FRESH: Duration = Duration::from_millis(100);
/// The backlog begins only while less than this share of the limit is in use.
const BACKLOG_SHARE: f64 = 0.25;
/// Nobody passes one who has been due for this long.
const OVERDUE: Duration = Duration::from_secs(5);
/// Work that was held, and needs no limit, is let go over so many times as long.
const RELEASE_FACTOR: u32 = 4;
/// As many may wait to begin as may be under way, and this many in any case.
const QUEUE_LENGTH_MIN: usize = 256;

/// When one is due, and then its arrival.
type Place = (Time, u64);

pub(crate) struct Admission {
    queue: BTreeMap<Place, Applicant>,
    arrivals: u64,
    limit: Limit,
    lock_limit: Option<LockLimit>,
    slow_start: SlowStart,
    retries: Retries,
    /// How many of the backlog have begun in this epoch.
    backlog_begun: usize,
    ping_at: Time,
    /// The peer that was the first to answer the latest pings, and when those were sent.
    nearest: Option<(HostId, Time)>,
    /// The quickest answer of each peer that has been pinged while the network had room.
    distances: BTreeMap<HostId, Duration>,
    wake_at: Option<Time>,
}

struct Applicant {
    session: SessionId,
    begin: Begin,
    since: Time,
    pause: Pause,
    is_held: bool,
}

impl Admission {
    pub fn new(seed: u64) -> Self {
        let (queue, limit, retries) = (BTreeMap::new(), Limit::default(), Retries::new(seed));
        let slow_start = SlowStart::default();
        Self {
            queue,
            arrivals: 0,
            limit,
            lock_limit: None,
            slow_start,
            retries,
            backlog_begun: 0,
            ping_at: Time::default(),
            nearest: None,
            distances: BTreeMap::new(),
            wake_at: None,
        }
    }

    pub fn handle_begin(&mut self, cx: &mut Context, session: SessionId, begin: Begin) {
        let pause = self.retries.take(cx.now, cx.config.host, begin.age);
        if begin.age.is_none() {
            self.slow_start.note_first_try();
        }
        let applicant = Applicant { session, begin, since: cx.now, pause, is_held: false };
        let is_full = self.queue.len() >= cx.config.transactions_max.max(QUEUE_LENGTH_MIN);
        if is_full && !self.bump(cx, None, too_busy()) {
            return applicant.refuse(cx, too_busy());
        }
        if pause.until > cx.now {
            cx.out.count("retries_paused");
        } else if !self.has_room(1.0) || self.slow_start.is_on() {
            cx.out.count("begins_delayed");
        }
        self.enqueue(pause.until.clamp(cx.now, applicant.pause_ends_by()), applicant);
    }

    /// Refuses the oldest of the backlog, of one session or of any, to make way for a newcomer. False if
    /// there is none.
    pub fn bump(&mut self, cx: &mut Context, session: Option<SessionId>, abort: Abort) -> bool {
        let is_it = |(place, it): (&Place, &Applicant)| {
            let is_backlog = is_old(cx.now, it.begin) || is_backlog(cx.now, *place);
            (is_backlog && session.is_none_or(|only| only == it.session)).then_some(*place)
        };
        let oldest = self.queue.iter().find_map(is_it).and_then(|it| self.queue.remove(&it));
        oldest.map(|applicant| applicant.refuse(cx, abort)).is_some()
    }

    /// Another host has answered a call of a transaction that has met no lock wait.
    pub fn handle_return(&mut self, took: Duration) {
        self.limit.note_call(took);
    }

    /// A host without guardians has no proofs to time. So now and then it pings one that has just answered, and
    /// the nearest that it knows. Only the first answer counts, since a far or slow peer is no sign of a full network.
    pub fn time_round_trip(&mut self, cx: &mut Context, peer: HostId) {
        if !cx.replicas.has_guardians() && peer != cx.config.host && cx.now >= self.ping_at {
            self.ping_at = cx.now + ROUND / 2;
            let nearest = self.nearest.map(|(host, _)| host).filter(|&it| it != peer);
            for host in nearest.into_iter().chain([peer]) {
                cx.send(host, Ping { sent_us: Some(cx.now.0) });
            }
        }
    }

    /// The near peer may fail to answer. What is timed instead must not include how much further the other is.
    pub fn handle_pong(&mut self, now: Time, from: HostId, pong: Pong) {
        let Some(sent) = pong.sent_us.map(Time).filter(|&sent| sent <= now) else { return };
        let took = now.since(sent);
        if self.slow_start.is_calm() || self.distances.contains_key(&from) {
            self.distances.entry(from).and_modify(|it| *it = took.min(*it)).or_insert(took);
        }
        if self.nearest.is_none_or(|(_, latest)| latest < sent) {
            self.nearest = Some((from, sent));
            let distances = self.distances.get(&from).zip(self.distances.values().min());
            let further = distances.map_or(Duration::ZERO, |(&own, &least)| own - least);
            self.slow_start.note_poll(took - further);
        }
    }

    /// A transaction that was born here has ended.
    pub fn handle_ended(&mut self, now: Time, txn: TxnId, age: u64, abort: Option<&Abort>) {
        self.limit.note_end(txn);
        self.lock_limit.iter_mut().for_each(|it| it.limit.note_end(txn));
        if abort.is_none() {
            self.slow_start.note_commit();
        }
        self.retries.note_end(now, txn, age, abort);
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.queue.retain(|_, applicant| applicant.session != session);
    }

    /// Begins the next transaction that may, and says when it asked to, and what its owner's record is.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        txns: &mut Manager,
        records: &Records,
    ) -> Option<(TxnId, Begin, Time, Record)> {
        while txns.roots() < cx.config.transactions_max
            && !cx.is_reopening()
            && let Some(place) = self.next(cx.now).or_else(|| self.next_passer(cx.now, records))
            && self.slow_start.lets_in(cx.now)
        {
            let applicant = self.queue.remove(&place)?;
            let Applicant { session, begin, since, pause, is_held } = applicant;
            let record @ Record { thrashing, .. } = records.of(session);
            let is_doomed = pause.lost_host.is_some_and(|host| is_away(cx, host));
            let is_backlog = is_backlog(cx.now, place);
            // One that will fail at once costs little, and must not use up the budget of the others.
            let must_pay = begin.age.is_some() && !is_doomed;
            let is_old = is_old(cx.now, begin);
            let lacks_budget = must_pay && !is_backlog && !self.retries.can_afford(false);
            if thrashing.holds_back(cx.now)
                && !begin.can_yield()
                && cx.now + EPOCH < applicant.hold_ends_by()
            {
                cx.out.add("begins_held", (!is_held).into());
                self.enqueue(cx.now + EPOCH, Applicant { is_held: true, ..applicant });
            } else if is_held {
                let due = if thrashing.is_common() && !record.meets_no_locks {
                    let new = || LockLimit::new(&self.limit, self.queue.keys().copied());
                    self.lock_limit.get_or_insert_with(new).impose(record.user);
                    // The hold earns it no more turns, or the backlog would crowd the locks again.
                    backlog_time(cx.now)
                } else {
                    let left = applicant.hold_ends_by().since(cx.now);
                    self.retries.within(cx.now, left.min(RELEASE_FACTOR * thrashing.length()))
                };
                self.enqueue(due, Applicant { is_held: false, ..applicant });
            } else if (is_doomed || lacks_budget && !is_old) && cx.now < applicant.pause_ends_by() {
                let due = self.retries.again(cx.now).min(applicant.pause_ends_by());
                self.enqueue(due, applicant);
            } else if lacks_budget || must_pay && is_old && !is_backlog {
                self.enqueue(backlog_time(cx.now), applicant);
            } else if let Some(txn) = txns.begin(cx, session, begin, since) {
                self.backlog_begun += usize::from(is_backlog);
                self.limit.note_begin(txn);
                if let Some(lock_limit) = self.lock_limit.as_mut().filter(|it| it.binds(record)) {
                    lock_limit.limit.note_begin(txn);
                }
                self.slow_start.note_begin(cx.now);
                // The backlog's turn is free, or it would use up the half that is kept for fresh retries.
                if must_pay && (!is_backlog || self.retries.can_afford(true)) {
                    self.retries.pay_for(txn);
                }
                return Some((txn, begin, since, record));
            }
        }
        None
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &mut Manager) {
        let (took, awaited_since) = txns.take_round_trip();
        if let Some(took) = took {
            self.slow_start.note_poll(took);
        }
        let is_wide = cx.config.placement.hosts() >= WIDE_FLEET_HOSTS;
        if is_wide {
            self.slow_start.start_if_jammed(cx.now, awaited_since);
        }
        if self.slow_start.is_due(cx.now) {
            if self.queue.first_key_value().is_some_and(|(&place, _)| is_backlog(cx.now, place)) {
                self.slow_start.note_backlog();
            }
            self.slow_start.tick(cx.now, cx.peers.take_answers(cx.now), is_wide);
            if self.slow_start.is_on() {
                cx.out.count("slow_start_rounds");
            }
        }
        cx.strain.is_network_full = self.slow_start.is_on();
        // A stall of a moment leaves only a few waiting.
        let is_crowded = self.queue.range(..=(cx.now, u64::MAX)).nth(FEW).is_some();
        let is_queued = |place: &Place| self.queue.contains_key(place);
        self.lock_limit.take_if(|it| !it.tick(cx.now, cx.peers.lull(), is_crowded, is_queued));
        if self.limit.tick(cx.now, cx.strain.is_high(), cx.peers.lull(), is_crowded) {
            self.backlog_begun = 0;
            let expired =
                self.queue.extract_if(.., |_, it| cx.now.since(it.since) >= it.wait_max());
            for (_, applicant) in expired.collect::<Vec<_>>() {
                let abort = match applicant.wait_max() == applicant.timeout() {
                    true => {
                        Abort::new(Reason::Timeout, "its deadline passed before it could begin")
                    }
                    false => too_busy(),
                };
                applicant.refuse(cx, abort);
            }
        }
        let next_due = self.queue.range((cx.now, u64::MAX)..).next().map(|(&(due, _), _)| due);
        let next_look = (!self.queue.is_empty()).then(|| cx.now + EPOCH / 2);
        self.wake_at = next_due.into_iter().chain(next_look).min();
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }

    fn enqueue(&mut self, due: Time, applicant: Applicant) {
        self.arrivals += 1;
        self.queue.insert((due, self.arrivals), applicant);
        self.lock_limit.iter_mut().for_each(|it| _ = it.passers.insert((due, self.arrivals)));
    }

    fn has_room(&self, share: f64) -> bool {
        self.limit.has_room(share) && self.lock_limit.iter().all(|it| it.limit.has_room(share))
    }

    /// The place of the one whose turn it is, if the limits have room for that one.
    fn next(&self, now: Time) -> Option<Place> {
        let due = self.queue.range(..=(now, u64::MAX)).map(|(&place, _)| place);
        self.choose(now, due, |share| self.has_room(share))
    }

    /// The same among those whom the limit after lock thrashing does not bind.
    fn next_passer(&mut self, now: Time, records: &Records) -> Option<Place> {
        loop {
            let lock_limit = self.lock_limit.as_ref()?;
            let due = lock_limit.passers.range(..=(now, u64::MAX)).copied();
            let place = self.choose(now, due, |share| self.limit.has_room(share))?;
            if self.queue.get(&place).is_some_and(|it| !lock_limit.binds(records.of(it.session))) {
                return Some(place);
            }
            self.lock_limit.as_mut()?.passers.remove(&place);
        }
    }

    fn choose(
        &self,
        now: Time,
        mut due: impl DoubleEndedIterator<Item = Place>,
        has_room: impl Fn(f64) -> bool,
    ) -> Option<Place> {
        let oldest = due.next().filter(|_| has_room(1.0))?;
        let is_fresh = |&place: &Place| !is_backlog(now, place);
        if is_fresh(&oldest) || self.backlog_begun < backlog_turns(now.since(oldest.0)) {
            return Some(oldest);
        }
        let is_spare = has_room(BACKLOG_SHARE) && self.retries.can_afford(true);
        due.next_back().filter(is_fresh).or(is_spare.then_some(oldest))
    }
}

impl Applicant {
    fn timeout(&self) -> Duration {
        Duration::from_millis(self.begin.timeout_ms.into())
    }

    /// Half of its time. One that has very little says nothing about the load by running out of it.
    fn wait_max(&self) -> Duration {
        self.timeout().min((self.timeout() / 2).max(2 * FRESH))
    }

    fn pause_ends_by(&self) -> Time {
        self.since + PAUSE_MAX.min(self.timeout() / 4)
    }

    fn hold_ends_by(&self) -> Time {
        self.since + self.timeout() / 4
    }

    fn refuse(self, cx: &mut Context, abort: Abort) {
        cx.out.count("begins_refused");
        let (tag, outcome) = (self.begin.tag, Outcome::Aborted.into());
        cx.notify(self.session, Finished { tag, outcome, abort: Some(abort) });
    }
}

/// Whether it is a retry that has had its chances, so that fresh work goes first.
pub(crate) fn is_old(now: Time, begin: Begin) -> bool {
    begin.age.is_some_and(|age| age == NEVER_BEGUN || now.since(Time(age)) >= PAUSE_MAX)
}

/// The end of the backlog.
fn backlog_time(now: Time) -> Time {
    Time(now.0.saturating_sub(FRESH.as_micros() as u64))
}

/// In the first moment after a clock's zero, there is no earlier time to put the backlog at.
fn is_backlog(now: Time, (due, _): Place) -> bool {
    now.since(due) >= FRESH || due == Time(0)
}

/// How many of the backlog go first in an epoch, if its oldest has waited so long: the square of the seconds,
/// and a few at most. More would slow down the fresh work after a rush.
fn backlog_turns(waited: Duration) -> usize {
    match waited < OVERDUE {
        true => (waited.as_secs_f64().powi(2) as usize).clamp(1, FEW),
        false => usize::MAX,
    }
}

fn is_away(cx: &mut Context, host: HostId) -> bool {
    match host == cx.config.host {
        true => cx.replicas.standing() != Standing::Open,
        false => host < cx.config.placement.hosts() && cx.peers.is_down(cx.now, host),
    }
}

fn too_busy() -> Abort {
    Abort::new(Reason::Overload, "the hosts are too busy")
}
