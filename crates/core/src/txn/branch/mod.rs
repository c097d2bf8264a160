//! One host's part of one transaction.
//!
//! ```text
//!                 the root has every vote
//!   Working ────────────────────────────────► Deciding ─────────────────► Committed ──► Ended
//!    │  │ ▲                                      ▲                           ▲           ▲
//!    │  └─┼── Prepare ──► Preparing ─────────────┘                           │           │
//!    │    └─── its vote ──┘   │                                              │           │
//!    └─────── a failure ──────┴──► Stopped ── the outcome ───────────────────┴───────────┘
//! ```
//!
//! Two rules keep the outcome the same everywhere:
//!
//! - **A branch that has voted is *bound*, and never ends alone.** That holds even after a later call, since the
//!   root may have been rolled back and have forgotten that call.
//! - **A commit names the ballots that count.** A branch commits the work up to a ballot of its own that is
//!   named, and otherwise aborts.
//!
//! [`calls`] grows the tree, [`returns`] brings the votes back, and [`voting`] asks for those that are missing.
//! [`commit`] ends the transaction well and [`abort`] badly, and [`watch`] looks after one that stands still.

mod abort;
mod calls;
mod chain;
mod commit;
mod confirm;
mod identity;
mod observed;
mod returns;
mod timing;
mod tokens;
mod voting;
mod watch;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    Abort, HostId, Lsn, Stamp, TxnId, inspect,
    local::InDoubt,
    peer::{
        HostTerm, {self},
    },
};

use self::{
    abort::Stop, chain::Chain, commit::Decision, observed::Observed, returns::Unproved,
    timing::Timing, watch::Inquiry,
};
pub(super) use self::{calls::Target, identity::RECEIPTS_SINCE};
use crate::{
    SessionId, Time,
    context::TxnContext,
    ledger::{News, Open},
    replica::Ticket,
    servers::{ServerId, Servers},
    txn::{
        calls::{Calls, accounts::Accounts, ballots::Ballots},
        coordinator::owner::Owner,
        participant::{held::Invocation, records::Records, servers::Participants},
    },
};

/// A subordinate outlives the root's deadline by this much, so that the root gives the reason.
const DEADLINE_SLACK: Duration = Duration::from_secs(1);

pub(super) struct Branch {
    txn: TxnId,
    /// Tells this branch from an earlier one of the same transaction, which was lost.
    stamp: Stamp,
    age: u64,
    /// Who began it, on its birth host.
    pub user: u32,
    role: Role,
    /// It is kept when the owner has had its answer, or has handed the transaction over.
    last_owner: Option<SessionId>,
    state: State,
    /// At the root: the [receipt](identity) of its owner's latest call.
    receipt: Option<u64>,
    deadline: Time,
    arrived_at: Time,
    /// When it last made progress.
    moved_at: Time,
    /// How long a server took over its last call, for the next return.
    served_us: Option<u32>,
    /// The last round of Prepare that it has seen.
    round: u32,
    /// That came straight from the root, which is not its superior.
    is_distant: bool,
    /// The owner has asked to commit, as far as this host knows. No new lock is taken after that.
    is_late: bool,
    /// It has sent a vote.
    is_bound: bool,
    /// What its servers have read under their locks may have left this branch.
    is_relied_on: bool,

    calls: Calls,
    accounts: Accounts,
    /// The [audits](confirm) that it has passed on.
    audits: BTreeSet<(HostId, u64)>,
    participants: Participants,
    subordinates: Vec<Subordinate>,
    ballots: Ballots,
    records: Records,
    /// The hosts whose locks its work may depend on, each with the term in which it granted them.
    rests_on: Vec<HostTerm>,
    /// The last entry that it has logged for its own sake, and what waits for such entries to be proved.
    pledge: Ticket,
    unproved: VecDeque<(Ticket, Unproved)>,
    /// The calls for its servers that wait for a proof of this host.
    undelivered: VecDeque<(Ticket, Invocation)>,
    /// Those that wait for their callers' proofs, since they void a volatile vote.
    retracting: Vec<Invocation>,
    inquiry: Inquiry,
    chain: Chain,
    timing: Timing,
    observed: Observed,
}

enum Role {
    Root(Owner),
    Subordinate {
        superior: HostId,
    },
    /// Found in doubt in the log. It can only wait for its end.
    Recovered,
}

#[derive(Debug)]
enum State {
    /// It takes calls, or waits for more of them or for the outcome.
    Working,
    /// It has been asked to vote.
    Preparing,
    /// It has failed here, and runs no handlers. It may still have committed, if it is bound.
    Stopped(Box<Stop>),
    /// The root has proposed to commit, and waits for a force or a proof. From here on only the log decides.
    Deciding(Decision),
    /// It is kept for delayed servers, until everyone has heard.
    Committed,
    /// With the abort, unless it committed.
    Ended(Option<Box<Abort>>),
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

impl State {
    fn may_become(&self, next: &Self) -> bool {
        use State::*;
        match self {
            Working | Preparing => true,
            Stopped(_) | Deciding(_) => matches!(next, Committed | Ended(Some(_))),
            Committed => matches!(next, Ended(None)),
            Ended(_) => false,
        }
    }
}

impl Branch {
    pub fn root(now: Time, txn: TxnId, age: u64, owner: SessionId, deadline: Time) -> Self {
        Self::new(now, txn, txn.stamp(), age, Role::Root(Owner::Working(owner)), deadline)
    }

