//! Reopens a group that has lost its majority, without losing a commit. This is the operator's side,
//! as a function of what the replicas report; `group/survivor.rs` is theirs.
//!
//! Two replicas of four are no majority, but every majority includes one of them. Such *survivors*
//! hold every commit between them, and nothing is elected or committed without one. So they can do
//! what Raft does, provided that all of them take part (Howard and others, *Flexible Paxos*):
//!
//! 1. All vote for the first of them in a new term. No earlier leader can commit any more.
//! 2. All copy the best of their logs, with every record that it names.
//! 3. The first appends a handover, which gives the missing members' seats to other hosts, and all copy
//!    that. If the log already ends the epoch, that handover may be committed, so it is kept.
//! 4. Every later leader needs a survivor's vote, and so would have this handover. It is as good as
//!    committed, and the operator publishes its roster.
//!
//! Until the last step this looks to the missing members like an election that they slept through.
//! So they may return, and the operator may stop, at any moment.
//!
//! Three things are left to the caller. The missing members must never be reopened as well, and no
//! survivor may have an old disk, which only the gate could have shown. Nor may one have been set back
//! with its memory, which only a missing member could have shown. And before any order, most hosts must
//! have the [claim](Reopening::claim) of its term, since a survivor may yet lose its disk.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId,
    fleet::Reopen,
    replica::{Point, Proposal, ReopeningOrder, ReplicaState, Roster, Step},
};

use super::consensus::are_forked;

/// The replicas of one group on the hosts that answer.
pub type States = BTreeMap<HostId, ReplicaState>;

/// A group that can be reopened, and by whom.
#[derive(Debug, PartialEq)]
pub struct Reopening {
    roster: Roster,
    survivors: Vec<HostId>,
    /// What was proven or vouched for. It says nothing of a survivor that goes back in time afterwards.
    first_look: States,
    no_disk_is_old: bool,
}

/// Why a group is not reopened.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// It has a majority, or is about to.
    #[error("enough of its replicas answer for it to recover by itself")]
    NotNeeded,
    /// They do not meet every majority.
    #[error("it takes {needed} sound replicas to be sure of every commit, and there are {sound}")]
    TooFew {
        /// Those that answer, are in the latest epoch and have not lost their disks.
        sound: usize,
        /// See [`survivors_needed`].
        needed: usize,
    },
    /// No replica answers.
    #[error("none of its replicas answers")]
    NoReplica,
    /// It is at the gate, and the operator has not vouched for its disk.
    #[error("host {0} has restarted, and cannot tell whether its disk was restored from a backup")]
    MayBeOld(HostId),
    /// It has run all along in its own eyes, and nobody has ruled out that it went back with its memory.
    #[error("host {0} cannot tell whether its machine was reverted to a snapshot")]
    MayBeSetBack(HostId),
    /// It may have lost what it had when it was first looked at, and the operator's word was given.
    #[error("host {0} has started again or gone back in time since the command began")]
    Restarted(HostId),
    /// A ward that was set back has written other entries to one survivor, and either may have the commits.
    #[error(
        "the logs of hosts {0} and {1} differ, since the machine that wrote them was reverted to a snapshot"
    )]
    Forked(HostId, HostId),
    /// Another member or epoch has turned up since it began.
    #[error("its members have changed meanwhile")]
    Changed,
}

/// What the operator does next.
#[derive(Debug, PartialEq)]
pub enum Next {
    /// Nothing, until this survivor has written or fetched all that its log names.
    Await(HostId),
    /// Gives these hosts these orders. Any may be lost or repeated.
    Order(Vec<HostId>, ReopeningOrder),
    /// Tells everybody of the group's next epoch.
    Publish(Roster),
}

/// How many replicas it takes to have one in every majority.
pub fn survivors_needed(replicas: usize) -> usize {
    replicas - replicas / 2
}

impl Reopening {
    /// With `no_disk_is_old`, the operator vouches for survivors that are at the gate or may have been set back.
    pub fn begin(states: &States, no_disk_is_old: bool) -> Result<Self, Refusal> {
        let rosters = states.values().map(|state| &state.roster);
        let roster = rosters.max_by_key(|roster| roster.epoch).ok_or(Refusal::NoReplica)?.clone();
        let mut survivors = roster.members.clone();
        survivors.retain(|host| states.contains_key(host));
        let answering = survivors.len();
        survivors.retain(|host| {
            states[host].roster == roster
                && (!states[host].rebuilding || planted!("reopen-from-an-empty-disk"))
        });

        let (sound, needed) = (survivors.len(), survivors_needed(roster.members.len()));
        let at_gate = survivors.iter().find(|host| states[host].at_gate);
        match (at_gate, survivors.first()) {
            _ if sound + usize::from(planted!("reopen-from-too-few") && sound > 0) < needed => {
                Err(Refusal::TooFew { sound, needed })
            }
            _ if answering > needed => Err(Refusal::NotNeeded),
            (None, _) if sound >= super::quorum(roster.members.len()) => Err(Refusal::NotNeeded),
            (Some(&host), _) if !no_disk_is_old => Err(Refusal::MayBeOld(host)),
            (_, Some(&host)) if !no_disk_is_old => Err(Refusal::MayBeSetBack(host)),
            _ => Ok(Self { roster, survivors, first_look: states.clone(), no_disk_is_old }),
        }
    }

