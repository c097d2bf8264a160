//! What a host does before it opens the servers that use the coordinator log: it fences its earlier
//! runs at every group that they trusted, and logs the committed redo that those groups hold.
//!
//! Every step can be repeated. The trust stays in the log, the redo keeps its LSNs, and no birth host
//! hears that it may drop any until all of it is forced.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId, Lsn, TxnId,
    peer::{Fence, Fenced},
    record::{Data, Ended, Redo},
};

use super::UNLOGGED_BYTES_MAX;
use crate::{Time, context::Context, replica::Ticket, servers::ServerId};

/// A group that has not answered is asked again after half of the time so far, within these bounds.
const ASK_INTERVAL_MIN: Duration = Duration::from_millis(100);
const ASK_INTERVAL_MAX: Duration = Duration::from_millis(400);
/// A restart that takes longer says in the log whom it waits for, and repeats that as often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// No record is smaller than eight bytes, so only the last resort, which may lose any part of a log,
/// leaves a longer gap.
const GAP_MAX: Lsn = UNLOGGED_BYTES_MAX as Lsn / 8;

#[derive(Default)]
pub(crate) struct Restart {
    /// The first term of this run.
    run: u64,
    closed: Vec<ServerId>,
    stage: Stage,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Fencing {
        /// What each group has yet to answer.
        awaited: BTreeMap<HostId, Fence>,
        redo: Vec<Redo>,
        began_at: Time,
        ask_at: Time,
        warn_at: Time,
    },
    /// What was collected is on its way to the log.
    Logging(Ticket),
}

/// What all the trusted groups held for this host.
pub(crate) struct Collected {
    pub committed: BTreeSet<TxnId>,
    /// Those of its records that the log lacks, by server and then by LSN.
    pub missing: Vec<Data>,
}

impl Restart {
    /// The host leads its group for the first time in this run.
    pub fn begin(&mut self, cx: &mut Context, run: u64) {
        self.run = run;
        let (host, ledger) = (cx.config.host, cx.replicas.own_ledger());
        if ledger.trusted().is_empty() || planted!("no-fence") {
            return cx.trust.begin(cx.now, run, &cx.replicas);
        }
        for (name, _) in ledger
            .streams()
            .iter()
            .filter(|(_, stream)| stream.coordinator_log && !planted!("open-before-fence"))
        {
            let server = cx.servers.intern(name);
            cx.servers.keep_closed(server);
            self.closed.push(server);
        }
        let fence = |(&birth, &term)| (birth, Fence { host, run, birth, term, ..Fence::default() });
        let awaited: BTreeMap<_, _> = ledger.trusted().iter().map(fence).collect();
        awaited.values().for_each(|fence| ask(cx, fence, Duration::ZERO));
        let (ask_at, warn_at) = (cx.now + ASK_INTERVAL_MIN, cx.now + WARNING_INTERVAL);
        self.stage =
            Stage::Fencing { awaited, redo: Vec::new(), began_at: cx.now, ask_at, warn_at };
    }

    /// The birth hosts whose groups have yet to answer.
    pub fn awaited(&self) -> Vec<HostId> {
        match &self.stage {
            Stage::Fencing { awaited, .. } => awaited.keys().copied().collect(),
            Stage::Idle | Stage::Logging(_) => Vec::new(),
        }
    }

    /// Takes one page of an answer. After the last of all, the caller must [`Self::log`] the result.
    pub fn handle_fenced(&mut self, cx: &mut Context, page: Fenced) -> Option<Collected> {
        let Stage::Fencing { awaited, redo, .. } = &mut self.stage else { return None };
        let fence = awaited
            .get_mut(&page.fence.birth)
            .filter(|fence| **fence == page.fence || planted!("answer-to-an-old-fence"))?;
        match page.redo.last().filter(|_| page.has_more && !planted!("first-page-only")) {
            Some(last) => {
                fence.after = Some(Redo { records: Vec::new(), ..*last });
                ask(cx, fence, Duration::ZERO);
            }
            None => drop(awaited.remove(&page.fence.birth)),
        }
        redo.extend(page.redo);
        awaited.is_empty().then(|| Collected::new(cx, std::mem::take(redo)))
    }

