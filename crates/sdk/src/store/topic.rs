//! Reading the events that a store's handlers have published.

use std::{collections::BTreeSet, sync::LazyLock, time::Duration};

use amalgam_wire::{
    HostId, Outcome, TxnId,
    local::{AskFirstHost, AskOutcome, Notice},
    store::{Acknowledge, Event, Fetch, StoreReply, store_request::Kind},
};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::{Caller, Error, Result, backoff::Backoff, link::unexpected};

pub(super) const TAKEN: &str =
    "another relay reads this topic, and each would get only some of its events";
/// So many outcomes are asked for at once.
const QUESTIONS_MAX: usize = 64;

/// Stands for this process in its claims.
static READER: LazyLock<u64> = LazyLock::new(super::random);

/// One topic of one store. `amalgam relay` is a loop around this.
///
/// Only admins may use it, and on the store's own host the users who may hold the store's name.
#[derive(Clone, Debug)]
pub struct Topic {
    /// The store's host.
    pub host: HostId,
    /// The store's name.
    pub store: String,
    /// The topic's name.
    pub name: String,
}

impl Topic {
    /// For so long after [`Self::acknowledge`] or [`Self::hold`], no other process may use either.
    pub const CLAIM: Duration = Duration::from_secs(5);

    /// The oldest events that have committed and are neither acknowledged nor held: up to 1,024, or about
    /// 512 KiB. It locks nothing, so another reader gets the same ones. It leaves out no earlier event that had
    /// committed, and if it finds none, then none had.
    pub async fn fetch(&self, txn: &Caller) -> Result<Vec<Event>> {
        let mut backoff = Backoff::new();
        let mut found = self.read(txn, None).await?;
        // An owner, or another store, may hear of a commit before this store does.
        while txn.within_deadline(has_any_committed(txn, &found.publishers)).await? {
            backoff.pause().await;
            found = without_later_events(self.read(txn, None).await?, &found);
        }
        Ok(found.events)
    }

    /// Like [`Self::fetch`], for the [held](Self::hold) events, with their receipts. It goes on `after` one of them.
    pub async fn fetch_held(&self, txn: &Caller, after: Option<&Event>) -> Result<Vec<Event>> {
        let after = after.map(|event| event.position.clone()).unwrap_or_default();
        Ok(self.read(txn, Some(after)).await?.events)
    }

    async fn read(&self, txn: &Caller, held_after: Option<Bytes>) -> Result<StoreReply> {
        let fetch = Kind::Fetch(Fetch { topic: self.name.clone(), held_after });
        let mut reply = txn.ask_store(self.host, &self.store, fetch).await?;
        if !reply.events.is_empty() {
            let host = txn.within_deadline(self.first_host(txn)).await?;
            // One transaction may publish in several stores.
            let store = self.store.escape_default();
            reply
                .events
                .iter_mut()
                .for_each(|event| event.id = format!("{store}@{host}/{}", event.id));
        }
        Ok(reply)
    }

    /// A store with standbys can be reached by several hosts, and an event must have one id.
    async fn first_host(&self, txn: &Caller) -> Result<HostId> {
        let ask = |tag| AskFirstHost { tag, host: self.host, service: self.store.clone() };
        match txn.link.ask(ask).await.map_err(Error::before_commit)? {
            Notice::FirstHost(first) => Ok(first.host),
            other => Err(unexpected(other)),
        }
    }

    /// Deletes some events of one fetch, if `txn` commits. Even with none, it [claims](Self::CLAIM) the topic.
    pub async fn acknowledge(&self, txn: &Caller, events: &[Event]) -> Result<()> {
        self.settle(txn, events, Vec::new(), Self::CLAIM).await
    }

    /// Like [`Self::acknowledge`], for a receiver that could still lose them. The store keeps each event,
    /// with the `receipt` of up to 1 KiB that you have put into it, until it is acknowledged.
    pub async fn hold(&self, txn: &Caller, events: &[Event]) -> Result<()> {
        let receipts = events.iter().map(|event| event.receipt.clone().unwrap_or_default());
        self.settle(txn, events, receipts.collect(), Self::CLAIM).await
    }

    /// Ends this process's claim at once.
    pub async fn release(&self, txn: &Caller) -> Result<()> {
        self.settle(txn, &[], Vec::new(), Duration::ZERO).await
    }

    /// Whether the error says that another process has claimed the topic.
    pub fn is_taken(error: &Error) -> bool {
        matches!(error, Error::Rejected(why) if why == TAKEN)
    }

    async fn settle(
        &self,
        txn: &Caller,
        events: &[Event],
        receipts: Vec<Bytes>,
        claim: Duration,
    ) -> Result<()> {
        let request = Acknowledge {
            topic: self.name.clone(),
            positions: events.iter().map(|event| event.position.clone()).collect(),
            receipts,
            reader: Some(*READER),
            claim_ms: Some(claim.as_millis() as u32),
        };
        txn.ask_store(self.host, &self.store, Kind::Acknowledge(request)).await.map(drop)
    }
}

/// Cuts a repeated read down to the span of the one before. A busy topic has ever new publishers to wait for.
fn without_later_events(mut read: StoreReply, before: &StoreReply) -> StoreReply {
    if let Some((first, last)) = read.events.first().zip(before.events.last())
        && first.position <= last.position
    {
        read.events.retain(|event| event.position <= last.position);
        read.publishers.retain(|txn| before.publishers.contains(txn));
    }
    read
}

async fn has_any_committed(asker: &Caller, txns: &[TxnId]) -> Result<bool> {
    let mut deciders = BTreeSet::new();
    for some in txns.chunks(QUESTIONS_MAX) {
        let asked: Vec<_> =
            some.iter().map(|&txn| asker.link.ask(|tag| AskOutcome { tag, txn })).collect();
        let answers = try_join_all(asked).await.map_err(Error::before_commit)?;
        for (txn, answer) in some.iter().zip(answers) {
            let Notice::Known(known) = answer else { return Err(unexpected(answer)) };
            match known.outcome() {
                Outcome::Committed => return Ok(true),
                Outcome::Undecided => _ = deciders.insert(txn.birth),
                _ => {}
            }
        }
    }
    // "Undecided" is also the answer for a host that is out of reach. A call to no server aborts if it is.
    for host in deciders {
        if let Err(error @ Error::Aborted(_)) = asker.shared().call(host, "", "").await {
            return Err(error);
        }
    }
    Ok(false)
}
