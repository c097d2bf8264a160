//! The seasons of one run.
//!
//! 1. **Storm.** Owners work while faults of every kind come and go. Only safety is judged.
//! 2. **Siege.** The storm's faults are mended, and a few new ones strike and stay. Whoever has a
//!    majority in reach is owed its decisions, and the end of its deadlocks, in time.
//! 3. **Peace.** All is mended, and everything must come to rest.
//! 4. **Audit.** Every host must commit, show all its cells, and tell how old transactions ended.

use std::time::Duration;

use amalgam_core::{Config, Host, Time};
use amalgam_wire::HostId;

use crate::{
    actors::{Errand, Job, LONG_DEADLINE, Role},
    dice::{Dice, ms},
    mix::Mix,
    truth::{Violation, require},
    world::{Counters, Process, Soundness, Tracer, World},
};

const DECISION_TIME_MAX: Duration = ms(5000);
/// How long into the siege owners begin transactions, and faults look for their moment.
const SIEGE_WORK: Duration = ms(400);
const SIEGE: Duration = ms(6000);
/// What a host may take to commit again, once nothing is in its way.
const RECOVERY_TIME_MAX: Duration = ms(5000);
/// After everybody is back, hosts may for this long still believe that somebody is not.
const GRUDGE: Duration = ms(1000);
const LOOK_INTERVAL: Duration = ms(100);
/// No workload uses it.
const AUDIT_KEY: u8 = u8::MAX;

/// What came of one seed.
#[derive(Debug, Default, PartialEq)]
pub struct Report {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// What the hosts counted, and under names that start with `sim_`, what the simulator did.
    pub counters: Counters,
}

/// Runs one seed, on as many hosts as it draws unless `hosts` says otherwise.
pub fn run(seed: u64, hosts: Option<u32>, mut tracer: Option<Tracer>) -> Report {
    let mut dice = Dice::new(seed);
    let mix = Mix::draw(&mut dice, hosts);
    if let Some(tracer) = &mut tracer {
        tracer(format_args!("seed {seed}: {mix:?}"));
    }
    let mut world = World::new(mix, dice, tracer);
    world.storm();
    world.siege();
    let audit = world.peace_and_audit();
    world.truth.judge_history(audit);
    let (begun, commits) = (world.truth.begun().len(), world.truth.commits());
    world.count("sim_transactions", begun as u64);
    world.count("sim_commits", commits as u64);
    Report { violation: world.truth.violation().cloned(), counters: world.counters() }
}

impl World {
    fn storm(&mut self) {
        // Usually the cluster has opened before the trouble starts.
        if self.mix.weather.kinds.is_empty() || self.dice.chance(900) {
            self.expect_rest(RECOVERY_TIME_MAX);
        }
        if self.mix.weather.kinds.is_empty() {
            self.truth.healthy_since = Some(self.now());
        }
        let end = self.now() + self.mix.weather.storm;
        self.work_until = end + SIEGE_WORK;
        for _ in 0..self.mix.workload.owners {
            let machine = self.dice.pick(&self.current);
            self.add_process(machine, Role::Owner);
        }
        self.begin_storm(end);
        self.run_until(end);
    }

    fn siege(&mut self) {
        let end = self.now() + SIEGE;
        self.announce("siege");
        self.begin_siege(end);
        self.run_until(self.work_until);
        self.disarm();
        while self.now() < end && self.truth.violation().is_none() {
            self.judge_timeliness();
            self.run_until(end.min(self.now() + LOOK_INTERVAL));
        }
    }

    /// Returns how many transactions began before the audit.
    fn peace_and_audit(&mut self) -> usize {
        self.announce("peace");
        self.nemesis.struck_at = self.now();
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);

