//! Keeps a statement that needs a table's lock from queueing behind a vacuum or an index build.
//!
//! Those let writers work, but a request that waits for them does not: every later writer queues behind it. So such a
//! statement waits outside PostgreSQL's queue. It does queue for an ordinary autovacuum, since that ends it. And it
//! does so if the maintenance may be waiting for a transaction here, so that the detectors can see a cycle.

use std::time::Duration;

use crate::{connection::Trouble, lock, locking::Locking};

const PAUSE: Duration = Duration::from_millis(50);

/// `$1` has the pids of the parts. Autovacuum has no user, and is never ended if the table is old enough for a forced one.
const IS_UNDER_WAY: &str = "
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock' OR NOT granted)
    SELECT FROM locks held JOIN pg_class t ON t.oid = relation
    WHERE granted AND pid <> ALL($1::int[]) AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND coalesce(pg_partition_root(t.oid)::oid, t.oid) = $TABLE::oid
      AND ((SELECT usesysid FROM pg_stat_get_activity(pid)) IS NOT NULL OR EXISTS (
          SELECT FROM (VALUES ('autovacuum_freeze_max_age', age(relfrozenxid)),
                              ('autovacuum_multixact_freeze_max_age', mxid_age(relminmxid))) AS ages (name, age)
          WHERE age > least(current_setting(name)::int, (
              SELECT option_value::int FROM pg_options_to_table(reloptions) WHERE option_name = name))))
      AND NOT EXISTS (
          SELECT FROM locks WHERE pid = held.pid AND waitstart < clock_timestamp() - interval '1 s'
             AND pg_blocking_pids(pid) && ($1 || 0 || ARRAY(SELECT pid FROM locks WHERE NOT granted)))";

impl Locking<'_> {
    /// Before any wait it runs `opening`, which frees the statement's own locks.
    pub async fn wait_for_maintenance(&self, table: u32, opening: &str) -> Result<(), Trouble> {
        let question = &IS_UNDER_WAY.replace("$TABLE", &table.to_string());
        let is_under_way = async || {
            let parts = Vec::from_iter(lock(&self.adapter.parts).values().cloned());
            let pids =
                Vec::from_iter(parts.iter().filter_map(|it| Some(it.activity().backend?.pid)));
            // If it cannot be asked, the lock is merely waited for in the queue.
            let rows = self.adapter.watch.lookout.ask(self.adapter, question, &pids).await;
            rows.is_ok_and(|it| !it.is_empty())
        };
        if !is_under_way().await {
            return Ok(());
        }
        self.command(opening).await?;
        self.wait(async {
            while is_under_way().await {
                tokio::time::sleep(PAUSE).await;
            }
        })
        .await
    }
}
