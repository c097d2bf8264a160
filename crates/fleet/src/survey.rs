//! What the hosts' answers add up to.

use std::collections::BTreeMap;

use amalgam_core::replica::{quorum, reopening::Reopening};
use amalgam_wire::{
    HostId,
    fleet::{Replica, State},
    replica::Roster,
};
use serde::Serialize;

use super::{Difference, Fleet, line::Reply, list};
use amalgam_daemon::{
    Address,
    certificate::{self, WARNING_DAYS},
};

/// The whole cluster at one moment.
#[derive(Serialize)]
pub struct Survey {
    /// As its logs name it.
    pub cluster: String,
    /// How many decrees its map has.
    pub changes: u64,
    /// The generations of the authorities whose certificates may still be in use.
    pub authorities: Vec<u32>,
    /// In order of id.
    pub hosts: Vec<HostView>,
    /// In order of ward. That of a removed host lasts until its outcomes may be forgotten.
    pub groups: Vec<GroupView>,
    /// How many guardians `amalgam fleet regroup` would move. At 0 the hosts are in copysets.
    pub misplaced: usize,
    /// Some log has four or five replicas, and `amalgam fleet grow` could give it six.
    pub can_grow: bool,
    /// The setting of the whole fleet.
    pub machines_are_never_rolled_back: bool,
    /// The settings that are not the same on all hosts that answer.
    pub differences: Vec<Difference>,
    /// In plain words. While there is none, any one host may be stopped.
    pub problems: Vec<String>,
}

/// One host.
#[derive(Serialize)]
pub struct HostView {
    /// Its id.
    pub host: HostId,
    /// Where its peers reach it.
    pub address: Address,
    /// Shared by hosts that may fail together.
    pub failure_domain: String,
    /// It is too flaky to guard others.
    pub edge: bool,
    /// "active", "draining", "closed" or "removed".
    pub state: String,
    /// It was removed, and the outcomes of that time are kept until `amalgam fleet settle` names it.
    pub unsettled: bool,
    /// Whether it answered. If not, what only it can tell is missing below.
    pub answers: bool,
    /// What is wrong with it.
    pub trouble: Option<String>,
    /// The other hosts whose groups it has a seat in.
    pub guards: Vec<HostId>,
    /// How many it has a part in.
    pub transactions: Option<u64>,
    /// Those that take calls.
    pub services: Vec<String>,
    /// Below zero once it has expired.
    pub certificate_days_left: Option<i64>,
}

/// The replicas of one host's log.
#[derive(Clone, Serialize)]
pub struct GroupView {
    /// Whose log it is.
    pub ward: HostId,
    /// Grows with each change of members.
    pub epoch: u64,
    /// The ward comes first, or its executor if it has been removed.
    pub members: Vec<HostId>,
    /// Those that answer, and have caught up in this epoch.
    pub sound: Vec<HostId>,
    /// If one of those leads.
    pub leader: Option<HostId>,
    /// How many it takes to go on.
    #[serde(skip)]
    pub(super) quorum: usize,
}

impl GroupView {
    pub(super) fn has_majority(&self) -> bool {
        self.sound.len() >= self.quorum
    }
}

impl Fleet {
    /// From the last answers.
    pub fn survey(&self) -> Survey {
        let groups = self.groups_by(&self.rosters_to_show());
        let hosts: Vec<_> =
            (0..self.cluster.hosts.len() as HostId).map(|it| self.view(it, &groups)).collect();
        let mut problems = Vec::new();
        for HostView { host, trouble, certificate_days_left, .. } in &hosts {
            let kept = self.reply(*host).into_iter().flat_map(|it| &it.answer.groups_with_excess);
            problems.extend(kept.map(|ward| {
                format!(
                    "host {host} keeps a copy of the log of host {ward} that may hold lost commits"
                )
            }));
            if self.cluster.hosts[*host as usize].state == State::Closed {
                problems.push(format!(
                    "host {host} takes no calls, since its removal is unfinished; run `amalgam fleet \
                     remove {host}` again, or `amalgam fleet resume {host}`"
                ));
            }
            problems.extend(trouble.iter().map(|why| format!("host {host}: {why}")));
            problems.extend(certificate_days_left.filter(|&days| days < WARNING_DAYS).map(
                |days| {
                    let when = if days < 0 {
                        "has expired".into()
                    } else {
                        format!("expires in {days} days")
                    };
                    format!("host {host}: its certificate {when}; run `amalgam fleet rotate`")
                },
            ));
        }
        if self.is_old_key_good() {
            problems
                .push("an old authority's key is still good; run `amalgam fleet rotate`".into());
        }
        problems.extend(self.findings.iter().cloned());
        // One whose processes were all stopped is no trouble of the fleet's.
        let wanted = self.living_services().into_iter().filter(|service| {
            service
                .candidates
                .iter()
                .filter_map(|&it| self.service_state(service, it))
                .any(|it| it.has_process)
        });
        problems.extend(wanted.filter_map(|service| self.service_view(&service).outage()));
        for group in groups.iter().filter(|group| group.sound != group.members) {
            let missing = group.members.iter().filter(|host| !group.sound.contains(host));
            let missing = list(&Vec::from_iter(missing.copied()));
            let stalled = match Reopening::begin(&self.states(group.ward), true) {
                _ if group.has_majority() => "",
                Ok(_) if self.ensure_majority().is_err() => {
                    ", and has no majority; see `amalgam fleet replace`"
                }
                Ok(_) => ", and has no majority; see `amalgam fleet reopen`",
                Err(_) => ", and has no majority",
            };
            problems.push(format!(
                "the log of host {} lacks its replica on {missing}{stalled}",
                group.ward
            ));
        }
        Survey {
            cluster: format!("{:016x}", certificate::fingerprint(&self.first_authority)),
            changes: self.cluster.changes(),
            authorities: self.credentials.authorities.iter().map(|it| it.0).collect(),
            hosts,
            groups,
            misplaced: self.misplaced(),
            machines_are_never_rolled_back: self.cluster.machines_are_never_rolled_back(),
            can_grow: self.can_grow(),
            differences: self.differences(),
            problems,
        }
    }

