//! Hosts in memory. Messages and disks take no time, and the clock moves only when told to.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_core::{
    Config, Fatal, Host, Input, Output, Placement, Recipient, SessionId, Site, Time,
    log::MemoryStorage,
};
use amalgam_wire::{
    Answer, HostId, Outcome, Reason, Style, TxnId, VERSION, Vote,
    fleet::Assurance,
    local::{self, Notice, Request},
    peer::Message,
    replica::Roster,
};

/// Takes a process's next notice, which must be of this kind.
macro_rules! hears {
    ($stage:expr, $process:expr, $kind:ident) => {
        match $stage.next($process) {
            Some(amalgam_wire::local::Notice::$kind(notice)) => notice,
            other => panic!("expected {}, got {other:?}", stringify!($kind)),
        }
    };
}
pub(crate) use hears;

/// The name of a server whose ends can wait.
pub const PATIENT: &str = "patient";

/// The name of a server that does not say when it prepares, as no earlier client does.
pub const DATABASE: &str = "database";
/// A store that passes its locks on early.
pub const HOT: &str = "store-hot";

/// Servers whose names begin so use the coordinator log.
const STORE: &str = "store";

/// `scripts/test` tells all stories twice: with the default patience, and with this one, which leaves
/// less room for a false alarm.
const SHORT_PATIENCE: Duration = Duration::from_millis(250);

/// Stories have groups of four, whose margins are narrowest. `scripts/test` tells those that
/// `.config/nextest.toml` names once more with groups of six, which users get.
pub fn replicas() -> u32 {
    if std::env::var_os("SIX_REPLICAS").is_some() { 6 } else { 4 }
}

/// A process on some host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    pub host: HostId,
    pub session: SessionId,
    pub name: &'static str,
}

type Filter = Box<dyn Fn(HostId, HostId, &Message) -> bool>;

pub struct Stage {
    pub now: Time,
    configs: Vec<Config>,
    disks: Vec<MemoryStorage>,
    hosts: Vec<Option<Host>>,
    notices: BTreeMap<SessionId, VecDeque<Notice>>,
    next_lsns: BTreeMap<SessionId, u64>,
    /// The transaction of each call, by its tag.
    calls: BTreeMap<u64, TxnId>,
    offers: BTreeMap<SessionId, (TxnId, Vote)>,
    /// The servers that hold read locks besides what they write.
    pub readers: Vec<Process>,
    /// The servers at which every transaction has had to wait.
    pub contended: Vec<Process>,
    /// The size of the records that servers write.
    pub redo_bytes: usize,
    pub takes_previews: bool,
    /// This host may stop because its log is overruled, and is then started again.
    pub may_be_overruled: Option<HostId>,
    /// It has stopped so, which ends the sessions of its processes.
    pub was_overruled: bool,
    clogged: Vec<Process>,
    /// The hosts whose disks hang, and what each has asked of its disk since.
    hung: BTreeMap<HostId, Vec<Output>>,
    old_copy: Option<HostId>,
    loses: Filter,
    /// What the network has lost, in case a story wants it to turn up after all.
    pub lost: Vec<(HostId, HostId, Message)>,
    counter: u64,
    trusts_vouchers: bool,
}

impl Stage {
    pub fn new(hosts: u32) -> Self {
        Self::with(hosts, |_| {})
    }

