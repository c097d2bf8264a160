//! Runs a query that cannot lock the rows that it finds, such as an aggregate or a join, on rows that have been locked.
//!
//! A session that bypasses the adapter may have added one more, a *stranger*, and may remove it before anybody looks
//! again. Only the query's own snapshot is sure to show it. So the query is wrapped in one that first counts the rows. No
//! locked row can leave, so there is a stranger if there are more than have been locked.

use tokio_postgres::error::SqlState;

use crate::{
    absences,
    catalog::Table,
    connection::Trouble,
    keys::Keys,
    locking::Locking,
    query::{Done, Prepared, Query},
    readers::write_by_reader,
    shape::Shape,
};

/// The count fails by taking this for a truth value. Any result would change the query's columns.
const ALARM: &str = "amalgam has met a stranger among ";

/// A condition in SQL, which is true or fails.
pub struct Count(String);

impl Count {
    /// For the rows with these keys or values, of which so many have been locked.
    pub fn of(table: &Table, keys: &Keys, locked: u64) -> Option<Self> {
        (!keys.values.is_empty()).then(|| {
            Self(format!(
                "(SELECT pg_catalog.concat('{ALARM}', pg_catalog.count(*))::pg_catalog.bool FROM {} WHERE {}
                  HAVING pg_catalog.count(*) OPERATOR(pg_catalog.>) {locked}) IS NULL",
                table.name,
                keys.condition(table)
            ))
        })
    }

    /// For unique keys. If each has its row, there is no room for a stranger.
    pub fn of_missing(table: &Table, missing: &Keys) -> Option<Self> {
        Self::of(table, missing, 0)
    }
}

impl Locking<'_> {
    /// `statement` is the query as it has been parsed, and `shape` that of any of its tables.
    pub async fn run_on_locked_rows(
        &self,
        (query, statement): (Query<'_>, &Prepared),
        shape: &Shape,
        counts: &[Count],
    ) -> Result<Done, Trouble> {
        if counts.is_empty() {
            return self.run_without_locks(query, statement).await;
        }
        let counts = Vec::from_iter(counts.iter().map(|it| it.0.as_str())).join(" AND ");
        let text =
            format!("SELECT * FROM ({}\n) AS amalgam WHERE {counts}", &query.text[..shape.length]);
        let query = Query { text: &text, ..query };
        let statement = query.parse(self.connection).await?;
        let done = self.run_without_locks(query, &statement).await;
        // It has its values in its text, and would crowd out the statements that recur.
        self.connection.forget_statement(&text);
        done.map_err(|it| {
            let is_alarm =
                it.is(&SqlState::INVALID_TEXT_REPRESENTATION) && it.to_string().contains(ALARM);
            if is_alarm { absences::conflict() } else { it }
        })
    }

    /// Runs it as it is.
    pub async fn run_without_locks(
        &self,
        query: Query<'_>,
        statement: &Prepared,
    ) -> Result<Done, Trouble> {
        let run = query.run_as(statement, self.connection);
        if !query.is_by_reader(self.txn) {
            return run.await;
        }
        // It may call a function that only says that it is immutable.
        self.connection.note_code();
        match self.read_only(run).await? {
            Done { may_have_written: true, .. } => Err(write_by_reader()),
            done => Ok(done),
        }
    }
}
