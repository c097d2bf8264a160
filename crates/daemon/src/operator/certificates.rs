//! New certificates and a new authority, while every link stays up. Each step widens what is trusted,
//! then moves the hosts over, and only then narrows it.

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{ListLinks, Retire, Revocation, Revoke},
};
use anyhow::Result;

use super::{Fleet, POLL_PAUSE};
use crate::durably::{self, SECRET};

/// A link that is cut, or whose other end has stolen the old key, never shows the new one. It must not
/// keep that key good for long.
const PROVING_TIME: Duration = Duration::from_secs(5);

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
        let wanted = || self.answering().filter(|host| hosts.is_empty() || hosts.contains(host));
        // Just above theirs, and so below that of any replacement which this operator has not heard of.
        let serials = wanted().filter_map(|host| Some(self.reply(host)?.facts.serial));
        let serial = serials.max().unwrap_or(0) + 1;
        let order = |host| Ok((host, Some(self.authority.issue(host, serial, days)?.into())));
        let replies = self.tell(wanted().map(order).collect::<Result<Vec<_>>>()?);
        let mut renewed = Vec::new();
        for (host, reply) in replies {
            match reply {
                Ok(_) => renewed.push(host),
                Err(error) => (self.narrate)(&format!("host {host}: {error:#}")),
            }
        }
        self.await_proofs(&renewed, serial);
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

    /// A host's proof of its new key waits behind the calls on each link. A peer that heard first that
    /// the old key is void would break that link.
    fn await_proofs(&self, renewed: &[HostId], serial: u64) {
        let until = (Instant::now() + PROVING_TIME).min(self.deadline);
        let mut waiting = Vec::from_iter(self.answering());
        loop {
            let order = |&host| (host, Some(ListLinks { serial }.into()));
            let replies = self.tell(waiting.iter().map(order));
            waiting.retain(|host| {
                let lacks_proof = |peers: &[HostId]| peers.iter().any(|it| renewed.contains(it));
                replies[host].as_ref().is_ok_and(|it| lacks_proof(&it.answer.unproven_peers))
            });
            if waiting.is_empty() || Instant::now() >= until {
                return;
            }
            thread::sleep(POLL_PAUSE);
        }
    }
}
