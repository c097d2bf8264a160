//! All of the store's logic, with no I/O and no clock.

mod attempt;
mod endings;
mod events;
mod further_waits;
mod large;
mod operations;
mod overlaps;
mod passing;
mod results;
mod scans;
mod snapshots;
mod start;
mod traces;
mod twins;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, PAYLOAD_BYTES_MAX, Reason, Style, TxnId, Vote,
    local::{Attach, Ballot, Bequeath, Bookmark, Invoke, Notice, Request},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(super) use self::large::HEAD_BYTES_MIN;
pub use self::{
    attempt::{Attempt, Stop},
    large::VALUE_BYTES_MAX,
    scans::{Cursor, Page},
};
use self::{
    endings::Endings, events::Events, further_waits::FurtherWaits, large::locks_for,
    overlaps::Overlaps, passing::Passage, results::Results, scans::Ranges, snapshots::Snapshots,
    traces::Traces, twins::Twins,
};
use super::{
    Durability, Options, Values, Writes,
    bookmarks::Bookmarks,
    counters::Escrow,
    recovery::Recovery,
    writer::{Redo, TAG, Turn, Writer},
};
use crate::{
    Result,
    flows::{KeyRule, Origin, User},
    link::unexpected,
    locks::{CallOrder, LockTable, Mode, Rank, Reporter, Ticket},
    server::Offer,
};

/// What a handler asks of the store. The store keeps the bytes that it is given.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Reads a key under a lock of this mode. [`Mode::Add`] allows no read, and counts as exclusive.
    Read(Bytes, Mode),
    /// Gives a key a value or deletes it. Both hold [`super::ENTRY_BYTES_MAX`] at most, together.
    Write(Bytes, Option<Bytes>),
}

/// How far an operation got.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub enum Step<T = Option<Bytes>> {
    /// It is done. A read has its value, and an add its answer.
    Done(T),
    /// Execute it again when [`Machine::poll_cleared`] gives this hurdle.
    Wait(Hurdle),
    /// The transaction cannot commit.
    Aborted(Abort),
}

/// What an operation waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Hurdle {
    /// A lock.
    Lock(TxnId, Ticket),
    /// Its large transaction's turn at the log. Several operations may wait for the same.
    Log(TxnId),
    /// The turn of the call with this number, among the parallel calls of its transaction.
    Call(TxnId, u64),
    /// A snapshot that is being opened. Several operations may wait for the same.
    Snapshot(TxnId),
    /// The ends of those who have passed a lock on early, or of a large transaction whose heir it is.
    Commits(TxnId),
}

impl Hurdle {
    /// The transaction that waits.
    pub fn txn(self) -> TxnId {
        let (Self::Lock(txn, _)
        | Self::Log(txn)
        | Self::Call(txn, _)
        | Self::Snapshot(txn)
        | Self::Commits(txn)) = self;
        txn
    }
}

/// A store for the life of one connection.
///
/// Its driver says Hello, gives it every notice after Welcome, and sends what
/// [`Self::poll_request`] gives after every change and at [`Self::wake_at`]. The driver also runs
/// the handlers: it starts one for each Invoke, lets it [`Self::execute`] operations, sends its
/// Reply, and stops it at its transaction's Interrupt or End, when it still replies.
/// `now` is the time since any fixed moment.
pub struct Machine {
    host: HostId,
    durability: Durability,
    phase: Phase,
    values: Values,
    escrow: Escrow,
    parts: FxHashMap<TxnId, Part>,
    /// The sum of theirs.
    growth_bytes: u64,
    locks: LockTable,
    has_early_locks: bool,
    traces: Traces,
    order: CallOrder,
    /// By age and birth host, the tries whose calls fitted no serial order, and what their owners were told.
    tangled: BTreeMap<(u64, HostId), String>,
    ranges: Ranges,
    further_waits: FurtherWaits,
    results: Results,
    events: Events,
    endings: Endings,
    snapshots: Snapshots,
    writer: Writer,
    bookmarks: Bookmarks,
    /// Until it serves: the one for the preview that comes next, or for what Attached names.
    next_bookmark: Bookmark,
    requests: VecDeque<Request>,
    cleared: VecDeque<Hurdle>,
}

