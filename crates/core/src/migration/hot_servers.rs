//! What an owners' host remembers of hot servers, to send the next plans there. It is only ever a hint.
//!
//! A hot server's host says so again while plans keep coming. So a server is forgotten soon after a plan has gone
//! there in vain, be it that the key has cooled or the service has moved.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    local::{Plan, PlannedCall},
    peer::Hot,
};

use crate::{Placement, Time};

/// A host with few plans remembers for this long, since each of its plans would hold the hot lock for a whole commit.
const MEMORY: Duration = Duration::from_secs(30);
/// From the first plan that goes there, the server's host has this long to say that it is still hot.
const RENEWAL_TIME: Duration = Duration::from_secs(1);
const SERVERS_MAX: usize = 4096;
const RETRIES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct HotServers {
    /// By host, and then by name.
    servers: BTreeMap<HostId, BTreeMap<String, Entry>>,
    /// The ages of the plans that a host's lock has turned away. Each retry goes there, hot or not.
    retries: BTreeSet<(u64, HostId)>,
    tidy_at: Time,
    len: usize,
}

struct Entry {
    waits: u32,
    until: Time,
}

impl HotServers {
    pub fn note(&mut self, now: Time, host: HostId, hot: Hot) {
        if self.retries.len() >= RETRIES_MAX {
            self.retries.pop_first();
        }
        self.retries.extend(hot.turned_away.map(|age| (age, host)));
        if now >= self.tidy_at {
            self.tidy_at = now + RENEWAL_TIME;
            self.servers.values_mut().for_each(|all| all.retain(|_, it| now < it.until));
            self.servers.retain(|_, all| !all.is_empty());
            self.len = self.servers.values().map(BTreeMap::len).sum();
        }
        if let Some(waits) = hot.waits {
            let servers = self.servers.entry(host).or_default();
            if self.len < SERVERS_MAX || servers.contains_key(&hot.server) {
                let known = servers.insert(hot.server, Entry { waits, until: now + MEMORY });
                self.len += usize::from(known.is_none());
            }
        }
    }

    /// The host cannot renew anything, and its servers will be the hotter when it is back. Only those with standbys may
    /// go on elsewhere.
    pub fn note_away(&mut self, now: Time, map: &Placement, host: HostId) {
        let Some(servers) = self.servers.get_mut(&host) else { return };
        let is_recent = |it: &Entry| now < it.until + RENEWAL_TIME;
        servers.retain(|name, it| is_recent(it) && map.service_at(host, name).is_none());
        servers.values_mut().for_each(|it| it.until = now + MEMORY);
    }

    /// The host takes calls, but no plans.
    pub fn forget(&mut self, host: HostId) {
        self.servers.remove(&host);
    }

    /// The host of the hottest server that the plan calls, if any is hot.
    pub fn choose(
        &mut self,
        now: Time,
        map: &Placement,
        plan: &Plan,
        age: Option<u64>,
    ) -> Option<HostId> {
        if self.servers.is_empty() && age.is_none() {
            return None;
        }
        let mut hottest = None;
        for (host, server) in plan.calls.iter().flat_map(|call| servers_for(map, call)) {
            if age.is_some_and(|age| self.retries.remove(&(age, host))) {
                return Some(host);
            }
            let entry = self.servers.get(&host).and_then(|all| all.get(server));
            let entry = entry.filter(|it| now < it.until);
            hottest = hottest.max(entry.map(|it| (it.waits, host, server)));
        }
        let (_, host, server) = hottest?;
        let entry = self.servers.get_mut(&host)?.get_mut(server)?;
        entry.until = entry.until.min(now + RENEWAL_TIME);
        Some(host)
    }
}

/// The servers that may take a call. There are several if its service has standbys.
fn servers_for<'a>(
    map: &'a Placement,
    call: &'a PlannedCall,
) -> impl Iterator<Item = (HostId, &'a str)> {
    let service = match call.host {
        Some(host) => map.service_at(host, &call.service),
        None => map.service(&call.service),
    };
    let plain = call.host.filter(|_| service.is_none()).map(|host| (host, &*call.service));
    let candidates =
        service.into_iter().flat_map(|it| it.hosts.iter().map(|&at| (at, &*it.server)));
    candidates.chain(plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    fn hot(server: &str, waits: Option<u32>, turned_away: Option<u64>) -> Hot {
        Hot { server: server.into(), waits, turned_away }
    }

    /// For a plan that calls "stock" on hosts 1 and 2.
    fn choose(servers: &mut HotServers, seconds: u64, age: Option<u64>) -> Option<HostId> {
        let call = |host| PlannedCall { host, service: "stock".into(), ..Default::default() };
        let plan = Plan { calls: vec![call(Some(1)), call(Some(2))], key: None };
        servers.choose(at(seconds), &Placement::new(vec![Vec::new(); 4]), &plan, age)
    }

    #[test]
    fn a_plan_goes_to_its_hottest_server_until_that_is_not_renewed() {
        let servers = &mut HotServers::default();
        servers.note(at(0), 1, hot("stock", Some(20), None));
        servers.note(at(0), 2, hot("stock", Some(50), None));
        servers.note(at(0), 1, hot("billing", Some(90), None));
        servers.note(at(0), 3, hot("stock", Some(90), None));
        assert_eq!([20, 21, 22].map(|it| choose(servers, it, None)), [Some(2), Some(1), None]);
    }

    #[test]
    fn only_the_retry_follows_a_refusal_by_a_cool_server() {
        let servers = &mut HotServers::default();
        servers.note(at(0), 2, hot("stock", None, Some(77)));
        let ages = [None, Some(76), Some(77), Some(77)];
        assert_eq!(ages.map(|age| choose(servers, 0, age)), [None, None, Some(2), None]);
    }

    #[test]
    fn a_server_stays_hot_while_its_host_is_away() {
        let servers = &mut HotServers::default();
        servers.note(at(0), 2, hot("stock", Some(50), None));
        assert_eq!(choose(servers, 0, None), Some(2));
        servers.note_away(at(1), &Placement::new(vec![Vec::new(); 4]), 2);
        assert_eq!([5, 6].map(|it| choose(servers, it, None)), [Some(2), None]);
    }

    #[test]
    fn its_memory_is_bounded() {
        let mut servers = HotServers::default();
        (0..10_000).for_each(|it| servers.note(at(0), 1, hot(&it.to_string(), Some(9), Some(it))));
        assert_eq!((servers.servers[&1].len(), servers.retries.len()), (SERVERS_MAX, RETRIES_MAX));
        servers.note(at(31), 2, hot("stock", Some(9), None));
        assert_eq!(servers.len, 1);
    }
}
