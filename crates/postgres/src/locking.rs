//! Runs a statement so that all that it has read stays locked, which makes two-phase locking.
//!
//! A statement that names its rows by unique keys locks those keys (see `keyed`), and one that names them by indexed
//! values locks those (see `sets` and `joined`). Any other locks the tables that
//! it reads. Which those are shows only once it has run. So it runs in a savepoint, and if it read anything that
//! was not locked beforehand it is undone, the locks are taken, and it runs again.
//!
//! A prepared transaction keeps its locks, so what is read in this way misses no acknowledged commit.
//! Only an error can, since PostgreSQL checks a constraint without waiting. So after an error the
//! statement waits for all that has been voted for, and runs once more.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use amalgam::{Caller, Reason};
use amalgam_sql::{Lexeme, lex, spelled_out};
use tokio_postgres::error::SqlState;

use crate::{
    adapter::Adapter,
    catalog::Table,
    claims::Claimant,
    code::Code,
    connection::{Connection, Trouble},
    keyed::Keyed,
    lock, outsiders,
    part::Part,
    paths,
    query::{Done, Prepared, Query},
    reach::Reach,
    reasons::reason,
    relation::{CATALOG, LARGE_OBJECTS},
    savepoints::KEEP_CONSTRAINTS,
    scans::{Scans, Sight},
    schema,
    shape::{Shape, Strength, Verb},
    stamps::Known,
    tables::{Need, Tables},
    values::Arguments,
};

const CHECK_DEFERRED: Query =
    Query { text: "SET CONSTRAINTS ALL IMMEDIATE", parameters: &[], relayed: None };
/// Nothing if no table that it has written can defer a check. True if that may be a trigger of the user's.
/// PostgreSQL 14 calls a partition's copy of such a trigger internal.
const DEFERRED: &str = "
    SELECT bool_or(NOT tgisinternal OR tgfoid >= 16384) FROM pg_trigger WHERE tgdeferrable AND 0 <
        pg_stat_get_xact_tuples_inserted(tgrelid) + pg_stat_get_xact_tuples_updated(tgrelid)
        + pg_stat_get_xact_tuples_deleted(tgrelid)";
/// The end of its savepoint undoes this.
pub const READ_ONLY: &str = "SET LOCAL transaction_read_only = on";
const ANY_CURSOR: &str = "SELECT FROM pg_cursors WHERE name <> '' LIMIT 1";
/// Whether a cursor is open, and this text or any stored code may move it. Parsed code calls `cursor_to_xml` 2925.
const MAY_MOVE_CURSOR: &str = r"
    SELECT FROM (
        SELECT $1::text UNION ALL SELECT concat(prosrc, prosqlbody) FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT ev_action::text FROM pg_rewrite WHERE oid >= 16384) AS code (text)
    WHERE EXISTS (SELECT FROM pg_cursors WHERE name <> '') AND text ~*
        $$\m(fetch\M(?!\s+(first|next)\s+(\S+\s+)?rows?\s+(only|with)\M)|move\M|cursor_to_xml)|:funcid 2925 $$
    LIMIT 1";

/// Runs statements for one part.
#[derive(Clone, Copy)]
pub struct Locking<'a> {
    pub adapter: &'a Adapter,
    /// The call in hand, which has the latest marks.
    pub txn: &'a Caller,
    pub connection: &'a Connection,
    pub part: &'a Part,
    /// The statement in hand waits for no lock on a key.
    pub is_nowait: bool,
}

