//! What the replicas tell the rest of the host.

use amalgam_wire::{
    HostId,
    peer::{Deciding, Proof, Stored, Witnessed},
    record::Data,
};

/// Names a force, a proof or a confirmation. Later ones compare greater, and several may share a ticket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// What the groups report.
#[derive(Debug)]
pub enum Event {
    /// This host leads its own group in this term, and its ledger holds all that earlier terms
    /// committed, and its disk their records. Records that it wrote in this run and Raft dropped are on their way again.
    Opened(u64),
    /// This host no longer leads its own group. It keeps trying to.
    Deposed,
    /// Every force up to this one is done, and what it covered is in the ledger.
    Forced(Ticket),
    /// Every confirmation up to this one is done.
    Confirmed(Ticket),
    /// The ledger of this guarded group has moved on, or this group, guarded or not, is dissolved.
    Advanced(HostId),
    /// The records up to this ticket are in an entry that is on its way to the guardians.
    Proposed(Ticket, Proof),
    /// This host has witnessed an entry of a group that it guards, and this listener is to be told.
    Witnessed(HostId, Witnessed),
    /// A decision is in an entry that is on its way to the guardians, and this watcher is to be told.
    Deciding(HostId, Box<Deciding>),
    /// This host has such an entry on its disk, of its own group or another, and this watcher is to be told.
    Stored(HostId, Stored),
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
    /// It waits at the gate, having found its disk empty or damaged.
    Rebuilding,
    /// It has passed the gate and helps to decide, but lacks some of its servers' records.
    Backfilling,
    /// It has passed the gate, but does not lead yet, or no longer.
    Campaigning,
    /// It leads, as far as it knows, but a majority has stopped answering.
    NoMajority,
    /// It leads, but has yet to rule out that its log lacks something that another host has seen.
    Comparing,
    /// It leads, but is one of these two hosts, and waits for an operator.
    Inconsistent {
        /// Its log lacks a committed batch.
        host: HostId,
        /// It has seen that batch.
        witness: HostId,
    },
}

impl std::fmt::Display for Standing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Open => "open",
            Self::AtGate => "starting: waiting to hear from its guardians",
            Self::Rebuilding => "rebuilding its log from its guardians",
            Self::Backfilling => "fetching its servers' records from its disk or its guardians",
            Self::Campaigning => "waiting for a majority of its replicas to elect it",
            Self::NoMajority => "waiting: a majority of its replicas does not answer",
            Self::Comparing => "comparing its log with what other hosts have seen of it",
            Self::Inconsistent { host, witness } => {
                return write!(
                    f,
                    "refuses to serve: the log of host {host} lacks commits that host {witness} has \
                     seen, as after a restore from copies of different times; see `amalgam fleet \
                     accept-loss`"
                );
            }
        })
    }
}
