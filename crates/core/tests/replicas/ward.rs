//! What a host does with its log, and the checks on what it gets back.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use amalgam_core::{
    Time,
    replica::{Event, Memory, Replicas, Ticket, quorum},
};
use amalgam_wire::{
    HostId, Lsn, Outcome, TxnId,
    peer::{Stored, Witnessed},
    record::{Data, Decided, Record, Run, Tail, Witnesses},
    replica::Point,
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
    /// Who wants a proof of each decision's entry from now on.
    pub listeners: Vec<HostId>,
    /// For each such entry: how many more witnesses it needs, and where each server's records end in it.
    proposed: BTreeMap<(HostId, Point), (u32, [Lsn; 3])>,
    witnesses: BTreeSet<(HostId, Point, HostId)>,
    /// Where each host's proved records end, unless it has had to fence since.
    proved: BTreeMap<HostId, [Lsn; 3]>,
    pub proofs: usize,
    /// How often a new run has been told that its log has all that was proved.
    pub whole_memories: usize,
    /// Somebody watches each decision, and hears every word at once.
    pub has_watcher: bool,
    /// For each word: who has given it, and the decisions that it is about.
    words: HashMap<Stored, (BTreeSet<HostId>, Vec<TxnId>)>,
    pub commits_watched: usize,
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

    /// What a watcher takes for committed, no ledger may ever say otherwise of.
    fn note_stored(&mut self, from: HostId, word: Stored) {
        let (needed, term) = (quorum(word.incarnations.len()), word.entry.position.term);
        let (holders, txns) = self.words.entry(word).or_default();
        if holders.insert(from) && holders.len() == needed {
            for &txn in txns.iter().filter(|txn| txn.term == term) {
                let known = self.outcomes.insert(txn, Outcome::Committed);
                assert_ne!(known, Some(Outcome::Aborted), "a watcher commits {txn}");
                self.commits_watched += 1;
            }
        }
    }

    fn note_witness(&mut self, from: HostId, Witnessed { host, entry }: Witnessed) {
        if let Some((needed, ends)) = self.proposed.get_mut(&(host, entry))
            && self.witnesses.insert((host, entry, from))
            && let Some(left) = needed.checked_sub(1)
        {
            *needed = left;
            if left == 0 {
                self.proofs += 1;
                let proved = self.proved.entry(host).or_default();
                *proved = std::array::from_fn(|server| proved[server].max(ends[server]));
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
    pub now: Time,
    next: [Lsn; 3],
    sequence: u64,
    unforced: Vec<(usize, Data)>,
    proofs: VecDeque<(Ticket, [Lsn; 3])>,
    /// Its log began without a record that had been proved.
    lacks_proved: bool,
    /// The last term in which it has closed a gap, or found none.
    closed_term: Option<u64>,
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
        let mut data = format!("{}/{lsn}", self.run).into_bytes();
        data.resize(len.max(data.len()), b' ');
        let data = Data { server: name.clone(), lsn, data: data.into(), ..Data::default() };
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
        replicas.write(Record::Decided(Decided { txn, ..Decided::default() }));
        if truth.has_watcher {
            replicas.watch(0, txn, &[]);
        }
        self.close_gap(replicas, truth);
        if !truth.listeners.is_empty() && replicas.can_prove(self.now) {
            self.proofs.extend(truth.listeners.iter().map(|&it| (replicas.prove(it), self.next)));
        }
        truth.recent.push_front(txn);
        truth.recent.truncate(40);
        txn
    }

    /// A host may do without a fence only if its log has all that was proved.
    fn close_gap(&mut self, replicas: &mut Replicas, truth: &mut Truth) {
        let ledger = replicas.own_ledger();
        let (term, has_gap) = (ledger.term(), ledger.has_gap());
        if !self.is_open || self.closed_term == Some(term) {
            return;
        }
        match if has_gap { replicas.memory() } else { Memory::Whole } {
            Memory::Unknown => return,
            Memory::Whole => {
                assert!(!self.lacks_proved, "host {} has lost a proved record", self.host);
                truth.whole_memories += usize::from(has_gap && self.closed_term.is_none());
            }
            Memory::Lost => _ = truth.proved.remove(&self.host),
        }
        (self.closed_term, self.lacks_proved) = (Some(term), false);
        if has_gap {
            replicas.write(Witnesses { term, ..Witnesses::default() }.into());
            replicas.force();
        }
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
                self.proofs.retain(|asked| asked.0 > ticket);
                truth.check_outcomes(replicas, self.host);
            }
            Event::Confirmed(ticket) => {
                while let Some(asked) = self.confirmations.pop_front_if(|asked| asked.0 <= ticket) {
                    assert!(!asked.1, "a replaced copy of host {} was confirmed", self.host);
                }
            }
            Event::Advanced(group) => truth.check_outcomes(replicas, group),
            Event::Proposed(ticket, proof) => {
                while let Some((_, ends)) = self.proofs.pop_front_if(|asked| asked.0 <= ticket) {
                    truth.proposed.insert((self.host, proof.entry), (proof.guardians, ends));
                }
            }
            Event::Witnessed(_, witnessed) => truth.note_witness(self.host, witnessed),
            Event::Deciding(_, it) => truth.words.entry(it.word).or_default().1.push(it.txn),
            Event::Stored(_, word) => truth.note_stored(self.host, word),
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
            self.lacks_proved |= *latest == self.run
                && truth.proved.get(&self.host).is_some_and(|ends| stream.next < ends[server]);
            let beyond = (self.host, server, stream.next);
            assert!(*latest > self.run || !truth.forced.contains_key(&beyond), "lost {beyond:?}");
            assert!(stream.tail <= truth.tails.get(&(self.host, server)).copied().unwrap_or(0));
        }
        if truth.has_watcher {
            replicas.write(Run { host: self.host, id: replicas.run(), generation: 0 }.into());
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
