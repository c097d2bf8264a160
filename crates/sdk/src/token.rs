//! The caller's end of a call that travels by a transport of its own.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    pin::pin,
    sync::{Arc, OnceLock},
};

use amalgam_wire::{
    Abort, Reason, Secret, TxnId,
    local::{Issue, Notice, Recall},
};
use bytes::Bytes;
use futures::future::{Either, select};

use crate::{
    Caller, Error, Result,
    ending::{Issuer, Received},
    link::unexpected,
};

/// The HTTP header, or gRPC metadata, in which a token goes with a request.
pub const TOKEN_HEADER: &str = "amalgam-token";
/// The one in which whoever redeemed the token sends it back with the response.
pub const RECEIPT_HEADER: &str = "amalgam-receipt";
/// The one in which it sends [the digest of that response](Caller::digest_response).
pub const DIGEST_HEADER: &str = "amalgam-digest";

tokio::task_local! {
    /// The transaction whose request is being sent.
    static SENDING: TxnId;
}

impl Caller {
    /// Makes one call over any transport. `send` takes a token to a [`crate::Door`] on any host, and
    /// `has_receipt` says whether what came back is from behind that door.
    ///
    /// The request must be complete, but for its token, before this is called. The daemons check that
    /// the callee sees one consistent state, and they cover only what was read before the token was
    /// issued. So `send` may not call or read in this transaction, and must not wait for a task that does.
    ///
    /// What `send` returned is passed on if it has a receipt, or if nobody redeemed the token, and
    /// then nobody ever will. In any other case the transaction aborts, as it does if this future is
    /// dropped after the token was redeemed. An abort drops `send`. So what has no receipt is no
    /// handler's: take it for a failure whatever it says, or [doom](Self::doom) the transaction.
    ///
    /// A handler runs again if its machine is rolled back to a snapshot. So the door [confirms](Self::confirm)
    /// before it lets a response go, which no second run can. [`Self::carry_with_digest`] saves that time.
    pub fn carry<F: Future, S, R>(
        &mut self,
        send: S,
        has_receipt: R,
    ) -> impl Future<Output = Result<F::Output>> + use<F, S, R>
    where
        S: FnOnce(String) -> F,
        R: FnOnce(&F::Output, &str) -> bool,
    {
        self.for_call().carry_comparing(send, has_receipt, None::<fn(&F::Output) -> Received>)
    }

    /// Like [`Self::carry`], but a digest shows that the response is from the run of the handler whose work
    /// is in the transaction, so the door need not confirm.
    ///
    /// `digest` takes from a response what its handler got from [`Self::digest_response`], or an empty
    /// string if there is none. The transaction aborts if the run that counts gave another.
    pub fn carry_with_digest<F: Future, S, R, D>(
        &mut self,
        send: S,
        has_receipt: R,
        digest: D,
    ) -> impl Future<Output = Result<F::Output>> + use<F, S, R, D>
    where
        S: FnOnce(String) -> F,
        R: FnOnce(&F::Output, &str) -> bool,
        D: FnOnce(&F::Output) -> String,
    {
        let read = |response: &F::Output| Received { digest: digest(response), status: None };
        self.for_call().carry_comparing(send, has_receipt, Some(read))
    }

    /// Like [`Self::carry_with_digest`], for HTTP and gRPC. The transaction is also vetoed if the status
    /// that `read` finds does not say how the handler has ended.
    pub fn carry_with_status<F: Future, S, R, D>(
        &mut self,
        send: S,
        has_receipt: R,
        read: D,
    ) -> impl Future<Output = Result<F::Output>> + use<F, S, R, D>
    where
        S: FnOnce(String) -> F,
        R: FnOnce(&F::Output, &str) -> bool,
        D: FnOnce(&F::Output) -> Received,
    {
        self.for_call().carry_comparing(send, has_receipt, Some(read))
    }

    /// For work behind a [`crate::Door`], once its response is complete, be that a rejection. Returns a short
    /// text to send with the response. The daemons bring the same to [`Self::carry_with_digest`].
    pub fn digest_response(&self, response: &(impl Hash + ?Sized)) -> String {
        // Only runs of one program are compared, so the hash need not be the same in the next build.
        let mut hasher = DefaultHasher::new();
        response.hash(&mut hasher);
        let digest = format!("{:016x}", hasher.finish());
        self.set_digest(digest.clone().into());
        digest
    }

