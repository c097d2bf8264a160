//! Who guards whom, as far as this host knows.
//!
//! A roster exists only once its group has committed it. So it may be out of date but is never
//! false, and anybody may pass it on. A host also keeps the rosters that leave it out, so that a
//! late message cannot make it start a replica again in a group that it has left.
//!
//! The exception is a host that has missed the removal of several others, and believed their keys. So
//! each copy of a roster says how many shut-outs were known where it was found committed, and no host takes
//! one that claims more than it knows itself. After a shut-out the operator *seals* the true rosters into
//! the map, which *refutes* any other that claims fewer. Nobody takes that, and whoever has it forgets it.

use std::{cmp::Reverse, collections::BTreeMap, hash::BuildHasher, time::Duration};

use amalgam_wire::{
    HostId,
    replica::{Frame, Involvement, Roster},
};
use prost::Message;
use rustc_hash::FxBuildHasher;

use super::{WARD, consensus::NUMBER_MAX, disk::Disk};
use crate::{Config, Placement, State, copysets};

/// More than any group has.
const SEATS_MAX: usize = 64;

pub struct Directory {
    pub host: HostId,
    pub map: Placement,
    pub machine: u32,
    pub grace: Duration,
    pub disks_are_never_restored: bool,
    pub trusts_vouchers: bool,
    /// The latest roster of each group that has left its first, which is in the map.
    changed: BTreeMap<HostId, Roster>,
    /// The segment that holds each of them.
    written_in: BTreeMap<HostId, u64>,
    bytes: u64,
}

/// Whether a group could have committed this.
pub fn is_sensible(roster: &Roster) -> bool {
    let Roster { members, incarnations, after, tickets, survivors, .. } = roster;
    let is_repeated = |(seat, host)| members[..seat].contains(host);
    let numbers = [roster.epoch, after.term, after.index];
    members.len() <= SEATS_MAX
        && incarnations.len() == members.len()
        && tickets.len().max(survivors.len()) <= SEATS_MAX
        && !members.iter().enumerate().any(is_repeated)
        && !members.iter().skip(1).any(|&host| host == roster.group)
        && numbers.iter().chain(incarnations).all(|&number| number < NUMBER_MAX)
}

/// The roster itself, whichever way this copy has come.
pub fn bare(roster: &Roster) -> Roster {
    Roster { shut_outs: None, ..roster.clone() }
}

/// What covers both.
pub fn merge(one: Involvement, other: Involvement) -> Involvement {
    Involvement { term: one.term.max(other.term), seats: one.seats | other.seats }
}

pub fn first_roster(map: &Placement, group: HostId) -> Option<Roster> {
    map.state(group)?;
    let members = [&[group], map.guardians(group)].concat();
    Some(Roster { group, incarnations: vec![0; members.len()], members, ..Roster::default() })
}

impl Directory {
    pub fn new(config: &Config) -> Self {
        let (host, map, grace) = (config.host, config.placement.clone(), config.grace);
        Self {
            host,
            map,
            grace,
            machine: config.machine,
            disks_are_never_restored: config.disks_are_never_restored,
            trusts_vouchers: false,
            changed: BTreeMap::new(),
            written_in: BTreeMap::new(),
            bytes: 0,
        }
    }

    pub fn roster(&self, group: HostId) -> Option<Roster> {
        self.changed.get(&group).cloned().or_else(|| first_roster(&self.map, group))
    }

    pub fn changed(&self) -> impl Iterator<Item = &Roster> {
        self.changed.values()
    }

    pub fn epoch(&self, group: HostId) -> u64 {
        self.changed.get(&group).map_or(0, |roster| roster.epoch)
    }

    /// The members other than the ward, an executor included.
    pub fn guardians(&self, ward: HostId) -> &[HostId] {
        match self.changed.get(&ward) {
            Some(roster) => roster.members.strip_prefix(&[ward]).unwrap_or(&roster.members),
            None => self.map.guardians(ward),
        }
    }

    pub fn is_dissolved(&self, group: HostId) -> bool {
        self.changed.get(&group).is_some_and(|roster| roster.members.is_empty())
    }

    /// What the map says of reopenings of that epoch in which `host` was to take part.
    pub fn involvement(&self, roster: &Roster, host: HostId) -> Option<Involvement> {
        let reopenings = self.map.reopenings().iter().filter(|it| {
            (it.group, it.epoch) == (roster.group, roster.epoch) && it.survivors.contains(&host)
        });
        let involvements = reopenings.map(|it| {
            let seats = roster.members.iter().rev().map(|host| it.survivors.contains(host));
            let seats = seats.fold(0, |seats, has_survived| seats << 1 | u64::from(has_survived));
            Involvement { term: it.term.unwrap_or(u64::MAX), seats }
        });
        involvements.reduce(merge)
    }

    /// Equal on hosts that know the same.
    pub fn digest(&self) -> u64 {
        FxBuildHasher.hash_one(Vec::from_iter(self.changed().map(|it| (it.group, it.epoch))))
    }

    /// The rosters that the map holds and that it has yet to learn, the latest first.
    pub fn news_in_map(&self) -> Vec<Roster> {
        let mut news = self.map.rosters().to_vec();
        news.retain(|roster| roster.epoch > self.epoch(roster.group));
        news.sort_by_key(|roster| Reverse(roster.epoch));
        news
    }

    /// This host's copy of a roster that it has found committed, or in the map.
    pub fn found(&self, roster: Roster) -> Roster {
        Roster { shut_outs: self.shut_outs(), ..roster }
    }

    /// As a message or a roster says it.
    pub fn shut_outs(&self) -> Option<u32> {
        Some(self.map.shut_outs()).filter(|&count| count > 0)
    }

