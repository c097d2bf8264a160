//! A return counts only with a proof. The owner is on host 0, and the store on host 4, which hosts 5 to 7 guard.

use amalgam_core::{Input, Placement};
use amalgam_wire::{HostId, Outcome, Reason, peer::Message, replica::Body};

use crate::stage::{Process, Stage};

fn warm(mut stage: Stage, host: HostId) -> (Stage, Process, Process) {
    let (owner, store) = (stage.owner(0), stage.server(host, "store"));
    stage.warm_up(owner, &[store]);
    (stage, owner, store)
}

fn is_append(message: &Message) -> bool {
    matches!(message, Message::Replica(it) if matches!(it.body, Some(Body::Append(_))))
}

#[test]
fn a_return_and_a_reader_wait_for_no_disk() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    stage.hang_disks(0..12);
    stage.read(owner, &[store]);
    stage.write_once(owner, store);
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn a_proof_takes_a_quorum_of_any_number_of_replicas() {
    for (replicas, quorum) in [(1, 1), (2, 2), (3, 2), (4, 3), (5, 4), (6, 4)] {
        for holders in 1..=replicas {
            let stage = Stage::with(13, |config| config.placement = Placement::ring(13, replicas));
            let (mut stage, owner, store) = warm(stage, 6);
            stage.lose(move |from, to, it| from == 6 && to >= 6 + holders && is_append(it));
            stage.write_once(owner, store);
            // A guardian that rests is asked only after a while.
            stage.pass_ms(40);
            assert_eq!(stage.next(owner).is_some(), holders >= quorum, "{holders} of {replicas}");
        }
    }
}

#[test]
fn a_repeat_or_a_stranger_is_no_second_witness() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    stage.lose(|from, _, it| from > 4 && matches!(it, Message::Witnessed(_)));
    stage.write_once(owner, store);
    let (first, _, word) = stage.lost[0].clone();
    for from in [first, first, 9] {
        stage.input(0, Input::Message(from, word.clone()));
        assert_eq!(stage.next(owner), None, "host {from}");
    }
    stage.deliver_lost();
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn a_return_is_forced_if_its_guardians_cannot_reach_the_caller() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    stage.lose(|from, to, _| from.min(to) == 0 && (5..8).contains(&from.max(to)));
    stage.hang_disks(5..8);
    let txn = stage.write_once(owner, store);
    stage.pass_ms(50);
    assert_eq!(stage.next(owner), None, "the host's own word is no proof");

    stage.resume_disks();
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(store) && stage.counter(4, "proofs_forced") > 0);
}

#[test]
fn a_request_for_the_force_is_repeated_if_it_or_its_answer_is_lost() {
    let kinds: [fn(&Message) -> bool; 2] =
        [|it| matches!(it, Message::Prove(_)), |it| matches!(it, Message::Witnessed(_))];
    for is_lost in kinds {
        let (mut stage, owner, store) = warm(Stage::new(12), 4);
        let is_cut = |from: HostId, to| to == 0 && (5..8).contains(&from);
        stage.lose(move |from, to, it| is_cut(from, to) || from.max(to) == 4 && is_lost(it));
        stage.write_once(owner, store);
        stage.pass_ms(50);
        assert_eq!(stage.next(owner), None);
        stage.lose(move |from, to, _| is_cut(from, to));
        stage.pass_ms(200);
        assert_eq!(stage.returned(owner), Ok(()));
    }
}

#[test]
fn a_return_that_no_guardian_holds_is_never_shown() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    stage.lose(|from, to, _| from == 4 && (5..8).contains(&to));
    stage.write_once(owner, store);
    stage.pass_ms(4000);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert!(!stage.ended(store));
}

#[test]
fn the_death_of_any_one_guardian_aborts_nothing() {
    for guardian in [1, 2, 3, 5, 6, 7] {
        let (mut stage, owner, store) = warm(Stage::new(12), 4);
        stage.crash(guardian);
        let txn = stage.write_once(owner, store);
        stage.pass_ms(40);
        assert_eq!(stage.returned(owner), Ok(()), "host {guardian}");
        stage.commit(owner, txn);
        stage.pass_ms(40);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed), "host {guardian}");
    }
}

#[test]
fn the_restart_of_any_one_guardian_aborts_nothing() {
    for (guardian, is_midway) in
        [1, 2, 3, 5, 6, 7].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut stage, owner, store) = warm(Stage::new(12), 4);
        if is_midway {
            stage.lose(|_, _, it| matches!(it, Message::Witnessed(_)));
        }
        let txn = stage.write_once(owner, store);
        stage.restart(guardian);
        stage.heal();
        stage.pass_ms(1000);
        assert_eq!(stage.returned(owner), Ok(()), "host {guardian}");
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed), "host {guardian}");
        assert_eq!(stage.counter(guardian / 4 * 4, "guardians_readmitted"), 1);
    }
}
