//! Joins the callers and the processes of [named services](crate::failover) to the rest of the host.

use amalgam_wire::{
    Abort, Marks, Style,
    local::{Attach, Call},
};

use super::Host;
use crate::{SessionId, servers::Duty};

impl Host {
    /// Fails unless this host could be the first host of a service with this server, or else a standby.
    pub fn check_candidate(&self, name: &str, is_first: bool) -> Result<(), String> {
        let server = self.cx.servers.named(name).map(|it| &self.cx.servers[it]);
        let stream = self.cx.replicas.own_ledger().stream(name);
        Err(match server.filter(|it| it.ready().is_some()) {
            _ if !self.has_opened() => "it is not open".into(),
            Some(it) if it.marks_cuts || !it.coordinator_log && it.style != Style::Stateless => {
                format!(
                    "{name:?} may keep state outside the log; only a store, a stateless server or \
                     one that uses the coordinator log can have standbys"
                )
            }
            None if is_first => format!("no server {name:?} runs there"),
            _ if !is_first && stream.is_some_and(|it| it.tail < it.next) => format!(
                "it has its own server {name:?}, with data; choose another standby, or stop that \
                 server and delete its data with `amalgam retire`"
            ),
            _ => return Ok(()),
        })
    }

    /// Makes a call whose host is known, or aborts its transaction instead.
    pub(super) fn make_call(&mut self, session: SessionId, call: Call, abort: Option<Abort>) {
        let Self { cx, txns, .. } = self;
        if let Some(abort) = abort {
            return txns.push_back(cx, session, &call, abort);
        }
        let txn = call.txn;
        if call.within.is_some() && txns.table().age(txn).is_some() {
            cx.marks.add(txn, Marks::MAY_HOLD_LOCKS);
        }
        txns.call(cx, session, call);
        if txns.is_owner(session, txn) {
            cx.marks.add(txn, Marks::MAY_HOLD_LOCKS);
        }
    }

    /// A second process of a named service waits for the name, where that of any other server is refused.
    pub(super) fn attach(&mut self, session: SessionId, attach: Attach) {
        let cx = &mut self.cx;
        let holder = cx.servers.named(&attach.name).map(|it| &cx.servers[it]);
        let is_named = cx.config.placement.service_at(cx.config.host, &attach.name).is_some();
        if self.spares.iter().any(|(spare, _)| *spare == session) {
            cx.refuse(session, attach.tag, "this connection is already a server");
        } else if cx.servers.of(session).is_none()
            && holder.is_some_and(|it| it.is_held() && (is_named || it.duty != Duty::Plain))
        {
            self.spares.push((session, attach));
        } else {
            self.streams.attach(cx, session, attach);
        }
    }

    pub(super) fn offer_names_to_spares(&mut self, gone: SessionId) {
        let spares = std::mem::take(&mut self.spares).into_iter();
        spares.filter(|(it, _)| *it != gone).for_each(|(it, attach)| self.attach(it, attach));
    }
}