enum Phase {
    Attaching,
    /// With what an earlier connection has left, which the daemon has yet to confirm.
    Kept(Box<Recovery>),
    Recovering(Box<Recovery>),
    Serving,
}

/// One transaction's part here. Nobody else sees its writes, and an abort just forgets them.
#[derive(Default)]
struct Part {
    /// As of its last call.
    rank: Rank,
    writes: Writes,
    overlaps: Overlaps,
    flows: KeyRule,
    twins: Twins,
    /// Of its calls that are running.
    origins: FxHashMap<u64, Origin>,
    /// Those of its calls that may not write.
    read_only_calls: BTreeSet<u64>,
    /// What an earlier try was told, if its calls fitted no serial order.
    former_cycle: Option<String>,
    /// The counters for which it has adds in escrow. They stay there if it then overwrites one, since a
    /// checkpoint must still name them.
    counters: BTreeSet<Bytes>,
    /// The keys that an add is asking for, and of which the transaction has neither seen nor changed
    /// anything. So their locks may be given back. With each, how often that has been done.
    unused: BTreeMap<Bytes, u8>,
    /// The keys for which it has asked for more than a shared lock.
    claimed: Vec<Bytes>,
    /// It has had to wait for a scan.
    has_met_scan: bool,
    /// It has had to wait for a snapshot's pause, so later pauses spare it.
    was_paused: bool,
    /// There was no room left for its wait.
    is_displaced: bool,
    /// The most that its commit would add to the values.
    growth_bytes: u64,
    redo: Redo,
    /// Votes have been asked for, so readers elsewhere may have let go.
    late: bool,
    has_late_calls: bool,
    /// Its vote stands, and covers no further write.
    voted: bool,
    /// It broke a rule, whether or not its handler passed that on.
    doomed: bool,
    /// It has ended, and is being [cleared up](endings).
    is_ending: bool,
    /// So is the transaction whose locks it has inherited.
    awaits_predecessor: bool,
    has_waited: bool,
    /// The most others that it has met at one lock, since its last reply.
    ahead: usize,
    /// If it is a plan that makes its last calls here.
    passage: Option<Box<Passage>>,
}

impl Machine {
    /// An empty store, whose first request attaches as `name`.
    pub fn new(name: &str, options: impl Into<Options>) -> Self {
        let Options { durability, coordinator_log, early_locks } = options.into();
        let attach = Attach {
            takes_recalls: None,
            tag: TAG,
            name: name.into(),
            style: Style::TwoPhase.into(),
            ends_can_wait: Some(true),
            can_bequeath: Some(true),
            coordinator_log: Some(coordinator_log),
            prepares_when_asked: Some(true),
            can_interrupt: Some(coordinator_log),
            gives_snapshots: Some(true),
            marks_cuts: None,
            takes_previews: Some(durability == Durability::Recoverable),
            takes_bookmarks: Some(durability == Durability::Recoverable),
            bookmark: None,
            heeds_read_only: Some(true),
            passes_locks: early_locks.then_some(true),
            only_stands_by: None,
        };
        Self {
            host: 0,
            durability,
            phase: Phase::Attaching,
            values: Values::default(),
            escrow: Escrow::default(),
            parts: FxHashMap::default(),
            growth_bytes: 0,
            locks: LockTable::new(),
            has_early_locks: early_locks,
            traces: Traces::default(),
            order: CallOrder::default(),
            tangled: BTreeMap::new(),
            ranges: Ranges::default(),
            further_waits: FurtherWaits::default(),
            results: Results::default(),
            events: Events::default(),
            endings: Endings::default(),
            snapshots: Snapshots::new(name),
            writer: Writer::default(),
            bookmarks: Bookmarks::default(),
            next_bookmark: Bookmark::default(),
            requests: [attach.into()].into(),
            cleared: VecDeque::new(),
        }
    }

