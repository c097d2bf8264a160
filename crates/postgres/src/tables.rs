//! Takes the locks on whole tables that a statement has turned out to need.
//!
//! A writer has by then waited its turn for the table once, in its trial. Undoing that gives the lock to those who
//! queued behind it, and puts the writer at the back. It could not keep that lock, or any two such writers would
//! deadlock. So whoever gets a table in the way of an earlier statement lets go at once, and queues behind that.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::{Instant, sleep};

use crate::{
    claims::Claim,
    connection::Trouble,
    lock,
    locking::Locking,
    part::Part,
    query::Query,
    relation::{CATALOG, LARGE_OBJECTS, Relation},
};

const METRIC: &str = "amalgam_postgres_table_locks_total";

/// For an earlier statement's request to reach the queue, which it has all but done.
const PATIENCE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(1);

/// Nothing if that backend does not wait.
const IS_IN_ITS_WAY: &str =
    "SELECT bool_or(pid = pg_backend_pid()) FROM unnest(pg_blocking_pids($1)) pid";

/// Every part locks them in this order.
pub type Tables = BTreeMap<Relation, Need>;

/// What a transaction does with a table.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// It reads a materialized view. `LOCK` takes none, but any query's own lock keeps a refresh out.
    View,
    Read,
    Write,
    /// It gives the table an heir, whose rows no lock on a key or a value would cover.
    Alone,
}

impl Locking<'_> {
    /// Undoes the savepoint and ends it. Then takes these locks, which stay.
    pub async fn undo_and_lock(&self, query: Query<'_>, tables: &Tables) -> Result<(), Trouble> {
        self.part.rows.next_epoch();
        if tables.is_empty() {
            return self.command("ROLLBACK TO amalgam; RELEASE amalgam").await;
        }
        self.report(query, tables);
        let tables = &self.part.upgrades.strengthen(tables);
        // A reader that has found a key absent may be about to insert it, and would then wait for this lock.
        if self.adapter.claims.has_absences() {
            self.command("ROLLBACK TO amalgam").await?;
            let written =
                tables.iter().filter(|it| *it.1 == Need::Write).map(|it| Claim::any(it.0));
            let written = written.collect();
            self.wait(self.claimant().wait_for(written)).await?;
        }
        lock(&self.part.tables_asked).clone_from(tables);
        let mut opening = "ROLLBACK TO amalgam";
        for (table, &need) in tables {
            let take = match need {
                // Only a superuser may lock these, so each goes by one key that no row has.
                _ if [LARGE_OBJECTS, CATALOG].contains(table) => {
                    self.command(opening).await?;
                    let all = Claim::absence(table, std::iter::empty(), need == Need::Write);
                    self.claim_absences(vec![all], &Default::default()).await?;
                    lock(&self.part.tables_asked).remove(table);
                    continue;
                }
                Need::View => format!("EXPLAIN SELECT FROM {table}"),
                Need::Read => format!("LOCK {table} IN SHARE MODE"),
                // Two writers that each took SHARE would then wait for each other.
                Need::Write => format!("LOCK {table} IN SHARE ROW EXCLUSIVE MODE"),
                Need::Alone => format!("LOCK {table} IN EXCLUSIVE MODE"),
            };
            Box::pin(self.wait_for_maintenance(table.id, opening)).await?;
            self.command(&format!("{opening}; {take}")).await?;
            // Only once, since it may also be in the way by a lock that it had before.
            if self.has_passed_a_writer(table).await? {
                self.command(&format!("ROLLBACK TO amalgam; {take}")).await?;
            }
            lock(&self.part.tables_asked).remove(table);
            opening = "RELEASE amalgam; SAVEPOINT amalgam";
        }
        self.command("RELEASE amalgam").await
    }

    /// Counts these locks, and logs their statement the first time.
    fn report(&self, query: Query<'_>, tables: &Tables) {
        let service = &self.adapter.place.service;
        for table in tables.keys() {
            metrics::counter!(METRIC, "service" => service.clone(), "table" => table.to_string())
                .increment(1);
        }
        if !self.adapter.texts.parse(query.text).is_reported.swap(true, Relaxed) {
            let (tables, statement) =
                (Vec::from_iter(tables.keys().map(|it| &it.name)), format!("{:.1000}", query.text));
            tracing::warn!(
                service,
                ?tables,
                statement,
                "a statement locks whole tables, and stops their writers"
            );
        }
    }

    async fn has_passed_a_writer(&self, table: &Relation) -> Result<bool, Trouble> {
        let (began, until) = (self.part.activity().busy_since, Instant::now() + PATIENCE);
        let is_asking = |part: &Arc<Part>| {
            lock(&part.tables_asked).get(table) == Some(&Need::Write)
                && part.activity().busy_since.is_some_and(|it| Some(it) < began)
        };
        let parts = Vec::from_iter(lock(&self.adapter.parts).values().cloned());
        let mut has_passed = false;
        for writer in parts {
            while let Some(backend) = writer.activity().backend
                && is_asking(&writer)
                && Instant::now() < until
            {
                if let Some::<bool>(is_in_its_way) =
                    self.connection.value(IS_IN_ITS_WAY, &[&backend.pid]).await?
                {
                    has_passed |= is_in_its_way;
                    break;
                }
                sleep(PAUSE).await;
            }
        }
        Ok(has_passed)
    }
}
