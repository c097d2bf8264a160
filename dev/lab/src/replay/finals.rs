//! The last look at every cell that was written, in ordinary transactions of many reads each.

use std::{path::PathBuf, time::Duration};

use amalgam::Host;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;

use super::{Sink, recorder::Written};
use crate::{
    cells,
    history::{CellId, Final, Key},
};

const BATCH_KEYS_MAX: usize = 2048;
const BATCH_BYTES_MAX: usize = 512 << 10;
const BATCHES_AT_ONCE: usize = 32;

/// Reads what can be read, and then fails if that was not all.
pub async fn read(
    written: Written,
    sockets: &[(u16, PathBuf)],
    patience: Duration,
    sink: &mut impl Sink,
) -> Result<()> {
    let mut hosts = FxHashMap::default();
    for (host, socket) in sockets {
        if let Ok(Ok(connected)) = tokio::time::timeout(patience, Host::connect(socket)).await {
            hosts.insert(*host, connected.with_timeout(patience).with_patience(patience));
        }
    }
    let any = hosts.values().next().context("no host is up for the final reads")?;
    let services: Vec<(_, Vec<Key>)> =
        written.into_iter().map(|(place, keys)| (place, keys.into_iter().collect())).collect();
    let read_service = async |&((host, service), ref keys): &((u16, u16), Vec<Key>)| {
        let finals = read_service(hosts.get(&host).unwrap_or(any), host, service, keys).await;
        finals.with_context(|| {
            format!("cannot read the final cells of host {host}, service {service}")
        })
    };
    let mut results = stream::iter(&services).map(read_service).buffer_unordered(BATCHES_AT_ONCE);
    let mut complete = Ok(());
    while let Some(result) = results.next().await {
        match result {
            Ok(finals) => finals.into_iter().try_for_each(|cell| sink.final_cell(cell))?,
            Err(error) => complete = complete.and(Err(error)),
        }
    }
    complete
}

async fn read_service(owner: &Host, host: u16, service: u16, keys: &[Key]) -> Result<Vec<Final>> {
    let longest = keys.iter().map(|key| key.len() + 4).max().unwrap_or(1);
    let mut finals = Vec::with_capacity(keys.len());
    for keys in keys.chunks(BATCH_KEYS_MAX.min(BATCH_BYTES_MAX / longest)) {
        let read = |caller| async move { cells::read_many(&caller, host, service, keys).await };
        let seen = owner.transact(read).await?;
        ensure!(seen.len() == keys.len(), "{} cells came for {} keys", seen.len(), keys.len());
        let cells = keys.iter().map(|key| CellId { host, service, key: key.clone() });
        finals.extend(cells.zip(seen).map(|(cell, saw)| Final { cell, saw }));
    }
    Ok(finals)
}
