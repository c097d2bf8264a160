//! Keeps a service from going back to a former primary, or to the live database of the cluster that it was restored from.
//!
//! PostgreSQL begins a new *timeline* whenever it is promoted, or recovered to a point. The service logs the one on
//! which it has last found all its commits, before it serves anything there. Only a recovered server has a new *target*
//! among its settings.

use std::sync::{
    Mutex,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use amalgam::server::Log;

use crate::{
    connection::{Connection, Trouble},
    lock,
};

/// Followed by its number, the term in which the cluster was restored, or 0, and the target.
const TIMELINE: &str = "timeline ";

/// What the log says.
#[derive(Clone)]
pub struct Served {
    timeline: u32,
    restored_in: u64,
    target: String,
}

pub struct Timelines {
    log: Log,
    /// A server on an earlier one is a former primary.
    latest: AtomicU32,
    forced: AtomicU32,
    target: Mutex<String>,
    /// That of the cluster which was backed up, if the service has not served since the restore.
    backed_up: Option<Served>,
}

impl Default for Served {
    fn default() -> Self {
        Self { timeline: 1, restored_in: 0, target: String::new() }
    }
}

impl Served {
    pub fn read(record: &str) -> Option<Self> {
        let mut words = record.strip_prefix(TIMELINE)?.splitn(3, ' ');
        let (timeline, restored_in) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
        Some(Self { timeline, restored_in, target: words.collect() })
    }
}

impl Timelines {
    /// Any will do for a service that has not `served` this database.
    pub fn new(log: Log, served: Option<Served>) -> Self {
        let backed_up = served
            .clone()
            .filter(|it| log.restored_in().is_some_and(|term| term != it.restored_in));
        let (latest, target) =
            served.map(|it| (it.timeline.into(), it.target.into())).unwrap_or_default();
        Self { log, latest, forced: 0.into(), target, backed_up }
    }

    pub fn check(&self, timeline: u32, target: &str) -> Result<(), Trouble> {
        if timeline < self.latest.load(Relaxed) {
            return Err(Trouble::Away(
                "it is a former primary, on an earlier timeline than the service has served. If its \
                 successor has gone for good, use Database::moved, or --moved",
            ));
        }
        let may_be_live = |live: &Served| {
            live.timeline == timeline
                || self.forced.load(Relaxed) == 0 && ["", &live.target].contains(&target)
        };
        if self.backed_up.as_ref().is_some_and(may_be_live) {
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
            lock(&self.target).clone_from(&connection.target);
            self.write();
            self.log.force().await.map_err(|_| Trouble::Away("the service has lost its daemon"))?;
            self.forced.fetch_max(timeline, Relaxed);
        }
        Ok(())
    }

    /// A checkpoint must do this again.
    pub fn write(&self) {
        let record = format!(
            "{TIMELINE}{} {} {}",
            self.latest.load(Relaxed),
            self.log.restored_in().unwrap_or(0),
            lock(&self.target)
        );
        self.log.write(None, record).expect("it is short");
    }
}
