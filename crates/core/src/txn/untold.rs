//! Aborts that a server must not hear of yet.
//!
//! A server may have prepared work outside the log, as in a database, where a rollback of this machine would not
//! take back its undoing. In the history that the rollback erased, that work may have committed. So such a server
//! hears nothing until this host has forced the abort, which no second history can, or the birth group confirms it.

use std::time::Duration;

use amalgam_wire::{TxnId, record::Pledge};

use super::inquiries::Inquiries;
use crate::{Time, context::Context, replica::Ticket, servers::ServerId};

const ASK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Untold {
    aborts: Vec<Waiting>,
    ask_at: Time,
}

struct Waiting {
    txn: TxnId,
    server: ServerId,
    force: Ticket,
    since: Time,
}

impl Untold {
    /// Holds back the abort, and all new work for the server.
    pub fn hold(&mut self, cx: &mut Context, txn: TxnId, server: ServerId) {
        cx.servers.pause(server, txn);
        cx.replicas.write(Pledge { checksum: super::digest_of("abort", txn) }.into());
        self.aborts.push(Waiting { txn, server, force: cx.replicas.force(), since: cx.now });
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        self.release(cx, |it| it.force <= done);
    }

    /// The birth group says that the transaction has aborted.
    pub fn handle_aborted(&mut self, cx: &mut Context, txn: TxnId) {
        self.release(cx, |it| it.txn == txn);
    }

    /// A host that cannot force still owes its servers the end, if it can reach the birth group.
    pub fn watch(&mut self, cx: &Context, inquiries: &mut Inquiries) {
        if cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + ASK_INTERVAL.max(cx.peers.lull());
        for it in self.aborts.iter().filter(|it| cx.now.since(it.since) >= ASK_INTERVAL) {
            inquiries.ask(cx, it.txn, cx.now.since(it.since) >= cx.config.patience, true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.aborts.is_empty()
    }

    fn release(&mut self, cx: &mut Context, is_due: impl Fn(&mut Waiting) -> bool) {
        self.aborts
            .extract_if(.., is_due)
            .for_each(|it| cx.servers.resume(it.server, it.txn, &mut cx.out));
    }
}
