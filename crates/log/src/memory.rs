//! A disk in memory that misbehaves on request, for tests and the simulator.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::Storage;

const SECTOR_BYTES: usize = 512;
const ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];

type Sector = Arc<[u8; SECTOR_BYTES]>;

/// A disk whose sectors are written whole or not at all. A clone is a backup, unsynced writes
/// included; it is cheap, and zeros take no memory.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage {
    files: BTreeMap<u64, File>,
    capacity_bytes: Option<u64>,
    hides_capacity: bool,
    copies_on_write: bool,
    operations: u64,
    bytes_read: u64,
    failing_operation: Option<u64>,
}

#[derive(Clone, Debug, Default)]
struct File {
    len: u64,
    /// What a read sees. Sectors that were never anything but zeros are left out.
    sectors: BTreeMap<usize, Sector>,
    unsynced: BTreeMap<usize, Unsynced>,
    /// These fail every read, until they are written in full.
    unreadable: BTreeSet<usize>,
}

#[derive(Clone, Debug, Default)]
struct Unsynced {
    /// What a power loss may bring back.
    earlier: Vec<Sector>,
    /// As in Linux, a failed sync leaves the sector readable, but later syncs skip it.
    abandoned: bool,
}

impl MemoryStorage {
    /// An empty disk of unlimited size.
    pub fn new() -> Self {
        Self::default()
    }

    /// Loses power. Depending on the seed, none, some or all of the unsynced sectors survive.
    pub fn power_loss(&mut self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let loss = [0.0, 0.1, 0.5, 1.0][rng.random_range(0..4)];
        for file in self.files.values_mut() {
            for (index, Unsynced { mut earlier, .. }) in std::mem::take(&mut file.unsynced) {
                if rng.random_bool(loss) {
                    let survivor = earlier.swap_remove(rng.random_range(0..earlier.len()));
                    file.sectors.insert(index, survivor);
                }
            }
        }
    }

    /// Limits the total length of the files, from the next `create` on. `None` lifts the limit.
    pub fn set_capacity(&mut self, bytes: Option<u64>) {
        self.capacity_bytes = bytes;
    }

    /// Makes that limit a user's quota, which does not show in the room that the disk says it has.
    pub fn hide_capacity(&mut self) {
        self.hides_capacity = true;
    }

    /// From now on it needs free space even to overwrite, as btrfs does. While it has none, some writes
    /// fail half done, and the others fail at their sync.
    pub fn copy_on_write(&mut self) {
        self.copies_on_write = true;
    }

    fn check_room_to_overwrite(&self) -> io::Result<()> {
        let is_full = self.copies_on_write
            && self.capacity_bytes.is_some_and(|bytes| bytes <= self.used_bytes());
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    /// The total length of the files.
    pub fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.len).sum()
    }

    /// Lets this many operations succeed, and the one after them fail half done. `None` calls it off.
    pub fn fail_after(&mut self, operations: Option<u64>) {
        self.failing_operation = operations.map(|count| self.operations + count);
    }

    /// How many operations there have been.
    pub fn operations(&self) -> u64 {
        self.operations
    }

    /// How much has been read.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Flips one bit for good.
    pub fn flip_bit(&mut self, file: u64, offset: u64, bit: u8) {
        if let Some(file) = self.files.get_mut(&file) {
            let index = offset as usize / SECTOR_BYTES;
            let sector = file.sectors.entry(index).or_insert_with(|| Arc::new(ZEROS));
            Arc::make_mut(sector)[offset as usize % SECTOR_BYTES] ^= 1 << bit;
        }
    }

    /// Flips a bit in some sector that has been written, if there is one.
    pub fn flip_random_bit(&mut self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let written = self.files.iter().flat_map(|(&number, file)| {
            file.sectors.keys().map(move |index| (number, index * SECTOR_BYTES))
        });
        if let Some((file, start)) = written.choose(&mut rng) {
            let offset = start + rng.random_range(0..SECTOR_BYTES);
            self.flip_bit(file, offset as u64, rng.random_range(0..8));
        }
    }

    /// Makes the sector at this offset unreadable.
    pub fn lose_sector(&mut self, file: u64, offset: u64) {
        if let Some(file) = self.files.get_mut(&file) {
            file.unreadable.insert(offset as usize / SECTOR_BYTES);
        }
    }

    /// Cuts a file short.
    pub fn truncate(&mut self, file: u64, len: u64) {
        if let Some(file) = self.files.get_mut(&file) {
            file.len = file.len.min(len);
        }
    }

    /// Counts an operation, and says whether it is the one to fail.
    fn operate(&mut self) -> io::Result<()> {
        let fails = self.failing_operation == Some(self.operations);
        self.operations += 1;
        if fails { Err(io::Error::other("injected failure")) } else { Ok(()) }
    }

    fn file(&mut self, file: u64, end: u64) -> io::Result<&mut File> {
        let file = self.files.get_mut(&file).ok_or(io::ErrorKind::NotFound)?;
        if end > file.len { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(file) }
    }
}

