//! `amalgam service`, `retire` and `fleet remove` around a service's data, and what they say of standbys.

use amalgam::store::Durability;
use amalgam_lab::{
    cluster::{Hosts, Spec},
    faults::Fault,
};
use amalgam_wire::{
    HostId, Style,
    local::{Attach, Notice, Ready},
};
use anyhow::ensure;

use crate::{
    backup::{Running, refused, run, start_store, start_store_as, wait_until},
    fixture::*,
    fleet::{fleet, gives_up, members},
    rescue::rescue_without_waiting,
};

/// One committed call, born on host 0.
pub fn ask(cluster: &Fixture, host: HostId, server: &str, request: &str) -> String {
    eventually(|| {
        let mut txn = cluster.begin(0)?;
        let reply = txn.call(host, server, request)?;
        txn.commit().map(|_| reply)
    })
}

pub fn await_server(cluster: &Fixture, host: HostId, server: &str, runs: bool) {
    wait_until(|| cluster.status(host).is_ok_and(|it| it.servers.contains(&server.into()) == runs));
}

pub fn eventually_fails(cluster: &Fixture, command: &str, why: &str) {
    eventually(|| {
        let (succeeded, said) = amalgam(cluster.directory(), &Vec::from_iter(command.split(' ')));
        ensure!(!succeeded && said.contains(why), "{said}");
        Ok(())
    });
}

#[test]
fn a_standby_whose_own_server_has_just_committed_is_refused() {
    let cluster = Fixture::plain(4);
    for (name, durability) in [("cache", Durability::Volatile), ("shelf", Durability::Recoverable)]
    {
        let _stores = [1, 2].map(|host| start_store_as(&cluster, host, name, durability));
        ask(&cluster, 1, name, "tea=100");
        ask(&cluster, 2, name, "rum=7");
        let add = format!("service add {name} --is {name}@1 --standby 2 --dir .");
        refused(cluster.directory(), &add, "its own server");
        assert_eq!(ask(&cluster, 2, name, "rum"), "7");
    }
}

#[test]
fn retire_is_refused_on_a_host_that_has_just_become_a_standby() {
    let cluster = Fixture::plain(4);
    let (_serving, stray) = (start_store(&cluster, 1, "shelf"), start_store(&cluster, 2, "shelf"));
    ask(&cluster, 1, "shelf", "tea=100");
    await_server(&cluster, 2, "shelf", true);
    drop(stray);
    await_server(&cluster, 2, "shelf", false);
    run(cluster.directory(), "service add stock --is shelf@1 --dir .");
    run(cluster.directory(), "service add stock --is shelf@1 --standby 2 --dir .");
    refused(
        cluster.directory(),
        "retire shelf --delete-its-data --dir host-2",
        "belongs to a service",
    );
}

#[test]
fn a_list_keeps_the_host_with_the_newest_copy_while_no_process_runs() {
    let cluster = Fixture::plain(4);
    let first = start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=100");
    run(cluster.directory(), "service add stock --is shelf@1 --standby 2 --dir .");
    let second = start_store(&cluster, 2, "shelf");
    run(cluster.directory(), "service move stock --to 2 --dir .");
    drop((first, second));
    await_server(&cluster, 2, "shelf", false);
    refused(
        cluster.directory(),
        "service add stock --is shelf@1 --dir . --timeout 2",
        "keep that host",
    );
}

#[test]
fn a_service_with_one_replica_outlives_the_loss_of_another_host_on_its_list() {
    let hosts = Hosts::New { count: 3, replicas: Some(1) };
    let cluster = Fixture::start(3, |spec| Spec { hosts, ..spec });
    let directory = cluster.directory();
    cluster.deposit(0, &[2]);
    refused(
        directory,
        "service add money --is billing@2 --standby 1 --dir .",
        "3 replicas or more",
    );
    run(directory, "service add money --is billing@2 --dir .");
    run(directory, "service move money --to 1 --dir . --timeout 60");
    let _lost = cluster.apply(Fault::Kill, &[2]).unwrap();
    cluster.heal(cluster.apply(Fault::Kill, &[1]).unwrap()).unwrap();
    eventually(|| cluster.begin(1));
    fleet(directory, "remove 2 --dead --yes --accept-data-loss");
    assert_eq!(cluster.balance(1), 1);
}

