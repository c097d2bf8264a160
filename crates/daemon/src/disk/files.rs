//! The log's storage, as files in a directory.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::fd::AsRawFd,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread::{self, ThreadId},
};

use amalgam_core::log::{ERASE_MARKER, Storage};
use nix::{
    errno::Errno,
    fcntl::{PosixFadviseAdvice::POSIX_FADV_RANDOM, posix_fadvise},
    libc,
    sys::statvfs::statvfs,
};
use rustc_hash::FxHashMap;

use super::wreck;
use crate::open_files::outwait_shortage;

/// A file gets its real name only once it is written in full.
const UNFINISHED: &str = "unfinished";

/// A new file goes to the disk in steps, so that forces get in between.
const FILL_STEP_BYTES: u64 = 256 << 10;

/// Linux reports a failed write once to each handle. If threads shared one, an fsync could succeed
/// because another had taken its error.
///
/// A handle is kept only from a write to its sync, which must see that write's failure. So their
/// number does not grow with the log.
type Handles = FxHashMap<(u64, ThreadId), Arc<File>>;

/// The files `N.segment` of one directory. Clones share them, and may work at the same time.
#[derive(Clone, Debug)]
pub struct Files {
    directory: PathBuf,
    open: Arc<Mutex<Handles>>,
}

impl Files {
    /// Makes the directory if there is none.
    pub fn open(directory: &Path) -> io::Result<Self> {
        if !directory.exists() {
            DirBuilder::new().mode(0o700).create(directory)?;
            File::open(directory.join(".."))?.sync_all()?;
        }
        Ok(Self { directory: directory.to_owned(), open: Arc::default() })
    }

    fn path(&self, file: u64) -> PathBuf {
        path(&self.directory, file)
    }

    fn handles(&self) -> MutexGuard<'_, Handles> {
        self.open.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn handle(&self, file: u64) -> io::Result<Arc<File>> {
        let key = (file, thread::current().id());
        if let Some(handle) = self.handles().get(&key) {
            return Ok(handle.clone());
        }
        let path = self.path(file);
        let handle =
            Arc::new(outwait_shortage(|| File::options().read(true).write(true).open(&path))?);
        self.handles().insert(key, handle.clone());
        Ok(handle)
    }

    fn close(&self, file: u64) {
        self.handles().retain(|&(other, _), _| other != file);
    }

    /// A handle whose writes pass the cache by, and are durable when they end. It holds a lock, which
    /// the kernel keeps for as long as such a write lasts, even if this process is killed.
    pub(super) fn open_direct(&self, file: u64) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC);
        let handle = outwait_shortage(|| options.open(self.path(file)))?;
        handle.lock_shared().map(|()| handle)
    }

    /// Waits for the direct writes of an earlier run, which must not land behind recovery's back.
    pub(crate) fn outwait_last_run(&mut self) -> io::Result<()> {
        self.list()?.into_iter().try_for_each(|(file, _)| File::open(self.path(file))?.lock())
    }

    fn unlink(&mut self, file: u64) -> io::Result<()> {
        self.close(file);
        if file != ERASE_MARKER && self.path(ERASE_MARKER).exists() {
            wreck::keep(&self.path(file))
        } else {
            fs::remove_file(self.path(file))
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        outwait_shortage(|| File::open(&self.directory))?.sync_all()
    }
}

impl Storage for Files {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        let files = list(&self.directory)?;
        // A run that was killed may have left a name that is not yet durable.
        self.sync_directory()?;
        Ok(files)
    }

    fn create(&mut self, file: u64, len: u64) -> io::Result<()> {
        let unfinished = self.directory.join(UNFINISHED);
        let made = outwait_shortage(|| {
            fill(&unfinished, len).and_then(|()| fs::rename(&unfinished, self.path(file)))
        });
        if let Err(error) = made {
            let _ = fs::remove_file(unfinished);
            return Err(error);
        }
        self.close(file);
        self.sync_directory()
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.unlink(file)?;
        self.sync_directory()
    }

    fn remove_all(&mut self, files: &[u64]) -> io::Result<()> {
        for &file in files {
            match self.unlink(file) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        self.sync_directory()
    }

    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let handle = outwait_shortage(|| File::open(self.path(file)))?;
        // Reading ahead could cache a label as one unit with pages that forces write directly. If the label
        // were written during such a force, the kernel would report an error.
        _ = posix_fadvise(&handle, 0, 0, POSIX_FADV_RANDOM);
        outwait_shortage(|| handle.read_exact_at(buffer, offset)).map_err(as_loss)
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let handle = self.handle(file)?;
        outwait_shortage(|| handle.write_all_at(bytes, offset)).map_err(as_loss)
    }

    fn free_bytes(&mut self) -> Option<u64> {
        let space = statvfs(&self.directory).ok().filter(|it| it.blocks() > 0)?;
        Some(space.blocks_available().saturating_mul(space.fragment_size()))
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let handle = self.handle(file)?;
        self.handles().remove(&(file, thread::current().id()));
        handle.sync_data()
    }
}

/// Tells the core which failures of a read mean that the bytes are gone: those of a bad sector, and
/// of a file system's own checksums. Any other, such as a lack of open files, says nothing of them.
pub(crate) fn as_loss(error: io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN) => {
            io::Error::new(ErrorKind::InvalidData, error)
        }
        _ => error,
    }
}

pub(crate) fn path(directory: &Path, file: u64) -> PathBuf {
    directory.join(format!("{file:08}.segment"))
}

pub(crate) fn list(directory: &Path) -> io::Result<Vec<(u64, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_suffix(".segment")?.parse().ok());
        if let Some(number) = number {
            files.push((number, entry.metadata()?.len()));
        }
    }
    files.sort_unstable();
    Ok(files)
}

/// Writes real zeros. Space that is only reserved costs a journal commit at each first write to it.
/// A page at a time, because the kernel caches a longer write as one unit, and writes it as one.
fn fill(path: &Path, len: u64) -> io::Result<()> {
    let zeros = [0; 4096];
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    for offset in (0..len).step_by(zeros.len()) {
        if offset > 0 && offset.is_multiple_of(FILL_STEP_BYTES) {
            write_out(&file)?;
        }
        file.write_all(&zeros[..zeros.len().min((len - offset) as usize)])?;
    }
    file.sync_all()
}

/// Hands the disk what the cache holds, and waits. Unlike an fsync, it costs no journal commit.
fn write_out(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes numbers alone.
    #[allow(unsafe_code)]
    let result = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) };
    match Errno::result(result) {
        Ok(_) | Err(Errno::ENOSYS | Errno::EPERM) => Ok(()),
        Err(errno) => Err(errno.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_log_keeps_no_files_open() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::open(directory.path()).unwrap();
        for file in 1..=10 {
            files.create(file, 8).unwrap();
            files.write(file, 0, b"label").unwrap();
            files.sync(file).unwrap();
            files.read(file, 0, &mut [0; 8]).unwrap();
        }
        assert!(files.handles().is_empty());
    }

    #[test]
    fn a_bad_sector_is_a_loss_and_a_lack_of_open_files_is_not() {
        let is_loss =
            |errno| as_loss(io::Error::from_raw_os_error(errno)).kind() == ErrorKind::InvalidData;
        assert_eq!([libc::EIO, libc::EMFILE, libc::ENOMEM].map(is_loss), [true, false, false]);
    }
}
