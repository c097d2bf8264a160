//! Keeps the parallel calls of one transaction serializable. Its locks cannot, since they all share those.
//!
//! Each use of a key puts a call after those whose earlier uses conflict with it, and a cycle in that
//! order vetoes the transaction. To make cycles rare, a call first waits for such a one to end. That wait
//! is bounded, since no detector sees it, and calls at two servers may be waiting for each other.
//!
//! Most calls run alone. The uses of such a one are only listed, and enter an order if a second call comes.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{Abort, Reason, TxnId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{
    Mode,
    precedence::{Node, Precedence},
    uses::{Keys, Uses},
};

/// A store waits for a tenth of the call's time, and no longer than this.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
/// For a call whose daemon does not say how much time it has.
const TIMEOUT_MS: u32 = 10_000;
/// The list of a call that runs alone has room for so many uses.
const LISTED_MAX: usize = 16;

/// Whether a call may use a key now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Turn {
    /// It may.
    Now,
    /// Ask again when [`CallOrder::poll_woken`] gives the call.
    Later,
}

/// The order of each transaction's calls at one server.
#[derive(Default)]
pub struct CallOrder {
    /// Only while one of its calls runs. A later call comes after all of these.
    txns: FxHashMap<TxnId, Calls>,
    /// The transactions that are not yet among those.
    alone: FxHashMap<TxnId, Alone>,
    alarms: BTreeSet<(Duration, TxnId, u64)>,
    woken: VecDeque<(TxnId, u64)>,
}

struct Alone {
    call: u64,
    timeout_ms: Option<u32>,
    uses: SmallVec<[(Bytes, Mode); 2]>,
}

#[derive(Default)]
struct Calls {
    running: FxHashMap<u64, Running>,
    precedence: Precedence,
    uses: Uses,
    /// The calls that wait for each to end.
    waiters: FxHashMap<Node, Vec<u64>>,
}

struct Running {
    node: Node,
    timeout: Duration,
    waits_until: Option<Duration>,
}

impl CallOrder {
    /// A call has come. The arguments are those of its Invoke.
    pub fn begin(&mut self, txn: TxnId, call: u64, parent: Option<u64>, timeout_ms: Option<u32>) {
        if self.is_idle(txn) {
            self.alone.insert(txn, Alone { call, timeout_ms, uses: SmallVec::new() });
        } else {
            self.begin_order(txn);
            self.add(txn, call, parent, timeout_ms);
        }
    }

    /// Catches up with what a call has done alone, if one has.
    fn begin_order(&mut self, txn: TxnId) {
        let Some(Alone { call, timeout_ms, uses }) = self.alone.remove(&txn) else { return };
        self.add(txn, call, None, timeout_ms);
        for (key, mode) in uses {
            self.note((txn, call), Keys::One(&key), mode).expect("one call makes no cycle");
        }
    }

    fn add(&mut self, txn: TxnId, call: u64, parent: Option<u64>, timeout_ms: Option<u32>) {
        let Calls { running, precedence, .. } = self.txns.entry(txn).or_default();
        let parent = parent.and_then(|it| running.get(&it)).map(|it| it.node);
        running.entry(call).or_insert_with(|| Running {
            node: precedence.begin(parent),
            timeout: Duration::from_millis(timeout_ms.unwrap_or(TIMEOUT_MS).into()),
            waits_until: None,
        });
    }

    /// Its handler is over.
    pub fn end(&mut self, txn: TxnId, call: u64) {
        if self.alone.get(&txn).is_some_and(|it| it.call == call) {
            self.alone.remove(&txn);
        }
        let Some(calls) = self.txns.get_mut(&txn) else { return };
        let Some(Running { node, waits_until, .. }) = calls.running.remove(&call) else { return };
        if let Some(until) = waits_until {
            self.alarms.remove(&(until, txn, call));
        }
        calls.precedence.end(node, |ended| {
            let waiters = calls.waiters.remove(&ended).into_iter().flatten();
            self.woken.extend(waiters.map(|call| (txn, call)));
        });
        if calls.running.is_empty() {
            self.txns.remove(&txn);
        }
    }

    /// For a server that sees only locks, and not what is done under them. The transaction has this lock,
    /// and the call may use the key until it ends. So it cannot go on while a conflicting call runs.
    pub fn lock(
        &mut self,
        now: Duration,
        (txn, call): (TxnId, u64),
        key: &Bytes,
        mode: Mode,
    ) -> Result<Turn, Abort> {
        let keys = Keys::One(key);
        let turn = self.wait(now, (txn, call), keys, mode, |timeout| timeout / 2)?;
        let why = "one of its calls has waited for another for half of its time, at";
        match turn.ok_or_else(|| refusal(Reason::Conflict, why, keys))? {
            Turn::Now => self.note((txn, call), keys, mode).map(|()| Turn::Now),
            Turn::Later => Ok(Turn::Later),
        }
    }

