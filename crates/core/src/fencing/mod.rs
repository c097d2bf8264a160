//! What makes implicit votes safe.
//!
//! With the coordinator log a host votes before it has forced anything, and the birth host logs its
//! redo with the decision. If the voter then crashes or is replaced, its successor may know neither of
//! the redo nor of the locks. So it must know where to ask:
//!
//! 1. A host votes implicitly only to birth hosts that its own log names. That is its [`Trust`].
//! 2. A host that starts *fences* its earlier runs at each of those, and collects their committed
//!    redo. That is its [`Restart`], and until it is done the servers that vote this way stay closed.
//! 3. A birth host counts no vote that is behind one of its [`Fences`]. As a [`Custodian`] it hands the
//!    redo over when asked, and drops it once the voter's own log has it.
//!
//! So every implicit vote of an earlier run has either been decided, and its redo collected, or never
//! will count. That includes read-only votes, whose locks the successor does not know of, and the
//! votes of an old copy of the host that is still running.

mod custodian;
mod restart;
mod trust;

pub(crate) use self::{
    custodian::{Custodian, Fences},
    restart::{Collected, Restart},
    trust::{Trust, Trusted},
};

/// A host votes implicitly only while no more than this waits for its own log. That bounds what
/// others hold for it, and the gaps that a restart has to fill.
const UNLOGGED_BYTES_MAX: usize = 4 << 20;
