//! Streams whose records come from another host's copy of a service.
//!
//! A server's records may refer to their own LSNs, so the server must find them under the same ones on its new host.
//! But a log never uses an LSN twice, and a service may move back. So an import goes on from the end of the stream,
//! and the stream's `shift` gives the LSNs by which the server knows those records.

use amalgam_wire::{
    Lsn,
    record::{Adopted, Importing},
};

use super::{Ledger, Stream};

impl Stream {
    /// The LSN by which the server knows this one of the log.
    pub fn shown(&self, lsn: Lsn) -> Lsn {
        lsn.saturating_sub(self.shift)
    }
}

impl Ledger {
    /// For a backup, which need not hold what a standby can import again.
    pub fn drop_followed_records(&mut self) {
        for stream in self.streams.values_mut().filter(|it| it.follows.is_some()) {
            *stream = Stream { tail: stream.next, next: stream.next, ..Stream::default() };
        }
    }

    /// A whole copy gets records of its own.
    pub(super) fn adopt(&mut self, adopted: &Adopted) {
        self.copies.adopt(adopted, self.term);
        if self.copy_number(&adopted.server).is_some() {
            self.streams.get_mut(&adopted.server).into_iter().for_each(|it| it.follows = None);
        }
    }

    pub(super) fn import(
        &mut self,
        &Importing { ref server, shift, follows, kept_bytes }: &Importing,
    ) {
        let stream = self.streams.get_or_default(server);
        stream.next = stream.next.max(stream.tail);
        (stream.shift, stream.follows, stream.kept_bytes) =
            (shift.min(stream.tail), follows, kept_bytes);
    }
}
