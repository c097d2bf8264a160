//! The birth group's side: it answers fences, and holds the parts of other hosts until they have forced their ends.
//!
//! A fence is answered once no further decision can rest on the fenced ballots. The birth host logs the fence as
//! [news](crate::news), and any replica whose ledger has that can answer. So can a guardian that leads in the birth
//! host's place, if a majority confirms that after the fence came: every transaction that was born there has ended.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId, Stamp, TxnId,
    peer::{AskSettled, Fence, Fenced, Settled},
    record::{NewsRow, Released},
};
use prost::Message;
use rustc_hash::FxHashMap;

use super::relay::{self, Relay};
use crate::{
    State, Time,
    context::Context,
    replica::{Takeover, Ticket},
};

/// A host says what it has settled with each of its ballots. It is asked if it has had no occasion to for this long.
const ASK_INTERVAL: Duration = Duration::from_secs(4);
/// Or for this long, while this host keeps committing. In a wide fleet two hosts seldom meet, and to ask sooner would
/// cost most transactions a question to each of their hosts.
const ASK_INTERVAL_BUSY: Duration = Duration::from_secs(120);

/// A host with many open votes leaves that out of its ballots. So all are asked when the parts have grown by this much.
const ASK_BYTES: usize = 1 << 20;

/// An asker that still waits has repeated its fence by then.
const LEADERLESS_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Custodian {
    has_opened: bool,
    /// By group, fenced host and asker: the latest fence that waits, who brought it, and for what it waits.
    postponed: BTreeMap<[HostId; 3], (HostId, Fence, Awaited)>,
    /// By the same key: a fence for which the guardians are to take over, who brought it, and when.
    leaderless: BTreeMap<[HostId; 3], (HostId, Fence, Time)>,
    /// The latest release that has been written for each host.
    released: FxHashMap<HostId, Stamp>,
    /// The transaction of each host's first part, at the last look, and the look that first found it.
    oldest: BTreeMap<HostId, (TxnId, Time)>,
    /// The latest transaction that any look has found.
    newest: Option<TxnId>,
    look_at: Option<Time>,
    /// The least size of all parts since their hosts were last asked because of it.
    least_bytes: usize,
}

#[derive(Clone, Copy)]
enum Awaited {
    Force(Ticket),
    Takeover(Takeover),
}

impl Custodian {
    pub fn handle_opened(&mut self) {
        self.has_opened = true;
    }

    pub fn handle_fence(
        &mut self,
        cx: &mut Context,
        relay: &mut Relay,
        from: HostId,
        mut fence: Fence,
    ) {
        let (Fence { host, term, birth, .. }, is_early) =
            (fence, fence.is_early.take() == Some(true));
        if host.max(birth) >= cx.config.placement.hosts() {
            return;
        }
        cx.share_roster(from, birth);
        let is_logged = |cx: &Context| {
            cx.replicas
                .ledger(birth)
                .is_some_and(|it| it.news().term(host) >= term || planted!("stale-replica-answers"))
        };
        if cx.replicas.is_dissolved(birth) || is_logged(cx) {
            return answer(cx, relay, from, fence);
        }
        let key = [birth, host, fence.collector()];
        if let Some(waiting) = self.postponed.get_mut(&key).filter(|it| is_same(it.1, fence)) {
            waiting.0 = from;
        } else if birth == cx.config.host && self.has_opened {
            if !planted!("fence-unheeded") {
                cx.news.learn(&NewsRow { host, term, dead: Vec::new() }, &mut cx.replicas);
            }
            self.postponed.insert(key, (from, fence, Awaited::Force(cx.replicas.force())));
        } else if let Some(takeover) = cx.replicas.confirm_takeover(cx.now, birth, &mut cx.out) {
            self.postponed.insert(key, (from, fence, Awaited::Takeover(takeover)));
        } else if !is_early && cx.replicas.guardians(birth).contains(&cx.config.host) {
            // Either the birth host answers, or a guardian takes over. The asker may reach neither, and in a small
            // fleet has no other relay to try.
            for member in cx.who_answers_for(birth, true) {
                if member != cx.config.host && !relay::is_used(cx) {
                    cx.send(member, Fence { is_early: Some(true), ..fence });
                }
            }
            cx.replicas.doubt(cx.now, birth, &mut cx.out);
            self.leaderless.insert(key, (from, fence, cx.now));
        }
    }

