//! Which calls are made from within which, so that a server can tell a nested call from a parallel one.

use std::{collections::BTreeMap, iter::successors};

use amalgam_wire::{HostId, peer::Ancestor};

use super::call::Caller;

/// From this protocol on, no host drops a lineage.
pub(super) const LINEAGE_SINCE: u32 = 11;

/// Beyond so many ancestors, only the innermost of each host is kept.
const WHOLE_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Lineages {
    /// For each outstanding call that has any, its ancestors, outermost first.
    by_call: BTreeMap<u64, Vec<Ancestor>>,
    /// That of the call which another host is making just now.
    pub arriving: Vec<Ancestor>,
}

impl Lineages {
    pub fn add(&mut self, host: HostId, call: u64, caller: Caller) {
        let lineage = match (caller, caller.within()) {
            (Caller::Peer { .. }, _) => std::mem::take(&mut self.arriving),
            (Caller::Token(token), _) => self.of(token.sequence).to_vec(),
            (_, Some(call)) => {
                let (outer, inner) = self.of(call).split_at(self.of(call).len().min(WHOLE_MAX));
                let kept = outer.iter().chain(inner.iter().filter(|it| it.host != host));
                kept.copied().chain([Ancestor { host, call }]).collect()
            }
            (_, None) => return,
        };
        if !lineage.is_empty() {
            self.by_call.insert(call, lineage);
        }
    }

    pub fn remove(&mut self, call: u64) {
        self.by_call.remove(&call);
    }

    pub fn of(&self, call: u64) -> &[Ancestor] {
        self.by_call.get(&call).map_or(&[], Vec::as_slice)
    }

    /// A number for each of the call's outermost ancestors.
    pub fn callers(&self, call: u64) -> Vec<u64> {
        let number = |it: &Ancestor| it.call ^ u64::from(it.host).reverse_bits();
        self.of(call).iter().take(WHOLE_MAX).map(number).collect()
    }

    /// The call's ancestors on this host, innermost first. Their numbers fall, whatever a peer has said.
    pub fn ancestors(&self, host: HostId, call: u64) -> impl Iterator<Item = u64> {
        let parent = move |&call: &u64| {
            self.of(call).iter().rfind(|it| it.host == host && it.call < call).map(|it| it.call)
        };
        successors(parent(&call), parent)
    }
}
