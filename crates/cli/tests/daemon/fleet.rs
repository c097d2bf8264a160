//! `amalgam fleet` and SIGTERM, one change at a time. `upheaval.rs` has them all at once, under load.

use std::{collections::BTreeSet, fs, path::Path, process::Command, sync::mpsc, thread};

use amalgam_daemon::{Cluster, setup};
use amalgam_fleet::Fleet;
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use amalgam_wire::{HostId, Outcome};
use anyhow::ensure;
use serde_json::Value;

use crate::fixture::*;

/// Whether `amalgam fleet` succeeds in this directory, and all that it says.
pub fn try_fleet(directory: &Path, args: &str) -> (bool, String) {
    let args = format!("fleet {args} --dir . --timeout 90");
    amalgam(directory, &args.split(' ').collect::<Vec<_>>())
}

#[track_caller]
pub fn fleet(directory: &Path, args: &str) -> Value {
    let (succeeded, said) = try_fleet(directory, &format!("{args} --json"));
    assert!(succeeded, "fleet {args}: {said}");
    serde_json::Deserializer::from_str(&said).into_iter().next().unwrap().unwrap()
}

#[track_caller]
pub fn refused(directory: &Path, args: &str, why: &str) {
    let (succeeded, said) = try_fleet(directory, args);
    assert!(!succeeded, "fleet {args}: {said}");
    assert_says(said, why);
}

/// The same for a command that would wait for what is in its way.
#[track_caller]
pub fn gives_up(directory: &Path, args: &str, why: &str) {
    let args = format!("fleet {args} --dir . --timeout 2");
    let (succeeded, said) = amalgam(directory, &args.split(' ').collect::<Vec<_>>());
    assert!(!succeeded, "{args}: {said}");
    assert_says(said, why);
}

/// The operator's word that these machines are off.
pub fn off(hosts: &[HostId]) -> String {
    format!("--machines-off {}", Vec::from_iter(hosts.iter().map(HostId::to_string)).join(","))
}

/// Gives stopped hosts that were shut out new directories, with empty logs or with their old ones.
pub fn readmit(cluster: &Fixture, hosts: &[HostId], keep_logs: bool) {
    for &host in hosts {
        let (log, kept) = (cluster.layout().log(host), cluster.directory().join("kept-log"));
        fs::rename(&log, &kept).unwrap();
        fleet(cluster.directory(), &format!("replace {host} --old-machine-is-off"));
        if keep_logs {
            fs::remove_dir_all(&log).and_then(|()| fs::rename(&kept, &log)).unwrap();
        } else {
            fs::remove_dir_all(&kept).unwrap();
        }
    }
}

pub fn free_address() -> String {
    setup::loopback_sites(1).unwrap()[0].address.to_string()
}

pub fn add(directory: &Path) -> HostId {
    fleet(directory, &format!("add {}", free_address()))["host"].as_u64().unwrap() as HostId
}

pub fn members(report: &Value, ward: HostId) -> Vec<HostId> {
    let group = report["groups"].as_array().unwrap().iter().find(|group| group["ward"] == ward);
    serde_json::from_value(group.unwrap()["members"].clone()).unwrap()
}

pub fn start(directory: &Path, host: HostId) -> LocalCluster {
    let spec = Spec { hosts: Hosts::Existing(vec![host]), ..Spec::new(BINARY, directory, 0) };
    LocalCluster::start(spec.service("billing", ["freight", "billing"])).unwrap()
}

pub fn copy(from: &Path, files: &[&str]) -> tempfile::TempDir {
    let to = tempfile::tempdir().unwrap();
    files.iter().for_each(|file| _ = fs::copy(from.join(file), to.path().join(file)).unwrap());
    to
}

pub fn another_operator(cluster: &Fixture) -> tempfile::TempDir {
    copy(cluster.directory(), &["cluster.toml", "authority.pem", "authority.key"])
}

fn map(directory: &Path) -> String {
    format!("{:?}", Cluster::load(&directory.join("cluster.toml")).unwrap().hosts)
}

