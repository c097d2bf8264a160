//! What a handler is told of those for whom it works.

use amalgam::Caller;
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Credential {
    /// The process that has made the call, or issued the token. Null if that runs on a host of 0.3.0.
    #[schema(required)]
    called_by: Option<Identity>,
    /// The transaction's owner. Null if the call has come by way of a host of 0.3.0.
    #[schema(required)]
    owned_by: Option<Identity>,
    /// The caller may only read. A write to the store is then vetoed, and the handler's own calls are read-only too.
    read_only: bool,
}

/// A process, as the daemon of its host vouches for it.
#[derive(Serialize, ToSchema)]
struct Identity {
    /// `root` for root and the daemon's user. Empty if that host's `[access]` does not show the name.
    user: String,
    uid: u32,
    host: u32,
    /// The name under which it serves, if it calls as a handler.
    #[schema(required)]
    server: Option<String>,
}

impl Credential {
    pub fn of(txn: &Caller) -> Self {
        let [called_by, owned_by] = [txn.called_by(), txn.owned_by()].map(|it| {
            let amalgam::Identity { user, uid, host, server } = it?.clone();
            Some(Identity { user, uid, host, server })
        });
        Self { called_by, owned_by, read_only: txn.is_read_only() }
    }
}
