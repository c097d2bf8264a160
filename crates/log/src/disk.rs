//! What the log asks of a disk. Requests that are under way together never depend on each other,
//! so the driver may execute them in any order, and on any thread.

use std::io;

use bytes::Bytes;

use super::{
    Location, PAGE_BYTES,
    format::{Header, Identity, Label, Position},
    readback::{Frames, SegmentRead},
};
use crate::Error;

/// Frames this close to each other are fetched with one read.
const READ_GAP_BYTES_MAX: u32 = 1024;

/// How a read fails if the page is unreadable, the file is missing, or it has been cut short.
const LOSSES: [io::ErrorKind; 3] =
    [io::ErrorKind::InvalidData, io::ErrorKind::NotFound, io::ErrorKind::UnexpectedEof];

/// A directory of numbered files: all that the log needs of a disk. That a file exists, or does
/// not, outlives a power loss once `create` or `remove` returns, and its bytes once `sync` does.
pub trait Storage {
    /// The number and length of every file.
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>>;
    /// Makes a file of zeros, written in full and synced. A full disk is `StorageFull`.
    fn create(&mut self, file: u64, len: u64) -> io::Result<()>;
    /// Deletes a file. Its number may be used again.
    fn remove(&mut self, file: u64) -> io::Result<()>;
    /// Deletes those of these files that exist. A power loss meanwhile may leave any of them.
    fn remove_all(&mut self, files: &[u64]) -> io::Result<()> {
        files.iter().try_for_each(|&file| remove_if_present(self, file))
    }
    /// Fills `buffer` from within a file. Bytes that the disk has lost are `InvalidData`.
    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Overwrites bytes within a file. If the disk has lost the rest of a page, that may be `InvalidData`.
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes a file's bytes durable.
    fn sync(&mut self, file: u64) -> io::Result<()>;
    /// About how much room the disk has for more files, if that is known.
    fn free_bytes(&mut self) -> Option<u64> {
        None
    }
}

/// Work for a disk thread.
#[derive(Debug)]
pub struct DiskRequest(pub(super) Work);

/// What became of a [`DiskRequest`].
#[derive(Debug)]
pub struct DiskReply(pub(super) Result<Done, Error>);

/// Bytes to be made durable. Nothing of the log follows them in their file, whose label may be written meanwhile.
#[derive(Debug)]
pub struct Force {
    /// The file's number.
    pub file: u64,
    /// Where in it.
    pub offset: u32,
    /// What to write there.
    pub bytes: Bytes,
    /// So many of those are frames. The rest is an end mark, which the next force overwrites.
    pub frame_bytes: usize,
    /// Another file that gets the same bytes at the same offset.
    pub mirror: Option<u64>,
}

impl Force {
    fn execute(&self, storage: &mut impl Storage) -> io::Result<Done> {
        let mut files = [self.file].into_iter().chain(self.mirror);
        files.clone().try_for_each(|file| storage.write(file, self.offset.into(), &self.bytes))?;
        files.try_for_each(|file| storage.sync(file))?;
        Ok(self.done())
    }

    fn done(&self) -> Done {
        Done::Forced { offset: self.offset, copies: 1 + u8::from(self.mirror.is_some()) }
    }

    /// For a driver that has done the work in its own way.
    pub fn reply(self, result: io::Result<()>) -> DiskReply {
        let result = result.map(|()| self.done()).map_err(Error::from);
        Work::Force(self).reply(result)
    }
}

#[derive(Debug)]
pub(super) enum Work {
    Force(Force),
    // The label is written to the mirror once the force is durable.
    Seal { force: Force, label: Box<Label> },
    Read { token: u64, oldest_segment: u64, identity: Identity, frames: Vec<Source> },
    Readback(SegmentRead),
    Create { file: u64, label: Label, is_vacant: bool },
    Relabel { file: u64, label: Label, is_vacant: bool },
    // Forces go on meanwhile in the files that are `in_use`.
    Mark { in_use: Vec<(u64, Label)>, spare: Option<Box<(u64, Label)>> },
    Remove { files: Vec<u64> },
    Measure,
    // Drivers only execute this as it is. It may be either copy of a force, or both.
    Retry(Box<Work>),
}

