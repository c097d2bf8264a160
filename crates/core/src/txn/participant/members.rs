//! The servers of this host that a branch has called, and that want to vote or to hear the end.

use amalgam_wire::{
    Abort, Lsn, Outcome, Reason, Stamp, Style, TxnId, Vote, inspect,
    inspect::Polling,
    local::{Bequeath, End, Interrupt, Prepare},
    record::{Part, RecordName, Voided},
};

use crate::{
    context::TxnContext,
    ledger::Open,
    servers::{ServerId, Servers},
    txn::{calls::Calls, participant::untold::Untold},
};

#[derive(Default)]
pub(crate) struct Members {
    list: Vec<Member>,
    /// Of all the votes so far, also of those who have left.
    strongest: Option<Vote>,
    /// One of them, or of those who have left, insists on plain two-phase commit.
    is_any_plain: bool,
    /// One of them, or of those who have left, has changed only its memory.
    is_any_volatile: bool,
}

struct Member {
    server: ServerId,
    style: Style,
    standing: Standing,
    /// The first and the last record that it has written for the branch.
    first_lsn: Option<Lsn>,
    last_lsn: Option<Lsn>,
    /// The stamp of its last call.
    called_at: Stamp,
    /// As it said when it was called. A server that has died says nothing, and its earlier vote may still commit.
    can_interrupt: bool,
    /// It has offered a volatile vote.
    is_volatile: bool,
    /// It said with its offer that its recovery would take all of these locks again.
    locks_are_logged: bool,
    /// It takes part in the next transaction of the chain too.
    bequeaths: bool,
    /// It may not start again until this branch has ended.
    is_closed: bool,
    wants_last_call: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Working,
    /// The vote that came with its last reply. It has done nothing since.
    Offered(Vote),
    Asked,
    /// It was called again after it was asked, so its vote will not cover everything.
    Overtaken,
    Voted,
}

/// What members are told. With an undecided outcome, only that they may let go.
#[derive(Clone, Copy)]
pub(crate) struct Ending {
    pub txn: TxnId,
    pub outcome: Outcome,
    pub reason: Option<Reason>,
    /// Who gets the locks.
    pub heir: Option<TxnId>,
}

impl Members {
    /// Those that have records of a transaction which is in doubt, or that are closed for its sake.
    pub fn recovered(servers: &mut Servers, open: &Open) -> Self {
        let mut all = Self { strongest: Some(Vote::Recoverable), ..Self::default() };
        let writers = open.records.entries().iter().map(|(name, _)| name.as_str());
        for name in writers.chain(open.closed.iter().map(String::as_str)) {
            let server = servers.intern(name);
            if !all.contains(server) {
                let mut participant = Member::new(server, Style::TwoPhase);
                participant.standing = Standing::Voted;
                participant.first_lsn = open.records.get(name).and_then(|it| it.first().copied());
                participant.last_lsn = open.records.get(name).and_then(|it| it.last().copied());
                if open.closed.contains(name) {
                    participant.close(servers);
                }
                all.list.push(participant);
            }
        }
        all
    }

    /// A server is called. If it takes part already, the new work voids its vote.
    pub fn enlist(&mut self, cx: &TxnContext, id: ServerId, call: Stamp) {
        let server = &cx.servers[id];
        let is_store = server.coordinator_log && server.can_interrupt && cx.config.coordinator_log;
        self.is_any_plain |= server.style == Style::TwoPhase && !is_store;
        match self.find(id) {
            Some(known) if known.is_voting() => known.standing = Standing::Overtaken,
            Some(known) => known.standing = Standing::Working,
            None if server.style == Style::Stateless => {}
            None => self.list.push(Member::new(id, server.style)),
        }
        self.find(id)
            .into_iter()
            .for_each(|it| (it.called_at, it.can_interrupt) = (call, server.can_interrupt));
    }