        self.announce("audit");
        let before = self.truth.begun().len();
        if !self.nemesis.may_stall {
            self.truth.healthy_since.get_or_insert(self.now());
        }
        for host in 0..self.mix.hosts() {
            let errand = self.audit_errand(host);
            self.add_process(self.current[host as usize], Role::Messenger(errand));
        }
        self.expect_rest(RECOVERY_TIME_MAX);
        before
    }

    /// Reads all that the next host stores, and writes here and there.
    fn audit_errand(&mut self, host: HostId) -> Errand {
        let (hosts, workload) = (self.mix.hosts(), &self.mix.workload);
        let next = (host + 1) % hosts;
        let cells = workload.services.iter().filter(|service| service.has_store());
        let reads = cells.flat_map(|&service| {
            (0..workload.keys).map(move |key| Job::plain(next, service, key, false))
        });
        let stock = workload.services[0];
        let writes = [Job::plain(host, stock, AUDIT_KEY, true)];
        let asked = self.truth.begun().iter().skip(host as usize).step_by(hosts as usize);
        let questions = asked.copied().collect();
        Errand { script: self.jobs.errand(reads.chain(writes)), questions }
    }

    /// Runs until nobody has anything left to do or to hold.
    pub fn expect_rest(&mut self, within: Duration) {
        let limit = self.now() + within;
        loop {
            self.run_until(self.now() + LOOK_INTERVAL);
            self.judge_timeliness();
            let Some(unrest) = self.unrest() else { return };
            if self.now() >= limit || self.truth.violation().is_some() {
                let may_stall = self.nemesis.may_stall;
                return require!(self.truth, may_stall, Rest, "after {within:?}, {unrest}");
            }
        }
    }

    fn unrest(&self) -> Option<String> {
        let host_unrest = |host| {
            let machine = self.machine_of(host);
            let Some(daemon) = &machine.daemon else { return Some("is down".into()) };
            let status = daemon.host.status();
            if !status.open {
                Some(format!("is not open: {}", status.standing))
            } else if !daemon.host.replicas().is_caught_up() {
                Some("has not caught up".into())
            } else if machine.disk.used_bytes() > self.disk_bytes_max(&daemon.host, host) {
                Some(format!("keeps {} bytes on its disk", machine.disk.used_bytes()))
            } else {
                daemon.host.leftovers().pop().map(|leftover| format!("holds {leftover}"))
            }
        };
        let process_unrest = |(id, process): (usize, &Process)| {
            let host = self.machines[process.machine].host;
            let unrest = match &process.actor {
                _ if self.current[host as usize] != process.machine => None,
                Some(actor) if process.is_connected() => actor.unfinished(),
                _ => Some("is not connected".into()),
            };
            Some(format!("{}#{id} on host {host} {}", process.role.name(), unrest?))
        };
        (0..self.mix.hosts())
            .find_map(|host| Some(format!("host {host} {}", host_unrest(host)?)))
            .or_else(|| self.processes.iter().enumerate().find_map(process_unrest))
    }

    /// A disk may hold a few times what its servers' records take, but no more however old it is.
    fn disk_bytes_max(&self, daemon: &Host, host: HostId) -> u64 {
        let Config { placement, segment_bytes, .. } = &self.mix.config;
        let groups = placement.wards(host).chain([host]);
        let ledgers = groups.filter_map(|group| daemon.replicas().ledger(group));
        let streams = ledgers.flat_map(|ledger| ledger.streams().values());
        let live: u64 = streams.map(|it| it.bytes + 64 * (it.next - it.tail)).sum();
        3 * live + 16 * u64::from(*segment_bytes)
    }

    fn judge_timeliness(&self) {
        if self.nemesis.may_stall {
            return;
        }
        let (now, steady_since) = (self.now(), self.nemesis.struck_at);
        for (id, process) in self.processes.iter().enumerate() {
            let host = self.machines[process.machine].host;
            for (txn, since) in process.actor.iter().flat_map(|actor| actor.awaited()) {
                let birth_is_lost = !self.are_in_touch(host, txn.birth);
                let released = self.truth.released_at(txn).or(birth_is_lost.then_some(Time(0)));
                let is_late = released.is_some_and(|released| {
                    now.since(released.max(since).max(steady_since)) > DECISION_TIME_MAX
                });
                require!(
                    self.truth,
                    !(is_late && self.reaches_majority(host, txn.birth)),
                    DecidedInTime,
                    "{}#{id} on host {host} still waits for the end of {txn}",
                    process.role.name()
                );
            }
        }
        let is_sound = |host| self.is_awake(host) && !self.network.harms(now, host);
        self.truth.judge_cycles(steady_since, is_sound);
    }

    /// Whether `host` is in touch with a majority of a group, and they with each other.
    fn reaches_majority(&self, host: HostId, ward: HostId) -> bool {
        let group = [self.mix.config.placement.guardians(ward), &[ward]].concat();
        // In a group of three, the gate needs the word of both others.
        let is_sound = |host| self.machine_of(host).soundness == Soundness::Sound;
        let may_vote = |&replica: &HostId| {
            let daemon = self.machine_of(replica).daemon.as_ref();
            group.len() != 3
                || group.iter().all(|&other| self.are_in_touch(replica, other) && is_sound(other))
                || daemon.is_some_and(|daemon| daemon.host.replicas().is_caught_up())
        };
        let near = group.iter().copied().filter(|&replica| self.are_in_touch(host, replica));
        let near: Vec<_> = near.filter(may_vote).collect();
        let is_clique_without = |left_out: Option<HostId>| {
            let rest = || near.iter().copied().filter(move |&replica| Some(replica) != left_out);
            rest().count() > group.len() / 2
                && rest().all(|one| rest().all(|other| self.are_in_touch(one, other)))
        };
        is_clique_without(None) || near.iter().any(|&replica| is_clique_without(Some(replica)))
    }

    fn are_in_touch(&self, one: HostId, other: HostId) -> bool {
        self.is_awake(one) && self.is_awake(other) && self.network.joins(self.now(), one, other)
    }

    fn is_awake(&self, host: HostId) -> bool {
        self.machine_of(host).daemon.as_ref().is_some_and(|it| it.paused_until <= self.now())
    }

    fn announce(&mut self, season: &str) {
        if let Some(tracer) = &mut self.tracer {
            tracer(format_args!("======== {season} ========"));
        }
    }
}
