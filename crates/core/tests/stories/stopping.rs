//! Hosts that are asked to stop, as by SIGTERM. The owner is on host 0, and the store on host 4.

use amalgam_core::{Input, Intake};
use amalgam_wire::{HostId, Vote};

use crate::{
    restarts::{one_store, start_store},
    stage::Stage,
};

/// Asks each host to stop at its millisecond, and ends it as soon as it allows that. Says how many passed.
fn stop(stage: &mut Stage, hosts: &[(HostId, u64)]) -> u64 {
    for ms in 0..3000 {
        for &(host, _) in hosts.iter().filter(|&&(_, at)| at == ms) {
            stage.host(host).set_intake(Intake::Nothing);
        }
        stage.crawl_ms(1, 1);
        for &(host, _) in hosts.iter().filter(|&&(_, at)| at <= ms) {
            if stage.is_up(host) && stage.host(host).is_drained() {
                end(stage, host);
            }
        }
        if hosts.iter().all(|&(host, _)| !stage.is_up(host)) {
            return ms;
        }
    }
    panic!("some host cannot finish its work");
}

fn end(stage: &mut Stage, host: HostId) {
    stage.crash(host);
    let now = stage.now;
    for other in Vec::from_iter((0..12).filter(|&it| stage.is_up(it))) {
        stage.host(other).handle(now, Input::LinkLost(host));
    }
}

#[test]
fn a_store_opens_without_its_birth_group_after_all_hosts_have_stopped_under_load() {
    let orders: [fn(HostId) -> u64; 3] = [|_| 0, |it| it.into(), |it| 30 * u64::from(it % 4 == 0)];
    for at in orders {
        let (mut stage, owner, store) = one_store();
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        let (now, commit) = (stage.now, amalgam_wire::local::Commit { tag: 1, txn });
        stage.host(0).handle(now, Input::Request(owner.session, commit.into()));
        let took = stop(&mut stage, &Vec::from_iter((0..12).map(|host| (host, at(host)))));
        assert!(took < 100, "the stop took {took} ms");

        stage.lose_power(4..8);
        stage.vouch();
        let store = start_store(&mut stage);
        assert_eq!(stage.attached(store), Some(vec![]));
        assert_eq!(stage.scan(store), [false]);
    }
}

// Known issue: journal/bugs/slow-shutdown-leaves-a-store-closed.md
#[test]
#[should_panic(expected = "stands: slow-shutdown-leaves-a-store-closed")]
fn a_store_opens_without_its_birth_group_after_hosts_have_stopped_seconds_apart() {
    let (mut stage, owner, store) = one_store();
    stage.readers.push(store);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    for guardian in 1..3 {
        stop(&mut stage, &[(guardian, 0)]);
        stage.pass_ms(1500);
    }
    stage.commit(owner, txn);
    // A daemon that cannot finish its work gives up after 3 s.
    let rest = [0].into_iter().chain(3..12);
    rest.clone().for_each(|host| stage.host(host).set_intake(Intake::Nothing));
    stage.crawl_ms(3000, 1);
    rest.for_each(|host| end(&mut stage, host));

    stage.lose_power(4..8);
    stage.vouch();
    let store = start_store(&mut stage);
    stage.pass_ms(30_000);
    let has_opened = stage.attached(store).is_some();

    stage.lose_power((0..4).chain(8..12));
    stage.pass_ms(5000);
    assert!(has_opened || stage.attached(store).is_some(), "it stays closed for good");
    assert!(has_opened, "stands: slow-shutdown-leaves-a-store-closed");
}

#[test]
fn a_rolling_restart_of_guardians_waits_for_no_ward() {
    let (mut stage, owner, store) = one_store();
    for guardian in 5..8 {
        stage.transact(owner, &[store]);
        assert!(stop(&mut stage, &[(guardian, 0)]) < 10);
        stage.restart(guardian);
        stage.pass_ms(200);
    }
}

#[test]
fn a_guardian_waits_only_a_second_for_a_ward_that_works_on_or_is_silent() {
    let (mut stage, owner, store) = one_store();
    stage.work(owner, &[store], Vote::Recoverable);
    let took = stop(&mut stage, &[(5, 0), (6, 0)]);
    assert!((1000..=1010).contains(&took), "it waited {took} ms for a ward that works on");

    let (mut stage, ..) = one_store();
    stage.crash(4);
    let took = stop(&mut stage, &[(5, 0)]);
    assert!((1000..=1010).contains(&took), "it waited {took} ms for a silent ward");
}
