//! A host's own log, and how far it knows that log to be proved.

use rand::Rng;

use super::{
    Rule,
    env::{Env, Event},
    message::{Entry, HostId, Id, Record, Stamp, Timer, View},
};

/// A ceiling lies this far above the stamp that called for it.
const HEADROOM: Stamp = 200;
/// Clocks differ by up to this much, and are set anew after a rollback.
const SKEW_MAX: Stamp = 2000;

#[derive(Clone)]
pub struct Log {
    host: HostId,
    skew: Stamp,
    pub entries: Vec<Entry>,
    /// The highest value of an entry that it knows to be proved. A history that has lost stays below all that the
    /// other one has stamped since the snapshot.
    pub cover: Stamp,
    /// The highest value of a pledge.
    pledged: Stamp,
    /// The highest ceiling that is proved, and the highest that is logged.
    pub ceiling: Stamp,
    logged_ceiling: Stamp,
}

impl Log {
    pub fn new(host: HostId, env: &mut Env) -> Self {
        // Where nobody restarts, the waits for a ceiling would only hide the want of other rules.
        let ceiling = if env.shape.restarts > 0 { 0 } else { Stamp::MAX };
        let (skew, entries) = (env.rng.random_range(0..SKEW_MAX), Vec::new());
        Self { host, skew, entries, cover: 0, pledged: 0, ceiling, logged_ceiling: ceiling }
    }

    pub fn reset_clock(&mut self, env: &mut Env) {
        self.skew = env.rng.random_range(0..SKEW_MAX);
    }

    fn clock(&self, env: &Env) -> Stamp {
        env.now + self.skew
    }

    fn last_value(&self) -> Stamp {
        self.entries.last().map_or(0, |it| it.value)
    }

    /// For a record that is about to be logged.
    pub fn stamp(&self, env: &Env) -> Stamp {
        if env.keeps(Rule::StampAboveTheLog) { self.last_value() + 1 } else { self.clock(env) }
    }

    /// Gives the entry's value, which is at least `least`.
    pub fn append(&mut self, env: &mut Env, id: Id, least: Stamp, record: Record) -> Stamp {
        let value = (self.last_value() + 1).max(self.clock(env)).max(least);
        self.entries.push(Entry { id, value, record });
        env.soon(Event::Timer(self.host, Timer::Ship));
        value
    }

    /// The cover will reach the value that this gives, unless the other history has won.
    pub fn pledge(&mut self, env: &mut Env, least: Stamp) -> Stamp {
        let id = env.next_id();
        self.pledged = self.append(env, id, least, Record::Pledge);
        self.pledged
    }

    /// If it does not, a proof is now on its way.
    pub fn covers(&mut self, env: &mut Env, needs: Stamp) -> bool {
        if needs > self.cover.max(self.pledged) {
            self.pledge(env, needs);
        }
        needs <= self.cover
    }

    /// The same for the ceiling.
    pub fn has_room_for(&mut self, env: &mut Env, stamp: Stamp) -> bool {
        if stamp > self.logged_ceiling {
            let id = env.next_id();
            self.logged_ceiling = stamp + HEADROOM;
            self.append(env, id, 0, Record::Ceiling(self.logged_ceiling));
        }
        stamp <= self.ceiling
    }

    /// False if this history has no such entry.
    pub fn note_proved(&mut self, env: &Env, entry: Id) -> bool {
        let Some(at) = self.entries.iter().position(|it| it.id == entry) else { return false };
        let value = match env.keeps(Rule::ValueInTheEntry) {
            true => self.entries[at].value,
            false => self.entries[at].value.max(self.clock(env)),
        };
        self.cover = self.cover.max(value);
        for entry in &self.entries[..=at] {
            if let Record::Ceiling(ceiling) = entry.record {
                self.ceiling = self.ceiling.max(ceiling);
            }
        }
        true
    }

    /// A ballot that has come back was proved. False if one is the other history's.
    pub fn hear_ballots(&mut self, env: &Env, view: &View) -> bool {
        let host = self.host;
        let own = view.ballots.iter().filter(|it| it.host == host);
        own.filter(|it| !self.note_proved(env, it.entry)).count() == 0
    }
}
