//! Events that are published if and only if their transaction commits.
//!
//! Each is the value of a reserved key of its own: the topic's length and the topic, the number that the
//! store's next record had, a serial number, and the transaction. The first number never falls, through any
//! restart, so events are in the order in which they were published.
//!
//! A relay always reads from a topic's first key. A cursor would skip an event that commits late.

use amalgam_wire::store::{Acknowledge, Event, Fetch};
use bytes::{Buf, Bytes};

use super::{Attempt, Stop, attempt::check_size};
use crate::{
    locks::Mode,
    store::{
        batch::{TXN_BYTES, put_txn, split_txn},
        keys::Space,
    },
};

const EVENT_BYTES_MAX: usize = 256 << 10;
const FETCHED_MAX: usize = 1024;
const FETCHED_BYTES: usize = 512 << 10;
const POSITION_BYTES: usize = 16 + TXN_BYTES;

impl Attempt<'_> {
    /// Adds an event to a topic.
    pub fn publish(&mut self, topic: &str, event: &Bytes) -> Result<(), Stop> {
        check_size("an event", event.len(), EVENT_BYTES_MAX)?;
        let mut key = prefix_of(topic)?.to_vec();
        self.prepare_to_write()?;
        self.machine.events_published += 1;
        key.extend(
            [self.machine.writer.next(), self.machine.events_published]
                .map(u64::to_be_bytes)
                .as_flattened(),
        );
        put_txn(&mut key, self.txn);
        self.set_reserved(key.into(), Some(event.clone()));
        Ok(())
    }

    /// The oldest committed events. It takes no lock, so it holds up no publisher.
    pub(super) fn fetch(&mut self, request: &Fetch) -> Result<Vec<Event>, Stop> {
        let (prefix, mut events, mut bytes) = (prefix_of(&request.topic)?, Vec::new(), 0);
        for (key, data) in self.machine.values.walk(&prefix).take(FETCHED_MAX) {
            let Some(position) = key.strip_prefix(&prefix[..]).filter(|_| bytes < FETCHED_BYTES)
            else {
                break;
            };
            let mut rest = position;
            let (lsn, serial) = (rest.get_u64(), rest.get_u64());
            let txn = split_txn(&mut rest).expect("it was put there");
            let id = format!("{txn}/{lsn}.{serial}");
            bytes += data.as_slice().len();
            let position = Bytes::copy_from_slice(position);
            events.push(Event { position, id, data: data.to_bytes() });
        }
        Ok(events)
    }

    pub(super) fn acknowledge(
        &mut self,
        Acknowledge { topic, positions }: &Acknowledge,
    ) -> Result<(), Stop> {
        if positions.len() > FETCHED_MAX || positions.iter().any(|it| it.len() != POSITION_BYTES) {
            return Err(Stop::Rejected("these are not the positions of one fetch".into()));
        }
        let prefix = prefix_of(topic)?;
        let keys: Vec<Bytes> =
            positions.iter().map(|it| [&prefix[..], it].concat().into()).collect();
        self.prepare_to_write()?;
        for key in &keys {
            self.machine.lock(self.now, self.txn, key, Mode::Exclusive)?;
        }
        keys.into_iter().for_each(|key| self.set_reserved(key, None));
        Ok(())
    }
}

fn prefix_of(topic: &str) -> Result<Bytes, Stop> {
    match u8::try_from(topic.len()) {
        Ok(len @ 1..) if !topic.contains(char::is_control) => {
            Ok(Space::Event.key(&[&[len], topic.as_bytes()]))
        }
        _ => Err(Stop::Rejected("a topic has 1 to 255 bytes, and no control character".into())),
    }
}