    /// The host becomes a subordinate of the first that calls it.
    pub fn subordinate(now: Time, stamp: Stamp, superior: HostId, call: &peer::Call) -> Self {
        let deadline = now + Duration::from_millis(call.timeout_ms.into()) + DEADLINE_SLACK;
        let mut branch =
            Self::new(now, call.txn, stamp, call.age, Role::Subordinate { superior }, deadline);
        branch.user = call.user();
        branch.chain.is_chained = call.is_chained();
        branch.observed = Observed::joining(superior, call);
        branch
    }

    /// An earlier run has voted for it. The transaction could run on for long and still fail, so the branch objects.
    pub fn recovered(cx: &mut TxnContext, txn: TxnId, open: &Open) -> Self {
        let stamp = open.branch.unwrap_or_default();
        let mut branch = Self::new(cx.now, txn, stamp, 0, Role::Recovered, cx.now);
        (branch.is_bound, branch.is_late) = (true, true);
        branch.participants = Participants::recovered(cx.servers, open);
        branch.records = Records::recovered();
        let abort = super::lost_its_part(cx.config.host);
        branch.send_objection(cx, &abort);
        branch.state = State::Stopped(Stop::new(cx.now, abort).into());
        branch
    }

    fn new(now: Time, txn: TxnId, stamp: Stamp, age: u64, role: Role, deadline: Time) -> Self {
        let last_owner = if let Role::Root(owner) = &role { owner.session() } else { None };
        Self {
            txn,
            stamp,
            age,
            user: 0,
            role,
            last_owner,
            state: State::Working,
            receipt: None,
            deadline,
            arrived_at: now,
            moved_at: now,
            served_us: None,
            round: 0,
            is_distant: false,
            is_late: false,
            is_bound: false,
            is_relied_on: false,
            calls: Calls::default(),
            accounts: Accounts::default(),
            audits: BTreeSet::new(),
            participants: Participants::default(),
            subordinates: Vec::new(),
            ballots: Ballots::default(),
            records: Records::default(),
            rests_on: Vec::new(),
            pledge: Ticket::default(),
            unproved: VecDeque::new(),
            undelivered: VecDeque::new(),
            retracting: Vec::new(),
            inquiry: Inquiry::default(),
            chain: Chain::default(),
            timing: Timing::new(now),
            observed: Observed::default(),
        }
    }

    fn enter(&mut self, now: Time, next: State) {
        assert!(self.state.may_become(&next), "{}: {:?} to {next:?}", self.txn, self.state);
        (self.state, self.moved_at) = (next, now);
    }

    pub fn txn(&self) -> TxnId {
        self.txn
    }

    pub fn age(&self) -> u64 {
        self.age
    }

    pub fn moved_at(&self) -> Time {
        self.moved_at
    }

    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// A server may wait for a lock as it votes, as PostgreSQL does for a deferred constraint.
    pub fn may_wait(&self) -> bool {
        matches!((&self.state, self.is_late), (State::Working, false) | (State::Preparing, _))
    }

    /// The hosts that have been called, or asked to vote, and have not answered.
    pub fn callees(&self) -> impl Iterator<Item = HostId> {
        let is_voting = matches!(self.state, State::Preparing);
        let voters = self.subordinates.iter().filter(move |below| is_voting && below.is_awaited);
        self.calls.hosts().chain(voters.map(|below| below.host))
    }

    pub fn arrived_at(&self) -> Time {
        self.arrived_at
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    pub fn is_root(&self) -> bool {
        matches!(self.role, Role::Root(_))
    }

    pub fn superior(&self) -> Option<HostId> {
        match self.role {
            Role::Subordinate { superior } => Some(superior),
            _ => None,
        }
    }

    pub fn owner(&self) -> Option<&Owner> {
        match &self.role {
            Role::Root(owner) => Some(owner),
            _ => None,
        }
    }

    pub fn last_owner(&self) -> Option<SessionId> {
        self.last_owner
    }

    pub fn set_owner(&mut self, owner: Owner) {
        self.last_owner = owner.session().or(self.last_owner);
        assert!(self.is_root(), "only a root has an owner");
        self.role = Role::Root(owner);
    }

    pub fn is_recovered(&self) -> bool {
        matches!(self.role, Role::Recovered)
    }

    pub fn is_committed(&self) -> bool {
        matches!(self.state, State::Committed)
    }

    pub fn calls(&self) -> &Calls {
        &self.calls
    }

    pub fn has_stopped(&self) -> bool {
        self.failure().is_some()
    }

    /// Whether this call of its own still waits for a proof.
    pub fn has_yet_to_send(&self, call: Stamp) -> bool {
        self.unproved
            .iter()
            .any(|(_, it)| matches!(it, Unproved::Call(_, unsent) if unsent.call == call))
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.state, State::Deciding(_))
    }

