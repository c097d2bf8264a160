//! PostgreSQL as a participant: a service whose handlers run ordinary SQL, which commits or aborts
//! with the rest of the transaction. `docs/postgres.md` is the guide.
//!
//! Each transaction has a *part* here, with a connection from the pool until it ends.
//!
//! | module | |
//! | --- | --- |
//! | `sql`, `part`, `effects`, `reach` | run a part's statements, prepare it and finish it |
//! | `calls`, `overlaps`, `numbers` | keep its calls from losing each other's updates, and `lastval` from misleading them |
//! | `locking`, `unlocked` | lock what a statement reads, in one of the two ways below, or leave it unlocked |
//! | `parsed`, `shape`, `catalog`, `stamps`, `values`, `keys` | find out which keys a statement names |
//! | `keyed`, `claims`, `relation`, `absences` | lock those keys, whether or not a row has them |
//! | `lookups`, `sets`, `joins`, `joined` | lock all rows that have given values in an index, also along a join |
//! | `readers` | keeps a caller that may only read from changing anything |
//! | `upgrades` | have a retry take a writer's lock first |
//! | `code`, `schema` | find all the code that a statement can reach, and lock the catalog if that reads it |
//! | `scans`, `outsiders`, `tables`, `maintenance` | find the tables that any other statement reads, and lock those |
//! | `pool`, `control` | lend connections to parts, and keep two for the adapter itself |
//! | `patience` | limits the waits that PostgreSQL does not see |
//! | `connection`, `dial`, `tls`, `socket`, `raw`, `kept`, `query`, `record` | talk to PostgreSQL |
//! | [`proxy`], `settings`, `declared`, `savepoints`, `unjoined` | serve drivers in any language over PostgreSQL's own protocol |
//! | `promises` | what has been voted for, until the database is known to have it for good |
//! | `history`, `restores`, `loads`, `timelines`, `rivals`, `succession` | refuse a database that is behind or ahead of the log, or that another service has or had |
//! | `recovery`, `janitor` | bring `pg_prepared_xacts` in line with the host's log |
//! | `watch`, `lookout`, `sharers`, `suspects`, `bypassers` | show the deadlock detector PostgreSQL's lock waits, and those for the pool |

mod absences;
mod adapter;
mod bypassers;
mod calls;
mod catalog;
mod claims;
mod code;
mod connection;
mod control;
mod declared;
mod dial;
mod effects;
mod history;
mod janitor;
mod joined;
mod joins;
mod kept;
mod keyed;
mod keys;
mod loads;
mod locking;
mod lookout;
mod lookups;
mod maintenance;
mod names;
mod numbers;
mod outsiders;
mod overlaps;
mod parsed;
mod part;
mod paths;
mod patience;
mod pool;
mod promises;
pub mod proxy;
mod query;
mod races;
mod raw;
mod reach;
mod readers;
mod reasons;
mod record;
mod recovery;
mod relation;
mod report;
mod restore_points;
mod restores;
mod rivals;
mod savepoints;
mod scans;
mod schema;
mod sets;
mod settings;
mod shape;
mod sharers;
mod socket;
mod sql;
mod stamps;
mod strangers;
mod succession;
mod suspects;
mod tables;
mod timelines;
mod tls;
mod unjoined;
mod unlocked;
mod upgrades;
mod values;
mod watch;

use std::{convert::Infallible, path::Path, sync::Arc};

use amalgam::{Bytes, Error, Result, Style, TxnId, server};
pub use tokio_postgres::{self, Row};

use self::{adapter::Handler, declared::Declared};
pub use self::{
    adapter::Postgres,
    sql::{Sql, Unlocked},
};

/// A database, and how to use it.
#[derive(Clone, Debug)]
pub struct Database {
    config: tokio_postgres::Config,
    tls: tls::Options,
    connections: usize,
    has_moved: bool,
    lost: Option<TxnId>,
    adopter: Option<String>,
    predecessor: Option<String>,
    locks_reads: bool,
    /// Nothing if any setting may be used, as in a handler.
    declared: Option<Declared>,
}

