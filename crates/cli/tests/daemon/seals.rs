//! A seal refutes the rosters that its signer did not know, so it must not cover a group that another
//! operator may have changed out of its sight.

use std::path::Path;

use amalgam_daemon::{Cluster, Probe};
use amalgam_lab::faults::Fault;

use crate::{fixture::*, fleet::*};

#[test]
fn a_rotation_that_reaches_one_host_spares_the_log_of_a_host_that_it_has_not_heard_of() {
    let cluster = Fixture::plain(6);
    let (directory, second) = (cluster.directory(), another_operator(&cluster));
    let away = cluster.apply(Fault::Kill, &[0]).unwrap();
    let added = start(directory, add(directory));
    cluster.deposit(1, &[6]);
    let guardian = members(&fleet(directory, "resume 1"), 6)[1];
    fleet(directory, &format!("move 6 --from {guardian}"));
    cluster.deposit(1, &[6]);

    let stopped = added.apply(Fault::Kill, &[6]).unwrap();
    let rest = cluster.apply(Fault::Kill, &[1, 2, 3, 4, 5]).unwrap();
    cluster.heal(away).unwrap();
    eventually(|| Probe::connect(&cluster.socket(0), LIMIT)?.status());
    refused(second.path(), "rotate", "Missed: 1, 2, 3, 4, 5");

    cluster.heal(rest).unwrap();
    added.heal(stopped).unwrap();
    fleet(directory, "show --wait");
    assert_eq!(eventually(|| cluster.begin(1)?.call(6, "billing", "balance acme")), "2");
}

/// Whether the last seal that this operator knows of covers the group.
fn is_sealed(operator: &Path, group: u32) -> bool {
    Cluster::load(&operator.join("cluster.toml")).unwrap().placement().seal_of(group) > 0
}

#[test]
fn half_of_a_group_is_not_sealed_while_most_of_the_fleet_is_out_of_reach() {
    let cluster = Fixture::plain(8);
    fleet(cluster.directory(), "show --wait");
    let _rest = cluster.apply(Fault::Kill, &[2, 3, 4, 5, 6, 7]).unwrap();
    refused(cluster.directory(), "rotate", "no roster is sealed");
    assert!(!is_sealed(cluster.directory(), 0));
}

#[test]
fn half_of_a_group_is_not_sealed_if_its_other_half_was_being_reopened() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    crate::reopen::begin_to_reopen(&cluster);
    readmit(&cluster, &[2, 3], true);
    cluster.heal(dead).unwrap();
    fleet(directory, "show --wait");
    let _survivors = cluster.apply(Fault::Kill, &[0, 1]).unwrap();
    refused(directory, "rotate", "Missed: 0, 1");
    let map = Cluster::load(&directory.join("cluster.toml")).unwrap().placement();
    assert_eq!([0, 1].map(|group| map.seal_of(group) == map.shut_outs()), [false, true]);
}

/// The one host that it shares with another such majority may have been restored since.
#[test]
fn a_majority_of_one_seals_nothing() {
    let cluster = Fixture::plain(9);
    fleet(cluster.directory(), "show --wait");
    let _rest = cluster.apply(Fault::Kill, &[5, 6, 7, 8]).unwrap();
    refused(cluster.directory(), "rotate", "no roster is sealed");
    assert!(!is_sealed(cluster.directory(), 0));
}

/// The old machine may have been the only one of these five to hear of another operator's bid.
#[test]
fn a_replacement_does_not_make_up_the_majority_for_a_seal() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    fleet(directory, "show --wait");
    let replaced = cluster.apply(Fault::Kill, &[4]).unwrap();
    let rest = cluster.apply(Fault::Kill, &[5, 6, 7]).unwrap();
    fleet(directory, "replace 4 --old-machine-is-off");
    cluster.heal(replaced).unwrap();
    eventually(|| Probe::connect(&cluster.socket(4), LIMIT)?.status());
    refused(directory, "rotate", "Missed: 5, 6, 7");
    assert!(!is_sealed(directory, 0));

    cluster.heal(rest).unwrap();
    fleet(directory, "show --wait");
    fleet(directory, "rotate");
    assert!(is_sealed(directory, 0));
}
