//! What keeps a machine that is set back with its memory from breaking its word.
//!
//! Such a machine lives two histories from one snapshot, and the second knows nothing of the first. Its
//! group finds it out only if the first had an entry committed (`replica/group/fork.rs`). So a message that
//! binds its sender takes three steps, as in the *output commit* of rollback recovery: the branch acts as if
//! it had been sent, its checksum is forced as a *pledge*, and only then does it leave. If the snapshot came
//! before the first step, the second history gets nothing forced or confirmed unless it repeats that very
//! pledge. If it came later, that history is bound too, and can only send the message again.
//!
//! - **A vote** is pledged, so no host forgets one. There are no implicit votes.
//! - **Prepare** is pledged, so branches prepare in only one history, and a commit of their id is their own.
//! - **A voucher** is pledged, so no host forgets a lock that others rely on.
//! - **Every call and return** is pledged, and so is the word that a call is over or refused, or an abort
//!   [final](super::orphans). So no host forgets an orphan, or goes on with locks that others have freed on its word.
//! - **An abort** is pledged before it answers [an inquiry](super::inquiries) or a request to commit. A prepared
//!   branch takes no other word for it. And it is pledged before a local server that may have prepared hears of it, unless
//!   that server keeps all in the log, and so is set back too.
//!
//! A pledge covers a message, and not what led to it. So as a second guard, [`Traffic`] shows the root a tree that
//! has met both histories.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    Abort, CallResult, HostId, Reason, Stamp, TxnId,
    peer::{Call, Message},
    record::{Ended, Pledge},
};
use crc32c::{crc32c, crc32c_append};

use super::{
    call::Caller,
    inquiries::Inquiries,
    orphans::Orphans,
    participants::{Ending, Participants},
    table::Table,
};
use crate::{
    Time,
    context::{Awaiting, Context},
    replica::Ticket,
    servers::ServerId,
};

/// With this much waiting, no more calls or returns join it.
const BYTES_MAX: usize = 64 << 20;
const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// The messages that wait for their pledges.
#[derive(Default)]
pub(super) struct Pledges {
    held: Awaiting<(TxnId, HostId, Message)>,
    bytes: usize,
    untold: Vec<Untold>,
    ask_at: Time,
}

/// Servers that may have prepared, and wait to hear of an abort.
struct Untold {
    servers: Participants,
    ending: Ending,
    force: Ticket,
    since: Time,
}

impl Pledges {
    /// Sends a message that binds this host. Gives the force for which it waits, if any.
    pub fn send(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        to: HostId,
        message: impl Into<Message>,
    ) -> Option<Ticket> {
        let message = message.into();
        if !cx.config.makes_pledges() {
            cx.send(to, message);
            return None;
        }
        let mut bytes = to.to_le_bytes().to_vec();
        message.encode(&mut bytes);
        cx.out.count("pledges");
        cx.replicas.write(Pledge { checksum: crc32c(&bytes) }.into());
        let force = cx.replicas.force();
        self.bytes += message.encoded_len();
        self.held.push(force, (txn, to, message));
        Some(force)
    }

    /// Tells these servers of an abort, once this host has pledged it or the birth group has.
    pub fn tell(&mut self, cx: &mut Context, servers: Participants, ending: Ending) {
        if !servers.is_empty() {
            let force = pledge_abort(cx, ending.txn);
            self.untold.push(Untold { servers, ending, force, since: cx.now });
        }
    }

    /// The force after which this server has heard of all aborts so far. No new call may overtake those.
    pub fn last_untold(&self, server: ServerId) -> Option<Ticket> {
        self.untold.iter().rfind(|it| it.servers.contains(server)).map(|it| it.force)
    }

    /// The servers that have yet to hear of some abort.
    pub fn untold_servers(&self) -> BTreeSet<ServerId> {
        self.untold.iter().flat_map(|it| it.servers.two_phase()).collect()
    }

