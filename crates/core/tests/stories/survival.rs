//! Commit while hosts, servers and messages are lost.

use std::time::Duration;

use amalgam_core::Input;
use amalgam_wire::{
    Outcome, Reason, Style, TxnId, Vote, local,
    peer::{Inquire, Message, Ping},
    replica::{Body, GroupMessage},
};

use crate::stage::{Process, Stage, hears};

/// Born on host 0, which hosts 1 to 3 guard. Hosts 4 and 5 have worked and been asked to vote.
pub fn asked_to_vote(stage: &mut Stage) -> (Process, TxnId, [Process; 2]) {
    let owner = stage.owner(0);
    let [middle, leaf] = [4, 5].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, middle, leaf]);
    stage.commit(owner, txn);
    (owner, txn, [middle, leaf])
}

fn is_commit(message: &Message) -> bool {
    matches!(message, Message::Commit(_))
}

#[test]
fn guardians_finish_a_commit_past_two_dead_hosts() {
    let mut stage = Stage::new(8);
    let (owner, _, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.lose(|_, _, message| is_commit(message));
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Volatile);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.crash(0);
    stage.crash(4);
    stage.pass_ms(500);
    stage.pass_further_patience();
    assert!(stage.ended(leaf));
}

#[test]
fn a_decision_that_missed_its_term_is_void() {
    let mut stage = Stage::new(8);
    let (owner, txn, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.lose(|from, _, _| from == 0);
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Recoverable);
    stage.pass_ms(500);
    stage.pass_further_patience();
    assert!(!stage.ended(middle) && !stage.ended(leaf));
    stage.pass_ms(1000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Undecided), "the root may not guess");

    stage.heal();
    stage.pass_ms(2000);
    assert_eq!(stage.counter(0, "decisions_too_late"), 1);
    assert_eq!(stage.outcome(0, txn), Outcome::Aborted);
    assert!(stage.is_idle());
}

#[test]
fn without_a_majority_the_prepared_wait_and_say_why() {
    let mut stage = Stage::new(8);
    let (_, _, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.lose(|from, _, _| from <= 1);
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Recoverable);
    stage.pass_ms(30_000);
    assert_eq!(stage.next(leaf), None);
    assert!(stage.status(5).in_doubt[0].why.contains("majority"));

    stage.lose(|from, _, _| from == 0);
    stage.pass_ms(1000);
    assert!(!stage.ended(middle) && !stage.ended(leaf));
}

#[test]
fn a_participant_cut_off_from_the_birth_host_alone_hears_through_the_guardians() {
    let mut stage = Stage::new(8);
    let (owner, _, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.vote(leaf, Vote::Recoverable);
    stage.lose(|from, to, _| (from == 0 && to >= 4) || (from >= 4 && to == 0));
    stage.vote(middle, Vote::Recoverable);
    stage.pass_ms(1000);
    stage.pass_further_patience();
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
    assert!(!stage.ended(middle) && !stage.ended(leaf));
}

#[test]
fn a_restarted_server_hears_its_ends_only_once_it_is_ready() {
    let mut stage = Stage::new(8);
    let (_, txn, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.lose(|_, to, message| {
        to == 5 && (is_commit(message) || matches!(message, Message::Verdicts(_)))
    });
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Recoverable);
    stage.restart(5);
    stage.pass_ms(1000);
    let (leaf, in_doubt) = stage.attach(5, "s", Style::TwoPhase);
    assert_eq!(in_doubt, [txn]);

    stage.heal();
    stage.pass_ms(500);
    assert_eq!(stage.scan(leaf), [false]);
    stage.ask(leaf, local::Ready {});
    assert!(stage.ended(leaf));
}

#[test]
fn a_host_that_restarted_cannot_commit_the_later_half() {
    for is_second_path in [false, true] {
        let mut stage = Stage::new(5);
        let owner = stage.owner(0);
        let [first, relay] = [1, 2].map(|host| stage.server(host, "s"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, first]);
        stage.restart(1);
        stage.pass_ms(1000);
        let again = stage.server(1, "s");
        if is_second_path {
            stage.send_call(owner, None, txn, relay);
            let call = hears!(stage, relay, Invoke).call;
            stage.send_call(relay, Some(call), txn, again);
            stage.reply_if_called(again);
            stage.reply(relay, call);
        } else {
            stage.send_call(owner, None, txn, again);
            stage.reply_if_called(again);
        }
        assert_eq!(stage.returned(owner), Err(Reason::Failure));
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure));
        stage.pass_ms(1500);
        assert!(stage.is_idle());
    }
}

