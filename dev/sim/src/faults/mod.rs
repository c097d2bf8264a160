//! What goes wrong, and when. Every fault mends itself, at the latest when its season ends.

mod aim;
mod ambush;
mod amnesia;
mod blackout;
mod disks;
mod failover;
mod fleet;
mod harassment;
mod mirage;
mod reopening;
mod restore;
mod revert;
mod revival;
mod set_back;
mod word;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_core::{Intake, State, Time, log::MemoryStorage};
use amalgam_wire::{HostId, peer::Message, replica::Marker};

pub use self::failover::draw_service;
use self::{aim::Trap, fleet::Fleet};
use crate::{
    dice::{ms, us},
    world::{Cut, Event, MachineId, Manner, Noise, ProcessId, Soundness, World, trace},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    KillDaemon,
    /// SIGTERM. Or the host is closed, as for its removal, and the operator takes that back.
    StopDaemon,
    KillProcess,
    PauseDaemon,
    PauseProcess,
    PauseMachine,
    PowerLoss,
    FleetPowerLoss,
    /// Cuts the host off from all others, one way or both.
    Isolate,
    /// Cuts the host off from one other.
    CutLink,
    /// Splits the cluster in two, for good or flapping.
    Partition,
    LeapClock,
    SlowDisk,
    FullDisk,
    /// An operation fails, now or during recovery.
    FailDisk,
    FlipBit,
    Wipe,
    Rollback,
    /// Starts an empty machine in the place of one that later wakes up, or starts again.
    Replace,
    /// The operator drains the host, and mostly takes that back.
    Drain,
    MoveGuardian,
    AddHost,
    RemoveHost,
}

impl Kind {
    pub const ALL: [Self; 19] = [
        Self::KillDaemon,
        Self::StopDaemon,
        Self::KillProcess,
        Self::PauseDaemon,
        Self::PauseProcess,
        Self::PauseMachine,
        Self::PowerLoss,
        Self::FleetPowerLoss,
        Self::Isolate,
        Self::CutLink,
        Self::Partition,
        Self::LeapClock,
        Self::SlowDisk,
        Self::FullDisk,
        Self::FailDisk,
        Self::FlipBit,
        Self::Wipe,
        Self::Rollback,
        Self::Replace,
    ];

    pub const OF_THE_FLEET: [Self; 4] =
        [Self::Drain, Self::MoveGuardian, Self::AddHost, Self::RemoveHost];

    /// Those that plainly leave a host either in reach or out of it, for as long as they last.
    const STANDING: [Self; 6] = [
        Self::KillDaemon,
        Self::PauseDaemon,
        Self::PauseMachine,
        Self::PowerLoss,
        Self::Isolate,
        Self::CutLink,
    ];
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// Choose the storm's next fault.
    Draw,
    Strike(Kind, MachineId),
    KillProcess(ProcessId),
    StartDaemon(MachineId),
    /// The time that a daemon had to stop is over.
    EndStop(MachineId),
    MendDisk(MachineId),
    DeliverMap(MachineId),
    Resume(HostId),
    Employ(HostId),
    Scrap(MachineId),
    OperateService,
    SwitchWord,
}

/// The state of the troublemaker.
#[derive(Default)]
pub struct Nemesis {
    /// When a fault last struck.
    pub struck_at: Time,
    /// Some group has had two wiped disks at once.
    is_reckless: bool,
    /// The groups that were so left with too few disks. They owe safety alone.
    ruined: BTreeSet<HostId>,
    /// The hosts with two copies that both keep starting, each pushing the other out.
    pub contested: BTreeSet<HostId>,
    /// The end of the season.
    horizon: Time,
    /// Faults last until the horizon, and are not mended sooner.
    standing: bool,
    /// These hosts get no new map until then.
    unmapped: (BTreeSet<HostId>, Time),
    traps: Vec<Trap>,
    fleet: Fleet,
    backups: Vec<(HostId, MemoryStorage, Option<Marker>)>,
    /// The last answer to a fence that each host was sent, and by whom.
    fence_answers: BTreeMap<HostId, (MachineId, Message)>,
}

impl World {
    /// From now until `horizon`, faults come and go.
    pub fn begin_storm(&mut self, horizon: Time) {
        self.nemesis.horizon = horizon;
        self.network.noise = self.mix.weather.noise;
        self.network.fetch_delay = self.mix.weather.fetch_delay;
        if let Some(gap) = self.mix.weather.word_gap {
            self.agenda.after(gap, Event::Fault(Action::SwitchWord));
        }
        if !self.mix.weather.kinds.is_empty() {
            self.agenda.after(self.dice.about(self.mix.weather.gap), Event::Fault(Action::Draw));
        }
    }

    /// Ends the storm, and aims a few faults that stand until `horizon`.
    pub fn begin_siege(&mut self, horizon: Time) {
        (self.network.noise, self.network.fetch_delay) = (Noise::default(), Duration::ZERO);
        self.disarm();
        self.retire_old_copies();
        (self.nemesis.horizon, self.nemesis.standing) = (horizon, true);
        self.nemesis.struck_at = self.now();
        if !self.mix.weather.kinds.is_empty() {
            for _ in 0..self.dice.pick(&[0, 1, 1, 1, 2, 3]) {
                let kind = self.dice.pick(&Kind::STANDING);
                self.launch(kind, 800);
            }
        }
    }

