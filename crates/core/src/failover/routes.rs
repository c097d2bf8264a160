//! Finds the host that runs a named service, for the calls that are made on this host.
//!
//! A caller's host asks the service's candidates, and asks again twice a second while it has calls. Each candidate
//! answers, and tells recent askers at once when it starts or stops serving. A call waits while nobody serves.
//!
//! A route is only a hint. A host that does not serve aborts the call, so a stale route costs a retry.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, Reason, TxnId,
    local::{Ballot, Call, Checkpoint, Commit, HandOver, Request},
    peer::{Locate, Located},
};

use super::Failover;
use crate::{Service, SessionId, State, Time, context::Context, txn::Manager};

/// How often a host that uses a route asks again.
const REFRESH: Duration = Duration::from_millis(500);
/// How often it asks while calls wait, in case a message was lost.
const REPEAT: Duration = Duration::from_millis(100);
/// How long after a question a candidate tells the asker of changes. A route expires with that, since
/// the candidate may have restarted, or its word been lost.
const SUBSCRIPTION: Duration = Duration::from_secs(1);
/// Calls wait until a service has been missing for so long, and then fail at once, since they may hold locks.
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Routes {
    /// By the name of the service, like `listeners`.
    routes: BTreeMap<String, Route>,
    listeners: BTreeMap<String, Listeners>,
    /// The calls that have waited. One that comes with an abort is not to be made.
    released: VecDeque<(SessionId, Call, Option<Abort>)>,
}

#[derive(Default)]
struct Route {
    /// The hosts that say that they serve, and the numbers of their copies. A former one may not know better yet.
    serving: BTreeMap<HostId, u64>,
    /// Where the last call went.
    last: Option<HostId>,
    asked_at: Option<Time>,
    missing_since: Option<Time>,
    waiting: BTreeMap<TxnId, Vec<(SessionId, Call)>>,
}

/// Who has asked this host about a service, and when.
#[derive(Default)]
struct Listeners {
    hosts: BTreeMap<HostId, Time>,
    told: Option<u64>,
}

impl Route {
    fn host(&self, cx: &mut Context) -> Option<HostId> {
        let (&host, _) = self.serving.iter().max_by_key(|&(_, number)| number)?;
        (host == cx.config.host || !cx.peers.is_down(cx.now, host)).then_some(host)
    }

    fn ask(&mut self, cx: &mut Context, service: &Service, interval: Duration) {
        match self.asked_at.map(|at| cx.now.since(at)) {
            Some(age) if age < interval => return,
            Some(age) if age < SUBSCRIPTION => {}
            _ => (self.serving, self.last, self.missing_since) = Default::default(),
        }
        self.asked_at = Some(cx.now);
        for &host in &service.hosts {
            if cx.config.placement.state(host) != Some(State::Removed) {
                cx.send(host, Locate { name: service.name.clone() });
            }
        }
    }
}

impl Routes {
    /// The call as it is to be made now. None if it waits, and [`Self::poll`] gives it back later.
    pub fn resolve(
        &mut self,
        cx: &mut Context,
        txns: &Manager,
        session: SessionId,
        mut call: Call,
    ) -> Option<Call> {
        let service = match call.host {
            Some(host) => cx.config.placement.service_at(host, &call.service),
            None => cx.config.placement.service(&call.service),
        };
        let Some(service) = service.cloned() else { return Some(call) };
        let route = self.routes.entry(service.name.clone()).or_default();
        route.ask(cx, &service, REFRESH);
        call.service = service.server;
        call.host = match route.host(cx) {
            Some(host) => Some(*route.last.insert(host)),
            // The transaction manager answers it, whichever host it names.
            None if !txns.table().may_call(call.txn) => Some(service.first),
            // A host that hands the service over lets the transactions that it has go on.
            None => route.last.filter(|&host| txns.table().rests_on(call.txn, host)),
        };
        if call.host.is_some() && !route.waiting.contains_key(&call.txn) {
            return Some(call);
        }
        route.waiting.entry(call.txn).or_default().push((session, call));
        None
    }

