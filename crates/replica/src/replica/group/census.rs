//! A census asks hosts outside a group whether its epoch has ended. A group of six needs one only if two of its
//! members were removed, and so cannot answer.
//!
//! Their members cannot always tell. Those that were away when the epoch ended still believe in it. With
//! former members whose disks were restored or emptied, they make a majority that has forgotten everything
//! since. So a replica that is not up to date, and has not heard a majority that is, asks the group's *panel*:
//! the whole fleet, or a fixed dozen of its hosts.
//!
//! Most of the panel knows of every ended epoch but the last. A reopening is a decree, which most hosts of the
//! fleet have stored, and the members that it leaves out are off.
//! A move begins only after a census has found that the panel knows the present epoch, and a
//! single move leaves just one member behind. Two quorums of the panel share two hosts, so one of those may
//! have a bad disk. With more bad disks a census relies on rosters reaching all hosts, as they do within seconds.
//!
//! A host that has never run is of no use on a panel. So a recovery that has heard all others does without it, if none of
//! its guardians has an entry of its log. To be wrong about that takes as many bad disks as to forget that it was added.
//!
//! A census also tells a replica that it was named as a survivor in a reopening which never ended the epoch.
//! Only the other survivors know what it promised there, so it must match their logs too.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId,
    replica::{AskEpoch, GroupMessage, Involvement, Roster, SameEpoch},
};
use rand::Rng;

use super::{Group, Recovery, backoff};
use crate::{
    Placement, State, Time,
    replica::{
        Seat, Turn,
        directory::{Directory, merge},
    },
};

/// This bounds what a start costs each host, however large the fleet is.
const PANEL_HOSTS_MAX: usize = 12;

/// A full panel can do without five hosts. So it bears the loss of a failure domain, and of one host more.
const PANEL_HOSTS_PER_DOMAIN: usize = 4;

#[derive(Default)]
pub struct Census {
    id: u64,
    /// The other hosts that have this epoch as the group's latest.
    agreeing: BTreeSet<HostId>,
    /// The reopenings that any of them has told of.
    involvement: Option<Involvement>,
    /// What each host has last said in [`SameEpoch::unstarted`], this one too.
    unstarted: BTreeMap<HostId, Vec<HostId>>,
    pub rounds: u32,
    /// Set while somebody waits for it.
    pub ask_at: Option<Time>,
}

impl Census {
    /// A member's answer to a recovery says as much.
    pub fn note_same_epoch(&mut self, host: HostId) {
        self.agreeing.insert(host);
    }

    pub fn note_involvement(&mut self, told: Option<Involvement>) {
        self.involvement = self.involvement.into_iter().chain(told).reduce(merge);
    }

    /// How many more hosts must agree. The members alone are not enough, unless the fleet is so small that one
    /// dead host would leave no other.
    pub fn lacking(&self, roster: &Roster, directory: &Directory) -> usize {
        let (panel, unheard) = self.panel_and_unheard(roster, directory);
        if !unheard.is_empty()
            && unheard.iter().all(|&it| self.has_never_run(it, roster, directory))
        {
            return 0;
        }
        let quorum = panel.len().min(panel.len().div_ceil(2) + 1);
        let strangers =
            |hosts: &[HostId]| hosts.iter().filter(|it| !roster.members.contains(it)).count();
        let lacks_stranger = strangers(&panel) > 1 && strangers(&unheard) == strangers(&panel);
        quorum.saturating_sub(panel.len() - unheard.len()).max(lacks_stranger.into())
    }

    fn has_never_run(&self, host: HostId, roster: &Roster, directory: &Directory) -> bool {
        let guardians = directory.map.guardians(host);
        !roster.members.contains(&host)
            && guardians.len() > 1
            && guardians
                .iter()
                .all(|it| self.unstarted.get(it).is_some_and(|it| it.contains(&host)))
    }

    /// Some of the hosts that it waits for, as many as would do.
    pub fn awaited(&self, roster: &Roster, directory: &Directory) -> Vec<HostId> {
        let (_, mut unheard) = self.panel_and_unheard(roster, directory);
        unheard.truncate(self.lacking(roster, directory));
        unheard
    }

    fn panel_and_unheard(&self, roster: &Roster, at: &Directory) -> (Vec<HostId>, Vec<HostId>) {
        let panel = census_panel(&at.map, roster.group);
        let is_unheard = |host: &HostId| *host != at.host && !self.agreeing.contains(host);
        let unheard = panel.iter().copied().filter(is_unheard).collect();
        (panel, unheard)
    }

