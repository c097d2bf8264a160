//! One transaction, in the hands of its owner.

use std::{ops::Deref, time::Duration};

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{Begin, Cancel, Commit, Notice},
};

use crate::{
    Caller, Error, Result,
    link::{Link, unexpected},
};

/// A transaction that this process owns. It makes calls like any [`Caller`], and is aborted if it
/// is dropped.
#[must_use = "a transaction that is dropped is aborted"]
pub struct Transaction {
    caller: Caller,
    commit_sent: bool,
}

impl Transaction {
    pub(super) async fn begin(link: Link, timeout: Duration, age: Option<u64>) -> Result<Self> {
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u32::MAX);
        match link.ask(|tag| Begin { tag, timeout_ms, age }).await? {
            Notice::Begun(begun) => {
                let caller = Caller::for_owner(link, begun.txn, begun.age);
                Ok(Self { caller, commit_sent: false })
            }
            Notice::Finished(refusal) => Err(refusal.abort.unwrap_or_default().into()),
            other => Err(unexpected(other)),
        }
    }

    /// Commits, once all calls have returned. The error is [`Error::Aborted`] or
    /// [`Error::Unknown`].
    pub async fn commit(mut self) -> Result<()> {
        self.settle().await;
        let txn = self.id();
        if self.link.is_closed() {
            return Err(Error::Disconnected("the connection closed".into()).before_commit());
        }
        self.commit_sent = true;
        match self.link.ask(|tag| Commit { tag, txn }).await {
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
