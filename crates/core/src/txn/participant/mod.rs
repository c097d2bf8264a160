//! This host's own share of a transaction: its servers, their records, and the votes that it has given for them.
//!
//! ```text
//!   Working ── a vote ──► Voted ── a restart ──► Recovered
//!      └──────────────────────┴── an abort ─────────┴──────► Released
//! ```
//!
//! A commit tells the [`members`], and leaves the state as it is: the votes stand for as long as the branch lingers.
//! A participant touches only servers and the log. Its branch carries the ballots to other hosts.

pub mod deliveries;
pub mod held;
pub mod members;
mod records;
pub mod untold;
mod vote;

use std::time::Duration;

use amalgam_wire::{
    Abort, Outcome, Reason, Stamp, TxnId, Vote, Wait,
    local::Reply,
    record::{BallotName, Data, Part},
};

use self::{
    deliveries::is_outdated,
    members::{Ending, Members},
    records::Records,
    untold::Untold,
};
use super::{calls::Calls, causes::lost_its_part, stop::Word};
use crate::{
    Config,
    context::TxnContext,
    ledger::Open,
    servers::{Duty, ServerId, Servers},
};

pub(crate) struct Participant {
    txn: TxnId,
    state: State,
    members: Members,
    records: Records,
    /// What its servers have read under their locks may have left this branch.
    is_relied_on: bool,
    /// How long a server took over its last call, for the next return.
    served_us: Option<u32>,
    /// One of its calls has had to wait for a lock.
    has_waited: bool,
}

#[derive(Debug)]
enum State {
    /// It may abort alone. A root never votes, since its decision takes the place of that.
    Working,
    /// It has sent these votes, and any of them may count. It is *bound*, and never ends alone.
    Voted(Vec<BallotName>),
    /// An earlier run has voted, in the branch with this stamp. Only the log knows those votes.
    Recovered(Stamp),
    /// Its servers have been told of the abort, and their locks have gone.
    Released,
}

/// Why a server's record cannot count.
pub(crate) enum BadRecord {
    /// The server has no part that it may write for.
    Stray,
    /// A vote or a decision already rests on the server's offer.
    AfterOffer,
}

/// Work.
impl Participant {
    pub fn new(txn: TxnId) -> Self {
        Self {
            txn,
            state: State::Working,
            members: Members::default(),
            records: Records::default(),
            is_relied_on: false,
            served_us: None,
            has_waited: false,
        }
    }

    /// Found in doubt in the log.
    pub fn recovered(servers: &mut Servers, txn: TxnId, open: &Open) -> Self {
        Self {
            state: State::Recovered(open.branch.unwrap_or_default()),
            members: Members::recovered(servers, open),
            records: Records::recovered(),
            ..Self::new(txn)
        }
    }

    /// The participant of the next transaction in a chain, which gets the locks.
    pub fn bequeath(&mut self, cx: &TxnContext, heir: TxnId) -> Result<Self, Abort> {
        let members = self.members.bequeath(cx)?;
        Ok(Self { is_relied_on: !members.is_empty(), members, ..Self::new(heir) })
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    pub fn is_bound(&self) -> bool {
        matches!(self.state, State::Voted(_) | State::Recovered(_))
    }

    pub fn is_released(&self) -> bool {
        matches!(self.state, State::Released)
    }

    pub fn is_relied_on(&self) -> bool {
        self.is_relied_on
    }

    /// A call or a reply leaves the branch, and may show what its servers have read.
    pub fn note_output(&mut self) {
        self.is_relied_on |= self.members.is_any_two_phase();
    }

    /// Whether the server may be called now.
    pub fn check_server(&self, cx: &TxnContext, id: ServerId) -> Result<(), Abort> {
        let (server, host) = (&cx.servers[id], cx.config.host);
        if server.duty == Duty::Standby
            || server.duty == Duty::Draining && !self.members.contains(id)
        {
            return Err(Abort::lost(
                host,
                format!("{:?} is moving away from host {host}", server.name),
            ));
        }
        server.ready().filter(|_| !is_outdated(cx, id)).map(drop).ok_or_else(|| lost_its_part(host))
    }

    /// A server is called. True if it takes locks.
    pub fn enlist(&mut self, cx: &TxnContext, server: ServerId, call: Stamp) -> bool {
        self.members.enlist(cx, server, call);
        self.members.is_two_phase(server)
    }

    /// A server writes a record. A root that `is_deciding` rests on the offers, as a vote does.
    pub fn note_record(
        &mut self,
        config: &Config,
        server: ServerId,
        record: &Data,
        is_deciding: bool,
    ) -> Result<(), BadRecord> {
        let is_bound = (self.is_bound() || is_deciding) && !planted!("record-after-vote");
        match self.members.note_record(server, record.lsn, is_bound) {
            None => Err(BadRecord::Stray),
            Some(true) => Err(BadRecord::AfterOffer),
            Some(false) => {
                self.records.push(config, record, self.txn.birth != config.host);
                Ok(())
            }
        }
    }

    /// A server has answered a call after so long.
    pub fn note_reply(&mut self, server: ServerId, reply: &Reply, took: Duration) {
        self.served_us = took.as_micros().try_into().ok();
        self.has_waited |= reply.has_waited();
        if reply.wants_last_call() {
            self.members.note_last_call(server);
        }
    }

    pub fn take_served_us(&mut self) -> Option<u32> {
        self.served_us.take()
    }
}

/// The votes of its servers. A reader lets go as it votes, or leaves its locks to the `heir`.
impl Participant {
    pub fn take_offer(&mut self, server: ServerId, vote: Vote, locks_are_logged: bool) {
        self.members.take_offer(server, vote, locks_are_logged);
    }

