//! What the books start with, and the checks on them.

use std::collections::HashMap;

use amalgam::{Caller, Host, HostId};
use amalgam_postgres::tokio_postgres::{Client, Config, NoTls};
use anyhow::{Result, ensure};

use crate::{
    billing::{PRICE, SCHEMA},
    shops::{Answer, Order},
};

pub const SKUS: [&str; 3] = ["tea", "rope", "salt"];
/// At each bank. One more, who has no money, orders too.
pub const ACCOUNTS: u64 = 4;
const CRATES_EACH: i64 = 1_000_000;
const BALANCE_EACH: i64 = 100_000_000;

pub async fn open_accounts(bank: &Config) -> Result<()> {
    let accounts = format!(
        "INSERT INTO accounts SELECT 'c' || n, CASE WHEN n < {ACCOUNTS} THEN {BALANCE_EACH} ELSE 0 END
         FROM generate_series(0, {ACCOUNTS}) n"
    );
    Ok(connect(bank).await?.batch_execute(&format!("{SCHEMA}; {accounts}")).await?)
}

pub async fn stock_warehouses(owner: &Host) -> Result<()> {
    let stock = |mut txn: Caller| async move {
        for (host, sku) in (0..owner.hosts()).flat_map(|host| SKUS.map(|sku| (host, sku))) {
            txn.call(host, "inventory", format!("add {sku} {CRATES_EACH}")).await?;
        }
        Ok(())
    };
    Ok(owner.transact(stock).await?)
}

/// Three figures from all hosts, read in one transaction. Each is a count of crates.
#[derive(Debug, Default)]
pub struct Totals {
    pub shipped: i64,
    invoiced: i64,
    paid_for: i64,
}

impl Totals {
    pub async fn read(owner: &Host) -> amalgam::Result<Self> {
        let read = |mut txn: Caller| async move {
            let mut totals = Self::default();
            for host in 0..owner.hosts() {
                let bank = ask(&mut txn, host, "billing", "totals".into()).await?;
                totals.paid_for += (ACCOUNTS as i64 * BALANCE_EACH - bank[0]) / PRICE;
                totals.invoiced += bank[1];
                for sku in SKUS {
                    let stock = ask(&mut txn, host, "inventory", format!("count {sku}")).await?;
                    totals.shipped += CRATES_EACH - stock[0];
                }
            }
            Ok(totals)
        };
        owner.transact(read).await
    }

    pub fn check(&self) -> Result<()> {
        let balance = self.shipped == self.invoiced && self.invoiced == self.paid_for;
        ensure!(balance, "the books do not balance: {self:?}");
        Ok(())
    }
}

/// How many invoices a new transaction finds for an order.
pub async fn invoices(owner: &Host, order: &Order) -> amalgam::Result<i64> {
    let request = &format!("invoices {}", order.id);
    let count =
        |mut txn| async move { ask(&mut txn, order.bank, "billing", request.clone()).await };
    Ok(owner.transact(count).await?[0])
}

/// Compares what customers were told with PostgreSQL's own tables.
pub async fn check_invoices(banks: &[Config], answers: &[(u64, Answer)]) -> Result<()> {
    let mut counts = HashMap::<i64, u32>::new();
    for bank in banks {
        for row in connect(bank).await?.query("SELECT number FROM invoices", &[]).await? {
            *counts.entry(row.get(0)).or_default() += 1;
        }
    }
    for &(id, answer) in answers {
        let count = counts.remove(&(id as i64)).unwrap_or(0);
        let fits = matches!(
            (answer, count),
            (Answer::Confirmed | Answer::Unknown, 1) | (Answer::Refused | Answer::Unknown, 0)
        );
        ensure!(fits, "order {id} was {answer:?}, and has {count} invoices");
    }
    ensure!(counts.is_empty(), "nobody placed these orders: {counts:?}");
    Ok(())
}

pub async fn count_prepared(banks: &[Config]) -> Result<usize> {
    let mut count = 0;
    for bank in banks {
        count += connect(bank).await?.query("SELECT FROM pg_prepared_xacts", &[]).await?.len();
    }
    Ok(count)
}

async fn ask(
    txn: &mut Caller,
    host: HostId,
    service: &str,
    request: String,
) -> amalgam::Result<Vec<i64>> {
    let reply = txn.call(host, service, request).await?;
    let number = |word: &str| word.parse().map_err(amalgam::Error::veto);
    String::from_utf8_lossy(&reply).split(' ').map(number).collect()
}

async fn connect(bank: &Config) -> Result<Client> {
    let (client, connection) = bank.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}
