//! A link is cut that none of the transaction's calls uses.

use amalgam_core::{Input, Time};
use amalgam_wire::{
    Outcome, Reason, Style, TxnId, Vote,
    deadlock::{DetectorMessage, Letter, Seek},
    local::Confirm,
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

/// An owner on host 0 calls host 4, which calls host 6, and that call waits. Hosts 0 and 6 cannot talk.
fn wait_deep_in_the_tree(stage: &mut Stage) -> (TxnId, Process, [(Process, u64); 2]) {
    wait_below(stage, Style::TwoPhase)
}

fn wait_below(stage: &mut Stage, style: Style) -> (TxnId, Process, [(Process, u64); 2]) {
    let (owner, middle) = (stage.owner(0), stage.styled_server(4, "s", style));
    let leaf = stage.server(6, "s");
    stage.lose(|from, to, _| matches!((from, to), (0, 6) | (6, 0)));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, middle);
    let outer = hears!(stage, middle, Invoke).call;
    stage.send_call(middle, Some(outer), txn, leaf);
    let inner = hears!(stage, leaf, Invoke).call;
    stage.pass_ms(3000);
    (txn, owner, [(middle, outer), (leaf, inner)])
}

#[test]
fn a_host_deep_in_the_tree_needs_no_link_to_the_birth_host() {
    let mut stage = Stage::new(8);
    let (txn, owner, [(middle, outer), (leaf, inner)]) = wait_deep_in_the_tree(&mut stage);
    stage.reply(leaf, inner);
    assert_eq!(stage.returned(middle), Ok(()));
    stage.reply(middle, outer);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    [middle, leaf].into_iter().for_each(|server| stage.vote(server, Vote::Recoverable));
    stage.pass_ms(100);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(leaf));
}

#[test]
fn the_owners_confirmation_needs_no_link_to_a_host_deep_in_the_tree() {
    let mut stage = Stage::new(8);
    let (txn, owner, [(middle, outer), (leaf, inner)]) = wait_deep_in_the_tree(&mut stage);
    stage.reply(leaf, inner);
    stage.reply(middle, outer);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.input(0, Input::LinkLost(6));
    stage.ask(owner, Confirm { tag: 1, txn, within: None });
    stage.pass_ms(1000);
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn the_owners_confirmation_fails_if_a_host_deep_in_the_tree_has_restarted() {
    let mut stage = Stage::new(8);
    let (txn, owner, [(middle, outer), (leaf, inner)]) = wait_deep_in_the_tree(&mut stage);
    stage.reply(leaf, inner);
    stage.reply(middle, outer);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.restart(6);
    stage.ask(owner, Confirm { tag: 1, txn, within: None });
    stage.pass_ms(1000);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn it_still_lets_go_soon_after_the_birth_host_dies() {
    let mut stage = Stage::new(8);
    let (_, _, [_, (leaf, _)]) = wait_deep_in_the_tree(&mut stage);
    stage.crash(0);
    stage.pass_ms(500);
    assert!(!stage.ended(leaf));
}

#[test]
fn a_question_for_a_root_does_not_circle_between_hosts_that_are_each_others_superior() {
    let mut stage = Stage::with(8, |it| it.placement = it.placement.clone().with_protocol(12));
    stage.trust_vouchers();
    let (txn, _, [_, (leaf, inner)]) = wait_below(&mut stage, Style::Stateless);
    // Host 4 loses its branch, and is called back before host 6 has heard of that. In that protocol the
    // call rests on nothing of its earlier term, by which it would notice.
    stage.lose(|from, to, _| matches!((from, to), (0, 6) | (_, 0) | (4, 6)));
    stage.restart(4);
    let middle = stage.server(4, "s");
    stage.send_call(leaf, Some(inner), txn, middle);
    assert_eq!([4, 6].map(|host| stage.host(host).superior(txn)), [Some(6), Some(4)]);

    stage.lose(|_, to, message| to == 0 || !matches!(message, Message::Deadlock(_)));
    let kind = Some(Seek { txn, ..Seek::default() }.into());
    let letters = vec![Letter { kind, ahead: vec![0], ..Letter::default() }];
    let message = DetectorMessage { letters, ..DetectorMessage::default() };
    stage.input(6, Input::Message(2, message.into()));
    let Some((_, 0, Message::Deadlock(arrived))) = stage.lost.pop() else { panic!("it is lost") };
    assert!(arrived.letters[0].behind.len() <= 5, "{arrived:?}");
}

/// Seed 140797906. Each ping to the dead superior cost a link, just before the guardians were to be asked.
#[test]
fn a_superior_whose_link_keeps_breaking_does_not_keep_the_guardians_from_being_asked() {
    let mut stage = Stage::new(8);
    let (owner, middle, leaf) = (stage.owner(0), stage.server(4, "s"), stage.server(6, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, middle, leaf]);
    stage.commit(owner, txn);
    stage.vote(leaf, Vote::Recoverable);
    [0, 4].into_iter().for_each(|host| stage.crash(host));
    for _ in 0..20 {
        let tenth = Time((stage.now.0 / 100_000 + 1) * 100_000);
        stage.pass_ms(tenth.since(stage.now).as_millis() as u64 - 1);
        stage.now = tenth;
        stage.input(6, Input::LinkLost(4));
    }
    assert!(!stage.ended(leaf));
}
