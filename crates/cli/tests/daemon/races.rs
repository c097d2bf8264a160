//! The operator's commands at the same time, repeated, interrupted, or from a stale directory.

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::Cluster;
use amalgam_lab::faults::Fault;
use amalgam_wire::fleet::{Bid, DecreeFrame, NameService, Restate, State};
use prost::Message;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    backup::{Running, run, start_store, wait_until},
    fixture::*,
    fleet::{another_operator, fleet, gives_up, members, refused, try_fleet},
    standbys::ask,
};

fn succeeds(directory: &Path, command: &str) -> bool {
    let line = format!("{command} --dir . --timeout 15");
    let (succeeded, said) = amalgam(directory, &Vec::from_iter(line.split(' ')));
    eprintln!("{command}: {said}");
    succeeded
}

/// Each from a directory of its own. Returns how many have succeeded.
fn at_once<const N: usize>(cluster: &Fixture, commands: [&str; N]) -> usize {
    thread::scope(|scope| {
        let operators = commands.map(|command| (another_operator(cluster), command));
        let threads =
            operators.map(|(it, command)| scope.spawn(move || succeeds(it.path(), command)));
        threads.into_iter().map(|it| usize::from(it.join().unwrap())).sum()
    })
}

/// Gives a host another service. A removal moves them one after another, in order of name.
fn delay(cluster: &Fixture, name: &str, host: u32) -> [impl Drop + use<>; 2] {
    let stores = [host, 4].map(|host| start_store(cluster, host, name));
    ask(cluster, host, name, "tea=1");
    run(cluster.directory(), &format!("service add {name} --is {name}@{host} --standby 4 --dir ."));
    stores
}

fn map_of_host_0(cluster: &Fixture) -> Cluster {
    Cluster::load(&cluster.layout().host(0).join("cluster.toml")).unwrap()
}

#[test]
fn only_one_of_several_services_gets_the_same_standby() {
    let cluster = Fixture::plain(4);
    (0..3).for_each(|host| _ = cluster.deposit(0, &Vec::from_iter(host..3)));
    let adds = [0, 1, 2].map(|it| format!("service add money{it} --is billing@{it} --standby 3"));
    assert_eq!(at_once(&cluster, adds.each_ref().map(String::as_str)), 1);
    assert_eq!([0, 1, 2].map(|host| cluster.balance(host)), [1, 2, 3]);
}

#[test]
fn servers_that_lose_the_race_for_a_name_open_after_a_restart() {
    let (cluster, all) = (Fixture::plain(4), [0, 1, 2, 3]);
    cluster.deposit(0, &all);
    let adds = all.map(|host| format!("service add money --is billing@{host}"));
    assert_eq!(at_once(&cluster, adds.each_ref().map(String::as_str)), 1);
    cluster.during(Fault::Kill, &all, || ());
    assert_eq!(all.map(|host| cluster.balance(host)), [1; 4]);
}

#[test]
fn both_hosts_of_a_service_are_not_removed_at_once() {
    let cluster = Fixture::plain(6);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 2 --dir .");
    let _delays =
        [delay(&cluster, "berths", 1), delay(&cluster, "tolls", 2), delay(&cluster, "tugs", 2)];
    assert!(at_once(&cluster, ["fleet remove 1 --yes", "fleet remove 2 --yes"]) < 2);
    wait_until(|| succeeds(cluster.directory(), "service list"));
    assert_eq!(ask(&cluster, 1, "billing", "balance acme"), "1");
}

#[test]
fn two_standbys_that_are_removed_at_once_both_leave_the_list() {
    let cluster = Fixture::plain(7);
    cluster.deposit(0, &[1]);
    run(cluster.directory(), "service add money --is billing@1 --standby 2,3 --dir .");
    let _delay = delay(&cluster, "berths", 3);
    at_once(&cluster, ["fleet remove 2 --yes", "fleet remove 3 --yes"]);
    let listed = amalgam(cluster.directory(), &["service", "list", "--dir", "."]).1;
    assert!(!listed.contains("it does not answer"), "a removed host is on the list: {listed}");
    for host in [2, 3] {
        wait_until(|| succeeds(cluster.directory(), &format!("fleet remove {host} --yes")));
    }
    fleet(cluster.directory(), "show --wait");
    assert_eq!(
        run(cluster.directory(), "service list --dir .")["services"][0]["standbys"].to_string(),
        "[]"
    );
    cluster.heal(cluster.apply(Fault::Kill, &[1]).unwrap()).unwrap();
    assert_eq!(cluster.balance(1), 1);
}