    fn view(&self, host: HostId, groups: &[GroupView]) -> HostView {
        let (member, reply) = (&self.cluster.hosts[host as usize], self.reply(host));
        let guarded = groups.iter().filter(|it| it.ward != host && it.members.contains(&host));
        HostView {
            host,
            address: member.address.clone(),
            failure_domain: member.failure_domain.clone(),
            edge: member.edge,
            state: format!("{:?}", member.state).to_lowercase(),
            unsettled: member.is_unsettled,
            answers: reply.is_some(),
            trouble: self.replies.get(&host).and_then(|reply| match reply {
                Ok(Reply { answer, .. }) if !answer.open => Some(answer.standing.clone()),
                Ok(Reply { answer, .. }) => answer.troubles.first().cloned(),
                Err(error) => Some(format!("{error:#}")),
            }),
            guards: guarded.map(|group| group.ward).collect(),
            transactions: reply.map(|it| it.answer.transactions),
            services: reply.map(|it| it.answer.servers.clone()).unwrap_or_default(),
            certificate_days_left: reply.map(|it| it.facts.days_left()),
        }
    }

    /// Each replica that a host has reported, with that host.
    pub(super) fn replicas(&self) -> impl Iterator<Item = (HostId, &Replica)> {
        let replies = self.answering().filter_map(|host| Some((host, self.reply(host)?)));
        replies.flat_map(|(host, reply)| reply.answer.replicas.iter().map(move |it| (host, it)))
    }

    /// While the directory is ahead of all hosts that answer, the rosters in its map are the best that is known.
    /// They are unconfirmed, so they are only reported, and no decree rests on them.
    fn rosters_to_show(&self) -> BTreeMap<HostId, Roster> {
        let mut rosters = self.rosters.clone();
        if !self.unconfirmed.is_empty() {
            for signed in self.cluster.placement().rosters() {
                if signed.epoch > rosters.get(&signed.group).map_or(0, |it| it.epoch) {
                    rosters.insert(signed.group, signed.clone());
                }
            }
        }
        rosters
    }

    /// The latest epoch that anybody knows counts, be it a member or not.
    pub(super) fn groups(&self) -> Vec<GroupView> {
        self.groups_by(&self.rosters)
    }

    fn groups_by(&self, rosters: &BTreeMap<HostId, Roster>) -> Vec<GroupView> {
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        self.replicas()
            .for_each(|(host, it)| reports.entry(it.group).or_default().push((host, it)));
        let placement = self.cluster.placement();
        let view = |ward| {
            let reports = reports.get(&ward).map_or(&[][..], Vec::as_slice);
            let is_removed = self.cluster.hosts[ward as usize].state == State::Removed;
            let (epoch, members) = match (rosters.get(&ward), reports.first()) {
                (Some(latest), _) if latest.members.is_empty() => return None,
                (Some(latest), _) => (latest.epoch, latest.members.clone()),
                (None, None) if is_removed => return None,
                (None, _) => (0, [&[ward], placement.guardians(ward)].concat()),
            };
            let current = |host| reports.iter().find(|it| it.0 == host && it.1.epoch == epoch);
            let those = |wanted: fn(&Replica) -> bool| {
                members
                    .iter()
                    .copied()
                    .filter(move |&host| current(host).is_some_and(|it| wanted(it.1)))
            };
            let (sound, leader) = (those(|it| it.caught_up).collect(), those(|it| it.leads).next());
            let quorum = quorum(members.len());
            Some(GroupView { ward, epoch, members, sound, leader, quorum })
        };
        (0..placement.hosts()).filter_map(view).collect()
    }
}
