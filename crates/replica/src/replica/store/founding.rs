//! Writes the first log of a host whose cluster is founded with data: by a rescue, or from a backup.

use amalgam_wire::{
    HostId,
    record::Data,
    replica::{Content, Copies, Position, Promises, Snapshot},
};
use bytes::Bytes;
use prost::Message;

use super::{Store, recovery::first_promises};
use crate::{
    Config, Fatal,
    ledger::Ledgers,
    log::{SharedLog, Storage},
    replica::{disk::Limits, parts::Whole},
};

/// The old cluster may have used later terms than any that is known, such as those that each last resort skips.
const TERMS_SKIPPED: u64 = 100_000;

/// Makes the log of `config.host` from a backup's cut, on an empty disk. `records` gives all that a group's ledger
/// names. They are written as they come, so no more than a segment is in memory.
pub fn restore<R: Iterator<Item = Data>>(
    config: &Config,
    storage: &mut impl Storage,
    ledgers: &Ledgers,
    mut records: impl FnMut(HostId) -> R,
) -> Result<(), Fatal> {
    write(config, storage, ledgers.last_term(), |group| {
        let mut ledger = ledgers.0.get(&group)?.clone();
        ledger.reset_watermarks(group, std::iter::empty());
        ledger.forget_hosts_from(config.placement.hosts());
        let applied = Position { term: ledger.term(), index: 1 };
        Some((Snapshot { applied, ledger: ledger.encode(), ..Snapshot::default() }, records(group)))
    })
}

/// Each replica begins in a term far beyond `last_term`, so whatever was undecided counts as aborted.
pub(super) fn write<R: IntoIterator<Item = Data>>(
    config: &Config,
    storage: &mut impl Storage,
    last_term: u64,
    mut contents: impl FnMut(HostId) -> Option<(Snapshot, R)>,
) -> Result<(), Fatal> {
    let chunk_bytes = Limits::new(config.segment_bytes as usize).chunk_bytes;
    let first_term = config.placement.descent().map_or(0, |it| it.first_term);
    let term = first_term.max(last_term + TERMS_SKIPPED);
    let frames = promises(config).flat_map(|promises| {
        let blank = Store::blank(Promises { term, ..promises });
        let (snapshot, records) = contents(blank.group).unzip();
        let snapshot = Whole::of(&snapshot.unwrap_or_else(|| blank.snapshot()));
        let mut head = vec![Content::from(blank.promises.clone())];
        head.extend(snapshot.parts(chunk_bytes).map(Content::from));
        let all = head.into_iter().chain(chunks(records.into_iter().flatten(), chunk_bytes));
        all.map(move |content| Bytes::from(blank.frame(content).encode_to_vec()))
    });
    SharedLog::erase(config, storage, frames)?;
    Ok(())
}

/// Those of the host's replicas. The map gives the group of a removed host other members from the start.
pub(super) fn promises(config: &Config) -> impl Iterator<Item = Promises> {
    let signed = config.placement.rosters();
    let first = first_promises(config)
        .filter(|first| signed.iter().all(|it| it.group != first.roster.group));
    let later = signed.iter().filter(|it| it.members.contains(&config.host));
    first.chain(later.map(|it| Store::first_promises(config.host, it.clone())))
}

fn chunks(records: impl Iterator<Item = Data>, bytes_max: usize) -> impl Iterator<Item = Content> {
    let mut records = records.peekable();
    std::iter::from_fn(move || {
        let first = records.next()?;
        let (mut bytes, mut chunk) = (first.encoded_len(), vec![first]);
        while let Some(next) = records.next_if(|it| bytes + it.encoded_len() <= bytes_max) {
            bytes += next.encoded_len();
            chunk.push(next);
        }
        Some(Copies { records: chunk, are_spares: None }.into())
    })
}
