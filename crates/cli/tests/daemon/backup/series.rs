//! A series of cuts goes on through whatever the cluster survives.

use std::fs;

use amalgam_lab::faults::Fault;

use super::{commands::*, refused, run};
use crate::{
    fixture::*,
    fleet::{add, fleet},
};

fn last_cut(cluster: &Fixture) -> u32 {
    let names = files_in(cluster.directory().join("vault/cuts")).into_iter();
    names.filter_map(|it| it.file_name()?.to_str()?[..8].parse().ok()).max().unwrap_or(0)
}

fn await_more_cuts(cluster: &Fixture) {
    let before = last_cut(cluster);
    wait_until(|| last_cut(cluster) > before + 1);
}

#[test]
fn a_series_goes_on_after_a_new_authority() {
    let cluster = Fixture::plain(4);
    let _series = Running::start(cluster.directory(), &format!("{BACK_UP} --every 3s --timeout 1"));
    wait_until(|| last_cut(&cluster) > 0);
    fleet(cluster.directory(), "rotate --authority");
    await_more_cuts(&cluster);
}

#[test]
fn a_series_goes_on_after_a_cut_has_failed() {
    let cluster = Fixture::plain(4);
    let _series =
        Running::start(cluster.directory(), &format!("{BACK_UP} --every 10ms --timeout 0"));
    await_more_cuts(&cluster);
    cluster.during(Fault::Kill, &[1, 2], || {
        // It takes longer to fail than a cut of the series.
        refused(cluster.directory(), "backup --dir . --to other --timeout 1", "no cut was taken")
    });
    await_more_cuts(&cluster);
}

#[test]
fn a_backup_waits_for_another_however_long_that_takes() {
    let cluster = file_cluster();
    upload(&cluster, 0..40);
    let _slow = Running::start(cluster.directory(), "backup --dir . --to offsite --rate 1");
    wait_until(|| cluster.directory().join("offsite/latest/0").exists());
    run(cluster.directory(), &format!("{BACK_UP} --timeout 1"));
}

#[test]
fn old_cuts_are_deleted_beside_one_that_is_damaged_and_dated_in_the_future() {
    let cluster = Fixture::plain(4);
    let cuts = cluster.directory().join("vault/cuts");
    run(cluster.directory(), BACK_UP);
    fs::write(cuts.join("00000002-9000000000000"), "damaged").unwrap();
    let _series = Running::start(cluster.directory(), &format!("{BACK_UP} --every 10ms --keep 0s"));
    wait_until(|| last_cut(&cluster) > 6 && files_in(cuts.clone()).len() <= 3);
}

#[test]
fn a_host_that_was_added_and_never_started_holds_up_no_backup() {
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[1]);
    add(cluster.directory());
    run(cluster.directory(), &format!("{BACK_UP} --timeout 20"));
    let restored = super::restore(cluster.directory(), 1);
    restored.deposit(4, &[1, 4]);
    assert_eq!([1, 4].map(|host| restored.balance(host)), [2, 1]);
}

#[test]
fn pruning_waits_for_a_reader_that_has_locked_only_a_file() {
    let cluster = Fixture::plain(1);
    run(cluster.directory(), BACK_UP);
    let label = fs::File::open(cluster.directory().join("vault/backup.toml")).unwrap();
    label.lock_shared().unwrap();
    run(cluster.directory(), &format!("{BACK_UP} --keep 0s"));
    run(cluster.directory(), "backup verify vault --at 1");
}

#[test]
fn a_backup_is_taken_beside_a_full_disk() {
    let cluster = Fixture::start(4, |mut spec| {
        spec.settings.segment_bytes = Some(2 << 20);
        super::with_files(amalgam_lab::cluster::Spec { rigged: true, ..spec })
    });
    fleet(cluster.directory(), "show --wait");
    cluster.deposit(0, &[0, 3]);
    let _full = cluster.apply(Fault::FullDisk, &[3]).unwrap();
    // The first cuts still fit into the log's reserve.
    for round in 0..100 {
        upload(&cluster, 20 * round..20 * (round + 1));
        run(cluster.directory(), &format!("{BACK_UP} --timeout 5"));
    }
    let restored = super::restore(cluster.directory(), 100);
    assert_eq!([0, 3].map(|host| restored.balance(host)), [1, 1]);
}

