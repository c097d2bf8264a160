//! An owner on an edge host, which may crash at any moment and must not bill twice.
//!
//! It works through numbered orders. Before each commit it saves a bookmark: the order, and the receipt
//! of the transaction that is about to ship it. After a crash, that transaction's outcome says
//! whether to go on with the next order or try the same one again.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use amalgam::{Error, Host, Receipt};
use anyhow::{Context, Result};

use crate::shipping::{Order, ship};

/// Ships each of `orders` exactly once, however often this is interrupted and run again with the
/// same `bookmark` file.
pub async fn ship_all(host: &Host, bookmark: &Path, orders: &[Order<'_>]) -> Result<()> {
    let first = match load(bookmark).with_context(|| bookmark.display().to_string())? {
        None => 0,
        Some((index, receipt)) if host.resolve_receipt(receipt).await? => index + 1,
        Some((index, _)) => index,
    };
    for (index, order) in orders.iter().enumerate().skip(first) {
        host.transact(|mut txn| async move {
            ship(&mut txn, &[host.id()], order).await?;
            save(bookmark, index, txn.receipt().await?).map_err(Error::veto)
        })
        .await?;
    }
    Ok(())
}

fn load(bookmark: &Path) -> Result<Option<(usize, Receipt)>> {
    let text = match fs::read_to_string(bookmark) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => text?,
    };
    let (index, receipt) = text.trim_end().split_once(' ').context("not a bookmark")?;
    Ok(Some((index.parse()?, receipt.parse()?)))
}

fn save(bookmark: &Path, index: usize, receipt: Receipt) -> io::Result<()> {
    let draft = std::path::absolute(bookmark)?.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(format!("{index} {receipt}\n").as_bytes())?;
    file.sync_all()?;
    fs::rename(&draft, bookmark)?;
    File::open(draft.parent().unwrap_or(&draft))?.sync_all()
}
