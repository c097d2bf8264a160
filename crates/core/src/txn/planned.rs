//! The two things that a [plan](crate::plans) needs of the manager, beyond what any owner may ask.

use amalgam_wire::{Answer, TxnId, flows::Label};
use bytes::Bytes;

use super::{Manager, calls::Caller};
use crate::{SessionId, context::TxnContext};

impl Manager {
    /// Answers like a call, once the id is proved. Unlike a request to begin, this holds back none of the calls, and
    /// its proof is theirs too.
    pub fn prove_id(&mut self, cx: &mut TxnContext, session: SessionId, tag: u64, txn: TxnId) {
        let (caller, proved) =
            (Caller::Session { session, tag, within: None }, Answer::Reply(Bytes::new()).into());
        match self
            .step(cx, txn, |root, cx, shared| root.answer_for_host(cx, shared, caller, proved))
        {
            Some(()) => {}
            None => caller.abort(cx, self.why_no_part(session, txn)),
        }
    }

    /// Which call of a plan has led to the outstanding call of this number, over any hops.
    pub fn place_in_plan(&self, call: u64) -> Option<u32> {
        let branch = self.table.get(*self.shared.calls.get(&call)?)?;
        Label::place_in_plan(branch.calls().lineages.tasks(call))
    }
}
