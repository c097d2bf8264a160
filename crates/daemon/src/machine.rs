//! Where a machine keeps what it knows of its host's earlier runs (see `Replicas::recall`).
//!
//! The marker is a file in memory, away from the host's directory, so that no backup carries it. The
//! file `machine` is in that directory. It names this machine and the marker, whose name stems from the
//! cluster, the host and the place of its log. So a copy of the directory, here or elsewhere, finds
//! no marker, and a file that names another.

use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, symlink},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use amalgam_core::{Host, replica::Replicas};
use amalgam_wire::{HostId, replica::Marker};
use anyhow::{Context, Result, ensure};
use nix::{
    sys::statfs::{TMPFS_MAGIC, statfs},
    unistd::geteuid,
};
use prost::Message;

use crate::{
    HostConfig, certificate,
    durably::{self, SECRET},
};

/// The extension of a link to the host's config, by which [`sweep`] tells that the host is gone.
const OWNER: &str = "owner";

/// A host's directory may be missing for a moment, while it is restored.
const SWEEP_AGE: Duration = Duration::from_secs(60);

pub(crate) struct Machine {
    /// None if this machine has no place for it.
    marker: Option<File>,
    stored: Option<Marker>,
    file: PathBuf,
    /// What that file holds, unless the host is a replacement.
    name: String,
    is_replacement: bool,
}

impl Machine {
    /// What the other replicas know this machine by.
    pub fn number(config: &HostConfig) -> Result<u32> {
        let path = marker_path(&config.tls.authority, config.host, &config.log)?;
        Ok(crc32c::crc32c(name_of(&path).as_bytes()).max(1))
    }

    /// Tells a host that has just recovered what the machine knows.
    pub fn recall(config: &HostConfig, host: &mut Host) -> Result<Self> {
        let path = marker_path(&config.tls.authority, config.host, &config.log)?;
        let marker = open(&path, config).inspect_err(|error| {
            tracing::warn!("there is no marker, so each restart counts as a reboot: {error:#}");
        });
        let (file, name) = (config.cluster_file.with_file_name("machine"), name_of(&path));
        let is_replacement = fs::read_to_string(&file).ok().as_ref() != Some(&name);
        let found = marker.as_ref().ok().and_then(|_| decode(&fs::read(&path).ok()?));
        host.recall(found.as_ref(), is_replacement)
            .with_context(|| format!("the marker is {}", path.display()))?;
        Ok(Self { marker: marker.ok(), stored: None, file, name, is_replacement })
    }

    /// To be called after each turn, before any of its outputs is carried out.
    pub fn store(&mut self, replicas: &Replicas) -> Result<()> {
        if let Some(file) = &self.marker {
            let marker = replicas.marker();
            if self.stored.as_ref() != Some(&marker) {
                file.write_all_at(&encode(&marker), 0).context("cannot write the marker")?;
                self.stored = Some(marker);
            }
        }
        if self.is_replacement == replicas.is_replacement() {
            return Ok(());
        }
        self.is_replacement = !self.is_replacement;
        if self.is_replacement {
            // Unlike a write, this works on a full disk.
            remove(&self.file)
                .and_then(|()| File::open(self.file.with_file_name("."))?.sync_all())?;
            return Ok(());
        }
        if let Err(error) = durably::write(&self.file, &self.name, SECRET) {
            tracing::warn!("after a reboot this host will count as a replacement: {error:#}");
        }
        Ok(())
    }
}

/// Where a host's marker is, if its daemon has this user and this environment.
pub fn marker_path(authority: &Path, host: HostId, log: &Path) -> Result<PathBuf> {
    let cluster = certificate::fingerprint(&certificate::read(authority)?);
    // The log may be missing or be a link. Neither makes this another host.
    let log = std::path::absolute(log)?;
    let place =
        log.parent().unwrap_or(&log).canonicalize()?.join(log.file_name().unwrap_or_default());
    let place = crc32c::crc32c(place.as_os_str().as_bytes());
    Ok(directory().join(format!("marker-{cluster:016x}-{host}-{place:08x}")))
}

