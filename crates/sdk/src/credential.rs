//! What a handler is told of those for whom it works.

use std::sync::Arc;

use amalgam_wire::{Abort, Identity, Reason, local::Invoke};

use crate::Caller;

#[derive(Clone, Default)]
pub(crate) struct Credential {
    owner: Option<Arc<Identity>>,
    /// Left out if that is the owner.
    caller: Option<Arc<Identity>>,
    is_read_only: bool,
}

impl Credential {
    pub fn of(invoke: &Invoke) -> Self {
        let [owner, caller] =
            [&invoke.owner, &invoke.caller].map(|it| it.as_deref().cloned().map(Arc::new));
        Self { owner, caller, is_read_only: invoke.is_read_only() }
    }
}

/// What a server answers when the handler of a [read-only](Caller::is_read_only) call would write.
pub fn write_by_reader() -> Abort {
    Abort::new(Reason::Vetoed, "the caller may only read, and the handler would write")
}

impl Caller {
    /// For a handler: the process that has made its call, or issued its token. `None` if that runs on a host of 0.3.0.
    pub fn called_by(&self) -> Option<&Identity> {
        self.credential.caller.as_deref().or(self.owned_by())
    }

    /// For a handler: the transaction's owner. `None` if the call has come by way of a host of 0.3.0.
    pub fn owned_by(&self) -> Option<&Identity> {
        self.credential.owner.as_deref()
    }

    /// For a handler: whether its caller may only read. Its own calls are then read-only too. A store refuses its
    /// writes, and a [server of your own](crate::server::Server::HEEDS_READ_ONLY) must do so itself.
    pub fn is_read_only(&self) -> bool {
        self.credential.is_read_only
    }
}
