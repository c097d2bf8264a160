//! A service does not take a database over from another without an operator's word.
//!
//! Only a service's own log says which commits its database must have. So a newcomer cannot tell whether
//! the database has gone back since its predecessor's last commit, and must know that it has had one. Each
//! service therefore *signs* with a row in the table of commits, which stays until a commit stands for it.
//!
//! One that takes over also leaves a row that names it as the *heir*, which keeps its predecessors out. And
//! it logs its signature like a commit, so that the database cannot go back to before the operator's word.

use amalgam::TxnId;

use crate::{
    adapter::Adapter,
    connection::Trouble,
    history::{self, History},
    names::{place_of, tenure_of},
};

/// Followed by the heir's signature. There is at most one such row.
pub const HEIR: &str = "heir:";

/// Why a service may follow another.
pub struct Warrant<'a> {
    /// The tenure that the operator has named.
    pub vouched: Option<&'a str>,
    /// An operator has retired this name on this host, and so given up what its log knew.
    pub was_retired: bool,
}

/// Takes the database, if it is this service's or may become so.
pub async fn sign(adapter: &Adapter, warrant: &Warrant<'_>) -> Result<(), Trouble> {
    let Adapter { names, promises, .. } = adapter;
    let connection = adapter.control.connection().await?;
    let (voted, history) = (promises.voted(), History::read(adapter, &connection).await?);
    history.check(adapter, &voted)?;
    let predecessor = match &history.heir {
        Some(heir) => Some(heir).filter(|heir| !names.has_our_identity(heir)),
        None => history.strangers.iter().max(),
    };
    // Earlier versions left no heir. If this service has voted here nonetheless, it came under one of those.
    let came_earlier = history.heir.is_none() && !voted.is_empty();
    if let Some(name) = predecessor.filter(|_| !came_earlier)
        && warrant.vouched != Some(&tenure_of(name))
        && !(warrant.was_retired && place_of(name) == names.place())
    {
        return Err(refusal(name));
    }

    let is_heir = predecessor.is_some() || history.heir.is_some();
    let is_logged = voted.iter().any(|(_, promise)| promise.is_committed() && promise.has_row);
    if predecessor.is_none() && history.has_rows() && (is_logged || !is_heir) {
        return Ok(());
    }
    let signature = names.gid(u64::MAX, TxnId { birth: adapter.place.host, term: 0, sequence: 0 });
    let mut script = format!("{} ON CONFLICT DO NOTHING", history::row(&signature, 0));
    if predecessor.is_some() {
        let heir = history::row(&format!("{HEIR}{signature}"), 0);
        script += &format!("; DELETE FROM public.amalgam_commits WHERE gid LIKE '{HEIR}%'; {heir}");
    }
    connection.script(&script).await?;
    if is_heir {
        promises.note_commit(&signature);
    }
    Ok(())
}

/// For a service that has found this name of another.
pub fn refusal(name: &str) -> Trouble {
    Trouble::Unfit(format!(
        "the database was last served by {}, and only that service's log knows which commits it must \
         have. If that service has stopped for good, and the database has not been restored or failed \
         over to a standby that lagged since it last served, say Database::taken_over_from({:?}). If \
         you are not sure, run that service on this database once more, since it checks",
        place_of(name),
        tenure_of(name)
    ))
}
