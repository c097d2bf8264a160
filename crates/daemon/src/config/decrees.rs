//! How the map changes: by decrees, which the cluster's authority signs and anybody may pass on.
//!
//! None is ever dropped, and what they add up to does not depend on their order. So two hosts agree
//! once each has told the other what it lacks, however long either was away. Each tells all that it
//! has, in the order of arrival, so nobody hears of a decree before those that its signer knew.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use amalgam_core::Service;
use amalgam_wire::fleet::{
    Admit, Bid, Decree, DecreeFrame, Decrees, Held, NameService, Readdress, Reopen, Seal, Signed,
    State,
};
use anyhow::{Context, Result, ensure};
use prost::Message;
use rustc_hash::FxHashSet;

use super::{Cluster, Member, protocol::Outdated};
use crate::{
    certificate::{self, Der},
    durably,
    setup::host_name,
};

/// The file is this line, a CRC-32C of the rest, and a `Decrees`.
const FORMAT: &[u8] = b"amalgam changes 1\n";

/// Half of a frame, since an answer also has the names of all decrees.
const PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub(super) struct Entry {
    name: u64,
    signed: Signed,
    decree: Decree,
    slot: Option<u64>,
    overrules: Vec<u64>,
}

impl Entry {
    fn open(signed: Signed) -> Result<Self> {
        let DecreeFrame { decree, slot, overrules } = DecreeFrame::decode(&*signed.decree)?;
        let decree = decree.context("a change to the map is of a kind that needs a newer build")?;
        Ok(Self { name: certificate::fingerprint(&signed.decree), signed, decree, slot, overrules })
    }
}

pub fn changes_file(cluster_file: &Path) -> PathBuf {
    cluster_file.with_extension("changes")
}

pub(super) fn seal(body: &[u8]) -> Vec<u8> {
    [FORMAT, &crc32c::crc32c(body).to_le_bytes(), body].concat()
}

impl Cluster {
    /// How many decrees it holds. That is also a clock: a decree's signer had fewer than its readers.
    pub fn changes(&self) -> u64 {
        self.decrees.len() as u64
    }

    pub fn decrees(&self) -> impl DoubleEndedIterator<Item = &Decree> {
        self.decrees.iter().map(|entry| &entry.decree)
    }

    /// Whether this authority has signed such a decree.
    pub fn has_signed_by(&self, authority: &Der, is_meant: impl Fn(&Decree) -> bool) -> bool {
        let mut meant = self.decrees.iter().filter(|it| is_meant(&it.decree)).map(|it| &it.signed);
        meant.any(|it| certificate::has_signed(authority, &it.decree, &it.signature))
    }

    pub fn reopenings(&self) -> impl Iterator<Item = &Reopen> {
        self.decrees().filter_map(|decree| match decree {
            Decree::Reopen(reopen) => Some(reopen),
            _ => None,
        })
    }

