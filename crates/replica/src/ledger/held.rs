//! The parts that other hosts have in the commits decided here, until those hosts have forced their ends.

use std::{collections::BTreeMap, ops::Bound};

use amalgam_wire::{
    HostId, TxnId,
    record::{Part, Released},
};
use bytes::Bytes;
use prost::Message;

use super::Decisions;

/// Committed parts, by host and then by transaction.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    /// Each with its encoded size, and boxed, since the tree moves its neighbours for each that comes or goes.
    parts: BTreeMap<(HostId, TxnId), (Box<Part>, usize)>,
    bytes: usize,
}

impl Held {
    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Part> {
        self.parts.values().map(|(part, _)| &**part)
    }

    /// One host's, from the start or from just after some transaction.
    pub fn of_host(&self, host: HostId, after: Option<TxnId>) -> impl Iterator<Item = &Part> {
        let first = Bound::Included((host, TxnId::default()));
        let start = after.map_or(first, |after| Bound::Excluded((host, after)));
        let rest = self.parts.range((start, Bound::Unbounded)).map(|(_, (part, _))| &**part);
        rest.take_while(move |part| part.host == host)
    }

    /// One transaction's.
    pub fn of_txn(&self, txn: TxnId) -> impl Iterator<Item = &Part> {
        let host_from = |host| Some(self.parts.range((host, TxnId::default())..).next()?.0.0);
        let hosts = std::iter::successors(host_from(0), move |it| host_from(it.checked_add(1)?));
        hosts.filter_map(move |host| Some(&*self.parts.get(&(host, txn))?.0))
    }

    /// The transactions whose parts this record would release.
    pub fn released_by(&self, it: &Released) -> impl Iterator<Item = TxnId> {
        let is_released = covers(it);
        self.of_host(it.host, None).filter(move |part| is_released(part)).map(|part| part.txn)
    }

    /// Their encoded size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn insert(&mut self, mut part: Part) {
        // A slice would keep its whole batch in memory.
        for record in &mut part.redo {
            record.data = Bytes::copy_from_slice(&record.data);
        }
        part.redo.shrink_to_fit();
        let bytes = part.encoded_len();
        let old = self.parts.insert((part.host, part.txn), (part.into(), bytes));
        self.bytes = self.bytes + bytes - old.map_or(0, |(_, bytes)| bytes);
    }

    /// Every host has settled the transactions that are forgotten, or has been removed.
    pub(super) fn forget(&mut self, decisions: &Decisions) {
        let forgotten =
            self.parts.extract_if(.., |(_, txn), _| decisions.is_forgotten(txn.stamp()));
        self.bytes -= forgotten.map(|(_, (_, bytes))| bytes).sum::<usize>();
    }

    pub(super) fn release(&mut self, released: &Released) {
        let last = TxnId { birth: HostId::MAX, term: u64::MAX, sequence: u64::MAX };
        let of_host = (released.host, TxnId::default())..=(released.host, last);
        let is_released = covers(released);
        let gone = self.parts.extract_if(of_host, |_, (part, _)| is_released(part));
        self.bytes -= gone.map(|(_, (_, bytes))| bytes).sum::<usize>();
    }
}

/// Says of its host's parts whether the record releases them.
fn covers(it: &Released) -> impl Fn(&Part) -> bool {
    // There may be thousands of both. Hosts list the exceptions in order.
    let is_sorted = it.except.is_sorted();
    let is_excepted = move |txn| match is_sorted {
        true => it.except.binary_search(&txn).is_ok(),
        false => it.except.contains(&txn),
    };
    move |part| {
        it.after_term < Some(part.position.term)
            && part.position <= it.position
            && !is_excepted(part.txn)
    }
}
