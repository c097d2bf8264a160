//! One daemon or service, through all its runs.

use std::{
    fmt,
    fs::{self, File},
    io,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use amalgam_wire::HostId;
use anyhow::{Context, Result};
use nix::{
    libc,
    sched::{CpuSet, sched_setaffinity},
    sys::{
        signal::{self, Signal},
        wait::{Id, WaitPidFlag, waitid},
    },
    unistd::Pid,
};

use crate::faults::Controller;

const LAST_LINES: usize = 8;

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

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, name, status, last_words } = self;
        write!(f, "{name} on host {host} ended by itself ({status}):\n{last_words}")
    }
}

/// Faults may overlap, so it counts them: it runs once every kill and every pause has been undone.
pub struct Process {
    pub name: String,
    pub rig: Option<Controller>,
    host: HostId,
    command: Command,
    output: PathBuf,
    cores: Option<CpuSet>,
    /// Until it has been waited for, its id cannot pass to another process.
    child: Option<Child>,
    kills: u32,
    pauses: u32,
    exits: Vec<Exit>,
}

impl Process {
    /// Starts out as if killed.
    pub fn new(
        host: HostId,
        name: &str,
        command: Command,
        output: PathBuf,
        cores: Option<CpuSet>,
    ) -> Self {
        let (name, exits) = (name.to_owned(), Vec::new());
        Self {
            name,
            rig: None,
            host,
            command,
            output,
            cores,
            child: None,
            kills: 1,
            pauses: 0,
            exits,
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().filter(|_| self.kills == 0).map(Child::id)
    }

    /// Whether it is killed or paused.
    pub fn is_held(&self) -> bool {
        self.kills > 0 || self.pauses > 0
    }

    pub fn kill(&mut self) {
        self.notice_exit();
        self.signal(Signal::SIGKILL);
        self.kills += 1;
    }

    /// Like a kill, but it may take its time.
    pub fn terminate(&mut self) -> Result<ExitStatus> {
        self.signal(Signal::SIGTERM);
        self.kills += 1;
        Ok(self.child.take().context("it is not running")?.wait()?)
    }

    /// After a kill: waits until it has let go of its files and ports.
    pub fn wait_until_dead(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.wait();
        }
    }

    /// Undoes one kill.
    pub fn revive(&mut self) -> Result<()> {
        self.kills -= 1;
        if self.kills > 0 {
            return Ok(());
        }
        self.wait_until_dead();
        let child = self.spawn();
        self.child = Some(
            child.with_context(|| format!("cannot start {} of host {}", self.name, self.host))?,
        );
        if self.pauses > 0 {
            self.signal(Signal::SIGSTOP);
        }
        Ok(())
    }

    pub fn pause(&mut self) {
        self.pauses += 1;
        self.signal(Signal::SIGSTOP);
    }

    /// After a pause: waits until its last thread has stopped, or died.
    pub fn wait_until_still(&self) {
        if let Some(child) = &self.child {
            let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
            let _ = waitid(Id::Pid(Pid::from_raw(child.id() as i32)), flags);
        }
    }

    /// Undoes one pause.
    pub fn resume(&mut self) {
        self.pauses -= 1;
        if self.pauses == 0 {
            self.signal(Signal::SIGCONT);
        }
    }

    pub fn exits(&mut self) -> Vec<Exit> {
        self.notice_exit();
        self.exits.clone()
    }

    fn spawn(&mut self) -> Result<Child> {
        let output = File::options().create(true).append(true).open(&self.output)?;
        let input = self.rig.as_mut().map_or(Ok(Stdio::null()), Controller::connect)?;
        self.command.stdin(input).stdout(output.try_clone()?).stderr(output);
        let child = spawn_as_batch(&mut self.command, self.cores);
        // A command keeps its files open, and there may be more commands than files are allowed.
        self.command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(child?)
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            let _ = signal::kill(Pid::from_raw(pid as i32), signal);
        }
    }

    fn notice_exit(&mut self) {
        let running = self.child.as_mut().filter(|_| self.kills == 0);
        let Some(Ok(Some(status))) = running.map(Child::try_wait) else { return };
        self.child = None;
        let output = fs::read_to_string(&self.output).unwrap_or_default();
        let lines: Vec<&str> = output.lines().collect();
        let last_words = lines[lines.len().saturating_sub(LAST_LINES)..].join("\n");
        self.exits.push(Exit { host: self.host, name: self.name.clone(), status, last_words });
    }
}

/// The hosts share this machine's cores. Under the batch policy a process that is woken waits for
/// its turn, so a daemon does not lose its core to the first of several whom it writes to.
/// `journal/wake-ups.md` has the figures.
fn spawn_as_batch(command: &mut Command, cores: Option<CpuSet>) -> io::Result<Child> {
    // A child inherits the policy and the cores of the thread that starts it.
    let spawn = || {
        // SAFETY: the call only reads a structure of integers, for which zeros are valid. If it
        // fails, the policy stays as it is, which is merely slower.
        #[allow(unsafe_code)]
        let _ = unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
        cores.map_or(Ok(()), |cores| sched_setaffinity(Pid::from_raw(0), &cores))?;
        command.spawn()
    };
    thread::scope(|scope| scope.spawn(spawn).join().expect("it does not panic"))
}
