//! Keeps two hosts from sharing one socket's path. Their processes would reach now one and now the other, and
//! would find committed data missing.

use std::{
    ffi::OsStr,
    fs::{self, File, TryLockError},
    io::{ErrorKind, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use nix::libc;
use socket2::SockAddr;

use crate::{HostConfig, SocketPath, stream::Listener};

/// A daemon that has just been killed closes its files one by one.
const EXIT_TIME_MAX: Duration = Duration::from_secs(1);

/// Makes the path this host's, by a locked file beside it that names the config. The lock lasts until the result is
/// dropped or the process dies. The name holds the path while this daemon is down.
pub fn claim_socket(config: &HostConfig) -> Result<File> {
    claim(config).with_context(|| format!("cannot listen at {}", config.socket.display()))
}

fn claim(config: &HostConfig) -> Result<File> {
    let path = lock_path(config);
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
    let mut lock =
        options.open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let began = Instant::now();
    while !try_lock(&lock)? || is_listened_at(&config.socket)? {
        ensure!(
            began.elapsed() < EXIT_TIME_MAX,
            "another daemon listens there; give each config its own `socket`"
        );
        thread::sleep(Duration::from_millis(10));
    }
    // The file's own path comes first, so that a copy of it claims nothing.
    let head = [fs::canonicalize(&path)?.as_os_str().as_bytes(), b"\0"].concat();
    let own = [&head, fs::canonicalize(&config.path)?.as_os_str().as_bytes()].concat();
    let mut found = Vec::new();
    lock.read_to_end(&mut found)?;
    if found == own {
        return Ok(lock);
    }
    let last = found.strip_prefix(&head[..]).map(|it| Path::new(OsStr::from_bytes(it)));
    if let Some(last) = last.filter(|last| may_share_socket(last, config)) {
        bail!(
            "it belongs to the host of {}; give each config its own `socket`, or delete {} if that host is gone for good",
            last.display(),
            path.display()
        );
    }
    // A full disk must not keep a host down.
    if let Err(error) = lock.set_len(0).and_then(|()| lock.write_all_at(&own, 0)) {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    Ok(lock)
}

/// A config that cannot be read today may be mended, and its host then starts again.
fn may_share_socket(other: &Path, own: &HostConfig) -> bool {
    match HostConfig::load(other) {
        Ok(other) => is_same(&lock_path(&other), &lock_path(own)) && !is_same(&other.log, &own.log),
        Err(_) => !matches!(other.try_exists(), Ok(false)),
    }
}

fn lock_path(config: &HostConfig) -> PathBuf {
    config.socket.with_added_extension("lock")
}

fn try_lock(file: &File) -> Result<bool> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Somebody may have deleted the lock's file, and an earlier release makes none.
fn is_listened_at(path: &Path) -> Result<bool> {
    let short = SocketPath::new(path)?;
    let address = SockAddr::unix(short.as_path())?;
    let connected = Listener::socket_for(&address)?.connect(&address);
    Ok(connected.err().is_none_or(|error| error.kind() == ErrorKind::WouldBlock))
}

fn is_same(one: &Path, other: &Path) -> bool {
    fs::canonicalize(one).is_ok_and(|one| fs::canonicalize(other).is_ok_and(|it| it == one))
}
