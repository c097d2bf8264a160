//! What a host's log adds up to: the state machine of its replica group.
//!
//! The ledger is small, and every replica keeps it in memory. It says which of each server's
//! records are still needed and what became of them, which transactions this host is in doubt
//! about, and which of those born here committed. The records themselves stay on disk. It also
//! holds the parts that other hosts have in those commits, and the news that this host has heard.

mod ballots;
mod by_host;
mod by_server;
mod copies;
mod cut;
mod decisions;
mod few;
mod held;
mod image;
mod imports;
mod news;
mod settlement;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, Lsn, Outcome, Stamp, TxnId,
    record::{
        BallotName, Data, Decided, Loss, Prepared, Record, Restoring, Run, ServiceCopy, Tail,
        Trust, Voided, Witnesses,
    },
};
use smallvec::SmallVec;
use smol_str::SmolStr;

pub use self::{
    ballots::Ballots,
    by_server::ByServer,
    copies::Copies,
    cut::Ledgers,
    decisions::Decisions,
    few::Few,
    held::Held,
    news::News,
    settlement::Settlement,
    watermarks::{Seen, Watermarks},
};

/// One server's records.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stream {
    /// The first that is still needed.
    pub tail: Lsn,
    /// The one after the last.
    pub next: Lsn,
    /// Their size.
    pub bytes: u64,
    /// Their size when the tail last moved.
    pub kept_bytes: u64,
    /// Those whose transactions aborted.
    pub aborted: BTreeSet<Lsn>,
    /// Each term in which some of them were logged, by the last of those.
    pub terms: Few<Lsn, u64>,
    /// The server used the coordinator log when it last attached, so other hosts may hold more.
    pub coordinator_log: bool,
    /// It kept state outside the log then, and marked the cuts of backups there.
    pub marks_cuts: bool,
    /// It used plain two-phase commit then, and so may have prepared work outside the log.
    pub prepares_outside: bool,
    /// An operator has retired it, and no process has attached since.
    pub is_retired: bool,
    /// Only some of its records have come from this backup so far.
    pub restoring: Option<u64>,
    /// The server knows each record by its LSN less this. It is 0 unless the records come from another host.
    pub shift: u64,
    /// They are the beginning of the copy that this stands for, and were all decided there.
    pub follows: Option<u64>,
}

/// A transaction that has records here and no fate yet.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Open {
    /// This host may have voted to commit it.
    pub prepared: bool,
    /// The branch that voted. Formats before 8 do not say.
    pub branch: Option<Stamp>,
    /// What it wrote at each server, in order. Of those that a tail has passed, at most the last is kept.
    pub records: Few<SmolStr, SmallVec<[Lsn; 2]>>,
    /// The servers that must not start again until it has ended.
    pub closed: BTreeSet<String>,
}

/// The sum of a prefix of one host's log.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    term: u64,
    streams: ByServer<Stream>,
    open: BTreeMap<TxnId, Open>,
    decisions: Decisions,
    ballots: Ballots,
    news: News,
    witnesses: Option<Witnesses>,
    trusted: BTreeMap<HostId, u64>,
    held: Held,
    watermarks: Watermarks,
    copies: Copies,
}