    pub(crate) fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.decrees().filter_map(|decree| match decree {
            Decree::Seal(seal) => Some(seal),
            _ => None,
        })
    }

    /// The decrees that name services.
    pub fn namings(&self) -> impl Iterator<Item = &NameService> {
        self.decrees().filter_map(|decree| match decree {
            Decree::NameService(it) => Some(it),
            _ => None,
        })
    }

    /// The named services, in order of name.
    pub fn services(&self) -> Vec<Service> {
        let mut services = Service::all(self.namings());
        for service in &mut services {
            service.candidates.retain(|&it| self.hosts[it as usize].state != State::Removed);
        }
        services
    }

    /// A map that lacks any of the decrees which have shut keys out has fewer.
    pub(crate) fn shut_outs(&self) -> u32 {
        let revocations = self.decrees().filter(|decree| matches!(decree, Decree::Revoke(_)));
        (self.hosts.len() - self.present().count() + revocations.count()) as u32
    }

    /// The hosts that were removed or replaced, without a seal that knew of it.
    pub fn gone_since_seal(&self) -> FxHashSet<u32> {
        let (mut gone, mut removed, mut revocations) =
            (FxHashSet::default(), FxHashSet::default(), 0);
        for decree in self.decrees() {
            match decree {
                Decree::Restate(it) if it.state() == State::Removed && removed.insert(it.host) => {
                    gone.insert(it.host);
                }
                Decree::Revoke(it) => {
                    revocations += 1;
                    gone.extend(
                        it.hosts.iter().filter(|it| it.address.is_some()).map(|it| it.host),
                    );
                }
                Decree::Seal(it) if it.shut_outs as usize >= removed.len() + revocations => {
                    gone.clear()
                }
                _ => {}
            }
        }
        gone
    }

    pub fn digest(&self) -> u64 {
        self.decrees.iter().fold(0, |sum, entry| sum.wrapping_add(entry.name))
    }

    pub fn held(&self) -> Held {
        Held { names: self.decrees.iter().map(|entry| entry.name).collect() }
    }

    /// Whether it has all of these.
    pub fn has(&self, held: &Held) -> bool {
        let own: FxHashSet<_> = self.decrees.iter().map(|entry| entry.name).collect();
        held.names.iter().all(|name| own.contains(name))
    }

    /// The first page of those that somebody lacks.
    pub fn beyond(&self, held: &Held) -> Decrees {
        let held: FxHashSet<_> = held.names.iter().collect();
        page(self.decrees.iter().filter(|entry| !held.contains(&entry.name)))
    }

    /// The decrees up to the one that shut this certificate out. The rest is not its business.
    pub(crate) fn until_shut_out(&self, host: u32, serial: u64) -> Decrees {
        let last = self.decrees().position(|decree| match decree {
            Decree::Restate(it) => it.host == host && it.state() == State::Removed,
            Decree::Revoke(it) => it.hosts.iter().any(|it| it.host == host && it.serial > serial),
            _ => false,
        });
        let entries = self.decrees.iter().take(last.map_or(0, |last| last + 1));
        let all = page(entries.clone());
        if !all.has_more() {
            return all;
        }
        // It cannot ask for more, so it gets only what it needs to believe the last.
        let is_needed = |&(at, entry): &(usize, &Entry)| {
            Some(at) == last || matches!(entry.decree, Decree::Trust(_) | Decree::Admit(_))
        };
        page(entries.enumerate().filter(is_needed).map(|(_, entry)| entry))
    }

    /// The map without the decrees of these names. No other may rest on them.
    pub fn without(&self, names: &FxHashSet<u64>) -> Result<Self> {
        let mut earlier = self.clone();
        earlier.decrees.retain(|entry| !names.contains(&entry.name));
        earlier.fold().map(|()| earlier)
    }

    /// The first slot that no decree has.
    pub fn next_slot(&self) -> u64 {
        self.decrees
            .iter()
            .filter_map(|entry| entry.slot)
            .max()
            .map_or(0, |it| it.saturating_add(1))
    }

    /// The hosts and servers that the proposals for that slot would make standbys.
    pub(super) fn proposed_standbys(&self) -> Vec<(u32, String)> {
        let (slot, mut standbys) = (self.next_slot(), Vec::new());
        for decree in self.decrees() {
            if let Decree::Bid(bid) = decree
                && bid.slot == Some(slot)
                && let Ok(frame) = DecreeFrame::decode(bid.proposal())
                && let Some(Decree::NameService(naming)) = frame.decree
            {
                let hosts = naming.candidates.iter().filter(|&&it| it != naming.first);
                standbys.extend(hosts.map(|&it| (it, naming.server.clone())));
            }
        }
        standbys
    }

    /// The map with these decrees too, if any of them is new. One that is forged spoils them all.
    pub fn with(&self, decrees: Decrees, first_authority: &Der) -> Result<Option<Self>> {
        if decrees.signed.is_empty() {
            return Ok(None);
        }
        let mut next = self.clone();
        let mut held: FxHashSet<u64> = self.held().names.into_iter().collect();
        // Not what these very decrees retire: their sender may have heard of that before the rest.
        let mut signers = self.authorities(first_authority);
        let oldest = self.oldest_signer();
        signers.retain(|(generation, _)| *generation >= oldest);
        for signed in decrees.signed {
            let entry = Entry::open(signed)?;
            if held.insert(entry.name) {
                let Signed { decree, signature } = &entry.signed;
                let is_signed =
                    |(_, it): &(u32, Der)| certificate::has_signed(it, decree, signature);
                ensure!(
                    signers.iter().rev().any(is_signed),
                    "no trusted authority signed a change"
                );
                if let Decree::Trust(trust) = &entry.decree {
                    signers.push((trust.generation, trust.certificate.to_vec().into()));
                }
                let is_upgrade = matches!(entry.decree, Decree::Upgrade(_));
                next.decrees.push(entry);
                // Those that follow it may be of kinds that this build cannot read.
                if is_upgrade {
                    next.check_protocol()?;
                }
            }
        }
        next.fold()?;
        Ok((next.changes() > self.changes()).then_some(next))
    }

    pub fn save(&self, cluster_file: &Path) -> Result<()> {
        let body = Decrees::from(Vec::from_iter(self.decrees.iter().map(|it| it.signed.clone())));
        durably::write(&changes_file(cluster_file), &seal(&body.encode_to_vec()), durably::PUBLIC)
    }

    /// The file may be another cluster's, or a forger's, so its decrees are checked like a peer's.
    pub(super) fn load_changes(
        &mut self,
        cluster_file: &Path,
        first_authority: impl FnOnce() -> Result<Der>,
    ) -> Result<()> {
        let path = changes_file(cluster_file);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            read => read,
        };
        let load = || {
            let bytes = bytes?;
            ensure!(!FORMAT.starts_with(&bytes), "it is damaged; copy it from any other host");
            let rest = bytes.strip_prefix(FORMAT).context("this build reads only format 1")?;
            let is_intact =
                |(sum, body): &(&[u8; 4], &[u8])| **sum == crc32c::crc32c(body).to_le_bytes();
            let (_, body) = (rest.split_first_chunk().filter(is_intact))
                .context("it is damaged; copy it from any other host")?;
            let later = self.with(Decrees::decode(body)?, &first_authority()?);
            later.map_err(|error| match error.is::<Outdated>() {
                true => error,
                false => error.context("it is not this cluster's; copy it from any other host"),
            })
        };
        if let Some(later) = load().with_context(|| format!("cannot read {}", path.display()))? {
            *self = later;
        }
        Ok(())
    }

    fn fold(&mut self) -> Result<()> {
        let overruled =
            FxHashSet::from_iter(self.decrees.iter().flat_map(|it| it.overrules.clone()));
        for entry in self.decrees.iter_mut().filter(|it| overruled.contains(&it.name)) {
            entry.decree = Bid { host: u32::MAX, ..Bid::default() }.into();
        }
        let (mut admits, mut restates, mut revocations) = (Vec::new(), Vec::new(), Vec::new());
        let (mut addresses, mut candidates) = (Vec::new(), Vec::<u32>::new());
        for decree in self.decrees() {
            match decree {
                Decree::Readdress(Readdress { hosts, clock }) => {
                    addresses.extend(hosts.iter().map(|it| (*clock, &it.address, it.host)));
                }
                Decree::Admit(admit) => admits.push(admit),
                Decree::Restate(restate) => restates.push(restate),
                Decree::Revoke(revoke) => revocations.extend(&revoke.hosts),
                Decree::Bid(_) | Decree::Reopen(_) | Decree::Trust(_) | Decree::Retire(_) => {}
                Decree::Upgrade(_) | Decree::Seal(_) | Decree::Configure(_) => {}
                Decree::NameService(it) => {
                    candidates.extend(it.candidates.iter().chain([&it.first]))
                }
            }
        }
        // Of those that concern one host, the last counts.
        admits.sort_by_key(|it| it.serial);
        restates.sort_by_key(|it| (it.state() == State::Removed, it.clock, it.state));
        addresses.extend(
            revocations.iter().filter_map(|it| Some((it.serial, it.address.as_ref()?, it.host))),
        );
        addresses.sort_unstable();

        let mut hosts = self.founders.clone();
        let admits: BTreeMap<_, _> = admits.into_iter().map(|it| (it.host as usize, it)).collect();
        while let Some(admit) = admits.get(&hosts.len()) {
            hosts.push(newcomer(admit, &hosts)?);
        }
        for restate in restates {
            let member = hosts.get_mut(restate.host as usize).context(UNKNOWN)?;
            (member.state, member.is_unsettled) = (restate.state(), restate.is_unsettled());
        }
        for revocation in revocations {
            let member = hosts.get_mut(revocation.host as usize).context(UNKNOWN)?;
            member.serial_min = member.serial_min.max(revocation.serial);
        }
        for (_, address, host) in addresses {
            let member = hosts.get_mut(host as usize).context(UNKNOWN)?;
            member.former_addresses.push(std::mem::replace(&mut member.address, address.parse()?));
        }
        ensure!(candidates.iter().all(|&it| (it as usize) < hosts.len()), UNKNOWN);
        self.hosts = hosts;
        Ok(())
    }
}

