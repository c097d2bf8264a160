//! Ways round a cut link.
//!
//! A question goes straight to its host. If it is repeated, a copy also goes by way of its
//! *informant*: the host whose letter said whom to ask. An answer comes back the way that its question went.
//!
//! The informant can always pass it on, if the cycle's own calls get through. A caller has a link to
//! the callee that it named. A confirmation takes the routes by which its sweep has just heard from the hosts.
//!
//! No route can make a false victim, since only a wait's own server and a transaction's own root say yes.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId,
    deadlock::{Route, Step},
};

/// How one sweep or confirmation reaches the hosts. It is empty while no letter is lost.
#[derive(Clone, Default)]
pub(super) struct Routes {
    detours: BTreeMap<HostId, Route>,
}

impl Routes {
    /// An answer has come this way, so the route works in both directions.
    pub fn note(&mut self, route: Route) {
        if route.via.is_empty() {
            self.detours.remove(&route.host);
        } else {
            self.detours.insert(route.host, route);
        }
    }

    pub fn to(&self, host: HostId) -> Route {
        self.detours.get(&host).cloned().unwrap_or_else(|| direct(host))
    }

    pub fn is_direct(&self, host: HostId) -> bool {
        !self.detours.contains_key(&host)
    }

    /// Those that a confirmation of these steps would need.
    pub fn detours_for(&self, steps: &[Step]) -> Vec<Route> {
        let hosts = steps.iter().flat_map(|step| [step.waiter.birth, step.queue.host]);
        let hosts: BTreeSet<_> = hosts.filter(|host| self.detours.contains_key(host)).collect();
        hosts.into_iter().map(|host| self.to(host)).collect()
    }
}

/// How a confirmation reaches the hosts of a knot.
pub(super) struct Ways {
    /// To the host that has found it, which is nearly always this one.
    pub finder: Route,
    /// From there.
    pub onward: Routes,
}

impl Ways {
    pub fn to(&self, here: HostId, host: HostId, is_repeat: bool) -> Vec<Route> {
        match (is_repeat, self.finder.host == here) {
            (true, _) => for_repeat(here, self.finder.clone(), self.onward.to(host)).collect(),
            (false, true) => vec![self.onward.to(host)],
            (false, false) => vec![direct(host)],
        }
    }
}

pub(super) fn direct(host: HostId) -> Route {
    Route { host, via: Vec::new() }
}

/// The routes of a question that is repeated from `here`: to its informant and `onward` from there, and
/// also straight to its host, since mere loss is more likely to hit the longer way.
pub(super) fn for_repeat(
    here: HostId,
    informant: Route,
    onward: Route,
) -> impl Iterator<Item = Route> {
    let mut detour = informant;
    if detour.host != onward.host {
        detour.via.push(detour.host);
        detour.via.extend(onward.via);
        detour.host = onward.host;
    }
    let is_longer = detour.host != here && detour.via.iter().any(|&host| host != here);
    is_longer.then(|| direct(detour.host)).into_iter().chain([detour])
}

/// The way from `here` back to the writer of a letter, which was `behind` and then came from `sender`.
pub(super) fn back(here: HostId, sender: HostId, behind: &[HostId]) -> Route {
    let Some(&host) = behind.first() else { return direct(sender) };
    let mut via: Vec<_> = behind.iter().copied().chain([sender]).collect();
    // If it passed either end on its way, the loop is left out.
    via.truncate(via.iter().position(|&it| it == here).unwrap_or(via.len()));
    Route { host, via: via.into_iter().rev().take_while(|&it| it != host).collect() }
}