    /// Notes a record of the server's. True if its offer stood, and None if it may not write at all.
    pub fn note_record(&mut self, server: ServerId, lsn: Lsn, is_bound: bool) -> Option<bool> {
        let may_write =
            |it: &&mut Member| it.style == Style::TwoPhase && it.standing != Standing::Voted;
        let writer = self.find(server).filter(may_write)?;
        let has_offered = matches!(writer.standing, Standing::Offered(_));
        if has_offered && is_bound {
            return Some(true);
        }
        (writer.first_lsn, writer.last_lsn) = (writer.first_lsn.or(Some(lsn)), Some(lsn));
        if has_offered {
            writer.standing = Standing::Working;
        }
        Some(false)
    }

    pub fn note_last_call(&mut self, server: ServerId) {
        if let Some(asker) = self.find(server).filter(|it| it.style == Style::TwoPhase) {
            asker.wants_last_call = true;
        }
    }

    /// The names of those that want a last call.
    pub fn last_calls(&self, servers: &Servers) -> Vec<String> {
        let askers = self.list.iter().filter(|it| it.wants_last_call);
        askers.map(|it| servers[it.server].name.clone()).collect()
    }

    pub fn take_offer(&mut self, server: ServerId, vote: Vote, locks_are_logged: bool) {
        let may_offer =
            |it: &&mut Member| it.style == Style::TwoPhase && it.standing == Standing::Working;
        if let Some(voter) = self.find(server).filter(may_offer) {
            let vote = voter.strength(vote);
            voter.standing = Standing::Offered(vote);
            voter.is_volatile |= vote == Vote::Volatile;
            voter.locks_are_logged =
                (locks_are_logged || planted!("every-offer-logged")) && voter.last_lsn.is_some();
            self.note_vote(vote);
        }
    }

    fn note_vote(&mut self, vote: Vote) {
        self.strongest = self.strongest.max(Some(vote));
        self.is_any_volatile |= vote == Vote::Volatile;
    }

    /// At the root, whose decision needs no more than the offers. Nobody lets go yet.
    pub fn bind_offers(&mut self) {
        let has_changed =
            |it: &&mut Member| matches!(it.standing, Standing::Offered(_)) && !it.has_only_read();
        self.list.iter_mut().filter(has_changed).for_each(|it| it.standing = Standing::Voted);
    }

    /// Has each vote on its new work, by its offer or by asking it. Readers and immediate servers let go.
    pub fn ask(&mut self, cx: &mut TxnContext, ending: Ending, calls: &Calls) {
        self.list.retain_mut(|it| {
            let session = cx.servers[it.server].ready().filter(|_| !calls.is_calling(it.server));
            match (it.style, it.standing, session) {
                (_, _, None) => {}
                (Style::Immediate, ..) | (_, Standing::Offered(Vote::ReadOnly), _) => {
                    it.tell(cx, ending);
                    return false;
                }
                (_, Standing::Offered(_), _) => it.standing = Standing::Voted,
                (Style::TwoPhase, Standing::Working, Some(_)) => {
                    it.standing = Standing::Asked;
                    let prepare =
                        Prepare { txn: ending.txn, keep_locks: it.bequeaths.then_some(true) };
                    cx.servers.notify(it.server, prepare, cx.out);
                }
                _ => {}
            }
            true
        });
    }

    /// A server that was asked agrees. If it only read, it has let go, unless it has an heir.
    pub fn take_vote(&mut self, cx: &mut TxnContext, ending: Ending, server: ServerId, vote: Vote) {
        let Some(voter) = self.find(server) else { return };
        let vote = voter.strength(vote);
        match (voter.standing, vote) {
            (Standing::Overtaken, _) => voter.standing = Standing::Working,
            (_, Vote::ReadOnly) => {
                if voter.bequeaths {
                    voter.tell(cx, ending);
                }
                self.list.retain(|other| other.server != server);
            }
            _ => voter.standing = Standing::Voted,
        }
        self.note_vote(vote);
    }

