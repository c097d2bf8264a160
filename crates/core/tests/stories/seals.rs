//! Host 7 has missed that some keys were shut out, and believes what they tell it.

use std::time::Duration;

use amalgam_core::{Input, Placement, Seal, State};
use amalgam_wire::{
    HostId, Outcome,
    peer::Message,
    replica::{Append, Entry, GroupMessage, Position, Roster},
};

use crate::{old_epochs::commit, regroup::leave_in_doubt, stage::Stage};

const OTHERS: [HostId; 7] = [0, 1, 2, 3, 4, 5, 6];

/// These hosts hear of two shut-outs, and of the seal with the rosters that have changed until then.
fn seal(stage: &mut Stage, rosters: &[Roster], hosts: &[HostId]) {
    let seals = vec![Seal { shut_outs: 2, exempt: Vec::new() }];
    let map = stage.config(0).placement.clone().with_rosters(rosters.to_vec());
    stage.give_map(map.with_seals(2, seals), hosts);
}

fn forged(group: HostId, members: &[HostId]) -> Roster {
    let (incarnations, after) = (vec![0; members.len()], Position { term: 50, index: 500 });
    Roster { group, epoch: 9, members: members.to_vec(), incarnations, after, ..Roster::default() }
}

fn tell(stage: &mut Stage, to: HostId, roster: Roster) {
    let (group, epoch, body) = (roster.group, Some(roster.epoch), Some(roster.into()));
    let message = GroupMessage { group, epoch, body, ..GroupMessage::default() };
    stage.input(to, Input::Message(6, message.into()));
}

#[test]
fn a_forged_roster_goes_no_further_than_the_host_that_believed_it() {
    let refounded = Roster { founded: 9, ..forged(0, &[0, 1, 2, 3]) };
    for roster in [forged(0, &[0, 4, 5, 6]), forged(0, &[0, 5, 6, 7]), refounded] {
        for restarts in [false, true] {
            let mut stage = Stage::new(8);
            let txn = commit(&mut stage);
            seal(&mut stage, &[], &OTHERS);
            tell(&mut stage, 7, Roster { shut_outs: Some(2), ..roster.clone() });
            tell(&mut stage, 7, roster.clone());
            assert_eq!(stage.host(7).replicas().epoch(0), 9);
            stage.pass_ms(30_000);
            assert_eq!(OTHERS.map(|host| stage.host(host).replicas().epoch(0)), [0; 7]);

            seal(&mut stage, &[], &[7]);
            if restarts {
                stage.restart(7);
            }
            stage.pass_ms(2000);
            assert_eq!(stage.host(7).replicas().epoch(0), 0);
            assert!(stage.status(7).caught_up());
            assert_eq!(stage.outcome(7, txn), Outcome::Committed);
            commit(&mut stage);
        }
    }
}

/// Its own log, and one that it guards.
#[test]
fn a_replica_that_entered_a_forged_epoch_is_set_aside_and_rebuilt() {
    for roster in [forged(7, &[7, 4, 5, 6]), forged(6, &[6, 7, 4, 5]), forged(6, &[6, 3, 4, 5])] {
        let (mut stage, group) = (Stage::new(8), roster.group);
        let (owner, server) = (stage.owner(group), stage.server(group, "stock"));
        let txn = stage.transact(owner, &[server]);
        seal(&mut stage, &[], &OTHERS);
        tell(&mut stage, 7, roster);
        stage.pass_ms(10_000);
        stage.may_be_overruled = Some(7);
        seal(&mut stage, &[], &[7]);
        stage.pass_ms(5000);
        stage.restart(7);
        stage.pass_ms(2000);
        assert!(stage.status(7).open && stage.status(7).caught_up());
        let replicas = stage.host(7).replicas();
        assert_eq!(replicas.epoch(group), 0);
        assert_eq!(replicas.ledger(group).unwrap().outcome(txn), Outcome::Committed);
    }
}

/// It could then commit the next roster by itself, after it has heard of the shut-outs.
#[test]
fn no_host_is_told_that_it_is_a_whole_group() {
    let mut stage = Stage::new(8);
    tell(&mut stage, 7, forged(0, &[7]));
    assert_eq!(stage.host(7).replicas().epoch(0), 0);
}

