//! Finishes the prepared transactions that no part will, and ends the backends that nobody uses.
//!
//! It sweeps for as long as the service runs, not just at its start. A PREPARE that was on its way
//! when its client died may land at any later time, and no wait at the start could rule that out.

use std::{
    collections::HashSet,
    sync::{Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use amalgam::Lsn;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;

use crate::{
    adapter::Adapter,
    connection::{Backend, Connection, Trouble, promptly},
    control::Control,
    history::{self, Entry, Found, History},
    lock,
    promises::Keeper,
};

const PERIOD: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(50);
/// Each look at a database that was refused takes a new connection.
const UNFIT_PAUSE: Duration = Duration::from_millis(250);

/// What `ALTER ROLE` and `ALTER DATABASE` have set for the service's sessions, and whether any sequence is unlogged.
/// A connection remembers both.
const DEFAULTS: &str = "
    SELECT concat(array_agg(s ORDER BY setdatabase, setrole), EXISTS (
        SELECT FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE relpersistence = 'u')) FROM pg_db_role_setting s
    WHERE setrole IN (0, quote_ident(session_user)::regrole)
      AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))";

pub struct Janitor {
    /// Its own, since a commit may wait for a standby, and the detector's looks must not.
    control: Control,
    /// Backends whose connections were dropped in mid-transaction. After a cut they may never notice.
    strays: Mutex<HashSet<Backend>>,
    /// The position of a bookmark that the database has yet to get.
    bookmark: tokio::sync::Mutex<Option<Lsn>>,
    /// As of its last sweep.
    defaults: Mutex<Option<String>>,
}

impl Janitor {
    pub fn new(control: Control) -> Self {
        Self {
            control,
            strays: Mutex::default(),
            bookmark: None.into(),
            defaults: Mutex::default(),
        }
    }
}

/// Has the janitor end a backend, however long that takes.
pub fn dismiss(adapter: &Adapter, backend: Backend) {
    lock(&adapter.janitor.strays).insert(backend);
    adapter.promises.chores.notify_one();
}

/// Leaves the database a bookmark at this position, or else one that is owed. If that fails, each sweep tries again.
pub async fn leave_bookmark(adapter: &Adapter, position: Option<Lsn>) -> Result<(), Trouble> {
    let mut owed = adapter.janitor.bookmark.lock().await;
    *owed = position.max(*owed);
    if let Some(position) = *owed {
        let script = history::bookmark(adapter, position);
        adapter.janitor.control.connection().await?.script(&script).await?;
    }
    *owed = None;
    Ok(())
}

/// Fails unless the database has all that has been voted for, and may be served.
pub async fn verify(adapter: &Adapter) -> Result<(), Trouble> {
    promptly(history::verify(adapter, &*adapter.janitor.control.connection().await?)).await
}

pub async fn run(adapter: &Adapter) {
    let mut complaint = None;
    loop {
        let swept = sweep(adapter).await;
        let former =
            std::mem::replace(&mut complaint, swept.as_ref().err().map(Trouble::to_string));
        match &swept {
            _ if complaint == former => {}
            Err(trouble @ (Trouble::Unfit(_) | Trouble::Loading)) => {
                tracing::error!(%trouble, "refusing the database")
            }
            Err(trouble) => tracing::warn!(%trouble, "waiting for PostgreSQL"),
            Ok(_) => {}
        }
        adapter.promises.set_away(swept.is_err());
        // The detector's connection is made before it is needed, when PostgreSQL may have none left.
        if swept.is_ok() {
            _ = adapter.control.connection().await;
        }
        let pause = match swept {
            Ok(true) => PERIOD,
            Err(Trouble::Unfit(_) | Trouble::Loading) => UNFIT_PAUSE,
            _ => PAUSE,
        };
        _ = timeout(pause, adapter.promises.chores.notified()).await;
    }
}

