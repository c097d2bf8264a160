//! Fewer than four replicas need the operator's word on rollbacks, or with three a VM generation.

use std::{fs, path::Path};

use amalgam_daemon::Cluster;
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::{Applied, Fault},
};
use amalgam_wire::HostId;
use anyhow::ensure;

use crate::{
    backup,
    fixture::*,
    fleet::{fleet, refused},
    settings::{OFF, ON, has_word, say},
    upgrade::files,
};

fn with_replicas(count: u32, replicas: u32) -> Fixture {
    Fixture::start(count, |spec| Spec {
        hosts: Hosts::New { count, replicas: Some(replicas) },
        ..spec
    })
}

/// Takes the word out of each map in the directory, as if release 0.3.0 had made them.
fn forget_word(directory: &Path, hosts: u32) {
    let hosts = (0..hosts).map(|host| directory.join(format!("host-{host}")));
    for map in hosts.chain([directory.into()]).map(|it| it.join("cluster.toml")) {
        let text = fs::read_to_string(&map).unwrap();
        fs::write(map, text.replace("machines_are_never_rolled_back = true\n", "")).unwrap();
    }
    assert!(!has_word(directory));
}

/// Each host has one dollar and is down, and nobody has given the word.
fn stopped_without_word(count: u32, replicas: u32) -> (Fixture, Vec<Applied>) {
    let cluster = with_replicas(count, replicas);
    cluster.deposit(0, &cluster.hosts());
    let down = (0..count).map(|host| cluster.apply(Fault::Kill, &[host]).unwrap()).collect();
    forget_word(cluster.directory(), count);
    (cluster, down)
}

fn wait_until_it_asks(cluster: &Fixture, host: HostId) {
    eventually(|| {
        let (_, said) = say(cluster.directory(), "fleet show --dir .");
        ensure!(said.contains(&format!("host {host}: it refuses: it serves nothing")), "{said}");
        assert_says(said, &format!("amalgam fleet set {ON}"));
        Ok(())
    });
}

#[test]
fn a_small_fleet_serves_nothing_and_changes_nothing_before_the_word_and_then_opens_whole() {
    for replicas in 1..=3 {
        let (cluster, down) = stopped_without_word(replicas, replicas);
        let all_files = || Vec::from_iter((0..replicas).map(|host| files(&cluster, host)));
        let before = all_files();
        down.into_iter().for_each(|it| cluster.heal(it).unwrap());
        (0..replicas).for_each(|host| wait_until_it_asks(&cluster, host));
        refused(cluster.directory(), "remove 0 --dead --yes", "no host answers");
        assert!(cluster.status(0).is_err() && all_files() == before);

        fleet(cluster.directory(), &format!("set {ON}"));
        cluster.wait_ready(LIMIT).unwrap();
        assert!((0..replicas).all(|host| cluster.balance(host) == 1));
        refused(cluster.directory(), &format!("set {OFF}"), "nothing was changed");
    }
}

#[test]
fn a_host_that_has_missed_the_word_hears_it_from_its_peers() {
    let (cluster, mut down) = stopped_without_word(3, 3);
    let late = down.pop().unwrap();
    down.into_iter().for_each(|it| cluster.heal(it).unwrap());
    (0..2).for_each(|host| wait_until_it_asks(&cluster, host));
    fleet(cluster.directory(), &format!("set {ON}"));
    cluster.heal(late).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    assert_eq!(cluster.balance(2), 1);
}

#[test]
fn a_vm_generation_stands_in_for_the_word_with_three_replicas_and_not_with_fewer() {
    let directory = tempfile::tempdir().unwrap();
    let (device, mut page) = (directory.path().join("vmclock"), [0; 112]);
    page[..4].copy_from_slice(b"VCLK");
    page[25] = 1;
    fs::write(&device, page).unwrap();
    let init = |hosts| {
        let set = format!("--set vmclock={}", device.display());
        say(directory.path(), &format!("init --dir new --hosts {hosts} --replicas {hosts} {set}"))
    };
    assert_says(init(1).1, &format!("add --set {ON}"));
    assert!(init(3).0);

    let new = directory.path().join("new");
    let spec = Spec { hosts: Hosts::Existing(vec![0, 1, 2]), ..Spec::new(BINARY, &new, 0) };
    let cluster = LocalCluster::start(spec.service("billing", ["freight", "billing"]));
    let cluster = Fixture::around(cluster.unwrap());
    cluster.deposit(0, &[1, 2]);
    assert!(!has_word(&new));
    fleet(&new, &format!("set {ON}"));
    cluster.during(Fault::Kill, &[2], || refused(&new, &format!("set {OFF}"), "Hosts 2 show no"));
    fleet(&new, &format!("set {OFF}"));
}

#[test]
fn no_new_cluster_has_two_five_or_seven_replicas() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["init", "up"] {
        for (replicas, instead) in [(0, 1), (2, 1), (5, 4), (7, 6), (8, 6)] {
            let args = format!("{command} --hosts 8 --dir . --replicas {replicas} --set {ON}");
            let (succeeded, said) = say(directory.path(), &args);
            assert!(!succeeded && !directory.path().join("cluster.toml").exists());
            assert_says(said, &format!("say --replicas {instead}"));
        }
    }
}

#[test]
fn a_cluster_of_two_five_or_seven_replicas_goes_on_and_restores_at_its_size() {
    for replicas in [2, 5, 7] {
        let cluster = with_replicas(replicas, replicas);
        let directory = cluster.directory();
        cluster.deposit(0, &[1]);
        backup::run(directory, "backup --dir . --to vault");
        let restored = backup::restore(directory, 1);
        let map = Cluster::load(&restored.layout().cluster_file()).unwrap();
        assert_eq!((map.first_replicas(), restored.balance(1)), (replicas, 1));
        if replicas > 2 {
            backup::refused(directory, "restore vault --dir two --replicas 2", "and not 2");
        }
    }
}

#[test]
fn a_restore_with_too_few_replicas_says_that_its_hosts_will_wait() {
    let cluster = Fixture::plain(4);
    backup::run(cluster.directory(), "backup --dir . --to vault");
    let restore =
        |args: &str| say(cluster.directory(), &format!("restore vault --replicas 3 {args}"));
    assert_says(restore("--dir one").1, &format!("amalgam fleet set {ON}"));
    let (succeeded, said) = restore(&format!("--dir two --set {ON}"));
    assert!(succeeded && !said.contains("will wait"), "{said}");
}

#[test]
fn up_gives_a_small_trial_the_word_by_itself() {
    let directory = tempfile::tempdir().unwrap();
    let up = |more: &str| {
        let (succeeded, said) = say(directory.path(), &format!("up --hosts 3 --dir . {more}"));
        assert!(say(directory.path(), "down --dir .").0);
        (succeeded, said)
    };
    assert_says(up(&format!("--set {OFF}")).1, "no VM generation");
    assert!(up("--set grace_s=100").0 && has_word(directory.path()));
    assert_says(up("--set grace_s=200").1, "has other settings");
    forget_word(directory.path(), 3);
    let (succeeded, said) = up("--set grace_s=100");
    assert!(succeeded && has_word(&directory.path().join("host-1")), "{said}");
}
