//! What an owner or a server links. Everything here talks to the daemon on the same host.
//!
//! - An *owner* connects to its [`Host`], and runs transactions that call servers on any host.
//! - A *server* answers those calls. Most keep their state in a [`store`], which does the locking,
//!   voting and recovery. One that wants to do those itself is a [`server::Server`].
//!
//! ```no_run
//! # async fn example() -> amalgam::Result<()> {
//! let host = amalgam::Host::connect("/run/amalgam/socket").await?;
//! host.transact(|mut txn| async move {
//!     txn.call(1, "inventory", "take tea 3").await?;
//!     txn.call(2, "inventory", "add tea 3").await
//! })
//! .await?;
//! # Ok(()) }
//! ```
//!
//! It needs a Tokio runtime, of which one thread is enough. `docs/guide.md` has more examples.

#[macro_use]
extern crate amalgam_planted;

mod backoff;
mod block;
mod caller;
mod credential;
pub mod ending;
mod error;
pub mod flows;
mod link;
pub mod locks;
mod owner;
pub mod server;
pub mod snapshot;
pub mod store;
pub mod testing;
mod token;
mod unstoppable;

pub use amalgam_wire::{
    Abort, HostId, Identity, Lsn, NEVER_BEGUN, Outcome, PAYLOAD_BYTES_MAX, PLAN_BYTES_MAX,
    PLAN_CALLS_MAX, Predecessor, Reason, Style, TxnId, Vote, Wait,
    local::{LogRecord, Status},
    plain_name,
};
pub use bytes::Bytes;

pub use self::{
    block::joined,
    caller::Caller,
    credential::write_by_reader,
    error::{Error, Result},
    owner::{
        BegunPlan, Committed, DAEMON_WAIT_MAX, Effect, Host, Once, Plan, RETRIES_QUEUED_MAX,
        Receipt, Transaction,
    },
    server::Door,
    token::{DIGEST_HEADER, RECEIPT_HEADER, TOKEN_HEADER},
};

/// A map by keys that clients choose. Its hash has a random seed, so that they cannot choose keys that collide.
/// The simulator replays only if nothing depends on that seed, so never walk through such a map.
type KeyMap<V, K = Bytes> = std::collections::HashMap<K, V>;

/// Has the tests compile the guide's code.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/guide.md")]
struct Guide;

/// Has the tests compile the code of the page on hot keys.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/hot-keys.md")]
struct HotKeys;

/// Has the tests compile the code of the page on testing.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/testing.md")]
struct Testing;

/// Has the tests compile the code of the page on snapshots.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/snapshots.md")]
struct Snapshots;

/// Has the tests compile the tutorial's code.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/tutorial.md")]
struct Tutorial;
