//! A host whose log may have a gap: it keeps its stores closed until its replicas or the birth groups have closed that.
//!
//! Every step can be repeated. The ledger shows the gap until its end is forced, and until then no birth host hears
//! that it may drop any part.

use std::time::Duration;

use amalgam_wire::{HostId, peer::Fenced, record::Witnesses};

use super::{Collection, Relay, restore};
use crate::{
    Fatal, Output, Time,
    context::Context,
    replica::{Memory, Ticket},
    servers::ServerId,
    txn::Manager,
};

/// How long the replicas have to show that they remember, before the fence begins too.
const MEMORY_PATIENCE: Duration = Duration::from_millis(100);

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
        self.fencing().map_or(Vec::new(), Collection::awaited)
    }

    /// Takes one page of an answer.
    pub fn handle_fenced(&mut self, cx: &mut Context, relay: &mut Relay, page: Fenced) {
        if let Some(Open { fencing: Some(fencing), .. }) = &mut self.open {
            fencing.handle_fenced(cx, relay, &page);
        }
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
        let fencing = open.fencing.get_or_insert_with(|| {
            let mut fencing = Collection::new(cx, cx.config.host, term, open.since);
            let ledger = cx.replicas.own_ledger();
            let births = ledger.news().hosts().chain(ledger.trusted().keys().copied()).collect();
            fencing.ask(cx, relay, births);
            fencing
        });
        fencing.repeat(cx, relay);
        if fencing.is_complete() && open.force <= cx.replicas.forced() {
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
            txns.handle_fenced(&mut cx.for_txns(), term, &groups, &parts);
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
            Some(fencing) => fencing.wake_at(),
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
