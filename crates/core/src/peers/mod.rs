//! Follow-up traffic: when a host asks a peer that it waits for, and which peers are up.
//!
//! A *check* is one packet to a peer: a ping, and every question that the host has for it. The answers come back in
//! one packet too. No transaction has a timer for that. Whoever waits says so with [`Peers::watch`], this module
//! decides which peers are checked, and [the transaction manager](crate::txn) then adds the questions.
//!
//! Lateness must not feed itself, so four rules bound the checks:
//!
//! 1. A peer has one check outstanding. It is repeated only after a long silence, since a link loses nothing unless
//!    it breaks.
//! 2. The checks for a wait get rarer as it gets older, and as all answers get slower.
//! 3. Each awaited peer gets a check a second. Any more come out of one budget, of which half is kept for pressing waits.
//! 4. In a *jam*, a check waits until the peer has answered all earlier pings. So checks leave no faster than the
//!    network and the peers get through them. Otherwise a check a second for each pair of hosts could keep up the jam.
//!    A ping that a much later one has overtaken is not in a queue, and holds up no check: a cut has swallowed it.
//!
//! One stall can begin waits on every host at once. Their checks would then fill the network's queue once a second,
//! so each host moves the checks of its old waits to its own *phase*, a fixed point of each second.
//!
//! Slow is not dead. A busy machine may stall for half a second, so a silent peer counts as *down* only after twice
//! that. Long before, it is *quiet*, which is reason enough to ask its guardians. If they take over, the
//! [news](crate::news) tells everybody, and no transaction that blocks others waits out the silence. A wrong verdict costs an abort,
//! never a wrong answer.

mod pacing;

use std::{collections::BTreeMap, mem, time::Duration};

use amalgam_wire::{
    Bucket, HostId,
    peer::{Message, Ping, Pong},
};
use rustc_hash::FxHashMap;

use self::pacing::Pacing;
use crate::{Config, Outbox, Time, hedge::Hedge, overload::Strain, relays};

/// Silence is measured in steps of this length, or of four round trips, up to the second length.
const TICK: Duration = Duration::from_millis(25);
const TICK_MAX: Duration = Duration::from_millis(100);
/// A wait's first check comes after this long, and so do all later ones if it is urgent.
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// A cycle through a cut link must be broken in 3 s, of which the silence takes another one.
const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// The golden share of a second, which spreads the phases of any number of hosts evenly.
const PHASE_STEP: Duration = Duration::from_millis(618);
const TICKS_PER_REPEAT: u32 = 8;
const CHECKS_PER_SECOND: f64 = 100.0;
const CHECKS_SAVED_MAX: f64 = 64.0;
/// A peer is quiet after this share of the time after which it is down, and after two ticks at least.
const QUIET_DIVISOR: u32 = 20;
/// It takes so many turns, however far apart, to find a peer down.
const TURNS_MIN: u32 = 10;
/// An answer is late after this share of the patience. TCP has then had to repeat.
const LATE_DIVISOR: u32 = 5;
/// How long a late answer is held against a peer, and how long a closed one is pinged after it was last wanted.
const MEMORY: Duration = Duration::from_secs(2);
/// A ping that is answered when an outage ends has taken as long as the outage. No wait may be planned by that.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
/// A silent peer is checked for this long after anybody last cared. The news of a takeover counts as long.
const INTEREST: Duration = Duration::from_secs(30);
/// All hosts together send a closed host one retry in this time, or in a wide fleet one ping.
const CLOSED_PAUSE: Duration = Duration::from_millis(2);
/// That ping may leave so much later. With the longest pause, this is how long a host that has opened may be shunned.
const CLOSED_GRACE: Duration = Duration::from_millis(200);
const CLOSED_PAUSE_MAX: Duration = Duration::from_millis(400);
/// A host is in a jam if more peers than this have pings to answer during a lull. Fewer cost few checks.
const JAM_PEERS: usize = 16;
/// After so long a ping holds up no check, since it may have been lost without a sign.
const PING_LIFE: Duration = Duration::from_secs(8);
/// The first check of a peer also waits for a connection and a handshake.
const FIRST_CONTACT_FACTOR: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Fine,
    /// Worth asking its guardians about, if others are waiting.
    Quiet,
    /// Its guardians have taken over. Worth aborting for, if others are waiting.
    Deposed,
    /// Worth aborting for.
    Down,
}