#[derive(Debug)]
pub(super) enum Done {
    Forced { offset: u32, copies: u8 },
    Read { token: u64, oldest_segment: u64, frames: Vec<Bytes> },
    ReadBack(Frames),
    Labelled { file: u64, label: Label, free_bytes: Option<u64> },
    NoSpace { free_bytes: Option<u64> },
    // It failed for lack of space, and must be done again.
    Refused(Box<Work>),
    Removed { files: u64 },
    Measured { free_bytes: Option<u64> },
}

/// Where a read finds a frame.
#[derive(Debug)]
pub(super) enum Source {
    Memory(Bytes),
    File(u64, Location),
}

impl DiskRequest {
    /// Whether this is anything but a force. Such work may take long, and belongs on a thread that
    /// commits do not wait for.
    pub fn is_background(&self) -> bool {
        let work = if let Work::Retry(work) = &self.0 { work } else { &self.0 };
        !matches!(work, Work::Force(_) | Work::Seal { .. })
    }

    /// Whether this is a step of the readback that follows a start.
    pub fn is_readback(&self) -> bool {
        matches!(self.0, Work::Readback(_))
    }

    /// Makes the second copy of a force a request of its own, so that neither has to wait for the other.
    pub fn split_off_mirror(&mut self) -> Option<Force> {
        let Work::Force(force) = &mut self.0 else { return None };
        Some(Force { file: force.mirror.take()?, bytes: force.bytes.clone(), ..*force })
    }

    /// The force, if this is one and no more.
    pub fn into_force(self) -> Result<Force, Self> {
        match self.0 {
            Work::Force(force) => Ok(force),
            other => Err(Self(other)),
        }
    }

    /// Does the work.
    pub fn execute(self, storage: &mut impl Storage) -> DiskReply {
        let result = self.0.execute(storage);
        self.0.reply(result)
    }
}

impl From<Force> for DiskRequest {
    fn from(force: Force) -> Self {
        Self(Work::Force(force))
    }
}

impl Work {
    fn reply(self, result: Result<Done, Error>) -> DiskReply {
        DiskReply(match result {
            Err(Error::Disk(error)) if is_full(&error) => Ok(Done::Refused(match self {
                Self::Retry(work) => work,
                work => Box::new(work),
            })),
            other => other,
        })
    }