    /// Tells them that the transaction is over, except perhaps for the delayed ones.
    pub fn tell(&mut self, cx: &mut TxnContext, ending: Ending, keeps_delayed: bool) {
        let is_told = |it: &mut Member| !(keeps_delayed && it.style == Style::Delayed);
        self.list.extract_if(.., is_told).for_each(|it| it.tell(cx, ending));
    }

    /// Stops the handlers of the servers with locks. One that cannot be interrupted is told of the abort
    /// instead, and so lets go. True if any did.
    pub fn interrupt(
        &mut self,
        cx: &mut TxnContext,
        untold: &mut Untold,
        ending: Ending,
        calls: &Calls,
    ) -> bool {
        let before = self.list.len();
        self.list.retain(|it| {
            if it.style != Style::TwoPhase || !calls.is_calling(it.server) {
                return true;
            }
            if it.can_interrupt {
                cx.servers.notify(it.server, Interrupt { txn: ending.txn }, cx.out);
                return true;
            }
            if it.last_lsn.is_some() {
                // The branch may be bound by an earlier ballot, in which this server has no part.
                let server = cx.servers[it.server].name.clone();
                cx.log.append(Voided { txn: ending.txn, server, from: 0 });
            }
            it.hold_if_prepared_outside(cx, untold, ending.txn, false);
            it.tell(cx, ending);
            false
        });
        self.list.len() < before
    }

    /// For an abort that the birth group has not confirmed: see [`crate::txn::participant::untold`].
    pub fn hold_those_prepared_outside(
        &self,
        cx: &mut TxnContext,
        untold: &mut Untold,
        txn: TxnId,
        is_late: bool,
    ) {
        self.list.iter().for_each(|it| it.hold_if_prepared_outside(cx, untold, txn, is_late));
    }

    /// Whether a server with locks has been called since the ballot in this position.
    pub fn has_worked_since(&self, position: Stamp) -> bool {
        self.list.iter().any(|it| it.style == Style::TwoPhase && it.called_at > position)
    }

    /// Whether all that the server has done is in its memory only, and is covered by the ballot in this position.
    pub fn is_volatile_in(&self, server: ServerId, position: Stamp) -> bool {
        self.any_as(server, |it| it.is_volatile && it.called_at < position)
    }

    /// Takes back the work that came after a ballot which has committed. Only a caller that was rolled back leaves
    /// such work. A server that has both kinds must start again from its records.
    pub fn undo_after(&mut self, cx: &mut TxnContext, part: &Part) {
        let txn = part.txn;
        self.list.retain(|it| {
            let server = cx.servers[it.server].name.clone();
            let counted = part.last_lsn(&server);
            if it.style != Style::TwoPhase || it.called_at < part.position && it.last_lsn <= counted
            {
                return true;
            }
            cx.out.count("stray_work_undone");
            cx.log.append(
                Voided { txn, server, from: counted.map_or(0, |lsn| lsn.saturating_add(1)) });
            if counted.is_some() {
                let why = "a host that was rolled back has left work here that must be undone, so start again";
                cx.servers.evict(cx.now, it.server, why);
            }
            it.tell(cx, Ending { txn, outcome: Outcome::Aborted, reason: None, heir: None });
            false
        });
    }

    /// The last record of each that has written.
    pub fn last_records(&self, servers: &Servers) -> Vec<RecordName> {
        let name = |it: &Member| {
            Some(RecordName { lsn: it.last_lsn?, server: servers[it.server].name.clone() })
        };
        self.list.iter().filter_map(name).collect()
    }

