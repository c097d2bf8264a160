//! The replica groups on one host: its own, and those that it guards, on one shared log.
#![allow(unused_variables)]

use amalgam_wire::{
    HostId, Lsn,
    record::{Data, Record},
    replica::GroupMessage,
};

use crate::{
    Config, Fatal, Outbox, Time,
    ledger::Ledger,
    log::{DiskReply, Storage},
};

/// Names a force or a confirmation. Later ones compare greater, and several may share a ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// What the groups report.
#[derive(Debug)]
pub enum Event {
    /// This host leads its own group in this term, and its ledger holds all that earlier terms
    /// committed. Records that it wrote in this run and Raft dropped are on their way again.
    Opened(u64),
    /// This host no longer leads its own group. It keeps trying to.
    Deposed,
    /// Every force up to this one is done, and what it covered is in the ledger.
    Forced(Ticket),
    /// Every confirmation up to this one is done.
    Confirmed(Ticket),
    /// The ledger of this guarded group has moved on.
    Advanced(HostId),
    /// The records that were asked for under this token, in order and without gaps.
    Read(u64, Vec<Data>),
}

/// Whether this host can commit, and if not, why. `Display` says it in plain words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It leads its group.
    Open,
    /// It waits at the gate.
    AtGate,
    /// It leads, as far as it knows, but a majority has stopped answering.
    NoMajority,
}

impl std::fmt::Display for Standing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}

/// All the replicas that this host keeps.
pub struct Replicas {}

impl Replicas {
    /// Creates this host's replicas on an empty disk. Only ever for a new cluster.
    pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        todo!()
    }

    /// Starts from whatever the disk holds. `seed` differs from run to run.
    pub fn recover(
        config: &Config,
        storage: &mut impl Storage,
        now: Time,
        seed: u64,
    ) -> Result<Self, Fatal> {
        todo!()
    }

    /// Appends to this host's log, any time after the first [`Event::Opened`]. Records keep their
    /// order, and none is lost or doubled while this run lasts. An unforced one leaves with the
    /// next force, or after a short while.
    pub fn write(&mut self, record: Record) {
        todo!()
    }

    /// Asks for all records so far to be on the disks of a majority.
    pub fn force(&mut self) -> Ticket {
        todo!()
    }

    /// Asks a majority, afresh, whether this copy of the host is the current one. Writes nothing.
    pub fn confirm(&mut self) -> Ticket {
        todo!()
    }

    /// Reads some of a server's records in this host's ledger, starting at `from`: at least one if
    /// there is one, at most `limit`, and about a megabyte at most.
    pub fn read(&mut self, token: u64, server: &str, from: Lsn, limit: usize) {
        todo!()
    }

    /// The size of a server's records in this host's ledger, from `from` on.
    pub fn stream_bytes(&self, server: &str, from: Lsn) -> u64 {
        todo!()
    }

    /// What this replica has applied of a group's log: always a true prefix, however old.
    pub fn ledger(&self, group: HostId) -> Option<&Ledger> {
        todo!()
    }

    /// Somebody waits for an answer from this guarded group. Unless its ward shows that it is in
    /// charge, the guardians take over. Repeated for as long as the wait lasts.
    pub fn doubt(&mut self, now: Time, group: HostId, out: &mut Outbox) {
        todo!()
    }

    /// Whether this host can commit.
    pub fn standing(&self) -> Standing {
        todo!()
    }

    /// The disk has refused more room.
    pub fn is_short_of_space(&self) -> bool {
        todo!()
    }

    /// The size of the records that are written and not yet in the ledger.
    pub fn backlog_bytes(&self) -> usize {
        todo!()
    }

    /// Takes a message from another replica. It may be nonsense.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: HostId,
        message: GroupMessage,
        out: &mut Outbox,
    ) {
        todo!()
    }

    /// The link to a peer broke or was refused; messages may be lost.
    pub fn handle_link_lost(&mut self, now: Time, peer: HostId, out: &mut Outbox) {
        todo!()
    }

    /// Takes the disk's answer.
    pub fn handle_disk(&mut self, now: Time, reply: DiskReply, out: &mut Outbox) {
        todo!()
    }

    /// Fires timers, and sends and writes what has gathered. Called at the end of every turn.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        todo!()
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }

    /// When [`Self::flush`] must be called at the latest.
    pub fn wake_at(&self) -> Option<Time> {
        todo!()
    }
}