    /// The next call that should ask again.
    pub fn poll_woken(&mut self, now: Duration) -> Option<(TxnId, u64)> {
        self.woken.pop_front().or_else(|| {
            self.wake_at().filter(|&at| at <= now)?;
            self.alarms.pop_first().map(|(_, txn, call)| (txn, call))
        })
    }

    /// When a call's patience runs out.
    pub fn wake_at(&self) -> Option<Duration> {
        self.alarms.first().map(|&(at, ..)| at)
    }

    /// For a store, which must then [note](Self::note) each use.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        call: (TxnId, u64),
        keys: Keys,
        mode: Mode,
    ) -> Result<Turn, Abort> {
        let turn = self.wait(now, call, keys, mode, |timeout| PATIENCE_MAX.min(timeout / 10))?;
        Ok(turn.unwrap_or(Turn::Now))
    }

    pub(crate) fn note(
        &mut self,
        (txn, call): (TxnId, u64),
        keys: Keys,
        mode: Mode,
    ) -> Result<(), Abort> {
        match (self.alone.get_mut(&txn).filter(|it| it.call == call), keys) {
            (Some(alone), Keys::One(key)) if alone.uses.len() < LISTED_MAX => {
                alone.uses.push((key.clone(), mode));
                return Ok(());
            }
            (Some(_), _) => self.begin_order(txn),
            (None, _) => {}
        }
        let Some(Calls { running, precedence, uses, .. }) = self.txns.get_mut(&txn) else {
            return Ok(());
        };
        let Some(running) = running.get(&call) else { return Ok(()) };
        let step = precedence.step_of(running.node);
        let ordered = precedence.put_after(&uses.conflicts(keys, mode), step);
        uses.add(keys, mode, step);
        ordered.map_err(|why| refusal(Reason::Vetoed, why, keys))
    }

    pub(crate) fn is_idle(&self, txn: TxnId) -> bool {
        !self.alone.contains_key(&txn) && !self.txns.contains_key(&txn)
    }

    pub(crate) fn forget(&mut self, txn: TxnId) {
        self.alone.remove(&txn);
        for (call, running) in self.txns.remove(&txn).into_iter().flat_map(|it| it.running) {
            _ = running.waits_until.map(|until| self.alarms.remove(&(until, txn, call)));
        }
    }

    /// `None` if a conflicting call still runs, and this one has no patience left.
    fn wait(
        &mut self,
        now: Duration,
        (txn, call): (TxnId, u64),
        keys: Keys,
        mode: Mode,
        patience: impl FnOnce(Duration) -> Duration,
    ) -> Result<Option<Turn>, Abort> {
        let Some(calls) = self.txns.get_mut(&txn).filter(|it| it.running.len() > 1) else {
            return Ok(Some(Turn::Now));
        };
        let Some(own) = calls.running.get_mut(&call) else { return Ok(Some(Turn::Now)) };
        let step = calls.precedence.step_of(own.node);
        let earlier = calls.uses.conflicts(keys, mode);
        let Some(rival) = earlier.iter().rev().find_map(|&it| calls.precedence.rival(it, step))
        else {
            return Ok(Some(Turn::Now));
        };
        // If the rival waits for this call in turn, no patience would help.
        let ordered = calls.precedence.put_after(&[rival], step);
        ordered.map_err(|why| refusal(Reason::Vetoed, why, keys))?;
        let until = *own.waits_until.get_or_insert_with(|| now + patience(own.timeout));
        if until <= now {
            return Ok(None);
        }
        self.alarms.insert((until, txn, call));
        calls.waiters.entry(rival).or_default().push(call);
        Ok(Some(Turn::Later))
    }
}

fn refusal(reason: Reason, why: &str, keys: Keys) -> Abort {
    let key = String::from_utf8_lossy(keys.first());
    let advice = "lock for an update from the start, or make such calls one after the other";
    Abort::new(reason, format!("{why} {key:.100}: {advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_call_waits_for_all_that_the_first_has_used_alone() {
        let (txn, now) = (TxnId::default(), Duration::ZERO);
        let key = |number: usize| Bytes::from(number.to_string());
        for count in [1, LISTED_MAX, LISTED_MAX + 1] {
            let mut order = CallOrder::default();
            order.begin(txn, 1, None, None);
            for number in 0..count {
                assert_eq!(order.lock(now, (txn, 1), &key(number), Mode::Exclusive), Ok(Turn::Now));
            }
            assert_eq!(order.txns.is_empty(), count <= LISTED_MAX);
            order.begin(txn, 2, None, None);
            for number in 0..=count {
                let turn = if number < count { Turn::Later } else { Turn::Now };
                assert_eq!(order.lock(now, (txn, 2), &key(number), Mode::Shared), Ok(turn));
            }
            [1, 2].into_iter().for_each(|call| order.end(txn, call));
            assert!(order.is_idle(txn));
        }
    }
}