    /// Writes the missing records under the LSNs that they had, so that servers replay them in the
    /// order of their locks. The gaps between them held nothing that committed.
    pub fn log(&mut self, cx: &mut Context, Collected { missing, .. }: &Collected) {
        for records in missing.chunk_by(|one, next| one.server == next.server) {
            let server = &records[0].server;
            let mut next = cx.replicas.own_ledger().stream(server).map_or(0, |it| it.next);
            for record in records {
                if record.lsn - next > GAP_MAX {
                    tracing::error!(
                        server,
                        "dropping commits that lie far beyond the end of its log"
                    );
                    break;
                }
                for lsn in next..record.lsn {
                    let gap = Data { server: server.clone(), lsn, void: true, ..Data::default() };
                    cx.replicas.write(gap.into());
                    cx.out.count("gaps_filled");
                }
                cx.replicas.write(record.clone().into());
                cx.out.count("records_collected");
                next = record.lsn.saturating_add(1);
            }
        }
        for txn in BTreeSet::from_iter(missing.iter().filter_map(|record| record.txn)) {
            cx.replicas.write(Ended { txn, committed: true }.into());
        }
        self.stage = Stage::Logging(cx.replicas.force());
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        if matches!(self.stage, Stage::Logging(force) if force <= done) {
            self.stage = Stage::Idle;
            self.closed.drain(..).for_each(|server| cx.servers.let_open(server));
            cx.trust.begin(cx.now, self.run, &cx.replicas);
            tracing::info!("every trusted group has answered");
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        let Stage::Fencing { awaited, began_at, ask_at, warn_at, .. } = &mut self.stage else {
            return;
        };
        if *ask_at <= cx.now {
            let waited = cx.now.since(*began_at);
            *ask_at = cx.now + (waited / 2).clamp(ASK_INTERVAL_MIN, ASK_INTERVAL_MAX);
            awaited.values().for_each(|fence| ask(cx, fence, waited));
        }
        if *warn_at <= cx.now {
            *warn_at = cx.now + WARNING_INTERVAL;
            let groups = Vec::from_iter(awaited.keys().take(16));
            tracing::warn!(?groups, "servers stay closed until these hosts' groups answer");
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        match self.stage {
            Stage::Fencing { ask_at, .. } => Some(ask_at),
            Stage::Idle | Stage::Logging(_) => None,
        }
    }
}

impl Collected {
    fn new(cx: &Context, redo: Vec<Redo>) -> Self {
        let ledger = cx.replicas.own_ledger();
        let is_missing =
            |it: &Data| ledger.stream(&it.server).is_some_and(|had| had.next <= it.lsn);
        let committed = redo.iter().map(|redo| redo.txn).collect();
        let mut missing: Vec<_> =
            redo.into_iter().flat_map(|redo| redo.records).filter(is_missing).collect();
        missing
            .sort_unstable_by(|one, other| (&one.server, one.lsn).cmp(&(&other.server, other.lsn)));
        if planted!("restore-out-of-order") {
            let lsns = Vec::from_iter(missing.iter().map(|it| it.lsn));
            missing.sort_by_key(|it| (it.server.clone(), it.txn));
            missing.iter_mut().zip(lsns).for_each(|(it, lsn)| it.lsn = lsn);
        }
        missing.dedup_by(|one, other| (&one.server, one.lsn) == (&other.server, other.lsn));
        Self { committed, missing }
    }
}

/// A repeat goes to the guardians too, who may have taken over already. But they are asked to do so only
/// if the birth host is down or overdue. In a large fleet a start makes hundreds of links at once, and an
/// answer that is merely behind those must not cause a takeover.
fn ask(cx: &mut Context, fence: &Fence, waited: Duration) {
    let is_known = fence.birth < cx.config.placement.hosts();
    let is_overdue =
        waited >= cx.config.patience || is_known && cx.peers.is_down(cx.now, fence.birth);
    for host in cx.who_answers_for(fence.birth, is_overdue || !waited.is_zero()) {
        cx.send(host, Fence { is_early: (!is_overdue).then_some(true), ..fence.clone() });
    }
}
