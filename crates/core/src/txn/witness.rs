//! Checking that a subordinate is the current copy of its host, while it is asked for its vote.
//!
//! An old copy that was replaced knows nothing of what its successor has written since, so its read
//! locks and its volatile state prove nothing. It could ask its own guardians before it votes, but
//! that is a round trip more. So its superior asks them instead, at the same time as it asks for
//! the vote. A successor passes the gate only once enough guardians know it that one of any
//! majority does. If none of those knows one now, when every lock has been taken, there was none.
//!
//! That holds within one epoch. So the witnesses are the guardians of the subordinate's own epoch,
//! and neither they nor it may hold a handover: a later epoch would have had to reach one of them.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId, TxnId,
    peer::{Replaced, Witness, Witnessed},
};

use super::{
    Manager,
    branch::Branch,
    call::{lost_its_part, unreachable},
};
use crate::{Time, context::Context, hedge::Hedge, peers::Health};

/// A question that may have been lost is repeated no sooner, or a slow network would get slower.
const REPEAT_INTERVAL: Duration = Duration::from_millis(100);

/// The question about one subordinate, until enough of its guardians have answered.
pub(super) struct Hearing {
    ward: HostId,
    incarnation: u64,
    epoch: Option<u64>,
    since: Time,
    repeat_at: Time,
    /// The guardians that have yet to answer, those that were asked first.
    silent: Vec<HostId>,
    missing: usize,
}

/// Only as many guardians are asked as must answer, until an answer is late.
#[derive(Default)]
pub(super) struct Hearings {
    hedge: Hedge,
    due: VecDeque<(Time, TxnId)>,
}

impl Hearings {
    pub fn wake_at(&self) -> Option<Time> {
        self.due.front().map(|&(due, _)| due)
    }

    /// Asks the guardians of a subordinate, unless too few of them look well from here. Nor does it
    /// wait for a handshake: the subordinate has its links to them already.
    pub fn open(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        ward: HostId,
        incarnation: u64,
        epoch: Option<u64>,
    ) -> Option<Hearing> {
        if epoch.unwrap_or(0) != cx.replicas.epoch(ward) {
            cx.out.count("witnesses_unknown");
            cx.replicas.compare_epochs(ward, ward, epoch.unwrap_or(0), &mut cx.out);
            return None;
        }
        let mut silent = cx.replicas.guardians(ward).to_vec();
        if silent.iter().any(|&host| host >= cx.config.placement.hosts()) {
            return None;
        }
        silent.sort_by_key(|&host| {
            (host != cx.config.host, cx.peers.is_stranger(host), cx.peers.is_suspect(host))
        });
        let missing = silent.len().div_ceil(2);
        let worst = *silent[..missing].last()?;
        if cx.peers.is_stranger(worst) {
            cx.peers.miss(cx.now, worst);
            return None;
        }
        if cx.peers.health(worst) != Health::Fine {
            return None;
        }
        silent[..missing]
            .iter()
            .for_each(|&host| cx.send(host, Witness { txn, ward, incarnation, epoch }));
        self.due.push_back((cx.now + self.hedge.delay(), txn));
        Some(Hearing {
            ward,
            incarnation,
            epoch,
            since: cx.now,
            repeat_at: cx.now,
            silent,
            missing,
        })
    }
}

impl Manager {
    pub fn handle_witness(&self, cx: &mut Context, from: HostId, witness: Witness) {
        let Witness { txn, ward, incarnation, .. } = witness;
        cx.replicas.compare_epochs(from, ward, witness.epoch(), &mut cx.out);
        if cx.replicas.epoch(ward) > witness.epoch() {
            cx.out.count("witnesses_moved_on");
            return cx.send(from, Replaced { txn, ward });
        }
        let Some(latest) = cx.replicas.incarnation_of(ward, witness.epoch()) else { return };
        if latest <= incarnation {
            cx.send(from, Witnessed { txn, ward, incarnation });
        } else {
            cx.out.count("witness_refused");
            cx.send(from, Replaced { txn, ward });
        }
    }

    /// An old copy that only reads would never hear of its successor, and would spoil every
    /// transaction that reaches it. So it is told to ask its group, whose answer stops it.
    pub fn handle_replaced(&mut self, cx: &mut Context, replaced: Replaced) {
        let Replaced { txn, ward } = replaced;
        if ward == cx.config.host {
            cx.replicas.confirm();
        } else if let Some(branch) = self.branches.get(&txn)
            && branch.hearings.iter().any(|hearing| hearing.ward == ward)
        {
            cx.send(ward, replaced);
            self.fail(cx, txn, lost_its_part(ward));
        }
    }

    pub fn handle_witnessed(&mut self, cx: &mut Context, from: HostId, witnessed: Witnessed) {
        let Witnessed { txn, ward, incarnation } = witnessed;
        let Some(branch) = self.branches.get_mut(&txn) else { return };
        let is_it = |it: &Hearing| (it.ward, it.incarnation) == (ward, incarnation);
        let Some(at) = branch.hearings.iter().position(is_it) else { return };
        let hearing = &mut branch.hearings[at];
        hearing.missing -= hearing.silent.extract_if(.., |host| *host == from).count();
        if hearing.missing == 0 {
            self.hearings.hedge.note(cx.now.since(hearing.since));
            branch.hearings.swap_remove(at);
            self.advance(cx, txn);
        }
    }

    pub(super) fn hedge_hearings(&mut self, cx: &mut Context) {
        while let Some(&(due, txn)) = self.hearings.due.front() {
            if self.branches.get(&txn).is_some_and(|branch| !branch.hearings.is_empty()) {
                if cx.now < due {
                    return;
                }
                cx.out.count("witness_hedges");
                self.ask_all_witnesses(cx, txn);
            }
            self.hearings.due.pop_front();
        }
    }

    /// Asks all that are silent, and gives up if too many of them are down.
    pub(super) fn ask_all_witnesses(&mut self, cx: &mut Context, txn: TxnId) {
        let hopeless = self.branches.get_mut(&txn).and_then(|branch| branch.ask_all_witnesses(cx));
        if let Some(host) = hopeless {
            self.fail(cx, txn, unreachable(host));
        }
    }
}

impl Branch {
    fn ask_all_witnesses(&mut self, cx: &mut Context) -> Option<HostId> {
        for hearing in &mut self.hearings {
            let Hearing { ward, incarnation, epoch, ref silent, missing, .. } = *hearing;
            let (down, up): (Vec<_>, Vec<_>) = silent
                .iter()
                .partition(|&&host| cx.peers.watch(cx.now, host, self.since) == Health::Down);
            if up.len() < missing {
                return down.first().copied();
            }
            if hearing.repeat_at <= cx.now {
                hearing.repeat_at = cx.now + REPEAT_INTERVAL;
                let witness = Witness { txn: self.txn, ward, incarnation, epoch };
                up.into_iter().for_each(|host| cx.send(host, witness));
            }
        }
        None
    }
}