#[test]
fn a_removal_asks_for_settling_if_a_two_phase_server_has_written_no_record() {
    let cluster = Fixture::plain(5);
    let (mut server, style) = (cluster.probe(3), Style::TwoPhase.into());
    let attach = Attach { tag: 1, name: "ledger".into(), style, ..Attach::default() };
    assert!(matches!(server.ask(attach).unwrap(), Notice::Attached(_)));
    server.send(Ready::default()).unwrap();
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    assert_eq!(fleet(cluster.directory(), "remove 3 --dead --yes")["hosts"][3]["unsettled"], true);
}

#[test]
fn a_removal_warns_of_the_data_of_servers_that_are_down() {
    let cluster = Fixture::plain(5);
    let store = start_store(&cluster, 3, "shelf");
    ask(&cluster, 3, "shelf", "tea=100");
    drop(store);
    await_server(&cluster, 3, "shelf", false);
    refused(cluster.directory(), "fleet remove 3 --dir .", "(billing, shelf)");
    fleet(cluster.directory(), "show --wait");
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(cluster.directory(), "fleet remove 3 --dead --dir .", "(billing, shelf)");
}

#[test]
fn a_move_to_a_host_that_was_no_standby_returns() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --dir .");
    let moved = run(cluster.directory(), "service move money --to 3 --dir . --timeout 30");
    assert_eq!((&moved["services"][0]["host"], cluster.balance(3)), (&3.into(), 1));
}

#[test]
fn a_host_without_a_majority_is_no_standby_and_serves_nothing() {
    let cluster = Fixture::plain(8);
    let far = members(&fleet(cluster.directory(), "show --wait"), 7);
    run(cluster.directory(), &format!("service add far --is billing@{} --dir .", far[1]));
    let _dead = cluster.apply(Fault::Kill, &far[2..]).unwrap();
    refused(cluster.directory(), "service list --dir .", "no host runs the service far");
    let add = "service add money --is billing@0 --standby 7 --dir . --timeout 2";
    refused(cluster.directory(), add, "is not open");
    cluster.deposit(0, &[0]);
}

#[test]
fn a_service_runs_on_if_a_stranded_transaction_keeps_it_from_moving() {
    let cluster = Fixture::plain(8);
    let far = members(&fleet(cluster.directory(), "show --wait"), 7);
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    let _reader = eventually(|| {
        let mut txn = cluster.begin(7)?;
        txn.call(1, "billing", "balance other").map(|_| txn)
    });
    let _dead = cluster.apply(Fault::Kill, &far[2..]).unwrap();
    wait_until(|| !cluster.status(7).unwrap().open);
    let command = "service move money --to 2 --dir . --timeout 8";
    refused(cluster.directory(), command, "until the log of host 7 answers");
    cluster.deposit(0, &[1]);
}

#[test]
fn a_move_to_a_new_host_is_refused_while_all_hosts_of_the_service_are_dead() {
    let hosts = Hosts::New { count: 6, replicas: Some(6) };
    let cluster = Fixture::start(6, |spec| Spec { hosts, ..spec });
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    let _dead = cluster.apply(Fault::Kill, &[1, 2]).unwrap();
    refused(cluster.directory(), "service move money --to 3 --dir . --timeout 2", "cannot change");
}

