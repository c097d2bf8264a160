//! Overload control: who may begin on this host, and when. None of it affects an outcome.
//!
//! A request to begin waits in one [`queue`], where it holds no locks and so delays nobody. Each scarce
//! resource has one controller that may keep it there:
//!
//! | short of | signal | controller |
//! | --- | --- | --- |
//! | processors | late timers ([`strain`]), slow calls | a concurrency [`limit`], and a [`brake`] on hosts with little work |
//! | network | queueing delay, late peers | a [`slow_start`], which paces begins |
//! | locks | aborts | backoff and a budget for [`retries`] |
//! | locks, for owners that cannot retry | waits in full queues | a congestion [`window`] |
//!
//! Mere slowness holds nobody back: the first two leave a busy host a [`floor`].
//!
//! Lock queues are capped by the servers themselves, which read the [`marks`] on each call.

mod brake;
mod floor;
mod limit;
mod marks;
mod pings;
mod queue;
mod retries;
mod slow_start;
mod strain;
mod window;

use std::time::Duration;

use amalgam_wire::{
    Abort, HostId, Marks, Outcome, Reason, TxnId,
    local::{Begin, Finished},
    peer::{Pong, Return},
};
use rustc_hash::FxHashMap;

use self::{
    brake::Brake,
    floor::Floor,
    limit::{EPOCH, Limit},
    pings::Pings,
    queue::{Queue, Request},
    retries::{Pause, Retries},
    slow_start::SlowStart,
    window::Window,
};
pub(crate) use self::{marks::MarkTable, strain::Strain};
use crate::{Config, Outbox, SessionId, Time, peers::Answers};

/// The backlog begins only while less than this share of the limit is in use.
const BACKLOG_SHARE: f64 = 0.25;
/// As many may wait to begin as may be under way, and this many in any case.
const QUEUE_LENGTH_MIN: usize = 256;

