//! All of the store's logic, with no I/O and no clock.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    Abort, Lsn, Reason, Style, TxnId, Vote,
    local::{Attach, Attached, Ballot, Bequeath, Invoke, Notice, Ready, Request, Scan, Scanned},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{
    Durability, Options, Values, Writes,
    recovery::{InDoubt, Recovery},
    values::entry_bytes,
    writer::{Redo, TAG, Turn, Writer},
};
use crate::{
    Error, Result,
    link::unexpected,
    locks::{Acquired, LockTable, Mode, Rank, Reporter, Ticket},
    server::Offer,
};

/// What a handler asks of the store. The store keeps the bytes that it is given.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Reads a key under a lock of this mode.
    Read(Bytes, Mode),
    /// Gives a key a value or deletes it. Both hold [`super::ENTRY_BYTES_MAX`] at most, together.
    Write(Bytes, Option<Bytes>),
}

/// How far an operation got.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub enum Step {
    /// It is done. A read has its value.
    Done(Option<Bytes>),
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
}

/// A store for the life of one connection.
///
/// Its driver says Hello, gives it every notice after Welcome, and sends what
/// [`Self::poll_request`] gives after every change and at [`Self::wake_at`]. The driver also runs
/// the handlers: it starts one for each Invoke, lets it [`Self::execute`] operations, sends its
/// Reply, and stops it at its transaction's Interrupt or End, when it still replies.
/// `now` is the time since any fixed moment.
pub struct Machine {
    durability: Durability,
    phase: Phase,
    values: Values,
    parts: FxHashMap<TxnId, Part>,
    /// The sum of theirs.
    growth_bytes: u64,
    locks: LockTable,
    writer: Writer,
    requests: VecDeque<Request>,
    cleared: VecDeque<Hurdle>,
}

enum Phase {
    Attaching,
    Recovering(Box<Recovery>),
    Serving,
}

/// One transaction's part here. Nobody else sees its writes, and an abort just forgets them.
#[derive(Default)]
struct Part {
    /// As of its last call.
    rank: Rank,
    writes: Writes,
    /// The most that its commit would add to the values.
    growth_bytes: u64,
    redo: Redo,
    /// Votes have been asked for, so readers elsewhere may have let go.
    late: bool,
    /// Its vote stands, and covers no further write.
    voted: bool,
    /// It broke a rule, whether or not its handler passed that on.
    doomed: bool,
    has_waited: bool,
}

impl Machine {
    /// An empty store, whose first request attaches as `name`.
    pub fn new(name: &str, options: impl Into<Options>) -> Self {
        let Options { durability, coordinator_log } = options.into();
        let attach = Attach {
            tag: TAG,
            name: name.into(),
            style: Style::TwoPhase.into(),
            ends_can_wait: Some(true),
            can_bequeath: Some(true),
            coordinator_log: Some(coordinator_log),
            prepares_when_asked: Some(true),
            can_interrupt: Some(coordinator_log),
        };
        Self {
            durability,
            phase: Phase::Attaching,
            values: Values::default(),
            parts: FxHashMap::default(),
            growth_bytes: 0,
            locks: LockTable::new(),
            writer: Writer::default(),
            requests: [attach.into()].into(),
            cleared: VecDeque::new(),
        }
    }

    /// Takes a notice. After an error the machine and its connection must be dropped.
    pub fn handle_notice(&mut self, notice: &Notice) -> Result<()> {
        match notice {
            Notice::Attached(attached) => self.attach(attached)?,
            Notice::Scanned(page) => self.take_page(page)?,
            Notice::Invoke(invoke) => self.join(invoke),
            Notice::Prepare(prepare) => self.vote(prepare.txn, prepare.keep_locks()),
            Notice::Interrupt(interrupt) => self.locks.cancel_all(interrupt.txn),
            Notice::End(end) => self.end(end.txn, end.committed),
            Notice::Bequeath(bequest) => self.bequeath(bequest),
            Notice::Forced(_) => self.writer.handle_forced(&mut self.requests),
            Notice::CheckpointWanted(_) => match &mut self.phase {
                Phase::Recovering(recovery) => recovery.checkpoint_wanted = true,
                _ => self.writer.want_checkpoint(),
            },
            Notice::Deadlock(notice) => self.locks.handle_detector(notice),
            other => return Err(unexpected(other.clone())),
        }
        self.give_turn();
        Ok(())
    }

