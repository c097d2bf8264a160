//! Which calls are made from within which, so that a server can tell a nested call from a parallel one.

use std::{collections::BTreeMap, iter::successors};

use amalgam_wire::{
    HostId, UNNAMED_TASK,
    flows::{CALLERS_MAX, Label, TASKS_MAX, handler_number},
    peer::Ancestor,
};

use crate::txn::calls::Caller;

#[derive(Default)]
pub(crate) struct Lineages {
    /// For each outstanding call that has any.
    by_call: BTreeMap<u64, Lineage>,
    /// What has come with the call that another host or a process is making just now.
    arriving: Lineage,
}

/// Both are outermost first. Beyond [`CALLERS_MAX`] ancestors, only the innermost of each host is kept.
#[derive(Clone, Default)]
struct Lineage {
    ancestors: Vec<Ancestor>,
    tasks: Vec<u64>,
}

impl Lineages {
    pub fn expect(&mut self, ancestors: &[Ancestor], tasks: &[u64]) {
        let tasks = tasks[..tasks.len().min(TASKS_MAX)].to_vec();
        self.arriving = Lineage { ancestors: ancestors.to_vec(), tasks };
    }

    /// `is_parallel` says that the same owner or handler has another call outstanding.
    pub fn add(&mut self, host: HostId, call: u64, caller: Caller, is_parallel: bool) {
        let arriving = std::mem::take(&mut self.arriving);
        // A caller that labels its calls says itself which of them overlap.
        let is_parallel =
            is_parallel && !arriving.tasks.iter().any(|&it| Label::decode(it).is_some());
        let mut lineage = match (caller, caller.within()) {
            (Caller::Token(token), _) => {
                self.by_call.get(&token.sequence).cloned().unwrap_or_default()
            }
            (_, Some(call)) => {
                let (outer, inner) = self.of(call).split_at(self.of(call).len().min(CALLERS_MAX));
                let kept = outer.iter().chain(inner.iter().filter(|it| it.host != host));
                let ancestors = kept.copied().chain([Ancestor { host, call }]).collect();
                Lineage { ancestors, tasks: [self.tasks(call), &arriving.tasks].concat() }
            }
            (Caller::Peer { .. } | Caller::Session { .. }, None) => arriving,
            (_, None) => return,
        };
        if is_parallel && !lineage.tasks.contains(&UNNAMED_TASK) {
            lineage.tasks.push(UNNAMED_TASK);
        }
        lineage.tasks.truncate(TASKS_MAX);
        if !lineage.ancestors.is_empty() || !lineage.tasks.is_empty() {
            self.by_call.insert(call, lineage);
        }
    }

    pub fn remove(&mut self, call: u64) {
        self.by_call.remove(&call);
    }

    pub fn of(&self, call: u64) -> &[Ancestor] {
        self.by_call.get(&call).map_or(&[], |it| &it.ancestors)
    }

    pub fn tasks(&self, call: u64) -> &[u64] {
        self.by_call.get(&call).map_or(&[], |it| &it.tasks)
    }

    /// A number for each of the call's outermost ancestors.
    pub fn callers(&self, call: u64) -> Vec<u64> {
        let number = |it: &Ancestor| handler_number(it.host, it.call);
        self.of(call).iter().take(CALLERS_MAX).map(number).collect()
    }

    /// The call's ancestors on this host, innermost first. Their numbers fall, whatever a peer has said.
    pub fn ancestors(&self, host: HostId, call: u64) -> impl Iterator<Item = u64> {
        let parent = move |&call: &u64| {
            self.of(call).iter().rfind(|it| it.host == host && it.call < call).map(|it| it.call)
        };
        successors(parent(&call), parent)
    }
}