    pub fn with(hosts: u32, adjust: impl Fn(&mut Config)) -> Self {
        let hosts = if replicas() == 6 { hosts.max(6) } else { hosts };
        let config = |host| {
            let mut config = Config::new(host, Placement::ring(hosts, replicas()));
            config.segment_bytes = 64 << 10;
            config.force_pace = Duration::ZERO;
            if std::env::var_os("SHORT_PATIENCE").is_some() {
                config.patience = SHORT_PATIENCE;
            }
            adjust(&mut config);
            config
        };
        let mut stage = Self {
            now: Time(1 << 40),
            configs: (0..hosts).map(config).collect(),
            disks: (0..hosts).map(|_| MemoryStorage::new()).collect(),
            hosts: (0..hosts).map(|_| None).collect(),
            notices: BTreeMap::new(),
            next_lsns: BTreeMap::new(),
            calls: BTreeMap::new(),
            offers: BTreeMap::new(),
            readers: Vec::new(),
            contended: Vec::new(),
            redo_bytes: 4,
            takes_previews: false,
            may_be_overruled: None,
            was_overruled: false,
            clogged: Vec::new(),
            hung: BTreeMap::new(),
            old_copy: None,
            loses: Box::new(|_, _, _| false),
            lost: Vec::new(),
            counter: 0,
            trusts_vouchers: false,
        };
        for host in 0..hosts {
            Host::init(&stage.configs[host as usize], &mut stage.disks[host as usize]).unwrap();
            stage.boot(host);
        }
        stage.pass_ms(1000);
        stage
    }

    fn boot(&mut self, host: HostId) {
        let (at, seed) = (host as usize, self.fresh());
        let recovered =
            Host::recover(self.configs[at].clone(), &mut self.disks[at], self.now, seed);
        let started = self.hosts[at].insert(recovered.unwrap());
        if self.trusts_vouchers {
            started.trust_vouchers();
        }
    }

    /// From now on two replicas of four can vouch for a third, as with the word on rollbacks.
    pub fn trust_vouchers(&mut self) {
        self.trusts_vouchers = true;
        self.hosts.iter_mut().flatten().for_each(|it| it.trust_vouchers());
    }

    /// The operator tells every host that is up that no disk was restored.
    pub fn vouch(&mut self) {
        let word = Assurance { no_disk_was_restored: true, old_machines_are_off: false };
        self.hosts.iter_mut().flatten().for_each(|host| _ = host.assure(self.now, word));
        self.settle();
    }

    /// The host loses power, and nobody is told.
    pub fn crash(&mut self, host: HostId) {
        self.hosts[host as usize] = None;
        self.disks[host as usize].power_loss(0);
    }

    pub fn restart(&mut self, host: HostId) {
        self.crash(host);
        self.boot(host);
        self.settle();
    }

    /// Only the daemon starts again, so it finds its marker.
    pub fn restart_daemon(&mut self, host: HostId) {
        let marker = self.host(host).replicas().marker();
        self.boot(host);
        self.host(host).recall(Some(&marker), false).unwrap();
        self.settle();
    }

    /// The host starts from a copy of its directory on another machine, and knows that.
    pub fn relocate(&mut self, host: HostId) {
        self.boot(host);
        self.host(host).recall(None, true).unwrap();
        self.settle();
    }

    /// From its next start on, the host knows which machine it is on.
    pub fn name_machine(&mut self, host: HostId, machine: u32) {
        self.configs[host as usize].machine = machine;
    }

    /// All hosts lose power, and start again with their clocks set to `now`.
    pub fn restart_all_at(&mut self, now: Time) {
        let hosts = 0..self.hosts.len() as HostId;
        hosts.clone().for_each(|host| self.crash(host));
        self.now = now;
        hosts.for_each(|host| self.boot(host));
        self.pass_ms(100);
    }

    /// While the host is paused, a successor starts from an empty disk and `lives`. Then the old
    /// copy wakes up, and is the one that everybody reaches.
    pub fn supplant(&mut self, host: HostId, lives: impl FnOnce(&mut Self)) {
        self.supplant_with(host, false, lives);
    }

    /// The same. If the successor `must_wait`, it does so until the operator calls the old machine off.
    pub fn supplant_with(&mut self, host: HostId, must_wait: bool, lives: impl FnOnce(&mut Self)) {
        let at = host as usize;
        let old = (self.hosts[at].take(), std::mem::take(&mut self.disks[at]));
        self.boot(host);
        self.host(host).recall(None, true).unwrap();
        self.pass_ms(30);
        if must_wait {
            assert!(!self.status(host).open);
            let (now, word) =
                (self.now, Assurance { old_machines_are_off: true, ..Assurance::default() });
            self.host(host).assure(now, word);
            self.pass_ms(30);
        }
        assert!(self.status(host).open);
        lives(self);
        (self.hosts[at], self.disks[at]) = old;
        self.old_copy = Some(host);
    }

