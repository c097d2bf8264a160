//! A disk that can be slow, full or failing, and that can lose what was not synced.
//!
//! Killing a process loses nothing, since its writes stay in the kernel's cache. So before each
//! write, the bytes that it replaces are saved in a journal beside the log, until the file is
//! synced. The journal outlives a kill just as the cache does, and a power loss plays it backwards.
//!
//! Syncs may overlap. Each covers only what was written before it began, and each is delayed by
//! itself, as on a disk that is far away rather than busy.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use amalgam_core::log::Storage;
use amalgam_daemon::Files;

/// What ails a disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ailments {
    pub sync_delay: Duration,
    pub sync_fails: bool,
    pub reads_hang: bool,
    pub full: bool,
}

/// What the threads of one rigged daemon share.
#[derive(Clone, Default)]
pub struct DiskState(Arc<Mutex<Ailments>>);

impl DiskState {
    pub fn ailments(&self) -> MutexGuard<'_, Ailments> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Clone)]
pub struct FaultyDisk {
    files: Files,
    journals: PathBuf,
    state: DiskState,
    /// How many syncs are under way. Whoever changes a journal holds this.
    syncs: Arc<Mutex<usize>>,
}

impl FaultyDisk {
    pub fn new(files: Files, log: &Path, state: DiskState) -> Self {
        Self { files, journals: journals(log), state, syncs: Arc::default() }
    }

    fn syncs(&self) -> MutexGuard<'_, usize> {
        self.syncs.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn journal(&self, file: u64) -> io::Result<Journal> {
        let path = self.journals.join(file.to_string());
        Journal::open(&path).or_else(|_| {
            fs::create_dir_all(&self.journals)?;
            Journal::open(&path)
        })
    }

    fn wait_for_sync(&self) -> io::Result<()> {
        let delay = self.state.ailments().sync_delay;
        thread::sleep(delay);
        match self.state.ailments().sync_fails {
            true => Err(io::Error::from_raw_os_error(nix::libc::EIO)),
            false => Ok(()),
        }
    }
}

impl Storage for FaultyDisk {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.files.list()
    }

    fn create(&mut self, file: u64, len: u64) -> io::Result<()> {
        if self.state.ailments().full && len > 0 {
            return Err(ErrorKind::StorageFull.into());
        }
        self.wait_for_sync()?;
        self.journal(file)?.clear()?;
        self.files.create(file, len)
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.journal(file)?.clear()?;
        self.files.remove(file)
    }

    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        while self.state.ailments().reads_hang {
            thread::sleep(Duration::from_millis(10));
        }
        self.files.read(file, offset, buffer)
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut replaced = vec![0; bytes.len()];
        self.files.read(file, offset, &mut replaced)?;
        let _changing = self.syncs();
        self.journal(file)?.push(offset, &replaced)?;
        self.files.clone().write(file, offset, bytes)
    }

    fn free_bytes(&mut self) -> Option<u64> {
        if self.state.ailments().full { Some(0) } else { self.files.free_bytes() }
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let journal = self.journal(file)?;
        let covered = {
            let mut syncs = self.syncs();
            *syncs += 1;
            journal.word(SIZE)?
        };
        let synced = self.wait_for_sync().and_then(|()| self.files.sync(file));
        let mut syncs = self.syncs();
        *syncs -= 1;
        synced?;
        if *syncs == 0 && covered == journal.word(SIZE)? {
            journal.clear()
        } else {
            journal.set(SYNCED, covered.max(journal.word(SYNCED)?))
        }
    }
}

/// Undoes every write that no sync has covered. The daemon must be dead.
pub fn lose_unsynced(log: &Path) -> io::Result<()> {
    if !journals(log).exists() {
        return Ok(());
    }
    let mut files = Files::open(log)?;
    for (file, _) in files.list()? {
        let journal = Journal::open(&journals(log).join(file.to_string()))?;
        while let Some((offset, replaced)) = journal.pop()? {
            files.write(file, offset, &replaced)?;
        }
    }
    fs::remove_dir_all(journals(log))
}

fn journals(log: &Path) -> PathBuf {
    log.with_extension("unsynced")
}

/// A stack in a file. It starts with its size, which is written last, so that a kill leaves no half
/// entry, and with how much of it is synced. Each entry is bytes, their offset, and their length.
struct Journal(File);

const WORD: u64 = 8;
const SIZE: u64 = 0;
const SYNCED: u64 = WORD;
const ENTRIES: u64 = 2 * WORD;

impl Journal {
    fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    fn push(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let entry = [bytes, &offset.to_le_bytes(), &(bytes.len() as u64).to_le_bytes()].concat();
        let size = self.word(SIZE)?;
        self.0.write_all_at(&entry, ENTRIES + size)?;
        self.set(SIZE, size + entry.len() as u64)
    }

    fn pop(&self) -> io::Result<Option<(u64, Vec<u8>)>> {
        let size = self.word(SIZE)?;
        if size <= self.word(SYNCED)? {
            return Ok(None);
        }
        let (offset, len) =
            (self.word(ENTRIES + size - 2 * WORD)?, self.word(ENTRIES + size - WORD)?);
        let rest = size - 2 * WORD - len;
        let mut bytes = vec![0; len as usize];
        self.0.read_exact_at(&mut bytes, ENTRIES + rest)?;
        self.set(SIZE, rest)?;
        Ok(Some((offset, bytes)))
    }

    fn clear(&self) -> io::Result<()> {
        self.0.write_all_at(&[0; ENTRIES as usize], 0)
    }

    fn set(&self, at: u64, word: u64) -> io::Result<()> {
        self.0.write_all_at(&word.to_le_bytes(), at)
    }

    /// Zero in a new file.
    fn word(&self, at: u64) -> io::Result<u64> {
        let mut word = [0; WORD as usize];
        self.0.read_at(&mut word, at)?;
        Ok(u64::from_le_bytes(word))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kill_keeps_unsynced_writes_and_a_later_power_loss_drops_them() {
        let directory = tempfile::tempdir().unwrap();
        let log = directory.path().join("log");
        let start = || FaultyDisk::new(Files::open(&log).unwrap(), &log, DiskState::default());
        let contents = || {
            let mut bytes = [0; 6];
            start().read(1, 0, &mut bytes).unwrap();
            bytes
        };
        let mut disk = start();
        disk.create(1, 6).unwrap();
        disk.write(1, 0, b"kept").unwrap();
        disk.sync(1).unwrap();
        disk.write(1, 2, b"lost").unwrap();
        start().write(1, 1, b"too").unwrap();
        assert_eq!(&contents(), b"ktoost");

        lose_unsynced(&log).unwrap();
        assert_eq!(&contents(), b"kept\0\0");
    }

    #[test]
    fn a_sync_does_not_cover_what_is_written_while_it_lasts() {
        let directory = tempfile::tempdir().unwrap();
        let (log, state) = (directory.path().join("log"), DiskState::default());
        let mut disk = FaultyDisk::new(Files::open(&log).unwrap(), &log, state.clone());
        disk.create(1, 8).unwrap();
        disk.write(1, 0, b"kept").unwrap();
        let (stall, mut clone) = (state.ailments(), disk.clone());
        let sync = thread::spawn(move || clone.sync(1));
        while *disk.syncs() == 0 {
            thread::yield_now();
        }
        disk.write(1, 4, b"lost").unwrap();
        drop(stall);
        sync.join().unwrap().unwrap();

        lose_unsynced(&log).unwrap();
        let mut bytes = [0; 8];
        disk.read(1, 0, &mut bytes).unwrap();
        assert_eq!(&bytes, b"kept\0\0\0\0");
    }
}
