//! The upgrade from 0.1.0, which stops the whole fleet once.

use amalgam_daemon::Cluster;
use amalgam_lab::faults::{Applied, Fault};
use amalgam_wire::{HostId, Outcome, TxnId, local::Commit};
use anyhow::{Context, ensure};

use super::{ALL, Release, edit_config, load::under_load};
use crate::{fixture::*, fleet::fleet, upgrade::files};

/// Kills all daemons while a transaction is in doubt that has put a dollar into this account on every host.
fn kill_in_doubt(cluster: &Fixture, account: &str, setting: &str) -> (TxnId, [Applied; ALL.len()]) {
    let mut txn = eventually(|| {
        let mut txn = cluster.begin(0)?;
        for host in ALL {
            txn.call(host, "billing", &format!("deposit {account} 1"))?;
        }
        Ok(txn)
    });
    let placement = Cluster::load(&cluster.layout().cluster_file()).unwrap().placement();
    // With that setting the votes came with the replies, so only the decision can be held up. Otherwise one vote is.
    let stalled =
        if setting.contains("never_set_back") { &placement.guardians(0)[..2] } else { &[7] };
    let paused = cluster.apply(Fault::Pause, stalled).unwrap();
    txn.probe.send(Commit { tag: 3, txn: txn.id }).unwrap();
    eventually(|| {
        let running = ALL.into_iter().filter(|it| !stalled.contains(it));
        let mut doubts = running.flat_map(|host| cluster.status(host).unwrap().in_doubt);
        doubts.find(|it| it.txn == txn.id).context("no host is in doubt")
    });
    let down = ALL.map(|host| cluster.apply(Fault::KillManager, &[host]).unwrap());
    cluster.heal(paused).unwrap();
    (txn.id, down)
}

fn assert_all_or_nothing(cluster: &Fixture, txn: TxnId, account: &str) {
    let outcome = eventually(|| decided(cluster.probe(0).outcome(txn)?));
    let request = format!("balance {account}");
    let balance =
        |host: HostId| eventually(|| cluster.begin(host)?.call(host, "billing", &request));
    assert_eq!(
        ALL.map(balance),
        [if outcome == Outcome::Committed { "1" } else { "0" }; ALL.len()]
    );
}

fn upgrade_with(setting: &str) {
    let (old, new) = (Release::named_by("AMALGAM_FIRST"), Release::this());
    let temporary = tempfile::tempdir().unwrap();
    let (directory, cluster) = (temporary.path(), &old.found(temporary.path(), setting));
    // The changelog's upgrade step deletes these.
    let new_setting = if setting.starts_with("machines_") { "# deleted" } else { setting };
    let start = |release: &Release, host, down, [before, after]: [&str; 2]| {
        release.install(directory, host);
        edit_config(directory, host, before, after);
        cluster.heal(down).unwrap();
    };
    under_load(cluster, |load| {
        // The first try lacks host 7, so the operator goes back.
        load.wait_for_commits();
        let (first, [down @ .., last]) = kill_in_doubt(cluster, "first", setting);
        let before = ALL.map(|host| files(cluster, host));
        (0..).zip(down).for_each(|(host, it)| start(&new, host, it, [setting, new_setting]));
        eventually(|| {
            let (_, said) = new.run(directory, "fleet show --dir .");
            ensure!(
                said.matches("until these hosts run this version too: 7.").count() == 7,
                "{said}"
            );
            Ok(())
        });
        let down = Vec::from_iter((0..7).map(|host| cluster.terminate(host).unwrap()));
        assert!(ALL.map(|host| files(cluster, host)) == before);
        (0..).zip(down).for_each(|(host, it)| start(&old, host, it, [new_setting, setting]));
        cluster.heal(last).unwrap();
        cluster.wait_ready(LIMIT).unwrap();
        load.wait_for_commits();

        let (second, down) = kill_in_doubt(cluster, "second", setting);
        (0..).zip(down).for_each(|(host, it)| start(&new, host, it, [setting, new_setting]));
        cluster.wait_ready(LIMIT).unwrap();
        load.wait_for_commits();
        fleet(directory, "show --wait");
        old.expect(directory, "log verify --dir host-0", false, "format 11");

        // The services start again too, on the new release, from what the old one has logged.
        cluster.during(Fault::Kill, &ALL, || ());
        load.wait_for_commits();
        assert_all_or_nothing(cluster, first, "first");
        assert_all_or_nothing(cluster, second, "second");
    });
}

macro_rules! upgrades {
    ($($name:ident: $setting:literal,)*) => {$(
        #[test]
        #[ignore = "scripts/test-upgrades runs it"]
        fn $name() {
            upgrade_with($setting);
        }
    )*};
}

upgrades! {
    no_commit_is_lost_with_the_default_settings: "# defaults",
    no_commit_is_lost_without_the_coordinator_log: "coordinator_log = false",
    no_commit_is_lost_where_machines_never_froze: "machines_never_freeze = true",
    no_commit_is_lost_where_machines_were_never_set_back: "machines_are_never_set_back = true",
    no_commit_is_lost_with_both_promises_about_machines: "machines_never_freeze = true\nmachines_are_never_set_back = true",
    no_commit_is_lost_where_disks_are_never_restored: "disks_are_never_restored = true",
    no_commit_is_lost_with_every_number_changed: "segment_bytes = 2097152\nforce_pace_us = 0\n\
        checkpoint_bytes = 1024\npatience_ms = 2000\ntransactions_max = 64\noutcome_retention_s = 3600\n\
        grace_s = 300\ntrust_idle_s = 1",
}
