//! Joins the callers and the processes of [named services](crate::failover) to the rest of the host.

use amalgam_wire::{
    Abort, Marks, Style,
    fleet::CheckCandidate,
    local::{Attach, Call},
};

use super::Host;
use crate::{
    SessionId,
    replica::Standing,
    servers::{Duty, Server},
};

impl Host {
    /// Fails unless this host could be the first host of a service with this server, or else a standby.
    pub fn check_candidate(&mut self, check: &CheckCandidate) -> Result<(), String> {
        let name = &check.server;
        self.cx.rights.lists.check_names(name, check.service())?;
        let server = self.cx.servers.named(name).map(|it| &self.cx.servers[it]);
        // One that takes previews is made to be rebuilt from its records on a standby.
        let is_logged = |it: &Server| it.coordinator_log || it.takes_previews;
        let is_outside =
            |it: &Server| it.marks_cuts || !is_logged(it) && it.style != Style::Stateless;
        if self.cx.replicas.standing() != Standing::Open {
            return Err(format!("it is not open: {}", self.cx.replicas.standing_in_words()));
        } else if server.is_some_and(is_outside) {
            return Err(format!(
                "{name:?} may keep state outside the log; only a stateless server, a recoverable \
                 store or a server with `coordinator_log` turned on can have standbys"
            ));
        } else if check.is_first {
            let process = server.and_then(Server::ready);
            return process.map(drop).ok_or(format!("no server {name:?} runs there"));
        }
        self.check_name_is_free(name)?;
        if check.reserves() {
            let config = &self.cx.config;
            if config.placement.proposed_standbys(config.host).all(|it| it != name) {
                return Err(
                    "it has not heard of this change, or another command has dropped it".into()
                );
            }
            self.failover.reserve(&mut self.cx, name);
        }
        Ok(())
    }

    /// A service's records would replace whatever this host has under the name.
    fn check_name_is_free(&self, name: &str) -> Result<(), String> {
        let server = self.cx.servers.named(name).map(|it| &self.cx.servers[it]);
        let (process, ledger) = (server.and_then(Server::ready), self.cx.replicas.own_ledger());
        let stream = ledger.stream(name);
        let has_records = stream.is_some_and(|it| it.tail < it.next || it.restoring.is_some())
            || process.is_some_and(|it| self.streams.log_bytes(it) > 0);
        Err(if has_records || stream.is_some_and(|it| it.prepares_outside) {
            format!(
                "it has its own server {name:?}, with data; choose another standby, or stop that \
                 server and delete its data with `amalgam retire`"
            )
        } else if server.is_some_and(Server::may_have_state) {
            format!(
                "it runs its own server {name:?}, which has taken calls and may have data; choose \
                 another standby, or stop that process and start it again afterwards"
            )
        } else if stream.is_some_and(|it| it.coordinator_log) && ledger.has_gap() {
            format!("it has restarted, and other hosts may hold commits of its own server {name:?}")
        } else {
            return Ok(());
        })
    }

    /// Makes a call whose host is known, or aborts its transaction instead.
    pub(super) fn make_call(&mut self, session: SessionId, call: Call, abort: Option<Abort>) {
        let Self { cx, txns, .. } = self;
        if let Some(abort) = abort {
            return txns.push_back(&mut cx.for_txns(), session, &call, abort);
        }
        let txn = call.txn;
        if call.within.is_some() && txns.table().age(txn).is_some() {
            cx.marks.add(txn, Marks::MAY_HOLD_LOCKS);
        }
        txns.call(&mut cx.for_txns(), session, call);
        if txns.is_owner(session, txn) {
            cx.marks.add(txn, Marks::MAY_HOLD_LOCKS);
        }
    }

    /// A second process waits for the name, or is refused, as it has asked. One that has said nothing waits only for
    /// the name of a named service.
    pub(super) fn attach(&mut self, session: SessionId, attach: Attach) {
        let cx = &mut self.cx;
        let holder = cx.servers.named(&attach.name).map(|it| &cx.servers[it]);
        let is_of_service = |it: &Server| {
            it.duty != Duty::Plain
                || cx.config.placement.service_at(cx.config.host, &attach.name).is_some()
        };
        let waits = |it| self.waits_for_name.get(&session).map_or(is_of_service(it), |said| *said);
        if self.spares.iter().any(|(spare, _)| *spare == session) {
            cx.refuse(session, attach.tag, "this connection is already a server");
        } else if cx.servers.of(session).is_none()
            && (attach.only_stands_by() || holder.is_some_and(|it| it.is_held() && waits(it)))
        {
            self.spares.push((session, attach));
        } else {
            self.streams.attach(cx, session, attach);
        }
    }

    /// Whether this session's Attach is to wait while another process holds the name.
    pub fn let_wait_for_name(&mut self, session: SessionId, waits: bool) {
        self.waits_for_name.insert(session, waits);
    }

    pub(super) fn offer_names_to_spares(&mut self, gone: SessionId) {
        self.waits_for_name.remove(&gone);
        let spares = std::mem::take(&mut self.spares).into_iter();
        for (spare, attach) in spares.filter(|(it, _)| *it != gone) {
            self.attach(spare, attach);
            self.cx.servers.note_was_spare(spare);
        }
    }
}
