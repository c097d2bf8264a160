//! Pacing: where packets are dear, the replicas' messages wait for each other and leave together.
//!
//! The members of a copyset guard each other, so one link carries the appends of one group and the answers of
//! another. A paced link sends at most one packet of those in each *interval*. That is the longest of three: its
//! [`gauge`] sets one while packets queue on the way, a [`shortage`] of cores at either end sets one, and so may an operator.
//! Intervals begin at multiples of their length, so that one turn serves all links, and an entry's copies leave together.
//!
//! Any other message leaves at once, and takes the waiting ones along. So does whatever a contended transaction
//! waits for, unless the link is still *full*: a jam makes most work contended, which must not keep the jam up.
//!
//! The order of a link never changes, so to Raft it is only slow, and nothing here bears on safety.

mod gauge;
mod shortage;

use std::{mem, time::Duration};

use amalgam_wire::{
    HostId,
    peer::Message,
    replica::{Body, GroupMessage},
};
use rustc_hash::FxHashMap;

use self::{
    gauge::Gauge,
    shortage::{Request, Shortage},
};
use crate::{Outbox, Output, Time};

/// An append with so many bytes fills a packet by itself.
const APPEND_BYTES_MAX: usize = 4 << 10;
/// Raft sends no more once twice as many appends have no answer.
const HELD_MAX: usize = 32;

/// A round trip that jitter has made longer counts as this long, or as twice the usual one.
const UNEVEN_ROUND_TRIP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Pacing {
    /// See [`crate::Config::packet_interval`].
    pub interval_min: Duration,
    shortage: Shortage,
    links: FxHashMap<HostId, Link>,
    /// The peers whose links have an interval.
    paced: Vec<HostId>,
}

#[derive(Default)]
struct Link {
    gauge: Gauge,
    request: Request,
    /// Zero unless it is paced.
    interval: Duration,
    /// When its last packet left.
    sent_at: Time,
    held: Vec<Message>,
    /// Within a flush: nothing leaves on it in this turn.
    is_closed: bool,
}

impl Link {
    fn set_interval(&mut self, now: Time, shortage: &Shortage, least: Duration) {
        let for_cores = self.request.interval(now, shortage, self.gauge.round_trip());
        self.interval = self.gauge.interval().max(for_cores).max(least);
    }

    fn opens_at(&self) -> Time {
        if self.interval.is_zero() {
            self.sent_at
        } else {
            self.sent_at.floor(self.interval) + self.interval
        }
    }
}

impl Pacing {
    /// See [`crate::Host::note_wait_for_core`].
    pub fn note_wait_for_core(&mut self, now: Time, waited: Duration, load: f32) {
        self.shortage.note_wait(now, waited, load);
    }

    /// Reads the times that a peer's message carries, and its request.
    pub fn note_message(&mut self, now: Time, from: HostId, message: &Message) {
        let Message::Replica(message) = message else { return };
        if is_direct(message) && message.sent_us.or(message.echo_us).is_some() {
            let link = self.links.entry(from).or_default();
            link.gauge.read(now, message);
            link.request = Request::new(now, message.interval_ms.unwrap_or(0));
            link.set_interval(now, &self.shortage, self.interval_min);
            if !link.interval.is_zero() && !self.paced.contains(&from) {
                self.paced.push(from);
            }
        }
    }

