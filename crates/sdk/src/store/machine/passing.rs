//! Early locks: a plan's last calls pass their locks on as they return.
//!
//! The locks then leave the table, and a [*trace*](super::traces) stays on each key until the End. Whoever gets such a lock next meets
//! those traces. Another plan's last call is a *taker*: it goes on at once, and sees the latest write among them. Anybody
//! else waits, with the lock, until they are gone. Those who left them wait for no lock, so no detector need know.
//!
//! The writes stay in their parts, and reach the values at their Ends. So checkpoints, bookmarks, scans, counters
//! and events know only commits. The daemon orders the decisions, by the names in a taker's reply.
//!
//! A plan that fails or is interrupted *withdraws* its writes. Takers no longer see them, and those who have are misled
//! and must abort. Everybody else still waits for its End, since a rollback of the machine could yet make it commit.

use amalgam_wire::{
    Abort, Answer, Reason, TxnId,
    local::{Invoke, LocksKept, Taken},
};
use bytes::Bytes;
use smallvec::SmallVec;

use super::{Hurdle, Machine, Step, large::locks_for, traces::Trail};
use crate::{locks::Mode, store::keys::RESERVED};

/// What a plan's part has of early locks.
#[derive(Default)]
pub(super) struct Passage {
    /// Its last calls that run, and how many have yet to be answered.
    calls: SmallVec<[u64; 2]>,
    unanswered: u32,
    leave: Leave,
    /// A vote goes with the reply that is being made.
    pub has_offered: bool,
    /// Those whose writes it has seen, until they have committed, and those who have seen its own.
    writers: SmallVec<[TxnId; 2]>,
    takers: SmallVec<[TxnId; 2]>,
    trail: Trail,
    is_withdrawn: bool,
    is_misled: bool,
    /// A handler reaches beyond the store, and the daemon waits to hear that the writers have committed.
    must_settle: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Leave {
    #[default]
    Given,
    Over,
    /// It has passed its locks on.
    Used,
}

impl Passage {
    pub fn may_take(&self) -> bool {
        self.leave == Leave::Given
    }

    pub fn has_passed_on(&self) -> bool {
        self.leave == Leave::Used
    }

    /// Once a write that it has seen is withdrawn, anything more that it read could make a mix.
    pub fn ensure_not_misled<T>(&self) -> Result<(), Step<T>> {
        if self.is_misled {
            let why = "it took a lock early from a plan that has not committed";
            return Err(Step::Aborted(Abort::new(Reason::Conflict, why)));
        }
        Ok(())
    }
}

impl Machine {
    /// Follows [`Self::offer`] for every Reply, and gives its `taken`.
    /// After the last of a plan's last calls, their locks go to whoever waits for them.
    pub fn pass_on(&mut self, txn: TxnId, call: u64, answer: &Answer) -> Option<Box<Taken>> {
        let ahead = std::mem::take(&mut self.parts.get_mut(&txn)?.ahead) as u32;
        let taken = Taken { ahead, ..self.end_last_call(txn, call, answer).unwrap_or_default() };
        (self.has_early_locks && taken != Taken::default()).then(|| taken.into())
    }

    /// Names those ahead. `None` if this is no last call.
    fn end_last_call(&mut self, txn: TxnId, call: u64, answer: &Answer) -> Option<Taken> {
        let part = self.parts.get_mut(&txn)?;
        let passage = part.passage.as_mut()?;
        passage.calls.swap_remove(passage.calls.iter().position(|&it| it == call)?);
        passage.unanswered = passage.unanswered.saturating_sub(1);
        let writers = passage.writers.to_vec();
        let is_last = passage.unanswered == 0 && passage.may_take();
        let mut readers = Vec::new();
        if matches!(answer, Answer::Reply(_)) && !part.doomed {
            locks_for(&part.writes).for_each(|key| readers.extend(self.traces.last_readers(&key)));
        } else {
            self.withdraw_writes(txn);
        }
        if is_last {
            self.leave_traces(txn);
        }
        self.passage(txn).into_iter().for_each(|it| it.has_offered = false);
        Some(Taken { writers, readers, ahead: 0 })
    }

    pub(super) fn note_last_call(&mut self, invoke: &Invoke) {
        let Some(unanswered) = invoke.passes_after else { return };
        let new = || Passage { unanswered, ..Passage::default() }.into();
        self.part(invoke.txn).passage.get_or_insert_with(new).calls.push(invoke.call);
    }

