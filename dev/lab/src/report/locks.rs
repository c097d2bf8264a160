//! What a history shows of each cell's lock: how busy it was, and who had to wait for whom.

use std::hash::BuildHasher;

use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Latency, transactions::Transaction};
use crate::history::{Attempt, Fault, FaultKind, Op, OpKind};

/// A key is cool if the hottest is used at least so many times as often.
pub const COOL_DIVISOR: usize = 10;

type Use<'a> = (&'a Attempt, &'a Op);

/// The answered operations on each cell that was used more than once.
pub struct Locks(FxHashMap<u64, Lock>);

struct Lock {
    /// How many transactions' last tries asked for it.
    uses: usize,
    /// In the order of their answers.
    turns: Box<[Turn]>,
}

/// One answer, and when the owners of all earlier ones had ended.
struct Turn {
    done_us: u64,
    writers_end_us: u64,
    all_end_us: u64,
}

fn hash(op: &Op) -> u64 {
    FxBuildHasher.hash_one(op.address())
}

impl Locks {
    pub fn new(all: &[Transaction]) -> Self {
        let mut uses: Vec<_> = all
            .par_iter()
            .flat_map_iter(|it| {
                let tries = it.tries.iter().rev().enumerate();
                let ops = tries.flat_map(|(nth, it)| it.ops.iter().map(move |op| (nth, it, op)));
                ops.filter(|(nth, _, op)| *nth == 0 || op.done_us.is_some()).map(|(nth, it, op)| {
                    (hash(op), op.done_us, it.end_us, op.kind == OpKind::Add, nth == 0)
                })
            })
            .collect();
        uses.par_sort_unstable();
        let cells = uses.par_chunk_by(|one, other| one.0 == other.0).filter(|it| it.len() > 1);
        let locks = cells.map(|cell| {
            let (mut writers_end_us, mut all_end_us) = (0, 0);
            let turns = cell.iter().filter_map(|&(_, done_us, end_us, writes, _)| {
                let turn = Turn { done_us: done_us?, writers_end_us, all_end_us };
                all_end_us = all_end_us.max(end_us);
                writers_end_us = writers_end_us.max(if writes { end_us } else { 0 });
                Some(turn)
            });
            let uses = cell.iter().filter(|it| it.4).count();
            (cell[0].0, Lock { uses, turns: turns.collect() })
        });
        Self(locks.collect())
    }

    /// How often the cell was wanted. Only last tries count, so that retries make no cell hot.
    pub fn uses(&self, op: &Op) -> usize {
        self.0.get(&hash(op)).map_or(1, |lock| lock.uses)
    }

    /// A test for whether an operation is on one of the `count` most used cells, and the uses of the hottest.
    pub fn hottest(&self, count: usize) -> (impl Fn(&Op) -> bool, usize) {
        let mut cells = Vec::from_iter(self.0.iter().map(|(&cell, lock)| (lock.uses, cell)));
        cells.par_sort_unstable_by(|one, other| other.cmp(one));
        let (most, least) = (cells.first(), cells.get(count).copied().unwrap_or((1, u64::MAX)));
        (move |op: &Op| (self.uses(op), hash(op)) > least, most.map_or(1, |it| it.0))
    }

    /// Until when an answered operation stood behind somebody else, if it did. A lock counts as free when its
    /// holder's owner heard the outcome, which is right to within one message.
    pub fn blocked_until_us(&self, (attempt, op): Use) -> Option<u64> {
        let (turns, done_us) = (&self.0.get(&hash(op))?.turns, op.done_us?);
        let turn = turns.get(turns.partition_point(|turn| turn.done_us < done_us))?;
        let free_us = if op.kind == OpKind::Add { turn.all_end_us } else { turn.writers_end_us };
        let is_own = free_us == attempt.end_us;
        Some(free_us.min(done_us)).filter(|&until_us| !is_own && until_us > op.sent_us)
    }
}

/// For each lock that a failed host's transaction left on a sound host, and that somebody wanted: the longest
/// that one call waited for it after the fault.
pub fn stranded(all: &[Transaction], faults: &[Fault]) -> Latency {
    stranded_for(all, faults, |_| true)
}

/// The same for the waiters that need no host which is struck meanwhile. Any other may be waiting for that host, and
/// not for the lock: a history times only the owner's whole call.
pub fn stranded_for_bystanders(all: &[Transaction], faults: &[Fault]) -> Latency {
    stranded_for(all, faults, |attempt| {
        let is_meanwhile =
            |it: &&Fault| it.at_us <= attempt.end_us && attempt.begin_us < it.until_us();
        let needs = |host| attempt.from == host || attempt.ops.iter().any(|op| op.host == host);
        !faults.iter().filter(is_meanwhile).flat_map(|it| &it.hosts).any(|&host| needs(host))
    })
}

fn stranded_for(
    all: &[Transaction],
    faults: &[Fault],
    counts: impl Fn(&Attempt) -> bool,
) -> Latency {
    let takes_hosts = |it: &&Fault| {
        it.kind.kills_manager() || matches!(it.kind, FaultKind::Pause | FaultKind::Cut { .. })
    };
    let uses = || {
        let attempts = all.par_iter().flat_map_iter(|it| it.tries);
        attempts.flat_map_iter(|&it| it.ops.iter().map(move |op| (it, op)))
    };
    let mut waits_us = Vec::new();
    for fault in faults.iter().filter(takes_hosts) {
        let (at_us, has_failed) = (fault.at_us, |host| fault.hosts.contains(&host));
        let is_left = |(it, op): &Use| {
            op.done_us.is_some_and(|done_us| (done_us..it.end_us).contains(&at_us))
                && has_failed(it.from)
                && !has_failed(op.host)
        };
        let left: FxHashMap<_, _> =
            uses().filter(is_left).map(|(_, op)| (op.address(), op)).collect();
        let is_wanting = |(it, op): &Use| {
            left.get(&op.address()).is_some_and(|held| held.conflicts_with(op))
                && (at_us..fault.until_us()).contains(&op.sent_us.max(at_us))
                && it.over_us(op) > at_us
                && !has_failed(it.from)
        };
        let mut wanting: Vec<_> = uses().filter(is_wanting).collect();
        wanting.sort_unstable_by_key(|(_, op)| op.address());
        for cell in wanting.chunk_by(|one, other| one.1.address() == other.1.address()) {
            let free_us = cell.iter().filter_map(|(_, op)| op.done_us).min().unwrap_or(u64::MAX);
            let waited_us =
                |(it, op): &Use| it.over_us(op).min(free_us).saturating_sub(op.sent_us.max(at_us));
            waits_us.extend(cell.iter().filter(|(it, _)| counts(it)).map(waited_us).max());
        }
    }
    waits_us.into_iter().collect()
}