#[test]
fn a_stopped_service_does_not_pin_a_host_that_has_left_its_list() {
    let cluster = Fixture::plain(5);
    let store = start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=100");
    run(cluster.directory(), "service add stock --is shelf@1 --standby 2 --dir .");
    run(cluster.directory(), "service add stock --is shelf@1 --dir .");
    drop(store);
    await_server(&cluster, 1, "shelf", false);
    cluster.during(Fault::Kill, &[1], || ());
    fleet(cluster.directory(), "remove 2 --yes");
}

#[test]
fn show_and_status_report_a_removal_that_is_unfinished() {
    let cluster = Fixture::plain(5);
    fleet(cluster.directory(), "drain 4");
    let _endless = eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(4, "billing", "deposit acme 1").map(|_| txn)
    });
    gives_up(cluster.directory(), "remove 4 --yes", "transactions are still under way");
    refused(cluster.directory(), "fleet show --dir .", "its removal is unfinished");
    eventually_fails(&cluster, "status --dir .", "takes no calls");
}

#[test]
fn a_service_whose_newest_copy_is_lost_begins_empty_after_a_rescue() {
    let old = Fixture::plain(8);
    let left = members(&fleet(old.directory(), "show --wait"), 0);
    old.deposit(0, &[0]);
    run(old.directory(), "service add money --is billing@0 --standby 7 --dir .");
    run(old.directory(), "service move money --to 7 --dir .");
    wait_until(|| run(old.directory(), "log pins --host 0 --dir .")[0]["bytes"] == 0);
    fleet(old.directory(), "show --wait");
    let _lost = old.apply(Fault::Kill, &old.hosts()).unwrap();
    let new = rescue_without_waiting(&old, &left, "").0;
    new.deposit(0, &[0]);
    assert_eq!(new.balance(0), 1);
}

#[test]
fn a_rescued_service_serves_a_superseded_copy_only_at_the_operators_word() {
    let old = Fixture::plain(8);
    let left = members(&fleet(old.directory(), "show --wait"), 0);
    old.deposit(0, &[0]);
    run(old.directory(), "service add money --is billing@0 --standby 7 --dir .");
    // With no process there, host 0 keeps its copy.
    let _stopped = old.apply(Fault::KillService(0), &[0]).unwrap();
    await_server(&old, 7, "billing", true);
    run(old.directory(), "service add money --is billing@7 --dir .");
    old.deposit(7, &[7]);
    let _lost = old.apply(Fault::Kill, &old.hosts()).unwrap();
    let (new, said) = rescue_without_waiting(&old, &left, "");
    assert_says(said, "that on host 0 is OUTDATED");
    eventually_fails(&new, "service list --dir .", "opens it with an outdated one");
    run(new.directory(), "service move money --to 7 --accept-data-loss --dir .");
    assert_eq!(new.balance(7), 1);
}

#[test]
fn a_host_that_is_being_removed_is_put_on_no_list() {
    let cluster = Fixture::plain(5);
    let _other = start_store(&cluster, 1, "shelf");
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    fleet(cluster.directory(), "drain 1");
    let _endless = eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(1, "shelf", "tea=1").map(|_| txn)
    });
    let _removal = Running::start(cluster.directory(), "fleet remove 1 --yes --dir .");
    eventually_fails(&cluster, "fleet show --dir .", "closed");
    refused(
        cluster.directory(),
        "service add money --is billing@1 --standby 2 --dir .",
        "is drained",
    );
}

#[test]
fn a_rescue_names_a_service_whose_copy_may_be_outdated_and_a_store_whose_caller_is_lost() {
    let old = Fixture::busy(8);
    let left = members(&fleet(old.directory(), "show --wait"), 0);
    run(old.directory(), "service add money --is billing@1 --standby 7 --dir .");
    (0..5).for_each(|_| _ = old.deposit(7, &[0]));
    let said = rescue_without_waiting(&old, &left, "").1;
    assert_says(said.lines().find(|it| it.starts_with("The log of host 0 ")).unwrap(), "MAY LACK");
    assert_says(said, "its copy on host 1, which MAY BE OUTDATED");
}

