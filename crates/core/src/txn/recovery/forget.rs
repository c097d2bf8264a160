//! Forgetting which old transactions committed.
//!
//! A prepared branch that hears "forgotten" aborts, so a commit may be forgotten only when no host
//! can be in doubt about it. Nobody acknowledges single outcomes. Instead, a few times a day, the
//! birth host asks every host whether it is in doubt about any id below a certain one, a
//! *milestone*. While some host does not answer, nothing is forgotten, which costs a bit for each
//! id.
//!
//! A removed host is not asked, and may run on in doubt. So all others must agree after they have heard of
//! its removal, since from then on they do not talk to it.
//!
//! The clocks of two runs cannot be compared, so a milestone's age is measured in *running time*: each
//! milestone says how much had been added up, and the next run goes on from the last. Time that no
//! milestone has recorded is lost, which only puts the forgetting off.
//!
//! The executor of a removed host asks the same about all of that host's ids, its *estate*, and then
//! dissolves its group.
//!
//! A removed host is not asked. But if it is *unsettled*, an operator may have to finish by hand what its
//! servers had prepared in a database. Until then its estate stays, and so do the outcomes of all transactions that
//! were born before every host had heard of the removal.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId, Stamp,
    peer::{MayForget, NoDoubts},
    record::{Forget, Milestone, Unforgotten},
};

use crate::{
    Placement, State, Time,
    context::{Awaiting, TxnContext},
    replica::Ticket,
    txn::table::Table,
};

/// Milestones in one period of retention.
const MILESTONES: u32 = 8;
/// So many may wait for a slow log. Every decision waits behind them, and to leave one out only puts the forgetting off.
const UNSETTLED_MILESTONES_MAX: usize = 64;
/// Hosts are asked a few at a time, since each may need a new link.
const CANVASS_HOSTS: u32 = 8;
const CANVASS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Forgetter {
    milestone_at: Option<Time>,
    /// The batches of the milestones that may not be in the ledger yet.
    unsettled: VecDeque<u64>,
    /// When this run first opened, and the running time that its log had added up by then.
    opened_at: Time,
    earlier_running: Duration,
    /// By estate, and under none for this host's own ids.
    canvasses: BTreeMap<Option<HostId>, Canvass>,
    /// When this host was first seen to lead each estate.
    led_since: BTreeMap<HostId, Time>,
    /// This host's own answers wait for a force, and then for a confirmation.
    forces: Awaiting<Consent>,
    confirmations: Awaiting<Consent>,
    /// The last such record of this run.
    written: Option<Forget>,
}

struct Consent {
    asker: HostId,
    answer: NoDoubts,
    /// It holds only in this term of the own log. A later one may begin with a gap, or with votes that a
    /// rollback had erased here.
    term: u64,
}

struct Canvass {
    below: Stamp,
    next_host: HostId,
    ask_at: Time,
    awaited: BTreeSet<HostId>,
    /// Hosts from this one on were added later.
    hosts: u32,
    /// Those that have agreed knew of so many.
    shut_outs: u32,
}

impl Canvass {
    fn new(below: Stamp, now: Time) -> Self {
        Self { below, next_host: 0, ask_at: now, awaited: BTreeSet::new(), hosts: 0, shut_outs: 0 }
    }

    fn follow(&mut self, map: &Placement) {
        if std::mem::replace(&mut self.shut_outs, map.shut_outs()) < map.shut_outs() {
            self.hosts = 0;
        }
        self.awaited.extend(std::mem::replace(&mut self.hosts, map.hosts())..map.hosts());
        self.awaited.retain(|&host| !is_removed(map, host));
    }
}

impl Forgetter {
    /// Keeps to the rhythm of the last run, so that frequent restarts do not put it off for ever.
    pub fn schedule(&mut self, cx: &TxnContext) {
        if self.milestone_at.is_some() {
            return;
        }
        let last = milestones(cx).last().map_or(cx.now, |last| Time(last.at_us).min(cx.now));
        self.milestone_at = Some(last + cx.config.outcome_retention / MILESTONES);
        self.opened_at = cx.now;
        self.earlier_running = milestones(cx).iter().map(running_at).max().unwrap_or_default();
    }

