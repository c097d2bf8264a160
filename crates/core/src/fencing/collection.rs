//! One fence at many birth groups, and the parts that their answers bring.
//!
//! A host with a [gap](super::gap) fences its own earlier terms. One that takes a service over fences those of the
//! service's former host.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    peer::{Fence, Fenced},
    record::Part,
};
use prost::Message;

use super::relay::{self, Relay};
use crate::{Time, context::Context};

/// A group that has not answered is asked again after half of the time so far, within these bounds.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(100);
const ASK_INTERVAL_MAX: Duration = Duration::from_millis(400);
/// One that has begun to answer is given more time if pages are slow, but its guardians must take over within 5 s.
const PAGE_PATIENCE_MAX: Duration = Duration::from_secs(1);
/// A fence that takes longer says in the log whom it waits for, and repeats that as often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Collection {
    /// What every group is asked.
    fence: Fence,
    /// All that have been asked.
    pub groups: Vec<HostId>,
    /// What each group has yet to answer.
    awaited: BTreeMap<HostId, Fence>,
    /// When each group that has sent a page was asked for the next.
    paging_since: BTreeMap<HostId, Time>,
    pub parts: Vec<Part>,
    since: Time,
    ask_at: Time,
    warn_at: Time,
}

impl Collection {
    /// For the terms of `host` before `term`. Somebody has waited for it `since` then.
    pub fn new(cx: &Context, host: HostId, term: u64, since: Time) -> Self {
        let asker = Some(cx.config.host).filter(|&own| own != host);
        Self {
            fence: Fence { host, term, asker, ..Fence::default() },
            groups: Vec::new(),
            awaited: BTreeMap::new(),
            paging_since: BTreeMap::new(),
            parts: Vec::new(),
            since,
            ask_at: next_ask(cx, cx.now),
            warn_at: cx.now + WARNING_INTERVAL,
        }
    }

    /// Asks those of these birth hosts' groups that it has not asked yet.
    pub fn ask(&mut self, cx: &mut Context, relay: &mut Relay, mut births: BTreeSet<HostId>) {
        self.groups.iter().chain([&self.fence.host]).for_each(|it| _ = births.remove(it));
        for birth in births {
            let fence = Fence { birth, ..self.fence };
            self.groups.push(birth);
            self.awaited.insert(birth, fence);
            // All groups answer at once, and most have little to say.
            let fence = sized(fence, cx.replicas.pager().least_bytes());
            relay.ask(cx, fence, cx.now, false);
        }
    }

    /// The birth hosts whose groups have yet to answer.
    pub fn awaited(&self) -> Vec<HostId> {
        self.awaited.keys().copied().collect()
    }

    pub fn is_complete(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Takes one page of an answer.
    pub fn handle_fenced(&mut self, cx: &mut Context, relay: &mut Relay, page: &Fenced) {
        let is_it = |it: &&mut Fence| **it == page.fence || planted!("answer-to-an-old-fence");
        let Some(fence) = self.awaited.get_mut(&page.fence.birth).filter(is_it) else { return };
        if let Some(asked_at) = self.paging_since.remove(&fence.birth) {
            cx.replicas.pager().note_page(cx.now, asked_at, Duration::ZERO, page.encoded_len());
        }
        match page.parts.last().filter(|_| page.has_more && !planted!("first-page-only")) {
            Some(last) => {
                fence.after = Some(last.txn);
                self.paging_since.insert(fence.birth, cx.now);
                let bytes = cx.replicas.pager().page_bytes(cx.now, self.paging_since.len());
                relay.ask(cx, sized(*fence, bytes), self.since, false);
            }
            None => drop(self.awaited.remove(&page.fence.birth)),
        }
        self.parts.extend_from_slice(&page.parts);
    }

    pub fn repeat(&mut self, cx: &mut Context, relay: &mut Relay) {
        if self.ask_at <= cx.now {
            self.ask_at = next_ask(cx, self.since);
            let patience =
                cx.replicas.pager().patience(cx.now).clamp(ASK_INTERVAL_MIN, PAGE_PATIENCE_MAX);
            for (birth, &fence) in &self.awaited {
                if self.paging_since.get(birth).is_none_or(|&at| cx.now.since(at) >= patience) {
                    let fence = sized(fence, cx.replicas.pager().least_bytes());
                    relay.ask(cx, fence, self.since, true);
                }
            }
        }
        if self.warn_at <= cx.now && !self.is_complete() {
            self.warn_at = cx.now + WARNING_INTERVAL;
            let groups = Vec::from_iter(self.awaited.keys().take(16));
            tracing::warn!(?groups, "servers stay closed until these hosts' groups answer");
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.is_complete()).then_some(self.ask_at)
    }
}

fn sized(fence: Fence, bytes: usize) -> Fence {
    Fence { bytes_max: Some(bytes as u32), ..fence }
}

fn next_ask(cx: &Context, since: Time) -> Time {
    let least = if relay::is_used(cx) { ASK_INTERVAL_MAX } else { ASK_INTERVAL_MIN };
    cx.now + (cx.now.since(since) / 2).clamp(least, ASK_INTERVAL_MAX)
}
