//! Real PostgreSQL servers of our own, which can be killed and started again.

use std::{
    env,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::{Pid, Uid, User, chown, syncfs},
};
use rayon::prelude::*;
use tempfile::TempDir;
use tokio_postgres::Config;

use crate::{
    cluster::{Reaper, allow_all_files},
    cpu::process_cpu_seconds,
};

const START_PATIENCE: Duration = Duration::from_secs(60);

/// Names a folder in which tests share the results of `initdb`. Without it every server runs that.
const TEMPLATES: &str = "AMALGAM_POSTGRES_TEMPLATES";
const TEMPLATES_MAX: usize = 4;

/// What to start.
pub struct Setup {
    /// How many servers.
    pub count: usize,
    /// How many standbys stream the log of each. Standby `n` has the name `standby{n}`.
    pub standbys: usize,
    /// For standbys too. Each is `name=value`. Of two with one name, the later counts.
    pub settings: Vec<String>,
    /// The size of a file of their logs.
    pub wal_segment_mib: u64,
    /// Where their data goes, if not in the system's temporary directory.
    pub parent: Option<PathBuf>,
    /// Whether they wait for the disk.
    pub syncs: bool,
}

impl Setup {
    /// As they are shipped, but able to prepare transactions.
    pub fn new(count: usize) -> Self {
        let settings = vec!["max_prepared_transactions=100".to_owned()];
        Self { count, standbys: 0, settings, wal_segment_mib: 16, parent: None, syncs: true }
    }

    /// For tests. These kill processes and not the kernel, so all that a server has written survives anyway.
    /// Hundreds of servers that sync on one disk hold up each other's votes, and the daemons' logs.
    pub fn unsynced(count: usize) -> Self {
        Self { syncs: false, ..Self::new(count) }
    }
}

/// The servers, numbered from 0, and after them the standbys of each in turn. Neither they nor their
/// files outlive this value.
pub struct Instances {
    primaries: usize,
    servers: Vec<Mutex<Server>>,
    _reaper: Reaper,
    sockets: TempDir,
    _data: TempDir,
}

struct Server {
    command: Command,
    home: PathBuf,
    postmaster: Option<Child>,
}

impl Instances {
    /// Returns when all take connections.
    pub fn start(setup: Setup) -> Result<Self> {
        allow_all_files()?;
        let (programs, reaper) = (Programs::find(setup.syncs)?, Reaper::start()?);
        // A socket's path must be short, so the sockets do not live with the data.
        let sockets = programs.new_directory(&env::temp_dir())?;
        let data = programs.new_directory(&setup.parent.unwrap_or_else(env::temp_dir))?;
        let home = |index: usize| data.path().join(index.to_string());
        let make = |index| programs.make(&home(index), setup.wal_segment_mib);
        (0..setup.count).into_par_iter().try_for_each(make)?;
        let create = |index: usize| {
            let mut command = programs.command("postgres");
            if let Some(nth) = index.checked_sub(setup.count) {
                let (primary, number) = (nth / setup.standbys, nth % setup.standbys);
                programs.copy_as_standby(&home(primary), &home(index))?;
                let upstream = address(sockets.path(), primary);
                command
                    .arg(format!("--primary_conninfo={upstream} application_name=standby{number}"));
            }
            let home = home(index);
            command.arg("-D").arg(&home).arg("-k").arg(sockets.path());
            command.args(["-h", "", "-p", &(index + 1).to_string()]);
            command.args((!setup.syncs).then_some("--fsync=off"));
            command.args(setup.settings.iter().flat_map(|setting| ["-c", setting]));
            reaper.adopt(command.stderr(File::create(home.with_extension("out"))?));
            Ok(Mutex::new(Server { command, home, postmaster: None }))
        };
        let all = setup.count * (1 + setup.standbys);
        let servers = (0..all).into_par_iter().map(create).collect::<Result<_>>()?;
        let started =
            Self { primaries: setup.count, servers, _reaper: reaper, sockets, _data: data };
        // A standby that finds no primary waits for seconds before it looks again.
        for servers in [0..setup.count, setup.count..all] {
            servers.into_par_iter().try_for_each(|index| started.revive(index))?;
        }
        Ok(started)
    }

    /// A connection string.
    pub fn address(&self, index: usize) -> String {
        address(self.sockets.path(), index)
    }

    /// How to reach each that is no standby.
    pub fn configs(&self) -> Result<Vec<Config>> {
        (0..self.primaries).map(|index| Ok(self.address(index).parse()?)).collect()
    }

    /// SIGKILL of every process of a server.
    pub fn kill(&self, index: usize) {
        if let Some(mut postmaster) = self.server(index).postmaster.take() {
            signal(postmaster.id(), Signal::SIGSTOP);
            family(postmaster.id()).into_iter().for_each(|pid| signal(pid, Signal::SIGKILL));
            let _ = postmaster.wait();
        }
    }

