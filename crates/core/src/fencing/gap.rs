//! A host whose log may have a gap: it keeps its stores closed until its replicas or the birth groups have closed that.
//!
//! Every step can be repeated. The ledger shows the gap until its end is forced, and until then no birth host hears
//! that it may drop any part.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Fence, Fenced},
    record::{Part, Witnesses},
};

use super::{
    relay::{self, Relay},
    restore,
};
use crate::{
    Fatal, Output, Time,
    context::Context,
    replica::{Memory, Ticket},
    servers::ServerId,
    txn::Manager,
};

/// How long the replicas have to show that they remember, before the fence begins too.
const MEMORY_PATIENCE: Duration = Duration::from_millis(100);
/// A group that has not answered is asked again after half of the time so far, within these bounds.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(100);
const ASK_INTERVAL_MAX: Duration = Duration::from_millis(400);
/// A fence that takes longer says in the log whom it waits for, and repeats that as often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Gap {
    closed: Vec<ServerId>,
    open: Option<Open>,
}

struct Open {
    term: u64,
    /// Once this is done, the ledger has all that this run has written in earlier terms.
    force: Ticket,
    since: Time,
    fencing: Option<Collection>,
}

struct Collection {
    groups: Vec<HostId>,
    /// What each group has yet to answer.
    awaited: BTreeMap<HostId, Fence>,
    parts: Vec<Part>,
    ask_at: Time,
    warn_at: Time,
}

impl Gap {
    /// The host leads its group in a new term.
    pub fn handle_opened(&mut self, cx: &mut Context, term: u64) {
        let ledger = cx.replicas.own_ledger();
        if !ledger.has_gap() {
            return self.open_stores(cx);
        }
        let had_votes = ledger.witnesses().is_none_or(Witnesses::with_votes);
        if self.closed.is_empty() && had_votes && !planted!("open-before-fence") {
            for (name, _) in ledger.streams().iter().filter(|(_, stream)| stream.coordinator_log) {
                let server = cx.servers.intern(name);
                cx.servers.keep_closed(server);
                self.closed.push(server);
            }
        }
        self.open = Some(Open { term, force: cx.replicas.force(), since: cx.now, fencing: None });
    }

    /// The birth hosts whose groups have yet to answer.
    pub fn awaited(&self) -> Vec<HostId> {
        self.fencing().map_or(Vec::new(), |it| it.awaited.keys().copied().collect())
    }

    /// Takes one page of an answer.
    pub fn handle_fenced(&mut self, cx: &mut Context, relay: &mut Relay, page: Fenced) {
        let Some(Open { fencing: Some(fencing), since, .. }) = &mut self.open else {
            return;
        };
        let is_it = |it: &&mut Fence| **it == page.fence || planted!("answer-to-an-old-fence");
        let Some(fence) = fencing.awaited.get_mut(&page.fence.birth).filter(is_it) else { return };
        match page.parts.last().filter(|_| page.has_more && !planted!("first-page-only")) {
            Some(last) => {
                fence.after = Some(last.txn);
                relay.ask(cx, *fence, *since, false);
            }
            None => drop(fencing.awaited.remove(&page.fence.birth)),
        }
        fencing.parts.extend(page.parts);
    }

    pub fn flush(&mut self, cx: &mut Context, relay: &mut Relay, txns: &mut Manager) {
        let Some(open) = self.open.as_mut().filter(|it| it.term == cx.replicas.own_ledger().term())
        else {
            return;
        };
        let (term, is_upgraded) = (open.term, !cx.replicas.own_ledger().trusted().is_empty());
        let memory = if is_upgraded { Memory::Lost } else { cx.replicas.memory() };
        if memory == Memory::Whole
            || self.closed.is_empty() && !planted!("open-before-fence")
            || planted!("no-fence")
        {
            cx.out.count("gaps_closed_by_memory");
            return self.end(cx, term);
        }
        if memory == Memory::Unknown && cx.now.since(open.since) < MEMORY_PATIENCE {
            return;
        }
        let fencing = open.fencing.get_or_insert_with(|| Collection::begin(cx, relay, term));
        fencing.repeat(cx, relay, open.since);
        if fencing.awaited.is_empty() && open.force <= cx.replicas.forced() {
            let Collection { groups, parts, .. } = open.fencing.take().expect("it was just used");
            let missing = restore::missing(cx, &parts);
            if !missing.is_empty()
                && self.closed.iter().any(|&server| cx.servers[server].has_started())
            {
                tracing::error!(
                    "this machine has been rolled back, and its stores have missed commits"
                );
                self.open = None;
                return cx.out.push(Output::Stop(Fatal::Overruled));
            }
            txns.handle_fenced(cx, term, &groups, &parts);
            restore::log(cx, missing);
            restore::log_unnamed(cx, txns, parts);
            cx.out.count("gaps_closed_by_fence");
            tracing::info!("every birth group has answered");
            self.end(cx, term);
        }
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Time> {
        let open = self.open.as_ref().filter(|it| it.term == cx.replicas.own_ledger().term())?;
        match &open.fencing {
            None => Some(open.since + MEMORY_PATIENCE),
            Some(fencing) => (!fencing.awaited.is_empty()).then_some(fencing.ask_at),
        }
    }

    fn fencing(&self) -> Option<&Collection> {
        self.open.as_ref()?.fencing.as_ref()
    }

    /// Whatever the stores do next is forced behind this record.
    fn end(&mut self, cx: &mut Context, term: u64) {
        cx.replicas.write(Witnesses { term, ..Witnesses::default() }.into());
        cx.replicas.force();
        self.open_stores(cx);
    }

    fn open_stores(&mut self, cx: &mut Context) {
        self.open = None;
        self.closed.drain(..).for_each(|server| cx.servers.let_open(server));
    }
}

impl Collection {
    fn begin(cx: &mut Context, relay: &mut Relay, term: u64) -> Self {
        let (host, ledger) = (cx.config.host, cx.replicas.own_ledger());
        let births = ledger
            .news()
            .hosts()
            .chain(ledger.trusted().keys().copied())
            .filter(|&birth| birth != host);
        let fence = |birth| (birth, Fence { host, term, birth, ..Fence::default() });
        let awaited: BTreeMap<_, _> = births.map(fence).collect();
        awaited.values().for_each(|&fence| relay.ask(cx, fence, cx.now, false));
        let (ask_at, warn_at) = (next_ask(cx, cx.now), cx.now + WARNING_INTERVAL);
        Self {
            groups: awaited.keys().copied().collect(),
            awaited,
            parts: Vec::new(),
            ask_at,
            warn_at,
        }
    }

    fn repeat(&mut self, cx: &mut Context, relay: &mut Relay, since: Time) {
        if self.ask_at <= cx.now {
            self.ask_at = next_ask(cx, since);
            self.awaited.values().for_each(|&fence| relay.ask(cx, fence, since, true));
        }
        if self.warn_at <= cx.now {
            self.warn_at = cx.now + WARNING_INTERVAL;
            let groups = Vec::from_iter(self.awaited.keys().take(16));
            tracing::warn!(?groups, "servers stay closed until these hosts' groups answer");
        }
    }
}

fn next_ask(cx: &Context, since: Time) -> Time {
    let least = if relay::is_used(cx) { ASK_INTERVAL_MAX } else { ASK_INTERVAL_MIN };
    cx.now + (cx.now.since(since) / 2).clamp(least, ASK_INTERVAL_MAX)
}
