//! Keeps the map's file up to date.

use std::{
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use amalgam_core::Time;
use anyhow::{Result, anyhow};

use crate::{Cluster, chore::Chore};

/// After this the operator is told of a write that has not finished. It is less than the operator's own patience.
const HUNG: Duration = Duration::from_millis(2500);
/// So long after the map could not be stored, that is tried again.
const RETRY: Duration = Duration::from_secs(1);

pub struct MapFile {
    path: PathBuf,
    /// How many decrees are on the disk.
    stored: u64,
    writing: Option<Chore<u64>>,
    /// Why the last write failed, and when to try again.
    failure: Option<(String, Time)>,
}

impl MapFile {
    pub fn new(path: &Path, cluster: &Cluster) -> Self {
        Self { path: path.into(), stored: cluster.changes(), writing: None, failure: None }
    }

    pub fn flush(&mut self, now: Time, cluster: &Cluster) {
        match self.writing.take_if(|it| it.is_done()).map(Chore::finish) {
            Some(Ok(changes)) => (self.stored, self.failure) = (changes, None),
            Some(Err(error)) => self.fail(now, &error),
            None => {}
        }
        let is_due = self.failure.as_ref().is_none_or(|(_, retry_at)| *retry_at <= now);
        if self.stored < cluster.changes() && self.writing.is_none() && is_due {
            let (cluster, path) = (cluster.clone(), self.path.clone());
            let write = move || cluster.save(&path).map(|()| cluster.changes());
            self.writing = Chore::start(now, write).map_err(|error| self.fail(now, &error)).ok();
        }
    }

    fn fail(&mut self, now: Time, error: &anyhow::Error) {
        let why = format!("its disk does not take the changes to the map: {error:#}");
        if self.failure.is_none() {
            tracing::warn!("{why}");
        }
        self.failure = Some((why, now + RETRY));
    }

    /// Whether the disk has all of this map, or why not. None while that may soon be so.
    pub fn verdict(&self, now: Time, cluster: &Cluster) -> Option<Result<()>> {
        match (&self.failure, &self.writing) {
            _ if self.stored == cluster.changes() => Some(Ok(())),
            (Some((why, _)), _) => Some(Err(anyhow!("{why}"))),
            (_, Some(write)) if now.since(write.began) >= HUNG => {
                Some(Err(anyhow!("its disk does not finish a write of the map")))
            }
            _ => None,
        }
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.writing.as_ref().map(|it| it.look_at(now)).or(self.failure.as_ref().map(|it| it.1))
    }

    /// Gives the disk a moment, since the map may say why the daemon stops.
    pub fn close(&mut self, now: Time, cluster: &Cluster) {
        let began = Instant::now();
        while self.verdict(now + began.elapsed(), cluster).is_none() {
            thread::sleep(Duration::from_millis(1));
            self.flush(now + began.elapsed(), cluster);
        }
    }
}