#[test]
fn a_standby_takes_over_from_a_restored_host_that_has_never_started() {
    let hosts = Hosts::New { count: 6, replicas: Some(6) };
    let old = Fixture::start(6, |spec| Spec { hosts, ..spec });
    old.deposit(0, &[5]);
    run(old.directory(), "service add money --is billing@5 --standby 2 --dir .");
    run(old.directory(), "backup --dir . --to vault");
    run(old.directory(), "restore vault --dir new");
    let new = old.directory().join("new");
    let _daemons =
        [0, 1, 2, 3, 4].map(|it| Running::start(&new, &format!("daemon host-{it}/amalgam.toml")));
    eventually(|| Txn::begin(&new.join("host-2/socket")));
    let _standby = Running::start(&new, "freight billing --socket host-2/socket");
    let balance = || Txn::begin(&new.join("host-0/socket"))?.call(5, "billing", "balance acme");
    assert_eq!(eventually(balance), "1");
}

#[test]
fn a_service_whose_newest_copy_is_lost_opens_empty_at_the_operators_word() {
    let hosts = Hosts::New { count: 3, replicas: Some(1) };
    let cluster = Fixture::start(3, |spec| Spec { hosts, ..spec });
    let directory = cluster.directory();
    cluster.deposit(0, &[1]);
    run(directory, "service add money --is billing@1 --dir .");
    run(directory, "service move money --to 2 --accept-data-loss --dir .");
    assert_eq!(ask(&cluster, 1, "billing", "balance acme"), "1");
    wait_until(|| run(directory, "log pins --host 1 --dir .")[0]["bytes"] == 0);
    let _lost = cluster.apply(Fault::Kill, &[2]).unwrap();
    let command = "service move money --to 1 --accept-data-loss --dir .";
    refused(directory, command, "may have the newest copy");
    fleet(directory, "remove 2 --dead --yes --accept-data-loss");
    eventually_fails(&cluster, "service list --dir .", "--accept-data-loss` opens it empty");
    run(directory, command);
    assert_eq!(cluster.balance(1), 0);
}

#[test]
fn a_standby_whose_own_log_has_a_gap_leaves_the_service_to_the_next() {
    let cluster = Fixture::busy(12);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 4,2 --dir .");
    let _other = start_store(&cluster, 4, "shelf");
    for _ in 0..20 {
        eventually(|| {
            let mut txn = cluster.begin(8)?;
            txn.call(4, "shelf", "rum=7").and_then(|_| txn.commit())
        });
    }
    let _stalled = cluster.apply(Fault::Kill, &[8, 9, 10, 11]).unwrap();
    cluster.heal(cluster.apply(Fault::Kill, &[4, 5, 6, 7]).unwrap()).unwrap();
    wait_until(|| {
        let listed = run(cluster.directory(), "service list --dir .");
        listed["message"].to_string().contains("waits for other hosts' logs")
    });
    let _stopped = cluster.terminate(1).unwrap();
    assert_eq!(ask(&cluster, 1, "billing", "balance acme"), "1");
}

#[test]
fn a_service_that_was_removed_with_its_only_host_never_opens_from_an_old_copy() {
    let cluster = Fixture::start(5, |mut spec| {
        spec.settings.outcome_retention_s = Some(2);
        spec
    });
    let (directory, show) =
        (cluster.directory(), || crate::fleet::fleet(cluster.directory(), "show --wait"));
    let first = crate::backup::start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=old");
    run(directory, "service add quay --is shelf@1 --standby 2 --dir .");
    let second = crate::backup::start_store(&cluster, 2, "shelf");
    drop(first);
    crate::backup::wait_until(|| {
        amalgam(directory, &["service", "list", "--dir", "."]).1.contains("shelf   2")
    });
    ask(&cluster, 2, "shelf", "tea=new");
    run(directory, "service add quay --is shelf@2 --dir .");
    drop(second);
    crate::fleet::fleet(directory, "remove 2 --yes --accept-data-loss");
    crate::backup::wait_until(|| {
        show()["groups"].as_array().unwrap().iter().all(|it| it["ward"] != 2)
    });

    let claims = || cluster.status(1).unwrap().counters["service_claims"];
    let serves = || cluster.status(1).unwrap().servers.contains(&"shelf".into());
    let (before, _again) = (claims(), crate::backup::start_store(&cluster, 1, "shelf"));
    crate::backup::wait_until(|| claims() > before + 1 || serves());
    assert!(!serves(), "it has opened with its old copy");
}

