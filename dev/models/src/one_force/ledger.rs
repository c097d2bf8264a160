//! What a log says: the state that every replica builds from its entries.

use std::{collections::BTreeSet, rc::Rc};

use super::{
    history::Value,
    log::{Log, Position, Record},
    message::{Ballot, BallotId, Ballots, HostId, KEYS_PER_HOST, TxnId},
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
    pub has_gap: bool,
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
            has_gap: false,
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
            Record::Open { has_gap } => {
                self.has_gap = *has_gap || self.has_gap && rules.has(Rule::GapLastsUntilMended);
            }
            Record::Mended { term } => {
                self.has_gap &=
                    *term != entry.position.term && rules.has(Rule::MendedCountsInItsTerm);
            }
            Record::Return { reply: Some(reply), .. } => self.in_doubt.push(reply.ballot.clone()),
            Record::BranchEnd { txn, committed } => self.end_branch(*txn, committed.as_deref()),
            Record::Decision { txn, named, .. } => {
                if txn.term == entry.position.term || !rules.has(Rule::DecisionCountsInItsTerm) {
                    self.decided.insert(*txn);
                    self.custody.extend(named.iter().cloned());
                }
            }
            Record::Released(ids) => self.custody.retain(|ballot| !ids.contains(&ballot.id)),
            Record::Return { reply: None, .. }
            | Record::Called { .. }
            | Record::News
            | Record::Calm => {}
        }
        if rules.has(Rule::Mark) && !(self.has_gap && rules.has(Rule::MarkRestsInGap)) {
            let mark = if rules.has(Rule::MarkIsForced) { entry.forced } else { entry.position };
            self.mark = self.mark.max(mark);
        }
        let mark = if rules.has(Rule::Mark) { self.mark } else { entry.forced };
        self.committed
            .retain(|id| id.position > mark && rules.has(Rule::CommitsBeyondMarkAreListed));
    }

    fn end_branch(&mut self, txn: TxnId, committed: Option<&Ballot>) {
        self.in_doubt.retain(|ballot| ballot.txn != txn);
        if let Some(ballot) = committed {
            ballot.work.redo.iter().for_each(|write| write.apply(&mut self.values));
            self.committed.push(ballot.id);
        }
    }

    /// The ballots that commit, if the transaction has ended. A new term aborts the rest of the old one.
    pub fn outcome(&self, txn: TxnId) -> Option<Vec<BallotId>> {
        let has_ended = self.decided.contains(&txn) || txn.term < self.log.position.term;
        let named = self.custody.iter().filter(|ballot| ballot.txn == txn);
        has_ended.then(|| named.map(|ballot| ballot.id).collect())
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