/// True if nothing is left to do.
pub async fn sweep(adapter: &Adapter) -> Result<bool, Trouble> {
    let had_strays = end_strays(adapter).await?;
    // One connection throughout, so that all is done in the database that was checked.
    let connection = adapter.janitor.control.connection().await?;
    let is_done = settle(adapter, &connection).await;
    if let Err(Trouble::Away(_) | Trouble::Sql(_) | Trouble::Driver(_)) = is_done {
        adapter.janitor.control.discard(&connection).await;
    }
    Ok(is_done? && !had_strays)
}

async fn settle(adapter: &Adapter, connection: &Connection) -> Result<bool, Trouble> {
    let (promises, mut is_done) = (&adapter.promises, true);
    let kept = |gid| connection.if_current(|| promises.kept(gid));
    let voted = promises.voted();
    let history = History::read(adapter, connection).await?;
    history.check_all(adapter, connection, &voted)?;

    for (gid, promise) in voted.iter().filter(|(_, promise)| promise.keeper != Keeper::Part) {
        match history.find(gid, promise) {
            Found::Superseded => promises.forget(gid),
            // One in doubt stays open: a log that was restored may yet abort it.
            Found::Committed if promise.is_committed() => kept(gid)?,
            Found::Prepared if promise.is_committed() => {
                promises.reopen(gid);
                match finish(connection, gid, &history.prepared[gid], true).await? {
                    true => kept(gid)?,
                    false => is_done = false,
                }
            }
            _ => {}
        }
    }
    let unknown = history.prepared.iter().filter(|(gid, _)| !promises.contains(gid));
    let (unknown, foreign): (Vec<_>, Vec<_>) = unknown.partition(|(_, entry)| entry.is_in_reach);
    for (gid, _) in foreign {
        tracing::debug!(gid, "another role has prepared a transaction under our name");
    }
    if !unknown.is_empty() && !matches!(timeout(PERIOD, promises.prove_current()).await, Ok(Ok(_)))
    {
        return Ok(false);
    }
    for (gid, entry) in unknown {
        is_done &= finish(connection, gid, entry, false).await?;
    }
    history.tidy(adapter, connection).await?;
    adapter.accept(connection).await?;
    leave_bookmark(adapter, None).await?;
    let defaults: String = promptly(connection.value(DEFAULTS, &[])).await?;
    let former = lock(&adapter.janitor.defaults).replace(defaults.clone());
    promises.era.fetch_add(former.is_some_and(|it| it != defaults).into(), Relaxed);
    Ok(is_done)
}

/// False if somebody's backend is finishing it, and may yet fail to.
async fn finish(
    connection: &Connection,
    gid: &str,
    entry: &Entry,
    committed: bool,
) -> Result<bool, Trouble> {
    if let Some(role) = &entry.role {
        connection.script(&format!("SET ROLE {role}")).await?;
    }
    let is_finished = match connection.finish(gid, committed).await {
        Err(trouble) if trouble.is(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => false,
        other => other.map(|()| true)?,
    };
    if entry.role.is_some() {
        connection.script("SET ROLE NONE").await?;
    }
    Ok(is_finished)
}

/// Ends this run's strays, and all backends of earlier runs, whose locks would stay while such a run
/// is merely paused. True if there were any.
async fn end_strays(Adapter { names, janitor, .. }: &Adapter) -> Result<bool, Trouble> {
    let list = "SELECT application_name, pid, backend_start FROM pg_stat_activity
                WHERE usename = session_user AND datname = current_database()";
    let mut strays = lock(&janitor.strays).clone();
    for row in janitor.control.query(list, &[]).await? {
        if row.get::<Option<&str>>(0)?.is_some_and(|it| names.is_inherited(it)) {
            strays.insert(Backend { pid: row.get(1)?, started: row.get(2)? });
        }
    }
    let mut had_any = false;
    for backend in strays {
        if janitor.control.terminate(backend).await? {
            had_any = true;
        } else {
            lock(&janitor.strays).remove(&backend);
        }
    }
    Ok(had_any)
}
