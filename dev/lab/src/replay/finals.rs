//! The last look at every cell that was written, in ordinary transactions of many reads each.

use std::{iter::zip, path::PathBuf, time::Duration};

use amalgam::Host;
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, future::try_join_all, stream};
use rustc_hash::FxHashMap;

use super::{Sink, recorder::Written};
use crate::{
    cells,
    history::{CellId, Final, Key},
};

const BATCH_KEYS_MAX: usize = 2048;
const BATCH_BYTES_MAX: usize = 512 << 10;
const BATCHES_AT_ONCE: usize = 32;
const HOSTS_AT_ONCE: usize = 8;

/// Those of one service.
struct Cells {
    host: u16,
    service: u16,
    keys: Vec<Key>,
}

/// Reads what can be read, and then fails if that was not all.
pub async fn read(
    written: Written,
    sockets: &[(u16, PathBuf)],
    all_hosts: u16,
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
    let mut services: Vec<Cells> = written
        .into_iter()
        .map(|((host, service), keys)| Cells { host, service, keys: keys.into_iter().collect() })
        .collect();
    // Each of many machines has written a few cells of nearly every service. So it asks a host for all
    // at once, and begins with its own, lest all ask the same.
    let is_share = sockets.len() < all_hosts.into();
    services.sort_by_key(|it| it.host.wrapping_sub(sockets[0].0));
    let groups = services.chunk_by(|a, b| is_share && a.host == b.host);
    let read_group = async |group: &[Cells]| {
        let Cells { host, service, .. } = group[0];
        read_group(hosts.get(&host).unwrap_or(any), group).await.with_context(|| {
            let others = if group.len() > 1 { " and others" } else { "" };
            format!("cannot read the final cells of host {host}, service {service}{others}")
        })
    };
    let at_once = if is_share { HOSTS_AT_ONCE } else { BATCHES_AT_ONCE };
    let mut results = stream::iter(groups).map(read_group).buffer_unordered(at_once);
    let mut complete = Ok(());
    while let Some(result) = results.next().await {
        match result {
            Ok(finals) => finals.into_iter().try_for_each(|cell| sink.final_cell(cell))?,
            Err(error) => complete = complete.and(Err(error)),
        }
    }
    complete
}

/// Each transaction takes the next keys of every service that has any left.
async fn read_group(owner: &Host, group: &[Cells]) -> Result<Vec<Final>> {
    let longest = group.iter().flat_map(|it| &it.keys).map(|key| key.len() + 4).max().unwrap_or(1);
    let each = (BATCH_KEYS_MAX.min(BATCH_BYTES_MAX / longest) / group.len()).max(1);
    let mut chunks: Vec<_> = group.iter().map(|it| (it, it.keys.chunks(each))).collect();
    let mut finals = Vec::new();
    loop {
        let next = chunks.iter_mut().filter_map(|(it, keys)| Some((*it, keys.next()?)));
        let batch = &Vec::from_iter(next);
        if batch.is_empty() {
            return Ok(finals);
        }
        let read = |caller| async move {
            let calls =
                batch.iter().map(|(it, keys)| cells::read_many(&caller, it.host, it.service, keys));
            try_join_all(calls).await
        };
        for (&(&Cells { host, service, .. }, keys), seen) in zip(batch, owner.transact(read).await?)
        {
            ensure!(seen.len() == keys.len(), "{} cells came for {} keys", seen.len(), keys.len());
            let cells = keys.iter().map(|key| CellId { host, service, key: key.clone() });
            finals.extend(cells.zip(seen).map(|(cell, saw)| Final { cell, saw }));
        }
    }
}
