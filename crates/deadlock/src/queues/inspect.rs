//! Queues, as an operator sees them.

use std::cmp::Reverse;

use amalgam_wire::{
    Time,
    deadlock::{Claim, Standing},
    inspect::{self, Lock, Question, Report},
};
use prost::Message as _;

use super::{FRONT, QueueCopy, Queues};

const REPORT_BYTES_MAX: usize = 4 << 20;
/// By waiters, and as many by the longest wait.
const BUSIEST: usize = 16;

impl Queues {
    pub fn inspect(&self, now: Time, question: &Question, report: &mut Report) {
        let mut busy: Vec<_> = self.copies.values().filter_map(Busy::of).collect();
        report.summary.waits = busy.iter().map(|busy| busy.waiters as u64).sum();
        let since = busy.iter().map(|busy| busy.since).min();
        report.summary.longest_wait_ms = since.map_or(0, |since| now.millis_since(since));

        if question.delays() {
            report.long_waits = self.long_waits.longest_of(&question.about);
        }
        if question.busiest_locks {
            busy.sort_unstable_by_key(|busy| busy.since);
            let rest = BUSIEST.min(busy.len());
            busy[rest..].sort_unstable_by_key(|busy| Reverse(busy.waiters));
            report.locks.extend(busy.iter().take(2 * BUSIEST).map(|busy| {
                let holder = busy.copy.claims.range(..FRONT).next().map(|(_, claim)| claim);
                busy.describe(now, holder.into_iter().chain([busy.longest]))
            }));
            return;
        }
        let concerns = |claim: &Claim| question.about.contains(&claim.txn);
        let is_wanted = |busy: &&Busy| {
            question.locks || !question.about.is_empty() && busy.copy.claims.values().any(concerns)
        };
        let mut bytes = 0;
        for busy in busy.iter().filter(is_wanted) {
            let lock = busy.describe(now, busy.copy.claims.values());
            bytes += lock.encoded_len();
            if bytes > REPORT_BYTES_MAX {
                report.truncated = true;
                return;
            }
            report.locks.push(lock);
        }
    }
}

/// A queue in which somebody waits.
struct Busy<'a> {
    copy: &'a QueueCopy,
    waiters: usize,
    longest: &'a Claim,
    since: Time,
}

impl<'a> Busy<'a> {
    fn of(copy: &'a QueueCopy) -> Option<Self> {
        let waiters = || copy.claims.range(FRONT..).map(|(_, claim)| claim);
        let longest = waiters().min_by_key(|claim| copy.since(claim))?;
        Some(Self { copy, waiters: waiters().count(), longest, since: copy.since(longest) })
    }

    fn describe(&self, now: Time, claims: impl Iterator<Item = &'a Claim>) -> Lock {
        let claims = claims.map(|claim| inspect::Claim {
            txn: claim.txn,
            exclusive: claim.exclusive,
            adds: claim.adds,
            holds: claim.standing() == Standing::Holding,
            for_ms: now.millis_since(self.copy.since(claim)),
        });
        Lock {
            server: self.copy.server.clone(),
            key: self.copy.key.escape_ascii().to_string(),
            pool: self.copy.pool,
            waiters: self.waiters as u32,
            claims: claims.collect(),
        }
    }
}

impl QueueCopy {
    pub(super) fn since(&self, claim: &Claim) -> Time {
        self.places.get(&claim.id).map_or(self.opened, |&(_, since)| since)
    }
}
