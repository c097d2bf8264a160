//! Gathers a turn's letters into one message for each host. Letters to this host take the same
//! path as any other, without the network.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    HostId,
    deadlock::{DetectorMessage, Letter, letter::Kind},
    frame::FRAME_BYTES_MAX,
};
use prost::Message as _;

use crate::Outbox;

/// A message is closed once it is this large, so that a long answer does not hold up a link.
const BATCH_BYTES: usize = 64 << 10;
const LETTER_BYTES_MAX: usize = FRAME_BYTES_MAX - 4 * BATCH_BYTES;

pub(super) struct Post {
    host: HostId,
    hosts: u32,
    local: VecDeque<Letter>,
    remote: BTreeMap<HostId, Vec<Letter>>,
}

impl Post {
    pub fn new(host: HostId, hosts: u32) -> Self {
        Self { host, hosts, local: VecDeque::new(), remote: BTreeMap::new() }
    }

    pub fn send(&mut self, to: HostId, topic: u64, kind: impl Into<Kind>) {
        let letter = Letter { topic, kind: Some(kind.into()) };
        if to == self.host {
            self.local.push_back(letter);
        } else if to < self.hosts {
            self.remote.entry(to).or_default().push(letter);
        }
    }

    pub fn poll_local(&mut self) -> Option<Letter> {
        self.local.pop_front()
    }

    pub fn flush(&mut self, out: &mut Outbox) {
        while let Some((to, mut letters)) = self.remote.pop_first() {
            out.add("detector_letters", letters.len() as u64);
            let mut bytes = 0;
            letters.retain(|letter| {
                let len = letter.encoded_len();
                bytes += len;
                len <= LETTER_BYTES_MAX
            });
            while bytes > BATCH_BYTES && !letters.is_empty() {
                let mut taken = 0;
                let first = letters.iter().rposition(|letter| {
                    taken += letter.encoded_len();
                    taken >= BATCH_BYTES
                });
                bytes -= taken;
                send(to, letters.split_off(first.unwrap_or(0)), out);
            }
            send(to, letters, out);
        }
    }
}

fn send(to: HostId, letters: Vec<Letter>, out: &mut Outbox) {
    if !letters.is_empty() {
        out.count("detector_messages");
        out.send(to, DetectorMessage { letters });
    }
}
