//! What plans leave on the keys whose locks they have [passed on](super::passing), until their Ends.
//!
//! A trace lies on the key that was locked. The writes that it stands for may include that value's size and pieces.
//! Each plan has a *turn*, which is the order in which they have passed their locks on.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use amalgam_wire::TxnId;
use bytes::Bytes;

use super::large::covered_by;
use crate::{KeyMap, locks::Mode, store::Writes};

#[derive(Default)]
pub(super) struct Traces {
    by_key: KeyMap<OnKey>,
    /// The writes that takers see, by their turns.
    writes: BTreeMap<Bytes, BTreeMap<u64, Option<Bytes>>>,
    last_turn: u64,
}

#[derive(Default)]
struct OnKey {
    /// Those who have changed the value and those who have only read it, by their turns, unless they have withdrawn.
    writers: BTreeMap<u64, TxnId>,
    readers: BTreeMap<u64, TxnId>,
    /// How many traces there are, and how many of them are of writers. The withdrawn count too.
    count: usize,
    written: usize,
    /// They have the lock, and wait for traces to go.
    waiters: BTreeSet<TxnId>,
}

/// The traces of one plan.
#[derive(Default)]
pub(super) struct Trail {
    turn: u64,
    /// The keys that it had locked, and whether it has changed each.
    keys: Vec<(Bytes, bool)>,
    /// Its entries in [`Traces::writes`].
    written: Vec<Bytes>,
}

impl Traces {
    /// How many lie on the key.
    pub fn count(&self, key: &[u8]) -> usize {
        self.on(key).map_or(0, |it| it.count)
    }

    /// The plan whose change of the value a taker sees.
    pub fn last_writer(&self, key: &[u8]) -> Option<TxnId> {
        self.on(key)?.writers.values().next_back().copied()
    }

    /// Those who have read the value that a taker sees.
    pub fn last_readers(&self, key: &[u8]) -> impl Iterator<Item = TxnId> {
        self.on(key).into_iter().flat_map(|on| {
            let written_at = on.writers.keys().next_back().copied().unwrap_or(0);
            on.readers.range(written_at..).map(|(_, &txn)| txn)
        })
    }

    /// The entry that a taker sees, unless that is the committed one.
    pub fn value(&self, key: &[u8]) -> Option<&Option<Bytes>> {
        self.writes.get(key)?.values().next_back()
    }

    /// The keys that have such a [value](Self::value), in order.
    pub fn keys_from<'a>(&'a self, from: &[u8]) -> impl Iterator<Item = &'a Bytes> + use<'a> {
        self.writes.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).map(|(key, _)| key)
    }

    /// Whether any keeps an ordinary transaction from using the key in this mode.
    pub fn conflict_with(&self, key: &[u8], mode: Mode) -> bool {
        self.on(key).is_some_and(|on| match mode {
            _ if planted!("withdrawn-key-is-free") && on.writers.is_empty() => false,
            Mode::Shared => on.written > 0,
            Mode::Add | Mode::Exclusive => true,
        })
    }

    /// [`Self::remove`] gives the transaction when a conflict on this key may be over.
    pub fn wait(&mut self, key: &[u8], txn: TxnId) {
        self.by_key.get_mut(key).expect("it has met a trace").waiters.insert(txn);
    }

    /// The plan has given up the locks of these keys, and has made these writes.
    pub fn leave(&mut self, txn: TxnId, keys: Vec<Bytes>, writes: &Writes) -> Trail {
        self.last_turn += 1;
        let mut trail = Trail { turn: self.last_turn, ..Trail::default() };
        for key in keys {
            let before = trail.written.len();
            for (key, value) in covered_by(writes, &key) {
                self.writes.entry(key.clone()).or_default().insert(trail.turn, value.clone());
                trail.written.push(key.clone());
            }
            let is_written = trail.written.len() > before;
            let on = self.by_key.entry(key.clone()).or_default();
            on.count += 1;
            on.written += usize::from(is_written);
            if is_written { &mut on.writers } else { &mut on.readers }.insert(trail.turn, txn);
            trail.keys.push((key, is_written));
        }
        trail
    }

    /// Takers no longer meet the plan. Everybody else still waits for it.
    pub fn withdraw(&mut self, trail: &mut Trail) {
        for (key, is_written) in &trail.keys {
            let on = self.by_key.get_mut(key).expect("it has left a trace");
            if *is_written { &mut on.writers } else { &mut on.readers }.remove(&trail.turn);
        }
        for key in trail.written.drain(..) {
            let values = self.writes.get_mut(&key).expect("it has left a write");
            values.remove(&trail.turn);
            if values.is_empty() {
                self.writes.remove(&key);
            }
        }
    }

    /// The plan has ended. Gives the waiters that should look again.
    pub fn remove(&mut self, mut trail: Trail) -> Vec<TxnId> {
        self.withdraw(&mut trail);
        let mut woken = Vec::new();
        for (key, is_written) in trail.keys {
            let on = self.by_key.get_mut(&key).expect("it has left a trace");
            on.count -= 1;
            on.written -= usize::from(is_written);
            if on.count == 0 || is_written && on.written == 0 {
                woken.extend(std::mem::take(&mut on.waiters));
            }
            if on.count == 0 {
                self.by_key.remove(&key);
            }
        }
        woken
    }

    fn on(&self, key: &[u8]) -> Option<&OnKey> {
        if self.by_key.is_empty() { None } else { self.by_key.get(key) }
    }
}
