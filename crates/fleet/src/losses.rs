//! Ends the refusals of hosts which have found that a log lacks commits.

use std::collections::BTreeSet;

use amalgam_wire::{HostId, fleet::AcceptLosses};
use anyhow::Result;

use super::{Fleet, list};

impl Fleet {
    /// The hosts whose logs are known to lack commits, unless that has been accepted.
    pub fn logs_with_losses(&self) -> Vec<HostId> {
        let replies = self.answering().filter_map(|host| self.reply(host));
        let logs = BTreeSet::from_iter(replies.flat_map(|it| &it.answer.logs_with_losses));
        logs.into_iter().copied().collect()
    }

    /// Returns the hosts that refused to serve, once each has logged the acceptance.
    pub fn accept_losses(&mut self) -> Result<Vec<HostId>> {
        let mut told = BTreeSet::new();
        self.wait(|fleet| {
            let refuses = |&host: &HostId| {
                fleet.reply(host).is_some_and(|it| !it.answer.logs_with_losses.is_empty())
            };
            let refusing = Vec::from_iter(fleet.answering().filter(refuses));
            fleet.tell(refusing.iter().map(|&host| (host, Some(AcceptLosses {}.into()))));
            told.extend(refusing.iter().copied());
            (!refusing.is_empty()).then(|| format!("hosts {} to log your word", list(&refusing)))
        })?;
        Ok(told.into_iter().collect())
    }
}