/// Splits a transfer at sector boundaries: the sector, the range in it, and that in the buffer.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + len);
    (start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(move |index| {
        let base = index * SECTOR_BYTES;
        let (from, to) = (start.max(base), end.min(base + SECTOR_BYTES));
        (index, from - base..to - base, from - start..to - start)
    })
}

impl Storage for MemoryStorage {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        self.operate()?;
        Ok(self.files.iter().map(|(&number, file)| (number, file.len)).collect())
    }

    fn create(&mut self, file: u64, len: u64) -> io::Result<()> {
        let result = self.operate();
        if self.files.contains_key(&file) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let room = self.capacity_bytes.map_or(len, |bytes| bytes.saturating_sub(self.used_bytes()));
        let written = room.min(if result.is_ok() { len } else { len / 2 });
        self.files.insert(file, File { len: written, ..File::default() });
        result.and(if room < len { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) })
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        self.operate()?;
        self.files.remove(&file).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.operate()?;
        self.bytes_read += buffer.len() as u64;
        let file = self.file(file, offset + buffer.len() as u64)?;
        for (index, in_sector, in_buffer) in pieces(offset, buffer.len()) {
            if file.unreadable.contains(&index) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let sector = file.sectors.get(&index).map_or(&ZEROS, |sector| sector);
            buffer[in_buffer].copy_from_slice(&sector[in_sector]);
        }
        Ok(())
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut result = self.operate();
        if self.operations.is_multiple_of(2) {
            result = result.and(self.check_room_to_overwrite());
        }
        let file = self.file(file, offset + bytes.len() as u64)?;
        let sectors = pieces(offset, bytes.len()).count();
        let written = if result.is_ok() { sectors } else { sectors / 2 };
        for (index, in_sector, in_buffer) in pieces(offset, bytes.len()).take(written) {
            let piece = &bytes[in_buffer];
            if piece.len() == SECTOR_BYTES {
                file.unreadable.remove(&index);
            }
            if !file.sectors.contains_key(&index) && piece == &ZEROS[..piece.len()] {
                continue;
            }
            let sector = file.sectors.entry(index).or_insert_with(|| Arc::new(ZEROS));
            let unsynced = file.unsynced.entry(index).or_default();
            unsynced.earlier.push(sector.clone());
            unsynced.abandoned = false;
            Arc::make_mut(sector)[in_sector].copy_from_slice(piece);
        }
        result
    }

    fn free_bytes(&mut self) -> Option<u64> {
        let capacity_bytes = if self.hides_capacity { Some(1 << 40) } else { self.capacity_bytes };
        capacity_bytes.map(|bytes| bytes.saturating_sub(self.used_bytes()))
    }

    fn sync(&mut self, file: u64) -> io::Result<()> {
        let result = self.operate().and(self.check_room_to_overwrite());
        self.file(file, 0)?.unsynced.retain(|_, sector| {
            sector.abandoned |= result.is_err();
            sector.abandoned
        });
        result
    }
}