/// How much depends on a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// One of the two hosts lags, so a long wait is usual, and checks would make it longer. It gets only those that are owed.
    Idle,
    Routine,
    /// Others wait for its locks, or it waits for a vote or an outcome, which should come at once.
    Pressing,
    /// It needs the guardians to take over, and they stop trying unless they keep being asked. No budget holds it back.
    Takeover,
}

/// Which questions go with a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Check {
    /// Only those whose answers are overdue.
    Brief,
    /// Also those about calls and branches that are most likely just waiting. There may be thousands.
    Full,
}

/// A reading of a clock that stands still while this host does, so that after a pause it blames nobody else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Uptime(Duration);

/// How many peers have answered in some time, and how many of them late or after a broken link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Answers {
    pub all: usize,
    pub late: usize,
    /// How many different ones have been late within [`MEMORY`].
    pub late_peers: usize,
}

#[derive(Clone, Default)]
struct Peer {
    answered_at: Time,
    wanted_at: Time,
    checked_at: Time,
    fully_checked_at: Time,
    /// When the last ping left, and how many it has yet to answer.
    pinged_at: Time,
    pings: u32,
    /// When its guardians were last told that it is quiet.
    reported_at: Time,
    /// Its group has begun a new term, and it has said nothing since. That counts until then.
    deposed_until: Time,
    /// It has said that it is not open. That counts until then.
    closed_until: Time,
    /// It is far behind, and its [rows](crate::stragglers) show that it is alive. The last counts until then.
    alive_until: Time,
    /// Until then it is a stranger, to which there may be no link.
    has_spoken: bool,
}

/// A peer that owes an answer.
#[derive(Default)]
struct Debtor {
    /// When the first check left that it has not answered.
    asked_at: Option<(Time, Uptime)>,
    link_lost: bool,
    /// Unlike `link_lost`, this lasts until it answers.
    was_lost: bool,
}

pub(crate) struct Peers {
    this_host: HostId,
    patience: Duration,
    peers: Vec<Peer>,
    debtors: BTreeMap<HostId, Debtor>,
    /// Those that leave in this turn.
    checks: BTreeMap<HostId, Check>,
    budget: Bucket,
    /// As of the time beside it.
    uptime: (Time, Uptime),
    tick_at: Time,
    round_trip: Hedge,
    lull: Duration,
    is_jammed: bool,
    /// When the last ping left that was answered promptly.
    clear_at: Time,
    answer_time_min: Duration,
    /// Those since then.
    answers: (Time, Answers),
    /// When each was last late.
    late: FxHashMap<HostId, Time>,
    pub pacing: Pacing,
}

