//! What hosts say to each other.

use std::{
    fmt::{self, Debug},
    hash::{Hash, Hasher},
    rc::Rc,
};

use siphasher::sip::SipHasher13;

use super::{
    accounts::{Accounts, CallerId},
    history::Access,
    log::{Log, Position},
    news::{News, Terms},
};

pub const HOSTS_MAX: usize = 4;
pub const KEYS_PER_HOST: usize = 2;

pub type HostId = usize;
pub type Term = u16;
/// A member of a host's group. Member 0 is the host's own replica, and the others are its guardians.
pub type Member = usize;
/// One run of a replica's daemon. No two runs have the same.
pub type Incarnation = u32;

/// A hash that is taken never to collide.
#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Digest(u64);

impl Digest {
    pub fn of(content: impl Hash) -> Self {
        let mut hasher = SipHasher13::new();
        content.hash(&mut hasher);
        Self(hasher.finish())
    }
}

impl Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:04x}", self.0 >> 48)
    }
}

/// A host that is rolled back issues the same ids again, to other transactions.
#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct TxnId {
    pub birth: u8,
    pub term: Term,
    pub serial: u16,
}

impl Debug for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "T{}.{}.{}", self.birth, self.term, self.serial)
    }
}

#[derive(Debug, Hash)]
pub struct Call {
    /// Covers all the other fields.
    pub id: Digest,
    pub txn: TxnId,
    pub caller: HostId,
    pub made_by: CallerId,
    pub callee: HostId,
    /// The caller's term, and a count of its calls.
    pub stamp: (Term, u32),
    pub terms: Terms,
    /// The term in which the callee may run it. A caller of an earlier release names none.
    pub callee_term: Option<Term>,
    pub request: Request,
}

/// The part of a call that only handlers and judges read.
#[derive(Clone, Debug, Default, Hash)]
pub struct Request {
    /// A `Prepare` accesses nothing. Its key only says which host it is for.
    pub is_prepare: bool,
    pub key: usize,
    pub writes: bool,
    /// What the callers had seen when they made the call.
    pub seen: Vec<Access>,
    /// The calls above this one and their callers, from the root down.
    pub path: Vec<(Digest, HostId)>,
}

/// The place of a ballot in the log that first held it. It stays the same if the record is proposed again.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct BallotId {
    pub position: Position,
    /// Covers the ballot's content, so it tells two histories of one host apart.
    pub checksum: Digest,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Lock {
    pub key: usize,
    pub is_exclusive: bool,
}

/// All that a branch has done so far.
#[derive(Clone, Debug, Default, Hash)]
pub struct Work {
    pub locks: Vec<Lock>,
    pub redo: Vec<Access>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Vote {
    /// The branch must be asked with a `Prepare`.
    None,
    /// A store's vote. Its redo travels with it, and ends up in the decision.
    WithRedo,
    /// The answer to a `Prepare`. Its redo is only in the voter's own log.
    Prepared,
}

/// The state of a branch at one return.
#[derive(Debug, Hash)]
pub struct Ballot {
    pub id: BallotId,
    pub txn: TxnId,
    pub host: HostId,
    pub vote: Vote,
    pub work: Work,
    pub accounts: Accounts,
}

impl Ballot {
    pub fn carries_redo(&self) -> bool {
        self.vote == Vote::WithRedo
    }
}

pub type Ballots = Vec<Rc<Ballot>>;

/// What a call that has succeeded returns.
#[derive(Clone, Debug, Hash)]
pub struct Reply {
    pub accesses: Vec<Access>,
    pub ballot: Rc<Ballot>,
    /// The ballots that came back from the handler's own calls.
    pub below: Ballots,
}

impl Reply {
    pub fn ballots(&self) -> impl Iterator<Item = &Rc<Ballot>> {
        self.below.iter().chain([&self.ballot])
    }
}

#[derive(Clone, Debug)]
pub enum ToGuardian {
    /// The entries after index `after` are new.
    Append { log: Log, after: u32, wants_sync: bool },
    /// Asks for evidence that nothing of that term is lost.
    Inquiry { witnessed_term: Term },
    /// Sent only without [`super::rules::Rule::MaskEndsWithEntry`].
    Poll { probe: Log },
}

#[derive(Clone, Debug)]
pub enum Message {
    ToGuardian {
        member: Member,
        incarnation: Incarnation,
        term: Term,
        request: ToGuardian,
    },
    /// From a replica: this log is on its disk.
    Synced {
        member: Member,
        incarnation: Incarnation,
        term: Term,
        log: Log,
    },
    /// From a replica: it takes no appends of this term.
    Rejected {
        term: Term,
    },
    Restarted {
        member: Member,
        incarnation: Incarnation,
    },
    Evidence {
        member: Member,
        incarnation: Incarnation,
        term: Term,
    },
    Polled {
        member: Member,
        probe: Log,
    },
    /// From a replica, straight to the host that waits for the entry: it is in that replica's memory.
    Seen {
        member: Member,
        entry: Log,
    },
    /// From a callee: this return is forced.
    Forced {
        entry: Log,
    },

    Call {
        call: Rc<Call>,
        run: Incarnation,
    },
    /// From a callee that is in a later term than the call names.
    Stale {
        call: Rc<Call>,
        term: Term,
    },
    /// The call may run in that term.
    Renewed {
        call: Rc<Call>,
        term: Term,
        run: Incarnation,
    },
    Cancel(Rc<Call>),
    /// Sent only without [`super::rules::Rule::RefusalIsProved`].
    Refused(Digest),
    /// Asks the birth group for an outcome.
    Query {
        txn: TxnId,
        from: HostId,
    },
    /// The votes that commit. All other work of the transaction is undone.
    Outcome {
        txn: TxnId,
        named: Vec<BallotId>,
        was_asked: bool,
    },
    /// The ends of all the voter's ballots up to `through` are forced, except for those in doubt.
    Settled {
        voter: HostId,
        through: Position,
        in_doubt: Vec<BallotId>,
    },

    /// The voter's terms before `term` are closed. Which of its ballots have committed?
    Fence {
        voter: HostId,
        term: Term,
    },
    Fenced {
        birth: HostId,
        term: Term,
        committed: Ballots,
    },
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub to: HostId,
    pub news: Option<News>,
    pub message: Message,
}
