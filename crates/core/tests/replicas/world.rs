//! Processes, disks and a network under one seed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_core::{
    Config, Fatal, Outbox, Output, Placement, Time,
    log::{DiskRequest, MemoryStorage},
    replica::Replicas,
};
use amalgam_wire::{
    HostId,
    fleet::Assurance,
    peer::Message,
    replica::{Body, GroupMessage, Marker},
};
use prost::Message as _;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use crate::ward::{Truth, Ward};

pub const SEGMENT_BYTES: u32 = 8 << 10;

pub const NO_DISK_WAS_RESTORED: Assurance =
    Assurance { no_disk_was_restored: true, old_machines_are_off: false };
pub const OLD_MACHINES_ARE_OFF: Assurance =
    Assurance { no_disk_was_restored: false, old_machines_are_off: true };

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Runs are numbered in the order in which they start.
pub type Run = usize;

pub struct Process {
    pub host: HostId,
    pub machine: u32,
    pub replicas: Replicas,
    pub ward: Ward,
    pub storage: MemoryStorage,
    pub out: Outbox,
    pub paused_until: Time,
}

#[allow(clippy::large_enum_variant, reason = "nearly all are of the large kind")]
enum Input {
    Message(HostId, GroupMessage),
    LinkLost(HostId),
    Disk(DiskRequest),
}

#[derive(Default)]
pub struct Weather {
    pub loss: f64,
    /// The share of messages that come twice, the second time up to a second late.
    pub echoes: f64,
    pub jitter_us: u64,
    /// From the first host to the second.
    pub cuts: BTreeSet<(HostId, HostId)>,
    pub slow_disks: BTreeMap<HostId, Duration>,
    /// This copy of a host gets no messages, so the other gets all.
    pub passes_by: Option<Run>,
    /// Picks messages of host 0's group, by sender and receiver, for [`World::withheld`].
    pub withholds: Option<fn(HostId, HostId, &Body) -> bool>,
}

/// All that reaches one host shares a link. Its senders take turns by the byte, as their connections would.
#[derive(Default)]
pub struct ThinLink {
    pub host: HostId,
    pub bytes_per_ms: usize,
    pub bytes_carried: usize,
    pub longest_delay: Duration,
    /// When the last message of each sender arrives.
    busy_until: BTreeMap<HostId, Time>,
}

impl ThinLink {
    pub fn new(host: HostId, mbit_per_s: usize) -> Self {
        Self { host, bytes_per_ms: mbit_per_s * 125, ..Self::default() }
    }

    /// A message takes its turn behind its sender's others, and holds up what the other senders have under way.
    fn carry(&mut self, now: Time, from: HostId, bytes: usize) -> Time {
        let time = Duration::from_micros((bytes * 1000 / self.bytes_per_ms) as u64);
        let start = now.max(self.busy_until.remove(&from).unwrap_or(now));
        let mut end = start + time;
        for until in self.busy_until.values_mut() {
            let overlap = until.since(start).min(time);
            (*until, end) = (*until + overlap, end + overlap);
        }
        self.busy_until.insert(from, end);
        self.bytes_carried += bytes;
        self.longest_delay = self.longest_delay.max(end.since(now));
        end
    }
}

