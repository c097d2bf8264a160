//! What a handler sees.

use std::{ops::Deref, sync::Arc};

use amalgam::{Abort, Caller, Error, Reason, Result};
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

/// A handler's way to its transaction's connection. It is also a [`Caller`].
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
    pub fn unlocked(&self) -> Self {
        Self { locks_reads: false, ..self.clone() }
    }

    /// Returns the number of rows that it changed.
    pub async fn execute(&self, text: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<u64> {
        Ok(self.run(text, parameters).await?.count)
    }

    /// Returns all rows.
    pub async fn query(&self, text: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
        Ok(self.run(text, parameters).await?.rows)
    }

    /// Returns the only row. None, or several, are an error.
    pub async fn query_one(&self, text: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Row> {
        let row = self.query_opt(text, parameters).await?;
        row.ok_or_else(|| self.veto("a query for one row returned none"))
    }

    /// Returns the row, if there is one. Several are an error.
    pub async fn query_opt(
        &self,
        text: &str,
        parameters: &[&(dyn ToSql + Sync)],
    ) -> Result<Option<Row>> {
        let mut rows = self.query(text, parameters).await?;
        if rows.len() > 1 {
            return Err(self.veto("a query for one row returned several"));
        }
        Ok(rows.pop())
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
        Ok(self.part.run(&self.adapter, &self.caller, query, action).await?)
    }

    /// Aborts the transaction, whether or not the handler passes the error on.
    fn veto(&self, why: &str) -> Error {
        self.part.fail(Abort::new(Reason::Vetoed, why)).into()
    }
}

impl Deref for Sql {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.caller
    }
}

pub(crate) fn first_word(text: &str) -> &str {
    words(text).next().unwrap_or_default()
}

/// The words at the start of a statement. It knows nothing of strings.
pub(crate) fn words(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let rest = skip_to_word(text);
        let word;
        (word, text) =
            rest.split_at(rest.find(|it: char| !it.is_ascii_alphabetic()).unwrap_or(rest.len()));
        (!word.is_empty()).then_some(word)
    })
}

/// Skips what PostgreSQL does: spaces, empty statements, and comments, which nest.
fn skip_to_word(mut text: &str) -> &str {
    let mut depth = 0;
    while let Some(next) = text.chars().next() {
        let skipped = match text.get(..2) {
            Some("/*") => {
                depth += 1;
                2
            }
            Some("*/") if depth > 0 => {
                depth -= 1;
                2
            }
            Some("--") if depth == 0 => text.find(['\n', '\r']).unwrap_or(text.len()),
            _ if depth == 0 && next.is_ascii_alphabetic() => break,
            _ => next.len_utf8(),
        };
        text = &text[skipped..];
    }
    text
}

#[test]
fn no_comment_hides_the_first_word() {
    for text in
        ["end", " ;\n end;", "-- a /*\rend work", "/* é /* b */ -- */end/**/", "/*/ a */end"]
    {
        assert_eq!(first_word(text), "end", "{text}");
    }
    assert_eq!(first_word("/* end */ (select 1)"), "select");
    assert_eq!(first_word("/* end"), "");
}
