//! Connections to PostgreSQL, each checked to lead to the right database.

use std::{
    collections::HashMap,
    fmt,
    future::poll_fn,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use amalgam::Reason;
use tokio::sync::watch;
use tokio_postgres::{
    AsyncMessage, Client, Config, NoTls, Row, SimpleQueryMessage, Statement,
    config::TargetSessionAttrs, error::SqlState, types::ToSql,
};

use crate::{
    Task, dial, history, lock,
    raw::{Raw, Step},
    reasons::{describe, reason},
    report::Report,
    rivals,
    socket::{Socket, Stream},
    stamps,
};

/// For the adapter's own statements, none of which waits for long. After this they are tried anew.
const PATIENCE: Duration = Duration::from_secs(5);
const STATEMENTS_MAX: usize = 512;
/// A wait for the standby that is cancelled ends in success, with only a warning from this routine.
pub const STANDBY_WAIT: &str = "SyncRepWaitForLSN";

/// What the database or the login role has chosen for transactions.
const DEFAULTS: &str = "
    SELECT nullif(quote_ident(current_user), quote_ident(session_user)) AS role,
           current_setting('default_transaction_isolation') AS isolation";
/// Only the login role sees its backends, and only the role that prepared a transaction may finish
/// it. So the adapter does all its own work in that role. It must also hear warnings: see [`STANDBY_WAIT`].
const OWN_WAYS: &str = "SET ROLE NONE; SET default_transaction_isolation = 'read committed';
                        SET client_min_messages = notice";
const RESET: &str = "SET SESSION AUTHORIZATION DEFAULT; RESET ALL; SELECT pg_advisory_unlock_all();
                     SET client_connection_check_interval = '250ms'";
const BEFORE_PREPARE: [&str; 3] =
    ["SET SESSION AUTHORIZATION DEFAULT", "SET ROLE NONE", "SET client_min_messages = notice"];

/// The second column makes a backend that waits for a lock notice when its client has gone.
const GREETING: &str = "
    SELECT system_identifier || '/' || current_database() AS origin,
           set_config('client_connection_check_interval', '250ms', false),
           pg_is_in_recovery() AS is_standby, current_setting('transaction_read_only')::bool AS is_read_only,
           current_setting('max_prepared_transactions')::int > 0 AS can_prepare,
           current_setting('track_counts')::bool AS counts_scans,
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
    /// The instance and database that must be there, if that is known. Any other would seem to have
    /// finished everything that is prepared in the right one.
    pub origin: Option<String>,
    /// The identity in the service's names, or nothing if it has none yet.
    pub identity: String,
    /// The name by which a connection claims the database. One without it only looks.
    pub application: Option<String>,
    pub latest_server: LatestServer,
}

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
    tenure: Tenure,
    latest_server: LatestServer,
    statements: Mutex<HashMap<String, Statement>>,
    pub tables: stamps::Tables,
    /// The role that a handler's statements have at first, if that is not the login role.
    role: Option<String>,
    isolation: String,
    application: String,
    /// Its transaction begins with its next request.
    owes_begin: AtomicBool,
    /// A statement may have set the role or hidden warnings, perhaps for the whole session.
    is_role_unknown: AtomicBool,
    /// A client of the proxy may have run code that changed the session, which the next client must not inherit.
    needs_reset: AtomicBool,
    /// Even such a client's keyed statement may have left a number for `lastval` and `currval`.
    has_used_sequences: AtomicBool,
    /// Its sender lives as long as the socket, and may say why that closed.
    life: watch::Receiver<Option<(Reason, String)>>,
    _socket: Task,
}

impl Address {
    pub async fn connect(&self) -> Result<Connection, Trouble> {
        // It is large and rare, and would otherwise be copied with every statement's future.
        promptly(Box::pin(dial::first_fit(&self.config, |stream| self.open(stream)))).await
    }