    /// The members of the next transaction in a chain. Their locks are not in its records.
    pub fn bequeath(&mut self, cx: &TxnContext) -> Result<Self, Abort> {
        let mut heirs = Self::default();
        for voter in self.list.iter_mut().filter(|it| it.style == Style::TwoPhase) {
            let server = &cx.servers[voter.server];
            if !server.can_bequeath {
                let (name, host) = (&server.name, cx.config.host);
                let detail =
                    format!("{name:?} on host {host} cannot keep locks through a checkpoint");
                return Err(Abort::new(Reason::Vetoed, detail));
            }
            voter.bequeaths = true;
            heirs.enlist(cx, voter.server, voter.called_at);
        }
        Ok(heirs)
    }

    /// The server has died while its vote stands. The transaction may go on taking locks
    /// elsewhere, so nobody may have those that the server would not take again.
    pub fn close_if_unlogged(&mut self, cx: &mut TxnContext, server: ServerId) {
        if let Some(lost) = self.find(server).filter(|it| !it.locks_are_logged) {
            cx.out.count("servers_kept_closed");
            lost.close(cx.servers);
        }
    }

    pub fn close(&mut self, cx: &mut TxnContext, server: ServerId) {
        self.find(server).into_iter().for_each(|it| it.close(cx.servers));
    }

    /// Closes the servers that have written and are among the wanted, and returns their names.
    pub fn close_writers(
        &mut self,
        cx: &mut TxnContext,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<String> {
        let mut names = Vec::new();
        for writer in self.list.iter_mut().filter(|it| it.last_lsn.is_some()) {
            if is_wanted(&cx.servers[writer.server].name) {
                writer.close(cx.servers);
                names.push(cx.servers[writer.server].name.clone());
            }
        }
        names
    }

    /// The servers that a restart must keep closed. Once it is late, locks that are not logged may go.
    pub fn unlogged(&self, servers: &Servers, is_late: bool) -> Vec<String> {
        let has_unlogged = |it: &Member| it.style == Style::TwoPhase && !it.locks_are_logged;
        let closed = self.list.iter().filter(|it| it.is_closed || !is_late && has_unlogged(it));
        closed.map(|it| servers[it.server].name.clone()).collect()
    }

    /// What remains can commit without a server that has died. With records, it is in doubt when it returns.
    pub fn forget(&mut self, server: ServerId) {
        self.list.retain(|it| it.server != server || it.last_lsn.is_some() || it.is_closed);
        // Its next run has no locks to leave to an heir, and needs a plain end.
        self.find(server).into_iter().for_each(|it| it.bequeaths = false);
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.list.iter().map(|it| it.server)
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.any_as(server, |_| true)
    }

    pub fn has_written(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.last_lsn.is_some())
    }

    pub fn first_lsn(&self, server: ServerId) -> Option<Lsn> {
        self.list.iter().find(|it| it.server == server)?.first_lsn
    }

    pub fn keep_closed(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.is_closed)
    }

    pub fn is_two_phase(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.style == Style::TwoPhase)
    }

    pub fn is_any_two_phase(&self) -> bool {
        self.list.iter().any(|it| it.style == Style::TwoPhase)
    }

    pub fn is_voting(&self, server: ServerId) -> bool {
        self.any_as(server, Member::is_voting)
    }

    pub fn has_voted(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.standing == Standing::Voted)
    }

    pub fn may_quit(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.standing != Standing::Voted)
    }

    pub fn is_any_voting(&self) -> bool {
        self.list.iter().any(Member::is_voting)
    }

    pub fn have_all_voted(&self) -> bool {
        self.list.iter().all(Member::needs_no_prepare)
    }

    pub fn have_voted_but_for(&self, server: ServerId) -> bool {
        self.list.iter().all(|it| it.server == server || it.needs_no_prepare())
    }

    /// Whether their offers may count as votes, with no Prepare.
    pub fn may_vote_unasked(&self) -> bool {
        !self.is_any_plain
    }

    /// Whether a vote that only memory holds could be lost without any fence keeping its server closed.
    pub fn need_forced_vote(&self) -> bool {
        self.is_any_plain && self.is_any_volatile
    }

    pub fn strongest(&self) -> Vote {
        self.strongest.unwrap_or(Vote::ReadOnly)
    }

    pub fn need_outcome(&self) -> bool {
        self.list.iter().any(|it| !it.has_only_read())
    }

    pub fn is_any_delayed(&self) -> bool {
        self.list.iter().any(|it| it.style == Style::Delayed)
    }

    pub fn describe(&self, servers: &Servers) -> Vec<inspect::Member> {
        let describe = |it: &Member| {
            let polling = match it.standing {
                Standing::Working | Standing::Offered(_) => Polling::NotAsked,
                Standing::Asked | Standing::Overtaken => Polling::Asked,
                Standing::Voted => Polling::Agreed,
            };
            let server = servers[it.server].name.clone();
            inspect::Member { server, polling: polling.into(), wrote: it.last_lsn.is_some() }
        };
        self.list.iter().map(describe).collect()
    }

    fn find(&mut self, server: ServerId) -> Option<&mut Member> {
        self.list.iter_mut().find(|it| it.server == server)
    }

    fn any_as(&self, server: ServerId, holds: impl Fn(&Member) -> bool) -> bool {
        self.list.iter().any(|it| it.server == server && holds(it))
    }
}

