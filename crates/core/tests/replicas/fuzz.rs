//! Random work under random faults, within the fault model. [`crate::ward`] checks safety all the
//! time; at the end the faults stop, and every group must finish its work, agree and fall silent.
//!
//! Each seed runs with the gate's timeout. Its twin has the defaults, and half of its crashes spare the machine.
//!
//! `AMALGAM_SEEDS=100..5000` chooses other seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    panic,
    time::Duration,
};

use amalgam_core::{
    Outbox, Output, Placement, Time,
    log::{MemoryStorage, Storage},
    replica::{Replicas, Standing},
};
use amalgam_wire::HostId;
use rand::{Rng, seq::IteratorRandom};

use crate::world::{NO_DISK_WAS_RESTORED, Process, Run, SEGMENT_BYTES, Weather, World, ms};

const STEPS: u32 = 3000;

/// The bit that makes a seed a twin.
const TWIN: u64 = 1 << 40;

const RARE_PATHS: [&str; 14] = [
    "appends_shed",
    "batches_proposed_again",
    "cleanings",
    "fetches_in_vain",
    "gate_copies",
    "log_holes",
    "pulls",
    "pulls_abandoned",
    "rebuilds",
    "records_moved",
    "readbacks",
    "snapshots_installed",
    "stale_incarnations_refused",
    "takeovers",
];

/// What happens to disks.
#[derive(Clone, Copy, PartialEq)]
enum Spoiling {
    OneAtATime,
    TwoWipedAtOnce,
    /// That may be more than a group can mend, but never a reason to lose anything in silence.
    AllDamagedAtOnce,
}

struct Fuzzer {
    world: World,
    spoiling: Spoiling,
    backups: BTreeMap<HostId, MemoryStorage>,
    /// The hosts whose disks are bad, or of which an old copy runs.
    victims: BTreeSet<HostId>,
    restarts: Vec<(Time, HostId)>,
    flips_bits: bool,
    /// It writes nothing for now, so others' writes push its frames out of the log.
    idler: HostId,
}

impl Fuzzer {
    fn run(seed: u64, spoiling: Spoiling) -> World {
        Self::run_with(seed, spoiling, Duration::ZERO)
    }

    fn run_with(seed: u64, spoiling: Spoiling, fetch_delay: Duration) -> World {
        let shapes = [(4, 4), (5, 4), (4, 4), (3, 3), (4, 4), (2, 2), (4, 3), (1, 1)];
        let (hosts, replicas) = match spoiling {
            Spoiling::OneAtATime => shapes[seed as usize % shapes.len()],
            Spoiling::TwoWipedAtOnce | Spoiling::AllDamagedAtOnce => (4, 4),
        };
        Self::run_in(world_of(seed, hosts, replicas), seed, spoiling, fetch_delay)
    }

    fn run_in(world: World, seed: u64, spoiling: Spoiling, fetch_delay: Duration) -> World {
        let hosts = world.placement.hosts();
        let mut fuzzer = Self {
            world,
            spoiling,
            backups: BTreeMap::new(),
            victims: BTreeSet::new(),
            restarts: Vec::new(),
            flips_bits: seed % 5 < 2 || spoiling == Spoiling::AllDamagedAtOnce,
            idler: hosts,
        };
        (fuzzer.world.fetch_delay, fuzzer.world.readback_delay) = (fetch_delay, fetch_delay / 8);
        fuzzer.world.restart_segments = Some(1);
        let fault_rate = [0.003, 0.02, 0.1][seed as usize % 3];
        for _ in 0..STEPS {
            fuzzer.work();
            if fuzzer.world.rng.random_bool(fault_rate) {
                fuzzer.fault();
            }
            let gap = ms(fuzzer.world.rng.random_range(0..6));
            fuzzer.world.pass(gap);
            fuzzer.restart_due();
            if !fuzzer.flips_bits && fuzzer.world.rng.random_bool(0.02) {
                fuzzer.rehearse_restart();
            }
        }
        fuzzer.heal();
        fuzzer.world
    }

