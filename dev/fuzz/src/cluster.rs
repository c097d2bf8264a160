//! Five hosts in memory, busy with transactions, crashes, lost disks and moves of guardians.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    time::Duration,
};

use amalgam_core::{
    Config, Fatal, Host, Input, Output, Placement, SessionId, Time, log::MemoryStorage,
};
use amalgam_wire::{
    HostId, PAYLOAD_BYTES_MAX, Token, TxnId, VERSION,
    deadlock::{Checked, FromDetector, ToDetector, from_detector},
    frame::Framed,
    local::{Begin, Begun, Checkpoint, Hello, Issued, Notice, Redeem, Request, TakeOver},
    peer::Message,
    record::Record,
    replica::{Batch, Body},
};
use bytes::BytesMut;
use prost::Message as _;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    cost::Allowance,
    processes::{ISSUE, Process, REDEEM, STORES},
};

pub const HOSTS: u32 = 5;
pub const SEGMENT_BYTES: u32 = 8 << 10;
const OWNERS: usize = 2;
const TICK: Duration = Duration::from_millis(10);
/// Half of the time that hosts get to come to rest.
const WAIT_MAX: Duration = Duration::from_secs(5);
/// More than this within one instant is a livelock.
const INPUTS_AT_ONCE_MAX: usize = 100_000;

pub fn config(host: HostId) -> Config {
    Config {
        segment_bytes: SEGMENT_BYTES,
        restart_segments: 1,
        force_pace: Duration::ZERO,
        checkpoint_bytes: 500,
        outcome_retention: Duration::from_millis(400),
        trust_idle: Duration::from_millis(100),
        ..Config::new(host, Placement::ring(HOSTS, HOSTS - 1))
    }
}

/// Sees every input, and may give another for the same host to take just before it.
pub type Meddler<'a> = &'a mut dyn FnMut(&Input) -> Option<Input>;