#[test]
fn operators_who_add_hosts_at_the_same_time_get_different_ones() {
    let cluster = Fixture::plain(4);
    let operators = [(); 4].map(|()| another_operator(&cluster));
    let added: Vec<_> = thread::scope(|scope| {
        let adding = operators.each_ref().map(|it| scope.spawn(|| (add(it.path()), it.path())));
        adding.map(|thread| thread.join().unwrap()).into()
    });
    let mut ids: Vec<_> = added.iter().map(|&(host, _)| host).collect();
    ids.sort_unstable();
    assert_eq!(ids, [4, 5, 6, 7]);

    let _running: Vec<_> = added.iter().map(|&(host, directory)| start(directory, host)).collect();
    fleet(cluster.directory(), "show --wait");
    cluster.deposit(0, &ids);
    for (host, directory) in added {
        assert_eq!(map(&directory.join(format!("host-{host}"))), map(cluster.directory()));
    }
}

/// With the old machine, the silent hosts may have given the same id to another host.
#[test]
fn a_replacement_does_not_make_up_the_majority_for_a_new_id() {
    let cluster = Fixture::plain(9);
    let directory = cluster.directory();
    let replaced = cluster.apply(Fault::Kill, &[4]).unwrap();
    let _rest = cluster.apply(Fault::Kill, &[5, 6, 7, 8]).unwrap();
    fleet(directory, "replace 4 --old-machine-is-off");
    cluster.heal(replaced).unwrap();
    eventually(|| amalgam_daemon::Probe::connect(&cluster.socket(4), LIMIT)?.status());
    refused(directory, &format!("add {}", free_address()), "only 4 of 9 do");
}

/// The one host that it shares with another such majority may have been restored since.
#[test]
fn nor_does_a_majority_of_one_give_out_an_id() {
    let cluster = Fixture::plain(9);
    let _rest = cluster.apply(Fault::Kill, &[5, 6, 7, 8]).unwrap();
    refused(cluster.directory(), &format!("add {}", free_address()), "only 5 of 9 do");
}

#[test]
fn a_host_that_was_down_through_many_changes_learns_them_from_its_peers_even_on_an_empty_disk() {
    let cluster = Fixture::plain(5);
    let directory = cluster.directory();
    cluster.deposit(0, &[4]);
    let wiped = cluster.apply(Fault::Wipe, &[4]).unwrap();
    let _added = start(directory, add(directory));
    for _ in 0..2 {
        refused(directory, "rotate --authority", "Missed: 4");
    }
    let missed = map(directory);
    assert_ne!(map(&cluster.layout().host(4)), missed);

    cluster.heal(wiped).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    cluster.deposit(4, &[4, 5]);
    assert_eq!((map(&cluster.layout().host(4)), cluster.balance(4)), (missed, 2));
    assert_eq!(fleet(directory, "show --wait")["authorities"].to_string(), "[0,1,2]");
    assert_eq!(fleet(directory, "rotate 4")["authorities"].to_string(), "[2]");
}

#[test]
fn a_host_that_could_not_store_a_change_takes_it_by_itself_once_it_can() {
    let cluster = Fixture::plain(4);
    let (directory, unable) = (cluster.directory(), cluster.layout().host(1));
    (0..4).for_each(|host| _ = cluster.deposit(host, &[0, 1, 2, 3]));
    // No file can be renamed to that, so the write fails as on a full disk.
    fs::create_dir(unable.join("cluster.changes")).unwrap();
    add(directory);
    // By then its peers have offered the change.
    thread::sleep(std::time::Duration::from_secs(3));
    fs::remove_dir(unable.join("cluster.changes")).unwrap();
    eventually(|| {
        ensure!(map(&unable) == map(directory), "it lacks the change");
        Ok(())
    });
}

