//! What a branch does about the tokens that it has [issued](crate::txn::calls::issued).

use amalgam_wire::{
    Answer, HostId, Secret, Stamp,
    local::Recall,
    peer::{self, Objection},
};

use super::Branch;
use crate::{
    SessionId,
    context::TxnContext,
    txn::{
        calls::{
            Caller,
            issued::{Recalled, lost_response},
        },
        shared::Shared,
    },
};

impl Branch {
    /// Somebody on this host shows a token. The first to do so is called in its name, and hears of its recall if it is a `listener`.
    pub fn present_token(
        &mut self,
        secret: &Secret,
        host: HostId,
        listener: Option<String>,
    ) -> Option<Caller> {
        let caller = self.calls.present_token(secret)?;
        if let (Caller::Token(token), Some(listener)) = (caller, listener) {
            let news = peer::Recalled { listener, txn: self.txn, secret: secret.to_vec().into() };
            self.calls.listeners.add(token, host, news);
        }
        Some(caller)
    }

    /// The issuer of a token has its response, or has given up on it.
    pub fn recall_token(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        by: SessionId,
        recall: Recall,
    ) {
        match self.calls.recall_token(by, &recall) {
            None => {}
            Some(Recalled::Unused(call)) => {
                cx.out.count("tokens_unused");
                let answer = Answer::Rejected("nobody redeemed the token".into());
                self.untrack(cx, shared, call.stamp.sequence);
                // Nothing has been logged for it so far, and an owner is told nothing without a proof.
                self.answer_for_host(cx, shared, call.caller, answer.into());
            }
            Some(Recalled::WithReceipt(call)) => {
                self.calls.listeners.note_response(cx, call.stamp, call.caller.within());
                self.close_token_if_done(cx, shared, call.stamp)
            }
            Some(Recalled::WithoutReceipt(bearer)) => {
                cx.out.count("tokens_without_receipt");
                // The bearer's host may have turned the request away because of an abort, and the news
                // of that may be behind the response. So that host fails, and its first reason stands.
                let (txn, abort) = (self.txn, lost_response());
                match bearer {
                    Some(host) => cx.send(host, Objection { txn, abort }),
                    None => self.fail(cx, shared, abort),
                }
            }
        }
    }

    pub(super) fn close_token_if_done(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        stamp: Stamp,
    ) {
        match self.calls.poll_token(stamp) {
            None => {}
            Some(Err(abort)) => self.fail(cx, shared, abort),
            Some(Ok(result)) => {
                if let Some(call) = self.untrack(cx, shared, stamp.sequence) {
                    self.answer(cx, shared, call.caller, result);
                }
            }
        }
    }
}
