//! A copy of a running host's disk, as a crash at one instant would have left it.
//!
//! The files are copied while the daemon runs. Then it is stopped for as long as it takes to copy
//! again the few that changed meanwhile.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant, SystemTime},
};

use amalgam_wire::HostId;
use anyhow::{Context, Result};

use super::unique_suffix;
use crate::cluster::LocalCluster;

/// How long before its time the first copy begins.
const HEAD_START: Duration = Duration::from_millis(300);

/// A file's time is coarse, and is set as a write begins.
const CLOCK_SLACK: Duration = Duration::from_millis(100);

/// Copies of some hosts' disks and markers, for [`super::Fault::Rollback`] and [`super::Fault::Revert`].
#[derive(Debug)]
pub struct Snapshot(BTreeMap<HostId, PathBuf>);

impl Snapshot {
    pub(super) fn copy_of(&self, host: HostId) -> Result<&PathBuf> {
        self.0.get(&host).with_context(|| format!("the snapshot is not of host {host}"))
    }

    pub(super) fn restore_marker(&self, host: HostId, marker: &Path) -> Result<()> {
        Ok(fs::copy(marker_beside(self.copy_of(host)?), marker).map(drop)?)
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        for unused in self.0.values() {
            let _ = fs::remove_dir_all(unused);
            let _ = fs::remove_file(marker_beside(unused));
        }
    }
}

impl LocalCluster {
    /// Copies the disks of `hosts` as they are at `at`, and returns soon after that time. Call it
    /// early, or the copy is late.
    pub fn snapshot(&self, hosts: &[HostId], at: Instant) -> Result<Snapshot> {
        let extension = format!("copy-{}", unique_suffix());
        let copy_of = |host| self.layout.log(host).with_extension(&extension);
        let snapshot = Snapshot(hosts.iter().map(|&host| (host, copy_of(host))).collect());
        let remaining = || at.saturating_duration_since(Instant::now());

        thread::sleep(remaining().saturating_sub(HEAD_START));
        let begun = SystemTime::now() - CLOCK_SLACK;
        self.each(hosts, |host| {
            fs::create_dir(copy_of(host.id))?;
            match mirror(&self.layout.log(host.id), &copy_of(host.id), begun) {
                // A file went away under the copy. The second pass does the rest.
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => Ok(result?),
            }
        })?;

        thread::sleep(remaining());
        self.each(hosts, |host| {
            let (marker, mut daemon) = (self.marker(host.id)?, host.daemon());
            daemon.pause();
            daemon.wait_until_still();
            let mirrored = mirror(&self.layout.log(host.id), &copy_of(host.id), begun);
            // A host that has just lost power has none.
            let _ = fs::copy(&marker, marker_beside(&copy_of(host.id)));
            daemon.resume();
            Ok(mirrored?)
        })?;
        Ok(snapshot)
    }
}

fn marker_beside(copy: &Path) -> PathBuf {
    copy.with_added_extension("marker")
}

/// Makes `copy` like `original`, trusting what it has of files that are unchanged since `since`.
fn mirror(original: &Path, copy: &Path, since: SystemTime) -> io::Result<()> {
    for entry in fs::read_dir(copy)? {
        let entry = entry?;
        let changed = fs::metadata(original.join(entry.file_name())).and_then(|it| it.modified());
        if !changed.is_ok_and(|changed| changed < since) {
            fs::remove_file(entry.path())?;
        }
    }
    for entry in fs::read_dir(original)? {
        let entry = entry?;
        let target = copy.join(entry.file_name());
        if !target.exists() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
