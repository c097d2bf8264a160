//! Which replica `amalgam fleet refound` chooses while some are still fetching records, and what it leaves behind.

use std::{fs, time::Duration};

use amalgam_daemon::operator::Fleet;
use amalgam_lab::{
    cluster::Spec,
    faults::{Applied, Fault},
};
use amalgam_wire::{
    HostId,
    inspect::{Inspect, Question},
    local::Notice,
};
use anyhow::{Context, bail, ensure};

use crate::{
    fixture::*,
    fleet::{another_operator, fleet, gives_up, members, refused},
};

const PIECES: usize = 128;

/// Host 0 holds 32 MB.
fn cluster_with_papers() -> Fixture {
    let cluster = Fixture::start(5, |spec| {
        Spec { rigged: true, ..spec }.service("files", ["freight", "files"])
    });
    let request = format!("append papers {}", "x".repeat(256 << 10));
    for _ in 0..PIECES {
        eventually(|| {
            let mut txn = cluster.begin(0)?;
            txn.call(0, "files", &request)?;
            txn.commit()
        });
    }
    fleet(cluster.directory(), "show --wait");
    cluster
}

/// Starts these hosts empty, on disks that take a quarter of a minute for that much, and returns
/// once each has the ledger of host 0.
fn rebuild_slowly(cluster: &Fixture, hosts: &[HostId]) -> Applied {
    let wiped = cluster.apply(Fault::Wipe, hosts).unwrap();
    let slow = cluster.apply(Fault::SlowDisk(Duration::from_millis(500)), hosts).unwrap();
    cluster.heal(wiped).unwrap();
    for &host in hosts {
        eventually(|| {
            let mut probe = amalgam_daemon::Probe::connect(&cluster.socket(host), LIMIT)?;
            let asked = probe.ask(Inspect { tag: 1, host, question: Question::default() })?;
            let Notice::Inspected(inspected) = asked else { bail!("{asked:?}") };
            let replicas = inspected.report.context("there is no report")?.replicas;
            ensure!(replicas.iter().any(|it| it.group == 0 && it.last > 0), "{replicas:?}");
            Ok(())
        });
    }
    slow
}

#[test]
fn the_last_resort_keeps_the_complete_replica_beside_those_that_are_still_fetching() {
    let cluster = cluster_with_papers();
    let slow = rebuild_slowly(&cluster, &[0, 1, 2]);
    refused(cluster.directory(), "refound 0", "the replica on host 3 to be the whole log");
    cluster.heal(slow).unwrap();
    fleet(cluster.directory(), "refound 0 --accept-data-loss");
    let kept = eventually(|| cluster.begin(0)?.call(0, "files", "pieces papers"));
    assert_eq!(kept, PIECES.to_string());
}

#[test]
fn a_replica_that_votes_while_it_fetches_counts_against_the_last_resort() {
    let cluster = cluster_with_papers();
    let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    let _slow = rebuild_slowly(&cluster, &[3]);
    eventually(|| {
        let (_, said) = amalgam(cluster.directory(), &["fleet", "refound", "0", "--dir", "."]);
        assert!(!said.contains("the replica on host 3"), "{said}");
        ensure!(said.contains("has a majority"), "{said}");
        Ok(())
    });
    refused(cluster.directory(), "show", "the log of host 0 lacks its replica on 0, 3");
}

#[test]
fn the_last_resort_does_not_choose_by_itself_among_replicas_that_all_lack_records() {
    let cluster = cluster_with_papers();
    let _slow = rebuild_slowly(&cluster, &[2, 3]);
    let _dead = cluster.apply(Fault::Kill, &[0, 1]).unwrap();
    refused(cluster.directory(), "refound 0 --accept-data-loss", "may hold the last copies");
    refused(cluster.directory(), "refound 0 --from 2", "of the records of files, which keep only");
}

#[test]
fn nor_does_it_choose_an_empty_replica_while_a_member_is_silent() {
    let cluster = Fixture::plain(5);
    cluster.deposit(0, &[0]);
    let _silent = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.heal(cluster.apply(Fault::Wipe, &[0, 1, 2]).unwrap()).unwrap();
    (0..3).for_each(|host| _ = eventually(|| cluster.status(host)));
    refused(cluster.directory(), "refound 0 --accept-data-loss", "last copy would be on hosts 3");
}

