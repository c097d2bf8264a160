//! One connection to one instance: all the SQL is here.
//!
//! Locks are advisory ones. Unlike row locks they cover a cell that has no row yet, queue fairly,
//! and cost a reader no write. A session is always inside a transaction, since the statement that
//! ends one begins the next; so `BEGIN` is never waited for.

use std::{hash::BuildHasher, time::Duration};

use anyhow::{Context, Result, anyhow};
use futures::future::{try_join, try_join_all};
use rustc_hash::FxBuildHasher;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, Config, NoTls, Row, Statement};

use crate::{
    history::{AttemptId, Cell, CellId, Header},
    trace::Op,
};

const STANDBY_PATIENCE: Duration = Duration::from_secs(60);

pub struct Session {
    client: Client,
    /// For each service.
    tables: Vec<Table>,
    /// Makes the end of this transaction wait for the standbys, or is empty if there are none.
    await_standbys: &'static str,
}

struct Table {
    read: Statement,
    add: Statement,
}

/// Waits until so many standbys count towards each instance's commits.
pub async fn wait_for_standbys(configs: &[Config], standbys: usize) -> Result<()> {
    const VOTERS: &str =
        "SELECT FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'";
    let wait = async |config| {
        let client = connect(config).await?;
        while client.query(VOTERS, &[]).await?.len() < standbys {
            sleep(Duration::from_millis(20)).await;
        }
        anyhow::Ok(())
    };
    let waited = timeout(STANDBY_PATIENCE, try_join_all(configs.iter().map(wait))).await;
    waited.context("the standbys did not connect")?.map(drop)
}

pub async fn create_tables(configs: &[Config], header: &Header) -> Result<()> {
    let mut script = "CREATE TABLE decisions (attempt text);".to_owned();
    for n in 0..header.services.len() as u16 {
        let unlogged = if header.is_volatile(n) { "UNLOGGED" } else { "" };
        // The read is a function, so that it takes its snapshot after it has got its lock.
        script += &format!(
            "CREATE {unlogged} TABLE cells{n} (
                 key text PRIMARY KEY, writer text, value bigint, replaced text, payload bytea
             ) WITH (fillfactor = 90);
             CREATE FUNCTION read{n}(lock bigint, wanted text, OUT author text, OUT total bigint) AS $$
             BEGIN
                 author := pg_advisory_xact_lock_shared(lock);
                 SELECT writer, value INTO author, total FROM cells{n} WHERE key = wanted;
             END $$ LANGUAGE plpgsql;"
        );
    }
    let create = async |config| anyhow::Ok(connect(config).await?.batch_execute(&script).await?);
    try_join_all(configs.iter().map(create)).await.map(drop)
}

async fn connect(config: &Config) -> Result<Client> {
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

impl Session {
    pub async fn open(config: &Config, header: &Header) -> Result<Self> {
        let client = connect(config).await?;
        let mut tables = Vec::new();
        for n in 0..header.services.len() {
            let read = format!("SELECT * FROM read{n}($1, $2)");
            let add = format!(
                "INSERT INTO cells{n} AS old
                 SELECT $2, $3, $4, NULL, $5 FROM pg_advisory_xact_lock($1)
                 ON CONFLICT (key) DO UPDATE
                 SET writer = $3, value = old.value + $4, replaced = old.writer, payload = $5
                 RETURNING replaced, value - $4"
            );
            let (read, add) = try_join(client.prepare(&read), client.prepare(&add)).await?;
            tables.push(Table { read, add });
        }
        let standbys = client.query_one("SHOW synchronous_standby_names", &[]).await?;
        let is_alone = standbys.try_get::<_, &str>(0)?.is_empty();
        let await_standbys = if is_alone { "" } else { "SET LOCAL synchronous_commit = on;" };
        client.batch_execute("BEGIN").await?;
        Ok(Self { client, tables, await_standbys })
    }

    /// Runs every statement once, so that no timed transaction pays for planning or cold caches.
    pub async fn warm_up(&self) -> Result<()> {
        for service in 0..self.tables.len() as u16 {
            // The add comes first, since sessions that upgraded at once would deadlock.
            for delta in [Some(0), None] {
                let op = Op { service, delta, ..Op::default() };
                self.run(&op, AttemptId { id: 0, try_index: 0 }).await?;
            }
        }
        Ok(self.client.batch_execute("ROLLBACK AND CHAIN").await?)
    }

    pub async fn run(&self, op: &Op, attempt: AttemptId) -> Result<Cell> {
        let Table { read, add } = &self.tables[usize::from(op.service)];
        let key = op.key.as_str();
        let lock = FxBuildHasher.hash_one((op.service, key)) as i64;
        cell(&match op.delta {
            None => self.client.query_one(read, &[&lock, &key]).await?,
            Some(delta) => {
                let (writer, payload) = (attempt.to_string(), vec![0_u8; op.bytes as usize]);
                self.client.query_one(add, &[&lock, &key, &writer, &delta, &payload]).await?
            }
        })
    }

    pub async fn prepare(&self, attempt: AttemptId) -> Result<()> {
        self.end(&format!("PREPARE TRANSACTION '{attempt}'")).await
    }

    /// Commits, and with the same force records that the attempt's prepared parts must follow.
    pub async fn commit_with_decision(&self, attempt: AttemptId) -> Result<()> {
        self.end(&format!("INSERT INTO decisions VALUES ('{attempt}'); COMMIT AND CHAIN")).await
    }

    pub async fn commit(&self) -> Result<()> {
        self.end("COMMIT AND CHAIN").await
    }

    /// A transaction that logged nothing waits for no standby.
    async fn end(&self, script: &str) -> Result<()> {
        Ok(self.client.batch_execute(&format!("{}{script}", self.await_standbys)).await?)
    }

    pub async fn commit_prepared(&self, attempt: AttemptId) -> Result<()> {
        let commit = format!("COMMIT PREPARED '{attempt}'");
        try_join(self.client.batch_execute(&commit), self.client.batch_execute("BEGIN")).await?;
        Ok(())
    }

    pub async fn all_cells(&self, host: u16) -> Result<Vec<(CellId, Cell)>> {
        let mut cells = Vec::new();
        for service in 0..self.tables.len() as u16 {
            let query = format!("SELECT writer, value, key FROM cells{service}");
            for row in self.client.query(&query, &[]).await? {
                let key = row.try_get::<_, &str>(2)?.into();
                cells.push((CellId { host, service, key }, cell(&row)?));
            }
        }
        Ok(cells)
    }
}

fn cell(row: &Row) -> Result<Cell> {
    let writer = row.try_get::<_, Option<&str>>(0)?.map(str::parse).transpose();
    let value = row.try_get::<_, Option<i64>>(1)?.unwrap_or(0);
    Ok(Cell { writer: writer.map_err(|error| anyhow!("{error}"))?, value })
}
