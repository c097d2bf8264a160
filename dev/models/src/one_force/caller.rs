//! Makes a host's calls, and queues them for their links.

use std::rc::Rc;

use super::{
    accounts::CallerId,
    env::{Env, narrate},
    message::{Call, Digest, Message, Request, TxnId},
    news::Terms,
    writer::Writer,
};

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
    ) -> Rc<Call> {
        self.calls += 1;
        let (caller, callee, stamp) = (writer.host, request.host(), (writer.term, self.calls));
        let mut call =
            Call { id: Digest::default(), txn, caller, made_by, callee, stamp, terms, request };
        call.id = Digest::of(&call);
        narrate!(env, "host {caller} makes {call:?}");
        env.history.note_call(call.id, env.now);
        let call = Rc::new(call);
        self.queued.push(call.clone());
        call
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
