//! One copy of a host's log, in memory and on disk, and the election that picks among four of them.

use std::rc::Rc;

use super::{
    env::{Env, narrate},
    history::Event,
    log::{Log, Position, Record},
    message::{HostId, Member, Message, Term},
    news::News,
    rules::Rule,
};

pub const MEMBERS: usize = 4;
/// Any two quorums share two members, so at least one that was not rolled back.
pub const QUORUM: usize = 3;

#[derive(Clone)]
pub struct Replica {
    group: HostId,
    member: Member,
    term: Term,
    term_on_disk: Term,
    memory: Log,
    disk: Log,
    wants_sync: bool,
    /// It is *blank*: it may have forgotten what it acknowledged in this term, or before.
    blank_through: Option<Term>,
}

impl Replica {
    pub fn new(group: HostId, member: Member) -> Self {
        let log = Log::new(group);
        Self {
            group,
            member,
            term: 0,
            term_on_disk: 0,
            memory: log.clone(),
            disk: log,
            wants_sync: false,
            blank_through: None,
        }
    }

    pub fn is_blank(&self) -> bool {
        self.blank_through.is_some()
    }

    pub fn lose_memory(&mut self, env: &Env) {
        (self.term, self.memory) = (self.term_on_disk, self.disk.clone());
        if self.member != 0 || env.has(Rule::WardCanBeBlank) {
            self.blank_through = self.blank_through.or(Some(self.term));
        }
    }

    /// Takes a log into memory, and tells the hosts that wait for its new entries.
    pub fn append(&mut self, term: Term, log: &Log, after: u32, wants_sync: bool, env: &mut Env) {
        let has_forgotten = self.blank_through >= Some(term) && env.has(Rule::BlankRejectsItsTerm);
        if term < self.term
            || has_forgotten
            || log.is_fork_of(&self.memory) && env.has(Rule::Checksum)
        {
            return env.post(self.group, None, Message::Rejected { term });
        }
        // A ward appends only once its term's first entry is forced, so that makes a replica whole.
        (self.term, self.blank_through) = (term, None);
        if env.has(Rule::TermIsSyncedFirst) {
            self.term_on_disk = term;
        }
        if !self.memory.starts_with(log) {
            self.memory = log.clone();
        }
        self.wants_sync |= wants_sync;
        for entry in log.after(after) {
            let waiter = match &entry.record {
                Record::Return { caller, .. } => *caller,
                Record::Called { .. } | Record::Decision { .. } => self.group,
                _ => continue,
            };
            env.post(waiter, None, Message::Stored { member: self.member, entry: entry.clone() });
        }
    }

    /// A disk syncs soon if it was asked to, and otherwise late or never.
    pub fn tick(&mut self, env: &mut Env) {
        let host = &env.scenario.hosts[self.group];
        let odds = if self.wants_sync { host.sync } else { host.idle_sync };
        if (self.wants_sync || self.disk != self.memory) && env.dice.one_in(odds) {
            (self.term_on_disk, self.disk, self.wants_sync) =
                (self.term, self.memory.clone(), false);
            let synced =
                Message::Synced { member: self.member, term: self.term, log: self.disk.clone() };
            env.post(self.group, None, synced);
        }
    }

    /// Stores the first entry of a term, which is forced.
    pub fn open(&mut self, opening: &Log) {
        self.store(opening);
        self.blank_through = None;
    }

    fn store(&mut self, opening: &Log) {
        self.vote(opening.position.term);
        (self.memory, self.disk) = (opening.clone(), opening.clone());
    }

    fn vote(&mut self, term: Term) {
        (self.term, self.term_on_disk) = (term, term);
    }
}

/// An election, as one step. `replicas` lacks the ward's if its machine is lost.
pub struct Election<'a> {
    voters: Vec<&'a mut Replica>,
    opening: Log,
}

impl<'a> Election<'a> {
    /// Picks three voters and the log that the new term continues. Its first entry also holds `news`.
    pub fn new(mut replicas: Vec<&'a mut Replica>, news: &News, env: &mut Env) -> Self {
        let mut absent = None;
        if replicas.len() == MEMBERS {
            let blank = replicas.iter().position(|replica| replica.is_blank());
            let index =
                blank.filter(|_| env.scenario.elections_wait).unwrap_or(env.dice.below(MEMBERS));
            absent = Some(replicas.remove(index));
        }
        let mut voters = replicas;
        let logs = || voters.iter().map(|voter| &voter.memory);
        let mut best = logs().max_by_key(|log| log.position).expect("there are voters").clone();
        if logs().any(|log| log.is_fork_of(&best)) {
            // The ward was rolled back. Whatever was proved or forced is on two of its guardians.
            voters.extend(absent);
            voters.retain(|voter| voter.member != 0);
            let shared = |(a, b): (usize, usize)| voters[a].memory.common_prefix(&voters[b].memory);
            let longest =
                [(0, 1), (0, 2), (1, 2)].map(shared).into_iter().max_by_key(|log| log.position);
            best = longest.expect("there are pairs").clone();
        }

        let group = voters[0].group;
        let term = 1 + voters.iter().map(|voter| voter.term).max().expect("there are voters");
        let whole = voters.iter().filter(|voter| !voter.is_blank()).count();
        // One voter may have missed an entry, and one may have been rolled back. The third has it.
        let has_gap = whole < if env.has(Rule::ThreeWholeVoters) { 3 } else { 2 };
        let mut all_news = News::clone(&best.news);
        all_news.merge(news, env.scenario.dead_max);
        if env.has(Rule::NewTermIsNews) {
            all_news.set_term(group, term);
        }
        let opening =
            best.append(term, Position::default(), Rc::new(all_news), Record::Open { has_gap });
        let members = voters.iter().map(|voter| voter.member);
        narrate!(
            env,
            "group {group}: {:?} elect {best:?}, gap: {has_gap}",
            members.collect::<Vec<_>>()
        );
        if has_gap {
            env.history.count(Event::Gap);
        }
        Self { voters, opening }
    }

    /// All voters store the term's first entry, which is then forced.
    pub fn complete(self) -> Log {
        self.voters.into_iter().for_each(|voter| voter.open(&self.opening));
        self.opening
    }

    /// All have voted, but at most two store the term's first entry.
    pub fn fail(self, env: &mut Env) {
        narrate!(env, "that election fails");
        let storing = [env.dice.below(MEMBERS), env.dice.below(MEMBERS)];
        for voter in self.voters {
            voter.vote(self.opening.position.term);
            match storing.contains(&voter.member) {
                true if env.has(Rule::WholeOnlyOnceForced) => voter.store(&self.opening),
                true => voter.open(&self.opening),
                false => {}
            }
        }
    }
}
