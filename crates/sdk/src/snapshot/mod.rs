//! Read-only transactions that see one consistent state of several stores, and hold no lock.
//!
//! [`Host::snapshot`] runs one, and `docs/snapshots.md` explains them.

mod entries;
mod opening;

use std::{fmt, time::Duration};

use amalgam_wire::{Abort, HostId, Reason};
use futures::future::{try_join, try_join_all};

pub use self::{entries::Entries, opening::Opening};
use crate::{Caller, Error, Host, Result};

/// The earlier values that one store keeps for all its snapshots. Beyond that, the one with most is aborted.
pub const BYTES_MAX: usize = 256 << 20;
/// So many snapshots may be open in one store.
pub const OPEN_MAX: usize = 64;
/// The longest that a snapshot which begins can make a store's new writers wait.
pub const PAUSE_MAX: Duration = Duration::from_secs(1);

const NO_SNAPSHOTS: &str = "this host's daemon is too old for snapshots: upgrade it to 0.4.0";
const LACKING: &str =
    "the snapshot lacks a store, which it did not name or which has restarted since: on host ";

/// A store, as `(host, name)`, or as a name from `amalgam service add`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreName {
    /// Without one, the daemon finds the host.
    pub host: Option<HostId>,
    /// The name under which it serves.
    pub name: String,
}

impl<N: Into<String>> From<(HostId, N)> for StoreName {
    fn from((host, name): (HostId, N)) -> Self {
        Self { host: Some(host), name: name.into() }
    }
}

impl From<&str> for StoreName {
    fn from(name: &str) -> Self {
        Self { host: None, name: name.into() }
    }
}

impl fmt::Display for StoreName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", self.name)?;
        self.host.map_or(Ok(()), |host| write!(formatter, " on host {host}"))
    }
}

impl StoreName {
    /// The store that a snapshot has lacked, if that is what this detail of an abort says.
    pub fn lacking_in(detail: &str) -> Option<Self> {
        let (host, name) = detail.strip_prefix(LACKING)?.split_once(", ")?;
        Some((host.parse().ok()?, name).into())
    }

    pub(crate) fn is_lacking(&self) -> Abort {
        let Self { host, name } = self;
        Abort::new(Reason::Vetoed, format!("{LACKING}{}, {name}", host.unwrap_or_default()))
    }
}

impl Host {
    /// Like [`Self::transact`], for `work` that only reads. It sees one state of all stores, with every commit that
    /// was acknowledged before, and holds no lock. It may last for [the timeout](Self::with_timeout).
    ///
    /// Name the `stores` that it will read, by nested calls too. If it meets another, it runs again with that one added.
    pub async fn snapshot<T, F>(
        &self,
        stores: impl IntoIterator<Item: Into<StoreName>>,
        mut work: impl FnMut(Caller) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut stores: Vec<StoreName> = stores.into_iter().map(Into::into).collect();
        loop {
            let result = self.with_snapshot(stores.clone()).transact(&mut work).await;
            let Err(Error::Aborted(abort)) = &result else { return result };
            match StoreName::lacking_in(&abort.detail).filter(|it| !stores.contains(it)) {
                Some(store) => stores.push(store),
                None => return result,
            }
        }
    }
}

/// Opens the snapshot as which `txn` has begun on this host.
pub(crate) async fn open(host: &Host, txn: &Caller, stores: &[StoreName]) -> Result<()> {
    // Both came with 0.4.0. An earlier daemon has begun an ordinary transaction.
    if !txn.link.takes_attendance() {
        return Err(Error::Refused(NO_SNAPSHOTS.into()));
    }
    // The second transaction begins later, and so has a later deadline.
    txn.within_deadline(open_with_asker(host, txn, stores)).await
}

async fn open_with_asker(host: &Host, txn: &Caller, stores: &[StoreName]) -> Result<()> {
    let (mut opening, asker) = (Opening::new(stores.into()), host.begin_unopened(None).await?);
    loop {
        let caller = if opening.is_asking() { &asker } else { txn }.for_chores();
        let calls = opening.calls().into_iter();
        let calls = calls.map(|(to, payload)| caller.call_unchecked(to.host, &to.name, payload));
        if opening.advance(try_join_all(calls).await?)? {
            try_join(txn.confirm(), asker.confirm()).await?;
            // Or it would count among the aborts. Its outcome makes no difference.
            _ = asker.commit().await;
            return Ok(());
        }
    }
}
