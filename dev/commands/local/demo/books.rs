//! What the company starts with, and the proof that it all is still there.

use amalgam::{Caller, Host, HostId};
use anyhow::{Result, ensure};
use freight::{
    names,
    shipping::{CARRIER, DOLLARS_PER_CRATE, Order, balance, stock},
};
use futures::future::try_join_all;

use super::{CARGO, CUSTOMERS, Ink, PORTS, every_host, paint, port};

const OPENING_CRATES: u64 = 500;
const OPENING_DOLLARS: u64 = 50_000;
pub const ALL_CRATES: u64 = (PORTS.len() * CARGO.len()) as u64 * OPENING_CRATES;
pub const ALL_DOLLARS: u64 = (PORTS.len() * CUSTOMERS.len()) as u64 * OPENING_DOLLARS;

/// Crates in stock, the customers' dollars, and the carrier's.
type Row = [u64; 3];

pub async fn open(host: &Host) -> Result<()> {
    let copies = &every_host().collect::<Vec<_>>();
    host.transact(|mut txn| async move {
        for host in every_host() {
            names::bind(&mut txn, copies, port(host), host).await?;
            for sku in CARGO {
                txn.call(host, "inventory", format!("add {sku} {OPENING_CRATES}")).await?;
            }
            for customer in CUSTOMERS {
                txn.call(host, "billing", format!("deposit {customer} {OPENING_DOLLARS}")).await?;
            }
        }
        Ok(())
    })
    .await?;
    println!("  The warehouses hold {ALL_CRATES} crates, and the customers ${ALL_DOLLARS}.");
    Ok(())
}

pub async fn audit(host: &Host, shipped: &[Order<'_>]) -> Result<()> {
    let (rows, bills) = host
        .transact(|txn| async move {
            let rows = try_join_all(every_host().map(|host| read_row(txn.clone(), host))).await?;
            let bills =
                try_join_all(shipped.iter().map(|order| is_filed_once(txn.clone(), order))).await?;
            Ok((rows, bills))
        })
        .await?;
    let total: Row = std::array::from_fn(|column| rows.iter().map(|row| row[column]).sum());
    println!("{}", paint(Ink::Faint, "                crates   customers $   carrier $"));
    for (name, [crates, customers, carrier]) in PORTS.into_iter().zip(rows).chain([("all", total)])
    {
        println!("  {name:<10}{crates:>10}{customers:>14}{carrier:>12}");
    }
    println!();
    let [crates, customers, carrier] = total;
    let moved: u64 = shipped.iter().map(|order| order.crates).sum();
    check(crates == ALL_CRATES, format!("All {ALL_CRATES} crates are there."))?;
    check(customers + carrier == ALL_DOLLARS, format!("All ${ALL_DOLLARS} is there."))?;
    let billed = format!("{moved} crates shipped at ${DOLLARS_PER_CRATE}: nobody paid twice.");
    check(carrier == moved * DOLLARS_PER_CRATE, billed)?;
    let filed = format!("Each of {} shipments has exactly one bill of lading.", shipped.len());
    check(bills.into_iter().all(|filed| filed), filed)
}

pub async fn read_row(mut txn: Caller, host: HostId) -> amalgam::Result<Row> {
    let crates = try_join_all(CARGO.map(|sku| stock(&mut txn, host, sku))).await?;
    let dollars = try_join_all(CUSTOMERS.map(|customer| balance(&mut txn, host, customer))).await?;
    Ok([crates.iter().sum(), dollars.iter().sum(), balance(&mut txn, host, CARRIER).await?])
}

async fn is_filed_once(mut txn: Caller, order: &Order<'_>) -> amalgam::Result<bool> {
    let host = names::lookup(&mut txn, &[0], order.to).await?;
    Ok(txn.call(host, "files", format!("pieces bill-{}", order.number)).await? == "1")
}

pub fn check(holds: bool, claim: String) -> Result<()> {
    ensure!(holds, "this should be true, and is not: {claim}");
    println!("  {} {claim}", paint(Ink::Green, "✓"));
    Ok(())
}