    fn ask(&mut self, roster: &Roster, turn: &mut Turn) {
        if self.rounds == 0 {
            self.id = turn.rng.random();
            turn.out.count("censuses");
        }
        self.rounds = self.rounds.saturating_add(1);
        self.ask_at = Some(turn.now + backoff(self.rounds).max(turn.answer_time));
        let (epoch, body) = (Some(roster.epoch), Some(AskEpoch { id: self.id }.into()));
        let question = GroupMessage { group: roster.group, epoch, body, ..Default::default() };
        let (_, unheard) = self.panel_and_unheard(roster, turn.directory);
        let mut asked = BTreeSet::from_iter(unheard.iter().copied());
        // Members agree without being asked, and so have yet to say whether the silent hosts have run.
        let (own, map) = (turn.directory.host, &turn.directory.map);
        let guardians = unheard.iter().flat_map(|&it| map.guardians(it)).filter(|&&it| it != own);
        if self.rounds > 1 && guardians.clone().all(|it| self.agreeing.contains(it)) {
            asked.extend(guardians);
        }
        asked.into_iter().for_each(|host| turn.out.send(host, question.clone()));
    }
}

/// The hosts that a census of this group asks, in the order of their ids: its first members, and others by lot.
///
/// The groups of one copyset draw the same lots, and so share links. Adding or removing a host changes
/// at most one place on a panel. A failure domain exceeds its share only if the others have too few hosts.
pub fn census_panel(map: &Placement, group: HostId) -> Vec<HostId> {
    let guardians = map.guardians(group);
    let copyset = guardians.iter().copied().fold(group, HostId::min);
    let mut panel = Vec::from_iter(0..map.hosts());
    panel.retain(|&host| map.state(host) != Some(State::Removed));
    if panel.len() > PANEL_HOSTS_MAX {
        let is_stranger = |host: HostId| host != group && !guardians.contains(&host);
        panel.sort_by_cached_key(|&host| (is_stranger(host), lot(copyset, host)));
        let mut drawn = BTreeMap::new();
        let (within_share, beyond): (Vec<_>, Vec<_>) = panel.iter().partition(|&&host| {
            let count = drawn.entry(map.sites()[host as usize].domain).or_insert(0);
            *count += 1;
            *count <= PANEL_HOSTS_PER_DOMAIN
        });
        panel = [within_share, beyond].concat();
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
    /// The other survivors of reopenings in which it may have made promises that it has forgotten. An
    /// entry of a later term settles those, since its leader had the vote of a survivor that remembered.
    pub(super) fn fellow_survivors(&self, directory: &Directory) -> impl Iterator<Item = Seat> {
        let in_map = directory.involvement(self.roster(), directory.host);
        let involvement = self.census.involvement.into_iter().chain(in_map).reduce(merge);
        let unsettled =
            involvement.filter(|it| !self.run.is_up_to_date && self.last().term <= it.term);
        self.others().filter(move |seat| unsettled.is_some_and(|it| it.seats >> seat & 1 == 1))
    }

    pub fn handle_same_epoch(
        &mut self,
        from: HostId,
        answer: SameEpoch,
        own_unstarted: Vec<HostId>,
        turn: &mut Turn,
    ) {
        if self.census.ask_at.is_some() && answer.id == self.census.id {
            self.census.note_involvement(answer.involvement);
            self.census.note_same_epoch(from);
            if self.is_recovering() {
                let own = (turn.directory.host, own_unstarted);
                self.census.unstarted.extend([(from, answer.unstarted), own]);
            }
            if self.census.lacking(self.roster(), turn.directory) == 0 {
                self.census.ask_at = None;
                self.resume_move(turn.now);
            }
        }
    }

    /// Whether the members that a recovery hears would know of the epoch's end. They may not, if it does without
    /// removed hosts: those have often left the group in just such an end.
    fn do_members_suffice(&self, directory: &Directory) -> bool {
        let is_short = |it: &Recovery| it.tally.heard() < self.quorums.recovery;
        self.quorums.recovers_by_count()
            && !(self.role.recovery().is_some_and(is_short) && self.has_heard_all(directory))
    }

    /// True once it is complete, or if none is needed. Until then it is called again whenever `ask_at` comes.
    pub(super) fn take_census(&mut self, turn: &mut Turn) -> bool {
        if !self.is_recovering() {
            self.census.unstarted.clear();
        }
        let is_complete = self.do_members_suffice(turn.directory)
            || turn.directory.disks_are_never_restored
            || self.census.lacking(self.roster(), turn.directory) == 0;
        if is_complete {
            self.census.ask_at = None;
        } else if self.census.ask_at.is_none_or(|due| due <= turn.now) {
            self.census.ask(&self.store.promises.roster, turn);
            self.warn_if_stalled(self.census.rounds, turn.directory);
        }
        is_complete
    }
}
