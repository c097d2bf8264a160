//! Reading the events that a store's handlers have published.

use amalgam_wire::{
    HostId,
    local::{AskFirstHost, Notice},
    store::{Acknowledge, Event, Fetch, store_request::Kind},
};

use crate::{Caller, Error, Result, link::unexpected};

/// One topic of one store. `amalgam relay` is a loop around this.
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
    /// The oldest events that have committed and are not acknowledged: up to 1,024, or about 512 KiB.
    /// It locks nothing, so another reader gets the same ones.
    pub async fn fetch(&self, txn: &Caller) -> Result<Vec<Event>> {
        let fetch = Kind::Fetch(Fetch { topic: self.name.clone() });
        let mut events = txn.ask_store(self.host, &self.store, fetch).await?.events;
        if events.is_empty() {
            return Ok(events);
        }
        let host = txn.within_deadline(self.first_host(txn)).await?;
        // One transaction may publish in several stores.
        let store = self.store.escape_default();
        events.iter_mut().for_each(|event| event.id = format!("{store}@{host}/{}", event.id));
        Ok(events)
    }

    /// A store with standbys can be reached by several hosts, and an event must have one id.
    async fn first_host(&self, txn: &Caller) -> Result<HostId> {
        let ask = |tag| AskFirstHost { tag, host: self.host, service: self.store.clone() };
        match txn.link.ask(ask).await.map_err(Error::before_commit)? {
            Notice::FirstHost(first) => Ok(first.host),
            other => Err(unexpected(other)),
        }
    }

    /// Deletes some events of one fetch, if `txn` commits.
    pub async fn acknowledge(&self, txn: &Caller, events: &[Event]) -> Result<()> {
        let positions = events.iter().map(|event| event.position.clone()).collect();
        let request = Kind::Acknowledge(Acknowledge { topic: self.name.clone(), positions });
        txn.ask_store(self.host, &self.store, request).await.map(drop)
    }
}
