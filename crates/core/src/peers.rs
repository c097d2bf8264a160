//! Which peers are up. A peer is pinged only while somebody waits for it and it has been silent.
//!
//! Silence is counted in unanswered pings, not in time, so that a host which was itself paused does
//! not wake up and blame everybody else. A wrong verdict costs an abort, never a wrong answer.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Message, Ping},
};

use crate::{Config, Outbox, Time};

/// A peer needs no ping if it has answered in the later half of a wait, and at most this long ago.
const FRESH_MAX: Duration = Duration::from_millis(150);
const PING_INTERVAL: Duration = Duration::from_millis(25);
/// A peer is quiet after this share of the time after which it is down.
const QUIET_DIVISOR: u32 = 5;
const PING_INTERVAL_DOWN: Duration = Duration::from_millis(200);
/// A peer that is down is pinged for this long after anybody last cared.
const INTEREST: Duration = Duration::from_secs(30);
/// The first ping to a peer also waits for a connection and a handshake.
const FIRST_CONTACT_FACTOR: u32 = 3;
/// A handshake costs about as much as doing without the link this often.
const MISSES_PER_HANDSHAKE: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    Fine,
    /// Worth asking others about, and aborting for if others are waiting.
    Quiet,
    /// Worth aborting for.
    Down,
}

#[derive(Clone, Default)]
struct Peer {
    answered_at: Option<Time>,
    wanted_at: Time,
    ping_at: Time,
    unanswered: u32,
    link_lost: bool,
    has_spoken: bool,
    misses: u8,
}

pub(crate) struct Peers {
    this_host: HostId,
    pings_max: u32,
    peers: Vec<Peer>,
    /// Those that are being pinged.
    suspects: BTreeSet<HostId>,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            this_host: config.host,
            pings_max: config.patience.div_duration_f32(PING_INTERVAL).ceil() as u32,
            peers: vec![Peer::default(); config.placement.hosts() as usize],
            suspects: BTreeSet::new(),
        }
    }

    /// Only an answer shows that a peer is up: one that merely talks may not be hearing us.
    pub fn heard(&mut self, now: Time, host: HostId, message: &Message) {
        let peer = &mut self.peers[host as usize];
        if matches!(
            message,
            Message::Pong(_) | Message::Return(_) | Message::Voted(_) | Message::Witnessed(_)
        ) {
            *peer = Peer { answered_at: Some(now), ..Peer::default() };
            self.suspects.remove(&host);
        } else {
            peer.link_lost = false;
            peer.ping_at = peer.ping_at.min(now + PING_INTERVAL);
        }
        peer.has_spoken = true;
    }

    /// Whether a message to this host would first have to wait for a handshake.
    pub fn is_stranger(&self, host: HostId) -> bool {
        host != self.this_host && !self.peers[host as usize].has_spoken
    }

    /// A link to this stranger would have been of use. If that happens often, a ping makes one.
    pub fn miss(&mut self, now: Time, host: HostId) {
        let peer = &mut self.peers[host as usize];
        peer.misses = peer.misses.saturating_add(1);
        if peer.misses >= MISSES_PER_HANDSHAKE {
            self.watch(now, host, now);
        }
    }

    pub fn link_lost(&mut self, now: Time, host: HostId) {
        self.peers[host as usize].link_lost = true;
        if self.suspects.insert(host) {
            self.peers[host as usize].wanted_at = now;
        }
    }

    /// Whether a call to this host should fail at once.
    pub fn is_down(&mut self, now: Time, host: HostId) -> bool {
        self.peers[host as usize].wanted_at = now;
        self.health(host) == Health::Down
    }

    /// Whether somebody has waited for this host, and it has not answered since.
    pub fn is_suspect(&self, host: HostId) -> bool {
        self.suspects.contains(&host)
    }

    /// The health of a host that somebody has been waiting for since then.
    pub fn watch(&mut self, now: Time, host: HostId, since: Time) -> Health {
        let fresh = FRESH_MAX.min(now.since(since) / 2);
        let peer = &mut self.peers[host as usize];
        peer.wanted_at = now;
        if host != self.this_host && peer.answered_at.is_none_or(|at| now.since(at) >= fresh) {
            self.suspects.insert(host);
        }
        self.health(host)
    }

    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        let due = self.suspects.iter().filter(|&&host| self.peers[host as usize].ping_at <= now);
        for host in due.copied().collect::<Vec<_>>() {
            let down = self.health(host) == Health::Down;
            let peer = &mut self.peers[host as usize];
            if now.since(peer.wanted_at) > INTEREST {
                *peer = Peer::default();
                self.suspects.remove(&host);
                continue;
            }
            peer.unanswered = peer.unanswered.saturating_add(1);
            peer.ping_at = now + if down { PING_INTERVAL_DOWN } else { PING_INTERVAL };
            out.send(host, Ping {});
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.suspects.iter().map(|&host| self.peers[host as usize].ping_at).min()
    }

    pub fn health(&self, host: HostId) -> Health {
        let peer = &self.peers[host as usize];
        let factor = if peer.answered_at.is_some() { 1 } else { FIRST_CONTACT_FACTOR };
        if peer.link_lost || peer.unanswered > self.pings_max * factor {
            Health::Down
        } else if peer.unanswered > (self.pings_max / QUIET_DIVISOR).max(1) * factor {
            Health::Quiet
        } else {
            Health::Fine
        }
    }
}
