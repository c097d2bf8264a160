//! An *orphan* is a handler that runs on, on some host that has yet to hear of its transaction's abort.
//! It may rely on the locks that the abort has freed elsewhere, and must not be shown what comes of that.
//!
//! A new [era](super::era) would see to it, but every transaction under way would pay, and in a jam most
//! aborts overtake some call. So the locks go at once, and their servers' next replies wait. Nobody who
//! has taken one of those locks can commit meanwhile. Each call that was outstanding is answered once it
//! is *over*, with all that it led to, and when the root has these answers it says that the abort is
//! *final*. Only a host that does not hear this in time starts an era.
//!
//! A call can have led only to calls that were made after it, so no two answers wait for each other.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{Abort, HostId, Stamp, TxnId, local::Reply, peer};

use super::{call::Caller, era::Eras};
use crate::{
    Time,
    context::{Awaiting, Context},
    replica::Ticket,
    servers::ServerId,
};

/// The word takes a few round trips. To give up on it just when those are slow would add to the load.
const PATIENCE_MIN: Duration = Duration::from_millis(50);
const PATIENCE_MAX: Duration = Duration::from_secs(1);
const PATIENCE_ROUND_TRIPS: u32 = 4;

/// What is left of a branch that has aborted while its transaction may have orphans.
pub(super) struct Remains {
    pub since: Time,
    pub abort: Abort,
    /// Its calls to other hosts that may not be over, by their sequence numbers.
    pub awaited: BTreeMap<u64, (HostId, Stamp)>,
    /// The other hosts that had calls outstanding here, by the sequence numbers that those had here.
    pub callers: BTreeMap<u64, Caller>,
    /// Who waits for this host to pass on that the abort is final.
    pub below: BTreeSet<HostId>,
    /// The era through which locks were vouched for that went without a new one, and their servers.
    pub vouched: Option<u64>,
    pub servers: Vec<ServerId>,
    /// The force without which no call is said to be over, and no abort to be final.
    pub pledge: Option<Ticket>,
}

#[derive(Default)]
pub(super) struct Orphans {
    remains: BTreeMap<TxnId, Remains>,
    /// The transaction of each call that is awaited.
    calls: BTreeMap<u64, TxnId>,
    /// A server's replies wait behind the aborts that it was told of before it made them.
    queues: BTreeMap<ServerId, VecDeque<Entry>>,
    /// The calls that those replies answer.
    answered: BTreeSet<u64>,
    released: VecDeque<(ServerId, Reply)>,
    pledging: Awaiting<TxnId>,
}

enum Entry {
    Abort(TxnId),
    Reply(Reply),
}

impl Orphans {
    pub fn is_empty(&self) -> bool {
        self.remains.is_empty() && self.released.is_empty()
    }

    pub fn insert(&mut self, cx: &mut Context, txn: TxnId, mut new: Remains) {
        self.calls.extend(new.awaited.keys().map(|&call| (call, txn)));
        for &server in &new.servers {
            self.queues.entry(server).or_default().push_back(Entry::Abort(txn));
        }
        new.pledge.into_iter().for_each(|force| self.pledging.push(force, txn));
        // A call that was under way may have made a second branch.
        if let Some(old) = self.remains.remove(&txn) {
            new.awaited.extend(old.awaited);
            new.callers.extend(old.callers);
            new.below.extend(old.below);
            new.servers.extend(old.servers);
            new.pledge = new.pledge.max(old.pledge);
            (new.since, new.vouched) = (old.since, new.vouched.max(old.vouched));
        }
        self.remains.insert(txn, new);
        self.advance(cx, txn);
    }

    /// Another host says that a call is over.
    pub fn handle_over(&mut self, cx: &mut Context, from: HostId, call: Stamp) {
        if let Some(&txn) = self.calls.get(&call.sequence)
            && let Some(remains) = self.remains.get_mut(&txn)
            && remains.awaited.get(&call.sequence) == Some(&(from, call))
        {
            remains.awaited.remove(&call.sequence);
            self.calls.remove(&call.sequence);
            self.advance(cx, txn);
        }
    }

