//! The birth hosts, and what passes between them and the participant's runs.
//!
//! A birth group is a Raft log taken on trust. The run that led it in each term may live on for ever.

use super::{
    Births, Fault, Kind, Position, Rule, Scenario, Term, TxnId, Txns,
    participant::{Ballot, Run},
};

const LAST_TERM: Term = 1;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Unborn,
    Running,
    /// Its last reply has come, and the root has sent `Prepare`.
    Asking,
    /// The votes are counted. The decision is being forced, or a reader confirmed.
    Deciding,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Root {
    stage: Stage,
    ballot: Option<Ballot>,
    is_forgotten: bool,
    /// What only the model knows: whose write it read, and whether that had been overwritten by the
    /// time of its last reply.
    read: Option<TxnId>,
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Birth {
    /// That of the last committed entry.
    term: Term,
    /// In the memory of each term's run: the participant's first run whose votes count.
    fences: [u8; LAST_TERM as usize + 1],
    is_dissolved: bool,
}

/// Which copy of the participant takes a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum At {
    Current,
    OldCopy,
}

/// Who answers a fence.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answerer {
    Replica,
    RunOf(Term),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Call(At, TxnId),
    VoteImplicitly(At, TxnId),
    Prepare(At, TxnId),
    VotePlainly(At, TxnId),
    CountVotes(TxnId),
    Commit(TxnId),
    /// The branch hears its end. A root that is still running aborts for that.
    End(At, TxnId),
    Trust(TxnId),
    Withdraw(usize),
    Replicate,
    Strike(Fault),
    TakeOver(usize),
    /// The answerer may have heard the release of any redo that the watermark covers.
    Answer {
        birth: usize,
        by: Answerer,
        released: Txns<bool>,
    },
    Restore,
    MakeServerPlain,
    Attach,
    Forget(TxnId),
    Dissolve(usize),
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct Cluster {
    current: Run,
    old_copy: Option<Run>,
    births: Births<Birth>,
    roots: Txns<Root>,
    /// The highest that any run could have sent.
    watermark: Position,
    last_writer: Option<TxnId>,
    faults: usize,
    withdrawals: u8,
}

impl Cluster {
    pub fn new(trust: Births<Option<Term>>) -> Self {
        Self { current: Run::first(trust), ..Self::default() }
    }

    pub fn shows_last_commit(&self) -> bool {
        self.current.shown().is_none_or(|value| value == self.last_writer)
    }

    pub fn has_stale_commit(&self) -> bool {
        self.roots.iter().any(|root| root.stage == Stage::Committed && root.is_stale)
    }

    pub fn has_committed_all(&self, rules: &Scenario) -> bool {
        self.roots.iter().all(|root| root.stage == Stage::Committed)
            && self.faults == rules.faults.len()
            && self.current.shown().is_some()
    }

    /// Whether the key is free after one fair schedule, with no help from an old copy.
    pub fn can_serve_again(&self, rules: &Scenario) -> bool {
        let mut cluster = self.clone();
        let mut take = |step| cluster.step(rules, step).is_some();
        for txn in 0..2 {
            take(Step::Commit(txn));
        }
        for birth in 0..2 {
            for by in [Answerer::Replica, Answerer::RunOf(0), Answerer::RunOf(LAST_TERM)] {
                take(Step::Answer { birth, by, released: [false; 2] });
            }
        }
        for step in [Step::Restore, Step::End(At::Current, 0), Step::End(At::Current, 1)] {
            take(step);
        }
        while take(Step::Replicate) {}
        take(Step::Attach);
        cluster.current.shown().is_some()
    }

