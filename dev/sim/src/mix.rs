//! What a seed draws: the cluster, its settings, its workload and its weather.

use std::time::Duration;

use amalgam_core::{Config, Placement, Site, State, copysets};
use amalgam_wire::HostId;

use crate::{
    actors::Service,
    dice::{Dice, Permille, ms, us},
    faults::{Kind, draw_service},
    world::Noise,
};

/// Large enough that a store writes its redo and its checkpoints in several batches.
const BULKY_SEGMENT_BYTES: u32 = 2 << 20;

/// Everything that differs between runs before their first event.
#[derive(Debug)]
pub struct Mix {
    /// The settings of host 0, and but for the host's own name, of all.
    pub config: Config,
    pub speeds: Speeds,
    pub workload: Workload,
    pub weather: Weather,
}

/// How long things take when nothing is wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Speeds {
    /// One way, between hosts.
    pub latency: Duration,
    pub jitter: Duration,
    /// One packet in 200 takes this much longer, and one in 20 a tenth of it.
    pub tail: Duration,
    /// One way, between a process and its daemon.
    pub socket: Duration,
    pub fsync: Duration,
    /// From an input to the turn that takes it, with whatever else has come by then.
    pub turn: Duration,
    /// What keeps a daemon from its next turn, for each input and each packet that it sends.
    pub cpu: Duration,
    /// The same on the last four hosts, which stand for one slow machine, if that is longer.
    pub slow_cpu: Duration,
}

/// What the owners do.
#[derive(Clone, Debug, Default)]
pub struct Workload {
    /// What every host runs.
    pub services: Vec<Service>,
    /// So many hosts, counted from the first, also have a process of [`Service::Roaming`].
    pub roaming_hosts: u32,
    /// If set, that store is an ordinary server of this host until the operator names it, and is always called so.
    pub roaming_from: Option<HostId>,
    pub owners: u32,
    /// Between one transaction of an owner and its next.
    pub rest: Duration,
    /// Calls go to this many hosts, counted from the first. Few hosts and few keys make hot keys.
    pub hosts_called: u32,
    pub keys: u8,
    pub stages_max: u32,
    /// In proportion to the segments, which here are far smaller than a daemon allows.
    pub record_bytes_max: u32,
    pub value_bytes_max: u32,
    pub writes: Permille,
    pub parallel: Permille,
    pub nested: Permille,
    /// Calls that hold their locks for a while.
    pub slow: Permille,
    /// Calls that make their server veto, stay mute, call late or abort.
    pub quirks: Permille,
    /// Replies of a store that come without its vote.
    pub reticent: Permille,
    /// Lives of a store in which it insists on plain two-phase commit.
    pub plain: Permille,
    /// Owners that cancel or die.
    pub fickle: Permille,
    pub short_deadlines: Permille,
    pub questions: Permille,
    /// Calls that go by token.
    pub tokens: Permille,
    /// Stages after which the owner checkpoints or hands over.
    pub interludes: Permille,
    /// Servers ask for last calls, as those do that put off work until the commit.
    pub has_last_calls: bool,
    /// Owners send most of their scripts as plans.
    pub has_plans: bool,
    /// Stores opt in, owners come in crowds, and most of their scripts want the first key of a store on their own host.
    pub has_early_locks: bool,
    /// Owners have half of their transactions born on one of so many hosts, counted from the first.
    pub birth_hosts: u32,
    /// Owners also read from snapshots.
    pub has_snapshots: bool,
    /// How often a store asks for a bookmark, unless that is as rarely as by default.
    pub bookmark_bytes: Option<usize>,
}

/// What goes wrong.
#[derive(Clone, Debug, Default)]
pub struct Weather {
    pub storm: Duration,
    /// A few storms are as long and as busy as this many others, for the faults that need a past.
    pub rounds: u32,
    pub noise: Noise,
    /// Slow fetches let the next fault find a replica that has a ledger, but not yet its records.
    pub fetch_delay: Duration,
    /// The faults to draw from; none in a fair-weather run.
    pub kinds: Vec<Kind>,
    /// Between faults.
    pub gap: Duration,
    /// How long a fault lasts at least. Only long ones make guardians take over.
    pub spell_min: Duration,
    /// Faults that wait for a step of the protocol.
    pub aimed: Permille,
    /// Clocks drift, and start anywhere.
    pub wild_clocks: bool,
    /// Disks are wiped with no regard for how many others of a group are, so it may stall.
    pub reckless: bool,
    /// Groups may change their members.
    pub changes_fleet: bool,
    /// Between planned moves of the roaming store.
    pub move_gap: Duration,
    /// Between changes of the operator's word on rollbacks, if there are any.
    pub word_gap: Option<Duration>,
}

