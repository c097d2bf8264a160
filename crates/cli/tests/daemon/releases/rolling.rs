//! The upgrade to a next release, which has a record and a message that this one does not know.

use std::{fs, process::Stdio, time::Instant};

use amalgam_lab::faults::Fault;
use amalgam_wire::{HostId, PEER_VERSION};
use anyhow::ensure;

use super::{ALL, Release, load::under_load};
use crate::{fixture::*, standbys::ask, upgrade::files};

const FINALIZE: &str = "fleet upgrade --finalize --dir .";
const NEXT: u32 = PEER_VERSION + 1;

/// Whether the host's log has the new record, and whether it has received the new message.
fn has_seen_new_things(cluster: &Fixture, next: &Release, host: HostId) -> [bool; 2] {
    let (_, dump) = next.run(cluster.directory(), &format!("log dump --dir host-{host}"));
    assert!(dump.contains("decided"), "{dump:.2000}");
    [dump.contains("Novelty"), cluster.status(host).unwrap().counters.contains_key("novelties")]
}

#[test]
#[ignore = "scripts/test-upgrades runs it"]
fn a_busy_fleet_rolls_forward_and_back_until_the_upgrade_is_finalized() {
    let (this, next) = (Release::this(), Release::named_by("AMALGAM_NEXT"));
    let temporary = tempfile::tempdir().unwrap();
    let (directory, cluster) = (temporary.path(), &this.found(temporary.path(), ""));
    under_load(cluster, |load| {
        let settle = || {
            next.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
            load.wait_for_commits();
        };
        let roll = |release: &Release, hosts: &[HostId]| {
            for &host in hosts {
                let began = Instant::now();
                release.install(directory, host);
                let down = match host % 2 {
                    0 => cluster.terminate(host),
                    _ => cluster.apply(Fault::KillManager, &[host]),
                };
                let stopped = began.elapsed();
                cluster.heal(down.unwrap()).unwrap();
                settle();
                println!(
                    "host {host} stopped after {stopped:.1?}, and all was well after {:.1?}",
                    began.elapsed()
                );
            }
        };
        roll(&next, &ALL[..4]);
        let versions = [
            format!("(protocol {PEER_VERSION}) on hosts 4-7"),
            format!("+next (protocol {PEER_VERSION}, and {NEXT} once finalized) on hosts 0-3"),
        ];
        versions.iter().for_each(|it| this.expect(directory, "status --dir host-7", true, it));
        next.expect(directory, "fleet upgrade --dir .", false, "any host can go back");
        next.expect(directory, FINALIZE, false, "hosts 4, 5, 6, 7 run the previous release");
        roll(&next, &ALL[4..]);
        assert_eq!(ALL.map(|it| has_seen_new_things(cluster, &next, it)), [[false; 2]; ALL.len()]);
        roll(&this, &ALL);
        roll(&next, &ALL);

        this.expect(directory, FINALIZE, false, "run a later release than this command");
        cluster.during(Fault::KillManager, &[5], || {
            next.expect(
                directory,
                FINALIZE,
                false,
                "nothing was changed, since hosts 5 do not answer",
            );
        });

        // Host 6 cannot store the first decree, and the operator interrupts the command meanwhile.
        let (obstacle, progress) =
            (directory.join("host-6/cluster.changes"), directory.join("progress"));
        fs::create_dir(&obstacle).unwrap();
        let mut command = next.command(directory, FINALIZE);
        command.stdout(Stdio::null()).stderr(fs::File::create(&progress).unwrap());
        let mut command = command.spawn().unwrap();
        eventually(|| {
            ensure!(
                fs::read_to_string(&progress)?.contains("waiting: hosts 6"),
                "it does not wait"
            );
            Ok(())
        });
        command.kill().and_then(|()| command.wait()).unwrap();
        load.wait_for_commits();
        for host in ALL.into_iter().filter(|&it| it != 6) {
            assert_eq!(has_seen_new_things(cluster, &next, host), [false; 2]);
        }
        next.expect(directory, "fleet upgrade --dir .", false, "no host can go back");
        fs::remove_dir(&obstacle).unwrap();
        next.expect(
            directory,
            &format!("{FINALIZE} --json"),
            true,
            &format!("uses protocol {NEXT}"),
        );
        load.wait_for_commits();
        assert_eq!(ALL.map(|it| has_seen_new_things(cluster, &next, it)), [[true; 2]; ALL.len()]);
        next.expect(
            directory,
            "status --dir host-0",
            true,
            &format!("(protocol {NEXT}) on hosts 0-7"),
        );

        let stopped = cluster.terminate(2).unwrap();
        let before = files(cluster, 2);
        this.expect(directory, "daemon host-2/amalgam.toml", false, "install a later one");
        assert!(files(cluster, 2) == before);

        // A machine that has lost its log and its map knows of no upgrade, so its peers must refuse it.
        fs::remove_dir_all(cluster.layout().log(2)).unwrap();
        fs::remove_file(directory.join("host-2/cluster.changes")).unwrap();
        this.install(directory, 2);
        cluster.heal(stopped).unwrap();
        eventually(|| {
            let log = fs::read_to_string(directory.join("host-2/daemon.out"))?;
            ensure!(log.contains(&format!("one end sends version {NEXT}")), "{log}");
            Ok(())
        });
        assert!(!cluster.status(2).unwrap().open);
        roll(&next, &[2]);
        cluster.during(Fault::Kill, &ALL, || ());
        settle();
    });
}

