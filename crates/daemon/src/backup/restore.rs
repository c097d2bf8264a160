//! Reads one cut of a backup, checks it, and founds a new cluster from it.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use amalgam_core::{Config, Fate, Service, backup::Ledgers, ledger::Ledger, replica};
use amalgam_wire::{HostId, Lsn, fleet::State, record::Data, replica::Copies};
use anyhow::{Context, Result, ensure};
use prost::Message;

use super::{Archive, CutName, Manifest, Narrate, Progress, Run, fresh_files::FreshFiles};
use crate::{
    Cluster, Member, certificate,
    setup::{Logs, Options, Remains, in_parallel},
};

/// One cut, whose manifest and ledgers are intact and agree. Its records are checked as they are read.
pub struct Cut<'a> {
    archive: &'a Archive,
    manifest: Manifest,
    pub ledgers: Ledgers,
    narrate: Narrate<'a>,
}

impl<'a> Cut<'a> {
    /// Long jobs tell `narrate` how far they are.
    pub fn open(archive: &'a Archive, name: CutName, narrate: Narrate<'a>) -> Result<Self> {
        let (manifest, mut ledgers) = (archive.manifest(name)?, Ledgers::default());
        ensure!(!manifest.hosts.is_empty(), "the backup is damaged: it has no hosts");
        for (&host, log) in &manifest.logs {
            let ledger = Ledger::decode(archive.read(&log.ledger)?);
            let ledger = ledger.with_context(|| format!("cannot read host {host}'s ledger"))?;
            for (server, stream) in ledger.streams() {
                let mut runs = log.streams.get(server).into_iter().flatten();
                let follow =
                    |lsn, run: &Run| (run.first..run.next).contains(&lsn).then_some(run.next);
                ensure!(
                    runs.try_fold(stream.tail, follow) == Some(stream.next),
                    "the backup is damaged: it lacks records of {server:?} on host {host}"
                );
            }
            ledgers.0.insert(host, ledger);
        }
        Ok(Self { archive, manifest, ledgers, narrate })
    }

    /// What it is made of.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The servers with records that a name may mean, by host. A service that fails over counts once, with its newest
    /// copy, and goes by its own name or by its server's. A plain server has only one name, so it comes first.
    pub fn find(&self, name: &str) -> BTreeMap<HostId, String> {
        let service =
            self.manifest.services.iter().filter(|it| it.name == name).min_by_key(|it| it.clock);
        let named = service.map(|it| (self.ledgers.home(it.first, &it.server), it.server.as_str()));
        let plain = self.ledgers.0.keys().map(|&host| (host, name));
        let found = named
            .into_iter()
            .chain(plain)
            .filter(|&(host, server)| self.ledgers.has_newest(host, server));
        found
            .map(|(host, server)| (self.successor(host, server).unwrap_or(host), server.into()))
            .collect()
    }

    /// The host whose copy has gone on since the operator gave up that of this removed host. In a cut of 0.4.0
    /// it may have the lower number.
    fn successor(&self, host: HostId, server: &str) -> Option<HostId> {
        let is_present = |host: &HostId| !self.manifest.hosts[*host as usize].is_removed;
        let first = self.ledgers.0[&host].copy(server).filter(|_| !is_present(&host))?.first;
        let mut services = Service::all(&self.manifest.services).into_iter();
        let service = services.find(|it| it.server == server && it.first == first)?;
        let given_up_after =
            service.given_up_after.filter(|_| service.candidates.iter().any(is_present))?;
        let copy_on = |&host: &HostId| Some((host, self.ledgers.0.get(&host)?.copy(server)?));
        let copies = service.hosts.iter().filter(|it| is_present(it)).filter_map(copy_on);
        let (host, copy) = copies.max_by_key(|(_, it)| it.number)?;
        (copy.is_whole && copy.number >= given_up_after).then_some(host)
    }

    /// False if this server was open to every client at the cut.
    pub fn may_list_callers(&self, host: HostId, server: &str) -> Result<bool> {
        let copy = self.ledgers.0.get(&host).and_then(|it| it.copy(server));
        let Some(config) = self.configs()?.remove(&host) else {
            // The cut has no config of a removed host, nor any that an earlier release could not fetch.
            let others = self.configs()?.into_values().map(|it| Options::read_stored(&it));
            return Ok(others.collect::<Result<Vec<_>>>()?.iter().any(|(it, _)| it.has_lists()));
        };
        let (options, _) = Options::read_stored(&config)?;
        let mut services = Service::all(&self.manifest.services).into_iter();
        Ok(copy.is_some_and(|it| it.callers_listed_on.is_some())
            || options.lists_callers(server)
            || services.any(|it| {
                it.server == server && it.hosts.contains(&host) && options.lists_callers(&it.name)
            }))
    }

