//! What waits to be written to one peer.
//!
//! Hosts judge each other by how soon pings and the replicas' messages are answered. If those stood
//! behind a flood of calls, a healthy host would count as down, or as cut off from its guardians, and
//! bystanders would be aborted. So the other messages have a window, and these pass whatever waits for
//! it. So do watermarks, which no message may overtake.
//!
//! The detectors' letters must not wait for a flood either, since a cycle takes several round trips to
//! break. But a sweep's answer can be a flood itself. So they have a wider window, and go first when it
//! opens. Each of the three kinds keeps its own order, and without a flood nothing is overtaken.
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
/// The other messages can overshoot their window by one call, and must leave room in this one.
const LETTERS_WINDOW_BYTES: usize = 3 * WINDOW_BYTES;
/// The windows of the detectors' letters, and of the rest.
const WINDOWS_BYTES: [usize; 2] = [LETTERS_WINDOW_BYTES, WINDOW_BYTES];
/// A receipt is asked for after this much. It is less than the window, which could otherwise stay shut.
const SLICE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Queue {
    /// Frames for the next write.
    ready: BytesMut,
    /// Slices of whole frames that wait for each window.
    deferred: [VecDeque<BytesMut>; 2],
    deferred_bytes: usize,
    /// What has gone through the window and has no receipt yet, and the part for which none has been asked.
    in_flight_bytes: usize,
    unasked_bytes: usize,
    /// What the link had taken and could not write.
    unsent_bytes: usize,
}

impl Queue {
    pub fn push(&mut self, message: &Message) {
        let kind = usize::from(!matches!(message, Message::Deadlock(_)));
        if let Message::Ping(_)
        | Message::Pong(_)
        | Message::LagRows(_)
        | Message::Replica(_)
        | Message::Witnessed(_)
        | Message::Stored(_)
        | Message::Prove(_)
        | Message::Watermarks(_) = message
        {
            append(message, &mut self.ready);
        } else if self.in_flight_bytes < WINDOWS_BYTES[kind] {
            let bytes = append(message, &mut self.ready);
            self.note_in_flight(bytes);
        } else {
            let last = self.deferred[kind].pop_back_if(|slice| slice.len() < SLICE_BYTES);
            let mut slice = last.unwrap_or_default();
            self.deferred_bytes += append(message, &mut slice);
            self.deferred[kind].push_back(slice);
        }
    }

    /// Answers the peer's request for a receipt, or takes its answer. Afterwards nothing is deferred
    /// unless its window is full, so no later message of its kind can overtake.
    pub fn handle_receipt(&mut self, receipt: Receipt) {
        if !receipt.is_answer {
            append(&Receipt { is_answer: true, ..receipt }.into(), &mut self.ready);
            return;
        }
        self.in_flight_bytes = self.in_flight_bytes.saturating_sub(receipt.bytes as usize);
        for (kind, window_bytes) in WINDOWS_BYTES.into_iter().enumerate() {
            while self.in_flight_bytes < window_bytes
                && let Some(slice) = self.deferred[kind].pop_front()
            {
                self.deferred_bytes -= slice.len();
                self.ready.extend_from_slice(&slice);
                self.note_in_flight(slice.len());
            }
        }
    }

    /// What the link should write now.
    pub fn take(&mut self) -> BytesMut {
        mem::take(&mut self.ready)
    }

    /// Takes back the memory of what the link has written.
    pub fn reuse(&mut self, mut written: BytesMut) {
        written.clear();
        crate::stream::release_if_empty(&mut written);
        if self.ready.is_empty() {
            self.ready = written;
        }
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

#[cfg(test)]
mod tests {
    use amalgam_wire::{
        deadlock::{DetectorMessage, Letter},
        peer::Call,
    };

    use super::*;

    fn letters(number: u64, count: usize) -> Message {
        let letters = vec![Letter::default(); count];
        DetectorMessage { letters, sent_us: Some(number), echo_us: None }.into()
    }

    /// One round trip: the numbers of the letters that leave, and how many calls do.
    fn exchange(queue: &mut Queue) -> (Vec<u64>, usize) {
        let (mut frames, mut numbers, mut calls) = (queue.take(), Vec::new(), 0);
        while let Some(message) = Message::read(&mut frames).unwrap() {
            match message {
                Message::Deadlock(it) => numbers.extend(it.sent_us),
                Message::Receipt(it) => queue.handle_receipt(Receipt { is_answer: true, ..it }),
                _ => calls += 1,
            }
        }
        (numbers, calls)
    }

    fn flooded() -> Queue {
        let call = Call { payload: vec![0; PAYLOAD_BYTES_MAX].into(), ..Call::default() }.into();
        let mut queue = Queue::default();
        (0..24).for_each(|_| queue.push(&call));
        queue
    }

    #[test]
    fn a_detectors_letter_passes_a_bulk_transfer() {
        let mut queue = flooded();
        queue.push(&letters(7, 1));
        assert_eq!(exchange(&mut queue), (vec![7], 2));
    }

    #[test]
    fn a_flood_of_letters_goes_first_and_in_order_but_leaves_room_for_pings() {
        let mut queue = flooded();
        (0..200).for_each(|number| queue.push(&letters(number, 5000)));
        queue.push(&letters(200, 1));
        let (mut numbers, mut calls) = (Vec::new(), 0);
        while numbers.len() <= 200 {
            assert!(queue.ready.len() < 2 * LETTERS_WINDOW_BYTES);
            let (more_numbers, more_calls) = exchange(&mut queue);
            numbers.extend(more_numbers);
            calls += more_calls;
        }
        assert!(numbers.into_iter().eq(0..=200));
        assert!(calls <= 4, "{calls} calls went first");
    }
}
