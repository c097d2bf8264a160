//! Flows: the parts of one transaction that may run side by side.
//!
//! Locks belong to the transaction, so they do not keep its own parts apart. One rule does:
//! **no flow may change what another flow has read or written.** Adds commute, and pass. So what a
//! flow has seen stays true until the commit, unless it changes that itself.
//!
//! A flow is a handle in Rust, and a task, thread, job or greenlet in Python. Each voter has its own.
//! The handlers that one
//! flow calls are part of it, one after the other. Calls form a *batch* while any is outstanding,
//! and the handlers of those that overlap are flows of their own. Only for their uses of the very server that they call does
//! [`CallOrder`](crate::locks::CallOrder) find an order instead.
//!
//! A caller labels its calls with a [`Sender`]. A server makes a [`User`] of each call's labels, and
//! asks the [`Rule`], or a [`KeyRule`] if it has keys. None of this does I/O. Only the first
//! call of the first flow has no label. `journal/flows.md` has the argument.

mod handle;
mod history;
mod keys;
mod outdated;
mod rule;
mod sender;
#[cfg(test)]
mod tests;
mod whole;

pub(crate) use handle::Handle;
pub use keys::KeyRule;
pub use outdated::Outdated;
pub use rule::{Clash, Origin, RACE, Rule, Use, User};
pub use sender::Sender;
pub use whole::WholeServer;
