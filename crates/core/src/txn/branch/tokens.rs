//! The issuer's side of a [token](crate::txn::calls::tokens): a call that stays outstanding until the token is recalled.

use amalgam_wire::{
    Abort, Answer, CallResult, Reason, Secret, Stamp, local::Recall, peer::Objection,
};
use bytes::Bytes;

use super::Branch;
use crate::{
    SessionId,
    context::TxnContext,
    txn::{
        calls::{Caller, Presented},
        shared::Shared,
    },
};

/// A bearer's reply is a digest of its response, which the issuer compares with the response that it has.
const DIGEST_BYTES_MAX: usize = 64;

impl Branch {
    /// Somebody shows a token. The first to do so is called in its name.
    pub fn present_token(&mut self, secret: &Secret) -> Option<Caller> {
        let (call, presented) = self.calls.token(secret)?;
        let is_first = *presented == Presented::Never || planted!("token-twice");
        is_first.then(|| *presented = Presented::Once)?;
        Some(Caller::Token(call.stamp))
    }

    /// The issuer of a token has its response, or has given up on it.
    pub fn recall_token(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        by: SessionId,
        recall: Recall,
    ) {
        let token = recall.secret[..].try_into().ok().and_then(|secret| self.calls.token(secret));
        let Some((call, presented)) = token.filter(|(it, _)| it.caller.session() == Some(by))
        else {
            return;
        };
        match *presented {
            Presented::Never => {
                cx.out.count("tokens_unused");
                let answer = Answer::Rejected("nobody redeemed the token".into());
                // Nothing has been logged for it so far, and an owner is told nothing without a proof.
                if self.untrack(cx, shared, call.stamp.sequence, |_| true).is_some() {
                    self.answer_for_host(cx, shared, call.caller, answer.into());
                }
            }
            Presented::WithoutReceipt => {}
            _ if recall.has_receipt || planted!("no-receipt") => {
                *presented = Presented::WithReceipt;
                self.close_token_if_done(cx, shared, call.stamp);
            }
            _ => {
                cx.out.count("tokens_without_receipt");
                *presented = Presented::WithoutReceipt;
                // The bearer's host may have turned the request away because of an abort, and the news
                // of that may be behind the response. So that host fails, and its first reason stands.
                let (txn, abort) = (self.txn, lost_response());
                match self.calls.host_of_bearer(call.stamp) {
                    Some(host) => cx.send(host, Objection { txn, abort }),
                    None => self.fail(cx, shared, abort),
                }
            }
        }
    }

    /// The bearer's reply and the issuer's recall come by different ways, in either order.
    pub(super) fn close_token_if_done(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        stamp: Stamp,
    ) {
        match self.calls.idle_token(stamp) {
            Some(Presented::WithReceipt) => {
                let result = self.calls.take_bearer_result(stamp).unwrap_or_default();
                let result = match result.answer {
                    Some(Answer::Rejected(_)) => CallResult {
                        answer: Some(Answer::Reply(Bytes::new())),
                        changed_nothing: Some(true),
                    },
                    Some(Answer::Reply(digest)) => {
                        let length =
                            if planted!("digest-not-passed-on") { 0 } else { digest.len() };
                        let digest = digest.slice(..length.min(DIGEST_BYTES_MAX));
                        CallResult { answer: Some(Answer::Reply(digest)), ..result }
                    }
                    Some(_) => result,
                    None => Answer::Reply(Bytes::new()).into(),
                };
                self.close_token(cx, shared, stamp, result);
            }
            Some(Presented::WithoutReceipt) => self.fail(cx, shared, lost_response()),
            Some(Presented::Never | Presented::Once) | None => {}
        }
    }

    fn close_token(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        stamp: Stamp,
        result: CallResult,
    ) {
        if let Some(call) = self.untrack(cx, shared, stamp.sequence, |_| true) {
            self.answer(cx, shared, call.caller, result);
        }
    }
}

fn lost_response() -> Abort {
    Abort::new(Reason::Failure, "a request was carried out, and its response was lost")
}