/// Deletes the markers of hosts whose directories are gone, such as those of clusters for tests.
pub fn sweep() {
    let Ok(directory) = private_directory() else { return };
    for link in fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()) {
        let age = || fs::symlink_metadata(&link).ok()?.modified().ok()?.elapsed().ok();
        if link.extension().is_some_and(|it| it == OWNER)
            && matches!(fs::exists(&link), Ok(false))
            && age().is_some_and(|age| age > SWEEP_AGE)
        {
            _ = lose_marker(&link.with_extension(""));
        }
    }
}

/// Does to a marker what a reboot does.
pub fn lose_marker(marker: &Path) -> io::Result<()> {
    remove(marker).and_then(|()| remove(&marker.with_extension(OWNER)))
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// systemd empties `/dev/shm` of a service's files when it stops, but can keep its own directory.
fn directory() -> PathBuf {
    let of_service = env::var_os("RUNTIME_DIRECTORY").and_then(|it| env::split_paths(&it).next());
    of_service.unwrap_or_else(|| format!("/dev/shm/amalgam-{}", geteuid()).into())
}

/// Anybody may have made a directory of that name first, or a link.
fn private_directory() -> Result<PathBuf> {
    let directory = directory();
    let name = directory.display();
    _ = DirBuilder::new().mode(0o700).create(&directory);
    let found = fs::symlink_metadata(&directory).with_context(|| format!("cannot make {name}"))?;
    let is_private =
        found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0;
    ensure!(is_private, "others can write to {name}");
    ensure!(statfs(&directory)?.filesystem_type() == TMPFS_MAGIC, "{name} is not on a tmpfs");
    Ok(directory)
}

fn open(path: &Path, config: &HostConfig) -> Result<File> {
    private_directory()?;
    let owner = path.with_extension(OWNER);
    remove(&owner)?;
    symlink(std::path::absolute(&config.path)?, owner)?;
    let file = File::options().write(true).create(true).truncate(false).mode(SECRET).open(path)?;
    // A tmpfs that fills up later must not stop the daemon.
    nix::fcntl::posix_fallocate(&file, 0, 4096)?;
    Ok(file)
}

/// The machine's id, or its name if it has none, and the marker's path, each on a line.
fn name_of(marker: &Path) -> String {
    let id = fs::read_to_string("/etc/machine-id").ok().filter(|id| !id.trim().is_empty());
    let id = id.or_else(|| nix::unistd::gethostname().ok()?.into_string().ok());
    format!("{}\n{}\n", id.unwrap_or_default().trim(), marker.display())
}

/// A checksum, and then the message with its length. What a longer one left behind is ignored.
fn encode(marker: &Marker) -> Vec<u8> {
    let message = marker.encode_length_delimited_to_vec();
    [&crc32c::crc32c(&message).to_le_bytes()[..], &message].concat()
}

fn decode(bytes: &[u8]) -> Option<Marker> {
    let marker = Marker::decode_length_delimited(bytes.get(4..)?).ok()?;
    bytes.starts_with(&encode(&marker)).then_some(marker)
}

#[cfg(test)]
mod tests {
    use amalgam_wire::replica::Mark;

    use super::*;

    #[test]
    fn a_marker_that_is_blank_or_torn_proves_nothing() {
        let current = vec![Mark { group: 3, incarnation: 1 << 60 }];
        let marker = Marker { segment: 7, offset: 4096, behind: false, current };
        let mut bytes = encode(&marker);
        let len = bytes.len();
        bytes.resize(4096, 0);
        assert_eq!(decode(&bytes), Some(marker));
        assert_eq!(decode(&[0; 4096]), None);
        for at in 0..len {
            bytes[at] ^= 1;
            assert_eq!(decode(&bytes), None);
            bytes[at] ^= 1;
        }
    }
}
