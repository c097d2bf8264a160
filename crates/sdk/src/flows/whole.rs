//! The rule, for the calls to a two-phase server that take none of the SDK's locks.
//!
//! Such a call may use any of the server's data, under locks that belong to its whole transaction. So it
//! counts as a change of all of it: parallel calls take turns, and a second flow is vetoed.

use std::time::Duration;

use amalgam_wire::{Abort, Reason, TxnId};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{KeyRule, Origin, RACE, User};
use crate::locks::{CallOrder, Mode, Turn};

static KEY: Bytes = Bytes::from_static(b"the whole server");
const ADVICE: &str = "A call counts as a change of its whole server unless it takes one of the SDK's locks, \
    or the server declares `KEEPS_FLOWS_APART` (in Python, `keeps_flows_apart`)";

/// One server's calls, each named by its transaction and its number.
#[derive(Default)]
pub struct WholeServer {
    order: CallOrder,
    /// Of the running calls that have taken no lock so far.
    origins: FxHashMap<(TxnId, u64), Origin>,
    flows: FxHashMap<TxnId, KeyRule>,
}

impl WholeServer {
    /// A call has come. The last two arguments are those of its Invoke.
    pub fn begin(
        &mut self,
        call: (TxnId, u64),
        origin: Origin,
        parent: Option<u64>,
        timeout_ms: Option<u32>,
    ) {
        self.origins.insert(call, origin);
        // In a cycle with a wait for a lock, this wait must end first, since only its veto is retried in turns.
        self.order.begin(call.0, call.1, parent, timeout_ms.map(|it| it - it / 10));
    }

    /// Whether its handler may start.
    pub fn take_turn(&mut self, now: Duration, call: (TxnId, u64)) -> Result<Turn, Abort> {
        self.order.lock(now, call, &KEY, Mode::Exclusive).map_err(|_| {
            let why = format!(
                "{RACE} that another uses: two parallel calls could not take turns at one server, so \
                 make them one after the other. {ADVICE}"
            );
            Abort::new(Reason::Vetoed, why)
        })
    }

    /// Its handler has returned, and the transaction would go on.
    pub fn note_return(&mut self, call: (TxnId, u64)) -> Result<(), Abort> {
        let Some(origin) = self.origins.remove(&call) else { return Ok(()) };
        let (flows, user) = (self.flows.entry(call.0).or_default(), User { origin, flow: 0 });
        let noted = flows.note(&user, &KEY, Mode::Exclusive);
        noted.map_err(|it| Abort::new(Reason::Vetoed, format!("{}. {ADVICE}", it.detail)))
    }

    /// Its handler is over, or has asked for a lock, which names the data that it uses.
    pub fn leave(&mut self, call: (TxnId, u64)) {
        self.origins.remove(&call);
        self.order.end(call.0, call.1);
    }

    /// The transaction is over here. After a checkpoint, its flows go on in its heir.
    pub fn end(&mut self, txn: TxnId, heir: Option<TxnId>) {
        let flows = self.flows.remove(&txn);
        self.flows.extend(heir.zip(flows));
    }

    /// The next call that should ask for its turn again.
    pub fn poll_woken(&mut self, now: Duration) -> Option<(TxnId, u64)> {
        self.order.poll_woken(now)
    }

    /// When a call's patience runs out.
    pub fn wake_at(&self) -> Option<Duration> {
        self.order.wake_at()
    }
}
