//! What waits to be written to one peer.
//!
//! Hosts judge each other by how soon pings and the replicas' messages are answered. If those stood
//! behind a flood of calls, a healthy host would count as down, or as cut off from its guardians, and
//! bystanders would be aborted. So the link takes other messages only a slice at a time, and these go
//! ahead of the rest. Each of the two kinds keeps its own order, and without a flood nothing is overtaken.

use std::{collections::VecDeque, mem};

use amalgam_wire::{frame::Framed, peer::Message};
use bytes::BytesMut;

const SLICE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Queue {
    /// Frames for the next write.
    ready: BytesMut,
    /// Slices of whole frames that wait for their turn.
    deferred: VecDeque<BytesMut>,
    deferred_bytes: usize,
    /// What the link has taken and not yet written, and how much of that comes before the next slice.
    /// Only that part is waited for, so that busy replicas cannot starve the calls either.
    unsent_bytes: usize,
    ahead_bytes: usize,
}

impl Queue {
    /// A frame that the peer would refuse would break the link for everybody. The protocol allows any
    /// one message to be lost, so such a message is dropped instead. The core should never make one.
    pub fn push(&mut self, message: &Message) {
        let is_urgent =
            matches!(message, Message::Ping(_) | Message::Pong(_) | Message::Replica(_));
        let is_clear = self.deferred.is_empty() && self.len() < SLICE_BYTES;
        let written = if is_urgent || is_clear {
            message.write(&mut self.ready)
        } else {
            let last = self.deferred.pop_back_if(|slice| slice.len() < SLICE_BYTES);
            let mut slice = last.unwrap_or_default();
            self.deferred_bytes -= slice.len();
            let written = message.write(&mut slice);
            self.deferred_bytes += slice.len();
            self.deferred.push_back(slice);
            written
        };
        if let Err(error) = written {
            tracing::error!(%error, "dropped a message for a peer, which is a bug in Amalgam");
        }
    }

    /// What the link should take now.
    pub fn take(&mut self) -> BytesMut {
        if self.is_slice_due()
            && let Some(slice) = self.deferred.pop_front()
        {
            self.deferred_bytes -= slice.len();
            self.ready.unsplit(slice);
            self.ahead_bytes = self.unsent_bytes + self.ready.len();
        }
        self.unsent_bytes += self.ready.len();
        mem::take(&mut self.ready)
    }

    /// The link has tried to write, and has this much left.
    pub fn note_unsent(&mut self, bytes: usize) {
        let written = self.unsent_bytes.saturating_sub(bytes);
        self.ahead_bytes = self.ahead_bytes.saturating_sub(written);
        self.unsent_bytes = bytes;
    }

    pub fn is_slice_due(&self) -> bool {
        self.ahead_bytes == 0 && !self.deferred.is_empty()
    }

    /// With what the link has yet to write.
    pub fn len(&self) -> usize {
        self.ready.len() + self.deferred_bytes + self.unsent_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}
