//! What a host must do before it serves, because its votes have ridden ahead of its log.
//!
//! It asks every birth group that its ledger trusts to refuse its earlier votes from now on, and to
//! hand over the committed redo that it holds. Trust is for one term, so there are two answers. The
//! birth host, still in that term, notes the fence in memory and answers after a force. Or any
//! replica whose ledger has passed that term answers at once; guardians take over to get there.
//!
//! A group that can give neither answer keeps this host closed.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId, Outcome, Stamp,
    peer::{Fence, Fenced, Ride},
    record::{Data, Ended, Held, Trust},
};

use super::{Manager, Proved};
use crate::{Time, context::Context};

const ASK_INTERVAL: Duration = Duration::from_millis(100);

/// For each host, the first of its votes that still counts here.
#[derive(Default)]
pub(super) struct Fences(BTreeMap<HostId, Stamp>);

/// This host's own start.
pub(super) struct Fencing {
    /// The term in which it will open.
    pub term: u64,
    below: Stamp,
    /// The birth hosts that have yet to answer, and the terms for which they were trusted.
    awaited: BTreeMap<HostId, u64>,
    collected: Vec<Held>,
    ask_at: Option<Time>,
}

impl Fences {
    /// A host whose vote among these is from before its last start.
    pub fn barring(&self, rides: &[Ride]) -> Option<HostId> {
        let is_barred = |ride: &&Ride| self.0.get(&ride.host).is_some_and(|&it| ride.stamp < it);
        rides.iter().find(is_barred).map(|ride| ride.host)
    }
}

impl Fencing {
    pub fn wake_at(&self) -> Option<Time> {
        self.ask_at.filter(|_| !self.awaited.is_empty())
    }
}

impl Manager {
    pub(super) fn must_fence(&mut self, cx: &Context, term: u64) -> bool {
        let ledger = cx.replicas.ledger(cx.config.host).expect("an open host has its ledger");
        if let Some(fencing) = &mut self.fencing {
            fencing.term = term;
        } else if !ledger.trusted().is_empty() {
            let (below, awaited) = (Stamp { term, sequence: 0 }, ledger.trusted().clone());
            self.fencing = Some(Fencing { term, below, awaited, collected: vec![], ask_at: None });
        }
        self.fencing.is_some()
    }

    pub fn fencing_standing(&self) -> Option<String> {
        let birth = self.fencing.as_ref()?.awaited.keys().next()?;
        Some(format!("starting: the group of host {birth} may hold its votes, and does not answer"))
    }

    /// The guardians are asked from the second time on.
    pub(super) fn ask_for_fences(&mut self, cx: &mut Context) {
        let is_due = |fencing: &&mut Fencing| fencing.ask_at.is_none_or(|at| at <= cx.now);
        let Some(fencing) = self.fencing.as_mut().filter(is_due) else { return };
        let widely = fencing.ask_at.replace(cx.now + ASK_INTERVAL).is_some();
        for (&birth, &term) in &fencing.awaited {
            let fence = Fence { host: cx.config.host, below: fencing.below, birth, term };
            let guardians = if widely { cx.config.placement.guardians(birth) } else { &[] };
            [guardians, &[birth]].concat().into_iter().for_each(|host| cx.send(host, fence));
        }
    }

    pub fn handle_fence(&mut self, cx: &mut Context, asker: HostId, fence: Fence) {
        let Some(ledger) = cx.replicas.ledger(fence.birth) else { return };
        if ledger.term() > fence.term {
            cx.out.count("fences_by_closed_terms");
            answer(cx, asker, fence);
        } else if fence.birth != cx.config.host {
            cx.send(fence.birth, fence);
            cx.replicas.doubt(cx.now, fence.birth, &mut cx.out);
        } else if self.has_opened() && self.term == fence.term {
            let below = self.fences.0.entry(fence.host).or_default();
            *below = fence.below.max(*below);
            self.forces.push(cx.replicas.force(), Proved::Fence { asker, fence });
            cx.out.count("fences_in_memory");
        }
    }

    pub fn handle_fenced(&mut self, cx: &mut Context, fenced: Fenced) {
        let Fence { host, below, birth, .. } = fenced.fence;
        if host != cx.config.host {
            if host < cx.config.placement.hosts() {
                cx.send(host, fenced);
            }
        } else if let Some(fencing) = self.fencing.as_mut().filter(|it| it.below == below)
            && fencing.awaited.remove(&birth).is_some()
        {
            fencing.collected.extend(fenced.held);
            if fencing.awaited.is_empty() {
                restore(cx, std::mem::take(&mut fencing.collected));
                self.forces.push(cx.replicas.force(), Proved::Collected);
            }
        }
    }
}

/// No decision that rests on the fenced votes can still reach this ledger.
pub(super) fn answer(cx: &mut Context, asker: HostId, fence: Fence) {
    let Some(ledger) = cx.replicas.ledger(fence.birth) else { return };
    let held = ledger.held_for(fence.host, fence.below);
    let held = held.filter(|held| ledger.outcome(held.txn) != Outcome::Undecided);
    let fenced = Fenced { fence, held: held.cloned().collect() };
    cx.send(asker, fenced);
}

/// Writes the redo that the log lost, under the numbers that it had, with void records in the gaps.
/// That keeps the order of commits, and lets a run that is cut short here be repeated.
fn restore(cx: &mut Context, collected: Vec<Held>) {
    let ledger = cx.replicas.ledger(cx.config.host).expect("an open host has its ledger");
    let births: Vec<_> = ledger.trusted().keys().copied().collect();
    let mut ends: BTreeMap<_, _> =
        ledger.streams().iter().map(|(server, stream)| (server.clone(), stream.next)).collect();
    let mut redo: Vec<_> = collected.iter().flat_map(|held| &held.redo).collect();
    redo.sort_by_key(|record| record.lsn);
    for record in redo {
        let Some(next) = ends.get_mut(&record.server).filter(|next| **next <= record.lsn) else {
            continue;
        };
        for lsn in std::mem::replace(next, record.lsn.saturating_add(1))..record.lsn {
            let gap = Data { server: record.server.clone(), lsn, void: true, ..Data::default() };
            cx.replicas.write(gap.into());
            cx.out.count("gaps_filled");
        }
        cx.replicas.write(record.clone().into());
        cx.out.count("redo_collected");
    }
    for Held { txn, .. } in collected {
        cx.replicas.write(Ended { txn, committed: true }.into());
    }
    births.into_iter().for_each(|birth| cx.replicas.write(Trust { birth, term: 0 }.into()));
}