    /// Mends the disks too.
    fn retire_old_copies(&mut self) {
        for id in 0..self.machines.len() {
            self.mend_disk(id);
            let host = self.machines[id].host;
            if self.current[host as usize] != id {
                self.cut_power(id, Time(u64::MAX));
            } else if self.nemesis.contested.contains(&host) {
                // Its rival may have been the last to pass the gate.
                self.machines[id].soundness = Soundness::Spoilt;
                self.crash(id, self.now());
            }
        }
    }

    /// One plain fault, which stands for just so long.
    pub fn strike_for(&mut self, id: MachineId, spell: Duration) {
        let kind = self.dice.pick(&Kind::STANDING);
        let kind = self.dice.pick(&[kind, Kind::Isolate]);
        self.strike_with(kind, id, spell);
    }

    fn strike_with(&mut self, kind: Kind, id: MachineId, spell: Duration) {
        self.nemesis.horizon = self.now() + spell;
        self.strike(kind, id);
    }

    /// Whether some group has lost disks beyond what it is sure to bear, so that no more faults are staged.
    pub fn may_stall(&self) -> bool {
        self.nemesis.is_reckless || self.nemesis.fleet.has_crippled()
    }

    /// Whether this host's group owes safety alone.
    pub fn is_excused(&self, ward: HostId) -> bool {
        self.nemesis.ruined.contains(&ward) || self.nemesis.fleet.is_crippled(ward)
    }

    /// Whether some group may never open again. Others may then wait for it, with their locks.
    pub fn is_any_excused(&self) -> bool {
        !self.nemesis.ruined.is_empty() || self.nemesis.fleet.has_crippled()
    }

    pub fn disarm(&mut self) {
        self.nemesis.traps.clear();
    }

    pub fn act(&mut self, action: Action) {
        match action {
            Action::Draw if self.nemesis.standing => {}
            Action::Draw => {
                self.back_up_a_disk();
                if self.dice.chance(30) {
                    self.vouch();
                }
                let kind = self.dice.pick(&self.mix.weather.kinds);
                self.launch(kind, self.mix.weather.aimed);
                let gap = self.mix.weather.gap * self.dice.below(2000) / 1000;
                self.agenda.after(gap, Event::Fault(Action::Draw));
            }
            Action::Strike(kind, machine) => self.strike(kind, machine),
            Action::KillProcess(process) => {
                let until = self.draw_end();
                self.kill_process(process, until);
            }
            Action::StartDaemon(machine) => self.start_daemon(machine),
            Action::EndStop(machine) => self.end_stop(machine),
            Action::MendDisk(machine) => self.mend_disk(machine),
            Action::DeliverMap(machine) => self.deliver_map(machine),
            Action::Resume(host) => self.set_state(host, State::Active),
            Action::OperateService => self.operate_service(),
            Action::SwitchWord => self.switch_word(),
            Action::Employ(host) => self.employ(host),
            Action::Scrap(machine) => self.cut_power(machine, Time(u64::MAX)),
        }
    }

    fn launch(&mut self, kind: Kind, aimed: u32) {
        if self.dice.chance(aimed) {
            self.set_trap(kind);
        } else {
            let machine = match self.roaming_host().filter(|_| self.dice.chance(400)) {
                Some(host) => self.current[host as usize],
                None => self.dice.pick(&self.current),
            };
            self.strike(kind, machine);
        }
    }

    fn strike(&mut self, kind: Kind, id: MachineId) {
        if self.nemesis.standing && !Kind::STANDING.contains(&kind) {
            return;
        }
        let until = self.draw_end();
        self.nemesis.struck_at = self.now();
        self.count("sim_faults", 1);
        trace!(self, id, "FAULT {kind:?} until {} ms", until.0 / 1000);
        let process = self.dice.pick(&self.machines[id].processes);
        match kind {
            Kind::KillDaemon => self.crash(id, until),
            Kind::StopDaemon => self.stop_daemon(id, until),
            Kind::KillProcess => self.kill_process(process, until),
            Kind::PauseDaemon => self.pause_daemon(id, until),
            Kind::PauseProcess => self.pause_process(process, until),
            Kind::PauseMachine => self.pause_machine(id, until),
            Kind::PowerLoss => self.cut_power(id, until),
            Kind::FleetPowerLoss => {
                for id in 0..self.machines.len() {
                    let until = self.draw_end();
                    self.cut_power(id, until);
                }
            }
            Kind::Isolate | Kind::CutLink | Kind::Partition => self.cut(kind, id, until),
            Kind::LeapClock => {
                let ahead = ms(self.dice.spread(1, 200_000_000));
                self.leap_clock(id, ahead);
            }
            Kind::SlowDisk => {
                self.note_illness(id, until);
                self.machines[id].slowness = (self.dice.span(ms(5), ms(1000)), until);
            }
            Kind::FullDisk => self.fill_disk(id, until),
            Kind::FailDisk => self.fail_disk(id, until),
            Kind::FlipBit | Kind::Wipe | Kind::Rollback | Kind::Replace => {
                self.spoil_disk(kind, id, until);
            }
            Kind::Drain | Kind::MoveGuardian | Kind::AddHost | Kind::RemoveHost => {
                self.change_fleet(kind, id, until)
            }
        }
    }

