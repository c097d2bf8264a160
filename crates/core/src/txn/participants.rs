//! The servers of this host that a branch has called, and that want to vote or to hear the end.

use amalgam_wire::{
    Abort, Outcome, Reason, Style, TxnId, Vote,
    inspect::{self, Polling},
    local::{Bequeath, End, Prepare},
};

use super::call::Calls;
use crate::{
    context::Context,
    ledger::Open,
    servers::{Server, ServerId, Servers},
};

#[derive(Default)]
pub(super) struct Participants {
    list: Vec<Participant>,
    /// Of all the votes so far, also of those who have left.
    strongest: Option<Vote>,
    /// One of them, or of those who have left, insists on plain two-phase commit.
    is_any_plain: bool,
    /// One of them has had to make the transaction wait for a lock.
    is_contended: bool,
}

struct Participant {
    server: ServerId,
    style: Style,
    standing: Standing,
    wrote: bool,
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

/// What participants are told. With an undecided outcome, only that they may let go.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    pub txn: TxnId,
    pub outcome: Outcome,
    pub reason: Option<Reason>,
    /// Who gets the locks.
    pub heir: Option<TxnId>,
}

impl Participants {
    /// Those that have records of a transaction which is in doubt, or that are closed for its sake.
    pub fn recovered(servers: &mut Servers, open: &Open) -> Self {
        let mut all = Self { strongest: Some(Vote::Recoverable), ..Self::default() };
        for name in open.records.keys().chain(&open.closed) {
            let server = servers.intern(name);
            if !all.contains(server) {
                let mut participant = Participant::new(server, Style::TwoPhase);
                participant.standing = Standing::Voted;
                participant.wrote = open.records.contains_key(name);
                if open.closed.contains(name) {
                    participant.close(servers);
                }
                all.list.push(participant);
            }
        }
        all
    }

    /// A server is called. If it takes part already, the new work voids its vote.
    pub fn enlist(&mut self, id: ServerId, server: &Server) {
        self.is_any_plain |= server.style == Style::TwoPhase && !server.coordinator_log;
        match self.find(id) {
            Some(known) if known.is_voting() => known.standing = Standing::Overtaken,
            Some(known) => known.standing = Standing::Working,
            None if server.style == Style::Stateless => {}
            None => self.list.push(Participant::new(id, server.style)),
        }
    }

    /// False if the server may not write now.
    pub fn note_record(&mut self, server: ServerId) -> bool {
        let may_write =
            |it: &&mut Participant| it.style == Style::TwoPhase && it.standing != Standing::Voted;
        let Some(writer) = self.find(server).filter(may_write) else { return false };
        writer.wrote = true;
        if let Standing::Offered(_) = writer.standing {
            writer.standing = Standing::Working;
        }
        true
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

    pub fn note_wait(&mut self) {
        self.is_contended = true;
    }

    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    pub fn take_offer(&mut self, server: ServerId, vote: Vote, locks_are_logged: bool) {
        let may_offer =
            |it: &&mut Participant| it.style == Style::TwoPhase && it.standing == Standing::Working;
        if let Some(voter) = self.find(server).filter(may_offer) {
            let vote = voter.strength(vote);
            voter.standing = Standing::Offered(vote);
            voter.locks_are_logged =
                (locks_are_logged || planted!("every-offer-logged")) && voter.wrote;
            self.strongest = self.strongest.max(Some(vote));
        }
    }

    /// Has each vote on its new work, by its offer or by asking it. Readers and immediate servers let go.
    pub fn ask(&mut self, cx: &mut Context, ending: Ending, calls: &Calls) {
        self.list.retain_mut(|it| {
            let session = cx.servers[it.server].ready().filter(|_| !calls.is_calling(it.server));
            match (it.style, it.standing, session) {
                (_, _, None) => {}
                (Style::Immediate, ..) | (_, Standing::Offered(Vote::ReadOnly), _) => {
                    it.tell(cx, ending);
                    return false;
                }
                (_, Standing::Offered(_), _) => it.standing = Standing::Voted,
                (Style::TwoPhase, Standing::Working, Some(session)) => {
                    it.standing = Standing::Asked;
                    cx.notify(
                        session,
                        Prepare { txn: ending.txn, keep_locks: it.bequeaths.then_some(true) },
                    );
                }
                _ => {}
            }
            true
        });
    }

    /// A server that was asked agrees. If it only read, it has let go, unless it has an heir.
    pub fn take_vote(&mut self, cx: &mut Context, ending: Ending, server: ServerId, vote: Vote) {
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
        self.strongest = self.strongest.max(Some(vote));
    }

    /// Tells them that the transaction is over, except perhaps for the delayed ones.
    pub fn tell(&mut self, cx: &mut Context, ending: Ending, keeps_delayed: bool) {
        let is_told = |it: &mut Participant| !(keeps_delayed && it.style == Style::Delayed);
        self.list.extract_if(.., is_told).for_each(|it| it.tell(cx, ending));
    }

    /// Takes out those that may have prepared work on another machine, where a set-back would not undo its end.
    /// One that is working may have done so too: its offer may be on its way, or a call have voided its vote.
    pub fn take_outside_voters(&mut self, servers: &Servers, is_late: bool) -> Self {
        let is_one = |it: &mut Participant| {
            let server = &servers[it.server];
            it.style == Style::TwoPhase
                && (it.standing != Standing::Working
                    || is_late && !planted!("voided-vote-undone")
                    || !server.prepares_when_asked && !planted!("unread-offer-undone"))
                && !it.has_only_read()
                && !server.coordinator_log
        };
        Self { list: self.list.extract_if(.., is_one).collect(), ..Self::default() }
    }

    /// The participants of the next transaction in a chain. Their locks are not in its records.
    pub fn bequeath(&mut self, cx: &Context) -> Result<Self, Abort> {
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
            heirs.enlist(voter.server, server);
        }
        Ok(heirs)
    }

