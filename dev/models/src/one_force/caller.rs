//! Making calls and giving up on them, which roots and handlers do alike.

use std::rc::Rc;

use super::{
    env::{Env, narrate},
    history::Event,
    message::{Call, Digest, HostId, Message, Request, Term, TxnId},
    news::{Laps, Terms},
    rules::Rule,
    writer::Writer,
};

/// Stamps a host's calls.
#[derive(Clone, Default)]
pub struct Caller {
    calls: u32,
}

/// What a new call inherits from the root or handler that makes it.
pub struct Parent {
    pub txn: TxnId,
    pub terms: Terms,
    pub laps: Laps,
}

impl Caller {
    /// A call leaves at once. It names the term and the lap in which it expects its callee.
    pub fn call(
        &mut self,
        parent: Parent,
        request: Request,
        writer: &mut Writer,
        env: &mut Env,
    ) -> Rc<Call> {
        let Parent { txn, mut terms, mut laps } = parent;
        let (caller, callee): (HostId, HostId) = (writer.host, request.host());
        if env.greetings[callee] > writer.news.term(callee) && callee != caller {
            Rc::make_mut(&mut writer.news).set_term(callee, env.greetings[callee]);
        }
        if env.has(Rule::CallNamesCalleesTerm) {
            terms.add(callee, writer.news.term(callee));
        }
        if env.has(Rule::CallNamesCalleesLap) {
            laps.add(callee, writer.news.lap(callee));
        }
        self.calls += 1;
        let stamp: (Term, u32) = (writer.term, self.calls);
        let mut call =
            Call { id: Digest::default(), txn, caller, callee, stamp, terms, laps, request };
        call.id = Digest::of(&call);
        narrate!(env, "host {caller} makes {call:?}");
        env.history.note_call(call.id, env.now);
        let call = Rc::new(call);
        writer.send(callee, Message::Call(call.clone()), env);
        call
    }
}

pub fn cancel(call: &Rc<Call>, writer: &Writer, env: &mut Env) {
    writer.send(call.callee, Message::Cancel(call.clone()), env);
}

/// Stops waiting for a cancelled call. It may still run, so the news must stop it.
pub fn give_up(call: &Call, writer: &mut Writer, env: &mut Env) {
    narrate!(env, "host {} gives up on call {:?}", writer.host, call.id);
    env.history.count(Event::CallGivenUp);
    if env.has(Rule::GivingUpIsNews) {
        Rc::make_mut(&mut writer.news).give_up(call, env.scenario.dead_max);
    }
}
