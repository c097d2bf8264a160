//! No old or empty copy of a named service opens unasked after the last resort, and no sound service closes.

use amalgam_lab::faults::Fault;
use amalgam_wire::HostId;

use crate::{
    backup::{refused, restore, run, start_store, wait_until},
    fixture::*,
    fleet::fleet,
    rescue::rescue_without_waiting,
    standbys::{ask, await_server, eventually_fails, leave_a_copy_on_host_1, lose_second_copyset},
};

const LIST: &str = "service list --dir .";

#[test]
fn a_service_that_was_lost_with_its_only_copy_stays_closed_after_a_restore_or_a_rescue() {
    let old = Fixture::plain(8);
    old.deposit(7, &[7]);
    run(old.directory(), "service add money --is billing@7 --dir .");
    lose_second_copyset(&old);
    run(old.directory(), "backup --dir . --to vault");
    let (rescued, said) = rescue_without_waiting(&old, &old.hosts(), "");
    assert_says(said, "stays closed");
    for new in [rescued, restore(old.directory(), 1)] {
        eventually_fails(&new, LIST, "--accept-data-loss` opens it empty");
        eventually_fails(&new, "status --dir .", "The service money takes no calls");
        run(new.directory(), "service move money --to 7 --accept-data-loss --dir .");
        assert_eq!(new.balance(7), 0);
    }
}

#[test]
fn a_last_resort_from_before_a_host_was_listed_closes_nothing() {
    let cluster = Fixture::plain(8);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --dir .");
    lose_second_copyset(&cluster);
    run(cluster.directory(), "service move money --to 7 --dir . --timeout 30");
    assert_eq!(cluster.balance(7), 1);
}

#[test]
fn a_service_in_doubt_is_not_moved_and_runs_on() {
    let cluster = Fixture::plain(8);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 2,7 --dir .");
    lose_second_copyset(&cluster);
    refused(cluster.directory(), "service move money --to 2 --dir .", "Add --accept-data-loss");
    assert_eq!(cluster.balance(1), 1);
}

#[test]
fn a_service_that_has_opened_with_an_old_copy_outranks_a_removed_hosts_later_one() {
    restore_a_service_that_has_opened_with_an_old_copy(&Fixture::plain(9));
}

pub fn restore_a_service_that_has_opened_with_an_old_copy(cluster: &Fixture) {
    let directory = cluster.directory();
    let _stopped = leave_a_copy_on_host_1(cluster);
    run(directory, "service add money --is billing@7 --standby 1,2 --dir .");
    run(directory, "service move money --to 2 --dir .");
    let _keeps_its_copy = cluster.apply(Fault::KillService(0), &[2]).unwrap();
    await_server(cluster, 7, "billing", true);
    fleet(directory, "remove 2 --yes");
    lose_second_copyset(cluster);
    run(directory, "service move money --to 7 --accept-data-loss --dir .");
    run(directory, "backup --to vault --dir .");
    let restore = "restore vault --service money --as back --onto 0 --dir .";
    assert_says(
        amalgam(directory, &Vec::from_iter(restore.split(' '))).1,
        "on host 7 had committed",
    );
}

#[test]
fn a_named_service_that_is_gone_for_good_is_retired_as_status_advises() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    let first = start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=1");
    run(directory, "service add quay --is shelf@1 --standby 2 --dir .");
    let retire = "service retire quay --delete-its-data";
    refused(directory, &format!("{retire} --dir ."), "stop it first");
    drop(first);
    eventually_fails(&cluster, "status --dir .", retire);
    run(directory, &format!("{retire} --dir ."));
    wait_until(|| amalgam(directory, &["status", "--dir", "."]).0);
    run(directory, "backup --to vault --dir .");
    refused(directory, "restore vault --service quay --as back --dir .", "has no records");

    cluster.during(Fault::Kill, &[1], || ());
    let _again = start_store(&cluster, 1, "shelf");
    eventually_fails(&cluster, "status --dir .", "the service is retired");
}

/// Returns once the service has been found to need the operator's consent. It must not open meanwhile.
fn assert_stays_closed(cluster: &Fixture, host: HostId) {
    wait_until(|| {
        let (is_open, said) = amalgam(cluster.directory(), &["service", "list", "--dir", "."]);
        let Ok(status) = cluster.status(host) else { return false };
        assert!(!is_open && !status.servers.contains(&"billing".into()), "it has opened: {said}");
        said.contains("--accept-data-loss") && status.counters.get("service_claims") > Some(&1)
    });
}

#[test]
fn a_host_that_was_down_during_the_last_resort_does_not_open_its_old_copy() {
    let cluster = Fixture::plain(8);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 7 --dir .");
    let down = cluster.apply(Fault::KillManager, &[1]).unwrap();
    await_server(&cluster, 7, "billing", true);
    cluster.deposit(7, &[7]);
    let _stopped = cluster.apply(Fault::KillService(0), &[7]).unwrap();
    lose_second_copyset(&cluster);
    cluster.heal(down).unwrap();
    assert_stays_closed(&cluster, 1);
}

#[test]
fn records_from_before_a_service_was_named_do_not_open_after_the_last_resort() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(7, &[7]);
    fleet(directory, "show --wait");
    let survivor = cluster.apply(Fault::Kill, &[4]).unwrap();
    run(directory, "service add money --is billing@7 --dir .");
    cluster.deposit(7, &[7]);
    let lost = cluster.apply(Fault::Wipe, &[5, 6, 7]).unwrap();
    [survivor, lost].into_iter().for_each(|it| cluster.heal(it).unwrap());
    (4..8).for_each(|host| _ = eventually(|| cluster.status(host)));
    (4..8).for_each(|ward| _ = fleet(directory, &format!("refound {ward} --accept-data-loss")));
    assert_stays_closed(&cluster, 7);
}
