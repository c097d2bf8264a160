//! Tells a token's bearer when its response has arrived, if it has asked for that.
//!
//! The PostgreSQL proxy of 0.3.0 asks, and runs on while the daemons are upgraded. Without this news it takes an aborted
//! request for one that is still under way, and refuses that program's own writes for good.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, Stamp, Token, local, peer::Recalled};

use crate::context::TxnContext;

/// The news that one branch owes, each with the bearer's host.
#[derive(Default)]
pub(crate) struct Listeners {
    /// By the token's call.
    waiting: BTreeMap<u64, (HostId, Recalled)>,
    /// By the call of the handler that has the response. Its own request goes on until it replies.
    answered: BTreeMap<u64, Vec<(HostId, Recalled)>>,
}

impl Listeners {
    pub fn add(&mut self, token: Stamp, host: HostId, news: Recalled) {
        self.waiting.insert(token.sequence, (host, news));
    }

    /// The token's issuer has its response. It is the owner, or the handler of this call.
    pub fn note_response(&mut self, cx: &mut TxnContext, token: Stamp, handler: Option<u64>) {
        match (self.waiting.remove(&token.sequence), handler) {
            (Some(news), Some(call)) => self.answered.entry(call).or_default().push(news),
            (Some((host, news)), None) => cx.send(host, news),
            (None, _) => {}
        }
    }

    pub fn note_reply(&mut self, cx: &mut TxnContext, call: u64) {
        for (host, news) in self.answered.remove(&call).unwrap_or_default() {
            cx.send(host, news);
        }
    }
}

/// Passes the news on, at the bearer's host.
pub(crate) fn tell(cx: &mut TxnContext, issuer: HostId, news: Recalled) {
    let server = cx.servers.named(&news.listener).map(|it| &cx.servers[it]);
    if let Some(session) = server.filter(|it| it.takes_recalls).and_then(|it| it.ready())
        && let Ok(secret) = news.secret[..].try_into()
    {
        let token = Token { txn: news.txn, issuer, secret }.to_string();
        cx.notify(session, local::Recalled { token });
    }
}
