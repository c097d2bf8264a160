//! What an operator does with a backup, and what goes wrong with one.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Instant,
};

use amalgam_lab::{cluster::Spec, faults::Fault};
use amalgam_wire::HostId;
use anyhow::ensure;
use serde_json::json;

use super::{refused, restore, run, value_in, with_files};
use crate::{fixture::*, fleet::fleet};

const ALL: [HostId; 4] = [0, 1, 2, 3];
pub const BACK_UP: &str = "backup --dir . --to vault";

/// It makes no checkpoints, which would write all its data anew.
pub fn file_cluster() -> Fixture {
    Fixture::start(4, |mut spec| {
        spec.settings.checkpoint_bytes = Some(1 << 30);
        with_files(Spec { rigged: true, ..spec })
    })
}

fn piece(number: u32) -> String {
    format!("{number:010}").repeat(10_000)
}

/// Adds 100 kB for each number to a file on host 1.
pub fn upload(cluster: &Fixture, numbers: std::ops::Range<u32>) {
    eventually(|| {
        let mut txn = cluster.begin(1)?;
        for number in numbers.clone() {
            txn.call(1, "files", &format!("append atlas {}", piece(number)))?;
        }
        txn.commit()
    });
}

fn assert_has_pieces(cluster: &Fixture, count: u32) {
    let ask = |request: &str| eventually(|| cluster.begin(1)?.call(1, "files", request));
    assert_eq!(ask("pieces atlas"), count.to_string());
    (0..count).for_each(|it| assert!(ask(&format!("read atlas {it}")) == piece(it), "piece {it}"));
}

pub fn files_in(directory: PathBuf) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map(|it| it.unwrap().path()).collect()
}

/// A command that is killed when this is dropped.
pub struct Running(Child);

