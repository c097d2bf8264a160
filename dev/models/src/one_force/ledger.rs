//! What a log says: the state that every replica builds from its entries.

use std::{collections::BTreeSet, rc::Rc};

use super::{
    env::Env,
    history::Value,
    log::{Log, Position, Record},
    message::{Ballot, BallotId, Ballots, HostId, KEYS_PER_HOST, Message, Term, TxnId, Vote},
    replica::Incarnations,
    rules::{Rule, Rules},
};

#[derive(Clone)]
pub struct Ledger {
    /// The log that has been applied.
    pub log: Log,
    pub values: [Value; KEYS_PER_HOST],
    /// The ballots of this host whose branches have not ended.
    pub in_doubt: Ballots,
    /// Transactions born here that were decided in their own term.
    decided: BTreeSet<TxnId>,
    /// The ballots that those decisions named, until their voters have forced their ends.
    custody: Ballots,
    witnesses: Option<(Term, Incarnations)>,
    pub last_vote: Position,
    /// Up to here the log holds every ballot that any decision can name.
    mark: Position,
    /// The ballots beyond the mark that have committed here.
    committed: Vec<BallotId>,
}

impl Ledger {
    pub fn of(log: &Log, rules: Rules) -> Self {
        let mut ledger = Self {
            log: log.prefixes().last().expect("a log has an entry").clone(),
            values: Default::default(),
            in_doubt: Vec::new(),
            decided: BTreeSet::new(),
            custody: Vec::new(),
            witnesses: None,
            last_vote: Position::default(),
            mark: Position::default(),
            committed: Vec::new(),
        };
        ledger.advance(log, rules);
        ledger
    }

    pub fn advance(&mut self, log: &Log, rules: Rules) {
        for entry in log.after(self.log.position.index) {
            self.apply(entry, rules);
        }
        self.log = log.clone();
    }

    fn apply(&mut self, entry: &Log, rules: Rules) {
        match &entry.record {
            Record::Witnesses { term, incarnations } => {
                if *term == entry.position.term || !rules.has(Rule::WitnessesCountInTheirTerm) {
                    self.witnesses =
                        incarnations.map(|incarnations| (entry.position.term, incarnations));
                }
            }
            Record::Return { reply: Some(reply), mark, .. } if reply.ballot.vote != Vote::None => {
                self.in_doubt.push(reply.ballot.clone());
                self.last_vote = self.last_vote.max(reply.ballot.id.position);
                if rules.has(Rule::Mark) {
                    self.mark = self.mark.max(*mark);
                }
                self.committed.retain(|id| {
                    id.position > *mark && rules.has(Rule::CommitsBeyondMarkAreListed)
                });
            }
            Record::BranchEnd { txn, committed } => self.end_branch(*txn, committed.as_deref()),
            Record::Decision { txn, named, .. } => {
                if txn.term == entry.position.term || !rules.has(Rule::DecisionCountsInItsTerm) {
                    self.decided.insert(*txn);
                    self.custody.extend(named.iter().cloned());
                }
            }
            Record::Released(ids) => self.custody.retain(|ballot| !ids.contains(&ballot.id)),
            Record::Open
            | Record::Closing
            | Record::Probe(_)
            | Record::News
            | Record::Root(_)
            | Record::Return { .. }
            | Record::Calm => {}
        }
    }

    fn end_branch(&mut self, txn: TxnId, committed: Option<&Ballot>) {
        self.in_doubt.retain(|ballot| ballot.txn != txn);
        if let Some(ballot) = committed {
            ballot.work.redo.iter().for_each(|write| write.apply(&mut self.values));
            self.committed.push(ballot.id);
        }
    }

    /// The witnesses of an earlier term, whose proofs the log may lack.
    pub fn gap(&self) -> Option<(Term, Incarnations)> {
        self.witnesses.filter(|(term, _)| *term < self.log.position.term)
    }

    /// Sends the outcome with the ledger's news, if there is one. A new term aborts the rest of the old one.
    pub fn answer_query(&self, txn: TxnId, asker: HostId, env: &mut Env) -> bool {
        let has_ended = self.decided.contains(&txn) || txn.term < self.log.position.term;
        let named = self
            .custody
            .iter()
            .filter(|ballot| ballot.txn == txn)
            .map(|ballot| ballot.id)
            .collect();
        let outcome = Message::Outcome { txn, named, was_asked: true };
        if has_ended && !env.is_cut(txn.birth.into(), asker, &outcome) {
            env.post(asker, Some(self.log.news), outcome);
        }
        has_ended
    }

    pub fn is_decided(&self, txn: TxnId) -> bool {
        self.decided.contains(&txn)
    }

    pub fn custody_of(&self, voter: HostId) -> impl Iterator<Item = &Rc<Ballot>> {
        self.custody.iter().filter(move |ballot| ballot.host == voter)
    }

    pub fn is_in_doubt(&self, id: BallotId) -> bool {
        self.in_doubt.iter().any(|ballot| ballot.id == id)
    }

    /// Whether a ballot that has committed at its birth host has yet to be applied here.
    pub fn lacks(&self, id: BallotId) -> bool {
        self.is_in_doubt(id) || id.position > self.mark && !self.committed.contains(&id)
    }
}