    fn running(&self, now: Time) -> Duration {
        self.earlier_running + now.since(self.opened_at)
    }

    pub fn wake_at(&self) -> Option<Time> {
        let asking = self
            .canvasses
            .values()
            .filter(|it| it.awaited.last().is_some_and(|&last| last >= it.next_host));
        asking.map(|canvass| canvass.ask_at).chain(self.milestone_at).min()
    }

    pub fn is_idle(&self) -> bool {
        self.forces.is_empty() && self.confirmations.is_empty()
    }

    pub fn flush(&mut self, cx: &mut TxnContext, table: &Table) {
        if self.milestone_at.is_some_and(|at| at <= cx.now) {
            self.milestone_at = Some(cx.now + cx.config.outcome_retention / MILESTONES);
            self.write_milestone(cx, table);
            self.end_exceptions(cx);
            self.start_canvasses(cx, table);
        }
        for (&estate, canvass) in &mut self.canvasses {
            if cx.now < canvass.ask_at {
                continue;
            }
            canvass.ask_at = cx.now + CANVASS_INTERVAL;
            for &host in canvass.awaited.range(canvass.next_host..).take(CANVASS_HOSTS as usize) {
                canvass.next_host = host + 1;
                cx.send(host, MayForget { below: canvass.below, estate });
            }
        }
    }

    fn write_milestone(&mut self, cx: &mut TxnContext, table: &Table) {
        self.unsettled.retain(|&batch| batch > cx.log.settled_batches());
        if self.unsettled.len() >= UNSETTLED_MILESTONES_MAX {
            return;
        }
        let (below, running) = (table.oldest_unfinished(), self.running(cx.now));
        // An idle host repeats its last milestone until that is old, or a restart would lose the time.
        let first = milestones(cx).iter().find(|it| it.below == below);
        let is_aging =
            first.is_some_and(|it| running < running_at(it) + cx.config.outcome_retention);
        if is_aging || cx.log.ledger().decisions().last_mark() < below {
            let running_us = Some(running.as_micros().try_into().unwrap_or(u64::MAX));
            cx.log.append(Milestone { below, at_us: cx.now.0, running_us });
            self.unsettled.push_back(cx.log.last_batch());
        }
    }

    /// Asks again those that have not answered, or else everybody about what is old enough.
    fn start_canvasses(&mut self, cx: &mut TxnContext, table: &Table) {
        let (running, retention) = (self.running(cx.now), cx.config.outcome_retention);
        let Self { canvasses, led_since, .. } = self;
        let is_old = |milestone: &&Milestone| running_at(milestone) + retention <= running;
        if let Some(old) = milestones(cx).iter().take_while(is_old).last() {
            canvasses.entry(None).or_insert(Canvass::new(old.below, cx.now));
        }
        let estates = Vec::from_iter(cx.log.groups().estates());
        canvasses.retain(|estate, _| estate.is_none_or(|estate| estates.contains(&estate)));
        for estate in estates {
            if cx.now.since(*led_since.entry(estate).or_insert(cx.now)) >= retention {
                let all = Stamp { term: u64::MAX, sequence: u64::MAX };
                canvasses.entry(Some(estate)).or_insert(Canvass::new(all, cx.now));
            }
        }
        for estate in Vec::from_iter(canvasses.keys().copied()) {
            self.canvasses.entry(estate).and_modify(|canvass| canvass.next_host = 0);
            self.conclude_canvass(cx, table, estate);
        }
    }

    /// Agrees, unless in doubt, once the ends that this host has written can no longer be lost. While its
    /// log has a gap, it does not know all that it might be in doubt about.
    pub fn handle_may_forget(
        &mut self,
        cx: &mut TxnContext,
        table: &Table,
        from: HostId,
        ask: MayForget,
    ) {
        let MayForget { below, estate } = ask;
        let birth = estate.filter(|_| !planted!("dissolve-in-doubt")).unwrap_or(from);
        let has_old = table.born_at(birth, Stamp::default()..below).next().is_some();
        if (!cx.log.ledger().has_gap() || planted!("forget-while-fencing"))
            && (!has_old || planted!("forget-early"))
        {
            let map = &cx.config.placement;
            let shut_outs = Some(map.shut_outs()).filter(|&count| count > 0);
            let answer = NoDoubts { below, estate, hosts: map.hosts(), shut_outs };
            let term = cx.log.term();
            self.forces.push(cx.log.force(), Consent { asker: from, answer, term });
        }
    }