    async fn carry_comparing<F: Future>(
        self,
        send: impl FnOnce(String) -> F,
        has_receipt: impl FnOnce(&F::Output, &str) -> bool,
        read: Option<impl FnOnce(&F::Output) -> Received>,
    ) -> Result<F::Output> {
        let carried = async {
            let (mut permit, secret) = (self.permit().await?, Issuer::new_secret(read.is_some())?);
            let received = permit.received.insert(Arrival::default()).clone();
            let (txn, within, tasks) =
                (self.unproved_id(), self.within, std::mem::take(&mut permit.tasks));
            let (returned_tag, returned) = self.link.expect(Some(permit));
            let recall = Recall { txn, secret: secret.clone(), has_receipt: false };
            let issued =
                self.link.ask(|tag| Issue { tag, returned_tag, txn, secret, within, tasks });
            let mut recalling = Recalling { issuer: &self, recall, is_under_way: false };
            let token = match issued.await {
                Ok(Notice::Issued(issued)) => issued.token,
                Ok(other) => return Err(unexpected(other)),
                // Its return says whether that has aborted the transaction.
                Err(error) => return Self::result_of(returned.await?).and(Err(error)),
            };
            let sending = SENDING.scope(txn, async { send(token.clone()).await });
            recalling.is_under_way = true;
            let sending = pin!(sending);
            let first = select(returned, sending).await;
            recalling.is_under_way = false;
            let (response, returned) = match first {
                Either::Left((returned, _)) => {
                    return Self::result_of(returned?).and(Err(Error::veto("it returned early")));
                }
                Either::Right(responded) => responded,
            };
            recalling.recall.has_receipt = has_receipt(&response, &token);
            if recalling.recall.has_receipt
                && let Some(read) = read
            {
                _ = received.0.set(read(&response));
            }
            let mut undelivered = Undelivered(recalling.recall.has_receipt.then_some(&self));
            drop(recalling);
            let returned = returned.await;
            undelivered.0 = None;
            let returned = returned?;
            received.compare(&returned)?;
            match Self::result_of(returned) {
                Ok(_) | Err(Error::Rejected(_)) => Ok(response),
                Err(error) => Err(error),
            }
        };
        self.within_deadline(carried).await.map_err(Error::before_commit)
    }

    /// Fails inside the `send` of this transaction's [`Self::carry`]. Calls and the stores check this
    /// themselves. A server that keeps its own data can check it before each read.
    pub fn ensure_not_sending(&self) -> Result<()> {
        match SENDING.try_get() {
            Ok(txn) if txn == self.unproved_id() => Err(Error::Refused(
                "a request must be complete before it gets its token: \
                 call and read before `carry`, not inside its `send`"
                    .into(),
            )),
            _ => Ok(()),
        }
    }
}

/// What the response with the token's receipt says, once that has come.
#[derive(Clone, Default)]
pub(crate) struct Arrival(Arc<OnceLock<Received>>);

impl Arrival {
    /// Fails if the token's return does not bear the response out.
    pub fn compare(&self, returned: &Notice) -> Result<(), Abort> {
        match (self.0.get(), returned) {
            (Some(received), Notice::Returned(returned)) => received.compare(&returned.result),
            _ => Ok(()),
        }
    }
}

/// Recalls a token however its request ends.
struct Recalling<'a> {
    issuer: &'a Caller,
    recall: Recall,
    is_under_way: bool,
}

impl Drop for Recalling<'_> {
    fn drop(&mut self) {
        let recall = std::mem::take(&mut self.recall);
        match self.is_under_way {
            true => self.issuer.abandon(recall),
            false => self.issuer.link.send(recall),
        }
    }
}

/// The daemon has been told that the response has come. If it is dropped now, only its caller knows.
struct Undelivered<'a>(Option<&'a Caller>);

impl Drop for Undelivered<'_> {
    fn drop(&mut self) {
        if let Some(caller) = self.0 {
            let detail = "a request was carried out, and its response was given up";
            caller.doom(Abort::new(Reason::Failure, detail));
        }
    }
}

pub(crate) fn new_secret() -> Result<Bytes> {
    let mut secret = Secret::default();
    getrandom::fill(&mut secret).map_err(|error| Error::Refused(error.to_string()))?;
    Ok(Bytes::copy_from_slice(&secret))
}
