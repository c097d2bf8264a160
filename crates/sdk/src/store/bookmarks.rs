//! Lets a store keep its values when its connection ends, and replay only its last records on the next.
//!
//! The values may be ahead of the log: a commit is applied before its records are forced, and after a power loss those
//! come back under other numbers. So the store notes its [`Place`] whenever it asks for a force, and from then on the
//! value that each commit replaces. The daemon answers with a *bookmark*, a token that stands for the log so far.
//!
//! On a new connection the store undoes all since that place, and shows the token. If the daemon finds that the log
//! still begins that way, recovery goes on from there. Otherwise it starts from nothing.

use amalgam_wire::{Lsn, local::Bookmark};
use bytes::Bytes;

use super::{
    Values,
    batch::{Batch, Entry, split_entry},
    values::Value,
};

/// A store asks for a force whenever it would have to undo and replay so much.
const INTERVAL_BYTES: usize = 256 << 10;
/// What a record costs to replay, besides its data.
const RECORD_BYTES: usize = 64;
/// With more to undo it gives its bookmark up, until the next force is done.
const UNDO_BYTES_MAX: usize = 4 << 20;

/// A moment of a store's life. Its values were the sum of the committed records below `next`, but for the `undecided`.
pub(super) struct Place {
    pub next: Lsn,
    /// The records of the transactions that had not ended, in order.
    pub undecided: Vec<Lsn>,
    /// The base of the checkpoint that was under way, and the last key that it had copied.
    pub checkpoint: Option<(Lsn, Bytes)>,
}

pub(super) struct Bookmarks {
    pub interval_bytes: usize,
    /// The daemon gives bookmarks. One of release 0.3.0 does not.
    pub are_given: bool,
    /// The last place that has a token.
    marked: Option<(Place, Bytes)>,
    /// That of the force which is under way, and how long `undo` was there.
    awaited: Option<(Place, usize)>,
    /// What each write since the earlier of those has replaced.
    undo: Batch,
    /// What there is to undo and to replay since the last force.
    unforced_bytes: usize,
}

impl Default for Bookmarks {
    fn default() -> Self {
        let (are_given, marked, awaited, undo, unforced_bytes) = Default::default();
        Self { interval_bytes: INTERVAL_BYTES, are_given, marked, awaited, undo, unforced_bytes }
    }
}

impl Bookmarks {
    /// A commit is about to change this key.
    pub fn note_change(&mut self, values: &Values, key: &[u8]) {
        if self.marked.is_none() && self.awaited.is_none() {
            return;
        }
        let before = self.undo.len();
        self.undo.push(key, values.get(key));
        self.unforced_bytes += self.undo.len() - before;
        if self.undo.len() > UNDO_BYTES_MAX {
            (self.marked, self.awaited, self.undo) = Default::default();
        }
    }

    /// A transaction has ended that wrote so much.
    pub fn note_end(&mut self, records: usize, bytes: usize) {
        self.unforced_bytes += records * RECORD_BYTES + bytes;
    }

    pub fn wants_force(&self) -> bool {
        self.are_given && self.unforced_bytes >= self.interval_bytes
    }

    /// The next bookmark will stand for this place, which is the present.
    pub fn expect(&mut self, place: Place) {
        (self.awaited, self.unforced_bytes) = (Some((place, self.undo.len())), 0);
    }

    pub fn take(&mut self, bookmark: &Bookmark) {
        let Some((place, undo_bytes)) = self.awaited.take() else { return };
        // Otherwise the log has yet to learn of an end that the values rest on, and might never.
        let has_same_ends = planted!("bookmark-ahead-of-an-end")
            || bookmark.undecided.iter().all(|it| place.undecided.binary_search(it).is_ok());
        if let Some(token) = bookmark.token.as_ref().filter(|_| has_same_ends) {
            // A copy, since the token shares the buffer that it came in.
            self.marked = Some((place, Bytes::copy_from_slice(token)));
            self.undo.drop_first(undo_bytes);
        } else if self.marked.is_none() {
            self.undo = Batch::default();
        }
    }

    /// Takes the values back to the last place that has a token.
    pub fn rewind(mut self, values: &mut Values) -> Option<(Place, Bytes)> {
        let undo = self.undo.take();
        let mut rest = if planted!("bookmark-without-undo") { &[] } else { &undo[..] };
        for (key, entry) in
            Vec::from_iter(std::iter::from_fn(|| split_entry(&mut rest))).iter().rev()
        {
            let Entry::Write(value) = entry else { unreachable!("only writes are pushed") };
            values.set(key, value.map(Value::Packed));
        }
        self.marked
    }
}
