//! Shows that a database has every commit that the service knows of, and no other.
//!
//! A transaction that is no longer prepared may have committed. But it may also be unknown to a
//! database that has come back on an old disk. So each adds a row to a table of ours as it votes,
//! and that row is there exactly if it has committed.
//!
//! The row has a *floor*: all promises below that number in the log had been kept when it was
//! written. PostgreSQL's own log has one order, so a database with that row has those commits too,
//! and they can be forgotten. Thus the last commits stand for all earlier ones.
//!
//! A row's name has the *position* at which the log ended when it was written. If no floor is above that, its
//! commit has not been forgotten. So a log that lacks it has gone back, and the database is ahead.
//!
//! A database with no later commit may still be in use by the cluster that was backed up. So each start, and each
//! backup's cut, leaves a *bookmark*: a row with a position that no earlier copy of the log has reached.

use std::collections::{HashMap, HashSet};

use amalgam::{Lsn, TxnId};
use tokio_postgres::{Client, error::SqlState};

use crate::{
    adapter::Adapter,
    connection::{Connection, Trouble, promptly},
    loads::LOAD_IS_OVER,
    names::{identity_of, position_of, txn_of},
    promises::{Keeper, Promise},
    reasons::describe,
    record::{Record, column},
    succession::{self, HEIR},
};

const TABLE: &str =
    "CREATE TABLE public.amalgam_commits (gid text PRIMARY KEY, floor bigint NOT NULL)";
/// Earlier versions put no position in a name. Some would take the database over and tell nobody, so they must not
/// commit here. This takes the table's owner, and a moment at which no vote is prepared.
const SHUT_OUT_EARLIER_VERSIONS: &str = "
    SET LOCAL lock_timeout = '100ms';
    ALTER TABLE public.amalgam_commits ADD CONSTRAINT needs_a_later_amalgam
        CHECK (gid !~ '^(heir:)?amalgam:[0-9a-f]+:[0-9]+:[0-9]+:') NOT VALID";
const LETS_IN_EARLIER_VERSIONS: &str = "
    SELECT FROM pg_class t WHERE oid = 'public.amalgam_commits'::regclass AND pg_has_role(relowner, 'USAGE')
       AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = t.oid AND conname = 'needs_a_later_amalgam')";
/// The table may belong to one of the service's roles, or to one that has power over it anyway.
const OWNER: &str = "
    SELECT relowner::regrole::text AS owner,
           pg_has_role(session_user, relowner, 'MEMBER') AND current_setting('is_superuser') = 'off'
           OR pg_has_role(relowner, session_user, 'MEMBER')
           OR pg_has_role(relowner, datdba, 'MEMBER') OR pg_has_role(relowner, nspowner, 'MEMBER') AS is_trusted
    FROM pg_class t, pg_namespace n, pg_database
    WHERE t.oid = to_regclass('public.amalgam_commits') AND n.oid = relnamespace
      AND datname = current_database()";
const PREPARED: &str = "
    SELECT gid, nullif(quote_ident(owner), quote_ident(session_user)),
           coalesce(pg_has_role(owner, 'MEMBER'), false)
    FROM pg_prepared_xacts WHERE database = current_database()";
const COMMITTED: &str = "SELECT gid, floor FROM public.amalgam_commits";
/// It does no harm if this is lost, so it waits for no standby.
const DELETE: &str = "
    DELETE FROM public.amalgam_commits
    WHERE gid = ANY($1) AND floor < $2 AND set_config('synchronous_commit', 'off', true) = 'off'";

/// What a database has under our names.
pub struct History {
    pub prepared: HashMap<String, Entry>,
    /// Each with its floor.
    committed: HashMap<String, Lsn>,
    /// What later runs have committed, and what they have prepared.
    later: [Vec<String>; 2],
    /// That of the last commit.
    pub floor: Lsn,
    /// The signature of the last service that has taken it over, if any has.
    pub heir: Option<String>,
}

/// A prepared transaction.
pub struct Entry {
    /// The role that prepared it, unless that is the login role.
    pub role: Option<String>,
    /// Whether the service may take that role. If not, a stranger has used our name.
    pub is_in_reach: bool,
}

/// Where a promise is in a [`History`].
#[derive(PartialEq)]
pub enum Found {
    Prepared,
    Committed,
    /// It has been kept, and a later commit stands for it.
    Superseded,
    Missing,
}

