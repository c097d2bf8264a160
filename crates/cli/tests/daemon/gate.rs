//! What a start knows of its disk and its forerunner, and what it waits for if that is too little.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, Instant, SystemTime},
};

use amalgam_lab::{
    cluster::{Hosts, Reaper, Spec},
    faults::{Fault, Snapshot},
};
use amalgam_wire::HostId;
use anyhow::{Context, ensure};

use crate::{
    fixture::*,
    fleet::{fleet, refused},
};

fn wait_until_it_says(cluster: &Fixture, host: HostId, words: &str) {
    eventually(|| {
        let standing = cluster.status(host)?.standing;
        ensure!(standing.contains(words), "{standing}");
        Ok(())
    });
}

fn wait_until_caught_up(cluster: &Fixture) {
    for host in cluster.hosts() {
        eventually(|| cluster.status(host)?.caught_up().then_some(()).context("not caught up"));
    }
}

fn snapshot(cluster: &Fixture, hosts: &[HostId]) -> Snapshot {
    wait_until_caught_up(cluster);
    cluster.snapshot(hosts, Instant::now()).unwrap()
}

#[test]
fn beside_a_dead_host_the_other_daemons_restart_without_an_operator() {
    for (count, replicas) in [(4, 4), (3, 3)] {
        let hosts = Hosts::New { count, replicas: Some(replicas) };
        let cluster = Fixture::start(count, |spec| Spec { hosts, ..spec });
        cluster.deposit(1, &[1, 2]);
        wait_until_caught_up(&cluster);
        let _dead = cluster.apply(Fault::Kill, &[0]).unwrap();
        cluster.during(Fault::Kill, &Vec::from_iter(1..count), || ());
        cluster.deposit(1, &[1, 2]);
        assert_eq!(cluster.balance(2), 2);
    }
}

#[test]
fn a_power_loss_that_leaves_a_host_down_waits_and_says_so_until_the_operator_vouches() {
    let cluster = Fixture::rigged(4);
    cluster.deposit(0, &[0, 1]);
    let _dead = cluster.apply(Fault::PowerLoss, &[3]).unwrap();
    cluster.heal(cluster.apply(Fault::PowerLoss, &[0, 1, 2]).unwrap()).unwrap();
    (0..3).for_each(|host| wait_until_it_says(&cluster, host, "waits for host 3, since the disks"));
    let (_, status) = amalgam(cluster.directory(), &["status", "--dir", "."]);
    assert_says(&status, "waits for host 3");
    assert_says(&status, "amalgam fleet vouch --no-disk-was-restored");
    eventually(|| {
        let log = fs::read_to_string(cluster.layout().host(0).join("daemon.out"))?;
        ensure!(log.contains("waits for host 3, since the disks"), "{log}");
        Ok(())
    });

    let vouch = |flags: &[&str]| {
        amalgam(cluster.directory(), &[&["fleet", "--dir", ".", "vouch"], flags].concat())
    };
    assert!(!vouch(&[]).0, "the operator must say what the word is");
    let (is_done, said) = vouch(&["--no-disk-was-restored"]);
    assert!(is_done, "{said}");
    assert_says(said, "do not answer");
    cluster.wait_ready(Duration::from_secs(5)).unwrap();
    assert_eq!([0, 1].map(|host| cluster.balance(host)), [1, 1]);
}

