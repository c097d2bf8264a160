//! What the ledgers of one cut say together.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, Lsn, Outcome,
    record::{Data, Loss, Part},
};

use crate::ledger::Ledger;

/// The ledger of each log at a cut, by host.
#[derive(Default)]
pub struct Ledgers(pub BTreeMap<HostId, Ledger>);

/// What recovery from a cut would make of one server's records.
#[derive(Debug, Default, PartialEq)]
pub struct Settlement {
    /// Those that count for nothing.
    pub aborted: BTreeSet<Lsn>,
    /// Committed redo that only birth hosts hold. It follows the others, and is numbered so.
    pub collected: Vec<Data>,
}

impl Ledgers {
    /// A batch that one log rests on and another lacks. A consistent cut has none. This rests on the
    /// [watermarks](crate::ledger::Watermarks) alone, and so checks the markers.
    pub fn inconsistency(&self) -> Option<Loss> {
        let seen = self.0.iter().flat_map(|(&witness, ledger)| {
            ledger.watermarks().seen().iter().map(move |lacking| Loss { lacking, witness })
        });
        seen.filter(|_| !planted!("cut-unchecked")).find(|Loss { lacking, .. }| {
            let own = self.0.get(&lacking.host).map(Ledger::watermarks);
            own.is_some_and(|it| it.generation() <= lacking.generation && it.lacks(lacking))
        })
    }

    /// The latest term that any of them knows of.
    pub fn last_term(&self) -> u64 {
        let heard = self.0.values().flat_map(|it| it.news().rows()).map(|row| row.term);
        self.0.values().map(Ledger::term).chain(heard).max().unwrap_or(0)
    }

    /// Ends the server's open transactions as their birth hosts' ledgers say. None if there is no such server, or
    /// its host has yet to collect the redo of a format before 8.
    pub fn settle(&self, host: HostId, server: &str) -> Option<Settlement> {
        let ledger = self.0.get(&host).filter(|it| it.trusted().is_empty())?;
        let stream = ledger.stream(server)?;
        let parts = self.0.values().flat_map(|birth| birth.held().of_host(host, None));
        let (logged, mut missing): (Vec<&Part>, Vec<&Part>) =
            parts.partition(|it| it.name().is_none_or(|name| ledger.has_ballot(name)));

        let mut aborted = stream.aborted.clone();
        for (&txn, open) in ledger.open() {
            let has_committed = |birth: &Ledger| birth.outcome(txn) == Outcome::Committed;
            let last_counted = match open.branch {
                // A vote from a format before 8 has no name, and goes by the outcome alone.
                None => (open.prepared && self.0.get(&txn.birth).is_some_and(has_committed))
                    .then_some(Lsn::MAX),
                branch => (logged.iter().find(|it| (it.txn, it.branch) == (txn, branch)))
                    .and_then(|part| part.last_lsn(server)),
            };
            let lsns = open.records.get(server).into_iter().flatten();
            aborted.extend(lsns.filter(|&&lsn| Some(lsn) > last_counted));
        }

        missing.sort_unstable_by_key(|part| part.position);
        let redo = missing.iter().flat_map(|it| &it.redo).filter(|it| it.server == server);
        let collected = redo.zip(stream.next..).map(|(it, lsn)| Data { lsn, ..it.clone() });
        Some(Settlement { aborted, collected: collected.collect() })
    }
}
