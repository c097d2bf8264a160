//! Finds out whether a transaction waits for a lock whose holder waits too. That is how
//! [contention](crate::contention) tells lock thrashing from a convoy or a slow call. It aborts nobody,
//! so it may be wrong.

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{QueueId, Seek, Sighting, Standing},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{budget::Purpose, post::Post, routes::direct};

const QUESTIONS_MAX: usize = 64;

/// What is known of one transaction's waits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Depth {
    /// Some answers are missing.
    Unknown,
    /// It waits for one lock at most, whose holders wait for none.
    Shallow,
    /// Its waits lead to a second lock, or this host has too many waits to follow them.
    Deep,
}

#[derive(Default)]
struct Probe {
    asked: FxHashSet<(HostId, TxnId)>,
    unanswered: FxHashSet<(HostId, TxnId)>,
    first_queue: Option<QueueId>,
    is_deep: bool,
}

impl Probe {
    fn ask(&mut self, topic: u64, host: HostId, txn: TxnId, post: &mut Post) {
        if self.is_deep || self.asked.len() >= QUESTIONS_MAX || !self.asked.insert((host, txn)) {
            return;
        }
        self.is_deep = !post.budget.spend(Purpose::Continue);
        if !self.is_deep {
            self.unanswered.insert((host, txn));
            post.send(direct(host), topic, Seek { txn, origin: None });
        }
    }

    fn handle_sighting(&mut self, topic: u64, from: HostId, seen: Sighting, post: &mut Post) {
        if !self.unanswered.remove(&(from, seen.txn)) {
            return;
        }
        seen.callees.into_iter().for_each(|host| self.ask(topic, host, seen.txn, post));
        for excerpt in seen.excerpts {
            self.is_deep |= *self.first_queue.get_or_insert(excerpt.id) != excerpt.id;
            for holder in excerpt.claims.iter().filter(|it| it.standing() == Standing::Holding) {
                self.ask(topic, holder.txn.birth, holder.txn, post);
            }
        }
    }
}

/// Those that are under way for transactions of this host.
#[derive(Default)]
pub(super) struct Probes {
    by_topic: FxHashMap<u64, Probe>,
    topics: FxHashMap<TxnId, u64>,
}

impl Probes {
    pub fn begin(&mut self, topic: u64, txn: TxnId, post: &mut Post) {
        self.end(txn);
        self.topics.insert(txn, topic);
        self.by_topic.entry(topic).or_default().ask(topic, txn.birth, txn, post);
    }

    pub fn depth(&self, txn: TxnId) -> Depth {
        match self.topics.get(&txn).and_then(|topic| self.by_topic.get(topic)) {
            Some(probe) if probe.is_deep => Depth::Deep,
            Some(probe) if probe.unanswered.is_empty() => Depth::Shallow,
            _ => Depth::Unknown,
        }
    }

    pub fn end(&mut self, txn: TxnId) {
        if let Some(topic) = self.topics.remove(&txn) {
            self.by_topic.remove(&topic);
        }
    }

    pub fn has(&self, topic: u64) -> bool {
        self.by_topic.contains_key(&topic)
    }

    pub fn handle_sighting(&mut self, topic: u64, from: HostId, seen: Sighting, post: &mut Post) {
        if let Some(probe) = self.by_topic.get_mut(&topic) {
            probe.handle_sighting(topic, from, seen, post);
        }
    }
}
