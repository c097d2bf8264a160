//! How much a fault hurts the transactions that had nothing to do with it.
//!
//! A transaction is *struck* if it touches a host while that is failed or recovering. It is *held
//! up* if it asks for a lock that a struck or held-up one holds or has asked for. All others are
//! bystanders, and their latency shows whether a fault spreads further than it must.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Second, transactions::Transaction};
use crate::history::{Attempt, Fault, Op};

/// How long a host counts as failed after its fault is healed, and how long a lock may outlast a
/// struck attempt on a host that has not heard how it ended.
const AFTERMATH_US: u64 = 5_000_000;
/// A claim is dropped this long after it ended, when nobody who waited for it can still be waiting.
const MEMORY_US: u64 = 10_000_000;

/// The bystanders' latency in each second, if there were faults.
pub fn seconds(all: &[Transaction], faults: &[Fault], from_us: u64) -> Vec<Second> {
    if faults.is_empty() {
        return Vec::new();
    }
    let mut seconds: BTreeMap<u64, Vec<u64>> = BTreeMap::new();
    for (transaction, affected) in all.iter().zip(affected(all, faults)) {
        if !affected && transaction.due_us() >= from_us {
            let second = seconds.entry(transaction.due_us() / 1_000_000).or_default();
            second.extend(transaction.latency_us());
        }
    }
    let figures =
        |(second, waits): (u64, Vec<u64>)| Second { second, latency: waits.into_iter().collect() };
    seconds.into_iter().map(figures).collect()
}

/// Whether each transaction was struck or held up, found in one sweep through time.
fn affected(all: &[Transaction], faults: &[Fault]) -> Vec<bool> {
    let mut affected: Vec<_> = all.iter().map(|it| is_struck(it, faults)).collect();
    let mut events: Vec<(u64, usize, Option<&Op>)> = Vec::new();
    for (which, transaction) in all.iter().enumerate() {
        events.extend(affected[which].then_some((transaction.due_us(), which, None)));
        for attempt in transaction.tries {
            events.extend(attempt.ops.iter().map(|op| (attempt.over_us(op), which, Some(op))));
        }
    }
    events.sort_unstable_by_key(|&(at_us, which, op)| (at_us, which, op.is_some()));

    let mut claims = Claims::default();
    for (now_us, which, op) in events {
        match op {
            None => claims.stake(&all[which], AFTERMATH_US),
            // It can tell nothing new.
            Some(op) if affected[which] && op.saw.is_none() => {}
            Some(op) => {
                if claims.held_up(op, now_us) && !std::mem::replace(&mut affected[which], true) {
                    claims.stake(&all[which], 0);
                }
            }
        }
    }
    affected
}

pub fn is_struck(transaction: &Transaction, faults: &[Fault]) -> bool {
    let touches = |attempt: &Attempt, fault: &Fault| {
        fault.at_us <= attempt.end_us
            && attempt.begin_us <= fault.until_us().saturating_add(AFTERMATH_US)
            && attempt.hosts().any(|host| fault.hosts.contains(&host))
    };
    transaction.tries.iter().any(|attempt| faults.iter().any(|fault| touches(attempt, fault)))
}

/// The locks that affected transactions held or wanted, by cell.
#[derive(Default)]
struct Claims<'a>(FxHashMap<(u16, u16, &'a str), Vec<Claim<'a>>>);

struct Claim<'a> {
    op: &'a Op,
    ended_us: u64,
    until_us: u64,
}

impl<'a> Claims<'a> {
    fn stake(&mut self, transaction: &Transaction<'a>, linger_us: u64) {
        for attempt in transaction.tries {
            let ended_us = attempt.resolved_us.unwrap_or(attempt.end_us);
            for op in &attempt.ops {
                let claim = Claim { op, ended_us, until_us: ended_us.saturating_add(linger_us) };
                self.0.entry(op.address()).or_default().push(claim);
            }
        }
    }

    /// Whether an operation that is over now met a claim.
    fn held_up(&mut self, op: &'a Op, now_us: u64) -> bool {
        let Some(claims) = self.0.get_mut(&op.address()) else { return false };
        claims.retain(|claim| claim.until_us.saturating_add(MEMORY_US) > now_us);
        let mut met = false;
        for claim in claims.iter_mut().filter(|claim| op.sent_us <= claim.until_us) {
            if claim.op.sent_us <= now_us && claim.op.conflicts_with(op) {
                met = true;
                if op.saw.is_some() && now_us > claim.ended_us {
                    // It got the lock, so the claim lingers no longer.
                    claim.until_us = claim.until_us.min(now_us);
                }
            }
        }
        met
    }
}
