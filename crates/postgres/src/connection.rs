//! Connections to PostgreSQL, each checked to lead to the right database.

use std::{
    collections::HashMap,
    fmt,
    future::poll_fn,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use amalgam::Reason;
use tokio::sync::watch;
use tokio_postgres::{
    AsyncMessage, Client, Config, NoTls, SimpleQueryMessage, Statement,
    config::TargetSessionAttrs,
    error::SqlState,
    types::{FromSqlOwned, ToSql},
};

use crate::{
    Task,
    declared::Declared,
    dial, history, kept, loads, lock,
    raw::{Raw, Step},
    reasons::{describe, reason},
    record::{Record, column, first},
    report::Report,
    restores::File,
    rivals,
    socket::{Socket, Stream},
    stamps,
    timelines::Timelines,
    tls,
};

/// For the adapter's own statements, none of which waits for long. After this they are tried anew.
const PATIENCE: Duration = Duration::from_secs(5);
const VERSION_MIN: i32 = 14;
/// A wait for the standby that is cancelled ends in success, with only a warning from this routine.
pub const STANDBY_WAIT: &str = "SyncRepWaitForLSN";

/// What the database or the login role has chosen for transactions.
const DEFAULTS: &str = "
    SELECT nullif(quote_ident(current_user), quote_ident(session_user)) AS role,
           current_setting('default_transaction_isolation') AS isolation,
           current_setting('server_version_num')::int / 10000 AS version";
/// Only the login role sees its backends, and only the role that prepared a transaction may finish
/// it. So the adapter does all its own work in that role. It must also hear warnings: see [`STANDBY_WAIT`].
const OWN_WAYS: &str = "SET ROLE NONE; SET default_transaction_isolation = 'read committed';
                        SET client_min_messages = notice";
/// What `RESET ALL` leaves of a session. It gives a row for each statement that code has prepared.
const LEFTOVERS: &str = "SELECT pg_advisory_unlock_all(); UNLISTEN *;
                         SELECT name FROM pg_prepared_statements WHERE from_sql";
const BEFORE_PREPARE: [&str; 4] = [
    "SET SESSION AUTHORIZATION DEFAULT",
    "SET ROLE NONE",
    "SET client_min_messages = notice",
    "SELECT set_config('synchronous_commit', NULL, false)
     WHERE current_setting('synchronous_commit') IN ('off', 'local')",
];
const FILE: &str = "SELECT oid, pg_relation_filenode(oid) FROM pg_class
                    WHERE oid = 'public.amalgam_commits'::regclass";

/// The second column makes a backend that waits for a lock notice when its client has gone.
const GREETING: &str = "
    SELECT system_identifier || '/' || current_database() AS origin,
           set_config('client_connection_check_interval', '250ms', false),
           pg_is_in_recovery() AS is_standby, current_setting('transaction_read_only')::bool AS is_read_only,
           current_setting('max_prepared_transactions')::int > 0 AS can_prepare,
           current_setting('track_counts')::bool AS counts_scans,
           CASE WHEN NOT pg_is_in_recovery()
                THEN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int::oid END AS timeline,
           concat(current_setting('recovery_target_name'), current_setting('recovery_target_time'),
                  current_setting('recovery_target_lsn'), current_setting('recovery_target_xid')) AS target,
           pg_postmaster_start_time() AS server, pid, backend_start
    FROM pg_control_system(), pg_stat_get_activity(pg_backend_pid())";

pub type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

/// Why PostgreSQL did not do what it was asked.
pub enum Trouble {
    /// PostgreSQL has answered with an error.
    Sql(Report),
    /// Any other error of `tokio-postgres`.
    Driver(tokio_postgres::Error),
    /// It does not answer, or cannot serve for now.
    Away(&'static str),
    /// A dump has been loaded into it, and the operator has not said that the load is over.
    Loading,
    /// It will not do until somebody mends it.
    Unfit(String),
    /// Another service has it.
    Taken(String),
    /// The adapter will not let the transaction go on.
    Refused(Reason, String),
}

impl Trouble {
    pub fn is(&self, state: &SqlState) -> bool {
        matches!(self, Self::Sql(report) if report.code() == state.code())
    }
}

impl From<tokio_postgres::Error> for Trouble {
    fn from(error: tokio_postgres::Error) -> Self {
        error.as_db_error().map(Report::from).map_or(Self::Driver(error), Self::Sql)
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Sql(report) => report.fmt(f),
            Self::Driver(error) => f.write_str(&describe(error)),
            Self::Away(why) => f.write_str(why),
            Self::Loading => write!(
                f,
                "public.amalgam_commits may have been loaded from a dump that is not whole yet. Once any load \
                 has ended without an error, run this in PostgreSQL itself, outside a transaction block: {}",
                loads::LOAD_IS_OVER
            ),
            Self::Unfit(why) | Self::Taken(why) | Self::Refused(_, why) => f.write_str(why),
        }
    }
}

/// Gives up on `work` if PostgreSQL is silent.
pub async fn promptly<T>(work: impl Future<Output = Result<T, Trouble>>) -> Result<T, Trouble> {
    tokio::time::timeout(PATIENCE, work).await.unwrap_or(Err(Trouble::Away("it does not answer")))
}

/// Names a process of PostgreSQL for ever, which a pid alone does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Backend {
    pub pid: i32,
    pub started: SystemTime,
}

