//! Daemons start on logs whose labels name the previous format.

use std::{collections::BTreeMap, fs, os::unix::fs::FileExt, path::PathBuf};

use amalgam_lab::faults::{Applied, Fault};
use amalgam_wire::HostId;
use anyhow::ensure;

use crate::{
    fixture::*,
    fleet::{fleet, refused},
};

pub fn files(cluster: &Fixture, host: HostId) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(cluster.layout().log(host)).unwrap().map(|it| it.unwrap().path());
    let paths = paths.chain([cluster.marker(host).unwrap()]);
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Takes the version out of the map, which 0.2.0 and earlier builds did not put there. All hosts must be down.
pub fn forget_protocol(cluster: &Fixture) {
    let hosts = cluster.hosts().into_iter().map(|host| cluster.layout().host(host));
    for map in hosts.chain([cluster.directory().into()]).map(|it| it.join("cluster.toml")) {
        let line = format!("protocol = {}\n", amalgam_wire::PEER_VERSION);
        fs::write(&map, fs::read_to_string(&map).unwrap().replace(&line, "")).unwrap();
    }
}

fn old_cluster() -> (Fixture, [Option<Applied>; 4]) {
    cluster_of_format(9)
}

/// Each host has one dollar and is down, and its map names no protocol.
fn cluster_of_format(format: u8) -> (Fixture, [Option<Applied>; 4]) {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[0, 1, 2, 3]);
    fleet(cluster.directory(), "show --wait");
    let down = [0, 1, 2, 3].map(|host| cluster.apply(Fault::Kill, &[host]).ok());
    forget_protocol(&cluster);
    for (path, mut bytes) in (0..4).flat_map(|host| files(&cluster, host)) {
        if bytes.starts_with(b"amalgam\n") {
            bytes[8] = format;
            let checksum = crc32c::crc32c(&bytes[..32]);
            bytes[32..36].copy_from_slice(&checksum.to_le_bytes());
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&bytes[..36], 0).unwrap();
        }
    }
    (cluster, down)
}

fn start(cluster: &Fixture, down: &mut [Option<Applied>]) {
    down.iter_mut().for_each(|it| cluster.heal(it.take().unwrap()).unwrap());
}

fn wait_until_it_misses(cluster: &Fixture, host: HostId, missing: &str) {
    wait_until_format_misses(cluster, 9, host, missing);
}

fn wait_until_format_misses(cluster: &Fixture, format: u8, host: HostId, missing: &str) {
    let words = format!(
        "host {host}: it refuses: waiting to upgrade its log from format {format} to 11, until these hosts run this version too: {missing}."
    );
    eventually(|| {
        let (_, said) = amalgam(cluster.directory(), &["fleet", "show", "--dir", "."]);
        ensure!(said.contains(&words), "{said}");
        Ok(())
    });
}

#[test]
fn no_log_is_converted_until_every_host_runs_the_new_version() {
    let (cluster, mut down) = old_cluster();
    let before = [0, 1, 2].map(|host| files(&cluster, host));
    start(&cluster, &mut down[..3]);
    (0..3).for_each(|host| wait_until_it_misses(&cluster, host, "3"));
    refused(cluster.directory(), "upgrade", "The upgrade waits for host 3");
    let stopped = cluster.terminate(0).unwrap();
    assert!([0, 1, 2].map(|host| files(&cluster, host)) == before);
    let log = fs::read_to_string(cluster.layout().host(0).join("daemon.out")).unwrap();
    assert_says(log, "waiting to upgrade its log");

    cluster.heal(stopped).unwrap();
    start(&cluster, &mut down[3..]);
    cluster.wait_ready(LIMIT).unwrap();
    assert_eq!([0, 1, 2, 3].map(|host| cluster.balance(host)), [1; 4]);
}

/// The latest format that any label of the host names.
fn format_of(cluster: &Fixture, host: HostId) -> Option<u8> {
    files(cluster, host).values().filter(|it| it.starts_with(b"amalgam\n")).map(|it| it[8]).max()
}

#[test]
fn a_fleet_that_was_never_finalized_stays_untouched_until_all_hosts_run_this_release() {
    let (cluster, mut down) = cluster_of_format(10);
    let before = files(&cluster, 0);
    start(&cluster, &mut down[..1]);
    wait_until_format_misses(&cluster, 10, 0, "1, 2, 3");
    refused(cluster.directory(), "show", "go to 0.3.0 first");
    assert!(files(&cluster, 0) == before);
    start(&cluster, &mut down[1..]);
    cluster.wait_ready(LIMIT).unwrap();
    assert_eq!([0, 1, 2, 3].map(|host| cluster.balance(host)), [1; 4]);
    assert_eq!(cluster.during(Fault::Kill, &[0], || format_of(&cluster, 0)), Some(11));
    refused(cluster.directory(), "upgrade", "no host can go back");
}

