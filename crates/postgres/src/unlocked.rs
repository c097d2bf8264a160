//! Runs a statement with only the locks that it takes by itself. It still keeps off the keys that others have found absent.

use amalgam::Reason;

use crate::{
    code::Code,
    connection::Trouble,
    keyed::Keyed,
    lock,
    locking::Locking,
    outsiders::{self, NO_WORKERS},
    query::{Done, Query},
    reach::Reach,
    reasons::reason,
    savepoints::KEEP_CONSTRAINTS,
    scans::{self, Scans},
    shape::{OnConflict, Shape, Verb},
    stamps::Known,
    values::Arguments,
};

/// A savepoint gets one of its own when it first writes.
pub const IDS: &str =
    "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid'";

const TRIED: [&str; 10] =
    ["select", "table", "values", "with", "insert", "update", "delete", "merge", "call", "do"];

impl Locking<'_> {
    pub async fn run_unlocked(&self, query: Query<'_>) -> Result<Done, Trouble> {
        // Before any write, even `SET CONSTRAINTS` has no trigger to fire.
        let is_idle = query.takes_no_snapshot() && !self.part.may_have_written();
        if is_idle || query.is_setting() {
            return self.run_setting(query).await;
        }
        self.note_unkeyed();
        self.check_numbers(query).await?;
        let mut done = match query.is_read_only_in(self.txn) {
            true => {
                self.vet_reader(query, true).await?;
                self.read_only(query.run(self.connection)).await?
            }
            false => self.apart(query, self.run_freely(query)).await?,
        };
        if query.relayed.is_some() || lock(&self.part.calls).overlap() {
            done.code = Some(Code::after(query, self.connection).await?);
        }
        Ok(done)
    }

    /// The same while PostgreSQL has yet to finish some commits. It is tried, and if it has touched a table that one of
    /// them wrote, it is undone, waits for that one, and is tried again.
    pub async fn run_beside_late_commits(&self, query: Query<'_>) -> Result<Done, Trouble> {
        let (connection, mut late) = (self.connection, self.adapter.promises.unfinished());
        if let Some(rows) = self.foresee(query).await? {
            self.catch_up_with(&rows).await?;
            return Box::pin(self.run_unlocked(query)).await;
        }
        loop {
            let numbers = self.numbers_for(query).await?;
            self.command(&format!("SAVEPOINT amalgam_trial; {KEEP_CONSTRAINTS}; {NO_WORKERS}"))
                .await?;
            let before = Scans::look(connection).await?;
            let done = match Box::pin(self.run_unlocked(query)).await {
                Err(trouble) if reason(&trouble) != Reason::Vetoed => return Err(trouble),
                Err(trouble) => self.command("ROLLBACK TO amalgam_trial").await.and(Err(trouble)),
                done => done,
            };
            let after = Scans::look(connection).await?;
            let (mut rows, touched) = (after.locked(), after.touched_since(&before));
            [touched.read, touched.written].iter().for_each(|it| rows.merge(it));
            if late.extract_if(.., |it| it.concerns(&rows)).count() == 0 {
                self.command("RELEASE amalgam_trial").await?;
                if done.is_err() {
                    // As after any error that its client may survive.
                    self.command("SAVEPOINT amalgam").await?;
                }
                return done;
            }
            self.command("ROLLBACK TO amalgam_trial; RELEASE amalgam_trial").await?;
            self.note_undone(&numbers).await?;
            self.catch_up_with(&rows).await?;
        }
    }

    /// All that it can touch, if a trial is needless or could not be undone.
    async fn foresee(&self, query: Query<'_>) -> Result<Option<Reach>, Trouble> {
        let (connection, mut rows) = (self.connection, Reach::default());
        if query.is_setting() {
            return Ok(Some(rows));
        }
        // At any other level, later statements would keep this one's snapshot.
        if connection.texts("SHOW transaction_isolation").await?.concat() != ["read committed"]
            || !query.begins_with(&TRIED)
            || self.may_move_cursor(query).await?
            || outsiders::are_possible(connection).await? && {
                let code = Code::before(query, connection).await?;
                code.has_functions || code.is_opaque()
            }
        {
            rows.add_everything();
            return Ok(Some(rows));
        }
        self.command("SAVEPOINT amalgam").await?;
        let rows = self.keys_read_by(query).await.unwrap_or_default();
        self.undo_and_lock(query, &Default::default()).await.map(|()| rows)
    }

    async fn keys_read_by(&self, query: Query<'_>) -> Result<Option<Reach>, Trouble> {
        let parsed = self.adapter.texts.parse(query.text);
        let Some(shape) = parsed.shape.as_ref().filter(|it| it.verb == Verb::Select) else {
            return Ok(None);
        };
        let statement = query.parse(self.connection).await?;
        let arguments = Arguments { values: query.parameters, types: Some(statement.params()) };
        Ok(self
            .describe(shape)
            .await?
            .filter(Keyed::is_plain)
            .map(|it| it.naming(arguments).reach()))
    }

    /// Keeps an error from undoing more than this statement, if its client can go on.
    pub async fn apart(
        &self,
        query: Query<'_>,
        run: impl Future<Output = Result<Done, Trouble>>,
    ) -> Result<Done, Trouble> {
        if query.is_in_savepoint() {
            self.command("SAVEPOINT amalgam").await?;
        }
        let done = run.await?;
        if query.is_in_savepoint() {
            self.command("RELEASE amalgam").await?;
        }
        Ok(done)
    }

    async fn run_freely(&self, query: Query<'_>) -> Result<Done, Trouble> {
        let parsed = self.adapter.texts.parse(query.text);
        let locks_a_row = |shape: &&Shape| match &shape.insert {
            Some(insert) => insert.on_conflict == OnConflict::DoUpdate,
            None => shape.sharing_text.is_none(),
        };
        let keyed = match parsed.shape.as_ref().or(parsed.old_values.as_ref()).filter(locks_a_row) {
            Some(shape) => self.recall(query, shape).await?,
            None => None,
        };
        let is_plain = parsed.shape.is_some() && keyed.as_ref().is_some_and(Keyed::is_plain);
        let run = async {
            // Its code may write what its text does not show.
            if !is_plain && lock(&self.part.calls).needs_tables_of(self.txn) {
                let before = Scans::look_at_any_level(self.connection).await?;
                let done = query.run(self.connection).await?;
                let touched =
                    Scans::look_at_any_level(self.connection).await?.touched_since(&before);
                return Ok(Done { touched, ..done });
            }
            let mut done = query.run(self.connection).await?;
            if query.begins_with(&["insert"]) && !query.mentions("conflict") {
                done.touched.inserted.add_everything();
            } else if query.has_write() {
                done.touched.changed.add_everything();
            } else {
                done.touched.read.add_everything();
            }
            Ok(done)
        };
        let mut done = match keyed {
            Some(keyed) if keyed.is_plain() => self.run_on_row(query, &keyed, run).await?,
            keyed => self.naming_row(query, keyed, run).await?,
        };
        if query.mentions("application_name") {
            self.command(&self.connection.own_settings()).await?;
        }
        let mut may_hide_write = !is_plain;
        if self.adapter.locks_reads {
            let written = scans::written_tables(self.connection).await?;
            may_hide_write &= !written.is_empty();
            self.claim_written(query, written).await?;
        }
        if may_hide_write {
            done.touched.written.add_everything();
        }
        Ok(done)
    }

    /// Describes its table, which it does not lock first.
    async fn recall<'s>(
        &self,
        query: Query<'_>,
        shape: &'s Shape,
    ) -> Result<Option<Keyed<'s>>, Trouble> {
        let (connection, tables) = (self.connection, &self.connection.tables);
        let known = match tables.get(query.text) {
            Some(known) => known,
            None => match self.describe(shape).await? {
                Some(keyed) if keyed.is_plain() => Known::new(shape, keyed.table),
                other => return Ok(other),
            },
        };
        let (stamp, _) = known.read_stamp(connection, &[], self.part.rows.epoch()).await?;
        self.part.rows.next_epoch();
        match tables.confirm((query.text, shape), &known, stamp, connection).await? {
            true => Ok(Some(Keyed::new(shape, known.table))),
            false => self.describe(shape).await,
        }
    }
}
