//! `amalgam rescue`. With eight hosts, 0 to 3 are a copyset, and so are 4 to 7.

use std::{fs, os::unix::fs::FileExt, path::Path};

use amalgam_daemon::Probe;
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use amalgam_wire::{HostId, Outcome};

use crate::{fixture::*, fleet::*};

const CONSENT: &str = "--old-cluster-is-off --accept-data-loss";

fn try_rescue(old: &Fixture, left: &[HostId], more: &str) -> (bool, String) {
    let directories = String::from_iter(left.iter().map(|host| format!("host-{host} ")));
    let args = format!("rescue {directories} --into new {more}");
    amalgam(old.directory(), &Vec::from_iter(args.split_whitespace()))
}

#[track_caller]
fn rescue_is_refused(old: &Fixture, left: &[HostId], more: &str, why: &str) {
    let (succeeded, said) = try_rescue(old, left, more);
    assert!(!succeeded && !old.directory().join("new").exists(), "{said}");
    assert_says(said, why);
}

/// Stops all hosts, rescues from those that are left, and starts the new cluster. Returns what was said too.
fn rescue(old: &Fixture, left: &[HostId], more: &str) -> (Fixture, String) {
    let (new, said) = rescue_without_waiting(old, left, more);
    fleet(new.directory(), "show --wait");
    (new, said)
}

pub fn rescue_without_waiting(old: &Fixture, left: &[HostId], more: &str) -> (Fixture, String) {
    let _for_good = old.apply(Fault::Kill, &old.hosts()).unwrap();
    let (succeeded, said) = eventually(|| {
        let (succeeded, said) = try_rescue(old, left, &format!("{CONSENT} {more}"));
        anyhow::ensure!(!said.contains("stop all daemons"), "a daemon is still dying: {said}");
        Ok((succeeded, said))
    });
    assert!(succeeded, "{said}");
    let new = old.directory().join("new");
    let hosts = Vec::from_iter((0..16).filter(|host| new.join(format!("host-{host}")).exists()));
    let spec = Spec { hosts: Hosts::Existing(hosts), ..Spec::new(BINARY, &new, 0) };
    let spec = spec.service("billing", ["freight", "billing"]);
    let cluster = LocalCluster::start(spec.service("files", ["freight", "files"])).unwrap();
    (Fixture::around(cluster), said)
}

fn outcome(cluster: &Fixture, host: HostId, txn: amalgam_wire::TxnId) -> Outcome {
    eventually(|| decided(Probe::connect(&cluster.socket(host), LIMIT)?.outcome(txn)?))
}

fn files(log: &Path) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(log).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())));
    files.sort();
    files
}

#[test]
fn half_of_each_copyset_founds_a_cluster_with_every_commit() {
    const ALL: [HostId; 8] = [0, 1, 2, 3, 4, 5, 6, 7];
    let old = Fixture::rigged(8);
    old.deposit(0, &ALL);
    // Host 0, whose log would count if the longest did not, misses the rest.
    let _laggard = old.apply(Fault::PowerLoss, &[0]).unwrap();
    let commits = Vec::from_iter((0..20).map(|_| old.deposit(2, &[1, 3, 6])));
    let mut unfinished = old.begin(2).unwrap();
    unfinished.call(6, "billing", "deposit acme 100").unwrap();
    let _dark = old.apply(Fault::PowerLoss, &ALL[1..]).unwrap();
    let before = files(&old.layout().log(1));

    let (new, said) = rescue(&old, &[0, 1, 4, 5], "");
    assert_eq!(said.matches("It has every commit").count(), 8, "{said}");
    assert_eq!(ALL.map(|host| new.balance(host)), [1, 21, 1, 21, 1, 1, 21, 1]);
    assert!(commits.iter().all(|&txn| outcome(&new, 7, txn) == Outcome::Committed));
    assert_eq!(outcome(&new, 7, unfinished.id), Outcome::Aborted);
    assert!(new.deposit(2, &ALL).term > unfinished.id.term, "an id may be used twice");
    assert!(before == files(&old.layout().log(1)), "it has written to an old log");

    // It is a cluster like any other, and the old authority is nothing to it.
    new.during(Fault::Wipe, &[2, 3], || ());
    new.during(Fault::Kill, &ALL, || ());
    assert_eq!(ALL.map(|host| new.balance(host)), [2, 22, 2, 22, 2, 2, 22, 2]);
    refused(old.directory(), "resume 0", "no agreement");
}

