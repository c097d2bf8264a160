//! What the machines of one run must agree on: the time, and how far each has come. They say it through
//! the cluster itself, so they need no other way to reach each other.

use std::{
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use amalgam::Host;
use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use super::Clock;
use crate::{
    cells,
    history::{AttemptId, Key},
    trace::Op,
};

const CLOCK_SAMPLES: usize = 32;
const PARTING_PATIENCE: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(50);

/// How far a machine has come.
#[derive(Clone, Copy, Debug)]
pub enum Milestone {
    /// Its hosts are ready.
    Ready,
    /// Its transactions have ended and its faults are healed.
    Loaded,
    /// It has read its final cells.
    Done,
}

/// This machine's line to the others.
pub struct Machines {
    owner: Host,
    ours: Vec<u16>,
}

/// One reading of the run's clock, which is the time of day on host 0's machine.
#[derive(Clone, Copy)]
pub struct Reading {
    at: Instant,
    time_of_day: Duration,
    error: Duration,
}

impl Machines {
    pub async fn connect(socket: &Path, ours: Vec<u16>) -> Result<Self> {
        Ok(Self { owner: Host::connect(socket).await?, ours })
    }

    /// Marks `milestone` on our hosts, and waits until every host has it.
    pub async fn meet(&self, milestone: Milestone, patience: Duration) -> Result<()> {
        self.mark(milestone).await?;
        for host in 0..self.owner.hosts() as u16 {
            let marked = async {
                while !matches!(self.has(host, milestone).await, Ok(true)) {
                    sleep(POLL_PAUSE).await;
                }
            };
            let waited = timeout(patience, marked).await.ok();
            waited.with_context(|| format!("host {host}'s machine is not {milestone:?}"))?;
        }
        Ok(())
    }

    /// Keeps our hosts up until no machine needs them. The first to leave has seen that all are done, so
    /// a host that no longer answers says the same.
    pub async fn part(mut self, patience: Duration) {
        self.owner = self.owner.with_patience(PARTING_PATIENCE).with_timeout(PARTING_PATIENCE);
        let all_done = async {
            self.mark(Milestone::Done).await?;
            for host in 0..self.owner.hosts() as u16 {
                while !self.has(host, Milestone::Done).await? {
                    sleep(POLL_PAUSE).await;
                }
            }
            sleep(10 * POLL_PAUSE).await;
            anyhow::Ok(())
        };
        let _ = timeout(patience, all_done).await;
    }

    async fn mark(&self, milestone: Milestone) -> Result<()> {
        for &host in &self.ours {
            let marks = self.touch(host, milestone, Some(1)).await?;
            ensure!(marks == 0, "this cluster has been used before: make a new one");
        }
        Ok(())
    }

    async fn has(&self, host: u16, milestone: Milestone) -> Result<bool> {
        Ok(self.touch(host, milestone, None).await? > 0)
    }

    async fn touch(&self, host: u16, milestone: Milestone, delta: Option<i64>) -> Result<i64> {
        let op = Op { host, key: Key::from(format!("\0{milestone:?}")), delta, ..Op::default() };
        let (name, op) = (AttemptId { id: 0, try_index: 0 }, &op);
        let access = |caller| async move { cells::access(&caller, name, op).await };
        Ok(self.owner.transact(access).await?.first().map_or(0, |cell| cell.value))
    }

    /// The answer was true at some moment of its round trip, so the shortest trip says the most.
    pub async fn read_clock(&self) -> Result<Reading> {
        let sample = |caller| async move {
            let sent = Instant::now();
            let time_of_day = cells::time_of_day(&caller, 0).await?;
            let error = sent.elapsed() / 2;
            Ok(Reading { at: sent + error, time_of_day, error })
        };
        let mut best = self.owner.transact(sample).await?;
        for _ in 1..CLOCK_SAMPLES {
            best = std::cmp::min_by_key(best, self.owner.transact(sample).await?, |it| it.error);
        }
        Ok(best)
    }
}

impl Reading {
    /// This machine's own time of day, for a run that has no other recorder.
    pub fn local() -> Self {
        let time_of_day = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { at: Instant::now(), time_of_day, error: Duration::ZERO }
    }

    /// A clock that shows 0 at this time of day.
    pub fn clock_from(self, start: Duration) -> Result<Clock> {
        let zero = self.at + start.saturating_sub(self.time_of_day);
        ensure!(zero > Instant::now(), "the start time had passed before the cluster was ready");
        Ok(Clock { zero })
    }

    /// How far the clocks of two machines may have differed between this reading and a `later` one. Each
    /// machine knows only its own distance from the run's clock, so the worst of them speaks for all.
    pub fn clock_error(self, later: Self) -> Duration {
        let drift = (self.time_of_day + (later.at - self.at)).abs_diff(later.time_of_day);
        2 * self.error.max(later.error + drift)
    }
}
