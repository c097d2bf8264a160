//! A cut that `amalgam backup` has called good restores whole, to a cluster that works and tells the truth.

use std::{fs, time::Duration};

use amalgam_lab::{
    cluster::{Hosts, Spec},
    faults::Fault,
};
use amalgam_wire::{
    HostId, Outcome, Style,
    local::{Attach, Force, Ready, Write},
};

use super::{commands::*, refused, restore, run, start_store, value_in};
use crate::{
    fixture::*,
    fleet::{add, another_operator, fleet, start},
    standbys::ask,
};

fn edit_config(cluster: &Fixture, host: HostId, edit: impl Fn(String) -> String) {
    let path = cluster.layout().config(host);
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

/// Leaves the log of a PostgreSQL service `books` on host 1, with no process.
fn run_an_adapter(cluster: &Fixture, marks_cuts: Option<bool>) {
    let (mut server, style) = (cluster.probe(1), Style::TwoPhase.into());
    server
        .ask(Attach { tag: 1, name: "books".into(), style, marks_cuts, ..Attach::default() })
        .unwrap();
    server.send(Ready::default()).unwrap();
    server.send(Write { lsn: 0, txn: None, data: "postgres/books".into() }).unwrap();
    server.ask(Force { tag: 2 }).unwrap();
    drop(server);
    wait_until(|| !cluster.status(1).unwrap().servers.contains(&"books".into()));
}

#[test]
fn a_cut_has_the_hosts_configs_although_the_operators_directory_takes_no_copies() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    fs::write(operator.path().join("configs"), "").unwrap();
    edit_config(&cluster, 2, |text| text + "grace_s = 77\n");
    run(operator.path(), BACK_UP);
    run(operator.path(), "restore vault --dir new");
    assert_says(fs::read_to_string(operator.path().join("new/host-2/amalgam.toml")).unwrap(), "77");
}

#[test]
fn a_right_that_was_revoked_is_not_restored_on_a_host_that_was_down_at_the_cut() {
    const RIGHT: &str = "[access.services]\nshelf = [\"4711\"]\n";
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    (0..4).for_each(|host| edit_config(&cluster, host, |text| text + RIGHT));
    fleet(operator.path(), "show --wait");
    (0..4).for_each(|host| edit_config(&cluster, host, |text| text.replace(RIGHT, "")));
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    run(operator.path(), BACK_UP);
    assert_says(&run(operator.path(), BACK_UP)["notes"], "host 3 has not given its config");
    run(operator.path(), "restore vault --dir new");
    let config = fs::read_to_string(operator.path().join("new/host-3/amalgam.toml")).unwrap();
    assert!(!config.contains("4711"), "{config}");
    refused(operator.path(), "fleet replace 3 --dir .", "access.services.shelf");
}

#[test]
fn a_backup_fails_if_a_running_host_has_no_usable_config() {
    let cluster = Fixture::plain(4);
    edit_config(&cluster, 2, |text| text + "half an edit");
    refused(cluster.directory(), BACK_UP, "cannot be restored whole");
}

#[test]
fn an_adapter_that_marks_no_cuts_fails_the_backup() {
    let cluster = Fixture::plain(4);
    run_an_adapter(&cluster, None);
    refused(cluster.directory(), BACK_UP, "NO restore point");
}

#[test]
fn a_retire_that_only_counts_hides_no_missing_restore_point_and_the_last_whole_cut_stays() {
    let cluster = Fixture::plain(4);
    run(cluster.directory(), BACK_UP);
    run_an_adapter(&cluster, Some(true));
    refused(cluster.directory(), "retire books --dir host-1", "has 1 record");
    refused(cluster.directory(), &format!("{BACK_UP} --keep 0s"), "NO restore point");
    run(cluster.directory(), "backup verify vault --at 1");
}

#[test]
fn a_new_cut_reuses_no_piece_that_is_damaged() {
    let cluster = file_cluster();
    upload(&cluster, 0..10);
    fleet(cluster.directory(), "show --wait");
    run(cluster.directory(), BACK_UP);
    let pieces = files_in(cluster.directory().join("vault/pieces")).into_iter();
    let largest = pieces.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::write(&largest, vec![0; fs::read(&largest).unwrap().len()]).unwrap();
    run(cluster.directory(), BACK_UP);
    run(cluster.directory(), "backup verify vault");
}

#[test]
fn a_half_restored_service_is_not_restored_again_and_can_be_retired() {
    let cluster = file_cluster();
    let directory = cluster.directory();
    upload(&cluster, 0..120);
    run(directory, BACK_UP);
    cluster.during(Fault::SlowDisk(Duration::from_millis(100)), &cluster.hosts(), || {
        let written = || cluster.status(2).unwrap().counters["log_bytes"];
        let before = written();
        let _killed =
            Running::start(directory, "restore vault --dir . --service files --as half --onto 2");
        wait_until(|| written() > before + 1_000_000);
    });
    run(directory, BACK_UP);
    refused(directory, "restore vault --dir . --service half --as whole", "only a part");
    assert!(amalgam(directory, &["retire", "half", "--delete-its-data", "--dir", "host-2"]).0);
    assert_eq!(value_in(&cluster, 2, "half", "atlas 0"), "");
}