    /// Makes the ids of its events differ from those of any other store, in this cluster or another.
    pub fn with_random_event_ids(mut self) -> Self {
        self.events.serial = super::random() >> 1;
        self
    }

    /// Says where it runs, so that it knows a call that comes back from within one of its own.
    pub fn on_host(self, host: HostId) -> Self {
        Self { host, ..self }
    }

    /// Takes a notice. After an error the machine and its connection must be dropped.
    pub fn handle_notice(&mut self, notice: &Notice) -> Result<()> {
        match notice {
            Notice::Attached(attached) => self.attach(attached)?,
            Notice::Preview(preview) => self.take_preview(preview)?,
            Notice::Bookmark(bookmark) => self.take_bookmark(bookmark),
            Notice::Scanned(page) => self.take_page(page)?,
            Notice::Invoke(invoke) => self.join(invoke),
            Notice::Prepare(prepare) => self.vote(prepare.txn, prepare.keep_locks()),
            Notice::Interrupt(interrupt) => {
                self.locks.cancel_all(interrupt.txn);
                self.further_waits.note_change();
                self.withdraw_writes(interrupt.txn);
            }
            Notice::KeepLocks(keep) => self.keep_locks(keep.txn),
            Notice::End(end) => self.end(end.txn, end.committed, None),
            Notice::Bequeath(bequest) => self.bequeath(bequest),
            Notice::Forced(_) => self.writer.handle_forced(&mut self.requests),
            Notice::CheckpointWanted(_) => match &mut self.phase {
                Phase::Recovering(recovery) => recovery.checkpoint_wanted = true,
                _ => self.writer.want_checkpoint(),
            },
            Notice::Deadlock(notice) => {
                self.locks.handle_detector(notice);
                self.further_waits.handle_detector(notice, &self.locks, &self.ranges);
            }
            other => return Err(unexpected(other.clone())),
        }
        self.give_turn();
        Ok(())
    }

    /// Writes the transaction's redo so far, and returns the vote to offer with a Reply. That must
    /// follow what [`Self::poll_request`] now gives. A large transaction keeps to its pace instead.
    pub fn offer(&mut self, txn: TxnId) -> Option<Offer> {
        let part = self.parts.get_mut(&txn).filter(|part| !part.doomed && part.redo.is_small())?;
        self.writer.write_redo(txn, &mut part.redo, &mut self.requests);
        part.passage.iter_mut().for_each(|it| it.has_offered = true);
        // Recovery gives an adder only the lock that adders share.
        let only_added = |key: &&Bytes| self.locks.held_by(txn, key) == Some(Mode::Add);
        let logged =
            locks_for(&part.writes).count() + part.counters.iter().filter(only_added).count();
        let locks_are_logged = self.locks.held(txn) == logged || planted!("read-locks-logged");
        let (vote, has_waited) = (part.vote(self.durability), part.has_waited);
        Some(Offer { vote, locks_are_logged, has_waited })
    }

    /// An operation has stopped waiting for this hurdle.
    pub fn withdraw(&mut self, hurdle: Hurdle) {
        if let Hurdle::Lock(txn, ticket) = hurdle {
            self.locks.cancel(txn, ticket);
            self.further_waits.note_change();
        }
    }

    /// The next hurdle that is out of the way.
    pub fn poll_cleared(&mut self) -> Option<Hurdle> {
        if let Some((txn, ticket)) = self.further_waits.poll_displaced() {
            let hurdle = Hurdle::Lock(txn, ticket);
            self.parts.entry(txn).and_modify(|part| part.is_displaced = true);
            self.withdraw(hurdle);
            return Some(hurdle);
        }
        let grant = self.locks.poll_grant().map(|grant| Hurdle::Lock(grant.txn, grant.ticket));
        grant.or_else(|| self.cleared.pop_front())
    }

