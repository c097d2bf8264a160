//! What can be done to a [`LocalCluster`].
//!
//! Signals and file operations do most of it, to the production daemon. The rest needs a *rigged*
//! daemon: the same code, with a wrapper around its storage and a tap on its sockets.

mod disk;
mod network;
mod rig;
mod snapshot;

use std::{
    fs,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use amalgam_wire::HostId;
use anyhow::{Context, Result, ensure};
use network::Cut;
use rig::Condition;
pub(crate) use rig::Controller;
pub use rig::run_rigged_daemon;
pub use snapshot::Snapshot;

use crate::cluster::{LocalCluster, LocalHost, Process, in_parallel};

/// Fewer are sent sooner than a thread starts.
const SIGNALS_PER_THREAD: usize = 32;

/// Something that goes wrong on some hosts, until it is healed.
#[derive(Debug)]
pub enum Fault {
    /// SIGKILL of the daemon and every service.
    Kill,
    /// SIGKILL of the daemon alone.
    KillManager,
    /// SIGKILL of the service with this index alone.
    KillService(usize),
    /// SIGSTOP of every process.
    Pause,
    /// Packets between these hosts and all others vanish.
    Cut {
        /// Only those that they send.
        one_way: bool,
    },
    /// Packets between these two hosts vanish.
    CutLink,
    /// A kill that also loses whatever was not synced, and the marker. So do the next three.
    PowerLoss,
    /// A kill that leaves an empty disk.
    Wipe,
    /// A kill that leaves an earlier disk.
    Rollback(Snapshot),
    /// The same, and the marker of that time, as after a snapshot of the whole machine.
    Revert(Snapshot),
    /// Each fsync takes this much longer.
    SlowDisk(Duration),
    /// Each fsync fails.
    FailingFsync,
    /// No read returns until this is healed.
    HungReads,
    /// No file can be created.
    FullDisk,
}

impl Fault {
    /// Whether it needs [`crate::cluster::Spec::rigged`].
    pub fn needs_rig(&self) -> bool {
        use Fault::*;
        matches!(
            self,
            Cut { .. } | CutLink | PowerLoss | SlowDisk(_) | FailingFsync | HungReads | FullDisk
        )
    }
}

/// A fault in force.
#[derive(Debug)]
pub struct Applied {
    /// When it had reached the last of its hosts.
    pub landed_at: Instant,
    hosts: Vec<HostId>,
    effect: Effect,
}

/// A range picks from each host's processes.
#[derive(Debug)]
enum Effect {
    Killed(Range<usize>),
    Paused(Range<usize>),
    Imposed(Condition),
}

impl LocalCluster {
    /// Starts a fault. Hosts on other machines are left to the same call there, and all machines
    /// must hear of a cut.
    pub fn apply(&self, fault: Fault, hosts: &[HostId]) -> Result<Applied> {
        ensure!(self.rigged || !fault.needs_rig(), "{fault:?} needs a rigged cluster");
        let effect = self.effect(&fault, hosts)?;
        match &effect {
            Effect::Killed(which) => self.signal(hosts, which, Process::kill),
            Effect::Paused(which) => self.signal(hosts, which, Process::pause),
            Effect::Imposed(condition) => {
                self.tell_rigs(hosts, condition, |rig| rig.impose(condition))
            }
        }?;
        let landed_at = Instant::now();
        if matches!(fault, Fault::PowerLoss | Fault::Wipe | Fault::Rollback(_) | Fault::Revert(_)) {
            self.each(hosts, |host| self.harm_disk(host, &fault))?;
        }
        Ok(Applied { landed_at, hosts: hosts.to_vec(), effect })
    }

    /// Sends a daemon SIGTERM, and waits until it has ended well. Healing starts it again.
    pub fn terminate(&self, host: HostId) -> Result<Applied> {
        self.each(&[host], |host| {
            let status = host.daemon().terminate()?;
            ensure!(status.success(), "the daemon of host {} ended with {status}", host.id);
            Ok(())
        })?;
        Ok(Applied { landed_at: Instant::now(), hosts: vec![host], effect: Effect::Killed(0..1) })
    }

    /// Ends a fault, and does not wait for recovery. What another fault holds down stays down.
    pub fn heal(&self, applied: Applied) -> Result<()> {
        let hosts = &applied.hosts;
        match &applied.effect {
            Effect::Killed(which) => {
                in_parallel(&self.processes(hosts, which), |&(host, index)| {
                    host.process(index).revive()
                })
            }
            Effect::Paused(which) => self.signal(hosts, which, Process::resume),
            Effect::Imposed(condition) => {
                self.tell_rigs(hosts, condition, |rig| rig.lift(condition))
            }
        }
    }

    fn effect(&self, fault: &Fault, hosts: &[HostId]) -> Result<Effect> {
        let processes = self.hosts.first().map_or(0, |host| host.processes.len());
        Ok(match *fault {
            Fault::Kill
            | Fault::PowerLoss
            | Fault::Wipe
            | Fault::Rollback(_)
            | Fault::Revert(_) => Effect::Killed(0..processes),
            Fault::KillManager => Effect::Killed(0..1),
            Fault::KillService(index) => {
                ensure!(index + 1 < processes, "there is no service {index}");
                Effect::Killed(index + 1..index + 2)
            }
            Fault::Pause => Effect::Paused(0..processes),
            Fault::Cut { one_way } => {
                Effect::Imposed(Condition::Cut(Cut::Around { hosts: hosts.to_vec(), one_way }))
            }
            Fault::CutLink => Effect::Imposed(Condition::Cut(Cut::Between(hosts.to_vec()))),
            Fault::SlowDisk(delay) => Effect::Imposed(Condition::SlowDisk(delay)),
            Fault::HungReads => Effect::Imposed(Condition::HungReads),
            Fault::FailingFsync => Effect::Imposed(Condition::FailingFsync),
            Fault::FullDisk => Effect::Imposed(Condition::FullDisk),
        })
    }

    /// The daemons come first, since they are what the other hosts notice.
    fn processes(&self, hosts: &[HostId], which: &Range<usize>) -> Vec<(&LocalHost, usize)> {
        let local = self.local(hosts);
        which.clone().flat_map(|index| local.iter().map(move |&host| (host, index))).collect()
    }

    fn signal(&self, hosts: &[HostId], which: &Range<usize>, send: fn(&mut Process)) -> Result<()> {
        let processes = self.processes(hosts, which);
        in_parallel(&processes.chunks(SIGNALS_PER_THREAD).collect::<Vec<_>>(), |batch| {
            batch.iter().for_each(|&(host, index)| send(&mut host.process(index)));
            Ok(())
        })
    }

    fn local(&self, hosts: &[HostId]) -> Vec<&LocalHost> {
        self.hosts.iter().filter(|host| hosts.contains(&host.id)).collect()
    }

    fn each(&self, hosts: &[HostId], work: impl Fn(&LocalHost) -> Result<()> + Sync) -> Result<()> {
        in_parallel(&self.local(hosts), |host| work(host))
    }

    /// Returns once every running daemon that `condition` concerns has acted on the change.
    fn tell_rigs(
        &self,
        hosts: &[HostId],
        condition: &Condition,
        change: impl Fn(&mut Controller) + Sync,
    ) -> Result<()> {
        let concerned = match condition {
            Condition::Cut(_) => &self.hosts(),
            _ => hosts,
        };
        self.each(concerned, |host| {
            host.daemon().rig.iter_mut().for_each(&change);
            Ok(())
        })?;
        self.each(concerned, |host| {
            let mut daemon = host.daemon();
            if !daemon.is_held() {
                daemon.rig.iter_mut().for_each(Controller::wait_until_obeyed);
            }
            Ok(())
        })
    }

    fn harm_disk(&self, host: &LocalHost, fault: &Fault) -> Result<()> {
        let mut daemon = host.daemon();
        daemon.wait_until_dead();
        let log = self.layout.log(host.id);
        disk::lose_unsynced(&log).context("cannot undo unsynced writes")?;
        self.lose_marker(host.id)?;
        if matches!(fault, Fault::PowerLoss) {
            return Ok(());
        }
        let lost = log.with_extension(format!("lost-{}", unique_suffix()));
        fs::rename(&log, &lost)?;
        match fault {
            Fault::Rollback(snapshot) => fs::rename(snapshot.copy_of(host.id)?, &log)?,
            Fault::Revert(snapshot) => {
                fs::rename(snapshot.copy_of(host.id)?, &log)?;
                snapshot.restore_marker(host.id, &self.marker(host.id)?)?;
            }
            _ => fs::create_dir(&log)?,
        }
        // Deleting a large log takes longer than a fault may.
        std::thread::spawn(|| fs::remove_dir_all(lost));
        Ok(())
    }
}

/// Keeps apart the directories that faults make, also those of an earlier run.
fn unique_suffix() -> String {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    format!("{}-{}", std::process::id(), COUNT.fetch_add(1, Ordering::Relaxed))
}