/// Makes it if it is not there, unless that is a reason for this `refusal`.
pub async fn make_table(client: &Client, refusal: Option<&str>) -> Result<(), Trouble> {
    match Record::all(client.query_typed(OWNER, &[]).await?).first() {
        Some(row) if row.get("is_trusted")? => return Ok(()),
        Some(row) => {
            return Err(Trouble::Unfit(format!(
                "public.amalgam_commits belongs to {}, who could forge it, or give it a trigger \
                 that runs as the service. If that role is trusted, make the service's login role \
                 the owner. If not, drop the table",
                row.get::<&str>("owner")?
            )));
        }
        None => refusal.map_or(Ok(()), |why| Err(Trouble::Unfit(why.to_owned())))?,
    }
    client.batch_execute(&format!("{TABLE}; {LOAD_IS_OVER}")).await.map_err(|error| match error.code().map(|it| it.code()) {
        Some("42501" | "3F000") => Trouble::Unfit(format!(
            "the adapter cannot make its table: {}. Run `{TABLE}`, and grant the service's login \
             role SELECT, INSERT and DELETE on it",
            describe(&error)
        )),
        _ => error.into(),
    })
}

/// Does nothing if it cannot. The next start tries again.
pub async fn shut_out_earlier_versions(connection: &Connection) -> Result<(), Trouble> {
    if promptly(connection.query(LETS_IN_EARLIER_VERSIONS, &[])).await?.is_empty() {
        return Ok(());
    }
    match connection.script(SHUT_OUT_EARLIER_VERSIONS).await {
        Err(trouble) if trouble.is(&SqlState::LOCK_NOT_AVAILABLE) => Ok(()),
        other => other,
    }
}

/// Gives a transaction its row, with its gid and its floor.
pub const ADD_ROW: &str = "INSERT INTO public.amalgam_commits VALUES ($1, $2)";

/// The same for a script.
pub fn row(gid: &str, floor: Lsn) -> String {
    format!("INSERT INTO public.amalgam_commits VALUES ('{gid}', {floor})")
}

impl History {
    /// It is true of the promises that were made before this was called.
    pub async fn read(adapter: &Adapter, connection: &Connection) -> Result<Self, Trouble> {
        adapter.restores.look(connection).await?;
        let mut history = Self {
            prepared: HashMap::new(),
            committed: HashMap::new(),
            later: Default::default(),
            floor: 0,
            heir: None,
        };
        // In this order, so that one which commits meanwhile is not missed.
        for row in promptly(connection.query(PREPARED, &[])).await? {
            let (gid, is_in_reach): (String, bool) = (row.get(0)?, row.get(2)?);
            if adapter.names.is_ours(&gid) {
                history.prepared.insert(gid, Entry { role: row.get(1)?, is_in_reach });
            } else if is_in_reach && adapter.names.has_our_identity(&gid) {
                // A stranger can prepare under any name.
                history.later[1].push(gid);
            }
        }
        for row in promptly(connection.query(COMMITTED, &[])).await? {
            let gid: String = row.get(0)?;
            if adapter.names.is_ours(&gid) {
                let floor = row.get::<i64>(1)? as Lsn;
                history.floor = history.floor.max(floor);
                history.committed.insert(gid, floor);
                continue;
            }
            history.heir = history.heir.or(gid.strip_prefix(HEIR).map(str::to_owned));
            if adapter.names.has_our_identity(&gid) {
                history.later[0].push(gid);
            }
        }
        Ok(history)
    }

    pub fn has_rows(&self) -> bool {
        !self.committed.is_empty()
    }

    /// Makes the checks of a running service. If one fails, no open connection serves any longer.
    pub fn check_all(
        &self,
        adapter: &Adapter,
        connection: &Connection,
        voted: &[(String, Promise)],
    ) -> Result<(), Trouble> {
        let checked = self.check(adapter, voted).and(self.check_heir(adapter));
        checked.and(self.check_log(adapter, voted)).inspect_err(|_| connection.end_tenure())
    }

    /// Fails if another service has taken the database over, as one may while this has no connection.
    fn check_heir(&self, adapter: &Adapter) -> Result<(), Trouble> {
        let other = self.heir.as_ref().filter(|heir| !adapter.names.has_our_identity(heir));
        other.map_or(Ok(()), |heir| Err(succession::refusal(heir)))
    }

