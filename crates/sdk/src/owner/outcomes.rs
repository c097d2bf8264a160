//! Asking what became of a transaction, by its id or by its [`Receipt`].

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{AskOutcome, Notice},
};
use tokio::time::timeout;

use super::{Backoff, Effect, Host, Receipt, answered, lock, unexpected};
use crate::{Error, Result};

impl Host {
    /// What is known now of a transaction that was born on any host. It is [`Effect::Forgotten`] also if
    /// a restore, a rescue or the last resort may have lost its commit.
    pub async fn outcome(&self, txn: TxnId) -> Result<Effect> {
        self.outcome_of_receipt(txn.into()).await
    }

    /// Like [`Self::outcome`]. It is [`Effect::Forgotten`] also if other calls than the receipt's have committed.
    pub async fn outcome_of_receipt(&self, receipt: Receipt) -> Result<Effect> {
        answered(self.ask_effect(receipt)).await
    }

    /// Like [`Self::outcome`], for a server that must finish its part as the others did. They treat a commit
    /// that was lost as an abort.
    pub async fn verdict(&self, txn: TxnId) -> Result<Outcome> {
        answered(self.ask_outcome(txn, Outcome::Aborted)).await
    }

    /// Waits for a transaction's outcome, through restarts of the daemon: true if it took effect,
    /// false if it had none, since it aborted or only read. The error is [`Error::Unknown`] if
    /// patience runs out or the outcome is forgotten. It is that too for the transaction's own owner,
    /// if its machine was rolled back and other calls than its own have committed under the id.
    pub async fn resolve(&self, txn: TxnId) -> Result<bool> {
        self.resolve_receipt(txn.into()).await
    }

    /// Like [`Self::resolve`], for an owner that has saved its [receipt](crate::Caller::receipt). Any process
    /// hears what the owner itself would.
    pub async fn resolve_receipt(&self, receipt: Receipt) -> Result<bool> {
        let decided = async {
            let mut backoff = Backoff::new();
            loop {
                match self.ask_effect(receipt).await {
                    Ok(Effect::TookEffect) => return Some(true),
                    Ok(Effect::NoEffect) => return Some(false),
                    Ok(Effect::Undecided) | Err(Error::Disconnected(_)) => backoff.pause().await,
                    Ok(Effect::Forgotten) | Err(_) => return None,
                }
            }
        };
        let decided = timeout(self.patience, decided).await;
        decided.ok().flatten().ok_or(Error::Unknown(receipt.txn()))
    }

    /// Finds out how this owner's request to commit has ended, which has failed as [`Error::Unknown`]. Unlike
    /// [`Self::resolve`] it succeeds for a reader that has committed, too.
    pub async fn settle(&self, txn: TxnId) -> Result<()> {
        if self.resolve(txn).await? {
            return Ok(());
        }
        // A reader's commit marks its receipt, and not its id.
        if let Some(last_call) = self.last_call(txn.into())
            && self.resolve_receipt(last_call.into()).await.map_err(|_| Error::Unknown(txn))?
        {
            return Ok(());
        }
        let why = format!("the host failed while it committed {txn}, which has had no effect");
        Err(Abort::new(Reason::Failure, why).into())
    }

    /// An owner that got no answer to its commit knows its last call, and need not name it.
    fn last_call(&self, receipt: Receipt) -> Option<TxnId> {
        receipt
            .last_call()
            .or_else(|| lock(&self.connection.receipts).of(receipt.txn()).last_call())
    }

    async fn ask_effect(&self, receipt: Receipt) -> Result<Effect> {
        let effect = self.ask_outcome(receipt.txn(), Outcome::Forgotten).await?.into();
        let Some(last_call) = self.last_call(receipt).filter(|_| effect == Effect::TookEffect)
        else {
            return Ok(effect);
        };
        Ok(match self.ask_outcome(last_call, Outcome::Forgotten).await?.into() {
            // The machine was rolled back. Some of the calls have taken effect, so they must not be retried either.
            Effect::NoEffect => Effect::Forgotten,
            effect => effect,
        })
    }

    async fn ask_outcome(&self, txn: TxnId, if_lost: Outcome) -> Result<Outcome> {
        let link = self.link().await?;
        match link.ask(|tag| AskOutcome { tag, txn }).await? {
            Notice::Known(known) => Ok(match known.outcome() {
                Outcome::Aborted if known.may_be_lost() || link.is_from_former_cluster(txn) => {
                    if_lost
                }
                outcome => outcome,
            }),
            other => Err(unexpected(other)),
        }
    }
}