#[test]
fn rotation_breaks_no_link_and_shuts_out_the_old_keys() {
    let cluster = Fixture::plain(4);
    let (directory, outdated) = (cluster.directory(), another_operator(&cluster));
    let stolen = |host| copy(&cluster.layout().host(host), &["host.pem", "host.key"]);
    let mut txn = cluster.begin(0).unwrap();
    (1..4).for_each(|host| _ = txn.call(host, "billing", "deposit acme 1").unwrap());

    let first = stolen(0);
    fleet(directory, "rotate --days 10");
    refused(directory, "show", "host 2: its certificate expires in 9 days");
    assert!(crate::bad_input::is_turned_away(&cluster, first.path()));

    assert_eq!(fleet(directory, "rotate --authority")["authorities"].to_string(), "[1]");
    fleet(directory, "show --wait");
    refused(outdated.path(), "drain 0", "no agreement");
    txn.commit().unwrap();

    // What is on the disks is enough to start from.
    cluster.during(Fault::Kill, &[0, 1, 2, 3], || ());
    cluster.deposit(0, &[1, 2, 3]);
}

#[test]
fn the_old_authority_gives_no_orders_while_it_is_still_trusted() {
    let cluster = Fixture::plain(2);
    let outdated = another_operator(&cluster);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    refused(cluster.directory(), "rotate --authority", "Missed: 1");
    refused(outdated.path(), "resume 0", "this is its old key");
}

#[test]
fn a_host_is_drained_and_removed_and_others_answer_for_it() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    refused(directory, "drain 0", "add a host first");
    let _added = start(directory, add(directory));
    let committed = cluster.deposit(0, &[0, 1]);
    let mut under_way = cluster.begin(0).unwrap();

    assert_eq!(fleet(directory, "drain 0")["hosts"][0]["guards"].to_string(), "[]");
    assert_says(cluster.begin(0).err().unwrap(), "host 0 is draining");
    under_way.call(1, "billing", "deposit acme 1").unwrap();
    under_way.commit().unwrap();
    cluster.deposit(1, &[0]);
    fleet(directory, "resume 0");
    cluster.deposit(0, &[0]);

    refused(directory, "remove 0", "The data of its services (billing) is NOT moved");
    refused(directory, "remove 0 --dead --yes", "it answers");
    assert!(!members(&fleet(directory, "remove 0 --yes"), 0).contains(&0));
    let exit = cluster.wait_for_exit();
    assert!(exit.status.success() && exit.last_words.contains("has been removed"), "{exit}");
    assert!(crate::bad_input::is_turned_away(&cluster, &cluster.layout().host(0)));
    let outcome = eventually(|| decided(cluster.probe(4).outcome(committed)?));
    assert_eq!(outcome, Outcome::Committed);
    cluster.deposit(4, &[1, 2, 3]);
    refused(directory, "resume 0", "has been removed");
}

#[test]
fn no_removal_leaves_a_log_with_three_replicas() {
    let cluster = Fixture::plain(5);
    let directory = cluster.directory();
    let report = fleet(directory, "remove 4 --yes");
    assert!((0..4).all(|ward| members(&report, ward).len() == 4));
    refused(directory, "remove 3 --yes", "add a host first");
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(directory, "remove 3 --dead --yes --accept-data-loss", "add a host first");
}

#[test]
fn a_host_that_was_removed_for_dead_is_told_so_if_it_returns() {
    let cluster = Fixture::plain(5);
    let dead = cluster.apply(Fault::Kill, &[2]).unwrap();
    refused(cluster.directory(), "remove 2 --yes", "say --dead");
    fleet(cluster.directory(), "remove 2 --dead --yes");
    for directory in [".", "host-0"] {
        eventually(|| {
            let (is_well, said) = amalgam(cluster.directory(), &["status", "--dir", directory]);
            anyhow::ensure!(is_well, "a removed host is missed: {said}");
            Ok(())
        });
    }
    fleet(cluster.directory(), "show --wait");
    cluster.heal(dead).unwrap();
    assert_says(cluster.wait_for_exit(), "has been removed");
}

#[test]
fn a_new_machine_takes_over_a_host_at_another_address_and_the_old_one_is_shut_out() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    cluster.deposit(3, &[3]);
    refused(operator.path(), "replace 3", "stop its daemon first");
    let pause = cluster.apply(Fault::Pause, &[3]).unwrap();
    fleet(operator.path(), &format!("replace 3 --address {}", free_address()));
    let _successor = start(operator.path(), 3);
    cluster.deposit(0, &[3]);

    cluster.heal(pause).unwrap();
    assert!(cluster.try_deposit(3, &[3]).is_err());
    assert_says(cluster.wait_for_exit(), "its certificate is void");
    assert_eq!(eventually(|| cluster.begin(0)?.call(3, "billing", "balance acme")), "2");
}