    /// For its next start.
    pub fn put_disk(&mut self, host: HostId, disk: MemoryStorage) {
        self.disks[host as usize] = disk;
    }

    /// The host starts again from this disk, and leaves the one that it had.
    pub fn swap_disk(&mut self, host: HostId, disk: MemoryStorage) {
        self.disks[host as usize] = disk;
        self.restart(host);
    }

    /// The host gets the memory and the disk that it has on a twin of this stage, which stopped earlier.
    pub fn set_back(&mut self, host: HostId, mut snapshot: Self) {
        let at = host as usize;
        (self.hosts[at], self.disks[at]) = (snapshot.hosts[at].take(), snapshot.backup(host));
        self.may_be_overruled = Some(host);
    }

    /// What the network holds back passes, and whatever follows from it is held back in turn.
    pub fn hop(&mut self) {
        for (from, to, message) in std::mem::take(&mut self.lost) {
            if let Some(host) = &mut self.hosts[to as usize] {
                host.handle(self.now, Input::Message(from, message));
            }
        }
        self.settle();
    }

    /// The host starts again from this disk and this map.
    pub fn restore_directory(&mut self, host: HostId, disk: MemoryStorage, map: Placement) {
        self.configs[host as usize].placement = map;
        self.swap_disk(host, disk);
    }

    pub fn resize_disk(&mut self, host: HostId, bytes: u64) {
        self.disks[host as usize].set_capacity(Some(bytes));
    }

    pub fn backup(&self, host: HostId) -> MemoryStorage {
        self.disks[host as usize].clone()
    }

    /// Every host gets a new map. One that it adds starts from a disk that `prepare` has seen.
    pub fn change_map(
        &mut self,
        change: impl FnOnce(&mut Vec<Site>),
        prepare: impl Fn(&Config, &mut MemoryStorage),
    ) {
        let mut sites = self.configs[0].placement.sites().to_vec();
        change(&mut sites);
        let map = Placement::of(sites);
        self.configs.iter_mut().for_each(|config| config.placement = map.clone());
        self.hosts
            .iter_mut()
            .flatten()
            .for_each(|host| host.handle(self.now, Input::Map(map.clone())));
        for host in self.hosts.len() as HostId..map.hosts() {
            let (config, mut disk) =
                (Config { host, ..self.configs[0].clone() }, MemoryStorage::new());
            prepare(&config, &mut disk);
            self.configs.push(config);
            self.disks.push(disk);
            self.hosts.push(None);
            self.boot(host);
        }
        self.settle();
    }

    /// The operator puts a roster into the map, which reaches only these hosts.
    pub fn publish(&mut self, roster: Roster, hosts: &[HostId]) {
        self.give_map(self.configs[0].placement.clone().with_rosters(vec![roster]), hosts);
    }

    pub fn give_map(&mut self, map: Placement, hosts: &[HostId]) {
        for &host in hosts {
            self.configs[host as usize].placement = map.clone();
            self.input(host, Input::Map(map.clone()));
        }
    }

    pub fn host(&mut self, host: HostId) -> &mut Host {
        self.hosts[host as usize].as_mut().unwrap()
    }

    pub fn config(&self, host: HostId) -> &Config {
        &self.configs[host as usize]
    }

    /// The host starts again with other settings.
    pub fn reconfigure(&mut self, host: HostId, adjust: impl Fn(&mut Config)) {
        adjust(&mut self.configs[host as usize]);
        self.restart(host);
    }

    pub fn has_timeout(&self) -> bool {
        self.configs[0].disks_are_never_restored
    }

    pub fn is_up(&self, host: HostId) -> bool {
        self.hosts[host as usize].is_some()
    }

