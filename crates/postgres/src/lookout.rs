//! Finds a connection on which the detector can look at PostgreSQL's waits.
//!
//! That is the adapter's own, unless it has closed and PostgreSQL takes no new one. A cycle that PostgreSQL cannot
//! see has a member that holds a lock here and waits elsewhere. Its connection is idle, so the look borrows that.

use std::{sync::Mutex, time::Duration};

use tokio::time::Instant;
use tokio_postgres::types::Type;

use crate::{
    adapter::Adapter,
    connection::{Connection, Trouble, promptly},
    lock,
    record::Record,
};

/// After PostgreSQL has refused a connection, each of which costs it a process.
const PAUSE: Duration = Duration::from_millis(500);

/// Only the login role sees its backends, and a transaction keeps its first sight of them.
const AS_OURSELVES: &str =
    "SET LOCAL ROLE NONE; SET LOCAL statement_timeout = 0; SELECT pg_stat_clear_snapshot()";

#[derive(Default)]
pub struct Lookout {
    refused: Mutex<Option<Instant>>,
}

impl Lookout {
    /// Runs a query whose only parameter is a list of pids.
    pub async fn ask(
        &self,
        adapter: &Adapter,
        text: &str,
        pids: &[i32],
    ) -> Result<Vec<Record>, Trouble> {
        if lock(&self.refused).is_none_or(|it| it.elapsed() > PAUSE) {
            match adapter.control.connection().await {
                Ok(_) => return adapter.control.query(text, &[&pids]).await,
                Err(_) => *lock(&self.refused) = Some(Instant::now()),
            }
        }
        let parts = Vec::from_iter(lock(&adapter.parts).values().cloned());
        for part in parts {
            let ask = async |connection: &Connection, is_prepared| {
                let pids = [(&pids as _, Type::INT4_ARRAY)];
                let ask =
                    async { Ok(Record::all(connection.client.query_typed(text, &pids).await?)) };
                promptly(between(connection, is_prepared, ask)).await
            };
            if let Some(Ok(rows)) = part.lend(ask).await {
                return Ok(rows);
            }
        }
        Err(Trouble::Away("it has no connection to spare"))
    }
}

/// Leaves the connection as it was. All three requests are sent at once, so that holds even if this is dropped.
pub async fn between<T>(
    connection: &Connection,
    is_prepared: bool,
    ask: impl Future<Output = Result<T, Trouble>>,
) -> Result<T, Trouble> {
    let (begin, end) = match is_prepared {
        true => ("BEGIN", "ROLLBACK"),
        false => ("SAVEPOINT amalgam_look", "ROLLBACK TO amalgam_look; RELEASE amalgam_look"),
    };
    let (client, begin) = (&connection.client, format!("{begin}; {AS_OURSELVES}"));
    let (begun, rows, ended) =
        tokio::join!(biased; client.batch_execute(&begin), ask, client.batch_execute(end));
    begun.and(ended)?;
    rows
}
