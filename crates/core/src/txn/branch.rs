//! One host's part of one transaction.

use amalgam_wire::{Abort, HostId, Secret, Stamp, Style, TxnId, Vote, peer};

use super::{admission::retries::Lane, view::View, witness::Hearing};
use crate::{SessionId, Time, servers::ServerId};

pub(super) struct Branch {
    pub txn: TxnId,
    /// Tells this branch from an earlier one of the same transaction, which was lost.
    pub stamp: Stamp,
    pub age: u64,
    pub role: Role,
    pub phase: Phase,
    pub deadline: Time,
    /// When it last made progress.
    pub since: Time,

    pub members: Vec<Member>,
    pub subordinates: Vec<Subordinate>,
    pub calls: Vec<Call>,
    pub view: View,

    /// Votes are being collected somewhere in the tree.
    pub late: bool,
    /// It has voted to commit, so it may never again decide alone.
    pub promised: bool,
    /// It has failed, and waits for the root's word: for good if it has promised, or else briefly.
    pub doomed: Option<Box<Abort>>,
    /// It has heard that its owner is handed no more replies, so it may let go without a new era.
    pub is_disowned: bool,
    /// The strongest vote so far in its subtree.
    pub strongest: Vote,
    /// Its subtree has a server of the delayed style.
    pub delayed: bool,
    pub records: Records,
    /// How often it has forced its records before it was asked to vote.
    pub early_forces: u8,
    /// The forces and confirmations that its vote must wait for.
    pub proofs_pending: u32,
    /// The subordinates whose witnesses it still waits for.
    pub hearings: Vec<Hearing>,
    /// It has changed something at a server where it had to wait for a lock.
    pub has_waited: bool,
    /// The hosts of its subtree on which others wait for it, until it has voted.
    pub pressed: Vec<HostId>,
    /// The replicas that have said that they have its decision, and the incarnations that each knew.
    pub stored_by: Vec<(HostId, Vec<u64>)>,
    pub inquiry: Inquiry,
    pub haste: Haste,
    /// Others wait for a busy lock of its own, here or elsewhere.
    pub blocks_busy_lock: bool,
    /// The claim with which it waits for a lock here, as far as its servers have said.
    pub queued: Option<u64>,
    /// Its owner has tries to spare.
    pub can_yield: bool,
    /// Where it waited for its turn, if it is the root of a retry.
    pub lane: Option<Lane>,
    /// A host that it called was strained.
    pub met_strain: bool,
    /// At how many servers of its subtree it has waited for a lock, since it last told its superior.
    pub waits: u32,

    /// Who gets its locks, if it ends with a checkpoint.
    pub heir: Option<Box<Heir>>,
    /// Whose locks it gets.
    pub forebear: Option<TxnId>,
    /// Its owner has handed it over to whoever knows this.
    pub handover_secret: Option<Secret>,
}

#[derive(Clone)]
pub(super) struct Heir {
    pub named: peer::Heir,
    /// Set if its branch here has aborted already.
    pub abort: Option<Abort>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    /// `commit` is the tag of the owner's request, until that is answered.
    Root {
        owner: Option<SessionId>,
        commit: Option<u64>,
    },
    Subordinate {
        superior: HostId,
    },
    /// Found prepared in the log. It can only wait for its end.
    Recovered,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    Working,
    Voting(Round),
    /// A subordinate has voted in this round.
    Voted(u32),
    /// The root has proposed to commit. From here on only the log decides.
    Deciding,
    /// Committed, and kept for delayed servers until everyone has heard.
    Lingering,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Round {
    pub number: u32,
    /// This host's servers have voted, and nothing shows yet that it is not an old copy.
    pub needs_proof: bool,
    /// Calls were made during this round, so it cannot be the last.
    pub again: bool,
}

/// What the log holds of this branch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Records {
    None,
    Unprepared,
    Prepared,
}

/// Whether the transaction is in a [hurry](super::hurry).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Haste {
    None,
    /// Others wait for it.
    Felt,
    /// And it has sent a `Hurry` to the hosts where it may be stuck.
    Spread,
}

/// The last question to the birth group.
#[derive(Clone, Copy, Default)]
pub(super) struct Inquiry {
    pub at: Time,
    /// How many in a row have had no answer.
    pub unanswered: u32,
}

/// A server of this host that wants to vote, or to hear the end.
pub(super) struct Member {
    pub server: ServerId,
    pub style: Style,
    pub state: Asking,
    /// It has written records for the transaction.
    pub wrote: bool,
    /// The transaction has had to wait for one of its locks.
    pub has_waited: bool,
    /// The vote that came with its last reply, if it has done nothing since.
    pub offer: Option<Vote>,
    /// It said with that offer that its recovery would take all of these locks again.
    pub locks_are_logged: bool,
    /// It is a member of the heir too.
    pub bequeaths: bool,
}

