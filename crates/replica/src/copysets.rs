//! Chooses guardians so that groups share their members.
//!
//! A group of four stalls when two of its members are down. The fewer different sets of members a
//! fleet has, the fewer pairs of hosts can do that. So hosts are divided into *copysets* (Cidon and
//! others, 2013): as many hosts as a log has replicas, in different failure domains, each guarded
//! by all the others. A host that is in no copyset borrows its guardians from a single one.
//!
//! [`plan`] divides a whole fleet. [`sort_successors`] is for one group that needs one new member.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use amalgam_wire::HostId;
use rustc_hash::FxBuildHasher;

use crate::{Site, State};

/// The smallest group that can grow while it runs. Smaller ones keep other records on their disks.
pub const GROWS_FROM: usize = 4;

/// So many replicas open by themselves after a power loss that leaves one down, even beside two old disks.
pub const GROWS_TO: usize = 6;

/// The guardians that each host should have, given those that its site names now. It makes as many
/// copysets as the failure domains allow, and keeps the ones that exist. None if there cannot be any.
pub fn plan(sites: &[Site], replicas: usize) -> Option<Vec<Vec<HostId>>> {
    if replicas <= 1 {
        return Some(vec![Vec::new(); sites.len()]);
    }
    let mut division = Division::begin(sites, replicas)?;
    while let Some(set) = division.sets.iter().position(|set| set.len() < replicas) {
        division.place_one_host(set);
    }
    Some(division.guardians())
}

/// One change to a group's members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// None if the group grows.
    pub leaver: Option<HostId>,
    /// The host that copies the log and joins.
    pub newcomer: HostId,
}

/// The way from the `present` guardians to the `planned` ones. A group grows as early as it can. But two
/// members never share a domain, so if one is in the newcomer's, that one leaves.
pub fn steps(sites: &[Site], present: &[HostId], planned: &[HostId]) -> Vec<Step> {
    let domain = |host: HostId| sites[host as usize].domain;
    let mut leavers = Vec::from_iter(present.iter().copied().filter(|it| !planned.contains(it)));
    let mut new_seats = present.len()..planned.len();
    let step = |&newcomer: &HostId| {
        let neighbour = leavers.iter().position(|&host| domain(host) == domain(newcomer));
        let leaver = neighbour.or_else(|| new_seats.next().is_none().then_some(0));
        Step { leaver: leaver.map(|at| leavers.remove(at)), newcomer }
    };
    planned.iter().filter(|host| !present.contains(host)).map(step).collect()
}

/// Sorts the hosts that could join `stayers` in a group, the best first. `groups` are the members
/// of all groups, the ward first.
///
/// The best completes a set that is in use already, and the next best guards the fewest groups. A tie
/// is broken by a hash of `stayers`. So all groups of a copyset choose the same host without talking
/// to each other, and the groups of other copysets choose others.
pub fn sort_successors(
    candidates: &mut [HostId],
    stayers: &[HostId],
    groups: impl IntoIterator<Item = Vec<HostId>>,
) {
    let stayers = BTreeSet::from_iter(stayers);
    let (mut duties, mut mates) = (BTreeMap::<HostId, u32>::new(), BTreeSet::new());
    for members in groups {
        members.iter().skip(1).for_each(|&host| *duties.entry(host).or_default() += 1);
        if stayers.iter().all(|host| members.contains(host)) {
            mates.extend(members);
        }
    }
    candidates.sort_by_cached_key(|host| {
        let lot = FxBuildHasher.hash_one((host, &stayers));
        (!mates.contains(host), duties.get(host).copied(), lot)
    });
}

/// A fleet on its way into copysets.
struct Division<'a> {
    sites: &'a [Site],
    replicas: usize,
    sets: Vec<Vec<HostId>>,
    /// The hosts that may guard others, and are in no set so far.
    loose: BTreeSet<HostId>,
}

