//! Output commit: nobody relies on what a host says until other machines hold it.
//!
//! A machine that was rolled back holds the same bits as one that was paused, and only its guardians can tell the
//! two apart. So a host logs each return before it sends it, and the receiver uses the return once that entry is
//! *proved*. Usually the guardians prove it [from memory](crate::replica), straight to the receiver, half a round
//! trip after the return. Otherwise the host forces the entry. [`Basis`] is that choice.
//!
//! If the guardians are late, or cannot reach the receiver, it asks the host for the force.
//! To [save packets](super::batching), a host may hear its guardians itself, and send the return only then.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, Hash},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, Reason, Stamp, TxnId,
    peer::{Message, Proof, Prove, Witnessed},
    replica::Point,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    Recipient, Time,
    context::{Awaiting, TxnContext},
    hedge::Hedge,
    replica::Ticket,
};

/// The first request for a force follows the usual time of a proof, and never comes later than this.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(250);
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// A message that has had no proof for so long counts as lost.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a guardian's word waits for the message that it proves, and how many do.
const TALLY_LIFE: Duration = Duration::from_millis(500);
const TALLIES_MAX: usize = 1 << 16;
/// A message that has this much ahead of it on its link, itself included, may take any time to arrive.
const QUEUED_BYTES_MIN: usize = 64 << 10;
/// With this much waiting for the log or for proofs, a host adds no more.
const BYTES_MAX: usize = 64 << 20;

/// What proves an entry.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Basis {
    /// The memory of a quorum.
    Memory,
    /// The disks of a quorum.
    Disks,
    /// Nothing: a host without guardians has nobody to hold it.
    Nothing,
    /// Nothing, since the proof is [waived](super::waiver). A vote is then as one from memory.
    Waived,
}

impl Basis {
    /// The cheapest that this host can have now, for an entry that need not outlive a loss of power.
    pub fn cheapest(cx: &mut TxnContext) -> Self {
        if !cx.log.has_guardians() {
            Self::Nothing
        } else if cx.log.can_prove() {
            Self::Memory
        } else {
            Self::Disks
        }
    }
}

/// An entry of some host's log.
type Entry = (HostId, Point);

#[derive(Default)]
pub(crate) struct Proofs {
    /// Returns and votes that wait for their entry to be proposed, to be proved to this host, or to be forced.
    proposing: Awaiting<(HostId, Message)>,
    proving: Awaiting<(HostId, Message)>,
    forcing: Awaiting<(HostId, Message)>,
    /// This host's own entries are proved up to here.
    proved: Ticket,
    /// The last of them that it must prove to itself, and the last such that has been proposed.
    wanted: Ticket,
    proposed: Ticket,
    /// The branches that wait for those, and for forces.
    for_proof: Awaiting<TxnId>,
    for_force: Awaiting<TxnId>,
    /// The entries that its messages have named lately, in order, and when.
    named: VecDeque<(Point, Time)>,
    /// The latest of those whose messages had to queue for a link, however long ago.
    queued: VecDeque<Point>,
    /// The hosts that have asked for a force, and the entries that they need.
    askers: Awaiting<Entry>,

    /// Who has witnessed each recent entry.
    tallies: FxHashMap<Entry, Vec<HostId>>,
    tallied_at: VecDeque<(Time, Entry)>,
    waits: BTreeMap<Entry, Wait>,
    hedge: Hedge,
    ready: VecDeque<(HostId, Message, Result<(), Abort>)>,
    bytes: usize,
    /// A proof has been asked for since [`Self::take_asked`].
    has_asked: bool,
    /// One of its own proofs is timed at once: its ticket, and when its entry left.
    timed: Option<(Ticket, Time)>,
    /// What the last of those took, until somebody asks.
    took: Option<Duration>,
}

/// What waits for one entry: the messages that it holds, or a ticket if it is this host's own.
struct Wait {
    messages: Vec<Message>,
    ticket: Ticket,
    guardians: u32,
    since: Time,
    ask_at: Time,
}