#[test]
fn a_rescue_after_a_crash_in_mid_commit_leaves_no_transaction_half_applied() {
    for is_implicit in [false, true] {
        let old = if is_implicit { Fixture::start(8, |it| it) } else { Fixture::plain(8) };
        let mut commits = 0;
        std::thread::scope(|scope| {
            scope.spawn(|| {
                old.deposit(0, &[1, 6]);
                std::thread::sleep(std::time::Duration::from_millis(500));
                old.apply(Fault::Kill, &old.hosts()).unwrap()
            });
            // It ends when its daemon does, with a transaction under way.
            let attempt = || {
                let mut txn = old.begin(0)?;
                [1, 6]
                    .iter()
                    .try_for_each(|&it| txn.call(it, "billing", "deposit acme 1").map(drop))?;
                let notice = txn.probe.ask(amalgam_wire::local::Commit { tag: 3, txn: txn.id })?;
                let amalgam_wire::local::Notice::Finished(it) = notice else {
                    panic!("{notice:?}")
                };
                anyhow::Ok(it.outcome() == Outcome::Committed)
            };
            while old.status(0).is_ok() {
                commits += u64::from(attempt().unwrap_or(false));
            }
        });
        let (new, _) = rescue(&old, &[2, 3, 4, 7], "");
        let balances = [1, 6].map(|host| new.balance(host));
        assert!(balances[0] == balances[1] && balances[0] > commits, "{balances:?}, {commits}");
    }
}

#[test]
fn one_disk_is_enough_and_the_command_says_which_logs_are_lost_or_in_doubt() {
    let old = Fixture::plain(8);
    let before = old.deposit(5, &[0, 5]);
    // Host 3 is needed for this one, and so has the first too.
    let _dead = old.apply(Fault::Kill, &[2]).unwrap();
    old.deposit(0, &[0]);
    old.deposit(5, &[0]);
    let (new, said) = rescue(&old, &[3], "");
    assert_says(&said, "The log of host 5 is LOST");
    assert_eq!(said.matches("MAY LACK COMMITS").count(), 4, "{said}");
    assert_eq!(new.balance(5), 0);
    assert!(new.balance(0) >= 2);
    assert!(new.deposit(5, &[0, 5]).term > before.term, "an id may be used twice");
}

/// The other hosts remember the rescue's term, which is far beyond what the last resort skips.
#[test]
fn a_log_that_is_founded_anew_from_nothing_after_a_rescue_takes_transactions() {
    let (old, lost) = (Fixture::plain(8), [4, 5, 6, 7]);
    let (new, _) = rescue(&old, &[0, 1, 4, 5], "");
    let before = new.deposit(5, &[0, 5]);
    new.heal(new.apply(Fault::Wipe, &lost).unwrap()).unwrap();
    lost.iter().for_each(|&host| _ = eventually(|| new.status(host)));
    for host in lost {
        fleet(new.directory(), &format!("refound {host} --accept-data-loss"));
    }
    assert!(new.deposit(5, &[0, 5]).term > before.term, "an id may be used twice");
    assert_eq!([0, 5].map(|host| new.balance(host)), [2, 1]);
}

#[test]
fn stores_open_after_a_rescue_from_directories_whose_map_lacks_a_host() {
    let old = Fixture::plain(8);
    let added = start(old.directory(), add(old.directory()));
    let group = members(&fleet(old.directory(), "show --wait"), 8);
    let left = if group.contains(&0) { [4, 5] } else { [0, 1] };
    old.deposit(left[0], &[8]);
    old.deposit(left[0], &left);
    drop(added);
    let _dead = old.apply(Fault::Kill, &old.hosts()).unwrap();
    for host in left {
        fs::remove_file(old.layout().host(host).join("cluster.changes")).unwrap();
    }
    let (new, _) = rescue(&old, &left, "");
    assert_eq!(left.map(|host| new.balance(host)), [1, 1]);
}

#[test]
fn the_logs_of_an_old_cluster_need_not_agree_for_the_new_one_to_serve() {
    let old = Fixture::plain(8);
    old.deposit(0, &[0, 5]);
    fleet(old.directory(), "show --wait");
    let _stale = old.terminate(4).unwrap();
    (0..5).for_each(|_| _ = old.deposit(5, &[0, 5]));
    old.deposit(0, &[0]);
    let (new, said) = rescue(&old, &[0, 1, 4], "");
    assert_says(said, "MAY LACK COMMITS");
    assert_eq!([0, 5].map(|host| new.balance(host)), [7, 1]);
    new.deposit(5, &[0, 5]);
}

