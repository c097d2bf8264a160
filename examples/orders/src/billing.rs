//! Billing, in PostgreSQL. A whole service: it has no code for commit, recovery or deadlocks.

use std::{convert::Infallible, path::Path};

use amalgam::{Bytes, Error, HostId, Result};
use amalgam_postgres::{Database, Sql};

/// The same service, for `amalgam postgres`.
pub const IN_PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/billing.py");

/// What a crate costs.
pub const PRICE: i64 = 10;

/// An order's number is not a key, so that one that was billed twice would show.
pub const SCHEMA: &str = "
    CREATE TABLE accounts (customer text PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE invoices (number bigint NOT NULL, customer text, sku text, crates bigint NOT NULL);
    CREATE INDEX ON invoices (number)";

/// Serves `charge NUMBER CUSTOMER SKU CRATES`, `invoices NUMBER` and `totals`. `home` is the host for which
/// the database was made.
pub async fn serve(socket: &Path, address: &str, home: HostId) -> Result<Infallible> {
    let database = Database::new(address)?.adopted_by(&format!("billing@{home}"));
    amalgam_postgres::serve(socket, "billing", database, handle).await
}

async fn handle(mut txn: Sql, request: Bytes) -> Result<Bytes> {
    let request = String::from_utf8_lossy(&request);
    let whole = |word: &str| word.parse::<i64>().map_err(Error::rejected);
    let reply = match request.split(' ').collect::<Vec<_>>()[..] {
        ["charge", number, customer, sku, crates] => {
            charge(&mut txn, whole(number)?, customer, sku, whole(crates)?).await?.to_string()
        }
        ["invoices", number] => invoices(&mut txn, whole(number)?).await?.to_string(),
        ["totals"] => totals(&mut txn).await?,
        _ => return Err(Error::rejected("try: charge, invoices, totals")),
    };
    Ok(reply.into())
}

async fn charge(txn: &mut Sql, number: i64, customer: &str, sku: &str, crates: i64) -> Result<i64> {
    let debit = "UPDATE accounts SET balance = balance - $2 WHERE customer = $1 RETURNING balance";
    let account = txn.query_opt(debit, &[&customer, &crates.saturating_mul(PRICE)]).await?;
    let account = account.ok_or_else(|| Error::rejected("there is no such customer"))?;
    let invoice = "INSERT INTO invoices VALUES ($1, $2, $3, $4)";
    txn.execute(invoice, &[&number, &customer, &sku, &crates]).await?;
    Ok(account.get("balance"))
}

/// This locks both tables until the transaction votes, so its figures fit those of other hosts.
async fn totals(txn: &mut Sql) -> Result<String> {
    let totals = "SELECT (SELECT sum(balance) FROM accounts) || ' ' || coalesce(sum(crates), 0)
                  FROM invoices";
    Ok(txn.query_one(totals, &[]).await?.get(0))
}

/// This figure need fit no other, so it is not worth stopping those who write invoices.
async fn invoices(txn: &mut Sql, number: i64) -> Result<i64> {
    let count = "SELECT count(*) FROM invoices WHERE number = $1";
    Ok(txn.unlocked().query_one(count, &[&number]).await?.get(0))
}