#[test]
fn a_backup_is_taken_beside_a_disk_that_hangs() {
    let cluster = Fixture::rigged(4);
    cluster.deposit(0, &[0, 1]);
    // Its newest records are read from the disk only after a restart.
    cluster.during(Fault::Kill, &[1], || ());
    assert_eq!(cluster.balance(1), 1);
    fleet(cluster.directory(), "show --wait");
    let _hung = cluster.apply(Fault::HungReads, &[1]).unwrap();
    run(cluster.directory(), &format!("{BACK_UP} --timeout 20"));
    assert_eq!(super::restore(cluster.directory(), 1).balance(1), 1);
}

#[test]
fn a_host_that_never_started_holds_up_no_backup_while_one_of_its_five_guardians_is_down() {
    let six = amalgam_lab::cluster::Hosts::New { count: 6, replicas: Some(6) };
    let cluster = Fixture::start(6, |spec| amalgam_lab::cluster::Spec { hosts: six, ..spec });
    cluster.deposit(0, &[1]);
    add(cluster.directory());
    let map = amalgam_daemon::Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let _dead = cluster.apply(Fault::Kill, &map.placement().guardians(6)[..1]).unwrap();
    run(cluster.directory(), &format!("{BACK_UP} --timeout 20"));
    assert_eq!(super::restore(cluster.directory(), 1).balance(1), 1);
}

#[test]
fn a_host_that_never_started_holds_up_no_backup_after_its_few_guardians_have_restarted() {
    for replicas in [2, 3] {
        let hosts = amalgam_lab::cluster::Hosts::New { count: 4, replicas: Some(replicas) };
        let cluster = Fixture::start(4, |spec| amalgam_lab::cluster::Spec { hosts, ..spec });
        cluster.deposit(0, &[1]);
        add(cluster.directory());
        cluster.during(Fault::Kill, &[0, 1, 2, 3], || ());
        run(cluster.directory(), &format!("{BACK_UP} --timeout 20"));
    }
}

#[test]
fn an_added_host_whose_guardian_has_lost_its_disk_does_not_pass_for_empty() {
    let pairs = amalgam_lab::cluster::Hosts::New { count: 4, replicas: Some(2) };
    let cluster = Fixture::start(4, |spec| amalgam_lab::cluster::Spec { hosts: pairs, ..spec });
    let operator = crate::fleet::another_operator(&cluster);
    let added = crate::fleet::start(operator.path(), add(operator.path()));
    cluster.deposit(1, &[1, 4]);
    let guardian = crate::fleet::members(&fleet(cluster.directory(), "show --wait"), 4)[1];
    drop(added);
    cluster.heal(cluster.apply(Fault::Wipe, &[guardian]).unwrap()).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    refused(cluster.directory(), &format!("{BACK_UP} --timeout 2"), "no cut was taken");
}

#[test]
fn no_cut_has_a_change_that_only_the_operators_directory_has() {
    let cluster = Fixture::plain(4);
    let drain = amalgam_wire::fleet::Restate { host: 3, state: 1, clock: 1, is_unsettled: None };
    let file = crate::authorities::changes_with(&cluster, drain.into(), Some(0));
    fs::write(cluster.directory().join("cluster.changes"), file).unwrap();
    let _dead = cluster.apply(Fault::Kill, &[0, 1]).unwrap();
    let why = "has changes that no host which answers has";
    refused(cluster.directory(), &format!("{BACK_UP} --timeout 1"), why);
}

