//! The shared log on one disk: checksummed frames in segments that are reused, and one fsync for
//! all who wait. It does not know what the frames hold.
#![allow(unused_variables)]

use std::io;

use bytes::Bytes;

use crate::{Config, Fatal, Outbox, Time};

/// A directory of numbered files: all that the log needs of a disk. The existence of a file
/// outlives a power loss once `create` returns, and its bytes once `sync` does.
pub trait Storage {
    /// The number and length of every file.
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>>;
    /// Makes a file of zeros, written in full and synced. A full disk is `StorageFull`.
    fn create(&mut self, file: u64, len: u64) -> io::Result<()>;
    /// Deletes a file.
    fn remove(&mut self, file: u64) -> io::Result<()>;
    /// Fills `buffer` from within a file.
    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Overwrites bytes within a file.
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Makes a file's bytes durable.
    fn sync(&mut self, file: u64) -> io::Result<()>;
}

/// Work for the disk thread.
#[derive(Debug)]
pub enum DiskRequest {}

impl DiskRequest {
    /// Does the work.
    pub fn execute(self, storage: &mut impl Storage) -> DiskReply {
        match self {}
    }
}

/// What became of a [`DiskRequest`].
#[derive(Debug)]
pub enum DiskReply {}

/// Where a frame is. Later frames compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    /// Segments are numbered in order of use, and no number returns.
    pub segment: u64,
    /// Within the segment.
    pub offset: u32,
    /// Of the frame's contents.
    pub len: u32,
}

/// What recovery found.
#[derive(Debug, PartialEq)]
pub enum Condition {
    /// No log at all.
    Empty,
    /// Every frame up to a torn tail.
    Sound,
    /// Frames are missing before the tail. The log is left as it is until [`SharedLog::erase`].
    Damaged(String),
}

/// What the log reports.
#[derive(Debug)]
pub enum LogEvent {
    /// Every frame up to and including this one is durable.
    Synced(Location),
    /// The frames that were asked for under this token, in that order, checksums verified.
    Read(u64, Vec<Bytes>),
}

/// The log. A crash leaves a prefix of the frames, with all that were synced.
pub struct SharedLog {}

impl SharedLog {
    /// Reads the whole log, showing each frame to `visit` in order, and makes what it found durable.
    pub fn recover(
        config: &Config,
        storage: &mut impl Storage,
        visit: impl FnMut(Location, Bytes),
    ) -> Result<(Self, Condition), Fatal> {
        todo!()
    }

    /// Throws away whatever the disk holds, and starts a log whose first frames are `frames`,
    /// durably. A crash meanwhile leaves a log that is empty, damaged or complete.
    pub fn erase(
        config: &Config,
        storage: &mut impl Storage,
        frames: &[Bytes],
    ) -> Result<(Self, Vec<Location>), Fatal> {
        todo!()
    }

    /// The longest frame that [`Self::append`] takes: nearly a segment.
    pub fn frame_bytes_max(&self) -> usize {
        todo!()
    }

    /// Appends a frame. It reaches the disk with the next sync; on a full disk it waits in memory.
    pub fn append(&mut self, frame: &[u8]) -> Location {
        todo!()
    }

    /// Asks for all frames so far to become durable. [`LogEvent::Synced`] follows.
    pub fn sync(&mut self) {
        todo!()
    }

    /// Reads frames, synced or not, of segments that are not released. [`LogEvent::Read`] follows.
    pub fn read(&mut self, token: u64, frames: Vec<Location>) {
        todo!()
    }

    /// The segments in use; the last is being written.
    pub fn segments(&self) -> std::ops::RangeInclusive<u64> {
        todo!()
    }

    /// Gives up the segments below this one. They are reused once all frames appended so far are
    /// durable and all reads asked so far are done; until then a crash may bring them back.
    pub fn release_below(&mut self, segment: u64) {
        todo!()
    }

    /// The disk has refused more room, so the log is living on its reserve.
    pub fn is_short_of_space(&self) -> bool {
        todo!()
    }

    /// Bytes appended and not yet durable.
    pub fn backlog_bytes(&self) -> usize {
        todo!()
    }

    /// Takes the disk's answer.
    pub fn handle_disk(&mut self, now: Time, reply: DiskReply, out: &mut Outbox) {
        todo!()
    }

    /// Starts whatever disk work is due. Called at the end of every turn.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        todo!()
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<LogEvent> {
        todo!()
    }

    /// When [`Self::flush`] must be called at the latest.
    pub fn wake_at(&self) -> Option<Time> {
        todo!()
    }
}