impl Mix {
    pub fn draw(dice: &mut Dice, hosts: Option<u32>) -> Self {
        let drawn = match dice.below(10_000) {
            0 => dice.spread(128, 1000),
            1..100 => dice.spread(8, 64),
            100..800 => 3,
            _ => dice.between(4, 7),
        };
        let hosts = hosts.unwrap_or(drawn);
        let config = draw_config(dice, hosts);
        Self::draw_around(dice, config)
    }

    /// Six replicas as `amalgam init` places them, and every setting as it is unless somebody changes it. The records
    /// are still those that suit the drawn settings, since a run with records of a megabyte takes a hundred times as long.
    pub fn draw_untuned(dice: &mut Dice, hosts: Option<u32>) -> Self {
        let hosts = hosts.unwrap_or_else(|| dice.pick(&[6, 6, 7, 8, 12]));
        let placement = in_copysets(0..hosts, hosts.min(6));
        let config = Config { placement, ..draw_config(dice, hosts) };
        let mix = Self::draw_around(dice, config);
        Self { config: Config::new(0, mix.config.placement), ..mix }
    }

    fn draw_around(dice: &mut Dice, mut config: Config) -> Self {
        let mut weather = Weather::draw(dice, &config);
        if !weather.kinds.is_empty()
            && !config.placement.guardians(0).is_empty()
            && dice.chance(300)
        {
            unsettle(dice, &mut config, &mut weather);
        }
        let workload = Workload::draw(dice, &config, &weather);
        Self { config, speeds: Speeds::draw(dice), workload, weather }
    }

    /// Groups that bear a revert, hosts that are in none of them, a busy workload, and no storm.
    /// Only a cluster of three, if `hosts` asks for one, has groups that are too small.
    pub fn suit_a_revert(&mut self, dice: &mut Dice, hosts: Option<u32>) {
        let replicas = dice.pick(&[4, 4, 4, 4, 4, 5, 6]);
        let hosts = hosts.unwrap_or(replicas + dice.below(4)).max(3);
        self.config.placement = Placement::ring(hosts, replicas.min(hosts));
        self.config.grace = Config::new(0, self.config.placement.clone()).grace;
        let noise = if dice.chance(300) { self.weather.noise } else { Noise::default() };
        self.weather = Weather { noise, ..Weather::default() };
        let workload = &mut self.workload;
        workload.hosts_called = dice.between(1, hosts);
        // Time is owed only if servers write no faster than the disks.
        workload.rest = dice.span(ms(1), ms(30)).max(self.speeds.fsync);
        workload.stages_max = workload.stages_max.min(3);
    }

    /// The same, with room for two groups that share no host, and with most calls going to one of them.
    pub fn suit_amnesia(&mut self, dice: &mut Dice, hosts: Option<u32>) {
        let drawn = dice.between(8, 12);
        self.suit_a_revert(dice, hosts.or(Some(drawn)));
        self.weather.noise = Noise::default();
        self.workload.hosts_called = dice.spread(1, self.hosts());
    }

    /// Many calls are under way when a server vetoes. Nothing fails, so no owner may hear of a failure.
    pub fn suit_vetoes(&mut self, dice: &mut Dice) {
        self.weather = Weather { storm: ms(300), rounds: 1, ..Weather::default() };
        let workload = &mut self.workload;
        workload.rest = dice.span(ms(10), ms(30));
        (workload.parallel, workload.nested) = (700, 600);
        workload.quirks = dice.between(100, 500);
        workload.writes = dice.pick(&[0, 200]);
    }

