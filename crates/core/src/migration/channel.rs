//! One end of a channel, which joins the owners of one host to their roots on another.
//!
//! A link may lose, repeat or delay any message. And either machine may be rolled back, and go on from an earlier
//! point with other messages. So each message says where it stands in the sender's stream, by a count and a running
//! checksum, and how far the sender has taken the other stream. Nothing is sent twice: a channel in which either
//! does not match is over.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Forwarded, StreamPosition},
};
use bytes::Bytes;

use crate::{
    Outbox, Time,
    context::Context,
    peers::{Health, Urgency},
};

/// An end that has had nothing to say for this long says so. That shows a lost message, or a forgotten channel.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// How often open channels are looked at.
pub(super) const TICK: Duration = Duration::from_millis(50);

pub(super) struct Channel {
    pub peer: HostId,
    pub id: u64,
    /// This is the owners' end.
    is_for_root: bool,
    sent: StreamPosition,
    /// The checksums from the last position that the peer has taken, up to `sent`.
    untaken: VecDeque<u32>,
    taken: StreamPosition,
    sent_at: Time,
    heard_at: Time,
}

/// What a message is to its channel.
pub(super) enum Arrival {
    Next(Bytes),
    /// A heartbeat or a repeat.
    Nothing,
    Last,
}

impl Channel {
    pub fn new(now: Time, peer: HostId, id: u64, is_for_root: bool) -> Self {
        let (sent, taken, untaken) = (Default::default(), Default::default(), [0].into());
        Self { peer, id, is_for_root, sent, untaken, taken, sent_at: now, heard_at: now }
    }

    pub fn send(&mut self, cx: &mut Context, content: Bytes) {
        (self.sent, self.sent_at) = (after(self.sent, &content), cx.now);
        self.untaken.push_back(self.sent.checksum);
        let Self { id: channel, is_for_root, sent, taken, .. } = *self;
        cx.out
            .send(self.peer, Forwarded { channel, is_for_root, sent: Some(sent), taken, content });
    }

    pub fn take(&mut self, now: Time, message: Forwarded) -> Arrival {
        let Forwarded { sent: Some(sent), taken, content, .. } = message else {
            return Arrival::Last;
        };
        if sent.count <= self.taken.count {
            // If the sender was rolled back, our next message shows it that.
            return Arrival::Nothing;
        }
        let follows = sent == after(self.taken, &content) || planted!("channel-takes-any-message");
        if !follows || !self.note_taken(taken) {
            return Arrival::Last;
        }
        (self.taken, self.heard_at) = (sent, now);
        if content.is_empty() { Arrival::Nothing } else { Arrival::Next(content) }
    }

    /// False unless what the peer has taken is what this end has sent.
    fn note_taken(&mut self, taken: StreamPosition) -> bool {
        let since = self.sent.count.checked_sub(taken.count);
        let place = since.and_then(|since| (self.untaken.len() as u64 - 1).checked_sub(since));
        let place = place.map(|it| it as usize).filter(|&it| self.untaken[it] == taken.checksum);
        self.untaken.drain(..place.unwrap_or(0));
        place.is_some() || planted!("channel-ignores-what-was-taken")
    }

    /// For each [`TICK`]. False if the peer is gone.
    pub fn keep_alive(&mut self, cx: &mut Context) -> bool {
        if cx.now.since(self.sent_at) >= HEARTBEAT {
            self.send(cx, Bytes::new());
        }
        cx.peers.watch(cx.now, self.peer, self.heard_at, Urgency::Routine) < Health::Deposed
    }

    pub fn close(&self, out: &mut Outbox) {
        out.send(self.peer, last(self.id, self.is_for_root));
    }

    /// Answers a message of a channel that this host does not have.
    pub fn disown(out: &mut Outbox, from: HostId, message: &Forwarded) {
        if message.sent.is_some() {
            out.send(from, last(message.channel, !message.is_for_root));
        }
    }
}

fn last(channel: u64, is_for_root: bool) -> Forwarded {
    Forwarded { channel, is_for_root, ..Forwarded::default() }
}

fn after(position: StreamPosition, content: &[u8]) -> StreamPosition {
    let checksum = crc32c::crc32c_append(position.checksum, content);
    StreamPosition { count: position.count + 1, checksum }
}
