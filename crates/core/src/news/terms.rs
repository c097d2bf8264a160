//! Which term of its callee a call names.
//!
//! All that a call leads to rests on the term that it names. So when a host is deposed, that one piece of news stops
//! the orphans of all calls to it, and their callers give them up without a death for each.
//!
//! That holds only if no such call runs in a later term. So a host that has opened again holds a call that names an
//! earlier one, until its caller has *renewed* it. That takes one round trip, and tells the caller the new term.

use amalgam_wire::{HostId, peer::Message};
use rustc_hash::FxHashMap;

use crate::{Config, ledger::News};

/// The version of the protocol in which a call names a term.
const NAMED_SINCE: u32 = 13;

#[derive(Default)]
pub(crate) struct OpenTerms {
    /// The last term in which each peer was open, by its own word. The news may have a later one, in which its guardians
    /// have taken over. To name that would cover no call until the peer is back.
    peers: FxHashMap<HostId, u64>,
}

impl OpenTerms {
    pub fn note_message(&mut self, from: HostId, message: &Message) {
        let term = match message {
            Message::Call(call) => Some(call.call.term),
            Message::Return(it) => it.ballots.last().map(|own| own.position.term),
            Message::Pong(pong) => pong.open_term,
            Message::AskRenewal(ask) => Some(ask.term),
            _ => None,
        };
        if let Some(term) = term.filter(|&it| it > 0) {
            self.peers.entry(from).and_modify(|it| *it = term.max(*it)).or_insert(term);
        }
    }

    pub fn to_name(&self, callee: HostId, news: &News, config: &Config) -> Option<u64> {
        let term = self.peers.get(&callee).copied().unwrap_or_else(|| news.term(callee));
        (term > 0 && config.placement.protocol() >= NAMED_SINCE).then_some(term)
    }
}