    /// The next request for the daemon.
    pub fn poll_request(&mut self, now: Duration) -> Option<Request> {
        if self.is_serving() {
            self.results.serving_since.get_or_insert(now);
        }
        self.end_pauses_that_are_due(now);
        self.end_slice_if_due(now);
        while let Some((txn, call)) = self.order.poll_woken(now) {
            self.cleared.push_back(Hurdle::Call(txn, call));
        }
        self.requests.pop_front().or_else(|| {
            let report = self.locks.poll_detector(now);
            let further = || self.further_waits.poll_detector(now, &self.locks, &self.ranges);
            report.or_else(further).map(Into::into)
        })
    }

    /// When [`Self::poll_request`] will have a wait to report or to end, or more of a large transaction to clear up.
    pub fn wake_at(&self) -> Option<Duration> {
        [self.locks.wake_at(), self.further_waits.wake_at(&self.ranges), self.order.wake_at()]
            .into_iter()
            .flatten()
            .chain(self.snapshots.wake_at())
            .chain(self.endings.wake_at())
            .min()
    }

    /// Whether an operation that did not wait has left the driver something to poll: an add may give
    /// a lock back, and a scan or a read may get in the way of a waiting write.
    pub fn needs_poll(&self) -> bool {
        self.locks.has_grants() || self.further_waits.needs_refresh(&self.ranges)
    }

    /// Whether a page of the log waits for [`Self::replay_backlog`].
    pub fn has_backlog(&self) -> bool {
        matches!(&self.phase, Phase::Recovering(recovery) if !recovery.backlog.is_empty())
    }

    /// Replays a page while the daemon reads the next. Optional: the next page's arrival does too.
    pub fn replay_backlog(&mut self) -> Result<()> {
        match &mut self.phase {
            Phase::Recovering(recovery) => recovery.replay_backlog(),
            _ => Ok(()),
        }
    }

