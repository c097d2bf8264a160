//! An old copy of a replaced host must not answer from its old state, even to a transaction that
//! will abort. So a call reaches its server only once the host's group has confirmed it since the call
//! came. A machine that was frozen cannot tell that it slept, so nothing less will do, unless the site has
//! said that [its machines never freeze](crate::Config::machines_never_freeze). Then a lease does too.
//!
//! It is the call that is held, and not the reply. The server then holds no locks meanwhile, and can
//! pass nothing on by calls of its own or by a transport that the daemon never sees.

use std::collections::BTreeMap;

use amalgam_wire::TxnId;

use super::{already_ended, call::Payload, owner::refuse};
use crate::{
    SessionId,
    context::{Awaiting, Context},
    replica::Ticket,
    servers::ServerId,
};

/// A call that is outstanding, and that its server has yet to hear of.
pub(super) struct Invocation {
    pub txn: TxnId,
    pub call: u64,
    pub server: ServerId,
    pub payload: Payload,
    /// The process that showed a token, and the tag of that request.
    pub bearer: Option<(SessionId, u64)>,
}

impl Invocation {
    /// Its transaction has aborted, and only a bearer is still waiting.
    pub fn give_up(self, cx: &mut Context) {
        if let Some((session, tag)) = self.bearer {
            refuse(cx, session, tag, already_ended());
        }
    }
}

#[derive(Default)]
pub(super) struct HeldCalls {
    /// Each with the force that it must wait for too, if any.
    unconfirmed: Awaiting<(Invocation, Option<Ticket>)>,
    /// Those that wait only for that force. They stand aside, since a host that can poll may be unable to force.
    unforced: BTreeMap<(Ticket, u64), Invocation>,
}

impl HeldCalls {
    /// Gives the call back if it may be delivered at once, and otherwise holds it.
    pub fn pass(
        &mut self,
        cx: &mut Context,
        invocation: Invocation,
        force: Option<Ticket>,
    ) -> Option<Invocation> {
        if cx.config.machines_never_freeze {
            cx.replicas.note_call(cx.now);
        }
        if is_known_to_be_current(cx) && self.unconfirmed.is_empty() && force.is_none()
            || planted!("no-lease")
        {
            return Some(invocation);
        }
        cx.out.count("calls_held");
        self.unconfirmed.push(cx.replicas.confirm(), (invocation, force));
        None
    }

    /// The next call that may be delivered, now that the group has confirmed this host so far.
    pub fn release(&mut self, cx: &Context, confirmed: Ticket) -> Option<Invocation> {
        let forced = cx.replicas.forced();
        if let Some(first) = self.unforced.first_entry().filter(|it| it.key().0 <= forced) {
            return Some(first.remove());
        }
        let done = if is_known_to_be_current(cx) { Ticket(u64::MAX) } else { confirmed };
        loop {
            let (invocation, force) = self.unconfirmed.pop_done(done)?;
            let Some(force) = force.filter(|&it| it > forced) else { return Some(invocation) };
            self.unforced.insert((force, invocation.call), invocation);
        }
    }

    pub fn take_any(&mut self) -> Option<Invocation> {
        let unforced = self.unforced.pop_first().map(|(_, invocation)| invocation);
        unforced.or_else(|| Some(self.unconfirmed.pop_done(Ticket(u64::MAX))?.0))
    }

    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty() && self.unforced.is_empty()
    }
}

fn is_known_to_be_current(cx: &Context) -> bool {
    (cx.config.machines_never_freeze || planted!("lease-unasked-for"))
        && cx.replicas.is_leased(cx.now)
}