    /// The host's disk does nothing while this happens, and then catches up.
    pub fn hang_disk(&mut self, host: HostId, meanwhile: impl FnOnce(&mut Self)) {
        self.hang_disks([host]);
        meanwhile(self);
        self.resume_disks();
    }

    pub fn hang_disks(&mut self, hosts: impl IntoIterator<Item = HostId>) {
        hosts.into_iter().for_each(|host| _ = self.hung.entry(host).or_default());
    }

    /// The disks that hang do what they have been asked so far, and go on hanging.
    pub fn step_disks(&mut self) {
        let hung = std::mem::take(&mut self.hung);
        let hosts = Vec::from_iter(hung.keys().copied());
        for (host, requests) in hung {
            requests.into_iter().for_each(|request| self.carry_out(host, request));
        }
        self.hang_disks(hosts);
        self.settle();
    }

    pub fn resume_disks(&mut self) {
        for (host, requests) in std::mem::take(&mut self.hung) {
            requests.into_iter().for_each(|request| self.carry_out(host, request));
        }
        self.settle();
    }

    /// These hosts lose power together, and with it all that a hanging disk has yet to do. They start
    /// again, but have had no turn yet.
    pub fn lose_power(&mut self, hosts: impl IntoIterator<Item = HostId>) {
        for host in hosts {
            self.hung.remove(&host);
            self.crash(host);
            self.boot(host);
        }
    }

    /// From now on the network loses these messages, and no others.
    pub fn lose(&mut self, filter: impl Fn(HostId, HostId, &Message) -> bool + 'static) {
        self.loses = Box::new(filter);
    }

    pub fn heal(&mut self) {
        self.lose(|_, _, _| false);
    }

    /// Heals the network, and what it has lost turns up after all.
    pub fn deliver_lost(&mut self) {
        self.heal();
        for (from, to, message) in std::mem::take(&mut self.lost) {
            self.input(to, Input::Message(from, message));
        }
    }

    pub fn input(&mut self, host: HostId, input: Input) {
        self.hosts[host as usize].as_mut().unwrap().handle(self.now, input);
        self.settle();
    }

