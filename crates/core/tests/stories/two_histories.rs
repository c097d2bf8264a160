//! A machine is set back to a snapshot from every step of a commit, at every later step, together with its
//! processes and with the messages that it had yet to read or to send.
//!
//! The owner on host 0 calls a store on host 4, which calls one on host 8. No two of those share a guardian.
//! Each call writes a record with a number of its own, and each reply lists the numbers that went into it.

use std::collections::{BTreeMap, VecDeque};

use amalgam_core::Input;
use amalgam_wire::{
    Answer, HostId, Outcome, Style, TxnId, Vote,
    local::{self, Notice},
    peer::Message,
};

use crate::stage::{Process, Stage};

const HOSTS: [HostId; 3] = [0, 4, 8];

/// What the second history does.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sequel {
    Same,
    /// Its first call is a different one.
    OtherCall,
    /// It finds its links broken, and so aborts what it can.
    LinksBreak,
    /// It goes on as before, and two of its guardians lose power.
    GuardiansRestart,
    /// It goes on as before for a few steps, and then its whole group loses power.
    GroupLosesPower,
    /// It goes on as before, and the other two hosts restart, so they know no call for a repeat.
    OthersRestart,
}

/// A process, with all that a snapshot holds of it.
#[derive(Clone)]
struct Actor {
    process: Process,
    inbox: VecDeque<Notice>,
    callee: Option<Process>,
    txn: TxnId,
    lsn: u64,
    /// The numbers of the calls that a store has taken and not answered, or those that the owner was shown.
    numbers: BTreeMap<u64, Vec<u8>>,
}

struct Play {
    stage: Stage,
    actors: [Actor; 3],
    last_number: u8,
    /// What each owner that asked to commit had been shown.
    proposed: Vec<Vec<u8>>,
    acknowledged: Vec<Vec<u8>>,
    /// The transactions whose requests to commit were answered with an abort.
    refused: Vec<TxnId>,
}

impl Play {
    /// Stops after so many steps. No Commit ever arrives, so every voter has to ask.
    fn until(steps: usize) -> Self {
        let mut stage = Stage::new(12);
        let (owner, [near, deep]) = (stage.owner(0), [4, 8].map(|it| stage.server(it, "store")));
        stage.transact(owner, &[near, deep]);
        stage.pass_ms(5000);
        stage.lose(|_, _, _| true);
        stage.ask(owner, local::Begin { tag: 1, timeout_ms: 2000, ..Default::default() });
        let actor = |(process, callee)| {
            let (inbox, txn, numbers) = Default::default();
            Actor { process, inbox, callee, txn, lsn: 1, numbers }
        };
        let actors = [(owner, Some(near)), (near, Some(deep)), (deep, None)].map(actor);
        let (last_number, proposed, acknowledged, refused) = Default::default();
        let mut play = Self { stage, actors, last_number, proposed, acknowledged, refused };
        (0..steps).for_each(|_| play.step());
        play
    }

    /// Each process takes a notice, or if none has any, the messages make one hop.
    fn step(&mut self) {
        let notices = [0, 1, 2].map(|at| self.actors[at].inbox.pop_front());
        if notices.iter().all(Option::is_none) {
            self.stage.lost.retain(|(.., message)| !matches!(message, Message::Commit(_)));
            self.stage.hop();
        }
        for (at, notice) in notices.into_iter().enumerate() {
            notice.into_iter().for_each(|notice| self.act(at, notice));
        }
        for actor in &mut self.actors {
            actor.inbox.extend(std::iter::from_fn(|| self.stage.next(actor.process)));
        }
    }

    fn is_still(&self) -> bool {
        self.stage.lost.is_empty() && self.actors.iter().all(|actor| actor.inbox.is_empty())
    }