    /// Reads all that a restore would.
    pub fn verify(&self) -> Result<()> {
        ensure!(
            !self.configs()?.is_empty(),
            "it has no host's config, so `restore` needs --configs"
        );
        self.configs()?.values().try_for_each(|it| Options::read_stored(it).map(drop))?;
        let progress = Progress::new("verified", self.manifest.bytes(), self.narrate);
        in_parallel(&Vec::from_iter(self.ledgers.0.keys()), |&&host| {
            self.all_records(host).try_for_each(|run| run.map(|it| progress.add(bytes_of(&it))))
        })
    }

    /// The cluster as it was, from which a new one can be founded.
    pub fn into_remains(self) -> Result<Remains<Self>> {
        let members = self.manifest.hosts.iter().map(|it| Member {
            state: if it.is_removed { State::Removed } else { State::Active },
            is_unsettled: it.is_unsettled,
            ..it.member.clone()
        });
        let mut cluster = Cluster::found(members.collect());
        cluster.first_word_on_rollbacks = self.manifest.machines_are_never_rolled_back;
        Ok(Remains::new(cluster, self.configs()?, self.manifest.services.clone(), self))
    }

    fn configs(&self) -> Result<BTreeMap<HostId, PathBuf>> {
        let hosts = (0..).zip(&self.manifest.hosts);
        let pieces = hosts.filter_map(|(host, it)| Some((host, it.config.as_ref()?)));
        let mut configs = BTreeMap::new();
        // The previous release may have kept a copy that a full disk had emptied.
        for (host, piece) in pieces.filter(|(_, it)| it.bytes > 0) {
            self.archive.read(piece)?;
            configs.insert(host, self.archive.path(piece));
        }
        Ok(configs)
    }

    /// Stands for this cut's data, wherever the backup is kept.
    pub fn fingerprint(&self) -> u64 {
        let ledgers = self.manifest.logs.values().flat_map(|log| log.ledger.sha256);
        certificate::fingerprint(&Vec::from_iter(ledgers))
    }

    /// A server's records from `from` on, a run at a time.
    pub fn records(
        &self,
        host: HostId,
        server: &str,
        from: Lsn,
    ) -> impl Iterator<Item = Result<Vec<Data>>> {
        let runs = self.manifest.logs[&host].streams.get(server).into_iter().flatten();
        runs.filter(move |run| from < run.next).map(move |run| {
            let mut records = Copies::decode(self.archive.read(&run.piece)?)?.records;
            let names = records.iter().map(|it| (it.server.as_str(), it.lsn));
            ensure!(
                names.eq((run.first..run.next).map(|lsn| (server, lsn))),
                "the backup is damaged: piece {} holds other records than its cut says",
                run.piece.name()
            );
            records.retain(|it| from <= it.lsn);
            Ok(records)
        })
    }

    fn all_records(&self, host: HostId) -> impl Iterator<Item = Result<Vec<Data>>> {
        let streams = self.ledgers.0[&host].streams().iter();
        streams.flat_map(move |(server, stream)| self.records(host, server, stream.tail))
    }

    fn write_log(&self, config: &Config, directory: &Path, progress: &Progress) -> Result<()> {
        let (mut files, failure) = (FreshFiles::new(directory), RefCell::new(Ok(())));
        replica::restore(config, &mut files, &self.ledgers, |group| {
            let runs = self.all_records(group);
            let runs = runs.map_while(|run| run.map_err(|it| failure.replace(Err(it))).ok());
            runs.inspect(|records| progress.add(bytes_of(records))).flatten()
        })?;
        failure.into_inner()?;
        Ok(files.finish()?)
    }
}

impl Logs for Cut<'_> {
    const IS_BACKUP: bool = true;

    fn last_term(&self) -> u64 {
        self.ledgers.last_term()
    }

    fn fate_of(&self, service: &Service) -> (Fate, u64) {
        let fate = if service.has_inherited_doubt { Fate::InDoubt } else { Fate::Kept };
        (fate, self.ledgers.highest_copy(service))
    }

    fn has(&self, host: HostId) -> bool {
        self.ledgers.0.contains_key(&host)
    }

    fn write(&mut self, hosts: &[(Config, PathBuf)]) -> Result<()> {
        let replicas = hosts.first().map_or(0, |(it, _)| it.placement.guardians(0).len() + 1);
        let progress =
            Progress::new("wrote", self.manifest.bytes() * replicas as u64, self.narrate);
        in_parallel(hosts, |(config, directory)| {
            let written = self.write_log(config, directory, &progress);
            written.with_context(|| format!("cannot make the log of host {}", config.host))
        })
    }
}

fn bytes_of(records: &[Data]) -> u64 {
    records.iter().map(|it| it.encoded_len() as u64).sum()
}
