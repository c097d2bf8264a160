//! One copy of a host: a disk, a clock, and a daemon that starts and stops.

use std::time::Duration;

use amalgam_core::{
    Config, Fatal, Host, Input, Placement, SessionId, Time, log::MemoryStorage, replica::Standing,
};
use amalgam_wire::{HostId, replica::Marker};

use super::{Event, MachineId, ProcessId, RunId, World, clock::Clock, daemon::Daemon};
use crate::{
    actors::{Role, Service},
    dice::ms,
    faults::Action,
    truth::require,
    world::trace,
};

/// Where honest clocks start.
const EPOCH: Time = Time(1 << 50);

pub struct Machine {
    pub host: HostId,
    pub disk: MemoryStorage,
    /// What the last run left in its memory.
    pub marker: Option<Marker>,
    /// What its disk says of the next start.
    is_replacement: bool,
    /// Since all its replicas last passed their gates, nothing has befallen it but kills of its daemon.
    pub is_unshaken: bool,
    /// All its replicas have once been past their gates.
    pub has_settled: bool,
    /// It has started from a spoilt disk that was not empty, and has not caught up since.
    pub is_restored: bool,
    /// It has once been set back together with its marker.
    pub was_reverted: bool,
    /// The version of the cluster's map that has reached it.
    pub map: Placement,
    pub soundness: Soundness,
    /// Its disk was last spoilt by being emptied.
    pub was_wiped: bool,
    /// It has been set back to a snapshot with its memory.
    pub was_set_back: bool,
    /// Until then, the owners of other hosts lose their link to it if they ask to begin.
    pub bears_nothing_until: Time,
    /// The run of its daemon that has been reverted together with its processes.
    pub(super) reverted_run: Option<RunId>,
    /// It has started from a spoilt disk, and so may not know all of its host's incarnations.
    has_forgotten: bool,
    /// Some operation of its disk has been made to fail, or to find no room.
    pub disk_harmed: bool,
    /// What its disk may hold when no fault has filled it.
    pub quota_bytes: Option<u64>,
    /// What each fsync takes longer, and until when.
    pub slowness: (Duration, Time),
    pub clock: Clock,
    pub(super) clock_has_leapt: bool,
    pub daemon: Option<Daemon>,
    pub processes: Vec<ProcessId>,
    /// Its daemon is not started before then.
    pub down_until: Time,
    /// Without power it does not even refuse connections.
    pub dark_until: Time,
    /// Another copy of the host has opened since the runs below this one began.
    pub(super) displaced_below: RunId,
    /// The last term in which it opened.
    pub opened_in: u64,
    /// The last session that was told that its service has moved away.
    pub(super) moved_away: Option<SessionId>,
}

/// Whether a disk holds all that its host has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Soundness {
    Sound,
    /// It is wiped, old or damaged, and no daemon has started from it since.
    Spoilt,
    Rebuilding,
}

impl Machine {
    pub fn lose_power(&mut self, seed: u64) {
        self.disk.power_loss(seed);
        (self.marker, self.is_unshaken) = (None, false);
    }
}

impl World {
    pub fn found_host(&mut self, host: HostId, is_late: bool) {
        let mut disk = MemoryStorage::new();
        let prepare = if is_late { Host::join } else { Host::init };
        prepare(&Config { host, ..self.mix.config.clone() }, &mut disk)
            .expect("a new disk has no faults");
        self.current.push(self.machines.len());
        let servers = self.mix.workload.services.iter().map(|&service| Role::Server(service));
        let roaming =
            (host < self.mix.workload.roaming_hosts).then_some(Role::Server(Service::Roaming));
        self.add_machine(host, disk, servers.chain(roaming).collect());
    }

    /// Starts a machine, which from now on is the host.
    pub fn add_machine(&mut self, host: HostId, disk: MemoryStorage, roles: Vec<Role>) {
        let id = self.machines.len();
        self.current[host as usize] = id;
        self.health.note_illness(host, self.now());
        self.machines.push(Machine {
            host,
            disk,
            marker: None,
            is_replacement: true,
            is_unshaken: false,
            has_settled: false,
            is_restored: false,
            was_reverted: false,
            map: self.mix.config.placement.clone(),
            soundness: Soundness::Sound,
            was_wiped: false,
            was_set_back: false,
            bears_nothing_until: Time(0),
            reverted_run: None,
            has_forgotten: false,
            disk_harmed: false,
            quota_bytes: None,
            slowness: (Duration::ZERO, Time(0)),
            clock: Clock::new(EPOCH, 1000),
            clock_has_leapt: false,
            daemon: None,
            processes: Vec::new(),
            down_until: Time(0),
            dark_until: Time(0),
            displaced_below: 0,
            opened_in: 0,
            moved_away: None,
        });
        self.agenda.after(Duration::ZERO, Event::Fault(Action::StartDaemon(id)));
        roles.into_iter().for_each(|role| self.add_one_process(id, role));
    }

