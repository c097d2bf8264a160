//! Runs a statement with only the locks that it takes by itself. It still keeps off the keys that others have found absent.

use crate::{
    code::Code,
    connection::Trouble,
    keyed::Keyed,
    lock,
    locking::{Locking, READ_ONLY},
    query::{Done, Query},
    reach::Reach,
    scans::{self, Scans},
    shape::{OnConflict, Shape, Verb},
    stamps::Known,
    values::Arguments,
};

/// A savepoint gets one of its own when it first writes.
pub const IDS: &str =
    "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid'";

/// The tables that a foreign key ties to these.
const TIED: &str = "
    SELECT coalesce(pg_partition_root(id)::oid, id) FROM pg_constraint, LATERAL (VALUES (conrelid), (confrelid)) AS it (id)
    WHERE contype = 'f' AND (conrelid = ANY($1) OR confrelid = ANY($1))";

/// The tables that inherit from these, and their partitions. Only planning locks those.
const HEIRS: &str = "
    WITH RECURSIVE heirs (id) AS (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = ANY($1)
        UNION SELECT inhrelid FROM pg_inherits JOIN heirs ON inhparent = id)
    SELECT id, relhastriggers FROM heirs JOIN pg_class ON oid = id";

impl Locking<'_> {
    pub async fn run_unlocked(&self, query: Query<'_>) -> Result<Done, Trouble> {
        // Before any write, even `SET CONSTRAINTS` has no trigger to fire.
        let is_idle = query.takes_no_snapshot() && !self.part.may_have_written();
        if is_idle || query.is_setting() {
            return self.run_setting(query).await;
        }
        self.note_unkeyed();
        self.check_numbers(query).await?;
        let mut done = match query.is_read_only() {
            true => self.run_read_only(query).await?,
            false => self.apart(query, self.run_freely(query)).await?,
        };
        if query.relayed.is_some() {
            done.code = Some(Code::after(query, self.connection).await?);
        }
        Ok(done)
    }

    /// Waits for all that has been voted for, unless this statement is sure to touch nothing that those have written.
    pub async fn catch_up_for(&self, query: Query<'_>) -> Result<(), Trouble> {
        let written = self.adapter.promises.unfinished_writes();
        // At any other level, later statements would keep this one's snapshot.
        let level = self.connection.texts("SHOW transaction_isolation").await?.concat();
        if level == ["read committed"]
            && query.begins_with(&[
                "select", "table", "values", "with", "insert", "update", "delete", "show",
            ])
        {
            self.command("SAVEPOINT amalgam").await?;
            let reach = self.foresee(query).await;
            self.undo_and_lock(query, &Default::default()).await?;
            if reach.is_ok_and(|it| !it.overlaps(&written)) && !written.is_anywhere {
                return Ok(());
            }
        }
        self.catch_up().await
    }

    /// All that it can touch. Parsing locks each table that it names, also through a view.
    async fn foresee(&self, query: Query<'_>) -> Result<Reach, Trouble> {
        let (connection, parsed) = (self.connection, self.adapter.texts.parse(query.text));
        connection.forget_statement(query.text);
        let statement = query.parse(connection).await?;
        let (code, mut reach) =
            (Code::after(query, connection).await?, Scans::look(connection).await?.locked());
        let arguments = Arguments { values: query.parameters, types: Some(statement.params()) };
        if let Some(shape) = &parsed.shape
            && let Some(keyed) = self.describe(shape).await?.filter(Keyed::is_plain)
            && shape.verb == Verb::Select
        {
            return Ok(keyed.naming(arguments).reach());
        }
        let heirs = connection.query(HEIRS, &[&reach.ids()]).await?;
        heirs.iter().for_each(|it| reach.add(it.get(0), None));
        if code.has_functions
            || query.has_write() && heirs.iter().any(|it| it.get(1))
            || code.is_dynamic()
            || code.names.iter().any(|it| it.starts_with("lo_") || it.contains("_to_xml"))
        {
            reach.add_everything();
        } else if query.has_write() {
            connection
                .query(TIED, &[&reach.ids()])
                .await?
                .iter()
                .for_each(|it| reach.add(it.get(0), None));
        }
        Ok(reach)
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
            if !is_plain && lock(&self.part.calls).may_conflict() {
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
            self.claim_written(written.iter().map(String::as_str).collect()).await?;
        }
        if may_hide_write {
            done.touched.written.add_everything();
        }
        Ok(done)
    }

    pub async fn run_read_only(&self, query: Query<'_>) -> Result<Done, Trouble> {
        self.command(&format!("SAVEPOINT amalgam; {READ_ONLY}")).await?;
        let done = query.run(self.connection).await?;
        let ids = self.connection.texts(&format!("{IDS}; RELEASE amalgam; {IDS}")).await?;
        Ok(Done { may_have_written: ids.first() != ids.last(), ..done })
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
        let stamp = known.read_stamp(connection, &[], self.part.rows.epoch()).await?;
        self.part.rows.next_epoch();
        match tables.confirm((query.text, shape), &known, stamp, connection).await? {
            true => Ok(Some(Keyed::new(shape, known.table))),
            false => self.describe(shape).await,
        }
    }
}