    pub fn steps(&self, rules: &Scenario, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Replicate, Restore, Attach]);
        steps.extend(rules.faults.get(self.faults).copied().map(Strike));
        steps.extend(rules.changes_style.then_some(MakeServerPlain));
        for txn in 0..2 {
            steps.extend([Trust(txn), CountVotes(txn), Commit(txn)]);
            steps.extend(rules.forgets.then_some(Forget(txn)));
            for at in [At::Current].into_iter().chain(self.old_copy.as_ref().map(|_| At::OldCopy)) {
                steps.extend([Call(at, txn), VoteImplicitly(at, txn), End(at, txn)]);
                if rules.votes_plainly {
                    steps.extend([Prepare(at, txn), VotePlainly(at, txn)]);
                }
            }
        }
        for birth in (0..2).filter(|&birth| rules.born_at(birth).next().is_some()) {
            steps.extend((self.withdrawals < rules.withdrawals).then_some(Withdraw(birth)));
            steps.extend(rules.takes_over.then_some(TakeOver(birth)));
            steps.extend(rules.forgets.then_some(Dissolve(birth)));
            if self.current.awaited(birth).is_some() {
                let runs = (0..=self.births[birth].term).map(Answerer::RunOf);
                for by in runs.chain([Answerer::Replica]) {
                    let choices = [[false, false], [false, true], [true, false], [true, true]];
                    steps.extend(choices.map(|released| Answer { birth, by, released }));
                }
            }
        }
    }

    /// `None` if this step cannot be taken.
    pub fn step(&mut self, rules: &Scenario, step: Step) -> Option<()> {
        match step {
            Step::Call(at, txn) => self.call(rules, at, txn)?,
            Step::VoteImplicitly(at, txn) => {
                self.roots[txn].ballot = Some(self.run(at)?.vote_implicitly(rules, txn)?);
            }
            Step::Prepare(at, txn) => {
                self.run(at)?.prepare(rules, txn)?;
                self.note_last_reply(txn)?;
                (self.roots[txn].stage, self.roots[txn].ballot) = (Stage::Asking, None);
            }
            Step::VotePlainly(at, txn) => {
                (at == At::Current || !rules.keeps(Rule::ConfirmPlainVotes)).then_some(())?;
                self.roots[txn].ballot = Some(self.run(at)?.vote_plainly(txn)?);
            }
            Step::CountVotes(txn) => self.count_votes(rules, txn)?,
            Step::Commit(txn) => self.commit(rules, txn)?,
            Step::End(at, txn) => {
                let committed = self.outcome(rules, txn)?;
                self.run(at)?.end(txn, committed)?;
            }
            Step::Trust(txn) => {
                self.has_term_begun(rules, txn).then_some(())?;
                self.current.trust(rules, txn)?;
            }
            Step::Withdraw(birth) => {
                self.current.withdraw(rules, birth)?;
                self.withdrawals += 1;
            }
            Step::Replicate => self.current.replicate()?,
            Step::Strike(fault) => self.strike(rules, fault)?,
            Step::TakeOver(birth) => {
                (self.births[birth].term < LAST_TERM).then(|| self.births[birth].term += 1)?;
            }
            Step::Answer { birth, by, released } => self.answer(rules, birth, by, released)?,
            Step::Restore => self.current.restore(rules)?,
            Step::MakeServerPlain => self.current.make_server_plain(rules)?,
            Step::Attach => self.current.attach()?,
            Step::Forget(txn) => {
                let has_committed = self.roots[txn].stage == Stage::Committed;
                (has_committed && self.current.has_no_doubts(rules, txn)).then_some(())?;
                self.roots[txn].is_forgotten = true;
            }
            Step::Dissolve(birth) => self.dissolve(rules, birth)?,
        }
        self.watermark = self.current.watermark(rules).unwrap_or(self.watermark);
        Some(())
    }

    fn run(&mut self, at: At) -> Option<&mut Run> {
        match at {
            At::Current => Some(&mut self.current),
            At::OldCopy => self.old_copy.as_mut(),
        }
    }

    fn has_term_begun(&self, rules: &Scenario, txn: TxnId) -> bool {
        self.births[rules.txns[txn].birth].term >= rules.txns[txn].term
    }

    fn call(&mut self, rules: &Scenario, at: At, txn: TxnId) -> Option<()> {
        (self.has_term_begun(rules, txn) && self.roots[txn].stage == Stage::Unborn).then_some(())?;
        let read = self.run(at)?.serve(rules, txn)?;
        self.roots[txn] = Root { stage: Stage::Running, read, ..Root::default() };
        Some(())
    }

    /// That reply may come from any host, and may show what the last writer did there.
    fn note_last_reply(&mut self, txn: TxnId) -> Option<()> {
        let root = &mut self.roots[txn];
        (root.stage == Stage::Running).then(|| root.is_stale = root.read != self.last_writer)
    }

    fn count_votes(&mut self, rules: &Scenario, txn: TxnId) -> Option<()> {
        let (root, plan) = (self.roots[txn], rules.txns[txn]);
        if root.stage != Stage::Asking {
            self.note_last_reply(txn)?;
        }
        if let Ballot::Implicit { run, .. } = root.ballot? {
            let is_exempt = plan.kind == Kind::Reader && !rules.keeps(Rule::FenceReaders);
            let fence = self.births[plan.birth].fences[usize::from(plan.term)];
            (run >= fence || is_exempt).then_some(())?;
        }
        self.roots[txn].stage = Stage::Deciding;
        Some(())
    }

    fn can_commit(&self, rules: &Scenario, txn: TxnId) -> bool {
        let plan = rules.txns[txn];
        let rule = if plan.kind == Kind::Reader { Rule::ConfirmInTerm } else { Rule::DecideInTerm };
        let is_in_term = self.births[plan.birth].term == plan.term || !rules.keeps(rule);
        self.roots[txn].stage == Stage::Deciding && is_in_term
    }

    fn commit(&mut self, rules: &Scenario, txn: TxnId) -> Option<()> {
        self.can_commit(rules, txn).then_some(())?;
        let root = &mut self.roots[txn];
        root.stage = Stage::Committed;
        if rules.txns[txn].kind != Kind::Reader {
            root.is_stale |= root.read != self.last_writer.replace(txn);
        }
        Some(())
    }

    /// Whether a branch is told that it committed. A reader is dismissed once the votes are counted.
    fn outcome(&mut self, rules: &Scenario, txn: TxnId) -> Option<bool> {
        let can_commit = self.can_commit(rules, txn);
        let root = &mut self.roots[txn];
        if root.stage == Stage::Committed {
            Some(!root.is_forgotten)
        } else if can_commit {
            (rules.txns[txn].kind == Kind::Reader).then_some(false)
        } else {
            *root = Root { stage: Stage::Aborted, ..Root::default() };
            Some(false)
        }
    }

    fn strike(&mut self, rules: &Scenario, fault: Fault) -> Option<()> {
        self.faults += 1;
        if fault == Fault::ServerDies {
            return self.current.lose_server(rules);
        }
        let successor = self.current.successor(rules);
        let last = std::mem::replace(&mut self.current, successor);
        if fault == Fault::Replace {
            self.old_copy = Some(last);
        }
        Some(())
    }

    fn answer(
        &mut self,
        rules: &Scenario,
        birth: usize,
        by: Answerer,
        released: Txns<bool>,
    ) -> Option<()> {
        let (trusted, group) = (self.current.awaited(birth)?, self.births[birth]);
        match by {
            Answerer::Replica => {
                (group.term > trusted || !rules.keeps(Rule::ReplicaIsPastTerm)).then_some(())?;
            }
            Answerer::RunOf(term) => {
                let is_of_term = term == trusted || !rules.keeps(Rule::RunIsOfTrustedTerm);
                let is_pending = |txn: TxnId| {
                    self.roots[txn].stage == Stage::Deciding
                        && rules.txns[txn].term == term
                        && self.redo(txn).is_some()
                };
                let waits =
                    rules.keeps(Rule::AwaitDecisions) && rules.born_at(birth).any(is_pending);
                (term <= group.term && is_of_term && !waits).then_some(())?;
                if rules.keeps(Rule::NoteFence) {
                    self.births[birth].fences[usize::from(term)] = self.current.number();
                }
            }
        }
        let mut held = [None; 2];
        for txn in rules.born_at(birth).filter(|&txn| self.roots[txn].stage == Stage::Committed) {
            let is_gone =
                |&at: &Position| group.is_dissolved || released[txn] && at < self.watermark;
            held[txn] = self.redo(txn).filter(|at| !is_gone(at)).map(|at| at.lsn);
        }
        self.current.collect(birth, held);
        Some(())
    }

    /// Where the participant wrote the redo that a transaction's ballot carries.
    fn redo(&self, txn: TxnId) -> Option<Position> {
        let Ballot::Implicit { run, redo } = self.roots[txn].ballot? else { return None };
        Some(Position { run, lsn: redo? })
    }

    /// An executor has taken over, and ends the group with whatever redo that still holds.
    fn dissolve(&mut self, rules: &Scenario, birth: usize) -> Option<()> {
        for txn in rules.born_at(birth) {
            let has_ended = rules.txns[txn].term < self.births[birth].term;
            (has_ended && self.current.has_no_doubts(rules, txn)).then_some(())?;
            self.roots[txn].is_forgotten = true;
        }
        self.births[birth].is_dissolved = true;
        Some(())
    }
}