/// Where connections go.
#[derive(Clone)]
pub struct Address {
    pub config: Config,
    pub tls: tls::Options,
    /// The instance and database that must be there, if that is known. Any other would seem to have
    /// finished everything that is prepared in the right one.
    pub origin: Option<String>,
    /// The identity in the service's names, or nothing if it has none yet.
    pub identity: String,
    /// The name by which a connection claims the database. One without it only looks.
    pub application: Option<String>,
    pub latest_server: LatestServer,
    pub timelines: Arc<Timelines>,
    pub era: Era,
    pub declared: Option<Declared>,
    /// Why a database without the table of commits will not do. Nothing if it is to get one.
    pub needs_table: Option<String>,
}

/// Counts the changes to the catalog. A backend reads its defaults only once, so no connection outlasts its era.
pub type Era = Arc<AtomicU64>;

/// The server that the latest connection led to.
pub type LatestServer = Arc<Mutex<Tenure>>;

/// A time during which all new connections lead to one server.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Tenure {
    /// When that server was started. This tells a promoted standby from its former primary, whose
    /// connections may still work.
    started: Option<SystemTime>,
    /// A server that is reached again may lack what was committed meanwhile, so that is a new tenure.
    number: u64,
}

impl Tenure {
    fn note(&mut self, started: SystemTime) -> Self {
        if self.started != Some(started) {
            *self = Self { started: Some(started), number: self.number + 1 };
        }
        *self
    }
}

/// Closes when it is dropped.
pub struct Connection {
    pub client: Client,
    pub raw: Raw,
    pub backend: Backend,
    pub origin: String,
    pub timeline: u32,
    /// The point to which its server was told to recover, if any.
    pub target: String,
    pub file: File,
    /// Asks for the number of that file as it is now. That is null without the table's key, which a restore drops before any table.
    file_query: String,
    tenure: Tenure,
    latest_server: LatestServer,
    /// Its own, and the latest.
    era: (u64, Era),
    statements: Mutex<HashMap<String, Statement>>,
    pub tables: stamps::Tables,
    pub declared: Option<Declared>,
    /// The role that a handler's statements have at first, if that is not the login role.
    pub role: Option<String>,
    pub isolation: String,
    application: String,
    /// Its transaction begins with its next request.
    owes_begin: AtomicBool,
    /// A statement may have set the role or hidden warnings, perhaps for the whole session.
    is_role_unknown: AtomicBool,
    /// A statement may have changed the session, which the next transaction must not inherit.
    needs_reset: AtomicBool,
    /// Even a keyed statement may have left a number for `lastval` and `currval`.
    has_used_sequences: AtomicBool,
    /// Its sender lives as long as the socket, and may say why that closed.
    life: watch::Receiver<Option<(Reason, String)>>,
    _socket: Task,
}

