//! Aborts that a server must not hear of yet.
//!
//! A server may have prepared work outside the log, as in a database, where a rollback of this machine would not
//! take back its undoing. In the history that the rollback erased, that work may have committed. So such a server
//! hears nothing until this host has forced the abort, which no second history can, or the birth group confirms it.

use amalgam_wire::TxnId;

use crate::{
    Time,
    context::TxnContext,
    peers::Urgency,
    replica::Ticket,
    servers::ServerId,
    txn::recovery::inquiries::{Inquiries, OVERDUE},
};

#[derive(Default)]
pub(crate) struct Untold {
    aborts: Vec<Waiting>,
}

struct Waiting {
    txn: TxnId,
    server: ServerId,
    force: Ticket,
    since: Time,
}

impl Waiting {
    fn needs_guardians(&self, cx: &TxnContext) -> bool {
        cx.now.since(self.since) >= cx.config.patience
    }
}

impl Untold {
    /// Holds back the abort, and all new work for the server.
    pub fn hold(&mut self, cx: &mut TxnContext, txn: TxnId, server: ServerId) {
        cx.servers.pause(server, txn);
        cx.log.pledge(crate::txn::proofs::digest_of("abort", txn));
        self.aborts.push(Waiting { txn, server, force: cx.log.force(), since: cx.now });
    }

    pub fn handle_forced(&mut self, cx: &mut TxnContext, done: Ticket) {
        self.release(cx, |it| it.force <= done);
    }

    /// The birth group says that the transaction has aborted.
    pub fn handle_aborted(&mut self, cx: &mut TxnContext, txn: TxnId) {
        self.release(cx, |it| it.txn == txn);
    }

    /// A host that cannot force still owes its servers the end, if it can reach the birth group.
    pub fn watch(&self, cx: &mut TxnContext) {
        for it in &self.aborts {
            for host in cx.log.groups().who_answers_for(it.txn.birth, it.needs_guardians(cx)) {
                cx.peers.watch(cx.now, host, it.since, Urgency::Pressing);
            }
        }
    }

    pub fn add_inquiries(&self, cx: &TxnContext, inquiries: &mut Inquiries) {
        for it in self.aborts.iter().filter(|it| cx.now.since(it.since) >= OVERDUE) {
            inquiries.add_to_checks(cx, it.txn, it.needs_guardians(cx), true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.aborts.is_empty()
    }

    fn release(&mut self, cx: &mut TxnContext, is_due: impl Fn(&mut Waiting) -> bool) {
        self.aborts
            .extract_if(.., is_due)
            .for_each(|it| cx.servers.resume(it.server, it.txn, cx.out));
    }
}
