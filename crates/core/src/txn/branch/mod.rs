//! One host's part of one transaction.
//!
//! ```text
//!              a call                Prepare                 the root has every vote
//!   Prepared ───────────► Active ───────────► Preparing ───────────────────────────► Deciding, or
//!      ▲  │  ◄───────────        ◄───────────   │  ▲                                 Confirming
//!      │  │   a return that       a ballot      │  │                                     │
//!      │  │   carries its vote    with no vote  │  │ Prepare                             │
//!      └──┼───────────────── its vote ──────────┘  │                                     ▼
//!         ├────────────────────────────────────────┘                          Committed ──► Ended
//!         └── a failure ──► Objecting ── the outcome ────────────────────────────┘
//! ```
//!
//! One rule keeps the outcome the same everywhere: **a branch may abort alone exactly while the root
//! cannot commit without a further word from it.** That is so while it is active, since it then owes a
//! return or has yet to vote, and while it is preparing. Once its vote is on its way it can only object.
//!
//! [`calls`] grows the tree, [`showing`] holds back what may be a mix, [`commit`] ends it well, and
//! [`failure`] does the rest.

mod calls;
mod commit;
mod failure;
mod showing;

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{Abort, HostId, Stamp, TxnId, inspect, local::InDoubt, peer};

use super::{
    ballots::Ballots, call::Calls, owner::Owner, participants::Participants, pledges::Traffic,
    proofs::Proof, records::Records, tally::Tally, validation::View,
};
use crate::{SessionId, Time, context::Context, ledger::Open, replica::Ticket, servers::ServerId};

/// A subordinate outlives the root's deadline by this much, so that the root gives the reason.
const DEADLINE_SLACK: Duration = Duration::from_secs(1);

pub(super) struct Branch {
    txn: TxnId,
    /// Tells this branch from an earlier one of the same transaction, which was lost.
    stamp: Stamp,
    age: u64,
    role: Role,
    /// It is kept when the owner has had its answer, or has handed the transaction over.
    last_owner: Option<SessionId>,
    state: State,
    deadline: Time,
    arrived_at: Time,
    /// When it last made progress.
    moved_at: Time,
    /// The last round of Prepare that it has seen.
    round: u32,
    /// The owner has asked to commit, as far as this host knows. No new lock is taken after that.
    is_late: bool,

    calls: Calls,
    participants: Participants,
    subordinates: Vec<Subordinate>,
    ballots: Ballots,
    records: Records,
    currency: Currency,
    traffic: Traffic,
    /// The force for which its last message that binds it had to wait.
    pledge: Option<Ticket>,
    view: View,
    inquiry: Inquiry,
    tally: Tally,
    chain: Chain,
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
    /// It has calls outstanding, or has not voted since the last.
    Active,
    /// It has been asked to vote. If its last vote still stood then, the root has no use for an
    /// implicit one.
    Preparing { may_vote_implicitly: bool },
    /// Its vote may have reached the root.
    Prepared,
    /// It is prepared, and has asked the root to abort.
    Objecting(Box<Abort>),
    /// It has failed, and may let go. It gives the root's word a moment to arrive first, since to let go
    /// alone takes a new era.
    Aborting(Box<Abort>),
    /// The root of a transaction that only read is making sure that it still leads its group.
    Confirming(Proof),
    /// The root has proposed to commit. From here on only the log decides.
    Deciding { force: Proof, holds_redo_of: Vec<HostId> },
    /// It is kept for delayed servers, until everyone has heard.
    Committed,
    /// With the abort, unless it committed or was dismissed.
    Ended(Option<Box<Abort>>),
}

#[derive(Clone, Copy)]
struct Subordinate {
    host: HostId,
    stamp: Stamp,
    /// It owes an answer to Prepare, or to a Commit that wants one.
    is_awaited: bool,
}

