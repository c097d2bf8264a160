//! The commands that make a cluster are killed halfway, and run again.

use std::{
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
};

use amalgam_lab::cluster::{Hosts, LocalCluster, Spec};
use serde_json::Value;

use crate::fixture::*;

/// Kills the command once it has shown this progress, and returns what its next run prints.
fn run_twice(directory: &Path, args: &str, progress: &str) -> Value {
    let mut command = Command::new(BINARY);
    command.current_dir(directory).args(args.split(' ')).stderr(Stdio::piped());
    let mut first = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(first.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap() == progress));
    first.kill().unwrap();
    // On a busy machine it may have finished first.
    if let Ok(printed) = serde_json::from_slice(&first.wait_with_output().unwrap().stdout) {
        return printed;
    }
    let second = command.output().unwrap();
    assert!(second.status.success(), "{second:?}");
    serde_json::from_slice(&second.stdout).unwrap()
}

#[test]
fn init_shows_progress_and_can_be_run_again() {
    let directory = tempfile::tempdir().unwrap();
    let made =
        run_twice(directory.path(), "init --hosts 20 --dir new --json", "prepared 16 of 20 hosts");
    assert_eq!(made["hosts"][19]["directory"], "new/host-19");
    assert!(amalgam(directory.path(), &["log", "verify", "--dir", "new/host-19"]).0);
}

#[test]
fn rescue_shows_progress_and_can_be_run_again() {
    let old = Fixture::plain(4);
    old.deposit(0, &old.hosts());
    old.hosts().into_iter().for_each(|host| _ = old.terminate(host).unwrap());
    let args =
        "rescue host-0 host-1 host-2 --into new --old-cluster-is-off --accept-data-loss --json";
    let made = run_twice(old.directory(), args, "writing log 2 of 4");
    assert_eq!([&made["done"], &made["logs"][3]["has_every_commit"]], [true, true]);
    let spec = Spec {
        hosts: Hosts::Existing(old.hosts()),
        ..Spec::new(BINARY, old.directory().join("new"), 0)
    };
    let new = Fixture::around(
        LocalCluster::start(spec.service("billing", ["freight", "billing"])).unwrap(),
    );
    assert_eq!(new.balance(3), 1);
}

#[test]
fn init_can_be_run_again_in_a_directory_that_existed() {
    let directory = tempfile::tempdir().unwrap();
    run_twice(directory.path(), "init --hosts 40 --dir . --json", "prepared 16 of 40 hosts");
    assert!(amalgam(directory.path(), &["log", "verify", "--dir", "host-39"]).0);
}
