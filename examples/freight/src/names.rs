//! A name server. Volatile: it never writes to a disk, and survives by having copies.
//!
//! All copies change in one transaction, so no two ever disagree. One that has restarted knows
//! nothing, and a lookup goes on to the next.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Bytes, Caller, Error, HostId, Result,
    store::{self, Access, Durability},
};
use futures::future::try_join_all;

use crate::text::{word, words};

/// Serves `bind NAME VALUE` and `lookup NAME`, which replies with nothing for an unknown name.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    store::serve(socket, "names", Durability::Volatile, handle).await
}

async fn handle(mut txn: Access, request: Bytes) -> Result<Bytes> {
    match words(&request)?[..] {
        ["bind", name, value] => txn.put(name, value).await.map(|()| Bytes::new()),
        ["lookup", name] => Ok(txn.get(name).await?.unwrap_or_default()),
        _ => Err(Error::rejected("try: bind NAME VALUE, lookup NAME")),
    }
}

/// Says on every copy that `host` serves `name`.
pub async fn bind(txn: &mut Caller, copies: &[HostId], name: &str, host: HostId) -> Result<()> {
    let name = word(name)?;
    let bind = |&copy| txn.call(copy, "names", format!("bind {name} {host}"));
    try_join_all(copies.iter().map(bind)).await.map(drop)
}

/// The host that serves `name`, from the first copy that knows.
pub async fn lookup(txn: &mut Caller, copies: &[HostId], name: &str) -> Result<HostId> {
    let name = word(name)?;
    for &copy in copies {
        let reply = txn.call(copy, "names", format!("lookup {name}")).await?;
        if let [host] = words(&reply)?[..] {
            return host.parse().map_err(Error::rejected);
        }
    }
    Err(Error::rejected(format!("nobody has heard of {name}")))
}
