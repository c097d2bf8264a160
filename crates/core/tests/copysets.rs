//! The placement of guardians, and how often it leaves a group without a majority.
//! With `--nocapture` this prints the tables of `journal/copysets.md`.

use std::collections::BTreeSet;

use amalgam_core::{Site, State, copysets};
use amalgam_wire::HostId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

/// Each site has the guardians of the moment.
struct Fleet {
    sites: Vec<Site>,
    replicas: usize,
}

fn site(domain: u32) -> Site {
    Site { guardians: Vec::new(), domain, edge: false, state: State::Active }
}

fn machines(count: u32, hosts_each: u32) -> Vec<Site> {
    (0..count * hosts_each).map(|host| site(host / hosts_each)).collect()
}

impl Fleet {
    fn new(mut sites: Vec<Site>, replicas: usize) -> Option<Self> {
        let planned = copysets::plan(&sites, replicas)?;
        sites.iter_mut().zip(planned).for_each(|(site, guardians)| site.guardians = guardians);
        Some(Self { sites, replicas })
    }

    fn hosts(&self) -> Vec<HostId> {
        let hosts = (0..).zip(&self.sites).filter(|(_, site)| site.state != State::Removed);
        hosts.map(|(host, _)| host).collect()
    }

    fn members(&self, ward: HostId) -> Vec<HostId> {
        [&[ward], &self.sites[ward as usize].guardians[..]].concat()
    }

    fn groups(&self) -> Vec<Vec<HostId>> {
        self.hosts().into_iter().map(|ward| self.members(ward)).collect()
    }

    fn sets(&self) -> BTreeSet<BTreeSet<HostId>> {
        self.groups().into_iter().map(BTreeSet::from_iter).collect()
    }

    fn duties_max(&self) -> usize {
        let groups = self.groups();
        let duties = |host| groups.iter().filter(|it| it[1..].contains(&host)).count();
        self.hosts().into_iter().map(duties).max().unwrap()
    }

    fn domain(&self, host: HostId) -> u32 {
        self.sites[host as usize].domain
    }

    fn assert_fit(&self, ward: HostId) {
        assert_eq!(self.members(ward).len(), self.replicas);
        self.assert_apart(ward);
    }

    fn assert_apart(&self, ward: HostId) {
        let domains = BTreeSet::from_iter(self.members(ward).iter().map(|&it| self.domain(it)));
        assert_eq!(domains.len(), self.members(ward).len(), "{:?}", self.members(ward));
        assert!(self.members(ward)[1..].iter().all(|&host| !self.sites[host as usize].edge));
    }

    fn seat(&mut self, ward: HostId, from: HostId, to: HostId) {
        let guardians = &mut self.sites[ward as usize].guardians;
        *guardians.iter_mut().find(|host| **host == from).unwrap() = to;
        self.assert_apart(ward);
    }

    fn successor(&self, stayers: &[HostId], leaver: HostId, groups: &[Vec<HostId>]) -> HostId {
        let mut candidates = self.hosts();
        candidates.retain(|&host| {
            let is_free = stayers.iter().all(|&it| self.domain(it) != self.domain(host));
            is_free && host != leaver && !self.sites[host as usize].edge
        });
        copysets::sort_successors(&mut candidates, stayers, groups.iter().cloned());
        candidates[0]
    }

    /// As `amalgam fleet add` does it: one guardian after another.
    fn add(&mut self, site: Site) {
        let (mut candidates, mut guardians) = (self.hosts(), Vec::new());
        candidates.retain(|&it| self.domain(it) != site.domain && !self.sites[it as usize].edge);
        while guardians.len() + 1 < self.replicas {
            copysets::sort_successors(&mut candidates, &guardians, self.groups());
            let guardian = candidates[0];
            candidates.retain(|&host| self.domain(host) != self.domain(guardian));
            guardians.push(guardian);
        }
        self.sites.push(Site { guardians, ..site });
    }

    /// All its groups choose at the same moment, so none sees the choice of another.
    fn vacate(&mut self, leaver: HostId) {
        let groups = self.groups();
        for members in groups.iter().filter(|members| members[1..].contains(&leaver)) {
            let stayers = Vec::from_iter(members.iter().copied().filter(|&it| it != leaver));
            self.seat(members[0], leaver, self.successor(&stayers, leaver, &groups));
        }
    }