pub struct Cluster {
    pub now: Time,
    pub disks: Vec<MemoryStorage>,
    pub hosts: Vec<Option<Host>>,
    /// Why hosts have stopped.
    pub stops: Vec<Fatal>,
    /// A forged roster may name hosts beyond the map, as a true one does before the map has spread.
    pub hears_of_strangers: bool,
    /// The longest timeout that each session has asked for, and so the latest that each transaction may end.
    timeouts: BTreeMap<SessionId, Duration>,
    deadlines: BTreeMap<TxnId, Time>,
    /// The counters that hosts had when they crashed.
    counted_before: std::collections::BTreeSet<String>,
    /// Every token so far.
    tokens: Vec<Token>,
    /// By host and place, with their connections.
    processes: BTreeMap<(HostId, usize), (SessionId, Process)>,
    /// What has been said to the connections that a target speaks for itself.
    unread: BTreeMap<SessionId, VecDeque<Notice>>,
    last_session: u64,
    inputs: VecDeque<(HostId, Input)>,
    rng: SmallRng,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let disk = |host| {
            let mut disk = MemoryStorage::new();
            Host::init(&config(host), &mut disk).unwrap();
            disk
        };
        Self::with_disks(seed, (0..HOSTS).map(disk).collect(), Time(1 << 40))
    }

    pub fn with_disks(seed: u64, disks: Vec<MemoryStorage>, now: Time) -> Self {
        Self {
            now,
            disks,
            hosts: (0..HOSTS).map(|_| None).collect(),
            stops: Vec::new(),
            hears_of_strangers: false,
            timeouts: BTreeMap::new(),
            deadlines: BTreeMap::new(),
            counted_before: Default::default(),
            tokens: Vec::new(),
            processes: BTreeMap::new(),
            unread: BTreeMap::new(),
            last_session: 0,
            inputs: VecDeque::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Works for a while. Host 0 now and then loses its disk, any host its power, and a store its life.
    pub fn work(&mut self, ticks: u32, meddle: Meddler) {
        for _ in 0..ticks {
            if self.rng.random_ratio(1, 25) {
                let host = self.rng.random_range(0..HOSTS);
                self.crash(host);
                if host == 0 {
                    self.disks[0] = MemoryStorage::new();
                } else if host == 1 {
                    // A fence takes two replicas that lose their memory together.
                    self.crash(2);
                }
            }
            if self.rng.random_ratio(1, 15) {
                let [ward, from] = [(); 2].map(|()| self.rng.random_range(0..HOSTS));
                if let Some(host) = &mut self.hosts[ward as usize] {
                    _ = host.move_guardian(self.now, ward, from, None);
                }
            }
            // Without this, a host would hardly ever have to object to a vote that it has given.
            if self.rng.random_ratio(1, 10) {
                let host = self.rng.random_range(0..HOSTS);
                if let Some((session, _)) = self.processes.remove(&(host, 0)) {
                    self.inputs.push_back((host, Input::Disconnected(session)));
                }
            }
            self.tick(true, meddle);
        }
    }

    /// Ends every process, and waits for the hosts to finish what is left. False if they do not.
    pub fn calm_down(&mut self) -> bool {
        for ((host, _), (session, _)) in std::mem::take(&mut self.processes) {
            self.inputs.push_back((host, Input::Disconnected(session)));
        }
        (0..1000).any(|_| {
            self.claim_offers();
            self.tick(false, &mut |_| None);
            let is_idle = |host: &Host| host.status().open && host.status().transactions == 0;
            self.hosts.iter().all(|host| host.as_ref().is_some_and(is_idle))
        })
    }

    /// What was handed over outlives its owner. If a forged timeout is too long to wait for, somebody
    /// takes it over and ends too. All other offers must expire.
    fn claim_offers(&mut self) {
        let soon = self.now + WAIT_MAX;
        let lasts = |token: &Token| self.deadlines.get(&token.txn).is_some_and(|&at| at > soon);
        for token in std::mem::take(&mut self.tokens).into_iter().filter(lasts) {
            let (host, token) = (token.issuer, token.to_string());
            self.last_session += 1;
            let session = SessionId(self.last_session);
            let requests = [
                Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None }.into(),
                TakeOver { tag: 1, token }.into(),
            ];
            self.inputs.extend(requests.map(|it| (host, Input::Request(session, it))));
            self.inputs.push_back((host, Input::Disconnected(session)));
        }
    }

    pub fn tick(&mut self, may_begin: bool, meddle: Meddler) {
        self.now = self.now + TICK;
        for host in 0..HOSTS {
            if self.hosts[host as usize].is_none() && self.rng.random_ratio(1, 3) {
                self.boot(host);
            }
            if self.hosts[host as usize].is_some() {
                (0..STORES.len() + OWNERS).for_each(|place| self.tend(host, place, may_begin));
                self.turn(host, None);
            }
        }
        for _ in 0..INPUTS_AT_ONCE_MAX {
            let Some((host, input)) = self.inputs.pop_front() else { return };
            if let Some(nonsense) = meddle(&input) {
                self.turn(host, Some(nonsense));
            }
            self.turn(host, Some(input));
        }
        panic!("the hosts never fall silent: {:.2000}", format!("{:?}", self.inputs));
    }

    /// Makes a connection for a target's own use.
    pub fn connect(&mut self, host: HostId) -> (HostId, SessionId) {
        self.last_session += 1;
        let connection = (host, SessionId(self.last_session));
        self.unread.insert(connection.1, VecDeque::new());
        self.ask(
            connection,
            Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None },
        );
        connection
    }

    pub fn tell(&mut self, (host, session): (HostId, SessionId), request: impl Into<Request>) {
        self.turn(host, Some(Input::Request(session, request.into())));
    }

    /// Lets time pass until the connection hears something.
    pub fn ask(&mut self, connection: (HostId, SessionId), request: impl Into<Request>) -> Notice {
        self.tell(connection, request);
        loop {
            match self.unread.entry(connection.1).or_default().pop_front() {
                Some(notice) => return notice,
                None => self.tick(false, &mut |_| None),
            }
        }
    }

    pub fn deny_checks(&mut self, connection: (HostId, SessionId)) {
        for notice in std::mem::take(self.unread.entry(connection.1).or_default()) {
            if let Notice::Deadlock(FromDetector { kind: Some(from_detector::Kind::Check(it)) }) =
                notice
            {
                let checked = Checked { id: it.id, stands: false, fallen: vec![] };
                self.tell(connection, ToDetector { kind: Some(checked.into()) });
            }
        }
    }

    pub fn boot(&mut self, host: HostId) {
        let disk = &mut self.disks[host as usize];
        self.hosts[host as usize] =
            Host::recover(config(host), disk, self.now, self.rng.random()).ok();
    }

    /// Whether any host has counted this, in any of its runs that a crash has ended or that still goes on.
    #[cfg(test)]
    pub fn has_counted(&self, name: &str) -> bool {
        self.counted_before.contains(name)
            || self.hosts.iter().flatten().any(|it| it.status().counters.contains_key(name))
    }

    fn crash(&mut self, host: HostId) {
        let crashed = self.hosts[host as usize].take();
        self.counted_before
            .extend(crashed.into_iter().flat_map(|it| it.status().counters.into_keys()));
        self.disks[host as usize].power_loss(self.rng.random());
        self.processes.retain(|&(on, _), _| on != host);
        self.inputs.retain(|&(to, _)| to != host);
        self.inputs.extend((0..HOSTS).map(|peer| (peer, Input::LinkLost(host))));
    }

    /// Starts a process if it is missing, and lets it speak.
    fn tend(&mut self, host: HostId, place: usize, may_begin: bool) {
        let (session, process) = self.processes.entry((host, place)).or_insert_with(|| {
            self.last_session += 1;
            let (session, hello) = (
                SessionId(self.last_session),
                Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None },
            );
            self.inputs.push_back((host, Input::Request(session, hello.into())));
            (session, Process::new(&mut self.rng, place))
        });
        let requests = process.tick(self.now.since(Time(0)), may_begin);
        self.inputs.extend(requests.into_iter().map(|it| (host, Input::Request(*session, it))));
    }

    fn turn(&mut self, host: HostId, input: Option<Input>) {
        let waits = self.hosts.iter().flatten().map(Host::reported_waits).sum();
        let allowance = allowance(input.as_ref(), waits);
        let Some(running) = &mut self.hosts[host as usize] else { return };
        if let Some(Input::Request(
            session,
            Request::Begin(Begin { timeout_ms, .. })
            | Request::Checkpoint(Checkpoint { timeout_ms, .. }),
        )) = input
        {
            let longest = self.timeouts.entry(session).or_default();
            *longest = Duration::from_millis(timeout_ms.into()).max(*longest);
        }
        allowance.spend(|| {
            input.into_iter().for_each(|input| running.handle(self.now, input));
            running.flush(self.now);
        });
        while let Some(output) =
            self.hosts[host as usize].as_mut().and_then(|it| it.outbox().poll())
        {
            self.carry_out(host, output);
        }
    }

    /// Has the first store of some host redeem a token.
    fn carry(&mut self, token: String) {
        let host = self.rng.random_range(0..HOSTS);
        if let Some(&(session, _)) = self.processes.get(&(host, 0)) {
            let redeem = Redeem { tag: REDEEM, token }.into();
            self.inputs.push_back((host, Input::Request(session, redeem)));
        }
    }

    fn carry_out(&mut self, host: HostId, output: Output) {
        match &output {
            Output::Message(_, message) => assert_acceptable(message),
            Output::Notice(_, notice) => assert_acceptable(notice),
            _ => {}
        }
        match output {
            Output::Message(to, _) if to >= HOSTS && self.hears_of_strangers => {
                self.inputs.push_back((host, Input::LinkLost(to)));
            }
            Output::Message(to, message) => {
                assert!(to < HOSTS && to != host, "host {host} sends to host {to}");
                self.inputs.push_back((to, Input::Message(host, message)));
            }
            Output::Disk(request) => {
                let reply = request.execute(&mut self.disks[host as usize]);
                self.inputs.push_back((host, Input::Disk(reply)));
            }
            Output::Notice(to, notice) => {
                if let Notice::Begun(Begun { txn, .. }) = notice {
                    let timeout = self.timeouts.get(&to).copied().unwrap_or_default();
                    self.deadlines.entry(txn).or_insert(self.now + timeout);
                }
                if let Notice::Issued(Issued { tag, token }) = &notice {
                    self.tokens.extend(Token::parse(token));
                    if *tag == ISSUE {
                        self.carry(token.clone());
                    }
                }
                if let Some(unread) = self.unread.get_mut(&to) {
                    return unread.push_back(notice);
                }
                let mut processes = self.processes.values_mut();
                let Some((_, process)) = processes.find(|(session, _)| *session == to) else {
                    return;
                };
                match process.hear(&mut self.rng, self.now.since(Time(0)), notice) {
                    Some(requests) => {
                        self.inputs
                            .extend(requests.into_iter().map(|it| (host, Input::Request(to, it))));
                    }
                    None => {
                        self.processes.retain(|_, (session, _)| *session != to);
                        self.inputs.push_back((host, Input::Disconnected(to)));
                    }
                }
            }
            Output::Close(closed) => {
                self.processes.retain(|_, (session, _)| *session != closed);
                self.inputs.retain(|(_, it)| !matches!(it, Input::Request(by, _) if *by == closed));
            }
            Output::Stop(fatal) => {
                self.stops.push(fatal);
                self.crash(host);
            }
        }
    }
}

