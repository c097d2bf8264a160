//! The last resort. One replica becomes the whole log and the others are void, so the choice must
//! never fall on one that lacks what another could still give it.

use std::thread;

use amalgam_wire::{
    HostId,
    fleet::{Bid, Refound, Refounded, Replica, State},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, GroupView, list, shutting_out::DOUBT_TIME};

/// What the last resort would do.
pub struct Refounding {
    /// The host whose replica would count.
    pub survivor: HostId,
    /// Those of the new group.
    pub members: Vec<HostId>,
    /// In words, what the survivor lacks, if anything.
    pub gaps: Option<String>,
    /// The members that do not answer. They are shut out, and whatever only they hold is given up.
    pub silent: Vec<HostId>,
}

fn lacks_records(replica: &Replica) -> bool {
    replica.state.as_ref().is_some_and(|state| state.lacks_records)
}

fn gaps(replica: &Replica) -> Option<String> {
    // Any process chooses its own name, and must not reach the operator's terminal with it.
    let servers = replica.incomplete_servers.iter().map(|name| name.escape_debug().to_string());
    let (count, servers) = (replica.records_lacking(), Vec::from_iter(servers).join(", "));
    lacks_records(replica).then(|| format!("lacks {count} of the records of {servers}"))
}

impl Fleet {
    /// The plan, with this survivor or else the best. It refuses to choose among incomplete ones.
    pub fn plan_refounding(&self, ward: HostId, from: Option<HostId>) -> Result<Refounding> {
        let group = self.group(ward)?;
        let (survivor, replica) = self.choose_survivor(&group, from)?;
        self.ensure_most_are_left()?;
        // A ward keeps its seat even if it is dead. It can then be replaced or removed as usual.
        let mut members = Vec::from_iter((self.state(ward)? != State::Removed).then_some(ward));
        let alive = group.members.iter().copied().filter(|&host| self.reply(host).is_some());
        for host in [survivor].into_iter().chain(alive) {
            if !members.contains(&host) && members.len() < group.members.len() {
                members.push(host);
            }
        }
        while members.len() < group.members.len() {
            members.push(*self.spares(&members, None).first().with_context(|| {
                format!(
                    "its group needs a host in a failure domain other than those of {}",
                    list(&members)
                )
            })?);
        }
        Ok(Refounding {
            survivor,
            members,
            gaps: gaps(replica),
            silent: self.silent_members(ward)?,
        })
    }

    /// For a group whose majority is gone for good. The machines of its silent members must have been
    /// [taken as off](Self::take_as_off). Returns what was done, and what may be lost.
    pub fn refound(&mut self, ward: HostId, from: Option<HostId>) -> Result<(Refounding, String)> {
        let before = self.group(ward)?.epoch;
        self.is_mending = true;
        let attempt = |fleet: &mut Self| {
            let survivor = fleet.plan_refounding(ward, from)?.survivor;
            fleet.shut_out_silent_members(ward, survivor)?;
            // A bid for an id that is taken only counts as a change, and the new epoch grows with those.
            // So it is later than that of an earlier try, on a survivor that has been silent since.
            fleet.decree(Bid { host: ward, ballot: fleet.next_number(), ..Bid::default() })?;
            let plan = fleet.plan_refounding(ward, from)?;
            fleet.shut_out_silent_members(ward, plan.survivor)?;
            let (members, with_gaps) = (plan.members.clone(), Some(plan.gaps.is_some()));
            let reply = fleet.order(plan.survivor, Refound { group: ward, members, with_gaps })?;
            anyhow::Ok((plan, reply.answer.remark.unwrap_or_default()))
        };
        // A survivor refuses at first, and then finds out for itself that it has no majority. Members that
        // were only starting also answer by then. If that changes the choice, the new one needs its time too.
        let choice = |fleet: &Self| fleet.plan_refounding(ward, from).ok().map(|it| it.survivor);
        let mut asked = Vec::new();
        let (plan, lost) = loop {
            let outcome = attempt(self);
            let chosen = choice(self);
            // An empty replica begins to find out anew when it hears of a later epoch.
            let has_had_time = asked.iter().filter(|&&it| it == chosen).count() >= 2;
            if outcome.is_ok() || has_had_time || chosen.is_none() && !asked.is_empty() {
                break outcome?;
            }
            asked.push(chosen);
            thread::sleep(DOUBT_TIME);
            self.canvass()?;
        };
        (self.narrate)(&lost);
        self.wait(|fleet| {
            let group = fleet.group(ward).ok().filter(|it| it.epoch > before);
            if let Some(group) = group.as_ref().filter(|it| !it.has_majority()) {
                fleet.tell_of_members_off(ward);
                let word = Refounded { group: ward, epoch: group.epoch };
                let members = group.members.iter().filter(|&&host| fleet.reply(host).is_some());
                fleet.tell(members.map(|&host| (host, Some(word.into()))));
            }
            (!group.is_some_and(|it| it.has_majority())).then(|| {
                fleet
                    .stall_of(ward)
                    .unwrap_or(format!("the new members are copying the log of host {ward}"))
            })
        })?;
        Ok((plan, lost))
    }

