//! The ward's side of its own log: it gathers records into batches, keeps each batch until it is in
//! the ledger, and tells when forces and confirmations are done. A batch that is sealed only for a
//! [proof](super::witnessing) is *lazy*: it reaches the disks with the next force.
//!
//! Batches are proposed only while the ward is *open*: it leads, lacks no record, and has applied
//! an entry of its own term. By then the fate of every earlier entry is settled, so the last batch in
//! the ledger says exactly which ones Raft dropped.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId, TxnId,
    peer::Proof,
    record::{Data, Ended, Pledge, Record, RecordFrame, Watermark},
    replica::{Batch, BatchId},
};
use bytes::Bytes;
use prost::Message;

use super::{
    Event, LINGER, Ticket, Turn,
    group::{Condition, Group},
    haste::{HASTE_BYTES_MAX, Haste, Urgent},
};
use crate::{Fatal, Output, Time};

/// How long a record that is no part of a commit waits for a force. A scan may look for it, or it may
/// free space.
const LINGER_BRIEFLY: Duration = Duration::from_millis(50);

/// Raft stops sending when many appends have no answer, and lazy ones get none.
const LAZY_BATCHES_MAX: u64 = 24;

#[derive(Default)]
pub struct Writer {
    run: u64,
    batch_bytes_max: usize,
    /// The term in which the ward is open.
    open: Option<u64>,
    /// When it was last deposed.
    closed_at: Option<Time>,
    /// The last batch of earlier runs, known once the ward has been open.
    inherited: Option<BatchId>,
    /// The epoch in which it was last open.
    open_epoch: u64,

    /// Records that wait for another to take them along, each under the host that it is about.
    riders: BTreeMap<HostId, Record>,
    gathered: Vec<RecordFrame>,
    gathered_bytes: usize,
    /// Those whom the guardians are to tell of the batch that is being gathered.
    listeners: Vec<HostId>,
    urgent: Urgent,
    /// When the records so far are forced, even if nobody asks for that.
    force_at: Option<Time>,
    /// The last batch that is not lazy.
    last_forced: u64,
    /// The batches after the first `settled`, which are in the ledger.
    sealed: VecDeque<Bytes>,
    sealed_bytes: usize,
    settled: u64,
    /// The checksums of the entries in which sealed batches have been proposed in this term.
    proposed: VecDeque<Option<u32>>,

    last_ticket: Ticket,
    /// With the number of the batch that each waits for.
    forces: VecDeque<(Ticket, u64)>,
    /// With the number of the batch whose entry each waits for.
    proofs: VecDeque<(Ticket, u64)>,
    /// With the round of polls that each waits for.
    confirmations: VecDeque<(Ticket, u64)>,
    /// The last confirmation that has no round yet.
    unpolled: Option<Ticket>,
    /// How many records, since the last flush.
    has_written: u64,
    /// Among those records was something that is no part of a commit.
    has_written_news: bool,
    has_forced: bool,
    /// The records that wait for proofs are to leave with the next flush.
    are_proofs_due: bool,
}

impl Writer {
    pub fn new(run: u64, batch_bytes_max: usize) -> Self {
        Self { run, batch_bytes_max, ..Self::default() }
    }

    pub fn run(&self) -> u64 {
        self.run
    }

    pub fn has_opened(&self) -> bool {
        self.inherited.is_some()
    }

    pub fn was_deposed_within(&self, now: Time, span: Duration) -> bool {
        self.open.is_none() && self.closed_at.is_some_and(|at| now.since(at) < span)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.gathered_bytes + self.sealed_bytes
    }

    pub fn write(&mut self, record: Record) {
        while let Some((_, rider)) = self.riders.pop_first() {
            self.gather(rider);
        }
        self.has_written_news |= !is_part_of_a_commit(&record);
        self.gather(record);
        self.has_written += 1;
    }