    pub fn start_daemon(&mut self, id: MachineId) {
        let (now, run) = (self.now(), self.next_id());
        let machine = &mut self.machines[id];
        let config = Config {
            host: machine.host,
            machine: id as u32 + 1,
            placement: machine.map.clone(),
            ..self.mix.config.clone()
        };
        if machine.daemon.is_some() || now < machine.down_until {
            return;
        }
        self.health.note_illness(machine.host, now);
        self.censuses.note_start(&self.mix.config.placement);
        if self.mix.weather.wild_clocks {
            let origin = Time(self.dice.any() >> self.dice.between(13, 63));
            let origin = if self.dice.chance(500) { origin } else { EPOCH };
            machine.clock = Clock::new(origin, self.dice.between(950, 1050));
            machine.clock_has_leapt = true;
            self.truth.clock_leapt_at = Some(now);
        }
        if machine.soundness == Soundness::Spoilt {
            (machine.soundness, machine.has_forgotten) = (Soundness::Rebuilding, true);
            machine.is_restored = machine.disk.used_bytes() > 0;
        }
        let host =
            Host::recover(config, &mut machine.disk, machine.clock.read(now), self.dice.any());
        let (marker, is_replacement) = (machine.marker.as_ref(), machine.is_replacement);
        match host.and_then(|mut host| host.recall(marker, is_replacement).map(|()| host)) {
            Ok(host) => {
                machine.daemon = Some(Daemon::new(host, run));
                trace!(self, id, "starts");
                self.schedule_turn(id, now);
            }
            Err(fatal) => {
                self.count("sim_stops_in_recovery", 1);
                self.stop(id, fatal);
            }
        }
    }

    /// The daemon stops of its own accord, and its supervisor starts it again.
    pub(super) fn stop(&mut self, id: MachineId, fatal: Fatal) {
        trace!(self, id, "stops: {fatal}");
        let machine = &self.machines[id];
        let is_old = self.current[machine.host as usize] != id;
        let (justified, event) = match fatal {
            Fatal::Disk(_) => (machine.disk_harmed, "sim_stops_for_disk_failure"),
            Fatal::Damaged(_) => (machine.soundness != Soundness::Sound, "sim_stops_for_damage"),
            Fatal::Replaced if self.nemesis.contested.contains(&machine.host) => {
                (true, "sim_stops_of_rival_copies")
            }
            Fatal::Replaced if is_old => (true, "sim_stops_of_old_copies"),
            Fatal::Overruled if machine.was_set_back => (true, "sim_stops_of_hosts_set_back"),
            Fatal::Overruled => (self.was_left_out(id), "sim_stops_of_wards_left_out"),
            Fatal::Replaced if machine.was_reverted => (true, "sim_stops_after_reverts"),
            // A forgotten run with a faster clock told one peer its incarnation, and died at the
            // gate. Nothing tells that from a newer copy which is at the gate now.
            Fatal::Replaced => (
                machine.has_forgotten
                    && self.machines.iter().any(|it| it.host == machine.host && it.clock_has_leapt),
                "sim_stops_for_ghosts",
            ),
            Fatal::Removed => (self.is_removed(machine.host), "sim_stops_of_removed_hosts"),
            Fatal::Unusable(_) => (false, "sim_stops_for_unusable_disk"),
        };
        require!(self.truth, justified, Conduct, "host {} stopped: {fatal}", machine.host);
        self.count(event, 1);
        if matches!(fatal, Fatal::Removed) {
            return self.act(Action::Scrap(id));
        }
        self.nemesis.struck_at = self.now();
        self.kill_daemon(id);
        self.machines[id].is_unshaken &= matches!(fatal, Fatal::Disk(_));
        if self.dice.chance(300) {
            self.machines[id].lose_power(self.dice.any());
        }
        let delay = self.dice.span(ms(5), ms(100));
        self.agenda.after(delay, Event::Fault(Action::StartDaemon(id)));
    }

