//! Shuts out the silent members of a group, before the group goes on without them.
//!
//! A silent member may only be cut off, and could commit with the others that are. No message can
//! tell that from a machine that is off. So the operator must name each such host, and its certificate
//! is then made void on most of the fleet, so that it stops as soon as it reaches any of those.

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{Hail, MembersOff, SoundOut},
};
use anyhow::{Result, bail, ensure};

use super::{Fleet, POLL_PAUSE, list};

/// A replica takes a little over a second to find that its group has no majority.
pub(super) const DOUBT_TIME: Duration = Duration::from_secs(3);
/// Enough for a host to dial another and have its answer.
const HAILING_TIME: Duration = Duration::from_secs(1);

impl Fleet {
    /// Checks the operator's word that these hosts are down. The operator may be the only one who misses them.
    pub(super) fn ensure_nobody_reaches(&self, hosts: &[HostId]) -> Result<()> {
        let hail = |host| (host, Some(Hail { hosts: hosts.to_vec() }.into()));
        let hailing = self.tell(self.answering().map(hail));
        thread::sleep(HAILING_TIME);
        let hailing = hailing.into_iter().filter(|(_, reply)| reply.is_ok());
        for (peer, reply) in self.tell(hailing.map(|(host, _)| (host, None))) {
            if let Some(host) =
                reply.iter().flat_map(|it| &it.answer.hailed).find(|it| hosts.contains(it))
            {
                bail!(
                    "host {host} runs: it answers host {peer}, although this machine cannot reach it. \
                     Stop its daemon, or run this command where it can be reached"
                );
            }
        }
        Ok(())
    }

    /// Takes the operator's word that the machines of these hosts are off, and stay off.
    pub fn take_as_off(&mut self, hosts: &[HostId]) -> Result<()> {
        hosts.iter().try_for_each(|&host| self.state(host).map(drop))?;
        self.said_to_be_off.extend(hosts);
        Ok(())
    }

    /// The hosts that this operator has shut out. Each needs [`Self::replace`] or [`Self::remove`].
    pub fn shut_out_hosts(&self) -> Vec<HostId> {
        self.shut_out.iter().copied().collect()
    }

    /// Members that have been replaced since their last restart would otherwise wait to be heard by those hosts.
    pub(super) fn tell_of_members_off(&self, ward: HostId) {
        let hosts = self.said_to_be_off.iter().copied().filter(|&it| !self.is_running(it));
        let word = MembersOff { group: ward, hosts: hosts.collect() };
        let members = self.group(ward).into_iter().flat_map(|it| it.members);
        let members = members.filter(|&host| self.reply(host).is_some());
        self.tell(members.map(|host| (host, Some(word.clone().into()))));
    }

    /// The members of this host's group that do not answer, and have not been removed.
    pub(super) fn silent_members(&self, ward: HostId) -> Result<Vec<HostId>> {
        let members = self.group(ward)?.members;
        let is_silent = |&host: &HostId| members.contains(&host) && self.reply(host).is_none();
        Ok(self.cluster.present().filter(is_silent).collect())
    }

    /// Fails unless the group may go on without its silent members. It changes nothing.
    pub(super) fn check_shut_out(&self, ward: HostId) -> Result<()> {
        self.ensure_most_are_left()?;
        let silent = self.silent_members(ward)?;
        ensure!(
            silent.iter().all(|host| self.said_to_be_off.contains(host)),
            "hosts {} do not answer, and may still be committing behind a cut. Their machines must \
             be off, and stay off. When you know that they are, say --machines-off {}. Those hosts \
             are then shut out, until `amalgam fleet replace` gives each a new certificate",
            list(&silent),
            list(&silent).replace(' ', "")
        );
        let running = self.said_to_be_off.iter().copied().filter(|&host| self.is_running(host));
        let running = Vec::from_iter(running);
        ensure!(
            silent.is_empty() || running.is_empty(),
            "hosts {} answer, so their machines are not off",
            list(&running)
        );
        Ok(())
    }

    /// Fails unless most of the fleet answers, and names the way on without it.
    pub(super) fn ensure_most_are_left(&self) -> Result<()> {
        self.ensure_majority().map_err(|why| {
            anyhow::anyhow!(
                "{why}. Bring hosts back, or `amalgam fleet replace` them. If most are lost for \
                 good, see `amalgam rescue`"
            )
        })
    }

    /// Returns once most hosts refuse the silent members. `survivor` is asked first whether it reaches
    /// a majority, since the operator may be the only one who misses them.
    pub(super) fn shut_out_silent_members(&mut self, ward: HostId, survivor: HostId) -> Result<()> {
        self.check_shut_out(ward)?;
        let mut silent = self.silent_members(ward)?;
        silent.retain(|host| !self.shut_out.contains(host));
        if silent.is_empty() {
            return Ok(());
        }
        let until = Instant::now() + DOUBT_TIME;
        while let Err(refusal) = self.order(survivor, SoundOut { group: ward }) {
            if Instant::now() >= until {
                return Err(refusal);
            }
            thread::sleep(POLL_PAUSE);
        }
        self.ensure_nobody_reaches(&silent)?;
        self.canvass()?;
        self.check_shut_out(ward)?;
        (self.narrate)(&format!("shutting out hosts {}", list(&silent)));
        self.shut_out.extend(&silent);
        self.revoke(&Vec::from_iter(
            silent.iter().map(|&host| (host, self.address(host).clone())),
        ))?;
        self.ensure_majority()
    }
}