    /// Whether it may take this from a peer. An honest one that knows of more shut-outs is about to tell
    /// of them. No group shrinks, since a deceived host that took itself for a whole group could
    /// commit rosters of its own. A ward loses its seat only by a decree, so that must come first.
    pub fn may_hear(&self, roster: &Roster) -> bool {
        let at_first = 1 + self.map.guardians(roster.group).len();
        let grown = if at_first < copysets::GROWS_FROM { 0 } else { copysets::GROWS_TO };
        let size = roster.members.len();
        let has_fit_size = size == 0 || (at_first..=at_first.max(grown)).contains(&size);
        let is_decreed = roster.members.contains(&roster.group)
            || self.map.state(roster.group) == Some(State::Removed);
        roster.shut_outs() <= self.map.shut_outs()
            && is_decreed
            && (self.map.state(roster.group).is_none() || has_fit_size)
    }

    /// As a message says it.
    pub fn seal_of(&self, group: HostId) -> Option<u32> {
        Some(self.map.seal_of(group)).filter(|&count| count > 0)
    }

    /// Whether it may rest on a key that was shut out, and a seal shows that it did not exist before.
    pub fn is_refuted(&self, roster: &Roster) -> bool {
        let is_suspect = |it: &Roster| it.shut_outs() < self.map.seal_of(it.group);
        let cleared = self.changed.get(&roster.group).filter(|it| !is_suspect(it));
        let signed = || self.map.rosters().iter().filter(|it| it.group == roster.group);
        roster.epoch > 0
            && is_suspect(roster)
            && signed().all(|it| it.epoch <= roster.epoch)
            && signed().chain(cleared).all(|it| bare(it) != bare(roster))
    }

    /// Returns the groups whose rosters it has forgotten.
    pub fn forget_refuted(&mut self) -> Vec<HostId> {
        let refuted = self.changed().filter(|it| self.is_refuted(it));
        let groups = Vec::from_iter(refuted.map(|it| it.group));
        for group in &groups {
            tracing::warn!(group, "it forgets a roster that it may have from a key which is void");
            self.changed.remove(group);
        }
        groups
    }

    /// True if it is news, or a copy that claims more shut-outs.
    pub fn learn(&mut self, roster: &Roster) -> bool {
        let is_safer =
            |own: &Roster| own.shut_outs() < roster.shut_outs() && bare(own) == bare(roster);
        let is_news = (roster.epoch > self.epoch(roster.group)
            || self.changed.get(&roster.group).is_some_and(is_safer))
            && is_sensible(roster)
            && !self.is_refuted(roster);
        if is_news {
            self.changed.insert(roster.group, roster.clone());
            self.bytes = self.changed().map(|it| frame(it).encoded_len() as u64 + 20).sum();
        }
        is_news
    }

    /// Takes a roster that a start has found in this segment.
    pub fn recover(&mut self, roster: &Roster, segment: u64) {
        self.learn(roster);
        if self.changed.get(&roster.group) == Some(roster) {
            self.written_in.insert(roster.group, segment);
        }
    }

    pub fn write(&mut self, group: HostId, disk: &mut Disk) {
        self.written_in.insert(group, disk.write(&frame(&self.changed[&group])).segment);
    }

    /// Makes sure that recovery needs no roster from the segments below `horizon`.
    pub fn save_beyond(&mut self, horizon: u64, disk: &mut Disk) {
        let is_old = |group: &HostId| self.written_in.get(group).is_none_or(|&it| it < horizon);
        for group in Vec::from_iter(self.changed.keys().copied().filter(is_old)) {
            self.write(group, disk);
        }
    }

    /// What it takes on the disk.
    pub fn live_bytes(&self) -> u64 {
        self.bytes
    }

    /// A seat whose holder the operator wants out of it. A ward keeps its own until it is removed.
    pub fn seat_to_vacate(&self, roster: &Roster) -> Option<usize> {
        let state = |seat: usize| self.map.state(roster.members[seat]);
        let must_leave = |&seat: &usize| match state(seat) {
            Some(State::Draining) => seat != WARD || roster.members[seat] != roster.group,
            state => state == Some(State::Removed),
        };
        let seats = (0..roster.members.len()).filter(must_leave);
        seats
            .filter(|&seat| self.candidates(roster, seat).next().is_some())
            .max_by_key(|&seat| state(seat))
    }

    /// The hosts that may take a seat: active, no edge host, and in no other member's domain.
    fn candidates(&self, roster: &Roster, seat: usize) -> impl Iterator<Item = HostId> {
        let sites = self.map.sites();
        let stayers = roster.members.iter().filter(|&host| Some(host) != roster.members.get(seat));
        let taken: Option<Vec<_>> =
            stayers.map(|&host| Some(sites.get(host as usize)?.domain)).collect();
        (0..).zip(sites).filter_map(move |(host, site)| {
            let is_free = !taken.as_ref()?.contains(&site.domain);
            let is_fit = site.state == State::Active && !site.edge;
            (is_free && is_fit && !roster.members.contains(&host)).then_some(host)
        })
    }

    /// The same, the best first.
    pub fn successors(&self, roster: &Roster, seat: usize) -> Vec<HostId> {
        let mut stayers = roster.members.clone();
        stayers.retain(|host| Some(host) != roster.members.get(seat));
        let groups = (0..self.map.hosts()).filter_map(|group| Some(self.roster(group)?.members));
        let mut candidates = Vec::from_iter(self.candidates(roster, seat));
        copysets::sort_successors(&mut candidates, &stayers, groups);
        candidates
    }
}

fn frame(roster: &Roster) -> Frame {
    Frame { group: roster.group, applied: 0, content: Some(roster.clone().into()) }
}
