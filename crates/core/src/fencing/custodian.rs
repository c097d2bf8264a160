//! The birth group's side: it answers fences, and holds the redo of other hosts until they have logged it.
//!
//! A fence is answered once no further decision can rest on the fenced votes. Two can know that, and
//! neither needs a force or a quorum. Any replica whose ledger has passed the trusted term has all the
//! decisions of that term. And the birth host, while it is still in that term, makes all of them itself.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId, Stamp,
    peer::{AskLogged, Ballot, Fence, Fenced},
    record::Released,
};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::{
    State, Time,
    context::{Awaiting, Context},
    replica::Ticket,
};

/// A host says how far it has logged with each of its ballots. It is asked if it has had no occasion to
/// for this long.
const ASK_INTERVAL: Duration = Duration::from_secs(4);

/// For each host that has started since it voted here, the first term of its latest run.
#[derive(Default)]
pub(crate) struct Fences(FxHashMap<HostId, u64>);

impl Fences {
    /// Whether this branch belongs to an earlier run of its host.
    pub fn bar(&self, host: HostId, branch: Stamp) -> bool {
        self.0.get(&host).is_some_and(|&run| branch.term < run)
    }
}

#[derive(Default)]
pub(crate) struct Custodian {
    /// The term in which this run last led its group.
    term: Option<u64>,
    /// Fences that wait for decisions which were under way, and who asked.
    postponed: Awaiting<(HostId, Fence)>,
    /// The latest release that has been written for each host.
    released: FxHashMap<HostId, Stamp>,
    /// The position of each host's oldest redo, at the last look.
    oldest: BTreeMap<HostId, Stamp>,
    look_at: Option<Time>,
}

impl Custodian {
    pub fn handle_opened(&mut self, term: u64) {
        self.term = Some(term);
    }

    /// `is_deciding` says whether a decision that holds redo of the fenced host is not yet in the ledger.
    pub fn handle_fence(
        &mut self,
        cx: &mut Context,
        from: HostId,
        mut fence: Fence,
        is_deciding: bool,
    ) {
        let (birth, is_early) = (fence.birth, fence.is_early.take() == Some(true));
        cx.share_roster(from, birth);
        let ledger_term = cx.replicas.ledger(birth).map(|ledger| ledger.term());
        if cx.replicas.is_dissolved(birth)
            || ledger_term > Some(fence.term)
            || planted!("stale-replica-answers")
                && ledger_term == Some(fence.term)
                && birth != cx.config.host
        {
            cx.out.count("fences_by_closed_terms");
            answer(cx, from, fence);
        } else if birth == cx.config.host && self.term == Some(fence.term) {
            cx.out.count("fences_in_memory");
            let run = cx.fences.0.entry(fence.host).or_default();
            *run = fence.run.max(*run);
            if !is_deciding || planted!("fence-before-decision") {
                answer(cx, from, fence);
            } else if self.postponed.len() < cx.config.placement.hosts() as usize {
                cx.out.count("fences_postponed");
                self.postponed.push(cx.replicas.force(), (from, fence));
            }
        } else if !is_early && cx.replicas.guardians(birth).contains(&cx.config.host) {
            // Either the birth host answers, or its guardians take over and so close its term.
            cx.send(birth, fence);
            cx.replicas.doubt(cx.now, birth, &mut cx.out);
        }
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some((from, fence)) = self.postponed.pop_done(done) {
            answer(cx, from, fence);
        }
    }

    pub fn handle_ballots(&mut self, cx: &mut Context, ballots: &[Ballot]) {
        for (host, position) in ballots.iter().filter_map(|it| Some((it.host, it.logged?))) {
            self.handle_logged(cx, host, position);
        }
    }

    /// That host's own ledger has all its redo up to this position.
    pub fn handle_logged(&mut self, cx: &mut Context, host: HostId, position: Stamp) {
        let oldest = cx.replicas.own_ledger().held().of(host, None).next();
        if self.term.is_some()
            && oldest.is_some_and(|oldest| oldest.position <= position)
            && self.released.get(&host) < Some(&position)
        {
            self.released.insert(host, position);
            cx.replicas.write(Released { host, position }.into());
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.look_at.take_if(|at| *at <= cx.now).is_some() {
            self.ask_the_quiet(cx);
        }
        if self.term.is_some() && cx.replicas.own_ledger().held().bytes() > 0 {
            self.look_at.get_or_insert(cx.now + ASK_INTERVAL.min(cx.config.trust_idle));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.look_at
    }

    fn ask_the_quiet(&mut self, cx: &mut Context) {
        let before = std::mem::take(&mut self.oldest);
        for redo in cx.replicas.own_ledger().held().iter() {
            self.oldest.entry(redo.host).or_insert(redo.position);
        }
        // A release that was written before its redo was applied has missed that redo.
        self.released.clear();
        for (host, position) in self.oldest.clone() {
            match cx.config.placement.state(host) {
                Some(State::Removed) => {
                    self.handle_logged(cx, host, Stamp { term: u64::MAX, sequence: u64::MAX });
                }
                Some(_) if before.get(&host) == Some(&position) && !planted!("never-released") => {
                    cx.send(host, AskLogged {})
                }
                _ => {}
            }
        }
    }
}

/// A page is about as large as a step of any other copying.
fn answer(cx: &mut Context, to: HostId, fence: Fence) {
    let page_bytes = (cx.config.segment_bytes as usize / 8).min(1 << 20);
    let held = cx.replicas.ledger(fence.birth).map(|ledger| ledger.held());
    let (mut redo, mut bytes, mut has_more) = (Vec::new(), 0, false);
    for next in held.into_iter().flat_map(|held| held.of(fence.host, fence.after.as_ref())) {
        has_more = bytes >= page_bytes;
        if has_more {
            break;
        }
        bytes += next.encoded_len();
        redo.push(next.clone());
    }
    cx.out.add("fence_pages", has_more.into());
    cx.send(to, Fenced { fence, redo, has_more });
}
