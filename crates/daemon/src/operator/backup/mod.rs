//! Takes the [cuts](amalgam_core::backup) of a backup. An attempt that a fault spoils is made again, and keeps
//! what the last one has copied.

mod copy;
mod import;
mod source;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use amalgam_core::{backup::Ledgers, ledger::Ledger};
use amalgam_wire::{
    HostId,
    backup::{Arm, BackupReply, Confirm, Release, Take},
    fleet::State,
};
use anyhow::{Result, bail, ensure};

use self::{
    copy::Copier,
    source::{Source, Spoiled},
};
use super::{Fleet, POLL_PAUSE};
use crate::{
    backup::{CutName, Host, Log, Manifest, Progress, RestorePoint, Writer},
    certificate, clock,
};

/// An attempt that fails later than this has been copying, and the next one keeps that.
const WASTE_MAX: Duration = Duration::from_secs(10);

/// A backup that cuts are added to.
pub struct Backup {
    fleet: Fleet,
    writer: Writer,
    /// From each host.
    bytes_per_second: u64,
}

/// A cut that is finished.
pub struct Taken {
    /// Which one it is.
    pub name: CutName,
    /// What it is made of.
    pub manifest: Manifest,
    /// The size of the records that the backup lacked at its last attempt.
    pub copied_bytes: u64,
    /// The hosts that were down, and whose guardians supplied their logs.
    pub absent_hosts: Vec<HostId>,
}

impl Backup {
    /// Makes the directory if there is none, and keeps other writers out of it.
    pub fn open(fleet: Fleet, directory: &Path, bytes_per_second: u64) -> Result<Self> {
        fleet.ensure_answers()?;
        let writer = Writer::open(directory, certificate::fingerprint(&fleet.first_authority))?;
        Ok(Self { fleet, writer, bytes_per_second })
    }

    /// The next cut relies on no piece that it has not read or written.
    pub fn start_afresh(&self) -> Result<()> {
        self.writer.forget_latest()
    }

    /// Deletes old cuts, and says how many.
    pub fn prune(&self, keep: Duration) -> Result<usize> {
        self.writer.prune(SystemTime::now().checked_sub(keep).unwrap_or(SystemTime::UNIX_EPOCH))
    }

    /// Adds one cut. It gives up when attempts have failed for `patience`.
    pub fn take(&mut self, patience: Duration) -> Result<Taken> {
        let (mut wasted, mut last_said) = (Duration::ZERO, String::new());
        loop {
            let began = Instant::now();
            self.fleet.canvass()?;
            let error = match self.attempt() {
                Err(error) if error.is::<Spoiled>() => error.to_string(),
                other => return other,
            };
            ensure!(wasted < patience, "no cut was taken: {error}");
            if error != last_said {
                (self.fleet.narrate)(&format!("trying again: {error}"));
                last_said = error;
            }
            // At random, so that two commands do not keep arming half of the hosts each.
            thread::sleep(POLL_PAUSE + POLL_PAUSE * (clock::unique_seed() % 256) as u32 / 256);
            wasted += began.elapsed().min(WASTE_MAX);
        }
    }

    fn attempt(&self) -> Result<Taken> {
        let (fleet, cut) = (&self.fleet, clock::unique_seed());
        let hosts = self.hosts()?;
        let mut answering = Vec::from_iter(fleet.answering());
        let mut sources = on_each(&mut answering, |&mut host| Source::dial(fleet, host, cut))?;
        let time = SystemTime::now();
        let copied = self
            .cut(&mut sources)
            .and_then(|(ledgers, points)| Ok((self.copy(&mut sources, &ledgers)?, points)));
        // A host that does not hear this gives the cut up by itself.
        _ = on_each(&mut sources, |it| it.ask(Release {}));
        let (logs, restore_points) = copied?;
        let services = fleet.cluster.namings().cloned().collect();
        let manifest =
            Manifest { hosts, logs, replicas: self.replicas(), restore_points, services };
        let is_present = |host| sources.iter().any(|it| it.host == host && it.has_own_log());
        Ok(Taken {
            name: self.writer.finish(&manifest, time)?,
            manifest,
            copied_bytes: sources.iter().map(|it| it.copied_bytes).sum(),
            absent_hosts: fleet.cluster.present().filter(|&it| !is_present(it)).collect(),
        })
    }

    fn hosts(&self) -> Result<Vec<Host>> {
        self.fleet.copy_configs();
        let hosts = (0..).zip(&self.fleet.cluster.hosts).map(|(host, member)| {
            let config = fs::read(self.fleet.layout.config_copy(host)).ok();
            // The present guardians, so that a fleet which has grown is restored with six replicas.
            let mut member = member.clone();
            if let Some(roster) = self.fleet.rosters.get(&host) {
                let name = |&it: &HostId| self.fleet.cluster.hosts[it as usize].name.clone();
                member.guardians = roster.members.iter().skip(1).map(name).collect();
            }
            Ok(Host {
                is_removed: member.state == State::Removed,
                is_unsettled: member.is_unsettled,
                member,
                config: config.map(|it| self.writer.write(&it)).transpose()?,
            })
        });
        hosts.collect()
    }

