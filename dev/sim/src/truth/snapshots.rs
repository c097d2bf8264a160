//! Each snapshot must have a place in the order of the commits, which agrees with real time.
//!
//! A checkpoint is a commit of its own here, since a snapshot does not wait for the heir's locks.

use std::collections::BTreeSet;

use amalgam_wire::TxnId;
use petgraph::algo::kosaraju_scc;

use super::{
    AccessId, Cell, Hearer, Instant, Truth,
    cells::{Order, Overwriters, Vertex},
};

/// An index into all snapshots of the run.
pub type SnapshotId = usize;

pub struct Snapshot {
    begun: Instant,
    /// Each cell that it has been shown, with the write that it saw there.
    shown: Vec<(Instant, Cell, Option<AccessId>)>,
}

impl Truth {
    pub fn begin_snapshot(&mut self) -> SnapshotId {
        let begun = self.tick();
        self.snapshots.push(Snapshot { begun, shown: Vec::new() });
        self.snapshots.len() - 1
    }

    /// Like any reader, it may be the only one to hear that a writer has committed.
    pub fn show_snapshot(
        &mut self,
        (id, txn): (SnapshotId, TxnId),
        cell: Cell,
        saw: Option<AccessId>,
    ) {
        let writer = saw.map(|it| self.cells[it].txn).filter(|&it| !self.has_two_lives(it));
        writer.into_iter().for_each(|it| self.note_fate(it, true, Hearer::Reader(txn)));
        let now = self.tick();
        self.snapshots[id].shown.push((now, cell, saw));
    }

    /// `real` has the accesses of all that committed.
    pub(super) fn judge_snapshots(&self, real: &BTreeSet<AccessId>, overwriters: &Overwriters) {
        if self.snapshots.is_empty() {
            return;
        }
        let (mut order, mut moments) = (Order::default(), BTreeSet::new());
        let mut precede = |earlier, later| {
            let both = [earlier, later].into_iter();
            moments.extend(both.filter(|it| matches!(it, Vertex::Moment(_))));
            if earlier != later {
                order.add_edge(earlier, later, ());
            }
        };
        let mut reads = Vec::new();
        for (&txn, attempt) in self.attempts.iter().filter(|(_, it)| it.is_committed()) {
            let vertex = Vertex::Txn(txn);
            precede(attempt.forebear.map_or(Vertex::Moment(attempt.begun), Vertex::Txn), vertex);
            attempt.acknowledged.into_iter().for_each(|at| precede(vertex, Vertex::Moment(at)));
            let accesses = attempt.accesses.iter().map(|&id| self.cells[id]);
            reads.extend(accesses.map(|it| (Vertex::Txn(it.txn), it.cell, it.saw)));
        }
        for (id, snapshot) in self.snapshots.iter().enumerate() {
            let vertex = Vertex::Snapshot(id);
            precede(Vertex::Moment(snapshot.begun), vertex);
            for &(at, cell, saw) in &snapshot.shown {
                let is_dirty = saw.is_some_and(|it| !real.contains(&it));
                require!(
                    self,
                    !is_dirty,
                    Views,
                    "snapshot {id} saw in {cell:?} what never committed"
                );
                precede(vertex, Vertex::Moment(at));
                reads.push((vertex, cell, saw));
            }
        }
        for (reader, cell, saw) in reads {
            saw.into_iter().for_each(|it| precede(Vertex::Txn(self.cells[it].txn), reader));
            if let Some(&next) = overwriters.get(&(cell, saw)) {
                precede(reader, Vertex::Txn(next));
            }
        }
        for (&earlier, &later) in moments.iter().zip(moments.iter().skip(1)) {
            order.add_edge(earlier, later, ());
        }
        if let Some(mut knot) = kosaraju_scc(&order).into_iter().find(|knot| knot.len() > 1) {
            knot.retain(|vertex| !matches!(vertex, Vertex::Moment(_)));
            require!(self, false, Views, "a snapshot is a mix, or stale: no order fits {knot:?}");
        }
    }
}