impl Ledger {
    /// Applies a committed entry, also one without records.
    pub fn apply(&mut self, term: u64, records: impl IntoIterator<Item = Record>) {
        self.term = term;
        let mut records = records.into_iter().peekable();
        let is_batch = records.peek().is_some();
        for record in records {
            match record {
                Record::Data(data) => self.append(data),
                Record::Tail(tail) => self.move_tail(&tail),
                Record::Prepared(prepared) => self.prepare(prepared),
                Record::Voided(voided) => self.void(&voided),
                Record::Ended(ended) => self.end(ended.txn, ended.committed),
                Record::Decided(decided) => self.decide(decided),
                Record::Milestone(milestone) => self.decisions.mark(milestone),
                Record::Forget(forget) => {
                    self.decisions.forget(&forget);
                    self.held.forget(&self.decisions);
                }
                Record::Enrolled(enrolled) => {
                    let stream = self.streams.get_or_default(&enrolled.server);
                    stream.coordinator_log = enrolled.coordinator_log;
                    stream.marks_cuts = enrolled.marks_cuts();
                    stream.prepares_outside = enrolled.prepares_outside();
                    stream.is_retired = enrolled.is_retired();
                }
                Record::Trust(Trust { birth, term: Some(term) }) => {
                    self.trusted.insert(birth, term);
                }
                Record::Trust(withdrawal) => drop(self.trusted.remove(&withdrawal.birth)),
                Record::Released(released) => self.held.release(&released),
                Record::News(row) => _ = self.news.merge(&row),
                Record::Witnesses(witnesses) => self.set_witnesses(&witnesses),
                Record::Restoring(restoring) => self.restore(&restoring),
                Record::Yielded(yielded) => self.copies.count_yield(&yielded.server),
                Record::Adopted(adopted) => self.adopt(&adopted),
                Record::Discarded(discarded) => self.copies.discard(&discarded.server),
                Record::Importing(importing) => self.import(&importing),
                Record::Pledge(_) | Record::Ceiling(_) | Record::Cut(_) => {}
                Record::Run(run) => self.watermarks.begin_run(&run),
                Record::Seen(mark) => self.watermarks.see(mark),
                Record::Loss(loss) => self.watermarks.note_loss(loss),
                Record::LossesAccepted(_) => self.watermarks.accept_losses(),
            }
        }
        if is_batch {
            self.watermarks.count_batch();
        }
    }

    /// What became of a transaction born on this ledger's host. An old ledger knows less, but is
    /// never wrong: after an entry of a later term, no decision of an earlier one can follow.
    pub fn outcome(&self, txn: TxnId) -> Outcome {
        match self.decisions.outcome(txn.stamp()) {
            Some(outcome) => outcome,
            None if txn.term < self.term => Outcome::Aborted,
            None => Outcome::Undecided,
        }
    }

    /// A server's records, if it ever attached.
    pub fn stream(&self, server: &str) -> Option<&Stream> {
        self.streams.get(server)
    }

    /// What the log says of the services that fail over.
    pub fn copies(&self) -> &Copies {
        &self.copies
    }

    /// The copy of a service that this server's records are, or last were.
    pub fn copy(&self, server: &str) -> Option<&ServiceCopy> {
        self.copies.get(server)
    }

    /// The number of that copy, if it is whole.
    pub fn copy_number(&self, server: &str) -> Option<u64> {
        self.copy(server).filter(|it| it.is_whole).map(|it| it.number)
    }

    /// Whether this record, found in an entry of `term`, is one that a server still needs. A record
    /// that was never committed may have had the same name, but not in the same term.
    pub fn names(&self, data: &Data, term: u64) -> bool {
        let stream = self.stream(&data.server).filter(|stream| stream.tail <= data.lsn);
        let logged_in = stream.and_then(|stream| stream.terms.entries_from(&data.lsn).first());
        logged_in.is_some_and(|&(_, logged_in)| {
            logged_in == term || planted!("namesake-is-kept") && logged_in > term
        })
    }

    /// False if this cannot be the sum of a log that begins with the earlier ledger's.
    pub fn extends(&self, earlier: &Self) -> bool {
        let goes_on = |(server, old): (&String, &Stream)| {
            self.stream(server).is_some_and(|new| {
                let term_of = |lsn| new.terms.entries_from(lsn).first().map(|(_, term)| term);
                let mut kept = old.terms.entries_from(&new.tail).iter();
                old.next <= new.next && kept.all(|(lsn, term)| term_of(lsn) == Some(term))
            })
        };
        earlier.term <= self.term
            && earlier.streams.iter().all(goes_on)
            && self.decisions.extends(&earlier.decisions)
    }

    /// Takes back a server's records from `first` on. Only the last resort does that.
    pub fn abort_from(&mut self, server: &str, first: Lsn) {
        if let Some(stream) = self.streams.get_mut(server) {
            stream.aborted.extend(first..stream.next);
        }
    }

    /// The term of the last entry.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// Which of its host's votes the log holds.
    pub fn ballots(&self) -> &Ballots {
        &self.ballots
    }

