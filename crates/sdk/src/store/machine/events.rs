//! Events that are published if and only if their transaction commits.
//!
//! Each is the value of a reserved key of its own: the topic's length and the topic, and the event's *position*.
//! That is the number of the store's next record, a serial number, and the transaction. A log may number its
//! records anew after a power loss, so the first number is kept above that of every recovered event. Events
//! are thus in the order in which they were published.
//!
//! A relay always reads from a topic's first key. A cursor would skip an event that commits late.
//!
//! An event that its receiver could still lose is *held*: it stays, and a second key has its receipt.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use amalgam_wire::{
    Lsn, TxnId,
    store::{Acknowledge, Event, Fetch, StoreReply},
};
use bytes::{Buf, Bytes};
use itertools::Itertools;

use super::{Attempt, Machine, Stop, attempt::check_size};
use crate::{
    locks::Mode,
    store::{
        batch::{TXN_BYTES, put_txn, split_txn},
        keys::Space,
        topic::TAKEN,
    },
};

const EVENT_BYTES_MAX: usize = 256 << 10;
const RECEIPT_BYTES_MAX: usize = 1024;
const FETCHED_MAX: usize = 1024;
const FETCHED_BYTES: usize = 512 << 10;
const POSITION_BYTES: usize = 16 + TXN_BYTES;

#[derive(Default)]
pub(super) struct Events {
    pub serial: u64,
    /// Above the first number of every event that was recovered.
    floor: Lsn,
    /// Who reads each topic, and until when.
    claims: BTreeMap<String, (u64, Duration)>,
    /// For each topic, a key below which all events are held. It only saves a fetch the walk over them.
    held_below: BTreeMap<String, Bytes>,
}

/// What the keys of one topic begin with.
struct Prefixes {
    event: Bytes,
    receipt: Bytes,
}

impl Machine {
    pub(super) fn recover_events(&mut self) {
        let first = Space::Event.key(&[]);
        let numbers = self.stored_or_pending(&first).map(|(key, _)| position_of(key).get_u64());
        self.events.floor = numbers.max().map_or(0, |greatest| greatest + 1);
    }

    /// Each transaction that has published under this prefix and has not ended, with its first key.
    fn publishers(&self, prefix: &Bytes) -> impl Iterator<Item = (TxnId, &Bytes)> {
        self.parts.iter().filter_map(move |(&txn, part)| {
            let onwards =
                part.writes.range::<Bytes, _>((Bound::Included(prefix), Bound::Unbounded));
            let mut events = onwards.take_while(|(key, _)| key.starts_with(prefix));
            events.find(|(_, event)| event.is_some()).map(|(key, _)| (txn, key))
        })
    }

    fn receipt(&self, topic: &Prefixes, position: &[u8]) -> Option<&[u8]> {
        self.values.get(&key_at(&topic.receipt, position))
    }

    /// The key from which to look for events that are not held.
    fn skip_held(&mut self, name: &str, topic: &Prefixes) -> Bytes {
        let from = self.events.held_below.remove(name).unwrap_or(topic.event.clone());
        let keys = self.values.walk(&from).map(|(key, _)| key);
        let held = keys.take_while(|key| {
            key.starts_with(&topic.event) && self.receipt(topic, position_of(key)).is_some()
        });
        let Some(last) = held.last() else { return from };
        let pending = self.publishers(&topic.event).map(|(_, key)| &key[..]);
        let from = Bytes::copy_from_slice(pending.fold(last, Ord::min));
        self.events.held_below.insert(name.into(), from.clone());
        from
    }

    fn read_events<'a>(
        &self,
        topic: &Prefixes,
        positions: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<Event> {
        let mut bytes = 0;
        let events = positions.filter_map(|position| {
            let data = self.values.find(&key_at(&topic.event, position))?.to_bytes();
            let mut rest = position;
            let (lsn, serial) = (rest.get_u64(), rest.get_u64());
            let txn = split_txn(&mut rest).expect("it was put there");
            let id = format!("{txn}/{lsn}.{serial}");
            let receipt = self.receipt(topic, position).map(Bytes::copy_from_slice);
            Some(Event { position: Bytes::copy_from_slice(position), id, data, receipt })
        });
        let has_room = |event: &Event| {
            bytes += event.data.len() + event.receipt().len();
            bytes < FETCHED_BYTES
        };
        events.take(FETCHED_MAX).take_while_inclusive(has_room).collect()
    }
}

