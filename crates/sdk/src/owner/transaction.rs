//! One transaction, in the hands of its owner.

use std::{
    ops::{Deref, DerefMut},
    sync::Arc,
};

use amalgam_wire::{
    Abort, Outcome, Reason,
    local::{Begin, Begun, Cancel, Checkpoint, Commit, HandOver, Notice, Request, TakeOver},
};

use super::{Connection, Deadline, Host};
use crate::{
    Caller, Error, Result,
    flows::Sender,
    link::{Link, lock, unexpected},
    token,
};

const NO_PLANS: &str =
    "this host's daemon is too old to run plans: upgrade it to 0.4.0, or use `transact`";
const NO_MIGRATION: &str =
    "this host's daemon is too old to begin a transaction on another host: upgrade it to 0.4.0";

/// A transaction that this process owns. It makes calls like any [`Caller`], and is aborted if it
/// is dropped.
#[must_use = "a transaction that is dropped is aborted"]
pub struct Transaction {
    caller: Caller,
    connection: Arc<Connection>,
    /// What each heir gets.
    pub(super) timeout_ms: u32,
    deadline: Deadline,
    /// It is a plan, whose calls go on after it has asked to commit.
    is_plan: bool,
    is_given_up: bool,
}

impl Transaction {
    pub(super) async fn begin(host: &Host, begin: Begin, deadline: Deadline) -> Result<Self> {
        let (link, timeout_ms) = (host.link().await?, begin.timeout_ms);
        let (has_plan, birth_host) = (begin.plan.is_some(), begin.birth_host);
        match link.ask(|tag| Begin { tag, ..begin }).await? {
            Notice::Begun(begun) => {
                let mut txn = Self::new(&host.connection, link, begun, timeout_ms, deadline);
                txn.is_plan = has_plan;
                match begun.is_plan_proved {
                    None if has_plan => Err(Error::Refused(NO_PLANS.into())),
                    _ if birth_host.is_some_and(|it| it != begun.txn.birth) => {
                        Err(Error::Refused(NO_MIGRATION.into()))
                    }
                    Some(true) => Ok(txn.proved()),
                    None | Some(false) => Ok(txn),
                }
            }
            Notice::Finished(refusal) => Err(refusal.abort.unwrap_or_default().into()),
            other => Err(unexpected(other)),
        }
    }

    pub(super) async fn take_over(host: &Host, token: String, timeout_ms: u32) -> Result<Self> {
        let link = host.link().await?;
        match link.ask(|tag| TakeOver { tag, token }).await? {
            Notice::Begun(begun) => {
                let deadline = Deadline::after(begun.timeout_ms());
                let txn = Self::new(&host.connection, link, begun, timeout_ms, deadline).proved();
                txn.set_sender(Sender::for_successor());
                Ok(txn)
            }
            other => Err(unexpected(other)),
        }
    }

    fn new(
        connection: &Arc<Connection>,
        link: Link,
        begun: Begun,
        timeout_ms: u32,
        deadline: Deadline,
    ) -> Self {
        let caller = Caller::for_owner(link, begun.txn, begun.age, deadline);
        caller.identity(|it| it.receipt = begun.receipt);
        let connection = connection.clone();
        Self { caller, connection, timeout_ms, deadline, is_plan: false, is_given_up: false }
    }

    /// No token of a hand-over is given, and no heir named, before the id is proved.
    fn proved(self) -> Self {
        self.identity(|it| it.is_proved = true);
        self
    }

    /// The error for a request to commit that got no answer.
    fn unanswered(&self) -> Error {
        let (txn, identity) = (self.unproved_id(), self.identity(|it| it.clone()));
        if let Some(abort) = identity.sure_abort() {
            return abort.into();
        }
        if let Some(receipt) = identity.receipt {
            lock(&self.connection.receipts).keep(txn, receipt);
        }
        Error::Unknown(txn)
    }

    /// Commits, once all calls have returned. The error is [`Error::Aborted`] or
    /// [`Error::Unknown`].
    pub async fn commit(mut self) -> Result<()> {
        let txn = self.unproved_id();
        match self.give_up(|tag| Commit { tag, txn }).await? {
            Some(Notice::Finished(it)) if it.outcome() == Outcome::Committed => {
                self.identity(|it| it.is_proved = true);
                Ok(())
            }
            _ => Err(self.unanswered()),
        }
    }

    /// Commits the work so far, and goes on with all its locks. The transaction that is returned has
    /// a new id, the same age, and its whole timeout before it. The errors are those of
    /// [`Self::commit`], and after either the locks are gone.
    pub async fn checkpoint(mut self) -> Result<Self> {
        let (txn, timeout_ms) = (self.unproved_id(), self.timeout_ms);
        match self.give_up(|tag| Checkpoint { tag, txn, timeout_ms }).await? {
            Some(Notice::Begun(heir)) => {
                let (link, deadline) = (self.link.clone(), Deadline::after(timeout_ms));
                let mut heir = Self::new(&self.connection, link, heir, timeout_ms, deadline);
                heir.inherit_flows(&self);
                Ok(heir.proved())
            }
            _ => Err(self.unanswered()),
        }
    }

    /// Gives the transaction up, once all calls have returned, for a token that another process of
    /// this host passes to [`crate::Host::take_over`]. This one may exit. If nobody takes it over,
    /// it keeps its locks until its deadline. After an error it never commits.
    pub async fn hand_over(mut self) -> Result<String> {
        let (txn, secret) = (self.proved_id().await?, token::new_secret()?);
        match self.give_up(|tag| HandOver { tag, txn, secret }).await? {
            Some(Notice::Issued(issued)) => Ok(issued.token),
            _ => Err(Abort::new(Reason::Failure, "the daemon gave no token for it").into()),
        }
    }

    /// Makes the owner's last request. The error is a sure abort, and `None` is no answer.
    async fn give_up<R: Into<Request>>(
        &mut self,
        request: impl FnOnce(u64) -> R,
    ) -> Result<Option<Notice>> {
        self.within_deadline(self.settle_as_owner()).await?;
        if self.link.is_closed() {
            return Err(Error::Disconnected("the connection closed".into()).before_commit());
        }
        if self.deadline.has_passed() {
            return Err(Deadline::error_of(self).await);
        }
        // A plan that nobody waits for is cancelled, so that it starts no work after its owner's deadline.
        self.is_given_up = !self.is_plan;
        let answer = self.deadline.bound(self.link.ask(request)).await;
        self.is_given_up |= answer.is_ok();
        match answer {
            Ok(Notice::Finished(finished)) if finished.outcome() == Outcome::Aborted => {
                Err(finished.abort.unwrap_or_default().into())
            }
            Err(Error::Refused(why)) => {
                self.is_given_up = false;
                Err(Error::veto(why))
            }
            answer => Ok(answer.ok()),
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

impl DerefMut for Transaction {
    fn deref_mut(&mut self) -> &mut Caller {
        &mut self.caller
    }
}

impl AsMut<Caller> for Transaction {
    fn as_mut(&mut self) -> &mut Caller {
        self
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if !self.is_given_up {
            self.link.send_now(Cancel { txn: self.unproved_id() });
        }
    }
}