/// It held no lock, but the way to the leaf is lost.
#[test]
fn a_host_that_only_passed_a_call_on_cannot_join_again_after_a_restart() {
    for is_second_path in [false, true] {
        let mut stage = Stage::new(8);
        let passer = |stage: &mut Stage, host| stage.styled_server(host, "s", Style::Stateless);
        let (owner, leaf) = (stage.owner(0), stage.server(5, "leaf"));
        let (middle, relay) = (passer(&mut stage, 1), passer(&mut stage, 2));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, middle, leaf]);
        stage.restart(1);
        stage.pass_ms(110);
        let again = passer(&mut stage, 1);
        if is_second_path {
            stage.send_call(owner, None, txn, relay);
            let call = hears!(stage, relay, Invoke).call;
            stage.send_call(relay, Some(call), txn, again);
            stage.reply_if_called(again);
            stage.reply(relay, call);
        } else {
            stage.send_call(owner, None, txn, again);
            stage.reply_if_called(again);
        }
        assert_eq!(stage.returned(owner), Err(Reason::Failure));
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure));
        stage.pass_ms(1500);
        assert!(!stage.ended(leaf) && stage.is_idle());
    }
}

#[test]
fn a_reader_that_dies_before_its_vote_takes_the_transaction_with_it() {
    let mut stage = Stage::new(4);
    let (owner, reader) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, reader]);
    stage.kill(reader);
    stage.server(1, "s");
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

#[test]
fn a_call_that_its_abort_overtook_strands_no_lock_and_never_runs_twice() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.lose(|_, _, message| matches!(message, Message::Call(_)));
    stage.send_call(owner, None, txn, server);
    stage.ask(owner, local::Cancel { txn });

    let (from, to, call) = stage.lost.remove(0);
    stage.input(to, Input::Message(from, call.clone()));
    stage.input(to, Input::Message(from, call));
    hears!(stage, server, Invoke);
    stage.pass_ms(1100);
    assert!(!stage.ended(server));
    assert!(stage.is_idle());
}

#[test]
fn calls_to_a_silent_host_fail_soon_then_at_once_until_it_is_back() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(5, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.lose(|from, to, _| from == 5 || to == 5);
    stage.send_call(owner, None, txn, server);
    stage.pass_ms(400);
    stage.pass_further_patience();
    assert_eq!(stage.returned(owner), Err(Reason::Failure));

    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));

    stage.heal();
    stage.pass_ms(1000);
    assert!(!stage.ended(server));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
}

#[test]
fn a_call_fails_soon_if_its_host_talks_but_does_not_hear() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(5, "s"));
    let txn = stage.begin(owner);
    stage.lose(|from, to, _| from == 0 && to == 5);
    stage.send_call(owner, None, txn, server);
    for _ in 0..(750 + stage.patience_ms()) / 50 {
        stage.input(0, Input::Message(5, Ping::default().into()));
        stage.pass_ms(50);
    }
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn a_guardian_that_is_or_was_cut_off_cannot_depose_a_healthy_ward() {
    let cuts: [fn(u32, u32) -> bool; 4] = [
        |from, to| from == 1 || to == 1,
        |from, _| from == 1,
        |_, to| to == 1,
        |from, to| from + to == 1,
    ];
    for cut in cuts {
        let mut stage = Stage::new(8);
        let (owner, asker) = (stage.owner(0), stage.owner(1));
        let txn = stage.begin(owner);
        stage.lose(move |from, to, _| cut(from, to));
        for _ in 0..3 {
            stage.ask(asker, local::AskOutcome { tag: 1, txn });
            stage.pass_ms(400);
        }
        stage.deliver_lost();
        stage.pass_ms(2000);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    }
}

