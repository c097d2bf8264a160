//! `audit-sql-cells SOCKET NAME DATABASE HOME` serves cells as `../service.py` does, but makes no calls.

use amalgam::{Bytes, Error, Result};
use amalgam_postgres::{Database, Sql};
use serde_json::{Value, json};

/// More than the audit has transactions, because a history cannot show a wait for the pool.
const CONNECTIONS: usize = 150;

async fn handle(mut txn: Sql, request: Bytes) -> Result<Bytes> {
    let request: Value = serde_json::from_slice(&request).map_err(Error::rejected)?;
    let (writer, step) = (request["writer"].as_str(), &request["step"]);
    let (key, delta) = (step["key"].as_str(), step["delta"].as_i64());
    if step["role"] == true {
        txn.execute("SET LOCAL ROLE tenant", &[]).await?;
    }
    let row = if step["plain"] == true {
        let add = "UPDATE cells SET value = value + $2 WHERE key = $1 RETURNING writer, value - $2";
        Some(txn.query_one(add, &[&key, &delta]).await?)
    } else if delta.is_some() {
        if step["inserts"] == true {
            txn.execute("INSERT INTO cells VALUES ($1) ON CONFLICT DO NOTHING", &[&key]).await?;
        }
        // One statement, because those of a transaction's parallel calls interleave. It locks its
        // row by itself, and a history could not show a wait for the whole table.
        let add = "UPDATE cells SET writer = $2, value = old.value + $3
                   FROM (SELECT * FROM cells WHERE key = $1 FOR UPDATE) AS old
                   WHERE cells.key = old.key RETURNING old.writer, old.value";
        Some(txn.unlocked().query_one(add, &[&key, &writer, &delta]).await?)
    } else {
        let lock = if step["unlocked"] == true { "" } else { "FOR SHARE" };
        let search = if step["scans"] == true { "key || ''" } else { "key" };
        let read = format!("SELECT writer, value FROM cells WHERE {search} = $1 {lock}");
        txn.query_opt(&read, &[&key]).await?
    };
    if step["misstep"] == "rolls back" {
        // As code that cleans up does, it ignores the error.
        _ = txn.execute("ROLLBACK", &[]).await;
        return Ok(Bytes::from_static(b"null"));
    }
    let (writer, value) = row.map_or((None::<String>, 0_i64), |row| (row.get(0), row.get(1)));
    let saw = json!([{"writer": writer, "value": value}]);
    Ok(saw.to_string().into())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, socket, name, database, home] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err(Error::rejected(
            "give a socket, a name, a database and the host that it was made for",
        ));
    };
    let database = Database::new(database)?.with_connections(CONNECTIONS);
    let mut database = database.adopted_by(&format!("{name}@{home}"));
    if let Ok(tenure) = std::env::var("TAKEN_OVER_FROM") {
        database = database.taken_over_from(&tenure);
    }
    match amalgam_postgres::serve(socket, name, database, handle).await? {}
}