    fn act(&mut self, at: usize, notice: Notice) {
        let (stage, actor) = (&mut self.stage, &mut self.actors[at]);
        let process = actor.process;
        let call = |txn, within: Option<u64>, to: Process| local::Call {
            tag: within.unwrap_or(1),
            txn,
            host: Some(to.host),
            service: "store".into(),
            payload: Default::default(),
            within,
            tasks: vec![],
        };
        let reply = |call, numbers: Vec<u8>| local::Reply {
            call,
            result: Answer::Reply(numbers.into()).into(),
            offer: Some(Vote::Recoverable.into()),
            locks_are_logged: Some(true),
            ..Default::default()
        };
        match notice {
            Notice::Begun(begun) => {
                actor.txn = begun.txn;
                stage.ask(process, call(begun.txn, None, actor.callee.unwrap()));
            }
            Notice::Invoke(invoke) => {
                self.last_number += 1;
                let (txn, numbers) = (invoke.txn, vec![self.last_number]);
                let data = numbers.clone().into();
                stage.ask(process, local::Write { lsn: actor.lsn, txn: Some(txn), data });
                actor.lsn += 1;
                match actor.callee {
                    Some(callee) => stage.ask(process, call(txn, Some(invoke.call), callee)),
                    None => stage.ask(process, reply(invoke.call, numbers.clone())),
                }
                actor.numbers.insert(invoke.call, numbers);
            }
            Notice::Returned(returned) => {
                let Some(Answer::Reply(shown)) = returned.result.answer else { return };
                let numbers = actor.numbers.entry(returned.tag).or_default();
                numbers.extend(shown);
                if at > 0 {
                    return stage.ask(process, reply(returned.tag, numbers.clone()));
                }
                self.proposed.push(numbers.clone());
                stage.commit(process, actor.txn);
            }
            Notice::Prepare(local::Prepare { txn, .. }) => {
                stage.ask(process, local::Ballot { txn, vote: Vote::Recoverable.into() });
            }
            Notice::Finished(finished) if finished.outcome() == Outcome::Committed => {
                self.acknowledged.push(actor.numbers[&1].clone());
            }
            Notice::Finished(finished) if finished.outcome() == Outcome::Aborted => {
                self.refused.extend(actor.numbers.get(&1).map(|_| actor.txn));
            }
            _ => {}
        }
    }

    /// If `is_unlogged`, what the first history last sent to its guardians never leaves the machine.
    fn set_back(&mut self, at: usize, mut snapshot: Self, sequel: Sequel, is_unlogged: bool) {
        let host = HOSTS[at];
        let is_logging = |from, it: &Message| from == host && matches!(it, Message::Replica(_));
        self.stage.lost.retain(|(from, _, it)| !is_unlogged || !is_logging(*from, it));
        let pending = std::mem::take(&mut snapshot.stage.lost).into_iter();
        self.stage.lost.retain(|&(_, to, _)| to != host);
        self.stage.lost.extend(pending.filter(|&(from, to, _)| from == host || to == host));
        self.actors[at] = snapshot.actors[at].clone();
        self.stage.set_back(host, snapshot.stage);
        match sequel {
            Sequel::Same => {}
            Sequel::OtherCall => self.actors[at].callee = (at == 0).then(|| self.actors[2].process),
            Sequel::LinksBreak => {
                HOSTS.into_iter().for_each(|peer| self.stage.input(host, Input::LinkLost(peer)));
            }
            Sequel::GuardiansRestart => self.restart(&[host + 1, host + 2]),
            Sequel::GroupLosesPower => {
                (0..3).for_each(|_| self.step());
                self.restart(&Vec::from_iter(host..host + 4));
            }
            Sequel::OthersRestart => {
                self.restart(&Vec::from_iter(HOSTS.into_iter().filter(|&it| it != host)))
            }
        }
    }

    fn restart(&mut self, hosts: &[HostId]) {
        self.stage.lost.retain(|(_, to, _)| !hosts.contains(to));
        hosts.iter().for_each(|&host| self.stage.crash(host));
        hosts.iter().for_each(|&host| self.stage.restart(host));
    }

    /// The numbers of the records that stand in the end.
    fn finish(&mut self) -> Vec<u8> {
        for _ in 0..40 {
            while {
                self.step();
                !self.is_still()
            } {}
            self.stage.pass_ms(150);
        }
        self.stage.deliver_lost();
        self.stage.pass_ms(5000);
        let mut numbers = Vec::new();
        for host in [4, 8] {
            self.stage.restart(host);
            self.stage.pass_ms(2000);
            let (store, in_doubt) = self.stage.attach(host, "store", Style::TwoPhase);
            assert_eq!(in_doubt, []);
            let records = self.stage.records(store).into_iter().zip(self.stage.scan(store));
            numbers.extend(records.skip(1).filter(|(_, aborted)| !aborted).flat_map(|it| it.0));
        }
        numbers
    }
}

