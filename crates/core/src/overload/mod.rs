//! Overload control: who may begin on this host, and when. None of it affects an outcome.
//!
//! A request to begin waits in one [`queue`], where it holds no locks and so delays nobody. Four things may keep it there:
//!
//! | short of | signal | what holds it back |
//! | --- | --- | --- |
//! | processors or network | late timers ([`strain`]), and two [`delays`] | the [`window`] |
//! | one host's processors | that host's [cutoff](crate::stragglers), if it is this one or has turned the last try away | the cutoff |
//! | a lock | its last try was turned away | the lock's line or a pause, and the budget of [`retries`] and their [`backlog`] |
//! | a lock, if it cannot be retried | its user's other such tries wait in full queues | [`crowds`] |
//!
//! A [`straggler`] reads nothing into those delays, since they are its own. Nor does a host whose [`own_link`] is slow.
//!
//! Lock queues are capped by the servers themselves, which read the [`marks`] on each call.

mod backlog;
mod crowds;
mod delays;
mod marks;
mod own_link;
mod pings;
mod queue;
mod retries;
mod straggler;
mod strain;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Marks, Outcome, Reason, TxnId,
    local::{Begin, Finished},
    peer::{Pong, Return},
};
use rustc_hash::FxHashMap;

use self::{
    backlog::Backlog,
    crowds::Crowd,
    delays::{Calls, RoundTrips},
    own_link::OwnLink,
    pings::Pings,
    queue::{Line, Queue, Request},
    retries::{PAUSE_MAX, Pause, Retries},
    straggler::Straggler,
    window::{EPOCH, FEW, Shortage, Window},
};
pub(crate) use self::{marks::MarkTable, strain::Strain};
use crate::{Config, Outbox, SessionId, Time, peers::Answers, stragglers::Turn};

/// The backlog begins only while less than this share of the window is in use. A straggler's is only what its last stall has left.
const BACKLOG_SHARE: f64 = 0.25;
/// As many may wait to begin as may be under way, and this many in any case.
const QUEUE_LENGTH_MIN: usize = 256;

pub(crate) struct Admission {
    queue: Queue,
    window: Window,
    calls: Calls,
    round_trips: RoundTrips,
    straggler: Straggler,
    own_link: OwnLink,
    /// A crowd has waited in this epoch, though perhaps not at its very end.
    was_crowded: bool,
    retries: Retries,
    backlog: Backlog,
    /// By local user, so that one user's crowd holds no other back.
    crowds: FxHashMap<u32, Crowd>,
    user_of_session: FxHashMap<SessionId, u32>,
    /// For the transactions that a crowd has been told of.
    user_of_txn: FxHashMap<TxnId, u32>,
    pings: Pings,
    look_at: Time,
    wake_at: Option<Time>,
}

/// What the host has measured by the end of a turn.
pub(crate) struct Signals {
    pub hosts: u32,
    /// See [`Strain::is_high`].
    pub is_strained: bool,
    /// How late its timers are, on average.
    pub lateness: Duration,
    /// See [`Strain::lull`].
    pub lull: Duration,
    /// A round trip to the guardians that has ended in this turn.
    pub round_trip: Option<Duration>,
    /// When the round trip began that is under way.
    pub awaited_since: Option<Time>,
}

/// A request whose turn has come.
pub(crate) struct Admitted {
    pub request: Request,
    /// What its transaction begins with.
    pub marks: Marks,
    spends_budget: bool,
}

impl Admission {
    pub fn new(seed: u64) -> Self {
        let (queue, window, calls, round_trips, pings) = Default::default();
        Self {
            queue,
            window,
            calls,
            round_trips,
            straggler: Straggler::default(),
            own_link: OwnLink::default(),
            was_crowded: false,
            backlog: Backlog::default(),
            retries: Retries::new(seed),
            crowds: FxHashMap::default(),
            user_of_session: FxHashMap::default(),
            user_of_txn: FxHashMap::default(),
            pings,
            look_at: Time::default(),
            wake_at: None,
        }
    }

    pub fn handle_begin(
        &mut self,
        now: Time,
        session: SessionId,
        begin: Begin,
        config: &Config,
        out: &mut Outbox,
    ) {
        let Pause { until, lost_host, line } = self.retries.take(now, config.host, &begin);
        let request = Request { session, begin, since: now, lost_host, line };
        let is_full = self.queue.len() >= config.transactions_max.max(QUEUE_LENGTH_MIN);
        if is_full && !self.shed(now, None, too_busy(), out) {
            return self.refuse(now, request, too_busy(), out);
        }
        if until > now {
            out.count("retries_paused");
        } else if !self.window.has_room(now, 1.0) {
            out.count("begins_delayed");
        }
        self.queue.push(until.clamp(now, request.pause_ends_by()), request);
    }

