//! What becomes of a message between two hosts.

use std::{collections::BTreeSet, time::Duration};

use amalgam_core::Time;
use amalgam_wire::{HostId, peer::Message, replica::Body};
use rustc_hash::FxHashMap;

use crate::{
    dice::{Dice, Permille, ms, us},
    mix::Speeds,
};

/// Trouble that strikes single messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Noise {
    pub lost: Permille,
    /// Held up, so that others overtake it.
    pub late: Permille,
    pub repeated: Permille,
    /// How many losses the sender is told of.
    pub noticed: Permille,
}

/// Stops messages in one direction.
#[derive(Clone, Debug)]
pub struct Cut {
    pub senders: BTreeSet<HostId>,
    pub receivers: BTreeSet<HostId>,
    pub until: Time,
    /// If set, the cut opens and closes, and stays so for this long each time.
    pub flap: Option<Duration>,
    pub manner: Manner,
}

/// One host's own link, whose queue fills and drains whatever that host sends.
#[derive(Clone, Copy, Debug)]
pub struct SlowLink {
    /// It delays all messages from and to this host.
    pub host: HostId,
    /// The delay rises to this, and falls back to a tenth of it.
    pub peak: Duration,
    /// The time from one peak to the next.
    pub period: Duration,
}

/// What a cut does to a message.
#[derive(Clone, Copy, Debug)]
pub enum Manner {
    Swallow,
    /// The sender hears that the link is lost.
    Refuse,
    /// It arrives when the cut ends, as TCP would have it.
    Hold,
}

/// Loses messages of some kinds, while all others pass.
pub struct Censor {
    /// Any, if none is named.
    pub sender: Option<HostId>,
    pub receiver: Option<HostId>,
    pub picks: fn(&Message) -> bool,
    pub until: Time,
}

/// The fate of one message.
pub enum Passage {
    Arrives { at: Time, repeated: bool },
    Lost { noticed: bool },
}

pub struct Network {
    speeds: Speeds,
    pub noise: Noise,
    /// When the last message that noise has struck was lost, or will arrive.
    noisy_until: FxHashMap<(HostId, HostId), Time>,
    pub cuts: Vec<Cut>,
    pub slow_links: Vec<SlowLink>,
    pub censors: Vec<Censor>,
    /// When a censor last stopped a host's fence to a birth host, and a ward's append to a guardian.
    fence_censored_at: FxHashMap<(HostId, HostId), Time>,
    append_censored_at: FxHashMap<(HostId, HostId), Time>,
    /// Records that one replica fetches from another take this much longer, and so does each read
    /// of a log's readback. That stands for servers with far more state than a run has time to write.
    pub fetch_delay: Duration,
    /// If set, all packets pass one queue, in which each takes this long. None is lost, as with TCP.
    pub packet_time: Option<Duration>,
    /// When that queue will be empty.
    busy_until: Time,
    /// A link keeps its order, unless noise or a cut holds a message up.
    last_arrivals: FxHashMap<(HostId, HostId), Time>,
    /// What one turn sends to one host is one packet, and meets the tail once.
    last_packets: FxHashMap<(HostId, HostId), Time>,
}

impl Cut {
    fn stops(&self, now: Time, from: HostId, to: HostId) -> bool {
        let open = |flap: Duration| (now.0 / flap.as_micros() as u64) % 2 == 1;
        now < self.until && !self.flap.is_some_and(open) && self.covers(from, to)
    }

    fn covers(&self, from: HostId, to: HostId) -> bool {
        self.senders.contains(&from) && self.receivers.contains(&to)
    }
}

impl SlowLink {
    fn delay(&self, now: Time) -> Duration {
        let phase = (now.0 as f64 / self.period.as_micros() as f64).fract();
        self.peak.mul_f64(1.0 - 1.8 * (phase - 0.5).abs())
    }
}

impl Censor {
    fn stops(&self, now: Time, from: HostId, to: HostId, message: &Message) -> bool {
        now < self.until
            && self.sender.is_none_or(|sender| sender == from)
            && self.receiver.is_none_or(|receiver| receiver == to)
            && (self.picks)(message)
    }
}

impl Network {
    pub fn new(speeds: Speeds) -> Self {
        let (noise, cuts, censors, fetch_delay, last_arrivals, last_packets) = Default::default();
        let (packet_time, busy_until, noisy_until) = Default::default();
        let (fence_censored_at, append_censored_at) = Default::default();
        Self {
            speeds,
            noise,
            noisy_until,
            cuts,
            slow_links: Vec::new(),
            censors,
            fence_censored_at,
            append_censored_at,
            fetch_delay,
            packet_time,
            busy_until,
            last_arrivals,
            last_packets,
        }
    }