    /// The transaction has the key's lock, and is about to read or write.
    pub(super) fn take_or_await<T>(
        &mut self,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
    ) -> Result<(), Step<T>> {
        let ahead = self.traces.count(key);
        if ahead == 0 {
            return Ok(());
        }
        let writer = self.traces.last_writer(key);
        // An election may have voided the writer's decision, and would not void this one's.
        let is_of_its_term =
            writer.is_none_or(|it| it.term == txn.term || planted!("lock-passes-between-terms"));
        let part = self.part(txn);
        part.ahead = part.ahead.max(ahead);
        let passage = part.passage.as_mut();
        let Some(passage) = passage.filter(|it| it.may_take() && is_of_its_term) else {
            return if planted!("anybody-takes-early") {
                Ok(())
            } else {
                self.await_traces(txn, key, mode)
            };
        };
        if let Some(writer) = writer.filter(|it| !passage.writers.contains(it)) {
            passage.writers.push(writer);
            self.passage(writer).expect("it has left a trace").takers.push(txn);
        }
        Ok(())
    }

    /// The same, for a use that must find only committed values.
    pub(super) fn await_traces<T>(
        &mut self,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
    ) -> Result<(), Step<T>> {
        if !self.traces.conflict_with(key, mode) {
            return Ok(());
        }
        self.part(txn).has_waited = true;
        self.traces.wait(key, txn);
        Err(Step::Wait(Hurdle::Commits(txn)))
    }

    /// A plan that has passed its locks on may use only the store's own keys.
    pub(super) fn check_passage<T>(&mut self, txn: TxnId, key: &Bytes) -> Result<(), Step<T>> {
        let part = self.part(txn);
        match part.passage.as_deref() {
            Some(Passage { leave: Leave::Used, .. }) if !key.starts_with(RESERVED) => {
                Err(part.doom("it needed a lock after it had passed its own on"))
            }
            _ => Ok(()),
        }
    }

    /// The store's own keys stay locked, and so do counters and ranges.
    fn leave_traces(&mut self, txn: TxnId) {
        let part = self.parts.get_mut(&txn).expect("it has just replied");
        let passage = part.passage.as_mut().expect("it has made last calls");
        // A replay goes by the order of the log, and an offer has put all this redo before the next writer's.
        if !passage.is_withdrawn && !passage.has_offered {
            return passage.leave = Leave::Over;
        }
        passage.leave = Leave::Used;
        let keys = self.locks.give_up(txn, |key, mode| {
            mode != Mode::Add && !key.starts_with(RESERVED) && !part.counters.contains(key)
        });
        passage.trail = self.traces.leave(txn, keys, &part.writes);
        if passage.is_withdrawn && !planted!("interrupted-call-passes-on") {
            self.traces.withdraw(&mut passage.trail);
        }
        self.further_waits.note_change();
    }

    /// The plan will not commit. Nor will those who have seen its writes, directly or not.
    pub(super) fn withdraw_writes(&mut self, txn: TxnId) {
        let mut failed = SmallVec::<[TxnId; 4]>::from_slice(&[txn]);
        while let Some(next) = failed.pop() {
            let Some(part) = self.parts.get_mut(&next) else { continue };
            let Some(passage) = &mut part.passage else { continue };
            passage.is_misled |= next != txn;
            part.doomed |= next != txn;
            if !std::mem::replace(&mut passage.is_withdrawn, true) {
                self.traces.withdraw(&mut passage.trail);
                if !planted!("takers-of-a-withdrawn-write-go-on") {
                    failed.extend(passage.takers.drain(..));
                }
            }
            self.settle_if_due(next);
        }
    }

    /// From now on the plan takes nothing early and passes nothing on.
    pub(super) fn keep_locks(&mut self, txn: TxnId) {
        let Some(passage) = self.passage(txn) else {
            return self.requests.push_back(LocksKept { txn, is_misled: false }.into());
        };
        if passage.may_take() {
            passage.leave = Leave::Over;
        }
        passage.must_settle = true;
        self.settle_if_due(txn);
    }

    fn settle_if_due(&mut self, txn: TxnId) {
        let Some(passage) = self.passage(txn) else { return };
        let is_misled = passage.is_misled;
        if (passage.writers.is_empty() || is_misled) && std::mem::take(&mut passage.must_settle) {
            self.requests.push_back(LocksKept { txn, is_misled }.into());
        }
    }

    /// The transaction is about to end.
    pub(super) fn remove_traces(&mut self, txn: TxnId, committed: bool) {
        if !committed {
            self.withdraw_writes(txn);
        }
        let Some(passage) = self.parts.get_mut(&txn).and_then(|it| it.passage.take()) else {
            return;
        };
        self.cleared.extend(self.traces.remove(passage.trail).into_iter().map(Hurdle::Commits));
        for taker in passage.takers {
            self.passage(taker).into_iter().for_each(|it| it.writers.retain(|it| *it != txn));
            self.settle_if_due(taker);
        }
    }

    fn passage(&mut self, txn: TxnId) -> Option<&mut Passage> {
        self.parts.get_mut(&txn)?.passage.as_deref_mut()
    }
}