    pub fn pass_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        self.settle();
        while self.now < end {
            let wake_at = self.hosts.iter().flatten().filter_map(Host::wake_at).min();
            self.now = wake_at.unwrap_or(end).clamp(Time(self.now.0 + 1), end);
            self.settle();
        }
    }

    /// Lets pass what the default patience has more than the short one, if that is what the hosts have.
    pub fn pass_further_patience(&mut self) {
        self.pass_ms(self.patience_ms() - SHORT_PATIENCE.as_millis() as u64);
    }

    pub fn patience_ms(&self) -> u64 {
        self.configs[0].patience.as_millis() as u64
    }

    /// The host gets no turn for this long, and misses what is sent to it.
    pub fn starve_ms(&mut self, host: HostId, ms: u64) {
        let starved = self.hosts[host as usize].take();
        self.pass_ms(ms);
        self.hosts[host as usize] = starved;
        self.settle();
    }

    /// Time passes, and the hosts get a turn only so often. An answer or an fsync takes a turn.
    pub fn crawl_ms(&mut self, ms: u64, turn_ms: u64) {
        for _ in 0..ms / turn_ms {
            self.now = self.now + Duration::from_millis(turn_ms);
            self.turn();
        }
    }

    fn settle(&mut self) {
        while self.turn() {}
    }

    /// Says whether any host had anything to send or to do.
    fn turn(&mut self) -> bool {
        let mut outputs = Vec::new();
        for (from, host) in (0..).zip(&mut self.hosts) {
            let Some(host) = host else { continue };
            host.flush(self.now);
            while let Some(output) = host.outbox().poll() {
                let is_last = matches!(output, Output::Stop(Fatal::Overruled));
                outputs.push((from, output));
                if is_last {
                    break;
                }
            }
            for process in self.clogged.iter().filter(|it| it.host == from) {
                host.outbox().note_unread(Recipient::Session(process.session), 1 << 30);
            }
        }
        let any = !outputs.is_empty();
        outputs.into_iter().for_each(|(from, output)| self.carry_out(from, output));
        any
    }

    fn carry_out(&mut self, from: HostId, output: Output) {
        if let (Some(requests), Output::Disk(_)) = (self.hung.get_mut(&from), &output) {
            return requests.push(output);
        }
        let (to, input) = match output {
            Output::Notice(session, notice) => {
                return self.notices.entry(session).or_default().push_back(notice);
            }
            Output::Close(_) => return,
            Output::Stop(Fatal::Replaced) if self.old_copy == Some(from) => {
                return self.hosts[from as usize] = None;
            }
            Output::Stop(Fatal::Overruled) if self.may_be_overruled == Some(from) => {
                self.was_overruled = true;
                self.crash(from);
                return self.boot(from);
            }
            Output::Stop(fatal) => panic!("host {from} stopped: {fatal}"),
            Output::Message(to, message) if (self.loses)(from, to, &message) => {
                return self.lost.push((from, to, message));
            }
            Output::Message(to, message) => (to, Input::Message(from, message)),
            Output::Disk(request) => {
                (from, Input::Disk(request.execute(&mut self.disks[from as usize])))
            }
        };
        if let Some(host) = &mut self.hosts[to as usize] {
            host.handle(self.now, input);
        }
    }

    pub fn counter(&self, host: HostId, name: &str) -> u64 {
        self.status(host).counters.get(name).copied().unwrap_or(0)
    }

    pub fn status(&self, host: HostId) -> local::Status {
        self.hosts[host as usize].as_ref().unwrap().status()
    }

    /// No host that is up holds anything of any transaction.
    pub fn is_idle(&self) -> bool {
        self.hosts.iter().flatten().all(|host| host.status().transactions == 0)
    }

    fn fresh(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }
}

/// What processes do.
impl Stage {
    pub fn next(&mut self, process: Process) -> Option<Notice> {
        self.notices.get_mut(&process.session)?.pop_front()
    }

    pub fn ask(&mut self, process: Process, request: impl Into<Request>) {
        self.input(process.host, Input::Request(process.session, request.into()));
    }

    /// A process whose SDK hides each id until the first reply.
    pub fn owner(&mut self, host: HostId) -> Process {
        self.connect(host, true)
    }

    pub fn connect(&mut self, host: HostId, hides_ids: bool) -> Process {
        let process = Process { host, session: SessionId(self.fresh()), name: "" };
        self.ask(
            process,
            local::Hello { version: VERSION, hides_ids: Some(hides_ids), waits_for_name: None },
        );
        hears!(self, process, Welcome);
        process
    }

    pub fn server(&mut self, host: HostId, name: &'static str) -> Process {
        self.styled_server(host, name, Style::TwoPhase)
    }

    pub fn styled_server(&mut self, host: HostId, name: &'static str, style: Style) -> Process {
        let (server, _) = self.attach(host, name, style);
        self.ask(server, local::Ready {});
        server
    }

    /// A server that has yet to say that it is ready, and what it is in doubt about.
    pub fn attach(
        &mut self,
        host: HostId,
        name: &'static str,
        style: Style,
    ) -> (Process, Vec<TxnId>) {
        let server = self.start(host, name, style);
        (server, self.attached(server).expect("it is not closed"))
    }

    /// A server that has asked to attach.
    pub fn start(&mut self, host: HostId, name: &'static str, style: Style) -> Process {
        let server = Process { name, ..self.owner(host) };
        let attach = local::Attach {
            tag: 1,
            name: name.into(),
            style: style.into(),
            ends_can_wait: Some(name == PATIENT),
            can_bequeath: Some(name.starts_with(STORE)),
            coordinator_log: Some(name.starts_with(STORE)),
            prepares_when_asked: (name != DATABASE).then_some(true),
            can_interrupt: Some(name.starts_with(STORE)),
            takes_previews: Some(self.takes_previews),
            passes_locks: (name == HOT).then_some(true),
            ..local::Attach::default()
        };
        self.ask(server, attach);
        server
    }