impl Attempt<'_> {
    /// Adds an event to a topic.
    pub fn publish(&mut self, topic: &str, event: &Bytes) -> Result<(), Stop> {
        check_size("an event", event.len(), EVENT_BYTES_MAX)?;
        let mut key = prefixes_of(topic)?.event.to_vec();
        self.prepare_to_write()?;
        let Machine { events, writer, .. } = &mut *self.machine;
        events.serial += 1;
        let numbers = [writer.next().max(events.floor), events.serial];
        key.extend(numbers.map(u64::to_be_bytes).as_flattened());
        put_txn(&mut key, self.txn);
        self.set_reserved(key.into(), Some(event.clone()))
    }

    /// The oldest committed events. It takes no lock, so it holds up no publisher.
    pub(super) fn fetch(&mut self, request: &Fetch) -> Result<StoreReply, Stop> {
        let topic = prefixes_of(&request.topic)?;
        let wants_held = request.held_after.is_some();
        let (prefix, from) = match &request.held_after {
            Some(after) => (&topic.receipt, [&topic.receipt[..], after, &[0]].concat().into()),
            None => (&topic.event, self.machine.skip_held(&request.topic, &topic)),
        };
        let machine = &*self.machine;
        let positions =
            machine.values.walk(&from).map_while(|(key, _)| key.strip_prefix(&prefix[..]));
        let positions = positions.filter(|it| wants_held || machine.receipt(&topic, it).is_none());
        let mut reply =
            StoreReply { events: machine.read_events(&topic, positions), ..StoreReply::default() };
        if !wants_held {
            let last = reply.events.last().map(|event| &event.position[..]);
            let earlier = (machine.publishers(&topic.event))
                .filter(|(_, key)| last.is_none_or(|last| position_of(key) < last));
            reply.publishers = earlier.map(|(txn, _)| txn).collect();
        }
        Ok(reply)
    }

    pub(super) fn acknowledge(&mut self, request: &Acknowledge) -> Result<(), Stop> {
        let Acknowledge { positions, receipts, .. } = request;
        if positions.len() > FETCHED_MAX
            || positions.iter().any(|it| it.len() != POSITION_BYTES)
            || ![0, positions.len()].contains(&receipts.len())
        {
            return Err(Stop::Rejected("these are not the positions of one fetch".into()));
        }
        receipts.iter().try_for_each(|it| check_size("a receipt", it.len(), RECEIPT_BYTES_MAX))?;
        let topic = prefixes_of(&request.topic)?;
        self.claim(request)?;
        let mut writes = Vec::new();
        for (index, position) in positions.iter().enumerate() {
            let (event, receipt) = (key_at(&topic.event, position), receipts.get(index));
            // Any other key may be that of an event to come, whose publisher must find it free.
            if self.machine.values.get(&event).is_some() {
                writes.extend(receipt.is_none().then_some((event, None)));
                if receipt.is_some() || self.machine.receipt(&topic, position).is_some() {
                    writes.push((key_at(&topic.receipt, position), receipt.cloned()));
                }
            }
        }
        self.prepare_to_write()?;
        for (key, _) in &writes {
            self.machine.lock(self.now, self.txn, key, Mode::Exclusive)?;
        }
        writes.into_iter().try_for_each(|(key, value)| self.set_reserved(key, value))
    }

    fn claim(&mut self, request: &Acknowledge) -> Result<(), Stop> {
        let (claims, now) = (&mut self.machine.events.claims, self.now);
        claims.retain(|_, (_, until)| now < *until);
        if claims.get(&request.topic).is_some_and(|(reader, _)| *reader != request.reader()) {
            return Err(Stop::Rejected(TAKEN.into()));
        }
        let until = now + Duration::from_millis(request.claim_ms().into());
        claims.insert(request.topic.clone(), (request.reader(), until));
        Ok(())
    }
}

fn prefixes_of(topic: &str) -> Result<Prefixes, Stop> {
    match u8::try_from(topic.len()) {
        Ok(len @ 1..) if !topic.contains(char::is_control) => {
            let name = [&[len], topic.as_bytes()];
            Ok(Prefixes { event: Space::Event.key(&name), receipt: Space::Receipt.key(&name) })
        }
        _ => Err(Stop::Rejected("a topic has 1 to 255 bytes, and no control character".into())),
    }
}

fn key_at(prefix: &[u8], position: &[u8]) -> Bytes {
    [prefix, position].concat().into()
}

fn position_of(key: &[u8]) -> &[u8] {
    &key[key.len() - POSITION_BYTES..]
}
