//! What a branch knows of the other hosts of its transaction: who is below it, on whose locks it rests, which calls
//! it has exchanged with each, and the ballots that they have sent.

use std::collections::BTreeSet;

use amalgam_wire::{
    Abort, HostId, Reason, Stamp, TxnId, inspect,
    inspect::Polling,
    peer::{Audit, Ballot, Call, Commit, Finish, HostTerm, Prepare},
};

use super::{Callee, Calls, accounts::Accounts, ballots::Ballots};
use crate::{context::TxnContext, ledger::News, txn::causes::lost_its_part};

/// Each level that Prepare goes down takes two round trips and a force.
const LEVELS_MAX: usize = 4;
/// A branch that has seen more audits forgets them once it passes none on. That can only make it repeat one.
const AUDITS_KEPT: usize = 4096;

#[derive(Default)]
pub(crate) struct Tree {
    subordinates: Vec<Subordinate>,
    /// The hosts whose locks its work may depend on, each with the term in which it granted them.
    rests_on: Vec<HostTerm>,
    accounts: Accounts,
    /// The audits that it has passed on, by the host and the number of each.
    audits: BTreeSet<(HostId, u64)>,
    ballots: Ballots,
}

#[derive(Clone, Copy)]
struct Subordinate {
    host: HostId,
    stamp: Stamp,
    /// It owes an answer to Prepare, or to a Commit that wants one.
    is_awaited: bool,
    /// It is far below the root, and counts as its subordinate only until it has answered Prepare.
    is_distant: bool,
}

/// Calls and returns.
impl Tree {
    /// For the next transaction of a chain. Only `hosts` have locks to leave: any other subordinate has joined by a late call.
    pub fn for_heir(&self, hosts: Option<&[HostId]>, is_root: bool) -> Self {
        let has_locks =
            |below: &&Subordinate| hosts.is_none_or(|hosts| hosts.contains(&below.host));
        Self {
            subordinates: self.subordinates.iter().filter(has_locks).copied().collect(),
            rests_on: if planted!("heir-rests-on-nothing") {
                Vec::new()
            } else {
                self.rests_on.clone()
            },
            ballots: if is_root { self.ballots.without_votes() } else { Ballots::default() },
            ..Self::default()
        }
    }

    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    pub fn ballots(&self) -> &Ballots {
        &self.ballots
    }

    /// For the message or the decision that takes them.
    pub fn ballots_mut(&mut self) -> &mut Ballots {
        &mut self.ballots
    }

    /// Another host calls. False if that is a repeat, or was overtaken by a later call.
    pub fn take_call(&mut self, from: HostId, call: &Call) -> bool {
        let is_new = self.accounts.take(from, call);
        if is_new && !planted!("calls-rest-on-nothing") {
            call.rests_on.iter().for_each(|&it| self.rest_on(it));
        }
        is_new
    }

    /// Returns the digest of the calls to that host, up to this one.
    pub fn make_call(&mut self, to: HostId, call: &Call) -> u32 {
        self.accounts.make(to, call)
    }

    /// Takes in the ballots of a return or a vote, which is proved.
    pub fn take_ballots(
        &mut self,
        cx: &mut TxnContext,
        birth: HostId,
        calls: &Calls,
        from: HostId,
        ballots: Vec<Ballot>,
    ) -> Result<(), Abort> {
        let (host, mut result) = (cx.config.host, Ok(()));
        for ballot in ballots.into_iter().filter(|ballot| ballot.host != host) {
            let Ballot { host: voter, branch: stamp, .. } = ballot;
            if voter == from
                && ballot.superior == Some(host)
                && self.subordinates.iter().all(|it| it.host != from)
            {
                self.subordinates.push(Subordinate {
                    host: from,
                    stamp,
                    is_awaited: false,
                    is_distant: false,
                });
            }
            if !planted!("ballots-rest-on-nothing") {
                self.rest_on(HostTerm { host: voter, term: ballot.position.term });
            }
            let is_confirmed = ballot.taken.iter().filter(|it| it.host == host).all(|&told| {
                let made = calls.get(told.last).filter(|it| it.callee == Callee::Peer(voter));
                self.accounts.confirm(voter, told, made.map(|it| it.digest))
                    || planted!("no-accounting")
            });
            // The root's ballot is only for its accounts.
            let is_same_branch =
                voter == birth || self.ballots.merge(ballot) || planted!("half-a-branch");
            if !is_confirmed || !is_same_branch {
                cx.out.count("branches_lost_between_calls");
                result = Err(lost_its_part(voter));
            }
        }
        result = result.and(self.ballots.limit_size(cx.config));
        if let Some((one, other)) = self.ballots.uncompared_pair(host, cx.uncompared()) {
            let why = format!(
                "host {one} has restarted, and has yet to compare its log with host {other}"
            );
            result = result.and(Err(Abort::new(Reason::Failure, &why)));
            cx.mediate(one, other, from);
        }
        result
            .and(self.closed_term(cx.news.table()).map_or(Ok(()), |host| Err(lost_its_part(host))))
    }

    /// At the root: whether every call that any host has taken is confirmed by its caller.
    pub fn is_accounted_for(&self, root: HostId) -> bool {
        self.ballots.are_accounted_for(root, &self.accounts)
    }

