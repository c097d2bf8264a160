//! Groups of six, which recover by counting answers, and what a start costs in a large fleet.

use amalgam_core::{Placement, Site, State, copysets, log::MemoryStorage, replica::census_panel};
use amalgam_wire::HostId;

use crate::{
    stories::open,
    world::{NO_DISK_WAS_RESTORED, World, ms},
};

impl World {
    /// Host 0 forces 100 records that these two guardians miss, and then all hosts lose power.
    /// Returns the disks from before those records.
    fn commit_and_lose_power(&mut self, laggards: [HostId; 2]) -> Vec<MemoryStorage> {
        let backups = (0..6).map(|host| self.process(host).storage.clone()).collect();
        self.weather.cuts.extend(laggards.map(|laggard| (0, laggard)));
        self.force(100);
        self.runs.clone().into_iter().for_each(|run| self.kill(run));
        self.pass(ms(10));
        self.weather.cuts.clear();
        backups
    }

    fn records_of_host_0(&self) -> Option<u64> {
        self.process(0).replicas.own_ledger().stream("hoarding").map(|it| it.next)
    }
}

#[test]
fn six_replicas_open_after_a_power_loss_with_any_host_down_and_any_two_bad_disks() {
    // A second of that is the wait for the sixth.
    assert_open_after_a_power_loss_within(1350);
}

// Known issue: journal/bugs/power-loss-waits-a-second-for-a-dead-host.md
#[test]
#[should_panic(expected = "they open late")]
fn six_replicas_open_half_a_second_after_a_power_loss_with_any_host_down() {
    assert_open_after_a_power_loss_within(500);
}

fn assert_open_after_a_power_loss_within(limit_ms: u64) {
    let pairs = (0..6).flat_map(|old| (0..6).map(move |other| (old, other)));
    let cases = pairs.flat_map(|(old, other)| (1..6).map(move |down| [old, other, down]));
    for case @ [old, other, down] in cases.filter(|[a, b, c]| a != b && b != c && a != c) {
        for is_other_empty in [false, true] {
            let mut world = open(0, 6);
            let backups = world.commit_and_lose_power([3, 5]);
            world.shelf.insert(old, backups[old as usize].clone());
            let disk =
                if is_other_empty { MemoryStorage::new() } else { backups[other as usize].clone() };
            world.shelf.insert(other, disk);
            (0..6).filter(|&host| host != down).for_each(|host| world.start(host));
            let took = world.reopen().unwrap_or_else(|| panic!("{case:?} stays closed"));
            assert!(took < ms(limit_ms), "they open late: {case:?}");
            assert_eq!(world.records_of_host_0(), Some(100), "{case:?}");
            world.force(1);
        }
    }
}