/// The keys could have given it a roster with the true epoch and a true member, and then a log.
#[test]
fn a_host_without_the_seal_leads_nobody_who_has_it() {
    let mut stage = Stage::new(8);
    stage.lose(|from, to, it| {
        (from, to) == (7, 0) && matches!(it, Message::Replica(it) if it.group == 7)
    });
    let (owner, server) = (stage.owner(7), stage.server(7, "stock"));
    stage.transact(owner, &[server]);
    stage.pass_ms(1000);
    let Some((_, _, Message::Replica(last))) = stage.lost.pop() else { panic!() };
    seal(&mut stage, &[], &OTHERS);

    let end = |stage: &mut Stage| stage.host(0).replicas().state(7).unwrap().last;
    let after = end(&mut stage);
    let entries = vec![Entry { term: 50, ..Entry::default() }];
    let body = Some(Append { after, entries, ..Append::default() }.into());
    stage.input(0, Input::Message(7, GroupMessage { term: 50, body, ..last }.into()));
    assert_eq!(end(&mut stage), after);
}

#[test]
fn true_rosters_from_before_and_after_a_seal_reach_a_host_that_missed_it() {
    let mut stage = Stage::new(8);
    let txn = commit(&mut stage);
    let move_guardian = |stage: &mut Stage, from, to| {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(2000);
        stage.host(0).replicas().roster(0).unwrap()
    };
    let sealed = [move_guardian(&mut stage, 1, 7)];
    seal(&mut stage, &sealed, &OTHERS);
    assert_eq!(move_guardian(&mut stage, 2, 6).members, [0, 7, 6, 3]);

    seal(&mut stage, &sealed, &[7]);
    stage.pass_ms(10_000);
    assert_eq!(stage.host(7).replicas().epoch(0), 2);
    assert!(stage.status(7).caught_up());
    assert_eq!(stage.host(7).replicas().ledger(0).unwrap().outcome(txn), Outcome::Committed);
    assert_eq!(stage.host(7).replicas().copies_aside(), []);
}

/// Any two members may be all that the operator has reached. They had no handover then, so the seal has none.
#[test]
fn a_move_that_races_with_a_seal_is_not_taken_for_a_forgery() {
    for (reached, is_announced) in [([2, 3], true), ([0, 1], true), ([0, 1], false)] {
        let mut stage = Stage::new(8);
        let txn = commit(&mut stage);
        stage.give_map(stage.config(0).placement.clone().with_seals(2, Vec::new()), &reached);
        let now = stage.now;
        stage.lose(move |from, _, it| {
            !is_announced && from == 0 && matches!(it, Message::Replica(it) if it.epoch() == 1)
        });
        stage.host(0).move_guardian(now, 0, 1, Some(6)).unwrap();
        stage.pass_ms(200);
        if !is_announced {
            [0, 1].into_iter().for_each(|host| stage.crash(host));
            stage.pass_ms(4000);
            [0, 1].into_iter().for_each(|host| stage.restart(host));
        }
        stage.heal();
        stage.may_be_overruled = Some(0);
        seal(&mut stage, &[], &Vec::from_iter(0..8));
        stage.pass_ms(10_000);
        for host in 0..8 {
            assert_eq!(stage.host(host).replicas().copies_aside(), [], "{reached:?}");
        }
        assert!(stage.status(0).open);
        assert_eq!(stage.outcome(0, txn), Outcome::Committed);
    }
}

/// Nobody waits for its doubts. Only host 3 has not heard of the removal, and still talks to it.
#[test]
fn a_removed_host_that_runs_on_is_never_told_that_its_commit_is_forgotten() {
    let mut stage = Stage::with(8, |config| config.outcome_retention = Duration::from_secs(2));
    let (txn, leaf) = leave_in_doubt(&mut stage);
    stage.lose(|from, to, _| from == 5 || to == 5);
    stage.pass_ms(5000);
    let mut sites = stage.config(0).placement.sites().to_vec();
    sites[5].state = State::Removed;
    let map = Placement::of(sites).with_seals(1, Vec::new());
    stage.give_map(map.clone(), &[0, 1, 2, 4, 6, 7]);
    stage.pass_ms(15_000);

    stage.lose(|from, to, _| from == 5 && to != 3 || to == 5 && from != 3);
    stage.pass_ms(5000);
    assert!(stage.ended(leaf), "it has aborted its part of a commit");
    stage.crash(5);
    stage.give_map(map, &[3]);
    stage.pass_ms(15_000);
    assert_eq!(stage.outcome(0, txn), Outcome::Forgotten);
}
