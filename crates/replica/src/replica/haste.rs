//! What the ward does for transactions that others are waiting for.
//!
//! A batch with a record of one is *urgent*: no paced link holds it or its answers back. If that record is a decision, the
//! batch also names its *watchers*, the hosts where the transaction has had to wait for a lock. Each replica
//! [tells them](super::group) when it has stored the entry, so they need not wait for the ward to count.

use amalgam_wire::{
    HostId, TxnId,
    peer::Deciding,
    record::Watermark,
    replica::{BatchId, Point},
};

use super::{Event, Turn, group::Group};

/// The most watchers of one batch. Each costs a packet from every replica.
const WATCHERS_MAX: usize = 8;

/// The most that urgency adds to the size of a batch.
pub const HASTE_BYTES_MAX: usize = 5 * WATCHERS_MAX + 4;

/// How soon the guardians are to have an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// It may wait for a paced link.
    #[default]
    None,
    /// It leaves at once, and is answered at once.
    AtOnce,
    /// And the guardians that rest get it too, so that the quickest answers make the quorum.
    ToAll,
}

/// The urgent batches that have yet to be proposed.
#[derive(Default)]
pub struct Urgent {
    /// The number of the last, and its haste.
    last: (u64, Haste),
    commits: Vec<Watched>,
    /// The last watermark that watchers were given in advance.
    announced: Option<Watermark>,
}

/// A decision, and one host that watches it.
struct Watched {
    batch: u64,
    watcher: HostId,
    txn: TxnId,
    ballots: Vec<u32>,
}

impl Urgent {
    pub fn hurry(&mut self, batch: u64, haste: Haste) {
        self.last = self.last.max((batch, haste));
    }

    /// That of the batches from this one on.
    pub fn haste_from(&self, batch: u64) -> Haste {
        if self.last.0 >= batch { self.last.1 } else { Haste::None }
    }

    pub fn watch(&mut self, batch: u64, watcher: HostId, txn: TxnId, ballots: &[u32]) {
        let watchers = self.watchers_of(batch);
        if watchers.len() < WATCHERS_MAX || watchers.contains(&watcher) {
            self.commits.push(Watched { batch, watcher, txn, ballots: ballots.into() });
        }
    }

    pub fn watchers_of(&self, batch: u64) -> Vec<HostId> {
        let of_batch = self.commits.iter().rev().take_while(|it| it.batch == batch);
        let mut watchers = Vec::from_iter(of_batch.map(|it| it.watcher));
        watchers.sort_unstable();
        watchers.dedup();
        watchers
    }

    /// Whether a watcher may have seen this watermark before the ledger has reached it.
    pub fn has_announced(&self, mark: &Watermark) -> bool {
        self.announced.is_some_and(|last| {
            mark.batches <= last.batches && Watermark { batches: last.batches, ..*mark } == last
        })
    }

    /// This batch is now that entry. Its watchers get the commits in advance, and this replica's word once it can give it.
    pub fn announce(&mut self, batch: BatchId, entry: Point, group: &mut Group, turn: &mut Turn) {
        let count = self.commits.partition_point(|it| it.batch <= batch.number);
        if count == 0 {
            return;
        }
        let (commits, mut told) = (self.commits.drain(..count), Vec::new());
        let Some(watermark) = group.watermark_after(batch) else { return };
        self.announced = Some(watermark);
        for Watched { watcher, txn, ballots, .. } in commits {
            let word = group.word_on(entry);
            let deciding = Deciding { txn, ballots, word, watermark, news: None };
            turn.events.push_back(Event::Deciding(watcher, deciding.into()));
            if !told.contains(&watcher) {
                told.push(watcher);
                group.tell_when_stored(watcher, entry, turn);
            }
        }
    }
}
