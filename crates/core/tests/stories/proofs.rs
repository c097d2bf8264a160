//! A return counts only with a proof. The owner is on host 0, and the store on host 4, which hosts 5 to 7 guard.

use amalgam_core::{Input, Placement};
use amalgam_wire::{
    Answer, HostId, Outcome, Reason,
    local::Reply,
    peer::{Message, Prove},
    replica::{Body, Point},
};

use crate::stage::{Process, Stage, hears, replicas};

fn warm(mut stage: Stage, host: HostId) -> (Stage, Process, Process) {
    let (owner, store) = (stage.owner(0), stage.server(host, "store"));
    stage.warm_up(owner, &[store]);
    (stage, owner, store)
}

pub fn is_append(message: &Message) -> bool {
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
    stage.lose(|from, to, _| from == 4 && (5..4 + replicas()).contains(&to));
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

/// A host that was rolled back has another entry in that place.
#[test]
fn a_host_confirms_no_entry_that_its_log_lacks() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    stage.lose(|from, _, it| from >= 4 && matches!(it, Message::Witnessed(_)));
    stage.write_once(owner, store);
    let Message::Witnessed(word) = stage.lost[0].2 else { unreachable!() };
    let other = Point { checksum: word.entry.checksum.map(|it| !it), ..word.entry };
    for (entry, is_confirmed) in [(other, false), (word.entry, true)] {
        stage.input(4, Input::Message(0, Prove { entry }.into()));
        assert_eq!(stage.lost.iter().any(|&(from, ..)| from == 4), is_confirmed);
    }
}

/// A callee that has restarted may have forgotten a cancel, which a root that was rolled back has forgotten too.
/// In that protocol a call names no term of its callee.
#[test]
fn a_reply_waits_for_a_new_proof_of_its_root_if_news_came_during_the_call() {
    let stage = Stage::with(12, |it| it.placement = it.placement.clone().with_protocol(12));
    let (mut stage, owner, store) = warm(stage, 4);
    let (txn, other) = (stage.begin(owner), stage.owner(8));
    stage.send_call(owner, None, txn, store);
    let (doomed, plain) = (stage.begin(other), stage.server(4, "plain"));
    stage.call(doomed, &[other, plain]);
    stage.kill(plain);

    stage.lose(|from, _, it| from == 0 && is_append(it));
    stage.reply_if_called(store);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert_eq!(stage.returned(owner), Ok(()));
}

/// Its callee may have voted, and could not take the call back if its caller were rolled back.
#[test]
fn a_late_call_leaves_only_once_it_is_proved() {
    let (mut stage, owner, _) = warm(Stage::new(12), 4);
    let (voter, callee, txn) = (stage.server(4, "a"), stage.server(8, "b"), stage.begin(owner));
    stage.call(txn, &[owner, voter]);
    stage.commit(owner, txn);
    stage.lose(|from, _, it| from == 4 && is_append(it));
    stage.send_call(voter, None, txn, callee);
    assert_eq!(stage.next(callee), None);
    stage.deliver_lost();
    assert!(stage.next(callee).is_some());
}

/// A decision names a ballot by its digest, and must not commit the other history's.
#[test]
fn two_histories_give_different_names_to_different_ballots_in_one_position() {
    let [one, other] = [4, 5].map(|redo_bytes| {
        let (mut stage, owner, store) = warm(Stage::new(12), 4);
        stage.redo_bytes = redo_bytes;
        stage.lose(|_, _, it| matches!(it, Message::Return(_)));
        stage.write_once(owner, store);
        let Message::Return(returned) = &stage.lost[0].2 else { unreachable!() };
        returned.ballots[0].clone()
    });
    assert_eq!(one.position, other.position);
    assert_ne!(one.digest, other.digest);
}

/// No guardian has the root's record, so nothing shows the rollback.
#[test]
fn a_vote_is_freed_although_its_birth_host_has_forgotten_giving_out_the_id() {
    let [(mut stage, owner, store), (snapshot, ..)] = [(); 2].map(|()| warm(Stage::new(12), 4));
    stage.lose(|from, _, it| from == 0 && is_append(it));
    stage.write_once(owner, store);
    stage.set_back(0, snapshot);
    stage.heal();
    stage.pass_ms(4000);
    assert!(!stage.ended(store));
}

#[test]
fn a_large_reply_is_proved_however_long_it_has_queued_for_its_link() {
    let (mut stage, owner, store) = warm(Stage::new(12), 4);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    let (call, result) =
        (hears!(stage, store, Invoke).call, Answer::Reply(vec![0; 1 << 20].into()).into());
    stage.lose(|_, _, it| it.encoded_len() > 1 << 20 || matches!(it, Message::Probe(_)));
    stage.ask(store, Reply { call, result, ..Reply::default() });
    stage.pass_ms(4000);
    let other = stage.owner(0);
    stage.read(other, &[store]);
    stage.deliver_lost();
    stage.pass_ms(300);
    assert_eq!(stage.returned(owner), Ok(()));
}
