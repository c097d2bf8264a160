//! The seasons of one run.
//!
//! 0. **Prologue.** In some runs a machine is *set back* to a snapshot with its memory.
//! 1. **Storm.** Owners work while faults of every kind come and go. Time is owed only to those whom
//!    they spare, as in every season (see [`crate::health`]).
//! 2. **Siege.** The storm's faults are mended, and a few new ones strike and stay. Whoever has a
//!    majority in reach is owed its decisions, and the end of its deadlocks, in time.
//! 3. **Peace.** All is mended, and everything must come to rest. In a few runs a *rush* follows:
//!    a crowd meets hosts that are short of processor time, and all must come to rest again.
//!    In a few others a group loses its majority for good, and takes the last resort. In some, one
//!    host becomes an *outcast* while owners work, and nobody who does not need it may notice.
//!    In some, two disks of one group are *restored* or emptied at once.
//!    Groups of six meet a *blackout*: all hosts lose power, one stays down, and two disks go bad.
//!    In others a *straggler* with much to copy is needed for a majority, and decisions are owed in time.
//!    In some, half of a group goes missing and the operator *reopens* it. In others a survivor is
//!    then restored, and tries a *revival* of the old epoch with those that were missing.
//! 4. **Audit.** Every host must commit, show all its cells, and tell how old transactions ended.
//! 5. **Mirage.** In some runs, faults are aimed at what readers are shown.
//! 6. **Ambush.** In some, they are aimed at votes that stand. At last no ledger may hold redo.
//! 7. **Harassment.** In some, faults keep striking beside one majority, and work has its price.
//!
//! A seed with the bit [`REVERT`] has only two seasons: a whole machine is reverted, and the audit follows.
//! With [`AMNESIA`] too, several replicas lose their memory at about the same time.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::HostId;

use crate::{
    actors::{Errand, Job, LONG_DEADLINE, Role, Service},
    dice::{Dice, Permille, ms},
    health::GRUDGE,
    mix::Mix,
    progress::LOOK_INTERVAL,
    truth::{Violation, require},
    world::{Counters, Tracer, World},
};

/// How long into the siege owners begin transactions, and faults look for their moment.
const SIEGE_WORK: Duration = ms(400);
const SIEGE: Duration = ms(6000);
/// What a host may take to commit again, once nothing is in its way.
const RECOVERY_TIME_MAX: Duration = ms(5000);
const SEEDS_PER_SET_BACK: u64 = 12;
const RUSHES: Permille = 40;
const LAST_RESORTS: Permille = 150;
const REOPENINGS: Permille = 400;
const REVIVALS: Permille = 400;
const OUTCASTS: Permille = 200;
const OUTCAST_SPELLS: u32 = 2;
const RESTORES: Permille = 150;
const STRAGGLERS: Permille = 150;
const BLACKOUTS: Permille = 600;
const MIRAGES: Permille = 400;
const AMBUSHES: Permille = 400;
const HARASSMENTS: Permille = 150;
/// A birth host asks a quiet one about its redo within two looks, which are 4 s apart.
const RELEASE_TIME_MAX: Duration = ms(15_000);
const CROWD: u32 = 32;
/// The median run takes 28,000 steps, and the longest of 20,000 took 3.5 million.
const STEPS_MAX: u64 = 50_000_000;
/// No workload uses it.
const AUDIT_KEY: u8 = u8::MAX;

/// One seed in four gives the gate its timeout. With this bit a seed draws the same, but for that setting.
pub const TWIN: u64 = 1 << 40;

/// With this bit a seed draws the same, but is more likely to have a machine set back.
pub const DEFAULTS: u64 = 1 << 41;

/// With this bit a third of the servers' replies ask for a last call.
pub const LAST_CALLS: u64 = 1 << 42;

/// With this bit owners send most of their transactions as plans.
pub const PLANS: u64 = 1 << 52;

/// With this bit the stores opt in to early locks, and owners come in crowds, whose plans want one key of their own host.
pub const EARLY_LOCKS: u64 = 1 << 56;

/// With this bit owners often have their transactions born on other hosts.
pub const MIGRATION: u64 = 1 << 54;

/// With this bit owners also read from snapshots.
pub const SNAPSHOTS: u64 = 1 << 55;

/// With this bit a run is short, and reverts one machine to a snapshot: its daemon, disk, servers and owners.
pub const REVERT: u64 = 1 << 43;

/// With this bit beside [`REVERT`], several replicas also lose votes that they held only in memory.
pub const AMNESIA: u64 = 1 << 44;

