//! The branches of transactions at one host: which calls it takes, how they vote, and how they end.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use super::{
    accounts::Books,
    caller::Caller,
    env::{Env, narrate},
    handler::{Handler, Progress, Store},
    history::{Event, Value},
    log::Record,
    message::{
        Ballot, BallotId, Ballots, Call, Digest, KEYS_PER_HOST, Message, Reply, Term, TxnId, Vote,
        Work,
    },
    news::Terms,
    rules::Rule,
    writer::Writer,
};

#[derive(Clone, Default)]
pub struct Branch {
    pub work: Work,
    pub books: Books,
    /// The terms that its calls have brought, its own, and those of the ballots from below.
    pub terms: Terms,
    /// The ballots that were votes. With one, the branch is *bound*: it never ends alone.
    votes: Ballots,
    has_returned: bool,
    is_prepared: bool,
    /// A handler was stopped halfway, or the host has restarted. It casts no more ballots.
    has_failed: bool,
}

#[derive(Clone)]
pub struct Participant {
    values: [Value; KEYS_PER_HOST],
    branches: BTreeMap<TxnId, Branch>,
    handlers: Vec<Handler>,
    /// The calls that have arrived since the host started.
    arrived: BTreeSet<Digest>,
}

impl Participant {
    /// After a restart, the bound branches take their locks again. The others are lost.
    pub fn recover(writer: &Writer, env: &Env) -> Self {
        let mut branches = BTreeMap::<TxnId, Branch>::new();
        for ballot in &writer.forced.in_doubt {
            let branch = branches.entry(ballot.txn).or_default();
            branch.work = ballot.work.clone();
            branch
                .work
                .locks
                .retain(|lock| lock.is_exclusive || env.has(Rule::ReadLocksOutlastRestart));
            branch.votes.push(ballot.clone());
            branch.has_failed = true;
        }
        Self {
            values: writer.forced.values,
            branches,
            handlers: Vec::new(),
            arrived: BTreeSet::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.branches.is_empty() && self.handlers.is_empty()
    }

    pub fn handle_call(
        &mut self,
        call: &Rc<Call>,
        is_open: bool,
        writer: &mut Writer,
        env: &mut Env,
    ) {
        if !self.arrived.insert(call.id) && env.has(Rule::CallRunsOnce) {
            return;
        }
        let is_closed = self.branches.get(&call.txn).is_some_and(|branch| {
            branch.has_failed
                || branch.is_prepared && env.has(Rule::PreparedBranchTakesNoCalls)
                || writer.news.dooms(call.txn, &branch.terms)
        });
        if !is_open || is_closed || writer.news.dooms(call.txn, &call.terms) {
            return refuse(call, writer, env);
        }
        let branch = self.branches.entry(call.txn).or_default();
        branch.books.note_taken(call.made_by, call.id);
        branch.is_prepared |= call.request.is_prepare;
        branch.terms.add_all(&call.terms);
        if env.has(Rule::BranchDependsOnOwnTerm) {
            branch.terms.add(writer.host, writer.term);
        }
        self.handlers.push(Handler::new(call.clone(), env));
    }

    pub fn handle_stale(&mut self, id: Digest, term: Term, writer: &Writer, env: &mut Env) {
        self.handlers.iter_mut().for_each(|handler| handler.handle_stale(id, term, writer, env));
    }

    /// A cancel stops the handler, but frees no lock. If it overtakes its call, that never runs.
    pub fn handle_cancel(&mut self, call: &Rc<Call>, writer: &mut Writer, env: &mut Env) {
        match self.handlers.iter_mut().find(|handler| handler.call.id == call.id) {
            Some(handler) => handler.stop(),
            None => self.handle_call(call, false, writer, env),
        }
    }

    /// Takes a return that is proved.
    pub fn handle_return(
        &mut self,
        id: Digest,
        mut reply: Option<&Reply>,
        writer: &Writer,
        env: &mut Env,
    ) {
        let Some(index) = self.handlers.iter().position(|handler| handler.awaits(id)) else {
            return;
        };
        if let Some((branch, taken)) =
            self.branches.get_mut(&self.handlers[index].call.txn).zip(reply)
        {
            for ballot in taken.ballots().filter(|_| env.has(Rule::HandlerDependsOnTerms)) {
                branch.terms.add(ballot.host, ballot.id.position.term);
            }
            let matches =
                branch.books.confirm(writer.host, taken.ballot.host, &taken.ballot.accounts);
            reply = reply.filter(|_| matches || !env.has(Rule::Accounting));
        }
        self.stop_orphans(writer);
        self.handlers[index].handle_return(reply, env);
    }

    /// Stops the handlers that the news has doomed, or whose branches have ended.
    fn stop_orphans(&mut self, writer: &Writer) {
        for handler in &mut self.handlers {
            let branch = self.branches.get_mut(&handler.call.txn);
            if branch
                .as_ref()
                .is_none_or(|branch| writer.news.dooms(handler.call.txn, &branch.terms))
            {
                handler.stop();
            }
            if let Some(branch) = branch {
                branch.has_failed |= handler.is_stopped();
            }
        }
    }

    /// Commits the work up to the named vote, and undoes the rest: a call from an erased history can
    /// have arrived after that vote.
    pub fn handle_outcome(
        &mut self,
        txn: TxnId,
        named: &[BallotId],
        was_asked: bool,
        writer: &mut Writer,
        env: &mut Env,
    ) {
        let Some(branch) = self.branches.get(&txn) else { return };
        if was_asked {
            // The root may still be waiting for its cancels.
            writer.declare_dead(txn, Rule::AskerPublishesEnd, env);
        }
        let mut committed = branch.votes.iter().find(|vote| named.contains(&vote.id)).cloned();
        if committed.is_none() && !named.is_empty() && !env.has(Rule::UnnamedBranchIsUndone) {
            committed = branch.votes.last().cloned();
        }
        if let Some(vote) = committed.as_mut().filter(|vote| vote.work.redo != branch.work.redo) {
            if env.scenario.hosts[writer.host].is_store && env.has(Rule::LaterWorkIsUndone) {
                env.history.count(Event::LaterWorkUndone);
            } else {
                *vote = Rc::new(Ballot { work: branch.work.clone(), ..**vote });
            }
        }
        self.end(txn, committed, writer, env);
    }

    pub fn end(
        &mut self,
        txn: TxnId,
        committed: Option<Rc<Ballot>>,
        writer: &mut Writer,
        env: &mut Env,
    ) {
        let is_bound = self.branches.remove(&txn).is_some_and(|branch| !branch.votes.is_empty());
        committed
            .iter()
            .flat_map(|ballot| &ballot.work.redo)
            .for_each(|write| write.apply(&mut self.values));
        if is_bound || committed.is_some() {
            writer.write(Record::BranchEnd { txn, committed }, env);
        }
        self.stop_orphans(writer);
    }

    pub fn undo_all(&mut self, writer: &mut Writer, env: &mut Env) {
        while let Some(&txn) = self.branches.keys().next() {
            self.end(txn, None, writer, env);
        }
    }

    pub fn step(&mut self, caller: &mut Caller, writer: &mut Writer, env: &mut Env) {
        for index in (0..self.handlers.len()).rev() {
            if env.dice.one_in(4) {
                continue;
            }
            self.stop_orphans(writer);
            let store = Store { values: &self.values, branches: &mut self.branches };
            if self.handlers[index].step(store, caller, writer, env) == Progress::Finished {
                let handler = self.handlers.remove(index);
                self.finish(handler, writer, env);
            }
        }
        if !self.branches.is_empty() && env.dice.one_in(4) {
            let index = env.dice.below(self.branches.len());
            let txn = *self.branches.keys().nth(index).expect("the index is in range");
            self.lose_patience(txn, writer, env);
        }
    }

    /// A return is one entry. At a store where no other call is open, it is also the branch's vote.
    fn finish(&mut self, handler: Handler, writer: &mut Writer, env: &mut Env) {
        let call = handler.call.clone();
        let (txn, host) = (call.txn, writer.host);
        let branch = self.branches.get_mut(&txn).filter(|branch| !branch.has_failed);
        let (Some(branch), Some((accesses, below))) = (branch, handler.into_result()) else {
            return refuse(&call, writer, env);
        };
        let is_alone = self.handlers.iter().all(|other| other.call.txn != txn);
        let vote = match call.request.is_prepare {
            true => Vote::Prepared,
            false if is_alone && env.scenario.hosts[host].is_store => Vote::WithRedo,
            false => Vote::None,
        };
        let (work, accounts) = (branch.work.clone(), branch.books.accounts);
        let content = env.has(Rule::BallotIdHasDigest).then_some((&work, accounts));
        let id = BallotId {
            position: writer.log.next_position(writer.term),
            checksum: Digest::of((host, content)),
        };
        let ballot = Rc::new(Ballot { id, txn, host, vote, work, accounts });
        branch.has_returned = true;
        if vote != Vote::None {
            branch.votes.push(ballot.clone());
        }

        // A fence will ask only the birth hosts in the forced news, and gets only the redo that travelled.
        let is_fenced = writer.forced.log.news.term(txn.birth.into()) > 0
            || !env.has(Rule::UnknownBirthHostGetsForce);
        let has_local_redo = vote == Vote::Prepared && !ballot.work.redo.is_empty();
        let mark = if env.has(Rule::MarkIsForced) { writer.forced.last_vote } else { id.position };
        let record = Record::Return {
            call: call.id,
            caller: call.caller,
            reply: Some(Reply { accesses, ballot, below }),
            mark,
        };
        if !is_fenced || has_local_redo && env.has(Rule::PreparedRedoIsForced) {
            writer.write_and_force(record, env);
        } else {
            writer.write_for_proof(record, env);
        }
    }

    /// A branch asks for its outcome. Unless it is bound, it may end alone instead.
    fn lose_patience(&mut self, txn: TxnId, writer: &mut Writer, env: &mut Env) {
        let branch = &self.branches[&txn];
        let is_bound = !branch.votes.is_empty() && env.has(Rule::BoundBranchNeverEndsAlone);
        if !is_bound && env.dice.one_in(env.scenario.hosts[writer.host].quit) {
            narrate!(env, "host {} ends {txn:?} alone", writer.host);
            if branch.has_returned {
                writer.declare_dead(txn, Rule::QuitterWithReturnPublishes, env);
            } else if branch.books.has_made_calls() {
                writer.declare_dead(txn, Rule::QuitterWithCallPublishes, env);
            }
            self.end(txn, None, writer, env);
        } else if env.dice.one_in(2) {
            writer.send(txn.birth.into(), Message::Query { txn, from: writer.host }, env);
        }
    }
}

fn refuse(call: &Call, writer: &mut Writer, env: &mut Env) {
    if env.has(Rule::RefusalIsProved) {
        let record = Record::Return {
            call: call.id,
            caller: call.caller,
            reply: None,
            mark: Default::default(),
        };
        writer.write_for_proof(record, env);
    } else {
        narrate!(env, "host {} refuses call {:?}", writer.host, call.id);
        writer.send(call.caller, Message::Refused(call.id), env);
    }
}
