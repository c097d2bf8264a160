//! Who read and wrote what. A stored value names the access that wrote it, and every write also
//! reads, so the order of a cell's versions is known exactly.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{HostId, TxnId};
use petgraph::{algo::kosaraju_scc, graphmap::DiGraphMap};
use rustc_hash::FxBuildHasher;

use super::{Hearer, Instant, Truth};
use crate::actors::Service;

/// An index into all accesses of the run.
pub type AccessId = u32;

/// The number of a store's copy, which is 0 unless it roams, and the term of the host that has it.
pub type Generation = (u64, u64);

/// One body of state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StoreId {
    /// The roaming store has none of the cluster's.
    pub host: HostId,
    pub service: Service,
    /// A volatile store is another one each time it starts from nothing. Zero if recoverable.
    pub life: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cell {
    pub store: StoreId,
    pub key: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Access {
    pub txn: TxnId,
    pub cell: Cell,
    pub saw: Option<AccessId>,
    pub wrote: bool,
    pub at: Instant,
    /// How many writes came before the one that it saw, and that one.
    pub version: u32,
    pub copy: Currency,
}

/// Whether a store is on the current copy of its host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Currency {
    Current,
    /// A later copy of the host has opened, but keeps this store closed. What it does may still commit,
    /// since that copy will collect it.
    Displaced,
    /// Nothing that it does may commit.
    Superseded,
    /// Its machine has been reverted. What it does may commit only if the first history has left no trace.
    Reverted,
}

#[derive(Default)]
pub struct Cells {
    pub(super) accesses: Vec<Access>,
    /// The newest version of each cell whose writer's owner has heard "committed".
    published: BTreeMap<Cell, (u32, TxnId)>,
    /// Each write whose owner has heard "committed", and when.
    pub(super) publications: BTreeMap<Cell, Vec<(Instant, AccessId)>>,
    /// The latest copy of its records to which each store has attached.
    attached: BTreeMap<(HostId, Service), Generation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Vertex {
    Txn(TxnId),
    /// Comes after all that was acknowledged by then, and before all that began later.
    Moment(Instant),
    Snapshot(super::SnapshotId),
}

pub(super) type Order = DiGraphMap<Vertex, (), FxBuildHasher>;
/// Who replaced each version of a cell, and committed.
pub(super) type Overwriters = BTreeMap<(Cell, Option<AccessId>), TxnId>;

impl std::ops::Index<AccessId> for Cells {
    type Output = Access;

    fn index(&self, id: AccessId) -> &Access {
        &self.accesses[id as usize]
    }
}

impl Truth {
    pub fn attach(&mut self, store: StoreId, generation: Generation) {
        let latest = self.cells.attached.entry((store.host, store.service)).or_default();
        *latest = generation.max(*latest);
    }

    /// Whether the service has attached to a later copy of its host, or has moved on.
    pub fn has_successor(&self, store: StoreId, generation: Generation) -> bool {
        self.cells.attached.get(&(store.host, store.service)) > Some(&generation)
    }

    /// A store has shown a transaction a cell. If it `wrote`, it stores the id that this returns.
    pub fn access(
        &mut self,
        txn: TxnId,
        cell: Cell,
        saw: Option<AccessId>,
        wrote: bool,
        copy: Currency,
        is_last_call: bool,
    ) -> AccessId {
        let writer = saw.map(|saw| self.cells[saw]);
        let version = writer.map_or(0, |writer| writer.version + 1);
        let (id, at) = (self.cells.accesses.len() as AccessId, self.tick());
        self.cells.accesses.push(Access { txn, cell, saw, wrote, at, version, copy });
        let is_early = self.note_early(id, is_last_call);
        if let Some(writer) = writer.filter(|writer| writer.txn != txn && !is_early) {
            self.note_fate(writer.txn, true, Hearer::Reader(txn));
        }
        // `judge_freshness` sees to it that no owner is shown what an old copy or a reverted machine has missed.
        let may_be_stale = matches!(copy, Currency::Superseded | Currency::Reverted);
        if let Some(&(newest, by)) = self.cells.published.get(&cell).filter(|_| !may_be_stale) {
            let fresh = version >= newest;
            require!(self, fresh, Durability, "{txn} missed what {by} had committed to {cell:?}");
        }
        id
    }

    /// From now on every read must see what the transaction wrote.
    pub(super) fn publish(&mut self, txn: TxnId) {
        for &id in &self.attempts[&txn].accesses {
            let access = self.cells[id];
            if access.wrote {
                let newest = self.cells.published.entry(access.cell).or_insert((0, txn));
                *newest = (access.version + 1, txn).max(*newest);
                self.cells.publications.entry(access.cell).or_default().push((self.instant, id));
            }
        }
    }