/// Who is checked, and when.
impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            this_host: config.host,
            patience: config.patience,
            peers: vec![Peer::default(); config.placement.hosts() as usize],
            debtors: BTreeMap::new(),
            checks: BTreeMap::new(),
            budget: Bucket::full(CHECKS_PER_SECOND, CHECKS_SAVED_MAX),
            uptime: Default::default(),
            tick_at: Time::default(),
            round_trip: Hedge::default(),
            lull: Duration::ZERO,
            is_jammed: false,
            clear_at: Time::default(),
            answer_time_min: Duration::ZERO,
            answers: Default::default(),
            late: FxHashMap::default(),
            pacing: Pacing::default(),
        }
    }

    pub fn grow_to(&mut self, hosts: u32) {
        self.peers.resize(hosts as usize, Peer::default());
    }

    /// Somebody has been waiting for this host since then, and says so several times in each [`INTERVAL_MIN`].
    pub fn watch(&mut self, now: Time, host: HostId, since: Time, urgency: Urgency) -> Health {
        let (longest, tick) = (self.longest_interval(), self.tick());
        // Others may name a host that is not on this one's map yet. Its answers would be dropped.
        let Some(peer) = self.peers.get_mut(host as usize) else { return Health::Down };
        peer.wanted_at = now;
        let shortest = INTERVAL_MIN.max(self.lull);
        let interval = match urgency {
            Urgency::Idle => INTERVAL_MAX,
            Urgency::Routine | Urgency::Pressing if now < peer.alive_until => INTERVAL_MAX,
            Urgency::Routine => shortest.max(peer.checked_at.since(since)),
            Urgency::Pressing if peer.checked_at <= since => shortest / 2,
            Urgency::Pressing => shortest,
            Urgency::Takeover => (tick * TICKS_PER_REPEAT).max(self.lull) / 2,
        };
        let is_due = now.since(since.max(peer.checked_at)) >= interval;
        let unchecked_for = now.since(since.max(peer.fully_checked_at));
        let shifted = now + PHASE_STEP * self.this_host;
        let is_at_phase = urgency <= Urgency::Routine
            && peer.fully_checked_at.since(since) >= INTERVAL_MAX
            && shifted.since(shifted.floor(INTERVAL_MAX)) < unchecked_for.min(INTERVAL_MIN);
        // A check moves to the phase by coming early, at the budget's cost. Staying there is free.
        let is_owed =
            unchecked_for >= longest || is_at_phase && unchecked_for >= INTERVAL_MAX - INTERVAL_MIN;
        let is_checked = match urgency {
            Urgency::Takeover => is_due && self.health(host) != Health::Down,
            _ if self.debtors.contains_key(&host) => false,
            _ => is_owed || (is_due || is_at_phase) && self.spend(now, urgency),
        };
        if is_checked {
            self.begin_check(now, host, if is_at_phase { Check::Full } else { Check::Brief });
        }
        self.health(host)
    }

    /// Whether to tell a quiet host's guardians now. A host that is far behind itself hears everybody late.
    pub fn may_report(&mut self, now: Time, host: HostId) -> bool {
        let is_due = now.since(self.peers[host as usize].reported_at) >= INTERVAL_MAX;
        let may = is_due && self.lull.is_zero() && self.spend(now, Urgency::Pressing);
        if may {
            self.peers[host as usize].reported_at = now;
        }
        may
    }

    /// Checks a peer at once, unless it owes an answer already.
    pub fn check(&mut self, now: Time, host: HostId) {
        if let Some(peer) = self.peers.get_mut(host as usize) {
            peer.wanted_at = now;
            if !self.debtors.contains_key(&host) {
                self.begin_check(now, host, Check::Brief);
            }
        }
    }

    /// Whether a peer that is not down has yet to answer a check.
    pub fn is_awaited(&self, host: HostId) -> bool {
        self.debtors.contains_key(&host) && self.health(host) != Health::Down
    }

    /// Whether a question for this peer would only queue behind others, and so should wait.
    pub fn is_backed_up(&self, now: Time, host: HostId) -> bool {
        self.is_jammed
            && self.peers.get(host as usize).is_some_and(|it| self.pings_out(now, it) > 0)
    }

    /// Those that may still be on their way.
    fn pings_out(&self, now: Time, peer: &Peer) -> u32 {
        let is_overtaken = self.clear_at.since(peer.pinged_at) >= TICK_MAX;
        if is_overtaken || now.since(peer.pinged_at) >= PING_LIFE { 0 } else { peer.pings }
    }

    /// The check that leaves for this host in this turn, if one does.
    pub fn check_of(&self, host: HostId) -> Option<Check> {
        self.checks.get(&host).copied()
    }

    pub fn has_checks(&self) -> bool {
        !self.checks.is_empty()
    }

    /// An awaited peer gets a full check at least this often.
    pub fn longest_interval(&self) -> Duration {
        self.patience.max(self.lull).min(INTERVAL_MAX)
    }

    /// Moves the clock on, and repeats the checks that have long had no answer. It comes before any [`Self::watch`] of a turn.
    pub fn handle_time(&mut self, now: Time) {
        let ((read_at, Uptime(uptime)), tick) = (self.uptime, self.tick());
        // A host whose turns are always late must still give a dead peer up in the end.
        let step = now.since(read_at).min(tick.max(self.patience / TURNS_MIN));
        self.uptime = (now, Uptime(uptime + step));
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + tick;
        if relays::is_wide(self.peers.len() as u32) {
            self.check_closed(now);
        }
        let behind = self.peers.iter().filter(|it| self.pings_out(now, it) > 0);
        self.is_jammed = !self.lull.is_zero() && behind.count() > JAM_PEERS;
        self.debtors.retain(|&host, _| now.since(self.peers[host as usize].wanted_at) <= INTEREST);
        for host in Vec::from_iter(self.debtors.keys().copied()) {
            let waited = now.since(self.peers[host as usize].checked_at);
            let is_due = waited >= (tick * TICKS_PER_REPEAT).max(self.lull);
            if waited >= INTERVAL_MAX || is_due && self.spend(now, Urgency::Routine) {
                self.begin_check(now, host, Check::Brief);
            }
        }
    }

    /// Sends the pings. They follow the questions, so a pong follows the answers.
    pub fn flush(&mut self, out: &mut Outbox) {
        while let Some((host, _)) = self.checks.pop_first() {
            if host != self.this_host {
                out.send(host, Ping::default());
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let tick_at = (!self.debtors.is_empty()).then_some(self.tick_at);
        tick_at.into_iter().chain(self.pacing.wake_at()).min()
    }

    fn spend(&mut self, now: Time, urgency: Urgency) -> bool {
        let reserve = if urgency <= Urgency::Routine { CHECKS_SAVED_MAX / 2.0 } else { 0.0 };
        self.budget.spares_at(reserve) <= now && self.budget.take(now)
    }

    fn begin_check(&mut self, now: Time, host: HostId, at_least: Check) {
        let (longest, (_, uptime)) = (self.longest_interval(), self.uptime);
        let pings_out = self.pings_out(now, &self.peers[host as usize]);
        let (is_backed_up, peer) = (self.is_backed_up(now, host), &mut self.peers[host as usize]);
        peer.checked_at = now;
        if host != self.this_host {
            let debtor = self.debtors.entry(host).or_default();
            debtor.asked_at.get_or_insert((now, uptime));
            if is_backed_up && !self.checks.contains_key(&host) {
                // The earlier ping stands in for this one, so a silence is noticed as soon.
                return;
            } else if !debtor.was_lost && !self.checks.contains_key(&host) {
                (peer.pinged_at, peer.pings) = (now, pings_out.saturating_add(1));
            }
        }
        let check = self.checks.entry(host).or_insert(Check::Brief);
        if at_least == Check::Full || now.since(peer.fully_checked_at) >= longest / 2 {
            (peer.fully_checked_at, *check) = (now, Check::Full);
        }
    }
}

/// What the answers show.
impl Peers {
    /// Only an answer shows that a peer is up: one that merely talks may not be hearing us.
    /// Says whether it was down until now.
    pub fn heard(&mut self, now: Time, host: HostId, message: &Message) -> bool {
        self.pacing.note_message(now, host, message);
        let was_down = self.health(host) == Health::Down;
        let is_answer =
            matches!(message, Message::Pong(_) | Message::Return(_) | Message::Voted(_));
        if is_answer && let Some(Debtor { asked_at, was_lost, .. }) = self.debtors.remove(&host) {
            if let (Message::Pong(_), Some((at, _))) = (message, asked_at) {
                self.round_trip.note(now.since(at));
            }
            let late = (self.patience / LATE_DIVISOR * self.leeway(host)).max(self.tick());
            if was_lost || asked_at.is_some_and(|(_, at)| self.uptime_since(at) >= late) {
                self.answers.1.late += 1;
                self.late.insert(host, now);
            }
        }
        let (peer, (since, answers)) = (&mut self.peers[host as usize], &mut self.answers);
        if is_answer {
            answers.all += usize::from(mem::replace(&mut peer.answered_at, now) <= *since);
        } else if self.debtors.get_mut(&host).is_some_and(|it| mem::take(&mut it.link_lost)) {
            // The last check was lost with the link, so the next is due at once.
            (peer.checked_at, self.tick_at) = (Time::default(), now);
        }
        if matches!(message, Message::Pong(_)) {
            if peer.pings == 1 && now.since(peer.pinged_at) < TICK {
                self.clear_at = self.clear_at.max(peer.pinged_at);
            }
            // Counting afresh in quiet times makes up for any ping that was lost.
            peer.pings = if self.lull.is_zero() { 0 } else { peer.pings.saturating_sub(1) };
        }
        (peer.has_spoken, peer.deposed_until) = (true, Time::default());
        was_down && self.health(host) != Health::Down
    }

    /// Until then the host is not quiet, and gets only its check a second. It may be deaf, so it can still be down.
    pub fn note_alive(&mut self, host: HostId, until: Time) {
        self.peers[host as usize].alive_until = until;
    }

    pub fn link_lost(&mut self, now: Time, host: HostId) {
        self.pacing.handle_link_lost(host);
        self.peers[host as usize].pings = 0;
        let debtor = self.debtors.entry(host).or_insert_with(|| {
            self.peers[host as usize].wanted_at = now;
            Debtor::default()
        });
        (debtor.link_lost, debtor.was_lost) = (true, true);
    }

    /// The news says that a term of this host has ended. If it is quiet too, its guardians have found it gone.
    /// A recent partner is checked at once, so that no transaction has to find that out while it holds locks.
    pub fn note_deposed(&mut self, now: Time, host: HostId) {
        let Some(peer) = self.peers.get_mut(host as usize) else { return };
        peer.deposed_until = now + INTEREST;
        let is_partner =
            peer.answered_at > Time::default() && now.since(peer.answered_at) < INTEREST;
        if is_partner && !self.debtors.contains_key(&host) && self.spend(now, Urgency::Routine) {
            self.peers[host as usize].wanted_at = now;
            self.begin_check(now, host, Check::Brief);
        }
    }

    pub fn health(&self, host: HostId) -> Health {
        let Some(debtor) = self.debtors.get(&host) else { return Health::Fine };
        let Some((at, uptime)) = debtor.asked_at.filter(|_| !debtor.link_lost) else {
            return if debtor.link_lost { Health::Down } else { Health::Fine };
        };
        match self.judge_silence(host, uptime) {
            Health::Quiet if at < self.peers[host as usize].deposed_until => Health::Deposed,
            health => health,
        }
    }

    /// What it says of a host that it has not answered a question which left then.
    pub fn judge_silence(&self, host: HostId, asked_at: Uptime) -> Health {
        let silence = self.uptime_since(asked_at);
        if silence >= self.patience {
            Health::Down
        } else if self.peers.get(host as usize).is_some_and(|it| self.uptime.0 < it.alive_until) {
            Health::Fine
        } else if silence
            >= (self.patience / QUIET_DIVISOR).max(2 * self.leeway(host) * self.tick())
        {
            Health::Quiet
        } else {
            Health::Fine
        }
    }

    /// Whether a call to this host should fail at once.
    pub fn is_down(&mut self, now: Time, host: HostId) -> bool {
        self.peers[host as usize].wanted_at = now;
        self.health(host) == Health::Down
    }

    /// The host has answered a call, or has refused it because it is not open.
    pub fn note_return(&mut self, now: Time, host: HostId, is_closed: bool) {
        // In a wide fleet only a pong shows that it is open, since a host may answer long after it was deposed.
        if is_closed || !relays::is_wide(self.peers.len() as u32) {
            self.note_standing(now, host, is_closed);
        }
    }

    /// The host says whether it is closed.
    fn note_standing(&mut self, now: Time, host: HostId, is_closed: bool) {
        let pause = (CLOSED_PAUSE * self.peers.len() as u32).min(CLOSED_PAUSE_MAX);
        if let Some(peer) = self.peers.get_mut(host as usize) {
            peer.closed_until = if is_closed { now + pause } else { Time::default() };
        }
    }

    /// A pong has come, and the news has that term of its host. One that names no term counts as open.
    pub fn note_pong(&mut self, now: Time, host: HostId, pong: &Pong, latest_term: u64) {
        if relays::is_wide(self.peers.len() as u32) {
            self.note_standing(now, host, pong.open_term.is_some_and(|it| it < latest_term));
        }
    }

    /// Whether retries should leave this host alone. Those of a whole fleet would keep it too busy to open.
    pub fn is_closed(&self, now: Time, host: HostId) -> bool {
        now < self.peers[host as usize].closed_until
    }

    /// Whether tries that can yield should not even call this host. A call that is given up makes news, which every
    /// host passes to every other. In a wide fleet that costs more than the retries do.
    pub fn is_shunned(&self, now: Time, host: HostId) -> bool {
        let asked_at = self.debtors.get(&host).and_then(|it| it.asked_at).map_or(now, |it| it.0);
        let is_closed = asked_at < self.peers[host as usize].closed_until + CLOSED_GRACE;
        relays::is_wide(self.peers.len() as u32)
            && (is_closed || self.health(host) == Health::Deposed)
    }

    /// A call that a closed host refuses makes news too. So in a wide fleet, pings find out when it has opened.
    fn check_closed(&mut self, now: Time) {
        for host in 0..self.peers.len() as HostId {
            let Peer { closed_until, wanted_at, .. } = self.peers[host as usize];
            if (closed_until..closed_until + CLOSED_GRACE).contains(&now)
                && now.since(wanted_at) < MEMORY
                && !self.debtors.contains_key(&host)
            {
                self.begin_check(now, host, Check::Brief);
            }
        }
    }

    /// Those that are known to be down.
    pub fn down(&self) -> impl Iterator<Item = HostId> {
        self.debtors.keys().copied().filter(|&host| self.health(host) == Health::Down)
    }

    /// The answers since the last call.
    pub fn take_answers(&mut self, now: Time) -> Answers {
        self.late.retain(|_, at| now.since(*at) < MEMORY);
        let (_, answers) = mem::replace(&mut self.answers, (now, Answers::default()));
        Answers { late_peers: self.late.len(), ..answers }
    }

    pub fn uptime(&self) -> Uptime {
        self.uptime.1
    }

    pub fn uptime_since(&self, Uptime(earlier): Uptime) -> Duration {
        self.uptime().0 - earlier
    }

    /// How long an answer may well take, of late.
    pub fn answer_time(&self) -> Duration {
        self.round_trip.delay().clamp(self.answer_time_min, ANSWER_TIME_MAX)
    }

    pub fn note_strain(&mut self, strain: &Strain) {
        self.lull = strain.lull(self.round_trip.delay());
        self.answer_time_min = strain.answer_time_min();
    }

    /// See [`Strain::lull`].
    pub fn lull(&self) -> Duration {
        self.lull
    }

    fn tick(&self) -> Duration {
        (4 * self.answer_time()).clamp(TICK, TICK_MAX)
    }

    fn leeway(&self, host: HostId) -> u32 {
        let has_spoken = self.peers.get(host as usize).is_some_and(|peer| peer.has_spoken);
        if has_spoken { 1 } else { FIRST_CONTACT_FACTOR }
    }
}

#[cfg(test)]
mod tests;
