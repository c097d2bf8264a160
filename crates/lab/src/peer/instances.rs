//! One PostgreSQL server for each host.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, Uid, User, chown};
use rayon::prelude::*;
use tempfile::TempDir;
use tokio_postgres::Config;

use crate::cluster::{Reaper, allow_all_files};
use crate::cpu::process_cpu_seconds;
use crate::workload::Workload;

const START_PATIENCE: Duration = Duration::from_secs(60);
/// More than a transaction writes to the logs of all instances together, payload aside.
const WAL_BYTES_PER_TRANSACTION: f64 = 4000.0;

const SETTINGS: &[&str] = &[
    "listen_addresses=",
    // Ends the run, should an error have left a prepared transaction behind.
    "lock_timeout=30s",
    "shared_buffers=256MB",
    // Durability is as shipped. Only the work that a run can put off is switched off.
    "wal_level=minimal",
    "max_wal_senders=0",
    "wal_buffers=16MB",
    "min_wal_size=2GB",
    "max_wal_size=64GB",
    "checkpoint_timeout=1d",
    "autovacuum=off",
    "track_activities=off",
    "track_counts=off",
    "update_process_title=off",
    // The tables start empty, which must not mislead the planner.
    "enable_seqscan=off",
    "plan_cache_mode=force_generic_plan",
    "jit=off",
];

pub struct Instances {
    /// How to reach each host.
    pub configs: Vec<Config>,
    servers: Vec<Child>,
    _reaper: Reaper,
    _directories: [TempDir; 2],
}

impl Instances {
    pub fn start(
        workload: &Workload,
        connections: usize,
        settings: &[String],
        parent: Option<&Path>,
    ) -> Result<Self> {
        allow_all_files()?;
        let programs = Programs::find()?;
        // A socket's path must be short, so the sockets do not live with the data.
        let sockets = programs.new_directory(&env::temp_dir())?;
        let data = programs.new_directory(parent.unwrap_or(&env::temp_dir()))?;
        let homes: Vec<_> =
            (0..workload.hosts).map(|it| data.path().join(it.to_string())).collect();
        homes.par_iter().try_for_each(|home| programs.initdb(home, wal_segment_mib(workload)))?;

        let mut servers = Vec::new();
        let (mut configs, reaper) = (Vec::new(), Reaper::start()?);
        for (port, home) in (1..).zip(&homes) {
            let mut command = programs.command("postgres");
            command.arg("-D").arg(home).arg("-k").arg(sockets.path());
            let sized = [
                format!("port={port}"),
                format!("max_connections={}", connections + 10),
                format!("max_prepared_transactions={connections}"),
            ];
            let all =
                SETTINGS.iter().copied().chain(sized.iter().chain(settings).map(String::as_str));
            command.args(all.flat_map(|setting| ["-c", setting]));
            reaper.adopt(command.stderr(File::create(home.with_extension("out"))?));
            servers.push(command.spawn().context("cannot start postgres")?);
            let mut config = Config::new();
            config.host_path(sockets.path()).port(port).user("peer").dbname("postgres");
            configs.push(config);
        }
        let mut started = Self { configs, servers, _reaper: reaper, _directories: [sockets, data] };
        started.servers.iter_mut().zip(&homes).try_for_each(|(it, home)| wait_ready(it, home))?;
        Ok(started)
    }

    /// Of every server and its living children.
    pub fn cpu_seconds(&self) -> Option<f64> {
        let family = |pid: u32| {
            let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).ok()?;
            let pids = children.split_whitespace().filter_map(|it| it.parse().ok()).chain([pid]);
            Some(pids.filter_map(process_cpu_seconds).sum::<f64>())
        };
        self.servers.iter().map(|server| family(server.id())).sum()
    }
}

impl Drop for Instances {
    fn drop(&mut self) {
        // The quickest stop that still gives back the shared memory.
        for server in &mut self.servers {
            if matches!(server.try_wait(), Ok(None)) {
                let _ = kill(Pid::from_raw(server.id() as i32), Signal::SIGQUIT);
                let _ = server.wait();
            }
        }
    }
}

/// A server that has run for a while reuses its log segments, whereas a new one stalls its commits
/// to fill each with zeros. So the first segment, which `initdb` fills, is made to last the run.
fn wal_segment_mib(workload: &Workload) -> u64 {
    let bytes_each = WAL_BYTES_PER_TRANSACTION + 4.0 * f64::from(workload.payload_bytes);
    let bytes = workload.rate * workload.seconds * bytes_each / f64::from(workload.hosts);
    let used_by_initdb = 24;
    ((bytes as u64 >> 20) + used_by_initdb).next_power_of_two().min(1024)
}

fn wait_ready(server: &mut Child, home: &Path) -> Result<()> {
    let deadline = Instant::now() + START_PATIENCE;
    let status = || fs::read_to_string(home.join("postmaster.pid")).unwrap_or_default();
    while !status().trim_end().ends_with("\nready") {
        if server.try_wait()?.is_some() || Instant::now() > deadline {
            bail!("postgres did not start:\n{}", fs::read_to_string(home.with_extension("out"))?);
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// PostgreSQL's programs, and who runs them if we are root, which they refuse to run as.
struct Programs {
    directory: PathBuf,
    user: Option<User>,
}

impl Programs {
    fn find() -> Result<Self> {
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
        Ok(Self { directory, user: Uid::effective().is_root().then(unprivileged).transpose()? })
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
        let directory = TempDir::with_prefix_in("amalgam-peer-", parent.canonicalize()?)?;
        fs::set_permissions(directory.path(), fs::Permissions::from_mode(0o700))?;
        if let Some(user) = &self.user {
            chown(directory.path(), Some(user.uid), Some(user.gid))?;
        }
        Ok(directory)
    }

    fn initdb(&self, home: &Path, wal_segment_mib: u64) -> Result<()> {
        let mut command = self.command("initdb");
        command.args(["--username=peer", "--auth=trust", "--no-locale"]);
        let output = command.arg(format!("--wal-segsize={wal_segment_mib}")).arg(home).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