#[test]
fn a_backup_is_taken_after_the_last_resort_while_the_logs_hosts_are_dead() {
    let cluster = Fixture::plain(8);
    cluster.deposit(1, &[1, 5]);
    fleet(cluster.directory(), "show --wait");
    let asleep = cluster.apply(Fault::Kill, &[0]).unwrap();
    (0..3).for_each(|_| _ = cluster.deposit(1, &[1, 5]));
    cluster.deposit(5, &[5]);
    let _dead = cluster.apply(Fault::Kill, &[1, 2, 3]).unwrap();
    cluster.heal(asleep).unwrap();
    eventually(|| cluster.status(0));
    for ward in 0..4 {
        fleet(
            cluster.directory(),
            &format!("refound {ward} --machines-off 1,2,3 --accept-data-loss"),
        );
    }
    run(cluster.directory(), &format!("{BACK_UP} --timeout 20"));
    assert_eq!(super::restore(cluster.directory(), 1).balance(5), 5);
}

#[test]
fn a_cut_is_not_whole_without_the_config_of_a_host_that_refuses_orders() {
    let cluster = Fixture::plain(4);
    // No file can be renamed to that, so the write fails as on a full disk.
    fs::create_dir(cluster.layout().host(3).join("cluster.changes")).unwrap();
    fleet(cluster.directory(), "resume 0");
    refused(cluster.directory(), BACK_UP, "host 3 has not given its config (it refuses");
}

#[test]
fn a_cluster_whose_last_hosts_are_at_the_edge_fits_on_four_machines() {
    let directory = tempfile::tempdir().unwrap();
    run(directory.path(), "init --hosts 8 --replicas 4 --edge 4,5,6,7 --dir .");
    let words = "--machines a,b,c,d --no-lookup --old-cluster-is-off --accept-data-loss";
    let made = run(directory.path(), &format!("rescue host-0 host-1 --into new {words}"));
    assert_eq!(made["hosts"][3]["address"], "d:7400");
}

#[test]
fn a_restored_cluster_still_tells_its_services_so_after_a_rescue() {
    let cluster = Fixture::plain(1);
    run(cluster.directory(), BACK_UP);
    run(cluster.directory(), "restore vault --dir drill");
    run(
        cluster.directory(),
        "rescue drill/host-0 --into new --old-cluster-is-off --accept-data-loss",
    );
    let [drill, new] = ["drill", "new"].map(|name| {
        let map =
            amalgam_daemon::Cluster::load(&cluster.directory().join(name).join("cluster.toml"));
        map.unwrap().placement().descent().unwrap()
    });
    assert_eq!((new.restored_in, new.rescued_in()), (Some(drill.first_term), Some(new.first_term)));
}

#[test]
fn an_added_host_does_not_pass_for_empty_if_one_guardian_lags_and_another_has_lost_its_disk() {
    let hosts = amalgam_lab::cluster::Hosts::New { count: 12, replicas: Some(4) };
    let cluster =
        Fixture::start(12, |spec| amalgam_lab::cluster::Spec { hosts, ..with_the_word(spec) });
    let directory = cluster.directory();
    add(directory);
    let map = amalgam_daemon::Cluster::load(&cluster.layout().cluster_file()).unwrap();
    let &[late, lost, down] = map.placement().guardians(12) else { panic!("it has three") };
    let away = cluster.apply(Fault::Kill, &[late]).unwrap();
    let added = std::thread::scope(|scope| {
        let starting = scope.spawn(|| crate::fleet::start(directory, 12));
        wait_until(|| {
            crate::fleet::try_fleet(directory, "vouch --no-disk-was-restored");
            starting.is_finished()
        });
        starting.join().unwrap()
    });
    eventually(|| {
        let mut txn = Txn::begin(&cluster.layout().socket(12))?;
        txn.call(12, "billing", "deposit acme 1").and_then(|_| txn.commit())
    });
    drop(added);
    let _dead = cluster.apply(Fault::Kill, &[down]).unwrap();
    let wiped = cluster.apply(Fault::Wipe, &[lost]).unwrap();
    [away, wiped].into_iter().for_each(|fault| cluster.heal(fault).unwrap());
    [late, lost].into_iter().for_each(|host| _ = eventually(|| cluster.try_deposit(host, &[host])));
    refused(directory, &format!("{BACK_UP} --timeout 5"), "neither host 12");
}
