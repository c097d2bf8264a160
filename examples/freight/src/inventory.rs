//! A warehouse's stock. A whole recoverable service, with no recovery code.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Bytes, Error, Result,
    store::{self, Access, Durability},
};

use crate::text::{number, stored, words};

/// Serves `count SKU`, `add SKU CRATES` and `take SKU CRATES`. Each replies with the new stock.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    store::serve(socket, "inventory", Durability::Recoverable, handle).await
}

async fn handle(txn: Access, request: Bytes) -> Result<Bytes> {
    let stock = match words(&request)?[..] {
        ["count", sku] => stored(txn.get(sku).await?)?,
        ["add", sku, crates] => adjust(&txn, sku, number(crates)?, u64::checked_add).await?,
        ["take", sku, crates] => adjust(&txn, sku, number(crates)?, u64::checked_sub).await?,
        _ => return Err(Error::rejected("try: count SKU, add SKU CRATES, take SKU CRATES")),
    };
    Ok(stock.to_string().into())
}

async fn adjust(txn: &Access, sku: &str, by: u64, how: fn(u64, u64) -> Option<u64>) -> Result<u64> {
    let old = stored(txn.get_for_update(sku).await?)?;
    let new =
        how(old, by).ok_or_else(|| Error::rejected(format!("{old} of {sku} are in stock")))?;
    txn.put(sku, new.to_string()).await?;
    Ok(new)
}
