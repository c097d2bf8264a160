//! Faults of disks.

use std::collections::BTreeSet;

use amalgam_core::{Time, log::MemoryStorage};
use amalgam_wire::{HostId, replica::Marker};

use super::{Action, Kind};
use crate::{
    progress::gate_quorum,
    world::{Event, Machine, MachineId, Soundness, World, trace},
};

impl World {
    pub(super) fn fill_disk(&mut self, id: MachineId, until: Time) {
        let machine = &mut self.machines[id];
        machine.disk.set_capacity(Some(machine.disk.used_bytes()));
        machine.disk_harmed = true;
        self.health.note_full_disk(machine.host, until);
        self.agenda.at(until, Event::Fault(Action::MendDisk(id)));
    }

    pub(super) fn fail_disk(&mut self, id: MachineId, until: Time) {
        if self.dice.chance(300) {
            self.crash(id, until);
        }
        let machine = &mut self.machines[id];
        machine.disk.fail_after(Some(u64::from(self.dice.spread(1, 32) - 1)));
        machine.disk_harmed = true;
    }

    pub(super) fn mend_disk(&mut self, id: MachineId) {
        let quota_bytes = self.machines[id].quota_bytes;
        self.machines[id].disk.set_capacity(quota_bytes);
        self.machines[id].disk.fail_after(None);
    }

    /// A disk with a quota has no more room than the judge `Rest` allows it for its records.
    pub fn keep_quota(&mut self, id: MachineId) {
        let (now, machine) = (self.now(), &self.machines[id]);
        let (Some(quota_bytes), Some(daemon)) = (machine.quota_bytes, &machine.daemon) else {
            return;
        };
        let (host, is_short) = (machine.host, daemon.host.replicas().is_short_of_space());
        let room_bytes = quota_bytes.saturating_sub(machine.disk.used_bytes());
        if room_bytes < 2 * u64::from(self.mix.config.segment_bytes) {
            let quota_bytes = quota_bytes.max(self.disk_bytes_max(&daemon.host));
            self.machines[id].quota_bytes = Some(quota_bytes);
            self.machines[id].disk.set_capacity(Some(quota_bytes));
        }
        // The quota may have grown since the disk refused it a file.
        if is_short {
            self.health.note_full_disk(host, now);
            self.count("sim_quotas_reached", 1);
        }
    }

    pub(super) fn back_up_a_disk(&mut self) {
        if self.mix.weather.kinds.contains(&Kind::Rollback) {
            let machine = &self.machines[self.dice.pick(&self.current)];
            let running = machine.daemon.as_ref().map(|it| it.host.replicas().marker());
            let marker = running.or_else(|| machine.marker.clone());
            self.nemesis.backups.push((machine.host, machine.disk.clone(), marker));
        }
    }

    /// Makes a host forget what it has acknowledged, if its groups can bear that now.
    pub(super) fn spoil_disk(&mut self, kind: Kind, id: MachineId, until: Time) {
        let host = self.machines[id].host;
        // Until its group exists, an added host's disk is the only one.
        if self.is_founding(host) {
            return trace!(self, id, "FAULT withheld");
        }
        let is_paired = self.would_make_a_bearable_pair(kind, host);
        let bearable = is_paired || self.are_partners_sound(host);
        if !(bearable || self.mix.weather.reckless)
            || self.current[host as usize] != id
            || self.is_removed(host)
        {
            return trace!(self, id, "FAULT withheld");
        }
        self.nemesis.is_reckless |= !bearable;
        if !bearable {
            self.note_ruins(host);
        }
        self.count("sim_disks_spoilt_in_pairs", is_paired.into());
        let mut partners = self.unsound_partners(host).into_iter();
        let is_beside_copy = is_paired && partners.any(|it| self.has_other_copy(it));
        self.count("sim_disks_spoilt_beside_old_copies", is_beside_copy.into());
        (self.machines[id].was_wiped, self.machines[id].is_unshaken) = (false, false);
        self.note_spoilt(host);
        let (disk, old_marker) = match kind {
            Kind::FlipBit => return self.flip_bit(id, until),
            Kind::Replace => return self.replace(id, until),
            Kind::Rollback => self.backup_of(id),
            _ => (MemoryStorage::new(), None),
        };
        if self.machines[id].soundness == Soundness::Rebuilding {
            self.count("sim_disks_spoilt_while_rebuilding", 1);
        }
        let machine = &mut self.machines[id];
        let running = machine.daemon.as_ref().map(|it| it.host.replicas().marker());
        let marker = running.or(machine.marker.take());
        self.swap_disk(id, disk, until);
        // A marker that goes back with its disk hides that, which only an even group bears, and alone.
        let may_revert = old_marker.is_some()
            && !is_paired
            && self.members(host).len().is_multiple_of(2)
            && !self.mix.weather.changes_fleet;
        let machine = &mut self.machines[id];
        match self.dice.below(3) {
            0 => machine.marker = marker,
            1 if may_revert => (machine.marker, machine.was_reverted) = (old_marker, true),
            _ => {}
        }
    }

