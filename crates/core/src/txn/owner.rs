//! The process that runs a transaction, as its root knows it.

use amalgam_wire::{
    Abort, Outcome, Secret,
    local::{Finished, Notice},
};

use crate::{SessionId, context::Context};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Owner {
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
            Self::Working(session) | Self::Waiting { session, .. } => Some(session),
            Self::HandedOver(_) | Self::Gone => None,
        }
    }

    /// Answers its request to commit, if it has made one. It hears no more after that.
    pub fn tell<N: Into<Notice>>(&mut self, cx: &mut Context, notice: impl FnOnce(u64) -> N) {
        if let Self::Waiting { session, tag } = *self {
            cx.notify(session, notice(tag));
            *self = Self::Gone;
        }
    }

    pub fn tell_outcome(&mut self, cx: &mut Context, outcome: Outcome, abort: Option<&Abort>) {
        self.tell(cx, |tag| Finished { tag, outcome: outcome.into(), abort: abort.cloned() });
    }
}

/// Answers a request with an abort.
pub(super) fn refuse(cx: &mut Context, session: SessionId, tag: u64, abort: Abort) {
    cx.notify(session, Finished { tag, outcome: Outcome::Aborted.into(), abort: Some(abort) });
}
