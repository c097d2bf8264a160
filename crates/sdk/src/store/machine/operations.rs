//! A transaction's reads, writes and adds.

use std::time::Duration;

use amalgam_wire::{Abort, Reason, TxnId};
use bytes::Bytes;

use super::{Hurdle, Machine, Operation, Part, Step, further_waits::BlockedWrite};
use crate::{
    locks::{Acquired, Mode},
    store::{
        Addition, CounterError, Durability,
        batch::TXN_BYTES,
        counters::{ADDERS_MAX, COUNTER_BYTES_MAX, count_of, plus, value_of},
        values::{Value, entry_bytes},
        writer::Turn,
    },
};

/// An add near a bound waits now as an adder and now as a reader. After so many changes it takes the
/// exclusive lock, or other adders could use up the room before it for ever.
const SWITCHES_MAX: u8 = 4;
const CROWDED: &str = "too many writes wait for scans";

impl Machine {
    /// Takes an operation as far as it goes without waiting.
    pub fn execute(&mut self, now: Duration, txn: TxnId, operation: &Operation) -> Step {
        let (key, mode, is_write) = match operation {
            Operation::Read(key, Mode::Shared) => (key, Mode::Shared, false),
            Operation::Read(key, _) => (key, Mode::Exclusive, false),
            Operation::Write(key, _) => (key, Mode::Exclusive, true),
        };
        if self.snapshots.is_one(txn) {
            return self.execute_in_snapshot(txn, operation);
        }
        if let Err(step) = self.admit(txn, is_write) {
            return step;
        }
        if mode == Mode::Shared && self.ranges.covers(txn, key) {
            return Step::Done(self.read(txn, key));
        }
        let locked = self.lock(now, txn, key, mode);
        if let Err(step) = locked.and_then(|()| self.take_or_await(txn, key, mode)) {
            return step;
        }
        self.part(txn).unused.remove(key);
        match operation {
            Operation::Read(..) => Step::Done(self.read(txn, key)),
            Operation::Write(_, value) => match self.write(txn, key, value.clone()) {
                Ok(()) => Step::Done(None),
                Err(step) => step,
            },
        }
    }

    /// Takes an add to a counter as far as it goes without waiting. The answer is false if the result
    /// would be out of bounds.
    ///
    /// One that is safe whatever becomes of the other pending adds takes the lock that adders share.
    /// Any other waits for them as a reader, and so does one that is refused: a refusal is a read.
    pub fn add(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        addition: Addition,
    ) -> Step<Result<bool, CounterError>> {
        self.try_add(now, txn, key, addition).map_or_else(|step| step, Step::Done)
    }

    fn try_add<T>(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        addition: Addition,
    ) -> Result<Result<bool, CounterError>, Step<T>> {
        self.admit(txn, true)?;
        // Without the lock this is only a guess at which to ask for. It is made again after a wait.
        let is_safe = count_of(self.values.get(key))
            .is_ok_and(|count| self.escrow.admits(key, count, txn, addition));
        let mode = self.mode_for_add(txn, key, if is_safe { Mode::Add } else { Mode::Shared });
        self.lock(now, txn, key, mode)?;
        self.await_traces(txn, key, mode)?;
        let answer = if self.locks.held_by(txn, key) == Some(Mode::Add) {
            self.put_in_escrow(txn, key, addition)?;
            Ok(true)
        } else {
            let sum =
                count_of(self.read(txn, key).as_deref()).and_then(|count| addition.apply(count));
            if let Ok(Some(sum)) = sum {
                debug_assert!(self.locks.holds(txn, key, Mode::Exclusive), "a reader found room");
                self.write(txn, key, Some(value_of(sum)))?;
            }
            sum.map(|sum| sum.is_some())
        };
        self.part(txn).unused.remove(key);
        Ok(answer)
    }

