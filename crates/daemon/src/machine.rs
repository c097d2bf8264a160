//! Where a machine keeps what it knows of its host's earlier runs (see `Replicas::recall`).
//!
//! The marker is a file in memory, away from the host's directory, so that no backup carries it. The
//! file `machine` is in that directory. It names this machine and the marker, whose name stems from the
//! cluster, the host and the place of its log. So a copy of the directory, here or elsewhere, finds
//! no marker, and a file that names another.
//!
//! A snapshot with memory carries both. So the [generation](crate::generation) is kept in the marker's file,
//! and a machine whose generation has changed counts as another.
//!
//! An unused log may be a copy that was put back after a run. So `init` leaves [`NEVER_STARTED`] in the marker's
//! place, and the first turn writes over it. Only a run that finds it counts its transactions from 1.

use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, symlink},
    },
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use amalgam_core::{Host, Time, replica::Replicas};
use amalgam_wire::{HostId, replica::Marker};
use anyhow::{Context, Result, ensure};
use nix::{
    sys::statfs::{TMPFS_MAGIC, statfs},
    unistd::geteuid,
};
use prost::Message;

use crate::{
    HostConfig, certificate,
    chore::Chore,
    clock,
    disk::identity::{self, Identity},
    durably::{self, SECRET},
    generation::Generation,
    setup::Layout,
};

/// It is shorter than any marker.
const NEVER_STARTED: &[u8] = b"never started\n";

/// The extension of a link to the host's config, by which [`sweep`] tells that the host is gone.
const OWNER: &str = "owner";

/// In the extension of a directory that is used since somebody else has taken the usual name.
const STAND_IN: &str = "stand-in-";

/// A host's directory may be missing for a moment, while it is restored.
const SWEEP_AGE: Duration = Duration::from_secs(60);

pub(crate) struct Machine {
    /// None if this machine has no place for it.
    marker: Option<File>,
    stored: Option<Marker>,
    /// Memory for the next.
    next: Marker,
    generation: Option<Generation>,
    file: PathBuf,
    /// What that file holds, unless the host is a replacement.
    name: String,
    is_replacement: bool,
    /// The change of that file that is under way.
    changing: Option<Chore<()>>,
    /// The log, while its files are copies that some replica has yet to bring up to date.
    copied_log: Option<PathBuf>,
}

impl Machine {
    /// What the other replicas know this machine by.
    pub fn number(config: &HostConfig) -> Result<u32> {
        let path = marker_path(&config.tls.authority, config.host, &config.log)?;
        Ok(crc32c::crc32c(name_of(&path).as_bytes()).max(1))
    }

    /// Tells a host that has just recovered what the machine knows.
    pub fn recall(config: &HostConfig, identity: Identity, host: &mut Host) -> Result<Self> {
        let path = marker_path(&config.tls.authority, config.host, &config.log)?;
        let (file, name) = (config.cluster_file.with_file_name("machine"), name_of(&path));
        let generation = Generation::read(config.vmclock.as_ref())?;
        host.note_vm_generation(generation.as_ref().map(|it| it.count));
        let earlier = fs::read(&path).ok().and_then(|bytes| decode_generation(&bytes));
        if earlier.is_some() && earlier != generation.as_ref().map(|it| it.count) {
            tracing::warn!("this machine has been set back or cloned, and counts as a replacement");
            remove_durably(&file).and_then(|()| remove(&path))?;
        }
        let marker = open(&path, &config.path).inspect_err(|error| {
            tracing::warn!("there is no marker, so each restart counts as a reboot: {error:#}");
            // One that stays would prove a backup from before this run.
            _ = remove(&path);
        });
        let is_replacement = fs::read_to_string(&file).ok().as_ref() != Some(&name);
        let found = marker.as_ref().ok().and_then(|_| fs::read(&path).ok()).unwrap_or_default();
        if !found.starts_with(NEVER_STARTED) {
            host.note_possible_earlier_run();
        }
        match identity {
            Identity::Unnoted => note_identity(&config.log),
            Identity::Original => {}
            Identity::Copy => {
                tracing::warn!("the log's files have been restored or moved, and may be old");
                host.note_copied_files();
            }
        }
        host.recall(decode(&found).as_ref(), is_replacement)
            .with_context(|| format!("the marker is {}", path.display()))?;
        Ok(Self {
            marker: marker.ok(),
            stored: None,
            next: Marker::default(),
            generation,
            file,
            name,
            is_replacement,
            changing: None,
            copied_log: (identity == Identity::Copy).then(|| config.log.clone()),
        })
    }