    /// Takes an operation as far as it goes without waiting.
    pub fn execute(&mut self, now: Duration, txn: TxnId, operation: &Operation) -> Step {
        let Some(part) = self.parts.get_mut(&txn) else {
            return Step::Aborted(Abort::new(Reason::Vetoed, "it has let go of this store"));
        };
        let (key, mode) = match operation {
            Operation::Read(key, mode) => (key, *mode),
            Operation::Write(..) if part.voted => return part.doom("it wrote after its vote"),
            Operation::Write(key, _) => (key, Mode::Exclusive),
        };
        if !self.locks.holds(txn, key, mode) {
            if part.late && !planted!("late-locks") {
                return part.doom("it needed a new lock while votes were collected");
            }
            if self.locks.turns_away(now, txn, key, mode, part.rank.marks) {
                part.doomed = true;
                return Step::Aborted(Abort::new(Reason::Overload, "a lock's queue is too long"));
            }
            if let Acquired::Waiting(ticket) =
                self.locks.acquire(now, txn, part.rank, key.clone(), mode)
            {
                part.has_waited = true;
                return Step::Wait(Hurdle::Lock(txn, ticket));
            }
        }
        let Operation::Write(_, value) = operation else {
            let own = part.writes.get(key).cloned();
            return Step::Done(own.unwrap_or_else(|| self.values.get(key).cloned()));
        };
        if part.redo.unwritten.is_full() {
            self.writer.want_turn(Turn::Transaction(txn));
            self.give_turn();
            return Step::Wait(Hurdle::Log(txn));
        }
        if self.durability == Durability::Recoverable {
            part.redo.unwritten.push((key, value.as_deref()));
        }
        let old_bytes = entry_bytes(key.len(), self.values.get(key));
        let growth_bytes = entry_bytes(key.len(), value.as_ref()).saturating_sub(old_bytes);
        part.growth_bytes += growth_bytes;
        self.growth_bytes += growth_bytes;
        part.writes.insert(key.clone(), value.clone());
        Step::Done(None)
    }

    /// Writes the transaction's redo so far, and returns the vote to offer with a Reply. That must
    /// follow what [`Self::poll_request`] now gives. A large transaction keeps to its pace instead.
    pub fn offer(&mut self, txn: TxnId) -> Option<Offer> {
        let part = self.parts.get_mut(&txn).filter(|part| !part.doomed && part.redo.is_small())?;
        self.writer.write_redo(txn, &mut part.redo, &mut self.requests);
        let locks_are_logged =
            self.locks.held(txn) == part.writes.len() || planted!("read-locks-logged");
        let (vote, has_waited) = (part.vote(self.durability), part.has_waited);
        Some(Offer { vote, locks_are_logged, has_waited })
    }

    /// An operation has stopped waiting for this hurdle.
    pub fn withdraw(&mut self, hurdle: Hurdle) {
        if let Hurdle::Lock(txn, ticket) = hurdle {
            self.locks.cancel(txn, ticket);
        }
    }

    /// The next hurdle that is out of the way.
    pub fn poll_cleared(&mut self) -> Option<Hurdle> {
        let grant = self.locks.poll_grant().map(|grant| Hurdle::Lock(grant.txn, grant.ticket));
        grant.or_else(|| self.cleared.pop_front())
    }

    /// The next request for the daemon.
    pub fn poll_request(&mut self, now: Duration) -> Option<Request> {
        self.requests.pop_front().or_else(|| self.locks.poll_detector(now).map(Into::into))
    }

    /// When [`Self::poll_request`] will have a wait to report.
    pub fn wake_at(&self) -> Option<Duration> {
        self.locks.wake_at()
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

    fn attach(&mut self, attached: &Attached) -> Result<()> {
        let has_records = attached.tail < attached.next;
        if has_records && self.durability == Durability::Volatile {
            return Err(Error::Unrecoverable("a volatile store's name has records".into()));
        }
        self.phase = Phase::Recovering(Recovery::new(attached).into());
        self.scan_or_serve(has_records.then_some(attached.tail))
    }

    fn take_page(&mut self, page: &Scanned) -> Result<()> {
        self.replay_backlog()?;
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.backlog.clone_from(&page.records);
        }
        self.scan_or_serve(page.next)
    }

