//! The package's script and its unit.

use std::{
    fs,
    os::unix::fs::{MetadataExt, symlink},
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
        amalgam(
            directory.path(),
            &[
                "init",
                "--hosts",
                "1",
                "--replicas",
                "1",
                "--set=machines_are_never_rolled_back=true",
                "--dir",
                "."
            ]
        )
        .0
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
    assert_eq!(path("etc/amalgam.toml").metadata().unwrap().mode() & 0o777, 0o640);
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

#[test]
fn a_file_that_the_config_names_by_its_full_path_is_still_found_once_the_host_is_installed() {
    let directory = one_host();
    let (config, key) = (directory.path().join("host-0/amalgam.toml"), "key = \"/keys/host.key\"");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("key = \"host.key\"", key))
        .unwrap();
    assert_eq!(install(directory.path()), (true, String::new()));
    let installed = fs::read_to_string(directory.path().join("etc/amalgam.toml")).unwrap();
    assert_says(&installed, key);
    assert_says(installed, "/state/host.pem\"");
}

#[test]
fn a_container_installs_only_a_whole_host() {
    let directory = one_host();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/container/amalgam-container");
    let installs = |archive: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("{archive} | sh {script} install")]).current_dir(&directory);
        shell.env("AMALGAM_VOLUME", directory.path()).status().unwrap().success()
    };
    assert!(!installs("tar -c -C host-0 --exclude host.key ."));
    assert!(!installs("tar -c -b 1 -C host-0 . | head -c -1024"));
    assert!(installs("tar -c -C host-0 ."));
}

#[test]
fn a_pod_serves_its_probes_whatever_address_its_config_had_for_metrics() {
    let directory = one_host();
    let config = directory.path().join("host-0/amalgam.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(config, format!("metrics = \"127.0.0.1:9500\"\n{text}")).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/container/amalgam-container");
    let mut shell = Command::new("sh");
    shell
        .args(["-c", &format!("tar -c -C host-0 . | sh {script} install")])
        .current_dir(&directory);
    shell.env("AMALGAM_VOLUME", directory.path()).env("KUBERNETES_SERVICE_HOST", "unused");
    assert!(shell.status().unwrap().success());
    let config = fs::read_to_string(directory.path().join("host/amalgam.toml")).unwrap();
    assert!(config.lines().next().unwrap().contains(":9400") && !config.contains(":9500"));
}

#[test]
fn log_verify_checks_the_log_of_the_socket_that_it_is_given() {
    let directory = one_host();
    let run = |line: &str| amalgam(directory.path(), &Vec::from_iter(line.split(' '))).1;
    run("init --hosts 1 --replicas 1 --set machines_are_never_rolled_back=true");
    assert!(run("log verify --host 0 --socket host-0/socket").starts_with("host-0/log is sound"));
    assert_says(run("log verify --host 0 --socket elsewhere"), "found no config that names");
}

#[test]
fn a_host_is_not_installed_over_a_state_directory_behind_a_link() {
    let directory = one_host();
    fs::create_dir_all(directory.path().join("disk/log")).unwrap();
    symlink("disk", directory.path().join("state")).unwrap();
    assert_says(install(directory.path()).1, "is not empty");
}

#[test]
fn the_unit_keeps_a_superseded_copy_down_through_a_reboot() {
    let (unit, directory) = (include_str!("../../../../deploy/amalgam.service"), one_host());
    assert_says(unit, "\nAssertPathExists=!/var/lib/amalgam/superseded\n");
    let command = unit.lines().find_map(|it| it.strip_prefix("ExecStopPost=")).unwrap();
    let command = command.replace("$$", "$").replace("/var/lib/amalgam", ".");
    for (status, is_marked) in [("1", false), ("3", true)] {
        let mut shell = Command::new("sh");
        shell.args(["-c", &command]).env("EXIT_STATUS", status).current_dir(&directory);
        assert!(shell.status().unwrap().success());
        assert_eq!(directory.path().join("superseded").exists(), is_marked);
    }
}

#[test]
fn a_config_is_installed_however_an_editor_has_spelled_it() {
    let directory = one_host();
    let config = directory.path().join("host-0/amalgam.toml");
    let text = fs::read_to_string(&config).unwrap().replace("\nauthority", "\n  authority");
    let text = text.replace("\"host.key\"", "'host.key' # secret").replace("socket = ", "socket=");
    fs::write(config, format!("\u{feff}{}", text.replace('\n', " \r\n"))).unwrap();
    let is_sound = |config: &str| {
        let config = amalgam_daemon::HostConfig::load(&directory.path().join(config)).unwrap();
        assert_eq!(config.socket, Path::new("/run/amalgam/socket"));
        matches!(config.verify_log().unwrap(), amalgam_daemon::Finding::Sound(_))
    };

    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/container/amalgam-container");
    let mut shell = Command::new("sh");
    shell
        .args(["-c", &format!("tar -c -C host-0 . | sh {script} install")])
        .current_dir(&directory);
    assert!(shell.env("AMALGAM_VOLUME", directory.path()).status().unwrap().success());
    assert!(is_sound("host/amalgam.toml"));

    assert_eq!(install(directory.path()), (true, String::new()));
    assert!(is_sound("etc/amalgam.toml"));
    assert_says(
        fs::read_to_string(directory.path().join("etc/amalgam.toml")).unwrap(),
        "state/host.key",
    );
}

#[test]
fn the_manuals_steps_need_no_program_that_the_package_lacks() {
    let alone = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::hard_link(BINARY, alone.path().join("amalgam")).unwrap();
    let steps = include_str!("../../../../docs/installing.md").split("```").skip(1).step_by(2);
    let command_in = |line: &'static str| line.split(' ').skip_while(|&it| it != "amalgam").nth(1);
    let commands = Vec::from_iter(steps.flat_map(str::lines).filter_map(command_in));
    assert!(commands.len() > 5);
    for command in commands {
        let help = Command::new(alone.path().join("amalgam")).args([command, "--help"]).output();
        assert!(help.unwrap().status.success(), "{command:?}");
    }
}

#[test]
fn a_copy_of_an_installed_host_is_verified_and_not_the_installed_one() {
    let directory = one_host();
    let config = directory.path().join("host-0/amalgam.toml");
    let text = fs::read_to_string(&config).unwrap();
    fs::write(&config, text.replace(r#"log = "log""#, r#"log = "/var/lib/amalgam/log""#)).unwrap();
    let (is_sound, said) = amalgam(directory.path(), &["log", "verify", "--dir", "host-0"]);
    assert!(is_sound && said.contains("host-0/log is sound"), "{said}");
}
