//! Brings a running fleet into copysets, of the size that it has or of six.
//!
//! All progress is in the groups' own rosters. A run that was interrupted plans again from those.

use std::collections::BTreeSet;

use amalgam_core::{
    Site,
    copysets::{self, GROWS_FROM, GROWS_TO, Step},
};
use amalgam_wire::{
    HostId,
    fleet::{MoveGuardian, State},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, GroupView};

/// So many logs change at once. They complete one copyset after another, so a later plan keeps most of
/// what an interrupted one has done.
const LOGS_AT_ONCE: usize = 24;

/// The guardians that each host should have, in the order of their copysets.
struct Plan {
    sites: Vec<Site>,
    guardians: Vec<(HostId, Vec<HostId>)>,
}

impl Plan {
    /// The groups that have yet to change, each with its steps.
    fn remaining<'a>(&self, groups: &'a [GroupView]) -> Vec<(&'a GroupView, Vec<Step>)> {
        let steps = |(ward, planned): &(HostId, Vec<HostId>)| {
            let group = groups.iter().find(|group| group.ward == *ward)?;
            let steps = copysets::steps(&self.sites, &group.members[1..], planned);
            (!steps.is_empty()).then_some((group, steps))
        };
        self.guardians.iter().filter_map(steps).collect()
    }

    fn steps_left(&self, groups: &[GroupView]) -> usize {
        self.remaining(groups).iter().map(|(_, steps)| steps.len()).sum()
    }
}

impl Fleet {
    /// Moves guardians until the hosts are in copysets. Returns how many replicas it made.
    pub fn regroup(&mut self) -> Result<usize> {
        self.form_copysets(self.replicas_wanted())
    }

    /// The same, and gives every log six replicas.
    pub fn grow(&mut self) -> Result<usize> {
        let replicas = self.replicas_wanted();
        ensure!(
            (GROWS_FROM..=GROWS_TO).contains(&replicas),
            "only logs with four or five replicas can grow while they run, and these have \
             {replicas}. `amalgam rescue --replicas` changes a fleet that is stopped"
        );
        self.form_copysets(GROWS_TO)
    }

    /// As many as the fleet began with, or six once any log has begun to grow.
    pub(super) fn replicas_wanted(&self) -> usize {
        let at_first = self.cluster.hosts[0].guardians.len() + 1;
        let has_grown = self.rosters.values().any(|roster| roster.members.len() > at_first);
        if has_grown { GROWS_TO } else { at_first }
    }

    /// Whether [`Self::grow`] was begun, and has not been finished.
    pub fn is_growing(&self) -> bool {
        self.replicas_wanted() == GROWS_TO && self.can_grow()
    }

    /// How many replicas [`Self::regroup`] would make.
    pub(super) fn misplaced(&self) -> usize {
        self.plan(self.replicas_wanted()).map_or(0, |plan| plan.steps_left(&self.groups()))
    }

    /// Whether [`Self::grow`] has work, and the failure domains for it.
    pub(super) fn can_grow(&self) -> bool {
        let is_small = |it: &GroupView| (GROWS_FROM..GROWS_TO).contains(&it.members.len());
        self.groups().iter().any(|it| is_small(it) && it.members[0] == it.ward)
            && self.plan(GROWS_TO).is_some()
    }

    fn form_copysets(&mut self, replicas: usize) -> Result<usize> {
        self.await_whole_groups()?;
        let plan = self.plan(replicas).with_context(|| {
            format!(
                "too few hosts may guard others: {replicas} replicas take as many failure domains \
                 with an active host that is not at the edge"
            )
        })?;
        let total = plan.steps_left(&self.groups());
        let unfit = |fleet: &Self| {
            let mut planned = plan.guardians.iter().flat_map(|(_, guardians)| guardians);
            planned.find(|&&host| fleet.cluster.hosts[host as usize].state != State::Active)
        };
        self.wait(|fleet| {
            let groups = fleet.groups();
            let left = plan.steps_left(&groups);
            (left > 0 && unfit(fleet).is_none()).then(|| {
                let held_up = fleet.order_next_steps(&plan, &groups);
                format!("{} of {total} replicas are copied{held_up}", total.saturating_sub(left))
            })
        })?;
        if let Some(host) = unfit(self) {
            bail!("host {host} has been drained or removed meanwhile; run this command again");
        }
        self.await_whole_groups().map(|()| total)
    }

    /// Returns words on the hosts that hold the work up, if any do.
    fn order_next_steps(&self, plan: &Plan, groups: &[GroupView]) -> String {
        let (mut orders, mut busy, mut silent) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (group, steps) in plan.remaining(groups).into_iter().take(LOGS_AT_ONCE) {
            let Step { leaver: from, newcomer: to } = steps[0];
            let needed = group.members.iter().copied().chain([to]);
            silent.extend(needed.filter(|&host| self.reply(host).is_none()));
            // A host copies one log at a time, and a group changes only while it has a replica to spare.
            if let Some(leader) = group.leader
                && group.sound == group.members
                && busy.insert(to)
            {
                orders.push((leader, Some(MoveGuardian { group: group.ward, from, to }.into())));
            }
        }
        // A leader forgets a move that fails, and refuses a second while one goes on.
        self.tell(orders);
        match &Vec::from_iter(silent)[..] {
            [] => String::new(),
            hosts => format!(", and hosts {} do not answer", super::list(hosts)),
        }
    }

    /// Waits for replicas that are catching up, and fails if one is missing.
    fn await_whole_groups(&mut self) -> Result<()> {
        let first_lacking =
            |fleet: &Self| fleet.groups().into_iter().find(|group| group.sound != group.members);
        self.wait(|fleet| {
            let group = first_lacking(fleet)?;
            let is_settling = group.members.iter().all(|&host| fleet.reply(host).is_some());
            is_settling
                .then(|| format!("a replica of the log of host {} is catching up", group.ward))
        })?;
        match first_lacking(self) {
            Some(GroupView { ward, .. }) => {
                bail!("the log of host {ward} lacks a replica; see `amalgam fleet show`")
            }
            None => Ok(()),
        }
    }

    fn plan(&self, replicas: usize) -> Option<Plan> {
        let mut sites = self.cluster.placement().sites().to_vec();
        for group in self.groups() {
            sites[group.ward as usize].guardians = group.members[1..].to_vec();
        }
        let mut guardians = Vec::from_iter((0..).zip(copysets::plan(&sites, replicas)?));
        guardians.sort_by_key(|(ward, guardians)| guardians.iter().chain([ward]).min().copied());
        Some(Plan { sites, guardians })
    }
}