    fn work(&mut self) {
        let world = &mut self.world;
        let now = world.now;
        let awake = world.processes.iter().filter(|(_, process)| process.paused_until <= now);
        let Some((&run, _)) = awake.choose(&mut world.rng) else { return };
        let (choice, len) = (world.rng.random_range(0..100), world.rng.random_range(1..32usize));
        let group = world.rng.random_range(0..world.placement.hosts());
        if world.rng.random_bool(0.005) {
            self.idler = world.rng.random_range(0..=world.placement.hosts());
        }
        world.turn(run, |Process { host, replicas, ward, out, .. }, truth| match choice {
            0..8 => replicas.doubt(now, group, out),
            _ if ward.term.is_none() || *host == self.idler => {}
            8..10 => ward.audit(replicas),
            10..20 => ward.confirm(replicas, truth),
            20 => ward.write(replicas, truth, 2, len),
            21 => (0..30).for_each(|_| ward.write(replicas, truth, 0, len * len)),
            22..35 => ward.write(replicas, truth, 0, len * len),
            _ => {
                ward.write(replicas, truth, choice % 2, len * 8);
                ward.decide(replicas, truth);
                ward.force(replicas);
            }
        });
    }

    fn fault(&mut self) {
        let world = &mut self.world;
        let hosts = world.placement.hosts();
        let (host, other) = (world.rng.random_range(0..hosts), world.rng.random_range(0..hosts));
        let (run, weather, rng) = (world.runs[host as usize], &mut world.weather, &mut world.rng);
        let duration = ms(1 << rng.random_range(0..11));
        match rng.random_range(0..20) {
            0..3 => *weather = Weather::default(),
            3 => (weather.loss, weather.echoes) = (rng.random_range(0.0..0.3), 0.05),
            4 => weather.jitter_us = 1 << rng.random_range(8..17),
            5 => weather.cuts.extend([(host, other)]),
            6 => weather.cuts.extend([(host, other), (other, host)]),
            7 => weather.cuts.extend((0..hosts).flat_map(|any| [(host, any), (any, host)])),
            8 => weather.slow_disks.extend([(host, duration)]),
            9 => world.pause(run, duration),
            10..13 => self.crash(host),
            13 if rng.random_bool(0.3) => (0..hosts).for_each(|host| self.crash(host)),
            13..16 => {
                let process = world.processes.get(&run);
                self.backups.extend(process.map(|process| (host, process.storage.clone())));
            }
            _ if self.spoiling == Spoiling::AllDamagedAtOnce => self.damage_all(),
            _ if hosts > 1 => self.spoil(host, run),
            _ => {}
        }
    }

    fn crash(&mut self, host: HostId) {
        let world = &mut self.world;
        if !world.disks_are_never_restored && world.rng.random() {
            world.kill_daemon(world.runs[host as usize]);
        }
        world.kill(world.runs[host as usize]);
        self.restarts.push((world.now + ms(1 << world.rng.random_range(0..11)), host));
    }

    /// Gives a host a bad disk, perhaps while its old run lives on, unless another has one.
    fn spoil(&mut self, host: HostId, run: Run) {
        self.kill_old_copies();
        let world = &mut self.world;
        let is_healed = |victim: HostId| {
            let process = world.processes.get(&world.runs[victim as usize]);
            process.is_some_and(|process| process.replicas.is_caught_up())
        };
        self.victims.retain(|&victim| victim != host && !is_healed(victim));
        let is_wipe = self.spoiling == Spoiling::TwoWipedAtOnce;
        if self.victims.len() > usize::from(is_wipe) {
            return;
        }
        self.victims.insert(host);
        if is_wipe {
            world.kill(run);
            return world.start_from(host, MemoryStorage::new());
        }
        let mut storage = self.backups.get(&host).cloned().unwrap_or_default();
        storage.power_loss(world.rng.random());
        match world.rng.random_range(0..4) {
            0 => storage = MemoryStorage::new(),
            1 if self.flips_bits => {
                storage.flip_random_bit(world.rng.random());
                world.has_flipped_bits = true;
            }
            _ => {}
        }
        let is_past_gate =
            world.processes.get(&run).is_some_and(|old| old.replicas.has_passed_gates());
        if is_past_gate && world.rng.random_bool(0.4) {
            let duration = ms(1 << world.rng.random_range(0..11));
            world.pause(run, duration);
        } else {
            world.kill(run);
        }
        world.start_from(host, storage);
    }