impl Address {
    pub async fn connect(&self) -> Result<Connection, Trouble> {
        // It is large and rare, and would otherwise be copied with every statement's future.
        promptly(Box::pin(dial::first_fit(&self.config, &self.tls, |stream| self.open(stream))))
            .await
    }

    async fn open(&self, stream: Box<dyn Stream>) -> Result<Connection, Trouble> {
        let (socket, raw, last_error) = Socket::new(stream);
        let era = (self.era.load(Relaxed), self.era.clone());
        let (client, mut socket) = match self.config.connect_raw(socket, NoTls).await {
            Err(error) if error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => {
                return Err(Trouble::Away("the database does not allow connections"));
            }
            connected => connected?,
        };
        let (alive, life) = watch::channel(None);
        let _socket = Task::spawn(async move {
            loop {
                match poll_fn(|context| socket.poll_message(context)).await {
                    Some(Ok(AsyncMessage::Notice(it))) if it.routine() == Some(STANDBY_WAIT) => {
                        return;
                    }
                    Some(Ok(_)) => {}
                    Some(Err(_)) | None => break,
                }
            }
            _ = alive.send(last_error.take().map(|it| (reason(&it), it.to_string())));
        });
        let defaults = Record::from(client.query_typed_one(DEFAULTS, &[]).await?);
        let version: i32 = defaults.get("version")?;
        if version < VERSION_MIN {
            return Err(Trouble::Unfit(format!(
                "this is PostgreSQL {version}, and the adapter needs {VERSION_MIN} or later"
            )));
        }
        client.batch_execute(OWN_WAYS).await?;
        if let Some(declared) = &self.declared {
            declared.introduce(&client).await?;
        }
        let row = Record::from(client.query_typed_one(GREETING, &[]).await?);
        let origin: String = row.get("origin")?;
        if row.get("is_standby")? {
            return Err(Trouble::Away("it is a standby"));
        }
        if row.get("is_read_only")?
            && self.config.get_target_session_attrs() == TargetSessionAttrs::ReadWrite
        {
            return Err(Trouble::Away("it does not allow writes"));
        }
        if !row.get::<bool>("can_prepare")? {
            return Err(Trouble::Unfit(
                "PostgreSQL has max_prepared_transactions = 0. Run `ALTER SYSTEM SET \
                 max_prepared_transactions = 100`, or as many as max_connections, and restart it"
                    .into(),
            ));
        }
        if !row.get::<bool>("counts_scans")? {
            return Err(Trouble::Unfit("PostgreSQL has track_counts = off. Turn it on".into()));
        }
        if let Some(known) = self.origin.as_ref().filter(|known| **known != origin) {
            return Err(Trouble::Unfit(format!(
                "the service's data is in the database {known}, but this is {origin}. If it was \
                 moved on purpose, use Database::moved, or --moved"
            )));
        }
        let timeline = row.get("timeline")?;
        self.timelines.check(timeline, row.get("target")?)?;
        history::make_table(&client, self.needs_table.as_deref()).await?;
        let file = Record::from(client.query_typed_one(FILE, &[]).await?);
        let file = File { table: file.get(0)?, node: file.get::<Option<_>>(1)?.unwrap_or(0) };
        rivals::claim(&client, &self.identity, self.application.as_deref()).await?;
        let (role, isolation) = (defaults.get("role")?, defaults.get("isolation")?);
        let backend = Backend { pid: row.get("pid")?, started: row.get("backend_start")? };
        let latest_server = self.latest_server.clone();
        let tenure = {
            let mut latest = lock(&latest_server);
            // A successor may have been accepted meanwhile.
            self.timelines.check(timeline, row.get("target")?)?;
            latest.note(row.get("server")?)
        };
        let statements = Mutex::default();
        Ok(Connection {
            client,
            raw: Raw::new(raw),
            backend,
            origin,
            timeline,
            target: row.get("target")?,
            file,
            file_query: format!(
                "SELECT (SELECT pg_catalog.pg_relation_filenode(indrelid)::text FROM pg_catalog.pg_index
                         WHERE indrelid = {}::oid AND indisunique LIMIT 1)",
                file.table
            ),
            era,
            tenure,
            latest_server,
            statements,
            tables: Default::default(),
            declared: self.declared.clone(),
            role,
            isolation,
            owes_begin: false.into(),
            application: self.application.clone().unwrap_or_default(),
            is_role_unknown: false.into(),
            needs_reset: false.into(),
            has_used_sequences: false.into(),
            life,
            _socket,
        })
    }
}

