//! What `replace` and `add` put into a new directory's config, and the settings that `show` compares.

use std::{fs, path::Path};

use amalgam_daemon::setup::Layout;
use amalgam_lab::faults::Fault;
use amalgam_wire::HostId;

use crate::{fixture::*, fleet::*};

const SHARED: &str = "grace_s = 77\n[access]\nclients = [\"4711\"]\n[limits]\nuser.waits = 9\n";

/// `top` goes before the host's config, and `rest` after its `[settings]`. The host is restarted.
fn configure(cluster: &Fixture, host: HostId, top: &str, rest: &str) {
    let path = cluster.layout().config(host);
    fs::write(&path, format!("{top}{}{rest}", fs::read_to_string(&path).unwrap())).unwrap();
    cluster.during(Fault::Kill, &[host], || ());
}

/// As if it had only ever run 0.2.0, which gives its guardians no config.
fn have_guardians_forget(cluster: &Fixture, ward: HostId) {
    let copy = |&host| cluster.layout().host(host).join(format!("config-of-host-{ward}"));
    let guardians = Vec::from_iter((0..4).filter(|&it| it != ward));
    cluster.during(Fault::Kill, &guardians, || {
        guardians.iter().for_each(|it| _ = fs::remove_file(copy(it)))
    });
}

#[track_caller]
fn assert_has(operator: &Path, host: HostId, lines: &[&str]) -> String {
    let config = fs::read_to_string(Layout(operator.into()).config(host)).unwrap();
    lines.iter().for_each(|line| assert_says(&config, line));
    config
}

#[test]
fn a_new_directory_gets_what_the_running_hosts_share() {
    let cluster = Fixture::plain(4);
    (0..4).for_each(|host| configure(&cluster, host, "", SHARED));
    cluster.deposit(1, &[1]);
    let operator = another_operator(&cluster);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    let report = fleet(operator.path(), "replace 1");
    assert_says(&report["message"], "access.clients, limits.user.waits, settings.grace_s");
    let _successor = start(operator.path(), 1);
    assert_eq!(eventually(|| cluster.begin(0)?.call(1, "billing", "balance acme")), "1");
    for host in [1, add(operator.path())] {
        assert_has(operator.path(), host, &["grace_s = 77", "clients = [\"4711\"]", "waits = 9"]);
    }
}

#[test]
fn a_replacement_keeps_what_only_its_own_config_had_and_follows_its_address() {
    let cluster = Fixture::plain(4);
    let address = fleet(cluster.directory(), "show --wait")["hosts"][1]["address"].clone();
    let old: std::net::SocketAddr = address.as_str().unwrap().parse().unwrap();
    let top = format!("listen = {address}\nmetrics = \"{}:19100\"\n", old.ip());
    configure(&cluster, 1, &top, "[access.services]\n\"a.b\" = [\"4711\"]\n");
    let operator = another_operator(&cluster);
    fleet(operator.path(), "show --wait");

    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    let new: std::net::SocketAddr = free_address().parse().unwrap();
    fleet(operator.path(), &format!("replace 1 --address {new}"));
    let (listen, metrics) = (format!("listen = \"{new}\""), format!("\"{}:19100\"", new.ip()));
    assert_has(operator.path(), 1, &[&listen, &metrics, "\"a.b\" = [\"4711\"]"]);
    let _successor = start(operator.path(), 1);
    cluster.deposit(0, &[1]);
}

#[test]
fn a_host_that_is_replaced_twice_before_it_starts_gets_the_last_address() {
    let cluster = Fixture::plain(4);
    let address = fleet(cluster.directory(), "show --wait")["hosts"][1]["address"].clone();
    let old: std::net::SocketAddr = address.as_str().unwrap().parse().unwrap();
    configure(&cluster, 1, &format!("listen = {address}\nmetrics = \"{}:19101\"\n", old.ip()), "");
    let operator = another_operator(&cluster);
    fleet(operator.path(), "show --wait");

    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    for options in ["", "", "--config configs/host-1.toml"] {
        let new: std::net::SocketAddr = free_address().parse().unwrap();
        fleet(operator.path(), format!("replace 1 --address {new} {options}").trim_end());
        let (listen, metrics) = (format!("listen = \"{new}\""), format!("\"{}:19101\"", new.ip()));
        assert_has(operator.path(), 1, &[&listen, &metrics]);
        // The operator moves the directory to the new machine.
        fs::remove_dir_all(operator.path().join("host-1")).unwrap();
    }
}