#[test]
fn a_guardian_moves_to_a_host_that_runs_and_one_that_never_did_can_be_removed() {
    let cluster = Fixture::plain(5);
    cluster.deposit(0, &[0]);
    let before = members(&fleet(cluster.directory(), "show --wait"), 0);
    let (from, to) = (before[1], (0..5).find(|host| !before.contains(host)).unwrap());
    // The least busy host is one that never starts.
    let absent = add(cluster.directory());
    let twice = format!("move 0 --from {from} --to {}", before[2]);
    refused(cluster.directory(), &twice, "alone in its failure domain");
    let moved = fleet(cluster.directory(), &format!("move 0 --from {from}"));
    assert_eq!(members(&moved, 0), [0, to, before[2], before[3]]);
    refused(cluster.directory(), &format!("replace {absent}"), "has never run");
    fleet(cluster.directory(), &format!("remove {absent} --dead --yes"));
    fleet(cluster.directory(), "show --wait");

    let _dead = cluster.apply(Fault::Kill, &[from]).unwrap();
    cluster.during(Fault::Wipe, &[0], || ());
    assert_eq!(cluster.balance(0), 1);
}

fn first_guardian(cluster: &Fixture, ward: HostId) -> HostId {
    let map = Cluster::load(&cluster.directory().join("cluster.toml")).unwrap();
    map.placement().guardians(ward)[0]
}

/// A host is added and never started, and then one of its guardians has a fault. Returns its address.
fn add_and_strike_a_guardian(cluster: &Fixture, fault: Fault) -> String {
    let address = free_address();
    fleet(cluster.directory(), &format!("add {address}"));
    cluster.during(fault, &[first_guardian(cluster, 4)], || ());
    (0..4).for_each(|host| _ = cluster.deposit(host, &[0, 1, 2, 3]));
    address
}

#[test]
fn a_host_that_never_started_can_be_added_again_after_a_guardian_has_restarted() {
    let cluster = Fixture::plain(4);
    let address = add_and_strike_a_guardian(&cluster, Fault::Kill);
    let (succeeded, said) = try_fleet(cluster.directory(), &format!("add {address}"));
    assert!(succeeded, "the command cannot be run again: {said}");
    let _added = start(cluster.directory(), 4);
    cluster.deposit(0, &[4]);
}

#[test]
fn a_repeated_add_waits_for_a_guardian_that_misses_an_answer() {
    let cluster = Fixture::plain(4);
    let (site, (tell, told)) = (&setup::loopback_sites(1).unwrap()[0], mpsc::channel());
    let narrate = move |line: &str| _ = tell.send(line.to_owned());
    let open = || Fleet::open(cluster.layout().clone(), LIMIT, narrate.clone()).unwrap();
    open().add(site, None).unwrap();
    let (mut again, guardian) = (open(), first_guardian(&cluster, 4));
    drop(narrate);
    thread::scope(|scope| {
        let adding = cluster.during(Fault::Kill, &[guardian], || {
            let adding = scope.spawn(move || again.add(site, None));
            let waits = told.iter().find(|line| line.contains("is a guardian of host 4"));
            assert_says(
                waits.expect("it has not waited"),
                &format!("host {guardian} does not answer"),
            );
            assert!(!adding.is_finished(), "it has stopped waiting");
            adding
        });
        assert_eq!(adding.join().unwrap().unwrap().host, 4);
    });
    let _added = start(cluster.directory(), 4);
    cluster.deposit(0, &[4]);
}

