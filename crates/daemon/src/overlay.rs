//! A log whose files stay as they are, while what is written to them is kept in memory.
//!
//! Recovery may mend the last segment from its mirror, and later reads must find it mended.

use std::{collections::BTreeMap, io, path::Path};

use amalgam_core::log::Storage;

use crate::examine::ReadOnly;

pub struct Overlay {
    files: ReadOnly,
    /// For each file, the offset and the bytes of every write, in order.
    writes: BTreeMap<u64, Vec<(usize, Vec<u8>)>>,
}

impl Overlay {
    pub fn new(directory: &Path) -> Self {
        Self { files: ReadOnly::new(directory), writes: BTreeMap::new() }
    }
}

impl Storage for Overlay {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.files.list()
    }

    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + buffer.len());
        let writes = self.writes.get(&file).map_or(&[][..], Vec::as_slice);
        // What was written over may be unreadable, or its file missing.
        if !writes.iter().any(|(at, bytes)| *at <= start && end <= at + bytes.len()) {
            self.files.read(file, offset, buffer)?;
        }
        for (at, bytes) in writes {
            let (from, to) = (start.max(*at), end.min(at + bytes.len()));
            if from < to {
                buffer[from - start..to - start].copy_from_slice(&bytes[from - at..to - at]);
            }
        }
        Ok(())
    }

    fn create(&mut self, file: u64, len: u64) -> io::Result<()> {
        self.writes.insert(file, vec![(0, vec![0; len as usize])]);
        Ok(())
    }

    fn remove(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writes.entry(file).or_default().push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    fn sync(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }
}
