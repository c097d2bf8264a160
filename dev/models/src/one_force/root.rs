//! A transaction at its birth host: what its owner may be shown, and how it is decided.

use std::collections::BTreeSet;

use super::{
    accounts::{Books, ROOT},
    caller::{Caller, Sent},
    env::{Env, narrate},
    history::{Told, View},
    log::{Log, Record},
    message::{BallotId, Ballots, Digest, Message, Reply, Request, Term, TxnId, Vote},
    news::{News, Terms},
    proofs::Proofs,
    rules::Rule,
    workload::{Owner, Wish},
    writer::Writer,
};

#[derive(Clone)]
pub struct Root {
    pub txn: TxnId,
    owner: Owner,
    phase: Phase,
    /// Its own term, and the term of every ballot that has reached it.
    terms: Terms,
    books: Books,
    calls: Vec<RootCall>,
    /// Its latest entry. A proof of that shows that no other history has ended the transaction before it.
    record: Option<Log>,
    /// The latest ballot of each host.
    ballots: Ballots,
    view: View,
}

#[derive(Clone)]
enum Phase {
    Active,
    Preparing,
    Decided { told: Told, named: Vec<BallotId>, wait: Wait },
}

/// What must happen to a decision before anybody hears of it.
#[derive(Clone)]
enum Wait {
    Force,
    Proof(Log),
    Nothing,
}

#[derive(Clone)]
struct RootCall {
    sent: Sent,
    state: CallState,
}

#[derive(Clone)]
enum CallState {
    /// With the news at the time of the call.
    Outstanding(News),
    Returned(Reply),
    Done,
}

impl Root {
    pub fn new(txn: TxnId) -> Self {
        Self {
            txn,
            owner: Owner::new(txn),
            phase: Phase::Active,
            terms: Terms::of(txn),
            books: Books::default(),
            calls: Vec::new(),
            record: None,
            ballots: Vec::new(),
            view: View { txn, ..View::default() },
        }
    }

    /// Takes a return that is proved.
    pub fn handle_return(
        &mut self,
        id: Digest,
        reply: Option<&Reply>,
        caller: &mut Caller,
        writer: &mut Writer,
        env: &mut Env,
    ) {
        let Some(call) = self.calls.iter_mut().find(|call| call.sent.call.id == id) else { return };
        let CallState::Outstanding(news) = call.state else { return };
        call.state = CallState::Done;
        if matches!(self.phase, Phase::Decided { .. }) {
            return;
        }
        let Some(reply) = reply else { return self.abort(caller, writer, env) };
        call.state = CallState::Returned(reply.clone());
        // The news may be of a restart, after which the callee can run a call a second time. One that names a term
        // would have been renewed.
        let may_be_rerun = news != writer.news && call.sent.call.callee_term.is_none();
        if may_be_rerun && env.has(Rule::ReplyAfterNewsIsRecorded) {
            self.record = Some(writer.write_for_proof(Record::Root(reply.ballot.id.checksum), env));
        }
        if !self.take_ballots(reply, env) && self.checks_accounts(env) {
            self.abort(caller, writer, env);
        }
    }

    pub fn handle_stale(&mut self, id: Digest, term: Term, writer: &mut Writer, env: &mut Env) {
        let is_it = |it: &&mut RootCall| {
            it.sent.call.id == id && matches!(it.state, CallState::Outstanding(_))
        };
        if let Some(call) = self.calls.iter_mut().find(is_it)
            && !matches!(self.phase, Phase::Decided { .. })
        {
            if env.has(Rule::RenewalIsRecorded) {
                let digest = Digest::of((id, term));
                self.record = Some(writer.write_for_proof(Record::Root(digest), env));
            }
            call.sent.renew(term, writer, env);
        }
    }

    /// Says whether the hosts have taken from the root only calls that it made.
    fn take_ballots(&mut self, reply: &Reply, env: &Env) -> bool {
        reply.ballots().all(|ballot| {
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
            self.books.confirm(ROOT, ballot.host, &ballot.accounts)
        })
    }

    /// Takes one step, and says whether the root is still needed.
    pub fn step(
        &mut self,
        caller: &mut Caller,
        proofs: &Proofs,
        writer: &mut Writer,
        env: &mut Env,
    ) -> bool {
        let has_reply = self.calls.iter().any(|call| matches!(call.state, CallState::Returned(_)));
        let is_waiting = self.outstanding().next().is_some();
        match self.phase {
            Phase::Decided { .. } => return !self.try_to_finish(proofs, writer, env),
            _ if writer.news.dooms(self.txn, &self.terms) || self.owner.aborts(env) => {
                self.abort(caller, writer, env)
            }
            Phase::Active if has_reply && self.balances(env) => {
                self.try_to_show(proofs, writer, env)
            }
            Phase::Active if has_reply && !is_waiting => self.abort(caller, writer, env),
            Phase::Active if has_reply => {}
            Phase::Active => match self.owner.wish(is_waiting, env) {
                Wish::Wait => {}
                Wish::Call => self.call(caller, writer, env),
                Wish::Commit => self.prepare(caller, writer, env),
            },
            Phase::Preparing if is_waiting => {}
            Phase::Preparing if self.balances(env) => self.commit(writer, env),
            Phase::Preparing => self.abort(caller, writer, env),
        }
        true
    }

    fn outstanding(&self) -> impl Iterator<Item = &Sent> {
        self.calls
            .iter()
            .filter(|call| matches!(call.state, CallState::Outstanding(_)))
            .map(|call| &call.sent)
    }

