//! `amalgam fleet reopen`. Hosts 0 to 3 are a copyset, and so are hosts 4 to 7.

use std::sync::{Arc, Mutex};

use amalgam_fleet::Fleet;
use amalgam_lab::faults::Fault;
use amalgam_wire::{HostId, Outcome};
use anyhow::ensure;

use crate::{
    fixture::*,
    fleet::{fleet, members, readmit, refused},
};

const ALL: [HostId; 8] = [0, 1, 2, 3, 4, 5, 6, 7];

fn status(cluster: &Fixture) -> String {
    let last = format!("host-{}", cluster.hosts().len() - 1);
    amalgam(cluster.directory(), &["status", "--dir", &last]).1
}

fn await_status(cluster: &Fixture, part: &str) -> String {
    eventually(|| {
        let said = status(cluster);
        ensure!(said.contains(part), "{said}");
        Ok(said)
    })
}

/// The command counts a daemon that is still starting as silent.
fn await_daemons(cluster: &Fixture, hosts: &[HostId]) {
    for &host in hosts {
        eventually(|| cluster.status(host));
    }
}

/// Returns once the host has logged that all its votes are on disk.
fn await_idle(cluster: &Fixture, host: HostId) {
    let dump = format!("log dump --group {host} --dir host-{host}");
    eventually(|| {
        let (_, said) = amalgam(cluster.directory(), &Vec::from_iter(dump.split(' ')));
        let last = said.lines().rfind(|line| line.contains(" witnesses "));
        ensure!(last.is_some_and(|it| it.contains("replicas=0")), "{said}");
        Ok(())
    });
}

/// The stores of host 0 need the groups of hosts 2 and 3, which may hold their last commits.
pub fn reopen_the_rest(cluster: &Fixture, report: &serde_json::Value) {
    assert_says(&report["message"], "2, 3 still have no majority. Until they do, the stores");
    eventually(|| {
        let awaited = cluster.status(0)?.awaited_groups;
        ensure!(awaited.ends_with(&[2, 3]), "{awaited:?}");
        Ok(())
    });
    assert!(cluster.try_deposit(0, &[0]).is_err());
    fleet(cluster.directory(), "reopen --no-disk-was-restored --machines-off 2,3");
}

/// Hosts 2 and 3 are shut out, and hosts 0 and 1 are named as the survivors of log 0.
pub fn begin_to_reopen(cluster: &Fixture) {
    let args = "fleet reopen 0 --no-disk-was-restored --machines-off 2,3 --dir . --timeout 0";
    let (_, said) = amalgam(cluster.directory(), &Vec::from_iter(args.split(' ')));
    assert_says(&said, "gave up waiting");
    assert_says(said, "Shut out: hosts 2");
}

#[test]
fn two_survivors_of_a_power_loss_reopen_their_copyset_with_every_commit() {
    let cluster = Fixture::rigged(8);
    let directory = cluster.directory();
    cluster.deposit(0, &ALL);
    // Host 0, whose log would count if the best one did not, misses all that is born on host 2.
    let dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    let commits = Vec::from_iter((0..20).map(|_| cluster.deposit(2, &[1, 2, 5])));
    let stay_down = cluster.apply(Fault::PowerLoss, &[2, 3]).unwrap();
    cluster.heal(cluster.apply(Fault::PowerLoss, &[1, 4, 5, 6, 7]).unwrap()).unwrap();
    cluster.heal(dead).unwrap();
    await_daemons(&cluster, &[0, 1, 4, 5, 6, 7]);

    let said = await_status(&cluster, "`amalgam fleet reopen` gives the groups of hosts 0");
    assert_says(said, "--no-disk-was-restored).");
    refused(directory, "show", "has no majority; see `amalgam fleet reopen`");
    refused(directory, "reopen", "say --no-disk-was-restored");
    let report = fleet(directory, "reopen --no-disk-was-restored --machines-off 2,3");
    assert!(members(&report, 0).iter().all(|host| ![2, 3].contains(host)));
    assert_eq!(members(&report, 2)[..3], [2, 0, 1]);
    for &txn in &commits {
        assert_eq!(eventually(|| decided(cluster.probe(6).outcome(txn)?)), Outcome::Committed);
    }
    cluster.deposit(0, &[0, 1, 5]);
    assert_eq!([0, 1, 5].map(|host| cluster.balance(host)), [2, 22, 22]);

    readmit(&cluster, &[2, 3], false);
    cluster.heal(stay_down).unwrap();
    fleet(directory, "show --wait");
    assert_eq!([2, 3].map(|host| cluster.balance(host)), [21, 1]);
}

#[test]
fn survivors_that_have_run_all_along_keep_running() {
    let cluster = Fixture::start(8, |mut spec| {
        spec.settings.trust_idle_s = Some(1);
        spec
    });
    let directory = cluster.directory();
    cluster.deposit(0, &ALL);
    // So they need no other group.
    (0..2).for_each(|host| await_idle(&cluster, host));
    assert_says(&fleet(directory, "reopen")["message"], "Every log has a majority");
    let paused = cluster.apply(Fault::Pause, &[2, 3]).unwrap();
    fleet(directory, "reopen 0 1 --no-disk-was-restored --machines-off 2,3");
    cluster.deposit(0, &[0, 1]);

    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    cluster.heal(paused).unwrap();
    readmit(&cluster, &[2, 3], true);
    cluster.heal(dead).unwrap();
    let report = fleet(directory, "show --wait");
    assert_eq!(report["hosts"][2]["guards"].to_string(), "[3]");
    cluster.deposit(2, &ALL);
    assert_eq!(ALL.map(|host| cluster.balance(host)), [3, 3, 2, 2, 2, 2, 2, 2]);
    assert!(cluster.exits().is_empty());
}

