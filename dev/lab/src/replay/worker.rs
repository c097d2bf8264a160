//! The threads on which owners run. Each has the connections of some hosts to itself, so that what is
//! sent at about the same time leaves in one write and no thread wakes another.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Mutex, OnceLock, PoisonError, mpsc::SyncSender},
    time::Duration,
};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use tokio::{
    runtime::{self, Runtime},
    sync::mpsc,
    time::timeout_at,
};

use super::{Run, birthplace::Birthplace, informants::Informants, owner::Owner, stage::Stage};
use crate::{alarm::Alarm, history::Attempt, trace::Transaction};

/// Transactions are handed to the threads ahead of their time, this many at once among them all.
const BATCH: usize = 512;
const BATCHES_AHEAD: usize = 64;

/// A thread's connections, made before the run begins.
pub struct Connected {
    runtime: Runtime,
    birthplaces: FxHashMap<u16, Arc<Birthplace>>,
    due: mpsc::Receiver<Vec<Transaction>>,
}

/// Hands each transaction to the thread of its birth host.
pub struct Feeder {
    thread_of: FxHashMap<u16, usize>,
    threads: Vec<mpsc::Sender<Vec<Transaction>>>,
}

/// Shares the hosts among `threads` threads, in blocks, since busy hosts tend to come at even steps.
pub fn connect(sockets: &[(u16, PathBuf)], threads: usize) -> Result<(Feeder, Vec<Connected>)> {
    let mut feeder = Feeder { thread_of: FxHashMap::default(), threads: Vec::new() };
    let mut connected = Vec::new();
    for (thread, block) in sockets.chunks(sockets.len().div_ceil(threads)).enumerate() {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let mut birthplaces = FxHashMap::default();
        for (host, socket) in block {
            let birthplace = runtime.block_on(Birthplace::connect(socket.clone()));
            birthplaces
                .insert(*host, Arc::new(birthplace.with_context(|| format!("host {host}"))?));
            feeder.thread_of.insert(*host, thread);
        }
        let (sender, due) = mpsc::channel(BATCHES_AHEAD);
        feeder.threads.push(sender);
        connected.push(Connected { runtime, birthplaces, due });
    }
    Ok((feeder, connected))
}

impl Feeder {
    /// Passes over the transactions that are born on other machines.
    pub fn feed(
        self,
        run: &Run,
        mut transactions: impl Iterator<Item = Result<Transaction>>,
    ) -> Result<()> {
        let mut more = true;
        while more && run.goes_on() {
            let mut batches = vec![Vec::new(); self.threads.len()];
            more = false;
            for transaction in transactions.by_ref().take(BATCH) {
                let transaction = transaction?;
                more = true;
                if let Some(&thread) = self.thread_of.get(&transaction.from) {
                    batches[thread].push(transaction);
                }
            }
            for (thread, batch) in self.threads.iter().zip(batches) {
                // A thread stops listening only when the run is stopped.
                if !batch.is_empty() && thread.blocking_send(batch).is_err() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// What the owners on one thread share.
pub struct Worker {
    pub run: Arc<Run>,
    attempts: SyncSender<Attempt>,
    pub informants: Informants,
    rng: Mutex<SmallRng>,
}

impl Connected {
    /// Starts each transaction when it is due, and returns when all have ended. Sets `load_ended` before
    /// that if some outlast every deadline, since they may be waiting for a fault to be healed.
    pub fn work(
        self,
        run: Arc<Run>,
        stage: &Stage,
        attempts: SyncSender<Attempt>,
        load_ended: &OnceLock<()>,
    ) -> Result<()> {
        let Self { runtime, birthplaces, mut due } = self;
        let informants =
            Informants::new(&stage.sockets, |host| birthplaces.get(&host)?.shared().ok());
        let rng = Mutex::new(SmallRng::seed_from_u64(run.clock.now_us()));
        let worker = Arc::new(Worker { run, attempts, informants, rng });
        let remote = FxHashMap::from_iter(stage.remote.iter().copied());
        // On the runtime's queue, owners run right after the pacer with no look at the sockets between.
        let pacer = runtime.spawn(async move {
            for (&host, birthplace) in &birthplaces {
                start_watchdog(
                    worker.run.clone(),
                    host,
                    birthplace.clone(),
                    remote.get(&host).copied(),
                );
            }
            let (running, all_ended) = mpsc::channel::<()>(1);
            let (mut alarm, mut deadline_us) = (Alarm::new()?, 0);
            while let Some(batch) = due.recv().await {
                for transaction in batch.into_iter().take_while(|_| worker.run.goes_on()) {
                    alarm.wait(worker.run.clock.instant(transaction.at_us)).await?;
                    let timeout_us = u64::from(transaction.timeout_ms) * 1000;
                    deadline_us = deadline_us.max(transaction.at_us.saturating_add(timeout_us));
                    let birthplace = birthplaces[&transaction.from].clone();
                    let (worker, running) = (worker.clone(), running.clone());
                    tokio::spawn(async move {
                        Owner::new(&worker, &birthplace, &transaction).run().await;
                        drop(running);
                    });
                }
            }
            anyhow::Ok((all_ended, worker.run.clock.instant(deadline_us), birthplaces))
        });
        runtime.block_on(async {
            let (mut all_ended, deadline, _birthplaces) = pacer.await??;
            let _ = timeout_at((deadline + Duration::from_secs(1)).into(), all_ended.recv()).await;
            let _ = load_ended.set(());
            all_ended.recv().await;
            Ok(())
        })
    }
}

fn start_watchdog(
    run: Arc<Run>,
    host: u16,
    birthplace: Arc<Birthplace>,
    address: Option<SocketAddr>,
) {
    // The worker and the watchdog hold one reference each, and every running owner another.
    tokio::spawn(async move {
        let may_drop = || Arc::strong_count(&birthplace) > 2 && run.may_have_stopped(host);
        birthplace.watch(may_drop, address).await
    });
}

impl Worker {
    pub fn record(&self, attempt: Attempt) {
        // The recorder stops listening only after it has failed the run.
        let _ = self.attempts.send(attempt);
    }

    /// A random number from 0 to 1.
    pub fn chance(&self) -> f64 {
        self.rng.lock().unwrap_or_else(PoisonError::into_inner).random()
    }
}
