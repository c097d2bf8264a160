//! What hosts say to each other, and to their guardians.

use std::collections::BTreeSet;

use super::stories::Script;

pub type HostId = usize;
/// Of a transaction, a call, a write or an entry. The two histories never draw the same.
pub type Id = u32;
pub type Stamp = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub host: HostId,
    /// Each server has a table of its own, unless the servers of a host share their locks.
    pub table: usize,
    pub row: u8,
}

/// What a handler or an owner has learnt so far. It travels in calls, returns and outcomes.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// With the transaction that had last committed a write there.
    pub reads: BTreeSet<(Key, Option<Id>)>,
    pub writes: BTreeSet<(Key, Id)>,
    pub ballots: BTreeSet<Ballot>,
    /// The highest `seen` behind its values.
    pub needs: Stamp,
    /// A bit for each history of the rolled-back host that has had a part in it. Only the judge looks at this.
    pub histories: u8,
}

impl View {
    pub fn merge(&mut self, other: &Self) {
        self.reads.extend(&other.reads);
        self.writes.extend(&other.writes);
        self.ballots.extend(&other.ballots);
        self.needs = self.needs.max(other.needs);
        self.histories |= other.histories;
    }

    pub fn has_values(&self) -> bool {
        !self.reads.is_empty() || !self.writes.is_empty()
    }
}

/// A host's proved answer to one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    pub host: HostId,
    pub call: Id,
    pub entry: Id,
    pub stamp: Stamp,
}

#[derive(Clone, Copy, Debug)]
pub struct Hop {
    pub caller: HostId,
    pub call: Id,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub txn: Id,
    pub server: usize,
    /// From the owner's call down to this one.
    pub path: Vec<Hop>,
    pub view: View,
    /// The lowest cover on the part of that path which was not confirmed.
    pub valid: Stamp,
    pub script: Option<Script>,
}

impl Call {
    pub fn hop(&self) -> Hop {
        *self.path.last().expect("a path ends with its call")
    }
}

/// A message that frees locks.
#[derive(Clone, Debug)]
pub struct Release {
    pub txn: Id,
    pub kind: Kind,
    pub stamp: Stamp,
    pub view: View,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// It frees only read locks.
    Prepare,
    Commit,
    Abort,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub id: Id,
    /// Every later entry has a higher one.
    pub value: Stamp,
    pub record: Record,
}

#[derive(Clone, Debug)]
pub enum Record {
    /// The guardians tell the host itself when they have it.
    Pledge,
    /// The same. No server of the host may see a higher stamp until it has another.
    Ceiling(Stamp),
    /// The guardians tell only the caller.
    Return(HostId, Return),
    Release(Release),
}

#[derive(Clone, Debug)]
pub struct Return {
    pub call: Id,
    pub view: View,
    pub has_failed: bool,
}

#[derive(Clone, Debug)]
pub enum Message {
    Begin(Option<Script>),
    Call(Call),
    Return(Return),
    Release(Release),
    Proved(Id),
    Confirm { call: Id, asker: HostId },
    Confirmed(Id),
}

/// A host's own timers, which are part of its memory.
#[derive(Clone, Copy, Debug)]
pub enum Timer {
    /// The handler of this call does its next thing.
    Handler(Id),
    /// So does the owner of this transaction.
    Owner(Id),
    /// The handler of this call has waited too long for a lock, if it still does.
    LockWait(Id),
    /// It has held up a commit for too long, unless it has been confirmed.
    Patience(Id),
    /// The log goes to the guardians.
    Ship,
}