impl Connection {
    /// Fails if commits may have been made at another server since this connection was checked.
    pub fn check_server(&self) -> Result<(), Trouble> {
        self.if_current(|| ())
    }

    /// The same, and otherwise takes a note, which every connection to a later server is then checked for.
    pub fn if_current(&self, note: impl FnOnce()) -> Result<(), Trouble> {
        let latest = lock(&self.latest_server);
        (*latest == self.tenure)
            .then(note)
            .ok_or(Trouble::Away("it was restored, or another server has taken its place"))
    }

    /// Ends all transactions and connections that are as old as this one. New ones are checked afresh.
    pub fn end_tenure(&self) {
        let mut latest = lock(&self.latest_server);
        if *latest == self.tenure {
            latest.number += 1;
        }
    }

    /// Fails unless this is the file that the table of commits had when the connection was checked.
    pub fn check_file(&self, node: Option<u32>) -> Result<(), Trouble> {
        if node != Some(self.file.node) {
            self.end_tenure();
            return self.check_server();
        }
        Ok(())
    }

    /// Runs a script that returns no rows, and checks that file first.
    pub async fn checked_script(&self, text: &str) -> Result<(), Trouble> {
        let rows = self.texts(&format!("{}; {text}", self.file_query)).await?;
        self.check_file(rows.concat().first().and_then(|it| it.parse().ok()))
    }