    /// What a server that has asked to attach is in doubt about, unless it is still closed.
    pub fn attached(&mut self, server: Process) -> Option<Vec<TxnId>> {
        let Notice::Attached(attached) = self.next(server)? else { panic!("it was refused") };
        self.next_lsns.insert(server.session, attached.next);
        Some(attached.in_doubt)
    }

    /// From now on its daemon takes the process to have so much unread that there is room for nothing more.
    pub fn clog(&mut self, process: Process) {
        self.clogged.push(process);
        self.settle();
    }

    pub fn kill(&mut self, process: Process) {
        self.input(process.host, Input::Disconnected(process.session));
    }

    pub fn begin(&mut self, owner: Process) -> TxnId {
        self.ask(owner, local::Begin { tag: 1, timeout_ms: 10_000, ..Default::default() });
        hears!(self, owner, Begun).txn
    }

    pub fn send_call(&mut self, from: Process, within: Option<u64>, txn: TxnId, to: Process) {
        let (tag, host, service) = (self.fresh(), to.host, to.name.into());
        self.calls.insert(tag, txn);
        self.ask(
            from,
            local::Call {
                tag,
                txn,
                host: Some(host),
                service,
                payload: Default::default(),
                within,
                tasks: vec![],
            },
        );
    }

    pub fn txn_of_call(&self, tag: u64) -> TxnId {
        self.calls[&tag]
    }

    pub fn reply(&mut self, server: Process, call: u64) {
        let offer = self.offers.get(&server.session).copied();
        if let Some((txn, Vote::Recoverable)) = offer {
            self.write(server, txn);
        }
        let result = Answer::Reply(Default::default()).into();
        let offer = offer.map(|(_, vote)| vote.into());
        let locks_are_logged = Some(!self.readers.contains(&server));
        let has_waited = Some(self.contended.contains(&server));
        self.ask(
            server,
            local::Reply {
                call,
                result,
                offer,
                locks_are_logged,
                has_waited,
                ..Default::default()
            },
        );
    }

    /// A call whose argument may be a mix with the server's data is held back.
    pub fn reply_if_called(&mut self, server: Process) {
        let notices = self.notices.entry(server.session).or_default();
        if let Some(Notice::Invoke(it)) = notices.pop_front_if(|it| matches!(it, Notice::Invoke(_)))
        {
            self.reply(server, it.call);
        }
    }

    /// From now on the server offers this vote with its replies.
    pub fn offer(&mut self, server: Process, txn: TxnId, vote: Vote) {
        self.offers.insert(server.session, (txn, vote));
    }

    pub fn write(&mut self, server: Process, txn: TxnId) {
        let data = vec![0; self.redo_bytes].into();
        let next = self.next_lsns.entry(server.session).or_default();
        let lsn = std::mem::replace(next, *next + 1);
        self.ask(server, local::Write { lsn, txn: Some(txn), data });
    }

    /// The first process calls the second, which calls the third, and so on; then all reply.
    pub fn call(&mut self, txn: TxnId, chain: &[Process]) {
        self.call_within(txn, None, chain);
    }

    pub fn call_within(&mut self, txn: TxnId, within: Option<u64>, chain: &[Process]) {
        let [from, to, ..] = *chain else { return };
        self.send_call(from, within, txn, to);
        let call = hears!(self, to, Invoke).call;
        self.call_within(txn, Some(call), &chain[1..]);
        self.reply(to, call);
        assert_eq!(self.returned(from), Ok(()));
    }

    /// The owner begins a transaction, and calls each server, which offers this vote.
    pub fn work(&mut self, owner: Process, servers: &[Process], vote: Vote) -> TxnId {
        let txn = self.begin(owner);
        for &server in servers {
            self.offer(server, txn, vote);
            self.call(txn, &[owner, server]);
        }
        txn
    }