pub struct World {
    pub now: Time,
    pub rng: SmallRng,
    pub placement: Placement,
    segment_bytes: u32,
    /// For the runs that start from now on, instead of the default.
    pub restart_segments: Option<u64>,
    pub disks_are_never_restored: bool,
    trusts_vouchers: bool,
    pub weather: Weather,
    pub thin_link: Option<ThinLink>,
    /// How much longer fetched records take than other messages, as if there were far more of them.
    pub fetch_delay: Duration,
    /// How much longer each read of the readback after a start takes, as if the log were far longer.
    pub readback_delay: Duration,
    /// A bit has been flipped on some disk, so a run may stop for damage. It is started again.
    pub has_flipped_bits: bool,
    pub processes: BTreeMap<Run, Process>,
    /// The current run of each host.
    pub runs: Vec<Run>,
    /// The disks of hosts that are down.
    pub shelf: BTreeMap<HostId, MemoryStorage>,
    /// The machines that those disks are in.
    pub machines: BTreeMap<HostId, u32>,
    /// What the machines of those hosts have in memory.
    pub markers: BTreeMap<HostId, Marker>,
    /// Those among them whose next start is a replacement.
    pub newcomers: BTreeSet<HostId>,
    pub truth: Truth,
    pub messages_sent: u64,
    pub withheld: Vec<GroupMessage>,
    /// The story expects this run to stop as replaced, although no other copy of its host runs.
    pub doomed: Option<Run>,
    /// The runs that have stopped for good, so that no supervisor would start another.
    pub superseded: BTreeSet<Run>,
    last_run: Run,
    queue: BTreeMap<(Time, u64), (Run, Input)>,
    queued: u64,
    past_counts: BTreeMap<&'static str, u64>,
}

impl World {
    pub fn new(seed: u64, hosts: u32, replicas: u32) -> Self {
        Self::placed(seed, Placement::ring(hosts, replicas))
    }

    pub fn placed(seed: u64, placement: Placement) -> Self {
        Self::with_setting(seed, placement, false)
    }

    pub fn with_setting(seed: u64, placement: Placement, disks_are_never_restored: bool) -> Self {
        Self::with_segments(seed, placement, disks_are_never_restored, SEGMENT_BYTES)
    }

    pub fn with_segments(
        seed: u64,
        placement: Placement,
        disks_are_never_restored: bool,
        segment_bytes: u32,
    ) -> Self {
        let hosts = placement.hosts();
        let mut world = Self {
            now: Time(1_800_000_000_000_000),
            rng: SmallRng::seed_from_u64(seed),
            placement,
            segment_bytes,
            restart_segments: None,
            disks_are_never_restored,
            trusts_vouchers: false,
            weather: Weather::default(),
            thin_link: None,
            fetch_delay: Duration::ZERO,
            readback_delay: Duration::ZERO,
            has_flipped_bits: false,
            processes: BTreeMap::new(),
            runs: vec![0; hosts as usize],
            shelf: BTreeMap::new(),
            machines: BTreeMap::new(),
            markers: BTreeMap::new(),
            newcomers: (0..hosts).collect(),
            truth: Truth::default(),
            messages_sent: 0,
            withheld: Vec::new(),
            doomed: None,
            superseded: BTreeSet::new(),
            last_run: 0,
            queue: BTreeMap::new(),
            queued: 0,
            past_counts: BTreeMap::new(),
        };
        for host in 0..hosts {
            let mut storage = MemoryStorage::new();
            Replicas::init(&world.config(host), &mut storage).unwrap();
            world.start_from(host, storage);
        }
        world
    }

    pub fn config(&self, host: HostId) -> Config {
        let default = Config::new(host, self.placement.clone());
        Config {
            segment_bytes: self.segment_bytes,
            restart_segments: self.restart_segments.unwrap_or(default.restart_segments),
            force_pace: Duration::ZERO,
            disks_are_never_restored: self.disks_are_never_restored,
            ..default
        }
    }

    /// From now on two replicas of four can vouch for a third, as with the word on rollbacks.
    pub fn trust_vouchers(&mut self) {
        self.trusts_vouchers = true;
        self.processes.values_mut().for_each(|it| it.replicas.trust_vouchers());
    }

    pub fn process(&self, host: HostId) -> &Process {
        &self.processes[&self.runs[host as usize]]
    }

    /// Over all runs so far.
    pub fn count(&self, event: &str) -> u64 {
        let present = self.processes.values().flat_map(|process| process.out.counters());
        let present = present.filter(|&(name, _)| name == event).map(|(_, count)| count);
        present.chain(self.past_counts.get(event).copied()).sum()
    }

    pub fn start(&mut self, host: HostId) {
        if let Some(storage) = self.shelf.remove(&host) {
            self.start_from(host, storage);
        }
    }

