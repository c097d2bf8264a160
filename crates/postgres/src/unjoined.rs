//! Keeps a client that joins transactions off the user's tables while it has joined none.
//!
//! A join ends at its client's `COMMIT`, and the rest of that request may come on any connection of its pool. There a
//! write would commit by itself, and a read would keep no lock. Such a client has said at its login that it joins, so
//! both are refused. Drivers may still test a connection, make settings and read the catalog.

use std::time::Duration;

use amalgam::{Abort, Reason};
use amalgam_sql::lex;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;

use crate::{
    Sql,
    code::{Code, EXPORTERS, Visibility},
    connection::Trouble,
    locking::{Locking, READ_ONLY},
    outsiders::{self, NO_WORKERS},
    query::{Action, Done, Query},
    reach::Reach,
    reasons::reason,
    report::Report,
    scans::Scans,
};

const REFUSAL: &str = "this connection has logged in with amalgam.unjoined_writes = refused, so it uses no table and \
    waits for no lock outside a join. A join ends at the first COMMIT or ROLLBACK, so commit once in a request, and \
    read what the response needs before that. In SQLAlchemy, use Session(connection) within `with engine.begin() as \
    connection`, or expire_on_commit=False. For work that is no part of a request, use a second pool without that \
    option, or say SET LOCAL amalgam.unjoined_writes = allowed";

/// Ids below 16384 are PostgreSQL's own.
const WAITS: &str = "SELECT FROM pg_locks WHERE pid = $1 AND NOT granted AND (relation IS NULL OR relation >= 16384)";
/// The same for the tables, views and sequences on which it has a lock. `$1` is the table of commits.
const HELD: &str =
    "SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384 AND relation <> $1";
/// The beginnings of names by which the catalog tells of rows: their statistics, other clients' statements, and the
/// numbers of sequences.
const TELLTALES: [&str; 7] = [
    "lo_get",
    "lo_open",
    "pg_get_sequence_data",
    "pg_largeobject",
    "pg_sequence_last_value",
    "pg_sequences",
    "pg_stat",
];
/// Between two looks at a statement that has not ended.
const PAUSE: Duration = Duration::from_millis(50);
/// The same for one that is only described. Its client may be preparing it for later joins, which is no mistake.
const PAUSE_TO_DESCRIBE: Duration = Duration::from_secs(2);

pub fn refusal() -> Abort {
    Abort::new(Reason::Vetoed, REFUSAL)
}

pub fn is_refusal(report: &Report) -> bool {
    report.to_string().contains(REFUSAL)
}

/// Returns once this transaction waits for a lock in PostgreSQL. The holder may be waiting for its client's response.
pub async fn until_blocked(sql: &Sql, action: Action) {
    loop {
        sleep(if action == Action::Describe { PAUSE_TO_DESCRIBE } else { PAUSE }).await;
        if let Some(backend) = sql.part.activity().backend
            && sql
                .adapter
                .control
                .query(WAITS, &[&backend.pid])
                .await
                .is_ok_and(|it| !it.is_empty())
        {
            return;
        }
    }
}

impl Locking<'_> {
    /// Whether it may have tried to write, and caught the error. PostgreSQL refuses a write before that leaves any trace.
    async fn may_hide_refusal(&self, query: Query<'_>, code: &Code) -> Result<bool, Trouble> {
        let catches = |source: &String| {
            lex(source)
                .zip(lex(source).skip(1))
                .any(|(it, next)| it.is("exception") && next.is("when"))
        };
        // The error has freed the locks by which views and policies are found, so those go by their names.
        Ok(code.visibility == Visibility::Hidden
            || code.sources.iter().any(catches)
                && (code.may_write() || Code::named_by(query, self.connection).await?.may_write()))
    }

    /// Whether a statement that has not run could tell of a row: by its answer, its error, or the time that it takes.
    /// What the database's own functions read shows only afterwards.
    async fn may_tell_of_rows(&self, query: Query<'_>) -> Result<bool, Trouble> {
        let connection = self.connection;
        let code = Code::named_by(query, connection).await?;
        if query.begins_with(&["do"])
            || code.is_dynamic()
            || code.has_any_beginning(&TELLTALES)
            || code.has_any_beginning(&EXPORTERS)
        {
            return Ok(true);
        }
        // Parsing locks all that it names.
        query.parse_afresh(connection).await?;
        Ok(!connection.query(HELD, &[&connection.file.table]).await?.is_empty())
    }

    /// Runs a statement that may write nothing, and refuses it if it turns out to have used a table.
    pub async fn run_without_tables(
        &self,
        query: Query<'_>,
        is_unlisted: bool,
    ) -> Result<Done, Trouble> {
        let (connection, refused) =
            (self.connection, || Err(Trouble::Refused(Reason::Vetoed, REFUSAL.into())));
        if query.begins_with(&["insert", "update", "delete", "merge", "lock"]) {
            return refused();
        }
        if query.is_setting() {
            return self.run_setting(query).await;
        }
        self.note_unkeyed();
        // It does not lock the catalog, but must see each change to that which has been acknowledged.
        self.catch_up_with(&Reach::default()).await?;
        self.vet_reader(query, true).await?;
        self.command(&format!("SAVEPOINT amalgam; {NO_WORKERS}; {READ_ONLY}")).await?;
        if is_unlisted && Box::pin(self.may_tell_of_rows(query)).await? {
            return refused();
        }
        let before = Scans::look_at_any_level(connection).await?;
        let done = match query.run(connection).await {
            Err(trouble) if trouble.is(&SqlState::READ_ONLY_SQL_TRANSACTION) => return refused(),
            Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
            // An error may tell of a row too.
            Err(trouble) => self.command("ROLLBACK TO amalgam").await.and(Err(trouble)),
            done => done,
        };
        if Scans::look_at_any_level(connection).await?.has_used_data_since(&before) {
            return refused();
        }
        let done = done?;
        outsiders::check(connection, query).await?;
        let code = Code::after(query, connection).await?;
        if Box::pin(self.may_hide_refusal(query, &code)).await?
            || !outsiders::tables_in_reach(connection, &code, query).await?.is_empty()
        {
            return refused();
        }
        self.command(&format!("RELEASE amalgam; {}", connection.own_settings())).await?;
        Ok(Done { may_have_written: false, code: Some(code), ..done })
    }
}
