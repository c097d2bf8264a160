//! The answers that a remote owner is owed, and what it is told once they can no longer come.

use amalgam_wire::{
    Abort, Outcome, Reason, Token, TxnId,
    local::{Finished, Issued, Request, Returned},
};

use crate::{SessionId, context::Context};

#[derive(Clone, Copy)]
pub(super) enum Asked {
    Begin,
    Call,
    Token(TxnId),
    Commit(TxnId),
}

impl Asked {
    /// Each with its tag.
    pub fn by(request: &Request) -> impl Iterator<Item = (u64, Self)> + use<> {
        let all = match request {
            Request::Begin(it) => [Some((it.tag, Self::Begin)), None],
            Request::Call(it) => [Some((it.tag, Self::Call)), None],
            Request::Confirm(it) => [Some((it.tag, Self::Call)), None],
            Request::Issue(it) => {
                [Some((it.tag, Self::Token(it.txn))), Some((it.returned_tag, Self::Call))]
            }
            Request::Commit(it) => [Some((it.tag, Self::Commit(it.txn))), None],
            _ => [None, None],
        };
        all.into_iter().flatten()
    }

    pub fn answer_as_lost(self, cx: &mut Context, session: SessionId, tag: u64, why: &Abort) {
        match self {
            Self::Call => {
                cx.notify(session, Returned { tag, result: why.clone().into(), receipt: None });
            }
            // As for any transaction that has aborted, nobody can redeem it, and its call says why.
            Self::Token(txn) => {
                let token = Token { txn, issuer: txn.birth, secret: Default::default() };
                cx.notify(session, Issued { tag, token: token.to_string() });
            }
            // Even a request that never left may have done so before this machine was rolled back.
            Self::Commit(_) if !planted!("lost-commit-counts-as-aborted") => {
                cx.notify(
                    session,
                    Finished { tag, outcome: Outcome::Undecided.into(), abort: None },
                );
            }
            Self::Begin | Self::Commit(_) => cx.notify(session, finished(tag, why.clone())),
        }
    }
}

/// The birth host answers a request that would take its user over a limit.
pub(crate) fn refuse_over_limit(
    cx: &mut Context,
    session: SessionId,
    request: &Request,
    why: &str,
) {
    cx.out.count("requests_refused");
    for (tag, asked) in Asked::by(request) {
        match asked {
            Asked::Begin => cx.notify(session, finished(tag, Abort::new(Reason::Overload, why))),
            _ => cx.refuse(session, tag, why),
        }
    }
}

/// The answer to a request that has ended in an abort.
pub(super) fn finished(tag: u64, abort: Abort) -> Finished {
    Finished { tag, outcome: Outcome::Aborted.into(), abort: Some(abort) }
}