    pub fn find(&self, gid: &str, promise: &Promise) -> Found {
        let is_prepared = self.prepared.contains_key(gid);
        // Once a name is free again, a stranger can prepare under it.
        let is_ours = self.prepared.get(gid).is_some_and(|entry| entry.is_in_reach);
        if !is_ours && promise.lsn < self.floor {
            Found::Superseded
        } else if self.committed.contains_key(gid) || !is_prepared && !promise.has_row {
            Found::Committed
        } else if is_prepared {
            Found::Prepared
        } else {
            Found::Missing
        }
    }

    /// Fails if the database lacks a commit. No read is served while that is so.
    pub fn check(&self, adapter: &Adapter, voted: &[(String, Promise)]) -> Result<(), Trouble> {
        let lost = self.lost(voted);
        lost.iter().for_each(|(gid, _)| adapter.promises.reopen(gid));
        lacking(lost.into_iter().map(|(gid, promise)| (gid, promise)))
            .map_or(Ok(()), |why| Err(Trouble::Unfit(why)))
    }

    /// Fails if the database has work of this service that its log lacks. The other halves of those commits may
    /// have gone with the log, so no read is served.
    pub fn check_log(&self, adapter: &Adapter, voted: &[(String, Promise)]) -> Result<(), Trouble> {
        self.unlogged(adapter, voted)
            .chain(&self.later[0])
            .next()
            .map_or(Ok(()), |gid| Err(ahead(gid)))
    }

    /// For a run that has just begun, and so has had no successor. Nobody would ever finish what one has prepared.
    pub fn check_is_latest_run(&self) -> Result<(), Trouble> {
        self.later[1].first().map_or(Ok(()), |gid| Err(ahead(gid)))
    }

    /// The commits that should be among `voted`, and are not. Once this run has voted, its own rows may be newer
    /// than that list. Before then, they can be those of a lost run with the same number.
    fn unlogged(
        &self,
        adapter: &Adapter,
        voted: &[(String, Promise)],
    ) -> impl Iterator<Item = &String> {
        let has_voted = adapter.promises.made() > 0;
        // A standby may have only prepared the commit that stands for the others. Once that is finished, it shows.
        let unfinished = voted
            .iter()
            .filter(|(gid, it)| it.is_committed() && self.find(gid, it) == Found::Prepared);
        let forgotten =
            unfinished.filter_map(|(gid, _)| position_of(gid)).fold(self.floor, Lsn::max);
        let rows = self.committed_beside(voted).filter(move |&(gid, &floor)| {
            let is_signature = txn_of(gid).is_some_and(|txn| txn.term == 0);
            position_of(gid).unwrap_or(floor) >= forgotten
                && !is_signature
                && (!has_voted || adapter.names.is_inherited(gid))
        });
        rows.map(|(gid, _)| gid)
    }

    /// One transaction in doubt keeps all later commits in both lists, so this must not compare each with each.
    fn committed_beside(
        &self,
        voted: &[(String, Promise)],
    ) -> impl Iterator<Item = (&String, &Lsn)> {
        let known = HashSet::<&String>::from_iter(voted.iter().map(|it| &it.0));
        self.committed.iter().filter(move |it| !known.contains(it.0))
    }

    /// Deletes the rows of the commits that have been forgotten, and the signatures that a later commit stands for.
    pub async fn tidy(&self, adapter: &Adapter, connection: &Connection) -> Result<(), Trouble> {
        let old = self.committed.keys().filter(|gid| !adapter.promises.contains(gid));
        let old = Vec::from_iter(old.filter(|gid| position_of(gid) < Some(self.floor)));
        if !old.is_empty() {
            promptly(connection.query(DELETE, &[&old, &(self.floor as i64)])).await?;
        }
        Ok(())
    }

    fn lost<'a>(&self, voted: &'a [(String, Promise)]) -> Vec<&'a (String, Promise)> {
        let is_lost = |(gid, promise): &&(String, Promise)| {
            promise.is_committed() && self.find(gid, promise) == Found::Missing
        };
        voted.iter().filter(is_lost).collect()
    }
}

/// The refusal of a database that lacks these commits, if there are any.
pub fn lacking<'a>(lost: impl Iterator<Item = (&'a String, &'a Promise)>) -> Option<String> {
    let (gid, _) = lost.max_by_key(|(_, promise)| promise.lsn)?;
    Some(format!(
        "the database lacks the commit of {}, and perhaps earlier ones. It may be on an old \
         disk, or be a standby that lagged. Bring back the right one, or give those commits up \
         with Database::restored_without, or --restored-without",
        txn_of(gid).map_or(gid.clone(), |txn| txn.to_string())
    ))
}

