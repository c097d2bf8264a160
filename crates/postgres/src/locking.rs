//! Runs a statement so that all that it has read stays locked, which makes two-phase locking.
//!
//! PostgreSQL locks only what is written, and cannot lock a row that is not there. So a statement
//! that finds one row by a unique key locks that row, and any other locks the tables that it reads.
//! Which those are shows only once it has run. So it runs in a savepoint, and if it read anything that
//! was not locked beforehand it is undone, the locks are taken, and it runs again.
//!
//! A prepared transaction keeps its locks, so what is read in this way misses no acknowledged commit.
//! Only an error can, since PostgreSQL checks a constraint without waiting. So after an error the
//! statement waits for all that has been voted for, and runs once more.

use std::{
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::Mutex,
};

use amalgam::{Caller, Reason, locks::Mode};
use futures::TryStreamExt;
use tokio_postgres::{Row, error::SqlState, types::Type};

use crate::{
    adapter::Adapter,
    connection::{Connection, Parameters, Trouble},
    keyed::{Key, Shape, Verb},
    lock, outsiders,
    part::Part,
    reasons::reason,
    scans::{self, Cursors, Scans},
    sql::first_word,
    tables::Tables,
    tokens::{self, Token},
};

/// These read no table, and some would not work in a savepoint.
const SETTINGS: [&str; 4] = ["lock", "reset", "set", "show"];
/// A handler cannot roll back to a savepoint, so its own would have one effect: an error would free the
/// locks that were taken since, while the transaction still seemed to run. So these are only parsed.
const SAVEPOINTS: [&str; 2] = ["release", "savepoint"];
/// PostgreSQL takes no snapshot for these either. The first is the empty statement.
const SIGNALS: [&str; 5] = ["", "checkpoint", "listen", "notify", "unlisten"];

/// These may read a row by its address: its name, a name with escapes, and functions that run a query.
const HIDERS: [&str; 5] = ["ctid", "u&\"", "query_to_xml", "ts_stat", "ts_rewrite"];

const CHECK_DEFERRED: Query = Query { text: "SET CONSTRAINTS ALL IMMEDIATE", parameters: &[] };
/// Nothing if no table that it has written can defer a check. True if that may be a trigger of the user's.
/// PostgreSQL 14 calls a partition's copy of such a trigger internal.
const DEFERRED: &str = "
    SELECT bool_or(NOT tgisinternal OR tgfoid >= 16384) FROM pg_trigger WHERE tgdeferrable AND 0 <
        pg_stat_get_xact_tuples_inserted(tgrelid) + pg_stat_get_xact_tuples_updated(tgrelid)
        + pg_stat_get_xact_tuples_deleted(tgrelid)";
const OPEN: &str = "SAVEPOINT amalgam; SELECT FROM pg_cursors WHERE name <> '' LIMIT 1";
/// Whether a cursor is open, and this text or any stored code may move it. Parsed code calls `cursor_to_xml` 2925.
const MAY_MOVE_CURSOR: &str = r"
    SELECT FROM (
        SELECT $1::text UNION ALL SELECT concat(prosrc, prosqlbody) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT ev_action::text FROM pg_rewrite WHERE oid >= 16384) AS code (text)
    WHERE EXISTS (SELECT FROM pg_cursors WHERE name <> '') AND text ~*
        '\m(fetch\M(?!\s+(first|next)\s+(\S+\s+)?rows?\s+(only|with)\M)|move\M|cursor_to_xml)|:funcid 2925 '
    LIMIT 1";
const UNIQUE_KEYS: &str = "SELECT FROM pg_index WHERE indrelid = to_regclass($1) AND indisunique";

#[derive(Clone, Copy)]
pub struct Query<'a> {
    pub text: &'a str,
    pub parameters: Parameters<'a>,
}

#[derive(Default)]
pub struct Done {
    pub rows: Vec<Row>,
    pub count: u64,
    /// If not, it has at most locked rows.
    pub may_have_written: bool,
    /// If not, it has run nothing but what its text shows.
    pub may_hide_code: bool,
}

/// What the adapter knows of a part's locks. PostgreSQL does not say who shares a row.
#[derive(Default)]
pub struct Rows {
    /// Its rows, as far as keys name them.
    held: Mutex<HashMap<String, Mode>>,
    wanted: Mutex<Option<Wanted>>,
    /// The same for a statement that names its row, and is not keyed.
    wanted_first: Mutex<Option<Wanted>>,
    /// The whole tables that the running statement has asked for, and not got yet.
    pub tables_asked: Mutex<Tables>,
    cursors: Mutex<Cursors>,
}

/// The row that the running statement locks.
#[derive(Clone)]
pub struct Wanted {
    pub row: String,
    pub mode: Mode,
    /// If that row is there, the statement will wait for it, whatever its other columns hold.
    pub is_sure: bool,
}