/// The logs of hosts 4 to 7 begin again from nothing.
pub fn lose_second_copyset(cluster: &Fixture) {
    let copyset = [4, 5, 6, 7];
    cluster.heal(cluster.apply(Fault::Wipe, &copyset).unwrap()).unwrap();
    copyset.iter().for_each(|&host| _ = eventually(|| cluster.status(host)));
    for ward in copyset {
        fleet(cluster.directory(), &format!("refound {ward} --accept-data-loss"));
    }
}

#[test]
fn a_service_that_is_lost_with_its_first_host_opens_empty_only_at_the_operators_word() {
    for has_process in [true, false] {
        let cluster = Fixture::plain(8);
        let directory = cluster.directory();
        let first = start_store(&cluster, 7, "shelf");
        ask(&cluster, 7, "shelf", "tea=1");
        run(directory, "service add quay --is shelf@7 --standby 0 --dir .");
        let _first = Some(first).filter(|_| has_process);
        lose_second_copyset(&cluster);
        let _standby = start_store(&cluster, 0, "shelf");
        let why = if has_process { "--accept-data-loss` opens it empty" } else { "no host runs" };
        eventually_fails(&cluster, "service list --dir .", why);
        run(directory, "service move quay --to 0 --accept-data-loss --dir . --timeout 30");
        ask(&cluster, 0, "shelf", "tea=2");
    }
}

/// The service `money` goes on to host 7. Host 1 has no process, so it keeps its copy.
pub fn leave_a_copy_on_host_1(cluster: &Fixture) -> amalgam_lab::faults::Applied {
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 7 --dir .");
    for to in [7, 1] {
        run(cluster.directory(), &format!("service move money --to {to} --dir ."));
    }
    let stopped = cluster.apply(Fault::KillService(0), &[1]).unwrap();
    await_server(cluster, 7, "billing", true);
    cluster.deposit(7, &[7]);
    stopped
}

#[test]
fn a_superseded_copy_stays_closed_after_the_last_resort() {
    let cluster = Fixture::plain(8);
    let _stopped = leave_a_copy_on_host_1(&cluster);
    lose_second_copyset(&cluster);
    let is_open = eventually(|| {
        let (is_open, said) = amalgam(cluster.directory(), &["service", "list", "--dir", "."]);
        ensure!(is_open || said.contains("--accept-data-loss"), "{said}");
        Ok(is_open)
    });
    assert!(!is_open, "it has opened with a superseded copy");
    run(cluster.directory(), "service move money --to 7 --accept-data-loss --dir .");
    assert_eq!(cluster.balance(7), 1);
}

#[test]
fn a_superseded_copy_stays_closed_in_a_restore_from_after_the_last_resort() {
    let cluster = Fixture::plain(8);
    let _stopped = leave_a_copy_on_host_1(&cluster);
    lose_second_copyset(&cluster);
    let taken = run(cluster.directory(), "backup --dir . --to vault");
    let restored = crate::backup::restore(cluster.directory(), 1);
    eventually_fails(&restored, "service list --dir .", "--accept-data-loss");
    assert_says(taken["notes"].to_string(), "service move money");
    run(restored.directory(), "service move money --to 7 --accept-data-loss --dir .");
    assert_eq!(restored.balance(7), 1);
}