/// The script for a row which says that the log has been forced up to this position. It replaces the last such row.
pub fn bookmark(adapter: &Adapter, position: Lsn) -> String {
    let (bookmark, any) = adapter.names.bookmark(position, adapter.place.host);
    format!(
        "SET LOCAL synchronous_commit = local; DELETE FROM public.amalgam_commits WHERE gid ~ '{any}'; {}",
        row(&bookmark, 0)
    )
}

/// Fails if the database has seen this service's log go past `end`. The run must not have written to it yet.
pub async fn check_bookmark(
    connection: &Connection,
    identity: &str,
    end: Lsn,
) -> Result<(), Trouble> {
    let rows = promptly(connection.query(COMMITTED, &[])).await?;
    let mut gids = column::<&str>(&rows)?.into_iter();
    let later = gids.find(|gid| identity_of(gid) == identity && position_of(gid) >= Some(end));
    later.map_or(Ok(()), |gid| Err(ahead(gid)))
}

fn ahead(gid: &str) -> Trouble {
    Trouble::Unfit(format!(
        "the database is ahead of this service's log, which lacks {gid}. The cluster may have been \
         restored from a backup, or another run of the service may have taken this one's place. Restore \
         a copy of the database to the time of that backup too. Or, if no other cluster uses it, keep it \
         as it is, although other servers may \
         lack their halves of its last commits: `amalgam retire` the service, and start it again"
    ))
}

/// For a new connection, which may lead to an old disk or a promoted standby. Returns once every
/// promise is either committed there, or undecided and holding its locks.
pub async fn verify(adapter: &Adapter, connection: &Connection) -> Result<(), Trouble> {
    loop {
        let voted = adapter.promises.voted();
        let history = History::read(adapter, connection).await?;
        history.check_all(adapter, connection, &voted)?;
        let mut is_sure = true;
        for (gid, promise) in &voted {
            match history.find(gid, promise) {
                Found::Prepared if promise.is_committed() => adapter.promises.reopen(gid),
                // It may just have been rolled back. Its outcome will tell.
                Found::Missing => {}
                // If it aborts, the database is ahead.
                Found::Committed
                    if matches!(promise.keeper, Keeper::Inherited(_)) && promise.has_row => {}
                _ => continue,
            }
            is_sure = false;
        }
        if is_sure {
            return adapter.accept(connection).await;
        }
        adapter.promises.catch_up(|_| true).await?;
    }
}

/// Forgets the commits that the database lacks, if `named` is one of them.
pub async fn write_off(adapter: &Adapter, named: TxnId) -> Result<(), Trouble> {
    let voted = adapter.promises.voted();
    let connection = adapter.control.connection().await?;
    let history = History::read(adapter, &connection).await?;
    let lost = history.lost(&voted);
    let is_named = lost.iter().any(|(gid, _)| txn_of(gid) == Some(named));
    adapter.restores.write_off(&connection, named, is_named).await?;
    if is_named {
        for (gid, _) in lost {
            tracing::error!(gid, "giving up a commit that the database has lost");
            adapter.promises.forget(gid);
        }
        // The lost commits stood for the database's last ones, which the log must now know again.
        history.unlogged(adapter, &voted).for_each(|gid| adapter.promises.note_commit(gid));
    }
    Ok(())
}

/// To compare each commit with each would take 10^11 steps, and so outlast the limit for any test.
#[test]
fn a_long_history_is_compared_with_the_log_in_one_pass() {
    let record = amalgam::LogRecord { data: "committed 1 gid row".into(), ..Default::default() };
    let (_, promise) = Promise::read(&record, &[]).unwrap();
    let gids = || (0..500_000).map(|it| format!("amalgam:{it:040}"));
    let history = History {
        prepared: HashMap::new(),
        committed: gids().map(|gid| (gid, 0)).collect(),
        later: Default::default(),
        floor: 0,
        heir: None,
    };
    let voted = Vec::from_iter(gids().skip(1).map(|gid| (gid, promise.clone())));
    assert!(history.committed_beside(&voted).map(|it| it.0.clone()).eq(gids().take(1)));
}
