//! What the ledgers of one cut say together.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, Outcome, TxnId, record::Loss};

use crate::{
    Service,
    ledger::{Ledger, Settlement},
};

/// The ledger of each log at a cut, by host.
#[derive(Default)]
pub struct Ledgers(pub BTreeMap<HostId, Ledger>);

impl Ledgers {
    /// A batch that one log rests on and another lacks. A consistent cut has none. This rests on the
    /// [watermarks](crate::ledger::Watermarks) alone, and so checks the markers.
    pub fn inconsistency(&self) -> Option<Loss> {
        self.inconsistencies().next()
    }

    /// All of those.
    pub fn inconsistencies(&self) -> impl Iterator<Item = Loss> {
        let seen = self.0.iter().flat_map(|(&witness, ledger)| {
            ledger.watermarks().seen().iter().map(move |lacking| Loss { lacking, witness })
        });
        seen.filter(|_| !planted!("cut-unchecked")).filter(|Loss { lacking, .. }| {
            let own = self.0.get(&lacking.host).map(Ledger::watermarks);
            own.is_some_and(|it| it.generation() <= lacking.generation && it.lacks(lacking))
        })
    }

    /// Whether the cut has no log of this host, although another log has seen some of it.
    pub fn misses(&self, host: HostId) -> bool {
        !self.0.contains_key(&host)
            && self.0.values().any(|it| !it.watermarks().seen().of(host).is_empty())
    }

    /// The latest term that any of them knows of.
    pub fn last_term(&self) -> u64 {
        let heard = self.0.values().flat_map(|it| it.news().rows()).map(|row| row.term);
        self.0.values().map(Ledger::term).chain(heard).max().unwrap_or(0)
    }

    /// The host with the newest copy of the service that began as this server of `first`.
    pub fn home(&self, first: HostId, server: &str) -> HostId {
        let copies = self.0.iter().filter_map(|(&host, it)| Some((host, it.copy(server)?)));
        let newest = copies.filter(|(_, it)| it.first == first).max_by_key(|(_, it)| it.number);
        newest.map_or(first, |(host, _)| host)
    }

    /// The number of that copy, or 0.
    pub fn highest_copy(&self, service: &Service) -> u64 {
        let home = self.0.get(&self.home(service.first, &service.server));
        home.and_then(|it| it.copy(&service.server)).map_or(0, |it| it.number)
    }

    /// Whether this server has records, and those are neither a part of a service's copy nor an old one.
    pub fn has_newest(&self, host: HostId, server: &str) -> bool {
        let Some(ledger) = self.0.get(&host) else { return false };
        let is_newest = match ledger.copy(server) {
            Some(copy) => copy.is_whole && self.home(copy.first, server) == host,
            None => !ledger.copies().contains(server),
        };
        is_newest && ledger.stream(server).is_some_and(|it| it.tail < it.next)
    }

    /// Ends the server's open transactions as their birth hosts' ledgers say. None if there is no such server.
    pub fn settle(&self, host: HostId, server: &str) -> Option<Settlement> {
        let ledger = self.0.get(&host)?;
        let parts = || self.0.values().flat_map(|birth| birth.held().of_host(host, None));
        let has_committed = |txn: TxnId| {
            self.0.get(&txn.birth).is_some_and(|it| it.outcome(txn) == Outcome::Committed)
        };
        (ledger.settle_unnamed(server, parts(), has_committed))
            .or_else(|| ledger.settle(server, parts(), |txn| Some(has_committed(txn))))
    }
}