/// The sender's side.
impl Proofs {
    /// Sends a return or a vote, whose record has just been written.
    pub fn send(&mut self, cx: &mut TxnContext, to: HostId, message: Message, basis: Basis) {
        let (queue, ticket) = match basis {
            Basis::Memory if planted!("return-unproved") => return cx.send(to, message),
            Basis::Memory if super::batching::is_proved_first(cx, to, &message) => {
                self.wanted = cx.log.prove(cx.config.host);
                (&mut self.proving, self.wanted)
            }
            Basis::Memory => (&mut self.proposing, cx.log.prove(to)),
            Basis::Disks if !planted!("vote-before-force") => (&mut self.forcing, cx.log.force()),
            Basis::Waived => {
                cx.out.count("returns_unproved");
                return send_if_room(cx, to, message);
            }
            _ => return cx.send(to, message),
        };
        self.has_asked |= basis == Basis::Memory;
        self.bytes += message.encoded_len();
        queue.push(ticket, (to, message));
    }

    /// Logs a digest. [`Self::is_proved`] holds of the ticket once no other history can have anything else there.
    pub fn pledge(&mut self, cx: &mut TxnContext, digest: u32) -> Ticket {
        self.prove_record(cx, amalgam_wire::record::Pledge { checksum: digest }.into())
    }

    /// The same with any record, which is left out if no proof is needed.
    pub fn prove_record(
        &mut self,
        cx: &mut TxnContext,
        record: amalgam_wire::record::Record,
    ) -> Ticket {
        let basis = Basis::cheapest(cx);
        if basis == Basis::Nothing {
            return self.proved;
        }
        cx.log.append(record);
        if basis == Basis::Disks {
            return cx.log.force();
        }
        (self.wanted, self.has_asked) = (cx.log.prove(cx.config.host), true);
        self.wanted
    }

    /// Whether a record has been written since the last call, that now waits for [its batch](super::batching).
    pub fn take_asked(&mut self) -> bool {
        std::mem::take(&mut self.has_asked)
    }

    pub fn is_proved(&self, ticket: Ticket) -> bool {
        ticket <= self.proved
    }

    /// [`Self::poll_branch`] will give the transaction once this pledge is proved, unless it is already.
    pub fn await_proof(&mut self, ticket: Ticket, txn: TxnId) {
        if !self.is_proved(ticket) {
            self.for_proof.insert(ticket, txn);
        }
    }

    /// The same, once all records so far are forced.
    pub fn force(&mut self, cx: &mut TxnContext, txn: TxnId) -> Ticket {
        let ticket = cx.log.force();
        self.for_force.push(ticket, txn);
        ticket
    }

    pub fn handle_proposed(&mut self, cx: &mut TxnContext, done: Ticket, proof: Proof) {
        while self.named.pop_front_if(|(_, at)| cx.now.since(*at) >= PATIENCE).is_some() {}
        self.named.push_back((proof.entry, cx.now));
        while let Some((to, mut message)) = self.proposing.pop_done(done) {
            self.bytes -= message.encoded_len();
            proof_of(&mut message).into_iter().for_each(|field| *field = Some(proof));
            send_if_room(cx, to, message);
            if cx.out.unread_bytes(Recipient::Peer(to)) >= QUEUED_BYTES_MIN
                && self.queued.back() != Some(&proof.entry)
            {
                if self.queued.len() == TALLIES_MAX {
                    self.queued.pop_front();
                }
                self.queued.push_back(proof.entry);
            }
        }
        if self.proposed < self.wanted {
            self.proposed = done;
            self.timed.get_or_insert((done, cx.now));
            self.wait(cx, cx.config.host, proof).ticket = done;
            self.conclude(cx, (cx.config.host, proof.entry));
        }
    }

    pub fn handle_forced(&mut self, cx: &mut TxnContext, done: Ticket) {
        while let Some((to, message)) =
            self.proposing.pop_done(done).or_else(|| self.forcing.pop_done(done))
        {
            self.bytes -= message.encoded_len();
            send_if_room(cx, to, message);
        }
        while let Some((asker, entry)) = self.askers.pop_done(done) {
            // The entry may have been dropped since, and proposed again in another term.
            if cx.log.term() == entry.position.term {
                cx.out.send(asker, Witnessed { host: cx.config.host, entry });
            }
        }
        self.note_proved(cx, done);
        self.proposed = self.proposed.max(done);
    }

