//! The company's one transaction: move cargo, take the money, and file the papers.

use amalgam::{Caller, HostId, Result};
use futures::try_join;

use crate::{
    names,
    text::{number, word},
};

/// What it costs to ship one crate.
pub const DOLLARS_PER_CRATE: u64 = 25;

/// The account, at every port, of the company itself.
pub const CARRIER: &str = "tidewater";

/// Some crates that a customer wants moved.
#[derive(Clone, Debug)]
pub struct Order<'a> {
    /// Names its bill of lading.
    pub number: u64,
    /// Pays from an account at the port of origin.
    pub customer: &'a str,
    /// What is in the crates.
    pub sku: &'a str,
    /// How many.
    pub crates: u64,
    /// The port of origin.
    pub from: &'a str,
    /// The port of destination, where the carrier is paid and the bill of lading is filed.
    pub to: &'a str,
}

/// Ships an order through seven servers on up to three hosts. `directory` lists copies of the name
/// server, nearest first.
pub async fn ship(txn: &mut Caller, directory: &[HostId], order: &Order<'_>) -> Result<()> {
    let Order { number: order_number, customer, sku, crates, from, to } = order;
    let (customer, sku) = (word(customer)?, word(sku)?);
    // Two functions that run side by side need a flow each.
    let mut beside = txn.clone();
    let (origin, destination) =
        try_join!(names::lookup(txn, directory, from), names::lookup(&mut beside, directory, to))?;
    let dollars = crates * DOLLARS_PER_CRATE;
    let bill = format!("{crates} {sku} from {from} to {to} for {customer}");
    try_join!(
        txn.call(origin, "cranes", "borrow"),
        txn.call(origin, "inventory", format!("load {sku} {crates}")),
        txn.call(destination, "inventory", format!("unload {sku} {crates}")),
        txn.call(origin, "billing", format!("pay {customer} {dollars} {destination} {CARRIER}")),
        txn.call(destination, "files", format!("append bill-{order_number} {bill}")),
    )?;
    Ok(())
}

/// The crates of one kind at one host. The call is created at once, so several can run side by side.
pub fn stock(
    txn: &mut Caller,
    host: HostId,
    sku: &str,
) -> impl Future<Output = Result<u64>> + use<> {
    let count = word(sku).map(|sku| txn.call(host, "inventory", format!("count {sku}")));
    async { number(count?.await?) }
}

/// The dollars in one account at one host.
pub fn balance(
    txn: &mut Caller,
    host: HostId,
    account: &str,
) -> impl Future<Output = Result<u64>> + use<> {
    let balance = word(account).map(|it| txn.call(host, "billing", format!("balance {it}")));
    async { number(balance?.await?) }
}