/// An authority is retired only with the last page, or what it has signed on a later one would be refused.
fn page<'a>(entries: impl Iterator<Item = &'a Entry>) -> Decrees {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    for entry in entries {
        if !matches!(entry.decree, Decree::Retire(_)) {
            let is_first = bytes == 0;
            bytes += entry.signed.encoded_len();
            if bytes > PAGE_BYTES && !is_first {
                taken.retain(|it: &&Entry| !matches!(it.decree, Decree::Retire(_)));
                let signed = taken.iter().map(|it| it.signed.clone()).collect();
                return Decrees { signed, has_more: Some(true) };
            }
        }
        taken.push(entry);
    }
    Vec::from_iter(taken.iter().map(|it| it.signed.clone())).into()
}

const UNKNOWN: &str = "a change names a host that is not in the map";

fn newcomer(admit: &Admit, hosts: &[Member]) -> Result<Member> {
    let name = |&host: &u32| Ok(hosts.get(host as usize).context(UNKNOWN)?.name.clone());
    Ok(Member {
        name: host_name(admit.host),
        address: admit.address.parse()?,
        failure_domain: admit.failure_domain.clone(),
        edge: admit.edge,
        guardians: admit.guardians.iter().map(name).collect::<Result<_>>()?,
        state: State::Active,
        is_unsettled: false,
        serial_min: admit.serial,
        former_addresses: Vec::new(),
    })
}