    /// An add that has waited for one mode may find that it needs the other. To ask for both would
    /// deadlock with the next add that does the same. So it gives the first back, if that is unused.
    fn mode_for_add(&mut self, txn: TxnId, key: &Bytes, wanted: Mode) -> Mode {
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        match (self.locks.held_by(txn, key), part.unused.get_mut(key)) {
            (None, None) => _ = part.unused.insert(key.clone(), 0),
            (Some(held), Some(switches))
                if !held.covers(wanted) && !part.late && self.locks.give_back(txn, key) =>
            {
                *switches += 1;
                self.further_waits.note_change();
            }
            _ => {}
        }
        if part.unused.get(key) >= Some(&SWITCHES_MAX) { Mode::Exclusive } else { wanted }
    }

    pub(super) fn admit<T>(&mut self, txn: TxnId, is_write: bool) -> Result<(), Step<T>> {
        match self.parts.get_mut(&txn).filter(|it| !it.is_ending) {
            None => Err(Step::Aborted(Abort::new(Reason::Vetoed, "it has let go of this store"))),
            Some(part) if part.awaits_predecessor => Err(Step::Wait(Hurdle::Commits(txn))),
            Some(part) if part.is_displaced => Err(part.turn_away(CROWDED)),
            Some(part) if is_write && part.voted => Err(part.doom("it wrote after its vote")),
            Some(part) => part.passage.as_ref().map_or(Ok(()), |it| it.ensure_not_misled()),
        }
    }

    pub(super) fn part(&mut self, txn: TxnId) -> &mut Part {
        self.parts.get_mut(&txn).expect("it was admitted")
    }

    /// Locks a key, with regard to the ranges that have been scanned.
    pub(super) fn lock<T>(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
    ) -> Result<(), Step<T>> {
        self.pass_pauses(txn, mode)?;
        let locked = self.pass_scanners_and_lock(now, txn, key, mode);
        if let Err(Step::Wait(Hurdle::Lock(_, ticket))) = locked {
            let is_upgrade = self.locks.held_by(txn, key).is_some_and(|held| held != mode);
            let mode = if is_upgrade { Mode::Exclusive } else { mode };
            if mode != Mode::Shared {
                let (age, key) = (self.part(txn).rank.age, key.clone());
                let write = BlockedWrite { txn, age, key, mode, ticket, since: now };
                self.further_waits.note_blocked(write);
            }
        }
        locked
    }

    fn pass_scanners_and_lock<T>(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
    ) -> Result<(), Step<T>> {
        let Some(stand_in) = self.ranges.obstacles(txn, key).next().map(|(_, it)| it.clone())
        else {
            return self.lock_key(now, txn, key, mode);
        };
        // A lock that was granted after the scan must not be used before the scanner's end.
        if self.locks.held_by(txn, key).unwrap_or(mode).max(mode) == Mode::Shared {
            return self.lock_key(now, txn, key, mode);
        }
        if !self.further_waits.make_room(self.ranges.obstacles(txn, key).count() - 1) {
            return Err(self.part(txn).turn_away(CROWDED));
        }
        // The first time, it leaves the key free for the scanner to write. After that it takes the key
        // first, or one scan after another could keep it out for ever.
        if std::mem::replace(&mut self.part(txn).has_met_scan, true) {
            self.lock_key(now, txn, key, mode)?;
        }
        let waiting = self.lock_key(now, txn, &stand_in, Mode::Add);
        assert!(waiting.is_err(), "a scanner holds its stand-in for as long as its ranges");
        waiting
    }