    /// The server has died while its implicit vote stands. The transaction may go on taking locks
    /// elsewhere, so nobody may have those that the server would not take again.
    pub fn close_if_unlogged(&mut self, cx: &mut Context, server: ServerId) {
        if let Some(lost) = self.find(server).filter(|it| !it.locks_are_logged) {
            cx.out.count("servers_kept_closed");
            lost.close(&mut cx.servers);
        }
    }

    /// Closes the servers that have written and are among the wanted, and returns their names.
    pub fn close_writers(
        &mut self,
        cx: &mut Context,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Vec<String> {
        let mut names = Vec::new();
        for writer in self.list.iter_mut().filter(|it| it.wrote) {
            if is_wanted(&cx.servers[writer.server].name) {
                writer.close(&mut cx.servers);
                names.push(cx.servers[writer.server].name.clone());
            }
        }
        names
    }

    /// The servers that a restart must keep closed. Once it is late, locks that are not logged may go.
    pub fn unlogged(&self, servers: &Servers, is_late: bool) -> Vec<String> {
        let has_unlogged = |it: &Participant| it.style == Style::TwoPhase && !it.locks_are_logged;
        let closed = self.list.iter().filter(|it| it.is_closed || !is_late && has_unlogged(it));
        closed.map(|it| servers[it.server].name.clone()).collect()
    }

    /// What remains can commit without a server that has died. With records, it is in doubt when it returns.
    pub fn forget(&mut self, server: ServerId) {
        self.list.retain(|it| it.server != server || it.wrote || it.is_closed);
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn contains(&self, server: ServerId) -> bool {
        self.any_as(server, |_| true)
    }

    pub fn has_written(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.wrote)
    }

    pub fn keep_closed(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.is_closed)
    }

    pub fn is_two_phase(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.style == Style::TwoPhase)
    }

    pub fn two_phase(&self) -> impl Iterator<Item = ServerId> {
        self.list.iter().filter(|it| it.style == Style::TwoPhase).map(|it| it.server)
    }

    pub fn is_any_two_phase_called(&self, calls: &Calls) -> bool {
        self.two_phase().any(|server| calls.is_calling(server))
    }

    pub fn is_voting(&self, server: ServerId) -> bool {
        self.any_as(server, Participant::is_voting)
    }

    pub fn may_quit(&self, server: ServerId) -> bool {
        self.any_as(server, |it| it.standing != Standing::Voted)
    }

    pub fn is_any_voting(&self) -> bool {
        self.list.iter().any(Participant::is_voting)
    }

    /// An immediate server has yet to be told that the commit has begun, which takes a Prepare.
    pub fn have_all_voted(&self) -> bool {
        self.list.iter().all(|it| match it.style {
            Style::TwoPhase => matches!(it.standing, Standing::Offered(_) | Standing::Voted),
            style => style != Style::Immediate,
        })
    }

    pub fn all_use_coordinator_log(&self) -> bool {
        !self.is_any_plain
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
        let describe = |it: &Participant| {
            let polling = match it.standing {
                Standing::Working | Standing::Offered(_) => Polling::NotAsked,
                Standing::Asked | Standing::Overtaken => Polling::Asked,
                Standing::Voted => Polling::Agreed,
            };
            let server = servers[it.server].name.clone();
            inspect::Member { server, polling: polling.into(), wrote: it.wrote }
        };
        self.list.iter().map(describe).collect()
    }

    fn find(&mut self, server: ServerId) -> Option<&mut Participant> {
        self.list.iter_mut().find(|it| it.server == server)
    }

    fn any_as(&self, server: ServerId, holds: impl Fn(&Participant) -> bool) -> bool {
        self.list.iter().any(|it| it.server == server && holds(it))
    }
}

impl Participant {
    fn new(server: ServerId, style: Style) -> Self {
        Self {
            server,
            style,
            standing: Standing::Working,
            wrote: false,
            locks_are_logged: false,
            bequeaths: false,
            is_closed: false,
            wants_last_call: false,
        }
    }

    /// Whatever it says, its records must be made safe.
    fn strength(&self, vote: Vote) -> Vote {
        if self.wrote { Vote::Recoverable } else { vote }
    }

    fn is_voting(&self) -> bool {
        matches!(self.standing, Standing::Asked | Standing::Overtaken)
    }

    fn has_only_read(&self) -> bool {
        self.standing == Standing::Offered(Vote::ReadOnly)
    }

    fn close(&mut self, servers: &mut Servers) {
        if !std::mem::replace(&mut self.is_closed, true) {
            servers.keep_closed(self.server);
        }
    }

    fn tell(&self, cx: &mut Context, Ending { txn, outcome, reason, heir }: Ending) {
        let committed = outcome == Outcome::Committed && !self.has_only_read();
        match heir.filter(|_| self.bequeaths) {
            Some(heir) => {
                cx.servers.bequeath(self.server, Bequeath { txn, committed, heir }, &mut cx.out)
            }
            None => {
                let end = End { txn, committed, reason: reason.map(Into::into) };
                cx.servers.tell(cx.now, self.server, end, &mut cx.out);
            }
        }
        if self.is_closed {
            cx.servers.let_open(self.server);
        }
    }
}
