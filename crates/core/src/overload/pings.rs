//! Round trips for a host without guardians, which has no proofs to time.
//!
//! Now and then it pings a peer that has just answered, and the nearest that it knows. Only the first answer
//! counts, since a far or slow peer is no sign of a full network.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Ping, Pong},
};

use super::delays::RoundTrips;
use crate::{Outbox, Time};

#[derive(Default)]
pub(super) struct Pings {
    next_at: Time,
    /// The peer that was the first to answer the latest pings, and when those were sent.
    nearest: Option<(HostId, Time)>,
    /// The quickest answer of each peer that has been pinged while the network had room.
    distances: BTreeMap<HostId, Duration>,
    round_trip: Option<Duration>,
}

impl Pings {
    pub fn send(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        if now >= self.next_at {
            self.next_at = now + RoundTrips::EPOCH / 2;
            let nearest = self.nearest.map(|(host, _)| host).filter(|&it| it != peer);
            for host in nearest.into_iter().chain([peer]) {
                out.send(host, Ping { sent_us: Some(now.0) });
            }
        }
    }

    /// The near peer may fail to answer. What is timed instead must not include how much further the other is.
    pub fn handle_pong(&mut self, now: Time, from: HostId, pong: Pong, is_network_full: bool) {
        let Some(sent) = pong.sent_us.map(Time).filter(|&sent| sent <= now) else { return };
        let took = now.since(sent);
        if !is_network_full || self.distances.contains_key(&from) {
            self.distances.entry(from).and_modify(|it| *it = took.min(*it)).or_insert(took);
        }
        if self.nearest.is_none_or(|(_, latest)| latest < sent) {
            self.nearest = Some((from, sent));
            let distances = self.distances.get(&from).zip(self.distances.values().min());
            let further = distances.map_or(Duration::ZERO, |(&own, &least)| own - least);
            self.round_trip = Some(took - further);
        }
    }

    pub fn take_round_trip(&mut self) -> Option<Duration> {
        self.round_trip.take()
    }
}