    /// The receiver of a message has not heard this host's guardians in time.
    pub fn handle_prove(&mut self, cx: &mut TxnContext, from: HostId, Prove { entry }: Prove) {
        let is_own = self.named.binary_search_by_key(&entry, |&(named, _)| named).is_ok()
            || self.queued.binary_search(&entry).is_ok();
        if entry.position.term < cx.news.table().term(cx.config.host) {
            cx.out.send(from, cx.news.all_for(from));
        } else if (is_own || planted!("any-entry-is-proved")) && self.askers.len() < TALLIES_MAX {
            cx.out.count("proofs_forced");
            self.askers.push(cx.log.hedge(cx.out), (from, entry));
        }
    }

    /// The calls of that host whose returns wait here.
    pub fn returns_to(&self, caller: HostId) -> impl Iterator<Item = Stamp> {
        let queues = [&self.proposing, &self.proving, &self.forcing];
        queues.into_iter().flat_map(Awaiting::iter).filter_map(move |waiting| match waiting {
            (to, Message::Return(returned)) if *to == caller => Some(returned.call),
            _ => None,
        })
    }

    pub fn has_room(&self) -> bool {
        self.bytes <= BYTES_MAX
    }

    /// The next transaction that may be able to go on.
    pub fn poll_branch(&mut self, cx: &TxnContext) -> Option<TxnId> {
        self.for_force.pop_done(cx.log.forced()).or_else(|| self.for_proof.pop_done(self.proved))
    }

    /// The round trip to the guardians, if one has been timed since the last call. It includes no disk.
    pub fn take_round_trip(&mut self) -> Option<Duration> {
        self.took.take()
    }

    /// What the quicker of this host's own proofs take.
    pub fn quick_round_trip(&self) -> Duration {
        self.hedge.quick_answer()
    }

    /// When the round trip began that is being timed.
    pub fn timed_since(&self) -> Option<Time> {
        self.timed.map(|(_, since)| since)
    }

    fn note_proved(&mut self, cx: &mut TxnContext, ticket: Ticket) {
        while let Some((to, message)) = self.proving.pop_done(ticket) {
            cx.out.count("returns_proved_first");
            self.bytes -= message.encoded_len();
            send_if_room(cx, to, message);
        }
        self.proved = self.proved.max(ticket);
        self.waits.retain(|&(of, _), wait| of != cx.config.host || wait.ticket > ticket);
        if let Some((_, since)) = self.timed.take_if(|(timed, _)| *timed <= ticket) {
            self.took = Some(cx.now.since(since));
        }
    }
}

/// The receiver's side.
impl Proofs {
    /// Takes a return or a vote. It comes out of [`Self::poll_message`].
    pub fn receive(&mut self, cx: &mut TxnContext, from: HostId, mut message: Message) {
        match proof_of(&mut message).and_then(Option::take) {
            None => self.ready.push_back((from, message, Ok(()))),
            Some(_) if !self.has_room() => {
                let detail = format!(
                    "host {} has too many answers waiting for their proofs",
                    cx.config.host
                );
                self.ready.push_back((from, message, Err(Abort::new(Reason::Overload, detail))));
            }
            Some(proof) => {
                self.bytes += message.encoded_len();
                self.wait(cx, from, proof).messages.push(message);
                self.conclude(cx, (from, proof.entry));
            }
        }
    }

    pub fn handle_witnessed(&mut self, cx: &mut TxnContext, from: HostId, it: Witnessed) {
        while let Some(&(at, old)) = self.tallied_at.front()
            && (cx.now.since(at) >= TALLY_LIFE || self.tallies.len() >= TALLIES_MAX)
        {
            self.tallied_at.pop_front();
            self.tallies.remove(&old);
        }
        let entry = (it.host, it.entry);
        let tally = self.tallies.entry(entry).or_insert_with(|| {
            self.tallied_at.push_back((cx.now, entry));
            Vec::new()
        });
        if !tally.contains(&from)
            && (from == it.host || cx.log.groups().guardians(it.host).contains(&from))
        {
            tally.push(from);
            self.conclude(cx, entry);
        }
    }

