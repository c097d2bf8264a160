//! A transaction at its birth host: what its owner may be shown, and how it is decided.

use std::rc::Rc;

use super::{
    caller::{self, Caller, Parent},
    env::{Env, narrate},
    history::{Told, View},
    log::{Log, Record},
    message::{BallotId, Ballots, Call, Digest, Message, Reply, Request, TxnId},
    news::{Laps, Terms},
    proofs::Proofs,
    rules::Rule,
    workload::{Owner, Wish},
    writer::Writer,
};

#[derive(Clone)]
pub struct Root {
    pub txn: TxnId,
    owner: Owner,
    /// Its own term, and the term of every ballot that has reached it.
    terms: Terms,
    calls: Vec<RootCall>,
    /// The latest ballot of each host.
    ballots: Ballots,
    view: View,
    /// The owner has asked to commit.
    is_committing: bool,
    decision: Option<Decision>,
}

#[derive(Clone)]
struct RootCall {
    call: Rc<Call>,
    record: Option<Log>,
    state: CallState,
}

#[derive(Clone)]
enum CallState {
    Outstanding,
    Returned(Reply),
    Done,
}

#[derive(Clone)]
struct Decision {
    told: Told,
    named: Vec<BallotId>,
    wait: Wait,
}

/// What must happen to a decision before anybody hears of it.
#[derive(Clone)]
enum Wait {
    Force,
    Proof(Log),
    Nothing,
}

impl Root {
    pub fn new(txn: TxnId) -> Self {
        let mut terms = Terms::default();
        terms.add(txn.birth.into(), txn.term);
        let view = View { txn, ..View::default() };
        Self {
            txn,
            owner: Owner::new(txn),
            terms,
            calls: Vec::new(),
            ballots: Vec::new(),
            view,
            is_committing: false,
            decision: None,
        }
    }

    /// Takes a return that is proved.
    pub fn handle_return(
        &mut self,
        id: Digest,
        reply: Option<&Reply>,
        writer: &mut Writer,
        env: &mut Env,
    ) {
        let Some(call) =
            self.calls.iter_mut().find(|call| call.call.id == id && call.is_outstanding())
        else {
            return;
        };
        call.state = CallState::Done;
        if self.decision.is_some() {
            return;
        }
        let Some(reply) = reply else { return self.abort(writer, env) };
        call.state = CallState::Returned(reply.clone());
        for ballot in reply.ballots() {
            let is_direct = ballot.host == reply.ballot.host;
            if env.has(if is_direct {
                Rule::RootDependsOnTerms
            } else {
                Rule::RootDependsOnTermsBelow
            }) {
                self.terms.add(ballot.host, ballot.id.position.term);
            }
            match self.ballots.iter_mut().find(|known| known.host == ballot.host) {
                Some(known) if known.id < ballot.id => *known = ballot.clone(),
                Some(_) => {}
                None => self.ballots.push(ballot.clone()),
            }
        }
    }

    /// Takes one step, and says whether the root is still needed.
    pub fn step(
        &mut self,
        caller: &mut Caller,
        proofs: &Proofs,
        writer: &mut Writer,
        env: &mut Env,
    ) -> bool {
        if self.decision.is_some() {
            return !self.try_to_finish(proofs, writer, env);
        }
        if writer.news.closes(&self.terms) || self.owner.aborts(env) {
            self.abort(writer, env);
        } else if self.calls.iter().any(|call| matches!(call.state, CallState::Returned(_))) {
            self.try_to_show(proofs, writer, env);
        } else if self.is_committing {
            if !self.has_outstanding_calls() {
                self.commit(writer, env);
            }
        } else {
            match self.owner.wish(self.has_outstanding_calls(), env) {
                Wish::Wait => {}
                Wish::Call => self.call(caller, writer, env),
                Wish::Commit => self.prepare(caller, writer, env),
            }
        }
        true
    }

    fn has_outstanding_calls(&self) -> bool {
        self.calls.iter().any(RootCall::is_outstanding)
    }

    fn call(&mut self, caller: &mut Caller, writer: &mut Writer, env: &mut Env) {
        let terms =
            if env.has(Rule::CallCarriesTerms) { self.terms } else { Self::new(self.txn).terms };
        let parent = Parent { txn: self.txn, terms, laps: Laps::default() };
        let call = caller.call(parent, self.owner.request(&self.view.accesses, env), writer, env);
        // A local call needs no record: its return lands in this same log.
        let is_recorded = env.has(Rule::CallsAreRecorded)
            && call.callee != writer.host
            && (!self.calls.is_empty() || env.has(Rule::FirstCallIsRecorded));
        let record = is_recorded.then(|| writer.write(Record::Called(call.id), env));
        self.view.made.push(call.id);
        self.calls.push(RootCall { call, record, state: CallState::Outstanding });
    }

    /// Most transactions need no `Prepare`. It needs no record, since the owner is shown nothing.
    fn prepare(&mut self, caller: &mut Caller, writer: &mut Writer, env: &mut Env) {
        self.is_committing = true;
        for ballot in &self.ballots {
            if ballot.needs_prepare && env.has(Rule::ServerWithoutUndoIsPrepared) {
                let parent = Parent { txn: self.txn, terms: self.terms, laps: Laps::default() };
                let call = caller.call(parent, Request::prepare(ballot.host), writer, env);
                self.calls.push(RootCall { call, record: None, state: CallState::Outstanding });
            }
        }
    }