    /// Whether messages pass both ways.
    pub fn joins(&self, now: Time, one: HostId, other: HostId) -> bool {
        !self.cuts.iter().any(|cut| cut.stops(now, one, other) || cut.stops(now, other, one))
    }

    /// The end of the latest trouble on any link between these hosts.
    pub fn troubled_until(&self, hosts: &BTreeSet<HostId>) -> Time {
        let links = hosts.iter().flat_map(|&from| hosts.iter().map(move |&to| (from, to)));
        let troubles = links.filter(|(from, to)| from != to).flat_map(|link @ (from, to)| {
            let cuts = self.cuts.iter().filter(move |cut| cut.covers(from, to));
            cuts.map(|cut| cut.until).chain(self.noisy_until.get(&link).copied())
        });
        troubles.max().unwrap_or_default()
    }

    /// When censors last kept a birth host from hearing this host's fence, or from logging it at the `needed` number of
    /// its guardians. Unlike one behind a cut it goes on answering their probes, so none takes over.
    pub fn gagged_at(
        &self,
        host: HostId,
        birth: HostId,
        guardians: &[HostId],
        needed: usize,
    ) -> Time {
        let at = |times: &FxHashMap<_, Time>, link| times.get(&link).copied().unwrap_or_default();
        let mut appends =
            Vec::from_iter(guardians.iter().map(|&it| at(&self.append_censored_at, (birth, it))));
        appends.sort_unstable();
        let lost_majority_at = appends.into_iter().take(needed).max().unwrap_or_default();
        lost_majority_at.max(at(&self.fence_censored_at, (host, birth)))
    }

    pub fn note_noise(&mut self, from: HostId, to: HostId, until: Time) {
        let noisy_until = self.noisy_until.entry((from, to)).or_default();
        *noisy_until = until.max(*noisy_until);
    }

    pub fn delay(&self, dice: &mut Dice) -> Duration {
        self.speeds.latency + dice.about(self.speeds.jitter)
    }

    /// How long so many packets take to pass the network's queue, if it has one.
    pub fn enqueue(&mut self, now: Time, packets: u32) -> Duration {
        let Some(packet_time) = self.packet_time else { return Duration::ZERO };
        self.busy_until = self.busy_until.max(now) + packet_time * packets;
        self.busy_until.since(now)
    }

    /// The message leaves at `ready_at`, when its link has been made.
    pub fn carry(
        &mut self,
        now: Time,
        ready_at: Time,
        from: HostId,
        to: HostId,
        message: &Message,
        dice: &mut Dice,
    ) -> Passage {
        if self.censors.iter().any(|censor| censor.stops(now, from, to, message)) {
            self.note_noise(from, to, now);
            match message {
                Message::Fence(it) if (it.host, it.birth) == (from, to) => {
                    self.fence_censored_at.insert((from, to), now);
                }
                Message::Replica(it)
                    if it.group == from && matches!(it.body, Some(Body::Append(_))) =>
                {
                    self.append_censored_at.insert((from, to), now);
                }
                _ => {}
            }
            return Passage::Lost { noticed: false };
        }
        let mut sent = now;
        if let Some(cut) = self.cuts.iter().find(|cut| cut.stops(now, from, to)) {
            match cut.manner {
                Manner::Swallow => return Passage::Lost { noticed: false },
                Manner::Refuse => return Passage::Lost { noticed: true },
                Manner::Hold => sent = cut.until,
            }
        }
        if dice.chance(self.noise.lost) {
            self.note_noise(from, to, now);
            return Passage::Lost { noticed: dice.chance(self.noise.noticed) };
        }
        let slow_links = self.slow_links.iter().filter(|it| it.host == from || it.host == to);
        let slowness: Duration = slow_links.map(|it| it.delay(now)).sum();
        let mut at = sent.max(ready_at) + self.delay(dice) + slowness;
        let has_tail = !self.speeds.tail.is_zero();
        if (has_tail || self.packet_time.is_some())
            && self.last_packets.insert((from, to), now) != Some(now)
        {
            if has_tail {
                at = at + self.speeds.tail * 500 / dice.between(250, 100_000);
            }
            at = at + self.enqueue(now, 1);
        }
        if dice.chance(self.noise.late) {
            at = at + Self::lateness(dice);
            self.note_noise(from, to, at);
        } else if sent == now {
            let last = self.last_arrivals.entry((from, to)).or_default();
            at = at.max(*last);
            *last = at;
        }
        Passage::Arrives { at, repeated: dice.chance(self.noise.repeated) }
    }

    /// How long after its time a late or repeated message comes.
    pub fn lateness(dice: &mut Dice) -> Duration {
        dice.span(us(100), ms(2000))
    }
}
