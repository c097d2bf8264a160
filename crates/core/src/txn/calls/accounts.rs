//! The calls that two branches have exchanged, as each of them knows it.
//!
//! A call leaves before it is logged. So a caller that is rolled back may forget a call whose work stays at the
//! callee. Each side therefore keeps a running digest of the calls between them. The callee's goes into its ballots,
//! and the caller *confirms* it against its own. The root shows its owner nothing, and commits nothing, until every
//! caller has confirmed what the latest ballots have taken.

use amalgam_wire::{
    HostId,
    peer::{Call, CallChain, CallKind},
};
use crc32c::crc32c_append;

#[derive(Default)]
pub(crate) struct Accounts {
    /// By caller.
    pub taken: Vec<CallChain>,
    /// The same, up to the last call that was for a server.
    pub work_taken: Vec<CallChain>,
    /// By callee.
    made: Vec<CallChain>,
    pub confirmed: Vec<CallChain>,
}

impl Accounts {
    /// False if the call is a repeat, or was overtaken by a later one.
    pub fn take(&mut self, caller: HostId, call: &Call) -> bool {
        let chain = chain_of(&mut self.taken, caller);
        let is_new = (chain.last < call.call.sequence).then(|| extend(chain, call)).is_some();
        if is_new && call.kind() != CallKind::Confirm {
            *chain_of(&mut self.work_taken, caller) = *chain;
        }
        is_new
    }

    /// Returns the digest of the calls to that host, up to this one.
    pub fn make(&mut self, callee: HostId, call: &Call) -> u32 {
        extend(chain_of(&mut self.made, callee), call)
    }

    /// A callee says what it has taken from here. `digest` is that of the outstanding call that it names, if there
    /// is one. False if the callee has taken a call which this branch has not made.
    pub fn confirm(&mut self, callee: HostId, told: CallChain, digest: Option<u32>) -> bool {
        let known = chain_of(&mut self.confirmed, callee);
        if digest == Some(told.digest) && known.last < told.last {
            *known = CallChain { host: callee, ..told };
        }
        told.last < known.last || (told.last, told.digest) == (known.last, known.digest)
    }

    /// Whether a callee's ballot has already shown these calls, and they were confirmed.
    pub fn has_confirmed(&self, callee: HostId, told: CallChain) -> bool {
        let is_later = |it: &CallChain| it.host == callee && told.last < it.last;
        is_confirmed(&self.confirmed, callee, told) || self.confirmed.iter().any(is_later)
    }

    /// The digest of all the calls that it has taken from that host.
    pub fn digest_from(&self, caller: HostId) -> u32 {
        self.taken.iter().find(|it| it.host == caller).map_or(0, |it| it.digest)
    }

    /// The hosts that this branch has called.
    pub fn callees(&self) -> impl Iterator<Item = HostId> {
        self.made.iter().map(|chain| chain.host)
    }
}

/// Whether a caller's confirmations include what a callee has taken from it.
pub(crate) fn is_confirmed(confirmed: &[CallChain], callee: HostId, taken: CallChain) -> bool {
    confirmed.contains(&CallChain { host: callee, ..taken })
}

fn chain_of(chains: &mut Vec<CallChain>, host: HostId) -> &mut CallChain {
    let at = chains.iter().position(|chain| chain.host == host).unwrap_or_else(|| {
        chains.push(CallChain { host, ..CallChain::default() });
        chains.len() - 1
    });
    &mut chains[at]
}

fn extend(chain: &mut CallChain, call: &Call) -> u32 {
    let kind = u64::from(call.late) | (call.kind() as u64) << 1;
    let redeems = call.redeems.map_or(0, |id| id.sequence);
    let head =
        [call.call.term, call.call.sequence, call.age, kind, redeems, call.service.len() as u64];
    let head = head.map(u64::to_le_bytes);
    // A root logs this digest. The proof of a call for one term must not pass for that of the same call for a later
    // term, in which the callee has forgotten that it was cancelled.
    let term = call.callee_term.filter(|_| !planted!("named-term-unlogged")).map(u64::to_le_bytes);
    let term = term.as_slice().as_flattened();
    let parts = [head.as_flattened(), term, call.service.as_bytes(), &call.payload];
    (chain.last, chain.digest) =
        (call.call.sequence, parts.into_iter().fold(chain.digest, crc32c_append));
    chain.digest
}