    fn draw_end(&mut self) -> Time {
        let lasts = self.dice.span(self.mix.weather.spell_min.max(ms(1)), ms(2000));
        let Nemesis { horizon, standing, .. } = self.nemesis;
        if standing { horizon } else { horizon.min(self.now() + lasts) }
    }

    pub fn crash(&mut self, id: MachineId, until: Time) {
        self.kill_daemon(id);
        let machine = &mut self.machines[id];
        machine.down_until = until.max(machine.down_until);
        self.agenda.at(until, Event::Fault(Action::StartDaemon(id)));
    }

    fn stop_daemon(&mut self, id: MachineId, until: Time) {
        self.health.note_closed(self.machines[id].host, until);
        self.command(id, |host, _| host.set_intake(Intake::Nothing));
        if let Some(daemon) = &mut self.machines[id].daemon {
            daemon.is_stopping |= self.dice.chance(700);
            self.agenda.at(until, Event::Fault(Action::EndStop(id)));
        }
    }

    fn end_stop(&mut self, id: MachineId) {
        match &mut self.machines[id].daemon {
            Some(daemon) if !daemon.is_stopping => daemon.host.set_intake(Intake::All),
            _ => self.crash(id, self.now()),
        }
    }

    /// Whether this cluster can bear such a fault now and then.
    fn survives(&self, kind: Kind) -> bool {
        let is_mild = matches!(
            kind,
            Kind::KillDaemon | Kind::StopDaemon | Kind::KillProcess | Kind::PowerLoss
        );
        is_mild || self.mix.weather.kinds.contains(&kind)
    }

    pub fn cut_power(&mut self, id: MachineId, until: Time) {
        let machine = &mut self.machines[id];
        machine.dark_until = until.max(machine.dark_until);
        self.crash(id, until);
        self.machines[id].lose_power(self.dice.any());
        for process in self.machines[id].processes.clone() {
            self.kill_process(process, until);
        }
    }

    pub fn pause_daemon(&mut self, id: MachineId, until: Time) {
        if let Some(daemon) = &mut self.machines[id].daemon {
            daemon.paused_until = until.max(daemon.paused_until);
            self.note_illness(id, until);
        }
    }

    /// Now and then it is a virtual machine whose clock stands still too, and so may another be.
    fn pause_machine(&mut self, id: MachineId, until: Time) {
        if !self.nemesis.standing && self.dice.chance(400) {
            self.stop_clock(id, until);
            if self.dice.chance(300) {
                let other = self.dice.pick(&self.current);
                self.pause_daemon(id, until);
                self.stop_clock(other, until);
                self.pause_processes(other, until);
            }
        }
        self.pause_processes(id, until);
    }

    fn pause_processes(&mut self, id: MachineId, until: Time) {
        self.pause_daemon(id, until);
        for process in self.machines[id].processes.clone() {
            self.pause_process(process, until);
        }
    }

    fn cut_between(&mut self, one: HostId, other: HostId, until: Time) {
        for (from, to) in [(one, other), (other, one)] {
            let (senders, receivers) = ([from].into(), [to].into());
            self.network.cuts.push(Cut {
                senders,
                receivers,
                until,
                flap: None,
                manner: Manner::Swallow,
            });
        }
    }

    fn cut(&mut self, kind: Kind, id: MachineId, until: Time) {
        let (hosts, dice) = (self.mix.hosts(), &mut self.dice);
        let mut near = BTreeSet::from([self.machines[id].host]);
        if kind == Kind::Partition {
            near.extend((0..hosts).filter(|_| dice.chance(400)));
        }
        let mut far: BTreeSet<_> = match kind {
            Kind::CutLink => [dice.below(hosts)].into(),
            _ => (0..hosts).collect(),
        };
        far.retain(|host| !near.contains(host));
        let flaps = kind == Kind::Partition && dice.chance(400);
        let flap: Option<Duration> = flaps.then(|| dice.span(us(500), ms(400)));
        let manner = dice.pick(&[Manner::Swallow, Manner::Swallow, Manner::Refuse, Manner::Hold]);
        let ways = dice.pick(&[[true, true], [true, true], [true, false], [false, true]]);
        for (cuts, (senders, receivers)) in ways.into_iter().zip([(&near, &far), (&far, &near)]) {
            if cuts {
                let (senders, receivers) = (senders.clone(), receivers.clone());
                let cut = Cut { senders, receivers, until, flap, manner };
                trace!(self, id, "FAULT {cut:?}");
                self.network.cuts.push(cut);
            }
        }
    }
}
