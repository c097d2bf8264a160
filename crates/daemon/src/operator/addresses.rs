//! Gives hosts new addresses. They keep their certificates and their logs.

use amalgam_wire::{
    HostId,
    fleet::{Decrees, NewAddress, Readdress},
};
use anyhow::{Result, bail, ensure};

use super::Fleet;
use crate::Address;

impl Fleet {
    /// It needs no answer at the old addresses. But a host that answers there must answer at its new one too,
    /// and some host must answer afterwards, so that a slip of the pen cannot cut the fleet off.
    pub fn readdress(&mut self, moves: &[(HostId, Address)]) -> Result<()> {
        moves.iter().try_for_each(|(host, _)| self.ensure_present(*host))?;
        let hosts = moves.iter().map(|it| NewAddress { host: it.0, address: it.1.to_string() });
        let decree = Readdress { hosts: hosts.collect(), clock: self.next_number() };
        let decrees = Decrees::from(vec![self.authority.sign(decree)?]);
        let later = self.cluster.with(decrees, &self.first_authority)?;

        let present = self.cluster.hosts.clone();
        later.iter().for_each(|later| self.cluster.hosts.clone_from(&later.hosts));
        let tried = self.try_addresses(moves);
        self.cluster.hosts = present;
        tried?;
        self.adopt(later)?;
        self.canvass()
    }

    fn try_addresses(&self, moves: &[(HostId, Address)]) -> Result<()> {
        moves.iter().try_for_each(|(host, address)| self.ensure_free(address, Some(*host)))?;
        let replies = self.tell(self.cluster.present().map(|host| (host, None)));
        for host in self.answering() {
            if let Some(Err(why)) = replies.get(&host) {
                bail!("host {host} answers now, but would not afterwards: {why:#}. {ADVICE}");
            }
        }
        ensure!(replies.values().any(Result::is_ok), "no host answers there either. {ADVICE}");
        Ok(())
    }
}

const ADVICE: &str = "Nothing was changed. A daemon whose map has an IP address listens only at \
                      that one, unless its config has `listen`";
