//! Host 0 needs hosts 4 or 5 for a majority, since the disk of host 1 hangs, but has no link to either.

use amalgam_core::{Input, Placement, State};
use amalgam_wire::{
    HostId, Outcome, Vote,
    peer::Message,
    replica::{Body, GroupMessage, PassedOn},
};

use crate::stage::{Process, Stage};

type Cut = fn(HostId, HostId) -> bool;

const BOTH_WAYS: Cut = |from, to| from.min(to) == 0 && [4, 5].contains(&from.max(to));

/// An owner on host 0 has asked to commit.
fn commit_behind(cut: Cut, map: Placement) -> (Stage, Process) {
    let mut stage = Stage::with(12, |config| config.placement = map.clone());
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(move |from, to, _| cut(from, to));
    stage.hang_disks([1]);
    stage.commit(owner, txn);
    (stage, owner)
}

fn is_detoured(message: &Message) -> bool {
    matches!(message, Message::Replica(it) if it.pass_to.is_some() || it.passed_on.is_some())
}

#[test]
fn a_commit_goes_around_links_that_are_cut_either_way_and_no_term_ends() {
    let cuts: [Cut; 4] = [
        BOTH_WAYS,
        |from, to| from == 0 && [4, 5].contains(&to),
        |from, to| to == 0 && [4, 5].contains(&from),
        |from, to| from.min(to) < 3 && [4, 5].contains(&from.max(to)),
    ];
    for cut in cuts {
        let (mut stage, owner) = commit_behind(cut, Placement::ring(12, 6));
        stage.pass_ms(1500);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert_eq!(stage.counter(0, "depositions"), 0);
    }
}

#[test]
fn detours_end_once_they_are_not_needed() {
    let (mut stage, owner) = commit_behind(BOTH_WAYS, Placement::ring(12, 6));
    stage.pass_ms(1000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.resume_disks();
    stage.pass_ms(15_000);
    // The links are still cut, but there is a majority without them.
    stage.lose(|from, to, it| {
        assert!(!is_detoured(it));
        BOTH_WAYS(from, to)
    });
    let store = stage.server(7, "store");
    stage.transact(owner, &[store]);
    stage.pass_ms(5000);
}

#[test]
fn no_message_takes_a_detour_before_all_hosts_know_that_protocol() {
    let (mut stage, _) = commit_behind(BOTH_WAYS, Placement::ring(12, 6).with_protocol(11));
    stage.lose(|from, to, it| {
        assert!(!is_detoured(it));
        BOTH_WAYS(from, to)
    });
    stage.pass_ms(5000);
}

/// Whether host 4 answers one of host 0's messages, when it comes from `via` with this note.
fn is_answered(via: HostId, note: PassedOn, change: fn(Placement) -> Placement) -> bool {
    let (mut stage, _) = commit_behind(BOTH_WAYS, Placement::ring(12, 6).with_protocol(11));
    stage.pass_ms(100);
    let poll = stage.lost.drain(..).rev().find_map(|lost| match lost {
        (0, 4, Message::Replica(it)) if matches!(it.body, Some(Body::Poll(_))) => Some(it),
        _ => None,
    });
    stage.give_map(change(Placement::ring(12, 6)), &[4]);
    stage.lose(|from, _, _| from == 4);
    let passed = GroupMessage { passed_on: Some(note), ..poll.unwrap() };
    stage.input(4, Input::Message(via, passed.into()));
    let is_answer = |it: &GroupMessage| matches!(it.body, Some(Body::Polled(_)));
    stage
        .lost
        .iter()
        .any(|(.., it)| matches!(it, Message::Replica(it) if it.group == 0 && is_answer(it)))
}

#[test]
fn a_detour_lets_in_nobody_who_would_be_refused_on_a_link() {
    let note = PassedOn { sender: 0, shut_outs: 0 };
    assert!(is_answered(2, note, |map| map));
    assert!(!is_answered(7, note, |map| map), "a stranger has passed it on");
    assert!(!is_answered(2, PassedOn { sender: 99, ..note }, |map| map), "it is a stranger's");
    assert!(!is_answered(2, note, |map| map.with_seals(1, Vec::new())), "its key may be void");
    let without_the_sender = |map: Placement| {
        let mut sites = map.sites().to_vec();
        sites[0].state = State::Removed;
        Placement::of(sites)
    };
    assert!(!is_answered(2, note, without_the_sender), "its sender was removed");
}