    /// To be called after each turn, before any of its outputs is carried out. False while the disk has yet
    /// to say that the host is a replacement. Nothing may reach a peer or the log until it does.
    pub fn store(&mut self, now: Time, replicas: &Replicas) -> Result<bool> {
        self.generation.as_ref().map_or(Ok(()), Generation::check)?;
        if let Some(file) = &self.marker {
            replicas.update_marker(&mut self.next);
            if self.stored.as_ref() != Some(&self.next) {
                let count = self.generation.as_ref().map(|it| it.count);
                let bytes = [encode(&self.next), encode_generation(count)].concat();
                file.write_all_at(&bytes, 0).context("cannot write the marker")?;
                std::mem::swap(self.stored.get_or_insert_default(), &mut self.next);
            }
        }
        self.changing.take_if(|it| it.is_done()).map_or(Ok(()), Chore::finish)?;
        if self.changing.is_none() && self.is_replacement != replicas.is_replacement() {
            self.is_replacement = !self.is_replacement;
            let (file, name) =
                (self.file.clone(), (!self.is_replacement).then(|| self.name.clone()));
            self.changing = Some(Chore::start(now, move || change_file(&file, name))?);
        }
        let may_note = |_: &mut PathBuf| {
            self.changing.is_none() && !self.is_replacement && replicas.are_all_up_to_date()
        };
        if let Some(log) = self.copied_log.take_if(may_note) {
            let note = move || {
                note_identity(&log);
                Ok(())
            };
            self.changing = Some(Chore::start(now, note)?);
        }
        Ok(self.changing.is_none() || !replicas.is_replacement())
    }

    /// Before a stop. A disk that hangs delays that by no more than `limit`.
    pub fn finish(&mut self, now: Time, replicas: &Replicas, limit: Duration) -> Result<()> {
        let began = Instant::now();
        while self.changing.is_some() && began.elapsed() < limit {
            thread::sleep(Duration::from_millis(1));
            self.store(now, replicas)?;
        }
        Ok(())
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.changing.as_ref().map(|it| it.look_at(now))
    }
}

/// A full disk must not keep the host down. The next start tries again.
fn note_identity(log: &Path) {
    _ = identity::note(log).inspect_err(|error| tracing::warn!("{error:#}"));
}

fn change_file(file: &Path, name: Option<String>) -> Result<()> {
    let Some(name) = name else { return Ok(remove_durably(file)?) };
    if let Err(error) = durably::write(file, &name, SECRET) {
        tracing::warn!("after a reboot this host will count as a replacement: {error:#}");
    }
    Ok(())
}

/// Where a host's marker is, if its daemon has this user and this environment.
pub fn marker_path(authority: &Path, host: HostId, log: &Path) -> Result<PathBuf> {
    let cluster = certificate::fingerprint(&certificate::read(authority)?);
    // The log may be missing or be a link. Neither makes this another host.
    let log = std::path::absolute(log)?;
    let place =
        log.parent().unwrap_or(&log).canonicalize()?.join(log.file_name().unwrap_or_default());
    let place = crc32c::crc32c(place.as_os_str().as_bytes());
    let directory = private_directory(&usual_directory()).unwrap_or_else(|_| usual_directory());
    Ok(directory.join(format!("marker-{cluster:016x}-{host}-{place:08x}")))
}

