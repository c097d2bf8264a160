//! What a host does with its log, and the checks on what it gets back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use amalgam_core::replica::{Event, Replicas, Ticket};
use amalgam_wire::{
    HostId, Lsn, Outcome, TxnId,
    record::{Data, Decided, Record, Tail},
};
use bytes::Bytes;

pub const SERVERS: [&str; 3] = ["busy", "hoarding", "idle"];

/// How many records each server keeps.
const KEPT: [u64; 3] = [5, 60, 3];

/// All that any run of any host has been told.
#[derive(Default)]
pub struct Truth {
    /// The bytes of each forced record.
    forced: BTreeMap<(HostId, usize, Lsn), Bytes>,
    /// The greatest tail that a server has asked for.
    tails: BTreeMap<(HostId, usize), Lsn>,
    /// The last run of each host that has been open.
    latest_run: BTreeMap<HostId, usize>,
    outcomes: BTreeMap<TxnId, Outcome>,
    recent: VecDeque<TxnId>,
    /// What decisions name from now on.
    pub learners: Vec<HostId>,
    /// The transactions that a learner could have committed, had it heard just the right words.
    pub learnt: BTreeSet<TxnId>,
}

impl Truth {
    /// No two ledgers, of any age, may disagree about a transaction.
    pub fn check_outcomes(&mut self, replicas: &Replicas, group: HostId) {
        let ledger = replicas.ledger(group).unwrap();
        for &txn in self.recent.iter().filter(|txn| txn.birth == group) {
            let outcome = ledger.outcome(txn);
            if outcome != Outcome::Undecided {
                assert_eq!(*self.outcomes.entry(txn).or_insert(outcome), outcome, "{txn}");
            }
        }
    }
}

/// One run of a host.
#[derive(Default)]
pub struct Ward {
    host: HostId,
    run: usize,
    /// The last term in which it was open.
    pub term: Option<u64>,
    pub is_open: bool,
    next: [Lsn; 3],
    sequence: u64,
    unforced: Vec<(usize, Data)>,
    forces: VecDeque<(Ticket, Vec<(usize, Data)>)>,
    /// With whether a later run had already been open when it was asked.
    confirmations: VecDeque<(Ticket, bool)>,
    /// By token: the server, and what the read must start with and reach.
    reads: BTreeMap<u64, (usize, Lsn, Lsn)>,
}

impl Ward {
    pub fn new(host: HostId, run: usize) -> Self {
        Self { host, run, ..Self::default() }
    }

    pub fn is_waiting(&self) -> bool {
        !(self.forces.is_empty() && self.confirmations.is_empty() && self.reads.is_empty())
    }

    pub fn write(&mut self, replicas: &mut Replicas, truth: &mut Truth, server: usize, len: usize) {
        let (name, lsn) = (SERVERS[server].to_owned(), self.next[server]);
        self.next[server] += 1;
        let data = format!("{:len$}", format!("{}/{lsn}", self.run)).into();
        let data = Data { server: name.clone(), lsn, txn: None, data, void: false };
        self.unforced.push((server, data.clone()));
        replicas.write(data.into());
        if lsn > 0 && lsn % KEPT[server] == 0 {
            let lsn = lsn - KEPT[server];
            replicas.write(Tail { server: name, lsn, kept_bytes: 0 }.into());
            let tail = truth.tails.entry((self.host, server)).or_default();
            *tail = lsn.max(*tail);
        }
    }

    pub fn decide(&mut self, replicas: &mut Replicas, truth: &mut Truth) -> TxnId {
        self.sequence += 1;
        let txn = TxnId { birth: self.host, term: self.term.unwrap(), sequence: self.sequence };
        replicas.write(Record::Decided(Decided { txn, parts: Vec::new() }));
        truth.recent.push_front(txn);
        truth.recent.truncate(40);
        txn
    }

    pub fn force(&mut self, replicas: &mut Replicas) {
        self.forces.push_back((replicas.force(), std::mem::take(&mut self.unforced)));
    }

