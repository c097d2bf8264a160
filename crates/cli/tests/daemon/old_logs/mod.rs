//! The directories of earlier releases, whose daemons were all killed under load. `record` made the archives.
//!
//! Formats 1 to 9 are from 15b23f77, ad7c76d, 1cd2b922, 7223469, 2c3ab8c7, ac921191, a3d0c0d2, 867efd1f and 89db7f92. Format 7 ran with
//! `machines_are_never_set_back`. In formats 3 to 7, some commits are only in the logs of the birth hosts. From
//! format 8 on that takes more than four hosts, since a guardian's fsync covers the entries of all its groups.
//!
//! Release 0.3.0 made the other two, and the labels of both name format 10. The fleet of 10 was never finalized, and that
//! of 11 used protocol 11.

use std::{fs, ops::RangeInclusive, path::Path, process::Command};

use amalgam_daemon::setup::{self, Layout};
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use amalgam_wire::{
    Answer, HostId,
    local::{Call, Notice},
};
use tempfile::TempDir;

use crate::{fixture::*, fleet::fleet};

const FORMATS: RangeInclusive<u32> = 1..=11;
const ALL: [HostId; 4] = [0, 1, 2, 3];

/// Gives the hosts free addresses too.
fn unpack(format: u32) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("tests/daemon/old_logs/format-{format}.tar.zst"));
    let mut tar = Command::new("tar");
    assert!(tar.arg("-xf").arg(archive).current_dir(&directory).status().unwrap().success());
    let layout = Layout(directory.path().into());
    let mut map = fs::read_to_string(layout.cluster_file()).unwrap();
    for (number, site) in (1..).zip(setup::loopback_sites(4).unwrap()) {
        map = map.replace(&format!("127.0.9.{number}:21900"), &site.address.to_string());
    }
    let copies = ALL.map(|host| layout.host(host).join("cluster.toml"));
    copies.into_iter().chain([layout.cluster_file()]).for_each(|it| fs::write(it, &map).unwrap());
    // The changelog's upgrade step.
    for config in ALL.map(|host| layout.host(host).join("amalgam.toml")) {
        let text = fs::read_to_string(&config).unwrap();
        fs::write(config, text.replace("machines_are_never_set_back = true\n", "")).unwrap();
    }
    if !layout.log(0).join("cluster").exists() {
        name_the_cluster(&layout);
    }
    directory
}

/// The first releases did not say whose a log is. The daemon refuses such a log, and says what to write where.
fn name_the_cluster(layout: &Layout) {
    let (_, said) = amalgam(&layout.0, &["daemon", "host-0/amalgam.toml"]);
    let name = &said.split_once("they are, write ").expect(&said).1[..16];
    ALL.iter().for_each(|&host| fs::write(layout.log(host).join("cluster"), name).unwrap());
}

fn start(directory: &Path) -> Fixture {
    let spec = Spec { hosts: Hosts::Existing(ALL.into()), ..Spec::new(BINARY, directory, 0) };
    Fixture::around(LocalCluster::start(spec.service("billing", ["freight", "billing"])).unwrap())
}

/// Each owner had at most one transaction under way, which wrote on the three other hosts. Returns the balances.
fn assert_whole(cluster: &Fixture, old: &Path) -> Vec<u64> {
    let told = fs::read_to_string(old.join("told")).unwrap();
    let check = |(owner, told): (HostId, &str)| {
        let balances = [1, 2, 3].map(|step| {
            let (host, request) = ((owner + step) % 4, format!("balance {owner}"));
            let balance = eventually(|| cluster.begin(host)?.call(host, "billing", &request));
            balance.parse::<u64>().unwrap()
        });
        let told: u64 = told.parse().unwrap();
        assert!([[told; 3], [told + 1; 3]].contains(&balances), "{owner}: {told}, {balances:?}");
        balances[0]
    };
    (0..).zip(told.lines()).map(check).collect()
}

#[test]
fn the_logs_of_a_killed_cluster_of_an_earlier_release_open_with_every_commit() {
    for format in FORMATS {
        println!("format {format}");
        let old = unpack(format);
        let cluster = start(old.path());
        let balances = assert_whole(&cluster, old.path());
        let total = |counter| -> u64 {
            let at = |host| cluster.status(host).unwrap().counters.remove(counter);
            ALL.into_iter().filter_map(at).sum()
        };
        match format {
            ..3 => {}
            3..8 => assert!(total("records_collected") > 0, "no commit was only at its birth host"),
            8.. => assert!(total("gaps_closed_by_fence") > 0, "no host had voted from memory"),
        }

        // The fence after this crash finds old parts beside new ones.
        cluster.deposit(0, &ALL);
        cluster.during(Fault::Kill, &ALL, || ());
        assert_eq!(assert_whole(&cluster, old.path()), balances);
        assert_eq!(ALL.map(|host| cluster.balance(host)), [1; 4]);
        fleet(old.path(), "show --wait");
    }
}

