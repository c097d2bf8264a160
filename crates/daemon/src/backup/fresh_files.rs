//! Storage for a log that is written from front to back, and that nobody uses before it is complete.
//!
//! [`crate::Files`] would write each segment twice, with four fsyncs. This gathers one in memory, and writes it once.

use std::{
    fs::File,
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use amalgam_core::log::{ERASE_MARKER, Storage};
use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};

use crate::disk;

pub struct FreshFiles {
    directory: PathBuf,
    /// The file that `contents` is for.
    open: Option<u64>,
    contents: Vec<u8>,
}

impl FreshFiles {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), open: None, contents: Vec::new() }
    }

    /// Only now is anything sure to be durable.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_out()?;
        File::open(&self.directory)?.sync_all()
    }

    fn write_out(&mut self) -> io::Result<()> {
        let Some(number) = self.open.take() else { return Ok(()) };
        let path = disk::path(&self.directory, number);
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(&self.contents)?;
        file.sync_all()?;
        // The kernel caches a long write as one unit, and would write all of that for each later force.
        Ok(posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED)?)
    }
}

impl Storage for FreshFiles {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        disk::list(&self.directory)
    }

    fn create(&mut self, file: u64, len: u64) -> io::Result<()> {
        self.write_out()?;
        self.open = Some(file).filter(|&it| it != ERASE_MARKER);
        self.contents.clear();
        self.contents.resize(len as usize, 0);
        Ok(())
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        if file == ERASE_MARKER { Ok(()) } else { Err(ErrorKind::Unsupported.into()) }
    }

    fn read(&mut self, _file: u64, _offset: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let place = self.contents.get_mut(offset as usize..offset as usize + bytes.len());
        place
            .filter(|_| self.open == Some(file))
            .ok_or(ErrorKind::Unsupported)?
            .copy_from_slice(bytes);
        Ok(())
    }

    fn free_bytes(&mut self) -> Option<u64> {
        None
    }

    fn sync(&mut self, _file: u64) -> io::Result<()> {
        Ok(())
    }
}