    /// The epoch that is to end.
    pub fn epoch(&self) -> u64 {
        self.roster.epoch
    }

    /// In the order of their seats.
    pub fn survivors(&self) -> &[HostId] {
        &self.survivors
    }

    /// What the map must say before the survivors get orders of this term.
    pub fn claim(&self, term: u64) -> Reopen {
        let (Roster { group, epoch, .. }, survivors) = (&self.roster, self.survivors.clone());
        Reopen { group: *group, epoch: *epoch, survivors, next: None, term: Some(term) }
    }

    /// The next members. `successor` names a host that could sit beside the given ones. A ward keeps
    /// its seat, and so does a member for whom there is no successor. None if there is none at all.
    pub fn members(&self, successor: impl Fn(&[HostId]) -> Option<HostId>) -> Option<Vec<HostId>> {
        let mut members = self.roster.members.clone();
        for (seat, host) in self.roster.members.iter().enumerate() {
            if *host != self.roster.group && !self.survivors.contains(host) {
                members.remove(seat);
                members.insert(seat, successor(&members).unwrap_or(*host));
            }
        }
        (members != self.roster.members).then_some(members)
    }

    /// To be called with fresh states until it says to publish.
    pub fn next(&self, states: &States, members: &[HostId]) -> Result<Next, Refusal> {
        let now = Self::begin(states, true)?;
        if (&now.roster, &now.survivors) != (&self.roster, &self.survivors) {
            return Err(Refusal::Changed);
        }
        let may_have_forgotten = |host: &&HostId| {
            let (then, now) = (&self.first_look[host], &states[host]);
            now.run != then.run || now.term < then.term || now.last < then.last
        };
        if let Some(&host) = self.survivors.iter().find(may_have_forgotten) {
            return Err(Refusal::Restarted(host));
        }
        let those = |is_meant: &dyn Fn(&ReplicaState) -> bool| {
            Vec::from_iter(self.survivors.iter().copied().filter(|host| is_meant(&states[host])))
        };
        let all = || self.survivors.iter().map(|host| (*host, &states[host]));
        let (first, term) = (self.survivors[0], all().map(|(_, it)| it.term).max().unwrap_or(0));
        let (holder, best) = all().max_by_key(|(_, it)| it.last).expect("there are survivors");
        // The shorter of two branches refuses to copy the longer. Of equal ones, neither would be asked to.
        let end = |it: &ReplicaState| Point { position: it.last, checksum: it.checksum };
        if let Some(&host) = those(&|state| are_forked(end(state), end(best))).first() {
            return Err(Refusal::Forked(host, holder));
        }
        let order = |hosts, term, step| {
            let Roster { group, epoch, .. } = self.roster;
            let runs = all().filter_map(|(_, it)| it.run.filter(|_| self.no_disk_is_old));
            let (step, runs_vouched_for) = (Some(step), runs.collect());
            Ok(Next::Order(hosts, ReopeningOrder { group, epoch, term, step, runs_vouched_for }))
        };

        let is_elected = all().all(|(_, it)| it.term == term && it.vote == Some(first));
        let has_appended = best.last.term == term;
        if !is_elected || has_appended && best.handover.is_none() {
            return order(self.survivors.clone(), term + 1, Step::VoteFor(first));
        }
        // The vote has also forced the entries that a survivor had only witnessed.
        if let Some(&host) = those(&|state| !state.on_disk).first() {
            return Ok(Next::Await(host));
        }
        let behind = those(&|state| state.last < best.last);
        if !behind.is_empty() && (has_appended || !planted!("reopen-from-any-log")) {
            return order(behind, term, Step::CopyFrom(holder));
        }
        if let Some(&host) =
            those(&|state| state.lacks_records && !planted!("reopen-with-gaps")).first()
        {
            return Ok(Next::Await(host));
        }
        match &best.handover {
            Some(roster) if has_appended => Ok(Next::Publish(roster.clone())),
            _ => {
                let (members, survivors) = (members.to_vec(), self.survivors.clone());
                let is_proven = Some(Self::begin(states, false).is_ok());
                let proposal =
                    Proposal { after: states[&first].last, members, survivors, is_proven };
                order(vec![first], term, Step::Propose(proposal))
            }
        }
    }
}
