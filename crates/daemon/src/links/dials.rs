//! A host makes only a few dials at a time.
//!
//! A handshake costs as much as some dozens of messages. When machines fall behind, links stall and dials
//! time out, and to dial each of a thousand peers four times a second would keep them down. So the next
//! dial waits until an earlier one has ended or has had its time. Dials are then quick while peers answer,
//! and few while they do not.
//!
//! Handshakes that end, but slowly, show that processors or the network are short. More at once would
//! only make each slower, until all time out when their cost has been paid. So a host then has fewer
//! *places* for dials, and gives each handshake more time. Peers that never answer change nothing.
//!
//! The replicas' messages never wait for a place, since they go to few hosts.

use std::{collections::VecDeque, mem, time::Duration};

use amalgam_core::Time;
use amalgam_wire::{HostId, peer::Message};

use super::{ConnectionId, Links};
use crate::poller::Turn;

pub(super) const DIALS_MAX: usize = 16;
pub(super) const DIALS_MIN: usize = 2;
/// A handshake is slow if it takes this many times what a dial has to connect.
const SLOW_PATIENCES: u32 = 2;
/// All places are back once no handshake has been slow for this long.
const MEMORY: Duration = Duration::from_secs(5);

pub struct Dials {
    /// Those that have neither ended nor had their time.
    young: Vec<ConnectionId>,
    /// For inquiries, for the rest, and for peers whose last dial timed out, so that those hold up no others.
    waiting: [VecDeque<HostId>; 3],
    places: usize,
    slow_at: Time,
}

/// How badly the messages for a peer need a link.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    #[default]
    Plain,
    /// A decision may depend on it. It goes first, and has as many places again.
    Inquiry,
    Replica,
}

impl Need {
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Replica(_) => Self::Replica,
            Message::Inquire(_) => Self::Inquiry,
            _ => Self::Plain,
        }
    }
}

impl Dials {
    pub fn new() -> Self {
        let (young, waiting, slow_at) = Default::default();
        Self { young, waiting, places: DIALS_MAX, slow_at }
    }

    pub fn note_begun(&mut self, id: ConnectionId) {
        self.young.push(id);
    }

    pub fn note_old(&mut self, id: ConnectionId) {
        self.young.retain(|&young| young != id);
    }

    /// A connection with a peer has become the link, whichever of them dialled.
    pub fn note_linked(&mut self, now: Time, took: Duration, patience: Duration) {
        if took > patience * SLOW_PATIENCES {
            (self.places, self.slow_at) = (DIALS_MIN.max(self.places(now) / 2), now);
        } else if took < patience {
            self.places = DIALS_MAX.min(self.places + 1);
        }
    }

    /// How many times longer than usual a handshake keeps its place, and may take.
    pub fn stretch(&self, now: Time) -> u32 {
        (DIALS_MAX / self.places(now)) as u32
    }

    fn places(&self, now: Time) -> usize {
        if now.since(self.slow_at) < MEMORY { self.places } else { DIALS_MAX }
    }
}

impl Links {
    /// Says whether the peer may be dialled now. If not, it is given a place in a queue.
    pub(super) fn may_dial(&mut self, host: HostId, now: Time) -> bool {
        let line = match self.peers[host as usize].need {
            Need::Replica => None,
            Need::Inquiry => Some(0),
            Need::Plain => Some(1 + usize::from(self.unreached.contains(&host))),
        };
        let line = line.filter(|&line| !self.has_room_to_dial(line, now));
        let peer = &mut self.peers[host as usize];
        match line {
            None => peer.need = Need::Plain,
            Some(line) if !mem::replace(&mut peer.waits_for_dial[line], true) => {
                self.dials.waiting[line].push_back(host);
            }
            Some(_) => {}
        }
        line.is_none()
    }

    pub(super) fn dial_waiting(&mut self, turn: &mut Turn) {
        for line in 0..self.dials.waiting.len() {
            while !self.dials.waiting[line].is_empty()
                && self.has_room_to_dial(line, turn.now)
                && let Some(host) = self.dials.waiting[line].pop_front()
            {
                self.peers[host as usize].waits_for_dial[line] = false;
                self.dial_if_apart(host, turn);
            }
        }
    }

    fn has_room_to_dial(&mut self, line: usize, now: Time) -> bool {
        self.dials.young.retain(|id| self.connections.get(id).is_some_and(|it| !it.is_in_use()));
        let places = self.dials.places(now);
        self.dials.young.len() < [2 * places, places, places / 2][line]
    }
}
