//! What the machines of one run must agree on: the time, and how far each has come. They say it through
//! the cluster itself, so they need no other way to reach each other.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use amalgam::Host;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tokio::time::{sleep, timeout, timeout_at};

use super::Clock;
use crate::{
    cells,
    history::{AttemptId, Key},
    trace::Op,
};

pub const START_PASSED: &str = "the start time had passed before the cluster was ready";

const CLOCK_SAMPLES_IN_ALL: usize = 3200;
/// Each machine reads the clock so much later than the one before.
const CLOCK_TURN: Duration = Duration::from_millis(4);
/// From each host.
const LINKS_AT_ONCE: usize = 8;
const PARTING_PATIENCE: Duration = Duration::from_secs(5);
const POLL_PAUSE: Duration = Duration::from_millis(50);

/// How far a machine has come.
#[derive(Clone, Copy, Debug)]
pub enum Milestone {
    /// Its hosts are ready.
    Ready,
    /// They have called all others.
    Linked,
    /// Its transactions have ended and its faults are healed.
    Loaded,
    /// It has read its final cells.
    Done,
}

/// This machine's lines to the others.
pub struct Machines(Vec<Line>);

/// One of this machine's hosts.
struct Line {
    host: u16,
    owner: Host,
}

/// One reading of the run's clock, which is the time of day on host 0's machine.
#[derive(Clone, Copy)]
pub struct Reading {
    at: Instant,
    time_of_day: Duration,
    error: Duration,
}

impl Machines {
    pub async fn connect(sockets: &[(u16, PathBuf)]) -> Result<Self> {
        let connect = async |(host, socket): &(u16, PathBuf)| {
            anyhow::Ok(Line { host: *host, owner: Host::connect(socket).await? })
        };
        Ok(Self(try_join_all(sockets.iter().map(connect)).await?))
    }

    /// Marks `milestone` on our hosts, and waits until every host has it.
    pub async fn meet(&self, milestone: Milestone, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        try_join_all(self.0.iter().map(|line| line.meet(milestone, deadline))).await.map(drop)
    }

    /// Calls every host from each of ours, so that no link is made under load.
    pub async fn use_every_link(&self, patience: Duration) -> Result<()> {
        let hosts = self.0[0].hosts();
        let calls = (1..hosts).flat_map(|ahead| self.0.iter().map(move |line| (line, ahead)));
        let called = stream::iter(calls)
            .map(Ok)
            .try_for_each_concurrent(LINKS_AT_ONCE * self.0.len(), async |(line, ahead)| {
                line.touch(line.ahead(ahead), "link", None).await.map(drop)
            });
        timeout(patience, called).await.ok().context("some hosts cannot reach each other")?
    }

    /// Keeps our hosts up until no machine needs them. The first to leave has seen that all are done, so
    /// a host that no longer answers says the same.
    pub async fn part(mut self, patience: Duration) {
        for Line { owner, .. } in &mut self.0 {
            *owner = owner.clone().with_patience(PARTING_PATIENCE).with_timeout(PARTING_PATIENCE);
        }
        if self.meet(Milestone::Done, patience).await.is_ok() {
            sleep(10 * POLL_PAUSE).await;
        }
    }

    /// The answer was true at some moment of its round trip, so the shortest trip says the most.
    pub async fn read_clock(&self) -> Result<Reading> {
        let sample = |caller| async move {
            let sent = Instant::now();
            let time_of_day = cells::time_of_day(&caller, 0).await?;
            let error = sent.elapsed() / 2;
            Ok(Reading { at: sent + error, time_of_day, error })
        };
        // Hundreds of machines that asked at once would measure their own queue.
        let line @ Line { host, owner } = &self.0[0];
        sleep(CLOCK_TURN * u32::from(*host) / self.0.len() as u32).await;
        let samples = (CLOCK_SAMPLES_IN_ALL / line.hosts()).clamp(8, 32);
        let mut best = owner.transact(sample).await?;
        for _ in 1..samples {
            best = std::cmp::min_by_key(best, owner.transact(sample).await?, |it| it.error);
        }
        Ok(best)
    }
}

impl Line {
    /// A dissemination barrier: in each round a host waits for the one that is twice as far ahead as
    /// the last. So a host that is late is asked by few others, however many wait for it.
    async fn meet(&self, milestone: Milestone, deadline: Instant) -> Result<()> {
        for round in 0..self.hosts().next_power_of_two().ilog2() {
            let (mark, other) = (format!("{milestone:?} {round}"), self.ahead(1 << round));
            let met = async {
                let marks = self.touch(self.host, &mark, Some(1)).await?;
                ensure!(marks == 0, "this cluster has been used before: make a new one");
                loop {
                    match self.touch(other, &mark, None).await {
                        Ok(1..) => return Ok(()),
                        Err(error) if matches!(milestone, Milestone::Done) => return Err(error),
                        _ => sleep(POLL_PAUSE).await,
                    }
                }
            };
            timeout_at(deadline.into(), met).await.ok().with_context(|| {
                format!("host {other}'s machine, or one that it waits for, is not {milestone:?}")
            })??;
        }
        Ok(())
    }

    async fn touch(&self, host: u16, mark: &str, delta: Option<i64>) -> Result<i64> {
        let op = Op { host, key: Key::from(format!("\0{mark}")), delta, ..Op::default() };
        let (name, op) = (AttemptId { id: 0, try_index: 0 }, &op);
        let access = |caller| async move { cells::access(&caller, name, op).await };
        Ok(self.owner.transact(access).await?.first().map_or(0, |cell| cell.value))
    }

    fn hosts(&self) -> usize {
        self.owner.hosts() as usize
    }

    fn ahead(&self, places: usize) -> u16 {
        ((usize::from(self.host) + places) % self.hosts()) as u16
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
        let ahead = start.checked_sub(self.time_of_day).context(START_PASSED)?;
        Ok(Clock { zero: self.at + ahead })
    }

    /// How far the clocks of two machines may have differed between this reading and a `later` one. Each
    /// machine knows only its own distance from the run's clock, so the worst of them speaks for all.
    pub fn clock_error(self, later: Self) -> Duration {
        let drift = (self.time_of_day + (later.at - self.at)).abs_diff(later.time_of_day);
        2 * self.error.max(later.error + drift)
    }
}
