//! How a host whose lock is in demand learns of a commit half a round trip before the root can tell it.
//!
//! The decision names that host as a *learner*, in the sense of Paxos. Each replica of the birth host's log
//! then tells the learner what it tells the leader: that the decision is on its disk, in the decision's own
//! term. The learner counts as the leader does. A quorum means that the entry is committed.
//!
//! A replica that restarts may have forgotten what it said, so a leader drops the word of any
//! incarnation that it knows to be over. A learner knows nothing of the group, and is stricter: it adds up
//! only words whose senders knew exactly the same incarnations. A successor of one of those senders has heard
//! one of the others at its gate. That one did not know the successor when it spoke, so it answered later, with the entry.
//!
//! The root tells the learner too, so a word that is lost or does not count costs only time.

use amalgam_wire::{HostId, peer::Stored};

use crate::{Config, replica::quorum};

/// The latest word of each replica.
#[derive(Default)]
pub(super) struct Tally(Vec<(HostId, Stored)>);

impl Tally {
    /// True if the decision is now known to be committed.
    pub fn add(&mut self, config: &Config, from: HostId, stored: Stored) -> bool {
        self.0.retain(|&(host, _)| host != from);
        let agreeing = 1 + self
            .0
            .iter()
            .filter(|(_, other)| {
                *other == stored
                    || planted!("learner-ignores-incarnations") && other.txn == stored.txn
            })
            .count();
        let replicas = stored.incarnations.len();
        self.0.push((from, stored));
        agreeing + usize::from(planted!("learner-counts-half"))
            >= quorum(replicas, config.machines_are_never_set_back)
    }
}