    /// A run that is still there becomes an old copy, and this one is on another machine.
    pub fn start_from(&mut self, host: HostId, mut storage: MemoryStorage) {
        let seed = self.rng.random();
        let machine = self.machines.remove(&host).unwrap_or(self.last_run as u32 + 1);
        let config = Config { machine, ..self.config(host) };
        let mut replicas = Replicas::recover(&config, &mut storage, self.now, seed).unwrap();
        if self.trusts_vouchers {
            replicas.trust_vouchers();
        }
        let is_replacement =
            self.newcomers.remove(&host) || self.processes.contains_key(&self.runs[host as usize]);
        let (marker, mut out) = (self.markers.remove(&host), Outbox::default());
        replicas.recall(self.now, marker.as_ref(), is_replacement, &mut out).unwrap();
        self.last_run += 1;
        let (run, paused_until) = (self.last_run, self.now);
        let ward = Ward::new(host, run);
        self.processes
            .insert(run, Process { host, machine, replicas, ward, storage, out, paused_until });
        self.runs[host as usize] = run;
        self.shelf.remove(&host);
    }

    /// With a loss of power.
    pub fn kill(&mut self, run: Run) {
        if let Some(host) = self.kill_daemon(run) {
            self.shelf.get_mut(&host).unwrap().power_loss(self.rng.random());
            self.markers.remove(&host);
        }
    }

    /// The machine stays up. Returns the host, unless the run was an old copy or had ended.
    pub fn kill_daemon(&mut self, run: Run) -> Option<HostId> {
        let Process { host, machine, storage, out, replicas, .. } = self.processes.remove(&run)?;
        for (name, count) in out.counters() {
            *self.past_counts.entry(name).or_default() += count;
        }
        if self.runs[host as usize] != run {
            return None;
        }
        self.shelf.insert(host, storage);
        self.machines.insert(host, machine);
        self.markers.insert(host, replicas.marker());
        self.newcomers.extend(replicas.is_replacement().then_some(host));
        Some(host)
    }

    /// The operator's word, to those of these hosts that run.
    pub fn assure(&mut self, hosts: impl IntoIterator<Item = HostId>, word: Assurance) {
        for host in hosts {
            let (run, now) = (self.runs[host as usize], self.now);
            if self.processes.contains_key(&run) {
                self.turn(run, |it, _| it.replicas.assure(now, word, &mut it.out));
            }
        }
    }

    pub fn pause(&mut self, run: Run, duration: Duration) {
        if let Some(process) = self.processes.get_mut(&run) {
            process.paused_until = self.now + duration;
        }
    }

    /// One turn of a process, which starts with `input`.
    pub fn turn<T>(&mut self, run: Run, input: impl FnOnce(&mut Process, &mut Truth) -> T) -> T {
        let process = self.processes.get_mut(&run).unwrap();
        process.ward.now = self.now;
        let result = input(process, &mut self.truth);
        process.replicas.flush(self.now, &mut process.out);
        while let Some(event) = process.replicas.poll_event() {
            process.ward.handle(event, &mut process.replicas, &mut self.truth);
        }
        let host = process.host;
        while let Some(output) = self.processes.get_mut(&run).and_then(|process| process.out.poll())
        {
            match output {
                Output::Message(to, Message::Replica(message)) => self.send(run, host, to, message),
                Output::Disk(request) => {
                    let usual = Duration::from_micros(self.rng.random_range(200..2000));
                    let delay = self.weather.slow_disks.get(&host).copied().unwrap_or(usual);
                    let delay =
                        if request.is_readback() { delay + self.readback_delay } else { delay };
                    self.enqueue(self.now + delay, run, Input::Disk(request));
                }
                Output::Stop(Fatal::Replaced) => {
                    let copies = self.processes.values().filter(|process| process.host == host);
                    let is_replaced = copies.count() > 1 || self.runs[host as usize] != run;
                    assert!(is_replaced || self.doomed == Some(run), "not replaced");
                    if self.processes[&run].replicas.is_superseded() {
                        self.superseded.insert(run);
                    }
                    self.kill(run);
                }
                Output::Stop(Fatal::Damaged(_)) if self.has_flipped_bits => {
                    *self.past_counts.entry("stops_for_damage").or_default() += 1;
                    self.kill(run);
                    self.start(host);
                }
                other => panic!("host {host}: {other:?}"),
            }
        }
        result
    }