/// With this bit many calls go to a store that has standbys, and that the operator moves. It goes with any other bit.
pub const FAILOVER: u64 = 1 << 45;

/// With this bit a run is short and has no faults. Its calls branch widely, and its servers often veto.
pub const VETOES: u64 = 1 << 46;

/// With this bit a seed draws no settings: the hosts have the defaults, and six replicas.
pub const UNTUNED: u64 = 1 << 47;

/// With this bit the operator has said that no machine is rolled back, so most proofs are skipped. The word is taken back
/// before a machine is set back, but with [`REVERT`] it is false. Replaced machines wake up in spite of it, and may then
/// show a stale value to an owner that neither commits nor confirms.
pub const NEVER_ROLLED_BACK: u64 = 1 << 48;

/// What came of one seed.
#[derive(Debug, Default, PartialEq)]
pub struct Report {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// What the hosts counted, and under names that start with `sim_`, what the simulator did.
    pub counters: Counters,
}

/// Runs one seed, on as many hosts as it draws unless `hosts` says otherwise.
pub fn run(seed: u64, hosts: Option<u32>, tracer: Option<Tracer>) -> Report {
    run_within(STEPS_MAX, seed, hosts, tracer)
}

/// Whether a full run of this seed begins with a machine that is set back, if its groups can bear that.
pub fn is_set_back(seed: u64) -> bool {
    (seed & !TWIN) % SEEDS_PER_SET_BACK == 10 || seed & DEFAULTS != 0 && seed.is_multiple_of(3)
}

fn draw_mix(seed: u64, hosts: Option<u32>) -> (Mix, Dice) {
    let bits = TWIN | DEFAULTS | LAST_CALLS | REVERT | AMNESIA | FAILOVER | VETOES | UNTUNED;
    let mut dice =
        Dice::new(seed & !(bits | NEVER_ROLLED_BACK | SNAPSHOTS | PLANS | EARLY_LOCKS | MIGRATION));
    let is_untuned = seed & UNTUNED != 0;
    let mut mix = if is_untuned { Mix::draw_untuned } else { Mix::draw }(&mut dice, hosts);
    if seed & REVERT != 0 && seed & AMNESIA != 0 {
        mix.suit_amnesia(&mut dice, hosts);
    } else if seed & REVERT != 0 {
        mix.suit_a_revert(&mut dice, hosts);
    } else if seed & VETOES != 0 {
        mix.suit_vetoes(&mut dice);
    }
    if seed & FAILOVER != 0 {
        mix.add_roaming_store(&mut dice);
        // In every other run of 200 seeds, standbys follow however small the store is.
        if seed as u32 / 200 % 2 == 1 && !is_untuned {
            mix.config.follow_bytes = 0;
        }
    }
    if seed & NEVER_ROLLED_BACK != 0 {
        mix.give_word(&mut dice);
    }
    mix.config.disks_are_never_restored = !is_untuned && (seed % 4 == 3) != (seed & TWIN != 0);
    mix.workload.has_last_calls = seed & LAST_CALLS != 0;
    mix.workload.has_snapshots = seed & SNAPSHOTS != 0;
    mix.workload.has_plans = seed & PLANS != 0;
    if seed & EARLY_LOCKS != 0 {
        mix.suit_early_locks(&mut dice);
    }
    mix.workload.birth_hosts = if seed & MIGRATION != 0 { mix.hosts() } else { 0 };
    // Their forces leave less for a power loss to take, so most runs have few.
    mix.workload.bookmark_bytes = [None, Some(200), None, Some(2000), None][(seed % 5) as usize];
    (mix, dice)
}

fn run_within(steps_max: u64, seed: u64, hosts: Option<u32>, tracer: Option<Tracer>) -> Report {
    run_drawn(steps_max, seed, || draw_mix(seed, hosts), tracer)
}

fn run_drawn(
    steps_max: u64,
    seed: u64,
    draw: impl Fn() -> (Mix, Dice),
    mut tracer: Option<Tracer>,
) -> Report {
    let (mix, dice) = draw();
    if let Some(tracer) = &mut tracer {
        tracer(format_args!("seed {seed}: {mix:?}"));
    }
    let mut world = World::new(mix, dice, tracer);
    world.steps_max = steps_max;
    let twin = || {
        let (mix, dice) = draw();
        World::new(mix, dice, None)
    };
    let audit = if seed & REVERT != 0 {
        match seed & AMNESIA {
            0 => world.revert_and_audit(twin(), World::work_until_snapshot, World::stage_revert),
            _ => world.revert_and_audit(twin(), World::work_before_amnesia, World::stage_amnesia),
        }
    } else if seed & VETOES != 0 {
        world.storm();
        world.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        world.audit()
    } else {
        if is_set_back(seed) {
            world.prologue(twin());
        }
        world.all_seasons()
    };
    world.truth.judge_history(audit);
    let (begun, commits) = (world.truth.begun().len(), world.truth.commits());
    world.count("sim_transactions", begun as u64);
    world.count("sim_commits", commits as u64);
    let counters = world.counters();
    let is_overruled = counters.contains_key("replicas_overruled");
    require!(world.truth, !is_overruled, Durability, "a replica has given up committed entries");
    Report { violation: world.truth.violation().cloned(), counters }
}