    async fn open(&self, stream: Box<dyn Stream>) -> Result<Connection, Trouble> {
        let (socket, raw) = Socket::new(stream);
        let (client, mut socket) = self.config.connect_raw(socket, NoTls).await?;
        let (alive, life) = watch::channel(None);
        let _socket = Task::spawn(async move {
            while let Some(message) = poll_fn(|context| socket.poll_message(context)).await {
                match message {
                    Ok(AsyncMessage::Notice(it)) if it.routine() == Some(STANDBY_WAIT) => {
                        return;
                    }
                    Ok(_) => {}
                    Err(error) => {
                        let trouble = Trouble::from(error);
                        _ = alive.send(Some((reason(&trouble), trouble.to_string())));
                        return;
                    }
                }
            }
        });
        let defaults = client.query_typed_one(DEFAULTS, &[]).await?;
        client.batch_execute(OWN_WAYS).await?;
        let row = client.query_typed_one(GREETING, &[]).await?;
        let origin: String = row.get("origin");
        if row.get("is_standby") {
            return Err(Trouble::Away("it is a standby"));
        }
        if row.get("is_read_only")
            && self.config.get_target_session_attrs() == TargetSessionAttrs::ReadWrite
        {
            return Err(Trouble::Away("it does not allow writes"));
        }
        if !row.get::<_, bool>("can_prepare") {
            return Err(Trouble::Unfit(
                "PostgreSQL has max_prepared_transactions = 0. Run `ALTER SYSTEM SET \
                 max_prepared_transactions = 100`, or as many as max_connections, and restart it"
                    .into(),
            ));
        }
        if !row.get::<_, bool>("counts_scans") {
            return Err(Trouble::Unfit("PostgreSQL has track_counts = off. Turn it on".into()));
        }
        if let Some(known) = self.origin.as_ref().filter(|known| **known != origin) {
            return Err(Trouble::Unfit(format!(
                "the service's data is in the database {known}, but this is {origin}. If it was \
                 moved on purpose, use Database::moved, or --moved"
            )));
        }
        history::make_table(&client).await?;
        rivals::claim(&client, &self.identity, self.application.as_deref()).await?;
        let (role, isolation) = (defaults.get("role"), defaults.get("isolation"));
        let backend = Backend { pid: row.get("pid"), started: row.get("backend_start") };
        let latest_server = self.latest_server.clone();
        let tenure = lock(&latest_server).note(row.get("server"));
        let statements = Mutex::default();
        Ok(Connection {
            client,
            raw: Raw::new(raw),
            backend,
            origin,
            tenure,
            latest_server,
            statements,
            tables: Default::default(),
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
            .ok_or(Trouble::Away("another server has taken its place"))
    }

    /// Begins a transaction for a handler. That takes no snapshot yet.
    pub async fn begin(&self, locks_reads: bool) -> Result<(), Trouble> {
        self.check_server()?;
        if self.needs_reset.swap(false, Relaxed) {
            self.script(&format!(
                "{RESET}; SET application_name = '{}'; {OWN_WAYS}",
                self.application
            ))
            .await?;
        }
        let isolation = if locks_reads { "read committed" } else { &self.isolation };
        let begin = format!("BEGIN ISOLATION LEVEL {isolation}");
        let role = self.role.as_ref().map(|role| format!("SET LOCAL ROLE {role}"));
        let statements = [Some(&*begin), role.as_deref(), self.owed_discard()];
        self.script(&Vec::from_iter(statements.into_iter().flatten()).join("; ")).await
    }

    /// Leaves `BEGIN` to the request that opens this locking statement, if that is known to be keyed. If the
    /// `BEGIN` fails, PostgreSQL skips the rest of that request.
    pub fn put_off_begin(&self, text: &str) -> bool {
        let can_wait = self.role.is_none()
            && !self.needs_reset.load(Relaxed)
            && !self.client.is_closed()
            && self.check_server().is_ok()
            && self.tables.get(text).is_some();
        self.owes_begin.store(can_wait, Relaxed);
        can_wait
    }

    pub fn owed_begin(&self) -> [Option<&'static str>; 2] {
        match self.owes_begin.swap(false, Relaxed) {
            true => [Some("BEGIN ISOLATION LEVEL read committed"), self.owed_discard()],
            false => [None; 2],
        }
    }

    fn owed_discard(&self) -> Option<&'static str> {
        self.has_used_sequences.swap(false, Relaxed).then_some("DISCARD SEQUENCES")
    }

    /// A client of the proxy has run a statement. If that `is_plain`, it did only what its text shows.
    pub fn note_client(&self, is_plain: bool) {
        self.has_used_sequences.store(true, Relaxed);
        self.needs_reset.fetch_or(!is_plain, Relaxed);
    }

    pub fn note_unknown_role(&self) {
        self.is_role_unknown.store(true, Relaxed);
    }

    /// Runs `last`, and prepares the transaction. Only the role that does so may finish it, so that is the login
    /// role. And only a warning says that no standby has it.
    pub async fn prepare(&self, last: Step<'_>, gid: &str) -> Result<(), Trouble> {
        let (prepare, mut steps) = (format!("PREPARE TRANSACTION '{gid}'"), Vec::new());
        if self.role.is_some() || self.is_role_unknown.load(Relaxed) {
            steps.extend(BEFORE_PREPARE.map(|it| Step::Kept(it, &[])));
        }
        steps.extend([last, Step::Once(&prepare)]);
        promptly(self.raw.batch(&steps)).await?;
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
        if lock(&self.statements).len() >= STATEMENTS_MAX {
            self.forget_statements();
        }
        lock(&self.statements).insert(text.to_owned(), statement.clone());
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
        Ok(rows.iter().map(|row| Backend { pid: row.get(0), started: row.get(1) }).collect())
    }

    /// The pids of those that are in a transaction. One leaves this list before any of its locks is void.
    pub async fn working_pids(&self) -> Result<Vec<i32>, Trouble> {
        let list = "SELECT pid FROM pg_locks WHERE virtualxid = virtualtransaction";
        Ok(self.query(list, &[]).await?.iter().map(|row| row.get(0)).collect())
    }

    pub fn forget_statement(&self, text: &str) {
        lock(&self.statements).remove(text);
        self.raw.forget(text);
    }

    pub fn forget_statements(&self) {
        lock(&self.statements).clear();
        self.raw.forget_statements();
    }

    pub async fn query(&self, text: &str, parameters: Parameters<'_>) -> Result<Vec<Row>, Trouble> {
        Ok(self.client.query(&self.statement(text).await?, parameters).await?)
    }

    /// Runs statements that take no parameters, for as long as they take, and gives their rows as text.
    pub async fn texts(&self, text: &str) -> Result<Vec<Vec<String>>, Trouble> {
        let rows = self.client.simple_query(text).await?.into_iter().filter_map(|message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|it| row.get(it).unwrap_or_default().to_owned()).collect())
        });
        Ok(rows.collect())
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
