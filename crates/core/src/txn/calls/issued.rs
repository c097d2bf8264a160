//! The issuer's side of a [token](super::tokens): a call that stays outstanding until the token is recalled.

use amalgam_wire::{Abort, Answer, CallResult, HostId, Reason, Secret, Stamp, local::Recall};
use bytes::Bytes;

use super::{
    Call, Callee, Caller, Calls, Key, Presented,
    tokens::{dated, is_same},
};
use crate::SessionId;

/// A bearer's reply is a digest of its response, which the issuer compares with the response that it has.
const DIGEST_BYTES_MAX: usize = 64;

/// How a token stood when its issuer recalled it.
pub(crate) enum Recalled {
    /// Nobody had shown it.
    Unused(Call),
    /// The issuer has the bearer's response.
    WithReceipt(Call),
    /// The issuer will never have that. The bearer may still be at work on this other host.
    WithoutReceipt(Option<HostId>),
}

impl Calls {
    /// Somebody shows a token. The first to do so is called in its name.
    pub fn present_token(&mut self, secret: &Secret) -> Option<Caller> {
        let (call, presented) = self.token(secret)?;
        let is_first = *presented == Presented::Never || planted!("token-twice");
        is_first.then(|| *presented = Presented::Once)?;
        Some(Caller::Token(call.stamp))
    }

    /// The issuer of a token has its response, or has given up on it. None if that changes nothing.
    pub fn recall_token(&mut self, by: SessionId, recall: &Recall) -> Option<Recalled> {
        let (call, presented) = self.token(recall.secret[..].try_into().ok()?)?;
        match *presented {
            _ if call.caller.session() != Some(by) => None,
            Presented::Never => Some(Recalled::Unused(call)),
            Presented::WithoutReceipt => None,
            _ if recall.has_receipt || planted!("no-receipt") => {
                *presented = Presented::WithReceipt;
                Some(Recalled::WithReceipt(call))
            }
            _ => {
                *presented = Presented::WithoutReceipt;
                Some(Recalled::WithoutReceipt(self.host_of_bearer(call.stamp)))
            }
        }
    }

    /// Keeps what a token's bearer has answered, until the issuer recalls the token.
    pub fn note_bearer_result(&mut self, token: Stamp, result: CallResult) {
        self.bearer_results.insert(token.sequence, result);
    }

    /// The issuer's answer, or the abort, once both the bearer's reply and the issuer's recall have come. They come by
    /// different ways, in either order.
    pub fn poll_token(&mut self, token: Stamp) -> Option<Result<CallResult, Abort>> {
        match self.idle_token(token)? {
            Presented::WithReceipt => {
                let result = self.bearer_results.remove(&token.sequence).unwrap_or_default();
                Some(Ok(for_issuer(result)))
            }
            Presented::WithoutReceipt => Some(Err(lost_response())),
            Presented::Never | Presented::Once => None,
        }
    }

    /// The call that stands for a token, by the secret that its issuer chose or the one that its bearer shows.
    fn token(&mut self, secret: &Secret) -> Option<(Call, &mut Presented)> {
        let is_it = |call: &&Call| match &call.callee {
            Callee::Token(own, _) => {
                is_same(own, secret) | is_same(&dated(own, call.since), secret)
            }
            Callee::Server(_) | Callee::Peer(_) => false,
        };
        let call = *self.with(Key::to_token(secret)).find(is_it)?;
        match &mut self.by_sequence.get_mut(&call.stamp.sequence)?.callee {
            Callee::Token(_, presented) => Some((call, presented)),
            Callee::Server(_) | Callee::Peer(_) => None,
        }
    }

    /// How a token stands, unless its bearer has yet to reply.
    fn idle_token(&self, stamp: Stamp) -> Option<Presented> {
        let call = self.get(stamp.sequence).filter(|call| call.stamp == stamp)?;
        let Callee::Token(_, presented) = call.callee else { return None };
        (!self.has_any_by(Caller::Token(stamp))).then_some(presented)
    }

    /// The other host on which a token's bearer has yet to reply.
    fn host_of_bearer(&self, token: Stamp) -> Option<HostId> {
        match self.with(Key::ByToken(token)).next()?.callee {
            Callee::Peer(host) => Some(host),
            Callee::Server(_) | Callee::Token(..) => None,
        }
    }
}

fn for_issuer(result: CallResult) -> CallResult {
    match result.answer {
        Some(Answer::Rejected(_)) => {
            CallResult { answer: Some(Answer::Reply(Bytes::new())), changed_nothing: Some(true) }
        }
        Some(Answer::Reply(digest)) => {
            let length = if planted!("digest-not-passed-on") { 0 } else { digest.len() };
            let digest = digest.slice(..length.min(DIGEST_BYTES_MAX));
            CallResult { answer: Some(Answer::Reply(digest)), ..result }
        }
        Some(_) => result,
        None => Answer::Reply(Bytes::new()).into(),
    }
}

pub(crate) fn lost_response() -> Abort {
    Abort::new(Reason::Failure, "a request was carried out, and its response was lost")
}
