//! How a server with locks or pools of its own takes part in finding deadlocks.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use amalgam_wire::deadlock::FromDetector;
use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    Caller,
    link::{Link, lock},
    locks::{Blockers, OwnWaits, Reporter, WaitId},
};

/// Tells the detector who waits for whom in this server. A transaction may be aborted on its word,
/// so change a wait together with the state that it describes, with no `await` between.
#[derive(Clone)]
pub struct Waits {
    link: Link,
    clock: Instant,
    own: Arc<Mutex<OwnWaits>>,
}

/// A wait that lasts until this is dropped.
#[must_use = "the wait ends when this is dropped"]
pub struct Waiting {
    waits: Waits,
    id: WaitId,
}

impl Waits {
    pub(super) fn new(link: Link, clock: Instant) -> Self {
        Self { link, clock, own: Arc::default() }
    }

    /// `txn` has begun to wait for `what`, which is shown to people. A short wait costs no message.
    pub fn begin(&self, txn: &Caller, what: impl AsRef<[u8]>, blockers: Blockers) -> Waiting {
        let (now, key) = (self.clock.elapsed(), Bytes::copy_from_slice(what.as_ref()));
        let id = self.change(|own| own.begin(now, txn.id(), txn.age(), key, blockers));
        Waiting { waits: self.clone(), id }
    }

    pub(super) fn handle_detector(&self, notice: &FromDetector) {
        lock(&self.own).handle_detector(notice);
    }

    /// Sends what is due, and says when more will be.
    pub(super) fn flush(&self) -> Option<Duration> {
        let (now, mut own) = (self.clock.elapsed(), lock(&self.own));
        while let Some(request) = own.poll_detector(now) {
            self.link.send(request);
        }
        own.wake_at()
    }

    fn change<T>(&self, change: impl FnOnce(&mut OwnWaits) -> T) -> T {
        let result = change(&mut lock(&self.own));
        self.link.wake();
        result
    }
}

impl Waiting {
    /// The wait is now for these.
    pub fn update(&self, blockers: Blockers) {
        self.waits.change(|own| own.update(self.id, blockers));
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.waits.change(|own| own.end(self.id));
    }
}
