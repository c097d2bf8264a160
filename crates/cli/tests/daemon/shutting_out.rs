//! `reopen` and `refound` go on without silent members only once those are shut out.

use std::fs;

use amalgam_lab::faults::Fault;
use amalgam_wire::HostId;
use anyhow::ensure;
use tempfile::TempDir;

use crate::{fixture::*, fleet::*, reopen::reopen_the_rest};

const COMMANDS: [&str; 2] = ["refound 0 --accept-data-loss", "reopen 0 --no-disk-was-restored"];

/// An operator for whom nothing listens at the addresses of these hosts.
pub fn operator_who_misses(cluster: &Fixture, hosts: &[HostId]) -> TempDir {
    let (report, operator) = (fleet(cluster.directory(), "show --wait"), another_operator(cluster));
    let file = operator.path().join("cluster.toml");
    let mut map = fs::read_to_string(&file).unwrap();
    for &host in hosts {
        let address = report["hosts"][host as usize]["address"].to_string();
        map = map.replace(&address, &format!("\"{}\"", free_address()));
    }
    fs::write(&file, map).unwrap();
    operator
}

/// Returns once all these hosts have stopped because their certificates are void.
fn await_shut_out(cluster: &Fixture, hosts: &[HostId]) {
    for &host in hosts {
        eventually(|| {
            let said = fs::read_to_string(cluster.layout().host(host).join("daemon.out"))?;
            ensure!(said.contains("its certificate is void"), "host {host} runs on");
            Ok(())
        });
    }
}

#[test]
fn an_operator_who_is_cut_off_with_a_minority_gives_up_no_log_whatever_they_say() {
    let cluster = Fixture::rigged(8);
    let rest = [0, 1, 2, 7];
    let operator = operator_who_misses(&cluster, &rest);
    let cut = cluster.apply(Fault::Cut { one_way: false }, &[3, 4, 5, 6]).unwrap();
    cluster.deposit(0, &[0]);
    let command = format!("{} {}", COMMANDS[0], off(&rest));
    refused(operator.path(), &command, "only 4 of 8 do");
    refused(operator.path(), "refound 0", "amalgam rescue");

    cluster.heal(cut).unwrap();
    assert_eq!(fleet(cluster.directory(), "show --wait")["changes"], 0);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_majority_that_works_behind_a_cut_is_not_given_up_without_the_word_that_it_is_off() {
    let cluster = Fixture::rigged(8);
    let operator = operator_who_misses(&cluster, &[0, 1, 2]);
    let cut = cluster.apply(Fault::Cut { one_way: false }, &[0, 1, 2]).unwrap();
    cluster.deposit(0, &[0]);
    refused(operator.path(), "refound 0", "--accept-data-loss --machines-off 0,1,2.");
    refused(operator.path(), COMMANDS[0], "say --machines-off 0,1,2");

    cluster.heal(cut).unwrap();
    assert_eq!(fleet(cluster.directory(), "show --wait")["changes"], 0);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn the_word_must_name_every_silent_member_and_no_host_that_answers() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    for command in COMMANDS {
        refused(directory, command, "say --machines-off 2,3");
        refused(directory, &format!("{command} {}", off(&[2])), "say --machines-off 2,3");
        refused(directory, &format!("{command} {}", off(&[1, 2, 3])), "hosts 1 answer");
        refused(directory, &format!("{command} {}", off(&[2, 3, 8])), "there is no host 8");
    }
    cluster.heal(dead).unwrap();
    assert_eq!(fleet(directory, "show --wait")["changes"], 0);
}

#[test]
fn half_of_the_fleet_shuts_nobody_out() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    let dead = cluster.apply(Fault::Kill, &[2, 3, 6, 7]).unwrap();
    for command in COMMANDS {
        refused(directory, &format!("{command} {}", off(&[2, 3, 6, 7])), "only 4 of 8 do");
    }
    cluster.heal(dead).unwrap();
    assert_eq!(fleet(directory, "show --wait")["changes"], 0);
}

#[test]
fn a_member_that_was_left_out_stops_when_it_returns_and_rejoins_only_by_replace() {
    for command in COMMANDS {
        let cluster = Fixture::busy(8);
        let directory = cluster.directory();
        cluster.deposit(0, &[0, 2, 3]);
        fleet(directory, "show --wait");
        let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
        let report = fleet(directory, &format!("{command} {}", off(&[2, 3])));
        assert_says(&report["message"], "`amalgam fleet replace`");
        reopen_the_rest(&cluster, &report);
        cluster.deposit(0, &[0]);

        cluster.heal(dead).unwrap();
        await_shut_out(&cluster, &[2, 3]);
        let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
        readmit(&cluster, &[2, 3], false);
        cluster.heal(dead).unwrap();
        fleet(directory, "show --wait");
        assert_eq!([0, 2, 3].map(|host| cluster.balance(host)), [2, 1, 1]);
    }
}

#[test]
fn half_of_the_fleet_goes_on_without_loss_once_the_rest_is_replaced() {
    const LOST: [HostId; 4] = [2, 3, 6, 7];
    let cluster = Fixture::plain(8);
    cluster.deposit(2, &LOST);
    fleet(cluster.directory(), "show --wait");
    let dead = cluster.apply(Fault::Kill, &LOST).unwrap();
    readmit(&cluster, &LOST, false);
    cluster.heal(dead).unwrap();
    fleet(cluster.directory(), "show --wait");
    assert_eq!(LOST.map(|host| cluster.balance(host)), [1; 4]);
}

#[test]
fn a_host_that_only_the_operator_misses_is_not_taken_for_dead() {
    let cluster = Fixture::plain(5);
    cluster.deposit(0, &[4]);
    let operator = operator_who_misses(&cluster, &[4]);
    for command in ["remove 4 --dead --yes", "replace 4 --old-machine-is-off"] {
        refused(operator.path(), command, "host 4 runs: it answers host");
    }
    assert_eq!(cluster.balance(4), 1);
}

#[test]
fn a_log_is_not_given_up_while_a_host_outside_its_group_reaches_its_members() {
    let cluster = Fixture::rigged(8);
    let operator = operator_who_misses(&cluster, &[0, 1, 2]);
    let _cuts = [0, 1, 2].map(|host| cluster.apply(Fault::CutLink, &[host, 3]).unwrap());
    cluster.deposit(0, &[0]);
    refused(operator.path(), &format!("{} {}", COMMANDS[0], off(&[0, 1, 2])), "it answers host");
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_log_of_five_replicas_is_reopened_without_its_host_and_one_guardian() {
    let hosts = amalgam_lab::cluster::Hosts::New { count: 8, replicas: Some(5) };
    let cluster = Fixture::start(8, |spec| amalgam_lab::cluster::Spec { hosts, ..spec });
    let txn = cluster.deposit(1, &[1]);
    let group = members(&fleet(cluster.directory(), "show --wait"), 1);
    let _dead = cluster.apply(Fault::Kill, &group[..2]).unwrap();
    fleet(cluster.directory(), &format!("reopen 1 --no-disk-was-restored {}", off(&group[..2])));
    let outcome = eventually(|| decided(cluster.probe(group[2]).outcome(txn)?));
    assert_eq!(outcome, amalgam_wire::Outcome::Committed);
}
