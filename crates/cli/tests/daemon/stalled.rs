//! A command stalls once its change is agreed on, and other commands go on without it.

use std::{fs, path::Path, thread};

use amalgam_daemon::Cluster;
use amalgam_lab::faults::Fault;
use amalgam_wire::fleet::{Bid, DecreeFrame, Restate, State};
use prost::Message;

use crate::{
    authorities::{changes_with, give_all_hosts},
    fixture::*,
    fleet::*,
    shutting_out::operator_who_misses,
    upgrade::forget_protocol,
};

/// Runs a command that stalls just before it delivers its decree. Returns whether it succeeded, and what it said.
fn stall(directory: &Path, command: &str, meanwhile: impl FnOnce()) -> (bool, String) {
    stall_work(directory, || try_fleet(directory, command), meanwhile)
}

fn stall_work<T: Send>(
    directory: &Path,
    command: impl FnOnce() -> T + Send,
    meanwhile: impl FnOnce(),
) -> T {
    // The command reads this file once to begin, and before it sends each of its two bids and its decree.
    let pipe = directory.join("cluster.toml");
    let founders = fs::read(&pipe).unwrap();
    let lay_pipe = || {
        fs::remove_file(&pipe).unwrap();
        nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    };
    let feed = |mut writer| std::io::Write::write_all(&mut writer, &founders).unwrap();
    lay_pipe();
    thread::scope(|scope| {
        let command = scope.spawn(command);
        for _ in 0..3 {
            let writer = fs::File::create(&pipe).unwrap();
            lay_pipe();
            feed(writer);
        }
        let writer = fs::File::create(&pipe).unwrap();
        fs::remove_file(&pipe).and_then(|()| fs::write(&pipe, &founders)).unwrap();
        meanwhile();
        feed(writer);
        command.join().unwrap()
    })
}

#[test]
fn a_change_that_another_command_has_dropped_is_refused_when_its_own_goes_on() {
    let cluster = Fixture::plain(5);
    let slow = another_operator(&cluster);
    let (succeeded, said) =
        stall(slow.path(), "drain 4", || _ = fleet(cluster.directory(), "resume 2"));
    assert!(!succeeded);
    assert_says(said, "another command has dropped this change");
    assert_eq!(fleet(slow.path(), "show --wait")["hosts"][4]["state"], "active");
}

#[test]
fn a_dropped_removal_gets_in_through_no_host_that_was_cut_off() {
    let cluster = Fixture::rigged(5);
    // Not even before the upgrade is finalized.
    cluster.during(Fault::Kill, &cluster.hosts(), || forget_protocol(&cluster));
    cluster.deposit(0, &[4]);
    let (slow, second) = (another_operator(&cluster), operator_who_misses(&cluster, &[3]));
    let (dead, mut cut) = (cluster.apply(Fault::Kill, &[4]).unwrap(), None);
    let (succeeded, said) = stall(slow.path(), "remove 4 --dead --yes", || {
        cluster.heal(dead).unwrap();
        fleet(cluster.directory(), "show --wait");
        cut = cluster.apply(Fault::Cut { one_way: false }, &[3]).ok();
        fleet(second.path(), "resume 2");
    });
    let map = Cluster::load(&cluster.layout().host(3).join("cluster.toml")).unwrap();
    assert!(!succeeded && map.hosts[4].state == State::Active, "{said}");
    cluster.heal(cut.unwrap()).unwrap();
    assert_eq!(fleet(slow.path(), "show --wait")["hosts"][4]["state"], "active");
    assert_eq!(cluster.balance(4), 1);
}

/// What a command leaves that is killed as it delivers this decree. Only host 5, its arbiter, may have that.
fn leave_proposal(cluster: &Fixture, host: u32, state: State) -> Restate {
    let restate = Restate { host, state: state.into(), clock: 1, is_unsettled: None };
    let frame = DecreeFrame { decree: Some(restate.into()), slot: Some(0), overrules: Vec::new() };
    let (proposal, slot, arbiter) = (Some(frame.encode_to_vec().into()), Some(0), Some(5));
    give_all_hosts(
        cluster,
        Bid { host: u32::MAX, ballot: 1, admit: None, slot, proposal, arbiter }.into(),
    );
    restate
}

