//! Real detectors and lock tables, joined by a network that misbehaves as a seed dictates.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use amalgam::locks::Reporter;
use amalgam_core::{Outbox, Output, SessionId, Time, deadlock::Detector};
use amalgam_wire::{
    HostId, TxnId,
    deadlock::{
        Change, DetectorMessage, FromDetector, Report, ToDetector,
        change::Kind::{Close, Remove},
        letter, to_detector,
    },
    local::Notice,
    peer::Message,
};
use prost::Message as _;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    census::Census,
    script::{SERVERS, ServerId},
    server::Server,
    transactions::{Branches, Transactions, TxnEvent},
};

/// How the world treats messages. Only the detectors' are lost, repeated or held up.
#[derive(Clone)]
pub(super) struct Weather {
    pub one_way_us: Range<u64>,
    /// Between a server and its daemon, in order.
    pub local_us: Range<u64>,
    /// How long the locks of a transaction outlive it.
    pub release_us: Range<u64>,
    /// The chance of each of the three.
    pub mishap: f64,
    /// How far the hosts' clocks differ.
    pub skew: Duration,
    /// Hosts whose detectors neither hear nor are heard.
    pub silent: Range<HostId>,
    /// Every link is cut, except those that the calls of active transactions have used.
    pub cut: bool,
    /// The detectors of these two cannot hear each other.
    pub cut_link: Option<[HostId; 2]>,
    /// What the detectors of these hosts send takes so much longer.
    pub slow: (Range<HostId>, Duration),
    /// Turns every refusal in a confirmation into a yes, to show that the judge notices.
    pub forged: bool,
    /// All hosts keep to this lull, and none knows that a link is cut.
    pub lull: Option<Duration>,
    /// These hosts are short of processor time, and end a turn only this often.
    pub starved: (Range<HostId>, Duration),
    /// The messages from and to these hosts lose the fields that 0.3.0 does not know.
    pub outdated: Range<HostId>,
}

impl Weather {
    pub fn calm(one_way_us: u64) -> Self {
        let one_way_us = one_way_us..one_way_us + one_way_us / 10;
        let release_us = one_way_us.clone();
        Self {
            one_way_us,
            local_us: 20..80,
            release_us,
            mishap: 0.0,
            skew: Duration::ZERO,
            silent: 0..0,
            cut: false,
            cut_link: None,
            slow: (0..0, Duration::ZERO),
            forged: false,
            lull: None,
            starved: (0..0, Duration::ZERO),
            outdated: 0..0,
        }
    }
}

/// What all detectors have spent.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// Between hosts.
    pub messages: u64,
    /// The questions and answers in those messages.
    pub letters: u64,
    /// Of those messages.
    pub bytes: u64,
    /// How many were begun.
    pub sweeps: u64,
    /// Those that sweeps have made.
    pub accusations: u64,
    /// Real time, which nothing in the simulation depends on.
    pub busy: Duration,
    /// The longest that one would have kept its host's event loop.
    pub longest_turn: Duration,
}

const HELD_UP_US_MAX: u64 = 100_000;

pub(super) enum Event {
    Message { from: HostId, to: HostId, message: DetectorMessage },
    Request(ServerId, u64, ToDetector),
    Notice(ServerId, u64, FromDetector),
    WakeHost(HostId),
    WakeServer(ServerId),
    Restart(HostId),
    Txn(TxnEvent),
}

pub(super) struct Host {
    detector: Detector,
    out: Outbox,
    wake_at: Option<Time>,
    busy_until: Time,
    servers: [Attached; SERVERS.len()],
    pub branches: Branches,
    /// Counts restarts.
    pub run: u64,
    bytes: u64,
    busy: Duration,
    longest_turn: Duration,
}

impl Host {
    pub fn count(&self, counter: &str) -> u64 {
        self.out.counter(counter)
    }
}

#[derive(Default)]
struct Attached {
    server: Server,
    wake_at: Option<Time>,
    /// When the last message on its socket arrives.
    clear_at: Time,
}

pub(super) struct World {
    pub now: Time,
    pub random: SmallRng,
    pub weather: Weather,
    pub hosts: Vec<Host>,
    pub txns: Transactions,
    /// Kept only where photographs are too slow.
    pub census: Option<Census>,
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
}

impl World {
    pub fn new(hosts: u32, weather: Weather, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let host = |host| Host {
            detector: Detector::new(host, hosts, random.random()),
            out: Outbox::default(),
            wake_at: None,
            busy_until: Time(0),
            servers: Default::default(),
            branches: Branches::default(),
            run: 0,
            bytes: 0,
            busy: Duration::ZERO,
            longest_turn: Duration::ZERO,
        };
        let hosts = (0..hosts).map(host).collect();
        let (now, txns, census, events, scheduled) = Default::default();
        Self { now, random, weather, hosts, txns, census, events, scheduled }
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.scheduled += 1;
        self.events.insert((at.max(self.now), self.scheduled), event);
    }

    pub fn after(&mut self, range_us: Range<u64>) -> Time {
        Time(self.now.0 + self.random.random_range(range_us))
    }

