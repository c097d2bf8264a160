//! A table of news: for each host its latest term, and the dead transactions of that term.

use std::ops::Range;

use amalgam_wire::{HostId, TxnId, record::NewsRow};
use rangemap::RangeSet;
use siphasher::sip::SipHasher13;

use super::by_host::ByHost;

/// Facts only accumulate, so tables can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct News {
    rows: ByHost<Row>,
    /// The sum of a hash for each term and each range, so that a change costs no look at the rest.
    digest: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Row {
    term: u64,
    dead: RangeSet<u64>,
}

impl News {
    /// The host's latest term, or 0 if it is not known to have had one.
    pub fn term(&self, host: HostId) -> u64 {
        self.rows.get(host).map_or(0, |row| row.term)
    }

    /// Whether the transaction may run no more handlers. It may have committed before that.
    pub fn is_dead(&self, txn: TxnId) -> bool {
        self.rows.get(txn.birth).is_some_and(|row| {
            txn.term < row.term || txn.term == row.term && row.dead.contains(&txn.sequence)
        })
    }

    /// The hosts that have had a term.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.rows.iter().map(|(host, _)| host)
    }

    /// How many ranges of dead transactions the host's row has.
    pub fn ranges(&self, host: HostId) -> usize {
        self.rows.get(host).map_or(0, |row| row.dead.len())
    }

    /// All that is known of one host.
    pub fn row(&self, host: HostId) -> Option<NewsRow> {
        let Row { term, dead } = self.rows.get(host)?;
        Some(NewsRow {
            host,
            term: *term,
            dead: dead.iter().flat_map(|it| [it.start, it.end]).collect(),
        })
    }

    /// All that is known.
    pub fn rows(&self) -> impl Iterator<Item = NewsRow> {
        self.hosts().filter_map(|host| self.row(host))
    }

    /// Equal for equal tables, and 0 for an empty one.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// A row without the ranges that the table has, unless it has all that the row says.
    pub fn unknown(&self, told: &NewsRow) -> Option<NewsRow> {
        let row = self.rows.get(told.host).filter(|row| row.term >= told.term);
        let Some(row) = row else { return Some(told.clone()) };
        let is_known = |ends: &[u64]| row.dead.get(&ends[0]).is_some_and(|it| ends[1] <= it.end);
        let new = told.dead.chunks_exact(2).filter(|ends| row.term == told.term && !is_known(ends));
        let dead = Vec::from_iter(new.flatten().copied());
        (!dead.is_empty()).then_some(NewsRow { dead, ..*told })
    }

    /// Adds what a row says. False if that was known.
    pub fn merge(&mut self, told: &NewsRow) -> bool {
        self.merge_noting(told, |_| {})
    }

    /// The same. `on_death` gets each range of sequence numbers that was not known to be dead.
    pub fn merge_noting(&mut self, told: &NewsRow, mut on_death: impl FnMut(Range<u64>)) -> bool {
        let NewsRow { host, term, .. } = *told;
        if term < self.term(host).max(1) {
            return false;
        }
        let (row, digest) = (self.rows.get_or_default(host), &mut self.digest);
        let mut is_new = row.term != term;
        if is_new {
            let old = std::mem::replace(row, Row { term, dead: RangeSet::new() });
            // No host has had term 0, so that row was made just now.
            let ranges = old.dead.iter().chain((old.term > 0).then_some(&TERM_ALONE));
            ranges.for_each(|it| *digest = digest.wrapping_sub(hash(host, old.term, it)));
            *digest = digest.wrapping_add(hash(host, term, &TERM_ALONE));
        }
        let ranges = told.dead.chunks_exact(2).map(|ends| ends[0]..ends[1]);
        for range in ranges.filter(|range| !range.is_empty()) {
            is_new |= row.dead.gaps(&range).map(&mut on_death).count() > 0;
            let mut joined = range.clone();
            let with_neighbours = range.start.saturating_sub(1)..range.end.saturating_add(1);
            for old in row.dead.overlapping(with_neighbours) {
                *digest = digest.wrapping_sub(hash(host, term, old));
                joined = joined.start.min(old.start)..joined.end.max(old.end);
            }
            *digest = digest.wrapping_add(hash(host, term, &joined));
            row.dead.insert(joined);
        }
        is_new
    }
}

/// Stands for a row's term in the digest. No range of the dead is empty.
const TERM_ALONE: Range<u64> = 0..0;

fn hash(host: HostId, term: u64, dead: &Range<u64>) -> u64 {
    let numbers = [host.into(), term, dead.start, dead.end].map(u64::to_le_bytes);
    SipHasher13::new().hash(numbers.as_flattened())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(host: HostId, term: u64, dead: &[u64]) -> NewsRow {
        NewsRow { host, term, dead: dead.into() }
    }

    fn merged<'a>(rows: impl Iterator<Item = &'a NewsRow>) -> News {
        let mut news = News::default();
        rows.for_each(|row| _ = news.merge(row));
        news
    }

    #[test]
    fn the_order_of_merging_does_not_matter() {
        let rows = [row(1, 2, &[5, 6]), row(1, 3, &[7, 8]), row(2, 1, &[]), row(1, 3, &[8, 9])];
        let news = merged(rows.iter());
        assert_eq!(news, merged(rows.iter().rev()));
        assert_eq!(Vec::from_iter(news.rows()), [row(1, 3, &[7, 9]), row(2, 1, &[])]);
    }

    #[test]
    fn a_transaction_is_dead_if_it_is_listed_or_its_term_is_closed() {
        let news = merged([row(1, 3, &[7, 9])].iter());
        let is_dead = |term, sequence| news.is_dead(TxnId { birth: 1, term, sequence });
        assert!(is_dead(2, 100) && is_dead(3, 7) && is_dead(3, 8));
        assert!(!is_dead(3, 6) && !is_dead(3, 9) && !is_dead(4, 7));
    }

    #[test]
    fn each_death_is_noted_once_and_the_digest_depends_only_on_the_table() {
        let (mut news, mut noted, mut digests) = (News::default(), Vec::new(), Vec::new());
        news.merge(&row(1, 2, &[0, 5, 70, 90]));
        for at in (0..300).map(|step| step * 37 % 300) {
            let before = noted.len();
            let is_new = news.merge_noting(&row(1, 3, &[at, at + 3]), |dead| noted.extend(dead));
            assert_eq!(is_new, noted.len() > before);
            assert_eq!(news, merged(news.row(1).iter()));
            assert_eq!(is_new, !digests.contains(&news.digest()));
            digests.push(news.digest());
        }
        noted.sort_unstable();
        assert!(noted.into_iter().eq(0..302));
    }

    #[test]
    fn old_or_malformed_rows_change_nothing() {
        let mut news = merged([row(1, 3, &[7, 9])].iter());
        for old in [row(1, 2, &[1, 99]), row(1, 3, &[8, 9]), row(1, 3, &[9, 2, 4]), row(2, 0, &[])]
        {
            assert!(!news.merge(&old), "{old:?}");
        }
    }
}