    pub fn confirm(&mut self, replicas: &mut Replicas, truth: &Truth) {
        let is_replaced = truth.latest_run[&self.host] > self.run;
        self.confirmations.push_back((replicas.confirm(), is_replaced));
    }

    /// Reads back all that the ledger holds.
    pub fn audit(&mut self, replicas: &mut Replicas) {
        for (server, name) in SERVERS.into_iter().enumerate() {
            if let Some(stream) = replicas.ledger(self.host).unwrap().stream(name) {
                self.read(replicas, server, stream.tail, stream.next);
            }
        }
    }

    pub fn handle(&mut self, event: Event, replicas: &mut Replicas, truth: &mut Truth) {
        match event {
            Event::Opened(term) => {
                assert!(!self.is_open && self.term < Some(term));
                self.is_open = true;
                if self.term.replace(term).is_none() {
                    self.inherit(replicas, truth);
                }
            }
            Event::Deposed => assert!(std::mem::take(&mut self.is_open)),
            Event::Forced(ticket) => {
                assert!(self.is_open);
                while let Some((_, records)) = self.forces.pop_front_if(|force| force.0 <= ticket) {
                    self.note_forced(records, replicas, truth);
                }
                truth.check_outcomes(replicas, self.host);
            }
            Event::Confirmed(ticket) => {
                while let Some(asked) = self.confirmations.pop_front_if(|asked| asked.0 <= ticket) {
                    assert!(!asked.1, "a replaced copy of host {} was confirmed", self.host);
                }
            }
            Event::Advanced(group) => truth.check_outcomes(replicas, group),
            Event::Proposed(..) | Event::Witnessed(..) => {}
            Event::Read(token, records) => self.check_read(token, records, replicas, truth),
        }
    }

    fn inherit(&mut self, replicas: &mut Replicas, truth: &mut Truth) {
        let latest = truth.latest_run.entry(self.host).or_default();
        *latest = self.run.max(*latest);
        let ledger = replicas.ledger(self.host).unwrap();
        for (server, name) in SERVERS.into_iter().enumerate() {
            let stream = ledger.stream(name).cloned().unwrap_or_default();
            self.next[server] = stream.next;
            let beyond = (self.host, server, stream.next);
            assert!(*latest > self.run || !truth.forced.contains_key(&beyond), "lost {beyond:?}");
            assert!(stream.tail <= truth.tails.get(&(self.host, server)).copied().unwrap_or(0));
        }
        self.audit(replicas);
    }

    fn note_forced(&self, records: Vec<(usize, Data)>, replicas: &Replicas, truth: &mut Truth) {
        for (server, Data { server: name, lsn, data, .. }) in records {
            assert!(lsn < replicas.ledger(self.host).unwrap().stream(&name).unwrap().next);
            let known = truth.forced.entry((self.host, server, lsn)).or_insert(data.clone());
            assert_eq!(*known, data, "two records were forced under one name");
        }
    }

    fn read(&mut self, replicas: &mut Replicas, server: usize, from: Lsn, until: Lsn) {
        let tail = replicas.ledger(self.host).unwrap().stream(SERVERS[server]).unwrap().tail;
        if from.max(tail) < until {
            self.sequence += 1;
            self.reads.insert(self.sequence, (server, from.max(tail), until));
            replicas.read(self.sequence, SERVERS[server], from, 25);
        }
    }

    fn check_read(
        &mut self,
        token: u64,
        found: Vec<Data>,
        replicas: &mut Replicas,
        truth: &mut Truth,
    ) {
        let (server, from, until) = self.reads.remove(&token).unwrap();
        assert!((1..=25).contains(&found.len()));
        for (data, lsn) in found.iter().zip(from..) {
            assert_eq!((data.server.as_str(), data.lsn), (SERVERS[server], lsn));
            let known = truth.forced.entry((self.host, server, lsn)).or_insert(data.data.clone());
            assert_eq!(*known, data.data, "a record has changed");
        }
        self.read(replicas, server, from + found.len() as u64, until);
    }
}
