//! What owners and handlers were shown and told. No rollback erases it.

use std::{
    collections::BTreeMap,
    fmt::{self, Debug},
    rc::Rc,
};

use super::{
    env::Tick,
    message::{Call, Digest, HOSTS_MAX, KEYS_PER_HOST, TxnId},
};

/// Every write makes a value that no other write makes.
pub type Value = Digest;

#[derive(Clone, Copy, Hash, PartialEq)]
pub struct Access {
    pub key: usize,
    pub saw: Value,
    pub wrote: Option<Value>,
    /// The root's call that led to it.
    pub origin: Digest,
}

impl Access {
    pub fn apply(&self, values: &mut [Value; KEYS_PER_HOST]) {
        values[self.key % KEYS_PER_HOST] = self.wrote.unwrap_or(self.saw);
    }
}

impl Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "k{}={:?}", self.key, self.saw)?;
        self.wrote.map_or(Ok(()), |value| write!(f, "->{value:?}"))
    }
}

/// All that an owner has been shown so far.
#[derive(Clone, Debug, Default)]
pub struct View {
    pub txn: TxnId,
    pub accesses: Vec<Access>,
    pub made: Vec<Digest>,
    pub shown: Vec<Digest>,
}

/// All that a handler and its callers have seen so far.
pub struct HandlerView {
    pub call: Rc<Call>,
    pub accesses: Vec<Access>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Told {
    Committed,
    Aborted,
}

/// Things that a run of many seeds counts, to show that they happened.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Event {
    Commit,
    Abort,
    WardRollback,
    GuardianRollback,
    OldCopy,
    MemoryLoss,
    LeadingAgain,
    RecordProposedAgain,
    Gap,
    GapClosedByEvidence,
    GapClosedByFence,
    GuardianUnmasked,
    RollbackFoundByFence,
    BallotRestored,
    LaterWorkUndone,
    StaleCall,
}

pub type Counts = BTreeMap<Event, u64>;

#[derive(Default)]
pub struct History {
    pub transactions: u64,
    pub owner_views: Vec<View>,
    pub handler_views: Vec<HandlerView>,
    pub told: Vec<(View, Told, Tick)>,
    /// When each call was first made.
    pub made_at: BTreeMap<Digest, Tick>,
    /// For each value, who wrote it, and what its handler had seen. The last access is the write.
    pub writers: BTreeMap<Value, (TxnId, Vec<Access>)>,
    /// The hosts that were rolled back, or had an old copy running.
    pub was_zombie: [bool; HOSTS_MAX],
    pub counts: Counts,
}

impl History {
    pub fn count(&mut self, event: Event) {
        *self.counts.entry(event).or_default() += 1;
    }

    pub fn note_call(&mut self, call: Digest, now: Tick) {
        self.made_at.entry(call).or_insert(now);
    }

    pub fn note_write(&mut self, txn: TxnId, seen: Vec<Access>) {
        let value =
            seen.last().and_then(|access| access.wrote).expect("the last access is the write");
        self.writers.insert(value, (txn, seen));
    }

    pub fn tell(&mut self, view: &View, told: Told, now: Tick) {
        self.count(if told == Told::Committed { Event::Commit } else { Event::Abort });
        self.told.push((view.clone(), told, now));
    }
}