    /// SIGKILL. What the daemon was doing to its disk may be done, half done or not begun.
    pub fn kill_daemon(&mut self, id: MachineId) {
        let now = self.now();
        let machine = &mut self.machines[id];
        let (host, is_dark) = (machine.host, now < machine.dark_until);
        if self.current[host as usize] != id && !self.nemesis.contested.contains(&host) {
            machine.down_until = Time(u64::MAX);
        }
        let Some(mut daemon) = machine.daemon.take() else { return };
        self.health.note_illness(host, now);
        // The real daemon stores these at the end of each turn, and no fault here falls within one.
        machine.marker = Some(daemon.host.replicas().marker());
        machine.is_replacement = daemon.host.replicas().is_replacement();
        for request in std::mem::take(&mut daemon.disk_work).into_values() {
            if self.dice.chance(700) {
                machine.disk.fail_after(Some(self.dice.below(3).into()));
                request.execute(&mut machine.disk);
                machine.disk.fail_after(None);
            }
        }
        daemon.host.outbox().counters().for_each(|(event, amount)| self.count(event, amount));
        for (session, process) in daemon.sessions {
            self.close(process, session);
        }
        for peer in daemon.peers.into_values().filter(|_| !is_dark) {
            let Machine { host: other, daemon, .. } = &self.machines[peer];
            if let Some(daemon) = daemon.as_ref().filter(|_| self.network.joins(now, host, *other))
            {
                let event = Event::Input(peer, daemon.run, Input::LinkLost(host));
                self.agenda.after(self.network.delay(&mut self.dice), event);
            }
        }
    }

    /// Whether the host has another past, or another copy, which could send it back to the gate.
    pub fn may_meet_rival(&self, host: HostId) -> bool {
        let machine = self.machine_of(host);
        self.machines.iter().filter(|it| it.host == host).count() > 1
            || machine.was_reverted
            || machine.was_set_back
            || machine.has_forgotten && machine.clock_has_leapt
    }

    /// Notes when a disk has been rebuilt, and when a copy of a host takes over from the others.
    pub(super) fn note_progress(&mut self, id: MachineId) {
        self.note_rebuilt_newcomer(id);
        self.keep_quota(id);
        let machine = &self.machines[id];
        let Some(daemon) = &machine.daemon else { return };
        let (host, run, replicas) = (machine.host, daemon.run, daemon.host.replicas());
        let term = replicas.ledger(host).map_or(0, |ledger| ledger.term());
        let has_opened = term > machine.opened_in && replicas.standing() == Standing::Open;
        let has_passed = replicas.has_passed_gates();
        // Earlier copies of its host are no excuse for the last, unless the fleet changes too.
        let is_last_copy = self.current[host as usize] == id
            && !(machine.was_set_back || machine.has_forgotten || self.mix.weather.changes_fleet);
        let is_unshaken = machine.soundness == Soundness::Sound
            && (machine.is_unshaken || has_passed)
            && (is_last_copy || !self.may_meet_rival(host));
        self.machines[id].is_unshaken = is_unshaken;
        self.machines[id].has_settled |= has_passed;
        if self.current[host as usize] == id {
            // A daemon that was only killed has its marker, and needs no more than a majority.
            let has_proof = is_unshaken && !self.mix.weather.changes_fleet;
            self.health.note_gate(host, self.now(), !has_passed && !has_proof);
        }
        if self.machines[id].soundness == Soundness::Rebuilding && self.is_up_to_date(id) {
            (self.machines[id].soundness, self.machines[id].is_restored) =
                (Soundness::Sound, false);
            self.count("sim_disks_rebuilt", 1);
        }
        if has_opened {
            self.machines[id].opened_in = term;
            let mut copies = self.machines.iter().filter(|copy| copy.host == host);
            if copies.all(|copy| copy.opened_in <= term) {
                let (kept, next_run) = (self.machines[id].displaced_below.min(run), self.next_id());
                let copies = self.machines.iter_mut().filter(|copy| copy.host == host);
                copies.for_each(|copy| copy.displaced_below = next_run);
                self.machines[id].displaced_below = kept;
                // The host now goes by this copy's clock, which may be far ahead of its rival's.
                if self.nemesis.contested.contains(&host) && self.truth.clock_leapt_at.is_some() {
                    self.truth.clock_leapt_at = Some(self.now());
                }
            }
        }
    }

    /// Its daemon is about to be paused until then, and will not notice.
    pub fn stop_clock(&mut self, id: MachineId, until: Time) {
        let (now, machine) = (self.now(), &mut self.machines[id]);
        let Some(daemon) = &machine.daemon else { return };
        machine.clock.stand_still(until.since(now.max(daemon.paused_until)));
        // A run that starts meanwhile finds that the clock has gone back.
        machine.clock_has_leapt = true;
        self.count("sim_clocks_stopped", 1);
    }

    pub fn leap_clock(&mut self, id: MachineId, ahead: Duration) {
        self.note_illness(id, self.now());
        self.machines[id].clock.leap(ahead);
        self.machines[id].clock_has_leapt = true;
        self.truth.clock_leapt_at = Some(self.now());
        if let Some(daemon) = &self.machines[id].daemon {
            let groups = self.hosts().filter(|&it| daemon.host.replicas().ledger(it).is_some());
            let broken = Vec::from_iter(groups.map(|group| (group, self.now())));
            self.truth.clock_broke_at.extend(broken);
        }
        self.schedule_turn(id, self.now());
    }
}
