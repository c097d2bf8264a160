//! Two planted bugs that need state of their own: for a while after any peer is back, a host drops messages
//! that have nothing to do with that peer.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use amalgam_wire::{HostId, peer::Message};

use crate::{Time, context::Context};

const DEAF_FOR: Duration = Duration::from_millis(1500);

thread_local!(static PEER_BACK_AT: RefCell<BTreeMap<HostId, Time>> = RefCell::default());

/// Always false in an ordinary build.
pub(super) fn drops(cx: &Context, from: HostId, message: &Message) -> bool {
    let is_among_guardians = |group| group != from && group != cx.config.host;
    if planted!("stranger-delays-takeover") {
        is_deaf(cx, from, message)
            && matches!(message, Message::Replica(it) if is_among_guardians(it.group))
    } else if planted!("stranger-stops-detector") {
        is_deaf(cx, from, message) && matches!(message, Message::Deadlock(_))
    } else {
        false
    }
}

fn is_deaf(cx: &Context, from: HostId, message: &Message) -> bool {
    PEER_BACK_AT.with_borrow_mut(|back_at| {
        if matches!(message, Message::Pong(_)) && cx.peers.down().any(|it| it == from) {
            back_at.insert(cx.config.host, cx.now);
        }
        let at = back_at.get(&cx.config.host).copied().unwrap_or_default();
        (at..at + DEAF_FOR).contains(&cx.now)
    })
}