pub(super) struct Subordinate {
    pub host: HostId,
    pub stamp: Stamp,
    pub state: Asking,
    /// Set if its vote needs [witnesses](super::witness), who are asked about this incarnation.
    pub incarnation: Option<u64>,
    /// Of its group, as it last said.
    pub epoch: Option<u64>,
    /// It joined while votes were collected, so it has no locks for an heir.
    pub is_late: bool,
}

/// Where a member or a subordinate stands in a round of questions.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asking {
    NotYet,
    Asked,
    /// A member was called again after it was asked, so its vote will not cover everything.
    Overtaken,
    Answered,
}

/// A call that starts or ends on this host, or both.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub stamp: Stamp,
    pub caller: Caller,
    pub callee: Callee,
    pub since: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Caller {
    Session {
        session: SessionId,
        tag: u64,
        within: Option<u64>,
    },
    Peer {
        host: HostId,
        call: Stamp,
    },
    /// The call that stands for a token, which this one carries out.
    Token(Stamp),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Callee {
    Server(ServerId),
    Peer(HostId),
    /// Whoever shows this secret first.
    Token(Secret, Presented),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presented {
    Never,
    Once,
    /// And the issuer has the bearer's response.
    WithReceipt,
}

impl Member {
    pub fn new(server: ServerId, style: Style) -> Self {
        Self {
            server,
            style,
            state: Asking::NotYet,
            wrote: false,
            has_waited: false,
            offer: None,
            locks_are_logged: false,
            bequeaths: false,
        }
    }

    /// Whatever it says, its records must be made safe.
    pub fn strength(&self, vote: Vote) -> Vote {
        if self.wrote { Vote::Recoverable } else { vote }
    }
}

impl Asking {
    pub fn is_awaited(self) -> bool {
        matches!(self, Self::Asked | Self::Overtaken)
    }
}

impl Caller {
    pub fn session(self) -> Option<SessionId> {
        match self {
            Self::Session { session, .. } => Some(session),
            Self::Peer { .. } | Self::Token(_) => None,
        }
    }
}

impl Branch {
    pub fn new(txn: TxnId, stamp: Stamp, age: u64, role: Role, now: Time, deadline: Time) -> Self {
        Self {
            txn,
            stamp,
            age,
            role,
            phase: Phase::Working,
            deadline,
            since: now,
            members: Vec::new(),
            subordinates: Vec::new(),
            calls: Vec::new(),
            view: View::default(),
            late: false,
            promised: false,
            doomed: None,
            is_disowned: false,
            strongest: Vote::ReadOnly,
            delayed: false,
            records: Records::None,
            early_forces: 0,
            proofs_pending: 0,
            hearings: Vec::new(),
            has_waited: false,
            pressed: Vec::new(),
            stored_by: Vec::new(),
            inquiry: Inquiry::default(),
            haste: Haste::None,
            blocks_busy_lock: false,
            queued: None,
            can_yield: false,
            lane: None,
            met_strain: false,
            waits: 0,
            heir: None,
            forebear: None,
            handover_secret: None,
        }
    }

    pub fn timeout_ms(&self, now: Time) -> u32 {
        self.deadline.since(now).as_millis().try_into().unwrap_or(u32::MAX)
    }

    pub fn is_root(&self) -> bool {
        matches!(self.role, Role::Root { .. })
    }

    pub fn owner(&self) -> Option<SessionId> {
        match self.role {
            Role::Root { owner, .. } => owner,
            _ => None,
        }
    }

    pub fn superior(&self) -> Option<HostId> {
        match self.role {
            Role::Subordinate { superior } => Some(superior),
            _ => None,
        }
    }

    /// Whether anything that happens on this host can still keep it from committing.
    pub fn can_fail(&self) -> bool {
        !matches!(self.phase, Phase::Deciding | Phase::Lingering)
            && self.role != Role::Recovered
            && self.doomed.is_none()
    }

    pub fn member(&mut self, server: ServerId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.server == server)
    }

    pub fn subordinate(&mut self, host: HostId) -> Option<&mut Subordinate> {
        self.subordinates.iter_mut().find(|subordinate| subordinate.host == host)
    }

    pub fn is_calling(&self, server: ServerId) -> bool {
        self.calls.iter().any(|call| call.callee == Callee::Server(server))
    }

    /// The hosts to which it has calls outstanding.
    pub fn callees(&self) -> impl Iterator<Item = HostId> {
        self.calls.iter().filter_map(|call| match call.callee {
            Callee::Peer(host) => Some(host),
            Callee::Server(_) | Callee::Token(..) => None,
        })
    }

    /// The hosts without which it cannot get to its vote, or its vote cannot get to the root.
    pub fn depends_on(&self) -> impl Iterator<Item = HostId> {
        let unvoted = self.subordinates.iter().filter(|below| below.state != Asking::Answered);
        let above = self.superior().filter(|_| !self.promised);
        let below = self.callees().chain(unvoted.map(|below| below.host));
        below.chain(self.view.awaited()).chain(above)
    }
}