    /// What waited for the link is lost with it.
    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.links.get_mut(&peer).into_iter().for_each(|link| link.held.clear());
    }

    /// The last step of a turn: takes out of the outbox what can wait, and puts back what is due.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if !self.paced.is_empty() {
            self.close_links(now, out);
            self.hold_and_release(out);
        }
        out.hurried.clear();
        for output in out.outputs_mut() {
            match output {
                Output::Message(to, Message::Replica(message)) if is_direct(message) => {
                    let link = self.links.entry(*to).or_default();
                    link.gauge.stamp(now, message);
                    message.interval_ms = Some(self.shortage.interval_ms()).filter(|&it| it > 0);
                    link.sent_at = now;
                }
                Output::Message(to, _) if self.paced.contains(to) => {
                    self.links.entry(*to).or_default().sent_at = now;
                }
                _ => {}
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let waiting = self.paced_links().filter(|link| !link.held.is_empty());
        waiting.map(Link::opens_at).min()
    }

    /// Whether packets are the limit on more than one link, and so not just at one busy peer.
    pub fn is_on(&self) -> bool {
        self.paced.len() > 1
    }

    /// Whether that many still have a long queue. Then nothing passes the pacing.
    pub fn is_full(&self) -> bool {
        self.paced_links().filter(|link| link.gauge.is_full()).count() > 1
    }

    /// How much of a round trip to the guardians may be put down to the network. What the pacing holds back is no
    /// queue. Nor is a long delay beside a link that most packets pass quickly.
    pub fn discount(&self, now: Time, guardians: &[HostId], took: Duration) -> Duration {
        if !self.paced.is_empty() || took <= UNEVEN_ROUND_TRIP {
            return took - self.interval().min(took / 2);
        }
        let links = guardians.iter().filter_map(|guardian| self.links.get(guardian));
        let calm = links.filter_map(|link| link.gauge.calm_round_trip(now)).max();
        calm.map_or(took, |usual| took.min(UNEVEN_ROUND_TRIP.max(2 * usual)))
    }

    /// The longest that a message now waits on any link. A round trip can take up to twice this longer.
    pub fn interval(&self) -> Duration {
        self.paced_links().map(|link| link.interval).max().unwrap_or_default()
    }

    fn paced_links(&self) -> impl Iterator<Item = &Link> {
        self.paced.iter().filter_map(|peer| self.links.get(peer))
    }

    fn close_links(&mut self, now: Time, out: &mut Outbox) {
        for peer in &self.paced {
            let link = self.links.entry(*peer).or_default();
            link.gauge.relax(now);
            link.set_interval(now, &self.shortage, self.interval_min);
            link.is_closed = now < link.opens_at()
                && link.held.len() < HELD_MAX
                && (link.gauge.is_full() || !out.hurried.contains(peer));
        }
        for output in out.outputs_mut() {
            if let Output::Message(to, message) = output
                && !can_wait(*to, message)
                && let Some(link) = self.links.get_mut(to)
            {
                link.is_closed = false;
            }
        }
    }

    fn hold_and_release(&mut self, out: &mut Outbox) {
        let (outputs, mut held) = (out.outputs_mut(), 0);
        for _ in 0..outputs.len() {
            match outputs.pop_front() {
                Some(Output::Message(to, message)) => match self.links.get_mut(&to) {
                    Some(link) if link.is_closed => {
                        link.held.push(message);
                        held += 1;
                    }
                    _ => outputs.push_back(Output::Message(to, message)),
                },
                other => outputs.extend(other),
            }
        }
        self.paced.retain(|&peer| {
            let link = self.links.entry(peer).or_default();
            if !mem::take(&mut link.is_closed) {
                link.held
                    .drain(..)
                    .rev()
                    .for_each(|it| outputs.push_front(Output::Message(peer, it)));
            }
            !link.interval.is_zero() || !link.held.is_empty()
        });
        if held > 0 {
            out.add("messages_paced", held);
        }
    }
}

/// New entries, and the answers to them.
fn can_wait(to: HostId, message: &Message) -> bool {
    match message {
        Message::Witnessed(word) => word.host == to,
        Message::Replica(GroupMessage { body: Some(Body::Appended(_)), .. }) => true,
        Message::Replica(GroupMessage { body: Some(Body::Append(append)), .. }) => {
            append.entries.iter().map(|it| it.batch.len()).sum::<usize>() < APPEND_BYTES_MAX
        }
        _ => false,
    }
}

/// The times on a message that takes a detour would be those of another link.
fn is_direct(message: &GroupMessage) -> bool {
    message.pass_to.is_none() && message.passed_on.is_none()
}
