//! The branches of transactions at one host: which calls it takes, and how their work ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use super::{
    caller::Caller,
    env::{Env, narrate},
    handler::{Handler, Progress, Store},
    history::{Event, Value},
    log::Record,
    message::{
        Ballot, BallotId, Ballots, Call, Digest, KEYS_PER_HOST, Message, Reply, TxnId, Work,
    },
    news::Terms,
    rules::Rule,
    writer::Writer,
};

#[derive(Clone, Default)]
pub struct Branch {
    pub work: Work,
    /// The terms that its calls have brought, its own, and those of the ballots from below.
    pub terms: Terms,
    ballots: Ballots,
    /// A handler was stopped halfway, or the host has restarted. It casts no more ballots.
    has_failed: bool,
    is_prepared: bool,
}

#[derive(Clone)]
pub struct Participant {
    values: [Value; KEYS_PER_HOST],
    branches: BTreeMap<TxnId, Branch>,
    handlers: Vec<Handler>,
    /// The calls that have arrived. Memory is enough, since a call names its callee's term.
    arrived: BTreeSet<Digest>,
}

impl Participant {
    /// After a restart, the branches in doubt take their locks again.
    pub fn recover(writer: &Writer, env: &Env) -> Self {
        let mut branches = BTreeMap::<TxnId, Branch>::new();
        for ballot in &writer.forced.in_doubt {
            let branch = branches.entry(ballot.txn).or_default();
            branch.work = ballot.work.clone();
            branch
                .work
                .locks
                .retain(|lock| lock.is_exclusive || env.has(Rule::ReadLocksOutlastRestart));
            branch.ballots.push(ballot.clone());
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
        let is_closed = |branch: &Branch| {
            branch.has_failed
                || branch.is_prepared && env.has(Rule::PreparedBranchTakesNoCalls)
                || writer.news.closes(&branch.terms)
        };
        if !is_open
            || is_orphan(call, &call.terms, writer)
            || self.branches.get(&call.txn).is_some_and(is_closed)
        {
            return refuse(call, writer, env);
        }
        let branch = self.branches.entry(call.txn).or_default();
        branch.work.taken.push(call.id);
        branch.is_prepared |= call.request.is_prepare;
        branch.terms.add_all(&call.terms);
        self.handlers.push(Handler::new(call.clone(), env));
    }

    /// A cancel stops the handler, but frees no lock. If it overtakes its call, that never runs.
    pub fn handle_cancel(&mut self, call: &Rc<Call>, writer: &mut Writer, env: &mut Env) {
        match self.handlers.iter_mut().find(|handler| handler.call.id == call.id) {
            Some(handler) => handler.stop(writer, env),
            None => self.handle_call(call, false, writer, env),
        }
        self.stop_orphans(writer, env);
    }

    /// Takes a return that is proved.
    pub fn handle_return(
        &mut self,
        id: Digest,
        reply: Option<&Reply>,
        writer: &Writer,
        env: &mut Env,
    ) {
        let Some(index) = self.handlers.iter().position(|handler| handler.awaits(id)) else {
            return;
        };
        let branch = self.branches.get_mut(&self.handlers[index].call.txn);
        if let (Some(branch), Some(reply), true) =
            (branch, reply, env.has(Rule::HandlerDependsOnTerms))
        {
            reply
                .ballots()
                .for_each(|ballot| branch.terms.add(ballot.host, ballot.id.position.term));
        }
        self.stop_orphans(writer, env);
        self.handlers[index].handle_return(reply, writer, env);
    }

    /// Stops the handlers that the news has voided, or whose branches have ended.
    fn stop_orphans(&mut self, writer: &Writer, env: &mut Env) {
        for handler in &mut self.handlers {
            let branch = self.branches.get_mut(&handler.call.txn);
            if branch.as_ref().is_none_or(|branch| is_orphan(&handler.call, &branch.terms, writer))
            {
                handler.stop(writer, env);
            }
            if let Some(branch) = branch {
                branch.has_failed |= handler.is_stopped();
            }
        }
    }

    /// Commits the work up to the named ballot, and undoes the rest: a call from an erased history
    /// can have arrived after that ballot.
    pub fn handle_outcome(
        &mut self,
        txn: TxnId,
        named: &[BallotId],
        writer: &mut Writer,
        env: &mut Env,
    ) {
        let Some(branch) = self.branches.get(&txn) else { return };
        let mut committed =
            branch.ballots.iter().find(|ballot| named.contains(&ballot.id)).cloned();
        if committed.is_none() && !named.is_empty() && !env.has(Rule::UnnamedBranchIsUndone) {
            committed = branch.ballots.last().cloned();
        }
        if let Some(ballot) =
            committed.as_mut().filter(|ballot| ballot.work.redo != branch.work.redo)
        {
            if env.scenario.hosts[writer.host].cannot_undo || !env.has(Rule::LaterWorkIsUndone) {
                *ballot = Rc::new(Ballot { work: branch.work.clone(), ..**ballot });
            } else {
                env.history.count(Event::LaterWorkUndone);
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
        let has_voted = self.branches.remove(&txn).is_some_and(|branch| !branch.ballots.is_empty());
        committed
            .iter()
            .flat_map(|ballot| &ballot.work.redo)
            .for_each(|write| write.apply(&mut self.values));
        if has_voted || committed.is_some() {
            writer.write(Record::BranchEnd { txn, committed }, env);
        }
        self.stop_orphans(writer, env);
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
            self.stop_orphans(writer, env);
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

    /// A return is one entry, and is the branch's vote.
    fn finish(&mut self, handler: Handler, writer: &mut Writer, env: &mut Env) {
        let call = handler.call.clone();
        let branch = self.branches.get_mut(&call.txn).filter(|branch| !branch.has_failed);
        let (Some(branch), Some((accesses, below))) = (branch, handler.into_result()) else {
            return refuse(&call, writer, env);
        };
        let position = writer.log.next_position(writer.term);
        let content =
            env.has(Rule::BallotIdHasChecksum).then_some((writer.log.checksum, &branch.work));
        let id = BallotId { position, checksum: Digest::of((writer.host, content)) };
        let (server, has_redo) = (env.scenario.hosts[writer.host], !branch.work.redo.is_empty());
        let is_heavy = has_redo && server.has_heavy_redo;
        let needs_prepare = has_redo && server.cannot_undo && !branch.is_prepared;
        let (txn, host, work) = (call.txn, writer.host, branch.work.clone());
        let ballot = Rc::new(Ballot { id, txn, host, work, is_heavy, needs_prepare });
        branch.ballots.push(ballot.clone());
        let reply = Some(Reply { accesses, ballot, below });
        writer.write(Record::Return { call: call.id, caller: call.caller, reply }, env);
        if is_heavy {
            writer.force();
        }
    }

    /// A branch asks for its outcome. It may end alone only while no other host can depend on it.
    fn lose_patience(&mut self, txn: TxnId, writer: &mut Writer, env: &mut Env) {
        let branch = &self.branches[&txn];
        let is_bound = match branch.ballots.is_empty() {
            true => !branch.work.made.is_empty() && env.has(Rule::CallerNeverEndsAlone),
            false => env.has(Rule::VoterNeverEndsAlone),
        };
        if !is_bound && env.dice.one_in(env.scenario.hosts[writer.host].quit) {
            narrate!(env, "host {} ends {txn:?} alone", writer.host);
            self.end(txn, None, writer, env);
        } else if env.dice.one_in(2) {
            writer.send(txn.birth.into(), Message::Query { txn, from: writer.host }, env);
        }
    }
}

fn is_orphan(call: &Call, terms: &Terms, writer: &Writer) -> bool {
    writer.news.closes(terms) || writer.news.ends(&call.laps) || writer.news.is_dead(call.txn)
}

fn refuse(call: &Call, writer: &mut Writer, env: &mut Env) {
    if env.has(Rule::RefusalIsProved) {
        writer.write(Record::Return { call: call.id, caller: call.caller, reply: None }, env);
    } else {
        narrate!(env, "host {} refuses call {:?}", writer.host, call.id);
        writer.send(call.caller, Message::Refused(call.id), env);
    }
}
