//! What waits to be written to one peer.
//!
//! Hosts judge each other by how soon pings and the replicas' messages are answered. If those stood
//! behind a flood of calls, a healthy host would count as down, or as cut off from its guardians, and
//! bystanders would be aborted. So the other messages have a window, and these pass whatever waits for
//! it. Each of the two kinds keeps its own order, and without a flood nothing is overtaken.
//!
//! TCP's own window does not serve, since the two kernels take in ten megabytes before it closes.

use std::{collections::VecDeque, mem};

use amalgam_wire::{
    PAYLOAD_BYTES_MAX,
    frame::Framed,
    peer::{Message, Receipt},
};
use bytes::BytesMut;

/// More is sent while the peer has less than this to read, so two large calls can be under way.
const WINDOW_BYTES: usize = PAYLOAD_BYTES_MAX + (64 << 10);
/// A receipt is asked for after this much. It is less than the window, which could otherwise stay shut.
const SLICE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Queue {
    /// Frames for the next write.
    ready: BytesMut,
    /// Slices of whole frames that wait for the window.
    deferred: VecDeque<BytesMut>,
    deferred_bytes: usize,
    /// What has gone through the window and has no receipt yet, and the part for which none has been asked.
    in_flight_bytes: usize,
    unasked_bytes: usize,
    /// What the link had taken and could not write.
    unsent_bytes: usize,
}

impl Queue {
    pub fn push(&mut self, message: &Message) {
        if let Message::Ping(_) | Message::Pong(_) | Message::Replica(_) = message {
            append(message, &mut self.ready);
        } else if self.in_flight_bytes < WINDOW_BYTES {
            let bytes = append(message, &mut self.ready);
            self.note_in_flight(bytes);
        } else {
            let last = self.deferred.pop_back_if(|slice| slice.len() < SLICE_BYTES);
            let mut slice = last.unwrap_or_default();
            self.deferred_bytes += append(message, &mut slice);
            self.deferred.push_back(slice);
        }
    }

    /// Answers the peer's request for a receipt, or takes its answer. Afterwards nothing is deferred
    /// unless the window is full, so no later message can overtake.
    pub fn handle_receipt(&mut self, receipt: Receipt) {
        if !receipt.is_answer {
            append(&Receipt { is_answer: true, ..receipt }.into(), &mut self.ready);
            return;
        }
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(receipt.bytes as usize);
        while self.in_flight_bytes < WINDOW_BYTES
            && let Some(slice) = self.deferred.pop_front()
        {
            self.deferred_bytes -= slice.len();
            self.ready.extend_from_slice(&slice);
            self.note_in_flight(slice.len());
        }
    }

    /// What the link should write now.
    pub fn take(&mut self) -> BytesMut {
        mem::take(&mut self.ready)
    }

    /// The link has tried to write, and has this much left.
    pub fn note_unsent(&mut self, bytes: usize) {
        self.unsent_bytes = bytes;
    }

    /// With what the link has yet to write.
    pub fn len(&self) -> usize {
        self.ready.len() + self.deferred_bytes + self.unsent_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn note_in_flight(&mut self, bytes: usize) {
        self.in_flight_bytes += bytes;
        self.unasked_bytes += bytes;
        if self.unasked_bytes >= SLICE_BYTES {
            let bytes = mem::take(&mut self.unasked_bytes) as u32;
            append(&Receipt { bytes, is_answer: false }.into(), &mut self.ready);
        }
    }
}

/// Gives the size of the frame. One that the peer would refuse would break the link for everybody. The
/// protocol allows any one message to be lost, so it is dropped instead. The core should never make one.
fn append(message: &Message, frames: &mut BytesMut) -> usize {
    let before = frames.len();
    if let Err(error) = message.write(frames) {
        tracing::error!(%error, "dropped a message for a peer, which is a bug in Amalgam");
    }
    frames.len() - before
}
