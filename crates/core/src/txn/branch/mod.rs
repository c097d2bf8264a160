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
//! A branch keeps only its state and its deadline. All else belongs to its parts, which it calls in the right order:
//! [`calls`] grows the tree, [`servers`] do the work, [`returns`] brings the votes back, and [`voting`] asks for those
//! that are missing. [`commit`] ends the transaction well and [`abort`] badly, and [`watch`] looks after one that
//! stands still.

mod abort;
mod calls;
mod checkpoint;
mod commit;
mod confirm;
mod describe;
mod early;
mod returns;
mod servers;
mod tokens;
mod voting;
mod watch;

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Stamp, TxnId, peer};

pub(super) use self::calls::Target;
use crate::{
    SessionId, Time,
    context::TxnContext,
    ledger::{News, Open},
    servers::ServerId,
    txn::{
        calls::{Calls, tree::Tree},
        causes::lost_its_part,
        chain::Chain,
        coordinator::{Coordinator, owner::Owner},
        credentials::Credentials,
        index::{Tie, Ties},
        observed::Observed,
        participant::{Participant, deliveries::Deliveries},
        recovery::inquiry::Inquiry,
        stop::Stop,
        waiver::Waiver,
        withheld::Withheld,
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
    deadline: Time,
    /// The deadline that a plan had, before it was cut short to get the plan decided in time.
    full_deadline: Option<Time>,
    arrived_at: Time,
    /// When it last made progress.
    moved_at: Time,
    state: State,
    stage: Stage,

    /// A root has its [`Coordinator`] here.
    role: Role,
    participant: Participant,
    calls: Calls,
    tree: Tree,
    deliveries: Deliveries,
    withheld: Withheld,
    waiver: Waiver,
    inquiry: Inquiry,
    pub credentials: Credentials,
    pub chain: Chain,
    pub observed: Observed,
    ties: Ties,
}

enum Role {
    Root(Coordinator),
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
    /// Its coordinator has proposed to commit. From here on only the log decides.
    Deciding,
    /// It is kept for delayed servers, until everyone has heard.
    Committed,
    /// With the abort, unless it committed.
    Ended(Option<Box<Abort>>),
}

/// How far the whole transaction has come. It never goes back, even if the branch fails.
#[derive(Clone, Copy)]
enum Stage {
    /// The owner is at work, as far as this host knows.
    Early,
    /// The owner has asked to commit. No new lock is taken after that.
    Late {
        /// The last round of Prepare that it has seen, or 0.
        round: u32,
        /// That came straight from the root, which is not its superior.
        is_distant: bool,
    },
}

impl Role {
    /// For a step that only a root takes.
    fn coordinator(&mut self) -> &mut Coordinator {
        let Self::Root(coordinator) = self else { unreachable!("only a root coordinates") };
        coordinator
    }
}

impl Stage {
    fn make_late(&mut self) {
        if let Self::Early = self {
            *self = Self::Late { round: 0, is_distant: false };
        }
    }

    fn round(self) -> u32 {
        match self {
            Self::Early => 0,
            Self::Late { round, .. } => round,
        }
    }
}

impl State {
    fn may_become(&self, next: &Self) -> bool {
        use State::*;
        match self {
            Working | Preparing => true,
            Stopped(_) | Deciding => matches!(next, Committed | Ended(Some(_))),
            Committed => matches!(next, Ended(None)),
            Ended(_) => false,
        }
    }
}

impl Branch {
    pub fn root(now: Time, txn: TxnId, age: u64, owner: Owner, deadline: Time) -> Self {
        let role = Role::Root(Coordinator::new(now, txn, age, owner));
        Self::new(now, txn, txn.stamp(), age, role, deadline)
    }

    /// The host becomes a subordinate of the first that calls it.
    pub fn subordinate(now: Time, stamp: Stamp, superior: HostId, call: &peer::Call) -> Self {
        let deadline = now + Duration::from_millis(call.timeout_ms.into()) + DEADLINE_SLACK;
        let mut branch =
            Self::new(now, call.txn, stamp, call.age, Role::Subordinate { superior }, deadline);
        branch.user = call.user();
        branch.chain = Chain::joining(call.is_chained());
        branch.observed = Observed::joining(superior, call);
        branch
    }

    /// An earlier run has voted for it. The transaction could run on for long and still fail, so the branch objects.
    pub fn recovered(cx: &mut TxnContext, txn: TxnId, open: &Open) -> Self {
        let stamp = open.branch.unwrap_or_default();
        let mut branch = Self::new(cx.now, txn, stamp, 0, Role::Recovered, cx.now);
        branch.stage.make_late();
        branch.participant = Participant::recovered(cx.servers, txn, open);
        let abort = lost_its_part(cx.config.host);
        branch.send_objection(cx, &abort);
        branch.state = State::Stopped(Stop::new(cx.now, abort).into());
        branch
    }

    fn new(now: Time, txn: TxnId, stamp: Stamp, age: u64, role: Role, deadline: Time) -> Self {
        Self {
            txn,
            stamp,
            age,
            user: 0,
            deadline,
            full_deadline: None,
            arrived_at: now,
            moved_at: now,
            state: State::Working,
            stage: Stage::Early,
            role,
            participant: Participant::new(txn),
            calls: Calls::default(),
            tree: Tree::default(),
            deliveries: Deliveries::default(),
            withheld: Withheld::default(),
            waiver: Waiver::default(),
            inquiry: Inquiry::default(),
            credentials: Credentials::default(),
            chain: Chain::default(),
            observed: Observed::default(),
            ties: Ties::default(),
        }
    }

    fn enter(&mut self, now: Time, next: State) {
        assert!(self.state.may_become(&next), "{}: {:?} to {next:?}", self.txn, self.state);
        (self.state, self.moved_at) = (next, now);
    }

    /// Asserts, between two steps, that its parts agree with each other.
    pub fn check(&self) {
        let (txn, state, participant) = (self.txn, &self.state, &self.participant);
        if let Some(coordinator) = self.coordinator() {
            debug_assert!(!participant.is_bound(), "{txn}: a root has voted");
            debug_assert_eq!(coordinator.is_collecting(), self.may_stop(), "{txn}: {state:?}");
            debug_assert_eq!(coordinator.is_deciding(), self.is_deciding(), "{txn}: {state:?}");
            debug_assert_eq!(coordinator.is_aborting(), self.has_stopped(), "{txn}: {state:?}");
        }
        let is_sound = match state {
            State::Working => !participant.is_released(),
            State::Preparing => self.stage.round() > 0 && !participant.is_released(),
            // Only a root lets go before it ends.
            State::Stopped(_) => {
                self.withheld.is_empty() && (self.is_root() || !participant.is_released())
            }
            State::Deciding => self.is_root() && self.is_late() && self.calls.is_empty(),
            State::Committed | State::Ended(None) => self.is_root() || participant.is_bound(),
            State::Ended(Some(_)) => participant.is_released() && self.calls.is_empty(),
        };
        debug_assert!(is_sound, "{txn}: its parts disagree when {state:?}");
    }

    /// Notes what it begins with, or has inherited.
    pub fn note_first_ties(&mut self) {
        let hosts = [self.txn.birth].into_iter().chain(self.superior());
        hosts.chain(self.tree.subordinates()).for_each(|it| self.ties.note(Tie::Host(it)));
        self.participant.members().servers().for_each(|it| self.ties.note(Tie::Server(it)));
    }

    /// All of them so far, for the index.
    pub fn ties(&mut self) -> &mut Ties {
        let owner = self.owner().and_then(Owner::session);
        self.ties.follow(owner, self.tree.rests_on(), self.inquiry.is_widened());
        &mut self.ties
    }

    /// The same, as of its last step.
    pub fn noted_ties(&self) -> &Ties {
        &self.ties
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
        matches!(self.stage, Stage::Late { .. })
    }

    /// A server may wait for a lock as it votes, as PostgreSQL does for a deferred constraint.
    pub fn may_wait(&self) -> bool {
        matches!((&self.state, self.is_late()), (State::Working, false) | (State::Preparing, _))
    }

    /// The hosts that have been called, or asked to vote, and have not answered.
    pub fn callees(&self) -> impl Iterator<Item = HostId> {
        let is_voting = matches!(self.state, State::Preparing);
        self.calls.hosts().chain(self.tree.awaited().filter(move |_| is_voting))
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

    pub fn coordinator(&self) -> Option<&Coordinator> {
        match &self.role {
            Role::Root(coordinator) => Some(coordinator),
            _ => None,
        }
    }

    pub fn coordinator_mut(&mut self) -> Option<&mut Coordinator> {
        match &mut self.role {
            Role::Root(coordinator) => Some(coordinator),
            _ => None,
        }
    }

    pub fn participant(&self) -> &Participant {
        &self.participant
    }

    pub fn owner(&self) -> Option<Owner> {
        self.coordinator().map(Coordinator::owner)
    }

    pub fn last_owner(&self) -> Option<SessionId> {
        self.coordinator()?.last_owner()
    }

    pub fn set_owner(&mut self, owner: Owner) {
        self.role.coordinator().set_owner(owner);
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
        self.withheld.has_call(call)
    }

    pub fn is_deciding(&self) -> bool {
        matches!(self.state, State::Deciding)
    }

    /// Whether the news says that it has lost a lock, or may have.
    pub fn is_doomed(&self, news: &News) -> bool {
        news.is_dead(self.txn) || self.tree.closed_term(news).is_some()
    }

    /// Whether it was born at that host, or took locks there, in a term that the news calls closed.
    pub fn has_lost_term(&self, host: HostId, news: &News) -> bool {
        let is_closed = |of, term| of == host && term < news.term(host);
        is_closed(self.txn.birth, self.txn.term)
            || self.tree.rests_on().iter().any(|it| is_closed(it.host, it.term))
    }

    pub fn rests_on(&self, host: HostId) -> bool {
        self.tree.rests_on().iter().any(|it| it.host == host)
    }

    /// Once it has ended: the abort, if there was one.
    pub fn end(&self) -> Option<Option<&Abort>> {
        match &self.state {
            State::Ended(abort) => Some(abort.as_deref()),
            _ => None,
        }
    }

    pub fn has_participant(&self, server: ServerId) -> bool {
        self.participant.members().contains(server)
    }

    pub fn is_at_work_with_records_of(&self, server: ServerId) -> bool {
        !self.is_late()
            && self.failure().is_none()
            && self.participant.members().has_written(server)
    }

    pub fn timeout_ms(&self, now: Time) -> u32 {
        self.deadline.millis_since(now).try_into().unwrap_or(u32::MAX)
    }

    /// Why it can take no more work, if that is so.
    fn failure(&self) -> Option<&Abort> {
        match &self.state {
            State::Stopped(stop) => Some(stop.abort()),
            _ => None,
        }
    }

    /// Whether it waits for an outcome that is due. A vote may stand for as long as the owner works, and an
    /// operator need not hear of that.
    pub fn is_in_doubt(&self) -> bool {
        match self.state {
            // The latest question may just be under way.
            State::Working => {
                self.participant.is_bound() && (self.is_late() || self.inquiry.is_unanswered())
            }
            State::Stopped(_) => self.participant.is_bound() || self.is_root(),
            State::Deciding => true,
            _ => false,
        }
    }

    /// When its first try began. The log does not keep that.
    pub fn began_at(&self) -> Time {
        match self.role {
            Role::Recovered => self.moved_at,
            _ => Time(self.age).min(self.moved_at),
        }
    }
}