#[test]
fn no_restored_cluster_calls_a_transaction_committed_that_it_lacks() {
    let old = Fixture::plain(4);
    let directory = old.directory();
    (0..2).for_each(|_| _ = run(directory, BACK_UP));
    let work = |cluster: &Fixture, count| {
        let added = Fixture::around(start(cluster.directory(), add(cluster.directory())));
        Vec::from_iter((0..count).flat_map(|_| [cluster.deposit(0, &[1]), added.deposit(4, &[1])]))
    };
    let lost = [work(&old, 3), work(&restore(directory, 2), 3)].concat();
    let new = restore(directory, 1);
    work(&new, 20);
    refused(new.directory(), &format!("outcome {} --dir .", lost[0]), "unknown");
    for txn in lost {
        assert_ne!(new.probe(0).outcome(txn).unwrap(), Outcome::Committed, "{txn}");
    }
}

#[test]
fn a_cluster_with_three_replicas_serves_after_a_restore_although_it_once_removed_a_host() {
    let hosts = Hosts::New { count: 5, replicas: Some(3) };
    let old = Fixture::start(5, |spec| Spec { hosts, ..spec });
    let txn = old.deposit(4, &[1]);
    fleet(old.directory(), "remove 4 --yes");
    run(old.directory(), BACK_UP);
    let new = restore(old.directory(), 1);
    fleet(new.directory(), "show --wait");
    assert_eq!(new.balance(1), 1);
    assert_eq!(eventually(|| decided(new.probe(2).outcome(txn)?)), Outcome::Committed);
}

#[test]
fn the_standbys_of_a_service_can_be_changed_after_a_restore() {
    let old = Fixture::plain(4);
    (0..3).for_each(|_| _ = fleet(old.directory(), "rotate"));
    run(old.directory(), "service add money --is billing@1 --dir .");
    run(old.directory(), BACK_UP);
    let new = restore(old.directory(), 1);
    run(new.directory(), "service add money --is billing@1 --standby 3 --dir .");
    assert_eq!(
        run(new.directory(), "service list --dir .")["services"][0]["standbys"][0]["host"],
        3
    );
}

#[test]
fn a_plain_server_is_restored_before_a_service_of_the_same_name() {
    let cluster = Fixture::plain(4);
    let _stores = ["stock", "shelf"].map(|name| start_store(&cluster, 1, name));
    ask(&cluster, 1, "stock", "kind=plain");
    ask(&cluster, 1, "shelf", "kind=named");
    run(cluster.directory(), "service add stock --is shelf@1 --dir .");
    run(cluster.directory(), BACK_UP);
    run(cluster.directory(), "restore vault --dir . --service stock --host 1 --as copy");
    assert_eq!(value_in(&cluster, 1, "copy", "kind"), "plain");
}

#[test]
fn hosts_that_served_metrics_can_be_restored_onto_one_machine_or_onto_unknown_names() {
    let old = Fixture::plain(4);
    for (host, member) in
        (0..4).zip(fleet(old.directory(), "show --wait")["hosts"].as_array().unwrap())
    {
        let ip = member["address"].as_str().unwrap().split(':').next().unwrap();
        edit_config(&old, host, |text| format!("metrics = \"{ip}:19102\"\n{text}"));
    }
    run(old.directory(), BACK_UP);
    restore(old.directory(), 1).deposit(0, &[1, 2, 3]);
    let machines = "127.0.0.2,127.0.0.3,127.0.0.4,localhost";
    let made =
        run(old.directory(), &format!("restore vault --dir new --machines {machines} --no-lookup"));
    assert_eq!(made["hosts"][3]["address"], "localhost:7400");
}

#[test]
fn a_restored_fleet_does_not_count_a_removed_host_as_silent() {
    let old = Fixture::plain(5);
    fleet(old.directory(), "remove 4 --yes");
    run(old.directory(), BACK_UP);
    let new = restore(old.directory(), 1);
    let _dead = new.apply(Fault::Kill, &[3]).unwrap();
    assert_eq!(add(new.directory()), 5);
}

#[test]
fn a_backup_that_has_stalled_takes_in_a_host_that_was_added_meanwhile() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    let operator = another_operator(&cluster);
    // The command reads this file after the map, and stalls there until the pipe is closed.
    let pipe = operator.path().join("configs/host-0.toml");
    fs::create_dir(operator.path().join("configs")).unwrap();
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    std::thread::scope(|scope| {
        let backup = scope.spawn(|| run(operator.path(), BACK_UP));
        let writer = fs::File::create(&pipe).unwrap();
        let _added = start(directory, add(directory));
        cluster.deposit(0, &[0, 4]);
        fs::remove_file(&pipe).unwrap();
        drop(writer);
        backup.join().unwrap();
    });
    let new = restore(operator.path(), 1);
    assert_eq!(new.hosts().len(), 5);
    assert_eq!([0, 4].map(|host| new.balance(host)), [1, 1]);
}

#[test]
fn a_drill_starts_no_examples_in_a_cluster_that_had_services_of_its_own() {
    let old = Fixture::plain(1);
    run(old.directory(), BACK_UP);
    run(old.directory(), "restore vault --dir drill");
    let said = amalgam(old.directory(), &["up", "--dir", "drill"]).1;
    amalgam(old.directory(), &["down", "--dir", "drill"]);
    assert_says(said, "with no services");
}

#[test]
fn a_cluster_with_six_replicas_is_restored_onto_four_machines() {
    let hosts = Hosts::New { count: 6, replicas: Some(6) };
    let old = Fixture::start(6, |spec| Spec { hosts, ..spec });
    run(old.directory(), BACK_UP);
    let three = "restore vault --dir new --machines 127.0.0.2,127.0.0.3,127.0.0.4";
    refused(old.directory(), three, "cannot place 4 replicas");
    run(old.directory(), &format!("{three},127.0.0.5"));
}
