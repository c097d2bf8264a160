//! What a handler sees.

use std::{
    marker::PhantomData,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use amalgam::{Abort, Caller, Error, Reason, Result};
use amalgam_sql::first_word;
use tokio_postgres::{Row, types::ToSql};

use crate::{
    adapter::Adapter,
    connection::Parameters,
    part::Part,
    query::{Action, Done, Query},
};

/// The adapter alone may do what these do, and it has no way to carry a `COPY`.
const RESERVED: [&str; 9] =
    ["abort", "begin", "commit", "copy", "deallocate", "end", "prepare", "rollback", "start"];

/// A handler's way to its transaction's connection. It is also a [`Caller`], and one flow as that is.
///
/// Each method runs one statement, with `$1` and so on for its parameters. Any error aborts the
/// transaction, as it does in PostgreSQL, and so does dropping a statement that has begun.
///
/// What a statement reads stays locked until the transaction votes: the unique keys that it names,
/// and otherwise the table. A statement may be undone and run again to find out which.
#[derive(Clone)]
pub struct Sql {
    caller: Caller,
    pub(crate) adapter: Arc<Adapter>,
    pub(crate) part: Arc<Part>,
    locks_reads: bool,
}

impl Sql {
    pub(crate) fn new(caller: Caller, adapter: Arc<Adapter>, part: Arc<Part>) -> Self {
        Self { caller, locks_reads: adapter.locks_reads, adapter, part }
    }

    /// The same transaction, for statements that take only the locks that PostgreSQL itself would.
    /// They see every acknowledged commit. But what they read may change before the transaction ends,
    /// so it need not fit anything else that the transaction reads.
    ///
    /// Use it for a statement whose result need fit nothing else. For its gain, and why it is not
    /// the default, see [`crate::Database::with_unlocked_reads`] and
    /// `journal/bugs/postgres-reads-show-a-mix.md`.
    pub fn unlocked(&mut self) -> Unlocked<'_> {
        Unlocked { sql: Self { locks_reads: false, ..self.shared() }, _flow: PhantomData }
    }

    /// See [`Caller::shared`].
    pub fn shared(&self) -> Self {
        Self { caller: self.caller.shared(), ..self.clone() }
    }

    /// Returns the number of rows that it changed.
    pub fn execute<'a>(
        &mut self,
        text: &'a str,
        parameters: &'a [&'a (dyn ToSql + Sync)],
    ) -> impl Future<Output = Result<u64>> + use<'a> {
        let sql = self.shared();
        async move { Ok(sql.run(text, parameters).await?.count) }
    }

    /// Returns all rows.
    pub fn query<'a>(
        &mut self,
        text: &'a str,
        parameters: &'a [&'a (dyn ToSql + Sync)],
    ) -> impl Future<Output = Result<Vec<Row>>> + use<'a> {
        let sql = self.shared();
        async move { Ok(sql.run(text, parameters).await?.rows) }
    }

    /// Returns the only row. None, or several, are an error.
    pub fn query_one<'a>(
        &mut self,
        text: &'a str,
        parameters: &'a [&'a (dyn ToSql + Sync)],
    ) -> impl Future<Output = Result<Row>> + use<'a> {
        let mut sql = self.shared();
        async move {
            let row = sql.query_opt(text, parameters).await?;
            row.ok_or_else(|| sql.veto("a query for one row returned none"))
        }
    }

    /// Returns the row, if there is one. Several are an error.
    pub fn query_opt<'a>(
        &mut self,
        text: &'a str,
        parameters: &'a [&'a (dyn ToSql + Sync)],
    ) -> impl Future<Output = Result<Option<Row>>> + use<'a> {
        let sql = self.shared();
        async move {
            let mut rows = sql.run(text, parameters).await?.rows;
            if rows.len() > 1 {
                return Err(sql.veto("a query for one row returned several"));
            }
            Ok(rows.pop())
        }
    }

    /// Waits until this transaction alone has `name`, which it then keeps until it ends. Do that before the
    /// first statement, for a row that many want. They then wait without a connection, and only in a short queue.
    /// PostgreSQL knows nothing of it, so it protects no data.
    pub async fn lock(&self, name: impl AsRef<[u8]>) -> Result<()> {
        match self.part.lock(&self.adapter, &self.caller, name.as_ref()).await {
            Err(Error::Aborted(abort)) => Err(self.part.fail(abort).into()),
            other => other,
        }
    }

    async fn run(&self, text: &str, parameters: Parameters<'_>) -> Result<Done> {
        let query = Query { text, parameters, relayed: None };
        self.perform(query, Action::Run { locks_reads: self.locks_reads }).await
    }

    pub(crate) async fn perform(&self, query: Query<'_>, action: Action) -> Result<Done> {
        let verb = first_word(query.text);
        if RESERVED.iter().any(|it| it.eq_ignore_ascii_case(verb)) {
            return Err(self.veto(&format!("a handler may not run {verb}")));
        }
        if query.parameters.len() > u16::MAX.into() {
            return Err(
                self.veto("a statement may have 65,535 parameters at most. Pass arrays instead")
            );
        }
        if self.is_late() {
            return Err(self.veto("it ran SQL while votes were collected"));
        }
        self.ensure_not_sending()?;
        self.ensure_in_block()?;
        Ok(self.part.run(&self.adapter, &self.caller, query, action).await?)
    }

    /// Aborts the transaction, whether or not the handler passes the error on.
    fn veto(&self, why: &str) -> Error {
        self.part.fail(Abort::new(Reason::Vetoed, why)).into()
    }
}

/// What [`Sql::unlocked`] returns. It is the same flow as the `Sql` that it borrows.
pub struct Unlocked<'a> {
    sql: Sql,
    _flow: PhantomData<&'a mut Sql>,
}

impl Deref for Unlocked<'_> {
    type Target = Sql;

    fn deref(&self) -> &Sql {
        &self.sql
    }
}

impl DerefMut for Unlocked<'_> {
    fn deref_mut(&mut self) -> &mut Sql {
        &mut self.sql
    }
}

impl Deref for Sql {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.caller
    }
}

impl DerefMut for Sql {
    fn deref_mut(&mut self) -> &mut Caller {
        &mut self.caller
    }
}

impl AsMut<Caller> for Sql {
    fn as_mut(&mut self) -> &mut Caller {
        self
    }
}