impl Rows {
    pub fn shares(&self, row: &str) -> bool {
        lock(&self.held).get(row) == Some(&Mode::Shared)
    }

    pub fn let_go(&self) {
        lock(&self.held).clear();
    }

    pub fn wanted(&self) -> Option<Wanted> {
        lock(&self.wanted).clone().or_else(|| lock(&self.wanted_first).clone())
    }
}

impl Query<'_> {
    /// Whether its text has this word anywhere, in any case.
    pub fn mentions(self, word: &str) -> bool {
        self.text.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
    }

    fn is_about_savepoint(self) -> bool {
        SAVEPOINTS.iter().any(|it| it.eq_ignore_ascii_case(first_word(self.text)))
    }

    fn takes_no_snapshot(self) -> bool {
        let verb = first_word(self.text);
        SETTINGS.iter().chain(&SAVEPOINTS).chain(&SIGNALS).any(|it| it.eq_ignore_ascii_case(verb))
    }

    /// Runs it as it is.
    async fn run(self, connection: &Connection) -> Result<Done, Trouble> {
        let statement = connection.statement(self.text).await?;
        if self.is_about_savepoint() {
            return Ok(Done::default());
        }
        let done = async {
            let parameters = self.parameters.iter().copied();
            let mut stream = pin!(connection.client.query_raw(&statement, parameters).await?);
            let rows = stream.as_mut().try_collect().await?;
            let count = stream.rows_affected().unwrap_or(0);
            Ok(Done { rows, count, may_have_written: true, may_hide_code: true })
        };
        // A change to a table can spoil a statement that was parsed before it.
        done.await.inspect_err(|_| connection.forget_statements())
    }
}

fn is_setting(tokens: &[Token]) -> bool {
    let [first, rest @ ..] = tokens else { return false };
    SETTINGS.iter().any(|it| first.is(it)) && !rest.first().is_some_and(|it| it.is("constraints"))
}

/// Runs statements for one part.
pub struct Locking<'a> {
    pub adapter: &'a Adapter,
    /// The call in hand, which has the latest marks.
    pub txn: &'a Caller,
    pub connection: &'a Connection,
    pub part: &'a Part,
}

/// How a statement comes by its locks.
enum Way<'a> {
    /// With this text it locks its row, if it finds one.
    Keyed(&'a Shape, &'a Key, &'a str),
    /// Its tables must be locked.
    Scanning,
    /// It takes them by itself.
    Own,
}

/// A statement's result, and the tables that it should have locked first.
type Trial = (Result<Done, Trouble>, Tables);