    /// The transaction that this request would commit, answer or vote for, although the session's call still waits.
    pub fn overtaken_by(
        &self,
        txns: &Manager,
        session: SessionId,
        request: &Request,
    ) -> Option<TxnId> {
        self.routes.values().find(|route| !route.waiting.is_empty())?;
        let (txn, within) = match *request {
            Request::Commit(Commit { txn, .. })
            | Request::Checkpoint(Checkpoint { txn, .. })
            | Request::HandOver(HandOver { txn, .. })
            | Request::Ballot(Ballot { txn, .. }) => (txn, None),
            Request::Reply(ref reply) => (txns.outstanding(reply.call)?.0, Some(reply.call)),
            _ => return None,
        };
        let mut calls = self.routes.values().filter_map(|route| route.waiting.get(&txn)).flatten();
        calls.any(|(caller, call)| (*caller, call.within) == (session, within)).then_some(txn)
    }

    pub fn handle_locate(&mut self, cx: &mut Context, from: HostId, Locate { name }: Locate) {
        if cx.config.placement.service(&name).is_some() {
            let listeners = self.listeners.entry(name.clone()).or_default();
            listeners.hosts.insert(from, cx.now);
            cx.send(from, Located { name, number: listeners.told });
        }
    }

    pub fn handle_located(&mut self, from: HostId, Located { name, number }: Located) {
        let Some(route) = self.routes.get_mut(&name) else { return };
        route.serving.remove(&from);
        route.serving.extend(number.map(|number| (from, number)));
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.routes.values_mut().for_each(|route| _ = route.serving.remove(&peer));
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &Manager, failover: &Failover) {
        for (name, listeners) in &mut self.listeners {
            let server = cx.config.placement.service(name).map(|it| &*it.server);
            let is_ready =
                |name| cx.servers.named(name).is_some_and(|it| cx.servers[it].ready().is_some());
            let number = server.filter(|it| is_ready(it)).and_then(|it| failover.serves(cx, it));
            if std::mem::replace(&mut listeners.told, number) != number {
                listeners.hosts.retain(|_, at| cx.now.since(*at) < SUBSCRIPTION);
                for &host in listeners.hosts.keys() {
                    cx.send(host, Located { name: name.clone(), number });
                }
            }
        }
        for (name, route) in &mut self.routes {
            if route.waiting.is_empty() && route.missing_since.is_none() {
                continue;
            }
            let ended = route.waiting.extract_if(.., |&txn, _| !txns.table().may_call(txn));
            for (session, call) in ended.flat_map(|(_, calls)| calls) {
                let abort =
                    Abort::new(Reason::Failure, "it ended while a call waited for its service");
                self.released.push_back((session, call, Some(abort)));
            }
            let (host, mut abort) = (route.host(cx), None);
            if host.is_some() {
                (route.last, route.missing_since) = (host, None);
            } else if !route.waiting.is_empty() {
                if let Some(service) = cx.config.placement.service(name).cloned() {
                    route.ask(cx, &service, REPEAT);
                }
                if cx.now.since(*route.missing_since.get_or_insert(cx.now)) < WAIT_MAX {
                    continue;
                }
                let detail =
                    format!("no host runs the service {name:?}; see `amalgam service list`");
                abort = Some(Abort::new(Reason::Failure, detail));
            }
            let calls = std::mem::take(&mut route.waiting).into_values().flatten();
            self.released.extend(
                calls.map(|(session, call)| (session, Call { host, ..call }, abort.clone())),
            );
        }
    }

    pub fn poll(&mut self) -> Option<(SessionId, Call, Option<Abort>)> {
        self.released.pop_front()
    }

    pub fn is_idle(&self) -> bool {
        self.routes.is_empty() && self.listeners.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let waiting = self.routes.values().filter(|route| !route.waiting.is_empty());
        waiting.filter_map(|route| Some(route.asked_at? + REPEAT)).min()
    }
}