    /// Damage that passes for a torn tail would make an old disk, so each gets one flaw that shows.
    fn damage_all(&mut self) {
        if !self.world.processes.values().all(|it| it.replicas.is_caught_up()) {
            return;
        }
        for host in 0..4 {
            self.crash(host);
            let world = &mut self.world;
            let (config, mut disk) = (world.config(host), world.shelf[&host].clone());
            let is_sound =
                |disk: &MemoryStorage| Replicas::examine(&config, &mut disk.clone()).is_ok();
            let (file, len) = disk.list().unwrap().into_iter().choose(&mut world.rng).unwrap();
            let offset = world.rng.random_range(0..=len);
            match world.rng.random_range(0..5) {
                0 => disk.remove(file).unwrap(),
                1 => disk.truncate(file, offset),
                _ => disk.flip_random_bit(world.rng.random()),
            }
            if is_sound(&world.shelf[&host]) && !is_sound(&disk) {
                world.shelf.insert(host, disk);
                world.has_flipped_bits = true;
            }
        }
    }

    /// The guardians would make up for a sound disk that recovery took for damaged, and hide it.
    fn rehearse_restart(&mut self) {
        let world = &mut self.world;
        let sound = world.processes.values().filter(|process| process.replicas.is_caught_up());
        let Some(process) = sound.choose(&mut world.rng) else { return };
        let mut storage = process.storage.clone();
        storage.power_loss(world.rng.random());
        let replicas = Replicas::recover(&world.config(process.host), &mut storage, world.now, 0);
        let mut replicas = replicas.unwrap();
        assert_eq!(replicas.standing(), Standing::AtGate);
        work_alone(&mut replicas, &mut storage, world.now);
        assert!(replicas.reports().iter().all(|report| !report.lacks_records));
    }

    fn kill_old_copies(&mut self) {
        let runs: Vec<_> = self.world.processes.keys().copied().collect();
        for run in runs {
            if !self.world.runs.contains(&run) {
                self.world.kill(run);
            }
        }
    }

    fn restart_due(&mut self) {
        let now = self.world.now;
        for (_, host) in self.restarts.extract_if(.., |&mut (at, _)| at <= now) {
            self.world.start(host);
        }
    }

    fn heal(&mut self) {
        self.kill_old_copies();
        let world = &mut self.world;
        let hosts = 0..world.placement.hosts();
        (world.weather, world.fetch_delay, world.readback_delay) = Default::default();
        hosts.clone().for_each(|host| world.start(host));
        world.pass(ms(2000));
        if world.processes.values().any(|it| it.replicas.awaits_operator()) {
            world.assure(
                hosts.clone().filter(|it| !self.victims.contains(it)),
                NO_DISK_WAS_RESTORED,
            );
        }
        world.pass(ms(3000));
        let is_mended = world.processes.values().all(|it| it.replicas.is_caught_up());
        if self.spoiling == Spoiling::AllDamagedAtOnce && !is_mended {
            return;
        }
        for host in hosts.clone() {
            let Process { replicas, ward, .. } = world.process(host);
            assert_eq!(replicas.standing(), Standing::Open, "host {host}");
            assert!(
                replicas.is_caught_up(),
                "host {host}: {:?}",
                (0..6).find_map(|it| replicas.stall(it))
            );
            assert!(!ward.is_waiting() && replicas.backlog_bytes() == 0, "host {host}");
            world.turn(world.runs[host as usize], |process, _| {
                process.ward.audit(&mut process.replicas);
            });
        }
        world.pass(ms(1000));
        for host in hosts {
            let Process { replicas, ward, storage, .. } = world.process(host);
            assert_eq!((replicas.wake_at(), ward.is_waiting()), (None, false), "host {host}");
            assert!(storage.used_bytes() < 50 * u64::from(SEGMENT_BYTES), "host {host}");
            for &guardian in world.placement.guardians(host) {
                assert_eq!(world.process(guardian).replicas.ledger(host), replicas.ledger(host));
            }
        }
    }
}

/// Does all that is due at this moment, such as the readback of the log, and loses every message.
fn work_alone(replicas: &mut Replicas, storage: &mut MemoryStorage, now: Time) {
    let out = &mut Outbox::default();
    let mut has_used_disk = true;
    while std::mem::take(&mut has_used_disk) || replicas.wake_at().is_some_and(|at| at <= now) {
        replicas.flush(now, out);
        while let Some(output) = out.poll() {
            assert!(!matches!(output, Output::Stop(_)), "{output:?}");
            if let Output::Disk(request) = output {
                replicas.handle_disk(now, request.execute(storage), out);
                has_used_disk = true;
            }
        }
    }
}

fn world_of(seed: u64, hosts: u32, replicas: u32) -> World {
    World::with_setting(seed, Placement::ring(hosts, replicas), seed & TWIN == 0)
}