impl Locking<'_> {
    pub async fn run(&self, query: Query<'_>) -> Result<Done, Trouble> {
        if query.is_about_savepoint() {
            return query.run(self.connection).await;
        }
        let (tokens, text) = tokens::split(query.text).unwrap_or_default();
        if is_setting(&tokens) {
            return self.run_setting(query).await;
        }
        let Some(shape) = Shape::of(&tokens) else {
            self.lock_ahead(&tokens).await?;
            return self.persist(query, Way::Scanning).await;
        };
        let key = shape.find_key(self.connection).await?;
        let text = match shape.verb {
            Verb::Select { is_exclusive: None } => &format!("{text} FOR SHARE"),
            _ => query.text,
        };
        let way = key.as_ref().map_or(Way::Scanning, |key| Way::Keyed(&shape, key, text));
        let is_named = key.is_some() && shape.verb != Verb::Insert;
        match is_named {
            true => self.persist(query, way).await,
            false => self.naming_row(query, &tokens, self.persist(query, way)).await,
        }
    }

    /// Adds no lock to those that the statement takes by itself.
    pub async fn run_unlocked(&self, query: Query<'_>) -> Result<Done, Trouble> {
        let (tokens, _) = tokens::split(query.text).unwrap_or_default();
        // Before any write, even `SET CONSTRAINTS` has no trigger to fire.
        let is_idle = query.takes_no_snapshot() && !self.part.may_have_written();
        if is_idle || is_setting(&tokens) {
            return self.run_setting(query).await;
        }
        if let Some(shape) = Shape::of_first_lock(&tokens)
            && let Some(key) = shape.find_key(self.connection).await?
        {
            return self.run_on_row(query, &shape, &key).await;
        }
        self.naming_row(query, &tokens, query.run(self.connection)).await
    }

    /// Runs a statement that is not keyed. If it is an upsert, or only triggers keep it from being keyed, it still
    /// names the row that it locks first. The detector then knows that it waits for all who share that row.
    async fn naming_row(
        &self,
        query: Query<'_>,
        tokens: &[Token],
        run: impl Future<Output = Result<Done, Trouble>>,
    ) -> Result<Done, Trouble> {
        let upsert = Shape::of_upsert(tokens, self.connection).await?;
        if let Some(shape) = upsert.or_else(|| Shape::of(tokens))
            && let Some(key) = shape.find_first_key(self.connection).await?
            && let Some(row) = shape.row(&key, None, query.parameters)
            && shape.names_a_row_by(&key)
        {
            let is_sure = shape.is_sure_of(&key);
            *lock(&self.part.rows.wanted_first) =
                Some(Wanted { row, mode: Mode::Exclusive, is_sure });
        }
        let done = run.await;
        *lock(&self.part.rows.wanted_first) = None;
        done
    }

    /// No query of the adapter's may follow this, since that would take the transaction's snapshot too soon.
    async fn run_setting(&self, query: Query<'_>) -> Result<Done, Trouble> {
        let done = query.run(self.connection).await?;
        Ok(Done { may_have_written: false, may_hide_code: false, ..done })
    }

    /// Nothing if no check can have been deferred. True if that may be a trigger of the user's.
    pub async fn deferred(&self) -> Result<Option<bool>, Trouble> {
        Ok(self.connection.query(DEFERRED, &[]).await?[0].get(0))
    }

    /// Runs the deferred triggers and undoes them, to lock now what they will read at the end. A table's
    /// lock that comes last is likely to close a cycle.
    pub async fn rehearse(&self) -> Result<(), Trouble> {
        let mut goes_on = !self.may_move_cursor(CHECK_DEFERRED).await?;
        while goes_on {
            // They were not written for this moment, and may not come to an end. They run again at the end.
            self.command("SAVEPOINT amalgam; SET LOCAL statement_timeout = '1s'").await?;
            let unlocked = match self.try_scanning(CHECK_DEFERRED, false).await {
                Err(trouble) if trouble.is(&SqlState::QUERY_CANCELED) => BTreeMap::new(),
                trial => trial?.1,
            };
            self.undo_and_lock(&unlocked).await?;
            goes_on = !unlocked.is_empty();
        }
        Ok(())
    }

    /// Checks the deferred constraints. PostgreSQL's own lock the rows that they rely on.
    /// A trigger of the user's reads like any statement, so it first waits for the votes that no lock waits for.
    pub async fn check_deferred(&self, has_triggers: bool) -> Result<(), Trouble> {
        let Adapter { locks_reads, promises, .. } = self.adapter;
        if has_triggers && (!locks_reads || promises.may_change_catalog()) {
            self.adapter.catch_up(self.txn).await?;
        }
        if !(has_triggers && *locks_reads) {
            return self.persist(CHECK_DEFERRED, Way::Own).await.map(drop);
        }
        // A trigger can defer the constraints again, and then what it writes leaves more to check.
        while self.persist(CHECK_DEFERRED, Way::Scanning).await?.may_have_written {}
        Ok(())
    }

    /// An insert that may do nothing is sure to read its table. If that showed only in a trial, it would
    /// queue for the table twice, and the second time behind the writers who had come since.
    async fn lock_ahead(&self, tokens: &[Token]) -> Result<(), Trouble> {
        if let Some(shape) = Shape::of_timid_insert(tokens)
            && let Some(Key { table, .. }) = shape.find_key(self.connection).await?
            && !self.connection.query(UNIQUE_KEYS, &[&table]).await?.is_empty()
        {
            self.command("SAVEPOINT amalgam").await?;
            self.undo_and_lock(&[(table, true)].into()).await?;
        }
        Ok(())
    }

    /// Each round but one locks another table, so they come to an end.
    async fn persist(&self, query: Query<'_>, mut way: Way<'_>) -> Result<Done, Trouble> {
        let mut is_caught_up = self.adapter.promises.is_caught_up();
        loop {
            // This must be known beforehand, since a cursor that the trial closes stays closed.
            let may_move_cursor = match way {
                Way::Keyed(..) => self.command("SAVEPOINT amalgam").await.map(|()| false)?,
                _ => {
                    !self.connection.texts(OPEN).await?.is_empty()
                        && self.may_move_cursor(query).await?
                }
            };
            let (done, unlocked) = match way {
                Way::Keyed(shape, key, text) => {
                    self.try_keyed(Query { text, ..query }, shape, key).await
                }
                Way::Scanning => self.try_scanning(query, may_move_cursor).await?,
                Way::Own => (query.run(self.connection).await, BTreeMap::new()),
            };
            let may_be_stale = |trouble| !is_caught_up && reason(trouble) == Reason::Vetoed;
            if unlocked.is_empty() && !done.as_ref().is_err_and(may_be_stale) {
                let done = done?;
                return self.command("RELEASE amalgam").await.map(|()| done);
            }
            if may_move_cursor {
                let why = format!(
                    "it would have to run again, and may have moved a cursor, which does not go \
                     back. Lock its tables first: {:?}",
                    unlocked.keys()
                );
                return Err(Trouble::Refused(Reason::Vetoed, why));
            }
            self.undo_and_lock(&unlocked).await?;
            if unlocked.is_empty() {
                self.adapter.catch_up(self.txn).await?;
                is_caught_up = true;
            } else {
                way = Way::Scanning;
            }
        }
    }

    async fn may_move_cursor(&self, query: Query<'_>) -> Result<bool, Trouble> {
        Ok(!self.connection.query(MAY_MOVE_CURSOR, &[&query.text]).await?.is_empty())
    }

    async fn try_keyed(&self, query: Query<'_>, shape: &Shape, key: &Key) -> Trial {
        let done = self.run_on_row(query, shape, key).await;
        let is_miss = shape.verb != Verb::Insert && done.as_ref().is_ok_and(|it| it.count == 0);
        let unlocked = is_miss.then(|| (key.table.clone(), !shape.shares()));
        let may_have_written = !matches!(shape.verb, Verb::Select { .. });
        let done = done.map(|done| Done { may_have_written, may_hide_code: false, ..done });
        (done, unlocked.into_iter().collect())
    }

    /// Runs a statement that locks this row, unless its queue is too long, and notes that for the detector.
    async fn run_on_row(
        &self,
        query: Query<'_>,
        shape: &Shape,
        key: &Key,
    ) -> Result<Done, Trouble> {
        let mode = if shape.shares() { Mode::Shared } else { Mode::Exclusive };
        let want = |types: Option<&[Type]>| {
            let row = shape.row(key, types, query.parameters);
            let is_sure = shape.is_sure_of(key);
            *lock(&self.part.rows.wanted) = row.clone().map(|row| Wanted { row, mode, is_sure });
            row
        };
        let done = async {
            // Parsing already waits for the table, and only then are the true types known.
            want(None);
            let statement = self.connection.statement(query.text).await?;
            let Some(row) = want(Some(statement.params())) else {
                return query.run(self.connection).await;
            };
            let waits = self.adapter.watch.waits();
            let arrive = |is_new| waits.arrive(self.txn, row.as_bytes(), mode, is_new);
            let is_new = !lock(&self.part.rows.held).contains_key(&row);
            let arrival = match arrive(is_new) {
                // The whole queue waits for whoever has locked the table.
                Err(_) if scans::is_covered(self.connection, &key.table).await? => arrive(false),
                arrival => arrival,
            };
            let arrival = arrival.map_err(|it| Trouble::Refused(it.reason(), it.detail))?;
            let done = query.run(self.connection).await?;
            if done.count > 0 {
                arrival.granted();
                let held = &mut *lock(&self.part.rows.held);
                held.entry(row).and_modify(|held| *held = mode.max(*held)).or_insert(mode);
            }
            Ok(done)
        };
        let done = done.await;
        *lock(&self.part.rows.wanted) = None;
        done
    }

    async fn try_scanning(
        &self,
        query: Query<'_>,
        may_move_cursor: bool,
    ) -> Result<Trial, Trouble> {
        self.command(outsiders::NO_WORKERS).await?;
        let before = Scans::look(self.connection).await?;
        let done = match query.run(self.connection).await {
            Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
            // This error too may be owed to what was read without a lock.
            Err(trouble) => self.command("ROLLBACK TO amalgam").await.and(Err(trouble)),
            done => done,
        };
        if done.is_ok() {
            outsiders::check(self.connection, query.text).await?;
        }
        let after = Scans::look(self.connection).await?;
        if may_move_cursor
            && let Some(table) = after.locked_too_late(&before, &lock(&self.part.rows.cursors))
        {
            let why = format!(
                "it may have read {table} by a cursor that is older than that table's lock. Lock it first"
            );
            return Err(Trouble::Refused(Reason::Vetoed, why));
        }
        after.note_cursors(&before, &mut lock(&self.part.rows.cursors));
        let done =
            done.map(|done| Done { may_have_written: after.has_written_in_savepoint, ..done });
        let verb = first_word(query.text);
        let may_hide_read =
            verb.eq_ignore_ascii_case("do") || HIDERS.iter().any(|it| query.mentions(it));
        let outside = &self.adapter.control;
        let unlocked =
            after.unlocked_since(&before, may_hide_read, self.connection, outside).await?;
        Ok((done, unlocked))
    }

    /// It may wait for a lock, so only the transaction's end cuts it short.
    pub async fn command(&self, text: &str) -> Result<(), Trouble> {
        Ok(self.connection.client.batch_execute(text).await?)
    }
}
