//! What a host does for snapshots. Each is an ordinary transaction with a mark, and its stores keep its versions.

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Marks, Reason, Style, TxnId,
    local::{Refused, Request},
    store::Working,
};
use prost::Message;

use super::Table;
use crate::{
    context::{Context, TxnContext},
    servers::ServerId,
};

/// An earlier daemon drops the mark, so a call that passed through one would take locks and could write.
const SNAPSHOTS_SINCE: u32 = 12;

pub(super) fn is_snapshot(marks: Option<u32>) -> bool {
    Marks::from(marks).contains(Marks::SNAPSHOT)
}

/// The answer to a request that is not for snapshots.
pub(crate) fn refusal_for_snapshot(cx: &Context, request: &Request) -> Option<Refused> {
    let (tag, why) = match request {
        Request::Begin(it) if !it.is_snapshot() => return None,
        Request::Begin(it) if it.plan.is_some() => (it.tag, "a plan cannot be a snapshot"),
        Request::Begin(it) if cx.config.placement.protocol() < SNAPSHOTS_SINCE => {
            (it.tag, "snapshots need release 0.4.0 on all hosts, and then `amalgam fleet upgrade`")
        }
        Request::Checkpoint(it) if is_snapshot(cx.marks.of(it.txn)) => {
            (it.tag, "a snapshot cannot make a checkpoint")
        }
        _ => return None,
    };
    Some(Refused { tag, why: why.into() })
}

/// Any other server with state would answer from the present.
pub(super) fn check_server(cx: &TxnContext, server: ServerId) -> Result<(), Abort> {
    let server = &cx.servers[server];
    if server.gives_snapshots || server.style == Style::Stateless {
        return Ok(());
    }
    let why = format!(
        "{:?} on host {} cannot join a snapshot, since it keeps no earlier values for one. Only a \
         store of release 0.4.0 or later does, and no database such as PostgreSQL. Read it in an \
         ordinary transaction",
        server.name, cx.config.host
    );
    Err(Abort::new(Reason::Vetoed, why))
}

impl Table {
    /// The reply, if this call is a snapshot's question to this host about [`Working`] transactions.
    ///
    /// One that is not late has neither committed nor let go of a lock, and one that is late takes no new lock.
    pub(super) fn say_who_works(
        &self,
        cx: &TxnContext,
        asker: TxnId,
        (host, service): &(HostId, String),
        payload: &[u8],
    ) -> Option<CallResult> {
        if !service.is_empty() || *host != cx.config.host || !is_snapshot(cx.marks.of(asker)) {
            return None;
        }
        let mut working = Working::decode(payload).ok()?;
        working.txns.retain(|&txn| self.get(txn).is_some_and(|it| it.is_root() && !it.is_late()));
        let answer = Some(Answer::Reply(working.encode_to_vec().into()));
        Some(CallResult { answer, changed_nothing: Some(true) })
    }
}

impl super::Manager {
    /// Whether it is a snapshot whose owner has an earlier one open. This looks at every branch, so it is only for tests.
    pub fn may_open_snapshot(&self, cx: &TxnContext, txn: TxnId) -> bool {
        let owner_of = |txn| {
            let is_open = self.table.is_active(txn) && is_snapshot(cx.marks.of(txn));
            self.table.get(txn).filter(|_| is_open)?.owner()?.session()
        };
        let mut earlier = self.table.iter().map(|it| it.txn()).filter(|&it| it < txn);
        owner_of(txn).is_some_and(|owner| earlier.any(|it| owner_of(it) == Some(owner)))
    }
}
