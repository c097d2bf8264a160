//! How much more may be queued for somebody who is slow.
//!
//! A server or a link that falls behind is not at fault, so it is never closed to make room. Instead
//! the call or the reply that does not fit aborts its own transaction, as overload.

use amalgam_wire::{Abort, HostId, Reason};

use crate::SessionId;

/// What one session or one link may have left to read, of calls and replies.
pub const UNREAD_BYTES_MAX: usize = 48 << 20;

/// Nothing may take more than this part of the room that is left. So those who send much are
/// refused first, and small calls still get through a flood of large ones.
const SHARE_DIVISOR: usize = 16;

/// Somebody for whom the driver queues bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Recipient {
    /// A local process.
    Session(SessionId),
    /// Another host.
    Peer(HostId),
}

impl Recipient {
    /// The abort for a transaction whose call or reply finds no room.
    pub fn overload(self, this_host: HostId) -> Abort {
        let who = match self {
            Self::Session(_) => format!("a process on host {this_host}"),
            Self::Peer(peer) => format!("the link from host {this_host} to host {peer}"),
        };
        Abort::new(Reason::Overload, format!("{who} has too much left to read"))
    }
}

/// Whether a payload may take its share of the room that is left.
pub fn fits(bytes: usize, used_bytes: usize, bytes_max: usize) -> bool {
    bytes * SHARE_DIVISOR <= bytes_max.saturating_sub(used_bytes)
}