#[test]
fn replace_stops_and_names_the_keys_if_it_would_have_to_guess() {
    let cluster = Fixture::plain(4);
    configure(&cluster, 0, "", SHARED);
    let operator = another_operator(&cluster);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    have_guardians_forget(&cluster, 1);
    refused(operator.path(), "replace 1", "access.clients, limits.user.waits, settings.grace_s");
    refused(operator.path(), "replace 1 --config cluster.toml", "cannot use cluster.toml");
    assert!(!operator.path().join("cluster.changes").exists(), "it has changed the map");

    let report = fleet(operator.path(), &format!("add {}", free_address()));
    assert_says(&report["message"], "It lacks access.clients, limits.user.waits, settings.grace_s");
    fleet(operator.path(), "replace 1 --config configs/host-0.toml --old-machine-is-off");
    assert_has(operator.path(), 1, &["host = \"host-1\"", "grace_s = 77", "4711"]);
}

#[test]
fn a_copy_from_before_all_hosts_were_configured_is_not_taken_for_the_config() {
    let cluster = Fixture::plain(4);
    let (copied, asked) = (another_operator(&cluster), another_operator(&cluster));
    fs::create_dir(copied.path().join("host-1")).unwrap();
    fs::copy(cluster.layout().config(1), copied.path().join("host-1/amalgam.toml")).unwrap();
    fleet(asked.path(), "show --wait");
    (0..4).for_each(|host| configure(&cluster, host, "", SHARED));
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    have_guardians_forget(&cluster, 1);
    for operator in [copied, asked] {
        refused(operator.path(), "replace 1", "something else for access.clients, limits.user");
    }
}

#[test]
fn show_names_the_settings_that_differ_between_hosts() {
    let cluster = Fixture::plain(4);
    configure(&cluster, 1, "", "patience_ms = 1000\n");
    assert_eq!(fleet(cluster.directory(), "show --wait")["differences"].to_string(), "[]");
    configure(&cluster, 2, "", "disks_are_never_restored = true\n");
    let (is_well, said) = amalgam(cluster.directory(), &["fleet", "show", "--wait", "--dir", "."]);
    assert!(is_well, "a change of settings could not be rolled: {said}");
    assert_says(&said, "The setting disks_are_never_restored differs: false on hosts 0");
    assert_says(said, "; true on host 2.");
}

#[test]
fn replace_stops_at_a_right_that_no_other_host_grants_any_more() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    let config = fs::read_to_string(cluster.layout().config(3)).unwrap();
    fs::create_dir(operator.path().join("configs")).unwrap();
    let copy = operator.path().join("configs/host-3.toml");
    fs::write(copy, config + "[access]\nclients = [\"4711\"]\n").unwrap();
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    have_guardians_forget(&cluster, 3);
    refused(operator.path(), "replace 3", "something else for access.clients");
}

#[test]
fn a_new_machine_binds_no_address_of_the_old_one_and_shares_no_file_with_the_operator() {
    let cluster = Fixture::plain(4);
    let config = fs::read_to_string(cluster.layout().config(3)).unwrap();
    fs::write(cluster.layout().config(3), format!("metrics = \"192.0.2.7:9464\"\n{config}"))
        .unwrap();
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    let new: std::net::SocketAddr = free_address().parse().unwrap();
    fleet(cluster.directory(), &format!("replace 3 --address {new}"));
    assert_has(cluster.directory(), 3, &[&format!("{}:9464", new.ip())]);
    let shared = cluster.layout().host(3).join("cluster.toml").metadata().unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::nlink(&shared), 1);
}

#[test]
fn a_host_is_not_replaced_on_the_machine_of_another_failure_domain() {
    let cluster = Fixture::plain(4);
    let address = free_address();
    fleet(cluster.directory(), &format!("add {address}"));
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    let beside = format!("{}:19103", address.split(':').next().unwrap());
    gives_up(
        cluster.directory(),
        &format!("replace 3 --address {beside}"),
        "the machine of host 4",
    );
}

#[test]
fn a_replacement_has_an_edit_that_no_command_has_seen() {
    let cluster = Fixture::plain(4);
    let operator = another_operator(&cluster);
    fleet(operator.path(), "show --wait");
    configure(&cluster, 1, "", "grace_s = 77\n");
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    fleet(operator.path(), "replace 1");
    assert!(assert_has(operator.path(), 1, &[]).contains("grace_s = 77"), "the edit is lost");
}

#[test]
fn a_replacement_has_an_edit_that_was_only_reloaded_although_its_guardians_have_restarted() {
    let cluster = Fixture::plain(4);
    let (operator, path) = (another_operator(&cluster), cluster.layout().config(1));
    fleet(operator.path(), "show --wait");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "[limits.user]\nwaits = 9\n").unwrap();
    assert!(amalgam(cluster.directory(), &["reload", "--dir", "host-1"]).0);
    for guardian in [0, 2, 3] {
        let copy = cluster.layout().host(guardian).join("config-of-host-1");
        crate::backup::wait_until(|| {
            fs::read_to_string(&copy).is_ok_and(|it| it.contains("waits"))
        });
    }
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    cluster.during(Fault::Kill, &[0, 2, 3], || ());
    fleet(operator.path(), "replace 1");
    assert_has(operator.path(), 1, &["waits = 9"]);
}
