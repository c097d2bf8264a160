//! A model of the transaction manager: just enough to run scripts and to race the detector.

use std::{collections::BTreeMap, time::Duration};

use amalgam_core::{SessionId, Time, deadlock};
use amalgam_wire::{HostId, TxnId, Wait};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    script::{Request, SERVERS, Script, ServerId},
    server::CallId,
    truth::{Album, Stuck, TrueWait},
    world::{Event, World},
};

pub(super) enum TxnEvent {
    Begin(Script),
    Proceed(TxnId),
    Invoke(CallId),
    GiveUp(CallId),
    Return(CallId),
    Abort(TxnId),
    HearOfEnd(TxnId, HostId),
    Release(TxnId, ServerId),
}

/// What one host knows of transactions.
#[derive(Default)]
pub(super) struct Branches {
    active: FxHashSet<TxnId>,
    arrivals: FxHashMap<TxnId, Time>,
    ages: FxHashMap<TxnId, u64>,
    ending: FxHashSet<TxnId>,
    callees: FxHashMap<TxnId, Vec<HostId>>,
    superiors: FxHashMap<TxnId, HostId>,
}

impl deadlock::Transactions for Branches {
    fn is_active(&self, txn: TxnId) -> bool {
        self.active.contains(&txn)
    }

    fn is_ending(&self, txn: TxnId) -> bool {
        self.ending.contains(&txn)
    }

    fn arrivals(&self) -> impl Iterator<Item = (TxnId, Time)> {
        self.arrivals.iter().map(|(&txn, &at)| (txn, at))
    }

    /// The same for all, so it says nothing of when a script gives up.
    fn deadline(&self, txn: TxnId) -> Option<Time> {
        self.arrivals.get(&txn).map(|&at| at + Duration::from_secs(3600))
    }

    fn age(&self, txn: TxnId) -> Option<u64> {
        self.ages.get(&txn).copied()
    }

    fn callees(&self, txn: TxnId) -> Vec<HostId> {
        self.callees.get(&txn).cloned().unwrap_or_default()
    }

    fn superior(&self, txn: TxnId) -> Option<HostId> {
        self.superiors.get(&txn).copied()
    }

    fn has_joined(&self, _: TxnId, _: SessionId) -> bool {
        true
    }

    fn server_name(&self, session: SessionId) -> Option<&str> {
        SERVERS.get(session.0 as usize).copied()
    }
}

#[derive(Default)]
pub(super) struct Transactions {
    active: BTreeMap<TxnId, Txn>,
    calls: FxHashMap<CallId, Call>,
    last_id: u64,
    album: Album,
    /// No wait will begin any more, so the last photograph shows every cycle that is to come.
    pub settled: bool,
    pub victims_retry: bool,
    pub victims: Vec<Victim>,
    /// Of each that has asked to commit, since its first begin.
    pub took: Vec<Duration>,
}

struct Txn {
    script: Script,
    next_stage: usize,
    calls: Vec<CallId>,
    servers: Vec<ServerId>,
    /// Who has called whom.
    hops: Vec<(HostId, HostId)>,
}

#[derive(Clone, Copy)]
struct Call {
    txn: TxnId,
    age: u64,
    request: Request,
}

pub(super) struct Victim {
    pub at: Time,
    pub group: Option<usize>,
    /// Its cycle was real.
    pub rightful: bool,
}

impl Transactions {
    pub fn active(&self) -> Vec<TxnId> {
        self.active.keys().copied().collect()
    }

    pub fn is_active(&self, txn: TxnId) -> bool {
        self.active.contains_key(&txn)
    }

    pub fn unfinished_groups(&self) -> impl Iterator<Item = usize> {
        self.active.values().filter_map(|txn| txn.script.group)
    }

    pub fn uses_link(&self, one: HostId, other: HostId) -> bool {
        let mut hops = self.active.values().flat_map(|txn| &txn.hops);
        hops.any(|&hop| hop == (one, other) || hop == (other, one))
    }

    pub fn touching(&self, host: HostId) -> Vec<TxnId> {
        let touches = |id: &TxnId, txn: &Txn| {
            id.birth == host || txn.servers.iter().any(|server| server.host == host)
        };
        self.active.iter().filter(|(id, txn)| touches(id, txn)).map(|(&id, _)| id).collect()
    }
}

impl Call {
    /// Who calls whom on the way to the server.
    fn hops(self) -> impl Iterator<Item = (HostId, HostId)> {
        let (root, host) = (self.txn.birth, self.request.server.host);
        let via = self.request.via.unwrap_or(root);
        [(root, via), (via, host)].into_iter().filter(|(caller, callee)| caller != callee)
    }
}

impl World {
    pub fn run(&mut self, script: Script) {
        self.schedule(script.stages[0].0, Event::Txn(TxnEvent::Begin(script)));
    }

    pub fn handle_txn(&mut self, event: TxnEvent) {
        match event {
            TxnEvent::Begin(script) => self.begin(script),
            TxnEvent::Proceed(txn) => self.proceed(txn),
            TxnEvent::Invoke(call) => self.invoke(call),
            TxnEvent::GiveUp(id) => {
                let Some(&Call { txn, request, .. }) = self.txns.calls.get(&id) else { return };
                self.photograph(vec![txn]);
                self.serve(request.server, |server, _| server.give_up(txn, id));
            }
            TxnEvent::Return(call) => self.returned(call),
            TxnEvent::Abort(txn) => {
                self.photograph(vec![txn]);
                self.end(txn);
            }
            TxnEvent::HearOfEnd(txn, host) => {
                _ = self.hosts[host as usize].branches.ending.insert(txn)
            }
            TxnEvent::Release(txn, server) => self.serve(server, |server, _| server.release(txn)),
        }
    }