/// The leader refuses at first, since it has not missed anybody yet.
#[test]
fn the_last_resort_looks_again_and_finds_members_that_were_only_starting() {
    let cluster = Fixture::plain(6);
    cluster.deposit(0, &[0]);
    let starting = members(&fleet(cluster.directory(), "show --wait"), 0)[1..3].to_vec();
    let down = cluster.apply(Fault::Kill, &starting).unwrap();
    let mut operator = Fleet::open(cluster.layout().clone(), LIMIT, |_| ()).unwrap();
    cluster.heal(down).unwrap();
    fleet(cluster.directory(), "show --wait");
    cluster.deposit(0, &[0]);
    let refusal = operator.refound(0, None).err().expect("it has founded a sound group anew");
    assert_says(format!("{refusal:#}"), "has a majority, so nothing need be lost");
}

#[test]
fn the_last_resort_is_refused_if_only_the_operator_misses_half_of_the_group() {
    let cluster = Fixture::plain(6);
    cluster.deposit(0, &[0]);
    let report = fleet(cluster.directory(), "show --wait");
    let operator = another_operator(&cluster);
    let file = operator.path().join("cluster.toml");
    let mut map = fs::read_to_string(&file).unwrap();
    for &host in &members(&report, 0)[..2] {
        let address = &report["hosts"][host as usize]["address"];
        map = map.replace(&address.to_string(), &format!("\"127.0.0.1:{}\"", host + 1));
    }
    fs::write(&file, map).unwrap();
    refused(operator.path(), "refound 0 --accept-data-loss", "whether the group still works");
    assert_eq!(fleet(cluster.directory(), "show --wait")["groups"][0]["epoch"], 0);
}

/// No host that takes part in the second has heard of the first.
#[test]
fn the_later_of_two_last_resorts_has_the_later_epoch() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &[0]);
    let group = members(&fleet(directory, "show --wait"), 0);
    let spares = Vec::from_iter((0..8).filter(|host| !group.contains(host)));
    let (first, second) = ([group[3], spares[0], spares[1]], [group[2], spares[2], spares[3]]);
    let refound = |hosts: [HostId; 3]| {
        hosts.iter().for_each(|&host| _ = eventually(|| cluster.status(host)));
        fleet(directory, "refound 0 --accept-data-loss");
        let operator = Fleet::open(cluster.layout().clone(), LIMIT, |_| ()).unwrap();
        operator.survey().groups[0].epoch
    };
    let _lost = cluster.apply(Fault::Kill, &group[..2]).unwrap();
    let away = cluster.apply(Fault::Kill, &second).unwrap();
    let earlier = refound(first);
    let _away = cluster.apply(Fault::Kill, &first).unwrap();
    cluster.heal(away).unwrap();
    assert!(refound(second) > earlier);
}

#[test]
fn what_the_last_resort_has_lost_is_kept_through_restarts_until_it_is_discarded() {
    let cluster = Fixture::plain(7);
    let directory = cluster.directory();
    let group = members(&fleet(directory, "show --wait"), 0);
    let (keeper, laggard) = (group[1], group[3]);
    let away = cluster.apply(Fault::Kill, &[laggard]).unwrap();
    (0..3).for_each(|_| _ = cluster.deposit(0, &[0]));
    let lost = cluster.apply(Fault::Kill, &group[..3]).unwrap();
    cluster.heal(away).unwrap();
    eventually(|| cluster.status(laggard));
    fleet(directory, &format!("refound 0 --from {laggard} --accept-data-loss"));
    cluster.heal(lost).unwrap();

    let keeps =
        format!("host {keeper} keeps a copy of the log of host 0 that may hold lost commits");
    let await_show = |is_kept: bool| {
        eventually(|| {
            cluster.status(keeper)?;
            let (_, said) = amalgam(directory, &["fleet", "show", "--dir", "."]);
            ensure!(said.contains(&keeps) == is_kept, "{said}");
            Ok(said)
        })
    };
    await_show(true);
    refused(directory, &format!("discard 0 --on {keeper}"), "Nothing was changed");
    refused(directory, &format!("discard 4 --on {keeper} --accept-data-loss"), "has set no copy");
    cluster.heal(cluster.apply(Fault::Kill, &[keeper]).unwrap()).unwrap();
    await_show(true);

    let discard = format!("discard 0 --on {keeper} --accept-data-loss");
    fleet(directory, &discard);
    cluster.heal(cluster.terminate(keeper).unwrap()).unwrap();
    assert_says(await_show(false), format!("host {} keeps a copy", group[2]).as_str());
    refused(directory, &discard, "has set no copy");
}

#[test]
fn a_regrouping_waits_for_a_replica_that_is_catching_up() {
    let cluster = cluster_with_papers();
    let slow = rebuild_slowly(&cluster, &[3]);
    gives_up(cluster.directory(), "regroup", "is catching up");
    cluster.heal(slow).unwrap();
    assert_eq!(fleet(cluster.directory(), "regroup")["misplaced"], 0);
}
