//! One try of one transaction, as its owner saw it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Cell, CellId, Key, is_false};

/// The name of an attempt, written `17.0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AttemptId {
    /// The transaction's number in the trace.
    pub id: u64,
    /// Which try, from 0.
    pub try_index: u32,
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.id, self.try_index)
    }
}

impl FromStr for AttemptId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (id, try_index) = text.split_once('.')?;
            Some(Self { id: id.parse().ok()?, try_index: try_index.parse().ok()? })
        };
        parse().ok_or_else(|| format!("{text:?} is not an attempt's name, such as \"17.0\""))
    }
}

impl Serialize for AttemptId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for AttemptId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Key::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// A transaction id of Amalgam's, written `3.1.207`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Txn(pub amalgam_wire::TxnId);

impl Serialize for Txn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Txn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Key::deserialize(deserializer)?.parse().map(Self).map_err(de::Error::custom)
    }
}

/// One try of one transaction. All its times come from one clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    /// The transaction's number in the trace.
    pub id: u64,
    /// Which try, from 0.
    #[serde(rename = "try")]
    pub try_index: u32,
    /// Its owner's host.
    pub from: u16,
    /// When the transaction was due; the same on every try.
    pub due_us: u64,
    /// When this try began.
    pub begin_us: u64,
    /// When it asked to commit, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commit_us: Option<u64>,
    /// When it heard the outcome or gave up.
    pub end_us: u64,
    /// What the owner was told.
    pub outcome: Outcome,
    /// Why it was aborted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Reason>,
    /// For a deadlock's victim, the cycle that was reported, each member waiting for the next.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cycle: Vec<AttemptId>,
    /// For an unknown outcome, what other hosts answered when they were asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved: Option<Outcome>,
    /// When they first answered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resolved_us: Option<u64>,
    /// Every read and add that was sent, nested ones too.
    #[serde(default)]
    pub ops: Vec<Op>,
    /// Our addition: it was sent as a plan, so an operation may have had its lock long before its answer.
    #[serde(default, skip_serializing_if = "is_false")]
    pub plan: bool,
    /// Our addition: when a plan was let in, or turned away. Until then it waited for its turn, and for no lock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admitted_us: Option<u64>,
    /// Our addition to the format: the id that the system gave it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub txn: Option<Txn>,
    /// Our addition: the hosts that were asked about an unknown outcome, if not all could be.
    #[serde(default, skip_serializing_if = "<[u16]>::is_empty")]
    pub informants: Box<[u16]>,
    /// Our addition: the cycle by those ids, until the histories that name its members are merged.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cycle_txns: Vec<Txn>,
    /// Our addition: why it was aborted, for people.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub detail: Option<Box<str>>,
}

impl Attempt {
    /// Turns `cycle_txns` into `cycle`, if every member's name is known.
    pub fn name_cycle(&mut self, name: impl Fn(&Txn) -> Option<AttemptId>) {
        if let Some(cycle @ [_, ..]) =
            self.cycle_txns.iter().map(name).collect::<Option<Vec<_>>>().as_deref()
        {
            (self.cycle, self.cycle_txns) = (cycle.to_vec(), Vec::new());
        }
    }

    /// Whether it is a plan that may have committed, although its owner got none of the answers.
    pub fn has_lost_replies(&self) -> bool {
        self.outcome == Outcome::Unknown
            && self.commit_us.is_none()
            && self.ops.iter().all(|op| op.done_us.is_none())
    }

    /// Its birth host. That is taken to be its owner's if it never got an id.
    pub fn birth(&self) -> u16 {
        self.txn.and_then(|Txn(txn)| txn.birth.try_into().ok()).unwrap_or(self.from)
    }

    /// Its owner's host, its birth host and the hosts that it called, some perhaps more than once.
    pub fn hosts(&self) -> impl Iterator<Item = u16> {
        self.ops.iter().map(|op| op.host).chain([self.from, self.birth()])
    }

    /// Its name.
    pub fn name(&self) -> AttemptId {
        AttemptId { id: self.id, try_index: self.try_index }
    }