    pub fn inject(&mut self, from: HostId, to: HostId, message: GroupMessage) {
        self.enqueue(self.now, self.runs[to as usize], Input::Message(from, message));
    }

    pub fn pass(&mut self, duration: Duration) {
        self.pass_until(duration, |_| false);
    }

    /// How long it took, if it came true in time.
    pub fn pass_until(
        &mut self,
        limit: Duration,
        done: impl Fn(&Self) -> bool,
    ) -> Option<Duration> {
        let (start, mut turns_at_once) = (self.now, 0);
        while !done(self) {
            let wakes = self.processes.iter().filter_map(|(&run, process)| {
                Some((process.replicas.wake_at()?.max(process.paused_until), Some(run)))
            });
            let input = self.queue.first_key_value().map(|(&(at, _), _)| (at, None));
            let Some((at, waking)) =
                wakes.chain(input).min().filter(|&(at, _)| at <= start + limit)
            else {
                self.now = start + limit;
                return None;
            };
            turns_at_once = if at > self.now { 0 } else { turns_at_once + 1 };
            assert!(turns_at_once < 100_000, "time stands still");
            self.now = self.now.max(at);
            match waking {
                Some(run) => self.turn(run, |_, _| {}),
                None => self.deliver(),
            }
        }
        Some(self.now.since(start))
    }

    fn deliver(&mut self) {
        let (_, (run, input)) = self.queue.pop_first().unwrap();
        let Some(process) = self.processes.get(&run) else { return };
        let now = self.now;
        if process.paused_until > now {
            return self.enqueue(process.paused_until, run, input);
        }
        self.turn(run, |Process { replicas, storage, out, .. }, _| match input {
            Input::Message(from, message) => replicas.handle_message(now, from, message, out),
            Input::LinkLost(peer) => replicas.handle_link_lost(now, peer, out),
            Input::Disk(request) => replicas.handle_disk(now, request.execute(storage), out),
        });
    }

    /// To any copy of the host.
    fn send(&mut self, sender: Run, from: HostId, to: HostId, message: GroupMessage) {
        self.messages_sent += 1;
        let body = message.body.as_ref().unwrap();
        if message.group == 0 && self.weather.withholds.is_some_and(|picks| picks(from, to, body)) {
            return self.withheld.push(message);
        }
        if self.weather.cuts.contains(&(from, to)) || self.rng.random_bool(self.weather.loss) {
            return;
        }
        let bulk = if matches!(body, Body::Fetched(_)) { self.fetch_delay } else { Duration::ZERO };
        let thin_link = self.thin_link.as_mut().filter(|it| it.host == to);
        let at = thin_link.map_or(self.now, |it| it.carry(self.now, from, message.encoded_len()))
            + bulk
            + Duration::from_micros(250 + self.rng.random_range(0..=self.weather.jitter_us));
        let copies = self.processes.iter().filter(|(_, process)| process.host == to);
        let copies = copies.filter(|&(&run, _)| Some(run) != self.weather.passes_by);
        let Some((&run, _)) = copies.choose(&mut self.rng) else {
            return self.enqueue(at, sender, Input::LinkLost(to));
        };
        if self.rng.random_bool(self.weather.echoes) {
            let late = at + ms(self.rng.random_range(0..1000));
            self.enqueue(late, run, Input::Message(from, message.clone()));
        }
        self.enqueue(at, run, Input::Message(from, message));
    }

    fn enqueue(&mut self, at: Time, run: Run, input: Input) {
        self.queued += 1;
        self.queue.insert((at, self.queued), (run, input));
    }
}