    /// A fleet that is growing its groups counts as grown.
    fn replicas(&self) -> u32 {
        let replicas = self.fleet.replies.values().flatten().flat_map(|it| &it.answer.replicas);
        replicas.map(|it| it.members.len() as u32).max().unwrap_or(1)
    }

    fn cut(&self, sources: &mut [Source]) -> Result<(Ledgers, Vec<RestorePoint>)> {
        self.arm(sources)?;
        on_each(sources, |it| it.ask(Take {}))?;
        let replies = on_each(sources, |it| Ok((it.host, it.ask(Confirm {})?)))?;
        let all = on_each(sources, Source::ledgers)?.into_iter().flatten();
        // A removed host's log never learns that an operator has accepted what it lost.
        let (present, removed): (_, BTreeMap<_, _>) =
            all.partition(|(host, _)| self.fleet.ensure_present(*host).is_ok());
        let mut ledgers = Ledgers(present);
        if let Some(loss) = ledgers.inconsistency() {
            let (host, witness) = (loss.lacking.host, loss.witness);
            bail!(Spoiled(format!("host {witness} has seen more of host {host} than the cut has")));
        }
        let map = self.fleet.cluster.placement();
        for (&host, ledger) in &ledgers.0 {
            if let Some(server) = ledger
                .copies()
                .servers()
                .find(|it| ledger.copy_number(it).is_some() && map.service_at(host, it).is_none())
            {
                bail!(Spoiled(format!("the map lacks the service of {server:?} on host {host}")));
            }
        }
        let points = restore_points(&ledgers, &replies.into_iter().collect());
        ledgers.0.extend(removed);
        ledgers.0.values_mut().for_each(Ledger::drop_followed_records);
        Ok((ledgers, points))
    }

    /// Fails unless every log has a source.
    fn arm(&self, sources: &mut [Source]) -> Result<()> {
        let fleet = &self.fleet;
        let mut lacking = BTreeSet::from_iter(0..fleet.cluster.hosts.len() as HostId);
        let is_orphan = |host: &HostId| !fleet.reply(*host).is_some_and(|it| it.answer.open);
        let arm = Arm {
            archive: self.writer.id,
            hosts: sources.iter().map(|it| it.host).collect(),
            orphans: lacking.iter().copied().filter(is_orphan).collect(),
        };
        let replies = on_each(sources, |it| it.ask(arm.clone()))?;
        for (source, reply) in sources.iter_mut().zip(replies) {
            source.groups = reply.groups.into_iter().filter(|it| lacking.remove(it)).collect();
            lacking.retain(|it| !reply.dissolved.contains(it));
        }
        let Some(host) = lacking.first() else { return Ok(()) };
        let why = match fleet.replies.get(host) {
            Some(Ok(reply)) => reply.answer.standing.clone(),
            Some(Err(error)) => format!("{error:#}"),
            None => "removed".into(),
        };
        bail!(Spoiled(format!("neither host {host} ({why}) nor its guardians supply its log")))
    }

    fn copy(&self, sources: &mut [Source], ledgers: &Ledgers) -> Result<BTreeMap<HostId, Log>> {
        let streams = ledgers.0.values().flat_map(|it| it.streams().values());
        let total_bytes = streams.map(|it| it.bytes).sum();
        let copier = Copier {
            writer: &self.writer,
            progress: Progress::new("backed up", total_bytes, &*self.fleet.narrate),
            bytes_per_second: self.bytes_per_second,
        };
        let logs = on_each(sources, |source| {
            let groups = source.groups.clone().into_iter();
            let copy = |group| Ok((group, copier.copy(source, group, &ledgers.0[&group])?));
            groups.map(copy).collect::<Result<Vec<_>>>()
        })?;
        Ok(logs.into_iter().flatten().collect())
    }
}

fn restore_points(ledgers: &Ledgers, replies: &BTreeMap<HostId, BackupReply>) -> Vec<RestorePoint> {
    let mut points = Vec::new();
    for (&host, ledger) in &ledgers.0 {
        let streams = ledger.streams().iter().filter(|(_, it)| it.marks_cuts && it.tail < it.next);
        for (service, _) in streams {
            let mut answers = replies.get(&host).into_iter().flat_map(|it| &it.restore_points);
            let (name, failure) = match answers.find(|it| it.server == *service) {
                Some(it) => (it.failure.is_none().then(|| it.name.clone()), it.failure.clone()),
                None => (None, Some("the service was down, or did not answer".into())),
            };
            points.push(RestorePoint { host, service: service.clone(), name, failure });
        }
    }
    points
}

/// All at once. Each runs to its end, also if another fails.
fn on_each<T: Send, R: Send>(
    items: &mut [T],
    job: impl Fn(&mut T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter_mut().map(|it| scope.spawn(|| job(it))));
        threads.into_iter().map(|it| it.join().expect("it does not panic")).collect()
    })
}
