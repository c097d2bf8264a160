//! Which replicas owe it to pass their gates, and the operator who vouches for those that cannot.

use amalgam_core::{
    Time,
    replica::{Standing, census_panel},
};
use amalgam_wire::{HostId, fleet::Assurance};

use crate::{
    progress::gate_quorum,
    truth::Entry,
    world::{Machine, Soundness, World},
};

#[derive(Clone, Copy)]
struct Member {
    host: HostId,
    has_passed: bool,
    is_lost: bool,
    /// It was found to lack a commit, in a group that has had a bad disk.
    is_behind: bool,
    /// Its disk is bad, or its seat may be new to it.
    may_have_forgotten: bool,
    /// It vouches, although it may be at the gate.
    is_proven: bool,
    /// It has had proof since its start, and so needs only a majority.
    is_intact: bool,
    is_replacement: bool,
    /// The others refuse it, and its own group cannot yet show that it is no old copy.
    is_outranked: bool,
    /// Its ward was rolled back and wrote two branches, either of which it may have forgotten.
    is_between_branches: bool,
}

impl World {
    /// The members that cannot pass the gate with those in reach, unless they risk a commit.
    pub fn kept_at_gate(&self, ward: HostId, group: &[HostId]) -> Vec<HostId> {
        let mut members = Vec::from_iter(group.iter().map(|&host| self.member(host, ward)));
        while let Some(at) =
            members.iter().position(|it| !it.has_passed && self.may_pass(ward, it, &members))
        {
            let passed = Member { has_passed: true, is_proven: true, ..members[at] };
            members[at] = Member { is_lost: false, is_behind: false, ..passed };
        }
        members.iter().filter(|it| !it.has_passed).map(|it| it.host).collect()
    }

    /// What a replica says against itself counts only if some fault could have made it true.
    fn member(&self, host: HostId, ward: HostId) -> Member {
        let machine = self.machine_of(host);
        let replicas = machine.daemon.as_ref().map(|it| it.host.replicas());
        let mut reports = replicas.into_iter().flat_map(|it| it.reports());
        let report = reports.find(|it| it.roster.group == ward);
        let standing = report.as_ref().map_or(Standing::Rebuilding, |it| it.standing.clone());
        let has_passed = !matches!(standing, Standing::Rebuilding | Standing::AtGate);
        // A seat that is new to a host begins like a lost disk, and a new epoch has a gate of its own.
        let has_first_roster = report.as_ref().is_some_and(|it| it.roster.epoch == 0);
        let may_be_new =
            self.mix.weather.changes_fleet && (self.was_added(ward) || !has_first_roster);
        let may_be_lost = may_be_new || machine.soundness != Soundness::Sound || report.is_none();
        let is_lost = standing == Standing::Rebuilding && may_be_lost;
        let mut marks = replicas.into_iter().flat_map(|it| it.marker().current);
        // The judge knows which machines have only had their daemons killed, whatever those say.
        let is_intact = machine.is_unshaken && !is_lost && !may_be_new;
        let may_meet_rival = self.may_meet_rival(host);
        let is_outranked = may_meet_rival
            && report.as_ref().is_some_and(|it| it.has_rival)
            && replicas.is_some_and(|it| it.standing() != Standing::Open);
        // By removing a host, the operator has declared its disk lost.
        let has_bad_disk =
            |&it: &HostId| self.machine_of(it).soundness != Soundness::Sound || self.is_removed(it);
        let is_behind = report.as_ref().is_some_and(|it| it.is_behind)
            && !is_intact
            && (may_be_new || self.members(ward).iter().any(has_bad_disk));
        Member {
            host,
            is_behind,
            may_have_forgotten: may_be_lost,
            is_outranked,
            is_between_branches: report.as_ref().is_some_and(|it| it.is_between_branches)
                && self.machine_of(ward).was_set_back
                && self.truth.lineage.has_forked(ward)
                && !is_intact,
            has_passed,
            is_lost,
            is_proven: has_passed || is_intact || marks.any(|it| it.group == ward),
            is_intact,
            is_replacement: !is_intact
                && (may_meet_rival || !machine.has_settled)
                && report.is_some_and(|it| it.is_replacement),
        }
    }

    fn may_pass(&self, ward: HostId, member: &Member, group: &[Member]) -> bool {
        let others = || group.iter().filter(|it| it.host != member.host);
        let is_heard = |it: &&Member| {
            self.are_in_touch(member.host, it.host) && !member.is_outranked && !it.is_outranked
        };
        let hears_all = others().all(|it| is_heard(&it) || self.is_removed(it.host));
        let logs = || others().filter(is_heard).filter(|it| !it.is_lost);
        let (shown, vouchers) = (logs().count(), logs().filter(|it| it.is_proven).count());
        let needed = gate_quorum(group.len()).min(group.len() - 1);
        let is_vouched_for = vouchers >= if member.is_intact { group.len() / 2 } else { needed };
        let rests_on_one_disk = member.is_lost && shown == needed && vouchers < needed;
        let is_in_doubt = |it: &&Member| it.is_behind || it.is_lost || self.is_removed(it.host);
        // Only those outside its quorum can have missed a commit without a bad disk, whatever the replicas say.
        let is_explained = |it: &&Member| it.may_have_forgotten || self.is_removed(it.host);
        let in_doubt = group.iter().filter(is_in_doubt);
        let laggards = in_doubt.clone().filter(|it| !is_explained(it)).count();
        let is_majority_behind = group.iter().any(|it| it.is_behind)
            && in_doubt.count() > group.len() / 2
            && laggards + self.quorum(group.len()) <= group.len();
        if group.len() >= 6 {
            let hears_enough = hears_all || others().filter(|it| !is_heard(it)).count() == 1;
            let is_enough = is_vouched_for && !member.is_replacement;
            let is_undecided = member.is_between_branches && !self.agree_on_a_branch(ward, logs());
            return is_enough && member.is_proven
                || hears_enough
                    && !is_undecided
                    && (is_enough || shown >= needed && !rests_on_one_disk);
        }
        let knows_its_epoch = member.is_proven
            || vouchers > group.len() / 2
            || self.reaches_most(member.host, ward, group);
        let must_hear_all = !member.is_proven && self.doubts_vouchers(member.host, group.len());
        let is_undecided = member.is_between_branches && !self.agree_on_a_branch(ward, logs());
        knows_its_epoch
            && (!must_hear_all || hears_all && !is_undecided)
            && (is_vouched_for && !member.is_replacement
                || hears_all && shown >= needed && !rests_on_one_disk && !is_majority_behind)
    }