#[test]
fn survivors_that_may_have_been_set_back_need_the_word() {
    let cluster = Fixture::busy(8);
    let directory = cluster.directory();
    cluster.deposit(0, &ALL);
    fleet(directory, "show --wait");
    let paused = cluster.apply(Fault::Pause, &[2, 3]).unwrap();
    refused(directory, "reopen 0", "reverted to a snapshot");
    let report = fleet(directory, "reopen 0 1 --no-disk-was-restored --machines-off 2,3");
    reopen_the_rest(&cluster, &report);
    cluster.deposit(0, &[0, 1]);

    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    cluster.heal(paused).unwrap();
    readmit(&cluster, &[2, 3], true);
    cluster.heal(dead).unwrap();
    fleet(directory, "show --wait");
    cluster.deposit(2, &ALL);
    assert_eq!(ALL.map(|host| cluster.balance(host)), [3, 3, 2, 2, 2, 2, 2, 2]);
    assert!(cluster.exits().is_empty());
}

#[test]
fn the_word_covers_no_survivor_that_reboots_after_the_command_has_begun() {
    let cluster = Fixture::rigged(8);
    cluster.deposit(0, &ALL);
    fleet(cluster.directory(), "show --wait");
    let _dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    let mut operator = Fleet::open(cluster.layout().clone(), LIMIT, |_| {}).unwrap();
    operator.take_as_off(&[2, 3]).unwrap();
    operator.reopen(1, true).unwrap();
    cluster.heal(cluster.apply(Fault::PowerLoss, &[0]).unwrap()).unwrap();
    await_status(&cluster, "host 0 is at the gate");
    // The first try meets the new run on its way. The second begins with it.
    for _ in 0..2 {
        assert_says(operator.reopen(0, true).unwrap_err().to_string(), "host 0 has started again");
    }

    fleet(cluster.directory(), "reopen 0 2 3 --no-disk-was-restored --machines-off 2,3");
    cluster.deposit(0, &[0, 1]);
}

#[test]
fn it_refuses_if_a_survivor_has_lost_its_disk() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &ALL);
    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    cluster.heal(cluster.apply(Fault::Wipe, &[1]).unwrap()).unwrap();
    let said = await_status(&cluster, "host 1 is at the gate");
    assert!(!said.contains("reopen"), "{said}");
    refused(
        directory,
        "reopen --no-disk-was-restored --machines-off 2,3",
        "takes 2 sound replicas",
    );

    cluster.heal(dead).unwrap();
    assert_eq!(fleet(directory, "show --wait")["changes"], 0);
    assert_eq!(ALL.map(|host| cluster.balance(host)), [1; 8]);
}

#[test]
fn the_other_half_is_never_reopened_once_one_half_has_begun() {
    let cluster = Fixture::plain(8);
    let directory = cluster.directory();
    cluster.deposit(0, &ALL);
    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    begin_to_reopen(&cluster);
    readmit(&cluster, &[2, 3], true);

    let others = cluster.apply(Fault::Kill, &[0, 1]).unwrap();
    cluster.heal(dead).unwrap();
    await_daemons(&cluster, &[2, 3]);
    await_status(&cluster, "`amalgam fleet reopen`");
    refused(
        directory,
        "reopen 0 --no-disk-was-restored --machines-off 0,1",
        "was being reopened from hosts 0, 1",
    );

    cluster.heal(others).unwrap();
    assert_eq!(members(&fleet(directory, "show --wait"), 0), [0, 1, 2, 3]);
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn it_leaves_a_group_alone_once_a_missing_host_has_returned() {
    let cluster = Arc::new(Fixture::plain(8));
    cluster.deposit(0, &ALL);
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    let (away, during) = (Mutex::new(cluster.apply(Fault::Kill, &[2]).ok()), cluster.clone());
    let narrate = move |news: &str| {
        if let Some(away) = away.lock().unwrap().take_if(|_| news.contains("are agreeing")) {
            readmit(&during, &[2], true);
            during.heal(away).unwrap();
            eventually(|| during.status(2));
            fleet(during.directory(), "vouch --old-machines-are-off --no-disk-was-restored");
            during.deposit(0, &[0]);
        }
    };
    let mut operator = Fleet::open(cluster.layout().clone(), LIMIT, narrate).unwrap();
    operator.take_as_off(&[2, 3]).unwrap();
    operator.reopen(0, true).unwrap();
    operator.wait_for_majorities(&[0]).unwrap();
    assert_eq!(
        (&operator.survey().groups[0].members[..], cluster.balance(0)),
        (&[0, 1, 2, 3][..], 2)
    );
}

#[test]
fn a_fleet_that_is_too_small_to_reopen_a_log_is_told_to_replace_its_hosts() {
    let cluster = Fixture::plain(5);
    let directory = cluster.directory();
    cluster.deposit(0, &[0, 2, 3]);
    let dead = cluster.apply(Fault::Kill, &[2, 3]).unwrap();
    let said = await_status(&cluster, "If the missing hosts stay down");
    assert_says(said, "`amalgam fleet replace N --old-machine-is-off`");
    refused(directory, "show", "has no majority; see `amalgam fleet replace`");
    refused(directory, "reopen --no-disk-was-restored --machines-off 2,3", "needs most hosts");

    [2, 3]
        .into_iter()
        .for_each(|it| _ = fleet(directory, &format!("replace {it} --old-machine-is-off")));
    cluster.heal(dead).unwrap();
    assert_eq!([0, 2, 3].map(|host| cluster.balance(host)), [1; 3]);
}
