//! The daemon ends a transaction at its deadline. If the daemon stands still, the owner must.

use std::time::Duration;

use amalgam_wire::{Abort, Reason, local::Confirm};
use tokio::time::{Instant, timeout, timeout_at};

use crate::{Caller, Error, Result};

/// The daemon knows more, so it has this much longer to give the answer.
const GRACE: Duration = Duration::from_secs(1);
/// How long it has to say why a transaction has ended, to an owner that first asks after that.
const REASON_WAIT: Duration = Duration::from_secs(1);

/// When an owner stops waiting for its daemon.
#[derive(Clone, Copy)]
pub(crate) struct Deadline(Instant);

impl Deadline {
    pub fn after(timeout_ms: u32) -> Self {
        Self(Instant::now() + Duration::from_millis(timeout_ms.into()) + GRACE)
    }

    /// Whoever has been told of a timeout finds this true, and must not ask to commit.
    pub fn has_passed(self) -> bool {
        self.0 <= Instant::now()
    }

    pub async fn bound<T>(self, work: impl Future<Output = Result<T>>) -> Result<T> {
        timeout_at(self.0, work).await.unwrap_or_else(|_| Err(Self::error()))
    }

    /// Like [`Self::bound`], for work in a transaction that has begun.
    pub async fn bound_in<T>(
        self,
        txn: &Caller,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if self.has_passed() { Err(Self::error_of(txn).await) } else { self.bound(work).await }
    }

    /// The daemon tells of an abort only when asked. A veto must not pass for a timeout, which is retried.
    pub async fn error_of(txn: &Caller) -> Error {
        let asked = txn.link.ask(|tag| Confirm { tag, txn: txn.unproved_id(), within: None });
        match timeout(REASON_WAIT, asked).await.map(|answer| Caller::result_of(answer?)) {
            Ok(Err(error @ Error::Aborted(_))) if !error.is_transient() => error,
            _ => Self::error(),
        }
    }

    fn error() -> Error {
        Abort::new(Reason::Timeout, "its deadline passed").into()
    }
}
