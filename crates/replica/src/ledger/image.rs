//! A ledger as bytes, to be saved or copied to another replica.

use amalgam_wire::record::{
    CommittedImage, LedgerImage, OpenImage, RecordName, StreamImage, Trust,
};
use bytes::Bytes;
use prost::Message;
use roaring::RoaringTreemap;

use super::{Ballots, Copies, Decisions, Held, Ledger, News, Open, Stream, Watermarks};

/// A bitmap takes 28 bytes before its first member, and a host that flaps has many short terms.
const LISTED_MAX: u64 = 16;

impl Ledger {
    /// The ledger as bytes.
    pub fn encode(&self) -> Bytes {
        let streams = self.streams.iter().map(|(server, stream)| StreamImage {
            server: server.clone(),
            tail: stream.tail,
            next: stream.next,
            bytes: stream.bytes,
            kept_bytes: stream.kept_bytes,
            aborted: stream.aborted.iter().copied().collect(),
            term_ends: stream.terms.entries().iter().map(|&(end, _)| end).collect(),
            terms: stream.terms.entries().iter().map(|&(_, term)| term).collect(),
            coordinator_log: stream.coordinator_log.then_some(true),
            restoring: stream.restoring,
            shift: Some(stream.shift).filter(|&it| it > 0),
            follows: stream.follows,
            marks_cuts: stream.marks_cuts.then_some(true),
            prepares_outside: stream.prepares_outside.then_some(true),
            is_retired: stream.is_retired.then_some(true),
        });
        let open = self.open.iter().map(|(&txn, open)| OpenImage {
            txn,
            prepared: open.prepared,
            branch: open.branch,
            records: open
                .records
                .entries()
                .iter()
                .flat_map(|(server, lsns)| {
                    lsns.iter().map(|&lsn| RecordName { server: server.to_string(), lsn })
                })
                .collect(),
            closed: open.closed.iter().cloned().collect(),
        });
        let committed = self.decisions.committed.iter().map(|(&term, it)| encode_term(term, it));
        let trusted = self.trusted.iter().map(|(&birth, &term)| Trust { birth, term: Some(term) });
        let image = LedgerImage {
            term: self.term,
            streams: streams.collect(),
            open: open.collect(),
            committed: committed.collect(),
            milestones: self.decisions.milestones.clone(),
            forgotten_below: self.decisions.forgotten_below,
            unforgotten: self.decisions.unforgotten.clone(),
            ballots: Some(self.ballots.encode()),
            news: self.news.rows().collect(),
            witnesses: self.witnesses.clone(),
            trusted: trusted.collect(),
            held: self.held.iter().cloned().collect(),
            watermarks: self.watermarks.encode(),
            services: self.copies.0.clone(),
        };
        image.encode_to_vec().into()
    }

    /// The ledger that [`Self::encode`] made these bytes from, if it did.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let image = LedgerImage::decode(bytes).ok()?;
        let streams = image.streams.into_iter().map(|stream| {
            let (coordinator_log, marks_cuts) = (stream.coordinator_log(), stream.marks_cuts());
            let (prepares_outside, is_retired) = (stream.prepares_outside(), stream.is_retired());
            let (shift, follows) = (stream.shift(), stream.follows);
            let StreamImage { server, tail, next, bytes, kept_bytes, restoring, .. } = stream;
            let aborted = stream.aborted.into_iter().collect();
            let terms = stream.term_ends.into_iter().zip(stream.terms).collect();
            (
                server,
                Stream {
                    tail,
                    next,
                    bytes,
                    kept_bytes,
                    aborted,
                    terms,
                    coordinator_log,
                    restoring,
                    marks_cuts,
                    prepares_outside,
                    is_retired,
                    shift,
                    follows,
                },
            )
        });
        let open =
            image.open.into_iter().map(|OpenImage { txn, prepared, records, closed, branch }| {
                let mut open = Open {
                    prepared,
                    branch,
                    closed: closed.into_iter().collect(),
                    ..Open::default()
                };
                for RecordName { server, lsn } in records {
                    open.records.get_or_default(server.into()).push(lsn);
                }
                (txn, open)
            });
        let mut held = Held::default();
        image.held.into_iter().for_each(|part| held.insert(part));
        let mut news = News::default();
        image.news.iter().for_each(|row| _ = news.merge(row));
        let committed = image.committed.into_iter().map(decode_term);
        let decisions = Decisions {
            committed: committed.collect::<Option<_>>()?,
            milestones: image.milestones,
            forgotten_below: image.forgotten_below,
            unforgotten: image.unforgotten,
        };
        held.forget(&decisions);
        Some(Self {
            term: image.term,
            ballots: image.ballots.map(Ballots::decode).unwrap_or_default(),
            news,
            witnesses: image.witnesses,
            streams: streams.collect(),
            open: open.collect(),
            trusted: image.trusted.iter().map(|trust| (trust.birth, trust.term())).collect(),
            held,
            copies: Copies(image.services),
            watermarks: image.watermarks.map(Watermarks::decode).unwrap_or_default(),
            decisions,
        })
    }
}

