//! The health of each replica group, pieced together from what its members report. No member knows
//! it alone, since an idle group sends nothing.

use std::collections::BTreeMap;

use amalgam_core::replica::reopening::survivors_needed;
use amalgam_wire::{
    HostId,
    inspect::{Replica, Summary},
};
use serde::Serialize;

use super::survey::Survey;
use crate::text;

/// A disk that has had a write for this long counts as hung. Polls need no disk, so no leader notices.
const HUNG_MS: u64 = 2000;

pub fn has_hung_disk(summary: &Summary) -> bool {
    summary.disk_wait_ms() >= HUNG_MS
}

#[derive(Serialize)]
pub struct Group {
    pub group: HostId,
    pub term: u64,
    pub leader: Option<HostId>,
    pub members: Vec<Member>,
    /// How many more replicas it can lose; below zero it has lost its majority.
    pub spare: i64,
    /// It has no majority, but those that answer are enough for `amalgam fleet reopen`.
    pub can_reopen: bool,
}

#[derive(Serialize)]
pub struct Member {
    pub host: HostId,
    /// In entries, as its leader knows it.
    pub lag: Option<u64>,
    /// Why it does not count towards a majority.
    pub trouble: Option<&'static str>,
}

/// Those of which at least one replica was seen.
pub fn groups(survey: &Survey) -> BTreeMap<HostId, Group> {
    let mut seen = BTreeMap::<HostId, BTreeMap<HostId, &Replica>>::new();
    for (&host, report) in &survey.reports {
        for replica in &report.replicas {
            seen.entry(replica.group).or_default().insert(host, replica);
        }
    }
    seen.into_iter()
        .filter_map(|(id, replicas)| Some((id, Group::of(survey, &replicas)?)))
        .collect()
}

impl Group {
    fn of(survey: &Survey, replicas: &BTreeMap<HostId, &Replica>) -> Option<Self> {
        let (&host, best) =
            replicas.iter().max_by_key(|(_, it)| (it.epoch, it.term, it.leads, it.last))?;
        let member = |&host: &HostId| {
            let follower = best.followers.iter().find(|follower| follower.host == host);
            let trouble = match replicas.get(&host) {
                None if survey.reports.contains_key(&host) => Some("has no replica yet"),
                None => Some("is down or cut off"),
                Some(_) if has_hung_disk(&survey.reports[&host].summary) => {
                    Some("has a disk that hangs")
                }
                Some(_) if survey.reports[&host].summary.disk_full => Some("has a full disk"),
                Some(replica) if replica.epoch < best.epoch => {
                    Some("has missed a change of members")
                }
                Some(replica) if replica.backfilling() => Some("is still fetching records"),
                Some(replica) if !replica.caught_up => Some("is at the gate"),
                _ if follower.is_some_and(|it| it.silent) => Some("does not answer its leader"),
                _ => None,
            };
            Member { host, lag: follower.map(|follower| follower.lag), trouble }
        };
        let members: Vec<_> = best.members.iter().map(member).collect();
        let sound = members.iter().filter(|member| member.trouble.is_none()).count();
        let spare = sound as i64 - best.quorum.map_or(members.len() as i64 / 2 + 1, i64::from);
        let leader = best.leads.then_some(host);
        let answering = Vec::from_iter(best.members.iter().filter_map(|host| replicas.get(host)));
        let can_reopen = spare < 0
            && answering.len() == survivors_needed(members.len())
            && answering.iter().all(|it| it.epoch == best.epoch && !it.rebuilding());
        Some(Self { group: best.group, term: best.term, leader, members, spare, can_reopen })
    }

    pub fn troubled(&self) -> impl Iterator<Item = (HostId, &'static str)> {
        self.members.iter().filter_map(|member| Some((member.host, member.trouble?)))
    }

    /// One or two replicas never have any to spare, which is no news.
    pub fn is_at_risk(&self) -> bool {
        self.spare <= 0 && self.troubled().next().is_some()
    }

    pub fn troubles(&self) -> String {
        text::list(self.troubled().map(|(host, trouble)| format!("host {host} {trouble}")))
    }

    pub fn majority(&self) -> usize {
        (self.sound() as i64 - self.spare) as usize
    }

    pub fn sound(&self) -> usize {
        self.members.len() - self.troubled().count()
    }
}
