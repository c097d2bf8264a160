//! Which peers are up. A peer is pinged only while somebody waits for it and it has been silent.
//!
//! Slow is not dead. A busy machine may stall for half a second, so a peer counts as *down* only after
//! twice that, or when its link breaks. Long before that it is *quiet*, which matters only to a
//! transaction that others wait for.
//!
//! Silence is added up beat by beat, so that a host which was itself paused does not wake up and blame
//! everybody else. When all answers are slow the beat slows down too, and pings have a budget, or
//! congestion would breed pings and false alarms. A wrong verdict costs an abort, never a wrong answer.
//! Pings take turns at that budget in the order in which they fell due, so no number of other peers,
//! healthy or dead, can keep one from being pinged.
//!
//! A few peers are watched closely. Many would fill the network, so with a *crowd* of long waits, or of
//! peers that are down, each is pinged only once a second.

use std::{collections::BTreeSet, mem, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Message, Ping},
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Config, Outbox, Time, bucket::Bucket, hedge::Hedge, overload::Strain};

/// A peer needs no ping if it has answered in the later half of a wait, and at most this long ago.
const FRESH_MAX: Duration = Duration::from_millis(150);
/// More peers than this are a crowd.
const FEW: usize = 8;
/// A wait is long after this, and each of a crowd is pinged this often.
pub(crate) const CROWD_INTERVAL: Duration = Duration::from_secs(1);
/// The golden share of that, which spreads any number of hosts evenly over it.
const PHASE_STEP: Duration = Duration::from_millis(618);
/// Crowds are counted this often. Every wait is looked at several times meanwhile.
const COUNT_INTERVAL: Duration = Duration::from_millis(250);
/// An answer is late after this share of the time after which its peer is down. TCP has then had to repeat.
const LATE_DIVISOR: u32 = 5;
const LATE_MEMORY: Duration = Duration::from_secs(2);
/// A ping that is answered when an outage ends has taken as long as the outage. No wait may be planned by that.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
const BEAT: Duration = Duration::from_millis(25);
const BEAT_MAX: Duration = Duration::from_millis(100);
/// A link loses nothing unless it breaks, so a ping is seldom worth repeating.
const BEATS_PER_PING: u32 = 8;
const PINGS_PER_SECOND: f64 = 500.0;
const PINGS_SAVED_MAX: f64 = 64.0;
/// A peer is quiet after this share of the time after which it is down, and after two beats at least.
const QUIET_DIVISOR: u32 = 20;
const BEAT_DOWN: Duration = Duration::from_millis(200);
/// A peer that is down is pinged for this long after anybody last cared.
const INTEREST: Duration = Duration::from_secs(30);
/// The first ping to a peer also waits for a connection and a handshake.
const FIRST_CONTACT_FACTOR: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Fine,
    /// Worth asking its guardians about, if others are waiting.
    Quiet,
    /// Worth aborting for.
    Down,
}

/// How many peers have answered in some time, and how many of them late or after a broken link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Answers {
    pub all: usize,
    pub late: usize,
    /// How many different ones have been late within [`LATE_MEMORY`].
    pub late_peers: usize,
}

#[derive(Clone, Default)]
struct Peer {
    answered_at: Time,
    wanted_at: Time,
    beat_at: Time,
    /// How long the beat that ends then was meant to be.
    beat: Duration,
    /// Since when a ping to it has waited for the budget.
    ping_due_at: Option<Time>,
    /// Beats since the first ping that it has not answered.
    unanswered: u32,
    /// What all but the last of those beats add up to.
    silence: Duration,
    /// When the first of those pings left, and the last.
    pinged_at: Time,
    repeated_at: Time,
    link_lost: bool,
    /// Unlike `link_lost`, this lasts until it answers.
    was_lost: bool,
    /// Until then it is a stranger, to which there may be no link.
    has_spoken: bool,
}

impl Peer {
    fn leeway(&self) -> u32 {
        if self.has_spoken { 1 } else { FIRST_CONTACT_FACTOR }
    }
}

