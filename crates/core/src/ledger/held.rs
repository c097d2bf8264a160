//! The redo of other hosts that was logged here with a decision, until their own logs have it.

use std::{collections::BTreeMap, ops::Bound};

use amalgam_wire::{HostId, Stamp, TxnId, record::Redo};
use bytes::Bytes;
use prost::Message;

/// Committed redo, by host and then in the order of that host's log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    redo: BTreeMap<Key, Redo>,
    bytes: usize,
}

type Key = (HostId, Stamp, TxnId);

fn key(redo: &Redo) -> Key {
    (redo.host, redo.position, redo.txn)
}

impl Held {
    /// All of it.
    pub fn iter(&self) -> impl Iterator<Item = &Redo> {
        self.redo.values()
    }

    /// One host's, from the start or from just after some.
    pub fn of(&self, host: HostId, after: Option<&Redo>) -> impl Iterator<Item = &Redo> {
        let first = Bound::Included((host, Stamp::default(), TxnId::default()));
        let start = after.map_or(first, |after| Bound::Excluded(key(after)));
        let rest = self.redo.range((start, Bound::Unbounded)).map(|(_, redo)| redo);
        rest.take_while(move |redo| redo.host == host)
    }

    /// Its encoded size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn insert(&mut self, mut redo: Redo) {
        // A slice would keep its whole batch in memory.
        for record in &mut redo.records {
            record.data = Bytes::copy_from_slice(&record.data);
        }
        self.bytes += redo.encoded_len();
        self.bytes -= self.redo.insert(key(&redo), redo).map_or(0, |old| old.encoded_len());
    }

    pub(super) fn release(&mut self, host: HostId, position: Stamp) {
        let logged = self.of(host, None).take_while(|redo| redo.position <= position);
        for key in Vec::from_iter(logged.map(key)) {
            self.bytes -= self.redo.remove(&key).map_or(0, |redo| redo.encoded_len());
        }
    }
}