#[test]
fn a_change_that_has_reached_only_a_silent_host_comes_before_the_next() {
    let cluster = Fixture::plain(6);
    let drain = leave_proposal(&cluster, 3, State::Draining);
    let file = changes_with(&cluster, drain.into(), Some(0));
    cluster.during(Fault::Kill, &[5], || {
        fs::write(cluster.layout().host(5).join("cluster.changes"), file).unwrap();
        assert_eq!(fleet(cluster.directory(), "resume 2")["hosts"][3]["state"], "draining");
    });
}

#[test]
fn a_dropped_change_has_no_effect_even_if_a_host_turns_up_with_it() {
    let cluster = Fixture::plain(6);
    let drain = leave_proposal(&cluster, 3, State::Draining);
    let file = changes_with(&cluster, drain.into(), Some(0));
    // The arbiter had passed it on, and was then restored from a copy.
    cluster.during(Fault::Kill, &[4], || {
        fs::write(cluster.layout().host(4).join("cluster.changes"), file).unwrap();
        fleet(cluster.directory(), "resume 2");
    });
    assert_eq!(fleet(cluster.directory(), "show --wait")["hosts"][3]["state"], "active");
}

#[test]
fn a_removal_that_a_silent_host_may_have_is_neither_dropped_nor_completed() {
    let cluster = Fixture::plain(6);
    let directory = cluster.directory();
    cluster.deposit(0, &[3]);
    leave_proposal(&cluster, 3, State::Removed);
    let _dead = cluster.apply(Fault::Kill, &[5]).unwrap();
    refused(directory, "resume 2", "may already have removed host 3, and only hosts 5 can tell");
    fleet(directory, "replace 5");
    assert_eq!(fleet(directory, "resume 2")["hosts"][3]["state"], "active");
    assert_eq!(cluster.balance(3), 1);
}

#[test]
fn a_command_goes_on_if_its_arbiter_dies() {
    let cluster = Fixture::plain(7);
    let (succeeded, said) = stall(another_operator(&cluster).path(), "resume 4", || {
        cluster.apply(Fault::Kill, &[0]).unwrap();
    });
    assert!(succeeded, "{said}");
}

/// Only host 0, which is down, has the decree of a new authority. The directory is as the killed command left it.
fn interrupt_a_rotation(cluster: &Fixture) -> amalgam_lab::faults::Applied {
    let (directory, changes) =
        (cluster.directory(), |host| cluster.layout().host(host).join("cluster.changes"));
    let (mut keys, mut bids) = (Vec::new(), Vec::new());
    let rotate = || {
        let layout = cluster.layout().clone();
        amalgam_fleet::Fleet::open(layout, LIMIT, |_| ())?.renew_authority()
    };
    stall_work(directory, rotate, || {
        keys = fs::read(directory.join("authority.key")).unwrap();
        bids = fs::read(changes(1)).unwrap();
    })
    .unwrap();
    fs::write(directory.join("authority.key"), keys).unwrap();
    let dead = cluster.apply(Fault::Kill, &[0]).unwrap();
    cluster.during(Fault::Kill, &[1, 2, 3, 4], || {
        (1..5).for_each(|it| fs::write(changes(it), &bids).unwrap())
    });
    dead
}

#[test]
fn a_rotation_that_died_with_its_arbiter_can_be_run_again() {
    let cluster = Fixture::plain(5);
    let dead = interrupt_a_rotation(&cluster);
    refused(cluster.directory(), "rotate --authority", "key is void");
    cluster.heal(dead).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    fleet(cluster.directory(), "rotate 0");
}

#[test]
fn an_authority_that_returns_with_its_arbiter_does_not_lock_the_operator_out() {
    let cluster = Fixture::plain(5);
    let dead = interrupt_a_rotation(&cluster);
    refused(cluster.directory(), "resume 2", "may already have made a new authority");
    cluster.heal(dead).unwrap();
    cluster.wait_ready(LIMIT).unwrap();
    assert_eq!(fleet(cluster.directory(), "rotate")["authorities"].to_string(), "[1]");
}
