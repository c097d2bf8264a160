//! A census asks hosts outside a group whether its epoch has ended. Only groups of fewer than six take one.
//!
//! Their members cannot always tell. Those that were away when the epoch ended still believe in it. With
//! former members whose disks were restored or emptied, they make a majority that has forgotten everything
//! since. So a replica that is not up to date, and has not heard a majority that is, asks the group's *panel*:
//! the whole fleet, or a fixed dozen of its hosts.
//!
//! Most of the panel knows of every ended epoch but the last. A reopening is a decree, which most hosts
//! have stored. A move begins only after a census has found that the panel knows the present epoch, and a
//! single move leaves just one member behind. Two quorums of the panel share two hosts, so one of those may
//! have a bad disk. With more bad disks a census relies on rosters reaching all hosts, as they do within seconds.
//!
//! A census also tells a replica that it was named as a survivor in a reopening which never ended the epoch.
//! Only the other survivors know what it promised there, so it must match their logs too.

use std::collections::BTreeSet;

use amalgam_wire::{
    HostId,
    replica::{AskEpoch, GroupMessage, Involvement, SameEpoch},
};
use rand::Rng;

use super::{Group, backoff};
use crate::{
    Placement, State, Time,
    replica::{
        Seat, Turn,
        directory::{Directory, merge},
    },
};

/// This bounds what a start costs each host, however large the fleet is.
const PANEL_HOSTS_MAX: usize = 12;

#[derive(Default)]
pub struct Census {
    id: u64,
    /// The other hosts that have this epoch as the group's latest.
    witnesses: BTreeSet<HostId>,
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

    /// True the first time.
    pub fn note_reported(&mut self) -> bool {
        !std::mem::replace(&mut self.is_reported, true)
    }
}

/// The hosts that a census of this group asks, in the order of their ids: its first members, and others by lot.
///
/// The groups of one copyset draw the same lots, and so share links. Adding or removing a host changes
/// at most one place on a panel.
pub fn census_panel(map: &Placement, group: HostId) -> Vec<HostId> {
    let guardians = map.guardians(group);
    let copyset = guardians.iter().copied().fold(group, HostId::min);
    let mut panel = Vec::from_iter(0..map.hosts());
    panel.retain(|&host| map.state(host) != Some(State::Removed));
    if panel.len() > PANEL_HOSTS_MAX {
        let rank =
            |&host: &HostId| (host != group && !guardians.contains(&host), lot(copyset, host));
        panel.select_nth_unstable_by_key(PANEL_HOSTS_MAX, rank);
        panel.truncate(PANEL_HOSTS_MAX);
        panel.sort_unstable();
    }
    panel
}

/// A hash that every release must compute alike, so it is no library's.
fn lot(copyset: HostId, host: HostId) -> u64 {
    let stir = |bits: u64, _| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..3).fold(u64::from(copyset) << 32 | u64::from(host), stir)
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
            if self.witnesses_lacking(turn.directory) == 0 {
                self.census.ask_at = None;
                self.resume_move(turn.now);
            }
        }
    }

    /// How many more hosts must confirm its epoch. The members alone are not enough, unless the fleet is
    /// so small that one dead host would leave no other.
    pub(super) fn witnesses_lacking(&self, directory: &Directory) -> usize {
        let panel = census_panel(&directory.map, self.store.group);
        let (hosts, members) = (panel.into_iter(), &self.roster().members);
        let has_spoken = |it: &HostId| *it == directory.host || self.census.witnesses.contains(it);
        let quorum = (hosts.clone().count().div_ceil(2) + 1).min(hosts.clone().count());
        let mut strangers = hosts.clone().filter(|host| !members.contains(host));
        let lacks_stranger = strangers.clone().count() > 1 && !strangers.any(|it| has_spoken(&it));
        quorum.saturating_sub(hosts.filter(has_spoken).count()).max(lacks_stranger.into())
    }

    /// Some of the hosts that it waits for, as many as would do.
    pub(super) fn unheard(&self, directory: &Directory) -> Vec<HostId> {
        let is_unheard = |it: &HostId| *it != directory.host && !self.census.witnesses.contains(it);
        let panel = census_panel(&directory.map, self.store.group);
        panel.into_iter().filter(is_unheard).take(self.witnesses_lacking(directory)).collect()
    }

    /// True once it is complete. Until then it is called again whenever `ask_at` comes.
    pub(super) fn take_census(&mut self, turn: &mut Turn) -> bool {
        if turn.directory.disks_are_never_restored || self.quorums.recovers_by_count() {
            return true;
        }
        let is_due = self.census.ask_at.is_none_or(|due| due <= turn.now);
        let lacking = self.witnesses_lacking(turn.directory);
        if lacking == 0 {
            self.census.ask_at = None;
        } else if is_due {
            self.ask_panel(turn);
        }
        lacking == 0
    }

    fn ask_panel(&mut self, turn: &mut Turn) {
        let (group, epoch, census) = (self.store.group, self.roster().epoch, &mut self.census);
        if census.rounds == 0 {
            census.id = turn.rng.random();
            turn.out.count("censuses");
        }
        census.rounds = census.rounds.saturating_add(1);
        census.ask_at = Some(turn.now + backoff(census.rounds).max(turn.answer_time));
        let mut asked = census_panel(&turn.directory.map, group);
        asked.retain(|host| *host != turn.directory.host && !census.witnesses.contains(host));
        for host in asked {
            let body = Some(AskEpoch { id: census.id }.into());
            turn.out
                .send(host, GroupMessage { group, epoch: Some(epoch), body, ..Default::default() });
        }
    }
}