    /// At the root, whose decision needs no more than the offers.
    pub fn bind_offers(&mut self) {
        self.members.bind_offers();
    }

    pub fn ask(&mut self, cx: &mut TxnContext, calls: &Calls, heir: Option<TxnId>) {
        self.members.ask(cx, self.ending(Outcome::Undecided, heir), calls);
    }

    pub fn take_vote(
        &mut self,
        cx: &mut TxnContext,
        server: ServerId,
        vote: Vote,
        heir: Option<TxnId>,
    ) {
        self.members.take_vote(cx, self.ending(Outcome::Undecided, heir), server, vote);
    }
}

/// Failures, and the end.
impl Participant {
    /// Stops the handlers of its servers. True if that has cost a lock that others rely on.
    pub fn interrupt(
        &mut self,
        cx: &mut TxnContext,
        untold: &mut Untold,
        calls: &Calls,
        reason: Reason,
    ) -> bool {
        self.members.interrupt(cx, untold, self.aborted(reason), calls) && self.is_relied_on
    }

    /// The abort for a server that quits, if it may. A vote that it was asked for cannot be taken back.
    pub fn judge_quit(
        &self,
        cx: &TxnContext,
        server: ServerId,
        is_called: bool,
        abort: Abort,
    ) -> Option<Abort> {
        // A stateless server is no member, and has a part only while it is being called.
        if !self.members.may_quit(server) && !is_called {
            return None;
        }
        // The detector too takes a server's word about its own locks, but about nothing else.
        let is_own =
            |wait: &Wait| wait.host == cx.config.host && wait.server == cx.servers[server].name;
        let could_know = (is_called || self.members.is_voting(server))
            && abort.cycle.first().is_some_and(|wait| wait.waiter == self.txn)
            && abort.cycle.iter().all(is_own);
        Some(match abort.reason() {
            Reason::Deadlock if !could_know && !planted!("server-says-deadlock") => {
                Abort::new(Reason::Conflict, abort.detail)
            }
            _ => abort,
        })
    }

    /// Whether the transaction still needs all the server's locks. A vote that answers Prepare comes after the last lock
    /// was taken anywhere, and after any heir has its own hold on them. So it needs no locks but those that are logged.
    pub fn needs_locks_of(&self, server: ServerId, is_preparing: bool) -> bool {
        let has_answered = self.is_bound() && self.members.has_voted(server) && !is_preparing;
        self.members.is_two_phase(server) && !has_answered
    }

    /// A server has died with its locks. If a vote stands, it stays closed unless it would take them again.
    pub fn note_locks_lost(&mut self, cx: &mut TxnContext, server: ServerId) {
        if self.is_bound() && !planted!("dead-reader-reopens") {
            self.members.close_if_unlogged(cx, server);
        }
    }

    /// A server that has died may not start again until this branch has ended.
    pub fn keep_closed(&mut self, cx: &mut TxnContext, server: ServerId) {
        self.members.close(cx, server);
    }

    /// See [`Members::forget`].
    pub fn forget(&mut self, server: ServerId) {
        self.members.forget(server);
    }

    /// Records of these servers are about to be restored, and may follow this transaction's on the same
    /// keys. A server could not tell that its outcome comes first, so it starts only once that is known.
    pub fn close_servers(&mut self, cx: &mut TxnContext, is_restored: impl Fn(&str) -> bool) {
        let closed = self.members.close_writers(cx, is_restored);
        if !closed.is_empty() {
            self.records.log_prepared(cx, self.txn, closed, None);
        }
    }

    /// See [`Members::undo_after`].
    pub fn undo_after(&mut self, cx: &mut TxnContext, part: &Part) {
        self.members.undo_after(cx, part);
    }

    /// Needs no force: it comes before whatever depends on it in the same log, and if it is lost the host asks again.
    pub fn log_end(&mut self, cx: &mut TxnContext, committed: bool) {
        self.records.log_end(cx, self.txn, committed);
    }

    /// Tells its servers of the commit, except perhaps for the delayed ones.
    pub fn commit(&mut self, cx: &mut TxnContext, heir: Option<TxnId>, keeps_delayed: bool) {
        assert!(!self.is_released(), "{} commits after its locks have gone", self.txn);
        self.members.tell(cx, self.ending(Outcome::Committed, heir), keeps_delayed);
    }

    /// Tells its servers of the abort, unless they have been told.
    pub fn release(
        &mut self,
        cx: &mut TxnContext,
        untold: &mut Untold,
        reason: Reason,
        word: Word,
        is_late: bool,
    ) {
        if word == Word::None {
            self.members.hold_those_prepared_outside(cx, untold, self.txn, is_late);
        }
        self.members.tell(cx, self.aborted(reason), false);
        self.state = State::Released;
    }

    fn ending(&self, outcome: Outcome, heir: Option<TxnId>) -> Ending {
        Ending { txn: self.txn, outcome, reason: None, heir }
    }

    fn aborted(&self, reason: Reason) -> Ending {
        Ending { reason: Some(reason), ..self.ending(Outcome::Aborted, None) }
    }
}
