//! What a host asks of its own group: to write and read its log, and to show that this copy of the
//! host is the current one. The [`writer`](super::writer) does the work.

use std::time::Duration;

use amalgam_wire::{
    HostId, Lsn, TxnId,
    record::{Record, Watermark},
};

use super::{Event, Haste, OWN, Replicas, Standing, Ticket, WARD, disk::Reader};
use crate::{Outbox, Time, ledger::Ledger};

pub(super) struct Read {
    token: u64,
    server: String,
    from: Lsn,
    limit: usize,
}

impl Replicas {
    /// Appends to this host's log, any time after the first [`Event::Opened`]. Records keep their
    /// order, and none is lost or doubled while this run lasts. An unforced one leaves with the
    /// next force, or after a short while.
    pub fn write(&mut self, record: Record) {
        self.writer.write(record);
    }

    /// The same for a few small records, which reach the ledger together or not at all.
    pub fn write_together(&mut self, records: impl IntoIterator<Item = Record>) {
        self.writer.write_together(records);
    }

    /// Appends this ahead of the next record, if there ever is one. Until then a later one about the
    /// same host takes its place.
    pub fn write_with_next(&mut self, about: HostId, record: Record) {
        self.writer.write_with_next(about, record);
    }

    /// Drawn at random by this run.
    pub fn run(&self) -> u64 {
        self.writer.run()
    }

    /// The epoch in which the last resort founded this host's group anew, or 0.
    pub fn last_resort_epoch(&self) -> u64 {
        super::last_resort_epoch(self.groups[OWN].roster())
    }

    /// Has itself elected again in a term far beyond any that a lost end of its log can have had, and `heard`.
    pub fn skip_terms(&mut self, now: Time, heard: u64, out: &mut Outbox) {
        let turn = &mut self.shared.turn(now, out);
        self.groups[OWN].skip_terms(heard, turn);
        self.writer.observe(&mut self.groups[OWN], turn);
    }

    /// From now on the host stands like this whenever it would otherwise be open.
    pub fn set_objection(&mut self, objection: Option<Standing>) {
        self.objection = objection;
    }

    /// Asks for all records so far to be on the disks of a majority.
    pub fn force(&mut self) -> Ticket {
        self.writer.force()
    }

    /// The ticket of the last [`Event::Forced`] that was polled.
    pub fn forced(&self) -> Ticket {
        self.forced
    }

    /// Notes that a proof is wanted, and says whether the replicas' memory may give it. If not, it takes a force.
    pub fn can_prove(&mut self, now: Time) -> bool {
        self.witnessing.takes_proof(now, self.writer.open_term())
    }

    /// Notes that a proof is wanted, and says whether the log allows doing without it.
    pub fn may_skip_proof(&mut self, now: Time) -> bool {
        self.can_prove(now) && self.witnessing.skips_proofs(self.forced)
    }

    /// Has the guardians tell `listener` when they hold the last record, if [`Self::can_prove`] allowed that.
    /// [`Event::Proposed`] says which entry that is, unless an [`Event::Forced`] covers the ticket first.
    pub fn prove(&mut self, listener: HostId) -> Ticket {
        self.writer.prove(listener)
    }

    /// The records that wait for proofs leave at the end of this turn. Otherwise they wait for a force.
    pub fn send_proofs(&mut self) {
        self.writer.send_proofs();
    }

    /// Whether the batch that is being gathered has a record that waits for a proof.
    pub fn has_unsent_proofs(&self) -> bool {
        self.writer.has_unsent_proofs()
    }

    /// The ticket of the latest proof, force or confirmation that was asked for.
    pub fn last_ticket(&self) -> Ticket {
        self.writer.last_ticket()
    }

    /// Somebody waits for the locks of a transaction that waits for the last record.
    pub fn hurry(&mut self, haste: Haste) {
        self.writer.hurry(haste);
    }

    /// The last record is the decision to commit these ballots. Has the replicas tell `watcher` when they have stored it.
    pub fn watch(&mut self, watcher: HostId, txn: TxnId, ballots: &[u32]) {
        self.writer.watch(watcher, txn, ballots);
    }

    /// Whether this run has given watchers this watermark in advance, or a later one.
    pub fn has_announced(&self, mark: &Watermark) -> bool {
        self.writer.has_announced(mark)
    }