#[test]
fn a_rescue_after_the_last_resort_names_the_service_whose_copy_may_be_superseded() {
    let cluster = Fixture::plain(8);
    let _stopped = leave_a_copy_on_host_1(&cluster);
    lose_second_copyset(&cluster);
    eventually_fails(&cluster, "service list --dir .", "--accept-data-loss");
    let said = rescue_without_waiting(&cluster, &cluster.hosts(), "").1;
    assert!(said.contains("OUTDATED"), "it has not warned of the copy");
}

#[test]
fn a_service_that_has_run_through_a_last_resort_fails_over_once_the_operator_has_consented() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &[1]);
    run(directory, "service add money --is billing@1 --standby 7 --dir .");
    lose_second_copyset(&cluster);
    assert_says(&fleet(directory, "show --wait")["message"], "service move money");
    run(directory, "service move money --to 1 --accept-data-loss --dir .");
    assert!(!fleet(directory, "show --wait")["message"].to_string().contains("money"));
    let _stopped = cluster.apply(Fault::KillService(0), &[1]).unwrap();
    await_server(&cluster, 7, "billing", true);
    assert_eq!(cluster.balance(7), 1);
}

#[test]
fn a_service_that_has_begun_empty_outranks_the_copy_of_a_removed_host() {
    let cluster = Fixture::plain(9);
    let directory = cluster.directory();
    let _stopped = leave_a_copy_on_host_1(&cluster);
    run(directory, "service add money --is billing@7 --dir .");
    fleet(directory, "remove 1 --yes");
    lose_second_copyset(&cluster);
    eventually_fails(&cluster, "service list --dir .", "--accept-data-loss` opens it empty");
    run(directory, "service move money --to 7 --accept-data-loss --dir .");
    cluster.deposit(7, &[7]);
    run(directory, "backup --to vault --dir .");
    let restore = "restore vault --service money --as back --onto 0 --dir .";
    let (_, said) = amalgam(directory, &Vec::from_iter(restore.split(' ')));
    assert_says(said, "on host 7 had committed");
}

#[test]
fn a_former_standby_that_is_silent_after_the_last_resort_takes_no_later_commit_back() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    let service = |args: &str| run(directory, &format!("service {args} --dir ."));
    // Hosts 1 and 3 keep their copies, since their processes end. That of host 1 does not list host 3.
    let first = start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=first");
    service("add quay --is shelf@1 --standby 7");
    let second = start_store(&cluster, 7, "shelf");
    drop(first);
    await_server(&cluster, 7, "shelf", true);
    service("add quay --is shelf@7 --standby 1,3");
    let third = start_store(&cluster, 3, "shelf");
    [3, 7, 3].into_iter().for_each(|to| _ = service(&format!("move quay --to {to}")));
    drop(third);
    await_server(&cluster, 7, "shelf", true);
    service("add quay --is shelf@7 --standby 1");
    drop(second);
    lose_second_copyset(&cluster);
    // The consent stands, although no process can open the service yet.
    let consent = "service move quay --to 1 --accept-data-loss --dir . --timeout 1";
    eventually_fails(&cluster, consent, "no process");

    let _again = cluster.during(Fault::Pause, &[3], || {
        let again = start_store(&cluster, 1, "shelf");
        await_server(&cluster, 1, "shelf", true);
        again
    });
    ask(&cluster, 1, "shelf", "tea=new");
    // It is listed as running only where the newest copy is.
    wait_until(|| amalgam(directory, &["service", "list", "--dir", "."]).0);
    for _ in 0..3 {
        cluster.during(Fault::Kill, &[1], || ());
        assert_eq!(ask(&cluster, 1, "shelf", "tea"), "new");
    }
}

