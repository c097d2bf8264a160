//! The latest changes of the news, packed once for all peers.
//!
//! In a fleet of 400, a host sends each death 400 times and hears it as often. So to send it must be a copy of a few
//! bytes, and to hear it again one look into a set. See `journal/news-storms.md`.

use std::collections::VecDeque;

use amalgam_wire::record::NewsRow;
use bytes::Bytes;
use prost::encoding::{decode_varint, encode_varint};
use rustc_hash::FxHashSet;

/// A peer that has missed more is sent [rows](super::changes), in which later changes have replaced earlier ones.
const BYTES_MAX: usize = 16 << 10;
/// So many changes are remembered as seen. That is several times what one message can hold.
const SEEN_MAX: usize = 14_000;

/// The sender's side.
#[derive(Default)]
pub(super) struct Tape {
    bytes: VecDeque<u8>,
    /// How many bytes have been dropped, and the changes of how many versions.
    dropped_bytes: usize,
    dropped_versions: u64,
    /// Where the change begins that followed each later version, counting the dropped bytes too.
    starts: VecDeque<usize>,
}

impl Tape {
    /// This has been merged into the table, and has made its next version.
    pub fn note(&mut self, added: &NewsRow) {
        self.starts.push_back(self.dropped_bytes + self.bytes.len());
        let ranges = added.dead.chunks_exact(2).filter(|ends| ends[0] < ends[1]);
        let mut ranges = ranges.map(|ends| [ends[0], ends[1] - ends[0]]).peekable();
        let only_the_term = ranges.peek().is_none().then_some([0, 0]);
        let mut packed = Vec::new();
        for [first, count] in ranges.chain(only_the_term) {
            for number in [added.host.into(), added.term, first, count] {
                encode_varint(number, &mut packed);
            }
        }
        self.bytes.extend(packed);
        while self.bytes.len() > BYTES_MAX {
            self.starts.pop_front();
            let length = self.starts.front().map_or(self.bytes.len(), |it| it - self.dropped_bytes);
            self.bytes.drain(..length);
            self.dropped_bytes += length;
            self.dropped_versions += 1;
        }
    }

    /// What makes the table of that earlier version into the present one, unless some of it has been dropped.
    pub fn since(&self, version: u64) -> Option<Bytes> {
        let start = self.starts.get(version.checked_sub(self.dropped_versions)? as usize)?;
        let (skipped, (older, newer)) = (start - self.dropped_bytes, self.bytes.as_slices());
        let older_part = older.get(skipped..).unwrap_or_default();
        Some([older_part, &newer[skipped.saturating_sub(older.len())..]].concat().into())
    }
}

/// The receiver's side: changes that its table has, since a table only grows.
#[derive(Default)]
pub(super) struct Seen(FxHashSet<[u64; 4]>);

impl Seen {
    /// The changes that may be new, all of which the caller must learn. None if the bytes are malformed.
    pub fn sift(&mut self, mut packed: &[u8]) -> Option<Vec<NewsRow>> {
        let mut unseen = Vec::new();
        while !packed.is_empty() {
            let mut next = || decode_varint(&mut packed).ok();
            let change = [next()?, next()?, next()?, next()?];
            if !self.0.contains(&change) {
                unseen.push(change);
            }
        }
        let rows = unseen.iter().map(|&[host, term, first, count]| {
            let dead = if count == 0 { Vec::new() } else { vec![first, first.checked_add(count)?] };
            Some(NewsRow { host: host.try_into().ok()?, term, dead })
        });
        let rows = rows.collect::<Option<_>>()?;
        if self.0.len() + unseen.len() > SEEN_MAX {
            self.0.clear();
        }
        self.0.extend(unseen.into_iter().take(SEEN_MAX));
        Some(rows)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::ledger::News;

    fn death(sequence: u64) -> NewsRow {
        NewsRow { host: 377, term: 2, dead: vec![sequence, sequence + 1] }
    }

    #[test]
    fn the_tape_brings_a_peer_up_to_date_unless_it_has_missed_too_much() {
        let (mut tape, mut news) = <(Tape, News)>::default();
        let (mut random, mut peers) = (SmallRng::seed_from_u64(1), Vec::new());
        let (mut version, mut served, mut too_old) = (0, 0, 0);
        for step in 0..6000 {
            if step % 500 == 0 {
                peers.push((version, news.clone(), Seen::default()));
            }
            let mut range = || (random.random_range(0..90_000), random.random_range(0..3));
            let dead = [range(), range()].into_iter().flat_map(|(at, count)| [at, at + count]);
            let (dead, term) = (dead.collect(), step / 700 + random.random_range(0..2));
            let told = NewsRow { host: random.random_range(120..140), term, dead };
            let Some(added) = news.unknown(&told).filter(|it| news.merge(it)) else { continue };
            tape.note(&added);
            version += 1;
            for (since, peer, seen) in peers.iter_mut().filter(|_| step % 50 == 0) {
                let Some(packed) = tape.since(*since) else {
                    too_old += 1;
                    continue;
                };
                assert!(packed.len() <= BYTES_MAX);
                seen.sift(&packed).unwrap().iter().for_each(|row| _ = peer.merge(row));
                assert_eq!(*peer, news, "from version {since}");
                served += 1;
            }
        }
        assert!(served > 100 && too_old > 10, "{served} served, {too_old} too old");
    }

    #[test]
    fn a_death_takes_seven_bytes_and_is_learned_once() {
        let (mut tape, mut seen) = <(Tape, Seen)>::default();
        tape.note(&death(40_000));
        assert_eq!(tape.since(0).unwrap().len(), 7);
        assert_eq!(seen.sift(&tape.since(0).unwrap()).unwrap(), [death(40_000)]);
        tape.note(&death(40_002));
        assert_eq!(seen.sift(&tape.since(0).unwrap()).unwrap(), [death(40_002)]);
    }

    #[test]
    fn a_change_that_is_longer_than_the_tape_is_left_to_the_rows() {
        let mut tape = Tape::default();
        tape.note(&NewsRow { dead: (0..20_000).collect(), ..death(0) });
        tape.note(&death(40_000));
        assert_eq!(tape.since(0), None);
        assert_eq!(Seen::default().sift(&tape.since(1).unwrap()).unwrap(), [death(40_000)]);
    }

    #[test]
    fn no_part_of_malformed_bytes_counts_as_seen() {
        let (mut tape, mut seen) = <(Tape, Seen)>::default();
        tape.note(&death(40_000));
        let good = tape.since(0).unwrap();
        let no_host = [0xff, 0xff, 0xff, 0xff, 0x7f, 1, 1, 1];
        let no_end = [&[1, 1][..], &[0xff; 9], &[1, 1]].concat();
        for bad in [&[1, 1, 1][..], &no_host, &no_end] {
            assert_eq!(seen.sift(&[&good, bad].concat()), None);
        }
        assert_eq!(seen.sift(&good).unwrap(), [death(40_000)]);
    }
}