#[test]
fn four_rebooted_replicas_of_six_wait_for_a_fifth() {
    let mut world = open(0, 6);
    let backups = world.commit_and_lose_power([3, 5]);
    (0..2).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    [3, 5].into_iter().for_each(|host| world.start(host));
    world.pass(ms(60_000));
    let standing = world.process(0).replicas.standing_in_words();
    assert!(standing.contains("host 2") && standing.contains("host 4"), "{standing}");
    world.start(4);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

#[test]
fn two_empty_disks_and_an_old_one_wait_for_the_sixth_replica() {
    let mut world = open(0, 6);
    let backups = world.commit_and_lose_power([3, 5]);
    world.start_from(0, backups[0].clone());
    (1..3).for_each(|host| world.start_from(host, MemoryStorage::new()));
    [3, 5].into_iter().for_each(|host| world.start(host));
    assert_eq!(world.reopen(), None);
    world.start(4);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

#[test]
fn three_old_disks_lose_nothing_if_the_sixth_replica_is_only_a_moment_late() {
    let mut world = open(0, 6);
    let backups = world.commit_and_lose_power([3, 5]);
    (0..3).for_each(|host| world.start_from(host, backups[host as usize].clone()));
    [3, 5].into_iter().for_each(|host| world.start(host));
    world.pass(ms(100));
    world.start(4);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

#[test]
fn four_rebooted_replicas_of_six_open_on_the_operators_word() {
    let mut world = open(0, 6);
    world.commit_and_lose_power([3, 5]);
    (0..4).for_each(|host| world.start(host));
    assert_eq!(world.reopen(), None);
    world.assure(0..4, NO_DISK_WAS_RESTORED);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

#[test]
fn six_replicas_open_after_a_power_loss_while_the_rest_of_the_fleet_stays_down() {
    let mut world = World::new(0, 18, 6);
    world.pass(ms(500));
    world.commit_and_lose_power([3, 5]);
    (0..5).for_each(|host| world.start(host));
    world.reopen().unwrap();
    assert_eq!(world.count("censuses"), 0);
}

#[test]
fn a_machine_that_goes_back_with_its_marker_misleads_no_empty_disk_among_six() {
    let mut world = open(0, 6);
    let (disk, marker) = (world.process(1).storage.clone(), world.process(1).replicas.marker());
    world.weather.cuts.extend([(0, 3), (0, 5)]);
    world.force(100);
    [0, 1, 2, 4].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.pass(ms(10));
    world.weather.cuts.clear();
    world.markers.insert(1, marker);
    world.start_from(1, disk);
    world.start_from(0, MemoryStorage::new());
    assert_eq!(world.reopen(), None);
    world.start(2);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

/// Hosts 4 and 5 miss the commit. Of the four that have it, one goes back with its marker, one has a bad disk, and the
/// other two are away at first.
#[test]
fn six_replicas_keep_every_commit_beside_any_reverted_machine_and_any_bad_disk() {
    let pairs = (0..4).flat_map(|reverted| (0..4).map(move |bad| (reverted, bad)));
    for (seed, (reverted, bad)) in (0..).zip(pairs.filter(|(reverted, bad)| reverted != bad)) {
        for is_empty in [false, true] {
            let mut world = open(seed, 6);
            let disks = Vec::from_iter((0..4).map(|host| world.process(host).storage.clone()));
            let marker = world.process(reverted).replicas.marker();
            world.weather.cuts.extend([(0, 4), (0, 5)]);
            world.force(100);
            (0..4).for_each(|host| world.kill(world.runs[host]));
            world.pass(ms(10));
            world.weather.cuts.clear();

            world.markers.insert(reverted, marker);
            world.start_from(reverted, disks[reverted as usize].clone());
            let disk = if is_empty { MemoryStorage::new() } else { disks[bad as usize].clone() };
            world.start_from(bad, disk);
            world.pass(ms(5000));
            (0..4).filter(|it| ![reverted, bad].contains(it)).for_each(|host| world.start(host));
            world.reopen().unwrap();
            assert_eq!(world.records_of_host_0(), Some(100), "{reverted}, {bad}, {is_empty}");
        }
    }
}

#[test]
fn a_lost_disk_beside_two_dead_hosts_is_rebuilt_on_the_operators_word() {
    let mut world = open(0, 6);
    world.force(100);
    [0, 4, 5].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.start_from(0, MemoryStorage::new());
    assert_eq!(world.reopen(), None);
    world.assure([0], NO_DISK_WAS_RESTORED);
    world.reopen().unwrap();
    assert_eq!(world.records_of_host_0(), Some(100));
}

// Known issue: journal/bugs/reboot-beside-two-dead-hosts.md
#[test]
#[should_panic(expected = "four of six hosts run")]
fn a_machine_may_reboot_while_two_of_six_hosts_are_down() {
    let mut world = open(0, 6);
    [0, 4, 5].into_iter().for_each(|host| world.kill(world.runs[host]));
    world.start(0);
    world.reopen().expect("four of six hosts run");
}

fn in_copysets(hosts: u32, replicas: usize) -> Placement {
    let site = |domain| Site { guardians: Vec::new(), domain, edge: false, state: State::Active };
    let sites = Vec::from_iter((0..hosts).map(site));
    let planned = copysets::plan(&sites, replicas).unwrap();
    let sites = sites.into_iter().zip(planned).map(|(site, guardians)| Site { guardians, ..site });
    Placement::of(sites.collect())
}

#[test]
fn a_start_and_a_healed_partition_cost_each_host_the_same_in_a_fleet_ten_times_as_large() {
    for replicas in [4, 6] {
        let [small, large] = [24, 240].map(|hosts| {
            let mut world = World::placed(0, in_copysets(hosts, replicas));
            let cost_of_opening = |world: &mut World| {
                world.pass(ms(1000));
                assert!((0..hosts).all(|host| world.process(host).ward.is_open));
                std::mem::take(&mut world.messages_sent) / u64::from(hosts)
            };
            let first_start = cost_of_opening(&mut world);

            world.runs.clone().into_iter().for_each(|run| world.kill(run));
            let pairs = (0..hosts).flat_map(|from| (0..hosts).map(move |to| (from, to)));
            world.weather.cuts =
                pairs.filter(|(from, to)| 2 * from / hosts != 2 * to / hosts).collect();
            (0..hosts).for_each(|host| world.start(host));
            world.pass(ms(1000));
            world.weather.cuts.clear();
            [first_start, cost_of_opening(&mut world)]
        });
        println!("{replicas} replicas: {small:?} and {large:?} messages for each host");
        assert!((0..2).all(|it| 2 * large[it] < 3 * small[it]), "{small:?} and {large:?}");
    }
}

#[test]
fn no_host_is_on_many_more_panels_than_others_and_a_new_host_takes_one_place_at_most() {
    let (map, mut duties) = (in_copysets(1000, 4), [0; 1000]);
    let grown = Placement::of([map.sites(), &map.sites()[..1]].concat());
    for group in 0..1000 {
        let panel = census_panel(&map, group);
        panel.iter().for_each(|&host| duties[host as usize] += 1);
        assert!(census_panel(&grown, group).iter().all(|it| *it == 1000 || panel.contains(it)));
    }
    assert!(duties.iter().all(|&panels| panels <= 4 * 12), "{duties:?}");
}
