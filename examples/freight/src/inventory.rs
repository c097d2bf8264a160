//! A warehouse's stock. A whole recoverable service, with no recovery code.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Bytes, Error, Result,
    store::{self, Access, Durability},
};

use crate::text::{number, stored, words};

const USAGE: &str =
    "try: count SKU, add SKU CRATES, take SKU CRATES, load SKU CRATES, unload SKU CRATES";

/// Serves `count SKU`, `add SKU CRATES` and `take SKU CRATES`. Each replies with the new stock.
///
/// `load SKU CRATES` and `unload SKU CRATES` take and add without telling the stock. So they need not
/// wait for each other, however many ships want the same goods.
///
/// It has early locks, so thousands of plans a second may `take` the same goods too.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    store::serve(socket, "inventory", Durability::Recoverable.with_early_locks(), handle).await
}

async fn handle(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let stock = match words(&request)?[..] {
        ["count", sku] => stored(txn.get(sku).await?)?,
        ["add", sku, crates] => adjust(&mut txn, sku, number(crates)?, u64::checked_add).await?,
        ["take", sku, crates] => adjust(&mut txn, sku, number(crates)?, u64::checked_sub).await?,
        ["load", sku, crates] => return shift(&mut txn, sku, -signed(crates)?).await,
        ["unload", sku, crates] => return shift(&mut txn, sku, signed(crates)?).await,
        _ => return Err(Error::rejected(USAGE)),
    };
    Ok(stock.to_string().into())
}

async fn adjust(
    txn: &mut Access,
    sku: &str,
    by: u64,
    how: fn(u64, u64) -> Option<u64>,
) -> Result<u64> {
    let old = stored(txn.get_for_update(sku).await?)?;
    let new =
        how(old, by).ok_or_else(|| Error::rejected(format!("{old} of {sku} are in stock")))?;
    txn.put(sku, new.to_string()).await?;
    Ok(new)
}

async fn shift(txn: &mut Access, sku: &str, crates: i64) -> Result<Bytes> {
    match txn.add(sku, crates, 0..).await? {
        true => Ok("done".into()),
        false => Err(Error::rejected(format!("{} of {sku} are in stock", txn.count(sku).await?))),
    }
}

fn signed(crates: &str) -> Result<i64> {
    number(crates)?.try_into().map_err(|_| Error::rejected("no ship holds that many crates"))
}
