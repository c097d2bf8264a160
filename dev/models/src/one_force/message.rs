//! What hosts say to each other.

use std::{
    fmt::{self, Debug},
    hash::{Hash, Hasher},
    rc::Rc,
};

use siphasher::sip::SipHasher13;

use super::{
    history::Access,
    log::{Log, Position},
    news::{Laps, News, Terms},
};

pub const HOSTS_MAX: usize = 4;
pub const KEYS_PER_HOST: usize = 2;

pub type HostId = usize;
pub type Term = u16;
/// A member of a host's group. Member 0 is the host's own replica, and the others are its guardians.
pub type Member = usize;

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
    pub callee: HostId,
    /// The caller's term, and a count of its calls.
    pub stamp: (Term, u32),
    pub terms: Terms,
    pub laps: Laps,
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
    /// Covers the ballot and the log before it, so it tells two histories of one host apart.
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
    pub taken: Vec<Digest>,
    pub made: Vec<Digest>,
    pub locks: Vec<Lock>,
    pub redo: Vec<Access>,
}

/// A branch's vote for its work up to one return.
#[derive(Debug, Hash)]
pub struct Ballot {
    pub id: BallotId,
    pub txn: TxnId,
    pub host: HostId,
    pub work: Work,
    /// The redo is too large to travel, or lies in a database. A decision holds only the ballot's id.
    pub is_heavy: bool,
    /// No decision may name it, until a `Prepare` has closed the branch and brought a later ballot.
    pub needs_prepare: bool,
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
pub enum Message {
    /// To a guardian: the log, of which the entries after index `after` are new.
    Append {
        member: Member,
        term: Term,
        log: Log,
        after: u32,
        wants_sync: bool,
    },
    /// From a guardian: this log is on its disk.
    Synced {
        member: Member,
        term: Term,
        log: Log,
    },
    /// From a guardian: it takes no appends of this term.
    Rejected {
        term: Term,
    },
    /// From any replica, straight to the host that waits for the entry: it is in that replica's memory.
    Stored {
        member: Member,
        entry: Log,
    },
    /// From a callee: this return is forced.
    Forced {
        entry: Log,
    },

    Call(Rc<Call>),
    Cancel(Rc<Call>),
    /// Sent only without [`super::rules::Rule::RefusalIsProved`].
    Refused(Digest),
    /// Asks the birth group for an outcome.
    Query {
        txn: TxnId,
        from: HostId,
    },
    /// The ballots that commit. All other work of the transaction is undone.
    Outcome {
        txn: TxnId,
        named: Vec<BallotId>,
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
    pub news: Option<Rc<News>>,
    pub message: Message,
}
