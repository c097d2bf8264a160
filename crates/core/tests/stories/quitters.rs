//! Servers that send `Quit`.

use amalgam_wire::{
    Abort, Answer, Outcome, Reason, Style, Vote,
    local::{Attach, Issue, Notice, Quit, Ready, Recall, Recalled, Redeem},
    peer::Message,
};

use crate::stage::{Stage, hears};

/// A gateway on host 8 has a store write, thinks better of it, quits, and then answers its call.
fn commit_after_a_quit(style: Style) -> Result<Outcome, Reason> {
    let mut stage = Stage::new(12);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let gateway = stage.styled_server(8, "gateway", style);
    let txn = stage.begin(owner);
    stage.offer(store, txn, Vote::Recoverable);
    stage.send_call(owner, None, txn, gateway);
    let call = hears!(stage, gateway, Invoke).call;
    stage.call_within(txn, Some(call), &[gateway, store]);
    stage.ask(gateway, Quit { txn, abort: Abort::new(Reason::Vetoed, "it is a fraud") });
    stage.reply(gateway, call);
    hears!(stage, owner, Returned);
    stage.commit(owner, txn);
    stage.finished(owner)
}

#[test]
fn the_quit_of_a_server_that_keeps_state_aborts() {
    for style in [Style::Immediate, Style::Standard, Style::Delayed, Style::TwoPhase] {
        assert_eq!(commit_after_a_quit(style), Err(Reason::Vetoed), "{style:?}");
    }
}

#[test]
fn the_quit_of_a_stateless_server_aborts() {
    assert_eq!(commit_after_a_quit(Style::Stateless), Err(Reason::Vetoed));
}

/// A reader that is born on host 0 reads `x` on host 4, whose server then loses that lock and says so at
/// once. The news is held up, a writer changes `x` and `y`, and the reader goes on to `y` on host 8.
fn a_reader_is_shown_no_mix(x_name: &'static str) {
    let mut stage = Stage::new(16);
    let (reader, x, y) = (stage.owner(0), stage.server(4, x_name), stage.server(8, "store"));
    stage.readers.push(x);
    let txn = stage.work(reader, &[x], Vote::ReadOnly);
    stage.lose(|from, to, _| from == 4 && to < 4);
    stage.ask(x, Quit { txn, abort: Abort::new(Reason::Conflict, "its lock has gone") });
    while stage.next(x).is_some() {}

    let owner = stage.owner(12);
    let writer = stage.begin(owner);
    [x, y].into_iter().for_each(|it| stage.offer(it, writer, Vote::Recoverable));
    stage.send_call(owner, None, writer, x);
    // It would be as good to keep the writer from the server until the reader has ended.
    let Some(Notice::Invoke(invoke)) = stage.next(x) else { return };
    stage.reply(x, invoke.call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.call(writer, &[owner, y]);
    stage.commit(owner, writer);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(x) && stage.ended(y));

    stage.offer(y, txn, Vote::ReadOnly);
    stage.send_call(reader, None, txn, y);
    stage.reply_if_called(y);
    if let Some(Notice::Returned(returned)) = stage.next(reader)
        && let Some(Answer::Reply(_)) = returned.result.answer
    {
        stage.commit(reader, txn);
        panic!("it was shown the old x and the new y, and then heard {:?}", stage.finished(reader));
    }
}

#[test]
fn a_reader_is_shown_no_mix_after_a_plain_server_quit() {
    a_reader_is_shown_no_mix("plain");
}

#[test]
fn a_reader_is_shown_no_mix_after_a_prepared_server_quit() {
    a_reader_is_shown_no_mix("store");
}

/// The server quits while the call for a request is on its way, and the request is then turned away. That response travels
/// apart from the hosts' messages, and comes before the news of the quit.
#[test]
fn a_request_that_is_turned_away_after_a_quit_is_no_failure() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(4, "desk"));
    let txn = stage.work(owner, &[server], Vote::Recoverable);
    let secret = bytes::Bytes::from_static(&[7; 16]);
    stage.ask(
        owner,
        Issue {
            tag: 70,
            returned_tag: 71,
            txn,
            secret: secret.clone(),
            within: None,
            tasks: vec![],
        },
    );
    let token = hears!(stage, owner, Issued).token;

    stage.lose(|_, _, message| matches!(message, Message::Call(_) | Message::Objection(_)));
    stage.ask(server, Redeem { tag: 72, token });
    stage.ask(server, Quit { txn, abort: Abort::new(Reason::Overload, "it is busy") });
    stage.lose(|_, _, it| {
        matches!(it, Message::Objection(_) | Message::Return(_) | Message::Inquire(_))
    });
    let (from, to, call) = stage.lost.remove(0);
    stage.input(to, amalgam_core::Input::Message(from, call));
    stage.pass_ms(200);
    let mut told = std::iter::from_fn(|| stage.next(server));
    assert!(told.any(|notice| matches!(notice, Notice::Finished(_))));
    stage.ask(owner, Recall { txn, secret, has_receipt: false });
    stage.deliver_lost();
    let returned = stage.returned(owner);
    assert!(returned == Err(Reason::Overload), "it is told of {returned:?}");
}

/// The bearer is still at work when its response is given up, and its reply may cross the news of that.
#[test]
fn a_request_whose_response_is_lost_aborts_whatever_its_bearer_does() {
    for replies in [false, true] {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(0), stage.server(4, "desk"));
        let txn = stage.begin(owner);
        let secret = bytes::Bytes::from_static(&[7; 16]);
        let issue = Issue {
            tag: 70,
            returned_tag: 71,
            txn,
            secret: secret.clone(),
            within: None,
            tasks: vec![],
        };
        stage.ask(owner, issue);
        let token = hears!(stage, owner, Issued).token;
        stage.ask(server, Redeem { tag: 72, token });
        let call = hears!(stage, server, Invoke).call;

        stage.lose(move |_, _, message| replies && matches!(message, Message::Objection(_)));
        stage.ask(owner, Recall { txn, secret, has_receipt: false });
        if replies {
            stage.reply(server, call);
        }
        assert_eq!(stage.returned(owner), Err(Reason::Failure));
        assert!(!stage.ended(server));
    }
}

#[test]
fn a_bearer_that_asks_hears_when_its_response_has_arrived() {
    for takes_recalls in [true, false] {
        let mut stage = Stage::new(8);
        let (owner, bearer) = (stage.owner(0), stage.owner(4));
        let (name, style) = ("proxy".into(), Style::TwoPhase.into());
        let takes = Some(takes_recalls);
        stage
            .ask(bearer, Attach { tag: 1, name, style, takes_recalls: takes, ..Attach::default() });
        stage.pass_ms(100);
        hears!(stage, bearer, Attached);
        stage.ask(bearer, Ready {});
        let (txn, secret) = (stage.begin(owner), bytes::Bytes::from_static(&[7; 16]));
        let issue =
            Issue { tag: 70, returned_tag: 71, txn, secret: secret.clone(), ..Issue::default() };
        stage.ask(owner, issue);
        let token = hears!(stage, owner, Issued).token;
        stage.ask(bearer, Redeem { tag: 72, token: token.clone() });
        let call = hears!(stage, bearer, Invoke).call;
        stage.reply(bearer, call);
        assert_eq!(stage.next(bearer), None);

        stage.ask(owner, Recall { txn, secret, has_receipt: true });
        assert_eq!(stage.next(bearer), takes_recalls.then(|| Recalled { token }.into()));
    }
}