    pub fn write_together(&mut self, records: impl IntoIterator<Item = Record>) {
        let mut records = records.into_iter();
        records.next().into_iter().for_each(|first| self.write(first));
        // A frame has room for a little more than a batch.
        for record in records {
            self.gathered_bytes += record.encoded_len();
            self.gathered.push(RecordFrame { record: Some(record) });
        }
    }

    pub fn write_with_next(&mut self, about: HostId, record: Record) {
        self.riders.insert(about, record);
    }

    fn gather(&mut self, record: Record) {
        let frame = RecordFrame { record: Some(record) };
        let bytes = frame.encoded_len();
        if bytes > self.room() {
            self.seal();
            // Only a force makes room for more.
            self.last_forced = self.last_sealed();
        }
        self.gathered.push(frame);
        self.gathered_bytes += bytes;
    }

    /// How many more bytes fit the batch that is being gathered.
    fn room(&self) -> usize {
        self.batch_bytes_max.saturating_sub(self.gathered_bytes + 5 * self.listeners.len())
    }

    pub fn hurry(&mut self, haste: Haste) {
        self.urgent.hurry(self.last_batch(), haste);
    }

    pub fn watch(&mut self, watcher: HostId, txn: TxnId, ballots: &[u32]) {
        self.urgent.watch(self.last_batch(), watcher, txn, ballots);
    }

    pub fn has_announced(&self, mark: &Watermark) -> bool {
        self.urgent.has_announced(mark)
    }

    pub fn last_ticket(&self) -> Ticket {
        self.last_ticket
    }

    pub fn force(&mut self) -> Ticket {
        if self.gathered.is_empty() && self.last_forced.max(self.settled) < self.last_sealed() {
            // Replicas sync only for an entry, so lazy ones need one more after them.
            self.gather(Pledge::default().into());
        }
        let batch = self.last_batch();
        let ticket = self.next_ticket();
        self.forces.pop_back_if(|&mut (_, awaited)| awaited == batch);
        self.forces.push_back((ticket, batch));
        self.has_forced = true;
        ticket
    }

    /// To be called right after a record is written. A force with this ticket or a later one covers it too.
    pub fn prove(&mut self, listener: HostId) -> Ticket {
        assert!(!self.gathered.is_empty(), "a proof is of a record");
        if !self.listeners.contains(&listener) {
            self.listeners.push(listener);
        }
        let (batch, ticket) = (self.last_batch(), self.next_ticket());
        self.proofs.pop_back_if(|&mut (_, awaited)| awaited == batch);
        self.proofs.push_back((ticket, batch));
        ticket
    }

    pub fn send_proofs(&mut self) {
        self.are_proofs_due = true;
    }

    pub fn has_unsent_proofs(&self) -> bool {
        !self.listeners.is_empty()
    }

    /// The term in which the ward is open.
    pub fn open_term(&self) -> Option<u64> {
        self.open
    }

    /// Whether some record has no force that is asked for.
    pub fn has_unforced(&self) -> bool {
        self.last_forced.max(self.settled) < self.last_batch()
    }