pub(crate) struct Admission {
    queue: Queue,
    limit: Limit,
    brake: Brake,
    floor: Floor,
    slow_start: SlowStart,
    retries: Retries,
    /// By local user, so that one user's crowd holds no other back.
    windows: FxHashMap<u32, Window>,
    user_of_session: FxHashMap<SessionId, u32>,
    /// For the transactions that a window has been told of.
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
        let (queue, limit, slow_start, pings) = Default::default();
        Self {
            brake: Default::default(),
            floor: Floor::default(),
            queue,
            limit,
            slow_start,
            retries: Retries::new(seed),
            windows: FxHashMap::default(),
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
        let Pause { until, lost_host, was_turned_away } =
            self.retries.take(now, config.host, &begin);
        if begin.age.is_none() {
            self.brake.note_first_try(now);
        }
        let request = Request { session, begin, since: now, lost_host, was_turned_away };
        let is_full = self.queue.len() >= config.transactions_max.max(QUEUE_LENGTH_MIN);
        if is_full && !self.shed(now, None, too_busy(), out) {
            return refuse(request, too_busy(), out);
        }
        if until > now {
            out.count("retries_paused");
        } else if !self.has_room(now) {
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
        self.queue.pop_backlog(now, session).map(|it| refuse(it, abort, out)).is_some()
    }

    /// Another host has answered a call of a transaction that has met no lock wait.
    pub fn handle_return(&mut self, took: Duration, returned: &Return) {
        let [served, strained] = [returned.served_us, returned.strained_served_us]
            .map(|us| us.map(|it| Duration::from_micros(it.into())));
        let is_own_delay = self.brake.is_short_of_cpu && served > Some(Duration::ZERO);
        let delay = took.saturating_sub(served.or(strained).unwrap_or_default());
        self.floor.note_call(delay, is_own_delay);
        self.limit.note_call(took, served);
    }

    /// A peer has answered a host that has no guardians, and so must time its round trips with pings.
    pub fn time_round_trip(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        self.pings.send(now, peer, out);
    }

    pub fn handle_pong(&mut self, now: Time, from: HostId, pong: Pong) {
        self.pings.handle_pong(now, from, pong, self.slow_start.is_on());
    }

    /// A transaction that was born here has ended.
    pub fn handle_ended(&mut self, now: Time, txn: TxnId, age: u64, abort: Option<&Abort>) {
        self.limit.note_end(txn);
        self.floor.note_end(abort);
        let is_overload = abort.is_some_and(|it| it.reason() == Reason::Overload);
        if let Some(user) = self.user_of_txn.remove(&txn) {
            self.window(user).note_end(now, txn, is_overload);
        }
        if is_overload {
            self.brake.note_overload(now);
        }
        self.retries.note_end(now, txn, age, abort);
    }

    /// A transaction that was born here has joined a lock's queue that was full.
    pub fn handle_crowded(&mut self, now: Time, txn: TxnId) {
        if let Some(&user) = self.user_of_txn.get(&txn) {
            self.window(user).note_crowded(now, txn);
        }
    }

    pub fn note_user(&mut self, session: SessionId, user: u32) {
        self.user_of_session.insert(session, user);
    }

    fn user(&self, request: &Request) -> u32 {
        self.user_of_session.get(&request.session).copied().unwrap_or_default()
    }

    fn window(&mut self, user: u32) -> &mut Window {
        self.windows.entry(user).or_default()
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.user_of_session.remove(&session);
        self.queue.extract(|it| it.session == session);
    }

    /// The next request that may begin. `is_away` says whether a call to a host would fail at once.
    pub fn poll(&mut self, now: Time, mut is_away: impl FnMut(HostId) -> bool) -> Option<Admitted> {
        while self.has_room(now) && !self.brake.holds_all(now) {
            if let Some(place) = self.windows.values_mut().find_map(|it| it.pop(now)) {
                let Some(request) = self.queue.take(place) else { continue };
                let mut marks = request.marks(now);
                marks.set(Marks::PACED, !self.window(self.user(&request)).is_suspended(now));
                let spends_budget = request.begin.age.is_some();
                return Some(Admitted { request, marks, spends_budget });
            }
            let has_spare = self.limit.has_room(BACKLOG_SHARE) && self.retries.can_afford(true);
            let (request, is_backlog) =
                self.queue.pop(now, has_spare, self.brake.holds_backlog(now))?;
            let is_doomed = request.lost_host.is_some_and(&mut is_away);
            // A retry that will fail at once costs little, and must not use up the budget of the others.
            let must_pay = request.begin.age.is_some() && !is_doomed;
            let can_pay = self.retries.can_afford(is_backlog);
            let (needs_budget, is_old) = (must_pay && !is_backlog, request.is_old(now));
            let user = self.user(&request);
            let is_paced =
                !request.begin.can_yield() && !is_old && !self.window(user).is_suspended(now);
            // A young retry pauses again, or it would wait behind the whole backlog of a rush that is over.
            if (is_doomed || needs_budget && !can_pay && !is_old) && now < request.pause_ends_by() {
                self.queue.push(self.retries.again(now).min(request.pause_ends_by()), request);
            } else if is_old
                && request.was_turned_away
                && let Some(until) = self.retries.rest(now)
            {
                self.queue.push(until, request);
            } else if needs_budget && (is_old || !can_pay) {
                self.queue.push_backlog(now, request);
            } else if is_paced && !self.window(user).has_room(now) && now < request.pause_ends_by()
            {
                let place = self.queue.push(request.pause_ends_by(), request);
                self.window(user).push(now, place);
            } else {
                if is_backlog {
                    self.queue.backlog_begun += 1;
                    self.brake.note_backlog_turn(now);
                }
                let mut marks = request.marks(now);
                marks.set(Marks::PACED, is_paced);
                // A lock has one place for the backlog. That is too few for its last stragglers, and is wasted on the doomed.
                if is_doomed || has_spare && !self.queue.is_crowded(now) {
                    marks.remove(Marks::BACKLOG);
                }
                return Some(Admitted { request, marks, spends_budget: must_pay && can_pay });
            }
        }
        None
    }

    /// Whether another may begin now, within the floor or the limit. The floor has no spare room for a backlog.
    fn has_room(&self, now: Time) -> bool {
        self.limit.running() < self.floor.places()
            || self.limit.has_room(1.0) && now >= self.slow_start.next_at()
    }

    /// The host has begun what [`Self::poll`] gave it.
    pub fn handle_begun(&mut self, now: Time, txn: TxnId, admitted: &Admitted) {
        self.limit.note_begin(txn);
        self.slow_start.note_begin(now);
        if !admitted.marks.intersects(Marks::CAN_YIELD | Marks::BACKLOG) {
            let user = self.user(&admitted.request);
            self.user_of_txn.insert(txn, user);
            self.window(user).note_begin(now, txn);
        }
        if admitted.spends_budget {
            self.retries.pay_for(txn);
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
        self.retries.note_lateness(signals.lateness, signals.hosts);
        self.brake.note_lateness(signals.lateness, signals.hosts);
        let round_trip = signals.round_trip.or(self.pings.take_round_trip());
        self.slow_start.note_round_trip(now, round_trip, signals.awaited_since, signals.hosts);
        if self.slow_start.tick(now, take_answers) && self.slow_start.is_on() {
            out.count("slow_start_rounds");
        }
        if self.limit.tick(now, signals.is_strained, signals.lull, self.queue.is_crowded(now)) {
            self.floor.tick(now, self.slow_start.round_trip, signals.lull);
            if self.floor.places() > 0 {
                self.slow_start.call_off();
            }
            self.queue.backlog_begun = 0;
            self.windows.values_mut().for_each(|it| it.tick(now));
            for request in self.queue.extract(|it| now.since(it.since) >= it.wait_max()) {
                let abort = match request.wait_max() == request.timeout() {
                    true => {
                        Abort::new(Reason::Timeout, "its deadline passed before it could begin")
                    }
                    false => too_busy(),
                };
                if let Some(age) = request.begin.age.filter(|_| request.was_turned_away) {
                    self.retries.note_refusal(now, age, &abort);
                }
                refuse(request, abort, out);
            }
        }
        if self.look_at <= now {
            self.look_at = now + EPOCH / 2;
        }
        self.wake_at = (self.len() > 0).then(|| {
            let paced = Some(self.slow_start.next_at()).filter(|&at| at > now);
            paced.into_iter().chain(self.queue.next_due(now)).fold(self.look_at, Time::min)
        });
    }

    /// How long a round trip has taken of late.
    pub fn round_trip(&self) -> Duration {
        self.slow_start.round_trip
    }

    /// How much longer than the quickest it takes, on average.
    pub fn queueing(&self) -> Duration {
        self.slow_start.queueing
    }

    pub fn is_network_full(&self) -> bool {
        self.slow_start.is_on()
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

fn refuse(request: Request, abort: Abort, out: &mut Outbox) {
    out.count("begins_refused");
    let (tag, outcome) = (request.begin.tag, Outcome::Aborted.into());
    out.notify(request.session, Finished { tag, outcome, abort: Some(abort) });
}

fn too_busy() -> Abort {
    Abort::new(Reason::Overload, "the hosts are too busy")
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn a_service_that_sleeps_holds_nobody_back_while_other_programs_make_the_timers_late() {
        assert_eq!(waiting_beside_sleepers(210), 0, "owners still wait to begin");
    }

    // Known issue: journal/bugs/crowded-machine-holds-back-owners.md
    #[test]
    #[should_panic(expected = "owners still wait to begin")]
    fn a_service_that_sleeps_holds_nobody_back_while_other_programs_delay_every_call() {
        assert_eq!(waiting_beside_sleepers(230), 0, "owners still wait to begin");
    }

    /// Each call takes so long, of which its server sleeps for 200 ms.
    fn waiting_beside_sleepers(call_ms: u64) -> usize {
        let (mut admission, mut out) = (Admission::new(1), Outbox::default());
        let (ms, mut sleeping) = (Duration::from_millis, VecDeque::new());
        let signals = Signals {
            hosts: 4,
            is_strained: true,
            lateness: ms(4),
            lull: Duration::ZERO,
            round_trip: Some(ms(8)),
            awaited_since: None,
        };
        let returned = Return { strained_served_us: Some(200_000), ..Return::default() };
        let mut ids = (0..).map(|sequence| TxnId { birth: 0, term: 1, sequence });
        for now in (0..3000).map(|step| Time(1 << 30) + ms(4) * step) {
            while let Some((_, txn)) = sleeping.pop_front_if(|(until, _)| *until <= now) {
                admission.handle_return(ms(call_ms), &returned);
                admission.handle_ended(now, txn, now.0, None);
            }
            let (session, begin) = (SessionId(1), Begin { timeout_ms: 10_000, ..Begin::default() });
            let request =
                Request { session, begin, since: now, lost_host: None, was_turned_away: false };
            admission.queue.push(now, request);
            admission.flush(now, &signals, Answers::default, &mut out);
            while let Some((admitted, txn)) = admission.poll(now, |_| false).zip(ids.next()) {
                admission.handle_begun(now, txn, &admitted);
                sleeping.push_back((now + ms(call_ms), txn));
            }
        }
        admission.len()
    }

    #[test]
    fn a_crowded_try_holds_back_only_its_own_users_tries_that_cannot_yield() {
        let (mut admission, now) = (Admission::new(1), Time(1 << 30));
        let begins = |admission: &mut Admission, user: u32, can_yield| {
            let (session, begin) = (
                SessionId(user.into()),
                Begin { timeout_ms: 10_000, can_yield, ..Begin::default() },
            );
            admission.note_user(session, user);
            admission.queue.push(
                now,
                Request { session, begin, since: now, lost_host: None, was_turned_away: false },
            );
            let admitted = admission.poll(now, |_| false);
            admitted.map(|it| admission.handle_begun(now, TxnId::none_at(user), &it)).is_some()
        };
        assert!(begins(&mut admission, 1, None));
        admission.handle_crowded(now, TxnId::none_at(1));
        let cases = [(1, None), (1, Some(true)), (2, None)];
        assert_eq!(cases.map(|(user, it)| begins(&mut admission, user, it)), [false, true, true]);
    }
}