#[test]
fn labels_name_a_format_that_the_previous_release_reads_until_the_upgrade_is_finalized() {
    let (cluster, mut down) = cluster_of_format(10);
    let hosts = cluster.hosts().into_iter().map(|host| cluster.layout().host(host));
    for map in hosts.chain([cluster.directory().into()]).map(|it| it.join("cluster.toml")) {
        fs::write(&map, format!("protocol = 11\n{}", fs::read_to_string(&map).unwrap())).unwrap();
    }
    start(&cluster, &mut down);
    cluster.wait_ready(LIMIT).unwrap();
    cluster.deposit(0, &[0, 1]);
    assert_eq!(cluster.during(Fault::Kill, &[0], || format_of(&cluster, 0)), Some(10));
    fleet(cluster.directory(), "upgrade --finalize");
    cluster.during(Fault::Kill, &[0], || ());
    assert_eq!(cluster.during(Fault::Kill, &[0], || format_of(&cluster, 0)), Some(11));
}

#[test]
fn an_excused_host_follows_once_the_others_have_opened() {
    let (cluster, mut down) = old_cluster();
    start(&cluster, &mut down[..3]);
    (0..3).for_each(|host| wait_until_it_misses(&cluster, host, "3"));
    fleet(cluster.directory(), "upgrade --without 3");
    cluster.wait_ready(LIMIT).unwrap();
    cluster.deposit(0, &[0, 1]);

    // It does not wait for host 2 in its turn.
    let _dead = cluster.apply(Fault::Kill, &[2]).unwrap();
    start(&cluster, &mut down[3..]);
    assert_eq!([0, 3].map(|host| cluster.balance(host)), [2, 1]);
}

#[test]
fn a_host_with_an_empty_disk_does_not_make_another_convert() {
    let (cluster, mut down) = old_cluster();
    fs::remove_dir_all(cluster.layout().log(0)).unwrap();
    let before = files(&cluster, 1);
    start(&cluster, &mut down[..2]);
    wait_until_it_misses(&cluster, 1, "2, 3");
    assert!(files(&cluster, 1) == before);
}

#[test]
fn a_daemon_refuses_a_fleet_that_a_later_release_has_made() {
    let cluster = Fixture::plain(1);
    assert_says(
        &fleet(cluster.directory(), "upgrade --finalize")["message"],
        "The fleet uses protocol",
    );
    let _stopped = cluster.terminate(0).unwrap();
    forget_protocol(&cluster);
    let (before, map) = (files(&cluster, 0), cluster.layout().host(0).join("cluster.toml"));
    fs::write(&map, format!("protocol = 99\n{}", fs::read_to_string(&map).unwrap())).unwrap();
    let (succeeded, said) = amalgam(cluster.directory(), &["daemon", "host-0/amalgam.toml"]);
    assert_says(said, "upgraded to protocol 99");
    assert!(!succeeded && files(&cluster, 0) == before);
}

#[test]
fn a_host_with_an_empty_disk_writes_nothing_until_the_fleet_follows() {
    let (cluster, mut down) = old_cluster();
    fs::remove_dir_all(cluster.layout().log(0)).unwrap();
    start(&cluster, &mut down[..2]);
    wait_until_it_misses(&cluster, 1, "2, 3");
    let mut names = fs::read_dir(cluster.layout().log(0)).unwrap().map(|it| it.unwrap().path());
    let has_log = names.any(|it| it.extension().is_some_and(|it| it == "segment"));
    assert!(!has_log, "it has made a log that the earlier version refuses");
}

#[test]
fn an_empty_disk_waits_for_no_dead_host_of_a_fleet_that_has_yet_to_be_finalized() {
    let cluster = Fixture::plain(8);
    cluster.deposit(0, &[0]);
    cluster.during(Fault::Kill, &cluster.hosts(), || forget_protocol(&cluster));
    let _dead = cluster.apply(Fault::Kill, &[7]).unwrap();
    cluster.during(Fault::Wipe, &[0], || ());
    assert_eq!(cluster.balance(0), 1);
}