    pub fn clock(&self, host: HostId) -> Time {
        self.now + self.weather.skew * host / self.hosts.len() as u32
    }

    pub fn any_host(&mut self) -> HostId {
        self.random.random_range(self.weather.silent.end..self.hosts.len() as HostId)
    }

    pub fn run_until(&mut self, end: Time) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            self.now = next.key().0;
            let event = next.remove();
            self.handle(event);
        }
        self.now = end;
    }

    pub fn cost(&self) -> Cost {
        Cost {
            messages: self.count("detector_messages"),
            letters: self.count("detector_letters"),
            bytes: self.hosts.iter().map(|host| host.bytes).sum(),
            sweeps: self.count("sweeps"),
            accusations: self.count("sweep_accusations"),
            busy: self.hosts.iter().map(|host| host.busy).sum(),
            longest_turn: self.hosts.iter().map(|host| host.longest_turn).max().unwrap_or_default(),
        }
    }

    /// The sum of one of the detectors' counters.
    pub fn count(&self, counter: &str) -> u64 {
        self.hosts.iter().map(|host| host.count(counter)).sum()
    }

    pub fn server(&self, id: ServerId) -> &Server {
        &self.hosts[id.host as usize].servers[id.index].server
    }

    /// Lets a server act, and carries out what follows.
    pub fn serve(&mut self, id: ServerId, act: impl FnOnce(&mut Server, Duration)) {
        let now = Duration::from_micros(self.now.0);
        act(&mut self.attached(id).server, now);
        while let Some(call) = self.attached(id).server.poll_granted() {
            self.reply(call);
        }
        while let Some(mut request) = self.attached(id).server.poll_detector(now) {
            match (&mut request.kind, &mut self.census) {
                (Some(to_detector::Kind::Checked(it)), _) => it.stands |= self.weather.forged,
                (Some(to_detector::Kind::Report(it)), Some(census)) => {
                    census.note(self.now, id, it)
                }
                (Some(to_detector::Kind::Report(it)), None)
                    if self.weather.forged && it.table == 0 =>
                {
                    self.hold_back_ends(id, it)
                }
                _ => {}
            }
            self.send_locally(id, |run| Event::Request(id, run, request));
        }
        let (now, attached) = (self.now, self.attached(id));
        let due = attached.server.wake_at().map(|due| Time(0) + due);
        if let Some(due) = sooner(&mut attached.wake_at, due, now) {
            self.schedule(due, Event::WakeServer(id));
        }
    }

    /// A host says no for a claim whose end has been reported, also to itself, where no network could forge that.
    /// So it hears of the ends in a lock table only when a search has had time to finish.
    fn hold_back_ends(&mut self, id: ServerId, report: &mut Report) {
        let is_end = |it: &mut Change| matches!(it.kind, Some(Remove(_) | Close(_)));
        let ends = Report { changes: report.changes.extract_if(.., is_end).collect(), ..*report };
        let at = self.now + Duration::from_micros(10 * self.weather.one_way_us.end);
        let (run, kind) = (self.hosts[id.host as usize].run, Some(ends.into()));
        self.schedule(
            at.max(self.hosts[id.host as usize].servers[id.index].clear_at),
            Event::Request(id, run, ToDetector { kind }),
        );
    }

    fn attached(&mut self, id: ServerId) -> &mut Attached {
        &mut self.hosts[id.host as usize].servers[id.index]
    }

    fn handle(&mut self, event: Event) {
        let is_current = |id: ServerId, run| self.hosts[id.host as usize].run == run;
        match event {
            Event::Message { from, to, message } => self.turn(to, |host, now| {
                host.detector.handle_message(now, from, message, &host.branches, &mut host.out);
            }),
            Event::Request(id, run, request) if is_current(id, run) => {
                self.turn(id.host, |host, now| {
                    let session = SessionId(id.index as u64);
                    host.detector.handle_request(now, session, request, &host.branches);
                })
            }
            Event::Notice(id, run, notice) if is_current(id, run) => {
                self.serve(id, |server, _| server.handle_detector(&notice));
            }
            Event::Request(..) | Event::Notice(..) => {}
            Event::WakeHost(host) => self.turn(host, |_, _| {}),
            Event::WakeServer(id) => self.serve(id, |_, _| {}),
            Event::Restart(host) => self.restart(host),
            Event::Txn(event) => self.handle_txn(event),
        }
    }

    fn turn(&mut self, id: HostId, input: impl FnOnce(&mut Host, Time)) {
        let clock = self.clock(id);
        let hosts = self.hosts.len() as u32;
        let host = &mut self.hosts[id as usize];
        let started = Instant::now();
        input(host, clock);
        if self.now < host.busy_until {
            if let Some(due) = sooner(&mut host.wake_at, Some(host.busy_until), self.now) {
                self.schedule(due, Event::WakeHost(id));
            }
            return;
        }
        if self.weather.starved.0.contains(&id) {
            host.busy_until = self.now + self.weather.starved.1;
            host.detector.set_strained(true);
        }
        if let Some(lull) = self.weather.lull {
            host.detector.set_lull(lull);
            (0..hosts).for_each(|peer| host.detector.note_link(peer, true));
        }
        host.detector.flush(clock, &host.branches, &mut host.out);
        let took = started.elapsed();
        host.busy += took;
        host.longest_turn = host.longest_turn.max(took);
        let due = host.detector.wake_at().map(|due| self.now + due.since(clock));
        if let Some(due) = sooner(&mut host.wake_at, due, self.now) {
            self.schedule(due, Event::WakeHost(id));
        }
        while let Some(cycle) = self.hosts[id as usize].detector.poll_victim() {
            // A starved host gets to this late, and its victim may have ended meanwhile.
            if !self.weather.starved.0.contains(&id) || self.txns.is_active(cycle[0].waiter) {
                self.kill(cycle);
            }
        }
        while let Some(txn) = self.hosts[id as usize].detector.poll_turned_away() {
            self.schedule(self.now, Event::Txn(TxnEvent::Abort(txn)));
        }
        while let Some(output) = self.hosts[id as usize].out.poll() {
            match output {
                Output::Message(to, Message::Deadlock(message)) => self.send(id, to, message),
                Output::Notice(session, Notice::Deadlock(notice)) => {
                    let server = ServerId { host: id, index: session.0 as usize };
                    self.send_locally(server, |run| Event::Notice(server, run, notice));
                }
                other => panic!("a detector gave {other:?}"),
            }
        }
    }

    fn send(&mut self, from: HostId, to: HostId, mut message: DetectorMessage) {
        let Weather { mishap, forged, ref silent, cut, cut_link, ref slow, .. } = self.weather;
        let lag = if slow.0.contains(&from) { slow.1 } else { Duration::ZERO };
        self.hosts[from as usize].bytes += message.encoded_len() as u64;
        let is_cut = silent.contains(&from)
            || silent.contains(&to)
            || cut_link.is_some_and(|ends| ends.contains(&from) && ends.contains(&to))
            || (cut && !self.txns.uses_link(from, to));
        if is_cut || self.random.random_bool(mishap) {
            return;
        }
        for letter in &mut message.letters {
            if let Some(letter::Kind::Testimony(testimony)) = &mut letter.kind {
                testimony.yes |= forged;
            }
            if self.weather.outdated.contains(&from) || self.weather.outdated.contains(&to) {
                letter.kind.iter_mut().for_each(drop_new_fields);
            }
        }
        let repeat = self.random.random_bool(mishap).then(|| message.clone());
        for message in repeat.into_iter().chain([message]) {
            let held_up = self.random.random_bool(mishap);
            let at = self.after(if held_up {
                0..HELD_UP_US_MAX
            } else {
                self.weather.one_way_us.clone()
            });
            self.schedule(at + lag, Event::Message { from, to, message });
        }
    }

    fn send_locally(&mut self, id: ServerId, event: impl FnOnce(u64) -> Event) {
        let at = self.after(self.weather.local_us.clone()).max(self.attached(id).clear_at);
        self.attached(id).clear_at = at;
        self.schedule(at, event(self.hosts[id.host as usize].run));
    }

    /// The new run reuses its sessions' and claims' ids, and gets messages meant for the old one.
    fn restart(&mut self, id: HostId) {
        let doomed: Vec<TxnId> = self.txns.touching(id);
        self.photograph(doomed.clone());
        let hosts = self.hosts.len() as u32;
        let host = &mut self.hosts[id as usize];
        host.detector = Detector::new(id, hosts, self.random.random());
        host.servers = Default::default();
        host.run += 1;
        self.census.iter_mut().for_each(|census| census.forget(id));
        for txn in doomed {
            if txn.birth == id {
                self.end(txn);
            } else {
                let noticed = self.after(0..HELD_UP_US_MAX);
                self.schedule(noticed, Event::Txn(TxnEvent::Abort(txn)));
            }
        }
    }
}

fn drop_new_fields(kind: &mut letter::Kind) {
    use letter::Kind;
    match kind {
        Kind::AskNeighbours(it) => (it.rank.confirms, it.entries_max) = (None, None),
        Kind::Neighbours(it) => it.is_showing = None,
        Kind::AskWaits(it) => it.rank.confirms = None,
        Kind::Choosing(it) => it.rank.confirms = None,
        Kind::Accusation(it) => it.vouched_at_us = None,
        Kind::AskActive(it) => it.others.clear(),
        Kind::AskStands(it) => it.queues.clear(),
        Kind::Testimony(it) => (it.ended, it.at_us) = (Vec::new(), None),
        Kind::Seek(_) | Kind::Sighting(_) | Kind::Waits(_) | Kind::TurnAway(_) => {}
    }
}

/// `due`, if the alarm that is set would come too late for it.
fn sooner(alarm: &mut Option<Time>, due: Option<Time>, now: Time) -> Option<Time> {
    let due = due.filter(|&due| alarm.is_none_or(|alarm| alarm <= now || due < alarm))?;
    *alarm = Some(due);
    Some(due)
}
