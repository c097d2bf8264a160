//! Before an owner is shown a reply, all its locks must have outlasted all its reads.
//!
//! [News](crate::news) of a lost lock travels only with locks and calls. It keeps an owner from seeing half of a
//! commit, but not from missing one and seeing a later one that has nothing to do with it. So if a transaction rests
//! on several hosts, its root makes sure of them after the reply has come:
//!
//! - A branch that has voted keeps its locks until the birth group has aborted the transaction. A recent proof of the root's
//!   own log rules that out, for all such branches at once.
//! - Any other branch may end alone, and so gets a [confirmation](super::confirm). The one that has replied needs
//!   none, unless another reply came while its call was out.

use amalgam_wire::{CallResult, HostId};

use super::{Branch, Target, Unproved};
use crate::{
    context::Context,
    txn::{
        Shared,
        call::{Call, Callee, Caller},
        digest_of,
    },
};

/// A takeover and two commits take about so many round trips, so a proof that is younger will do. That is an
/// estimate. Zero would be certain, but adds a round trip to each stage of calls, and hot keys then recover from a
/// stall too slowly: see journal/bugs/lost-lock-hides-an-earlier-commit.md.
const PROOF_ROUND_TRIPS_MAX: u32 = 12;

/// Its moments are sequence numbers of this host's stamps.
#[derive(Default)]
pub(super) struct Recheck {
    /// When the last reply came, and its host, if that sent it after every other reply.
    last_reply: (u64, Option<HostId>),
    /// The replies up to here may be shown, and those up to here once the confirmations under way have returned.
    done: u64,
    asked: u64,
}

impl Recheck {
    pub fn note_reply(&mut self, shared: &mut Shared, call: &Call) {
        let sender = match call.callee {
            _ if matches!(call.caller, Caller::Recheck | Caller::Confirmer { .. }) => return,
            Callee::Peer(host) if self.last_reply.0 < call.stamp.sequence => Some(host),
            _ => None,
        };
        self.last_reply = (shared.next_stamp().sequence, sender);
    }
}

impl Branch {
    pub(super) fn answer_owner(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        let mut came_at = 0;
        if self.rests_on.len() > 1 {
            came_at = self.recheck.last_reply.0;
            let age_max = PROOF_ROUND_TRIPS_MAX * cx.strain.round_trip;
            if cx.now.since(shared.proofs.proved_as_of()) >= age_max {
                cx.out.count("roots_rechecked");
                let digest = digest_of("recheck", (self.txn, came_at, cx.now.0));
                self.pledge = shared.proofs.pledge(cx, digest);
            }
        }
        self.after_proof(cx, shared, Unproved::Reply { caller, result, came_at });
    }

    /// Whether the branches that have not voted are known to have outlasted a reply. If not, it asks them.
    pub(super) fn recheck(&mut self, cx: &mut Context, shared: &mut Shared, came_at: u64) -> bool {
        let Recheck { last_reply: (last, sender), done, asked } = self.recheck;
        if came_at <= done || done < asked {
            return came_at <= done;
        }
        // A confirmation could bring a ballot that names a running call, and the reply would then wait for that.
        if !self.calls.is_empty() {
            return true;
        }
        let is_unsure =
            |host| host != cx.config.host && Some(host) != sender && !self.ballots.has_voted(host);
        // Only the links of its calls are known to work, so the others are asked through their superiors.
        let paths = self.ballots.paths_to(|it| is_unsure(it.host));
        let hosts = Vec::from_iter(self.callees_so_far().filter(|it| paths.contains(it)));
        self.recheck.asked = last;
        if hosts.is_empty() {
            self.recheck.done = last;
        }
        for &host in &hosts {
            if !self.has_stopped() {
                cx.out.count("branches_rechecked");
                self.call_peer(cx, shared, Caller::Recheck, host, Target::Confirmation(None, None));
            }
        }
        hosts.is_empty()
    }

    pub(super) fn handle_rechecked(&mut self, cx: &mut Context, shared: &mut Shared) {
        self.recheck.done = self.recheck.asked;
        self.release_proved(cx, shared);
    }
}