#[test]
fn a_ward_that_was_cut_off_opens_as_soon_as_its_links_are_back() {
    for cut_ms in [2000, 2130, 2260] {
        let mut stage = Stage::new(8);
        let (_, _, servers) = asked_to_vote(&mut stage);
        stage.lose(|from, _, _| from == 0);
        servers.into_iter().for_each(|server| stage.vote(server, Vote::Recoverable));
        stage.pass_ms(cut_ms);
        assert!(!stage.status(0).open);
        stage.heal();
        for guardian in 1..4 {
            stage.input(0, Input::LinkLost(guardian));
            stage.input(0, Input::Message(guardian, Ping::default().into()));
        }
        stage.pass_ms(20);
        assert!(stage.status(0).open, "after {cut_ms} ms");
    }
}

#[test]
fn a_guardian_that_has_voted_for_a_loser_hears_its_next_trial_at_once() {
    let mut stage = Stage::new(8);
    let owner = stage.owner(0);
    let txn = stage.begin(owner);
    stage.crash(0);
    stage.lose(|_, _, message| {
        matches!(message, Message::Replica(GroupMessage { body: Some(Body::Ballot(it)), .. }) if !it.trial)
    });
    for then_ms in [5000, 50] {
        stage.input(3, Input::LinkLost(0));
        stage.input(3, Input::Message(5, Inquire { txns: vec![txn], objected: vec![] }.into()));
        stage.pass_ms(then_ms);
        stage.heal();
    }
    assert_eq!(stage.counter(3, "takeovers"), 1);
}

#[test]
fn one_guardian_that_is_asked_is_enough_for_a_takeover_and_nobody_campaigns_for_ever() {
    for (dead, takeovers) in [(0..1, 1), (0..2, 0)] {
        let mut stage = Stage::new(8);
        let owner = stage.owner(0);
        let txn = stage.begin(owner);
        dead.for_each(|host| stage.crash(host));
        stage.input(3, Input::Message(5, Inquire { txns: vec![txn], objected: vec![] }.into()));
        stage.pass_ms(600);
        assert_eq!(stage.counter(3, "takeovers"), takeovers);
        stage.pass_ms(3000);
        stage.lose(|_, _, it| {
            matches!(it, Message::Replica(GroupMessage { body: Some(Body::Canvass(_)), .. }))
        });
        stage.pass_ms(1000);
        assert!(stage.lost.is_empty());
    }
}

#[test]
fn a_takeover_that_failed_long_ago_aborts_nothing() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(0, "s"));
    let txn = stage.begin(owner);
    stage.pass_ms(500);
    stage.lose(|from, to, message| {
        let Message::Replica(GroupMessage { body, .. }) = message else { return to == 0 };
        from == 0 || to == 0 || matches!(body, Some(Body::Canvass(canvass)) if !canvass.trial)
    });
    assert_eq!(stage.outcome(5, txn), Outcome::Undecided);
    stage.pass_ms(5_000);
    stage.heal();
    stage.pass_ms(2_000);

    for txn in [stage.begin(owner), stage.begin(owner)] {
        stage.call(txn, &[owner, server]);
        stage.commit(owner, txn);
        stage.vote(server, Vote::Recoverable);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert!(stage.ended(server));
    }
}

#[test]
fn a_commit_is_not_forgotten_while_a_host_may_be_in_doubt() {
    let retention = Duration::from_secs(8);
    let mut stage = Stage::with(8, |config| config.outcome_retention = retention);
    let (_, txn, [middle, leaf]) = asked_to_vote(&mut stage);
    stage.lose(|_, to, message| to == 5 && is_commit(message));
    stage.vote(middle, Vote::Recoverable);
    stage.vote(leaf, Vote::Recoverable);
    stage.crash(5);
    stage.pass_ms(60_000);
    assert_eq!(stage.outcome(6, txn), Outcome::Committed);

    stage.restart(5);
    stage.pass_ms(5_000);
    assert_eq!(stage.outcome(6, txn), Outcome::Forgotten);
    let leaf = stage.server(5, "s");
    assert_eq!(stage.scan(leaf), [false]);
}

#[test]
fn a_run_with_a_clock_that_was_years_ahead_does_not_stop_the_forgetting() {
    let mut stage = Stage::with(4, |config| config.outcome_retention = Duration::from_secs(8));
    let true_time = stage.now;
    stage.restart_all_at(true_time + Duration::from_secs(10 * 365 * 86_400));
    stage.pass_ms(3000);
    stage.restart_all_at(true_time);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.commit(owner, txn);
    stage.vote(server, Vote::Recoverable);
    stage.pass_ms(7000);
    assert_eq!(stage.outcome(2, txn), Outcome::Committed);
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(2, txn), Outcome::Forgotten);
}

