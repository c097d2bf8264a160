//! Marks the logs of the services that had the database before there were marks.
//!
//! Their rows are still in the table of commits, and name their hosts. But such a name may have been retired and
//! given to another service. Or the database may be a copy, and its former service be at work on the original. So
//! the mark has a subject: the former service's identity, plus the floor of its last commit here. A service heeds
//! it only if that identity is its own, and its database has no later commit.
//!
//! This goes on beside the service's work, which has never waited for those hosts and does not now.

use std::{num::NonZeroU64, ops::RangeInclusive, time::Duration};

use amalgam::{Error, Lsn, Predecessor, server::Log};
use tokio::time::{sleep, timeout};

use crate::{
    adapter::Adapter,
    connection::{Trouble, promptly},
    history::History,
    names::{home_of, place_of},
    succession::MARK_PATIENCE,
};

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// The last row of each other service.
const OTHERS: &str = "
    SELECT DISTINCT ON (split_part(gid, ':', 2)) gid, floor FROM public.amalgam_commits
    WHERE gid ~ '^amalgam:[0-9a-f]{32}:' AND split_part(gid, ':', 2) <> $1
    ORDER BY split_part(gid, ':', 2), floor DESC";

/// A service that has had the database.
pub struct Former {
    /// The name of its last row.
    pub gid: String,
    pub subject: NonZeroU64,
}

/// Identities are random, so one service's subjects are far from any other's. The top bit keeps them from 0.
fn base(identity: &str) -> u64 {
    let drawn = identity.get(16..).and_then(|it| u64::from_str_radix(it, 16).ok());
    1 << 63 | drawn.unwrap_or(0) & u64::MAX >> 2
}

/// Whether the mark is for this service, and from a database that had one of these floors as its last.
pub fn is_meant(subject: NonZeroU64, identity: &str, floors: RangeInclusive<Lsn>) -> bool {
    floors.contains(&subject.get().wrapping_sub(base(identity)))
}

pub async fn list(adapter: &Adapter) -> Result<Vec<Former>, Trouble> {
    let connection = adapter.control.connection().await?;
    let rows = promptly(connection.query(OTHERS, &[&adapter.names.identity()])).await?;
    let formers = rows.iter().filter_map(|row| {
        let gid: String = row.get(0);
        let subject = base(gid.split(':').nth(1)?).wrapping_add(row.get::<_, i64>(1) as Lsn);
        Some(Former { gid, subject: NonZeroU64::new(subject)? })
    });
    Ok(formers.collect())
}

/// Returns once all have been told. One that runs, or that this cluster does not know, is asked about for ever.
pub async fn tell(adapter: &Adapter, log: &Log) {
    let (mut pause, mut has_warned) = (PAUSE_MIN, false);
    while !matches!(try_to_tell(adapter, log, &mut has_warned).await, Ok(true)) {
        sleep(pause).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
}

/// True if none is left.
async fn try_to_tell(adapter: &Adapter, log: &Log, has_warned: &mut bool) -> Result<bool, Trouble> {
    let mut formers = list(adapter).await?;
    formers.retain(|it| !adapter.promises.has_told(it.subject));
    let mut is_done = true;
    for Former { gid, subject } in formers {
        let Some((service, host)) = home_of(&gid) else { continue };
        // Another service may have taken the database while this one had no connection.
        let connection = adapter.control.connection().await?;
        History::read(adapter, &connection).await?.check_heir(adapter)?;
        match timeout(MARK_PATIENCE, log.follow_late(host, service, subject)).await {
            Ok(Ok(Predecessor::Told)) => {
                adapter.promises.note_told(subject);
                continue;
            }
            Ok(Err(Error::Refused(why))) if !std::mem::replace(has_warned, true) => tracing::warn!(
                former = place_of(&gid),
                why,
                "cannot mark the log of a service that once had this database. Allow that, or \
                 retire its name, so that it stays out if the database is ever restored"
            ),
            _ => {}
        }
        is_done = false;
    }
    Ok(is_done)
}
