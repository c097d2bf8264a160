//! A ledger as bytes, to be saved or copied to another replica.

use amalgam_wire::record::{CommittedImage, LedgerImage, OpenImage, StreamImage};
use bytes::Bytes;
use prost::Message;
use roaring::RoaringTreemap;

use super::{Decisions, Ledger, Open, Stream};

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
        });
        let open = self.open.iter().map(|(&txn, open)| OpenImage {
            txn,
            prepared: open.prepared,
            records: open.records.clone(),
        });
        let committed = self.decisions.committed.iter().map(|(&term, sequences)| {
            let mut bytes = Vec::with_capacity(sequences.serialized_size());
            sequences.serialize_into(&mut bytes).expect("a vector takes any write");
            CommittedImage { term, sequences: bytes.into() }
        });
        let image = LedgerImage {
            term: self.term,
            streams: streams.collect(),
            open: open.collect(),
            committed: committed.collect(),
            milestones: self.decisions.milestones.clone(),
            forgotten_below: self.decisions.forgotten_below,
        };
        image.encode_to_vec().into()
    }

    /// The ledger that [`Self::encode`] made these bytes from, if it did.
    pub fn decode(bytes: Bytes) -> Option<Self> {
        let image = LedgerImage::decode(bytes).ok()?;
        let streams = image.streams.into_iter().map(|stream| {
            let StreamImage { server, tail, next, bytes, kept_bytes, aborted } = stream;
            (
                server,
                Stream { tail, next, bytes, kept_bytes, aborted: aborted.into_iter().collect() },
            )
        });
        let open = image
            .open
            .into_iter()
            .map(|OpenImage { txn, prepared, records }| (txn, Open { prepared, records }));
        let committed = image.committed.iter().map(|committed| {
            Some((committed.term, RoaringTreemap::deserialize_from(&committed.sequences[..]).ok()?))
        });
        Some(Self {
            term: image.term,
            streams: streams.collect(),
            open: open.collect(),
            decisions: Decisions {
                committed: committed.collect::<Option<_>>()?,
                milestones: image.milestones,
                forgotten_below: image.forgotten_below,
            },
        })
    }
}