#[test]
fn a_host_that_has_run_without_opening_can_be_added_again() {
    let cluster = Fixture::plain(4);
    let (directory, address) = (cluster.directory(), free_address());
    fleet(directory, &format!("add {address}"));
    let guardian = first_guardian(&cluster, 4);
    cluster.during(Fault::Kill, &[guardian], || {
        let mut daemon = Command::new(BINARY);
        daemon.arg("daemon").arg(cluster.layout().config(4));
        let _first = crate::access::Process(daemon.spawn().unwrap());
        let has_met_it =
            |host| cluster.status(host).unwrap().counters.contains_key("groups_founded");
        crate::backup::wait_until(|| {
            (0..4).filter(|&it| it != guardian && has_met_it(it)).count() == 2
        });
    });
    eventually(|| {
        let (_, said) = try_fleet(directory, "replace 4");
        ensure!(said.contains("`amalgam fleet add` it again"), "{said}");
        Ok(())
    });
    fleet(directory, &format!("add {address}"));
    let _added = start(directory, 4);
    cluster.deposit(0, &[4]);
}

#[test]
fn add_names_the_way_out_if_a_guardian_of_an_unstarted_host_has_lost_its_disk() {
    let cluster = Fixture::plain(4);
    let (directory, address) =
        (cluster.directory(), add_and_strike_a_guardian(&cluster, Fault::Wipe));
    refused(directory, &format!("add {address}"), "`amalgam fleet remove 4 --dead`");
    refused(directory, "replace 4", "`amalgam fleet remove 4 --dead`");
    fleet(directory, "remove 4 --dead --yes");
    assert_eq!(fleet(directory, &format!("add {address}"))["host"], 5);
}

#[test]
fn a_log_without_guardians_can_be_given_to_a_new_machine() {
    let hosts = Hosts::New { count: 2, replicas: Some(1) };
    let cluster = Fixture::start(2, |spec| Spec { hosts, ..spec });
    let operator = another_operator(&cluster);
    cluster.deposit(1, &[1]);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    refused(operator.path(), "replace 1", "--old-machine-is-off");
    let address = free_address();
    let said =
        fleet(operator.path(), &format!("replace 1 --address {address} --old-machine-is-off"));
    assert_says(&said["message"], "`log/`");
    let log = setup::Layout(operator.path().into()).log(1);
    fs::remove_dir_all(&log).unwrap();
    fs::rename(cluster.layout().log(1), log).unwrap();
    let _successor = start(operator.path(), 1);
    assert_eq!(eventually(|| cluster.begin(0)?.call(1, "billing", "balance acme")), "1");
}

#[test]
fn hosts_guard_each_other_in_copysets_through_a_removal_and_after_growth() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    let sets = |report: &Value, wards: &[HostId]| {
        BTreeSet::from_iter(wards.iter().map(|&ward| BTreeSet::from_iter(members(report, ward))))
    };
    let mut hosts = Vec::from_iter(0..8);
    assert_eq!(sets(&fleet(directory, "show --wait"), &hosts).len(), 2);
    cluster.deposit(0, &hosts);

    hosts.retain(|&host| host != 1);
    assert_eq!(sets(&fleet(directory, "remove 1 --yes"), &hosts).len(), 2);

    hosts.push(add(directory));
    refused(directory, "regroup", "the log of host 8 lacks a replica");
    let _added = start(directory, 8);
    assert_says(&fleet(directory, "show --wait")["message"], "`amalgam fleet regroup` would move");
    let report = fleet(directory, "regroup");
    assert_eq!(sets(&report, &hosts), [[0, 2, 3, 8].into(), [4, 5, 6, 7].into()].into());
    assert_eq!(report["misplaced"], 0);
    cluster.deposit(0, &hosts);
    assert_eq!([0, 2, 3].map(|host| cluster.balance(host)), [2; 3]);
}

