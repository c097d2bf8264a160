//! One transaction, in the hands of its owner.

use std::ops::Deref;

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{Begin, Cancel, Commit, Notice},
};
use futures::FutureExt;

use super::Deadline;
use crate::{
    Caller, Error, Result,
    link::{Link, unexpected},
};

/// A transaction that this process owns. It makes calls like any [`Caller`], and is aborted if it
/// is dropped.
#[must_use = "a transaction that is dropped is aborted"]
pub struct Transaction {
    caller: Caller,
    deadline: Deadline,
    commit_sent: bool,
}

impl Transaction {
    pub(super) async fn begin(
        link: Link,
        timeout_ms: u32,
        deadline: Deadline,
        age: Option<u64>,
    ) -> Result<Self> {
        match link.ask(|tag| Begin { tag, timeout_ms, age }).await? {
            Notice::Begun(begun) => {
                let caller = Caller::for_owner(link, begun.txn, begun.age, deadline);
                Ok(Self { caller, deadline, commit_sent: false })
            }
            Notice::Finished(refusal) => Err(refusal.abort.unwrap_or_default().into()),
            other => Err(unexpected(other)),
        }
    }

    /// Commits, once all calls have returned. The error is [`Error::Aborted`] or
    /// [`Error::Unknown`].
    pub async fn commit(mut self) -> Result<()> {
        self.deadline.bound(self.settle().map(Ok)).await?;
        let txn = self.id();
        if self.link.is_closed() {
            return Err(Error::Disconnected("the connection closed".into()).before_commit());
        }
        if self.deadline.has_passed() {
            return Err(Deadline::error());
        }
        self.commit_sent = true;
        match self.deadline.bound(self.link.ask(|tag| Commit { tag, txn })).await {
            Ok(Notice::Finished(finished)) => match finished.outcome() {
                Outcome::Committed => Ok(()),
                Outcome::Aborted => Err(finished.abort.unwrap_or_default().into()),
                Outcome::Undecided | Outcome::Forgotten => Err(Error::Unknown(txn)),
            },
            Err(Error::Refused(why)) => {
                self.commit_sent = false;
                Err(Error::veto(why))
            }
            _ => Err(Error::Unknown(txn)),
        }
    }

    /// Aborts.
    pub fn abort(self) {}
}

impl Deref for Transaction {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.caller
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if !self.commit_sent {
            self.link.send(Cancel { txn: self.id() });
        }
    }
}

/// The error for an unknown outcome that turned out not to be a commit.
pub(super) fn lost_in_commit(txn: TxnId) -> Error {
    Abort::new(Reason::Failure, format!("the host failed while it committed {txn}")).into()
}