    pub fn handle_forced(&mut self, cx: &mut TxnContext, done: Ticket) {
        while let Some(answer) = self.forces.pop_done(done) {
            self.confirmations.push(cx.log.confirm(), answer);
        }
    }

    pub fn handle_confirmed(&mut self, cx: &mut TxnContext, done: Ticket) {
        while let Some(Consent { asker, answer, term }) = self.confirmations.pop_done(done) {
            if term == cx.log.term() || planted!("consent-outlives-its-term") {
                cx.send(asker, answer);
            }
        }
    }

    pub fn handle_no_doubts(
        &mut self,
        cx: &mut TxnContext,
        table: &Table,
        from: HostId,
        answer: NoDoubts,
    ) {
        if let Some(canvass) = self.canvasses.get_mut(&answer.estate)
            && canvass.below == answer.below
            && answer.hosts <= cx.config.placement.hosts()
            && answer.shut_outs() >= canvass.shut_outs
            && canvass.awaited.remove(&from)
            && canvass.awaited.is_empty()
        {
            self.conclude_canvass(cx, table, answer.estate);
        }
    }

    /// Forgets, if every host of the present map has agreed.
    fn conclude_canvass(&mut self, cx: &mut TxnContext, table: &Table, estate: Option<HostId>) {
        let Some(canvass) = self.canvasses.get_mut(&estate) else { return };
        canvass.follow(&cx.config.placement);
        let is_unsettled = cx.config.placement.is_unsettled();
        if !canvass.awaited.is_empty() || is_unsettled && estate.is_some() {
            return;
        }
        if let Some(estate) = estate {
            cx.dissolve(estate);
            cx.out.count("dissolutions");
        } else {
            let below = canvass.below;
            let except = is_unsettled.then(|| exceptions(cx, table, self.forgotten(cx)));
            self.write(cx, Forget { below: below.max(self.forgotten(cx).below), except });
            cx.out.count("forgettings");
        }
        self.canvasses.remove(&estate);
    }

    fn end_exceptions(&mut self, cx: &mut TxnContext) {
        let (Forget { below, except }, map) = (self.forgotten(cx), &cx.config.placement);
        if except.is_some_and(|it| it.removed.iter().all(|&host| is_removed(map, host)))
            && !map.is_unsettled()
        {
            self.write(cx, Forget { below, except: None });
        }
    }

    /// The ledger may lag. An exception for what is forgotten already would turn a commit into an abort.
    fn forgotten(&self, cx: &TxnContext) -> Forget {
        self.written.clone().unwrap_or_else(|| cx.log.ledger().decisions().forgotten())
    }

    fn write(&mut self, cx: &mut TxnContext, forget: Forget) {
        cx.log.append(self.written.insert(forget).clone());
    }
}

/// What must be kept for the unsettled hosts, just after all others have shown that they know of their removal.
fn exceptions(cx: &TxnContext, table: &Table, so_far: Forget) -> Unforgotten {
    let map = &cx.config.placement;
    let removed = Vec::from_iter((0..map.hosts()).filter(|&host| is_removed(map, host)));
    match so_far.except {
        Some(except) if removed.iter().all(|it| except.removed.contains(it)) => except,
        except => {
            let mut ranges = except.unwrap_or_default().ranges;
            ranges.extend([so_far.below, table.peek_id(cx.config.host).stamp()]);
            Unforgotten { removed, ranges }
        }
    }
}

fn is_removed(map: &Placement, host: HostId) -> bool {
    map.state(host) == Some(State::Removed)
}

/// A milestone of an earlier version has no running time, and ages from the upgrade on.
fn running_at(milestone: &Milestone) -> Duration {
    Duration::from_micros(milestone.running_us())
}

fn milestones<'a>(cx: &'a TxnContext) -> &'a [Milestone] {
    cx.log.ledger().decisions().milestones()
}