impl<'a> Division<'a> {
    /// Hosts whose groups have the same members stay together, those that are most numerous first.
    fn begin(sites: &'a [Site], replicas: usize) -> Option<Self> {
        let may_guard = |(_, site): &(HostId, &Site)| site.state == State::Active && !site.edge;
        let (mut by_members, mut domain_sizes) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        let mut loose = BTreeSet::new();
        for (host, site) in (0..).zip(sites).filter(may_guard) {
            loose.insert(host);
            *domain_sizes.entry(site.domain).or_insert(0) += 1;
            if !site.guardians.is_empty() {
                let members = BTreeSet::from_iter(site.guardians.iter().copied().chain([host]));
                by_members.entry(members).or_default().push(host);
            }
        }
        // A domain has at most one host in each set.
        let places = |sets: usize| domain_sizes.values().map(|&it| sets.min(it)).sum::<usize>();
        let count = (1..=loose.len() / replicas).rfind(|&sets| places(sets) >= sets * replicas)?;

        let mut sets = Vec::from_iter(by_members.into_values());
        sets.sort_by_key(|set| Reverse(set.len()));
        sets.resize(count, Vec::new());
        sets.iter().flatten().for_each(|host| _ = loose.remove(host));
        Some(Self { sites, replicas, sets, loose })
    }

    /// Puts one loose host into a set. If none fits the set that is `wanting`, one goes into another
    /// set. If that was full, it has a member in a domain that `wanting` lacks, who moves there.
    fn place_one_host(&mut self, wanting: usize) {
        let best_for = |set: usize| {
            let members = &self.sets[set];
            let fitting = self.loose.iter().copied().filter(|&host| self.fits(host, members));
            Some((set, fitting.min_by_key(|&host| Reverse(self.ties(host, members)))?))
        };
        let (set, host) = (best_for(wanting).or_else(|| (0..self.sets.len()).find_map(best_for)))
            .expect("there are no more sets than the domains can fill");
        self.loose.remove(&host);
        if self.sets[set].len() == self.replicas {
            let mover = self.sets[set].iter().position(|&it| self.fits(it, &self.sets[wanting]));
            let mover = self.sets[set].remove(mover.expect("a full set has more domains"));
            self.sets[wanting].push(mover);
        }
        self.sets[set].push(host);
    }

    /// The members of a set guard each other. The other hosts are spread evenly over the sets, and
    /// keep their guardians where that allows.
    fn guardians(&self) -> Vec<Vec<HostId>> {
        let mut guardians = vec![Vec::new(); self.sites.len()];
        for set in &self.sets {
            for &ward in set {
                guardians[ward as usize] = set.iter().copied().filter(|&it| it != ward).collect();
            }
        }
        let is_borrower =
            |&ward: &usize| guardians[ward].is_empty() && self.sites[ward].state != State::Removed;
        let borrowers = Vec::from_iter((0..self.sites.len()).filter(is_borrower));
        let share = borrowers.len().div_ceil(self.sets.len());
        let (mut loans, mut duties) = (vec![0; self.sets.len()], vec![0; self.sites.len()]);
        for ward in borrowers {
            let Site { guardians: present, domain, .. } = &self.sites[ward];
            let kept = |set: usize| self.sets[set].iter().filter(|it| present.contains(it)).count();
            let set = (0..self.sets.len())
                .min_by_key(|&set| (loans[set] >= share, Reverse(kept(set)), loans[set]))
                .expect("there is a set");
            let mut lent = self.sets[set].clone();
            lent.retain(|&host| self.sites[host as usize].domain != *domain);
            lent.sort_by_key(|host| (!present.contains(host), duties[*host as usize]));
            lent.truncate(self.replicas - 1);
            loans[set] += 1;
            lent.iter().for_each(|&host| duties[host as usize] += 1);
            guardians[ward] = lent;
        }
        guardians
    }

    fn fits(&self, host: HostId, set: &[HostId]) -> bool {
        let domain = |host: HostId| self.sites[host as usize].domain;
        set.iter().all(|&member| domain(member) != domain(host))
    }

    /// How many seats need not move if this host joins these.
    fn ties(&self, host: HostId, set: &[HostId]) -> usize {
        let guards =
            |guardian, ward: HostId| self.sites[ward as usize].guardians.contains(&guardian);
        set.iter().map(|&it| usize::from(guards(host, it)) + usize::from(guards(it, host))).sum()
    }
}
