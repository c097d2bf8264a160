//! The rigged daemon, and the line to it. Its standard input is a socket on which it is sent all
//! the conditions in force, as one line of JSON, whenever they change. It answers each with a byte.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::net::UnixStream,
    },
    path::Path,
    process::Stdio,
    thread,
    time::Duration,
};

use amalgam_daemon::HostConfig;
use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{
    disk::{Ailments, DiskState, FaultyDisk},
    network::{Cut, CutNetwork},
};

/// A fault that the daemon's process brings on itself.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Condition {
    Cut(Cut),
    SlowDisk(Duration),
    FailingFsync,
    HungReads,
    FullDisk,
}

/// The cluster's end. Conditions outlast the daemon's runs.
#[derive(Default)]
pub struct Controller {
    conditions: Vec<Condition>,
    line: Option<UnixStream>,
    unanswered: usize,
}

impl Controller {
    /// The standard input of a new run.
    pub(crate) fn connect(&mut self) -> io::Result<Stdio> {
        let (ours, theirs) = UnixStream::pair()?;
        (self.line, self.unanswered) = (Some(ours), 0);
        self.send();
        Ok(OwnedFd::from(theirs).into())
    }

    pub(super) fn impose(&mut self, condition: &Condition) {
        self.conditions.push(condition.clone());
        self.send();
    }

    pub(super) fn lift(&mut self, condition: &Condition) {
        if let Some(index) = self.conditions.iter().position(|other| other == condition) {
            self.conditions.remove(index);
        }
        self.send();
    }

    /// Also returns if the daemon is dead.
    pub(super) fn wait_until_obeyed(&mut self) {
        let mut answers = vec![0; std::mem::take(&mut self.unanswered)];
        self.line.take_if(|line| line.read_exact(&mut answers).is_err());
    }

    fn send(&mut self) {
        let text = serde_json::to_string(&self.conditions).expect("it is plain data") + "\n";
        self.line.take_if(|line| line.write_all(text.as_bytes()).is_err());
        self.unanswered += 1;
    }
}

/// Is a daemon that a [`crate::cluster::LocalCluster`] can interfere with.
pub fn run_rigged_daemon(config: &Path) -> Result<()> {
    let config = HostConfig::load(config)?;
    let (disk, network) = (DiskState::default(), CutNetwork::new(config.host));
    let line = BufReader::new(UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?));
    let mut rig = Rig { line, disk: disk.clone(), network: network.clone() };
    rig.obey()?;
    let log = config.log.clone();
    let wrap = |files| {
        // Not earlier, since the daemon starts faster while it has one thread.
        thread::spawn(move || while rig.obey().is_ok() {});
        FaultyDisk::new(files, &log, disk)
    };
    amalgam_daemon::run_with(config, wrap, Box::new(network))
}

/// The daemon's end.
struct Rig {
    line: BufReader<UnixStream>,
    disk: DiskState,
    network: CutNetwork,
}

impl Rig {
    fn obey(&mut self) -> Result<()> {
        let mut text = String::new();
        self.line.read_line(&mut text)?;
        let (mut ailments, mut cuts) = (Ailments::default(), Vec::new());
        for condition in serde_json::from_str::<Vec<Condition>>(&text)? {
            match condition {
                Condition::Cut(cut) => cuts.push(cut),
                Condition::SlowDisk(delay) => ailments.sync_delay += delay,
                Condition::HungReads => ailments.reads_hang = true,
                Condition::FailingFsync => ailments.sync_fails = true,
                Condition::FullDisk => ailments.full = true,
            }
        }
        *self.disk.ailments() = ailments;
        self.network.set_cuts(cuts);
        Ok(self.line.get_mut().write_all(&[0])?)
    }
}
