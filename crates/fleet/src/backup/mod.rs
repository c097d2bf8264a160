//! Takes the [cuts](amalgam_core::backup) of a backup. An attempt that a fault spoils is made again, and keeps
//! what the last one has copied.

mod copy;
mod hosts;
mod import;
mod source;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    thread,
    time::{Duration, Instant, SystemTime},
};

use amalgam_core::{
    Fate, Service,
    backup::{BUSY_WITH_ANOTHER, Ledgers},
    ledger::Ledger,
    replica::{last_resort_epoch, quorum},
};
use amalgam_wire::{
    HostId,
    backup::{Arm, BackupReply, Confirm, Release, Take},
    record::Loss,
    replica::Copies,
};
use anyhow::{Error, Result, bail, ensure};
use prost::Message;

use self::{
    copy::Copier,
    import::is_postgres_header,
    source::{Source, Spoiled},
};
use super::{Fleet, POLL_PAUSE};
use amalgam_daemon::{
    backup::{CutName, Log, Manifest, Progress, RestorePoint, Writer},
    certificate, clock,
};

/// An attempt that fails later than this has been copying, and the next one keeps that.
const WASTE_MAX: Duration = Duration::from_secs(10);

/// Another machine that adds cuts may have a clock that is so far ahead.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);

/// What each host has said when it confirmed a cut.
type Replies = BTreeMap<HostId, BackupReply>;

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

    /// Deletes old cuts, and says how many. Unless it `is_urgent`, it waits until that is worth the work.
    pub fn prune(&self, keep: Duration, is_urgent: bool) -> Result<usize> {
        let now = SystemTime::now();
        if let Some(cut) = self.writer.archive.cuts()?.iter().find(|it| it.time > now + CLOCK_SLACK)
        {
            (self.fleet.narrate)(&format!(
                "cut {} is dated in the future, and is kept until then",
                cut.number
            ));
        }
        self.writer.prune(now.checked_sub(keep).unwrap_or(SystemTime::UNIX_EPOCH), is_urgent)
    }

    /// Adds one cut. It gives up when attempts have failed for `patience`.
    pub fn take(&mut self, patience: Duration) -> Result<Taken> {
        let (mut wasted, mut last_said) = (Duration::ZERO, String::new());
        loop {
            let began = Instant::now();
            self.fleet.begin_again()?;
            let error = match self.attempt() {
                Err(error) if error.is::<Spoiled>() => error.to_string(),
                other => return other,
            };
            let is_queued = error.contains(BUSY_WITH_ANOTHER);
            ensure!(wasted < patience || is_queued, "no cut was taken: {error}");
            if error != last_said {
                (self.fleet.narrate)(&format!("trying again: {error}"));
                last_said = error;
            }
            // At random, so that two commands do not keep arming half of the hosts each.
            thread::sleep(POLL_PAUSE + POLL_PAUSE * (clock::unique_seed() % 256) as u32 / 256);
            if !is_queued {
                wasted += began.elapsed().min(WASTE_MAX);
            }
        }
    }

    fn attempt(&mut self) -> Result<Taken> {
        let (fleet, cut) = (&self.fleet, clock::unique_seed());
        fleet
            .ensure_answers()
            .and_then(|()| fleet.ensure_confirmed())
            .map_err(|why| Spoiled(format!("{why:#}")))?;
        let manifest = self.begin_manifest()?;
        let mut answering =
            Vec::from_iter(fleet.cluster.present().filter(|&it| fleet.is_running(it)));
        let mut sources = on_each(&mut answering, |&mut host| Source::dial(fleet, host, cut))?;
        let time = SystemTime::now();
        let copied = self.cut(&mut sources).and_then(|(ledgers, replies)| {
            Ok((self.copy(&mut sources, &ledgers)?, ledgers, replies))
        });
        // A host that does not hear this gives the cut up by itself.
        _ = on_each(&mut sources, |it| it.ask(Release {}));
        let (logs, ledgers, replies) = copied?;
        let restore_points = self.restore_points(&ledgers, &logs, &replies)?;
        let mut manifest = Manifest { logs, restore_points, ..manifest };
        self.keep_doubts(&mut manifest, &ledgers);
        let is_present = |host| sources.iter().any(|it| it.host == host && it.has_own_log());
        Ok(Taken {
            name: self.writer.finish(&manifest, time)?,
            manifest,
            copied_bytes: sources.iter().map(|it| it.copied_bytes).sum(),
            absent_hosts: self.fleet.cluster.present().filter(|&it| !is_present(it)).collect(),
        })
    }

    /// A restored cluster knows of no last resort. So a service that waits for the operator's consent after one is
    /// marked as outdated, and goes on waiting there.
    fn keep_doubts(&self, manifest: &mut Manifest, ledgers: &Ledgers) {
        for service in self.fleet.services_in_doubt() {
            let (name, highest) = (&service.name, ledgers.highest_copy(&service));
            for naming in manifest.services.iter_mut().filter(|it| it.name == *name) {
                *naming = Service::inherit(naming, Fate::InDoubt, highest);
            }
            manifest.notes.push(format!(
                "the newest copy of the service {name} may have been in a log that was founded anew, so \
                 after a restore it waits for `amalgam service move {name} --to HOST --accept-data-loss`"
            ));
        }
    }

    /// One for each service with a database, whether it has marked the cut or not.
    fn restore_points(
        &self,
        ledgers: &Ledgers,
        logs: &BTreeMap<HostId, Log>,
        replies: &Replies,
    ) -> Result<Vec<RestorePoint>> {
        let mut points = Vec::new();
        for (&host, ledger) in
            ledgers.0.iter().filter(|(host, _)| self.fleet.ensure_present(**host).is_ok())
        {
            for (service, stream) in ledger.streams().iter().filter(|(_, it)| it.tail < it.next) {
                let mut answers = replies.get(&host).into_iter().flat_map(|it| &it.restore_points);
                let (name, failure) = match answers.find(|it| it.server == *service) {
                    Some(it) => (it.failure.is_none().then(|| it.name.clone()), it.failure.clone()),
                    None if stream.marks_cuts => {
                        (None, Some("the service was down, or did not answer".into()))
                    }
                    None if !stream.coordinator_log
                        && self.is_adapter(&logs[&host], service)? =>
                    {
                        (
                            None,
                            Some(
                                "its adapter is of a release that makes none; upgrade the service"
                                    .into(),
                            ),
                        )
                    }
                    None => continue,
                };
                points.push(RestorePoint { host, service: service.clone(), name, failure });
            }
        }
        Ok(points)
    }

    fn is_adapter(&self, log: &Log, service: &str) -> Result<bool> {
        for run in log.streams.get(service).into_iter().flatten() {
            if Copies::decode(self.writer.archive.read(&run.piece)?)?
                .records
                .iter()
                .any(is_postgres_header)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn cut(&mut self, sources: &mut [Source]) -> Result<(Ledgers, Replies)> {
        let digest = self.fleet.cluster.digest();
        self.arm(sources)?;
        on_each(sources, |it| it.ask(Take {}).map_err(|error| self.explain(it.host, error)))?;
        let replies = on_each(sources, |it| Ok((it.host, it.ask(Confirm {})?)))?;
        // The command may have stalled since it read the map, and a new host have committed since.
        self.fleet.canvass()?;
        let is_unchanged = self.fleet.cluster.digest() == digest
            && sources.iter().all(|it| self.fleet.is_running(it.host));
        ensure!(is_unchanged, Spoiled("the fleet has just changed".into()));
        let all = on_each(sources, Source::ledgers)?.into_iter().flatten();
        // A removed host's log never learns that an operator has accepted what it lost.
        let (present, removed): (_, BTreeMap<_, _>) =
            all.partition(|(host, _)| self.fleet.ensure_present(*host).is_ok());
        let mut ledgers = Ledgers(present);
        // A log learns of the last resort only when its own host opens it again.
        let is_given_up = |loss: &Loss| {
            let roster = self.fleet.rosters.get(&loss.lacking.host);
            roster.is_some_and(|it| loss.lacking.generation < last_resort_epoch(it))
        };
        if let Some(loss) = ledgers.inconsistencies().find(|it| !is_given_up(it)) {
            let (host, witness) = (loss.lacking.host, loss.witness);
            bail!(Spoiled(format!("host {witness} has seen more of host {host} than the cut has")));
        }
        if let Some(host) = self.fleet.cluster.present().find(|&it| ledgers.misses(it)) {
            bail!(Spoiled(format!("host {host} has run, but its guardians have lost its log")));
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
        ledgers.0.extend(removed);
        ledgers.0.values_mut().for_each(Ledger::drop_followed_records);
        Ok((ledgers, replies.into_iter().collect()))
    }

    /// A host that cannot log the cut gives no answer.
    fn explain(&self, host: HostId, error: Error) -> Error {
        match self.fleet.reply(host).and_then(|it| it.answer.troubles.first()) {
            Some(why) => Spoiled(format!(
                "{error:#}, and {why}. With its daemon stopped, its guardians would stand in"
            ))
            .into(),
            None => error,
        }
    }

    /// Fails unless every log has a source.
    fn arm(&mut self, sources: &mut [Source]) -> Result<()> {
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
        // A host that has never run has an empty log. If it starts now, its first message spoils the cut.
        if lacking.iter().any(|&host| is_unborn(fleet, host)) {
            self.fleet.canvass()?;
            lacking.retain(|&host| !is_unborn(&self.fleet, host));
        }
        let fleet = &self.fleet;
        let Some(host) = lacking.first() else { return Ok(()) };
        let why = match fleet.replies.get(host) {
            Some(Ok(reply)) => reply.answer.standing.clone(),
            Some(Err(error)) => format!("{error:#}"),
            None => "removed".into(),
        };
        let advice = match fleet.cluster.is_founder(*host) {
            true => "",
            false => ". If it has yet to be started, start it or remove it",
        };
        bail!(Spoiled(format!(
            "neither host {host} ({why}) nor its guardians supply its log{advice}"
        )))
    }

    /// A host whose disk hangs takes the cut, but reads no records. Its guardians have them too.
    fn copy_log(
        &self,
        copier: &Copier,
        source: &mut Source,
        group: HostId,
        ledger: &Ledger,
    ) -> Result<Log> {
        let error = match copier.copy(source, group, ledger) {
            Err(error) if error.is::<Spoiled>() => error,
            copied => return copied,
        };
        let members = self.fleet.group(group).map_or(Vec::new(), |it| it.members);
        for host in members.into_iter().filter(|&it| it != source.host && self.fleet.is_running(it))
        {
            let Ok(mut other) = Source::dial(&self.fleet, host, 0) else { continue };
            let copied = copier.copy(&mut other, group, ledger);
            source.copied_bytes += other.copied_bytes;
            if !copied.as_ref().is_err_and(|it| it.is::<Spoiled>()) {
                return copied;
            }
        }
        Err(error)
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
            let copy =
                |group| Ok((group, self.copy_log(&copier, source, group, &ledgers.0[&group])?));
            groups.map(copy).collect::<Result<Vec<_>>>()
        })?;
        Ok(logs.into_iter().flatten().collect())
    }
}

/// Whether a host was added and has never run. Every commit would be on one of the guardians that answer and have
/// kept their disks.
fn is_unborn(fleet: &Fleet, host: HostId) -> bool {
    let guardians = fleet.cluster.placement().guardians(host).to_vec();
    let answering = guardians.iter().filter(|&&it| fleet.reply(it).is_some()).count();
    let replicas = Vec::from_iter(fleet.replicas().filter(|(_, it)| it.group == host));
    let may_have_lost = replicas.iter().filter(|(_, it)| !it.is_untouched()).count();
    let seats = guardians.len() + 1;
    !fleet.is_running(host)
        && !fleet.cluster.is_founder(host)
        && fleet.epoch(host) == 0
        && replicas.iter().all(|(_, it)| it.index == 0)
        && answering > may_have_lost + seats - quorum(seats)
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