    /// The outcome that the owner came to know, directly or by asking, and when.
    pub fn decided(&self) -> Option<(Outcome, u64)> {
        match self.outcome {
            Outcome::Unknown => {
                let resolved = self.resolved.filter(|&outcome| outcome != Outcome::Unknown)?;
                Some((resolved, self.resolved_us?))
            }
            told => Some((told, self.end_us)),
        }
    }

    /// When one of its operations was over at the latest, answered or not.
    pub fn over_us(&self, op: &Op) -> u64 {
        op.done_us.unwrap_or(self.end_us)
    }

    /// When the owner came to know that it committed.
    pub fn committed_us(&self) -> Option<u64> {
        self.decided().filter(|&(outcome, _)| outcome == Outcome::Committed).map(|(_, at_us)| at_us)
    }
}

/// How an attempt ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// All of it happened.
    Committed,
    /// None of it happened.
    Aborted,
    /// The owner lost its recovery manager after asking to commit.
    #[default]
    Unknown,
}

/// Why an attempt was aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// It was the victim of a cycle of waits.
    Deadlock,
    /// Its deadline passed.
    Timeout,
    /// The trace asked for it.
    Requested,
    /// A server voted no.
    Vetoed,
    /// A host or server was lost or unreachable.
    Failure,
    /// It was refused for lack of room.
    Overload,
    /// It gave way to others, and was in no cycle.
    Conflict,
}

impl From<amalgam_wire::Reason> for Reason {
    fn from(reason: amalgam_wire::Reason) -> Self {
        use amalgam_wire::Reason as Wire;
        match reason {
            Wire::Deadlock => Self::Deadlock,
            Wire::Timeout => Self::Timeout,
            Wire::Requested => Self::Requested,
            Wire::Vetoed => Self::Vetoed,
            Wire::Conflict => Self::Conflict,
            Wire::Failure => Self::Failure,
            Wire::Overload => Self::Overload,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A read, an add or a bump that was sent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Op {
    /// Which of the three.
    #[serde(rename = "op")]
    pub kind: OpKind,
    /// The cell's host.
    pub host: u16,
    /// The cell's service.
    pub service: u16,
    /// The cell's key.
    pub key: Key,
    /// What an add or a bump adds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta: Option<i64>,
    /// The least that a bump may leave.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min: Option<i64>,
    /// Our addition: the bump was turned down for its `min`.
    #[serde(default, skip_serializing_if = "is_false")]
    pub refused: bool,
    /// When it was sent.
    pub sent_us: u64,
    /// When the answer came, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub done_us: Option<u64>,
    /// The cell as it was before the operation, if an answer came. A bump sees nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saw: Option<Cell>,
    /// A service ran it on the owner's behalf, so its times are those of its outermost operation.
    #[serde(default, skip_serializing_if = "is_false")]
    pub nested: bool,
    /// Our addition: how long the steps under its `then` sleep, in all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sleep_us: Option<u64>,
}

impl Op {
    /// The cell that it addresses.
    pub fn cell(&self) -> CellId {
        CellId { host: self.host, service: self.service, key: self.key.clone() }
    }

    /// The same, borrowed.
    pub fn address(&self) -> (u16, u16, &str) {
        (self.host, self.service, &self.key)
    }

    /// Whether it and another attempt's operation cannot hold their locks at once.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        // A bump that is turned down only reads.
        let excludes = |one: &Self, other: &Self| match one.kind {
            OpKind::Add => true,
            OpKind::Bump => one.min.is_none() && other.kind == OpKind::Read,
            OpKind::Read => false,
        };
        (excludes(self, other) || excludes(other, self)) && self.address() == other.address()
    }
}

/// What an [`Op`] does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpKind {
    /// Returns the cell, under a shared lock.
    #[default]
    Read,
    /// Returns the cell and then changes it, under an exclusive lock.
    Add,
    /// Changes a counter and returns nothing, under a lock that bumps share.
    Bump,
}
