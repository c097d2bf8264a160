//! One run of the participant's host. An old copy is a run whose log no longer replicates.

use super::{
    Births, Kind, Lsn, Position, Rule, Scenario, Term, TxnId, Txns,
    ledger::{Ledger, Record},
};

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Ballot {
    Implicit { run: u8, redo: Option<Lsn> },
    Plain,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum State {
    Active,
    Preparing,
    VotedImplicitly,
    VotedPlainly,
    Recovered,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Branch {
    state: State,
    lsn: Option<Lsn>,
    closes_server: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Server {
    value: Option<TxnId>,
    locks: Txns<bool>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Start {
    Fencing {
        awaited: Births<Option<Term>>,
        collected: Txns<Option<Lsn>>,
    },
    /// What was collected is forced once so many more records are.
    Restoring(usize),
    #[default]
    Done,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Run {
    number: u8,
    ledger: Ledger,
    /// Written, and not yet in the ledger. A crash keeps only the ledger.
    unforced: Vec<Record>,
    start: Start,
    branches: Txns<Option<Branch>>,
    server: Option<Server>,
}

impl Run {
    pub fn first(trust: Births<Option<Term>>) -> Self {
        let mut run = Self { server: Some(Server::default()), ..Self::default() };
        run.ledger.trust = trust;
        run
    }

    pub fn successor(&self, rules: &Scenario) -> Self {
        let ledger = self.ledger.clone();
        let awaited = if rules.keeps(Rule::Fence) { ledger.trust } else { [None; 2] };
        let start = Start::Fencing { awaited, collected: [None; 2] };
        let mut run = Self { number: self.number + 1, ledger, start, ..Self::default() };
        for (txn, open) in self.ledger.open.iter().enumerate() {
            let Some(open) = open else { continue };
            let is_trusted = self.ledger.trust[rules.txns[txn].birth].is_some()
                && (!self.ledger.is_server_plain || rules.keeps(Rule::InDoubtWhateverTheStyle));
            if open.is_prepared || is_trusted && rules.keeps(Rule::InDoubtIfTrusted) {
                let (state, lsn, closes_server) = (State::Recovered, open.lsn, open.closes_server);
                run.branches[txn] = Some(Branch { state, lsn, closes_server });
            } else {
                run.unforced.push(Record::End { txn, committed: false });
            }
        }
        run
    }

    pub fn number(&self) -> u8 {
        self.number
    }

    /// What a new transaction would read at once, if the server is open and the key is free.
    pub fn shown(&self) -> Option<Option<TxnId>> {
        self.server.filter(|server| server.locks == [false; 2]).map(|server| server.value)
    }

    /// The redo that birth hosts may drop lies below this.
    pub fn watermark(&self, rules: &Scenario) -> Option<Position> {
        let may_send = match self.start {
            Start::Fencing { .. } => false,
            Start::Restoring(_) => !rules.keeps(Rule::ReleaseAfterRestoring),
            Start::Done => true,
        };
        let lsn = match rules.keeps(Rule::ReleaseOnlyForcedRedo) {
            true => self.ledger.next(),
            false => self.written().next(),
        };
        may_send.then_some(Position { run: self.number, lsn })
    }

    /// Whether it agrees that this transaction's outcome may be forgotten.
    pub fn has_no_doubts(&self, rules: &Scenario, txn: TxnId) -> bool {
        (!self.is_fencing() || !rules.keeps(Rule::NoDoubtsAfterFencing))
            && self.branches[txn].is_none()
            && self.unforced.is_empty()
    }

    pub fn replicate(&mut self) -> Option<()> {
        let record = *self.unforced.first()?;
        self.unforced.remove(0);
        self.ledger.apply(record);
        if let Start::Restoring(left) = self.start {
            self.start = if left > 1 { Start::Restoring(left - 1) } else { Start::Done };
        }
        Some(())
    }

    /// Takes the lock, writes if the transaction does, and returns what it read.
    pub fn serve(&mut self, rules: &Scenario, txn: TxnId) -> Option<Option<TxnId>> {
        let value = self.shown()?;
        self.server.as_mut()?.locks[txn] = true;
        let kind = rules.txns[txn].kind;
        let lsn = (kind != Kind::Reader).then(|| self.written().next());
        self.unforced.extend(lsn.map(|_| Record::Data(Some(txn))));
        if kind == Kind::LargeWriter {
            self.unforced.push(Record::Prepared { txn, closes_server: false });
        }
        self.branches[txn] = Some(Branch { state: State::Active, lsn, closes_server: false });
        Some(value)
    }

    /// The call that prompts this may be of any transaction of the same birth host and term.
    pub fn trust(&mut self, rules: &Scenario, txn: TxnId) -> Option<()> {
        let (birth, term) = (rules.txns[txn].birth, Some(rules.txns[txn].term));
        (!self.is_fencing() && self.written().trust[birth] < term)
            .then(|| self.unforced.push(Record::Trust { birth, term }))
    }

    pub fn withdraw(&mut self, rules: &Scenario, birth: usize) -> Option<()> {
        (!self.is_fencing() || !rules.keeps(Rule::KeepTrustWhileFencing)).then_some(())?;
        self.written().trust[birth]?;
        let first = self.unforced.len();
        for txn in rules.born_at(birth) {
            let Some(branch) = self.branches[txn] else { continue };
            let is_logged = match branch.state {
                State::VotedImplicitly => rules.keeps(Rule::LogVotesOnWithdrawal),
                State::Recovered => rules.keeps(Rule::LogDoubtsOnWithdrawal),
                _ => false,
            };
            let closes_server = branch.lsn.is_none() && rules.keeps(Rule::NameUnloggedLocks);
            self.unforced.extend(is_logged.then_some(Record::Prepared { txn, closes_server }));
        }
        let at = if rules.keeps(Rule::WithdrawLast) { self.unforced.len() } else { first };
        self.unforced.insert(at, Record::Trust { birth, term: None });
        Some(())
    }

    pub fn vote_implicitly(&mut self, rules: &Scenario, txn: TxnId) -> Option<Ballot> {
        let is_large = rules.txns[txn].kind == Kind::LargeWriter;
        let is_forcing = is_large && !self.is_logged_as_prepared(txn);
        let may_vote = self.trusts(rules, txn)
            && !self.is_fencing()
            && !self.ledger.is_server_plain
            && (!is_forcing || !rules.keeps(Rule::ForceLargeRedo));
        may_vote.then_some(())?;
        let next = self.ledger.next();
        let branch = self.branch(txn, State::Active)?;
        branch.state = State::VotedImplicitly;
        let redo = branch.lsn.filter(|&lsn| lsn >= next && !is_large);
        Some(Ballot::Implicit { run: self.number, redo })
    }

    /// The root asks for a vote, and will wait for the answer.
    pub fn prepare(&mut self, rules: &Scenario, txn: TxnId) -> Option<()> {
        let branch = self.branches[txn].as_mut().filter(|branch| !branch.closes_server)?;
        matches!(branch.state, State::Active | State::VotedImplicitly).then_some(())?;
        branch.state = State::Preparing;
        let is_unforced = |lsn| lsn >= self.ledger.next();
        if branch.lsn.is_some_and(|lsn| is_unforced(lsn) || rules.keeps(Rule::LogPlainVotes)) {
            self.unforced.push(Record::Prepared { txn, closes_server: false });
        }
        Some(())
    }

    pub fn vote_plainly(&mut self, txn: TxnId) -> Option<Ballot> {
        let record = Record::Prepared { txn, closes_server: false };
        (!self.unforced.contains(&record)).then_some(())?;
        self.branch(txn, State::Preparing)?.state = State::VotedPlainly;
        Some(Ballot::Plain)
    }

    pub fn end(&mut self, txn: TxnId, committed: bool) -> Option<()> {
        let branch = self.branches[txn].take()?;
        if self.written().open[txn].is_some() {
            self.unforced.push(Record::End { txn, committed });
        }
        if let Some(server) = &mut self.server {
            server.locks[txn] = false;
            if committed && branch.lsn.is_some() {
                server.value = Some(txn);
            }
        }
        Some(())
    }

    pub fn lose_server(&mut self, rules: &Scenario) -> Option<()> {
        self.server.take()?;
        for txn in 0..2 {
            let Some(branch) = &mut self.branches[txn] else { continue };
            match branch.state {
                State::Active | State::Preparing => self.end(txn, false)?,
                State::VotedImplicitly if rules.keeps(Rule::CloseDeadServer) => {
                    branch.closes_server |= branch.lsn.is_none();
                }
                _ => {}
            }
        }
        Some(())
    }

    /// The server comes back for plain two-phase commit, which is logged before it attaches.
    pub fn make_server_plain(&mut self, rules: &Scenario) -> Option<()> {
        let waits = self.is_server_closed() && rules.keeps(Rule::KeepStyleWhileClosed);
        (self.server.is_none() && !waits && !self.written().is_server_plain)
            .then(|| self.unforced.push(Record::AttachedPlain))
    }

    /// After a force, the server recovers, and retakes the write locks of those in doubt.
    pub fn attach(&mut self) -> Option<()> {
        (self.server.is_none() && self.unforced.is_empty() && !self.is_server_closed())
            .then_some(())?;
        let locks = self.branches.map(|branch| branch.is_some_and(|it| it.lsn.is_some()));
        self.server = Some(Server { value: self.ledger.value(), locks });
        Some(())
    }

    /// The trusted term that its fence names, if this group has yet to answer.
    pub fn awaited(&self, birth: usize) -> Option<Term> {
        let Start::Fencing { awaited, .. } = self.start else { return None };
        awaited[birth]
    }

    pub fn collect(&mut self, birth: usize, held: Txns<Option<Lsn>>) {
        if let Start::Fencing { awaited, collected } = &mut self.start {
            awaited[birth] = None;
            *collected = [0, 1].map(|txn| collected[txn].or(held[txn]));
        }
    }

    /// Writes what was collected, once every trusted group has answered.
    pub fn restore(&mut self, rules: &Scenario) -> Option<()> {
        let Start::Fencing { awaited: [None, None], collected } = self.start else { return None };
        let next = self.written().next();
        let is_lost = |&(lsn, _): &(Lsn, TxnId)| lsn >= next || !rules.keeps(Rule::SkipLoggedRedo);
        let redo = (0..2).filter_map(|txn| Some((collected[txn]?, txn)));
        let mut lost: Vec<_> = redo.filter(is_lost).collect();
        if !lost.is_empty() && rules.keeps(Rule::CloseBehindDoubts) {
            let spares = |txn: TxnId| collected[txn].is_some();
            (0..2)
                .filter(|&txn| !spares(txn) || rules.keeps(Rule::CloseBehindCollected))
                .for_each(|txn| self.close_server_until_end(txn));
        }
        if rules.keeps(Rule::RestoreInLsnOrder) {
            lost.sort_unstable();
        }
        for (lsn, txn) in lost {
            let gap = self.written().next()..lsn;
            self.unforced.extend(gap.map(|_| Record::Data(None)));
            self.unforced.push(Record::Data(Some(txn)));
        }
        for txn in (0..2).filter(|&txn| collected[txn].is_some()) {
            // Its branch may have ended already, or never have been recovered.
            if self.end(txn, true).is_none() {
                self.unforced.push(Record::End { txn, committed: true });
            }
        }
        if !rules.keeps(Rule::KeepTrustAfterFencing) {
            self.unforced.extend([0, 1].map(|birth| Record::Trust { birth, term: None }));
        }
        self.start = match self.unforced.len() {
            0 => Start::Done,
            left => Start::Restoring(left),
        };
        Some(())
    }

    fn close_server_until_end(&mut self, txn: TxnId) {
        if let Some(branch) = self.branches[txn].as_mut().filter(|branch| branch.lsn.is_some()) {
            branch.closes_server = true;
            self.unforced.push(Record::Prepared { txn, closes_server: true });
        }
    }

    /// Trust counts once the last record about it is forced, and for no later term than it names.
    fn trusts(&self, rules: &Scenario, txn: TxnId) -> bool {
        let birth = rules.txns[txn].birth;
        let term = if rules.keeps(Rule::TrustNamesTerm) { rules.txns[txn].term } else { 0 };
        let covers = |ledger: &Ledger| ledger.trust[birth] >= Some(term);
        let is_withdrawing = self.unforced.contains(&Record::Trust { birth, term: None });
        match rules.without {
            Some(Rule::ForceTrust) => covers(&self.written()),
            Some(Rule::StopVotingOnWithdrawal) => covers(&self.ledger),
            Some(Rule::ForceRenewedTrust) => covers(&self.ledger) && covers(&self.written()),
            _ => covers(&self.ledger) && !is_withdrawing,
        }
    }

    /// The ledger as it will be when all that is written has been forced.
    fn written(&self) -> Ledger {
        let mut ledger = self.ledger.clone();
        self.unforced.iter().for_each(|&record| ledger.apply(record));
        ledger
    }

    fn branch(&mut self, txn: TxnId, state: State) -> Option<&mut Branch> {
        self.branches[txn].as_mut().filter(|branch| branch.state == state)
    }

    fn is_logged_as_prepared(&self, txn: TxnId) -> bool {
        self.ledger.open[txn].is_some_and(|open| open.is_prepared)
    }

    fn is_fencing(&self) -> bool {
        matches!(self.start, Start::Fencing { .. })
    }

    fn is_server_closed(&self) -> bool {
        self.is_fencing() && !self.ledger.is_server_plain
            || self.branches.iter().flatten().any(|branch| branch.closes_server)
    }
}