#[test]
fn the_last_resort_is_only_for_a_lost_majority_and_says_what_it_costs() {
    let cluster = Fixture::plain(6);
    let directory = cluster.directory();
    cluster.deposit(0, &[0]);
    let lost = members(&fleet(directory, "show --wait"), 0)[1..3].to_vec();
    refused(directory, "refound 0 --accept-data-loss", "has a majority");
    let _dead = cluster.apply(Fault::Kill, &lost).unwrap();
    refused(directory, "show", "and has no majority");
    refused(directory, &format!("remove {} --dead --yes", lost[0]), "has no majority");
    refused(directory, "refound 0", "Nothing was changed");

    let report = fleet(directory, &format!("refound 0 --accept-data-loss {}", off(&lost)));
    assert_says(&report["message"], "may lack committed updates");
    let log = |host| fs::read_to_string(cluster.layout().host(host).join("daemon.out")).unwrap();
    assert!((0..6).any(|host| log(host).contains("founded anew")));
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn sigterm_refuses_new_work_and_lets_the_old_end() {
    let cluster = Fixture::plain(4);
    let mut txn = cluster.begin(1).unwrap();
    txn.call(0, "billing", "deposit acme 1").unwrap();
    let stopped = thread::scope(|scope| {
        let stopping = scope.spawn(|| cluster.terminate(0).unwrap());
        eventually(|| {
            let refusal = cluster.begin(0).err().map(|error| error.to_string());
            ensure!(refusal.is_some_and(|why| why.contains("draining")));
            Ok(())
        });
        assert_says(cluster.try_deposit(2, &[0]).unwrap_err(), "draining");
        txn.call(0, "billing", "deposit acme 1").unwrap();
        txn.commit().unwrap();
        stopping.join().unwrap()
    });
    cluster.heal(stopped).unwrap();
    assert_eq!(cluster.balance(0), 2);
    assert!(!cluster.status(0).unwrap().counters.contains_key("recovered_in_doubt"));

    // One that never ends does not keep it.
    let mut endless = cluster.begin(0).unwrap();
    endless.call(1, "billing", "deposit acme 1").unwrap();
    cluster.terminate(0).unwrap();
    assert_eq!(cluster.balance(1), 0);
}

#[test]
fn files_of_another_cluster_or_a_later_build_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let run = |args: &str| amalgam(directory.path(), &args.split(' ').collect::<Vec<_>>()).1;
    let path = |file: &str| directory.path().join(file);
    run("init --hosts 1 --replicas 1 --set machines_are_never_rolled_back=true --dir a");
    run("init --hosts 1 --replicas 1 --set machines_are_never_rolled_back=true --dir b");
    fs::remove_dir_all(path("a/host-0/log")).unwrap();
    fs::rename(path("b/host-0/log"), path("a/host-0/log")).unwrap();
    assert_says(run("daemon a/host-0/amalgam.toml"), "belongs to the cluster");

    fs::write(path("a/host-0/cluster.changes"), "amalgam changes 2\n").unwrap();
    assert_says(run("daemon a/host-0/amalgam.toml"), "this build reads only format 1");
    fs::write(path("a/host-0/cluster.changes"), "amalgam changes 1\nnonsense").unwrap();
    assert_says(run("daemon a/host-0/amalgam.toml"), "it is damaged");
}

#[test]
fn the_changes_of_another_cluster_are_refused_by_a_host_and_by_an_operator() {
    let (ours, theirs) = (Fixture::plain(1), Fixture::plain(1));
    fleet(theirs.directory(), "resume 0");
    let dead = ours.apply(Fault::Kill, &[0]).unwrap();
    for directory in [ours.directory(), &ours.layout().host(0)] {
        let name = "cluster.changes";
        fs::copy(theirs.directory().join(name), directory.join(name)).unwrap();
    }
    refused(ours.directory(), "show", "it is not this cluster's");
    ours.heal(dead).unwrap();
    assert_says(ours.wait_for_exit(), "it is not this cluster's");
}

#[test]
fn show_finds_a_disk_that_hangs_even_while_all_is_idle_and_so_does_status_then() {
    let cluster = Fixture::rigged(4);
    fleet(cluster.directory(), "show --wait");
    let _hung = cluster.apply(Fault::SlowDisk(10 * LIMIT), &[2, 3]).unwrap();
    refused(cluster.directory(), "show", "host 3: its disk does not finish a write");
    gives_up(cluster.directory(), "show --wait", "host 2: its disk does not finish a write");
    eventually(|| {
        let (is_well, said) = amalgam(cluster.directory(), &["status", "--dir", "host-0"]);
        let is_said =
            said.contains("4 without a majority") && said.contains("has a disk that hangs");
        ensure!(!is_well && is_said, "{said}");
        Ok(())
    });
}