    /// A plan passes a lock on only if it has all its other locks and votes, so those must often be easy to get.
    pub fn suit_early_locks(&mut self, dice: &mut Dice) {
        self.config.stores_are_always_hot = dice.chance(800);
        let workload = &mut self.workload;
        (workload.has_plans, workload.has_early_locks) = (true, true);
        workload.owners = workload.owners.div_ceil(3);
        (workload.plain, workload.reticent) = (workload.plain / 5, workload.reticent / 4);
        // An owner that dies or runs out of time takes those behind it along.
        workload.fickle = dice.pick(&[workload.fickle, 400]);
        workload.short_deadlines = dice.pick(&[workload.short_deadlines, 600]);
        let more_keys = dice.pick(&[1, 2, 4]);
        workload.keys *= more_keys;
        workload.value_bytes_max = 4.max(workload.value_bytes_max / u32::from(more_keys));
    }

    pub fn add_roaming_store(&mut self, dice: &mut Dice) {
        let hosts = dice.between(2, 4).min(self.hosts());
        let first = dice.below(hosts);
        if dice.chance(400) {
            self.workload.roaming_from = Some(first);
        } else {
            let services = vec![draw_service(dice, first, hosts)];
            self.config.placement = self.config.placement.clone().with_services(services);
        }
        self.workload.roaming_hosts = hosts;
        self.weather.move_gap = dice.span(ms(30), ms(4000));
    }

    /// The operator says that no machine is rolled back, and in some runs keeps taking that back.
    pub fn give_word(&mut self, dice: &mut Dice) {
        self.config.placement =
            self.config.placement.clone().with_machines_are_never_rolled_back(true);
        self.weather.word_gap = dice.chance(400).then(|| dice.span(ms(20), ms(2000)));
    }

    pub fn hosts(&self) -> u32 {
        self.config.placement.hosts()
    }
}

/// Brings in the operator, and often a period of grace that faults outlast.
fn unsettle(dice: &mut Dice, config: &mut Config, weather: &mut Weather) {
    weather.changes_fleet = true;
    let eagerness = dice.pick(&[1, 1, 3]);
    for kind in Kind::OF_THE_FLEET.into_iter().filter(|_| dice.chance(600)) {
        weather.kinds.extend(std::iter::repeat_n(kind, eagerness));
    }
    if dice.chance(600) {
        config.grace = dice.span(ms(200), ms(3000));
    }
    let mut sites = config.placement.sites().to_vec();
    let last = sites.len() - 1;
    sites[last].edge = dice.chance(150);
    if dice.chance(150) {
        sites[last].domain = 0;
    }
    config.placement = Placement::of(sites);
}

/// Hosts in these failure domains, as `amalgam init` places them.
pub fn in_copysets(domains: impl Iterator<Item = u32>, replicas: u32) -> Placement {
    let site = |domain| Site { guardians: Vec::new(), domain, edge: false, state: State::Active };
    let sites = Vec::from_iter(domains.map(site));
    let planned = copysets::plan(&sites, replicas as usize).expect("there are enough domains");
    let sites = sites.into_iter().zip(planned).map(|(site, guardians)| Site { guardians, ..site });
    Placement::of(sites.collect())
}

fn draw_config(dice: &mut Dice, hosts: u32) -> Config {
    // A cluster of five that draws six has groups of five.
    let replicas = dice.pick(&[1, 3, 3, 4, 4, 4, 4, 4, 4, 4, 6, 6, 6]).min(hosts);
    // In a ring the groups overlap in many ways, as they do after changes to a fleet.
    let placement = match dice.chance(300) {
        true => in_copysets(0..hosts, replicas),
        false => Placement::ring(hosts, replicas),
    };
    let mut config = Config::new(0, placement);
    config.segment_bytes = dice.pick(&[2 << 10, 2 << 10, 4 << 10, 4 << 10, 8 << 10, 64 << 10]);
    if hosts < 8 && dice.chance(5) {
        config.segment_bytes = BULKY_SEGMENT_BYTES;
    }
    // These logs are short, and would otherwise be cleaned before they had a restart point.
    config.restart_segments = 1;
    config.patience = dice.pick(&[ms(150), config.patience]);
    config.checkpoint_bytes = dice.spread(64, config.segment_bytes).into();
    config.force_pace = dice.pick(&[Duration::ZERO, config.force_pace, us(500), ms(5)]);
    if dice.chance(100) {
        config.transactions_max = dice.between(1, 3) as usize;
    }
    config.coordinator_log = dice.chance(950);
    if dice.chance(500) {
        config.trust_idle = dice.span(ms(20), ms(3000));
    }
    // Forgetting asks every host, which only a small cluster can afford several times a second.
    if hosts < 16 && dice.chance(300) {
        config.outcome_retention = dice.span(ms(200), ms(4000));
    }
    config
}

