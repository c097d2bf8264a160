//! What a simulated transaction does.

use std::time::Duration;

use amalgam::locks::Mode;
use amalgam_core::Time;
use amalgam_wire::HostId;

/// The names of each host's servers.
pub(super) const SERVERS: [&str; 2] = ["first", "second"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ServerId {
    pub host: HostId,
    pub index: usize,
}

#[derive(Clone, Copy)]
pub(super) enum Want {
    Lock(u64, Mode),
    /// In the server's pool.
    Slot,
}

#[derive(Clone, Copy)]
pub(super) struct Request {
    pub server: ServerId,
    pub want: Want,
    /// A host that passes the call on, so that the wait is deeper in the tree.
    pub via: Option<HostId>,
    pub give_up_after: Option<Duration>,
}

impl Request {
    pub fn lock(host: HostId, key: u64, mode: Mode) -> Self {
        let server = ServerId { host, index: key as usize % SERVERS.len() };
        Self { server, want: Want::Lock(key, mode), via: None, give_up_after: None }
    }

    pub fn shared(self) -> Self {
        match self.want {
            Want::Lock(key, _) => Self { want: Want::Lock(key, Mode::Shared), ..self },
            Want::Slot => self,
        }
    }
}

/// Requests that are made at once, when those before have returned and not before a given time.
pub(super) type Stage = (Time, Vec<Request>);

/// Commits after its last stage.
#[derive(Clone)]
pub(super) struct Script {
    pub birth: HostId,
    pub age: u64,
    /// At least one. The transaction begins with the first.
    pub stages: Vec<Stage>,
    /// When its owner or its deadline aborts it.
    pub abort_at: Option<Time>,
    /// Tells a case which of its cycles a victim belonged to.
    pub group: Option<usize>,
}
