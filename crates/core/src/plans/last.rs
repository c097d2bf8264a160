//! Which calls a plan keeps for the end, so that their store can [pass its locks on early](crate::txn).
//!
//! That costs a stage, during which the plan holds its other locks. So it is done only for a store that is hot.

use amalgam_wire::local::PlannedCall;

use crate::{
    context::Context,
    servers::{Duty, ServerId},
};

pub(super) struct Last {
    pub store: ServerId,
    /// In order.
    pub places: Vec<usize>,
}

impl Last {
    /// The calls to the hottest store of this host that has opted in.
    pub fn choose(cx: &Context, calls: &[PlannedCall]) -> Option<Self> {
        let stores = || calls.iter().map(|call| hot_store(cx, call));
        let store = stores().flatten().max_by_key(|&it| cx.servers[it].heat)?;
        let places = stores().enumerate().filter(|(_, it)| *it == Some(store));
        Some(Self { store, places: places.map(|(place, _)| place).collect() })
    }
}

fn hot_store(cx: &Context, call: &PlannedCall) -> Option<ServerId> {
    let service = match call.host {
        Some(host) => cx.config.placement.service_at(host, &call.service),
        None => cx.config.placement.service(&call.service),
    };
    let (name, duty) = match service {
        Some(service) if service.hosts.contains(&cx.config.host) => {
            (&service.server, Duty::Serving)
        }
        None if call.host == Some(cx.config.host) => (&call.service, Duty::Plain),
        _ => return None,
    };
    let (id, server) = cx.servers.named(name).map(|id| (id, &cx.servers[id]))?;
    (server.passes_locks && server.heat.is_hot(&cx.config) && server.duty == duty).then_some(id)
}
