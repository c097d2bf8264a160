//! A host's log: a chain of entries under a running checksum. Logs that fork share their common part.

use std::{
    fmt::{self, Debug},
    iter,
    ops::Deref,
    rc::Rc,
};

use super::{
    history::Access,
    message::{Ballot, BallotId, Ballots, Digest, HostId, Incarnation, Reply, Term, TxnId},
    news::News,
    replica::Incarnations,
};

#[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct Position {
    pub term: Term,
    pub index: u32,
}

impl Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.term, self.index)
    }
}

#[derive(Clone, Debug, Hash)]
pub enum Record {
    /// The first entry of a term.
    Open,
    /// Entries of this term may be proved from the memory of these replicas. With none, nothing that
    /// was ever proved is missing from the log.
    Witnesses { term: Term, incarnations: Option<Incarnations> },
    /// The ward has stopped using proofs from memory.
    Closing,
    /// The ward has masked the guardian that has this new incarnation.
    Probe(Incarnation),
    /// Holds only the news that every entry holds.
    News,
    /// A root has made this call, or got this reply.
    Root(Digest),
    /// A call has ended. Without a reply it was refused or stopped. `mark` is the position of the last
    /// vote that the ward knew to be forced.
    Return { call: Digest, caller: HostId, reply: Option<Reply>, mark: Position },
    /// A branch has committed up to this ballot, or else has been undone.
    BranchEnd { txn: TxnId, committed: Option<Rc<Ballot>> },
    /// A root's decision: the ballots that commit, with their redo. Aborts and readers name none.
    /// `view` is for the judges.
    Decision { txn: TxnId, named: Ballots, view: Vec<Access> },
    /// The voters' own disks have the ends of these ballots.
    Released(Vec<BallotId>),
    /// Written once the faults are over, so no erased history has it.
    Calm,
}

pub struct Entry {
    previous: Option<Log>,
    pub position: Position,
    pub checksum: Digest,
    /// Like `checksum`, but only of the records that wards wrote, in whichever terms they landed.
    pub records_checksum: Digest,
    /// Replicas say that they have it in memory, to the host that waits for it.
    pub has_listener: bool,
    pub news: News,
    pub record: Record,
}

/// A log, held by its last entry.
#[derive(Clone)]
pub struct Log(Rc<Entry>);

impl Log {
    pub fn new(host: HostId) -> Self {
        Self(Rc::new(Entry {
            previous: None,
            position: Position::default(),
            checksum: Digest::of(host),
            records_checksum: Digest::default(),
            has_listener: false,
            news: News::default(),
            record: Record::Open,
        }))
    }

    pub fn next_position(&self, term: Term) -> Position {
        Position { term, index: self.position.index + 1 }
    }

    pub fn append(&self, term: Term, news: News, record: Record, has_listener: bool) -> Self {
        let content = Digest::of(&record);
        Self(Rc::new(Entry {
            previous: Some(self.clone()),
            position: self.next_position(term),
            checksum: Digest::of((self.checksum, term, has_listener, news, content)),
            records_checksum: match record {
                Record::Open => self.records_checksum,
                _ => Digest::of((self.records_checksum, content)),
            },
            has_listener,
            news,
            record,
        }))
    }

    /// This log and all its prefixes, the longest first.
    pub fn prefixes(&self) -> impl Iterator<Item = &Self> {
        iter::successors(Some(self), |log| log.previous.as_ref())
    }

    /// The entries after `index`, in order.
    pub fn after(&self, index: u32) -> Vec<&Self> {
        let mut entries: Vec<_> =
            self.prefixes().take_while(|log| log.position.index > index).collect();
        entries.reverse();
        entries
    }

    pub fn starts_with(&self, prefix: &Self) -> bool {
        self.prefixes().find(|log| log.position.index <= prefix.position.index) == Some(prefix)
    }

    pub fn common_prefix<'a>(&'a self, other: &Self) -> &'a Self {
        let index = self.position.index.min(other.position.index);
        let is_longer = |log: &&Self| log.position.index > index;
        let mut pairs =
            self.prefixes().skip_while(is_longer).zip(other.prefixes().skip_while(is_longer));
        pairs.find(|(ours, theirs)| ours == theirs).expect("a group's logs begin alike").0
    }

    /// Whether the two logs end in one term, with different entries. Only a rollback does that.
    pub fn is_fork_of(&self, other: &Self) -> bool {
        self.position.term == other.position.term
            && !self.starts_with(other)
            && !other.starts_with(self)
    }
}

impl Deref for Log {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.0
    }
}

impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        self.checksum == other.checksum
    }
}

impl Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}#{:?}", self.position, self.checksum)
    }
}
