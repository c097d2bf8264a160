//! A service's list of callers outlives failovers, backups and replacements, and the commands show when it would not.

use std::{fs, path::Path};

use amalgam_lab::faults::Fault;
use amalgam_wire::HostId;
use anyhow::ensure;

use crate::{
    backup::{refused, restore, run, start_store, wait_until},
    fixture::*,
    fleet::{another_operator, fleet},
    policy::set_policy,
    rescue::rescue_without_waiting,
    standbys::{ask, await_server, eventually_fails},
};

const ROOT: &str = "[access.calls.billing]\ncallers = [\"root\"]\n";
const WEB: &str = "[access.calls.billing]\ncallers = [\"web\"]\n";
const BOTH: &str = "[access.calls.billing]\ncallers = [\"root\", \"web\"]\n";

/// Returns once the host's guardians have stored the config too.
fn allow(cluster: &Fixture, host: HostId, tables: &str) {
    assert_says(set_policy(cluster, host, tables), "Reloaded");
    let text = fs::read_to_string(cluster.layout().config(host)).unwrap();
    let copy =
        |it| fs::read_to_string(cluster.layout().host(it).join(format!("config-of-host-{host}")));
    for guardian in cluster.hosts().into_iter().filter(|&it| it != host) {
        wait_until(|| copy(guardian).is_ok_and(|it| it.ends_with(&text)));
    }
}

/// Until a call from host 0 is vetoed in these words. None may commit meanwhile.
fn assert_vetoed(cluster: &Fixture, host: HostId, words: &str) {
    eventually(|| {
        let error = cluster.try_deposit(0, &[host]).expect_err("it was let pass");
        if error.to_string().contains(words) { Ok(()) } else { Err(error) }
    })
}

fn eventually_says(cluster: &Fixture, command: &str, words: &str) {
    eventually(|| {
        let (_, said) = amalgam(cluster.directory(), &Vec::from_iter(command.split(' ')));
        ensure!(said.contains(words), "{said}");
        Ok(())
    })
}

fn config(directory: &Path, host: HostId) -> String {
    fs::read_to_string(directory.join(format!("host-{host}/amalgam.toml"))).unwrap()
}

#[test]
fn a_standby_with_another_list_is_not_ready_and_gets_no_move() {
    let cluster = Fixture::plain(4);
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    for (serving, standby, why) in
        [(ROOT, "", "has none"), (ROOT, BOTH, "other callers"), ("", WEB, "does not")]
    {
        allow(&cluster, 1, serving);
        allow(&cluster, 2, standby);
        ["service list", "services", "status"]
            .iter()
            .for_each(|it| eventually_says(&cluster, &format!("{it} --dir ."), why));
        refused(cluster.directory(), "service move money --to 2 --dir . --timeout 1", why);
        cluster.deposit(0, &[1]);
    }
    [1, 2].into_iter().for_each(|host| allow(&cluster, host, ROOT));
    run(cluster.directory(), "service move money --to 2 --dir .");
    assert_eq!(cluster.balance(2), 3);
}

#[test]
fn a_failover_to_a_wider_list_gives_no_right_until_an_admin_has_reloaded_it() {
    let cluster = Fixture::plain(4);
    allow(&cluster, 1, WEB);
    allow(&cluster, 2, BOTH);
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    let stopped = cluster.apply(Fault::KillService(0), &[1]).unwrap();
    cluster.during(Fault::KillManager, &[1], || assert_vetoed(&cluster, 2, "other callers"));
    for command in ["service list", "services", "status"] {
        eventually_fails(&cluster, &format!("{command} --dir ."), "other callers");
    }
    allow(&cluster, 2, BOTH);
    cluster.deposit(0, &[2]);
    drop(stopped);
}

#[test]
fn two_lists_for_one_service_are_refused_and_close_it_at_a_start() {
    let cluster = Fixture::plain(4);
    let two = format!("{ROOT}[access.calls.money]\ncallers = []\n");
    let add = "service add money --is billing@1 --dir .";
    allow(&cluster, 1, &two);
    refused(cluster.directory(), add, "two lists for one service");
    allow(&cluster, 1, ROOT);
    run(cluster.directory(), add);
    assert_says(set_policy(&cluster, 1, &two), "two lists for one service");
    cluster.deposit(0, &[1]);
    cluster.during(Fault::Kill, &[1], || ());
    assert_vetoed(&cluster, 1, "two lists for one service");
}

#[test]
fn status_fails_while_only_a_standby_that_cannot_take_over_has_a_process() {
    let cluster = Fixture::plain(4);
    allow(&cluster, 1, "[access.calls.shelf]\ncallers = [\"root\"]\n");
    let first = start_store(&cluster, 1, "shelf");
    ask(&cluster, 1, "shelf", "tea=1");
    run(cluster.directory(), "service add quay --is shelf@1 --standby 2 --dir .");
    let _standby = start_store(&cluster, 2, "shelf");
    eventually_says(&cluster, "services --dir .", "unready");
    drop(first);
    await_server(&cluster, 1, "shelf", false);
    for command in ["services --dir .", "status --dir ."] {
        refused(cluster.directory(), command, "The service quay takes no calls");
    }
}

