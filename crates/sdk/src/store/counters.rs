//! Counters, and the adds to them that are not decided yet. This is the escrow method.
//!
//! A counter is a value that is an `i64` in decimal. An add is accepted at once only if every add that is
//! pending, and it too, keeps within its bounds whichever of the others commit first. So the adders may
//! commit and abort in any order, and none has to wait for another.

use std::collections::BTreeMap;

use amalgam_wire::TxnId;
use bytes::Bytes;

use crate::KeyMap;

use super::machine::HEAD_BYTES_MIN;

/// So many transactions may have pending adds to one counter. A checkpoint lists them in one record.
pub(super) const ADDERS_MAX: usize = 8192;

/// The longest counter: `i64::MIN` in decimal.
pub(super) const COUNTER_BYTES_MAX: usize = 20;

/// A change to a counter, and the bounds of its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addition {
    /// What is added.
    pub delta: i64,
    /// The least result that is allowed.
    pub floor: i64,
    /// The greatest.
    pub ceiling: i64,
}

/// Why an add made no sense. It has changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CounterError {
    /// The key has some other value.
    #[error("its value is not a whole number of 64 bits, in decimal")]
    NoCounter,
    /// The result is out of range, and no bound has refused it first.
    #[error("the result would not fit in 64 bits")]
    Overflow,
}

impl Addition {
    /// The result, or `None` if that is out of bounds.
    pub(super) fn apply(self, count: i64) -> Result<Option<i64>, CounterError> {
        let bound = if self.delta < 0 { self.floor } else { self.ceiling };
        match count.checked_add(self.delta) {
            None if bound == i64::MIN || bound == i64::MAX => Err(CounterError::Overflow),
            sum => Ok(sum.filter(|sum| (self.floor..=self.ceiling).contains(sum))),
        }
    }
}

/// A key without a value counts as zero.
pub(super) fn count_of(value: Option<&[u8]>) -> Result<i64, CounterError> {
    // A long run of zeros may be only the head of a value.
    let parse =
        |text| str::from_utf8(text).ok().filter(|it| it.len() < HEAD_BYTES_MIN)?.parse().ok();
    value.map_or(Some(0), parse).ok_or(CounterError::NoCounter)
}

pub(super) fn value_of(count: i64) -> Bytes {
    Bytes::copy_from_slice(count.to_string().as_bytes())
}

/// A counter's value after an add that was accepted earlier. Replay may pass through values that never
/// were, and the sum still comes out right if they wrap.
pub(super) fn plus(value: Option<&[u8]>, delta: i64) -> Result<Bytes, CounterError> {
    Ok(value_of(count_of(value)?.wrapping_add(delta)))
}

/// All of one transaction's adds to one counter.
#[derive(Clone, Copy, Debug)]
struct Stake {
    sum: i128,
    /// The lowest and the highest that the sum has been. After a crash only its first calls may commit.
    down: i128,
    up: i128,
    /// Its adds keep their bounds if the counter is within these before the first of them.
    least: i128,
    most: i128,
}

impl Stake {
    const NONE: Self =
        Self { sum: 0, down: 0, up: 0, least: i64::MIN as i128, most: i64::MAX as i128 };

    fn with(self, Addition { delta, floor, ceiling }: Addition) -> Self {
        let sum = self.sum + i128::from(delta);
        Self {
            sum,
            down: self.down.min(sum),
            up: self.up.max(sum),
            least: self.least.max(i128::from(floor) - sum),
            most: self.most.min(i128::from(ceiling) - sum),
        }
    }

    /// What it demands of the counter's lowest case, which includes its own `down`.
    fn floor(self) -> i128 {
        self.least + self.down
    }

    fn ceiling(self) -> i128 {
        self.most + self.up
    }
}

/// The pending adds to one counter.
#[derive(Default)]
struct Pending {
    stakes: BTreeMap<TxnId, Stake>,
    /// The sums of theirs.
    down: i128,
    up: i128,
    /// How many of them have each bound.
    floors: BTreeMap<i128, usize>,
    ceilings: BTreeMap<i128, usize>,
}