    /// Whether the news says that it has lost a lock, or may have.
    pub fn is_doomed(&self, news: &News) -> bool {
        news.is_dead(self.txn) || self.closed_term(news).is_some()
    }

    /// A host on whose locks it rests, and that has closed the term in which it granted them.
    fn closed_term(&self, news: &News) -> Option<HostId> {
        self.rests_on.iter().find(|it| it.term < news.term(it.host)).map(|it| it.host)
    }

    pub fn rests_on(&self, host: HostId) -> bool {
        self.rests_on.iter().any(|it| it.host == host)
    }

    fn rest_on(&mut self, new: HostTerm) {
        match self.rests_on.iter_mut().find(|known| known.host == new.host) {
            Some(known) => known.term = known.term.min(new.term),
            None => self.rests_on.push(new),
        }
    }

    /// Once it has ended: the abort, if there was one.
    pub fn end(&self) -> Option<Option<&Abort>> {
        match &self.state {
            State::Ended(abort) => Some(abort.as_deref()),
            _ => None,
        }
    }

    pub fn has_participant(&self, server: ServerId) -> bool {
        self.participants.contains(server)
    }

    pub fn first_record_of(&self, server: ServerId) -> Option<Lsn> {
        self.participants.first_lsn(server)
    }

    pub fn is_at_work_with_records_of(&self, server: ServerId) -> bool {
        !self.is_late && self.failure().is_none() && self.participants.has_written(server)
    }

    /// Whether the server may not start again until this branch has ended.
    pub fn keeps_closed(&self, server: ServerId) -> bool {
        self.participants.keep_closed(server)
    }

    pub fn timeout_ms(&self, now: Time) -> u32 {
        self.deadline.millis_since(now).try_into().unwrap_or(u32::MAX)
    }

    /// Why it can take no more work, if that is so.
    fn failure(&self) -> Option<&Abort> {
        match &self.state {
            State::Stopped(stop) => Some(&stop.abort),
            _ => None,
        }
    }

    /// Whether it waits for an outcome that is due. A vote may stand for as long as the owner works, and an
    /// operator need not hear of that.
    pub fn is_in_doubt(&self) -> bool {
        match self.state {
            // The latest question may just be under way.
            State::Working => self.is_bound && (self.is_late || self.inquiry.is_unanswered),
            State::Stopped(_) => self.is_bound || self.is_root(),
            State::Deciding(_) => true,
            _ => false,
        }
    }

    pub fn doubt(&self, now: Time) -> Option<InDoubt> {
        let (txn, birth) = (self.txn, self.txn.birth);
        let why = match self.state {
            _ if !self.is_in_doubt() => return None,
            _ if self.is_root() => "its decision is not yet on a majority of the replicas".into(),
            _ if self.inquiry.is_open() => {
                format!("neither host {birth} nor a majority of its replicas answers")
            }
            _ => format!("it has voted, and host {birth} is deciding"),
        };
        Some(InDoubt { txn, waited_ms: now.millis_since(self.moved_at), why })
    }

    /// When its first try began. The log does not keep that.
    pub fn began_at(&self) -> Time {
        match self.role {
            Role::Recovered => self.moved_at,
            _ => Time(self.age).min(self.moved_at),
        }
    }

    /// The branch as an operator sees it.
    pub fn describe(&self, now: Time, servers: &Servers) -> inspect::Branch {
        use inspect::{Phase, Polling};
        let phase = match self.state {
            State::Preparing => Phase::Voting,
            State::Deciding(_) => Phase::Deciding,
            State::Stopped(_) if self.is_root() => Phase::Deciding,
            State::Committed | State::Ended(_) => Phase::Lingering,
            _ if self.is_in_doubt() => Phase::Voted,
            _ => Phase::Working,
        };
        let subordinate = |below: &Subordinate| {
            let answered = if self.is_late { Polling::Agreed } else { Polling::NotAsked };
            let polling = if below.is_awaited { Polling::Asked } else { answered };
            inspect::Subordinate { host: below.host, polling: polling.into() }
        };
        inspect::Branch {
            txn: self.txn,
            superior: self.superior(),
            recovered: self.is_recovered(),
            phase: phase.into(),
            age_ms: now.millis_since(self.began_at()),
            still_ms: now.millis_since(self.moved_at),
            timeout_ms: matches!(phase, Phase::Working | Phase::Voting)
                .then(|| self.deadline.millis_since(now)),
            vote: self.participants.strongest().max(self.ballots.strongest()).into(),
            members: self.participants.describe(servers),
            subordinates: self.subordinates.iter().map(subordinate).collect(),
            called_servers: self.calls.servers().map(|it| servers[it].name.clone()).collect(),
            called_hosts: self.calls.host_of_each().collect(),
            tokens: self.calls.tokens() as u32,
            proving: self.is_proving(),
            owner: None,
            label: self.observed.label(),
            unanswered: self.inquiry.is_unanswered,
            birth_group: Vec::new(),
        }
    }
}
