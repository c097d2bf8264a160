//! Gives hosts new addresses. They keep their certificates and their logs.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId,
    fleet::{LookUp, NewAddress, Readdress},
};
use anyhow::{Result, bail, ensure};

use super::{Fleet, Reply};
use amalgam_daemon::{Address, Member};

impl Fleet {
    /// It needs no answer at the old addresses. But a host that answers there must answer at its new one too,
    /// and some host must answer afterwards, so that a slip of the pen cannot cut the fleet off.
    pub fn readdress(&mut self, moves: &[(HostId, Address)]) -> Result<()> {
        moves.iter().try_for_each(|(host, _)| self.ensure_present(*host))?;
        let lock = self.lock_directory()?;
        let present = self.cluster.hosts.clone();
        for (host, address) in moves {
            self.cluster.hosts[*host as usize].address = address.clone();
        }
        let tried = self.try_addresses(moves, &present);
        self.cluster.hosts = present;
        // They may tell of an earlier such change, which this one must outrank.
        self.absorb(tried?)?;
        // Signing would ask the hosts once more for this, at their old addresses.
        self.set_disowned_aside(&lock)?;
        drop(lock);
        let hosts = moves.iter().map(|it| NewAddress { host: it.0, address: it.1.to_string() });
        self.decree(Readdress { hosts: hosts.collect(), clock: self.next_number() })
    }

    fn try_addresses(
        &self,
        moves: &[(HostId, Address)],
        before: &[Member],
    ) -> Result<BTreeMap<HostId, Result<Reply>>> {
        for (host, address) in moves {
            self.ensure_free(address, Some(*host))?;
            self.ensure_own_domain(*host, address, before)?;
        }
        let replies = self.tell(self.cluster.present().map(|host| (host, None)));
        for host in self.answering() {
            if let Some(Err(why)) = replies.get(&host) {
                bail!("host {host} answers now, but would not afterwards: {why:#}. {ADVICE}");
            }
        }
        ensure!(replies.values().any(Result::is_ok), "no host answers there either. {ADVICE}");

        // The links that are up would hide this until the next restart.
        let addresses = Vec::from_iter(moves.iter().map(|(_, address)| address.to_string()));
        let order = |(&host, _)| (host, Some(LookUp { addresses: addresses.clone() }.into()));
        for (host, reply) in self.tell(replies.iter().filter(|(_, it)| it.is_ok()).map(order)) {
            if let Err(why) = reply {
                bail!(
                    "host {host} could not dial its peers afterwards: {why:#}. Nothing was changed"
                );
            }
        }
        Ok(replies)
    }

    /// Fails if the host would come to share a machine with one of another failure domain.
    pub(super) fn ensure_own_domain(
        &self,
        host: HostId,
        address: &Address,
        before: &[Member],
    ) -> Result<()> {
        let own = &before[host as usize];
        let is_new_neighbour = |&other: &HostId| {
            let member = &before[other as usize];
            member.failure_domain != own.failure_domain
                && self.address(other).shares_machine_with(address)
                && !member.address.shares_machine_with(&own.address)
        };
        match self.cluster.present().filter(|_| *address != own.address).find(is_new_neighbour) {
            Some(other) => bail!(
                "{address} is on the machine of host {other}, which is in another failure domain than \
                 host {host}. That machine could then hold two replicas of one log, so choose another"
            ),
            None => Ok(()),
        }
    }
}

const ADVICE: &str = "Nothing was changed. A daemon whose map has an IP address listens only at \
                      that one, unless its config has `listen`";
