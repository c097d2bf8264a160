//! Owners and handlers choose at random as they go, so two histories of one machine differ.

use super::{
    env::{Env, Tick},
    history::Access,
    message::{Call, HostId, KEYS_PER_HOST, Request, TxnId},
};

const TRANSACTIONS_MAX: u64 = 48;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Style {
    None,
    /// Any accesses, on any hosts.
    Mixed,
    /// They stall, and read each host once.
    SlowReaders,
    /// They never stall, and write each host once.
    Writers,
    /// They read one host, stall, and write another.
    ReadThenWrite,
}

fn style(txn: TxnId, env: &Env) -> Style {
    env.scenario.hosts[usize::from(txn.birth)].style
}

pub fn is_slow(txn: TxnId, env: &Env) -> bool {
    style(txn, env) != Style::Writers
}

pub fn writes(txn: TxnId, env: &mut Env) -> bool {
    match style(txn, env) {
        Style::Writers => true,
        Style::SlowReaders => false,
        _ => env.dice.one_in(env.scenario.write),
    }
}

pub fn key_at(host: HostId, env: &mut Env) -> usize {
    host * KEYS_PER_HOST + env.dice.below(env.scenario.keys_per_host)
}

/// A key of some host on the transaction's route. All but mixed ones prefer a host that they have not visited.
fn next_key(txn: TxnId, visited: u8, env: &mut Env) -> usize {
    let route = env.scenario.hosts[usize::from(txn.birth)].route.iter();
    let is_new = |host: &HostId| visited & 1 << host == 0 || style(txn, env) == Style::Mixed;
    let (new, old): (Vec<_>, Vec<_>) =
        route.filter(|&&host| host < env.scenario.hosts.len()).partition(|host| is_new(host));
    let host = env.dice.pick(if new.is_empty() { &old } else { &new });
    key_at(host, env)
}

/// The key for a handler's own call, if it makes one.
pub fn nested_key(call: &Call, env: &mut Env) -> Option<usize> {
    let nests = call.request.path.len() + 1 < env.scenario.depth_max
        && env.dice.one_in(env.scenario.nesting);
    (nests && is_slow(call.txn, env)).then(|| next_key(call.txn, 1 << call.callee, env))
}

/// When a handler at this host goes on.
pub fn wake_time(txn: TxnId, host: HostId, env: &mut Env) -> Tick {
    let stalls = is_slow(txn, env) && env.dice.one_in(env.scenario.hosts[host].handler_stall);
    if stalls { env.now + env.dice.stall() } else { 0 }
}

impl Request {
    pub fn prepare(host: HostId) -> Self {
        Self { is_prepare: true, key: host * KEYS_PER_HOST, ..Self::default() }
    }

    pub fn host(&self) -> HostId {
        self.key / KEYS_PER_HOST
    }
}

pub enum Wish {
    Wait,
    Call,
    Commit,
}

#[derive(Clone, Copy)]
pub struct Owner {
    txn: TxnId,
    calls: u8,
    visited: u8,
    wakes_at: Tick,
}

impl Owner {
    /// Whether a transaction begins now at a host that has so many roots.
    pub fn arrives(host: HostId, roots: usize, env: &mut Env) -> bool {
        let traits = env.scenario.hosts[host];
        let has_room = roots < traits.roots_max && env.history.transactions < TRANSACTIONS_MAX;
        let arrives = has_room && traits.style != Style::None && env.dice.one_in(traits.begin);
        env.history.transactions += u64::from(arrives);
        arrives
    }

    pub fn new(txn: TxnId) -> Self {
        Self { txn, calls: 0, visited: 0, wakes_at: 0 }
    }

    pub fn aborts(&self, env: &mut Env) -> bool {
        env.dice.one_in(env.scenario.hosts[usize::from(self.txn.birth)].abort)
    }

    pub fn think(&mut self, env: &mut Env) {
        if is_slow(self.txn, env)
            && env.dice.one_in(env.scenario.hosts[usize::from(self.txn.birth)].owner_stall)
        {
            self.wakes_at = env.now + env.dice.stall();
        }
    }

    pub fn wish(&self, has_outstanding_calls: bool, env: &mut Env) -> Wish {
        if self.wakes_at > env.now
            || has_outstanding_calls && !env.dice.one_in(env.scenario.overlap)
        {
            return Wish::Wait;
        }
        let wants_more = match (self.calls, style(self.txn, env)) {
            (0, _) => true,
            (calls, _) if calls >= env.scenario.calls_max => false,
            (1, Style::Writers) => true,
            (_, Style::Writers) => false,
            (1, _) => !env.dice.one_in(3),
            _ => !has_outstanding_calls && env.dice.one_in(3),
        };
        match (wants_more, has_outstanding_calls) {
            (true, _) => Wish::Call,
            (false, true) => Wish::Wait,
            (false, false) => Wish::Commit,
        }
    }

    /// How many calls it makes in one turn.
    pub fn calls_at_once(&self, env: &mut Env) -> usize {
        if self.calls == 0 && env.dice.one_in(env.scenario.overlap * 2) { 2 } else { 1 }
    }

    pub fn request(&mut self, seen: &[Access], env: &mut Env) -> Request {
        let key = next_key(self.txn, self.visited, env);
        let writes = match style(self.txn, env) {
            Style::ReadThenWrite => self.calls > 0,
            _ => writes(self.txn, env),
        };
        let request = Request { key, writes, seen: seen.to_vec(), ..Request::default() };
        self.calls += 1;
        self.visited |= 1 << request.host();
        request
    }
}