    /// Refuses the oldest of the backlog, of one session or of any, to make way for a newcomer. False if
    /// there is none.
    pub fn shed(
        &mut self,
        now: Time,
        session: Option<SessionId>,
        abort: Abort,
        out: &mut Outbox,
    ) -> bool {
        self.queue.pop_backlog(now, session).map(|it| self.refuse(now, it, abort, out)).is_some()
    }

    fn refuse(&mut self, now: Time, request: Request, abort: Abort, out: &mut Outbox) {
        if let Some(age) = request.begin.age.filter(|_| request.line != Line::None) {
            self.retries.note_abort(now, age, &abort, request.line);
        }
        out.count("begins_refused");
        let (tag, outcome) = (request.begin.tag, Outcome::Aborted.into());
        out.notify(request.session, Finished { tag, outcome, abort: Some(abort) });
    }

    /// Another host has answered a call of a transaction that has met no lock wait.
    pub fn handle_return(&mut self, took: Duration, returned: &Return) {
        let served = returned.served_us.or(returned.strained_served_us).unwrap_or_default();
        let delay = took.saturating_sub(Duration::from_micros(served.into()));
        self.calls.note(delay, returned.served_us.is_none());
        self.straggler.note_return(returned.served_us.is_none());
        self.own_link.note_return(delay);
    }

    /// Another host has called this one.
    pub fn handle_call(&mut self, marks: Marks) {
        self.own_link.note_call(marks.contains(Marks::SEES_JAM));
    }

    /// A peer has answered a host that has no guardians, and so must time its round trips with pings.
    pub fn time_round_trip(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        self.pings.send(now, peer, out);
    }

    pub fn handle_pong(&mut self, now: Time, from: HostId, pong: Pong) {
        self.pings.handle_pong(now, from, pong, self.is_network_full(now));
    }

    /// A transaction that was born here has ended.
    pub fn handle_ended(&mut self, now: Time, txn: TxnId, age: u64, abort: Option<&Abort>) {
        self.window.note_end(now, txn, abort.is_none());
        let is_overload =
            abort.is_some_and(|it| it.reason() == Reason::Overload && !it.is_behind());
        self.straggler.note_end(is_overload);
        if let Some(user) = self.user_of_txn.remove(&txn) {
            self.crowd(user).note_end(now, txn, is_overload);
        }
        self.backlog.note_end(abort.is_none(), is_overload && now.since(Time(age)) < PAUSE_MAX);
        self.retries.note_end(now, txn, age, abort);
    }

    /// A transaction that was born here has joined a lock's queue that was full.
    pub fn handle_crowded(&mut self, now: Time, txn: TxnId) {
        if let Some(&user) = self.user_of_txn.get(&txn) {
            self.crowd(user).note_crowded(now, txn);
        }
    }

    /// The lock that has turned this try away has room for its retry, or else still keeps its place.
    pub fn handle_word_of_line(&mut self, now: Time, txn: TxnId, marks: Marks) {
        let is_awaited = marks.contains(Marks::AWAITED);
        if !marks.contains(Marks::INVITED) {
            self.queue.keep_in_line(now, txn);
        } else if !self.queue.invite(now, txn, is_awaited) {
            self.retries.note_invitation(now, txn, is_awaited);
        }
    }

    pub fn note_user(&mut self, session: SessionId, user: u32) {
        self.user_of_session.insert(session, user);
    }

    fn user(&self, request: &Request) -> u32 {
        self.user_of_session.get(&request.session).copied().unwrap_or_default()
    }

    fn crowd(&mut self, user: u32) -> &mut Crowd {
        self.crowds.entry(user).or_default()
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.user_of_session.remove(&session);
        self.queue.forget(session);
    }

    /// The next request that may begin. `is_away` says whether a call to a host would fail at once, and `turn` what
    /// the cutoff of a host, or else of this one, means for a transaction of some age.
    pub fn poll(
        &mut self,
        now: Time,
        is_away: impl FnMut(HostId) -> bool,
        turn: impl Fn(Option<HostId>, u64) -> Option<Turn>,
    ) -> Option<Admitted> {
        let mut admitted = self.next(now, is_away, turn)?;
        let is_wary = admitted.marks.contains(Marks::CAN_YIELD) && self.backlog.sees_jam();
        admitted.marks.set(Marks::WARY, is_wary);
        Some(admitted)
    }