    /// Starts a server that is not running, and waits until it has recovered.
    pub fn revive(&self, index: usize) -> Result<()> {
        let (mut server, deadline) = (self.server(index), Instant::now() + START_PATIENCE);
        while !server.is_ready()? {
            let output = || fs::read_to_string(server.home.with_extension("out"));
            ensure!(Instant::now() < deadline, "postgres did not start:\n{}", output()?);
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    /// Of every server and its living children.
    pub fn cpu_seconds(&self) -> Option<f64> {
        let of_server = |index| {
            let pid = self.server(index).postmaster.as_ref()?.id();
            family(pid).into_iter().filter_map(process_cpu_seconds).reduce(|a, b| a + b)
        };
        (0..self.servers.len()).map(of_server).sum()
    }

    fn server(&self, index: usize) -> MutexGuard<'_, Server> {
        self.servers[index].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Server {
    /// Starts it if need be. It gives up while a backend of its last run is still dying.
    fn is_ready(&mut self) -> Result<bool> {
        self.postmaster.take_if(|it| !matches!(it.try_wait(), Ok(None)));
        let postmaster = match &mut self.postmaster {
            Some(running) => running,
            none => none.insert(self.command.spawn().context("cannot start postgres")?),
        };
        let status = fs::read_to_string(self.home.join("postmaster.pid")).unwrap_or_default();
        let is_new = status.starts_with(&format!("{}\n", postmaster.id()));
        Ok(is_new && ["\nready", "\nstandby"].iter().any(|it| status.trim_end().ends_with(it)))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // The quickest stop that still gives back the shared memory.
        if let Some(postmaster) = &mut self.postmaster {
            signal(postmaster.id(), Signal::SIGQUIT);
            let _ = postmaster.wait();
        }
    }
}

fn address(sockets: &Path, index: usize) -> String {
    format!("host='{}' port={} user=postgres", sockets.display(), index + 1)
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut copy = Command::new("cp");
    copy.args(["--archive", "--sparse=never", "--reflink=never"]).arg(from).arg(to);
    ensure!(copy.status()?.success(), "cannot copy {}", from.display());
    Ok(())
}

/// A process's children, and then itself.
fn family(pid: u32) -> Vec<u32> {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
    let children = children.unwrap_or_default();
    children.split_whitespace().filter_map(|it| it.parse().ok()).chain([pid]).collect()
}

fn signal(pid: u32, signal: Signal) {
    let _ = kill(Pid::from_raw(pid as i32), signal);
}

/// PostgreSQL's programs, and who runs them if we are root, which they refuse to run as.
struct Programs {
    directory: PathBuf,
    user: Option<User>,
    syncs: bool,
}

impl Programs {
    fn find(syncs: bool) -> Result<Self> {
        let mut debian: Vec<_> =
            fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten().collect();
        debian.sort_by_key(|version| std::cmp::Reverse(version.file_name()));
        let path = env::var_os("PATH").unwrap_or_default();
        let mut places =
            env::split_paths(&path).chain(debian.iter().map(|it| it.path().join("bin")));
        let directory = places
            .find(|place| place.join("initdb").exists() && place.join("postgres").exists())
            .context("PostgreSQL is not installed; on Debian: apt-get install postgresql")?;
        let unprivileged = || User::from_name("nobody")?.context("there is no user 'nobody'");
        let user = Uid::effective().is_root().then(unprivileged).transpose()?;
        Ok(Self { directory, user, syncs })
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.directory.join(program));
        command.current_dir("/").stdin(Stdio::null()).stdout(Stdio::null());
        if let Some(user) = &self.user {
            command.uid(user.uid.as_raw()).gid(user.gid.as_raw());
        }
        command
    }

    /// Closed to other users, since the servers trust whoever reaches their sockets.
    fn new_directory(&self, parent: &Path) -> Result<TempDir> {
        use std::os::unix::fs::PermissionsExt;
        fs::create_dir_all(parent)?;
        let directory = TempDir::with_prefix_in("amalgam-pg-", parent.canonicalize()?)?;
        fs::set_permissions(directory.path(), fs::Permissions::from_mode(0o700))?;
        if let Some(user) = &self.user {
            chown(directory.path(), Some(user.uid), Some(user.gid))?;
        }
        Ok(directory)
    }

    /// The primary must not be running. Holes in the copy would make its first writes dearer.
    fn copy_as_standby(&self, primary: &Path, home: &Path) -> Result<()> {
        copy(primary, home)?;
        let signal = home.join("standby.signal");
        File::create(&signal)?;
        if let Some(user) = &self.user {
            chown(&signal, Some(user.uid), Some(user.gid))?;
        }
        // Otherwise the copy would be written out while a run is being timed.
        if self.syncs {
            syncfs(File::open(home)?)?;
        }
        Ok(())
    }

    /// Makes a server's data. Copies of one template have the same system identifier, and so pass for one
    /// database. A process therefore uses each template only once.
    fn make(&self, home: &Path, wal_segment_mib: u64) -> Result<()> {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let nth = MADE.fetch_add(1, Ordering::Relaxed);
        let Some(templates) = env::var_os(TEMPLATES).filter(|_| nth < TEMPLATES_MAX) else {
            return self.initdb(home, wal_segment_mib);
        };
        let template = Path::new(&templates).join(format!("{nth}-{wal_segment_mib}"));
        if template.exists() {
            return copy(&template, home);
        }
        self.initdb(home, wal_segment_mib)?;
        let draft = TempDir::new_in(&templates)?;
        copy(home, &draft.path().join("data"))?;
        // This fails if another process has been quicker.
        let _ = fs::rename(draft.path().join("data"), template);
        Ok(())
    }

    fn initdb(&self, home: &Path, wal_segment_mib: u64) -> Result<()> {
        let mut command = self.command("initdb");
        command.args(["--username=postgres", "--auth=trust", "--no-locale"]);
        command.args((!self.syncs).then_some("--no-sync"));
        let output = command.arg(format!("--wal-segsize={wal_segment_mib}")).arg(home).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