fn set_back_at_every_step(at: usize, sequel: Sequel) {
    let (mut play, mut steps) = (Play::until(1), 1);
    while !play.is_still() {
        play.step();
        steps += 1;
    }
    assert_eq!((play.acknowledged.clone(), play.finish()), (vec![vec![1, 2]], vec![1, 2]));
    let spans = (1..steps).flat_map(|it| (it + 1..=steps).map(move |last| (it, last)));
    for ((first, last), is_unlogged) in spans.flat_map(|it| [(it, false), (it, true)]) {
        let mut play = Play::until(last);
        play.set_back(at, Play::until(first), sequel, is_unlogged);
        let kept = play.finish();
        let story = format!("from step {last} to {first}, {is_unlogged}: {kept:?} stand");
        assert!(kept.is_empty() || play.proposed.contains(&kept), "{story} of {:?}", play.proposed);
        assert!(play.acknowledged.iter().all(|it| *it == kept), "{story}, and a commit is lost");
        assert!(kept.is_empty() || play.refused.is_empty(), "{story}, and the owner heard not");
    }
}

#[test]
fn a_birth_host_that_goes_on_as_before_commits_no_work_twice() {
    set_back_at_every_step(0, Sequel::Same);
}

#[test]
fn a_birth_host_that_makes_another_call_commits_the_work_of_one_history() {
    set_back_at_every_step(0, Sequel::OtherCall);
}

#[test]
fn a_birth_host_that_finds_its_links_broken_aborts_no_commit() {
    set_back_at_every_step(0, Sequel::LinksBreak);
}

#[test]
fn a_superior_that_goes_on_as_before_commits_no_work_twice() {
    set_back_at_every_step(1, Sequel::Same);
}

#[test]
fn a_superior_that_makes_no_call_this_time_commits_the_work_of_one_history() {
    set_back_at_every_step(1, Sequel::OtherCall);
}

#[test]
fn a_superior_that_finds_its_links_broken_aborts_no_commit() {
    set_back_at_every_step(1, Sequel::LinksBreak);
}

#[test]
fn a_leaf_that_does_its_work_again_commits_only_what_the_owner_was_shown() {
    set_back_at_every_step(2, Sequel::Same);
}

#[test]
fn a_leaf_that_finds_its_links_broken_keeps_its_vote() {
    set_back_at_every_step(2, Sequel::LinksBreak);
}

#[test]
fn one_history_commits_with_a_birth_host_that_is_set_back_and_guardians_that_restart() {
    set_back_at_every_step(0, Sequel::GuardiansRestart);
}

#[test]
fn one_history_commits_with_a_superior_that_is_set_back_and_guardians_that_restart() {
    set_back_at_every_step(1, Sequel::GuardiansRestart);
}

#[test]
fn one_history_commits_with_a_leaf_that_is_set_back_and_guardians_that_restart() {
    set_back_at_every_step(2, Sequel::GuardiansRestart);
}

#[test]
fn one_history_commits_with_a_birth_host_that_is_set_back_and_a_group_that_loses_power() {
    set_back_at_every_step(0, Sequel::GroupLosesPower);
}

#[test]
fn one_history_commits_with_a_superior_that_is_set_back_and_a_group_that_loses_power() {
    set_back_at_every_step(1, Sequel::GroupLosesPower);
}

#[test]
fn one_history_commits_with_a_leaf_that_is_set_back_and_a_group_that_loses_power() {
    set_back_at_every_step(2, Sequel::GroupLosesPower);
}

#[test]
fn one_history_commits_with_a_birth_host_that_is_set_back_and_other_hosts_that_restart() {
    set_back_at_every_step(0, Sequel::OthersRestart);
}

#[test]
fn one_history_commits_with_a_superior_that_is_set_back_and_other_hosts_that_restart() {
    set_back_at_every_step(1, Sequel::OthersRestart);
}

#[test]
fn one_history_commits_with_a_leaf_that_is_set_back_and_other_hosts_that_restart() {
    set_back_at_every_step(2, Sequel::OthersRestart);
}

#[test]
fn an_owner_whose_second_history_made_no_call_is_not_told_that_its_commit_aborted() {
    let begun = || {
        let mut stage = Stage::new(8);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        let txn = stage.begin(owner);
        (stage, owner, store, txn)
    };
    let ((snapshot, ..), (mut stage, owner, store, txn)) = (begun(), begun());
    stage.offer(store, txn, Vote::Recoverable);
    stage.call(txn, &[owner, store]);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));

    stage.lose(|from, to, _| from == 0 || to == 0);
    stage.set_back(0, snapshot);
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 1000 });
    stage.pass_ms(9000);
    assert_eq!(stage.finished(owner), Ok(Outcome::Undecided));
}