    /// The same with a check that is planned only once, since that costs more than a read by key. Code
    /// may have deallocated it.
    pub async fn checked_steps(&self, steps: &[Step<'_>]) -> Result<(), Trouble> {
        let steps = [&[Step::Kept(&self.file_query, &[])], steps].concat();
        let answer = promptly(self.raw.batch(&steps)).await?;
        self.check_file(
            answer.first_row().and_then(|row| str::from_utf8((*row.first()?)?).ok()?.parse().ok()),
        )
    }

    /// Whether it has the defaults that a new connection would get.
    pub fn is_up_to_date(&self) -> bool {
        self.era.0 == self.era.1.load(Relaxed)
    }

    /// Takes from the session all that its last transaction may have left. False if it is not fit for another.
    pub async fn reset(&self) -> bool {
        self.owes_begin.store(false, Relaxed);
        if !self.needs_reset.swap(false, Relaxed) {
            return true;
        }
        let Ok(random) = getrandom::u64() else { return false };
        let seed = random as i64 as f64 / i64::MAX as f64;
        let script = format!(
            "RESET ALL; SET SESSION AUTHORIZATION DEFAULT; {OWN_WAYS}; {}; SET seed = {seed}; {LEFTOVERS}",
            self.own_settings()
        );
        self.is_role_unknown.store(false, Relaxed);
        promptly(self.texts(&script)).await.is_ok_and(|rows| rows.len() == 1)
    }

    /// The script that gives a running transaction the settings with which it began.
    pub fn reset_settings(&self, with_role: bool) -> String {
        let mut script =
            format!("RESET ALL; SET client_min_messages = notice; {}", self.own_settings());
        if with_role {
            let role = self.role.as_deref().unwrap_or("NONE");
            script += &format!("; SET SESSION AUTHORIZATION DEFAULT; SET LOCAL ROLE {role}");
        }
        script
    }

    /// The script for those by which a later run finds the backend, and by which it notices that this one has gone.
    pub fn own_settings(&self) -> String {
        format!(
            "SET application_name = '{}'; SET client_connection_check_interval = '250ms'",
            self.application
        )
    }

    /// Begins a transaction for a handler. That takes no snapshot yet.
    pub async fn begin(&self, locks_reads: bool) -> Result<(), Trouble> {
        self.check_server()?;
        let isolation = if locks_reads { "read committed" } else { &self.isolation };
        let begin = format!("BEGIN ISOLATION LEVEL {isolation}");
        let role = self.role.as_ref().map(|role| format!("SET LOCAL ROLE {role}"));
        let statements =
            self.owed_discard().iter().copied().chain([&*begin]).chain(role.as_deref());
        self.script(&Vec::from_iter(statements).join("; ")).await
    }

    /// Leaves `BEGIN` to the request that opens this locking statement, if that is known to be keyed. If the
    /// `BEGIN` fails, PostgreSQL skips the rest of that request.
    pub fn put_off_begin(&self, text: &str) -> bool {
        let can_wait = self.role.is_none()
            && !self.client.is_closed()
            && self.check_server().is_ok()
            && self.tables.get(text).is_some();
        self.owes_begin.store(can_wait, Relaxed);
        can_wait
    }

    pub fn owed_begin(&self) -> Vec<&'static str> {
        match self.owes_begin.swap(false, Relaxed) {
            true => [self.owed_discard(), &["BEGIN ISOLATION LEVEL read committed"]].concat(),
            false => Vec::new(),
        }
    }

