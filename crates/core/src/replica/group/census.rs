//! A census asks the whole fleet whether an epoch has ended.
//!
//! The members cannot always tell. Those that were away when it ended still believe in it, and with a
//! former member whose disk was restored or emptied they make a majority that has forgotten everything
//! since. Whoever ends an epoch takes at least half of its members along, so a majority of *current* ones
//! is proof enough that it has not ended, or brings the handover with it. A replica that has no such
//! answers, and is not current itself, passes the [gate](super::gate) only after a census.
//!
//! That works since most hosts know of every ended epoch but the last. A reopening is a decree, which most
//! hosts have stored. A move begins only after a census has found that they know its own epoch, and a
//! single move leaves just one member behind. Two quorums share two hosts, so one of those may have a bad
//! disk. With more bad disks it relies on rosters reaching all hosts, as they do within seconds.
//!
//! A census also tells a replica that it was named as a survivor in a reopening which never ended the epoch.
//! What it promised there is known to the other survivors alone, who are no majority. So the gate must match their logs too.

use std::collections::BTreeSet;

use amalgam_wire::{
    HostId,
    replica::{AskEpoch, GroupMessage, Involvement, SameEpoch},
};
use rand::Rng;

use super::{Group, backoff};
use crate::{
    State, Time,
    replica::{
        Seat, Turn,
        directory::{Directory, merge},
    },
};

#[derive(Default)]
pub struct Census {
    id: u64,
    /// The other hosts that have this epoch as the group's latest.
    witnesses: BTreeSet<HostId>,
    /// With fewer, as of the last round, it is not worth going through a large fleet to count them.
    witnesses_min: usize,
    /// What any of them has told of.
    involvement: Option<Involvement>,
    rounds: u32,
    is_reported: bool,
    /// Set while somebody waits for it.
    pub ask_at: Option<Time>,
}

impl Census {
    pub fn rounds(&self) -> u32 {
        self.rounds
    }

    fn may_be_complete(&self) -> bool {
        self.witnesses.len() >= self.witnesses_min
    }

    /// True the first time.
    pub fn note_reported(&mut self) -> bool {
        !std::mem::replace(&mut self.is_reported, true)
    }
}

fn present(directory: &Directory) -> impl Iterator<Item = HostId> + Clone {
    (0..directory.map.hosts()).filter(|&host| directory.map.state(host) != Some(State::Removed))
}

impl Group {
    /// Any answer at the gate says as much.
    pub(super) fn note_witness(&mut self, host: HostId) {
        self.census.witnesses.insert(host);
    }

    pub(super) fn note_involvement(&mut self, told: Option<Involvement>) {
        self.census.involvement = self.census.involvement.into_iter().chain(told).reduce(merge);
    }

    /// The other survivors of reopenings in which it may have made promises that it has forgotten. An
    /// entry of a later term settles those, since its leader had the vote of a survivor that remembered.
    pub(super) fn fellow_survivors(&self, directory: &Directory) -> impl Iterator<Item = Seat> {
        let in_map = directory.involvement(self.roster(), directory.host);
        let involvement = self.census.involvement.into_iter().chain(in_map).reduce(merge);
        let unsettled = involvement.filter(|it| !self.is_current && self.last().term <= it.term);
        self.others().filter(move |seat| unsettled.is_some_and(|it| it.seats >> seat & 1 == 1))
    }

    pub fn handle_same_epoch(&mut self, from: HostId, answer: SameEpoch, turn: &mut Turn) {
        if self.census.ask_at.is_some() && answer.id == self.census.id {
            self.note_involvement(answer.involvement);
            self.note_witness(from);
            if self.census.may_be_complete() && self.witnesses_lacking(turn.directory) == 0 {
                self.census.ask_at = None;
                self.resume_move(turn.now);
            }
        }
    }

    /// How many more hosts must confirm its epoch. The members alone are not enough, unless the fleet is
    /// so small that one dead host would leave no other.
    pub(super) fn witnesses_lacking(&self, directory: &Directory) -> usize {
        let (hosts, members) = (present(directory), &self.roster().members);
        let has_spoken = |it: &HostId| *it == directory.host || self.census.witnesses.contains(it);
        let quorum = (hosts.clone().count().div_ceil(2) + 1).min(hosts.clone().count());
        let mut strangers = hosts.clone().filter(|host| !members.contains(host));
        let lacks_stranger = strangers.clone().count() > 1 && !strangers.any(|it| has_spoken(&it));
        quorum.saturating_sub(hosts.filter(has_spoken).count()).max(lacks_stranger.into())
    }

    /// Some of the hosts that it waits for, as many as would do.
    pub(super) fn unheard(&self, directory: &Directory) -> Vec<HostId> {
        let is_unheard = |it: &HostId| *it != directory.host && !self.census.witnesses.contains(it);
        present(directory).filter(is_unheard).take(self.witnesses_lacking(directory)).collect()
    }

    /// True once it is complete. Until then it is called again whenever `ask_at` comes.
    pub(super) fn take_census(&mut self, turn: &mut Turn) -> bool {
        if turn.directory.disks_are_never_restored {
            return true;
        }
        let is_due = self.census.ask_at.is_none_or(|due| due <= turn.now);
        if !is_due && !self.census.may_be_complete() {
            return false;
        }
        let lacking = self.witnesses_lacking(turn.directory);
        if lacking == 0 {
            self.census.ask_at = None;
        } else if is_due {
            self.ask_fleet(lacking, turn);
        }
        lacking == 0
    }

    /// At first it asks only a few more than it needs: after a loss of power every host does this.
    fn ask_fleet(&mut self, lacking: usize, turn: &mut Turn) {
        let (group, epoch, census) = (self.store.group, self.roster().epoch, &mut self.census);
        let is_first = census.rounds == 0;
        if is_first {
            census.id = turn.rng.random();
            turn.out.count("censuses");
        }
        census.witnesses_min = census.witnesses.len() + lacking;
        census.rounds = census.rounds.saturating_add(1);
        census.ask_at = Some(turn.now + backoff(census.rounds).max(turn.answer_time));
        let (own, hosts) = (turn.directory.host, present(turn.directory));
        let hosts = hosts.clone().filter(|&it| it > own).chain(hosts.filter(|&it| it < own));
        let asked = hosts.filter(|host| !census.witnesses.contains(host));
        for host in asked.take(if is_first { lacking + lacking / 8 + 4 } else { usize::MAX }) {
            let body = Some(AskEpoch { id: census.id }.into());
            turn.out
                .send(host, GroupMessage { group, epoch: Some(epoch), body, ..Default::default() });
        }
    }
}
