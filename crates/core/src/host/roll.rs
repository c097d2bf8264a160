//! Which servers a host should have, and which of them run.

use std::collections::BTreeSet;

use amalgam_wire::inspect::{Presence, Server};

use super::Host;
use crate::servers::Duty;

impl Host {
    /// In order of their names.
    pub fn describe_servers(&self) -> Vec<Server> {
        let (cx, host) = (&self.cx, self.cx.config.host);
        let (placement, ledger) = (&cx.config.placement, cx.replicas.own_ledger());
        let enrolled = ledger.streams().iter().filter(|(_, it)| !it.is_retired).map(|it| it.0);
        let held = cx.servers.iter().filter(|it| it.is_held()).map(|it| &it.name);
        let named = placement.services().iter().filter(|it| it.candidates.contains(&host));
        let known = BTreeSet::from_iter(enrolled.chain(held).chain(named.map(|it| &it.server)));
        let (lists, states) = (&cx.rights.lists, self.service_states());

        let describe = |name: &String| {
            let server = cx.servers.named(name).map(|it| &cx.servers[it]);
            let presence = match server {
                Some(it) if it.is_unattended => Presence::Unattended,
                Some(it) if it.ready().is_some() => Presence::Running,
                Some(it) if it.is_held() && matches!(it.duty, Duty::Standby | Duty::Claiming) => {
                    Presence::Standby
                }
                Some(it) if it.is_held() => Presence::Starting,
                _ => Presence::Missing,
            };
            let service = placement.service_at(host, name).map(|it| it.name.clone());
            let state = states.iter().find(|it| Some(&it.name) == service.as_ref());
            Server {
                name: name.clone(),
                presence: presence.into(),
                service,
                bytes: ledger.stream(name).map_or(0, |it| it.bytes),
                process: self.inspector.process(server.and_then(|it| it.ready())),
                successors: self.spares.iter().filter(|(_, it)| it.name == *name).count() as u32,
                lists_callers: lists.of(&cx.config, name).is_some(),
                closure: state
                    .map_or_else(|| lists.closure(&cx.config, name, None), |it| it.closure.clone()),
                obstacle: state.filter(|it| !it.serves).and_then(|it| it.obstacle.clone()),
            }
        };
        let mut servers = Vec::from_iter(known.into_iter().map(describe));
        for name in lists.by_name.keys() {
            if !servers.iter().any(|it| it.name == *name || it.service.as_ref() == Some(name)) {
                let (name, presence) = (name.clone(), Presence::Unseen.into());
                servers.push(Server { name, presence, lists_callers: true, ..Server::default() });
            }
        }
        servers.sort_by(|a, b| a.name.cmp(&b.name));
        servers
    }
}