#[test]
fn half_of_those_logs_are_rescued_with_every_commit() {
    for format in FORMATS {
        println!("format {format}");
        let old = unpack(format);
        let rescue = "rescue host-1 host-2 --into new --old-cluster-is-off --accept-data-loss";
        let (succeeded, said) = amalgam(old.path(), &Vec::from_iter(rescue.split(' ')));
        assert!(succeeded, "{said}");
        assert_whole(&start(&old.path().join("new")), old.path());
    }
}

#[test]
fn the_service_of_a_host_that_died_before_the_upgrade_is_restored_alone() {
    let old = unpack(7);
    let daemon = |host| {
        let mut daemon = Command::new(BINARY);
        daemon.args(["daemon", &format!("host-{host}/amalgam.toml")]).current_dir(&old);
        crate::access::Process(daemon.spawn().unwrap())
    };
    let daemons = [0, 2, 3].map(daemon);
    crate::backup::wait_until(|| {
        crate::fleet::try_fleet(old.path(), "upgrade --without 1");
        crate::fleet::try_fleet(old.path(), "vouch --no-disk-was-restored --old-machines-are-off");
        amalgam(old.path(), &["backup", "--dir", ".", "--to", "vault", "--timeout", "1"]).0
    });
    crate::backup::run(
        old.path(),
        "restore vault --dir . --service billing --host 1 --as copy --onto 2",
    );
    drop(daemons);

    // The copy must have what the host's own recovery finds.
    let cluster = start(old.path());
    let _copy = crate::backup::start_store(&cluster, 2, "copy");
    let _stopped = cluster.apply(Fault::KillService(0), &[1]).unwrap();
    crate::backup::wait_until(|| cluster.status(1).unwrap().servers.is_empty());
    let _original = crate::backup::start_store(&cluster, 1, "billing");
    for owner in [0, 2, 3] {
        let read = |host, name: &str| {
            eventually(|| {
                let Txn { mut probe, id: txn } = cluster.begin(0)?;
                let (service, payload) = (name.into(), owner.to_string().into());
                let call = Call {
                    tag: 2,
                    txn,
                    host: Some(host),
                    service,
                    payload,
                    within: None,
                    tasks: vec![],
                };
                let Notice::Returned(returned) = probe.ask(call)? else { panic!("no answer") };
                match returned.result.answer {
                    Some(Answer::Reply(balance)) => Ok(balance),
                    other => anyhow::bail!("{other:?}"),
                }
            })
        };
        assert!(!read(1, "billing").is_empty());
        assert_eq!(read(2, "copy"), read(1, "billing"));
    }
}

/// Gives host 0 another cluster's segments of format 4, which the operator has declared to be this one's.
fn plant_foreign_segments(ours: &Path) {
    let (theirs, layout) = (unpack(4), Layout(ours.into()));
    let name = fs::read_to_string(layout.log(0).join("cluster")).unwrap();
    fs::remove_dir_all(layout.log(0)).unwrap();
    fs::rename(Layout(theirs.path().into()).log(0), layout.log(0)).unwrap();
    fs::write(layout.log(0).join("cluster"), &name[..16]).unwrap();
}

#[test]
fn a_new_cluster_refuses_segments_of_format_4_whatever_the_file_beside_them_says() {
    let ours = tempfile::tempdir().unwrap();
    assert!(amalgam(ours.path(), &["init", "--hosts", "4", "--dir", "."]).0);
    plant_foreign_segments(ours.path());
    let (is_sound, said) = amalgam(ours.path(), &["log", "verify", "--dir", "host-0"]);
    assert!(!is_sound);
    assert_says(said, "are another cluster's");
}

#[test]
fn another_clusters_segments_of_format_4_are_refused_by_a_host_that_has_run_no_later_format() {
    let old = unpack(3);
    plant_foreign_segments(old.path());
    let daemon = |host| {
        let mut daemon = Command::new(BINARY);
        daemon.args(["daemon", &format!("host-{host}/amalgam.toml")]).current_dir(&old);
        let said = fs::File::create(old.path().join(format!("said-{host}"))).unwrap();
        crate::access::Process(daemon.stderr(said).spawn().unwrap())
    };
    let others = [1, 2, 3].map(daemon);
    // The others have converted their logs by the second time.
    for _ in 0..2 {
        let mut stranger = daemon(0);
        eventually(|| stranger.0.try_wait()?.ok_or(anyhow::anyhow!("it runs")));
        assert_says(fs::read_to_string(old.path().join("said-0")).unwrap(), "share no history");
    }
    drop(others);
    fs::remove_dir_all(Layout(old.path().into()).log(0)).unwrap();
    assert_whole(&start(old.path()), old.path());
}