    fn next(
        &mut self,
        now: Time,
        mut is_away: impl FnMut(HostId) -> bool,
        turn: impl Fn(Option<HostId>, u64) -> Option<Turn>,
    ) -> Option<Admitted> {
        while self.window.has_room(now, 1.0) {
            if let Some(place) = self.crowds.values_mut().find_map(|it| it.pop(now)) {
                let Some(request) = self.queue.take(place) else { continue };
                let mut marks = request.marks(now);
                marks.set(Marks::PACED, !self.crowd(self.user(&request)).is_suspended(now));
                let spends_budget = request.begin.age.is_some();
                return Some(Admitted { request, marks, spends_budget });
            }
            if let Some(place) = self.backlog.pop(self.retries.can_afford(true)) {
                let Some(request) = self.queue.take(place) else { continue };
                let spends_budget = !request.line.is_invited();
                self.backlog.note_begin(spends_budget);
                return Some(Admitted { marks: request.marks(now), request, spends_budget });
            }
            let has_spare = self.straggler.is_one(now)
                || self.own_link.is_slow()
                || self.window.has_room(now, BACKLOG_SHARE) && self.retries.can_afford(true);
            let (request, is_backlog) = self.queue.pop(now, has_spare)?;
            let is_doomed = request.lost_host.is_some_and(&mut is_away);
            let turns = [request.lost_host, None].map(|host| turn(host, request.first_asked()));
            match turns.into_iter().max().flatten().filter(|_| request.may_wait_for_cutoff(now)) {
                Some(Turn::Wait(wait)) => {
                    self.queue.push(now + wait, request);
                    continue;
                }
                // The cutoff paces it, so the budget need not.
                Some(Turn::Come) if request.line == Line::None && !is_doomed => {
                    let marks = request.marks(now) - Marks::BACKLOG;
                    return Some(Admitted { request, marks, spends_budget: false });
                }
                _ => {}
            }
            // A retry that will fail at once costs little, and must not use up the budget of the others.
            let must_pay = request.begin.age.is_some() && !is_doomed && !request.line.is_invited();
            let can_pay = self.retries.can_afford(is_backlog);
            let (needs_budget, is_old) = (must_pay && !is_backlog, request.is_old(now));
            let user = self.user(&request);
            let is_paced =
                !request.begin.can_yield() && !is_old && !self.crowd(user).is_suspended(now);
            // A young retry pauses again, or it would wait behind the whole backlog of a rush that is over.
            if (is_doomed || needs_budget && !can_pay && !is_old) && now < request.pause_ends_by() {
                self.queue.push(self.retries.again(now).min(request.pause_ends_by()), request);
            } else if is_old && request.line != Line::None && !request.line.is_awaited() {
                let (is_invited, age) = (request.line.is_invited(), request.begin.age());
                // Even if its deadline has passed, it must not be due: only the end of the epoch refuses it.
                let until = (request.since + request.timeout()).max(now + EPOCH);
                let place = self.queue.push(until, request);
                self.backlog.push(is_invited, age, place);
            } else if needs_budget && (is_old || !can_pay) {
                self.queue.push_backlog(now, request);
            } else if is_paced && !self.crowd(user).has_room(now) {
                // If the pacing is suspended meanwhile, each begins when its own time is up, and not all at once.
                let (since, until) =
                    (request.since, now + (request.timeout() / 4).clamp(EPOCH, PAUSE_MAX));
                let place = self.queue.push(until, request);
                self.crowd(user).push(since, place);
            } else {
                if is_backlog {
                    self.queue.backlog_begun += 1;
                }
                let mut marks = request.marks(now);
                marks.set(Marks::PACED, is_paced);
                // A lock has one place for the backlog. That is too few for its last stragglers, and is wasted on the doomed.
                let is_one_of_the_last = has_spare && !self.queue.is_crowded(now);
                if is_doomed || is_one_of_the_last && !request.line.is_awaited() {
                    marks.remove(Marks::BACKLOG);
                }
                return Some(Admitted { request, marks, spends_budget: must_pay && can_pay });
            }
        }
        None
    }

    /// The host has begun what [`Self::poll`] gave it.
    pub fn handle_begun(&mut self, now: Time, txn: TxnId, admitted: &Admitted) {
        self.window.note_begin(now, txn);
        if !admitted.marks.intersects(Marks::CAN_YIELD | Marks::BACKLOG) {
            let user = self.user(&admitted.request);
            self.user_of_txn.insert(txn, user);
            self.crowd(user).note_begin(now, txn);
        }
        if admitted.spends_budget {
            self.retries.pay_for(txn);
        }
        if admitted.request.line.is_invited() {
            self.retries.note_invited_begin(txn);
        }
    }