impl Speeds {
    fn draw(dice: &mut Dice) -> Self {
        Self {
            latency: dice.span(us(50), ms(4)),
            jitter: dice.span(us(10), ms(2)),
            socket: dice.span(us(5), us(500)),
            fsync: dice.span(us(100), ms(10)),
            turn: dice.span(us(2), us(300)),
            ..Self::default()
        }
    }
}

impl Workload {
    fn draw(dice: &mut Dice, config: &Config, weather: &Weather) -> Self {
        let hosts = config.placement.hosts();
        let mut services = vec![Service::Stock];
        services.extend(Service::OPTIONAL.into_iter().filter(|_| dice.chance(400)));
        let owners = dice.between(2, 10) + hosts / 8;
        let is_bulky = config.segment_bytes == BULKY_SEGMENT_BYTES;
        let transactions_each = dice.spread(8, if is_bulky { 12 } else { 150 });
        let keys = if is_bulky { 4 } else { dice.pick(&[1, 1, 2, 4, 8]) };
        let record_bytes_max = config.segment_bytes / 4;
        Self {
            services,
            roaming_hosts: 0,
            roaming_from: None,
            owners,
            rest: weather.storm / weather.rounds / transactions_each,
            hosts_called: if dice.chance(300) { dice.spread(1, hosts) } else { hosts },
            keys,
            stages_max: dice.between(1, 5),
            record_bytes_max,
            value_bytes_max: record_bytes_max / u32::from(keys) / dice.pick(&[1, 1, 4]),
            writes: dice.pick(&[200, 500, 800, 1000]),
            parallel: dice.sometimes(700),
            nested: dice.sometimes(600),
            slow: dice.sometimes(600),
            quirks: dice.sometimes(150),
            reticent: dice.pick(&[0, 200]),
            plain: dice.pick(&[0, 0, 0, 200, 500, 1000]),
            fickle: dice.sometimes(200),
            short_deadlines: dice.sometimes(400),
            questions: dice.sometimes(1000),
            tokens: dice.sometimes(600),
            interludes: dice.sometimes(400),
            has_last_calls: false,
            has_plans: false,
            has_early_locks: false,
            birth_hosts: 0,
            has_snapshots: false,
            bookmark_bytes: None,
        }
    }
}

impl Weather {
    fn draw(dice: &mut Dice, config: &Config) -> Self {
        let rounds = if config.placement.hosts() < 6 && dice.chance(80) { 8 } else { 1 };
        let storm = dice.span(ms(300), ms(12_000)) * rounds;
        if dice.chance(50) {
            return Self { storm, rounds, ..Self::default() };
        }
        let reckless = dice.chance(50);
        let replicated = !config.placement.guardians(0).is_empty();
        // A disk that lies about its age is safe only while the others of its group are sound.
        let survivable = |kind: &Kind| match kind {
            Kind::Wipe => replicated,
            Kind::Rollback | Kind::FlipBit | Kind::Replace => replicated && !reckless,
            _ => true,
        };
        let mut kinds: Vec<_> =
            Kind::ALL.into_iter().filter(survivable).filter(|_| dice.chance(350)).collect();
        kinds.push(if reckless && replicated { Kind::Wipe } else { Kind::KillDaemon });
        let noise = Noise {
            lost: dice.sometimes(200),
            late: dice.sometimes(200),
            repeated: dice.sometimes(200),
            noticed: dice.pick(&[0, 500, 1000]),
        };
        Self {
            storm,
            rounds,
            noise,
            fetch_delay: if dice.chance(250) { dice.span(ms(5), ms(500)) } else { Duration::ZERO },
            kinds,
            gap: storm / rounds / dice.spread(4, 60 + config.placement.hosts() / 4),
            spell_min: dice.pick(&[ms(1), ms(1), ms(64), ms(256)]),
            aimed: dice.pick(&[0, 500, 900]),
            wild_clocks: dice.chance(300),
            reckless: reckless && replicated,
            changes_fleet: false,
            move_gap: Duration::ZERO,
            word_gap: None,
        }
    }
}