fn encode_term(term: u64, sequences: &RoaringTreemap) -> CommittedImage {
    let blank = CommittedImage { term, ..CommittedImage::default() };
    let ends = sequences.min().zip(sequences.max());
    let Some((first, last)) = ends.filter(|_| sequences.len() > LISTED_MAX) else {
        return CommittedImage { listed: sequences.iter().collect(), ..blank };
    };
    // Roaring gives each of the first few thousand commits two bytes, unless they come in long runs.
    let mut sequences = sequences.clone();
    sequences.optimize();
    let plain_bytes = (last - first) / 8 + 1;
    // Only a young term can gain this much, so a long one is never gone through commit by commit.
    if 2 * plain_bytes <= sequences.serialized_size() as u64 {
        let mut bits = vec![0_u8; plain_bytes as usize];
        for offset in sequences.iter().map(|it| (it - first) as usize) {
            bits[offset / 8] |= 1 << (offset % 8);
        }
        let (sequences, bits) = (Some(Bytes::new()), Some(bits.into()));
        return CommittedImage { term, sequences, listed: vec![first], bits };
    }
    let mut bytes = Vec::with_capacity(sequences.serialized_size());
    sequences.serialize_into(&mut bytes).expect("a vector takes any write");
    CommittedImage { sequences: Some(bytes.into()), ..blank }
}

fn decode_term(image: CommittedImage) -> Option<(u64, RoaringTreemap)> {
    let sequences = match (image.bits, image.sequences) {
        (Some(bits), _) => {
            let first = *image.listed.first()?;
            let offsets = (0..8 * bits.len()).filter(|it| bits[it / 8] >> (it % 8) & 1 == 1);
            offsets.map(|offset| first.checked_add(offset as u64)).collect::<Option<_>>()?
        }
        (None, Some(bytes)) => {
            // The library keeps a part without members, and then takes equal sets for different.
            let read = RoaringTreemap::deserialize_from(&bytes[..]).ok()?;
            let parts = read.bitmaps().filter(|(_, part)| !part.is_empty());
            RoaringTreemap::from_bitmaps(parts.map(|(high, part)| (high, part.clone())))
        }
        (None, None) => image.listed.into_iter().collect(),
    };
    Some((image.term, sequences))
}

#[cfg(test)]
mod tests {
    use amalgam_wire::Stamp;

    use super::*;

    fn with_commits(terms: u64, each: u64) -> Ledger {
        let mut ledger = Ledger::default();
        for term in 1..=terms {
            (1..=each).for_each(|it| ledger.decisions.insert(Stamp { term, sequence: 2 * it }));
        }
        ledger
    }

    #[test]
    fn commits_read_back_whether_they_are_few_or_many() {
        for each in [1, LISTED_MAX, LISTED_MAX + 1, 100_000] {
            let ledger = with_commits(3, each);
            assert!(Ledger::decode(ledger.encode()) == Some(ledger), "{each} in each term");
        }
    }

    #[test]
    fn records_of_an_open_transaction_that_a_tail_has_passed_take_nothing() {
        use amalgam_wire::record::{Data, Tail};
        let (mut ledger, txn) = (Ledger::default(), Some(Default::default()));
        for lsn in 0..10_000 {
            ledger.append(Data { server: "s".into(), lsn, txn, ..Data::default() });
            ledger.move_tail(&Tail { server: "s".into(), lsn: lsn + 1, kept_bytes: 0 });
        }
        let image = ledger.encode();
        assert!(image.len() < 200, "{} bytes", image.len());
        assert!(Ledger::decode(image) == Some(ledger));
    }

    /// In seed 19556, four ledgers with a thousand commits each outweighed all records on the disk.
    #[test]
    fn commits_in_a_row_take_next_to_nothing() {
        let mut ledger = Ledger::default();
        for sequence in (1..3000).filter(|it| it % 100 != 0) {
            ledger.decisions.insert(Stamp { term: 1, sequence });
        }
        let image = ledger.encode();
        assert!(image.len() < 3000 / 8, "{} bytes", image.len());
        assert!(Ledger::decode(image) == Some(ledger));
    }

    /// In seed 140963457 every other transaction had committed, and each took two bytes.
    #[test]
    fn a_young_term_with_many_gaps_takes_a_bit_for_each_transaction() {
        let ledger = with_commits(1, 3000);
        let image = ledger.encode();
        assert!(image.len() < 6000 / 8 + 32, "{} bytes", image.len());
        assert!(Ledger::decode(image) == Some(ledger));
    }

    #[test]
    fn a_reader_that_does_not_know_the_bits_fails() {
        let image = encode_term(1, &(1..3000).step_by(2).collect());
        assert!(image.bits.is_some());
        assert!(decode_term(CommittedImage { bits: None, ..image }).is_none());
    }

    /// Seed 105256 had hundreds of terms, whose bitmaps outweighed all records on the disk.
    #[test]
    fn a_short_term_takes_a_few_bytes_and_a_long_one_a_few_bits_for_each_commit() {
        assert!(with_commits(400, 3).encode().len() < 400 * 12);
        assert!(with_commits(1, 100_000).encode().len() < 100_000 / 2);
    }
}