    fn balances(&self, env: &Env) -> bool {
        self.books.balance(&self.ballots) || !self.checks_accounts(env)
    }

    fn checks_accounts(&self, env: &Env) -> bool {
        env.has(if matches!(self.phase, Phase::Preparing) {
            Rule::PrepareIsAccountedFor
        } else {
            Rule::Accounting
        })
    }

    fn call(&mut self, caller: &mut Caller, writer: &mut Writer, env: &mut Env) {
        let is_first = self.calls.is_empty();
        for _ in 0..self.owner.calls_at_once(env) {
            let request = self.owner.request(&self.view.accesses, env);
            let id = self.send(request, caller, writer, env);
            self.view.made.push(id);
            if env.has(Rule::CallsAreRecorded)
                && (!is_first || env.has(Rule::FirstCallsAreRecorded))
            {
                self.record = Some(writer.write_for_proof(Record::Root(id), env));
            }
        }
    }

    fn send(
        &mut self,
        request: Request,
        caller: &mut Caller,
        writer: &Writer,
        env: &mut Env,
    ) -> Digest {
        let terms = if env.has(Rule::CallCarriesTerms) { self.terms } else { Terms::of(self.txn) };
        let sent = caller.call(self.txn, ROOT, terms, request, writer, env);
        let id = sent.call.id;
        self.books.note_made(sent.call.callee, id);
        self.calls.push(RootCall { sent, state: CallState::Outstanding(writer.news) });
        id
    }

    fn try_to_show(&mut self, proofs: &Proofs, writer: &Writer, env: &mut Env) {
        if self
            .record
            .as_ref()
            .is_some_and(|record| !proofs.has(record, env) && !writer.is_forced(record))
        {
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
                self.view.shown.push(call.sent.call.id);
                env.history.owner_views.push(self.view.clone());
                call.state = CallState::Done;
                return self.owner.think(env);
            }
        }
    }

    /// Asks the hosts whose latest ballots are not votes. For most transactions there are none.
    fn prepare(&mut self, caller: &mut Caller, writer: &Writer, env: &mut Env) {
        self.phase = Phase::Preparing;
        for ballot in self.ballots.clone() {
            if ballot.vote == Vote::None && env.has(Rule::CommitNeedsEveryVote) {
                self.send(Request::prepare(ballot.host), caller, writer, env);
            }
        }
    }

    /// Names the latest ballot of each host that has changed something.
    fn commit(&mut self, writer: &mut Writer, env: &mut Env) {
        let ballots: Ballots =
            self.ballots.iter().filter(|ballot| !ballot.work.redo.is_empty()).cloned().collect();
        let named: Vec<_> = ballots.iter().map(|ballot| ballot.id).collect();
        let record =
            Record::Decision { txn: self.txn, named: ballots, view: self.view.accesses.clone() };
        let is_forced = !named.is_empty() && env.has(Rule::WritersDecisionIsForced);
        let mut wait = write_decision(record, is_forced, writer, env);
        if named.is_empty() && !env.has(Rule::ReadersDecisionIsProved) {
            wait = Wait::Nothing;
        }
        self.phase = Phase::Decided { told: Told::Committed, named, wait };
    }

    fn abort(&mut self, caller: &mut Caller, writer: &mut Writer, env: &mut Env) {
        let record = Record::Decision { txn: self.txn, named: Vec::new(), view: Vec::new() };
        let wait = write_decision(record, env.has(Rule::AbortIsForced), writer, env);
        self.phase = Phase::Decided { told: Told::Aborted, named: Vec::new(), wait };
        if !env.has(Rule::OwnerHearsOfAbortOnceForced) {
            env.history.tell(&self.view, Told::Aborted, env.now);
        }
        self.outstanding().for_each(|sent| caller.cancel(&sent.call, writer, env));
    }

    /// Tells the owner and the branches, once the decision stands and no call can still be running.
    fn try_to_finish(&mut self, proofs: &Proofs, writer: &mut Writer, env: &mut Env) -> bool {
        let Phase::Decided { mut told, mut named, wait } = self.phase.clone() else { return false };
        let stands = match &wait {
            Wait::Force => writer.forced.is_decided(self.txn),
            Wait::Proof(entry) => proofs.has(entry, env) || writer.forced.is_decided(self.txn),
            Wait::Nothing => true,
        };
        if !stands && writer.term == self.txn.term {
            return false;
        }
        if !stands && env.has(Rule::RootAsksLedger) {
            (told, named) = (Told::Aborted, Vec::new());
        }
        if self.outstanding().any(|sent| !sent.is_covered(writer, env)) {
            if !env.dice.one_in(env.scenario.hosts[writer.host].patience) {
                return false;
            }
            writer.declare_dead(self.txn, Rule::RootPublishesGivingUp, env);
        }
        narrate!(env, "host {} tells the owner of {:?}: {told:?}", writer.host, self.txn);
        env.history.tell(&self.view, told, env.now);
        let callees = self.calls.iter().map(|call| call.sent.call.callee);
        for host in
            callees.chain(self.ballots.iter().map(|ballot| ballot.host)).collect::<BTreeSet<_>>()
        {
            writer.send(
                host,
                Message::Outcome { txn: self.txn, named: named.clone(), was_asked: false },
                env,
            );
        }
        true
    }
}

fn write_decision(record: Record, is_forced: bool, writer: &mut Writer, env: &mut Env) -> Wait {
    if is_forced {
        writer.write_and_force(record, env);
        Wait::Force
    } else {
        Wait::Proof(writer.write_for_proof(record, env))
    }
}
