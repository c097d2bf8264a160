//! Keeps the calls of one transaction apart.
//!
//! [`CallOrder`](crate::locks::CallOrder) does so for parallel calls. A nested call is part of its caller, and may
//! change what that has read. But the caller may then overwrite the key only after it has read it again.
//!
//! Calls that fit no serial order would have fitted one after the other. So an owner that has tries to spare gets a
//! conflict in place of the veto, and in its retry all calls wait for each other. Only a second cycle is a veto.

use std::time::Duration;

use amalgam_wire::{Abort, Marks, Reason, TxnId};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{Attempt, Hurdle, Machine, Stop};
use crate::{
    KeyMap,
    flows::RACE,
    locks::{Keys, Mode, Turn},
    store::{Addition, KeyRange, counters::count_of},
};

/// So many transactions are remembered for their retries.
const TANGLED_MAX: usize = 4096;
/// Every call of such a retry uses this key first. It is reserved.
static WHOLE_STORE: Bytes = Bytes::from_static(b"\xffamalgam\xff");

/// How much of a value a read shows.
#[derive(Clone, Copy)]
pub(super) enum Sight {
    Size,
    Slice,
    Whole,
    ForUpdate,
}

/// What the calls of one transaction have read and changed. Time is the number of changes so far.
#[derive(Default)]
pub(super) struct Overlaps {
    changes: u64,
    changed: KeyMap<Change>,
    /// When each call has last had each sight of each key.
    read: KeyMap<[Option<u64>; 4], (u64, Bytes)>,
    /// The same for the pages of its scans.
    scanned: FxHashMap<u64, Vec<(KeyRange, u64)>>,
}

/// The last change of a key.
#[derive(Default)]
struct Change {
    by: u64,
    at: u64,
    /// When another call has last changed it.
    others_at: u64,
    adds: Option<Adds>,
}

/// A run of adds that would have kept their bounds in any order.
struct Adds {
    up: i128,
    down: i128,
    floor: i64,
    ceiling: i64,
}

impl Overlaps {
    pub fn note_read(&mut self, call: u64, key: &Bytes, sight: Sight) {
        self.read.entry((call, key.clone())).or_default()[sight as usize] = Some(self.changes);
    }

    pub fn note_scan(&mut self, call: u64, range: KeyRange) {
        self.scanned.entry(call).or_default().push((range, self.changes));
    }

    /// An add or an append overwrites nothing, so for those only a read for update counts.
    fn is_stale(&self, call: u64, key: &Bytes, overwrites: bool, changed_at: u64) -> bool {
        let [size, slice, whole, for_update] =
            self.read.get(&(call, key.clone())).copied().unwrap_or_default();
        let is_old = |at: Option<u64>| at.is_some_and(|at| at < changed_at);
        let mut pages = self.scanned.get(&call).into_iter().flatten();
        let page = pages.rfind(|(range, _)| range.start <= key && range.ends_after(key));
        match whole.max(for_update).max(page.map(|&(_, at)| at)) {
            _ if !overwrites => is_old(for_update),
            None => is_old(size) || is_old(slice),
            whole => is_old(whole),
        }
    }
}

impl Machine {
    /// The call's handler is over. Parallel calls of its transaction may be waiting for that.
    pub fn end_call(&mut self, txn: TxnId, call: u64) {
        let was_ordered = !self.order.is_idle(txn);
        self.order.end(txn, call);
        if let Some(part) = self.parts.get_mut(&txn) {
            part.origins.remove(&call);
            if was_ordered && self.order.is_idle(txn) {
                part.overlaps = Overlaps::default();
            }
        }
    }

    /// Waits for the parallel calls that this use conflicts with, and then notes it.
    pub(super) fn take_turn(
        &mut self,
        now: Duration,
        call: (TxnId, u64),
        keys: Keys,
        mode: Mode,
    ) -> Result<(), Stop> {
        self.await_turn(now, call, keys, mode)?;
        self.order.note(call, keys, mode).map_err(|abort| self.veto(call.0, abort))
    }