#[test]
fn a_cut_has_the_list_that_a_host_which_is_down_has_last_loaded() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    run(operator.path(), "backup --dir . --to vault");
    [1, 2].into_iter().for_each(|host| allow(&cluster, host, WEB));
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    run(operator.path(), "backup --dir . --to vault");
    let new = restore(operator.path(), 2);
    assert_vetoed(&new, 1, "may not call");
    new.deposit(0, &[3]);
}

#[test]
fn a_cut_keeps_the_list_of_a_host_that_is_down_while_anothers_changes() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    [1, 2].into_iter().for_each(|host| allow(&cluster, host, WEB));
    run(operator.path(), "backup --dir . --to vault");
    cluster.during(Fault::Kill, &[1], || {
        assert_says(set_policy(&cluster, 2, BOTH), "Reloaded");
        run(operator.path(), "backup --dir . --to vault");
    });
    assert_vetoed(&restore(operator.path(), 2), 1, "may not call");
}

#[test]
fn a_replacement_has_the_list_although_an_old_copy_of_its_config_looks_newer() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    fleet(operator.path(), "show --wait");
    allow(&cluster, 1, WEB);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    let copy = operator.path().join("configs/host-1.toml");
    fs::write(&copy, fs::read(&copy).unwrap()).unwrap();
    fleet(operator.path(), "replace 1");
    assert_says(config(operator.path(), 1), WEB);
}

#[test]
fn a_rescued_host_has_the_list_that_its_guardians_keep_or_else_is_closed() {
    for is_kept in [true, false] {
        let old = Fixture::plain(4);
        allow(&old, 1, WEB);
        let _dead = old.apply(Fault::Kill, &old.hosts()).unwrap();
        for guardian in [0, 2, 3].into_iter().filter(|_| !is_kept) {
            fs::remove_file(old.layout().host(guardian).join("config-of-host-1")).unwrap();
        }
        let (new, said) = rescue_without_waiting(&old, &[0, 2, 3], "");
        assert_eq!(said.contains("NOT KNOWN"), !is_kept, "{said}");
        assert_vetoed(&new, 1, if is_kept { "may not call" } else { "calls_are_unknown" });
        assert_eq!(config(new.directory(), 1).contains(WEB), is_kept);
        new.deposit(0, &[2]);
    }
}

#[test]
fn a_copy_of_a_service_with_a_list_is_restored_only_under_a_name_with_one() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[1]);
    allow(&cluster, 1, WEB);
    run(cluster.directory(), "backup --dir . --to vault");
    let command = "restore vault --dir . --service billing --host 1 --as old --onto 2";
    refused(cluster.directory(), command, "[access.calls.old]");
    allow(&cluster, 2, "[access.calls.old]\ncallers = []\n");
    run(cluster.directory(), command);
}

#[test]
fn a_cut_has_a_list_that_is_in_force_although_the_hosts_file_has_lost_it() {
    let cluster = Fixture::plain(4);
    allow(&cluster, 1, WEB);
    fs::write(cluster.layout().config(1), config(cluster.directory(), 1).replace(WEB, "")).unwrap();
    run(cluster.directory(), "backup --dir . --to vault");
    assert_vetoed(&restore(cluster.directory(), 1), 1, "may not call");
}

#[test]
fn a_copy_from_before_a_service_had_its_list_needs_one_too() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "backup --dir . --to vault");
    allow(&cluster, 1, WEB);
    let command = "restore vault --dir . --service billing --host 1 --as old --onto 2";
    refused(cluster.directory(), command, "[access.calls.old]");
    allow(&cluster, 2, "[access]\ncalls_are_unknown = false\n");
    refused(cluster.directory(), command, "[access.calls.old]");
    allow(&cluster, 2, "[access.calls.old]\ncallers = []\n");
    cluster.during(Fault::Kill, &[1], || run(cluster.directory(), command));
}

#[test]
fn a_replacement_keeps_its_list_whatever_file_the_operator_names() {
    for given in ["", BOTH] {
        let cluster = Fixture::plain(4);
        let operator = another_operator(&cluster);
        allow(&cluster, 0, given);
        fleet(operator.path(), "show --wait");
        allow(&cluster, 1, WEB);
        let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
        let report = fleet(operator.path(), "replace 1 --config configs/host-0.toml");
        assert_says(&report["message"], "only what both do in access.calls.billing");
        assert_says(config(operator.path(), 1), WEB);
    }
}

#[test]
fn a_reload_succeeds_only_once_a_services_list_is_logged() {
    let cluster = Fixture::plain(4);
    [1, 2].into_iter().for_each(|host| allow(&cluster, host, BOTH));
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    cluster.deposit(0, &[1]);
    cluster.during(Fault::Kill, &[0, 2, 3], || {
        assert_says(set_policy(&cluster, 1, WEB), "is not logged");
    });
}