#[test]
fn a_removal_stops_if_a_guardian_dies_while_it_waits() {
    let cluster = Fixture::plain(7);
    let guardians = members(&fleet(cluster.directory(), "drain 3"), 3);
    let guardian = *guardians[1..].iter().find(|&&it| it != 0).unwrap();
    let txn = eventually(|| {
        let mut txn = cluster.begin(0)?;
        txn.call(3, "billing", "deposit acme 1").map(|_| txn)
    });
    thread::scope(|scope| {
        scope.spawn(|| refused(cluster.directory(), "remove 3 --yes", "no majority without it"));
        wait_until(|| map_of_host_0(&cluster).hosts[3].state == State::Closed);
        cluster.apply(Fault::Kill, &[guardian]).unwrap();
        drop(txn);
    });
    assert_eq!(map_of_host_0(&cluster).hosts[3].state, State::Closed);
}

#[test]
fn a_directory_from_before_a_restore_does_not_bring_its_changes_back() {
    let (cluster, all) = (Fixture::plain(5), [0, 1, 2, 3, 4]);
    let stale = another_operator(&cluster);
    let copies = cluster.during(Fault::Kill, &all, || cluster.snapshot(&all, Instant::now()));
    fleet(stale.path(), "drain 4");
    cluster.during(Fault::Rollback(copies.unwrap()), &all, || {
        all.map(|host| _ = fs::remove_file(cluster.layout().host(host).join("cluster.changes")))
    });
    for command in ["show --wait", "rotate 1", "show --wait"] {
        assert_eq!(fleet(stale.path(), command)["hosts"][4]["state"], "active", "{command}");
    }
    cluster.deposit(4, &[4]);
}

#[test]
fn a_command_that_waits_while_the_hosts_are_restored_does_not_bring_their_changes_back() {
    let (cluster, all) = (Fixture::plain(5), [0, 1, 2, 3, 4]);
    let copies = cluster.during(Fault::Kill, &all, || cluster.snapshot(&all, Instant::now()));
    let operator = another_operator(&cluster);
    fleet(operator.path(), "drain 4");
    let layout = amalgam_daemon::setup::Layout(operator.path().into());
    let mut waiting = amalgam_fleet::Fleet::open(layout, LIMIT, |_| ()).unwrap();
    cluster.during(Fault::Rollback(copies.unwrap()), &all, || {
        all.map(|host| _ = fs::remove_file(cluster.layout().host(host).join("cluster.changes")))
    });
    assert_says(waiting.wait_until_sound().unwrap_err(), "have lost changes");
    cluster.deposit(4, &[4]);
}

#[test]
fn a_host_that_cannot_store_a_change_obeys_it_and_is_not_taken_for_dead() {
    let cluster = Fixture::plain(5);
    let directory = cluster.directory();
    // No file can be renamed to that, so the write fails as on a full disk.
    fs::create_dir(cluster.layout().host(4).join("cluster.changes")).unwrap();
    assert_says(&fleet(directory, "rotate 3")["message"], "its disk does not take");
    cluster.deposit(4, &[4]);
    gives_up(directory, "drain 4", "host 4: it refuses");
    refused(directory, "remove 4 --dead --yes", "host 4 runs");
    refused(directory, "replace 4", "stop its daemon first");
}

#[test]
fn orders_for_a_host_that_does_not_exist_are_refused() {
    let cluster = Fixture::plain(1);
    for command in ["discard 0 --on 99 --accept-data-loss", "vouch --no-disk-was-restored --on 99"]
    {
        refused(cluster.directory(), command, "there is no host 99");
    }
}

/// Host 0 is left alone. `money` begins on host 1, and `dues` on host 2.
fn draw_command(random: &mut SmallRng) -> String {
    let [host, other] = [(); 2].map(|()| random.random_range(1..8));
    let (service, first) = [("money", 1), ("dues", 2)][random.random_range(0..2)];
    match random.random_range(0..9) {
        0 | 1 => format!("fleet remove {host} --yes"),
        2 => format!("fleet drain {host}"),
        3 => format!("fleet resume {host}"),
        4 => format!("fleet rotate {host}"),
        5 | 6 => format!("service add {service} --is billing@{first} --standby {host},{other}"),
        _ => format!("service move {service} --to {host}"),
    }
}

