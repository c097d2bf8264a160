//! Makes a host's calls, and queues them for their links.

use std::rc::Rc;

use super::{
    accounts::CallerId,
    env::{Env, narrate},
    message::{Call, Digest, Message, Request, Term, TxnId},
    news::Terms,
    rules::Rule,
    scenario::Naming,
    writer::Writer,
};

/// A call that has left, and the term that it names by now.
#[derive(Clone)]
pub struct Sent {
    pub call: Rc<Call>,
    callee_term: Option<Term>,
}

impl Sent {
    /// The news of that term stops whatever the call has led to, so no death is needed to give it up.
    pub fn is_covered(&self, writer: &Writer, env: &Env) -> bool {
        self.callee_term.is_some_and(|term| {
            term < writer.news.term(self.call.callee) || !env.has(Rule::OnlyClosedTermCoversCall)
        })
    }

    pub fn renew(&mut self, term: Term, writer: &Writer, env: &mut Env) {
        if env.has(Rule::RenewalChangesTerm) {
            self.callee_term = self.callee_term.max(Some(term));
        }
        send_renewal(&self.call, term, writer, env);
    }
}

pub fn send_renewal(call: &Rc<Call>, term: Term, writer: &Writer, env: &mut Env) {
    narrate!(env, "host {} renews call {:?} for term {term}", writer.host, call.id);
    let run = env.runs[call.callee];
    writer.send(call.callee, Message::Renewed { call: call.clone(), term, run }, env);
}

#[derive(Clone, Default)]
pub struct Caller {
    calls: u32,
    /// A host that is rolled back to a moment when a call was in here sends it again.
    queued: Vec<Rc<Call>>,
}

impl Caller {
    /// A call waits for no entry and no proof.
    pub fn call(
        &mut self,
        txn: TxnId,
        made_by: CallerId,
        terms: Terms,
        request: Request,
        writer: &Writer,
        env: &mut Env,
    ) -> Sent {
        self.calls += 1;
        let (caller, callee, stamp) = (writer.host, request.host(), (writer.term, self.calls));
        // A caller names the last term in which it has heard from the callee, which may be any earlier one.
        let known = writer.news.term(callee);
        let callee_term = match env.scenario.naming {
            Naming::Never => None,
            Naming::Latest => Some(known),
            Naming::Earlier => Some(known.saturating_sub(env.dice.below(2) as Term)),
        };
        let id = Digest::default();
        let mut call =
            Call { id, txn, caller, made_by, callee, stamp, terms, callee_term, request };
        call.id = Digest::of(&call);
        narrate!(env, "host {caller} makes {call:?}");
        env.history.note_call(call.id, env.now);
        let call = Rc::new(call);
        self.queued.push(call.clone());
        Sent { call, callee_term }
    }

    pub fn cancel(&mut self, call: &Rc<Call>, writer: &Writer, env: &mut Env) {
        self.queued.retain(|queued| queued.id != call.id);
        writer.send(call.callee, Message::Cancel(call.clone()), env);
    }

    /// A link leads to one run of a host, so only a rollback can bring a call to a second run.
    pub fn flush(&mut self, writer: &Writer, env: &mut Env) {
        if !self.queued.is_empty() && env.dice.one_in(env.scenario.network.send) {
            for call in self.queued.drain(..) {
                writer.send(call.callee, Message::Call { run: env.runs[call.callee], call }, env);
            }
        }
    }
}