    /// Whether it has recovered.
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving)
    }

    /// What has been committed.
    pub fn values(&self) -> &Values {
        &self.values
    }

    /// The most that a checkpoint would write, whichever open transactions commit.
    pub fn live_bytes(&self) -> u64 {
        self.values.bytes() + self.growth_bytes
    }

    /// Who holds and awaits what.
    pub fn locks(&self) -> &LockTable {
        &self.locks
    }

    /// The transactions that have not ended here, in no particular order.
    pub fn transactions(&self) -> impl Iterator<Item = TxnId> {
        self.parts.keys().copied()
    }

    /// The entries under a prefix that are committed, or that a transaction has written.
    fn stored_or_pending(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
        let stored = self.values.walk(prefix).take_while(move |(key, _)| key.starts_with(prefix));
        let writes = self.parts.values().flat_map(|part| &part.writes);
        let pending = writes.filter(move |(key, _)| key.starts_with(prefix));
        let pending = pending.filter_map(|(key, value)| Some((&key[..], value.as_deref()?)));
        stored.map(|(key, value)| (key, value.as_slice())).chain(pending)
    }

    fn join(&mut self, invoke: &Invoke) {
        self.finish_ending(invoke.txn);
        let part = self.parts.entry(invoke.txn).or_default();
        part.rank = Rank { age: invoke.age, marks: invoke.marks.into() };
        if invoke.late && !std::mem::replace(&mut part.has_late_calls, true) {
            // The owner's flows are over, and voters come after them all.
            part.flows = KeyRule::default();
        }
        part.late |= invoke.late;
        part.voted = false;
        if !part.doomed {
            part.former_cycle = self.tangled.get(&(invoke.age, invoke.txn.birth)).cloned();
        }
        self.snapshots.note_call(invoke);
        part.read_only_calls.extend(invoke.is_read_only().then_some(invoke.call));
        part.origins.insert(invoke.call, Origin::of(self.host, invoke));
        self.order.begin(invoke.txn, invoke.call, invoke.parent, invoke.timeout_ms);
        self.note_last_call(invoke);
    }

    fn vote(&mut self, txn: TxnId, keep_locks: bool) {
        self.finish_ending(txn);
        let part = self.parts.entry(txn).or_default();
        (part.late, part.voted) = (true, true);
        let vote = part.vote(self.durability);
        match vote {
            Vote::ReadOnly if keep_locks && !planted!("reader-lets-go-at-checkpoint") => {}
            Vote::Abort | Vote::ReadOnly => self.end(txn, false, None),
            _ => {
                while !part.redo.unwritten.is_empty() {
                    self.writer.write_redo(txn, &mut part.redo, &mut self.requests);
                }
            }
        }
        self.requests.push_back(Ballot { txn, vote: vote.into() }.into());
    }

    fn bequeath(&mut self, &Bequeath { txn, committed, heir }: &Bequeath) {
        self.finish_ending(txn);
        // A flow may have read before the checkpoint, and write after it.
        let flows = self.parts.get_mut(&txn).map(|it| std::mem::take(&mut it.flows));
        self.parts.entry(heir).or_default().flows = flows.unwrap_or_default();
        if !planted!("heir-without-locks") {
            self.locks.bequeath(txn, heir);
            self.ranges.bequeath(txn, heir);
            let claimed = self.parts.get(&txn).map(|part| part.claimed.clone());
            claimed.iter().flatten().for_each(|key| self.note_claim(heir, key));
        }
        self.snapshots.note_bequest(txn, heir);
        self.end(txn, committed, Some(heir));
    }

    fn give_turn(&mut self) {
        if self.bookmarks.wants_force() && self.writer.is_idle() && self.endings.is_empty() {
            self.writer.want_turn(Turn::Bookmark);
        }
        while let Some(turn) = self.writer.poll_turn() {
            match turn {
                Turn::Bookmark => {}
                Turn::Checkpoint => {
                    self.writer.write_chunk(&self.values, &self.escrow, &mut self.requests)
                }
                Turn::Transaction(txn) => {
                    let Some(part) = self.parts.get_mut(&txn).filter(|it| !it.is_ending) else {
                        continue;
                    };
                    self.writer.write_redo(txn, &mut part.redo, &mut self.requests);
                    if part.redo.backlog_bytes() > 0 {
                        self.writer.want_turn(turn);
                    }
                    self.cleared.push_back(Hurdle::Log(txn));
                }
            }
            self.writer.force(&mut self.requests);
            if self.bookmarks.are_given && self.endings.is_empty() {
                self.bookmarks.expect(self.place());
            }
        }
    }
}

impl Part {
    fn vote(&self, durability: Durability) -> Vote {
        match durability {
            _ if self.doomed => Vote::Abort,
            // A handler gave up a large write, and the daemon would not take so much at once.
            _ if self.redo.backlog_bytes() > PAYLOAD_BYTES_MAX => Vote::Abort,
            _ if self.writes.is_empty() && self.counters.is_empty() => Vote::ReadOnly,
            Durability::Volatile => Vote::Volatile,
            Durability::Recoverable => Vote::Recoverable,
        }
    }

    /// A flow of the handler of this call.
    fn user(&self, call: u64, flow: u32) -> User {
        User { origin: self.origins.get(&call).cloned().unwrap_or_default(), flow }
    }

    fn refuse(&mut self, abort: Abort) -> Stop {
        self.doomed = true;
        Stop::Aborted(abort)
    }

    fn allow_new_lock<T>(&mut self) -> Result<(), Step<T>> {
        if self.late && !planted!("late-locks") {
            return Err(self.doom("it needed a new lock while votes were collected"));
        }
        Ok(())
    }

    fn turn_away<T>(&mut self, why: &str) -> Step<T> {
        self.doomed = true;
        Step::Aborted(Abort::new(Reason::Overload, why))
    }

    fn doom<T>(&mut self, why: &str) -> Step<T> {
        self.doomed = true;
        Step::Aborted(Abort::new(Reason::Vetoed, why))
    }
}