#[test]
fn show_finds_two_hosts_that_do_not_reach_each_other_even_while_all_is_idle() {
    let cluster = Fixture::rigged(4);
    fleet(cluster.directory(), "show --wait");
    let cut = cluster.apply(Fault::CutLink, &[1, 3]).unwrap();
    refused(cluster.directory(), "show", "gets no answer on host 1 from its replica on 3");
    cluster.heal(cut).unwrap();
    fleet(cluster.directory(), "show --wait");
}

#[test]
fn a_host_is_not_replaced_while_its_old_machine_could_go_on_with_a_member_that_is_away() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    cluster.deposit(3, &[3]);
    let away = cluster.apply(Fault::Kill, &[2]).unwrap();
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    gives_up(operator.path(), "replace 3", "hosts 2 do not answer");
    assert!(!operator.path().join("host-3").exists());

    let report = fleet(operator.path(), "replace 3 --old-machine-is-off");
    assert_says(&report["message"], "Not told, for want of an answer: host 2");
    cluster.heal(away).unwrap();
    let _successor = start(operator.path(), 3);
    assert_eq!(eventually(|| cluster.begin(0)?.call(3, "billing", "balance acme")), "1");
}

/// Or it would outrank a replacement that its operator has not heard of.
#[test]
fn a_rotation_gives_no_host_the_high_number_of_one_that_was_added() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    let _added = start(directory, add(directory));
    fleet(directory, "show --wait");
    fleet(directory, "rotate");
    let hosts = Cluster::load(&directory.join("cluster.toml")).unwrap().hosts;
    assert!(hosts[0].serial_min < 1 << 32 && hosts[4].serial_min > 1 << 32);
}

#[test]
fn rotations_that_reached_only_the_old_machine_do_not_void_its_replacement() {
    let cluster = Fixture::plain(4);
    let [rotator, replacer] = [(); 2].map(|()| another_operator(&cluster));
    cluster.deposit(3, &[3]);
    let away = cluster.apply(Fault::Kill, &[0, 1, 2]).unwrap();
    (0..3).for_each(|_| refused(rotator.path(), "rotate", "Missed: 0"));
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.heal(away).unwrap();
    (0..3).for_each(|host| _ = eventually(|| cluster.try_deposit(host, &[host])));
    fleet(replacer.path(), "replace 3");
    let serial_min = |directory: &Path| {
        Cluster::load(&directory.join("cluster.toml")).unwrap().hosts[3].serial_min
    };
    let serial = serial_min(replacer.path());

    // Any command brings the two maps together.
    fleet(rotator.path(), "resume 0");
    assert_eq!(serial_min(rotator.path()), serial, "the new machine's certificate is void");
    let _successor = start(replacer.path(), 3);
    assert_eq!(eventually(|| cluster.begin(0)?.call(3, "billing", "balance acme")), "1");
}

#[test]
fn an_add_that_failed_half_way_is_completed_by_the_next() {
    let cluster = Fixture::plain(4);
    let (directory, command) = (cluster.directory(), format!("add {}", free_address()));
    fs::create_dir(directory.join("host-4")).unwrap();
    refused(directory, &command, "cannot make");
    assert_eq!(fleet(directory, &command)["host"], 4);
    let added = start(directory, 4);
    cluster.deposit(0, &[4]);
    drop(added);
    refused(directory, &command, "is the address of host 4");
}

#[test]
fn a_fleet_does_not_grow_without_six_failure_domains_or_from_three_replicas() {
    refused(Fixture::plain(5).directory(), "grow", "6 replicas take as many failure domains");
    refused(Fixture::plain(3).directory(), "grow", "these have 3");
}

#[test]
fn show_says_so_while_a_growth_is_unfinished() {
    let cluster = Fixture::plain(6);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    assert!(!amalgam(directory, &["fleet", "grow", "--dir", ".", "--timeout", "0"]).0);
    eventually(|| {
        let said = fleet(directory, "show --wait")["message"].to_string();
        ensure!(said.contains("Run `amalgam fleet grow` again"), said);
        Ok(())
    });
}
