//! One call in a server: it accesses a key, may call another host, and may access a key again.

use std::{collections::BTreeMap, rc::Rc};

use super::{
    caller::{Caller, Sent},
    env::{Env, Tick, narrate},
    history::{Access, HandlerView, Value},
    message::{Ballots, Call, Digest, KEYS_PER_HOST, Lock, Reply, Request, Term, TxnId},
    news::Terms,
    participant::Branch,
    rules::Rule,
    workload,
    writer::Writer,
};

/// A host's committed values, and the branches with their locks and changes.
pub struct Store<'a> {
    pub values: &'a [Value; KEYS_PER_HOST],
    pub branches: &'a mut BTreeMap<TxnId, Branch>,
}

#[derive(Clone)]
pub struct Handler {
    pub call: Rc<Call>,
    next: Step,
    wakes_at: Tick,
    awaited: Option<Sent>,
    accesses: Vec<Access>,
    below: Ballots,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    FirstAccess,
    Call,
    SecondAccess,
    Return,
    Cancel,
    Stopped,
}

#[derive(PartialEq)]
pub enum Progress {
    Running,
    Finished,
}

impl Handler {
    pub fn new(call: Rc<Call>, env: &mut Env) -> Self {
        let wakes_at = workload::wake_time(call.txn, call.callee, env);
        let is_proxy =
            call.request.path.is_empty() && env.dice.one_in(env.scenario.hosts[call.callee].proxy);
        let next = match call.request.is_prepare {
            true => Step::Return,
            false if is_proxy => Step::Call,
            false => Step::FirstAccess,
        };
        Self { call, next, wakes_at, awaited: None, accesses: Vec::new(), below: Vec::new() }
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.next, Step::Cancel | Step::Stopped)
    }

    pub fn awaits(&self, id: Digest) -> bool {
        self.awaited.as_ref().is_some_and(|sent| sent.call.id == id)
    }

    pub fn handle_stale(&mut self, id: Digest, term: Term, writer: &Writer, env: &mut Env) {
        if self.awaits(id) && !self.is_stopped() {
            self.awaited.iter_mut().for_each(|sent| sent.renew(term, writer, env));
        }
    }

    pub fn into_result(self) -> Option<(Vec<Access>, Ballots)> {
        (!self.is_stopped()).then_some((self.accesses, self.below))
    }

    pub fn stop(&mut self) {
        if !self.is_stopped() {
            self.next = Step::Cancel;
        }
    }

    pub fn handle_return(&mut self, reply: Option<&Reply>, env: &mut Env) {
        self.awaited = None;
        let Some(reply) = reply.filter(|_| !self.is_stopped()) else {
            return self.stop();
        };
        self.accesses.extend(&reply.accesses);
        self.below.extend(reply.ballots().cloned());
        self.wakes_at = workload::wake_time(self.call.txn, self.call.callee, env);
        self.note_view(env);
    }

    pub fn step(
        &mut self,
        store: Store,
        caller: &mut Caller,
        writer: &mut Writer,
        env: &mut Env,
    ) -> Progress {
        let host = env.scenario.hosts[writer.host];
        match (self.next, &self.awaited) {
            (Step::Cancel, awaited) => {
                awaited.iter().for_each(|sent| caller.cancel(&sent.call, writer, env));
                self.next = Step::Stopped;
            }
            // A stopped call ends only after its own calls have, or with the news that they may still run.
            (Step::Stopped, Some(sent)) if !sent.is_covered(writer, env) => {
                if env.dice.one_in(host.patience) {
                    writer.declare_dead(self.call.txn, Rule::HandlerPublishesGivingUp, env);
                    return Progress::Finished;
                }
            }
            (Step::Stopped, _) | (Step::Return, None) => return Progress::Finished,
            (_, Some(_)) if env.dice.one_in(host.abort) => self.stop(),
            (_, Some(_)) => {}
            _ if self.wakes_at > env.now => {}
            (Step::FirstAccess, None) => {
                self.access(self.call.request.key, self.call.request.writes, store, writer, env);
            }
            (Step::Call, None) => self.call_below(store, caller, writer, env),
            (Step::SecondAccess, None) => {
                let key = workload::key_at(writer.host, env);
                self.access(key, workload::writes(self.call.txn, env), store, writer, env);
            }
        }
        Progress::Running
    }

    fn seen(&self) -> Vec<Access> {
        [&self.call.request.seen[..], &self.accesses].concat()
    }

    fn note_view(&self, env: &mut Env) {
        env.history
            .handler_views
            .push(HandlerView { call: self.call.clone(), accesses: self.seen() });
    }

    fn call_below(&mut self, store: Store, caller: &mut Caller, writer: &Writer, env: &mut Env) {
        let goes_on = self.accesses.is_empty() || env.dice.one_in(4);
        self.next = if goes_on { Step::SecondAccess } else { Step::Return };
        let Some(key) = workload::nested_key(&self.call, env) else { return };
        let txn = self.call.txn;
        let branch = store.branches.get_mut(&txn).expect("a running handler has a branch");
        let terms =
            if env.has(Rule::NestedCallCarriesTerms) { branch.terms } else { Terms::of(txn) };
        let path = [&self.call.request.path[..], &[(self.call.id, self.call.caller)]].concat();
        let request = Request {
            key,
            writes: workload::writes(txn, env),
            seen: self.seen(),
            path,
            is_prepare: false,
        };
        let sent = caller.call(txn, writer.host, terms, request, writer, env);
        branch.books.note_made(sent.call.callee, sent.call.id);
        self.awaited = Some(sent);
    }

    /// Reads a key under strict two-phase locking, and perhaps writes it. A timeout breaks deadlocks.
    fn access(&mut self, key: usize, writes: bool, store: Store, writer: &Writer, env: &mut Env) {
        let txn = self.call.txn;
        let others = store.branches.iter().filter(|(other, _)| **other != txn);
        let mut locks = others.flat_map(|(_, branch)| &branch.work.locks);
        if locks.any(|lock| lock.key == key && (lock.is_exclusive || writes)) {
            if env.dice.one_in(env.scenario.lock_timeout) {
                self.stop();
            }
            return;
        }
        let work = &mut store.branches.get_mut(&txn).expect("a running handler has a branch").work;
        let own_write =
            work.redo.iter().rfind(|write| write.key == key).and_then(|write| write.wrote);
        let saw = own_write.unwrap_or(store.values[key % KEYS_PER_HOST]);
        let wrote = writes.then(|| {
            Digest::of((self.call.id, key, saw, &self.accesses, writer.term, env.dice.one_in(4)))
        });
        let origin = self.call.request.path.first().map_or(self.call.id, |(id, _)| *id);
        let access = Access { key, saw, wrote, origin };
        narrate!(env, "host {} runs call {:?} of {txn:?}: {access:?}", writer.host, self.call.id);
        self.accesses.push(access);
        work.locks.push(Lock { key, is_exclusive: writes });
        if writes {
            work.redo.push(access);
            env.history.note_write(txn, self.seen());
        }
        self.note_view(env);
        self.next = if self.next == Step::FirstAccess { Step::Call } else { Step::Return };
    }
}