    /// The next message that waits no longer, and why if it is not proved.
    pub fn poll_message(&mut self) -> Option<(HostId, Message, Result<(), Abort>)> {
        self.ready.pop_front()
    }

    /// Asks for the proofs that are late.
    pub fn flush(&mut self, cx: &mut TxnContext) {
        let own = cx.config.host;
        for (&(host, entry), wait) in self.waits.iter_mut().filter(|(_, it)| it.ask_at <= cx.now) {
            wait.ask_at = cx.now + ASK_INTERVAL.max(cx.peers.lull());
            cx.out.count("proofs_late");
            if host == own {
                cx.log.hedge(cx.out);
            } else {
                cx.out.send(host, Prove { entry });
            }
        }
        let is_lost = |&(host, entry): &Entry, it: &mut Wait| {
            let is_closed = entry.position.term < cx.news.table().term(host);
            host != own && (is_closed || cx.now.since(it.since) >= PATIENCE)
        };
        for ((host, _), wait) in Vec::from_iter(self.waits.extract_if(.., is_lost)) {
            let detail = format!("the replicas of host {host} do not confirm its answer");
            self.release(host, wait, Err(Abort::lost(host, detail)));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.waits.values().map(|wait| wait.ask_at).min()
    }

    pub fn is_empty(&self) -> bool {
        let is_sent = self.proposing.is_empty()
            && self.proving.is_empty()
            && self.forcing.is_empty()
            && self.askers.is_empty();
        is_sent && self.for_proof.is_empty() && self.for_force.is_empty() && self.waits.is_empty()
    }

    fn wait(
        &mut self,
        cx: &TxnContext,
        host: HostId,
        Proof { entry, guardians }: Proof,
    ) -> &mut Wait {
        let allowance = cx.log.lags().allowance(cx.now, host);
        let delay = self.hedge.delay() + cx.peers.pacing.interval() + allowance;
        let ask_at = cx.now + delay.min(HEDGE_DELAY_MAX);
        let new = || Wait {
            messages: Vec::new(),
            ticket: Ticket::default(),
            guardians,
            since: cx.now,
            ask_at,
        };
        self.waits.entry((host, entry)).or_insert_with(new)
    }

    fn conclude(&mut self, cx: &mut TxnContext, entry @ (host, _): Entry) {
        let Some((wait, tally)) = self.waits.get(&entry).zip(self.tallies.get(&entry)) else {
            return;
        };
        let needed = if planted!("one-witness-proves") { 1 } else { wait.guardians as usize };
        if !tally.contains(&host) && tally.len() < needed {
            return;
        }
        let wait = self.waits.remove(&entry).expect("it was just found");
        if host == cx.config.host {
            // Only this takes a whole round trip. Another host's return is half of one ahead of its proof.
            self.hedge.note(cx.now.since(wait.since));
            self.note_proved(cx, wait.ticket);
        } else {
            self.release(host, wait, Ok(()));
        }
    }

    fn release(&mut self, from: HostId, wait: Wait, proof: Result<(), Abort>) {
        for message in wait.messages {
            self.bytes -= message.encoded_len();
            self.ready.push_back((from, message, proof.clone()));
        }
    }
}

fn proof_of(message: &mut Message) -> Option<&mut Option<Proof>> {
    match message {
        Message::Return(it) => Some(&mut it.proof),
        Message::Voted(it) => Some(&mut it.proof),
        _ => None,
    }
}

/// The link may have filled up while a return waited.
fn send_if_room(cx: &mut TxnContext, to: HostId, message: Message) {
    if let Message::Return(returned) = &message
        && let caller = (super::calls::Caller::Peer { host: to, call: returned.call })
        && let Err(abort) = caller.reserve(cx, &returned.result)
    {
        return caller.abort(cx, abort);
    }
    cx.send(to, message);
}

/// For a pledge, or a ballot: what a second history would have to say in the same place of the log.
pub(crate) fn digest_of(kind: &str, what: impl Hash) -> u32 {
    crc32c::crc32c(&FxBuildHasher.hash_one((kind, what)).to_le_bytes())
}