    /// Judges the whole run. The transactions from `audit` on began when all others were over.
    pub fn judge_history(&mut self, audit: usize) {
        self.settle_lives();
        self.settle_takers();
        let committed = self.attempts.values().filter(|attempt| attempt.is_committed());
        let real: BTreeSet<AccessId> =
            committed.flat_map(|attempt| attempt.accesses.iter().copied()).collect();
        let accesses = || real.iter().map(|&id| self.cells[id]);

        let mut overwriters = BTreeMap::new();
        for Access { txn, cell, saw, wrote, copy, .. } in accesses() {
            let may_commit = copy != Currency::Superseded;
            require!(self, may_commit, Serializability, "{txn} used {cell:?} on a replaced copy");
            let stray = saw.is_some_and(|saw| !real.contains(&saw));
            require!(self, !stray, Atomicity, "{txn} saw in {cell:?} a write nobody committed");
            if wrote && let Some(other) = overwriters.insert((cell, saw), txn) {
                require!(self, false, Durability, "{txn} and {other} both replaced one {cell:?}");
            }
        }

        self.judge_locks(&real);

        let auditors: BTreeSet<_> = self.begun[audit..].iter().collect();
        let mut order = Order::default();
        for Access { txn, cell, saw, .. } in accesses() {
            if let Some(saw) = saw {
                self.precede(&mut order, self.cells[saw].txn, txn);
            }
            if let Some(&next) = overwriters.get(&(cell, saw)) {
                let lost = auditors.contains(&txn) && !auditors.contains(&next);
                require!(self, !lost, Durability, "{cell:?} lacks what {next} committed");
                self.precede(&mut order, txn, next);
            }
        }
        let by_data = order.clone();
        self.add_real_time(&mut order);
        if let Some(knot) = kosaraju_scc(&order).into_iter().find(|knot| knot.len() > 1) {
            let txns = knot.iter().filter(|vertex| matches!(vertex, Vertex::Txn(_)));
            require!(self, false, Serializability, "no order fits {:?}", Vec::from_iter(txns));
        }
        self.judge_views(&by_data, &overwriters);
        self.judge_snapshots(&real, &overwriters);
    }

    /// A transaction commits only if it had all its locks when it asked to. The news hides nearly
    /// every loss of a lock from the other judges, so this one looks for the loss itself.
    fn judge_locks(&self, committed: &BTreeSet<AccessId>) {
        let writes = committed.iter().map(|&id| (self.cells[id], id)).filter(|(it, _)| it.wrote);
        let overwrites = BTreeMap::from_iter(writes.map(|(it, id)| ((it.cell, it.saw), id)));
        for Access { txn, cell, saw, .. } in committed.iter().map(|&id| self.cells[id]) {
            let Some(&id) = overwrites.get(&(cell, saw)) else { continue };
            let Access { txn: by, at, .. } = self.cells[id];
            let was_passed = self.early.last.contains(&id) && self.has_called_last(txn, cell.store);
            let holder = self.last_committed_heir(txn);
            let was_locked = Some(at) < self.attempts[&holder].commit_asked;
            let is_own = self.founder(by) == self.founder(txn);
            require!(
                self,
                is_own || was_passed || !was_locked,
                Serializability,
                "{by} overwrote {cell:?} under the lock of {holder}, which committed"
            );
        }
    }

    fn add_real_time(&self, order: &mut Order) {
        let mut moments = BTreeSet::new();
        for (&txn, attempt) in self.attempts.iter().filter(|(_, attempt)| attempt.is_committed()) {
            if attempt.forebear.is_none() {
                order.add_edge(Vertex::Moment(attempt.begun), Vertex::Txn(txn), ());
                moments.insert(attempt.begun);
            }
            let goes_on = attempt.heir.is_some_and(|heir| self.attempts[&heir].is_committed());
            if let Some(acknowledged) = attempt.acknowledged.filter(|_| !goes_on) {
                order.add_edge(Vertex::Txn(self.founder(txn)), Vertex::Moment(acknowledged), ());
                moments.insert(acknowledged);
            }
        }
        for (&earlier, &later) in moments.iter().zip(moments.iter().skip(1)) {
            order.add_edge(Vertex::Moment(earlier), Vertex::Moment(later), ());
        }
    }

    fn precede(&self, order: &mut Order, earlier: TxnId, later: TxnId) {
        let (earlier, later) = (self.founder(earlier), self.founder(later));
        if earlier != later {
            order.add_edge(Vertex::Txn(earlier), Vertex::Txn(later), ());
        }
    }
}
