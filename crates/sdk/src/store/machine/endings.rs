//! The end of a transaction: its writes reach the values or are dropped, and then its locks go.
//!
//! For a large one that takes seconds, so it is done in slices, and other calls are served between them. Until the last
//! slice its part stays, and it looks like a transaction whose End has yet to come. Its locks keep everybody from the
//! half that is done. Those who do not heed them are dealt with here:
//!
//! | who | how |
//! | --- | --- |
//! | an open snapshot | keeps all the old values before the first slice |
//! | a new snapshot | pauses only once no commit is half done |
//! | an heir, which has the locks already | waits before its first operation, and ends only after its predecessor |
//! | a scan, which reads a page before it looks for locks | joins no pieces of a value that another has locked |
//! | a bookmark | is not asked for meanwhile |
//! | a checkpoint | may copy either value, since the redo stays in the log until the last slice |
//! | a relay | finds the events in order, and is told of the publisher of the rest |

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::TxnId;

use super::{Hurdle, Machine, Part, passing::Passage};
use crate::store::{counters::plus, values::Value};

/// A slice takes a few milliseconds. Each write, each claim and each lock is one step.
const SLICE_STEPS: usize = 8192;
/// The driver has so long for its socket and its handlers, between two slices.
const REST: Duration = Duration::from_millis(1);

pub(super) struct Endings {
    queue: VecDeque<Ending>,
    pace: Pace,
    slice_steps: usize,
}

#[derive(Clone, Copy)]
struct Ending {
    txn: TxnId,
    committed: bool,
    heir: Option<TxnId>,
}

#[derive(Clone, Copy)]
enum Pace {
    RestsUntil(Duration),
    /// A slice began at this time. The next that the machine is told shows when it was over.
    Worked(Duration),
}

impl Default for Endings {
    fn default() -> Self {
        let pace = Pace::RestsUntil(Duration::ZERO);
        Self { queue: VecDeque::new(), pace, slice_steps: SLICE_STEPS }
    }
}

impl Endings {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_commit(&self) -> bool {
        self.queue.iter().any(|it| it.committed)
    }

    pub fn wake_at(&self) -> Option<Duration> {
        (!self.is_empty()).then(|| match self.pace {
            Pace::RestsUntil(at) => at,
            Pace::Worked(at) => at + Duration::from_micros(1),
        })
    }
}

impl Machine {
    #[cfg(test)]
    pub(in crate::store) fn set_slice_steps(&mut self, steps: usize) {
        self.endings.slice_steps = steps;
    }

    /// An `heir` has been given its locks.
    pub(super) fn end(&mut self, txn: TxnId, committed: bool, heir: Option<TxnId>) {
        let Some(part) = self.parts.get(&txn).filter(|it| !it.is_ending) else { return };
        // No lock covers the writes of one that has passed its locks on. Those are few, or it could not have.
        let is_locked = !part.passage.as_deref().is_some_and(Passage::has_passed_on);
        let steps =
            part.writes.len() + part.counters.len() + part.claimed.len() + self.locks.held(txn);
        let is_slow = part.awaits_predecessor || is_locked && steps > self.endings.slice_steps;
        self.remove_traces(txn, committed);
        let mut part = self.parts.remove(&txn).expect("it was just seen");
        self.tell_snapshots_of_end(txn, &part, committed);
        self.further_waits.release(txn);
        self.order.forget(txn);
        let ending = Ending { txn, committed, heir };
        if is_slow {
            self.locks.cancel_all(txn);
            (part.is_ending, part.doomed) = (true, true);
            self.parts.insert(txn, part);
            heir.into_iter().for_each(|it| self.part(it).awaits_predecessor = true);
            self.endings.queue.push_back(ending);
        } else {
            self.clear_up(ending, &mut part, usize::MAX);
        }
    }

    /// A notice names the transaction. If that has ended here, as one does that votes read-only, it must be gone first.
    pub(super) fn finish_ending(&mut self, txn: TxnId) {
        while !self.endings.is_empty() && self.parts.get(&txn).is_some_and(|it| it.is_ending) {
            self.end_slice();
        }
    }

    pub(super) fn end_slice_if_due(&mut self, now: Duration) {
        if self.endings.wake_at().is_some_and(|at| at <= now) {
            self.endings.pace = match self.endings.pace {
                Pace::Worked(_) => Pace::RestsUntil(now + REST),
                Pace::RestsUntil(_) => {
                    self.end_slice();
                    Pace::Worked(now)
                }
            };
        }
    }

    fn end_slice(&mut self) {
        let ending = self.endings.queue[0];
        let mut part = self.parts.remove(&ending.txn).expect("it stays until its last slice");
        if !self.clear_up(ending, &mut part, self.endings.slice_steps) {
            self.parts.insert(ending.txn, part);
            return;
        }
        self.endings.queue.pop_front();
        if let Some(heir) = ending.heir {
            self.part(heir).awaits_predecessor = false;
            self.cleared.push_back(Hurdle::Commits(heir));
        }
        self.wake_for_snapshots();
        self.give_turn();
        // It still has a note on each key that it has used, and to free a million of those takes long too.
        _ = std::thread::Builder::new().spawn(move || drop(part));
    }

    /// Takes so many steps at most. True if that was all.
    fn clear_up(
        &mut self,
        Ending { txn, committed, .. }: Ending,
        part: &mut Part,
        mut steps: usize,
    ) -> bool {
        while steps > 0
            && let Some(key) = part.counters.pop_first()
        {
            steps -= 1;
            let sum = self.escrow.take(&key, txn).expect("it is in escrow");
            if committed {
                let value =
                    plus(self.values.get(&key), sum).expect("it was a counter, and is locked");
                self.bookmarks.note_change(&self.values, &key);
                self.values.set(&key, Some(Value::Shared(&value)));
            }
        }
        while steps > 0
            && let Some((key, value)) = part.writes.pop_first()
        {
            steps -= 1;
            if committed {
                self.writer.note_commit(&key);
                self.bookmarks.note_change(&self.values, &key);
                self.values.set(&key, value.as_ref().map(Value::Shared));
            }
        }
        if steps == 0 {
            return false;
        }
        let claims = steps.min(part.claimed.len());
        self.ranges.release(txn, part.claimed.drain(part.claimed.len() - claims..));
        steps -= claims;
        if !part.claimed.is_empty() || self.locks.held(txn) > steps {
            self.locks.release_some(txn, steps);
            self.further_waits.note_change();
            return false;
        }
        self.growth_bytes -= part.growth_bytes;
        self.writer.retire(&part.redo);
        self.bookmarks.note_end(part.redo.records.len(), part.redo.written_bytes);
        self.locks.release(txn);
        self.further_waits.note_change();
        true
    }
}