    /// A proof is late: sends to the guardians that rest too, and forces.
    pub fn hedge(&mut self, now: Time, out: &mut Outbox) -> Ticket {
        self.groups[OWN].hedge(&mut self.shared.turn(now, out));
        self.force()
    }

    /// A host that is about to stop forces all that it writes, so that its next start has no gap.
    pub fn set_stopping(&mut self, is_stopping: bool) {
        self.witnessing.is_stopping = is_stopping;
        if is_stopping && self.writer.has_unforced() {
            self.force();
        }
    }

    /// Whether all records are in the ledger, and that says so.
    pub fn is_all_forced(&self) -> bool {
        self.backlog_bytes() == 0 && self.witnessing.is_off()
    }

    /// The number of the batch that holds this run's last record.
    pub fn last_batch(&self) -> u64 {
        self.writer.last_batch()
    }

    /// How many of this run's batches are in the ledger.
    pub fn settled_batches(&self) -> u64 {
        self.writer.settled()
    }

    /// What this host's own log adds up to.
    pub fn own_ledger(&self) -> &Ledger {
        &self.groups[OWN].store.ledger
    }

    /// Asks a majority, afresh, whether this copy of the host is the current one. Writes nothing.
    pub fn confirm(&mut self) -> Ticket {
        self.writer.confirm()
    }

    /// The ticket of the last [`Event::Confirmed`] that was polled.
    pub fn confirmed(&self) -> Ticket {
        self.confirmed
    }

    /// Whether its own log has other replicas.
    pub fn has_guardians(&self) -> bool {
        self.groups[OWN].has_guardians()
    }

    /// Reads some of a server's records in this host's ledger, starting at `from`: at least one if
    /// there is one, at most `limit`, and about a megabyte at most.
    pub fn read(&mut self, token: u64, server: &str, from: Lsn, limit: usize) {
        self.start_read(Read { token, server: server.into(), from, limit: limit.max(1) });
    }

    /// A ward that was deposed may have gaps while its servers run on. They must not take one for
    /// the end of their records.
    pub(super) fn start_read(&mut self, read: Read) {
        let Read { token, ref server, from, limit } = read;
        let store = &self.groups[OWN].store;
        let lsns = store.extent(server, from);
        let records = store.index.run(server, lsns.clone()).take(limit);
        if lsns.is_empty() {
            self.shared.events.push_back(Event::Read(token, Vec::new()));
        } else if self.shared.disk.read(Reader::Caller { token }, server, records).is_none() {
            if planted!("scan-ends-at-a-gap") {
                self.shared.events.push_back(Event::Read(token, Vec::new()));
            } else {
                self.stalled_reads.push(read);
            }
        }
    }

    /// The size of a server's records in this host's ledger, from `from` on.
    pub fn stream_bytes(&self, server: &str, from: Lsn) -> u64 {
        let store = &self.groups[OWN].store;
        store.index.data_bytes(server, store.extent(server, from))
    }

    /// Tells this run of the host from all others, once it has opened. Later ones are greater.
    pub fn incarnation(&self) -> u64 {
        self.groups[OWN].store.promises.incarnations[WARD]
    }

    /// Whether it has lost the lead of its group, or its majority, less than `patience` ago. Somebody may
    /// only have stalled, so work had better wait than fail.
    pub fn is_reopening(&self, now: Time, patience: Duration) -> bool {
        let is_brief = self.writer.was_deposed_within(now, patience)
            || self.standing() == Standing::NoMajority
                && self.groups[OWN].has_heard_majority_within(patience);
        is_brief && !matches!(self.objection, Some(Standing::Inconsistent { .. }))
    }

    /// The term in which this host leads its group. It is open in that a round trip and a force after the election.
    pub fn won_term(&self) -> Option<u64> {
        self.groups[OWN].won_term()
    }

    /// Whether this host can commit.
    pub fn standing(&self) -> Standing {
        match (self.groups[OWN].standing(), &self.objection) {
            (Standing::Open, Some(objection)) => objection.clone(),
            (standing, _) => standing,
        }
    }

    /// The same in plain words, with the reason if it has been at the gate for long.
    pub fn standing_in_words(&self) -> String {
        match self.groups[OWN].stall(&self.shared.directory) {
            Some(stall) => format!("{}: {stall}", self.standing()),
            None => self.standing().to_string(),
        }
    }

    /// The size of the records that are written and not yet in the ledger.
    pub fn backlog_bytes(&self) -> usize {
        self.writer.backlog_bytes()
    }
}
