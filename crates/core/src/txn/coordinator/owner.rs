//! The process that runs a transaction, as its root knows it.

use std::time::Duration;

use amalgam_wire::{
    Abort, Outcome, Secret,
    local::{Finished, Notice},
};

use crate::{SessionId, context::TxnContext, replica::Standing};

const UNDECIDED_AFTER: Duration = Duration::from_millis(500);
const UNDECIDED_AFTER_MAX: Duration = Duration::from_secs(5);

/// How long an owner waits for the log before it hears that there is no decision yet. That is soon if the
/// host knows that it has no majority.
pub(crate) fn patience(cx: &TxnContext) -> Duration {
    let is_open = cx.log.standing() == Standing::Open || cx.log.is_reopening();
    if is_open { UNDECIDED_AFTER_MAX } else { UNDECIDED_AFTER }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Owner {
    /// Its request to begin, with this tag, waits for the proof of its id.
    Beginning {
        session: SessionId,
        tag: u64,
    },
    Working(SessionId),
    /// It has asked to commit, by the request with this tag.
    Waiting {
        session: SessionId,
        tag: u64,
    },
    /// It has given the transaction up to whichever process of this host knows the secret. That may start
    /// after the first has exited, and only the deadline ends the wait.
    HandedOver(Secret),
    /// It has had its answer, or has died.
    Gone,
}

impl Owner {
    pub fn session(self) -> Option<SessionId> {
        match self {
            Self::Beginning { session, .. }
            | Self::Working(session)
            | Self::Waiting { session, .. } => Some(session),
            Self::HandedOver(_) | Self::Gone => None,
        }
    }

    /// Answers its request to commit, if it has made one. It hears no more after that.
    pub fn tell<N: Into<Notice>>(&mut self, cx: &mut TxnContext, notice: impl FnOnce(u64) -> N) {
        if let Self::Waiting { session, tag } = *self {
            cx.notify(session, notice(tag));
            *self = Self::Gone;
        }
    }

    pub fn tell_outcome(&mut self, cx: &mut TxnContext, outcome: Outcome, abort: Option<&Abort>) {
        self.tell(cx, |tag| Finished { tag, outcome: outcome.into(), abort: abort.cloned() });
    }
}

/// Answers a request with an abort.
pub(crate) fn refuse(cx: &mut TxnContext, session: SessionId, tag: u64, abort: Abort) {
    cx.notify(session, Finished { tag, outcome: Outcome::Aborted.into(), abort: Some(abort) });
}