    /// This host is about to lose its disk beside others. A gate needs enough that are left.
    fn note_ruins(&mut self, host: HostId) {
        let lost = [self.unsound_partners(host), vec![host]].concat();
        let is_ruined = |&ward: &HostId| {
            let members = self.members(ward);
            let left = members.iter().filter(|&&it| !lost.contains(&it) && !self.is_removed(it));
            // Where guardians move, the members of this moment may not be those that count.
            self.mix.weather.changes_fleet || left.count() < gate_quorum(members.len())
        };
        let ruined = Vec::from_iter((0..self.mix.hosts()).filter(is_ruined));
        self.nemesis.ruined.extend(ruined);
    }

    pub fn wipe(&mut self, id: MachineId) {
        self.swap_disk(id, MemoryStorage::new(), self.now());
    }

    pub(super) fn swap_disk(&mut self, id: MachineId, disk: MemoryStorage, until: Time) {
        self.cut_power(id, until);
        self.age_map(id);
        self.machines[id].was_wiped = disk.used_bytes() == 0;
        self.machines[id].disk = disk;
        self.machines[id].soundness = Soundness::Spoilt;
        self.mend_disk(id);
    }

    /// A group of four also bears one old disk beside one empty disk. Without the gate's timeout it
    /// bears any two, and one of them may be that of a replacement whose old copy still runs.
    fn would_make_a_bearable_pair(&self, kind: Kind, host: HostId) -> bool {
        let [other] = self.unsound_partners(host)[..] else { return false };
        let is_bearable = if self.mix.config.disks_are_never_restored {
            let wanted = if self.machine_of(other).was_wiped { Kind::Rollback } else { Kind::Wipe };
            kind == wanted && !self.has_other_copy(other)
        } else {
            matches!(kind, Kind::Rollback | Kind::Wipe) && !self.nemesis.contested.contains(&other)
        };
        let has_reverted = |it: &Machine| it.host == other && it.was_reverted;
        is_bearable
            && self.members(host).len() >= 4
            && !self.mix.weather.changes_fleet
            && !self.mix.weather.reckless
            && !self.machines.iter().any(has_reverted)
            && !self.has_other_copy(host)
    }

    pub(super) fn are_partners_sound(&self, host: HostId) -> bool {
        self.unsound_partners(host).is_empty()
    }

    /// The other hosts that share a group with this one, and may lack what they have acknowledged.
    /// An old copy is a bad disk while it runs: two of them may be a majority that has seen nothing.
    fn unsound_partners(&self, host: HostId) -> Vec<HostId> {
        let placement = &self.mix.config.placement;
        // Where guardians move, anybody may have shared one.
        let anybody = self.hosts().filter(|_| self.mix.weather.changes_fleet);
        let groups = placement.wards(host).chain([host]).chain(anybody);
        let partners = groups.flat_map(|ward| [placement.guardians(ward), &[ward]].concat());
        let is_unsound = |&other: &HostId| {
            let machine = self.machine_of(other);
            let is_gone = self.is_removed(other) && machine.daemon.is_none();
            let is_bad = machine.soundness != Soundness::Sound || self.has_other_copy(other);
            other != host && !is_gone && is_bad
        };
        Vec::from_iter(BTreeSet::from_iter(partners.filter(is_unsound)))
    }

    fn has_other_copy(&self, host: HostId) -> bool {
        let earlier = &self.machines[..self.current[host as usize]];
        self.nemesis.contested.contains(&host)
            || earlier.iter().any(|old| old.host == host && old.daemon.is_some())
    }

    /// With the marker of that time, which only a snapshot of the whole machine would hold.
    fn backup_of(&mut self, id: MachineId) -> (MemoryStorage, Option<Marker>) {
        let machine = &self.machines[id];
        let backups = self.nemesis.backups.iter().filter(|(host, ..)| *host == machine.host);
        let backups: Vec<_> = backups.map(|(_, disk, marker)| (disk, marker)).collect();
        let (disk, marker) = match backups[..] {
            [] => (&machine.disk, &None),
            _ => self.dice.pick(&backups),
        };
        let mut disk = disk.clone();
        disk.power_loss(self.dice.any());
        (disk, marker.clone())
    }

    /// The daemon runs on, and may stumble on the damage before it is restarted.
    fn flip_bit(&mut self, id: MachineId, until: Time) {
        let machine = &mut self.machines[id];
        machine.disk.flip_random_bit(self.dice.any());
        machine.soundness = Soundness::Spoilt;
        self.agenda.at(Time(until.0 - 1), Event::Fault(Action::Strike(Kind::KillDaemon, id)));
    }

    fn replace(&mut self, id: MachineId, until: Time) {
        let old = &self.machines[id];
        let host = old.host;
        let roles = old.processes.iter().map(|&it| self.processes[it].role.clone()).collect();
        let is_past_gate =
            old.daemon.as_ref().is_some_and(|it| it.host.replicas().has_passed_gates());
        let restarts = self.dice.chance(200);
        // Whichever copy is last at the gate becomes the newer one.
        if restarts || !is_past_gate {
            self.nemesis.contested.insert(host);
        }
        self.note_replacement(id);
        self.add_machine(host, MemoryStorage::new(), roles);
        self.machines[self.current[host as usize]].soundness = Soundness::Spoilt;
        if restarts { self.cut_power(id, until) } else { self.pause_machine(id, until) }
    }
}
