//! Gathers letters into one message for each host. Letters to this host take the same path as any
//! other, without the network.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    deadlock::{DetectorMessage, Letter, letter::Kind},
    frame::FRAME_BYTES_MAX,
};
use prost::Message as _;

use super::budget::Budget;
use crate::{Outbox, Time};

/// A message is closed once it is this large, so that a long answer does not hold up a link.
const BATCH_BYTES: usize = 64 << 10;
const LETTER_BYTES_MAX: usize = FRAME_BYTES_MAX - 4 * BATCH_BYTES;

/// Long enough for the other answers of a round to come in.
const LINGER: Duration = Duration::from_millis(1);

pub(super) struct Post {
    pub budget: Budget,
    host: HostId,
    hosts: u32,
    local: VecDeque<Letter>,
    remote: BTreeMap<HostId, Vec<Letter>>,
    lingering: Vec<(HostId, Letter)>,
    lingering_until: Option<Time>,
}

impl Post {
    pub fn new(host: HostId, hosts: u32) -> Self {
        let (local, remote, lingering) = Default::default();
        Self { budget: Budget::new(), host, hosts, local, remote, lingering, lingering_until: None }
    }

    /// At the end of this turn, if the budget allows.
    pub fn send(&mut self, to: HostId, topic: u64, kind: impl Into<Kind>) {
        self.route(to, Letter { topic, kind: Some(kind.into()) });
    }

    /// A little later, in company.
    pub fn send_soon(&mut self, to: HostId, topic: u64, kind: impl Into<Kind>) {
        self.lingering.push((to, Letter { topic, kind: Some(kind.into()) }));
    }

    pub fn handle_time(&mut self, now: Time) {
        self.budget.earn(now);
        if self.lingering_until.take_if(|until| *until <= now).is_some() {
            for (to, letter) in std::mem::take(&mut self.lingering) {
                self.route(to, letter);
            }
        }
    }

    pub fn poll_local(&mut self) -> Option<Letter> {
        self.local.pop_front()
    }

    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if !self.lingering.is_empty() {
            self.lingering_until.get_or_insert(now + LINGER);
        }
        if self.budget.silent_until().is_some() {
            return;
        }
        while let Some((to, letters)) = self.remote.pop_first() {
            out.add("detector_letters", letters.len() as u64);
            let mut letters =
                letters.into_iter().filter(|letter| letter.encoded_len() <= LETTER_BYTES_MAX);
            while let Some(message) = next_batch(&mut letters) {
                self.budget.pay_for_message();
                out.count("detector_messages");
                out.send(to, message);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let held = self.budget.silent_until().filter(|_| !self.remote.is_empty());
        held.into_iter().chain(self.lingering_until).min()
    }

    fn route(&mut self, to: HostId, letter: Letter) {
        if to == self.host {
            self.local.push_back(letter);
        } else if to < self.hosts {
            self.remote.entry(to).or_default().push(letter);
        }
    }
}

fn next_batch(letters: &mut impl Iterator<Item = Letter>) -> Option<DetectorMessage> {
    let (mut batch, mut bytes) = (DetectorMessage::default(), 0);
    while bytes < BATCH_BYTES
        && let Some(letter) = letters.next()
    {
        bytes += letter.encoded_len();
        batch.letters.push(letter);
    }
    (bytes > 0).then_some(batch)
}