/// Whether its locks are known to be those of the current copy of this host, and not of one that was
/// replaced. An implicit vote leaves that to the fence.
#[derive(Clone, Copy, PartialEq)]
enum Currency {
    /// It has no locks.
    Irrelevant,
    Unproved,
    /// By something that was asked of the group after its last call.
    Proving(Proof),
}

/// The last question to the birth group.
#[derive(Clone, Copy, Default)]
struct Inquiry {
    at: Time,
    /// How many in a row have had no answer.
    unanswered: u32,
    /// The sum of the waits after those of them that went to the guardians too. A pause adds nothing.
    group_silence: Duration,
}

/// A transaction that ends with a checkpoint leaves its locks to the *next* of its chain. That is a
/// new transaction, whose tree is copied as Prepare goes down, with the same stamps.
#[derive(Default)]
struct Chain {
    /// It has a previous one, if not on this host.
    is_chained: bool,
    previous: Option<TxnId>,
    next: Option<peer::Heir>,
    /// The next one has aborted here, so the locks are not kept for it.
    is_broken: bool,
    /// The next one must abort, and has yet to be told.
    orphaned: Option<Box<Abort>>,
}

impl State {
    fn may_become(&self, next: &Self) -> bool {
        use State::*;
        match self {
            Active => matches!(next, Preparing { .. } | Prepared | Aborting(_) | Ended(Some(_))),
            Preparing { .. } => !matches!(next, Objecting(_) | Ended(None)),
            Prepared => {
                matches!(next, Active | Preparing { .. } | Objecting(_) | Committed | Ended(_))
            }
            Objecting(_) => matches!(next, Committed | Ended(_)),
            Aborting(_) => matches!(next, Ended(Some(_))),
            Confirming(_) | Deciding { .. } => matches!(next, Committed | Ended(Some(_))),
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
        branch.chain.is_chained = call.is_chained();
        branch
    }

    /// An earlier run may have voted for it. It may as well not have, and then the transaction could run
    /// on for long and still fail, so the branch objects.
    pub fn recovered(cx: &mut Context, txn: TxnId, open: &Open) -> Self {
        let mut branch = Self::new(cx.now, txn, Stamp::default(), 0, Role::Recovered, cx.now);
        (branch.state, branch.is_late) = (State::Prepared, true);
        branch.participants = Participants::recovered(&mut cx.servers, open);
        branch.records = Records::recovered();
        branch.object(cx, super::lost_its_part(cx.config.host));
        branch
    }

    fn new(now: Time, txn: TxnId, stamp: Stamp, age: u64, role: Role, deadline: Time) -> Self {
        let last_owner = if let Role::Root(owner) = &role { owner.session() } else { None };
        Self {
            txn,
            stamp,
            age,
            role,
            last_owner,
            state: State::Active,
            deadline,
            arrived_at: now,
            moved_at: now,
            round: 0,
            is_late: false,
            calls: Calls::default(),
            participants: Participants::default(),
            subordinates: Vec::new(),
            ballots: Ballots::default(),
            records: Records::default(),
            currency: Currency::Irrelevant,
            traffic: Traffic::default(),
            pledge: None,
            view: View::default(),
            inquiry: Inquiry::default(),
            tally: Tally::default(),
            chain: Chain::default(),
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
        !self.is_late || matches!(self.state, State::Preparing { .. })
    }

    /// The hosts that have been called, or asked to vote, and have not answered.
    pub fn callees(&self) -> impl Iterator<Item = HostId> {
        let is_voting = matches!(self.state, State::Preparing { .. });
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

    pub fn set_owner(&mut self, owner: Owner) {
        assert!(self.is_root(), "only a root has an owner");
        self.role = Role::Root(owner);
        self.last_owner = owner.session().or(self.last_owner);
    }

    pub fn last_owner(&self) -> Option<SessionId> {
        self.last_owner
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

    /// The transaction whose locks this one inherits.
    pub fn previous(&self) -> Option<TxnId> {
        self.chain.previous
    }

    /// Its vote may have reached the root, so it may not abort alone.
    pub fn is_prepared(&self) -> bool {
        matches!(self.state, State::Prepared | State::Objecting(_))
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.state, State::Deciding { .. })
    }

    pub fn is_deciding_for(&self, host: HostId) -> bool {
        matches!(&self.state, State::Deciding { holds_redo_of, .. } if holds_redo_of.contains(&host))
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

    pub fn is_at_work_with_records_of(&self, server: ServerId) -> bool {
        !self.is_late && self.participants.has_written(server)
    }

    /// Whether the server may not start again until this branch has ended.
    pub fn keeps_closed(&self, server: ServerId) -> bool {
        self.participants.keep_closed(server)
    }

    pub fn timeout_ms(&self, now: Time) -> u32 {
        self.deadline.millis_since(now).try_into().unwrap_or(u32::MAX)
    }

    /// Its subordinates, and the callees that may be about to become some.
    fn hosts_below(&self) -> BTreeSet<HostId> {
        self.subordinates.iter().map(|below| below.host).chain(self.calls.hosts()).collect()
    }

    /// Why it can take no more work, if that is so.
    fn failure(&self) -> Option<&Abort> {
        match &self.state {
            State::Objecting(abort) | State::Aborting(abort) => Some(abort),
            _ => None,
        }
    }

    /// Whether it waits for an outcome that is due. An implicit vote may stand for as long as the owner
    /// works, and an operator need not hear of that.
    pub fn is_in_doubt(&self) -> bool {
        match self.state {
            // The latest question may just be under way.
            State::Prepared => self.is_late || self.inquiry.unanswered > 1,
            State::Objecting(_) | State::Deciding { .. } => true,
            _ => false,
        }
    }

    pub fn doubt(&self, now: Time) -> Option<InDoubt> {
        let (txn, birth) = (self.txn, self.txn.birth);
        let why = match self.state {
            _ if !self.is_in_doubt() => return None,
            State::Deciding { .. } => {
                "its decision is not yet on a majority of the replicas".into()
            }
            _ if self.inquiry.unanswered > 0 => {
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
    pub fn describe(&self, cx: &Context) -> inspect::Branch {
        use inspect::{Phase, Polling};
        let phase = match self.state {
            State::Preparing { .. } | State::Confirming(_) => Phase::Voting,
            State::Deciding { .. } => Phase::Deciding,
            State::Committed | State::Ended(_) => Phase::Lingering,
            _ if self.is_in_doubt() => Phase::Voted,
            _ => Phase::Working,
        };
        let subordinate = |below: &Subordinate| {
            let answered = if self.is_late { Polling::Agreed } else { Polling::NotAsked };
            let polling = if below.is_awaited { Polling::Asked } else { answered };
            inspect::Subordinate { host: below.host, polling: polling.into() }
        };
        let birth = self.txn.birth;
        inspect::Branch {
            txn: self.txn,
            superior: self.superior(),
            recovered: self.is_recovered(),
            phase: phase.into(),
            age_ms: cx.now.millis_since(self.began_at()),
            still_ms: cx.now.millis_since(self.moved_at),
            timeout_ms: matches!(phase, Phase::Working | Phase::Voting)
                .then(|| self.deadline.millis_since(cx.now)),
            vote: self.participants.strongest().max(self.ballots.strongest()).into(),
            members: self.participants.describe(&cx.servers),
            subordinates: self.subordinates.iter().map(subordinate).collect(),
            called_servers: self.calls.servers().map(|it| cx.servers[it].name.clone()).collect(),
            called_hosts: self.calls.host_of_each().collect(),
            tokens: self.calls.tokens() as u32,
            proving: self.is_proving(cx),
            unanswered: self.inquiry.unanswered > 1,
            birth_group: [&[birth], cx.replicas.guardians(birth)].concat(),
        }
    }
}