#[test]
fn a_rescue_from_copies_of_different_times_serves_no_mix_until_the_operator_accepts_the_loss() {
    let old = Fixture::plain(8);
    old.deposit(0, &[1, 6]);
    fleet(old.directory(), "show --wait");
    let early = old.snapshot(&[0, 1, 2, 3], std::time::Instant::now()).unwrap();
    (0..10).for_each(|_| _ = old.deposit(0, &[1, 6]));
    let _stopped = [4, 5, 6, 7].map(|host| old.terminate(host).unwrap());
    let _restored = old.apply(Fault::Rollback(early), &[0, 1, 2, 3]).unwrap();

    // The new cluster's start ends only once all its hosts serve.
    let directory = old.directory().join("new");
    let (new, said) = std::thread::scope(|scope| {
        scope.spawn(|| {
            for host in [0, 6] {
                eventually(|| {
                    let log =
                        fs::read_to_string(directory.join(format!("host-{host}/daemon.out")))?;
                    anyhow::ensure!(log.contains("refuses to serve: the log of host 0"), "{log}");
                    Ok(())
                });
            }
            // A host that is still starting has not read its loss yet.
            eventually(|| {
                fleet(&directory, "accept-loss --accept-data-loss");
                let (is_well, status) = amalgam(&directory, &["status", "--dir", "."]);
                anyhow::ensure!(is_well, "{status}");
                Ok(())
            });
        });
        rescue(&old, &old.hosts(), "")
    });
    assert_says(said, "LACKS COMMITS that host 6 has seen");
    new.during(Fault::Kill, &new.hosts(), || ());
    new.deposit(0, &[1, 6]);
    assert_eq!([1, 6].map(|host| new.balance(host)), [2, 12]);
}

#[test]
fn records_that_are_damaged_on_one_disk_are_taken_from_another() {
    let old = Fixture::start(4, |spec| spec.service("files", ["freight", "files"]));
    let piece = |number: u8| ((b'A' + number) as char).to_string().repeat(256 << 10);
    for number in 0..24 {
        eventually(|| {
            let mut txn = old.begin(0)?;
            txn.call(0, "files", &format!("append papers {}", piece(number)))?;
            txn.commit()
        });
    }
    fleet(old.directory(), "show --wait");
    for (host, number) in [(0, 20), (1, 22)] {
        let _stopped = old.terminate(host).unwrap();
        let mark = &piece(number).into_bytes()[..4096];
        for (path, bytes) in files(&old.layout().log(host)) {
            let file = fs::File::options().write(true).open(path).unwrap();
            let pages = bytes.chunks(4096).enumerate().filter(|(_, page)| page == &mark);
            pages.for_each(|(at, _)| file.write_all_at(b"?", at as u64 * 4096).unwrap());
        }
        let verify = ["log", "verify", "--dir", "."];
        assert!(!amalgam(&old.layout().host(host), &verify).0, "the damage has missed");
    }
    let (new, said) = rescue(&old, &[0, 1], "");
    assert!(!said.contains("first gap"), "{said}");
    assert_eq!(eventually(|| new.begin(0)?.call(0, "files", "pieces papers")), "24");
}

#[test]
fn hosts_keep_their_ids_and_options_through_removals_and_a_move_to_new_machines() {
    let old = Fixture::busy(5);
    let added = start(old.directory(), add(old.directory()));
    let committed = old.deposit(1, &[0, 5]);
    fleet(old.directory(), "remove 1 --yes");
    let report = fleet(old.directory(), "show --wait");
    drop(added);
    let machines = Vec::from_iter((0..5).map(|_| free_address().replace(":20000", ""))).join(",");
    let left = [0, 2, 3, 4];

    let (new, said) = rescue(&old, &left, &format!("--machines {machines} --port 20000"));
    assert_says(said, "guardians keep: settings.trust_idle_s");
    let shown = fleet(new.directory(), "show --wait");
    assert_eq!(shown["hosts"][1]["state"], "removed");
    assert_ne!(shown["hosts"][0]["address"], report["hosts"][0]["address"]);
    assert_eq!(shown["differences"].to_string(), "[]");
    assert_eq!([0, 5].map(|host| new.balance(host)), [1, 1]);
    assert_eq!(outcome(&new, 0, committed), Outcome::Committed);
    assert_eq!(add(new.directory()), 6);
}