    pub fn handle_settled(&mut self, cx: &mut Context, host: HostId, settled: &Settled) {
        let Settled { birth, position, ref except, after_term } = *settled;
        if birth != cx.config.host
            || !self.has_opened
            || self.released.get(&host) >= Some(&position)
        {
            return;
        }
        let released = Released { host, position, except: except.clone(), after_term };
        // A record must fit a segment. The parts are released later, when that host is in doubt about fewer.
        if released.encoded_len() <= cx.config.record_bytes_max()
            && cx.replicas.own_ledger().held().released_by(&released).next().is_some()
            && !planted!("never-released")
        {
            self.released.insert(host, position);
            cx.replicas.write(released.into());
            cx.out.count("releases");
        }
    }

    fn answer_fences(&mut self, cx: &mut Context, relay: &mut Relay) {
        self.leaderless.retain(|_, (.., at)| cx.now.since(*at) < LEADERLESS_TIME_MAX);
        let led = self.leaderless.extract_if(.., |&[birth, ..], _| cx.replicas.leads(birth));
        for (_, (from, fence, _)) in Vec::from_iter(led) {
            self.handle_fence(cx, relay, from, fence);
        }
        self.postponed.retain(|_, &mut (from, fence, awaited)| {
            let is_done = match awaited {
                Awaited::Force(ticket) => {
                    Some(ticket <= cx.replicas.forced() || planted!("fence-before-decision"))
                }
                Awaited::Takeover(takeover) => cx.replicas.is_confirmed(takeover),
            };
            if is_done == Some(true) {
                cx.out.count(if fence.birth == cx.config.host {
                    "fences_logged"
                } else {
                    "fences_by_takeover"
                });
                answer(cx, relay, from, fence);
            }
            is_done == Some(false)
        });
    }

    pub fn flush(&mut self, cx: &mut Context, relay: &mut Relay) {
        if cx.runs(self.leaderless.is_empty() && self.postponed.is_empty()) {
            self.answer_fences(cx, relay);
        }
        if self.look_at.take_if(|at| *at <= cx.now).is_some() {
            self.ask_the_quiet(cx);
        }
        let held = cx.replicas.own_ledger().held();
        self.least_bytes = self.least_bytes.min(held.bytes());
        if self.has_opened && held.bytes() > 0 {
            self.look_at.get_or_insert(cx.now + ASK_INTERVAL.min(cx.config.trust_idle));
        }
        if self.has_opened && held.bytes() >= self.least_bytes + ASK_BYTES {
            self.least_bytes = held.bytes();
            for host in BTreeSet::from_iter(held.iter().map(|part| part.host)) {
                ask_settled(cx, host);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.look_at
    }

    fn ask_the_quiet(&mut self, cx: &mut Context) {
        let (before, mut is_busy) = (std::mem::take(&mut self.oldest), false);
        for part in cx.replicas.own_ledger().held().iter() {
            self.oldest.entry(part.host).or_insert_with(|| {
                let same = before.get(&part.host).filter(|(txn, _)| *txn == part.txn);
                same.copied().unwrap_or((part.txn, cx.now))
            });
            is_busy |= self.newest < Some(part.txn);
            self.newest = self.newest.max(Some(part.txn));
        }
        // A release may have missed a part that was applied after it, or was an exception.
        self.released.clear();
        let patience = if is_busy { ASK_INTERVAL_BUSY } else { Duration::ZERO };
        for (&host, &(_, seen_at)) in &self.oldest {
            if cx.now.since(seen_at) > patience {
                ask_settled(cx, host);
            }
        }
    }
}

/// A removed host may run on, and would take a commit that lacks its part for an abort of that part. So its parts
/// stay until their transactions are forgotten.
fn ask_settled(cx: &mut Context, host: HostId) {
    if cx.config.placement.state(host).is_some_and(|it| it != State::Removed) {
        cx.send(host, AskSettled {});
    }
}

fn is_same(one: Fence, other: Fence) -> bool {
    one == Fence { bytes_max: one.bytes_max, ..other }
}

/// A page is at most about as large as a step of any other copying.
fn answer(cx: &mut Context, relay: &mut Relay, to: HostId, mut fence: Fence) {
    cx.news.learn_from_ledger(fence.birth, &mut cx.replicas);
    let page_bytes = (cx.config.segment_bytes as usize / 8).min(1 << 20);
    let page_bytes =
        fence.bytes_max.take().map_or(page_bytes, |it| (it as usize).clamp(1, page_bytes));
    let held = cx.replicas.ledger(fence.birth).map(|ledger| ledger.held());
    let (mut parts, mut bytes, mut has_more) = (Vec::new(), 0, false);
    for next in held.into_iter().flat_map(|held| held.of_host(fence.host, fence.after)) {
        has_more = bytes >= page_bytes;
        if has_more {
            break;
        }
        bytes += next.encoded_len();
        parts.push(next.clone());
    }
    cx.out.add("fence_pages", has_more.into());
    relay.send_answer(cx, to, Fenced { fence, parts, has_more, news: None });
}