    fn remove(&mut self, host: HostId) {
        self.sites[host as usize].state = State::Removed;
        self.vacate(host);
    }

    /// Returns the number of moves.
    fn regroup(&mut self) -> usize {
        let mut moves = 0;
        for (ward, planned) in (0..).zip(copysets::plan(&self.sites, self.replicas).unwrap()) {
            for step in copysets::steps(&self.sites, &self.members(ward)[1..], &planned) {
                match step.leaver {
                    Some(leaver) => self.seat(ward, leaver, step.newcomer),
                    None => self.sites[ward as usize].guardians.push(step.newcomer),
                }
                self.assert_apart(ward);
                moves += 1;
            }
        }
        moves
    }

    /// A host is added, or is removed, or is dead for so long that it loses its seats and then returns.
    fn change(&mut self, size: usize, domains: u32, random: &mut SmallRng) {
        let host = *self.hosts().choose(random).unwrap();
        match random.random_range(0..3) {
            0 => self.vacate(host),
            _ if self.hosts().len() + random.random_range(0..8) >= size + 4 => self.remove(host),
            _ => self.add(site(random.random_range(0..domains))),
        }
    }

    /// In percent of the draws of 2, 4, 8 and 16 hosts that stay down.
    fn stalls(&self, name: &str) -> [f64; 4] {
        const DRAWS: usize = 20_000;
        let (hosts, sets, random) = (self.hosts(), self.sets(), &mut SmallRng::seed_from_u64(1));
        let mut sets_of = vec![Vec::new(); self.sites.len()];
        for set in &sets {
            set.iter().for_each(|&host| sets_of[host as usize].push(set));
        }
        let stalls = [2, 4, 8, 16].map(|count| {
            let is_stalled = |_: &usize| {
                let down = Vec::from_iter(hosts.choose_multiple(random, count));
                let mut struck = down.iter().flat_map(|&&host| &sets_of[host as usize]);
                struck.any(|set| 2 * down.iter().filter(|it| set.contains(it)).count() >= set.len())
            };
            100.0 * (0..DRAWS).filter(is_stalled).count() as f64 / DRAWS as f64
        });
        let (hosts, sets, duties) = (hosts.len(), sets.len(), self.duties_max());
        let row = stalls.map(|share| format!("{share:.2}")).join(" | ");
        println!("| {} | {name} | {hosts} | {sets} | {duties} | {row} |", self.replicas);
        stalls
    }
}

#[test]
fn hosts_guard_each_other_and_those_left_over_cost_one_set_each() {
    for replicas in 2..=6 {
        for (count, hosts_each) in [(6, 1), (7, 1), (40, 1), (6, 3), (7, 8), (50, 8)] {
            let mut fleet = Fleet::new(machines(count, hosts_each), replicas).unwrap();
            let hosts = fleet.hosts().len();
            fleet.hosts().into_iter().for_each(|ward| fleet.assert_fit(ward));
            assert_eq!(fleet.sets().len(), hosts / replicas + hosts % replicas);
            assert!(fleet.duties_max() < replicas + (hosts % replicas).div_ceil(hosts / replicas));
            assert_eq!(fleet.regroup(), 0);
        }
    }
}

#[test]
fn edge_hosts_guard_nobody_and_are_spread_evenly() {
    let mut sites = machines(40, 1);
    sites[..24].iter_mut().for_each(|site| site.edge = true);
    let fleet = Fleet::new(sites, 4).unwrap();
    fleet.hosts().into_iter().for_each(|ward| fleet.assert_fit(ward));
    assert_eq!(fleet.duties_max(), 3 + (24 * 3_usize).div_ceil(16));
}

#[test]
fn too_few_domains_make_no_copyset() {
    assert!(Fleet::new(machines(3, 4), 4).is_none());
    assert!(Fleet::new(machines(3, 4), 3).is_some());
}

/// Taking one host from each of the largest domains, again and again, is known to give the most sets.
fn copysets_max(fleet: &Fleet) -> usize {
    let mut sizes = [0; 16];
    let guardians = fleet.hosts().into_iter().filter(|&host| !fleet.sites[host as usize].edge);
    guardians.for_each(|host| sizes[fleet.domain(host) as usize] += 1);
    let take_a_set = |_: &usize| {
        sizes.sort_by(|a, b| b.cmp(a));
        sizes[..fleet.replicas].iter_mut().for_each(|size| *size -= 1);
        sizes[fleet.replicas - 1] >= 0
    };
    (0..).take_while(take_a_set).count()
}

