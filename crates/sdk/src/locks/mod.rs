//! Locks, and what the deadlock detector must be told about waits.
//!
//! [`LockTable`] keeps shared, add and exclusive locks in the server's own process, so a free lock costs
//! no message. [`OwnWaits`] is for a server whose waits are of another kind: a second lock manager,
//! or a pool. Neither does I/O or reads a clock: `now` is the time since any fixed moment. Their
//! driver passes on what [`Reporter`] gives it, in both directions. [`CallOrder`] keeps the parallel calls
//! of one transaction apart.

mod demand;
mod line;
mod lock;
mod order;
mod own;
mod precedence;
mod reports;
mod table;
#[cfg(test)]
mod tests;
mod uses;

use std::time::Duration;

pub use amalgam_wire::Marks;
use amalgam_wire::{
    TxnId,
    deadlock::{Claim, FromDetector, ToDetector},
};
use bytes::Bytes;
pub use order::{CallOrder, Turn};
pub use own::{Blockers, OwnWaits, WaitId};
pub use table::LockTable;
pub(crate) use uses::Keys;

/// How long a wait lasts before the detector hears of it. Every deadlock lasts this much longer,
/// and every shorter wait is free.
pub const REPORT_AFTER: Duration = Duration::from_millis(2);

/// How a lock is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    /// Together with other readers.
    Shared,
    /// Together with others who add to a counter. Who needs both this and `Shared` gets `Exclusive`.
    Add,
    /// Alone.
    Exclusive,
}

impl Mode {
    /// Whether a lock in this mode allows all that one in `other` does.
    pub fn covers(self, other: Self) -> bool {
        self == other || self == Self::Exclusive
    }

    fn of(claim: &Claim) -> Self {
        match claim {
            _ if claim.exclusive => Self::Exclusive,
            _ if claim.adds() => Self::Add,
            _ => Self::Shared,
        }
    }
}

/// Where a request goes in a queue. Both come with its call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rank {
    /// The older goes first.
    pub age: u64,
    /// But a blocker goes before those that are not.
    pub marks: Marks,
}

impl From<u64> for Rank {
    fn from(age: u64) -> Self {
        Self { age, marks: Marks::empty() }
    }
}

/// Names one request that had to wait. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(u64);

/// What became of a request for a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Acquired {
    /// The transaction has the lock.
    Granted,
    /// [`LockTable::poll_grant`] will give this ticket, unless the request is cancelled or its
    /// transaction released first.
    Waiting(Ticket),
}

/// A request that waited, and now has its lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Who asked.
    pub txn: TxnId,
    /// Which request it was.
    pub ticket: Ticket,
}

/// One wait as it truly is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blocked {
    /// Who waits.
    pub waiter: TxnId,
    /// For which lock.
    pub key: Bytes,
    /// The holders, and those ahead in the queue, that it conflicts with.
    pub blockers: Vec<TxnId>,
}

/// A lock manager's side of the conversation with its host's detector.
pub trait Reporter {
    /// Takes a notice from the detector. One that is meant for somebody else is ignored.
    fn handle_detector(&mut self, notice: &FromDetector);

    /// The next request for the detector. Call it until it gives nothing, after every change and
    /// at [`Self::wake_at`].
    fn poll_detector(&mut self, now: Duration) -> Option<ToDetector>;

    /// When a wait will be old enough to report, if it lasts.
    fn wake_at(&self) -> Option<Duration>;
}