#[test]
fn consent_to_one_loss_of_a_service_does_not_cover_the_next() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &[0]);
    run(directory, "service add money --is billing@0 --dir .");
    run(directory, "service move money --to 7 --dir .");
    wait_until(|| run(directory, "log pins --host 0 --dir .")[0]["bytes"] == 0);
    run(directory, "service add money --is billing@7 --dir .");
    for _ in 0..2 {
        cluster.deposit(7, &[7]);
        lose_second_copyset(&cluster);
        eventually_fails(&cluster, "service list --dir .", "--accept-data-loss` opens it empty");
        run(directory, "service move money --to 7 --accept-data-loss --dir .");
        assert_eq!(cluster.balance(7), 0);
    }
}

#[test]
fn consent_to_a_loss_is_not_kept_if_nothing_was_lost() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --dir .");
    let _stopped = cluster.apply(Fault::KillService(0), &[1]).unwrap();
    // After a restart with no process, no host holds the service.
    cluster.heal(cluster.apply(Fault::KillManager, &[1]).unwrap()).unwrap();
    crate::backup::wait_until(|| cluster.status(1).is_ok_and(|it| it.open));
    for (to, why) in [(9, "there is no host 9"), (1, "no process")] {
        let command =
            format!("service move money --to {to} --accept-data-loss --dir . --timeout 1");
        crate::backup::refused(cluster.directory(), &command, why);
        let map = amalgam_daemon::Cluster::load(&cluster.layout().cluster_file()).unwrap();
        assert_eq!(map.services()[0].given_up_after, None);
    }
}

#[test]
fn a_standby_whose_log_limit_is_too_low_for_the_service_is_not_ready() {
    pass_over_a_standby_with(1);
}

#[test]
fn a_standby_whose_log_limit_leaves_no_room_for_a_checkpoint_is_not_ready() {
    pass_over_a_standby_with(3);
}

#[test]
fn a_standby_whose_log_limit_is_too_low_does_not_take_over_after_its_restart() {
    let (cluster, _first) = store_of_2_mb_beside_host_2_with(3);
    run(cluster.directory(), "service add quay --is shelf@1 --standby 2 --dir .");
    let _standby = start_store(&cluster, 2, "shelf");
    let restarted = cluster.apply(Fault::Kill, &[2]).unwrap();
    cluster.during(Fault::Kill, &[1], || {
        cluster.heal(restarted).unwrap();
        // Its claim has ended, one way or the other.
        wait_until(|| {
            cluster.status(2).is_ok_and(|it| {
                it.servers.contains(&"shelf".into())
                    || it.counters.contains_key("claims_short_of_room")
            })
        });
    });
    ask(&cluster, 1, "shelf", &format!("tea={}", "x".repeat(100_000)));
}

fn store_of_2_mb_beside_host_2_with(log_mib: u32) -> (Fixture, impl Sized) {
    let cluster = Fixture::plain(5);
    let config = cluster.layout().config(2);
    let text =
        std::fs::read_to_string(&config).unwrap() + &format!("[limits]\nlog_mib = {log_mib}\n");
    cluster.during(Fault::Kill, &[2], || std::fs::write(&config, text).unwrap());
    let first = crate::backup::start_store(&cluster, 1, "shelf");
    (0..20)
        .for_each(|key| _ = ask(&cluster, 1, "shelf", &format!("{key}={}", "x".repeat(100_000))));
    (cluster, first)
}

fn pass_over_a_standby_with(log_mib: u32) {
    let (cluster, first) = store_of_2_mb_beside_host_2_with(log_mib);
    run(cluster.directory(), "service add quay --is shelf@1 --standby 2,3 --dir .");
    let _standbys = [2, 3].map(|host| crate::backup::start_store(&cluster, host, "shelf"));
    let listed = || amalgam(cluster.directory(), &["service", "list", "--dir", "."]).1;
    crate::backup::wait_until(|| listed().contains("limits.log_mib"));
    drop(first);
    crate::backup::wait_until(|| cluster.status(3).unwrap().servers.contains(&"shelf".into()));
    ask(&cluster, 1, "shelf", "tea=1");
}