    fn scan_or_serve(&mut self, from: Option<Lsn>) -> Result<()> {
        if let Some(from) = from {
            self.requests.push_back(Scan { tag: TAG, from, limit: None, txn: None }.into());
            return Ok(());
        }
        self.replay_backlog()?;
        if let Phase::Recovering(mut recovery) = std::mem::replace(&mut self.phase, Phase::Serving)
        {
            let unfinished = recovery.finish();
            let undecided = recovery.in_doubt.values().filter_map(|txn| txn.first).collect();
            self.writer = Writer::new(recovery.next, undecided, unfinished);
            self.values = recovery.values;
            recovery.in_doubt.into_iter().try_for_each(|(txn, part)| self.restore(txn, part))?;
            self.requests.push_back(Ready {}.into());
            if recovery.checkpoint_wanted {
                self.writer.want_checkpoint();
            }
        }
        Ok(())
    }

    /// Read locks need not come back: a transaction that has voted reads nothing new.
    fn restore(&mut self, txn: TxnId, InDoubt { writes, first }: InDoubt) -> Result<()> {
        if !writes.keys().all(|key| {
            planted!("locks-not-retaken")
                || self.locks.try_acquire(txn, key.clone(), Mode::Exclusive)
        }) {
            return Err(Error::Unrecoverable(format!("{txn} shares a key with another in doubt")));
        }
        let redo = Redo { first, ..Redo::default() };
        let growth_bytes =
            writes.iter().map(|(key, value)| entry_bytes(key.len(), value.as_ref())).sum();
        self.growth_bytes += growth_bytes;
        let part = Part { writes, growth_bytes, redo, late: true, voted: true, ..Part::default() };
        self.parts.insert(txn, part);
        Ok(())
    }

    fn join(&mut self, invoke: &Invoke) {
        let part = self.parts.entry(invoke.txn).or_default();
        part.rank = Rank { age: invoke.age, marks: invoke.marks.into() };
        part.late |= invoke.late;
        part.voted = false;
    }

    fn vote(&mut self, txn: TxnId, keep_locks: bool) {
        let part = self.parts.entry(txn).or_default();
        (part.late, part.voted) = (true, true);
        let vote = part.vote(self.durability);
        match vote {
            Vote::ReadOnly if keep_locks && !planted!("reader-lets-go-at-checkpoint") => {}
            Vote::Abort | Vote::ReadOnly => self.end(txn, false),
            _ => self.writer.write_redo(txn, &mut part.redo, &mut self.requests),
        }
        self.requests.push_back(Ballot { txn, vote: vote.into() }.into());
    }

    fn end(&mut self, txn: TxnId, committed: bool) {
        let Some(part) = self.parts.remove(&txn) else { return };
        self.growth_bytes -= part.growth_bytes;
        if committed {
            for (key, value) in part.writes {
                self.writer.note_commit(&key);
                self.values.set(key, value);
            }
        }
        self.writer.retire(&part.redo);
        self.locks.release(txn);
    }

    fn bequeath(&mut self, &Bequeath { txn, committed, heir }: &Bequeath) {
        self.parts.entry(heir).or_default();
        if !planted!("heir-without-locks") {
            self.locks.bequeath(txn, heir);
        }
        self.end(txn, committed);
    }

    fn give_turn(&mut self) {
        while let Some(turn) = self.writer.poll_turn() {
            match turn {
                Turn::Checkpoint => self.writer.write_chunk(&self.values, &mut self.requests),
                Turn::Transaction(txn) => {
                    let Some(part) = self.parts.get_mut(&txn) else { continue };
                    self.writer.write_redo(txn, &mut part.redo, &mut self.requests);
                    self.writer.force(&mut self.requests);
                    self.cleared.push_back(Hurdle::Log(txn));
                }
            }
        }
    }
}

impl Part {
    fn vote(&self, durability: Durability) -> Vote {
        match durability {
            _ if self.doomed => Vote::Abort,
            _ if self.writes.is_empty() => Vote::ReadOnly,
            Durability::Volatile => Vote::Volatile,
            Durability::Recoverable => Vote::Recoverable,
        }
    }

    fn doom(&mut self, why: &str) -> Step {
        self.doomed = true;
        Step::Aborted(Abort::new(Reason::Vetoed, why))
    }
}
