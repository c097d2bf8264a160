//! A backup's directory:
//!
//! ```text
//! backup.toml           its format, and whose backup it is
//! writer.lock           empty; the command that adds cuts holds a lock on it
//! cuts/NUMBER-TIME      a manifest, written when all its pieces are durable
//! pieces/SHA256         ledgers, configs and runs of records, which the cuts share
//! latest/HOST           what has been copied of each log, also for a cut that was not finished
//! ```
//!
//! Every file appears whole or not at all, so a command may be killed at any time.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use amalgam_wire::HostId;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Log, Manifest, Piece,
    manifest::{decode, encode},
};
use crate::{
    certificate,
    durably::{self, SECRET},
};

/// A run of records ends once it is this large.
pub const PIECE_BYTES: usize = 4 << 20;

const FORMAT: u32 = 1;
const LABEL: &str = "backup.toml";
const WRITER_LOCK: &str = "writer.lock";
const FOLDERS: [&str; 3] = ["cuts", "pieces", "latest"];

#[derive(Deserialize, Serialize)]
struct Label {
    format: u32,
    /// The fingerprint of its first authority.
    cluster: String,
}

/// Which cut of a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CutName {
    /// From 1, in the order in which they were taken.
    pub number: u64,
    /// The cut has every transaction that had committed by then, by the clock of the command's machine.
    pub time: SystemTime,
}

impl CutName {
    fn parse(file: &str) -> Option<Self> {
        let (number, ms) = file.split_once('-')?;
        let time = SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(ms.parse().ok()?))?;
        Some(Self { number: number.parse().ok()?, time })
    }

    fn file(self) -> String {
        let since = self.time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        format!("cuts/{:08}-{}", self.number, since.as_millis())
    }
}

/// A backup, to be read.
pub struct Archive {
    directory: PathBuf,
    cluster: String,
    /// A reader holds a shared lock on both, so that nothing is deleted meanwhile. NFS shows other machines only the
    /// lock on the file, and the previous release takes only that on the directory.
    pieces: File,
    label: File,
}

impl Archive {
    /// Fails unless the directory holds a backup that this build reads.
    pub fn open(directory: &Path) -> Result<Self> {
        let (path, shown) = (directory.join(LABEL), directory.display());
        let text = fs::read_to_string(&path)
            .with_context(|| format!("{shown} holds no backup: cannot read {LABEL}"))?;
        let Label { format, cluster } =
            toml::from_str(&text).with_context(|| format!("{} is damaged", path.display()))?;
        ensure!(format == FORMAT, "{shown} has format {format}, and this build reads {FORMAT}");
        let pieces = File::open(directory.join("pieces"))
            .with_context(|| format!("the backup in {shown} is damaged: it has no pieces"))?;
        let label = File::open(&path)?;
        pieces.lock_shared()?;
        label.lock_shared()?;
        Ok(Self { directory: directory.into(), cluster, pieces, label })
    }

    /// Those that were finished, oldest first.
    pub fn cuts(&self) -> Result<Vec<CutName>> {
        let mut cuts = Vec::from_iter(self.list("cuts")?.iter().flat_map(|it| CutName::parse(it)));
        cuts.sort_unstable();
        Ok(cuts)
    }

    /// Reads and checks a cut's manifest.
    pub fn manifest(&self, cut: CutName) -> Result<Manifest> {
        let path = self.directory.join(cut.file());
        let read = || decode(&fs::read(&path)?);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Reads and checks a piece.
    pub fn read(&self, piece: &Piece) -> Result<Bytes> {
        let path = self.path(piece);
        let contents = fs::read(&path)
            .with_context(|| format!("the backup is damaged: cannot read {}", path.display()))?;
        let is_intact = Piece::of(&contents) == *piece;
        ensure!(is_intact, "the backup is damaged: {} fails its checksum", path.display());
        Ok(contents.into())
    }

    pub(super) fn path(&self, piece: &Piece) -> PathBuf {
        self.directory.join("pieces").join(piece.name())
    }

    fn list(&self, folder: &str) -> Result<Vec<String>> {
        names_in(&self.directory.join(folder))
    }
}

fn names_in(directory: &Path) -> Result<Vec<String>> {
    let name = |it: fs::DirEntry| it.file_name().to_string_lossy().into_owned();
    let names = fs::read_dir(directory).and_then(|all| all.map(|it| it.map(name)).collect());
    names.with_context(|| format!("cannot read {}", directory.display()))
}

/// The one command that adds to a backup.
pub struct Writer {
    pub archive: Archive,
    /// The same for each command that writes here from this machine.
    pub id: u64,
    _locks: [File; 2],
}

impl Writer {
    /// Makes the backup if the directory is missing or empty.
    pub fn open(directory: &Path, cluster: u64) -> Result<Self> {
        let (cluster, shown) = (format!("{cluster:016x}"), directory.display());
        let make = |path: &Path| {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(path);
            made.with_context(|| format!("cannot make {}", path.display()))
        };
        make(directory)?;
        let lock = File::open(directory)?;
        lock.try_lock().with_context(|| format!("another command is writing to {shown}"))?;
        if !fs::exists(directory.join(LABEL))? {
            let is_ours = |it: &String| {
                it.starts_with("backup.draft-")
                    || FOLDERS.contains(&it.as_str())
                        && names_in(&directory.join(it)).is_ok_and(|it| it.is_empty())
            };
            let is_empty = names_in(directory)?.iter().all(|it| is_ours(it) || it == "lost+found");
            ensure!(is_empty, "{shown} is not empty, and has no {LABEL}; name a new directory");
            FOLDERS.iter().try_for_each(|it| make(&directory.join(it)))?;
            let label = toml::to_string(&Label { format: FORMAT, cluster: cluster.clone() })?;
            durably::write(&directory.join(LABEL), &label, SECRET)?;
            File::open(directory.join(".."))?.sync_all()?;
        }
        let archive = Archive::open(directory)?;
        archive.pieces.unlock()?;
        archive.label.unlock()?;
        ensure!(archive.cluster == cluster, "{shown} is another cluster's backup; name a new one");
        let file = File::create(directory.join(WRITER_LOCK))?;
        file.try_lock().with_context(|| format!("another command is writing to {shown}"))?;
        FOLDERS.iter().try_for_each(|it| make(&directory.join(it)))?;
        let place = format!("{:?} {:?}", nix::unistd::gethostname(), directory.canonicalize()?);
        Ok(Self { archive, id: certificate::fingerprint(place.as_bytes()), _locks: [lock, file] })
    }

