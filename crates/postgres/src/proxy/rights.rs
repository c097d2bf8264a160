//! What a client may do. Within a join, the daemon checks the user that issued the token. Outside one it sees only the
//! proxy's own call, so the proxy asks it about the client's user.

use super::{Proxy, session::Session, work::Work};
use crate::report::Report;

const UNLISTED: &str = "this service lists its callers in [access.calls], and not this client's user, so the client uses no \
    table outside a join. List that user, and connect from the proxy's own machine and network namespace, or by a Unix socket";

pub struct Rights {
    user: Option<u32>,
    has_readers_password: bool,
    /// What the list gave it when its transaction began. Nothing if it may not even read.
    may_write: Option<bool>,
}

impl Rights {
    pub fn new(user: Option<u32>, has_readers_password: bool) -> Self {
        Self { user, has_readers_password, may_write: Some(true) }
    }

    pub fn has_readers_password(&self) -> bool {
        self.has_readers_password
    }

    /// For each transaction that joins nothing, so that a reload holds from the next one on.
    pub async fn renew(&mut self, proxy: &Proxy) -> Result<(), Report> {
        self.may_write = proxy.door.may_write(self.user).await?;
        Ok(())
    }
}

impl Session {
    pub(super) fn is_joined(&self) -> bool {
        self.work.as_ref().is_some_and(Work::is_joined)
    }

    /// Whether it has no right to write, as far as the proxy must see to that.
    pub(super) fn is_reader(&self) -> bool {
        self.rights.has_readers_password || !self.is_joined() && self.rights.may_write != Some(true)
    }

    /// Whether it has no right to the user's tables.
    pub(super) fn is_unlisted(&self) -> bool {
        !self.is_joined() && self.rights.may_write.is_none()
    }
}

pub fn unlisted() -> Report {
    Report::new("42501", UNLISTED)
}
