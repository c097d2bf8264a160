//! What a machine spends beside the daemon's own code: wake-ups, TCP segments and TLS handshakes.
//!
//! In a wide fleet few messages share a packet, so these take most of the processor time. Without
//! them, a question to a peer would be nearly free, and no amount of asking could slow a host down.

use std::{collections::VecDeque, mem, time::Duration};

use amalgam_core::Time;
use amalgam_wire::peer::Message;
use prost::Message as _;
use rustc_hash::FxHashMap;

use super::{Event, MachineId, World};
use crate::dice::{ms, us};

/// How long Linux holds an acknowledgement back, in the hope that an answer will carry it.
const ACK_DELAY: Duration = ms(40);
/// TCP, TLS and the greeting take one round trip each.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;
const HANDSHAKE_SEGMENTS: u32 = 10;

/// Processor times, and the cores that they are spent on.
#[derive(Clone, Copy, Debug)]
pub struct Overheads {
    /// For each turn of a daemon that was asleep, and each local process that a turn wakes.
    pub wake_up: Duration,
    /// At each end of a segment, also of a bare acknowledgement.
    pub segment: Duration,
    /// At each end of a new link.
    pub handshake: Duration,
    /// For each request to the disk.
    pub disk: Duration,
    /// At each end, for each thousand bytes of news in rows.
    pub rows_kb: Duration,
    /// The same for packed news.
    pub packed_kb: Duration,
    /// How many cores all hosts share. If none is given, each host has one of its own.
    pub cores: Option<u32>,
}

impl Overheads {
    /// About those of a virtual machine: see `journal/follow-up.md`.
    pub fn measured(cores: Option<u32>) -> Self {
        let (rows_kb, packed_kb) = Default::default();
        let (wake_up, segment, handshake, disk) = (us(30), us(15), us(500), us(45));
        Self { wake_up, segment, handshake, disk, rows_kb, packed_kb, cores }
    }

    /// With what news cost on 400 virtual machines: see `journal/news-storms.md`.
    pub fn with_news(self) -> Self {
        Self { rows_kb: us(13), packed_kb: us(4), ..self }
    }

    /// As if all links had been made ahead, which daemons do.
    pub fn linked(self) -> Self {
        Self { handshake: Duration::ZERO, ..self }
    }
}

#[derive(Default)]
pub struct Kernel {
    /// Nothing is charged without these.
    pub overheads: Option<Overheads>,
    /// By sender and receiver: when the oldest segment was sent that has not been acknowledged.
    unacknowledged: FxHashMap<(MachineId, MachineId), Time>,
    /// When each link was or will be ready, with the lower machine first.
    ready_at: FxHashMap<(MachineId, MachineId), Time>,
    /// What each machine has spent since its daemon's last turn. Its next turn takes that much longer.
    debts: FxHashMap<MachineId, Duration>,
    busy_cores: u32,
    /// The daemons that wait for a core.
    run_queue: VecDeque<MachineId>,
}

impl Kernel {
    pub fn charge(&mut self, id: MachineId, price: impl Fn(&Overheads) -> Duration) {
        if let Some(overheads) = &self.overheads {
            *self.debts.entry(id).or_default() += price(overheads);
        }
    }

    pub fn take_debt(&mut self, id: MachineId) -> Duration {
        self.debts.get_mut(&id).map(mem::take).unwrap_or_default()
    }

    /// False if the daemon has to wait in the run queue.
    pub fn admits(&mut self, id: MachineId) -> bool {
        let is_free = self.cores().is_none_or(|cores| self.busy_cores < cores);
        self.run_queue.extend((!is_free).then_some(id));
        is_free
    }

    fn cores(&self) -> Option<u32> {
        self.overheads?.cores
    }
}

impl World {
    /// A turn keeps one of the shared cores until then.
    pub(super) fn occupy_core(&mut self, until: Time) {
        if self.kernel.cores().is_some() {
            self.kernel.busy_cores += 1;
            self.agenda.at(until, Event::CoreFree);
        }
    }

    pub(super) fn free_core(&mut self) {
        let busy_cores = self.kernel.busy_cores;
        self.kernel.busy_cores -= 1;
        while self.kernel.busy_cores < busy_cores
            && let Some(id) = self.kernel.run_queue.pop_front()
        {
            self.take_queued_turn(id);
        }
    }

    /// When a message between the two can leave. The first one makes their link.
    pub(super) fn link_ready_at(&mut self, from: MachineId, to: MachineId) -> Time {
        let (now, pair) = (self.now(), (from.min(to), from.max(to)));
        if let Some(&at) = self.kernel.ready_at.get(&pair) {
            return at.max(now);
        }
        let mut at = now;
        if self.kernel.overheads.is_some_and(|it| !it.handshake.is_zero()) {
            [from, to].into_iter().for_each(|id| self.kernel.charge(id, |it| it.handshake));
            self.count("sim_handshakes", 1);
            self.count("sim_segments", HANDSHAKE_SEGMENTS.into());
            at = at + self.mix.speeds.latency * 2 * HANDSHAKE_ROUND_TRIPS;
            at = at + self.network.enqueue(now, HANDSHAKE_SEGMENTS) * HANDSHAKE_ROUND_TRIPS;
        }
        self.kernel.ready_at.insert(pair, at);
        at
    }

    pub(super) fn charge_news(&mut self, from: MachineId, to: MachineId, message: &mut Message) {
        let update = match message {
            Message::News(all) => Some(&*all),
            other => other.news_mut().and_then(|it| it.as_ref()),
        };
        let Some(update) = update.filter(|it| it.since.is_some()) else { return };
        let rows = update.rows.iter().map(|it| it.encoded_len() as u32 + 2).sum::<u32>();
        let packed = update.packed.as_ref().map_or(0, |it| it.len() as u32);
        self.count("sim_news_bytes_in_rows", rows.into());
        self.count("sim_news_bytes_packed", packed.into());
        for id in [from, to] {
            self.kernel.charge(id, |it| (it.rows_kb * rows + it.packed_kb * packed) / 1000);
        }
    }

    /// All that one turn sends to one machine. It acknowledges what has come from there.
    pub(super) fn charge_packet(&mut self, from: MachineId, to: MachineId) {
        if self.kernel.overheads.is_none() {
            return;
        }
        self.charge_segment(from, to);
        self.kernel.unacknowledged.remove(&(to, from));
        self.kernel.unacknowledged.entry((from, to)).or_insert_with(|| {
            self.agenda.after(ACK_DELAY, Event::AckDue { from, to });
            self.agenda.now()
        });
    }

    pub(super) fn acknowledge(&mut self, from: MachineId, to: MachineId) {
        let now = self.now();
        if self.kernel.unacknowledged.get(&(from, to)).is_some_and(|&at| at + ACK_DELAY <= now) {
            self.kernel.unacknowledged.remove(&(from, to));
            self.charge_segment(to, from);
            self.count("sim_bare_acks", 1);
            self.network.enqueue(now, 1);
        }
    }

    fn charge_segment(&mut self, from: MachineId, to: MachineId) {
        [from, to].into_iter().for_each(|id| self.kernel.charge(id, |it| it.segment));
        self.count("sim_segments", 1);
    }
}