/// How a statement that is not keyed comes by its locks.
enum Way {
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
        if query.is_setting() {
            return self.run_setting(query).await;
        }
        let parsed = self.adapter.texts.parse(query.text);
        // PostgreSQL refuses the others in its own words.
        let is_allowed = |it: &&Shape| {
            !query.is_read_only_in(self.txn) || it.sharing_text.is_some() && !it.draws_numbers()
        };
        if let Some(join) = parsed.join.as_ref().filter(|it| is_allowed(&&it.members[0]))
            && let Some(done) = Box::pin(self.run_join(query, join)).await?
        {
            return Ok(done);
        }
        let Some(shape) = parsed.shape.as_ref().filter(is_allowed) else {
            return self.persist(query, Way::Scanning).await;
        };
        if !shape.calls.is_empty() {
            Box::pin(self.approach_catalog(query)).await?;
        }
        let locking = Self { is_nowait: shape.is_nowait, ..*self };
        let mut is_caught_up = self.adapter.promises.is_caught_up();
        // The error whose cause it has locked.
        let mut explained = None;
        loop {
            let keyed = match self.open_keyed(query, shape).await? {
                Some(keyed) if keyed.may_spare_table() => keyed,
                keyed => {
                    keyed.iter().for_each(|it| self.part.upgrades.note(it));
                    return self.naming_row(query, keyed, self.persist(query, Way::Scanning)).await;
                }
            };
            self.guard_code(query, std::slice::from_ref(&keyed)).await?;
            let (done, is_open) = (locking.run_keyed(query, &keyed).await, keyed.is_open());
            match done {
                Ok(Some(done)) if is_open => {
                    return self.command("RELEASE amalgam").await.map(|()| done);
                }
                Ok(Some(done)) => return Ok(done),
                Ok(None) => {
                    let need =
                        if shape.strength == Strength::Share { Need::Read } else { Need::Write };
                    let table = (keyed.table.root.clone(), need);
                    self.undo_and_lock(query, &[table].into()).await?;
                    return self.persist(query, Way::Scanning).await;
                }
                Err(trouble) if is_open && !is_caught_up && reason(&trouble) == Reason::Vetoed => {
                    self.undo_and_lock(query, &Tables::new()).await?;
                    self.catch_up().await?;
                    is_caught_up = true;
                }
                Err(trouble)
                    if is_open
                        && query.is_in_savepoint()
                        && reason(&trouble) == Reason::Vetoed
                        && explained != Some(trouble.to_string()) =>
                {
                    self.undo_and_lock(query, &Tables::new()).await?;
                    if explained.replace(trouble.to_string()).is_some()
                        || !Box::pin(self.lock_cause(query, &keyed, &trouble)).await?
                    {
                        return self.persist(query, Way::Scanning).await;
                    }
                }
                Err(trouble) => return Err(trouble),
            }
        }
    }

    /// For a statement that locks only keys in these tables: keeps the code and the types that it may use as they are.
    pub async fn guard_code(&self, query: Query<'_>, members: &[Keyed<'_>]) -> Result<(), Trouble> {
        let calls_code = members.iter().any(|it| it.table.calls_code);
        if calls_code || members.iter().any(|it| it.table.rests_on_code || it.shape.has_other_types)
        {
            self.claim_functions().await?;
        }
        self.vet_reader(query, calls_code).await
    }

    /// Says what parameters and columns a statement has. It runs read-only, since parsing may run a domain's check.
    /// Parsing locks its tables, so that is undone.
    pub async fn describe_statement(&self, text: &str, types: &[u32]) -> Result<Done, Trouble> {
        self.command(&format!("SAVEPOINT amalgam; {READ_ONLY}")).await?;
        let answer = self.connection.raw.describe(text, types).await?;
        self.command("ROLLBACK TO amalgam; RELEASE amalgam").await?;
        Ok(Done { answer, ..Done::default() })
    }

    /// Runs a query of the proxy's own, and frees the locks that it took.
    pub async fn consult(&self, query: Query<'_>) -> Result<Done, Trouble> {
        self.command("SAVEPOINT amalgam").await?;
        let answer = query.run(self.connection).await?.answer;
        self.command("ROLLBACK TO amalgam; RELEASE amalgam").await?;
        Ok(Done { answer, ..Done::default() })
    }

    /// Describes the statement's table. If that may be spared a lock, this also opens the savepoint and takes the
    /// statement's own lock on that table, so that the description stays true.
    pub async fn open_keyed<'s>(
        &self,
        query: Query<'_>,
        shape: &'s Shape,
    ) -> Result<Option<Keyed<'s>>, Trouble> {
        let (connection, tables) = (self.connection, &self.connection.tables);
        loop {
            let remembered = tables.get(query.text);
            let known = match &remembered {
                Some(known) => known.clone(),
                None => match self.describe(shape).await? {
                    Some(keyed) if keyed.may_spare_table() => Known::new(shape, keyed.table),
                    other => return Ok(other),
                },
            };
            let keyed = Keyed::new(shape, known.table.clone());
            self.part.upgrades.note(&keyed);
            let mode = if shape.verb == Verb::Select { "ROW SHARE" } else { "ROW EXCLUSIVE" };
            let take = known.table.can_lock.then(|| format!("LOCK {} IN {mode} MODE", shape.table));
            let mut opening: Vec<&str> = connection.owed_begin();
            opening.extend(["SAVEPOINT amalgam"].into_iter().chain(take.as_deref()));
            let statement = Query { text: keyed.text(query, self.txn), ..query }.parsed(connection);
            let arguments = Arguments {
                values: query.parameters,
                types: statement.as_ref().map(Prepared::params),
            };
            let wanting = self.part.rows.want(keyed.naming(arguments));
            let era = self.adapter.promises.era.load(Relaxed);
            let stamp = known.read_stamp(connection, &opening, self.part.rows.epoch()).await;
            drop(wanting);
            match stamp {
                Ok((stamp, path))
                    if self.claim_path(&path, era).await?
                        && tables
                            .confirm((query.text, shape), &known, stamp, connection)
                            .await? =>
                {
                    return Ok(Some(keyed));
                }
                Ok(_) => {}
                // The table may have gone, or the role may be another.
                Err(trouble) if remembered.is_some() && reason(&trouble) == Reason::Vetoed => {
                    tables.forget(query.text)
                }
                Err(trouble) => return Err(trouble),
            }
            self.undo_and_lock(query, &Tables::new()).await?;
        }
    }

    pub async fn describe<'s>(&self, shape: &'s Shape) -> Result<Option<Keyed<'s>>, Trouble> {
        Ok(Table::of(shape, self.connection).await?.map(|it| Keyed::new(shape, Arc::new(it))))
    }

    /// Runs a statement that is not keyed. If only triggers keep it from that, it still names the row that it locks first.
    pub async fn naming_row(
        &self,
        query: Query<'_>,
        keyed: Option<Keyed<'_>>,
        run: impl Future<Output = Result<Done, Trouble>>,
    ) -> Result<Done, Trouble> {
        let arguments = Arguments { values: query.parameters, types: None };
        let naming = keyed.as_ref().map(|it| it.naming(arguments));
        let _wanting = naming.map(|it| self.part.rows.want(it));
        let mut done = run.await?;
        naming.inspect(|it| it.narrow(&mut done.touched));
        Ok(done)
    }

    /// For a statement that may lock or change anything.
    pub fn note_unkeyed(&self) {
        self.part.rows.note_unkeyed();
        self.connection.note_code();
    }

    pub fn claimant(&self) -> Claimant<'_> {
        let Adapter { claims, watch, .. } = self.adapter;
        Claimant { claims, waits: watch.waits(), txn: self.txn, serial: self.part.serial }
    }

    /// No query of the adapter's may follow this, since that would take the transaction's snapshot too soon.
    pub async fn run_setting(&self, query: Query<'_>) -> Result<Done, Trouble> {
        self.note_unkeyed();
        // Of all these, only `NOTIFY` and `CHECKPOINT` could do harm.
        if !query.is_setting() {
            self.vet_reader(query, false).await?;
        }
        let done = match query.is_read_only_in(self.txn) && query.begins_with(&["show"]) {
            true => self.read_only(query.run(self.connection)).await?,
            false => self.apart(query, query.run(self.connection)).await?,
        };
        Ok(Done { may_have_written: false, may_hide_code: false, ..done })
    }

    /// Nothing if no check can have been deferred. True if that may be a trigger of the user's.
    pub async fn deferred(&self) -> Result<Option<bool>, Trouble> {
        self.connection.value(DEFERRED, &[]).await
    }

    /// Runs the deferred triggers and undoes them, to lock now what they will read at the end. A table's
    /// lock that comes last is likely to close a cycle.
    pub async fn rehearse(&self) -> Result<(), Trouble> {
        let mut goes_on = !self.may_move_cursor(CHECK_DEFERRED).await?;
        let numbers = self.numbers().await?;
        while goes_on {
            // They were not written for this moment, and may not come to an end. They run again at the end.
            self.command("SAVEPOINT amalgam; SET LOCAL statement_timeout = '1s'").await?;
            let unlocked = match self.try_scanning(CHECK_DEFERRED, false, Sight::All).await {
                Err(trouble) if trouble.is(&SqlState::QUERY_CANCELED) => BTreeMap::new(),
                trial => trial?.map(|it| it.1).unwrap_or_default(),
            };
            self.undo_and_lock(CHECK_DEFERRED, &unlocked).await?;
            goes_on = !unlocked.is_empty();
        }
        self.note_undone(&numbers).await
    }

    /// Checks the deferred constraints. PostgreSQL's own lock the rows that they rely on.
    /// A trigger of the user's reads like any statement, so it first waits for the votes that no lock waits for.
    pub async fn check_deferred(&self, has_triggers: bool) -> Result<(), Trouble> {
        let Adapter { locks_reads, promises, .. } = self.adapter;
        self.apply_for_triggers().await?;
        if has_triggers && !locks_reads {
            lock(&self.part.rows.written).add_everything();
            self.catch_up().await?;
        } else if has_triggers && promises.has_unguarded() {
            self.catch_up_with(&Reach::default()).await?;
        }
        if !(has_triggers && *locks_reads) {
            return self.persist(CHECK_DEFERRED, Way::Own).await.map(drop);
        }
        // A trigger can defer the constraints again, and then what it writes leaves more to check.
        loop {
            let done = self.persist(CHECK_DEFERRED, Way::Scanning).await?;
            if !done.may_have_written {
                return Ok(());
            }
            self.note_written(&done.touched.written).await?;
        }
    }

    /// A statement has written these rows.
    pub async fn note_written(&self, written: &Reach) -> Result<(), Trouble> {
        lock(&self.part.rows.written).merge(written);
        self.wait_for_undone(written).await
    }

    /// Each round but two locks another table, so they come to an end.
    async fn persist(&self, query: Query<'_>, mut way: Way) -> Result<Done, Trouble> {
        self.note_unkeyed();
        self.approach_catalog(query).await?;
        if matches!(way, Way::Scanning) {
            self.vet_reader(query, true).await?;
            if query.mentions("constraints") {
                // Deferred triggers may run from now on.
                self.claim_functions().await?;
            }
        }
        let mut is_caught_up = self.adapter.promises.is_caught_up();
        let mut sight = self.sight_for(query).await?;
        loop {
            let numbers = self.numbers_for(query).await?;
            // This must be known beforehand, since a cursor that the trial closes stays closed.
            let may_move_cursor = !self
                .connection
                .texts(&format!("SAVEPOINT amalgam; {KEEP_CONSTRAINTS}; {ANY_CURSOR}"))
                .await?
                .is_empty()
                && self.may_move_cursor(query).await?;
            if may_move_cursor {
                sight = Sight::All;
            }
            let trial = match way {
                Way::Scanning => self.try_scanning(query, may_move_cursor, sight).await?,
                Way::Own => Some((query.run(self.connection).await, BTreeMap::new())),
            };
            let Some((done, unlocked)) = trial else {
                sight = Sight::All;
                self.undo_and_lock(query, &Tables::new()).await?;
                self.note_undone(&numbers).await?;
                continue;
            };
            let may_be_stale = |trouble| !is_caught_up && reason(trouble) == Reason::Vetoed;
            if unlocked.is_empty() && !done.as_ref().is_err_and(may_be_stale) {
                let (done, own) = (done?, self.connection.own_settings());
                return self
                    .connection
                    .checked_script(&format!("RELEASE amalgam; {own}"))
                    .await
                    .map(|()| done);
            }
            if may_move_cursor {
                let why = format!(
                    "it would have to run again, and may have moved a cursor, which does not go \
                     back. Lock its tables first: {:?}",
                    Vec::from_iter(unlocked.keys().map(|it| &it.name))
                );
                return Err(Trouble::Refused(Reason::Vetoed, why));
            }
            self.undo_and_lock(query, &unlocked).await?;
            self.note_undone(&numbers).await?;
            if unlocked.is_empty() {
                self.catch_up().await?;
                is_caught_up = true;
            } else {
                way = Way::Scanning;
            }
        }
    }

    pub async fn may_move_cursor(&self, query: Query<'_>) -> Result<bool, Trouble> {
        Ok(!self.connection.query(MAY_MOVE_CURSOR, &[&spelled_out(query.text)]).await?.is_empty())
    }

    /// A guess, which the trial checks. A wrong one costs a second run, so a query that draws numbers gets none.
    async fn sight_for(&self, query: Query<'_>) -> Result<Sight, Trouble> {
        if !query.begins_with(&["select", "with", "table"])
            || query.has_write()
            || query.locks_for(&["update", "no", "share", "key"])
        {
            return Ok(Sight::All);
        }
        // To find its code may lock tables.
        self.command("SAVEPOINT amalgam").await?;
        let code = Code::after(query, self.connection).await?;
        self.command("ROLLBACK TO amalgam; RELEASE amalgam").await?;
        let is_plain = code.is_built_in() && !code.has_any(&["nextval", "setval", "into"]);
        Ok(if is_plain { Sight::Locked } else { Sight::All })
    }

    /// Nothing if `sight` has proved too narrow.
    async fn try_scanning(
        &self,
        query: Query<'_>,
        may_move_cursor: bool,
        sight: Sight,
    ) -> Result<Option<Trial>, Trouble> {
        self.command(outsiders::NO_WORKERS).await?;
        if !self.part.rows.absences.is_empty() {
            // Neither the scans nor the locks of this check may pass for the statement's.
            self.command("SAVEPOINT amalgam").await?;
            self.part.rows.absences.check(self.connection, None).await?;
            self.command("ROLLBACK TO amalgam; RELEASE amalgam").await?;
        }
        let era = self.adapter.promises.era.load(Relaxed);
        let mut before = Scans::look_at(sight, self.connection).await?;
        // Its names are looked up only after this.
        self.claim_path(&paths::schemas_in(&before.path), era).await?;
        self.part.rows.absences.forget(|table| before.covers(table));
        if query.is_read_only_in(self.txn) {
            self.command(READ_ONLY).await?;
        }
        let done = match query.run(self.connection).await {
            Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
            // This error too may be owed to what was read without a lock.
            Err(trouble) => self.command("ROLLBACK TO amalgam").await.and(Err(trouble)),
            done => done,
        };
        if done.is_ok() {
            outsiders::check(self.connection, query).await?;
        }
        let after = Scans::look_at(sight, self.connection).await?;
        let code = Code::after(query, self.connection).await?;
        if sight == Sight::Locked {
            let has_only_read = done.is_ok() && !after.has_written_in_savepoint(&before);
            if !(has_only_read && code.is_built_in() && before.add_new_tables(&after)) {
                return Ok(None);
            }
        }
        let mut moved = None;
        if query.begins_with(&["fetch", "move"]) && !self.may_move_cursor(CHECK_DEFERRED).await? {
            moved = lex(query.text).filter(|it| !it.is(";")).last().map(Lexeme::name);
        }
        if may_move_cursor
            && let Some(table) =
                after.locked_too_late(&before, &lock(&self.part.cursors), moved.as_deref())
        {
            let why = format!(
                "it may have read {table} by a cursor that is older than that table's lock. Lock it first"
            );
            return Err(Trouble::Refused(Reason::Vetoed, why));
        }
        after.note_cursors(&before, &mut lock(&self.part.cursors));
        let (may_have_written, mut touched) =
            (after.has_written_in_savepoint(&before), after.touched_since(&before));
        let (outside, is_caught) =
            (&self.adapter.control, done.is_err() && query.is_in_savepoint());
        let mut unlocked =
            after.unlocked_since(&before, (query, is_caught), self.connection, outside).await?;
        if query.has_write() {
            after.only_checked_by(&code).for_each(|it| touched.read.remove(it));
        }
        for table in outsiders::tables_in_reach(self.connection, &code, query).await? {
            if !before.covers(table.id) {
                unlocked.entry(table).or_insert(if may_have_written {
                    Need::Write
                } else {
                    Need::Read
                });
            }
        }
        // Such an error says that a name is taken, or free, or that a right is missing.
        let tells_of_catalog =
            is_caught && matches!(&done, Err(Trouble::Sql(it)) if it.code().starts_with("42"));
        if (tells_of_catalog
            || schema::may_read(&code, query)
            || after.has_read_sequence_since(&before)
            || self.has_unlocked_row_type(query, &code).await?
            || after.path != before.path
                && !self.claim_path(&paths::schemas_in(&after.path), era).await?)
            && !self.claimant().has_absence_in(&CATALOG)
        {
            unlocked.insert(CATALOG, Need::Read);
        }
        if self.may_rest_on_code(&code).await? {
            self.claim_functions().await?;
            // One may have been replaced before that claim, so it runs again.
            if era != self.adapter.promises.era.load(Relaxed)
                && !self.claimant().has_absence_in(&CATALOG)
            {
                unlocked.insert(CATALOG, Need::Read);
            }
        }
        if done.is_err() {
            let cause = &mut *lock(&self.part.rows.cause);
            [&touched.read, &touched.written].into_iter().for_each(|it| cause.merge(it));
        }
        let done = done.map(|done| Done { may_have_written, touched, code: Some(code), ..done });
        if let Some(need) = after.large_objects_since(&before)
            && !self.claimant().has_absence_in(&LARGE_OBJECTS)
        {
            unlocked.insert(LARGE_OBJECTS, need);
        }
        if unlocked.is_empty() && done.is_ok() {
            self.adapter.restores.check_used(self.adapter, after.used().iter()).await?;
            after.note_views(&before, &mut lock(&self.part.views))?;
            self.claim_written(query, after.changed_since(&before).collect()).await?;
        }
        Ok(Some((done, unlocked)))
    }

    /// It may wait for a lock, so only the transaction's end cuts it short.
    pub async fn command(&self, text: &str) -> Result<(), Trouble> {
        Ok(self.connection.client.batch_execute(text).await?)
    }
}
