//! Replicas and their records, as an operator sees them: in a running host, or on a disk.

use amalgam_wire::{
    HostId,
    inspect::{Question, Report, Stream},
};

use super::{OWN, Replicas, store};
use crate::{
    Config, Fatal,
    ledger::Ledger,
    log::{Start, Storage},
};

/// What a disk holds of one group.
#[derive(Debug)]
pub struct Examined {
    /// Its ward.
    pub group: HostId,
    /// It is a copy that was set aside under this name.
    pub aside: Option<HostId>,
    /// The latest term that this replica knew of.
    pub term: u64,
    /// The index of the last entry that it knew to be committed.
    pub applied: u64,
    /// The disk was found empty or damaged, and the replica had not caught up since.
    pub rebuilding: bool,
    /// The servers of which the ledger names records that are not on this disk.
    pub incomplete_servers: Vec<String>,
    /// The transactions with records and no fate.
    pub open: usize,
    /// The records that its servers still need.
    pub streams: Vec<Stream>,
    /// What its entries up to `applied` add up to.
    pub ledger: Ledger,
}

impl Replicas {
    /// Checks all of a disk, but erases nothing; none if it is empty. A start rewrites the
    /// end of the log, so a caller that wants no change must drop the writes.
    pub fn examine(
        config: &Config,
        storage: &mut impl Storage,
    ) -> Result<Option<Vec<Examined>>, Fatal> {
        let examined = |store: &store::Store| Examined {
            group: store.promises.roster.group,
            aside: store.promises.aside.as_ref().map(|aside| aside.name),
            term: store.promises.term,
            applied: store.applied.index,
            rebuilding: store.promises.rebuilding,
            incomplete_servers: store.incomplete_servers().into_keys().collect(),
            open: store.ledger.open().len(),
            streams: streams(&store.ledger),
            ledger: store.ledger.clone(),
        };
        Ok(store::replay(config, storage, Start::Floor)?
            .map(|(.., stores)| stores.iter().map(examined).collect()))
    }

    /// The latest that its replicas know of, for any seat.
    pub fn known_incarnations(&self) -> Vec<u64> {
        let all = self.groups.iter().flat_map(|group| &group.store.promises.incarnations);
        all.copied().filter(|&it| it != 0).collect()
    }

    /// Adds the replicas' part of the answer to an operator's question.
    pub fn inspect(&self, question: &Question, report: &mut Report) {
        let (disk, summary) = (&self.shared.disk, &mut report.summary);
        summary.caught_up = self.is_caught_up();
        summary.copies_aside = self.copies_aside();
        summary.knows_unsettled_host = self.shared.directory.map.is_unsettled().then_some(true);
        summary.disk_full = self.is_short_of_space();
        summary.kept_bytes = Some(self.kept_bytes).filter(|&bytes| bytes > 0);
        summary.log_bytes = (disk.log.segments().count() * disk.limits.frame_bytes) as u64;
        summary.live_bytes = self.groups.iter().map(|group| group.store.live_bytes()).sum();
        let seated = self.groups.iter().filter(|group| !group.is_learner());
        report.replicas = seated.map(|group| group.inspect(disk, &self.shared.directory)).collect();
        if question.streams {
            report.streams = streams(&self.groups[OWN].store.ledger);
        }
    }
}

fn streams(ledger: &Ledger) -> Vec<Stream> {
    let mut streams: Vec<_> = (ledger.streams().iter())
        .map(|(server, stream)| Stream {
            server: server.clone(),
            tail: stream.tail,
            next: stream.next,
            bytes: stream.bytes,
            kept_bytes: stream.kept_bytes,
            oldest_open: None,
        })
        .collect();
    let mut lowest = vec![u64::MAX; streams.len()];
    for (&txn, open) in ledger.open() {
        for (server, lsns) in open.records.entries() {
            if let Ok(at) = streams.binary_search_by(|stream| stream.server.as_str().cmp(server))
                && let Some(&lsn) = lsns.first()
                && lsn < lowest[at]
            {
                (lowest[at], streams[at].oldest_open) = (lsn, Some(txn));
            }
        }
    }
    streams
}