#[test]
fn who_has_not_promised_lets_go_when_the_birth_host_is_back_but_cannot_answer() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(5, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.crash(1);
    stage.crash(2);
    stage.restart(0);
    stage.pass_ms(2500);
    stage.pass_further_patience();
    assert!(!stage.status(0).open);
    assert!(!stage.ended(server));
}

/// The hosts started before their clocks were set, and a daemon keeps the time with which it began.
#[test]
fn a_clock_that_is_put_right_does_not_cut_the_retention_short() {
    let mut stage = Stage::with(4, |config| config.outcome_retention = Duration::from_secs(800));
    let (owner, store) = (stage.owner(0), stage.server(1, "store"));
    stage.pass_ms(98_000);
    let txn = stage.transact(owner, &[store]);
    stage.pass_ms(2000);
    assert_eq!(stage.outcome(2, txn), Outcome::Committed);

    stage.restart_all_at(stage.now + Duration::from_secs(3600));
    stage.pass_ms(101_000);
    assert_eq!(stage.outcome(2, txn), Outcome::Committed, "it is only 104 s old");
    stage.pass_ms(900_000);
    assert_eq!(stage.outcome(2, txn), Outcome::Forgotten);
}

#[test]
fn a_host_that_restarts_more_often_than_the_retention_still_forgets() {
    let mut stage = Stage::with(4, |config| config.outcome_retention = Duration::from_secs(80));
    let (owner, store) = (stage.owner(0), stage.server(1, "store"));
    let txn = stage.transact(owner, &[store]);
    for _ in 0..8 {
        stage.pass_ms(25_000);
        stage.restart(0);
    }
    assert_eq!(stage.outcome(2, txn), Outcome::Forgotten);
}

/// The milestones that host 0 writes while it is cut off reach its ledger only after it has opened again.
/// Its guardians are beside each other, so their own round trips tell them nothing of its distance.
#[test]
fn a_ward_with_round_trips_of_200_ms_is_not_deposed_by_a_question() {
    let mut stage = Stage::with(4, |config| config.patience = Duration::from_secs(1));
    let (owner, store, asker) = (stage.owner(0), stage.server(0, "store"), stage.owner(2));
    let pass_slowly = |stage: &mut Stage| {
        for _ in 0..10 {
            stage.pass_ms(100);
            stage.hop();
        }
    };
    stage.lose(|from, to, _| from == 0 || to == 0);
    let txn = stage.begin(owner);
    for _ in 0..3 {
        stage.send_call(owner, None, txn, store);
        pass_slowly(&mut stage);
        stage.reply_if_called(store);
        pass_slowly(&mut stage);
        assert_eq!(stage.returned(owner), Ok(()));
    }
    stage.ask(asker, amalgam_wire::local::AskOutcome { tag: 1, txn });
    pass_slowly(&mut stage);
    stage.deliver_lost();
    stage.pass_ms(100);
    assert_eq!(stage.counter(0, "depositions"), 0);
}

#[test]
fn a_host_that_was_deposed_does_not_cut_the_retention_short() {
    let mut stage = Stage::with(4, |config| config.outcome_retention = Duration::from_secs(8));
    let (owner, store) = (stage.owner(0), stage.server(1, "store"));
    stage.transact(owner, &[store]);
    let unfinished = stage.begin(owner);
    stage.pass_ms(1500);
    stage.lose(|from, to, _| from == 0 || to == 0);
    let asker = stage.owner(2);
    stage.ask(asker, amalgam_wire::local::AskOutcome { tag: 1, txn: unfinished });
    stage.pass_ms(6000);
    stage.heal();
    stage.pass_ms(500);
    assert_eq!(stage.counter(0, "depositions"), 1);

    let txn = stage.transact(owner, &[store]);
    stage.pass_ms(1200);
    stage.restart(0);
    stage.pass_ms(5000);
    assert_eq!(stage.outcome(2, txn), Outcome::Committed, "it is under 7 s old");
}