    /// The abort that must follow a call which leaves only now, if this host waits to hear that it is over.
    pub fn abort_behind(&self, to: HostId, call: Stamp) -> Option<peer::Abort> {
        let txn = *self.calls.get(&call.sequence)?;
        let remains = self.remains.get(&txn)?;
        let is_pending = remains.below.contains(&to).then_some(true);
        Some(peer::Abort { txn, abort: remains.abort.clone(), is_final: None, is_pending })
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(txn) = self.pledging.pop_done(done) {
            self.advance(cx, txn);
        }
    }

    /// The transaction has no orphans anywhere.
    pub fn handle_final(&mut self, cx: &mut Context, txn: TxnId) {
        let Some(Remains { below, abort, .. }) = self.remove(txn) else { return };
        for host in below {
            let (abort, is_final) = (abort.clone(), Some(true));
            cx.send(host, peer::Abort { txn, abort, is_final, is_pending: None });
        }
    }

    pub fn watch(&mut self, cx: &mut Context, eras: &mut Eras) {
        let round_trip = cx.peers.answer_time().max(cx.peers.lull());
        let patience = (round_trip * PATIENCE_ROUND_TRIPS).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let overdue = self.remains.iter().filter(|(_, it)| cx.now.since(it.since) >= patience);
        for txn in overdue.map(|(&txn, _)| txn).collect::<Vec<_>>() {
            if let Some(era) = self.remove(txn).and_then(|remains| remains.vouched) {
                cx.out.count("aborts_never_final");
                eras.pass(cx, era);
            }
        }
    }

    pub fn holds_replies_of(&self, server: ServerId) -> bool {
        self.queues.contains_key(&server)
    }

    pub fn hold(&mut self, cx: &mut Context, server: ServerId, reply: Reply) {
        if self.answered.insert(reply.call) {
            cx.out.count("replies_held_for_orphans");
            self.queues.entry(server).or_default().push_back(Entry::Reply(reply));
        }
    }

    /// The next reply that need wait no longer.
    pub fn poll(&mut self) -> Option<(ServerId, Reply)> {
        self.released.pop_front().inspect(|(_, reply)| _ = self.answered.remove(&reply.call))
    }

    fn advance(&mut self, cx: &mut Context, txn: TxnId) {
        let Some(remains) = self.remains.get_mut(&txn) else { return };
        if remains.pledge.is_some_and(|force| force > cx.replicas.forced()) {
            return;
        }
        let last_awaited = remains.awaited.last_key_value().map_or(0, |(&call, _)| call);
        for caller in remains.callers.split_off(&last_awaited).into_values() {
            caller.abort(cx, remains.abort.clone());
        }
        let has_no_use = remains.vouched.is_none() && remains.below.is_empty();
        if remains.awaited.is_empty() && (txn.birth == cx.config.host || has_no_use) {
            self.handle_final(cx, txn);
        }
    }

    fn remove(&mut self, txn: TxnId) -> Option<Remains> {
        let remains = self.remains.remove(&txn)?;
        remains.awaited.keys().for_each(|call| _ = self.calls.remove(call));
        for &server in &remains.servers {
            let Some(queue) = self.queues.get_mut(&server) else { continue };
            let is_due = |entry: &mut Entry| match entry {
                Entry::Abort(txn) => {
                    self.remains.get(txn).is_none_or(|it| !it.servers.contains(&server))
                }
                Entry::Reply(_) => true,
            };
            while let Some(entry) = queue.pop_front_if(is_due) {
                if let Entry::Reply(reply) = entry {
                    self.released.push_back((server, reply));
                }
            }
            if queue.is_empty() {
                self.queues.remove(&server);
            }
        }
        Some(remains)
    }
}