    /// The news that its host has logged.
    pub fn news(&self) -> &News {
        &self.news
    }

    /// The replicas whose memory may have proved entries that follow this ledger's.
    pub fn witnesses(&self) -> Option<&Witnesses> {
        self.witnesses.as_ref()
    }

    /// Whether the log may lack entries of an earlier term that were proved. See the core's `fencing`.
    pub fn has_gap(&self) -> bool {
        self.gap_term().is_some()
    }

    /// The last term of which the log may lack such entries. All later votes were forced.
    pub fn gap_term(&self) -> Option<u64> {
        let witnessed = self.witnesses.as_ref().map(|it| it.term).filter(|&it| it < self.term);
        // Formats before 8 do not say.
        if self.trusted.is_empty() { witnessed } else { Some(u64::MAX) }
    }

    /// Whether the log holds a ballot that some other host has used.
    pub fn has_ballot(&self, name: BallotName) -> bool {
        self.ballots.contains(name) || self.gap_term().is_some_and(|it| it < name.position.term)
    }

    /// Every server that ever attached, by name.
    pub fn streams(&self) -> &ByServer<Stream> {
        &self.streams
    }

    /// Whether a server may keep its state elsewhere, as in a database. None such uses the coordinator log.
    pub fn may_have_outside_state(&self) -> bool {
        (self.streams.values())
            .any(|it| it.prepares_outside || !it.coordinator_log && it.tail < it.next)
    }

    /// The servers that may have data in the log. A store's first commits may be only in other hosts' logs so far.
    pub fn servers_with_data(&self) -> impl Iterator<Item = &String> {
        let streams = self.streams.iter().filter(|(_, it)| it.tail < it.next || it.coordinator_log);
        streams.map(|(server, _)| server)
    }

    /// What became of the transaction of a record, if a server still needs that record.
    pub fn fate(&self, record: &Data) -> Option<Outcome> {
        let stream = self.stream(&record.server)?;
        let txn = record.txn.filter(|_| (stream.tail..stream.next).contains(&record.lsn))?;
        Some(match self.open.contains_key(&txn) {
            _ if stream.aborted.contains(&record.lsn) => Outcome::Aborted,
            true => Outcome::Undecided,
            false => Outcome::Committed,
        })
    }

    /// The transactions that have records here and no fate yet.
    pub fn open(&self) -> &BTreeMap<TxnId, Open> {
        &self.open
    }

    /// The transactions born here that committed.
    pub fn decisions(&self) -> &Decisions {
        &self.decisions
    }

    /// The birth hosts that may hold unlogged votes which this host gave under a format before 8.
    pub fn trusted(&self) -> &BTreeMap<HostId, u64> {
        &self.trusted
    }

    /// The parts that other hosts have in the commits decided here.
    pub fn held(&self) -> &Held {
        &self.held
    }

    /// How far this log has come, and what it has seen of others.
    pub fn watermarks(&self) -> &Watermarks {
        &self.watermarks
    }

    /// For a log that goes into a new cluster, whose operator has accepted all but these losses.
    pub fn reset_watermarks(&mut self, host: HostId, losses: impl Iterator<Item = Loss>) {
        self.watermarks = Watermarks::default();
        // Its guardians must be able to name its end, even if its host never runs.
        self.watermarks.begin_run(&Run { host, id: 0, generation: 0 });
        // What a stream follows is named by a generation too.
        self.streams.values_mut().for_each(|stream| stream.follows = None);
        losses.for_each(|loss| self.watermarks.note_loss(loss));
    }

    /// For a log that goes into a new cluster of so many hosts. Nobody would answer a fence for the others.
    pub fn forget_hosts_from(&mut self, first: HostId) {
        let rows = std::mem::take(&mut self.news);
        rows.rows().filter(|row| row.host < first).for_each(|row| _ = self.news.merge(&row));
        self.trusted.retain(|&birth, _| birth < first);
        let held = std::mem::take(&mut self.held);
        held.iter().filter(|it| it.host < first).for_each(|it| self.held.insert(it.clone()));
    }