/// For one turn of a host: a little, and some more for each byte of its input and each wait that hosts keep.
fn allowance(input: Option<&Input>, waits: usize) -> Allowance {
    let input_bytes = match input {
        Some(Input::Request(_, request)) => request.encoded_len(),
        Some(Input::Message(_, message)) => message.encoded_len(),
        _ => 0,
    };
    Allowance {
        steps: 5000 + input_bytes + 32 * waits,
        bytes: (1 << 20) + 256 * input_bytes + 8192 * waits,
    }
}

/// Whatever a host is given, it makes no frame that would be refused. The hosts here are all small, so a
/// frame much larger than a payload holds some field that has escaped its bound.
fn assert_acceptable(message: &(impl Framed + Debug)) {
    let mut frame = BytesMut::new();
    let fits = message.write(&mut frame).is_ok() && frame.len() <= 2 * PAYLOAD_BYTES_MAX;
    assert!(fits, "a host sends too much: {:.300}", format!("{message:?}"));
}

/// Otherwise the samples would not be worth much.
#[test]
fn the_cluster_reaches_the_rarer_paths() {
    let mut seen = Vec::new();
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed);
        cluster.work(100, &mut |_| None);
        seen.extend(
            cluster.hosts.iter().flatten().flat_map(|host| host.status().counters.into_keys()),
        );
    }
    for path in [
        "aborts_deadlock",
        "checkpoints",
        "cleanings",
        "forgettings",
        "records_fetched",
        "takeovers",
        "heirs",
        "hand_overs",
        "tokens_redeemed",
        "epochs_entered",
        "votes_from_memory",
        "votes_forced",
        "votes_retracted",
        "objections",
        "stopped_by_news",
        "guardians_readmitted",
        "gaps_closed_by_memory",
        "gaps_closed_by_fence",
        "fences_logged",
    ] {
        assert!(seen.contains(&path.into()), "no {path}");
    }
}