    pub(super) fn await_turn(
        &mut self,
        now: Duration,
        (txn, call): (TxnId, u64),
        keys: Keys,
        mode: Mode,
    ) -> Result<(), Stop> {
        if keys.first() != &WHOLE_STORE
            && self.parts.get(&txn).is_some_and(|it| it.former_cycle.is_some())
        {
            self.take_turn(now, (txn, call), Keys::One(&WHOLE_STORE), Mode::Exclusive)?;
        }
        match self.order.ask(now, (txn, call), keys, mode).map_err(|abort| self.veto(txn, abort))? {
            Turn::Now => Ok(()),
            Turn::Later => Err(Stop::Wait(Hurdle::Call(txn, call))),
        }
    }

    fn veto(&mut self, txn: TxnId, mut abort: Abort) -> Stop {
        let part = self.parts.get_mut(&txn).expect("it was admitted");
        if let Some(detail) = &part.former_cycle {
            abort.detail.clone_from(detail);
        } else if part.rank.marks.contains(Marks::CAN_YIELD) {
            abort.set_reason(Reason::Conflict);
            if self.tangled.len() >= TANGLED_MAX {
                self.tangled.pop_first();
            }
            self.tangled.insert((part.rank.age, txn.birth), abort.detail.clone());
        }
        part.refuse(abort)
    }
}

impl Attempt<'_> {
    /// Follows each use of a key. It aborts the transaction if another flow has used it, and one changes it.
    pub(super) fn note_use(&mut self, key: &Bytes, mode: Mode) -> Result<(), Stop> {
        let part = self.machine.part(self.txn);
        part.flows.note(&part.user(self.call, self.flow), key, mode).map_err(|it| part.refuse(it))
    }

    /// Follows each change to a key. It aborts the transaction if the change may rest on an outdated value.
    pub(super) fn note_change(&mut self, key: &Bytes, overwrites: bool) -> Result<(), Stop> {
        self.has_changed = true;
        let part = self.machine.part(self.txn);
        if overwrites {
            let user = part.user(self.call, self.flow);
            part.flows.check_overwrite(&user, key).map_err(|it| part.refuse(it))?;
        }
        part.overlaps.changes += 1;
        let change = part.overlaps.changed.entry(key.clone()).or_default();
        let others_at = if change.by == self.call { change.others_at } else { change.at };
        *change = Change { by: self.call, at: part.overlaps.changes, others_at, adds: None };
        if part.twins.note_change(self.call, key) && overwrites
            || others_at > 0 && part.overlaps.is_stale(self.call, key, overwrites, others_at)
        {
            let why = format!(
                "{RACE} between another's read and its write of {:.100}: \
                 make such calls one after the other",
                String::from_utf8_lossy(key)
            );
            return Err(part.doom(&why).into());
        }
        Ok(())
    }

    /// Follows each add, or `None` for one that was refused, which is a read. An add whose bounds hold only
    /// in this order is a write.
    pub(super) fn note_addition(
        &mut self,
        key: &Bytes,
        addition: Option<Addition>,
    ) -> Result<(), Stop> {
        let mode = match addition {
            None => Mode::Shared,
            Some(addition) => {
                let adds = self.commuting_adds(key, addition);
                self.note_change(key, false)?;
                let mode = if adds.is_some() { Mode::Add } else { Mode::Exclusive };
                let changed = &mut self.machine.part(self.txn).overlaps.changed;
                changed.get_mut(key).expect("it was just noted").adds = adds;
                mode
            }
        };
        self.note_use(key, mode)?;
        let noted = self.machine.order.note((self.txn, self.call), Keys::One(key), mode);
        noted.map_err(|abort| self.machine.veto(self.txn, abort))
    }

    /// The key's run of adds with this one, which has been made, if they still commute.
    fn commuting_adds(
        &mut self,
        key: &Bytes,
        Addition { delta, floor, ceiling }: Addition,
    ) -> Option<Adds> {
        let change = self.machine.part(self.txn).overlaps.changed.get_mut(key);
        let run = change.and_then(|it| it.adds.take());
        let (up, down) = (i128::from(delta.max(0)), i128::from(delta.min(0)));
        let Some(run) = run else { return Some(Adds { up, down, floor, ceiling }) };
        let (up, down) = (run.up + up, run.down + down);
        let (floor, ceiling) = (run.floor.max(floor), run.ceiling.min(ceiling));
        let count = i128::from(count_of(self.machine.read(self.txn, key).as_deref()).ok()?);
        let (others_down, others_up) = self.machine.escrow.reach_of_others(key, self.txn);
        (count - up + others_down >= floor.into() && count - down + others_up <= ceiling.into())
            .then_some(Adds { up, down, floor, ceiling })
    }
}