impl Pending {
    fn stake(&self, txn: TxnId) -> Stake {
        self.stakes.get(&txn).copied().unwrap_or(Stake::NONE)
    }

    fn admits(&self, count: i64, txn: TxnId, addition: Addition) -> bool {
        let (old, count) = (self.stake(txn), i128::from(count));
        let new = old.with(addition);
        let lowest = count + self.down - old.down + new.down;
        let highest = count + self.up - old.up + new.up;
        let keeps_own = lowest >= new.floor() && highest <= new.ceiling();
        // Its own earlier bounds are counted too, and the new ones take their place.
        let has_stake = self.stakes.contains_key(&txn);
        let of_others = |own: i128| {
            move |(&bound, &stakes): (&i128, &usize)| {
                (stakes > usize::from(has_stake && bound == own)).then_some(bound)
            }
        };
        let floor = self.floors.iter().rev().find_map(of_others(old.floor()));
        let ceiling = self.ceilings.iter().find_map(of_others(old.ceiling()));
        let keeps_others = floor.is_none_or(|floor| lowest >= floor)
            && ceiling.is_none_or(|ceiling| highest <= ceiling);
        keeps_own && (keeps_others || planted!("add-ignores-other-bounds"))
    }

    fn insert(&mut self, txn: TxnId, stake: Stake) {
        self.stakes.insert(txn, stake);
        (self.down, self.up) = (self.down + stake.down, self.up + stake.up);
        *self.floors.entry(stake.floor()).or_default() += 1;
        *self.ceilings.entry(stake.ceiling()).or_default() += 1;
    }

    fn remove(&mut self, txn: TxnId) -> Option<Stake> {
        let stake = self.stakes.remove(&txn)?;
        (self.down, self.up) = (self.down - stake.down, self.up - stake.up);
        for (bounds, bound) in
            [(&mut self.floors, stake.floor()), (&mut self.ceilings, stake.ceiling())]
        {
            let stakes = bounds.get_mut(&bound).expect("it was counted");
            *stakes -= 1;
            if *stakes == 0 {
                bounds.remove(&bound);
            }
        }
        Some(stake)
    }
}

/// The pending adds to all counters.
#[derive(Default)]
pub(super) struct Escrow(KeyMap<Pending>);

impl Escrow {
    /// Whether the add can be accepted beside those that are pending, given the committed count.
    pub fn admits(&self, key: &[u8], count: i64, txn: TxnId, addition: Addition) -> bool {
        self.0.get(key).unwrap_or(&Pending::default()).admits(count, txn, addition)
    }

    pub fn add(&mut self, key: &Bytes, txn: TxnId, addition: Addition) {
        let pending = self.0.entry(key.clone()).or_default();
        let stake = pending.remove(txn).unwrap_or(Stake::NONE);
        pending.insert(txn, stake.with(addition));
    }

    /// How far down and up the pending adds of other transactions may move the counter.
    pub fn reach_of_others(&self, key: &[u8], txn: TxnId) -> (i128, i128) {
        self.0
            .get(key)
            .map_or((0, 0), |it| (it.down - it.stake(txn).down, it.up - it.stake(txn).up))
    }

    /// The sum of the transaction's adds, modulo 2^64, if it has any.
    pub fn sum(&self, key: &[u8], txn: TxnId) -> Option<i64> {
        Some(self.0.get(key)?.stakes.get(&txn)?.sum as i64)
    }

    /// Forgets the transaction's adds, and gives their [sum](Self::sum).
    pub fn take(&mut self, key: &[u8], txn: TxnId) -> Option<i64> {
        let pending = self.0.get_mut(key)?;
        let stake = pending.remove(txn)?;
        if pending.stakes.is_empty() {
            self.0.remove(key);
        }
        Some(stake.sum as i64)
    }

    /// Those with pending adds, in order.
    pub fn adders(&self, key: &[u8]) -> impl ExactSizeIterator<Item = TxnId> {
        self.0.get(key).map(|pending| pending.stakes.keys()).unwrap_or_default().copied()
    }
}