    pub(super) fn lock_key<T>(
        &mut self,
        now: Duration,
        txn: TxnId,
        key: &Bytes,
        mode: Mode,
    ) -> Result<(), Step<T>> {
        self.check_passage(txn, key)?;
        if self.locks.holds(txn, key, mode) {
            return Ok(());
        }
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        part.allow_new_lock()?;
        // A last call waits for a few handlers, and not for their commits. So its queue moves too fast to spread.
        let is_spared = part.passage.as_ref().is_some_and(|it| it.may_take());
        if !is_spared && let Some(abort) = self.locks.refusal(now, txn, part.rank, key, mode) {
            return Err(part.turn_away(&abort.detail));
        }
        let acquired = match is_spared {
            true => self.locks.acquire_uncapped(now, txn, part.rank.age, key.clone(), mode),
            false => self.locks.acquire(now, txn, part.rank, key.clone(), mode),
        };
        self.further_waits.note_change();
        if acquired != Acquired::Granted {
            (part.has_waited, part.ahead) = (true, part.ahead.max(self.locks.waiters(key)));
        }
        if mode != Mode::Shared {
            self.note_claim(txn, key);
        }
        match acquired {
            Acquired::Granted => Ok(()),
            Acquired::Waiting(ticket) => Err(Step::Wait(Hurdle::Lock(txn, ticket))),
        }
    }

    /// What the transaction sees, under a lock that keeps adders out.
    pub(super) fn read(&self, txn: TxnId, key: &[u8]) -> Option<Bytes> {
        if let Some(version) = self.snapshots.version(txn) {
            return version.get(&self.values, key);
        }
        if let Some(latest) = self.parts[&txn].writes.get(key).or_else(|| self.traces.value(key)) {
            return latest.clone();
        }
        let value = self.values.find(key);
        match self.escrow.sum(key, txn) {
            Some(sum) => Some(
                plus(value.map(Value::as_slice), sum).expect("it was a counter, and is locked"),
            ),
            None => value.map(Value::to_bytes),
        }
    }

    fn write<T>(&mut self, txn: TxnId, key: &Bytes, value: Option<Bytes>) -> Result<(), Step<T>> {
        self.wait_for_log(txn).map(|()| self.note_write(txn, key, value))
    }

    pub(super) fn note_write(&mut self, txn: TxnId, key: &Bytes, value: Option<Bytes>) {
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        if self.durability == Durability::Recoverable {
            part.redo.push(key, value.as_ref());
        }
        let old_bytes = entry_bytes(key.len(), self.values.get(key));
        let growth_bytes = entry_bytes(key.len(), value.as_deref()).saturating_sub(old_bytes);
        part.growth_bytes += growth_bytes;
        self.growth_bytes += growth_bytes;
        part.writes.insert(key.clone(), value);
        if part.redo.backlog_bytes() > 0 {
            self.writer.want_turn(Turn::Transaction(txn));
        }
    }

    fn put_in_escrow<T>(
        &mut self,
        txn: TxnId,
        key: &Bytes,
        addition: Addition,
    ) -> Result<(), Step<T>> {
        self.wait_for_log(txn)?;
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        if self.escrow.adders(key).len() >= ADDERS_MAX && !part.counters.contains(key) {
            return Err(part.turn_away("too many transactions are adding to one counter"));
        }
        if self.durability == Durability::Recoverable {
            part.redo.unwritten.push_add(key, addition);
        }
        self.note_add(txn, key, addition);
        Ok(())
    }

    pub(super) fn note_add(&mut self, txn: TxnId, key: &Bytes, addition: Addition) {
        self.escrow.add(key, txn, addition);
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        if part.counters.insert(key.clone()) {
            let new_bytes = self.values.get(key).map_or(key.len() + 8, |_| 0);
            let growth_bytes = (new_bytes + COUNTER_BYTES_MAX + TXN_BYTES) as u64;
            part.growth_bytes += growth_bytes;
            self.growth_bytes += growth_bytes;
        }
    }

    pub(super) fn wait_for_log<T>(&mut self, txn: TxnId) -> Result<(), Step<T>> {
        if !self.parts[&txn].redo.unwritten.is_full() {
            return Ok(());
        }
        self.writer.want_turn(Turn::Transaction(txn));
        self.give_turn();
        Err(Step::Wait(Hurdle::Log(txn)))
    }
}
