//! A host's own log, as its transaction manager sees it.
//!
//! A record is *appended*, and then either *proved* by the memory of the replicas or *forced* to their disks. Both
//! give a [`Ticket`], which a later event covers. What is forced reaches the [`Ledger`], which knows the outcomes.
//! Elections, members and segments stay behind this type.

use amalgam_wire::{
    HostId, Outcome, TxnId,
    peer::Settled,
    record::{Pledge, Record},
};

use super::Groups;
use crate::{
    Config, Outbox, Time,
    ledger::{Ledger, Open},
    replica::{Haste, Replicas, Standing, Ticket},
};

/// With this much waiting for the disks, new work would only wait behind it.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

/// A host votes from memory only while no more than this waits for its own log. That bounds what others hold for it.
pub(crate) const UNLOGGED_BYTES_MAX: usize = 4 << 20;

/// The version of the protocol from which a batch may be urgent, or have watchers.
const HASTE_SINCE: u32 = 12;

pub(crate) struct TxnLog<'a> {
    pub(super) now: Time,
    pub(super) config: &'a Config,
    pub(super) replicas: &'a mut Replicas,
}

/// Whether the host's own disk would take a record soon.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LogHealth {
    Fine,
    /// Too many records wait for the disks.
    Behind,
    Hanging,
    Full,
}

/// Appending, proving and forcing.
impl TxnLog<'_> {
    /// Records keep their order. One that is neither proved nor forced leaves after a short while.
    pub fn append(&mut self, record: impl Into<Record>) {
        self.replicas.write(record.into());
    }

    /// Appends a record that has no effect, but that a second history of this host could not have in the same place.
    pub fn pledge(&mut self, checksum: u32) {
        self.append(Pledge { checksum });
    }

    /// Without them, nobody else can hold a record.
    pub fn has_guardians(&self) -> bool {
        self.replicas.has_guardians()
    }

    /// Notes that a proof is wanted, and says whether the replicas' memory may give it. If not, it takes a force.
    pub fn can_prove(&mut self) -> bool {
        self.replicas.can_prove(self.now)
    }

    /// The same, and says whether the log has it that this host skips proofs.
    pub fn may_skip_proof(&mut self) -> bool {
        self.replicas.may_skip_proof(self.now)
    }

    /// Has the guardians tell `listener` when they hold the last record.
    pub fn prove(&mut self, listener: HostId) -> Ticket {
        self.replicas.prove(listener)
    }

    /// The records that wait for proofs leave at the end of this turn.
    pub fn send_proofs(&mut self) {
        self.replicas.send_proofs();
    }

    /// Whether any of those has yet to leave.
    pub fn has_unsent_proofs(&self) -> bool {
        self.replicas.has_unsent_proofs()
    }

    /// It grows with each request for a proof, a force or a confirmation.
    pub fn last_ticket(&self) -> Ticket {
        self.replicas.last_ticket()
    }

    /// See [`Replicas::hurry`].
    pub fn hurry(&mut self, haste: Haste) {
        if self.config.placement.protocol() >= HASTE_SINCE {
            self.replicas.hurry(haste);
        }
    }

    /// See [`Replicas::watch`].
    pub fn watch(&mut self, watcher: HostId, txn: TxnId, ballots: &[u32]) {
        let is_understood = self.config.placement.protocol() >= HASTE_SINCE;
        if (is_understood || planted!("watchers-before-the-upgrade")) && self.has_guardians() {
            self.replicas.watch(watcher, txn, ballots);
        }
    }

    /// Asks for all records so far to be on the disks of a majority.
    pub fn force(&mut self) -> Ticket {
        self.replicas.force()
    }

    /// The same, for a proof that is late. It goes to the guardians that rest too.
    pub fn hedge(&mut self, out: &mut Outbox) -> Ticket {
        self.replicas.hedge(self.now, out)
    }

    /// Which hosts are short of processor time.
    pub fn lags(&self) -> &crate::replica::Lags {
        self.replicas.lags()
    }

    /// The last force that is done.
    pub fn forced(&self) -> Ticket {
        self.replicas.forced()
    }

    /// Asks a majority, afresh, whether this copy of the host is the current one. Appends nothing.
    pub fn confirm(&mut self) -> Ticket {
        self.replicas.confirm()
    }
}

/// What has been forced.
impl TxnLog<'_> {
    pub fn ledger(&self) -> &Ledger {
        self.replicas.own_ledger()
    }

    pub fn term(&self) -> u64 {
        self.ledger().term()
    }

    /// Of a transaction that was born here.
    pub fn outcome(&self, txn: TxnId) -> Outcome {
        self.ledger().outcome(txn)
    }

    /// Whether this host would get a vote back from that birth host, after a [gap](crate::fencing).
    pub fn would_collect(&self, birth: HostId) -> bool {
        let is_known = self.ledger().news().term(birth) > 0 || planted!("vote-to-a-stranger");
        is_known && self.replicas.backlog_bytes() <= UNLOGGED_BYTES_MAX
    }

    /// Which of this host's parts that birth host need no longer hold. A gap leaves that unknown for
    /// the terms that it covers.
    pub fn settled(&self, birth: HostId) -> Option<Settled> {
        let ledger = self.ledger();
        let in_doubt =
            self.open_of(birth).filter(|(_, open)| open.prepared && !planted!("release-in-doubt"));
        let settled = Settled {
            birth,
            position: ledger.ballots().last(),
            except: in_doubt.map(|(&txn, _)| txn).collect(),
            after_term: ledger.gap_term().filter(|_| !planted!("release-in-a-gap")),
        };
        (birth != self.config.host).then_some(settled)
    }

    /// The transactions of one birth host that have records or a vote in the ledger, and no end.
    pub fn open_of(&self, birth: HostId) -> impl Iterator<Item = (&TxnId, &Open)> {
        let later = self.ledger().open().range(TxnId::none_at(birth)..);
        later.take_while(move |(txn, _)| txn.birth == birth)
    }

    /// The logs of other hosts.
    pub fn groups(&self) -> Groups<'_> {
        Groups::new(self.config.host, self.replicas)
    }
}

/// How it is doing.
impl TxnLog<'_> {
    /// Whether this host leads its group, and so can commit.
    pub fn standing(&self) -> Standing {
        self.replicas.standing()
    }

    /// Whether it lost that lead so lately that work had better wait than fail.
    pub fn is_reopening(&self) -> bool {
        self.replicas.is_reopening(self.now, self.config.patience)
    }

    pub fn health(&self) -> LogHealth {
        if self.replicas.is_short_of_space() {
            LogHealth::Full
        } else if self.replicas.is_blocked(self.now) {
            LogHealth::Hanging
        } else if self.replicas.backlog_bytes() > BACKLOG_BYTES_MAX {
            LogHealth::Behind
        } else {
            LogHealth::Fine
        }
    }

    /// Whether any record has yet to reach the ledger.
    pub fn has_backlog(&self) -> bool {
        self.replicas.backlog_bytes() > 0
    }

    /// How many of this run's batches have reached it.
    pub fn settled_batches(&self) -> u64 {
        self.replicas.settled_batches()
    }

    /// The batch that holds the last record.
    pub fn last_batch(&self) -> u64 {
        self.replicas.last_batch()
    }

    /// Drawn at random by this run of the host.
    pub fn run(&self) -> u64 {
        self.replicas.run()
    }
}
