//! What each version of a host's news has added, so that a peer is sent each death once.
//!
//! Every host passes every change on to every peer. A row lists all dead transactions of its term, so to send
//! whole rows would cost a wide fleet more with each death, just when its hosts are late already.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, record::NewsRow};

use crate::ledger::News;

/// So many ranges are remembered for each row, or as many as it has. A peer that has missed more is sent the whole row.
const RANGES_MIN: usize = 32;

#[derive(Default)]
pub(super) struct Changes {
    /// Counts the changes.
    version: u64,
    rows: BTreeMap<HostId, Row>,
}

#[derive(Default)]
struct Row {
    term: u64,
    changed_at: u64,
    /// All that was added after this version is in `ranges`, in order, with the version that added it.
    complete_after: u64,
    ranges: Vec<(u64, [u64; 2])>,
}

impl Changes {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// How many hosts have a row.
    pub fn hosts(&self) -> u32 {
        self.rows.len() as u32
    }

    /// This has been merged into the table, whose row now has so many `ranges`.
    pub fn note(&mut self, added: &NewsRow, ranges: usize) {
        self.version += 1;
        let (version, row) = (self.version, self.rows.entry(added.host).or_default());
        row.changed_at = version;
        row.ranges.extend(added.dead.chunks_exact(2).map(|ends| (version, [ends[0], ends[1]])));
        if row.term != added.term || row.ranges.len() > RANGES_MIN.max(ranges) {
            (row.term, row.complete_after) = (added.term, version);
            row.ranges.clear();
        }
    }

    /// What makes the table of that version into `news`.
    pub fn since(&self, version: u64, news: &News) -> Vec<NewsRow> {
        let changed = self.rows.iter().filter(|(_, row)| row.changed_at > version);
        let added = |(&host, row): (&HostId, &Row)| {
            if version < row.complete_after {
                return news.row(host);
            }
            let ranges = &row.ranges[row.ranges.partition_point(|it| it.0 <= version)..];
            Some(NewsRow {
                host,
                term: row.term,
                dead: ranges.iter().flat_map(|it| it.1).collect(),
            })
        };
        changed.filter_map(added).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    fn learn(changes: &mut Changes, news: &mut News, told: &NewsRow) {
        if let Some(added) = news.unknown(told).filter(|it| news.merge(it)) {
            changes.note(&added, news.ranges(added.host));
        }
    }

    #[test]
    fn the_changes_bring_a_peer_of_any_earlier_version_up_to_date() {
        let (mut changes, mut news, mut whole) = <(Changes, News, News)>::default();
        let (mut random, mut earlier) = (SmallRng::seed_from_u64(1), vec![(0, News::default())]);
        for step in 0..400 {
            let mut range = || (random.random_range(0..900), random.random_range(0..5));
            let dead = [range(), range()].into_iter().flat_map(|(at, count)| [at, at + count]);
            let (dead, term) = (dead.collect(), step / 150 + random.random_range(0..2));
            let told = NewsRow { host: random.random_range(0..3), term, dead };
            learn(&mut changes, &mut news, &told);
            whole.merge(&told);
            assert_eq!(news, whole);
            for (version, mut peer) in earlier.iter().step_by(13).cloned() {
                changes.since(version, &news).iter().for_each(|row| _ = peer.merge(row));
                assert_eq!(peer, news, "from version {version}");
            }
            earlier.push((changes.version(), news.clone()));
        }
    }

    #[test]
    fn a_death_is_sent_without_the_earlier_ones() {
        let (mut changes, mut news) = <(Changes, News)>::default();
        for count in 1..=20 {
            let dead = Vec::from_iter((0..count).flat_map(|it| [2 * it, 2 * it + 1]));
            learn(&mut changes, &mut news, &NewsRow { host: 7, term: 1, dead });
        }
        let sent = changes.since(changes.version() - 1, &news);
        assert_eq!(sent, [NewsRow { host: 7, term: 1, dead: vec![38, 39] }]);
    }
}
