//! The entry that ends an epoch: a zero, with which no batch begins, and the next roster.

use amalgam_wire::replica::{Entry, Roster};
use bytes::Bytes;
use prost::Message;

pub fn encode(roster: &Roster) -> Bytes {
    [&[0], &roster.encode_to_vec()[..]].concat().into()
}

pub fn is_one(entry: &Entry) -> bool {
    is_batch_of_one(&entry.batch)
}

pub fn is_batch_of_one(batch: &[u8]) -> bool {
    batch.first() == Some(&0)
}

pub fn decode(entry: &Entry) -> Option<Roster> {
    Roster::decode(entry.batch.strip_prefix(&[0])?).ok()
}