impl Database {
    /// From a connection string, such as `host=/run/postgresql user=billing`, or a URL. It asks for TLS as
    /// libpq's does, by `sslmode`, `sslrootcert`, `sslcert` and `sslkey`, or by `PGSSLMODE` and the like.
    /// Without an `sslmode`, a server that is not on loopback or a Unix socket is held to `verify-full`.
    pub fn new(address: &str) -> Result<Self> {
        let wrong = |error| Error::Refused(reasons::describe(&error));
        let (tls, rest) = tls::Options::take_from(address, |name| std::env::var(name).ok())
            .map_err(Error::Refused)?;
        let config = rest.parse().map_err(wrong)?;
        tls.client_config().map_err(Error::Refused)?;
        Ok(Self {
            config,
            tls,
            connections: 16,
            has_moved: false,
            lost: None,
            adopter: None,
            predecessor: None,
            locks_reads: true,
            declared: None,
        })
    }

    /// Lets this many transactions use it at once, instead of 16. The adapter needs two more
    /// connections for itself, and the proxy at times another two.
    pub fn with_connections(self, connections: usize) -> Self {
        Self { connections: connections.max(1), ..self }
    }

    /// Declares a setting of your own, such as `app.tenant`. Clients of the [`proxy`] may use no other. It is empty,
    /// rather than null, until a client sets it.
    pub fn with_setting(mut self, name: &str) -> Result<Self> {
        if !declared::is_valid(name) {
            return Err(Error::Refused(format!(
                "{name:?} is no name for a setting of your own, which is two or more words with dots between, \
                 such as app.tenant. PostgreSQL's settings need no declaration"
            )));
        }
        self.declared.get_or_insert_default().add(name);
        Ok(self)
    }

    /// Lets clients of the [`proxy`] run dynamic SQL that it cannot read, and functions in languages such as Python. This is
    /// your word that those use no setting of your own but the declared ones.
    ///
    /// There is no gain to measure. It is off because PostgreSQL lists no such setting, so one that is not declared would
    /// end with its transaction, and nobody would be told. See `journal/bugs/postgres-hidden-setting-is-not-declared.md`.
    pub fn with_all_settings_declared(mut self) -> Self {
        self.declared.get_or_insert_default().is_complete = true;
        self
    }

    /// Accepts a database other than the one that the service last used, as after `pg_upgrade`.
    /// It must still have all of the old one's commits. This also accepts a former primary, and in a
    /// restored cluster, a database that was not recovered with it.
    ///
    /// It lets a service start that would refuse; there is no gain to measure. It is off because a
    /// wrong address would otherwise serve the wrong data. Turn it on for the first start after
    /// such a move.
    /// No entry is about it alone, and `journal/postgres.md` has the design.
    pub fn moved(self) -> Self {
        Self { has_moved: true, ..self }
    }

    /// Accepts a database that was put back to an earlier state, and gives up its half of all later
    /// commits. `lost` is the transaction that the refusal named, so this excuses no other loss.
    /// It also accepts tables that were dropped and made anew by a session that bypasses the adapter.
    ///
    /// It lets a service start that would refuse; there is no gain to measure. It is off because it
    /// leaves commits half applied. Turn it on only if no later copy of the database is left. See
    /// `journal/bugs/postgres-old-disk.md`.
    pub fn restored_without(self, lost: TxnId) -> Self {
        Self { lost: Some(lost), ..self }
    }

    /// Lets this service, such as `billing@3`, be the first of a database that shows no service's name. This
    /// is your word that it has not been restored to before an earlier one came. It is needed at the first
    /// start, and is of no use on any other host, so do not derive it from the host that happens to run it.
    /// A service that last ran under a version without this method needs it once too.
    ///
    /// There is no gain to measure. It is off because a new database looks like one that was
    /// restored to before its service came. See
    /// `journal/bugs/postgres-restored-to-before-any-service.md`.
    pub fn adopted_by(self, service: &str) -> Self {
        Self { adopter: Some(service.to_owned()), ..self }
    }