impl World {
    /// Returns how many transactions began before the audit.
    fn all_seasons(&mut self) -> usize {
        self.storm();
        self.siege();
        let audit = self.peace_and_audit();
        self.mirage();
        self.ambush();
        self.expect_release(RELEASE_TIME_MAX);
        self.harassment();
        self.expect_cleaning_to_end();
        audit
    }

    /// `approach` runs up to the snapshot, and `stage` from there. Returns how many transactions began before the audit.
    fn revert_and_audit<Plot>(
        &mut self,
        mut twin: Self,
        approach: fn(&mut Self) -> Plot,
        stage: fn(&mut Self, Plot, Self),
    ) -> usize {
        self.announce("revert");
        let [plot, _] = [&mut *self, &mut twin].map(|world| {
            world.expect_rest(RECOVERY_TIME_MAX);
            approach(world)
        });
        stage(self, plot, twin);
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        self.close_fork();
        let audit = self.audit();
        self.expect_release(RELEASE_TIME_MAX);
        audit
    }

    /// Two quorums of a group must share more than the machine that is set back.
    fn prologue(&mut self, mut twin: Self) {
        let replicas = self.members(0).len();
        if replicas < 4 || 2 * self.quorum(replicas) < replicas + 2 {
            return;
        }
        self.announce("set back");
        let had_word = self.has_word();
        let [id, _] = [&mut *self, &mut twin].map(|world| {
            world.expect_rest(RECOVERY_TIME_MAX);
            world.approach_snapshot()
        });
        self.stage_set_back(id, twin);
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        if had_word {
            self.set_word(true);
        }
    }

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
        self.judge_until(end);
    }

    fn judge_until(&mut self, end: Time) {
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
        if self.dice.chance(RUSHES) {
            self.rush();
        }
        self.run_until(self.now() + GRUDGE);
        let is_whole = !self.may_stall() && self.hosts().count() == self.mix.hosts() as usize;
        if self.mix.weather.changes_fleet && is_whole && self.dice.chance(LAST_RESORTS) {
            self.announce("last resort");
            self.lose_a_majority();
            self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
            self.run_until(self.now() + GRUDGE);
        } else if self.mix.weather.changes_fleet && is_whole && self.dice.chance(REOPENINGS) {
            self.announce("reopening");
            self.truth.healthy_since = None;
            self.lose_half_of_a_group();
            self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
            self.run_until(self.now() + GRUDGE);
        } else if self.mix.weather.changes_fleet && is_whole && self.dice.chance(REVIVALS) {
            self.revival();
        }
        if !self.may_stall() {
            self.truth.healthy_since.get_or_insert(self.now());
            if !self.mix.weather.changes_fleet && self.dice.chance(OUTCASTS) {
                self.outcast();
            }
            let has_four = !self.mix.weather.changes_fleet && self.members(0).len() >= 4;
            if has_four && self.dice.chance(RESTORES) {
                self.restore();
            }
            if !self.mix.weather.changes_fleet && self.dice.chance(STRAGGLERS) {
                self.straggler();
            }
            if has_four && self.members(0).len() >= 6 && self.dice.chance(BLACKOUTS) {
                self.blackout();
            }
        }
        self.audit()
    }

    /// Returns how many transactions began before it.
    fn audit(&mut self) -> usize {
        self.announce("audit");
        let before = self.truth.begun().len();
        for host in Vec::from_iter(self.hosts()) {
            let errand = self.audit_errand(host);
            self.add_process(self.current[host as usize], Role::Messenger(errand));
        }
        self.expect_rest(RECOVERY_TIME_MAX);
        before
    }

    fn mirage(&mut self) {
        if !self.mix.weather.kinds.is_empty() && !self.may_stall() && self.dice.chance(MIRAGES) {
            self.announce("mirage");
            self.truth.healthy_since = None;
            self.stage_mirage();
            self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        }
    }

    fn ambush(&mut self) {
        if !self.mix.weather.kinds.is_empty() && !self.may_stall() && self.dice.chance(AMBUSHES) {
            self.announce("ambush");
            self.truth.healthy_since = None;
            let voter = self.stage_ambush();
            self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
            self.audit_ambush(voter);
            self.expect_rest(RECOVERY_TIME_MAX);
        }
    }

    fn harassment(&mut self) {
        if !self.may_stall() && self.dice.chance(HARASSMENTS) {
            self.announce("harassment");
            self.truth.healthy_since = None;
            self.stage_harassment();
            self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
            self.expect_release(RELEASE_TIME_MAX);
        }
    }

    /// Owners arrive at one host faster than it serves them. Some are impatient, and some die.
    fn rush(&mut self) {
        self.announce("rush");
        let hosts = Vec::from_iter(self.hosts());
        let (machine, stock) =
            (self.current[self.dice.pick(&hosts) as usize], self.mix.workload.services[0]);
        let turn = self.mix.speeds.turn;
        self.mix.speeds.turn = self.dice.span(ms(4), ms(10));
        self.truth.healthy_since = None;
        let first = self.processes.len();
        for _ in 0..CROWD {
            let host = self.dice.pick(&hosts);
            let mut script = self.jobs.errand([Job::plain(host, stock, 0, self.dice.chance(500))]);
            script.timeout = self.dice.pick(&[ms(400), script.timeout]);
            self.add_process(machine, Role::Messenger(Errand { script, questions: Vec::new() }));
            let gap = self.dice.span(ms(1), ms(60));
            self.run_until(self.now() + gap);
        }
        for process in (first..self.processes.len()).step_by(5) {
            self.kill_process(process, self.now());
        }
        self.run_until(self.now() + ms(200));
        self.mix.speeds.turn = turn;
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
    }

    /// One host fails and returns, again and again. All others are healthy, and so are their groups.
    fn outcast(&mut self) {
        self.announce("outcast");
        let host = self.dice.below(self.mix.workload.hosts_called);
        self.truth.outcast = Some(host);
        self.mix.workload.rest = self.dice.span(ms(30), ms(200));
        self.work_until = Time(u64::MAX);
        for near in [self.mix.hosts() - 1, self.mix.hosts() - 2, 0, 1] {
            let machine = self.current[((host + near) % self.mix.hosts()) as usize];
            self.add_process(machine, Role::Owner);
        }
        for _ in 0..OUTCAST_SPELLS {
            let [calm, spell] = [ms(200), ms(1000)].map(|most| self.dice.span(most / 5, most));
            self.run_until(self.now() + calm);
            self.strike_for(self.current[host as usize], spell);
            self.run_until(self.now() + spell + ms(200));
        }
        self.work_until = self.now();
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        (self.truth.outcast, self.truth.healthy_since) = (None, Some(self.now()));
    }

    fn revival(&mut self) {
        if self.mix.config.disks_are_never_restored || self.members(0).len() != 4 {
            return;
        }
        self.announce("revival");
        self.truth.healthy_since = None;
        self.stage_revival();
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
    }

    fn restore(&mut self) {
        self.announce("restore");
        self.truth.healthy_since = None;
        self.stage_restore();
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        self.truth.healthy_since = Some(self.now());
    }

    fn blackout(&mut self) {
        self.announce("blackout");
        self.truth.healthy_since = None;
        self.stage_blackout(RECOVERY_TIME_MAX);
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        self.truth.healthy_since = Some(self.now());
    }

    /// One replica of four is away while its ward works, and may lose its disk. It returns just as
    /// another fails, and the records that it lacks take longer to copy than a decision may.
    fn straggler(&mut self) {
        let ward = self.dice.below(self.mix.workload.hosts_called);
        let [_, _, _, guardian] = self.members(ward)[..] else { return };
        self.announce("straggler");
        self.truth.healthy_since = None;
        self.mix.workload.rest = self.dice.span(ms(2), ms(20));
        self.work_until = Time(u64::MAX);
        let [ward, guardian] = [ward, guardian].map(|host| self.current[host as usize]);
        (0..3).for_each(|_| self.add_process(ward, Role::Owner));

        let (straggler, victim) =
            if self.dice.chance(750) { (guardian, ward) } else { (ward, guardian) };
        let returns_at = self.now() + self.dice.span(ms(50), ms(400));
        if straggler == guardian {
            self.crash(straggler, returns_at);
        }
        self.run_until(returns_at);
        let end = self.now() + SIEGE;
        (self.work_until, self.nemesis.struck_at) = (self.now(), self.now());
        self.network.fetch_delay = SIEGE;
        self.crash(victim, end);
        if straggler == ward || self.dice.chance(500) {
            self.wipe(straggler);
        }
        self.judge_until(end);

        (self.network.fetch_delay, self.nemesis.struck_at) = (Duration::ZERO, self.now());
        self.expect_rest(RECOVERY_TIME_MAX + LONG_DEADLINE);
        self.run_until(self.now() + GRUDGE);
        self.truth.healthy_since = Some(self.now());
    }

    /// Reads all that the next host stores, and writes here and there.
    fn audit_errand(&mut self, host: HostId) -> Errand {
        let (hosts, workload) = (self.mix.hosts(), &self.mix.workload);
        let next = self.hosts().find(|&next| next > host).or(self.hosts().next()).unwrap_or(host);
        let cells = workload.services.iter().filter(|service| service.has_store());
        let roaming = (workload.roaming_from.unwrap_or(host), Service::Roaming);
        let cells =
            cells.map(|&it| (next, it)).chain((host < workload.roaming_hosts).then_some(roaming));
        let reads = cells.flat_map(|(host, service)| {
            (0..workload.keys).map(move |key| Job::plain(host, service, key, false))
        });
        let stock = workload.services[0];
        let writes = [Job::plain(host, stock, AUDIT_KEY, true)];
        let asked = self.truth.begun().iter().skip(host as usize).step_by(hosts as usize);
        let questions = asked.copied().collect();
        Errand { script: self.jobs.errand(reads.chain(writes)), questions }
    }

    fn announce(&mut self, season: &str) {
        if let Some(tracer) = &mut self.tracer {
            tracer(format_args!("======== {season} ========"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Judge;

    #[test]
    fn an_untuned_seed_has_the_default_settings_and_six_replicas() {
        for seed in (0..400).flat_map(|it| [it, it | TWIN | FAILOVER]) {
            let config = draw_mix(seed | UNTUNED, None).0.config;
            assert_eq!(config.placement.guardians(0).len(), 5);
            let default = amalgam_core::Config::new(0, config.placement.clone());
            assert_eq!(format!("{config:?}"), format!("{default:?}"));
        }
    }

    /// An output that comes a turn later, or a timer that is set a turn later, changes all the rest of a run.
    #[test]
    fn a_turn_that_skips_idle_parts_does_all_that_a_whole_turn_does() {
        let kinds = [0, DEFAULTS, FAILOVER, REVERT, REVERT | AMNESIA, UNTUNED | LAST_CALLS];
        compare_quick_and_whole_turns(&kinds, 36);
    }

    #[test]
    fn skipping_idle_parts_changes_nothing_with_plans_or_without_proofs() {
        let kinds = [NEVER_ROLLED_BACK, PLANS, NEVER_ROLLED_BACK | PLANS | FAILOVER];
        compare_quick_and_whole_turns(&kinds, 9);
    }

    fn compare_quick_and_whole_turns(kinds: &[u64], seeds: u64) {
        for seed in (0..seeds).zip(kinds.iter().cycle()).map(|(seed, kind)| seed | kind) {
            let [quick, whole] = [true, false].map(|skips_idle_parts| {
                let draw = || {
                    let (mut mix, dice) = draw_mix(seed, None);
                    mix.config.skips_idle_parts = skips_idle_parts;
                    (mix, dice)
                };
                let (lines, trace) = std::sync::mpsc::channel();
                let tracer: Tracer = Box::new(move |line| _ = lines.send(line.to_string()));
                let report = run_drawn(STEPS_MAX, seed, draw, Some(tracer));
                // The first line shows the settings.
                (Vec::from_iter(trace.try_iter().skip(1)), report)
            });
            let difference = quick.0.iter().zip(&whole.0).find(|(quick, whole)| quick != whole);
            assert_eq!(difference, None, "seed {seed}: some `is_idle` overlooks work");
            assert_eq!(quick.1, whole.1, "seed {seed}");
        }
    }

    #[test]
    fn a_run_that_is_out_of_steps_fails_and_returns_in_any_season() {
        for seed in 0..10 {
            let needed = run(seed, None, None).counters["sim_steps"];
            for steps_max in (1..5).map(|fifths| needed * fifths / 5) {
                let violation = run_within(steps_max, seed, None, None).violation;
                assert_eq!(violation.map(|it| it.judge), Some(Judge::Ends), "seed {seed}");
            }
        }
    }
}
