//! Keeps a database closed after a dump has been loaded into it, until the operator says that the load is over.
//!
//! Nothing in PostgreSQL shows that: a loader may stall, go row by row, or be interrupted. So the operator's word is a
//! row in the table of commits, which names the transaction that wrote it, and the table. A dump's copy of such a row
//! is written by another transaction, and does not count. `VACUUM FULL`, standbys and `pg_upgrade` keep both numbers.

use crate::{
    connection::{Connection, Trouble, promptly},
    record::column,
    succession::HEIR,
};

/// Release 0.3.0 passes over a row that begins with `gone:`.
pub const LOAD_IS_OVER: &str = "INSERT INTO public.amalgam_commits \
    VALUES ('gone:loader ' || pg_current_xact_id()::xid, 'public.amalgam_commits'::regclass::oid)";

const WORDS: &str = "SELECT gid = 'gone:loader ' || xmin AND floor = tableoid::bigint
                     FROM public.amalgam_commits WHERE gid LIKE 'gone:loader %'";

/// Fails unless the table has the word. One that `may_predate_words` gets it, if it shows no sign of a load.
pub async fn check(connection: &Connection, may_predate_words: bool) -> Result<(), Trouble> {
    let words = promptly(connection.query(WORDS, &[])).await?;
    if column(&words)?.contains(&Some(true)) {
        return Ok(());
    }
    if words.is_empty() && may_predate_words {
        return connection.script(LOAD_IS_OVER).await;
    }
    Err(refuse(connection))
}

/// Whether the database has been taken over. Its heir cannot tell the former service's table from a dump of that.
pub async fn is_inherited(connection: &Connection) -> Result<bool, Trouble> {
    let heirs = "SELECT FROM public.amalgam_commits WHERE starts_with(gid, $1)";
    Ok(!promptly(connection.query(heirs, &[&HEIR])).await?.is_empty())
}

/// Also stops all connections that are open.
pub fn refuse(connection: &Connection) -> Trouble {
    connection.end_tenure();
    Trouble::Loading
}