    /// Ends a turn. `take_answers` gives the peers' answers since it was last called.
    pub fn flush(
        &mut self,
        now: Time,
        signals: &Signals,
        take_answers: impl FnOnce() -> Answers,
        out: &mut Outbox,
    ) {
        let round_trip = signals.round_trip.or(self.pings.take_round_trip());
        self.round_trips.note(now, round_trip, signals.awaited_since);
        self.straggler.note_turn(now, signals.lateness);
        let awaited = signals.awaited_since.map(|at| now.since(at));
        self.own_link.note_turn(self.sees_jam(now), round_trip.max(awaited).unwrap_or_default());
        self.was_crowded |= self.queue.is_crowded(now);
        let epoch = if self.is_network_full(now) { RoundTrips::EPOCH } else { EPOCH };
        if now.since(self.window.epoch_began()) >= epoch {
            self.adjust_window(now, signals, take_answers, out);
            self.queue.backlog_begun = 0;
            self.crowds.values_mut().for_each(|it| it.tick(now));
            for request in self.queue.extract(|it| now.since(it.since) >= it.wait_max()) {
                let abort = match request.wait_max() == request.timeout() {
                    true => {
                        Abort::new(Reason::Timeout, "its deadline passed before it could begin")
                    }
                    false => too_busy(),
                };
                self.refuse(now, request, abort, out);
            }
        }
        if self.look_at <= now {
            self.look_at = now + EPOCH / 2;
        }
        self.wake_at = (self.len() > 0).then(|| {
            let paced = Some(self.window.opens_at()).filter(|&at| at > now);
            paced.into_iter().chain(self.queue.next_due(now)).fold(self.look_at, Time::min)
        });
    }

    fn adjust_window(
        &mut self,
        now: Time,
        signals: &Signals,
        take_answers: impl FnOnce() -> Answers,
        out: &mut Outbox,
    ) {
        let was_crowded = std::mem::take(&mut self.was_crowded);
        let of_calls = self.calls.end_epoch(now, self.window.is_nearly_empty(), was_crowded);
        let (hosts, places) = (signals.hosts, self.window.places());
        let is_busy = signals.is_strained || self.round_trips.is_rising();
        let is_straggler = self.straggler.is_one(now);
        if is_straggler {
            out.count("straggler_epochs");
            self.round_trips.excuse();
        }
        let mut of_network = self.round_trips.end_epoch(now, hosts, places, take_answers);
        let has_slow_link = self.own_link.is_slow();
        if has_slow_link {
            out.count("slow_link_epochs");
            of_network = Shortage::None;
        }
        let shortage = match of_network {
            // Its queue lengthens the hold of every lock whose holder needs this host, and those are past their limit.
            Shortage::None if self.straggler.must_shed(now) => {
                Shortage::Severe { factor: 1.0, least: FEW as f64 }
            }
            Shortage::None if is_straggler || has_slow_link => Shortage::Own { is_straggler },
            // Promise 2 is at stake on a host that is far behind.
            Shortage::None
                if signals.is_strained && signals.lull > EPOCH && !self.window.carries_load() =>
            {
                Shortage::Severe { factor: 1.0, least: (FEW / 4) as f64 }
            }
            Shortage::None if is_busy && of_calls == Shortage::None => Shortage::Mild,
            Shortage::None => of_calls,
            of_network => {
                out.count("full_network_epochs");
                of_network
            }
        };
        let length = now.since(self.window.epoch_began());
        self.backlog.end_epoch(length, signals.lateness, signals.hosts, |it| self.queue.has(it));
        self.window.end_epoch(now, shortage, was_crowded, signals.lull);
    }

    /// How long a round trip has taken of late.
    pub fn round_trip(&self) -> Duration {
        self.round_trips.latest
    }

    pub fn is_backlog_limited(&self) -> bool {
        self.backlog.is_limited()
    }

    pub fn is_network_full(&self, now: Time) -> bool {
        self.sees_jam(now) && self.window.places().is_some() && !self.own_link.is_slow()
    }

    /// Whether its round trips have lately been long, whatever the cause.
    pub fn sees_jam(&self, now: Time) -> bool {
        self.round_trips.is_jammed(now)
    }

    /// When it next looks at its queue, if anybody waits there.
    pub fn look_at(&self) -> Option<Time> {
        (self.len() > 0).then_some(self.look_at)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn len(&self) -> usize {
        self.queue.len()
    }
}

fn too_busy() -> Abort {
    Abort::new(Reason::Overload, "the hosts are too busy")
}