#[test]
fn where_no_disk_is_ever_restored_it_does_not_wait() {
    let cluster = Fixture::start(4, |mut spec| {
        spec.settings.disks_are_never_restored = Some(true);
        Spec { rigged: true, ..spec }
    });
    cluster.deposit(0, &[0, 1]);
    let _dead = cluster.apply(Fault::PowerLoss, &[3]).unwrap();
    cluster.during(Fault::PowerLoss, &[0, 1, 2], || ());
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn two_old_disks_wait_for_the_host_that_has_the_commit() {
    let cluster = Fixture::plain(4);
    let backups = snapshot(&cluster, &[0, 1]);
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.deposit(0, &[0]);
    let keeper = cluster.apply(Fault::Kill, &[2]).unwrap();
    cluster.heal(cluster.apply(Fault::Rollback(backups), &[0, 1]).unwrap()).unwrap();
    cluster.heal(laggard).unwrap();
    wait_until_it_says(&cluster, 0, "waits for host 2");
    assert!(cluster.wait_ready(Duration::from_secs(3)).is_err());
    cluster.heal(keeper).unwrap();
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn three_logs_whose_files_were_restored_do_not_open_without_the_commit() {
    let cluster = Fixture::plain(4);
    let backups = snapshot(&cluster, &[0, 1, 2]);
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.deposit(0, &[0]);
    assert_eq!(cluster.balance(0), 1);
    cluster.heal(cluster.apply(Fault::Rollback(backups), &[0, 1, 2]).unwrap()).unwrap();
    cluster.heal(laggard).unwrap();
    (0..4).for_each(|host| wait_until_it_says(&cluster, host, "it waits for an operator"));
    // A start that has not passed the gate does not make its files the originals.
    cluster.heal(cluster.apply(Fault::Kill, &[0, 1, 2]).unwrap()).unwrap();
    (0..4).for_each(|host| wait_until_it_says(&cluster, host, "it waits for an operator"));
    assert!(cluster.try_deposit(0, &[0]).is_err());
}

/// The segments of a stopped host, each with its time of modification.
fn segments(cluster: &Fixture, host: HostId) -> BTreeMap<PathBuf, (SystemTime, Vec<u8>)> {
    let paths = fs::read_dir(cluster.layout().log(host)).unwrap().map(|it| it.unwrap().path());
    let read = |it: PathBuf| {
        let file = (fs::metadata(&it).unwrap().modified().unwrap(), fs::read(&it).unwrap());
        (it, file)
    };
    paths.filter(|it| it.extension().is_some_and(|it| it == "segment")).map(read).collect()
}

/// As `rsync -a --delete` does it. A start then writes to those very segments.
#[test]
fn three_logs_of_which_only_the_changed_segments_were_restored_do_not_open_without_the_commit() {
    let (cluster, restored) = (Fixture::plain(4), [0, 1, 2]);
    // Not every file system says when a file was made.
    if fs::metadata(cluster.layout().log(0)).unwrap().created().is_err() {
        return;
    }
    wait_until_caught_up(&cluster);
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    let off = cluster.apply(Fault::Kill, &restored).unwrap();
    let backups = restored.map(|host| segments(&cluster, host));
    cluster.heal(off).unwrap();
    assert_eq!(cluster.balance(0), 0);
    cluster.deposit(0, &[0]);

    let off = cluster.apply(Fault::Kill, &restored).unwrap();
    for (host, backup) in restored.into_iter().zip(backups) {
        let (now, draft) = (segments(&cluster, host), cluster.layout().log(host).join("draft"));
        now.keys().filter(|it| !backup.contains_key(*it)).try_for_each(fs::remove_file).unwrap();
        for (path, file @ (modified, bytes)) in &backup {
            if now.get(path) != Some(file) {
                fs::write(&draft, bytes).unwrap();
                fs::File::open(&draft).unwrap().set_modified(*modified).unwrap();
                fs::rename(&draft, path).unwrap();
            }
        }
        fs::remove_file(cluster.marker(host).unwrap()).unwrap();
    }
    cluster.heal(off).unwrap();
    cluster.heal(laggard).unwrap();
    (0..4).for_each(|host| wait_until_it_says(&cluster, host, "it waits for an operator"));
    // The segments no longer show it.
    cluster.heal(cluster.apply(Fault::Kill, &restored).unwrap()).unwrap();
    (0..4).for_each(|host| wait_until_it_says(&cluster, host, "it waits for an operator"));
    assert!(cluster.try_deposit(0, &[0]).is_err());
}

#[test]
fn a_majority_of_logs_that_were_moved_opens_on_the_operators_word_and_only_needs_it_once() {
    for (count, moved) in [(4, &[0, 1, 2][..]), (6, &[0, 1, 2, 3])] {
        let hosts = Hosts::New { count, replicas: Some(count) };
        let cluster = Fixture::start(count, |spec| Spec { hosts, rigged: true, ..spec });
        cluster.deposit(0, &[0]);
        wait_until_caught_up(&cluster);
        let (all, identity) = (cluster.hosts(), |it| cluster.layout().log(it).join("identity"));
        let noted = |&host: &HostId| fs::read(identity(host)).unwrap();
        let before = Vec::from_iter(moved.iter().map(noted));
        let off = cluster.apply(Fault::PowerLoss, &all).unwrap();
        let copies = cluster.snapshot(moved, Instant::now()).unwrap();
        cluster.heal(cluster.apply(Fault::Rollback(copies), moved).unwrap()).unwrap();
        cluster.heal(off).unwrap();
        wait_until_it_says(&cluster, 0, "were restored or moved");
        fleet(cluster.directory(), "vouch --no-disk-was-restored --on 1");
        assert_eq!(cluster.balance(0), 1);
        let are_noted = || moved.iter().map(noted).zip(&before).all(|(now, before)| now != *before);
        eventually(|| are_noted().then_some(()).context("the copies are not yet the originals"));
        cluster.during(Fault::PowerLoss, &all, || ());
        assert_eq!(cluster.balance(0), 1);
    }
}

#[test]
fn a_machine_that_goes_back_together_with_its_marker_catches_up() {
    let cluster = Fixture::plain(4);
    let earlier = snapshot(&cluster, &[0]);
    cluster.deposit(0, &[0]);
    cluster.during(Fault::Revert(earlier), &[0], || ());
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn an_only_log_that_is_behind_its_marker_is_refused_until_the_marker_is_deleted() {
    let cluster = Fixture::plain(1);
    let backup = snapshot(&cluster, &[0]);
    cluster.deposit(0, &[0]);
    let marker = fs::read(cluster.marker(0).unwrap()).unwrap();
    let restored = cluster.apply(Fault::Rollback(backup), &[0]).unwrap();
    fs::write(cluster.marker(0).unwrap(), marker).unwrap();
    cluster.heal(restored).unwrap();
    assert_says(cluster.wait_for_exit(), "lacks what the last run wrote");

    cluster.lose_marker(0).unwrap();
    cluster.heal(cluster.apply(Fault::Kill, &[0]).unwrap()).unwrap();
    assert_eq!(cluster.balance(0), 0);
}

/// It would prove a backup from the end of the run before.
#[test]
fn a_run_that_cannot_keep_its_marker_leaves_no_earlier_one() {
    let cluster = Fixture::plain(4);
    wait_until_caught_up(&cluster);
    let marker = cluster.marker(0).unwrap();
    let obstacle = marker.with_extension("owner");
    fs::remove_file(&obstacle).and_then(|()| fs::create_dir(&obstacle)).unwrap();
    cluster.during(Fault::Kill, &[0], || ());
    cluster.deposit(0, &[0]);
    fs::remove_dir(obstacle).unwrap();
    assert!(!marker.exists());
}

/// Each copy is started again for as long as the packaged unit would do that.
#[test]
fn of_two_copies_of_a_host_one_stays_down() {
    let unit = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/amalgam.service");
    assert_says(fs::read_to_string(unit).unwrap(), "\nRestartPreventExitStatus=3\n");
    let cluster = Fixture::plain(4);
    cluster.deposit(0, &[0]);
    let _moved = cluster.apply(Fault::Kill, &[0]).unwrap();
    eventually(|| cluster.status(0).is_err().then_some(()).context("it still answers"));
    let directories = [cluster.layout().host(0), cluster.directory().join("copy")];
    assert!(Command::new("cp").arg("-R").args(&directories).status().unwrap().success());
    let address = crate::fleet::free_address();
    let config = directories[1].join("amalgam.toml");
    let text = format!("listen = \"{address}\"\n{}", fs::read_to_string(&config).unwrap());
    fs::write(config, text).unwrap();

    let reaper = Reaper::start().unwrap();
    let start = |copy: usize| {
        let mut command = Command::new(BINARY);
        command.arg("daemon").arg(directories[copy].join("amalgam.toml")).stderr(Stdio::null());
        reaper.adopt(&mut command);
        command.spawn().unwrap()
    };
    let mut copies = [0, 1].map(start);
    let loser = eventually(|| {
        for (copy, daemon) in copies.iter_mut().enumerate() {
            match daemon.try_wait()?.map(|status| status.code()) {
                Some(Some(3)) => return Ok(copy),
                Some(_) => {
                    std::thread::sleep(Duration::from_secs(1));
                    *daemon = start(copy);
                }
                None => {}
            }
        }
        anyhow::bail!("both copies go on")
    });
    let winner = &mut copies[1 - loser];
    eventually(|| {
        if let Some(status) = winner.try_wait()? {
            assert_ne!(status.code(), Some(3), "both copies stay down");
            *winner = start(1 - loser);
        }
        let socket = directories[1 - loser].join("socket");
        ensure!(amalgam_daemon::Probe::connect(&socket, LIMIT)?.status()?.open, "it is not open");
        Ok(())
    });
    winner.kill().and_then(|()| winner.wait()).unwrap();
}

#[test]
fn a_group_that_may_have_three_old_disks_waits_for_a_word_about_one_or_the_last_resort() {
    for restored in [&[0, 1][..], &[0, 1, 2]] {
        let cluster = Fixture::rigged(4);
        let (directory, backups) = (cluster.directory(), snapshot(&cluster, restored));
        let laggard = (restored.len() == 2).then(|| cluster.apply(Fault::PowerLoss, &[2]).unwrap());
        cluster.deposit(0, &[0]);
        // A majority needs host 3 now, and the second commit tells it of the first.
        let paused = laggard.is_none().then(|| cluster.apply(Fault::Pause, &[2]).unwrap());
        (0..2).for_each(|_| _ = cluster.deposit(0, &[0]));
        paused.into_iter().for_each(|it| cluster.heal(it).unwrap());
        cluster.heal(cluster.apply(Fault::Rollback(backups), restored).unwrap()).unwrap();
        laggard.into_iter().for_each(|it| cluster.heal(it).unwrap());
        wait_until_it_says(&cluster, 0, "on host 0 and host 1 and host 2 were");
        refused(directory, "show", "waits for an operator");
        match restored.len() {
            2 => _ = fleet(directory, "vouch --no-disk-was-restored --on 2"),
            _ => _ = fleet(directory, "refound 0 --accept-data-loss"),
        }
        assert_eq!(cluster.balance(0), 3);
    }
}

/// Writes a file that stands in for the hypervisor's page, and gives it to the host at its next start.
fn show_generation(cluster: &Fixture, host: HostId, count: u64) {
    let page = vmclock_page(count);
    let (device, config) =
        (cluster.layout().host(host).join("vmclock"), cluster.layout().config(host));
    let mut device = fs::File::options().write(true).create(true).truncate(false).open(device);
    std::io::Write::write_all(device.as_mut().unwrap(), &page).unwrap();
    let text = fs::read_to_string(&config).unwrap();
    if !text.contains("vmclock") {
        fs::write(config, format!("vmclock = \"vmclock\"\n{text}")).unwrap();
    }
}

#[test]
fn a_daemon_stops_once_the_hypervisor_shows_another_generation() {
    let cluster = Fixture::plain(4);
    cluster.during(Fault::Kill, &[0], || show_generation(&cluster, 0, 7));
    cluster.deposit(0, &[0]);
    let (_, status) = amalgam(cluster.directory(), &["status", "--dir", "."]);
    assert_says(status, "a VM generation shows on host");
    show_generation(&cluster, 0, 8);
    assert!(cluster.begin(0).is_err(), "it has answered");
    assert_says(cluster.wait_for_exit(), "has been set back or cloned");
    cluster.heal(cluster.apply(Fault::Kill, &[0]).unwrap()).unwrap();
    assert_eq!(cluster.balance(0), 1);
}

#[test]
fn a_machine_that_goes_back_unawares_vouches_for_no_empty_disk() {
    let cluster = Fixture::plain(4);
    let earlier = snapshot(&cluster, &[1]);
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.deposit(2, &[2]);
    let keeper = cluster.apply(Fault::Kill, &[0]).unwrap();
    let wiped = cluster.apply(Fault::Wipe, &[2]).unwrap();
    let reverted = cluster.apply(Fault::Revert(earlier), &[1]).unwrap();
    [reverted, laggard, wiped].into_iter().for_each(|fault| cluster.heal(fault).unwrap());
    wait_until_it_says(&cluster, 2, "waits for host 0");
    cluster.heal(keeper).unwrap();
    assert_eq!(cluster.balance(2), 1);
}

#[test]
fn a_reboot_beside_a_dead_host_waits_for_the_operator_even_if_the_others_show_generations() {
    for shows_generations in [false, true] {
        let cluster = Fixture::rigged(4);
        for host in [1, 2].into_iter().filter(|_| shows_generations) {
            cluster.during(Fault::Kill, &[host], || show_generation(&cluster, host, 7));
        }
        cluster.deposit(0, &[0]);
        wait_until_caught_up(&cluster);
        let _dead = cluster.apply(Fault::Kill, &[3]).unwrap();
        cluster.heal(cluster.apply(Fault::PowerLoss, &[0]).unwrap()).unwrap();
        wait_until_it_says(&cluster, 0, "waits for host 3, since its own copy may be old");
        fleet(cluster.directory(), "vouch --no-disk-was-restored");
        assert_eq!(cluster.balance(0), 1);
    }
}

#[test]
fn a_machine_that_goes_back_with_its_marker_to_another_generation_vouches_for_no_empty_disk() {
    let cluster = Fixture::plain(4);
    for host in [1, 3] {
        cluster.during(Fault::Kill, &[host], || show_generation(&cluster, host, 7));
        wait_until_caught_up(&cluster);
    }
    let earlier = snapshot(&cluster, &[1]);
    let laggard = cluster.apply(Fault::Kill, &[3]).unwrap();
    cluster.deposit(2, &[2]);
    let keeper = cluster.apply(Fault::Kill, &[0]).unwrap();
    let wiped = cluster.apply(Fault::Wipe, &[2]).unwrap();
    let reverted = cluster.apply(Fault::Revert(earlier), &[1]).unwrap();
    show_generation(&cluster, 1, 8);
    [reverted, laggard, wiped].into_iter().for_each(|fault| cluster.heal(fault).unwrap());
    for host in [1, 2] {
        wait_until_it_says(&cluster, host, "waits for host 0");
    }
    cluster.heal(keeper).unwrap();
    assert_eq!(cluster.balance(2), 1);
}