#[test]
#[ignore = "scripts/test-upgrades runs it"]
fn a_new_fleet_begins_with_the_latest_protocol() {
    let (next, directory) = (Release::named_by("AMALGAM_NEXT"), tempfile::tempdir().unwrap());
    next.expect(directory.path(), "init --hosts 4 --dir .", true, "");
    next.expect(directory.path(), "log verify --dir host-0", true, "is sound");
    Release::this().expect(
        directory.path(),
        "log verify --dir host-0",
        false,
        "install a later one",
    );
}

#[test]
#[ignore = "scripts/test-upgrades runs it"]
fn a_busy_fleet_of_the_previous_release_rolls_to_this_one_and_its_backup_restores() {
    let (previous, this) = (Release::named_by("AMALGAM_PREVIOUS"), Release::this());
    let temporary = tempfile::tempdir().unwrap();
    let (directory, cluster) = (temporary.path(), &previous.found(temporary.path(), ""));
    // The load must be alone with its account.
    ask(cluster, 7, "billing", "deposit early 1");
    previous.expect(directory, "backup --dir . --to vault", true, "");
    under_load(cluster, |load| {
        for (release, hosts) in [(&this, &ALL[..4]), (&previous, &ALL[..4]), (&this, &ALL)] {
            for &host in hosts {
                release.install(directory, host);
                cluster.heal(cluster.terminate(host).unwrap()).unwrap();
                this.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
                load.wait_for_commits();
            }
        }
        this.expect(directory, FINALIZE, true, "");
        load.wait_for_commits();
    });
    assert_eq!(ask(&crate::backup::restore(directory, 1), 7, "billing", "balance early"), "1");
}

#[test]
#[ignore = "scripts/test-upgrades runs it"]
fn a_busy_fleet_of_three_replicas_asks_for_the_word_on_rollbacks_and_then_rolls() {
    let (previous, this) = (Release::named_by("AMALGAM_PREVIOUS"), Release::this());
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let cluster = &previous.found_with(directory, "--replicas 3 --dir .", "");
    under_load(cluster, |load| {
        let settle = || {
            this.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
            load.wait_for_commits();
        };
        let restart = |release: &Release, host| {
            release.install(directory, host);
            cluster.heal(cluster.terminate(host).unwrap()).unwrap();
        };
        let await_refusal = || {
            eventually(|| {
                let (_, said) = this.run(directory, "fleet show --dir .");
                ensure!(said.contains("host 1: it refuses: it serves nothing"), "{said}");
                Ok(())
            })
        };
        let stopped = cluster.terminate(1).unwrap();
        let before = files(cluster, 1);
        this.install(directory, 1);
        cluster.heal(stopped).unwrap();
        await_refusal();
        assert!(files(cluster, 1) == before);
        restart(&previous, 1);
        settle();

        restart(&this, 1);
        await_refusal();
        this.expect(directory, "fleet set machines_are_never_rolled_back=true --dir .", true, "");
        settle();
        let roll = |release: &Release, hosts: &[HostId]| {
            for &host in hosts {
                restart(release, host);
                settle();
            }
        };
        roll(&this, &ALL[..4]);
        previous.expect(directory, "fleet show --dir .", false, "use this host's release");
        roll(&previous, &ALL[..4]);
        previous.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
        roll(&this, &ALL);
        this.expect(directory, FINALIZE, true, "");
        cluster.during(Fault::Kill, &ALL, || ());
        settle();
    });
}
