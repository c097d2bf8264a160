//! The daemon ends a transaction at its deadline. If the daemon stands still, the owner must.

use std::time::Duration;

use amalgam_wire::{Abort, Reason};
use tokio::time::{Instant, timeout_at};

use crate::{Error, Result};

/// The daemon knows more, so it has this much longer to give the answer.
const GRACE: Duration = Duration::from_secs(1);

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

    pub fn error() -> Error {
        Abort::new(Reason::Timeout, "its deadline passed").into()
    }
}