#[test]
fn the_cluster_reaches_a_fence_that_guardians_answer_by_taking_over() {
    let reaches_it = |seed| {
        let mut cluster = Cluster::new(seed);
        // A crash clears a host's counters.
        (0..100).any(|_| {
            cluster.work(1, &mut |_| None);
            let mut hosts = cluster.hosts.iter().flatten();
            hosts.any(|host| host.status().counters.contains_key("fences_by_takeover"))
        })
    };
    // About one seed in fifty gets there.
    assert!((0..600).any(reaches_it));
}

#[test]
fn the_cluster_sends_every_message_and_record_of_the_commit() {
    let mut missing = vec![
        "Witnessed(",
        "Prove(",
        "proof: Some(",
        "redo: [Data",
        "Voted(",
        "Cancel(",
        "Objection(",
        "AskNews(",
        "News(NewsUpdate",
        "Fence(",
        "Fenced(",
        "AskSettled(",
        "Settled(",
        "News(NewsRow",
        "Witnesses(",
        "incarnations: []",
        "Pledge(",
        "Released(",
        "Enrolled(",
        "Prepared(",
        "Decided with redo",
    ];
    let mut note = |seen: String| missing.retain(|it| !seen.contains(it));
    for seed in 0..10 {
        Cluster::new(seed).work(100, &mut |input| {
            match input {
                Input::Message(_, Message::Replica(it)) => {
                    let Some(Body::Append(append)) = &it.body else { return None };
                    let batches = append.entries.iter().flat_map(|it| Batch::decode(&it.batch[..]));
                    for record in batches.flat_map(|it| it.records).filter_map(|it| it.record) {
                        note(match record {
                            Record::Decided(it)
                                if it.parts.iter().any(|it| !it.redo.is_empty()) =>
                            {
                                "Decided with redo".into()
                            }
                            record => format!("{record:?}"),
                        });
                    }
                }
                Input::Message(_, message) => note(format!("{message:?}")),
                _ => {}
            }
            None
        });
    }
    assert_eq!(missing, [""; 0]);
}
