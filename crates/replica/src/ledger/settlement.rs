//! Decides a server's records without their host, from its ledger and the parts that the birth hosts hold.
//!
//! The restore of one service from a backup does that, and so does a host that takes a service over.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, Lsn, TxnId,
    record::{Data, Part},
};

use super::{Few, Ledger, Open, Stream};

/// What its host's own recovery would make of one server's records.
#[derive(Debug, Default, PartialEq)]
pub struct Settlement {
    /// Those that the ledger has as aborted.
    aborted: BTreeSet<Lsn>,
    /// The records of each open transaction count for nothing from here on.
    aborted_from: BTreeMap<TxnId, Lsn>,
    /// Committed redo that only birth hosts hold. It follows the others, and is numbered so.
    pub collected: Vec<Data>,
}

impl Settlement {
    /// Whether this record of the log counts for nothing. It is not for the collected ones.
    pub fn is_aborted(&self, record: &Data) -> bool {
        let from = record.txn.and_then(|txn| self.aborted_from.get(&txn));
        record.void
            || self.aborted.contains(&record.lsn)
            || from.is_some_and(|&it| it <= record.lsn)
    }
}

impl Ledger {
    /// Ends the server's open transactions. `parts` are all that birth hosts hold for this ledger's host. A vote from
    /// a format before 8 has no part, and goes by `has_committed`.
    ///
    /// None if that does not know, if there is no such server, or if the redo of such a format is yet to be collected.
    pub fn settle<'a>(
        &self,
        server: &str,
        parts: impl Iterator<Item = &'a Part>,
        has_committed: impl Fn(TxnId) -> Option<bool>,
    ) -> Option<Settlement> {
        let stream = self.stream(server).filter(|_| self.trusted.is_empty())?;
        let (logged, mut missing): (Vec<&Part>, Vec<&Part>) =
            parts.partition(|it| it.name().is_none_or(|name| self.has_ballot(name)));
        let logged = BTreeMap::from_iter(logged.into_iter().map(|it| ((it.txn, it.branch), it)));

        let mut aborted_from = BTreeMap::new();
        for (txn, open, first) in self.writers(server) {
            let last_counted = match open.branch {
                None => (open.prepared && has_committed(txn)?).then_some(Lsn::MAX),
                branch => logged.get(&(txn, branch)).and_then(|part| part.last_lsn(server)),
            };
            aborted_from.insert(txn, first.max(last_counted.map_or(0, |it| it.saturating_add(1))));
        }

        missing.sort_unstable_by_key(|part| part.position);
        let redo = missing.iter().flat_map(|it| &it.redo).filter(|it| it.server == server);
        let collected = redo.zip(stream.next..).map(|(it, lsn)| Data { lsn, ..it.clone() });
        Some(Settlement {
            aborted: stream.aborted.clone(),
            aborted_from,
            collected: collected.collect(),
        })
    }

    /// The same for a log of a format before 8 that was not stopped in order, or else none. Its votes were not all
    /// logged, and its parts have no names, but their records keep their numbers.
    pub fn settle_unnamed<'a>(
        &self,
        server: &str,
        parts: impl Iterator<Item = &'a Part>,
        has_committed: impl Fn(TxnId) -> bool,
    ) -> Option<Settlement> {
        let stream = self.stream(server).filter(|_| !self.trusted.is_empty())?;
        let redo = parts.flat_map(|it| &it.redo).filter(|it| it.server == server);
        let missing = BTreeMap::from_iter(redo.map(|it| (it.lsn, it))).split_off(&stream.next);
        let collected = missing.into_values().zip(stream.next..);
        let aborted = self.writers(server).filter(|&(txn, ..)| !has_committed(txn));
        Some(Settlement {
            aborted: stream.aborted.clone(),
            aborted_from: aborted.map(|(txn, _, first)| (txn, first)).collect(),
            collected: collected.map(|(it, lsn)| Data { lsn, ..it.clone() }).collect(),
        })
    }

    /// The server's first record that has no fate yet.
    pub fn first_undecided(&self, server: &str) -> Option<Lsn> {
        self.writers(server).map(|(.., first)| first).min()
    }

    /// The hosts that may count a vote of this server whose end the log lacks. Without a gap it shows every such vote.
    pub fn unsettled_births(&self, server: &str) -> BTreeSet<HostId> {
        let names_it = |it: &Open| it.records.get(server).is_some() || it.closed.contains(server);
        let logged = self.open.iter().filter(|(_, it)| names_it(it)).map(|(txn, _)| txn.birth);
        let known = self.news.hosts().chain(self.trusted.keys().copied());
        known.filter(|_| self.has_gap()).chain(logged).collect()
    }

    /// A small ledger that settles this server's open transactions as this one does. It lacks the list of aborted
    /// records, which has no bound.
    pub fn excerpt(&self, server: &str) -> Self {
        let trimmed =
            |it: &Stream| Stream { aborted: BTreeSet::new(), terms: Few::default(), ..*it };
        let stream = self.stream(server).map(trimmed).unwrap_or_default();
        let open = self.writers(server).map(|(txn, open, first)| {
            let records = Few::from_iter([(server.into(), [first][..].into())]);
            (txn, Open { records, closed: BTreeSet::new(), ..*open })
        });
        Self {
            term: self.term,
            streams: [(server.into(), stream)].into_iter().collect(),
            open: open.collect(),
            ballots: self.ballots.clone(),
            witnesses: self.witnesses.clone(),
            trusted: self.trusted.clone(),
            ..Self::default()
        }
    }

    /// The open transactions that have records of this server, each with the first of those.
    fn writers(&self, server: &str) -> impl Iterator<Item = (TxnId, &Open, Lsn)> {
        (self.open.iter())
            .filter_map(move |(&txn, open)| Some((txn, open, *open.records.get(server)?.first()?)))
    }
}