    /// The hosts that an audit must go on to: none if it has passed here before. It `is_idle` with no call to another host.
    pub fn spread_audit(
        &mut self,
        audit: Option<Audit>,
        is_idle: bool,
    ) -> impl Iterator<Item = HostId> {
        if self.audits.len() > AUDITS_KEPT && is_idle {
            self.audits.clear();
        }
        let is_new = audit.is_some_and(|it| self.audits.insert((it.host, it.number)));
        let neighbours = self.accounts.work_taken.iter().chain(&self.accounts.confirmed);
        neighbours.filter(move |_| is_new).map(|it| it.host)
    }

    /// The hosts that it has called, and the subordinates that it has inherited.
    pub fn callees_so_far(&self) -> impl Iterator<Item = HostId> {
        let inherited = self.subordinates.iter().map(|below| below.host);
        self.accounts
            .callees()
            .chain(inherited.filter(|&it| self.accounts.callees().all(|host| host != it)))
    }
}

/// Locks.
impl Tree {
    pub fn rests_on(&self) -> &[HostTerm] {
        &self.rests_on
    }

    pub fn rest_on(&mut self, new: HostTerm) {
        match self.rests_on.iter_mut().find(|known| known.host == new.host) {
            Some(known) => known.term = known.term.min(new.term),
            None => self.rests_on.push(new),
        }
    }

    /// A host on whose locks it rests, and that has closed the term in which it granted them.
    pub fn closed_term(&self, news: &News) -> Option<HostId> {
        self.rests_on.iter().find(|it| it.term < news.term(it.host)).map(|it| it.host)
    }
}

/// Votes, and the outcome.
impl Tree {
    pub fn subordinates(&self) -> impl Iterator<Item = HostId> {
        self.subordinates.iter().map(|below| below.host)
    }

    /// Those that owe an answer.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.subordinates.iter().filter(|below| below.is_awaited).map(|below| below.host)
    }

    pub fn awaits_subordinates(&self) -> bool {
        self.subordinates.iter().any(|below| below.is_awaited)
    }

    /// The hosts that have not voted, and all between them and the root.
    pub fn unvoted(&self) -> Vec<HostId> {
        self.ballots.paths_to(|ballot| ballot.vote.is_none())
    }

    /// At the root: picks those of `hosts` that it will ask directly, because they are far below it.
    pub fn adopt_distant(&mut self, cx: &mut TxnContext, hosts: &[HostId]) -> Vec<HostId> {
        let mut distant = Vec::new();
        for (host, stamp) in self.ballots.every_nth_level(hosts, LEVELS_MAX) {
            // The links of the tree may work although this one does not.
            if host < cx.config.placement.hosts() && !cx.peers.is_down(cx.now, host) {
                self.subordinates.push(Subordinate {
                    host,
                    stamp,
                    is_awaited: false,
                    is_distant: true,
                });
                distant.push(host);
            }
        }
        distant
    }

    /// Passes a Prepare on to those of its subordinates that it names.
    pub fn send_prepare(&mut self, cx: &mut TxnContext, prepare: &Prepare) {
        let is_asked = |it: &&mut Subordinate| {
            prepare.hosts.contains(&it.host) && it.is_distant == prepare.distant.contains(&it.host)
        };
        for below in self.subordinates.iter_mut().filter(is_asked) {
            below.is_awaited = true;
            cx.send(below.host, Prepare { branch: below.stamp, ..prepare.clone() });
        }
    }

    /// False if no answer was awaited from that host.
    pub fn take_answer(&mut self, from: HostId) -> bool {
        let below = self.subordinates.iter_mut().find(|below| below.host == from);
        below.is_some_and(|below| std::mem::take(&mut below.is_awaited))
    }

    /// The same for an answer to Prepare, after which a distant host is a subordinate no more.
    pub fn take_voter(&mut self, from: HostId) -> bool {
        let was_awaited = self.take_answer(from);
        if was_awaited {
            self.subordinates.retain(|it| it.is_awaited || !it.is_distant);
        }
        was_awaited
    }

    pub fn send_commit(&mut self, cx: &mut TxnContext, txn: TxnId, ballots: &[u32], delayed: bool) {
        for below in &mut self.subordinates {
            below.is_awaited = true;
            cx.send(below.host, Commit { txn, delayed, ballots: ballots.into(), news: None });
        }
    }

    pub fn send_finish(&self, cx: &mut TxnContext, txn: TxnId) {
        self.subordinates().for_each(|host| cx.send(host, Finish { txn }));
    }

    /// They will not hear the outcome from this branch.
    pub fn disown_subordinates(&mut self) {
        self.subordinates.clear();
    }

    pub fn describe(&self, is_late: bool) -> Vec<inspect::Subordinate> {
        let answered = if is_late { Polling::Agreed } else { Polling::NotAsked };
        let describe = |below: &Subordinate| {
            let polling = if below.is_awaited { Polling::Asked } else { answered };
            inspect::Subordinate { host: below.host, polling: polling.into() }
        };
        self.subordinates.iter().map(describe).collect()
    }
}
