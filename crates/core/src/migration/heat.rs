//! Tells owners' hosts of this host's [hot](crate::servers::Heat) stores, so that the plans which call them are born here.
//!
//! Only a store that passes its locks on early can be hot. At any other a plan holds its lock as long wherever it is born.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{HostId, TxnId, local::Reply, peer::Hot};

use crate::{
    Intake, SessionId, Time,
    context::Context,
    servers::{ServerId, is_refusal},
    txn::Manager,
};

/// An owners' host is told this often.
const PERIOD: Duration = Duration::from_millis(250);

/// When each host was last told of each server.
#[derive(Default)]
pub(crate) struct Thermometer(BTreeMap<(ServerId, HostId), Time>);

impl Thermometer {
    /// Sees a reply before the transaction manager does.
    pub fn note_reply(&mut self, cx: &mut Context, txns: &Manager, from: SessionId, reply: &Reply) {
        let Some(server) = cx.servers.of(from).filter(|&it| cx.servers[it].passes_locks) else {
            return;
        };
        let Some((txn, ..)) = txns.outstanding(reply.call) else { return };
        if txns.place_in_plan(reply.call).is_none() || !txns.table().has_joined(txn, server) {
            return;
        }
        cx.servers.note_heat(server, reply);
        let (heat, is_turned_away) = (cx.servers[server].heat, is_refusal(reply));
        let to = owners_host(txns, txn);
        let is_due = |told: &Time| cx.now.since(*told) >= PERIOD;
        let is_news = heat.is_hot(&cx.config) && self.0.get(&(server, to)).is_none_or(is_due);
        if (is_news || is_turned_away)
            && txns.intake() == Intake::All
            && super::is_available(&cx.config)
            && to < cx.config.placement.hosts()
        {
            self.0.extend(is_news.then_some(((server, to), cx.now)));
            let hot = Hot {
                server: cx.servers[server].name.clone(),
                waits: heat.is_hot(&cx.config).then_some(heat.degree()),
                turned_away: txns.table().age(txn).filter(|_| is_turned_away),
            };
            cx.send(to, hot);
        }
    }
}

/// As far as this host can tell.
fn owners_host(txns: &Manager, txn: TxnId) -> HostId {
    txns.table().last_owner(txn).and_then(SessionId::remote_host).unwrap_or(txn.birth)
}
