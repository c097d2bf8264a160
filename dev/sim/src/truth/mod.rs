//! What really happened, and the judges that hold it against the promises.
//!
//! Owners and servers report here all that they do and hear, the moment they do. No judge asks a
//! host what it believes.

/// Records a violation unless the condition holds.
macro_rules! require {
    ($truth:expr, $holds:expr, $judge:ident, $($detail:tt)*) => {
        if !$holds {
            $truth.accuse($crate::truth::Judge::$judge, format!($($detail)*));
        }
    };
}
pub(crate) use require;

mod cells;
mod diaries;
mod early;
mod fates;
mod heirs;
mod lineage;
mod old_copies;
mod remote_owners;
mod reverts;
mod snapshots;
mod views;
mod waits;

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use amalgam_core::Time;
use amalgam_wire::{HostId, Token, TxnId};

pub use self::{
    cells::{AccessId, Cell, Currency, Generation, StoreId},
    fates::{Attempt, Complaint, Hearer},
    lineage::Entry,
    old_copies::HostCopy,
    remote_owners::RemoteOwner,
    snapshots::SnapshotId,
    views::Knowledge,
};

/// The promise that was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Judge {
    /// Everybody who hears how a transaction ended hears the same, so nobody decided alone.
    Atomicity,
    /// What was committed or forced is there.
    Durability,
    /// The committed transactions fit one order, which agrees with real time.
    Serializability,
    /// What an owner or a handler is shown is one state, whether or not it commits.
    Views,
    /// `outcome` is never wrong.
    Answers,
    /// A victim was in a real cycle.
    Victims,
    /// An abort names its true reason.
    Reasons,
    /// With a majority in reach, a transaction is decided in 5 seconds.
    DecidedInTime,
    /// A cycle of waits is broken in 3 seconds.
    BrokenInTime,
    /// Once all is mended, every host commits again, and nothing is left over.
    Rest,
    /// A host neither stops, spins nor refuses a request without cause.
    Conduct,
    /// A group has one roster in each epoch, which keeps to the failure domains.
    Rosters,
    /// The run takes a bounded number of steps.
    Ends,
    /// Nothing panics.
    Panic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// Which.
    pub judge: Judge,
    /// How, for people.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.judge, self.detail)
    }
}

impl std::error::Error for Violation {}

/// Orders all that happens, also within one microsecond.
pub type Instant = u64;

#[derive(Default)]
pub struct Truth {
    pub now: Time,
    /// Since when nothing has been wrong, nor still recovering from having been.
    pub healthy_since: Option<Time>,
    /// The one host that is an exception to that.
    pub outcast: Option<HostId>,
    /// The applications' own transport is well, although the hosts may not be.
    pub spares_tokens: bool,
    /// When a clock last jumped or was set.
    pub clock_leapt_at: Option<Time>,
    /// For each group, when the clock of one of its replicas last jumped while its daemon ran.
    pub clock_broke_at: BTreeMap<HostId, Time>,
    /// How long hosts must remember outcomes.
    pub retention: Duration,
    /// Whether the hosts have room for only a few transactions.
    pub crowded: bool,
    /// The hosts whose old machines run on, although the operator has said that replaced machines are off.
    pub replaced_against_the_word: BTreeSet<HostId>,
    pub lineage: lineage::Lineage,
    instant: Instant,
    /// Only the first, since the rest may follow from it.
    violation: OnceCell<Violation>,
    attempts: BTreeMap<TxnId, Attempt>,
    /// The keys of `attempts`, oldest first.
    begun: Vec<TxnId>,
    /// The term of each host's transactions, in each healthy time.
    healthy_terms: BTreeMap<(Time, HostId), u64>,
    complaints: Vec<Complaint>,
    /// Where each token was redeemed.
    redeemed: BTreeMap<String, HostId>,
    handlers: views::Handlers,
    fork: Option<reverts::Fork>,
    cells: cells::Cells,
    early: early::Early,
    snapshots: Vec<snapshots::Snapshot>,
    waits: waits::Waits,
    diaries: BTreeMap<HostId, diaries::Diary>,
}

impl Truth {
    pub fn accuse(&self, judge: Judge, detail: String) {
        self.violation.get_or_init(|| Violation { judge, detail });
    }

    pub fn violation(&self) -> Option<&Violation> {
        self.violation.get()
    }

    pub fn may_lose_tokens(&self) -> bool {
        self.healthy_since.is_none() && !self.spares_tokens
    }

    /// A token has got a process into a transaction.
    pub fn redeem(&mut self, token: &str, host: HostId) {
        let is_new = self.redeemed.insert(token.into(), host).is_none();
        // An issuer that is reverted forgets that its token was used. Only one bearer's work can commit.
        let may_be_forgotten = Token::parse(token)
            .is_some_and(|it| self.was_reverted(it.issuer) && self.meets_fork(it.txn));
        require!(self, is_new || may_be_forgotten, Conduct, "the token {token} was good twice");
    }

    fn tick(&mut self) -> Instant {
        self.instant += 1;
        self.instant
    }
}
