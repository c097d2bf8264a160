//! A link says which host a message is from, and no host can speak for another. Nor can a server.

use amalgam_core::Input;
use amalgam_wire::{
    Abort, Outcome, Reason, TxnId, Vote, Wait,
    local::Quit,
    peer::{self, Message, Verdict, Verdicts},
};

use crate::stage::{Stage, hears};

/// Of eight hosts, this one has no part in the transactions below, nor in their hosts' groups.
const IMPOSTOR: u32 = 7;

/// What the network has lost arrives after all, but from the impostor.
fn steal(stage: &mut Stage) {
    assert!(!stage.lost.is_empty());
    for (_, to, message) in stage.lost.clone() {
        stage.input(to, Input::Message(IMPOSTOR, message));
    }
}

#[test]
fn a_return_counts_only_from_the_host_that_was_called() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.lose(|_, _, message| matches!(message, Message::Return(_)));
    stage.send_call(owner, None, txn, server);
    let Some(amalgam_wire::local::Notice::Invoke(invoke)) = stage.next(server) else { panic!() };
    stage.reply(server, invoke.call);
    steal(&mut stage);
    assert_eq!(stage.next(owner), None);
    stage.deliver_lost();
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn votes_acknowledgements_and_outcomes_count_only_from_those_whose_word_they_are() {
    let kinds: [fn(&Message) -> bool; 3] = [
        |message| matches!(message, Message::Voted(_)),
        |message| matches!(message, Message::Replica(_)),
        |message| matches!(message, Message::Commit(_)),
    ];
    for is_stolen in kinds {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(0), stage.server(1, "s"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, server]);
        stage.commit(owner, txn);
        // Of the groups' messages, only the guardians' answers to their wards.
        stage.lose(move |from, to, it| is_stolen(it) && (to <= 1 && (from > 1 || !is_group(it))));
        stage.vote(server, Vote::Recoverable);
        steal(&mut stage);
        for outcome in [Outcome::Committed, Outcome::Aborted] {
            let verdicts = vec![Verdict { txn, outcome: outcome.into(), ..Default::default() }];
            stage.input(1, Input::Message(IMPOSTOR, Verdicts { verdicts, news: None }.into()));
        }
        let abort = peer::Abort { txn, ..Default::default() };
        if stage.status(1).in_doubt.len() == 1 {
            stage.input(1, Input::Message(IMPOSTOR, abort.into()));
        }
        assert_eq!(stage.next(server), None);

        stage.deliver_lost();
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        assert!(stage.ended(server));
    }
}

#[test]
fn a_server_is_believed_about_a_deadlock_only_among_its_own_locks_and_in_a_call() {
    let wait = |waiter, host, server: &str| Wait {
        waiter,
        host,
        server: server.into(),
        key: "a key".into(),
    };
    let reason = |is_called: bool, cycle: &dyn Fn(TxnId) -> Vec<Wait>| {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(0), stage.server(1, "s"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, server]);
        if is_called {
            stage.send_call(owner, None, txn, server);
            hears!(stage, server, Invoke);
        }
        let abort = Abort { cycle: cycle(txn), ..Abort::new(Reason::Deadlock, "") };
        stage.ask(server, Quit { txn, abort });
        if !is_called {
            stage.send_call(owner, None, txn, server);
        }
        stage.returned(owner).unwrap_err()
    };
    let other = TxnId { birth: 2, term: 1, sequence: 1 };
    assert_eq!(reason(true, &|txn| vec![wait(txn, 1, "s"), wait(other, 1, "s")]), Reason::Deadlock);
    let unearned = [
        reason(false, &|txn| vec![wait(txn, 1, "s")]),
        reason(true, &|_| Vec::new()),
        reason(true, &|_| vec![wait(other, 1, "s")]),
        reason(true, &|txn| vec![wait(txn, 1, "s"), wait(other, 2, "s")]),
        reason(true, &|txn| vec![wait(txn, 1, "s"), wait(other, 1, "t")]),
    ];
    assert_eq!(unearned, [Reason::Conflict; 5]);
}

fn is_group(message: &Message) -> bool {
    matches!(message, Message::Replica(_))
}
