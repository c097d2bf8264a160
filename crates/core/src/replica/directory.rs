//! Who guards whom, as far as this host knows.
//!
//! A roster exists only once its group has committed it. So it may be out of date but is never
//! false, and anybody may pass it on. A host also keeps the rosters that leave it out, so that a
//! late message cannot make it start a replica again in a group that it has left.

use std::{cmp::Reverse, collections::BTreeMap, hash::BuildHasher, time::Duration};

use amalgam_wire::{
    HostId,
    replica::{Frame, Roster},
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

    /// True if it is news.
    pub fn learn(&mut self, roster: &Roster) -> bool {
        let is_news = roster.epoch > self.epoch(roster.group) && is_sensible(roster);
        if is_news {
            self.changed.insert(roster.group, roster.clone());
            self.bytes = self.changed().map(|it| frame(it).encoded_len() as u64 + 20).sum();
        }
        is_news
    }

    pub fn write(&mut self, group: HostId, disk: &mut Disk) {
        self.written_in.insert(group, disk.write(&frame(&self.changed[&group])).segment);
    }

    /// Makes sure that recovery needs no roster from the segments below `horizon`. After a start,
    /// the first pass writes them all.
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
        let stayers = roster.members.iter().filter(|&&host| host != roster.members[seat]);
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
        stayers.remove(seat);
        let groups = (0..self.map.hosts()).filter_map(|group| Some(self.roster(group)?.members));
        let mut candidates = Vec::from_iter(self.candidates(roster, seat));
        copysets::sort_successors(&mut candidates, &stayers, groups);
        candidates
    }
}

fn frame(roster: &Roster) -> Frame {
    Frame { group: roster.group, applied: 0, content: Some(roster.clone().into()) }
}
