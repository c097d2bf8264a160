//! Which replica `amalgam fleet refound` chooses while some are still fetching records, and what it leaves behind.

use std::{fs, time::Duration};

use amalgam_fleet::Fleet;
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
    fleet::{another_operator, fleet, gives_up, members, off, readmit, refused},
};

const PIECES: usize = 128;

/// Host 0 holds 32 MB.
fn cluster_with_papers() -> Fixture {
    cluster_of(5)
}

fn cluster_of(hosts: u32) -> Fixture {
    adjusted_cluster_of(hosts, |spec| spec)
}

fn adjusted_cluster_of(hosts: u32, adjust: fn(Spec) -> Spec) -> Fixture {
    let cluster = Fixture::start(hosts, |spec| {
        Spec { rigged: true, ..adjust(spec) }.service("files", ["freight", "files"])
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
    let cluster = adjusted_cluster_of(5, with_the_word);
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
    let cluster = cluster_of(6);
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
    operator.take_as_off(&starting).unwrap();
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
    let missed = &members(&report, 0)[..2];
    for &host in missed {
        let address = &report["hosts"][host as usize]["address"];
        map = map.replace(&address.to_string(), &format!("\"127.0.0.1:{}\"", host + 1));
    }
    fs::write(&file, map).unwrap();
    for command in ["refound 0 --accept-data-loss", "reopen 0 --no-disk-was-restored"] {
        let command = format!("{command} {}", off(missed));
        refused(operator.path(), &command, "whether the group still works");
    }
    let report = fleet(cluster.directory(), "show --wait");
    assert_eq!([&report["groups"][0]["epoch"], &report["changes"]], [0, 0]);
}

/// Any two majorities of the fleet share a host, so the second must hear of the first.
#[test]
fn no_second_last_resort_is_taken_among_hosts_that_have_not_heard_of_the_first() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &[0]);
    let group = members(&fleet(directory, "show --wait"), 0);
    let (unaware, rest) = (another_operator(&cluster), [group[3], 4, 5, 6, 7]);
    let _lost = cluster.apply(Fault::Kill, &group[..2]).unwrap();
    let away = cluster.apply(Fault::Kill, &[group[2]]).unwrap();
    let first = fleet(directory, &format!("refound 0 --accept-data-loss {}", off(&group[..3])));
    let stopped = cluster.apply(Fault::Kill, &rest).unwrap();
    cluster.heal(away).unwrap();
    eventually(|| cluster.status(group[2]));
    let second = format!("refound 0 --accept-data-loss {}", off(&[group[0], group[1], group[3]]));
    refused(unaware.path(), &second, "only 1 of 8 do");

    cluster.heal(stopped).unwrap();
    rest.iter().for_each(|&host| _ = eventually(|| cluster.status(host)));
    let operator = Fleet::open(cluster.layout().clone(), LIMIT, |_| ()).unwrap();
    assert_eq!(first["groups"][0]["epoch"], operator.survey().groups[0].epoch);
}

#[test]
fn what_the_last_resort_has_lost_is_kept_through_restarts_until_it_is_discarded() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    let group = members(&fleet(directory, "show --wait"), 0);
    let (keeper, laggard) = (group[1], group[3]);
    let away = cluster.apply(Fault::Kill, &[laggard]).unwrap();
    (0..3).for_each(|_| _ = cluster.deposit(0, &[0]));
    let lost = cluster.apply(Fault::Kill, &group[..3]).unwrap();
    cluster.heal(away).unwrap();
    eventually(|| cluster.status(laggard));
    let word = off(&group[..3]);
    fleet(directory, &format!("refound 0 --from {laggard} --accept-data-loss {word}"));
    readmit(&cluster, &group[..3], true);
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

/// Only hosts that have been replaced in their present runs are free to take seats.
fn mend_with_replaced_hosts(dead: &[u32], command: &str) {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    for host in 4..8 {
        fleet(directory, "show --wait");
        cluster.during(Fault::Kill, &[host], || fleet(directory, &format!("replace {host}")));
    }
    fleet(directory, "show --wait");
    let _dead = cluster.apply(Fault::Kill, dead).unwrap();
    fleet(directory, command);
}

#[test]
fn the_last_resort_gives_seats_to_hosts_that_were_replaced_earlier() {
    mend_with_replaced_hosts(&[1, 2, 3], "refound 1 --machines-off 1,2,3 --accept-data-loss");
}