    fn choose_survivor(
        &self,
        group: &GroupView,
        from: Option<HostId>,
    ) -> Result<(HostId, &Replica)> {
        let ward = group.ward;
        let replicas = Vec::from_iter(self.replicas().filter(|(_, it)| it.group == ward));
        // A replica votes while it fetches. Such a group is stuck only if nobody has all records.
        let votes = |it: &Replica| {
            it.epoch == group.epoch && it.state.as_ref().is_some_and(|state| !state.at_gate)
        };
        let voters = Vec::from_iter(replicas.iter().filter(|(_, it)| votes(it)));
        ensure!(
            2 * voters.len() <= group.members.len() || voters.iter().all(|it| lacks_records(it.1)),
            "the log of host {ward} has a majority, so nothing need be lost"
        );
        if let Some(from) = from {
            let chosen = replicas.into_iter().find(|&(host, _)| host == from);
            return chosen.with_context(|| format!("host {from} shows no replica of that log"));
        }
        let keeps_files =
            |&host: &HostId| self.reply(host).is_some_and(|it| it.answer.kept_bytes() > 0);
        let keepers = Vec::from_iter(group.members.iter().copied().filter(keeps_files));
        ensure!(
            keepers.is_empty(),
            "hosts {} keep the files of a damaged log, which may hold the last copy of some commits. \
             Put those back, as recovery.md says, or choose a replica without them with --from",
            list(&keepers)
        );
        // A replica may be in a later epoch than another, and yet have copied less of the log.
        let rank = |&&(host, it): &&(HostId, &Replica)| {
            let founded = it.state.as_ref().map(|state| state.roster.founded);
            (it.index > 0, founded, it.term, it.index, !lacks_records(it), it.epoch, host == ward)
        };
        let &(best, replica) = (replicas.iter().max_by_key(rank)).with_context(|| {
            format!("no host that answers has a replica of the log of host {ward}")
        })?;
        let silent = group.members.iter().copied().filter(|&host| self.reply(host).is_none());
        let silent = Vec::from_iter(silent);
        ensure!(
            replica.index > 0 || silent.is_empty(),
            "the replicas that answer are empty, so the last copy would be on hosts {}, which do \
             not. To give up all of that log, name an empty one with --from",
            list(&silent)
        );
        let others = replicas.iter().filter(|(host, it)| *host != best && it.index > 0);
        let others = Vec::from_iter(others.map(|(host, it)| {
            let gaps = gaps(it).unwrap_or("lacks no record".into());
            format!("that on host {host} ends at entry {} and {gaps}", it.index)
        }));
        if let Some(gaps) = gaps(replica).filter(|_| !others.is_empty()) {
            bail!(
                "the longest replica, on host {best}, ends at entry {} but {gaps}, and the others \
                 may hold the last copies: {}. Wait while it fetches them. If nothing changes any \
                 more, choose one with --from",
                replica.index,
                others.join("; ")
            );
        }
        Ok((best, replica))
    }
}