impl Running {
    pub fn start(directory: &Path, line: &str) -> Self {
        let mut command = Command::new(BINARY);
        command.current_dir(directory).args(line.split(' ')).stdout(Stdio::null());
        Self(command.spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

pub fn wait_until(is_so: impl Fn() -> bool) {
    eventually(|| {
        ensure!(is_so(), "not yet");
        Ok(())
    });
}

#[test]
fn a_later_cut_copies_only_what_is_new_and_each_cut_can_be_restored() {
    let cluster = file_cluster();
    let directory = cluster.directory();
    upload(&cluster, 0..60);
    cluster.deposit(0, &ALL);
    let first = run(directory, BACK_UP);
    upload(&cluster, 60..61);
    cluster.deposit(0, &ALL);
    cluster.during(Fault::Kill, &[1], || ());
    let second = run(directory, BACK_UP);
    assert!(first["copied_bytes"].as_u64() > Some(6_000_000), "{first}");
    assert!(second["copied_bytes"].as_u64() < Some(200_000), "{second}");

    for (at, balance, pieces) in [(first["time"].as_str().unwrap(), 1, 60), ("2", 2, 61)] {
        let restored = restore(directory, at);
        assert_eq!(ALL.map(|host| restored.balance(host)), [balance; 4]);
        // The guardians have the data too.
        fleet(restored.directory(), "show --wait");
        restored.during(Fault::Wipe, &[1], || ());
        assert_has_pieces(&restored, pieces);
    }
    refused(directory, "restore vault --dir new --at 3", "no such cut");
    refused(directory, "restore vault --dir new --at 2001-01-01T00:00Z", "no such cut");
    refused(directory, "restore vault --dir new --at yesterday", "a time with its offset");
    refused(directory, "restore vault --dir restored-2", "exists");
    refused(directory, "restore host-0 --dir new", "holds no backup");
    let said = amalgam(directory, &["restore", "vault", "--dir", "drill"]).1;
    assert_says(said, "Start the hosts with `amalgam up --dir drill`");
    refused(directory, "backup --dir . --to host-0", "is not empty");
    let other = Fixture::plain(4);
    let command = format!("backup --dir {} --to vault", other.directory().display());
    refused(directory, &command, "another cluster's backup");
}

#[test]
fn a_backup_with_any_file_damaged_or_missing_is_refused_and_a_full_cut_is_sound_again() {
    let cluster = Fixture::plain(4);
    let (directory, vault) = (cluster.directory(), cluster.directory().join("vault"));
    cluster.deposit(0, &ALL);
    run(directory, BACK_UP);
    for file in [files_in(vault.join("cuts")), files_in(vault.join("pieces"))].concat() {
        let (intact, mut flipped) = (fs::read(&file).unwrap(), fs::read(&file).unwrap());
        flipped[intact.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&intact[..intact.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(&file), |it| fs::write(&file, it)).unwrap();
            let is_unfinished = damaged.is_none() && file.starts_with(vault.join("cuts"));
            let why = if is_unfinished { "unfinished" } else { "damaged" };
            refused(directory, "backup verify vault", why);
            refused(directory, "restore vault --dir new", why);
            assert!(!directory.join("new").exists() && !directory.join("new.unfinished").exists());
        }
        fs::write(&file, intact).unwrap();
    }
    files_in(vault.join("pieces"))
        .iter()
        .for_each(|it| fs::write(it, vec![0; fs::read(it).unwrap().len()]).unwrap());
    run(directory, "backup --dir . --to vault --full");
    run(directory, "backup verify vault");
    refused(directory, "backup verify vault --all", "cut 1 cannot be restored");
}

#[test]
fn commands_that_were_killed_go_on_when_they_are_run_again() {
    let cluster = file_cluster();
    let directory = cluster.directory();
    upload(&cluster, 0..120);
    let slow = Running::start(directory, "backup --dir . --to vault --rate 2");
    wait_until(|| directory.join("vault/latest/1").exists());
    refused(directory, BACK_UP, "another command is writing");
    drop(slow);
    refused(directory, "restore vault --dir new", "unfinished");
    let taken = run(directory, BACK_UP);
    let [copied, all] = ["copied_bytes", "bytes"].map(|it| taken[it].as_u64().unwrap());
    assert!(copied + 4_000_000 < all, "{taken}");

    // A pipe in place of a piece stops the restore halfway.
    let largest = files_in(directory.join("vault/pieces")).into_iter();
    let largest = largest.max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    fs::rename(&largest, directory.join("aside")).unwrap();
    nix::unistd::mkfifo(&largest, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let stuck = Running::start(directory, "restore vault --dir restored-1");
    wait_until(|| directory.join("restored-1.unfinished/host-3/log").exists());
    drop(stuck);
    assert!(!directory.join("restored-1").exists());
    fs::rename(directory.join("aside"), &largest).unwrap();
    assert_has_pieces(&restore(directory, 1), 120);

    let one_service = "restore vault --dir . --service files --as old-files --onto 2";
    cluster.during(Fault::SlowDisk(std::time::Duration::from_millis(100)), &ALL, || {
        let written = || cluster.status(2).unwrap().counters["log_bytes"];
        let (before, _restoring) = (written(), Running::start(directory, one_service));
        wait_until(|| written() > before + 1_000_000);
    });
    cluster.during(Fault::PowerLoss, &ALL, || ());
    run(directory, one_service);
    refused(directory, one_service, "choose another name");
    assert!(value_in(&cluster, 2, "old-files", "atlas 119") == piece(119));
}

#[test]
fn one_service_is_restored_beside_the_present_one_and_never_over_it() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    cluster.deposit(0, &[1, 2]);
    run(directory, BACK_UP);
    cluster.deposit(0, &[1, 2]);
    let restore = |rest| format!("restore vault --dir . --service {rest}");
    refused(directory, &restore("billing --as old"), "was on hosts 1, 2; name one with --host");
    refused(directory, &restore("biling --as old"), "no records of a service \"biling\"");
    refused(directory, &restore("billing --host 1 --as billing"), "choose another name");
    refused(directory, &restore("billing --host 1 --as old --onto 9"), "there is no host 9");
    run(directory, &restore("billing --host 1 --as old"));
    cluster.during(Fault::Wipe, &[1], || ());
    assert_eq!((value_in(&cluster, 1, "old", "acme"), cluster.balance(1)), ("1".into(), 2));
}

#[test]
fn guardians_supply_the_logs_of_dead_and_removed_hosts() {
    let cluster = Fixture::plain(6);
    cluster.deposit(5, &[0, 1]);
    fleet(cluster.directory(), "remove 5 --yes");
    cluster.deposit(1, &[0, 1]);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    assert_eq!(run(cluster.directory(), BACK_UP)["absent_hosts"], json!([1]));
    let restored = restore(cluster.directory(), 1);
    assert_eq!(restored.hosts(), [0, 1, 2, 3, 4]);
    assert_eq!([0, 1].map(|host| restored.balance(host)), [2, 2]);
}

#[test]
fn no_cut_is_taken_while_a_log_has_no_majority() {
    let cluster = Fixture::plain(4);
    let _dead = cluster.apply(Fault::Kill, &[1, 2]).unwrap();
    refused(cluster.directory(), "backup --dir . --to vault --timeout 1", "nor its guardians");
    refused(cluster.directory(), "backup verify vault", "unfinished");
}

#[test]
fn a_cluster_that_was_set_back_is_copied_anew() {
    let cluster = Fixture::plain(4);
    let deposit = |request| {
        eventually(|| {
            let mut txn = cluster.begin(1)?;
            txn.call(1, "billing", request).and_then(|_| txn.commit())
        })
    };
    let copies = cluster.during(Fault::Kill, &ALL, || cluster.snapshot(&ALL, Instant::now()));
    deposit("deposit acme 1");
    run(cluster.directory(), BACK_UP);
    cluster.during(Fault::Rollback(copies.unwrap()), &ALL, || ());
    // This record gets the number of the one that is in the backup.
    deposit("deposit acme 7");
    run(cluster.directory(), BACK_UP);
    assert_eq!([1, 2].map(|cut| restore(cluster.directory(), cut).balance(1)), [1, 7]);
}

#[test]
fn old_cuts_and_their_pieces_are_deleted_and_the_rest_stay_whole() {
    let cluster = Fixture::plain(4);
    let (directory, vault) = (cluster.directory(), cluster.directory().join("vault"));
    let running = Running::start(directory, "backup --dir . --to vault --every 50ms --keep 300ms");
    wait_until(|| {
        cluster.deposit(0, &ALL);
        files_in(vault.join("cuts")).iter().any(|it| *it > vault.join("cuts/00000020"))
    });
    run(directory, "backup verify vault --all");
    drop(running);
    refused(directory, "backup verify vault --at 1", "no such cut");

    let last = run(directory, "backup --dir . --to vault --keep 0s");
    assert_eq!(run(directory, "backup list vault")["cut"], last["cut"]);
    // For each host a config, a ledger and a few runs of records.
    assert!(files_in(vault.join("pieces")).len() <= 4 * 10);
    assert_eq!(restore(directory, &last["cut"]).balance(3), cluster.balance(3));
}

/// Release 0.2.0 wrote the archive. Before each of its two cuts, hosts 1 and 2 got five dollars.
#[test]
fn a_backup_of_format_1_is_restored() {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/daemon/backup/format-1.tar.zst");
    let mut tar = Command::new("tar");
    assert!(tar.args(["-xf", archive]).current_dir(&directory).status().unwrap().success());
    for (cut, dollars) in [(1, 5), (2, 10)] {
        let restored = restore(directory.path(), cut);
        assert_eq!(ALL.map(|host| restored.balance(host)), [0, dollars, dollars, 0]);
    }
}
