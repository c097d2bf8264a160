//! Keeps a service from going back to a former primary, or to the live database of the cluster that it was restored from.
//!
//! PostgreSQL begins a new *timeline* whenever it is promoted, or recovered to a point. The service logs the one on
//! which it has last found all its commits, before it serves anything there.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use amalgam::server::Log;

use crate::connection::{Connection, Trouble};

/// Followed by its number, and the term in which the cluster was restored, or 0.
const TIMELINE: &str = "timeline ";

/// What the log says.
#[derive(Clone, Copy)]
pub struct Served {
    timeline: u32,
    restored_in: u64,
}

pub struct Timelines {
    log: Log,
    /// A server on an earlier one is a former primary.
    latest: AtomicU32,
    forced: AtomicU32,
    /// That of the cluster which was backed up, if the service has not served since the restore.
    backed_up: Option<u32>,
}

impl Default for Served {
    fn default() -> Self {
        Self { timeline: 1, restored_in: 0 }
    }
}

impl Served {
    pub fn read(record: &str) -> Option<Self> {
        let (timeline, restored_in) = record.strip_prefix(TIMELINE)?.split_once(' ')?;
        Some(Self { timeline: timeline.parse().ok()?, restored_in: restored_in.parse().ok()? })
    }
}

impl Timelines {
    /// Any will do for a service that has not `served` this database.
    pub fn new(log: Log, served: Option<Served>) -> Self {
        let backed_up =
            served.filter(|it| log.restored_in().is_some_and(|term| term != it.restored_in));
        let latest = served.map_or(0, |it| it.timeline).into();
        Self { log, latest, forced: 0.into(), backed_up: backed_up.map(|it| it.timeline) }
    }

    pub fn check(&self, timeline: u32) -> Result<(), Trouble> {
        if timeline < self.latest.load(Relaxed) {
            return Err(Trouble::Away(
                "it is a former primary, on an earlier timeline than the service has served. If its \
                 successor has gone for good, use Database::moved, or --moved",
            ));
        }
        if self.backed_up == Some(timeline) {
            let why = "this cluster was restored from a backup, but its database was not recovered with it, so \
                       the cluster that was backed up may still use that. Recover a copy to the cut's restore \
                       point. If no other cluster uses this one, use Database::moved, or --moved";
            return Err(Trouble::Unfit(why.into()));
        }
        Ok(())
    }

    /// For a server that has all the service's commits.
    pub async fn accept(&self, connection: &Connection) -> Result<(), Trouble> {
        let timeline = connection.timeline;
        connection.if_current(|| self.latest.store(timeline, Relaxed))?;
        if self.forced.load(Relaxed) < timeline {
            self.write();
            self.log.force().await.map_err(|_| Trouble::Away("the service has lost its daemon"))?;
            self.forced.fetch_max(timeline, Relaxed);
        }
        Ok(())
    }

    /// A checkpoint must do this again.
    pub fn write(&self) {
        let record = format!(
            "{TIMELINE}{} {}",
            self.latest.load(Relaxed),
            self.log.restored_in().unwrap_or(0)
        );
        self.log.write(None, record).expect("it is short");
    }
}