    /// A whole transaction that writes at each server.
    pub fn transact(&mut self, owner: Process, servers: &[Process]) -> TxnId {
        let txn = self.work(owner, servers, Vote::Recoverable);
        self.commit(owner, txn);
        assert_eq!(self.finished(owner), Ok(Outcome::Committed));
        servers.iter().for_each(|&server| assert!(self.ended(server)));
        txn
    }

    /// A whole transaction that only reads. After it the hosts know each other and have named their
    /// witnesses, so proofs come from memory. Its end is forced too, or that alone would keep a store closed.
    pub fn warm_up(&mut self, owner: Process, servers: &[Process]) {
        self.read(owner, servers);
        self.pass_ms(1000);
    }

    /// A whole transaction that reads at each server.
    pub fn read(&mut self, owner: Process, servers: &[Process]) {
        let txn = self.work(owner, servers, Vote::ReadOnly);
        self.commit(owner, txn);
        assert_eq!(self.finished(owner), Ok(Outcome::Committed));
        for &server in servers {
            hears!(self, server, End);
            self.offers.remove(&server.session);
        }
    }

    /// The owner begins a transaction and calls the server, which writes and replies.
    pub fn write_once(&mut self, owner: Process, server: Process) -> TxnId {
        let txn = self.begin(owner);
        self.write_in(txn, owner, server);
        txn
    }

    /// The same, in a transaction that has begun.
    pub fn write_in(&mut self, txn: TxnId, owner: Process, server: Process) {
        self.offer(server, txn, Vote::Recoverable);
        self.send_call(owner, None, txn, server);
        let call = hears!(self, server, Invoke).call;
        self.reply(server, call);
    }

    pub fn returned(&mut self, caller: Process) -> Result<(), Reason> {
        match hears!(self, caller, Returned).result.answer {
            Some(Answer::Aborted(abort)) => Err(abort.reason()),
            _ => Ok(()),
        }
    }

    pub fn commit(&mut self, owner: Process, txn: TxnId) {
        self.ask(owner, local::Commit { tag: 1, txn });
    }

    /// The server is asked, and votes.
    pub fn vote(&mut self, server: Process, vote: Vote) {
        let txn = hears!(self, server, Prepare).txn;
        self.cast(server, txn, vote);
    }

    pub fn cast(&mut self, server: Process, txn: TxnId, vote: Vote) {
        if vote == Vote::Recoverable {
            self.write(server, txn);
        }
        self.ask(server, local::Ballot { txn, vote: vote.into() });
    }

    /// Whether the server is told that the transaction committed.
    pub fn ended(&mut self, server: Process) -> bool {
        hears!(self, server, End).committed
    }

    pub fn finished(&mut self, owner: Process) -> Result<Outcome, Reason> {
        let finished = hears!(self, owner, Finished);
        finished.abort.as_ref().map_or(Ok(finished.outcome()), |abort| Err(abort.reason()))
    }

    pub fn outcome(&mut self, host: HostId, txn: TxnId) -> Outcome {
        let asker = self.owner(host);
        self.ask(asker, local::AskOutcome { tag: 1, txn });
        self.pass_ms(600);
        hears!(self, asker, Known).outcome()
    }

    /// What each of the server's records holds.
    pub fn records(&mut self, server: Process) -> Vec<Vec<u8>> {
        let mut records = Vec::new();
        loop {
            let from = records.len() as u64;
            self.ask(server, local::Scan { tag: 1, from, limit: None, txn: None });
            let more = hears!(self, server, Scanned).records;
            if more.is_empty() {
                return records;
            }
            records.extend(more.iter().map(|record| record.data.to_vec()));
        }
    }

    /// Whether each of the server's records is aborted.
    pub fn scan(&mut self, server: Process) -> Vec<bool> {
        self.ask(server, local::Scan { tag: 1, from: 0, limit: None, txn: None });
        hears!(self, server, Scanned).records.iter().map(|record| record.aborted).collect()
    }
}