    /// In a transaction of its own, since it takes a snapshot.
    fn owed_discard(&self) -> &'static [&'static str] {
        match self.has_used_sequences.swap(false, Relaxed) {
            true => &["BEGIN", "DISCARD SEQUENCES", "COMMIT"],
            false => &[],
        }
    }

    pub fn note_statement(&self) {
        self.has_used_sequences.store(true, Relaxed);
    }

    /// It is about to run a statement that may change anything.
    pub fn note_code(&self) {
        self.needs_reset.store(true, Relaxed);
        self.note_unknown_role();
    }

    pub fn note_unknown_role(&self) {
        self.is_role_unknown.store(true, Relaxed);
    }

    /// The role that statements have now, as `SET ROLE` takes it.
    pub async fn role(&self) -> Result<String, Trouble> {
        if !self.is_role_unknown.load(Relaxed) {
            return Ok(self.role.as_deref().unwrap_or("none").to_owned());
        }
        let role = "SELECT coalesce(quote_ident(nullif(current_setting('role'), 'none')), 'none')";
        self.value(role, &[]).await
    }

    /// Runs `last`, and prepares the transaction. Only the role that does so may finish it, so that is the login
    /// role. And only a warning says that no standby has it.
    pub async fn prepare(&self, last: Step<'_>, gid: &str) -> Result<(), Trouble> {
        let prepare = format!("PREPARE TRANSACTION '{gid}'");
        let mut steps = Vec::new();
        if self.role.is_some() || self.is_role_unknown.load(Relaxed) {
            steps.extend(BEFORE_PREPARE.map(|it| Step::Kept(it, &[])));
        }
        steps.extend([last, Step::Once(&prepare)]);
        self.checked_steps(&steps).await?;
        self.is_role_unknown.store(false, Relaxed);
        Ok(())
    }

    /// A statement that PostgreSQL has parsed on this connection.
    pub fn parsed(&self, text: &str) -> Option<Statement> {
        lock(&self.statements).get(text).cloned()
    }

    /// Has PostgreSQL parse a statement, the first time that it is used here.
    pub async fn statement(&self, text: &str) -> Result<Statement, Trouble> {
        if let Some(known) = self.parsed(text) {
            return Ok(known);
        }
        let statement = self.client.prepare(text).await?;
        if kept::are_too_many(lock(&self.statements).keys()) {
            self.forget_statements();
        }
        if kept::is_worth_keeping(text) {
            lock(&self.statements).insert(text.to_owned(), statement.clone());
        }
        Ok(statement)
    }

    /// Waits until it has closed, and says why.
    pub fn closed(&self) -> impl Future<Output = Trouble> + use<> {
        let mut life = self.life.clone();
        async move {
            match life.wait_for(Option::is_some).await.as_deref() {
                Ok(Some((Reason::Timeout, why))) => Trouble::Refused(Reason::Timeout, why.clone()),
                _ => Trouble::Away("its connection closed"),
            }
        }
    }

    /// All that this role has in PostgreSQL now.
    pub async fn backends(&self) -> Result<Vec<Backend>, Trouble> {
        let list =
            "SELECT pid, backend_start FROM pg_stat_activity WHERE backend_start IS NOT NULL";
        let rows = promptly(async { Ok(self.client.query_typed(list, &[]).await?) }).await?;
        Record::all(rows)
            .iter()
            .map(|row| Ok(Backend { pid: row.get(0)?, started: row.get(1)? }))
            .collect()
    }

    /// The pids of those that are in a transaction. One leaves this list before any of its locks is void.
    pub async fn working_pids(&self) -> Result<Vec<i32>, Trouble> {
        let list = "SELECT pid FROM pg_locks WHERE virtualxid = virtualtransaction";
        let pids: Vec<Option<i32>> = column(&self.query(list, &[]).await?)?;
        Ok(pids.into_iter().flatten().collect())
    }

    pub fn forget_statement(&self, text: &str) {
        lock(&self.statements).remove(text);
        self.raw.forget(text);
    }

    pub fn forget_statements(&self) {
        lock(&self.statements).clear();
        self.raw.forget_statements();
    }

    pub async fn query(
        &self,
        text: &str,
        parameters: Parameters<'_>,
    ) -> Result<Vec<Record>, Trouble> {
        Ok(Record::all(self.client.query(&self.statement(text).await?, parameters).await?))
    }

    /// The first value of a query that always has a row.
    pub async fn value<T: FromSqlOwned>(
        &self,
        text: &str,
        parameters: Parameters<'_>,
    ) -> Result<T, Trouble> {
        first(&self.query(text, parameters).await?)?.get(0)
    }

    /// Runs statements that take no parameters, for as long as they take, and gives their rows as text.
    pub async fn texts(&self, text: &str) -> Result<Vec<Vec<String>>, Trouble> {
        let rows = self.client.simple_query(text).await?.into_iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some(
                (0..row.len())
                    .map(|it| Ok(row.try_get(it)?.unwrap_or_default().to_owned()))
                    .collect(),
            )
        });
        rows.collect()
    }

    /// Runs statements that take no parameters and are not worth keeping.
    pub async fn script(&self, text: &str) -> Result<(), Trouble> {
        promptly(async { Ok(self.client.batch_execute(text).await?) }).await
    }

    /// Ends a prepared transaction. One that is not there has been ended before, or else `history`
    /// finds that its commit is missing.
    pub async fn finish(&self, gid: &str, committed: bool) -> Result<(), Trouble> {
        let verb = if committed { "COMMIT" } else { "ROLLBACK" };
        match self.script(&format!("{verb} PREPARED '{gid}'")).await {
            Err(trouble) if trouble.is(&SqlState::UNDEFINED_OBJECT) => Ok(()),
            other => other,
        }
    }
}
