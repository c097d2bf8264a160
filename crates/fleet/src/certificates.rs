//! New certificates and a new authority, while every link stays up. Each step widens what is trusted,
//! then moves the hosts over, and only then narrows it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, thread,
    time::{Duration, Instant},
};

use amalgam_wire::{
    HostId,
    fleet::{Bid, Decree, ListLinks, Renew, Retire, Revocation, Revoke, Spared, Trust},
};
use anyhow::{Result, ensure};
use rustls::pki_types::pem::PemObject;

use super::{Fleet, POLL_PAUSE, agreement::proposed, list};
use amalgam_daemon::{
    Cluster, OLD_KEY,
    certificate::{self, Der, Facts},
    durably::{self, SECRET},
    setup::Authority,
};

/// A link that is cut, or whose other end has stolen the old key, never shows the new one. It must not
/// keep that key good for long.
const PROVING_TIME: Duration = Duration::from_secs(5);

impl Fleet {
    /// Makes a new authority, and replaces the key in the directory. The old one can sign until
    /// [`Self::renew`] has given the hosts new certificates.
    pub fn renew_authority(&mut self) -> Result<()> {
        self.ensure_certificates_are_known(self.cluster.present())?;
        // An earlier run's proposal may be past dropping. Its key is old by now, so another follows it.
        if let Some((bid, trust, _)) = self.proposed_authority()
            && bid.arbiter.is_none_or(|it| self.reply(it).is_none())
        {
            self.change(|fleet| {
                Ok((fleet.authority.generation < trust.generation).then(|| trust.clone().into()))
            })?;
        }
        let ((trust, key), file) = (self.authority.beget()?, self.layout.authority_key());
        let known = self.cluster.present().flat_map(|host| self.certificates_of(host));
        let trust = Trust { known: known.collect(), ..trust };
        // Wherever this is interrupted, the file has the key that the map wants.
        let lock = self.lock_directory()?;
        durably::write(
            &file,
            &format!("{}\n{key}", fs::read_to_string(&file)?.trim_end()),
            SECRET,
        )?;
        drop(lock);
        self.change(|fleet| {
            let is_next = fleet.authority.generation + 1 == trust.generation;
            ensure!(is_next, "another command has made a new authority at the same time");
            Ok(Some(trust.clone().into()))
        })
    }

    /// While only a few hosts know the present authority, the others may go on without it.
    fn drop_old_keys(&self) -> Result<()> {
        let (_lock, file) = (self.lock_directory()?, self.layout.authority_key());
        let keys = fs::read_to_string(&file)?;
        match keys.find(&self.authority.key()) {
            // The keys that follow it may be those of another command's authorities.
            Some(start @ 1..) => {
                self.ensure_quorum(None)?;
                durably::write(&file, &&keys[start..], SECRET)
            }
            _ => Ok(()),
        }
    }

    /// The latest proposal of a next authority whose key is in this directory, and the map that it would make.
    fn proposed_authority(&self) -> Option<(Bid, Trust, Cluster)> {
        let mut bids = Vec::from_iter(self.bids(HostId::MAX, Some(self.cluster.next_slot())));
        bids.sort_by_key(|it| it.ballot);
        bids.into_iter().rev().find_map(|bid| {
            let Decree::Trust(trust) = proposed(bid).ok()? else { return None };
            let signed = self.authority.sign_encoded(bid.proposal().to_vec()).ok()?;
            let later = self.cluster.with(vec![signed].into(), &self.first_authority).ok()??;
            Authority::load(&self.layout.authority_key(), &later, &self.first_authority).ok()?;
            Some((bid.clone(), trust, later))
        })
    }

    /// An arbiter may have returned with a new authority that this directory has set aside. Hosts tell the old key
    /// nothing, so this tries the new one. Its decree stays unconfirmed unless they show it.
    pub(super) fn try_proposed_authority(&mut self) -> Result<()> {
        if self.refusals().iter().any(|it| it.contains(OLD_KEY))
            && let Some((.., later)) = self.proposed_authority()
        {
            self.adopt(Some(later))?;
            self.canvass()?;
        }
        Ok(())
    }

    fn ensure_certificates_are_known(&self, hosts: impl Iterator<Item = HostId>) -> Result<()> {
        let is_unknown = |&host: &HostId| self.certificates_of(host).is_empty();
        let unknown = Vec::from_iter(hosts.filter(is_unknown));
        ensure!(
            unknown.is_empty(),
            "hosts {} do not answer, and this directory does not know their certificates. So those \
             could not be told from forgeries by the old key. Bring the hosts back, or replace or \
             remove them first",
            list(&unknown)
        );
        Ok(())
    }

    /// Whether the key of an earlier authority can still sign.
    pub fn is_old_key_good(&self) -> bool {
        self.cluster.oldest_signer() < self.authority.generation
    }

