//! New certificates and a new authority, while every link stays up. Each step widens what is trusted,
//! then moves the hosts over, and only then narrows it.

use std::{
    collections::BTreeMap,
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
        let wanted = self.answering().filter(|host| hosts.is_empty() || hosts.contains(host));
        // Just above its own, and so below that of any replacement which this operator has not heard of.
        let next = |host| Some((host, self.reply(host)?.facts.serial + 1));
        let serials = BTreeMap::from_iter(wanted.filter_map(next));
        let order =
            |(&host, &serial)| Ok((host, Some(self.authority.issue(host, serial, days)?.into())));
        let replies = self.tell(serials.iter().map(order).collect::<Result<Vec<_>>>()?);
        let mut renewed = Vec::new();
        for (host, reply) in replies {
            match reply {
                Ok(_) => renewed.push(host),
                Err(error) => (self.narrate)(&format!("host {host}: {error:#}")),
            }
        }
        let revocation = |&host| Revocation { host, serial: serials[&host], address: None };
        let revocations = Vec::from_iter(renewed.iter().map(revocation));
        self.await_proofs(&revocations);
        self.decree(Revoke { hosts: revocations })?;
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
    fn await_proofs(&self, revocations: &[Revocation]) {
        let until = (Instant::now() + PROVING_TIME).min(self.deadline);
        let mut waiting = Vec::from_iter(self.answering());
        loop {
            let order = |&host| (host, Some(ListLinks { hosts: revocations.to_vec() }.into()));
            let replies = self.tell(waiting.iter().map(order));
            waiting.retain(|host| {
                replies[host].as_ref().is_ok_and(|it| !it.answer.unproven_peers.is_empty())
            });
            if waiting.is_empty() || Instant::now() >= until {
                return;
            }
            thread::sleep(POLL_PAUSE);
        }
    }
}
