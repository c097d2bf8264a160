//! A cluster of real processes on this machine.
#![allow(unused_variables)]

mod spec;

use std::{
    path::{Path, PathBuf},
    process::ExitStatus,
    time::{Duration, Instant},
};

use amalgam_wire::{HostId, local::Status};
use anyhow::Result;
pub use spec::{Hosts, Service, Spec};

use crate::faults::{Applied, Fault, Snapshot};

/// A daemon and its services for each host. Methods block, and any number of threads may call them
/// at once. No process outlives this value or its owner, however that ends.
pub struct LocalCluster {}

/// A process that ended although nobody killed it.
#[derive(Clone, Debug)]
pub struct Exit {
    /// Where it ran.
    pub host: HostId,
    /// "daemon", or a service's name.
    pub name: String,
    /// How it ended.
    pub status: ExitStatus,
    /// The end of its output.
    pub last_words: String,
}

impl LocalCluster {
    /// Starts every process and waits until the cluster is ready.
    pub fn start(spec: Spec) -> Result<Self> {
        todo!()
    }
    /// Waits until every host that no fault holds down is open and has all its services.
    pub fn wait_ready(&self, limit: Duration) -> Result<()> {
        todo!()
    }
    /// The hosts that run on this machine.
    pub fn hosts(&self) -> Vec<HostId> {
        todo!()
    }
    /// The cluster's directory.
    pub fn directory(&self) -> &Path {
        todo!()
    }
    /// A short path to a host's socket.
    pub fn socket(&self, host: HostId) -> PathBuf {
        todo!()
    }
    /// The running processes of a host, its daemon first.
    pub fn pids(&self, host: HostId) -> Vec<u32> {
        todo!()
    }
    /// Asks a host's daemon how it is.
    pub fn status(&self, host: HostId) -> Result<Status> {
        todo!()
    }
    /// The processes that have ended by themselves.
    pub fn exits(&self) -> Vec<Exit> {
        todo!()
    }
    /// Fails if a process has ended by itself.
    pub fn check(&self) -> Result<()> {
        todo!()
    }
    /// Starts a fault.
    pub fn apply(&self, fault: Fault, hosts: &[HostId]) -> Result<Applied> {
        todo!()
    }
    /// Ends a fault.
    pub fn heal(&self, applied: Applied) -> Result<()> {
        todo!()
    }
    /// Copies the disks of `hosts` as they are at `at`, and returns soon after that time.
    pub fn snapshot(&self, hosts: &[HostId], at: Instant) -> Result<Snapshot> {
        todo!()
    }
}
