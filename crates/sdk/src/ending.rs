//! How a call that came with a token has ended, and whether its response says the same.
//!
//! Any layer between a handler and its caller may change a status, and keep the receipt. So the callee
//! sends the true ending through the daemons, with the digest, and the caller compares the two. Every SDK
//! and framework uses these rules.

use amalgam_wire::{Abort, Answer, CallResult, Reason};
use bytes::Bytes;

use crate::{DIGEST_HEADER, Error, Result, token::new_secret};

/// A secret that begins so tells the token's bearer that its issuer compares no digest.
const NO_DIGEST: &[u8] = &[0xc0, 0xf1];
/// One that begins so says that its issuer knows [`REJECTED`]. Release 0.4.0 would take that for another digest.
const KNOWS_ENDINGS: &[u8] = &[0xc0, 0xf2, 0xe7, 0xd5];
/// Comes before the digest of a rejection. No digest begins so, since they are ASCII.
const REJECTED: &[u8] = &[0xff];

/// Unknown, deadline exceeded, aborted, internal, unavailable and data loss: the codes that say
/// that a handler broke off, as 5xx does.
const GRPC_FAILURES: [&str; 6] = ["2", "4", "10", "13", "14", "15"];

/// The status of a response over HTTP or gRPC.
#[derive(Clone, Debug)]
pub struct ResponseStatus {
    /// Such as 200.
    pub http: u16,
    /// Its `grpc-status`, if it has one.
    pub grpc_code: Option<String>,
}

impl ResponseStatus {
    /// What it says of its call: a success, a rejection for the client's fault, or a veto for the server's.
    pub fn ending(&self) -> Result<()> {
        let what = || format!("a handler answered {self}");
        match (self.http, self.grpc_code.as_deref()) {
            (..400, None | Some("0")) => Ok(()),
            (500.., _) => Err(Error::veto(what())),
            (..400, Some(code)) if GRPC_FAILURES.contains(&code) => Err(Error::veto(what())),
            _ => Err(Error::rejected(what())),
        }
    }
}

impl std::fmt::Display for ResponseStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.grpc_code.as_ref().filter(|_| self.http < 400) {
            Some(code) => write!(f, "with gRPC code {code}"),
            None => write!(f, "{}", self.http),
        }
    }
}

/// What a caller finds in a response that has its token's receipt.
#[derive(Clone, Debug, Default)]
pub struct Received {
    /// What the handler got from [`crate::Caller::digest_response`], or an empty string if there is none.
    pub digest: String,
    /// `None` for a transport that has no statuses.
    pub status: Option<ResponseStatus>,
}

impl Received {
    /// Fails unless the response is from the run of the handler that counts, and says how that has ended.
    pub fn compare(&self, returned: &CallResult) -> Result<(), Abort> {
        let veto = |why: String| Err(Abort::new(Reason::Vetoed, why));
        let other_run =
            || Err(Abort::new(Reason::Failure, "a response was from a run that was rolled back"));
        let reply = match &returned.answer {
            Some(Answer::Aborted(_)) => return Ok(()),
            Some(Answer::Reply(reply)) => reply,
            _ => return other_run(),
        };
        let rejection = reply.strip_prefix(REJECTED);
        let digest = rejection.unwrap_or(reply);
        // An empty one is from a bearer that makes no digests.
        if !digest.is_empty() && digest != self.digest.as_bytes() {
            // Another try would lose it too.
            let lost =
                format!("a response has lost its digest: a proxy must pass {DIGEST_HEADER} on");
            return if self.digest.is_empty() { veto(lost) } else { other_run() };
        }
        let Some(status) = &self.status else { return Ok(()) };
        let truth = match status.ending() {
            Ok(()) if rejection.is_some() => "had rejected the call",
            // The caller would go on as if nothing had been done, or would do it again.
            Err(_) if !returned.changed_nothing() => "had done its work",
            _ => return Ok(()),
        };
        veto(format!(
            "a callee answered {status}, but its handler {truth}: \
             no middleware or proxy may turn an error into a success, or a success into an error"
        ))
    }
}

/// What a token's issuer does with the response.
#[derive(Clone, Copy, PartialEq)]
pub enum Issuer {
    /// It looks only for the receipt, so the bearer must confirm its run.
    ComparesNothing,
    /// It is of release 0.4.0.
    ComparesDigest,
    /// It compares the digest and the ending.
    ComparesEnding,
}

impl Issuer {
    /// Reads that from the token's secret.
    pub fn of(token: &str) -> Self {
        let secret = token.rsplit('-').next().unwrap_or_default().to_ascii_lowercase();
        let begins_with = |prefix| secret.starts_with(&hex(prefix));
        match () {
            () if begins_with(NO_DIGEST) => Self::ComparesNothing,
            () if begins_with(KNOWS_ENDINGS) => Self::ComparesEnding,
            () => Self::ComparesDigest,
        }
    }

    /// A secret for a new token, which tells its bearer whether the issuer will [compare](Received::compare).
    pub fn new_secret(compares: bool) -> Result<Bytes> {
        let prefix = if compares { KNOWS_ENDINGS } else { NO_DIGEST };
        Ok([prefix, &new_secret()?[prefix.len()..]].concat().into())
    }

    /// The reply by which a bearer rejects this issuer's call. It goes with `changed_nothing`.
    pub fn rejection(self, digest: &[u8]) -> Bytes {
        let mark = if self == Self::ComparesEnding { REJECTED } else { &[] };
        [mark, digest].concat().into()
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|it| format!("{it:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compare(
        reply: Bytes,
        changed_nothing: bool,
        http: u16,
        code: Option<&str>,
    ) -> Option<Reason> {
        let status = Some(ResponseStatus { http, grpc_code: code.map(Into::into) });
        let (answer, changed_nothing) = (Some(Answer::Reply(reply)), Some(changed_nothing));
        let received = Received { digest: "abc".into(), status };
        received.compare(&CallResult { answer, changed_nothing }).err().map(|it| it.reason())
    }

    #[test]
    fn a_status_must_say_how_its_call_has_ended() {
        for (http, code, says_success) in [
            (200, None, true),
            (303, None, true),
            (200, Some("0"), true),
            (200, Some("9"), false),
            (200, Some("13"), false),
            (409, None, false),
            (500, None, false),
        ] {
            for digest in ["abc", ""] {
                let rejection = Issuer::ComparesEnding.rejection(digest.as_bytes());
                let veto_if = |is_wrong: bool| is_wrong.then_some(Reason::Vetoed);
                assert_eq!(compare(rejection, true, http, code), veto_if(says_success));
                assert_eq!(compare(digest.into(), false, http, code), veto_if(!says_success));
                assert_eq!(compare(digest.into(), true, http, code), None);
            }
        }
    }

    #[test]
    fn a_rejection_by_another_run_is_a_failure() {
        let rejection = Issuer::ComparesEnding.rejection(b"xyz");
        assert_eq!(compare(rejection, true, 409, None), Some(Reason::Failure));
    }

    #[test]
    fn only_an_issuer_that_knows_endings_is_sent_one() {
        let of = |secret: &[u8]| Issuer::of(&format!("1.1.1-1-{}", hex(secret)));
        assert!(of(&Issuer::new_secret(true).unwrap()) == Issuer::ComparesEnding);
        assert!(of(&Issuer::new_secret(false).unwrap()) == Issuer::ComparesNothing);
        assert_eq!(of(&[7; 16]).rejection(b"abc"), "abc");
    }
}
