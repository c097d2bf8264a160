//! Gives the operator's word to the replicas that wait at their gates.

use amalgam_wire::{HostId, fleet::Assurance};
use anyhow::Result;

use super::Fleet;

impl Fleet {
    /// Returns the hosts for which the word was news, and those that it did not reach. No host stores
    /// it, since it would then cover a disk that is restored later. With `on`, it is only for those hosts.
    pub fn vouch(&self, word: Assurance, on: &[HostId]) -> Result<(Vec<HostId>, Vec<HostId>)> {
        on.iter().try_for_each(|&host| self.ensure_present(host))?;
        let is_meant = |host: &HostId| on.is_empty() || on.contains(host);
        let replies =
            self.tell(self.answering().filter(is_meant).map(|host| (host, Some(word.into()))));
        let reply = |host: &HostId| replies.get(host).and_then(|it| it.as_ref().ok());
        let hosts = || self.replies.keys().filter(|host| is_meant(host));
        let is_news = |host: &&HostId| reply(host).is_some_and(|it| it.answer.remark.is_some());
        let missed = hosts().filter(|host| reply(host).is_none());
        Ok((hosts().filter(is_news).copied().collect(), missed.copied().collect()))
    }
}