    /// Whether a host must reckon with a rolled-back machine among the two that would vouch for it.
    pub fn doubts_vouchers(&self, host: HostId, replicas: usize) -> bool {
        replicas == 4 && !self.machine_of(host).map.machines_are_never_rolled_back()
    }

    /// Whether so many of these guardians' logs lie on one branch that any other branch is left without a quorum.
    fn agree_on_a_branch<'a>(&self, ward: HostId, logs: impl Iterator<Item = &'a Member>) -> bool {
        let end_of = |it: &Member| {
            let state = self.machine_of(it.host).daemon.as_ref()?.host.replicas().state(ward)?;
            Some(Entry::new(ward, state.roster.epoch, state.last, state.checksum))
        };
        let ends = Vec::from_iter(logs.filter(|it| it.host != ward).filter_map(end_of));
        let lineage = &self.truth.lineage;
        let holders = |end| ends.iter().filter(|&&it| lineage.leads_to(it, end)).count();
        ends.iter().any(|&end| holders(end) >= gate_quorum(self.members(ward).len()))
    }

    /// Whether enough of the fleet is in reach to tell a host that its group has other members by now.
    fn reaches_most(&self, host: HostId, ward: HostId, group: &[Member]) -> bool {
        let is_near = |&other: &HostId| self.are_in_touch(host, other);
        let panel = census_panel(&self.machine_of(host).map, ward);
        let panel = || self.hosts().filter(|it| panel.contains(it));
        let strangers = || panel().filter(|&other| group.iter().all(|it| it.host != other));
        let all = panel().count();
        group.len() == 1
            || panel().filter(is_near).count() >= all.min(all.div_ceil(2) + 1)
                && (strangers().count() < 2 || strangers().any(|it| is_near(&it)))
    }

    /// The operator answers the alert of a replica that waits for nobody else, unless all could pass.
    pub fn vouch_if_asked(&mut self) {
        let daemons = self.current.iter().filter_map(|&id| self.machines[id].daemon.as_ref());
        let must_wait = |ward| !self.kept_at_gate(ward, &self.members(ward)).is_empty();
        if daemons.into_iter().any(|it| it.host.replicas().awaits_operator())
            && (0..self.mix.hosts()).any(must_wait)
        {
            self.count("sim_words_asked_for", 1);
            let stalls = (0..self.mix.hosts()).filter(|&it| self.is_stalled_by_a_fork(it)).count();
            if stalls > 0 {
                self.count("sim_stalls_between_branches", stalls as u64);
            }
            self.vouch();
            (0..self.mix.hosts()).for_each(|ward| self.refound_if_asked(ward));
        }
    }

    /// It breaks a promise, but is a known issue: journal/bugs/reboot-between-two-branches.md.
    fn is_stalled_by_a_fork(&self, ward: HostId) -> bool {
        let kept = self.kept_at_gate(ward, &self.members(ward));
        kept.into_iter().any(|host| self.member(host, ward).is_between_branches)
    }

    /// No word is true of a restored survivor. So if it leaves two newcomers with one sound copy, and they
    /// ask for the operator, only the last resort is left. It must lose nothing.
    fn refound_if_asked(&mut self, ward: HostId) {
        let members = self.members(ward);
        let group = Vec::from_iter(members.iter().map(|&host| self.member(host, ward)));
        let is_restored = |it: &Member| self.machine_of(it.host).is_restored;
        let is_asking_newcomer = |it: &&Member| {
            let Some(daemon) = &self.machine_of(it.host).daemon else { return false };
            let replicas = daemon.host.replicas();
            let survivors = replicas.state(ward).map(|it| it.roster.survivors).unwrap_or_default();
            let is_new = !survivors.is_empty() && !survivors.contains(&it.host);
            is_new && it.is_lost && replicas.awaits_operator()
        };
        let is_stuck = !self.is_any_excused()
            && group.len() == 4
            && group.iter().filter(is_asking_newcomer).count() == 2
            && group.iter().any(|it| is_restored(it) && !it.is_lost && !it.is_proven);
        let sound = group.iter().find(|it| it.is_proven && !is_restored(it));
        if let Some(sound) = sound.filter(|_| is_stuck) {
            self.count("sim_last_resorts_asked_for", 1);
            let id = self.current[sound.host as usize];
            self.command(id, |host, now| host.refound(now, ward, members).is_ok());
        }
    }

    /// The operator's word, to each machine of which it is true.
    pub fn vouch(&mut self) {
        for id in self.current.clone() {
            let Machine { host, is_restored, .. } = self.machines[id];
            let may_run = |it: &Machine| it.daemon.is_some() || it.down_until < Time(u64::MAX);
            if !self.machines[..id].iter().filter(|it| it.host == host).any(may_run) {
                let word =
                    Assurance { no_disk_was_restored: !is_restored, old_machines_are_off: true };
                self.command(id, |host, now| host.assure(now, word));
            }
        }
    }
}