    /// Shows a reply once every call that the ballots have taken is *accounted for*: a proved entry of
    /// its caller names it. Any other call may come from a history that a rollback has erased.
    fn try_to_show(&mut self, proofs: &Proofs, writer: &mut Writer, env: &mut Env) {
        let is_recorded = |call: &RootCall| {
            (call.record.as_ref()).is_none_or(|record| {
                proofs.has(record, env) || writer.forced.log.starts_with(record)
            })
        };
        let is_accounted_for =
            |id: &Digest| match self.calls.iter().find(|call| call.call.id == *id) {
                Some(call) => is_recorded(call),
                None => {
                    !env.has(Rule::Accounting)
                        || self.ballots.iter().any(|ballot| ballot.work.made.contains(id))
                }
            };
        let must_account = !self.is_committing || env.has(Rule::PrepareIsAccountedFor);
        if must_account
            && !self.ballots.iter().flat_map(|ballot| &ballot.work.taken).all(is_accounted_for)
        {
            if !self.has_outstanding_calls() && self.calls.iter().all(is_recorded) {
                self.abort(writer, env);
            }
            return;
        }
        for call in &mut self.calls {
            if let CallState::Returned(reply) = &call.state {
                narrate!(
                    env,
                    "host {} shows the owner of {:?}: {:?}",
                    writer.host,
                    self.txn,
                    reply.accesses
                );
                self.view.accesses.extend(&reply.accesses);
                self.view.shown.push(call.call.id);
                env.history.owner_views.push(self.view.clone());
                call.state = CallState::Done;
                return self.owner.think(env);
            }
        }
    }

    /// Names the latest ballot of each host that has changed something.
    fn commit(&mut self, writer: &mut Writer, env: &mut Env) {
        let named: Ballots =
            self.ballots.iter().filter(|ballot| !ballot.work.redo.is_empty()).cloned().collect();
        let ids: Vec<_> = named.iter().map(|ballot| ballot.id).collect();
        let entry = writer.write(
            Record::Decision { txn: self.txn, named, view: self.view.accesses.clone() },
            env,
        );
        let wait = match ids.is_empty() {
            true if env.has(Rule::ReadersDecisionIsProved) => Wait::Proof(entry),
            true => Wait::Nothing,
            false if env.has(Rule::WritersDecisionIsForced) => Wait::Force,
            false => Wait::Proof(entry),
        };
        self.decide(Decision { told: Told::Committed, named: ids, wait }, writer);
    }

    fn abort(&mut self, writer: &mut Writer, env: &mut Env) {
        let entry = writer
            .write(Record::Decision { txn: self.txn, named: Vec::new(), view: Vec::new() }, env);
        let wait = if env.has(Rule::AbortIsForced) { Wait::Force } else { Wait::Proof(entry) };
        self.decide(Decision { told: Told::Aborted, named: Vec::new(), wait }, writer);
        if !env.has(Rule::OwnerHearsOfAbortOnceForced) {
            env.history.tell(&self.view, Told::Aborted, env.now);
        }
        for call in self.calls.iter().filter(|call| call.is_outstanding()) {
            caller::cancel(&call.call, writer, env);
        }
    }

    fn decide(&mut self, decision: Decision, writer: &mut Writer) {
        if matches!(decision.wait, Wait::Force) {
            writer.force();
        }
        self.decision = Some(decision);
    }

    /// Tells the owner and the branches, once the decision stands and no call can still be running.
    fn try_to_finish(&mut self, proofs: &Proofs, writer: &mut Writer, env: &mut Env) -> bool {
        let Some(Decision { mut told, mut named, wait }) = self.decision.clone() else {
            return false;
        };
        let stands = match &wait {
            Wait::Force => writer.forced.is_decided(self.txn),
            Wait::Proof(entry) => proofs.has(entry, env) || writer.forced.is_decided(self.txn),
            Wait::Nothing => true,
        };
        if !stands {
            if writer.term == self.txn.term {
                return false;
            }
            if env.has(Rule::RootAsksLedger) {
                (told, named) = (Told::Aborted, Vec::new());
            }
        }
        if self.has_outstanding_calls() && env.has(Rule::RootAwaitsCancels) {
            if !env.dice.one_in(env.scenario.hosts[writer.host].patience) {
                return false;
            }
            for call in self.calls.iter().filter(|call| call.is_outstanding()) {
                caller::give_up(&call.call, writer, env);
            }
        }
        narrate!(env, "host {} tells the owner of {:?}: {told:?}", writer.host, self.txn);
        env.history.tell(&self.view, told, env.now);
        let callees = self.calls.iter().map(|call| call.call.callee);
        let mut hosts: Vec<_> =
            callees.chain(self.ballots.iter().map(|ballot| ballot.host)).collect();
        hosts.sort();
        hosts.dedup();
        for host in hosts {
            writer.send(host, Message::Outcome { txn: self.txn, named: named.clone() }, env);
        }
        true
    }
}

impl RootCall {
    fn is_outstanding(&self) -> bool {
        matches!(self.state, CallState::Outstanding)
    }
}