    pub fn reply(&mut self, call: CallId) {
        let at = self.after(self.weather.one_way_us.clone());
        self.schedule(at, Event::Txn(TxnEvent::Return(call)));
    }

    pub fn kill(&mut self, cycle: Vec<Wait>) {
        let txn = cycle[0].waiter;
        self.photograph(vec![txn]);
        let script = self.txns.active[&txn].script.clone();
        let rightful = self.txns.album.shows(&cycle);
        self.txns.victims.push(Victim { at: self.now, group: script.group, rightful });
        self.end(txn);
        if self.txns.victims_retry {
            self.run(script);
        }
    }

    /// Its locks and waits stay for a while.
    pub fn end(&mut self, id: TxnId) {
        let Some(txn) = self.txns.active.remove(&id) else { return };
        self.txns.album.forget(id);
        self.hosts[id.birth as usize].branches.active.remove(&id);
        for host in txn.hops.iter().map(|&(_, callee)| callee).chain([id.birth]) {
            self.hosts[host as usize].branches.arrivals.remove(&id);
        }
        txn.calls.into_iter().for_each(|call| self.returned(call));
        for server in txn.servers {
            let at = self.after(self.weather.one_way_us.clone());
            self.schedule(at, Event::Txn(TxnEvent::HearOfEnd(id, server.host)));
            let at = self.after(self.weather.release_us.clone());
            self.schedule(at, Event::Txn(TxnEvent::Release(id, server)));
        }
    }

    pub fn photograph(&mut self, starts: Vec<TxnId>) {
        if !self.txns.settled {
            let stuck = Stuck::among(starts, |txn| self.true_waits(txn));
            self.txns.album.add(stuck);
        }
    }

    pub fn true_waits(&self, id: TxnId) -> Vec<TrueWait> {
        let servers = self.txns.active.get(&id).into_iter().flat_map(|txn| &txn.servers);
        let waits = servers.flat_map(|&server| {
            let waits = self.server(server).waits_of(id);
            waits.map(move |(key, blockers)| TrueWait { server, key, blockers })
        });
        waits.collect()
    }

    fn begin(&mut self, script: Script) {
        self.txns.last_id += 1;
        let host = &mut self.hosts[script.birth as usize];
        let id = TxnId { birth: script.birth, term: host.run, sequence: self.txns.last_id };
        host.branches.active.insert(id);
        self.arrive(id, id.birth);
        if let Some(at) = script.abort_at {
            self.schedule(at, Event::Txn(TxnEvent::Abort(id)));
        }
        let txn =
            Txn { script, next_stage: 0, calls: Vec::new(), servers: Vec::new(), hops: Vec::new() };
        self.txns.active.insert(id, txn);
        self.proceed(id);
    }

    fn proceed(&mut self, id: TxnId) {
        while let Some(txn) = self.txns.active.get_mut(&id).filter(|txn| txn.calls.is_empty()) {
            let Some((at, requests)) = txn.script.stages.get(txn.next_stage).cloned() else {
                self.txns.took.push(self.now.since(Time(txn.script.age)));
                return self.end(id);
            };
            if at > self.now {
                return self.schedule(at, Event::Txn(TxnEvent::Proceed(id)));
            }
            txn.next_stage += 1;
            let age = txn.script.age;
            requests.into_iter().for_each(|request| self.call(Call { txn: id, age, request }));
        }
    }

    fn call(&mut self, call: Call) {
        let Some(txn) = self.txns.active.get_mut(&call.txn) else { return };
        self.txns.last_id += 1;
        let id = self.txns.last_id;
        txn.calls.push(id);
        txn.hops.extend(call.hops());
        if !txn.servers.contains(&call.request.server) {
            txn.servers.push(call.request.server);
        }
        self.txns.calls.insert(id, call);
        for (caller, callee) in call.hops() {
            self.hosts[caller as usize].branches.callees.entry(call.txn).or_default().push(callee);
            self.arrive(call.txn, callee);
            if callee != call.txn.birth {
                self.hosts[callee as usize].branches.superiors.entry(call.txn).or_insert(caller);
            }
        }
        let at = self.after(self.weather.one_way_us.clone());
        self.schedule(at, Event::Txn(TxnEvent::Invoke(id)));
    }

    fn arrive(&mut self, txn: TxnId, host: HostId) {
        let clock = self.clock(host);
        self.hosts[host as usize].branches.arrivals.entry(txn).or_insert(clock);
    }

    fn invoke(&mut self, id: CallId) {
        let Some(&Call { txn, age, request }) = self.txns.calls.get(&id) else { return };
        self.hosts[request.server.host as usize].branches.ages.insert(txn, age);
        self.serve(request.server, |server, now| server.invoke(now, id, txn, age, request.want));
        if let Some(patience) = request.give_up_after {
            self.schedule(self.now + patience, Event::Txn(TxnEvent::GiveUp(id)));
        }
    }

    fn returned(&mut self, id: CallId) {
        let Some(call) = self.txns.calls.remove(&id) else { return };
        for (caller, callee) in call.hops() {
            let all = &mut self.hosts[caller as usize].branches.callees;
            let mut callees = all.remove(&call.txn).unwrap_or_default();
            if let Some(index) = callees.iter().position(|&host| host == callee) {
                callees.remove(index);
            }
            all.extend((!callees.is_empty()).then_some((call.txn, callees)));
        }
        if let Some(txn) = self.txns.active.get_mut(&call.txn) {
            txn.calls.retain(|&other| other != id);
            self.proceed(call.txn);
        }
    }
}
