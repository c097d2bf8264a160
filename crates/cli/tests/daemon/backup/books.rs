//! A history of deposits, and the check of a cut's balances against it.
//!
//! Each transaction adds a dollar to the one account of several hosts, and is told each new balance. So a host's
//! balance in a cut says exactly which transactions the cut has there.

use std::{ops::Range, time::SystemTime};

use amalgam_wire::{Abort, HostId, Outcome, TxnId};
use anyhow::Result;

use crate::fixture::*;

#[derive(Debug)]
pub struct Deposit {
    txn: TxnId,
    balances: Vec<(HostId, u64)>,
    asked_to_commit_at: SystemTime,
    /// None if its owner lost its daemon.
    acknowledged_at: Option<SystemTime>,
}

impl Deposit {
    /// Fails only if it has surely aborted. A `bulky` one has too much redo for a vote, and brings on checkpoints.
    pub fn make(cluster: &Fixture, birth: HostId, hosts: &[HostId], bulky: bool) -> Result<Self> {
        let (mut open, mut balances) = (cluster.begin(birth)?, Vec::new());
        for other in (0..24).filter(|_| bulky) {
            open.call(hosts[0], "billing", &format!("deposit {birth}-{other:0200} 1"))?;
        }
        for &host in hosts {
            balances.push((host, open.call(host, "billing", "deposit acme 1")?.parse()?));
        }
        let (txn, asked_to_commit_at) = (open.id, SystemTime::now());
        let acknowledged_at = match open.commit() {
            Err(error) if error.is::<Abort>() => return Err(error),
            outcome => outcome.ok().map(|_| SystemTime::now()),
        };
        Ok(Self { txn, balances, asked_to_commit_at, acknowledged_at })
    }

    pub fn has_committed(&self, cluster: &Fixture) -> bool {
        let outcome = || decided(cluster.probe(self.txn.birth).outcome(self.txn)?);
        self.acknowledged_at.is_some() || eventually(outcome) == Outcome::Committed
    }
}

/// `balances`, by host, are those of a cut that was taken within `taken`.
pub fn check(committed: &[Deposit], balances: &[u64], taken: Range<SystemTime>) {
    let mut explained = vec![0; balances.len()];
    for deposit in committed {
        let parts = deposit.balances.iter();
        let kept = Vec::from_iter(parts.filter(|&&(host, it)| it <= balances[host as usize]));
        if kept.is_empty() {
            let is_late = deposit.acknowledged_at.is_none_or(|at| taken.start <= at);
            assert!(is_late, "{balances:?} lack an earlier commit: {deposit:?}");
        } else {
            assert!(kept.len() == deposit.balances.len(), "{balances:?} have half of {deposit:?}");
            let is_early = deposit.asked_to_commit_at <= taken.end;
            assert!(is_early, "{balances:?} have a later commit: {deposit:?}");
        }
        kept.iter().for_each(|&&(host, _)| explained[host as usize] += 1);
    }
    assert_eq!(balances, explained, "the cut has money that no commit explains");
}
