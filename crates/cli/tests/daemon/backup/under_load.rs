//! Cuts are taken while owners commit and hosts fail. Each is restored, and checked against what the owners saw.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime},
};

use amalgam_daemon::Cluster;
use amalgam_lab::{cluster::Spec, faults::Fault};
use amalgam_wire::HostId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::{
    books::{self, Deposit},
    restore, run, value_in,
};
use crate::fixture::*;

const HOSTS: HostId = 8;

/// Makes the operator's directory `remote`, from which orders to the even hosts take 30 ms longer. So many
/// transactions run while only some hosts have been told of a cut.
fn slow_the_operator_down(cluster: &Fixture) {
    let (from, to) = (cluster.directory(), cluster.directory().join("remote"));
    fs::create_dir(&to).unwrap();
    for file in ["authority.pem", "authority.key"] {
        fs::copy(from.join(file), to.join(file)).unwrap();
    }
    let mut map = fs::read_to_string(from.join("cluster.toml")).unwrap();
    for member in Cluster::load(&from.join("cluster.toml")).unwrap().hosts.iter().step_by(2) {
        let (relay, address) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), member.address.look_up().unwrap()[0]);
        map = map.replace(&address.to_string(), &relay.local_addr().unwrap().to_string());
        thread::spawn(move || {
            for mut operator in relay.incoming().flatten() {
                let Ok(mut host) = TcpStream::connect(address) else { continue };
                let [mut answers, mut back] = [&host, &operator].map(|it| it.try_clone().unwrap());
                thread::spawn(move || {
                    _ = io::copy(&mut answers, &mut back);
                    back.shutdown(Shutdown::Both)
                });
                thread::spawn(move || {
                    let mut buffer = [0; 1 << 16];
                    while let Ok(len @ 1..) = operator.read(&mut buffer) {
                        thread::sleep(Duration::from_millis(30));
                        host.write_all(&buffer[..len])?;
                    }
                    host.shutdown(Shutdown::Both)
                });
            }
        });
    }
    fs::write(to.join("cluster.toml"), map).unwrap();
}

fn own(cluster: &Fixture, birth: HostId, is_over: &AtomicBool) -> Vec<Deposit> {
    let (mut dice, mut history) = (SmallRng::seed_from_u64(birth.into()), Vec::new());
    while !is_over.load(Relaxed) {
        let mut hosts = (0..HOSTS).choose_multiple(&mut dice, 2);
        hosts.sort_unstable();
        match Deposit::make(cluster, birth, &hosts, dice.random_ratio(1, 30)) {
            Ok(deposit) => history.push(deposit),
            Err(_) => thread::sleep(Duration::from_millis(10)),
        }
    }
    history
}

/// A cut tests little unless every owner is at work.
fn wait_for_commits(cluster: &Fixture) {
    let commits = |host| cluster.status(host).unwrap().counters.remove("commits").unwrap_or(0);
    for (host, before) in Vec::from_iter((0..HOSTS).map(|host| (host, commits(host)))) {
        eventually(|| {
            anyhow::ensure!(commits(host) >= before + 20, "host {host} commits nothing");
            Ok(())
        });
    }
}

/// Takes a cut without a fault, and then one for each fault, which strikes so many milliseconds into the command.
fn check_cuts_under(faults: Vec<(Fault, &[HostId], u64)>) {
    let cluster = &Fixture::start(HOSTS, |mut spec| {
        spec.settings.checkpoint_bytes = Some(16 << 10);
        Spec { rigged: true, ..spec }
    });
    slow_the_operator_down(cluster);
    let (directory, is_over) = (cluster.directory(), &AtomicBool::new(false));
    let back_up = || {
        let taken = run(directory, "backup --dir remote --to vault");
        let time: jiff::Timestamp = taken["time"].as_str().unwrap().parse().unwrap();
        (taken["cut"].as_u64().unwrap(), time.into()..SystemTime::now())
    };
    let (cuts, mut history) = thread::scope(|scope| {
        let owners =
            Vec::from_iter((0..HOSTS).map(|it| scope.spawn(move || own(cluster, it, is_over))));
        let operator = scope.spawn(move || {
            wait_for_commits(cluster);
            let mut cuts = vec![back_up()];
            for (fault, hosts, after_ms) in faults {
                wait_for_commits(cluster);
                let command = scope.spawn(back_up);
                thread::sleep(Duration::from_millis(after_ms));
                cluster.during(fault, hosts, || thread::sleep(Duration::from_millis(1500)));
                cuts.push(command.join().unwrap());
            }
            cuts
        });
        let cuts = operator.join();
        is_over.store(true, Relaxed);
        (cuts.unwrap(), Vec::from_iter(owners.into_iter().flat_map(|it| it.join().unwrap())))
    });
    history.retain(|it| it.has_committed(cluster));

    let mut last_total = 0;
    for (cut, taken) in cuts {
        let restored = restore(directory, cut);
        let balances = Vec::from_iter((0..HOSTS).map(|host| restored.balance(host)));
        println!("cut {cut}: {balances:?}");
        books::check(&history, &balances, taken);
        let total = balances.iter().sum();
        assert!(std::mem::replace(&mut last_total, total) < total, "nothing has committed");
        restored.deposit(0, &[1, 6]);
        drop(restored);
        fs::remove_dir_all(directory.join(format!("restored-{cut}"))).unwrap();

        for (host, balance) in (0..).zip(balances) {
            let service = format!("--service billing --host {host} --as billing-{cut}");
            run(directory, &format!("restore vault --at {cut} --dir . {service}"));
            let alone = value_in(cluster, host, &format!("billing-{cut}"), "acme");
            assert_eq!(alone.parse().unwrap_or(0), balance, "cut {cut}, host {host}");
        }
    }
}

#[test]
fn cuts_that_are_taken_while_hosts_die_and_stall_agree_with_the_history() {
    check_cuts_under(vec![
        (Fault::Kill, &[1], 0),
        (Fault::KillManager, &[4], 250),
        (Fault::KillService(0), &[3], 200),
        (Fault::Pause, &[2], 230),
        (Fault::Cut { one_way: false }, &[5], 200),
    ]);
}

#[test]
fn cuts_that_are_taken_while_disks_and_power_are_lost_agree_with_the_history() {
    check_cuts_under(vec![
        (Fault::Wipe, &[6], 350),
        (Fault::PowerLoss, &[0, 1, 2, 3], 280),
        (Fault::PowerLoss, &[0, 1, 2, 3, 4, 5, 6, 7], 400),
        (Fault::SlowDisk(Duration::from_millis(100)), &[0, 7], 0),
    ]);
}