impl Member {
    fn new(server: ServerId, style: Style) -> Self {
        Self {
            server,
            style,
            standing: Standing::Working,
            first_lsn: None,
            last_lsn: None,
            called_at: Stamp::default(),
            can_interrupt: false,
            is_volatile: false,
            locks_are_logged: false,
            bequeaths: false,
            is_closed: false,
            wants_last_call: false,
        }
    }

    /// Whatever it says, its records must be made safe.
    fn strength(&self, vote: Vote) -> Vote {
        if self.last_lsn.is_some() { Vote::Recoverable } else { vote }
    }

    /// One that is working may have prepared too: its offer may be on its way, or a call have voided its vote.
    fn hold_if_prepared_outside(
        &self,
        cx: &mut TxnContext,
        untold: &mut Untold,
        txn: TxnId,
        is_late: bool,
    ) {
        let server = &cx.servers[self.server];
        let was_asked = is_late && !planted!("voided-vote-undone");
        let prepares_unasked = !server.prepares_when_asked && !planted!("unread-offer-undone");
        let may_have_prepared = self.standing != Standing::Working || was_asked || prepares_unasked;
        if self.style == Style::TwoPhase
            && may_have_prepared
            && !self.has_only_read()
            && !server.coordinator_log
        {
            untold.hold(cx, txn, self.server);
        }
    }

    fn is_voting(&self) -> bool {
        matches!(self.standing, Standing::Asked | Standing::Overtaken)
    }

    /// An immediate server has yet to be told that the commit has begun, which takes a Prepare.
    fn needs_no_prepare(&self) -> bool {
        match self.style {
            Style::TwoPhase => matches!(self.standing, Standing::Offered(_) | Standing::Voted),
            style => style != Style::Immediate,
        }
    }

    fn has_only_read(&self) -> bool {
        self.standing == Standing::Offered(Vote::ReadOnly)
    }

    fn close(&mut self, servers: &mut Servers) {
        if !std::mem::replace(&mut self.is_closed, true) {
            servers.keep_closed(self.server);
        }
    }

    fn tell(&self, cx: &mut TxnContext, Ending { txn, outcome, reason, heir }: Ending) {
        let committed = outcome == Outcome::Committed && !self.has_only_read();
        match heir.filter(|_| self.bequeaths) {
            Some(heir) => cx.servers.notify(self.server, Bequeath { txn, committed, heir }, cx.out),
            None => {
                let end = End { txn, committed, reason: reason.map(Into::into) };
                cx.servers.tell(cx.now, self.server, end, cx.out);
            }
        }
        if self.is_closed {
            cx.servers.let_open(self.server);
        }
    }
}
