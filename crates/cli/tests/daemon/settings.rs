//! `--set KEY=VALUE`, and the setting that belongs to the whole fleet.

use std::{fs, path::Path};

use amalgam_daemon::{
    Cluster, HostConfig,
    setup::{Authority, Choices},
};
use amalgam_lab::faults::Fault;
use amalgam_wire::{HostId, fleet::Configure};
use anyhow::ensure;

use crate::{
    backup,
    fixture::*,
    fleet::{another_operator, fleet, refused},
};

pub const ON: &str = "machines_are_never_rolled_back=true";
pub const OFF: &str = "machines_are_never_rolled_back=false";

pub fn say(directory: &Path, args: &str) -> (bool, String) {
    amalgam(directory, &Vec::from_iter(args.split(' ')))
}

/// As the core of this directory's host, or its operator, would read it.
pub fn has_word(directory: &Path) -> bool {
    let map = Cluster::load(&directory.join("cluster.toml")).unwrap();
    map.placement().machines_are_never_rolled_back()
}

#[test]
fn init_gives_every_host_the_settings_that_it_is_told() {
    let directory = tempfile::tempdir().unwrap();
    let args = ["init", "--hosts", "4", "--dir", ".", "--set", "grace_s=1", "--set", ON];
    let more = ["--set", " settings.coordinator_log = false ", "--set=grace_s=1_200"];
    let (succeeded, said) = amalgam(directory.path(), &[&args[..], &more].concat());
    assert!(succeeded, "{said}");
    for host in 0..4 {
        let host = directory.path().join(format!("host-{host}"));
        let Choices { settings, .. } =
            Choices::of(&HostConfig::load(&host.join("amalgam.toml")).unwrap());
        assert_eq!((settings.grace_s, settings.coordinator_log), (Some(1200), Some(false)));
        assert!(has_word(&host));
    }
}

#[test]
fn every_command_that_makes_a_cluster_refuses_a_bad_setting_and_makes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["init --hosts 4", "up", "bench", "chaos", "replay trace --history out"] {
        for (setting, why) in [
            ("patience=5", "no setting is named \"patience\"; there are `machines_are_never"),
            ("patience_ms", "KEY=VALUE"),
            ("patience_ms=1", "patience_ms: 1 is not between 10 and 60000"),
            ("patience_ms=soon", "patience_ms: invalid type"),
            ("machines_are_never_rolled_back=yes", "is true or false"),
            ("vmclock=", "a device's full path"),
        ] {
            let (succeeded, said) = say(directory.path(), &format!("{command} --set {setting}"));
            assert!(!succeeded, "{command}: {said}");
            assert_says(said, why);
        }
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn a_decree_changes_the_word_on_rollbacks_also_on_a_host_that_was_down() {
    let cluster = Fixture::plain(4);
    let wait_for = |word: bool| {
        let line = format!("machines_are_never_rolled_back = {word} on hosts 0-3");
        eventually(|| {
            let (_, said) = say(cluster.directory(), "status --dir .");
            let is_stored = |host: HostId| has_word(&cluster.layout().host(host)) == word;
            ensure!(said.contains(&line) && (0..4).all(is_stored), "{said}");
            Ok(())
        });
        assert_eq!(
            fleet(cluster.directory(), "show --wait")["machines_are_never_rolled_back"],
            word
        );
    };
    wait_for(false);
    for (setting, word) in [(ON, true), (OFF, false), (ON, true)] {
        cluster.during(Fault::Kill, &[3], || {
            let report = fleet(cluster.directory(), &format!("set {setting}"));
            assert_says(&report["message"], "Not told, for want of an answer: host 3");
        });
        wait_for(word);
    }
    refused(cluster.directory(), "set grace_s=5", "put grace_s into each host's amalgam.toml");
    cluster.during(Fault::Kill, &[0, 1, 2], || {
        refused(cluster.directory(), &format!("set {OFF}"), "needs a majority");
    });
    wait_for(true);
}

#[test]
fn a_restore_and_a_rescue_keep_the_word_on_rollbacks_unless_it_is_given_anew() {
    let cluster = Fixture::plain(4);
    let directory = cluster.directory();
    backup::run(directory, "backup --dir . --to vault");
    fleet(directory, &format!("set {ON}"));
    backup::run(directory, "backup --dir . --to vault");
    let _down = cluster.apply(Fault::Kill, &cluster.hosts()).unwrap();
    let rescue = "rescue host-0 host-1 --old-cluster-is-off --accept-data-loss --into";
    for (name, (command, word)) in (0..).zip([
        ("restore vault --at 1 --dir".into(), false),
        ("restore vault --at 2 --dir".into(), true),
        (format!("restore vault --at 2 --set {OFF} --dir"), false),
        (rescue.into(), true),
    ]) {
        backup::run(directory, &format!("{command} {name}"));
        assert_eq!(has_word(&directory.join(format!("{name}/host-2"))), word, "{command}");
    }
}

#[test]
fn a_host_that_is_added_or_replaced_begins_with_the_word_on_rollbacks() {
    let cluster = Fixture::plain(4);
    fleet(cluster.directory(), &format!("set {ON}"));
    fleet(cluster.directory(), "add 127.0.0.1:9");
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    fleet(cluster.directory(), "replace 3 --old-machine-is-off");
    assert!(has_word(&cluster.layout().host(3)) && has_word(&cluster.layout().host(4)));
}

#[test]
fn a_machine_that_may_skip_proofs_is_replaced_only_on_the_word_that_it_is_off() {
    let cluster = Fixture::busy(4);
    let directory = cluster.directory();
    fleet(directory, &format!("set {ON}"));
    eventually(|| cluster.try_deposit(0, &[3]));
    let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
    refused(directory, "replace 3", "the fleet has machines_are_never_rolled_back = true");
    fleet(directory, &format!("set {OFF}"));
    refused(directory, "replace 3", "host 3 fell silent while the fleet had");
    fleet(directory, "replace 3 --old-machine-is-off");
}

#[test]
fn a_word_that_only_a_silent_host_has_does_not_undo_a_later_one() {
    let cluster = Fixture::plain(5);
    let (interrupted, later) = (another_operator(&cluster), another_operator(&cluster));
    // What a command leaves that has reached only host 4.
    let changes = |directory: &Path| directory.join("cluster.changes");
    let first =
        amalgam_daemon::certificate::read(&interrupted.path().join("authority.pem")).unwrap();
    let map = Cluster::load(&interrupted.path().join("cluster.toml")).unwrap();
    let authority =
        Authority::load(&interrupted.path().join("authority.key"), &map, &first).unwrap();
    let clock = ((map.changes() + 1) << 32) + u64::from(u32::MAX);
    let word = authority.sign_configure(Configure { clock, machines_are_never_rolled_back: true });
    let map = map.with(vec![word.unwrap()].into(), &first).unwrap().unwrap();
    map.save(&interrupted.path().join("cluster.toml")).unwrap();
    cluster.during(Fault::Kill, &[4], || {
        fs::copy(changes(interrupted.path()), changes(&cluster.layout().host(4))).unwrap();
        fleet(later.path(), &format!("set {OFF}"));
    });
    fleet(later.path(), "show --wait");
    assert!(!has_word(later.path()));
}