#[test]
fn any_fleet_is_brought_into_as_many_copysets_as_its_domains_allow_and_then_stays() {
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (replicas, domains) = (random.random_range(2..=6), random.random_range(8..16));
        let draw = |random: &mut SmallRng| {
            let domain = random.random_range(0..domains).min(random.random_range(0..domains));
            Site { edge: random.random_bool(0.1), ..site(domain) }
        };
        let mut fleet = Fleet::new(machines(domains, 1), replicas).unwrap();
        for _ in 0..4 {
            (0..random.random_range(0..20)).for_each(|_| fleet.add(draw(random)));
            fleet.vacate(*fleet.hosts().choose(random).unwrap());
            fleet.hosts()[domains as usize..].choose(random).inspect(|&&host| fleet.remove(host));
            fleet.regroup();
            let sets = fleet.hosts().len() - copysets_max(&fleet) * (replicas - 1);
            assert_eq!((fleet.sets().len(), fleet.regroup()), (sets, 0), "seed {seed}");
        }
    }
}

#[test]
fn the_groups_of_a_copyset_choose_the_same_successor_and_a_new_host_takes_its_place() {
    let mut fleet = Fleet::new(machines(100, 4), 4).unwrap();
    (0..4).for_each(|host| fleet.remove(host));
    assert_eq!((fleet.sets().len(), fleet.duties_max()), (100, 6));
    (0..4).for_each(|_| fleet.add(site(100)));
    fleet.regroup();
    assert_eq!((fleet.sets().len(), fleet.duties_max()), (100, 3));
}

#[test]
fn few_failures_stall_a_group_also_after_a_thousand_changes() {
    for (replicas, most) in [(4, [1.0, 5.0, 21.0, 64.0]), (6, [0.0, 0.1, 1.0, 7.5])] {
        let is_within = |stalls: [f64; 4]| stalls.iter().zip(most).all(|(&it, most)| it <= most);
        let new = || Fleet::new(machines(100, 4), replicas).unwrap();
        assert!(is_within(new().stalls("as `init` places them")));

        let (mut fleet, random) = (new(), &mut SmallRng::seed_from_u64(0));
        for changes in 1..=1000 {
            fleet.change(400, 100, random);
            if [10, 100, 1000].contains(&changes) {
                fleet.stalls(&format!("after {changes} changes"));
            }
        }
        assert!(fleet.duties_max() <= 4 * replicas);
        let moves = fleet.regroup();
        assert!(is_within(fleet.stalls(&format!("then regrouped, by {moves} moves"))));

        let (mut fleet, mut moves) = (new(), 0);
        for _ in 0..100 {
            (0..10).for_each(|_| fleet.change(400, 100, random));
            moves += fleet.regroup();
        }
        assert!(is_within(fleet.stalls(&format!("regrouped after every 10, by {moves} moves"))));

        let mut fleet = Fleet::new(machines(10, 4), replicas).unwrap();
        (40..400).for_each(|host| fleet.add(site(host / 4)));
        fleet.stalls("grown from 40 hosts");
        assert!(fleet.duties_max() <= 2 * replicas);
        fleet.regroup();
        assert!(is_within(fleet.stalls("then regrouped")));
    }
}

#[test]
fn copysets_of_four_grow_into_copysets_of_six_and_never_share_a_domain() {
    for (domains, hosts_each) in [(6, 1), (6, 2), (12, 1), (9, 4), (18, 22)] {
        let mut fleet = Fleet::new(machines(domains, hosts_each), 4).unwrap();
        fleet.replicas = 6;
        let (hosts, copies) = (fleet.hosts().len(), fleet.regroup());
        assert!((2 * hosts..=4 * hosts).contains(&copies), "{copies} for {hosts} hosts");
        fleet.hosts().into_iter().for_each(|ward| fleet.assert_fit(ward));
        assert_eq!((fleet.sets().len(), fleet.regroup()), (hosts / 6, 0));
    }
}