fn seeds() -> impl Iterator<Item = u64> {
    let seeds = std::env::var("AMALGAM_SEEDS").unwrap_or("0..120".into());
    let (first, end) = seeds.split_once("..").expect("a range, such as 100..5000");
    let seeds: Range<u64> = first.parse().unwrap()..end.parse().unwrap();
    seeds.clone().chain(seeds.map(|seed| seed | TWIN))
}

#[test]
fn nothing_forced_is_lost_and_every_group_recovers() {
    let mut counts = BTreeMap::from(RARE_PATHS.map(|path| (path, 0)));
    let mut failed = Vec::new();
    for seed in seeds() {
        match panic::catch_unwind(|| Fuzzer::run(seed, Spoiling::OneAtATime)) {
            Ok(world) => counts.iter_mut().for_each(|(path, count)| *count += world.count(path)),
            Err(_) => failed.push(seed),
        }
    }
    println!("{counts:?}");
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(counts.values().all(|&count| count > 0), "a rare path was not reached");
}

#[test]
fn four_replicas_survive_two_wiped_disks() {
    let fails =
        |&seed: &u64| panic::catch_unwind(|| Fuzzer::run(seed, Spoiling::TwoWipedAtOnce)).is_err();
    assert_eq!(seeds().step_by(4).filter(fails).collect::<Vec<_>>(), []);
}

#[test]
fn nothing_forced_is_lost_in_silence_when_every_disk_is_damaged() {
    let (mut mended, mut failed) = (0, Vec::new());
    for seed in seeds().step_by(2) {
        match panic::catch_unwind(|| Fuzzer::run(seed, Spoiling::AllDamagedAtOnce)) {
            Ok(world) => mended += world.count("replicas_mended"),
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(mended > 0);
}

/// Replicas then have gaps for most of the run, and vote and acknowledge all the same.
#[test]
fn nothing_is_lost_when_records_are_fetched_slowly() {
    let fails = |&seed: &u64| {
        let spoiling = [Spoiling::OneAtATime, Spoiling::TwoWipedAtOnce][seed as usize / 8 % 2];
        let fetch_delay = ms([20, 100, 400, 2000][seed as usize / 16 % 4]);
        panic::catch_unwind(|| Fuzzer::run_with(seed, spoiling, fetch_delay)).is_err()
    };
    assert_eq!(seeds().filter(fails).collect::<Vec<_>>(), []);
}

#[test]
fn what_was_proved_is_in_the_log_unless_the_host_is_told_to_fence() {
    let run = |seed: u64| {
        let replicas = [4, 1, 2, 3, 4, 5, 6][seed as usize % 7];
        let spoiling = match replicas >= 4 && seed.is_multiple_of(4) {
            true => Spoiling::TwoWipedAtOnce,
            false => Spoiling::OneAtATime,
        };
        let mut world = world_of(seed, replicas, replicas);
        world.truth.listeners = vec![0];
        let world = Fuzzer::run_in(world, seed, spoiling, Duration::ZERO);
        world.truth.whole_memories.min(world.truth.proofs)
    };
    let (mut checked, mut failed) = (0, Vec::new());
    for seed in seeds().step_by(2) {
        match panic::catch_unwind(|| run(seed)) {
            Ok(count) => checked += count,
            Err(_) => failed.push(seed),
        }
    }
    println!("{checked} runs began without a fence");
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(checked > 0);
}

#[test]
fn what_a_quorum_has_told_a_watcher_is_committed() {
    let run = |seed: u64| {
        let replicas = [4, 6, 2, 3, 4, 5, 6][seed as usize % 7];
        let spoiling = match replicas >= 4 && seed.is_multiple_of(4) {
            true => Spoiling::TwoWipedAtOnce,
            false => Spoiling::OneAtATime,
        };
        let mut world = world_of(seed, replicas, replicas);
        world.truth.has_watcher = true;
        Fuzzer::run_in(world, seed, spoiling, Duration::ZERO).truth.commits_watched
    };
    let (mut watched, mut failed) = (0, Vec::new());
    for seed in seeds() {
        match panic::catch_unwind(|| run(seed)) {
            Ok(commits) => watched += commits,
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(watched > 0);
}

#[test]
fn a_seed_repeats_exactly() {
    let [first, second] = [1, 1].map(|seed| Fuzzer::run(seed, Spoiling::OneAtATime));
    assert_eq!(first.messages_sent, second.messages_sent);
}