fn survives_random_commands(seed: u64) {
    let (cluster, mut random) = (Fixture::plain(8), SmallRng::seed_from_u64(seed));
    let operators = [(); 3].map(|()| another_operator(&cluster));
    run(cluster.directory(), "service add money --is billing@1 --standby 3 --dir .");
    run(cluster.directory(), "service add dues --is billing@2 --standby 4 --dir .");
    cluster.deposit(0, &[2]);
    for round in 1..=10 {
        let first = draw_command(&mut random);
        let second =
            if random.random_ratio(1, 5) { first.clone() } else { draw_command(&mut random) };
        thread::scope(|scope| {
            for command in [first, second] {
                let directory = operators[random.random_range(0..3)].path();
                let life = Duration::from_millis(random.random_range(20..400));
                match random.random_ratio(1, 3) {
                    true => scope.spawn(move || {
                        let _killed = Running::start(directory, &format!("{command} --dir ."));
                        thread::sleep(life);
                    }),
                    false => scope.spawn(move || _ = succeeds(directory, &command)),
                };
            }
        });
        let map = map_of_host_0(&cluster);
        for host in map.present().filter(|&it| map.hosts[it as usize].state == State::Closed) {
            try_fleet(cluster.directory(), &format!("resume {host}"));
        }
        cluster.deposit(0, &[1, 2]);
        let balances = [1, 2].map(|first| ask(&cluster, first, "billing", "balance acme"));
        assert_eq!(balances, [round, round + 1].map(|it: u32| it.to_string()));
    }
}

#[test]
fn random_pairs_of_commands_leave_every_service_served_with_every_commit() {
    let seed = std::env::var("AMALGAM_SEED").map(|it| it.parse().unwrap());
    survives_random_commands(seed.unwrap_or(1));
}

#[test]
fn no_command_completes_a_removal_that_another_has_left_unfinished() {
    let cluster = Fixture::plain(5);
    let directory = cluster.directory();
    cluster.deposit(0, &[4]);
    // What `fleet remove 4 --dead` leaves if it is interrupted after its second bid.
    let removal = Restate { host: 4, state: State::Removed.into(), clock: 1, is_unsettled: None };
    let proposal =
        DecreeFrame { decree: Some(removal.into()), slot: Some(0), overrules: Vec::new() }
            .encode_to_vec();
    let bid = Bid {
        host: u32::MAX,
        ballot: 1,
        admit: None,
        slot: Some(0),
        proposal: Some(proposal.into()),
        arbiter: None,
    };
    crate::authorities::give_all_hosts(&cluster, bid.into());

    cluster.during(Fault::Kill, &[4], || {
        assert_eq!(fleet(directory, "resume 2")["hosts"][4]["state"], "active");
    });
    assert_eq!(cluster.balance(4), 1);
}

#[test]
fn a_proposed_standby_commits_nothing_of_its_own_until_the_change_is_dropped() {
    let cluster = Fixture::plain(4);
    // What `service add` leaves if it stalls just before its decree.
    let naming = NameService {
        name: "money".into(),
        server: "berths".into(),
        first: 1,
        candidates: vec![1, 2],
        ..NameService::default()
    };
    let proposal =
        DecreeFrame { decree: Some(naming.into()), slot: Some(0), overrules: Vec::new() }
            .encode_to_vec();
    let proposal = Some(proposal.into());
    let bid =
        Bid { host: u32::MAX, ballot: 1, admit: None, slot: Some(0), proposal, arbiter: None };
    crate::authorities::give_all_hosts(&cluster, bid.into());

    thread::scope(|scope| {
        let own = scope.spawn(|| {
            let _store = start_store(&cluster, 2, "berths");
            ask(&cluster, 2, "berths", "tea=2");
            ask(&cluster, 2, "berths", "tea")
        });
        for host in [0, 1, 3] {
            let _store = start_store(&cluster, host, "berths");
            ask(&cluster, host, "berths", "tea=1");
            cluster.deposit(2, &[2, host]);
        }
        assert!(!own.is_finished(), "the name is not reserved");
        fleet(cluster.directory(), "resume 2");
        assert_eq!(own.join().unwrap(), "2");
    });
}
