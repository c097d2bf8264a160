//! `audit-sql-cells SOCKET NAME DATABASE` serves cells as `../service.py` does, but makes no calls.

use amalgam::{Bytes, Error, Result};
use amalgam_postgres::{Database, Sql};
use serde_json::{Value, json};

/// More than the audit has transactions, because a history cannot show a wait for the pool.
const CONNECTIONS: usize = 150;

async fn handle(txn: Sql, request: Bytes) -> Result<Bytes> {
    let request: Value = serde_json::from_slice(&request).map_err(Error::rejected)?;
    let (writer, step) = (request["writer"].as_str(), &request["step"]);
    let (key, delta) = (step["key"].as_str(), step["delta"].as_i64());
    let row = if delta.is_some() {
        // One statement, because those of a transaction's parallel calls interleave.
        let add = "UPDATE cells SET writer = $2, value = old.value + $3
                   FROM (SELECT * FROM cells WHERE key = $1 FOR UPDATE) AS old
                   WHERE cells.key = old.key RETURNING old.writer, old.value";
        txn.query_one(add, &[&key, &writer, &delta]).await?
    } else {
        let lock = if step["unlocked"] == true { "" } else { "FOR SHARE" };
        let read = format!("SELECT writer, value FROM cells WHERE key = $1 {lock}");
        txn.query_one(&read, &[&key]).await?
    };
    let saw = json!([{"writer": row.get::<_, Option<&str>>(0), "value": row.get::<_, i64>(1)}]);
    Ok(saw.to_string().into())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, socket, name, database] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(Error::rejected("give a socket, a name and a database"));
    };
    let database = Database::new(database)?.with_connections(CONNECTIONS);
    match amalgam_postgres::serve(socket, name, database, handle).await? {}
}