    fn execute(&self, storage: &mut impl Storage) -> Result<Done, Error> {
        Ok(match *self {
            Self::Force(ref force) => force.execute(storage)?,
            Self::Seal { ref force, ref label } => {
                let next = force.mirror.expect("the next segment's file is the mirror");
                let done = force.execute(storage)?;
                write_durably(storage, next, 0, &label.encode())?;
                done
            }
            Self::Read { token, oldest_segment, identity, ref frames } => {
                Done::Read { token, oldest_segment, frames: read(storage, identity, frames)? }
            }
            Self::Readback(ref read) => Done::ReadBack(read.execute(storage)?),
            Self::Create { file, label, is_vacant } => {
                match create(storage, file, label, is_vacant) {
                    Ok(()) => Done::Labelled { file, label, free_bytes: storage.free_bytes() },
                    Err(error) if is_full(&error) => {
                        Done::NoSpace { free_bytes: storage.free_bytes() }
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            Self::Relabel { file, label, is_vacant } => {
                write_durably(storage, file, 0, &label.encode_for_spare(is_vacant))?;
                Done::Labelled { file, label, free_bytes: storage.free_bytes() }
            }
            Self::Mark { ref in_use, ref spare } => {
                for &(file, label) in in_use {
                    match storage.write(file, 0, &label.encode()) {
                        // The rest of its page is unreadable. A start sees that, and others name the end.
                        Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                        result => result?,
                    }
                    storage.sync(file)?;
                }
                let relabel = |(file, label)| Self::Relabel { file, label, is_vacant: false };
                spare.as_deref().copied().map_or(Self::Measure, relabel).execute(storage)?
            }
            Self::Retry(ref work) => work.execute(storage)?,
            Self::Measure => Done::Measured { free_bytes: storage.free_bytes() },
            Self::Remove { ref files } => {
                storage.remove_all(files)?;
                Done::Removed { files: files.len() as u64 }
            }
        })
    }
}

/// Whether an operation failed for lack of space or quota, and may succeed later.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub(super) fn remove_if_present(
    storage: &mut (impl Storage + ?Sized),
    file: u64,
) -> io::Result<()> {
    match storage.remove(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(super) fn create(
    storage: &mut impl Storage,
    file: u64,
    label: Label,
    is_vacant: bool,
) -> io::Result<()> {
    create_blank(storage, file, label.segment_bytes)?;
    let labelled = write_durably(storage, file, 0, &label.encode_for_spare(is_vacant));
    remove_if_full(storage, file, labelled)
}

pub(super) fn create_blank(storage: &mut impl Storage, file: u64, len: u32) -> io::Result<()> {
    let created = storage.create(file, len.into());
    remove_if_full(storage, file, created)
}

/// A file that the disk had no room to finish is not left behind.
fn remove_if_full(storage: &mut impl Storage, file: u64, result: io::Result<()>) -> io::Result<()> {
    if result.as_ref().is_err_and(is_full) {
        remove_if_present(storage, file)?;
    }
    result
}

pub(super) fn write_durably(
    storage: &mut impl Storage,
    file: u64,
    offset: u32,
    bytes: &[u8],
) -> io::Result<()> {
    storage.write(file, offset.into(), bytes)?;
    storage
        .sync(file)
        .or_else(|error| if planted!("failed-fsync-ignored") { Ok(()) } else { Err(error) })
}

/// Like [`Storage::read`], but zeros stand in for the pages that the disk has lost, so that their
/// frames fail their checks like any that are damaged. Returns the offsets of those pages.
pub(super) fn read_what_is_left(
    storage: &mut impl Storage,
    file: u64,
    buffer: &mut [u8],
) -> io::Result<Vec<u32>> {
    let mut is_lost =
        |offset: u32, buffer: &mut [u8]| match storage.read(file, offset.into(), buffer) {
            Err(error) if LOSSES.contains(&error.kind()) && !planted!("bad-sector-stops-start") => {
                Ok(true)
            }
            result => result.map(|()| false),
        };
    let mut lost = Vec::new();
    if is_lost(0, buffer)? {
        let offsets = (0..).step_by(PAGE_BYTES as usize);
        for (page, offset) in buffer.chunks_mut(PAGE_BYTES as usize).zip(offsets) {
            if is_lost(offset, page)? {
                page.fill(0);
                lost.push(offset);
            }
        }
    }
    Ok(lost)
}

fn read(
    storage: &mut impl Storage,
    identity: Identity,
    sources: &[Source],
) -> Result<Vec<Bytes>, Error> {
    let mut frames = Vec::with_capacity(sources.len());
    for run in sources.chunk_by(are_close) {
        let (file, start, end) = match (&run[0], &run[run.len() - 1]) {
            (Source::File(file, first), Source::File(_, last)) => {
                (*file, first.offset, last.end_offset())
            }
            _ => (0, 0, 0),
        };
        let mut buffer = vec![0; (end - start) as usize];
        if !buffer.is_empty() {
            storage.read(file, start.into(), &mut buffer)?;
        }
        let buffer = Bytes::from(buffer);
        for source in run {
            frames.push(match source {
                Source::Memory(frame) => frame.clone(),
                Source::File(_, at) => {
                    verify(identity, *at, buffer.slice((at.offset - start) as usize..))?
                }
            });
        }
    }
    Ok(frames)
}

fn are_close(first: &Source, second: &Source) -> bool {
    let (Source::File(_, first), Source::File(_, second)) = (first, second) else { return false };
    first.segment == second.segment
        && (first.offset + 1..=first.end_offset() + READ_GAP_BYTES_MAX).contains(&second.offset)
}

fn verify(identity: Identity, location: Location, bytes: Bytes) -> Result<Bytes, Error> {
    let place @ Position { segment, offset } = location.start();
    Header::decode(identity, place, &bytes)
        .and_then(|header| header.contents(&bytes))
        .map(|contents| bytes.slice_ref(contents))
        .ok_or_else(|| Error::Damaged(format!("bad checksum in segment {segment} at {offset}")))
}