/// For a host of a cluster that has just been made. Without this its first ids are merely longer.
pub(crate) fn note_never_started(layout: &Layout, host: HostId) -> Result<()> {
    let path = marker_path(&layout.authority(), host, &layout.log(host))?;
    Ok(open(&path, &layout.config(host))?.write_all_at(NEVER_STARTED, 0)?)
}

/// Deletes the markers of hosts whose directories are gone, such as those of clusters for tests.
pub fn sweep() {
    let Ok(directory) = private_directory(&usual_directory()) else { return };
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

/// Unlike a write, this works on a full disk.
fn remove_durably(path: &Path) -> io::Result<()> {
    remove(path).and_then(|()| File::open(path.with_file_name("."))?.sync_all())
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// systemd empties `/dev/shm` of a service's files when it stops, but can keep its own directory.
fn usual_directory() -> PathBuf {
    let of_service = env::var_os("RUNTIME_DIRECTORY").and_then(|it| env::split_paths(&it).next());
    of_service.unwrap_or_else(|| format!("/dev/shm/amalgam-{}", geteuid()).into())
}

/// Anybody may have made a directory of the usual name first, or a link. A stand-in then takes its
/// place, and keeps it until the next reboot.
fn private_directory(usual: &Path) -> Result<PathBuf> {
    let is_private = |it: &PathBuf| {
        fs::symlink_metadata(it)
            .is_ok_and(|it| it.is_dir() && it.uid() == geteuid().as_raw() && it.mode() & 0o022 == 0)
    };
    let make = |it: PathBuf| {
        _ = DirBuilder::new().mode(0o700).create(&it);
        Some(it).filter(is_private)
    };
    let prefix = usual.with_added_extension(STAND_IN);
    let is_stand_in =
        |it: &PathBuf| it.as_os_str().as_bytes().starts_with(prefix.as_os_str().as_bytes());
    let siblings = fs::read_dir(usual.parent().unwrap_or(usual)).into_iter().flatten().flatten();
    let stand_in = siblings.map(|it| it.path()).filter(is_stand_in).filter(is_private).min();
    let directory = (stand_in.or_else(|| make(usual.into())))
        .or_else(|| make(usual.with_added_extension(format!("{STAND_IN}{}", clock::unique_seed()))))
        .with_context(|| format!("cannot make {} private", usual.display()))?;
    let is_in_memory = statfs(&directory)?.filesystem_type() == TMPFS_MAGIC;
    ensure!(is_in_memory, "{} is not on a tmpfs", directory.display());
    Ok(directory)
}

fn open(path: &Path, config: &Path) -> Result<File> {
    let directory = private_directory(&usual_directory())?;
    ensure!(path.starts_with(directory), "its directory has changed meanwhile");
    let owner = path.with_extension(OWNER);
    remove(&owner)?;
    symlink(std::path::absolute(config)?, owner)?;
    let file = File::options().write(true).create(true).truncate(false).mode(SECRET).open(path)?;
    // A tmpfs that fills up later must not stop the daemon.
    nix::fcntl::posix_fallocate(&file, 0, 4096)?;
    Ok(file)
}

/// The machine and the marker's usual path, each on a line. A stand-in makes no other machine.
fn name_of(marker: &Path) -> String {
    let host_name = nix::unistd::gethostname().unwrap_or_default();
    let machine = identity(Path::new("/"), &host_name.to_string_lossy());
    let marker = usual_directory().join(marker.file_name().unwrap_or_default());
    format!("{machine}\n{}\n", marker.display())
}

/// A machine's id is part of its image, so its clones and containers may share it. But those have other
/// names, or other network cards. Only the first card counts, since later ones come and go.
fn identity(root: &Path, host_name: &str) -> String {
    let read = |path: PathBuf| fs::read_to_string(path).unwrap_or_default().trim().to_owned();
    let links = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
    let is_built_in = |link: &PathBuf| read(link.join("addr_assign_type")) == "0";
    let card = |link: PathBuf| Some((link.join("device").canonicalize().ok()?, link));
    let first = links.map(|it| it.path()).filter(is_built_in).filter_map(card).min();
    let address = first.map(|(_, link)| read(link.join("address"))).unwrap_or_default();
    format!("{} {host_name} {address}", read(root.join("etc/machine-id")))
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

/// It follows the marker, with a checksum of its own. Zeros say that there is none.
fn encode_generation(count: Option<u64>) -> Vec<u8> {
    let Some(count) = count.map(u64::to_le_bytes) else { return vec![0; 12] };
    [&count[..], &crc32c::crc32c(&count).to_le_bytes()].concat()
}

fn decode_generation(bytes: &[u8]) -> Option<u64> {
    let rest = &bytes[encode(&decode(bytes)?).len()..];
    let count = u64::from_le_bytes(*rest.first_chunk()?);
    rest.starts_with(&encode_generation(Some(count))).then_some(count)
}

#[cfg(test)]
mod tests {
    use amalgam_core::{Config, Placement, log::MemoryStorage};
    use amalgam_wire::replica::Mark;

    use super::*;

    #[test]
    fn a_host_that_turns_out_to_be_a_replacement_is_held_until_its_disk_says_so() {
        let (config, disk) = (Config::new(0, Placement::ring(4, 4)), &mut MemoryStorage::new());
        Host::init(&config, disk).unwrap();
        let mut host = Host::recover(config, disk, Time(0), 0).unwrap();
        host.recall(None, true).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("machine");
        fs::write(&file, "dock").unwrap();
        let mut machine = Machine {
            marker: None,
            stored: None,
            next: Marker::default(),
            generation: None,
            file: file.clone(),
            name: "dock".into(),
            is_replacement: false,
            changing: None,
            copied_log: None,
        };
        assert!(!machine.store(Time(0), host.replicas()).unwrap());
        while !machine.store(Time(0), host.replicas()).unwrap() {
            assert!(machine.wake_at(Time(0)).is_some());
            thread::yield_now();
        }
        assert!(!file.exists());
    }

    #[test]
    fn whoever_takes_the_directorys_name_first_takes_no_marker_away() {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let usual = memory.path().join("amalgam-7");
        symlink(memory.path(), &usual).unwrap();
        symlink(memory.path(), usual.with_added_extension("stand-in-0")).unwrap();
        let directory = private_directory(&usual).unwrap();
        assert!(!directory.is_symlink());
        fs::remove_file(&usual).unwrap();
        assert_eq!(private_directory(&usual).unwrap(), directory);
    }

    #[test]
    fn a_clone_with_another_name_or_network_card_is_another_machine() {
        let root = tempfile::tempdir().unwrap();
        let root = root.path();
        let plug = |name: &str, slot: Option<&str>, address: &str| {
            let link = root.join("sys/class/net").join(name);
            fs::create_dir_all(&link).unwrap();
            fs::write(link.join("addr_assign_type"), "0\n").unwrap();
            fs::write(link.join("address"), address).unwrap();
            if let Some(slot) = slot {
                fs::create_dir(root.join(slot)).unwrap();
                symlink(root.join(slot), link.join("device")).unwrap();
            }
        };
        plug("eth1", Some("slot-3"), "52:54:00:00:00:07");
        let original = identity(root, "dock");
        assert_ne!(identity(root, "yard"), original);

        plug("eth0", Some("slot-4"), "52:54:00:00:00:01");
        plug("bridge", None, "52:54:00:00:00:02");
        assert_eq!(identity(root, "dock"), original);
        plug("eth1", None, "52:54:00:00:00:08");
        assert_ne!(identity(root, "dock"), original);
    }

    #[test]
    fn a_marker_that_is_blank_or_torn_proves_nothing() {
        let current = vec![Mark { group: 3, incarnation: 1 << 60, ..Mark::default() }];
        let marker = Marker { segment: 7, offset: 4096, current, ..Marker::default() };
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