    /// Accepts a database that another service has had, as when the service moves to another host. This is
    /// your word that the other has stopped for good, and that the database has all its commits. `tenure`
    /// is what the refusal named, so this excuses no later change of hands. The other's host is told, so the
    /// start waits until that is up or has been removed. A service in another cluster must [`release`] it first.
    ///
    /// There is no gain to measure. It is off because two services on one database give stale
    /// reads, and a successor cannot tell an old disk. See
    /// `journal/bugs/postgres-successor-on-an-old-disk.md`.
    pub fn taken_over_from(self, tenure: &str) -> Self {
        Self { predecessor: Some(tenure.to_owned()), ..self }
    }

    /// Runs every statement as [`Sql::unlocked`] does, at the database's own isolation level.
    ///
    /// A scan then runs once and stops no writer: beside one scanner, seven writers committed up to 255
    /// a second in place of 171. A keyed statement gains nothing. It is off because a transaction can
    /// then read a mix and commit. Turn it on only if no answer and no write depends on two reads
    /// fitting together. See
    /// `journal/bugs/postgres-reads-show-a-mix.md`.
    pub fn with_unlocked_reads(self) -> Self {
        Self { locks_reads: false, ..self }
    }
}

/// Serves calls to `name` with `handler`, through any number of restarts of the daemon and of
/// PostgreSQL. Returns only if the name is taken, or the database is unfit, lacks a commit, or is
/// not this service's.
///
/// Handlers run concurrently on the calling task. One whose transaction aborts is dropped.
pub async fn serve<F>(
    socket: impl AsRef<Path>,
    name: &str,
    database: Database,
    handler: impl Fn(Sql, Bytes) -> F + Send + Sync + 'static,
) -> Result<Infallible>
where
    F: Future<Output = Result<Bytes>> + Send + 'static,
{
    serve_with(&Door::new(), socket, name, database, handler).await
}

/// The way in for work that comes with a token, as over HTTP or gRPC.
pub type Door = amalgam::Door<server::Visit<Postgres>>;

/// Like [`serve`], and work may also come in by `door`.
pub async fn serve_with<F>(
    door: &Door,
    socket: impl AsRef<Path>,
    name: &str,
    database: Database,
    handler: impl Fn(Sql, Bytes) -> F + Send + Sync + 'static,
) -> Result<Infallible>
where
    F: Future<Output = Result<Bytes>> + Send + 'static,
{
    let handler: Handler = Arc::new(move |txn, request| Box::pin(handler(txn, request)));
    let (database, handler) = (&database, &handler);
    let recover = |start: server::Start| async move {
        Ok(Postgres::new(recovery::recover(start, name, database).await?, handler.clone()))
    };
    door.serve(socket, name, Style::TwoPhase, recover).await
}

/// Gives the database up for good, so that a service in another cluster can take it over. Call this in place of
/// [`serve`], once that has stopped with nothing prepared. It checks that the database has all the service's
/// commits. The service never starts again, whatever becomes of the database.
pub async fn release(socket: impl AsRef<Path>, name: &str, database: Database) -> Result<()> {
    enum Releaser {}
    impl server::Server for Releaser {
        const WAITS_FOR_NAME: bool = false;

        async fn handle(&self, _: amalgam::Caller, _: Bytes) -> Result<Bytes> {
            match *self {}
        }
    }
    let (database, done) = (&database, &tokio::sync::Notify::new());
    let release = |start: server::Start| async move {
        recovery::release(start, name, database).await?;
        done.notify_one();
        std::future::pending::<Result<Releaser>>().await
    };
    tokio::select! {
        Err(error) = server::serve(socket, name, Style::TwoPhase, release) => Err(error),
        () = done.notified() => Ok(()),
    }
}

/// Locks a mutex whose holders do not panic.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

/// A task that stops when this is dropped.
struct Task(tokio::task::AbortHandle);

impl Task {
    fn spawn(work: impl Future<Output: Send> + Send + 'static) -> Self {
        Self(tokio::spawn(work).abort_handle())
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