pub(crate) struct Peers {
    this_host: HostId,
    patience: Duration,
    peers: Vec<Peer>,
    /// Those that are being pinged.
    suspects: BTreeSet<HostId>,
    round_trip: Hedge,
    pings: Bucket,
    beat_down: Duration,
    lull: Duration,
    answer_time_min: Duration,
    /// Those since then.
    answers: (Time, Answers),
    /// When each was last late.
    late: FxHashMap<HostId, Time>,
    /// Those that long waits have asked about since the last count.
    long_awaited: FxHashSet<HostId>,
    counted_at: Time,
    has_crowd: bool,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            this_host: config.host,
            patience: config.patience,
            peers: vec![Peer::default(); config.placement.hosts() as usize],
            suspects: BTreeSet::new(),
            round_trip: Hedge::default(),
            pings: Bucket::full(PINGS_PER_SECOND, PINGS_SAVED_MAX),
            beat_down: BEAT_DOWN,
            lull: Duration::ZERO,
            answer_time_min: Duration::ZERO,
            answers: Default::default(),
            late: FxHashMap::default(),
            long_awaited: FxHashSet::default(),
            counted_at: Time::default(),
            has_crowd: false,
        }
    }

    pub fn grow_to(&mut self, hosts: u32) {
        self.peers.resize(hosts as usize, Peer::default());
    }

    /// Only an answer shows that a peer is up: one that merely talks may not be hearing us.
    /// Says whether it was down until now.
    pub fn heard(&mut self, now: Time, host: HostId, message: &Message) -> bool {
        let was_down = self.health(host) == Health::Down;
        let (peer, (since, answers)) = (&mut self.peers[host as usize], &mut self.answers);
        if matches!(message, Message::Pong(_) | Message::Return(_) | Message::Voted(_)) {
            if matches!(message, Message::Pong(_)) && peer.unanswered > 0 {
                self.round_trip.note(now.since(peer.pinged_at));
            }
            answers.all += usize::from(peer.answered_at <= *since);
            if peer.was_lost || peer.silence >= self.patience / LATE_DIVISOR * peer.leeway() {
                answers.late += 1;
                self.late.insert(host, now);
            }
            *peer = Peer { answered_at: now, ..Peer::default() };
            self.suspects.remove(&host);
        } else {
            // The last ping was lost with the link, so the next is due at once, even in a lull.
            if mem::take(&mut peer.link_lost) {
                peer.unanswered = peer.unanswered.next_multiple_of(BEATS_PER_PING);
                (peer.beat_at, peer.repeated_at) = (now, Time::default());
            }
            // Each beat counts in full as silence, so only a peer that is down anyway may get one early.
            if was_down {
                peer.beat_at = peer.beat_at.min(now + BEAT);
            }
        }
        peer.has_spoken = true;
        was_down && self.health(host) != Health::Down
    }

    pub fn link_lost(&mut self, now: Time, host: HostId) {
        let peer = &mut self.peers[host as usize];
        (peer.link_lost, peer.was_lost) = (true, true);
        if self.suspects.insert(host) {
            peer.wanted_at = now;
        }
    }

    /// The answers since the last call.
    pub fn take_answers(&mut self, now: Time) -> Answers {
        self.late.retain(|_, at| now.since(*at) < LATE_MEMORY);
        let (_, answers) = mem::replace(&mut self.answers, (now, Answers::default()));
        Answers { late_peers: self.late.len(), ..answers }
    }

    /// Whether a crowd of peers has been awaited for long.
    pub fn has_crowd(&self) -> bool {
        self.has_crowd
    }

    /// When the period began that `at` is in. A host asks after all its waits together, to share packets. But with a
    /// crowd each host has a phase of its own, or the fleet's questions would fill the network's queue once a second.
    pub fn period_began(&self, at: Time, period: Duration) -> Time {
        let phase = if self.has_crowd { PHASE_STEP * self.this_host } else { Duration::ZERO };
        Time((at + phase).floor(period).0.saturating_sub(phase.as_micros() as u64))
    }

    /// Whether a call to this host should fail at once.
    pub fn is_down(&mut self, now: Time, host: HostId) -> bool {
        self.peers[host as usize].wanted_at = now;
        self.health(host) == Health::Down
    }

    /// Those that are known to be down.
    pub fn down(&self) -> impl Iterator<Item = HostId> {
        self.suspects.iter().copied().filter(|&host| self.health(host) == Health::Down)
    }

    /// The health of a host that somebody has been waiting for since then.
    pub fn watch(&mut self, now: Time, host: HostId, since: Time) -> Health {
        let mut fresh = FRESH_MAX.min(now.since(since) / 2).max(self.lull);
        if now.since(since) >= CROWD_INTERVAL {
            self.long_awaited.insert(host);
            if self.has_crowd {
                // The ping then shares a packet with the wait's probe and inquiry.
                fresh = now.since(self.period_began(now, CROWD_INTERVAL)).max(self.lull);
            }
        }
        // Others may name a host that is not on this one's map yet. Its answers would be dropped.
        let Some(peer) = self.peers.get_mut(host as usize) else { return Health::Down };
        peer.wanted_at = now;
        if host != self.this_host && now.since(peer.answered_at) >= fresh {
            self.suspects.insert(host);
        }
        self.health(host)
    }

    /// How much slower than usual everything that waits for an answer should be: 1 to 4 times.
    pub fn slowness(&self) -> f32 {
        (4 * self.answer_time()).clamp(BEAT, BEAT_MAX).div_duration_f32(BEAT)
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

    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if now.since(self.counted_at) >= COUNT_INTERVAL {
            (self.counted_at, self.has_crowd) = (now, self.long_awaited.drain().count() > FEW);
            self.beat_down = if self.down().count() > FEW { CROWD_INTERVAL } else { BEAT_DOWN };
        }
        let beating = self.suspects.iter().filter(|&&it| self.peers[it as usize].beat_at <= now);
        Vec::from_iter(beating.copied()).into_iter().for_each(|host| self.beat(now, host));
        if now < self.pings.ready_at() {
            return;
        }
        let due = |&host: &HostId| Some((self.peers[host as usize].ping_due_at?, host));
        let mut line = Vec::from_iter(self.suspects.iter().filter_map(due));
        line.sort_unstable();
        for (_, host) in line {
            if self.pings.ready_at() <= now {
                self.ping(now, host, out);
            }
        }
    }

    fn beat(&mut self, now: Time, host: HostId) {
        let (is_down, beat) = (self.health(host) == Health::Down, self.beat_of(host));
        let peer = &mut self.peers[host as usize];
        if now.since(peer.wanted_at) > INTEREST {
            *peer = Peer::default();
            self.suspects.remove(&host);
            return;
        }
        let is_due = is_down || peer.unanswered.is_multiple_of(BEATS_PER_PING);
        if is_due && (peer.unanswered == 0 || now.since(peer.repeated_at) >= self.lull) {
            peer.ping_due_at.get_or_insert(now);
        }
        // Silence counts from the first ping that was really sent.
        if peer.unanswered > 0 {
            // A beat that began while answers were quicker was shorter.
            peer.silence += beat.min(peer.beat);
            peer.unanswered = peer.unanswered.saturating_add(1);
        }
        (peer.beat_at, peer.beat) = (now + beat, beat);
    }

    fn ping(&mut self, now: Time, host: HostId, out: &mut Outbox) {
        let beat = self.beat_of(host);
        let peer = &mut self.peers[host as usize];
        (peer.ping_due_at, peer.repeated_at) = (None, now);
        if peer.unanswered == 0 {
            (peer.unanswered, peer.pinged_at, peer.beat_at) = (1, now, now + beat);
            peer.beat = beat;
        }
        self.pings.add(now, -1.0);
        out.send(host, Ping::default());
    }

    fn beat_of(&self, host: HostId) -> Duration {
        if self.health(host) == Health::Down {
            self.beat_down
        } else {
            BEAT.mul_f32(self.slowness())
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let next = |peer: &Peer| match peer.ping_due_at {
            Some(_) => peer.beat_at.min(self.pings.ready_at()),
            None => peer.beat_at,
        };
        self.suspects.iter().map(|&host| next(&self.peers[host as usize])).min()
    }

    pub fn health(&self, host: HostId) -> Health {
        let peer = &self.peers[host as usize];
        if peer.link_lost || peer.silence >= self.patience {
            Health::Down
        } else if peer.unanswered > 2 * peer.leeway()
            && peer.silence >= self.patience / QUIET_DIVISOR
        {
            Health::Quiet
        } else {
            Health::Fine
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Placement;

    /// The tenths of its fourth second in which a host pings twelve peers that it awaits, and that answer at once.
    fn tenths_with_pings(host: HostId) -> BTreeSet<u64> {
        let config = Config::new(host, Placement::ring(32, 4));
        let (mut peers, mut out) = (Peers::new(&config), Outbox::default());
        let (start, pong) = (Time(1_000_000_000), Message::Pong(Default::default()));
        let mut tenths = BTreeSet::new();
        for ms in (0..4000).step_by(10) {
            let now = start + Duration::from_millis(ms);
            (20..32).for_each(|peer| _ = peers.watch(now, peer, start));
            peers.flush(now, &mut out);
            while let Some(crate::Output::Message(peer, _)) = out.poll() {
                peers.heard(now, peer, &pong);
                tenths.extend((ms >= 3000).then_some(ms / 100));
            }
        }
        tenths
    }

    #[test]
    fn hosts_whose_clocks_agree_ping_their_crowds_at_different_times() {
        let each = Vec::from_iter((0..16).map(tenths_with_pings));
        assert!(each.iter().all(|tenths| tenths.len() == 1), "{each:?}");
        assert!(BTreeSet::from_iter(&each).len() >= 8, "{each:?}");
    }

    #[test]
    fn a_peer_that_talks_while_all_answers_are_slow_is_not_given_up_early() {
        let config = Config::new(0, Placement::ring(4, 4));
        let (mut peers, mut out) = (Peers::new(&config), Outbox::default());
        peers.answer_time_min = BEAT_MAX;
        let (start, talk) = (Time(1 << 30), Message::Ping(Ping::default()));
        let is_down_after = |&ms: &u64| {
            let now = start + Duration::from_millis(ms);
            peers.heard(now, 1, &talk);
            let health = peers.watch(now, 1, start);
            peers.flush(now, &mut out);
            health == Health::Down
        };
        let down_after = Duration::from_millis((0..2000).find(is_down_after).unwrap());
        assert!(down_after >= config.patience, "it was down after {down_after:?}");
    }

    #[test]
    fn nor_is_one_whose_answers_become_slow_in_mid_beat() {
        let config = Config::new(0, Placement::ring(4, 4));
        let (mut peers, mut out) = (Peers::new(&config), Outbox::default());
        let start = Time(1 << 30);
        let is_down_after = |&ms: &u64| {
            let now = start + Duration::from_millis(ms);
            peers.answer_time_min = if ms < 10 { Duration::ZERO } else { BEAT_MAX };
            peers.watch(now, 1, start);
            peers.flush(now, &mut out);
            peers.health(1) == Health::Down
        };
        let down_after = Duration::from_millis((0..2000).find(is_down_after).unwrap());
        assert!(down_after >= config.patience, "it was down after {down_after:?}");
    }

    #[test]
    fn a_ping_that_was_lost_with_its_link_is_repeated_even_in_a_lull() {
        let config = Config::new(0, Placement::ring(4, 4));
        let (mut peers, mut out) = (Peers::new(&config), Outbox::default());
        (peers.answer_time_min, peers.lull) = (BEAT_MAX, Duration::from_millis(500));
        let at = |ms| Time(1 << 30) + Duration::from_millis(ms);
        peers.watch(at(0), 1, at(0));
        peers.flush(at(0), &mut out);
        peers.link_lost(at(1), 1);
        (1..300).for_each(|ms| peers.flush(at(ms), &mut out));
        peers.heard(at(300), 1, &Message::Ping(Ping::default()));
        for ms in 300..2000 {
            peers.flush(at(ms), &mut out);
            assert_ne!(peers.health(1), Health::Down, "it was down at {ms} ms, and never asked");
            if peers.peers[1].repeated_at == at(ms) {
                peers.heard(at(ms), 1, &Message::Pong(Default::default()));
            }
        }
    }
}
