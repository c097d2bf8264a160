//! A ward's side of its own log in one term: it writes entries, and counts the disks that have them.

use std::{array, cmp::Reverse, rc::Rc};

use super::{
    env::{Env, narrate},
    history::Event,
    ledger::Ledger,
    log::{Log, Record},
    message::{HostId, Member, Message, Term},
    news::News,
    replica::{MEMBERS, QUORUM, Replica},
    rules::Rule,
};

#[derive(Clone)]
pub struct Writer {
    pub host: HostId,
    pub term: Term,
    pub log: Log,
    /// The ledger of the part of `log` that is forced.
    pub forced: Ledger,
    /// All that the host has heard. Each entry holds it.
    pub news: Rc<News>,
    sent_index: u32,
    wanted_index: u32,
    synced: [Log; MEMBERS],
}

impl Writer {
    pub fn new(host: HostId, opening: &Log, env: &Env) -> Self {
        Self {
            host,
            term: opening.position.term,
            log: opening.clone(),
            forced: Ledger::of(opening, env.rules),
            news: opening.news.clone(),
            sent_index: opening.position.index,
            wanted_index: 0,
            synced: array::from_fn(|_| opening.clone()),
        }
    }

    /// Goes on in a new term, and proposes again what the election dropped. Gives nothing if the
    /// elected log has records that this ward does not know, which means that it was rolled back.
    pub fn reopen(&self, opening: &Log, env: &mut Env) -> Option<Self> {
        let kept = self.log.prefixes().find(|log| log.records_checksum == opening.records_checksum);
        if kept.is_none() && env.has(Rule::ElectedLogIsOwn) {
            return None;
        }
        let mut next = Self::new(self.host, opening, env);
        next.hear(&self.news, env);
        let dropped = self.log.after(kept.unwrap_or(&self.log).position.index);
        for entry in dropped {
            if env.has(Rule::TailIsProposedAgain) && !matches!(entry.record, Record::Open { .. }) {
                env.history.count(Event::RecordProposedAgain);
                next.write(entry.record.clone(), env);
            }
        }
        Some(next)
    }

    pub fn hear(&mut self, news: &Rc<News>, env: &Env) {
        if self.news != *news {
            Rc::make_mut(&mut self.news).merge(news, env.scenario.dead_max);
        }
    }

    /// Sends a message with the news ahead of it.
    pub fn send(&self, to: HostId, message: Message, env: &mut Env) {
        let has_news = !matches!(
            message,
            Message::Cancel(_) | Message::Query { .. } | Message::Settled { .. }
        );
        if !env.is_cut(self.host, to, &message) {
            env.post(to, has_news.then(|| self.news.clone()), message);
        }
    }

    pub fn write(&mut self, record: Record, env: &mut Env) -> Log {
        self.log = self.log.append(self.term, self.forced.log.position, self.news.clone(), record);
        narrate!(env, "host {} writes {:?}: {:?}", self.host, self.log, self.log.record);
        self.log.clone()
    }

    /// Asks for all that has been written to be synced.
    pub fn force(&mut self) {
        self.wanted_index = self.log.position.index;
    }

    pub fn is_all_forced(&self) -> bool {
        self.forced.log == self.log
    }

    /// Sends the new entries to two guardians or all three, and now and then all that is unforced.
    pub fn flush(&mut self, own: &mut Replica, env: &mut Env) {
        let forced_index = self.forced.log.position.index;
        let repeats = !self.is_all_forced() && env.dice.one_in(16);
        if self.sent_index == self.log.position.index && !repeats {
            return;
        }
        let after = if repeats && env.dice.one_in(4) { forced_index } else { self.sent_index };
        let (term, wants_sync) = (self.term, self.wanted_index > forced_index);
        own.append(term, &self.log, after, wants_sync, env);
        let lazy = 1 + (self.host + usize::from(term)) % (MEMBERS - 1);
        for member in 1..MEMBERS {
            if member != lazy || repeats || env.dice.one_in(env.scenario.third_guardian) {
                let append =
                    Message::Append { member, term, log: self.log.clone(), after, wants_sync };
                env.post(self.host, None, append);
            }
        }
        self.sent_index = self.log.position.index;
    }

    /// Advances the forced ledger, and tells callers whose returns are now forced.
    pub fn handle_synced(&mut self, member: Member, log: &Log, env: &mut Env) {
        let shared = self.log.common_prefix(log);
        if shared.position.index > self.synced[member].position.index {
            self.synced[member] = shared.clone();
        }
        let mut synced = self.synced.each_ref();
        synced.sort_by_key(|log| Reverse(log.position.index));
        let forced = synced[QUORUM - 1];
        for entry in forced.after(self.forced.log.position.index) {
            if let Record::Return { caller, .. } = entry.record {
                self.send(caller, Message::Forced { entry: entry.clone() }, env);
            }
        }
        self.forced.advance(forced, env.rules);
    }
}
