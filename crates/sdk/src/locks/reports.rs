//! What a lock manager has yet to tell the detector.

use std::collections::VecDeque;

use amalgam_wire::{
    KEY_BYTES_MAX,
    deadlock::{
        Change, Check, Checked, Edge, FromDetector, Open, Report, ToDetector, change, from_detector,
    },
};
use bytes::Bytes;

/// With the limit on keys, this keeps a report well inside one frame.
const CHANGES_MAX: usize = 4096;

#[derive(Debug)]
pub(super) struct Reports {
    table: u32,
    changes: VecDeque<Change>,
    answers: VecDeque<Checked>,
}

impl Reports {
    pub fn new(table: u32) -> Self {
        Self { table, changes: VecDeque::new(), answers: VecDeque::new() }
    }

    pub fn open(&mut self, queue: u64, key: &Bytes, pool: bool) {
        self.change(queue, Open { key: key.slice(..key.len().min(KEY_BYTES_MAX)), pool });
    }

    pub fn change(&mut self, queue: u64, change: impl Into<change::Kind>) {
        self.changes.push_back(Change { queue, kind: Some(change.into()) });
    }

    /// The answer to `notice`, if that is a question for this table.
    pub fn check(&self, notice: &FromDetector, stands: impl Fn(&Edge) -> bool) -> Option<Checked> {
        match &notice.kind {
            Some(from_detector::Kind::Check(Check { id, table, edges }))
                if *table == self.table =>
            {
                let fallen = (0..).zip(edges).filter(|(_, edge)| !stands(edge));
                let fallen = Vec::from_iter(fallen.map(|(place, _)| place));
                Some(Checked { id: *id, stands: fallen.is_empty(), fallen })
            }
            _ => None,
        }
    }

    pub fn answer(&mut self, answer: Option<Checked>) {
        self.answers.extend(answer);
    }

    pub fn poll(&mut self) -> Option<ToDetector> {
        let kind = if !self.changes.is_empty() {
            let changes = self.changes.drain(..self.changes.len().min(CHANGES_MAX)).collect();
            Report { table: self.table, changes }.into()
        } else {
            self.answers.pop_front()?.into()
        };
        Some(ToDetector { kind: Some(kind) })
    }
}
