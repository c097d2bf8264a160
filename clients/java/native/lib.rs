//! The native half of the Java package.
//!
//! Java keeps what JTA and JDBC dictate: interfaces, threads and connections. The rest is here.
//!
//! - [`owner`] is a transaction whose owner's thread prepares its XA branches when the daemon asks.
//! - [`resource`] is the two-phase server that stands for one XA resource manager.
//! - [`votes`] keeps that server's log, and [`recovery`] finishes the branches that no owner will.
//! - [`waits`] shows the resource manager's lock waits to the deadlock detector, and [`suspensions`] those for a thread.
//! - [`postgres_text`] reads the SQL that a pool sends to PostgreSQL.
//! - [`exports`] and [`upcalls`] are the two directions of JNI.

mod exports;
mod owner;
mod plans;
mod postgres_text;
mod recovery;
mod resource;
mod suspensions;
mod upcalls;
mod votes;
mod waits;

use tokio::task::JoinHandle;

/// A background task that stops when this is dropped.
struct Task(JoinHandle<()>);

impl Task {
    fn spawn(work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(work))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}