    /// Notes a certificate that a host has or is about to get, so that a new authority can spare it while the host is down.
    pub(super) fn note_certificate(&self, host: HostId, facts: &Facts) {
        let mut all = BTreeSet::from_iter(self.noted_certificates(host));
        all.retain(|(serial, _)| *serial >= self.cluster.hosts[host as usize].serial_min);
        all.insert((facts.serial, facts.digest.into()));
        let lines =
            all.iter().map(|(serial, digest)| format!("{serial} {}\n", hex::encode(digest)));
        self.keep(&self.layout.certificate_note(host), &String::from_iter(lines));
    }

    fn noted_certificates(&self, host: HostId) -> Vec<(u64, Vec<u8>)> {
        let parse = |line: &str| {
            let (serial, digest) = line.split_once(' ')?;
            Some((serial.parse().ok()?, hex::decode(digest).ok()?))
        };
        let note = fs::read_to_string(self.layout.certificate_note(host)).unwrap_or_default();
        note.lines().filter_map(parse).collect()
    }

    /// Makes a certificate for a host, and notes it.
    pub(super) fn issue(&self, host: HostId, serial: u64, days: u32) -> Result<Renew> {
        let pass = self.authority.issue(host, serial, days)?;
        let leaf = Der::from_pem_slice(pass.chain.as_bytes())?;
        Facts::of(&leaf).inspect(|facts| self.note_certificate(host, facts));
        Ok(pass)
    }

    /// The certificate that a host shows, or else those that it may have.
    fn certificates_of(&self, host: HostId) -> Vec<Spared> {
        let spare = |digest: Vec<u8>| Spared { host, digest: digest.into() };
        if let Some(reply) = self.reply(host) {
            return vec![spare(reply.facts.digest.into())];
        }
        let noted = self.noted_certificates(host);
        let own = certificate::read(&self.layout.host(host).join("host.pem")).ok();
        let own = own.and_then(|it| Facts::of(&it)).map(|it| (it.serial, it.digest.into()));
        let serial_min = self.cluster.hosts[host as usize].serial_min;
        let good = noted.into_iter().chain(own).filter(|(serial, _)| *serial >= serial_min);
        let in_map = self.cluster.decrees().rev().find_map(|decree| match decree {
            Decree::Trust(it) => Some(it.known.clone()),
            Decree::Revoke(it) if it.hosts.iter().any(|it| it.host == host) => Some(Vec::new()),
            _ => None,
        });
        let earlier = self.cluster.spared().into_iter().chain(in_map.unwrap_or_default());
        let earlier = earlier.filter(|it| it.host == host);
        let mut all = Vec::from_iter(good.map(|(_, digest)| spare(digest)).chain(earlier));
        all.sort_by(|one, other| one.digest.cmp(&other.digest));
        all.dedup();
        all
    }

    /// A silent host has none if it was added, replaced or renewed under the present authority.
    fn may_have_old_certificate(&self, host: HostId) -> bool {
        if let Some(reply) = self.reply(host) {
            return reply.generation < self.authority.generation;
        }
        let (_, authority) = self.credentials.authorities.last().expect("there is an authority");
        let serial_min = self.cluster.hosts[host as usize].serial_min;
        !self.cluster.has_signed_by(authority, |decree| match decree {
            Decree::Admit(it) => (it.host, it.serial) == (host, serial_min),
            Decree::Revoke(it) => {
                it.hosts.iter().any(|it| (it.host, it.serial) == (host, serial_min))
            }
            _ => false,
        })
    }

    /// Ends the earlier authorities, except for the certificates of the hosts that have missed the rotation.
    pub(super) fn retire_authorities(&mut self) -> Result<()> {
        let (oldest, generation) = self.credentials.generations();
        let is_behind = |&host: &HostId| self.may_have_old_certificate(host);
        let behind = || self.cluster.present().filter(is_behind);
        let mut spared = Vec::from_iter(behind().flat_map(|host| self.certificates_of(host)));
        if self.cluster.oldest_signer() == generation {
            spared = self.cluster.spared();
            let before = spared.len();
            spared.retain(|it| self.ensure_present(it.host).is_ok() && is_behind(&it.host));
            if oldest == generation || spared.len() == before && before > 0 {
                return Ok(());
            }
        } else if let Err(why) = self.ensure_certificates_are_known(behind()) {
            (self.narrate)(&format!("the old authority is not retired: {why}"));
            return Ok(());
        }
        self.decree(Retire { generation, spared, sparing_generation: None })
    }

    /// Gives these hosts, or else all, new keys and certificates, and voids the old. Returns those
    /// that got one. The others keep what they have.
    pub fn renew(&mut self, hosts: &[HostId], days: u32) -> Result<Vec<HostId>> {
        hosts.iter().try_for_each(|&host| self.ensure_present(host))?;
        self.drop_old_keys()?;
        let wanted = self.answering().filter(|host| hosts.is_empty() || hosts.contains(host));
        // Just above its own, and so below that of any replacement which this operator has not heard of.
        let next = |host| Some((host, self.reply(host)?.facts.serial + 1));
        let serials = BTreeMap::from_iter(wanted.filter_map(next));
        let order = |(&host, &serial)| Ok((host, Some(self.issue(host, serial, days)?.into())));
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
        self.retire_authorities()?;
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
