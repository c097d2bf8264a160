//! New certificates and a new authority, while every link stays up. Each step widens what is trusted,
//! then moves the hosts over, and only then narrows it.

use amalgam_wire::{
    HostId,
    fleet::{Retire, Revocation, Revoke},
};
use anyhow::Result;

use super::Fleet;
use crate::durably::{self, SECRET};

impl Fleet {
    /// Makes a new authority, and replaces the key in the directory. The hosts' certificates are
    /// still the old one's, which stays trusted until [`Self::renew`] has reached them all.
    pub fn renew_authority(&mut self) -> Result<()> {
        let ((trust, key), file) = (self.authority.beget()?, self.layout.authority_key());
        // Wherever this is interrupted, the file has the key that the map wants.
        durably::write(&file, &(self.authority.key() + &key), SECRET)?;
        self.decree(trust)?;
        durably::write(&file, &key, SECRET)
    }

    /// Gives these hosts, or else all, new keys and certificates, and voids the old. Returns those
    /// that got one. The others keep what they have.
    pub fn renew(&mut self, hosts: &[HostId], days: u32) -> Result<Vec<HostId>> {
        hosts.iter().try_for_each(|&host| self.ensure_present(host))?;
        // Below that of a replacement which is made at the same time.
        let serial = self.first_number();
        let wanted = self.answering().filter(|host| hosts.is_empty() || hosts.contains(host));
        let order = |host| Ok((host, Some(self.authority.issue(host, serial, days)?.into())));
        let replies = self.tell(wanted.map(order).collect::<Result<Vec<_>>>()?);
        let mut renewed = Vec::new();
        for (host, reply) in replies {
            match reply {
                Ok(_) => renewed.push(host),
                Err(error) => (self.narrate)(&format!("host {host}: {error:#}")),
            }
        }
        let revocation = |&host| Revocation { host, serial, address: None };
        self.decree(Revoke { hosts: renewed.iter().map(revocation).collect() })?;
        self.seal()?;

        let (oldest, generation) = self.credentials.generations();
        let has_moved = |host| self.reply(host).is_some_and(|it| it.generation == generation);
        if oldest < generation && self.cluster.present().all(has_moved) {
            self.decree(Retire { generation })?;
        }
        Ok(renewed)
    }
}