    pub fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// A host that cannot force still owes its servers the end, if it can reach the birth group.
    pub fn watch(&mut self, cx: &Context, inquiries: &mut Inquiries) {
        if cx.now < self.ask_at {
            return;
        }
        self.ask_at = cx.now + ASK_INTERVAL.max(cx.peers.lull());
        for it in self.untold.iter().filter(|it| cx.now.since(it.since) >= ASK_INTERVAL) {
            inquiries.ask(cx, it.ending.txn, cx.now.since(it.since) >= cx.config.patience, true);
        }
    }

    /// The birth group says that the transaction has aborted.
    pub fn handle_aborted(&mut self, cx: &mut Context, txn: TxnId) {
        self.tell_if(cx, |it| it.ending.txn == txn);
    }

    fn tell_if(&mut self, cx: &mut Context, is_due: impl Fn(&mut Untold) -> bool) {
        self.untold.extract_if(.., is_due).for_each(|mut it| it.servers.tell(cx, it.ending, false));
    }

    /// A branch that has ended meanwhile has aborted. All that is still of use is word that a call is over.
    pub fn handle_forced(
        &mut self,
        cx: &mut Context,
        table: &Table,
        orphans: &Orphans,
        done: Ticket,
    ) {
        self.tell_if(cx, |it| it.force <= done);
        while let Some((txn, to, message)) = self.held.pop_done(done) {
            self.bytes -= message.encoded_len();
            // The call may have left in another history, so only its callee can say that it is over.
            if let Message::Call(call) = &message
                && let Some(abort) = orphans.abort_behind(to, call.call)
            {
                cx.send(to, message);
                cx.send(to, abort);
                continue;
            }
            if table.get(txn).is_none() && !matches!(message, Message::Return(_)) {
                continue;
            }
            // The link may have filled up meanwhile.
            if let Message::Return(returned) = &message
                && let caller = (Caller::Peer { host: to, call: returned.call })
                && let Err(abort) = caller.reserve(cx, &returned.result)
            {
                caller.abort(cx, abort);
            } else {
                cx.send(to, message);
            }
        }
    }

    /// This host's calls that wait here.
    pub fn calls(&self) -> BTreeSet<Stamp> {
        let call = |(.., message): &(_, _, _)| match message {
            Message::Call(call) => Some(call.call),
            _ => None,
        };
        self.held.iter().filter_map(call).collect()
    }

    /// The calls of that host whose returns wait here.
    pub fn returns_to(&self, caller: HostId) -> BTreeSet<Stamp> {
        let call = |(_, to, message): &(_, _, _)| match message {
            Message::Return(returned) if *to == caller => Some(returned.call),
            _ => None,
        };
        self.held.iter().filter_map(call).collect()
    }

    /// Gives the abort for a transaction that would add too much.
    pub fn check_room(&self, cx: &Context) -> Result<(), Abort> {
        if self.bytes <= BYTES_MAX {
            return Ok(());
        }
        let detail = format!("too much waits for the log of host {}", cx.config.host);
        Err(Abort::new(Reason::Overload, detail))
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.untold.is_empty()
    }
}

pub(super) fn pledge_abort(cx: &mut Context, txn: TxnId) -> Ticket {
    cx.out.count("pledges");
    cx.replicas.write(Ended { txn, committed: false }.into());
    cx.replicas.force()
}

/// The checksums of the calls and returns that a branch has sent, less those of the ones that it has received.
/// Over a whole tree they add up to nothing, unless some host has forgotten one, or has sent two versions of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Traffic(pub u32);

impl Traffic {
    pub fn of_call(caller: HostId, call: &Call) -> Self {
        Self::of(caller, call.call, [call.service.as_bytes(), &call.payload])
    }

    pub fn of_return(callee: HostId, call: Stamp, result: &CallResult) -> Self {
        Self::of(callee, call, [&prost::Message::encode_to_vec(result)[..]])
    }

    fn of<'a>(sender: HostId, call: Stamp, parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let name = [sender.into(), call.term, call.sequence].map(u64::to_le_bytes);
        Self(parts.into_iter().fold(crc32c(name.as_flattened()), crc32c_append))
    }

    pub fn note_sent(&mut self, message: Self) {
        self.0 = self.0.wrapping_add(message.0);
    }

    pub fn note_received(&mut self, message: Self) {
        self.0 = self.0.wrapping_sub(message.0);
    }
}
