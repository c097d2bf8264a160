//! Matching a daemon's answers to requests.

use crate::local::Notice;

impl Notice {
    /// The tag of the request that this answers, if it answers one. `Inspected` is left out, since
    /// nobody can count on it to come.
    pub fn tag(&self) -> Option<u64> {
        match self {
            Self::Refused(it) => Some(it.tag),
            Self::Begun(it) => Some(it.tag),
            Self::Returned(it) => Some(it.tag),
            Self::Finished(it) => Some(it.tag),
            Self::Known(it) => Some(it.tag),
            Self::FirstHost(it) => Some(it.tag),
            Self::CallerRights(it) => Some(it.tag),
            Self::Issued(it) => Some(it.tag),
            Self::Attached(it) => Some(it.tag),
            Self::Forced(it) => Some(it.tag),
            Self::Scanned(it) => Some(it.tag),
            Self::Followed(it) => Some(it.tag),
            Self::Status(it) => Some(it.tag),
            Self::Reloaded(it) => Some(it.tag),
            Self::Invoke(it) => it.tag,
            _ => None,
        }
    }
}
