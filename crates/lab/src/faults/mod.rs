//! What can be done to a [`crate::cluster::LocalCluster`].

use std::time::Duration;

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
    /// A kill that also loses whatever was not synced.
    PowerLoss,
    /// A kill that leaves an empty disk.
    Wipe,
    /// A kill that leaves an earlier disk.
    Rollback(Snapshot),
    /// Each fsync takes this much longer.
    SlowDisk(Duration),
    /// Each fsync fails.
    FailingFsync,
    /// No file can be created.
    FullDisk,
}

impl Fault {
    /// Whether it needs [`crate::cluster::Spec::rigged`].
    pub fn needs_rig(&self) -> bool {
        use Fault::*;
        matches!(self, Cut { .. } | PowerLoss | SlowDisk(_) | FailingFsync | FullDisk)
    }
}

/// A fault in force.
#[derive(Debug)]
pub struct Applied {}

/// Copies of some hosts' disks.
#[derive(Debug)]
pub struct Snapshot {}