    /// Whether some confirmation has no round of polls yet.
    pub fn has_unpolled(&self) -> bool {
        self.unpolled.is_some()
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    pub fn last_batch(&self) -> u64 {
        self.last_sealed() + u64::from(!self.gathered.is_empty())
    }

    pub fn confirm(&mut self) -> Ticket {
        let ticket = self.next_ticket();
        *self.unpolled.insert(ticket)
    }

    pub fn flush(&mut self, group: &mut Group, turn: &mut Turn) {
        if self.has_written > 0 {
            turn.out.add("records", std::mem::take(&mut self.has_written));
            let is_news = std::mem::take(&mut self.has_written_news);
            let until = turn.now + if is_news { LINGER_BRIEFLY } else { LINGER };
            self.force_at = self.force_at.into_iter().chain([until]).min();
        }
        self.seal_if_due(group, turn);
        if self.open.is_some() {
            self.propose(group, turn);
            if let Some(ticket) = self.unpolled.take() {
                turn.out.count("confirmations");
                self.confirmations.push_back((ticket, group.poll_all(turn)));
            }
        }
        self.observe(group, turn);
    }

    fn seal_if_due(&mut self, group: &Group, turn: &mut Turn) {
        let is_asked = self.has_forced;
        let has_proofs = std::mem::take(&mut self.are_proofs_due) && !self.listeners.is_empty();
        // A handover waits until all entries are committed, which lazy ones never are by themselves.
        let is_due = self.force_at.is_some_and(|at| at <= turn.now)
            || group.moving().is_some() && self.has_unforced()
            || has_proofs
                && (self.last_batch() > self.last_forced + LAZY_BATCHES_MAX
                    || self.backlog_bytes() > self.batch_bytes_max);
        if is_asked || is_due {
            turn.out.count(if is_asked { "forces" } else { "forces_unasked" });
            if !is_asked {
                self.force();
            }
            self.seal();
            (self.last_forced, self.force_at, self.has_forced) = (self.last_sealed(), None, false);
        } else if has_proofs {
            turn.out.count("lazy_batches");
            self.seal();
        }
    }

    /// Reports what the group has achieved.
    pub fn observe(&mut self, group: &mut Group, turn: &mut Turn) {
        let last_batch = group.store.last_batch;
        if group.condition < Condition::RolledBack
            && self.has_forgotten(last_batch, group.store.last_batch_checksum)
        {
            group.note_set_back(turn);
        }
        if group.condition >= Condition::RolledBack {
            return self.close(turn);
        }
        if last_batch.run == self.run {
            self.settle(last_batch.number);
        } else if self.inherited.is_some_and(|inherited| inherited != last_batch) {
            // Former members may have elected it in an epoch that had ended. That batch is then a forerunner's.
            if self.open_epoch < group.roster().epoch && self.settled == 0 {
                group.halt(turn);
                return self.close(turn);
            }
            return turn.out.push(Output::Stop(Fatal::Replaced));
        }
        let open_term = group
            .open_term()
            .filter(|_| !group.store.lacks_records() || planted!("ward-opens-with-gaps"));
        if self.open != open_term {
            self.close(turn);
        }
        let Some(term) = open_term else { return };
        if self.open.replace(term).is_none() {
            self.inherited.get_or_insert(last_batch);
            self.open_epoch = group.roster().epoch;
            if !self.proposed.is_empty() {
                turn.out.add(
                    "batches_proposed_again",
                    if planted!("dropped-tail") {
                        self.proposed.len()
                    } else {
                        std::mem::take(&mut self.proposed).len()
                    } as u64,
                );
            }
            turn.events.push_back(Event::Opened(term));
        }
        turn.events.extend(take_done(&mut self.forces, self.settled).map(Event::Forced));
        if !self.confirmations.is_empty() {
            let done = take_done(&mut self.confirmations, group.confirmed_round());
            turn.events.extend(done.map(Event::Confirmed));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let must_poll = self.open.is_some() && self.unpolled.is_some();
        let is_due = self.has_written > 0 || must_poll || self.has_forced || self.are_proofs_due;
        if is_due { Some(Time::default()) } else { self.force_at }
    }

    /// Whether this run wrote that batch before its machine was set back.
    fn has_forgotten(&self, batch: BatchId, checksum: Option<u32>) -> bool {
        let Some(at) = batch.number.checked_sub(self.settled + 1) else { return false };
        let is_known = |own: &Option<u32>| checksum.is_none() || *own == checksum;
        batch.run == self.run && !self.proposed.get(at as usize).is_some_and(is_known)
    }

    fn next_ticket(&mut self) -> Ticket {
        self.last_ticket.0 += 1;
        self.last_ticket
    }

    fn last_sealed(&self) -> u64 {
        self.settled + self.sealed.len() as u64
    }

    fn seal(&mut self) {
        if self.gathered.is_empty() {
            return;
        }
        let number = self.last_sealed() + 1;
        let mut batch = Batch { id: BatchId { run: self.run, number }, ..Batch::default() };
        // A full batch does without, which costs only time.
        if self.room() >= HASTE_BYTES_MAX {
            batch.watchers = self.urgent.watchers_of(number);
            batch.is_urgent = (self.urgent.haste_from(number) > Haste::None).then_some(true);
        }
        (batch.records, batch.listeners) =
            (std::mem::take(&mut self.gathered), std::mem::take(&mut self.listeners));
        let batch = batch.encode_to_vec();
        self.gathered_bytes = 0;
        self.sealed_bytes += batch.len();
        self.sealed.push_back(batch.into());
    }

    /// Up to about a segment is in flight, which bounds what every replica holds in memory.
    fn propose(&mut self, group: &mut Group, turn: &mut Turn) {
        if !group.takes_entries(turn.now) {
            return;
        }
        let (in_flight, mut taken) = (group.store.unapplied_bytes(), 0);
        let waiting = self.sealed.range(self.proposed.len()..).take_while(|batch| {
            // A pass of the cleaner may have to write again what is not yet applied.
            let has_room = in_flight + taken < turn.disk.limits.frame_bytes
                && !turn.disk.is_overloaded()
                && !turn.disk.log.lacks_spares_for(2 * taken);
            taken += batch.len();
            has_room
        });
        let batches: Vec<_> = waiting.cloned().collect();
        if batches.is_empty() {
            return;
        }
        let first = self.settled + self.proposed.len() as u64 + 1;
        let guardians = group.quorum() as u32 - 1;
        let (is_lazy, haste) = (first > self.last_forced, self.urgent.haste_from(first));
        let entries = group.with_haste(haste, turn, |it, turn| it.propose(batches, is_lazy, turn));
        for (number, entry) in (first..).zip(entries) {
            self.urgent.announce(BatchId { run: self.run, number }, entry, group, turn);
            self.proposed.push_back(entry.checksum);
            if let Some(ticket) = take_done(&mut self.proofs, number) {
                turn.events.push_back(Event::Proposed(ticket, Proof { entry, guardians }));
            }
        }
    }

    fn settle(&mut self, number: u64) {
        while self.settled < number {
            let Some(batch) = self.sealed.pop_front() else { return };
            self.sealed_bytes -= batch.len();
            self.settled += 1;
            self.proposed.pop_front();
        }
    }

    fn close(&mut self, turn: &mut Turn) {
        if self.open.take().is_some() {
            let unanswered = self.confirmations.drain(..).next_back();
            self.unpolled = self.unpolled.or(unanswered.map(|(ticket, _)| ticket));
            self.closed_at = Some(turn.now);
            // The next term has other witnesses, so a force takes the place of the proofs that are left.
            self.proofs.clear();
            if self.has_unforced() {
                self.force();
            }
            turn.out.count("depositions");
            turn.events.push_back(Event::Deposed);
        }
    }
}

/// Whoever needs one of these forced asks for that.
fn is_part_of_a_commit(record: &Record) -> bool {
    matches!(
        record,
        Record::Data(Data { txn: Some(_), void: false, .. })
            | Record::Ended(Ended { committed: true, .. })
            | Record::Released(_)
            | Record::Prepared(_)
            | Record::Decided(_)
            | Record::Pledge(_)
            | Record::News(_)
    )
}

/// Removes the tickets that wait for no more than `reached`, and returns the last of them.
fn take_done(waiting: &mut VecDeque<(Ticket, u64)>, reached: u64) -> Option<Ticket> {
    let done = waiting.partition_point(|&(_, awaited)| awaited <= reached);
    waiting.drain(..done).next_back().map(|(ticket, _)| ticket)
}