    /// Makes a piece durable. It replaces a damaged one.
    pub fn write(&self, contents: &[u8]) -> Result<Piece> {
        let piece = Piece::of(contents);
        let path = self.archive.path(&piece);
        if !fs::read(&path).is_ok_and(|old| old == contents) {
            durably::write(&path, &contents, SECRET)?;
        }
        Ok(piece)
    }

    /// What has been copied of a log. It only saves work, so a damaged file counts as none.
    pub fn latest(&self, group: HostId) -> Option<Log> {
        decode(&fs::read(self.latest_path(group)).ok()?).ok()
    }

    pub fn set_latest(&self, group: HostId, log: &Log) -> Result<()> {
        durably::write(&self.latest_path(group), &encode(log)?, SECRET)
    }

    /// The next cut copies everything.
    pub fn forget_latest(&self) -> Result<()> {
        self.archive.list("latest")?.iter().try_for_each(|it| self.remove(&format!("latest/{it}")))
    }

    fn latest_path(&self, group: HostId) -> PathBuf {
        self.archive.directory.join(format!("latest/{group}"))
    }

    pub fn finish(&self, manifest: &Manifest, time: SystemTime) -> Result<CutName> {
        let number = self.archive.cuts()?.last().map_or(1, |last| last.number + 1);
        let file = CutName { number, time }.file();
        // A command that was killed may have left a piece whose name is not durable.
        self.archive.pieces.sync_all()?;
        durably::write(&self.archive.directory.join(&file), &encode(manifest)?, SECRET)?;
        Ok(*self.archive.cuts()?.last().context("the cut has vanished")?)
    }

    /// Deletes the cuts from before this time, and then the pieces that no cut has. It keeps the last cut, and the last
    /// that is whole. It reads every manifest, so it waits until a sixteenth of them can go, unless it `is_urgent`.
    /// It also waits while anybody reads.
    pub fn prune(&self, before: SystemTime, is_urgent: bool) -> Result<usize> {
        let cuts = self.archive.cuts()?;
        let is_whole = |cut: &&CutName| self.archive.manifest(**cut).is_ok_and(|it| it.is_whole());
        let mut expired =
            Vec::from_iter(cuts.iter().rev().skip(1).filter(|it| it.time < before).copied());
        if expired.len() * 16 < cuts.len() && !is_urgent || expired.is_empty() {
            return Ok(0);
        }
        let last_whole = cuts.iter().rfind(is_whole);
        expired.retain(|cut| Some(cut) != last_whole);
        let directory = &self.archive.directory;
        // NFS gives an exclusive lock only on a file that is open for writing.
        let locks = [
            File::open(directory.join("pieces"))?,
            File::options().write(true).open(directory.join(LABEL))?,
        ];
        if locks.iter().any(|it| it.try_lock().is_err()) {
            return Ok(0);
        }
        expired.iter().try_for_each(|cut| self.remove(&cut.file()))?;
        File::open(directory.join("cuts"))?.sync_all()?;
        self.delete_unused_pieces().map(|()| expired.len())
    }

    fn delete_unused_pieces(&self) -> Result<()> {
        let mut unused = BTreeSet::from_iter(self.archive.list("pieces")?);
        for cut in self.archive.cuts()? {
            let manifest = self.archive.manifest(cut).context(
                "no room is freed until this cut has expired, or you have mended or deleted its file",
            )?;
            manifest.pieces().for_each(|it| _ = unused.remove(&it.name()));
        }
        unused.iter().try_for_each(|name| self.remove(&format!("pieces/{name}")))
    }

    fn remove(&self, file: &str) -> Result<()> {
        let path = self.archive.directory.join(file);
        fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
    }
}