#[test]
fn a_reopening_gives_seats_to_hosts_that_were_replaced_earlier() {
    mend_with_replaced_hosts(&[2, 3], "reopen --no-disk-was-restored --machines-off 2,3");
}

#[test]
fn a_commit_that_the_last_resort_has_lost_is_called_unknown() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(1, &[1]);
    fleet(directory, "show --wait");
    let asleep = cluster.apply(Fault::Kill, &[0]).unwrap();
    let lost = cluster.deposit(1, &[1]);
    let dead = cluster.apply(Fault::Kill, &[1, 2, 3]).unwrap();
    cluster.heal(asleep).unwrap();
    eventually(|| cluster.status(0));
    fleet(directory, "refound 1 --machines-off 1,2,3 --accept-data-loss");
    assert_eq!(
        eventually(|| decided(cluster.probe(4).outcome(lost)?)),
        amalgam_wire::Outcome::Aborted
    );
    assert_says(
        amalgam(directory, &["outcome", &lost.to_string(), "--dir", "host-4"]).1,
        "unknown",
    );

    // The same after the log has been reopened too.
    readmit(&cluster, &[1, 2, 3], false);
    cluster.heal(dead).unwrap();
    let guardians = eventually(|| {
        let said = crate::fleet::try_fleet(directory, "show --json").1;
        let report: serde_json::Value = serde_json::from_str(&said)?;
        anyhow::ensure!(cluster.status(1)?.open, "host 1 is not open");
        Ok(members(&report, 1))
    });
    let gone = &guardians[2..];
    let _gone = cluster.apply(Fault::Kill, gone).unwrap();
    fleet(directory, &format!("reopen 1 --no-disk-was-restored {}", off(gone)));
    eventually(|| decided(cluster.probe(1).outcome(lost)?));
    assert_says(
        amalgam(directory, &["outcome", &lost.to_string(), "--dir", "host-1"]).1,
        "unknown",
    );
}

fn assert_is_unknown(cluster: &Fixture, txn: amalgam_wire::TxnId) {
    eventually(|| decided(cluster.probe(5).outcome(txn)?));
    assert_says(
        amalgam(cluster.directory(), &["outcome", &txn.to_string(), "--dir", "host-5"]).1,
        "unknown",
    );
}

#[test]
fn last_resorts_from_empty_replicas_use_no_term_twice() {
    let (cluster, copyset) = (Fixture::plain(8), [0, 1, 2, 3]);
    let mut lost = cluster.deposit(1, &[1]);
    for _ in 0..2 {
        cluster.heal(cluster.apply(Fault::Wipe, &copyset).unwrap()).unwrap();
        copyset.iter().for_each(|&host| _ = eventually(|| cluster.status(host)));
        for ward in copyset {
            fleet(cluster.directory(), &format!("refound {ward} --accept-data-loss"));
        }
        let next = cluster.deposit(1, &[1]);
        assert!(next.term > lost.term, "{next} follows {lost}");
        assert_is_unknown(&cluster, std::mem::replace(&mut lost, next));
    }
}

#[test]
fn a_reopening_does_not_forget_what_the_last_resort_has_given_up() {
    let cluster = Fixture::plain(12);
    let directory = cluster.directory();
    cluster.deposit(1, &[1, 5]);
    fleet(directory, "show --wait");
    let asleep = cluster.apply(Fault::Kill, &[0]).unwrap();
    let [lost, ..] = [(); 3].map(|()| cluster.deposit(1, &[1, 5, 11]));
    let _dead = cluster.apply(Fault::Kill, &[1, 2, 3]).unwrap();
    cluster.heal(asleep).unwrap();
    eventually(|| cluster.status(0));
    for ward in 0..4 {
        fleet(directory, &format!("refound {ward} --machines-off 1,2,3 --accept-data-loss"));
    }
    let shown = amalgam(directory, &["fleet", "show", "--json", "--dir", "."]).1;
    let shown = serde_json::Deserializer::from_str(&shown).into_iter().next().unwrap().unwrap();
    let guardian = members(&shown, 1).into_iter().find(|&it| it > 3 && it != 5).unwrap();
    let _also_dead = cluster.apply(Fault::Kill, &[guardian]).unwrap();
    fleet(directory, &format!("reopen --no-disk-was-restored --machines-off 1,2,3,{guardian}"));
    crate::backup::run(directory, "backup --dir . --to vault --timeout 30");
    assert_is_unknown(&cluster, lost);
}
