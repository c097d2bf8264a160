//! The package's script and its unit.

use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    process::{Command, Stdio},
};

use amalgam_daemon::Probe;
use nix::unistd::{getegid, geteuid};

use crate::{access::Process, fixture::*};

/// Runs the script on host 0, with its places in this directory and the test's own user.
fn install(directory: &Path) -> (bool, String) {
    let (user, group, root) = (geteuid(), getegid(), directory.display());
    let script = include_str!("../../../../deploy/amalgam-install-host")
        .replace("/etc/amalgam", &format!("{root}/etc"))
        .replace("/var/lib/amalgam", &format!("{root}/state"))
        .replace("-o amalgam -g amalgam", "")
        .replace("amalgam:amalgam", &format!("{user}:{group}"));
    let mut shell = Command::new("sh");
    let output = shell.args(["-c", &script, "install", "host-0"]).current_dir(directory).output();
    let output = output.unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

fn one_host() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    assert!(
        amalgam(directory.path(), &["init", "--hosts", "1", "--replicas", "1", "--dir", "."]).0
    );
    directory
}

#[test]
fn a_host_is_installed_only_once_its_daemon_has_stopped() {
    let directory = one_host();
    let path = |name| directory.path().join(name);
    let mut daemon = Command::new(BINARY);
    daemon.arg("daemon").arg(path("host-0/amalgam.toml")).stderr(Stdio::null());
    let daemon = Process(daemon.spawn().unwrap());
    eventually(|| Probe::connect(&path("host-0/socket"), LIMIT));
    let (succeeded, said) = install(directory.path());
    assert!(!succeeded && path("host-0/log").exists() && !path("state").exists());
    assert_says(said, "a daemon is using host-0");

    drop(daemon);
    assert_eq!(install(directory.path()), (true, String::new()));
    assert!(path("state/log").exists() && !path("host-0").exists());
}

#[test]
fn a_host_is_not_installed_without_a_log_that_is_elsewhere() {
    let directory = one_host();
    let config = directory.path().join("host-0/amalgam.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, text.replace(r#"log = "log""#, r#"log = "/disk/log""#)).unwrap();
    assert_says(install(directory.path()).1, "the log of host-0 is elsewhere");
}

#[test]
fn a_log_behind_a_link_is_still_there_once_the_host_is_installed() {
    for (place, is_relative) in
        [("disk", true), ("disk", false), ("host-0/disk", true), ("host-0/disk", false)]
    {
        let directory = one_host();
        // One level down, so that the same relative link leads elsewhere from the new place.
        let root = directory.path().join("machine");
        let path = |name| directory.path().join(name);
        fs::create_dir(&root).unwrap();
        fs::create_dir(path(place)).unwrap();
        fs::write(path(place).join("witness"), "").unwrap();
        _ = fs::remove_dir_all(path("host-0/log"));
        let relative = place.strip_prefix("host-0/").unwrap_or("../disk");
        symlink(if is_relative { relative.into() } else { path(place) }, path("host-0/log"))
            .unwrap();
        symlink(path("host-0"), root.join("host-0")).unwrap();
        assert_eq!(install(&root), (true, String::new()));
        assert!(root.join("state/log/witness").exists(), "{place}, {is_relative}");
    }
}

#[test]
fn the_unit_never_gives_up_starting_the_daemon() {
    let unit = include_str!("../../../../deploy/amalgam.service");
    assert_says(unit.split_once("[Service]").unwrap().0, "\nStartLimitIntervalSec=0\n");
}