#[test]
fn rescue_makes_nothing_beside_a_running_daemon_without_consent_or_from_wrong_directories() {
    let (old, other) = (Fixture::plain(4), Fixture::plain(1));
    rescue_is_refused(&old, &[0], CONSENT, "another daemon is using host-0/log");
    let _dead = [0, 1, 2].map(|host| old.terminate(host).unwrap());
    rescue_is_refused(&old, &[0], CONSENT, "host 3 still listens");
    let paused = old.apply(Fault::Pause, &[3]).unwrap();
    rescue_is_refused(&old, &[0], CONSENT, "host 3 still listens");
    old.heal(paused).unwrap();
    let _dead = old.terminate(3).unwrap();

    for word in ["", "--accept-data-loss", "--old-cluster-is-off"] {
        rescue_is_refused(&old, &[0], word, "Nothing was changed");
    }
    let with = |more: &str| format!("{more} {CONSENT}");
    let foreign = other.layout().host(0).display().to_string();
    rescue_is_refused(&old, &[1], &with(&foreign), "belong to different clusters");
    rescue_is_refused(&old, &[0, 0], CONSENT, "are both of host 0");
    rescue_is_refused(&old, &[0], &with("."), ". is not the directory of a host");
    rescue_is_refused(&old, &[0], &with("--machines 127.0.0.2"), "cannot place 4 replicas");
    rescue_is_refused(&old, &[0], &with("--configs nowhere"), "cannot read nowhere");
    fs::remove_dir_all(old.layout().log(2))
        .and_then(|()| fs::create_dir(old.layout().log(2)))
        .unwrap();
    rescue_is_refused(&old, &[0, 2], CONSENT, "host-2/log holds no log");

    // As under the Debian package, whose config is not beside the log.
    fs::create_dir(old.directory().join("kept")).unwrap();
    let config = fs::read_to_string(old.layout().config(0)).unwrap() + "grace_s = 77\n";
    fs::write(old.directory().join("kept/host-2.toml"), config).unwrap();
    fs::remove_file(old.layout().config(0)).unwrap();
    rescue_is_refused(&old, &[0], CONSENT, "would lack their [access]");
    assert!(try_rescue(&old, &[0], &with("--configs kept")).0);
    assert_says(fs::read_to_string(old.directory().join("new/host-2/amalgam.toml")).unwrap(), "77");
    assert_says(try_rescue(&old, &[1], CONSENT).1, "new exists");
}

/// A kill between the two writes of a force leaves a log like this.
#[test]
fn records_that_only_the_mirror_has_are_rescued() {
    const MARK: &str = "only-in-the-mirror";
    let old = Fixture::start(4, |spec| spec.service("files", ["freight", "files"]));
    eventually(|| {
        let mut txn = old.begin(0)?;
        txn.call(0, "files", &format!("append papers {MARK}"))?;
        txn.commit()
    });
    fleet(old.directory(), "show --wait");
    let _killed = old.apply(Fault::Kill, &old.hosts()).unwrap();
    for host in 0..3 {
        let find = |bytes: &[u8]| bytes.windows(MARK.len()).position(|it| it == MARK.as_bytes());
        let mut segments = files(&old.layout().log(host)).into_iter();
        if let Some((path, at)) = segments.find_map(|(path, bytes)| Some((path, find(&bytes)?))) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&vec![0; 64 << 10], at as u64).unwrap();
        }
    }
    let (new, _) = rescue(&old, &[0, 1, 2], "");
    assert_eq!(eventually(|| new.begin(0)?.call(0, "files", "pieces papers")), "1");
}

#[test]
fn a_rescue_reads_the_log_that_the_config_names() {
    let (old, all) = (Fixture::plain(4), [0, 1, 2, 3]);
    old.deposit(0, &[0]);
    old.during(Fault::Kill, &all, || {
        for host in all {
            let (config, mut copy) = (old.layout().config(host), std::process::Command::new("cp"));
            copy.args(["-a", "log", "moved"]).current_dir(old.layout().host(host));
            assert!(copy.status().unwrap().success());
            let text = fs::read_to_string(&config).unwrap();
            fs::write(&config, text.replace("\"log\"", "\"moved\"")).unwrap();
        }
    });
    old.deposit(0, &[0]);
    assert_eq!(rescue(&old, &[0, 1], "").0.balance(0), 2);
}

#[test]
fn a_rescue_doubts_the_disks_of_hosts_that_have_since_lost_their_seats() {
    let old = Fixture::plain(8);
    old.deposit(0, &[0]);
    fleet(old.directory(), "show --wait");
    let _dead = old.apply(Fault::Kill, &[2, 3]).unwrap();
    fleet(old.directory(), "reopen --no-disk-was-restored --machines-off 2,3");
    old.deposit(0, &[0]);
    let said = rescue_without_waiting(&old, &[2, 3], "").1;
    let line = said.lines().find(|it| it.starts_with("The log of host 0 ")).unwrap();
    assert!(!line.contains("has every commit"), "it calls a log whole that lacks a commit");
}

#[test]
fn a_limit_of_zero_in_a_config_of_the_previous_release_stops_no_new_cluster() {
    let old = Fixture::plain(1);
    old.deposit(0, &[0]);
    old.terminate(0).unwrap();
    let config = old.layout().config(0);
    fs::write(&config, fs::read_to_string(&config).unwrap() + "[limits.user]\nwaits = 0\n")
        .unwrap();
    let (new, said) = rescue(&old, &[0], "");
    assert_says(said, "limits.user.waits is 1");
    assert_eq!(new.balance(0), 1);
}