    fn append(&mut self, data: Data) {
        let stream = self.streams.get_or_default(&data.server);
        stream.next = data.lsn.saturating_add(1);
        stream.terms.remove_last_if(|&term| term == self.term);
        *stream.terms.get_or_default(data.lsn) = self.term;
        stream.bytes = stream.bytes.saturating_add(data.data.len() as u64);
        if data.void {
            stream.aborted.insert(data.lsn);
        } else if let Some(txn) = data.txn.filter(|_| !data.is_committed()) {
            let records = &mut self.open.entry(txn).or_default().records;
            records.get_or_default(data.server.into()).push(data.lsn);
        }
    }

    fn restore(&mut self, &Restoring { ref server, first, source }: &Restoring) {
        let empty = Stream { tail: first, next: first, ..Stream::default() };
        self.streams.get_or_insert_with(server, || empty).restoring = source;
    }

    fn prepare(&mut self, prepared: Prepared) {
        let open = self.open.entry(prepared.txn).or_default();
        open.prepared = true;
        open.closed.extend(prepared.closed);
        if let Some(name) = prepared.name {
            open.branch = Some(name.branch);
            self.ballots.insert(name);
        }
        if let Some(term) = self.gap_term() {
            self.ballots.keep_last_after(term);
        }
        self.ballots.complete(prepared.complete_through.unwrap_or_default());
    }

    fn void(&mut self, Voided { txn, server, from }: &Voided) {
        let lsns = self.open.get_mut(txn).and_then(|open| open.records.get_mut(server.as_str()));
        if let Some((lsns, stream)) = lsns.zip(self.streams.get_mut(server)) {
            let voided = lsns.drain(lsns.partition_point(|lsn| lsn < from)..);
            stream.aborted.extend(voided.filter(|&lsn| lsn >= stream.tail));
        }
    }

    /// One that was proposed again in a later term knows nothing of the gap before that term.
    fn set_witnesses(&mut self, witnesses: &Witnesses) {
        if witnesses.term == self.term || planted!("witnesses-of-an-old-term") {
            if self.has_gap() {
                self.ballots.complete(self.ballots.last());
            }
            self.witnesses = Some(witnesses.clone()).filter(|it| !it.incarnations.is_empty());
            self.trusted.clear();
            self.ballots.complete(Stamp { term: self.term, sequence: 0 });
        }
    }

    fn move_tail(&mut self, tail: &Tail) {
        let stream = self.streams.get_or_default(&tail.server);
        stream.tail = tail.lsn;
        stream.bytes = tail.kept_bytes;
        stream.kept_bytes = tail.kept_bytes;
        stream.aborted = stream.aborted.split_off(&tail.lsn);
        stream.terms.remove_below(&tail.lsn);
        // No tail should pass these. But a server's limit counts only from there on, so they must not pile up.
        for lsns in self.open.values_mut().filter_map(|open| open.records.get_mut(&*tail.server)) {
            let passed = lsns.iter().take_while(|&&lsn| lsn < tail.lsn).count();
            lsns.drain(..passed.min(lsns.len().saturating_sub(1)));
            if lsns.capacity() > 4 * lsns.len() {
                lsns.shrink_to_fit();
            }
        }
    }

    /// In a later term a guardian may already have answered "aborted", so the decision is void.
    fn decide(&mut self, Decided { txn, parts, receipt }: Decided) {
        let committed = txn.term == self.term || planted!("commit-in-later-term");
        if committed {
            self.decisions.insert(txn.stamp());
            if let Some(sequence) = receipt {
                self.decisions.insert(Stamp { term: txn.term, sequence });
            }
            parts.into_iter().for_each(|part| self.held.insert(part));
        }
        self.end(txn, committed);
    }

    fn end(&mut self, txn: TxnId, committed: bool) {
        let Some(open) = self.open.remove(&txn) else { return };
        if committed {
            return;
        }
        for (server, lsns) in open.records.entries() {
            if let Some(stream) = self.streams.get_mut(server) {
                stream.aborted.extend(lsns.iter().filter(|&&lsn| lsn >= stream.tail));
            }
        }
    }
}
