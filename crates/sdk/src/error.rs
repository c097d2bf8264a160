//! What can go wrong.

use std::fmt::Display;

use amalgam_wire::{Abort, Answer, Reason, TxnId};

/// The result of everything in this crate.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why something did not happen.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The transaction is aborted, and leaves no trace.
    #[error(transparent)]
    Aborted(#[from] Abort),
    /// A server turned a call down, or there is no such server. The transaction may go on.
    #[error("rejected: {0}")]
    Rejected(String),
    /// The transaction may or may not have committed. [`crate::Host::resolve`] finds out.
    #[error("the outcome of {0} is unknown")]
    Unknown(TxnId),
    /// The daemon is away or silent. A transaction that this dooms gets [`Self::Aborted`] instead.
    #[error("the daemon cannot be reached: {0}")]
    Disconnected(String),
    /// The request was wrong, and did nothing.
    #[error("refused: {0}")]
    Refused(String),
    /// A server's records are not ones that it could have written.
    #[error("cannot recover: {0}")]
    Unrecoverable(String),
}

impl Error {
    /// For a handler that turns a call down.
    pub fn rejected(why: impl Display) -> Self {
        Self::Rejected(why.to_string())
    }

    /// For a handler that aborts the whole transaction.
    pub fn veto(why: impl Display) -> Self {
        Abort::new(Reason::Vetoed, why.to_string()).into()
    }

    /// Why the transaction was aborted, if it was.
    pub fn reason(&self) -> Option<Reason> {
        match self {
            Self::Aborted(abort) => Some(abort.reason()),
            _ => None,
        }
    }

    /// Whether the transaction aborted for a reason that another try may not meet.
    pub fn is_transient(&self) -> bool {
        use Reason::{Conflict, Deadlock, Failure, Overload, Timeout};
        matches!(self.reason(), Some(Conflict | Deadlock | Failure | Overload | Timeout))
    }

    /// Whether the daemon has refused a sound request, because its connection or user is at a limit.
    pub fn is_over_limit(&self) -> bool {
        matches!(self, Self::Refused(why) if why.contains("(limits."))
    }

    /// A connection that is lost before commit takes its transactions with it.
    pub(crate) fn before_commit(self) -> Self {
        match self {
            Self::Disconnected(_) => Abort::new(Reason::Failure, self.to_string()).into(),
            other => other,
        }
    }
}

/// What the caller hears when a handler fails.
impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        match error.before_commit() {
            Error::Aborted(abort) => Self::Aborted(abort),
            Error::Rejected(why) => Self::Rejected(why),
            other => Self::Aborted(Abort::new(Reason::Vetoed, other.to_string())),
        }
    }
}
