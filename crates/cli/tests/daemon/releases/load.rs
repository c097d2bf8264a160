//! Owners on every host deposit while an operator works, and all that they were told is checked afterwards.
//!
//! Each transaction adds a dollar to the one account of three hosts, and is told each new balance. So the
//! commits at a host must have been told exactly the numbers from 1 to its last balance.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use amalgam_wire::{
    HostId, Outcome, TxnId,
    local::{Commit, Notice},
};
use anyhow::{Result, ensure};
use rand::{SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::ALL;
use crate::fixture::*;

const OWNERS_EACH: usize = 2;

struct Deposit {
    txn: TxnId,
    balances: Vec<(HostId, u64)>,
    told: Outcome,
}

#[derive(Default)]
pub struct Load {
    /// By birth host.
    commits: [AtomicU64; ALL.len()],
    is_over: AtomicBool,
}

impl Load {
    /// Until the owners of every host have been told of some more commits.
    #[track_caller]
    pub fn wait_for_commits(&self) {
        let before = self.commits.each_ref().map(|it| it.load(Relaxed));
        eventually(|| {
            let idle = (0..ALL.len()).find(|&it| self.commits[it].load(Relaxed) < before[it] + 10);
            ensure!(idle.is_none(), "host {idle:?} commits nothing");
            Ok(())
        });
    }

    fn own(&self, cluster: &Fixture, owner: usize) -> Vec<Deposit> {
        let (mut dice, mut history) = (SmallRng::seed_from_u64(owner as u64), Vec::new());
        let birth = owner % ALL.len();
        while !self.is_over.load(Relaxed) {
            let mut hosts = ALL.into_iter().choose_multiple(&mut dice, 3);
            hosts.sort_unstable();
            match deposit(cluster, ALL[birth], &hosts) {
                Ok(deposit) => {
                    self.commits[birth]
                        .fetch_add((deposit.told == Outcome::Committed).into(), Relaxed);
                    history.push(deposit);
                }
                Err(_) => thread::sleep(Duration::from_millis(10)),
            }
        }
        history
    }
}

/// Fails only before it has asked to commit.
fn deposit(cluster: &Fixture, birth: HostId, hosts: &[HostId]) -> Result<Deposit> {
    let (mut open, mut balances) = (cluster.begin(birth)?, Vec::new());
    for &host in hosts {
        balances.push((host, open.call(host, "billing", "deposit acme 1")?.parse()?));
    }
    let told = match open.probe.ask(Commit { tag: 3, txn: open.id }) {
        Ok(Notice::Finished(finished)) => finished.outcome(),
        _ => Outcome::Undecided,
    };
    Ok(Deposit { txn: open.id, balances, told })
}

pub fn under_load(cluster: &Fixture, operate: impl FnOnce(&Load) + Send) {
    let load = &Load::default();
    let history = thread::scope(|scope| {
        let owners =
            (0..OWNERS_EACH * ALL.len()).map(|it| scope.spawn(move || load.own(cluster, it)));
        let owners = Vec::from_iter(owners);
        let operated = scope.spawn(|| operate(load)).join();
        load.is_over.store(true, Relaxed);
        operated.unwrap();
        Vec::from_iter(owners.into_iter().flat_map(|it| it.join().unwrap()))
    });

    let (mut probes, mut committed) = (ALL.map(|it| cluster.probe(it)), ALL.map(|_| Vec::new()));
    for Deposit { txn, balances, told } in &history {
        let outcome = eventually(|| decided(probes[txn.birth as usize].outcome(*txn)?));
        assert!(
            [outcome, Outcome::Undecided].contains(told),
            "{txn} was {told:?}, and is {outcome:?}"
        );
        for &(host, balance) in balances.iter().filter(|_| outcome == Outcome::Committed) {
            committed[host as usize].push(balance);
        }
    }
    for (host, mut balances) in ALL.into_iter().zip(committed) {
        balances.sort_unstable();
        assert_eq!(balances, Vec::from_iter(1..=cluster.balance(host)), "host {host}");
    }
    let untold = history.iter().filter(|it| it.told == Outcome::Undecided).count();
    println!("{} asked to commit, and {untold} of them had to ask again", history.len());
    cluster.check().unwrap();
}
