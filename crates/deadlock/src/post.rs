//! Gathers letters into one message for each host. Letters to this host take the same path as any
//! other, without the network.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId, Time, TxnId,
    deadlock::{DetectorMessage, Letter, Route, TurnAway, letter::Kind},
    frame::FRAME_BYTES_MAX,
};
use prost::Message as _;
use rustc_hash::FxHashMap;

use super::{Sink, budget::Budget, patience::RoundTrip, routes::Routes};

/// A message is closed once it is this large, so that a long answer does not hold up a link.
const BATCH_BYTES: usize = 64 << 10;
const LETTER_BYTES_MAX: usize = FRAME_BYTES_MAX - 4 * BATCH_BYTES;
/// A letter has about this many claims or transactions, unless one queue is longer.
pub(super) const PART_ENTRIES: usize = 1024;

pub(super) struct Post {
    pub budget: Budget,
    pub round_trip: RoundTrip,
    /// While packets or processors are short, a sweep repeats nothing sooner than this.
    pub lull: Duration,
    pub is_strained: bool,
    host: HostId,
    pub hosts: u32,
    local: VecDeque<Letter>,
    /// Whether there is a link to each host, as far as this one knows.
    links: Vec<bool>,
    remote: BTreeMap<HostId, Vec<Letter>>,
    /// For the hosts that have just written.
    echoes: FxHashMap<HostId, u64>,
}

impl Post {
    pub fn new(host: HostId, hosts: u32) -> Self {
        let (local, links, remote, echoes) = Default::default();
        let (budget, round_trip) = (Budget::new(), RoundTrip::new());
        let (lull, is_strained) = Default::default();
        Self { budget, round_trip, lull, is_strained, host, hosts, local, links, remote, echoes }
    }

    pub fn host(&self) -> HostId {
        self.host
    }

    pub fn note_link(&mut self, host: HostId, is_linked: bool) {
        self.links.resize(self.links.len().max(host as usize + 1), false);
        self.links[host as usize] = is_linked;
    }

    /// Whether a letter straight to this host would cost a handshake, at a time when those are too dear.
    pub fn is_too_dear(&self, host: HostId) -> bool {
        !self.lull.is_zero() && self.links.get(host as usize) != Some(&true)
    }

    pub fn open(&mut self, now: Time, from: HostId, message: DetectorMessage) -> Vec<Letter> {
        self.echoes.extend(message.sent_us.map(|sent_us| (from, sent_us)));
        if let Some(echo_us) = message.echo_us {
            self.round_trip.note(now, Time(echo_us));
        }
        message.letters
    }

    /// At the end of this turn, if the budget allows.
    pub fn send(&mut self, to: Route, topic: u64, kind: impl Into<Kind>) {
        let (next, letter) = self.address(to, topic, kind.into());
        self.route(next, letter);
    }

    /// A copy by each of these routes.
    pub fn send_by(&mut self, routes: Vec<Route>, topic: u64, kind: Kind) {
        let copies = std::iter::repeat_n(kind, routes.len());
        routes.into_iter().zip(copies).for_each(|(to, kind)| self.send(to, topic, kind));
    }

    /// Has their roots abort these as overload.
    pub fn turn_away(&mut self, mut txns: Vec<TxnId>, routes: &Routes) {
        txns.sort_unstable_by_key(|txn| txn.birth);
        for txns in txns.chunk_by(|a, b| a.birth == b.birth).flat_map(|it| it.chunks(PART_ENTRIES))
        {
            self.send(routes.to(txns[0].birth), 0, TurnAway { txns: txns.to_vec() });
        }
    }

    /// Passes on a letter that is on a detour.
    pub fn relay(&mut self, sender: HostId, mut letter: Letter) {
        letter.behind.push(sender);
        if let Some(next) = letter.ahead.pop() {
            self.route(next, letter);
        }
    }

    pub fn handle_time(&mut self, now: Time) {
        (self.budget.now, self.budget.is_tight) = (now, !self.lull.is_zero());
        self.round_trip.handle_time(now);
    }

    pub fn has_local(&self) -> bool {
        !self.local.is_empty()
    }

    pub fn poll_local(&mut self) -> Option<Letter> {
        self.local.pop_front()
    }

    pub fn flush(&mut self, now: Time, out: &mut impl Sink) {
        if self.budget.silent_until().is_some() {
            // Time spent here says nothing of the network, or of the CPU.
            return self.echoes.clear();
        }
        while let Some((to, letters)) = self.remote.pop_first() {
            out.add("detector_letters", letters.len() as u64);
            let mut letters =
                letters.into_iter().filter(|letter| letter.encoded_len() <= LETTER_BYTES_MAX);
            while let Some(mut message) = next_batch(&mut letters) {
                (message.sent_us, message.echo_us) = (Some(now.0), self.echoes.remove(&to));
                self.budget.pay_for_message();
                out.count("detector_messages");
                out.send(to, message);
            }
        }
        self.echoes.clear();
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.budget.silent_until().filter(|_| !self.remote.is_empty())
    }

    /// A letter, and the first host that gets it.
    fn address(&self, to: Route, topic: u64, kind: Kind) -> (HostId, Letter) {
        let mut letter = Letter { topic, kind: Some(kind), ..Letter::default() };
        match to.via.split_first().filter(|_| to.host != self.host) {
            Some((&first, rest)) => {
                letter.ahead = rest.iter().copied().chain([to.host]).rev().collect();
                (first, letter)
            }
            None => (to.host, letter),
        }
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
