//! Reading the whole log in the background, after a start from a restart point.
//!
//! It shows the frames that a recovery from the floor would have shown. All of them were durable, so
//! any flaw is damage. But the start has found all that it needs besides records, and other replicas
//! have those. So the readback shows a *hole* there, and goes on with the next frame that is intact.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{
    Location, Storage,
    disk::{self, Work},
    format::{Identity, Position},
    recovery,
    segments::Segments,
};
use crate::Error;

/// A hole has no contents. It stands for any number of frames.
pub type Frames = Vec<(Location, Option<Bytes>)>;

pub struct Readback {
    /// The first segment that has not been read.
    next: u64,
    /// Where the log ended at the start.
    end: Position,
    is_reading: bool,
    /// Read and not yet taken, of two segments at most.
    frames: VecDeque<(Location, Option<Bytes>)>,
}

impl Readback {
    pub fn new(floor: u64, end: Position) -> Self {
        Self { next: floor, end, is_reading: false, frames: VecDeque::new() }
    }

    pub fn is_over(&self) -> bool {
        self.next > self.end.segment && self.frames.is_empty()
    }

    /// The first segment of which it has yet to show a frame.
    pub fn segment(&self) -> u64 {
        self.frames.front().map_or(self.next, |(location, _)| location.segment)
    }

    /// Whether a frame can be taken, or a read started.
    pub fn has_work(&self) -> bool {
        !self.frames.is_empty() || self.can_read()
    }

    fn can_read(&self) -> bool {
        let is_behind = self.frames.front().is_some_and(|(it, _)| it.segment + 1 < self.next);
        !self.is_reading && !is_behind && self.next <= self.end.segment
    }

    pub fn start_read(&mut self, segments: &Segments) -> Option<Work> {
        self.can_read().then(|| {
            self.is_reading = true;
            let file =
                segments.file(self.next).expect("nothing is released before it is read back");
            let (identity, segment_bytes) = (segments.identity(), segments.segment_bytes());
            let (segment, end) = (self.next, self.end);
            Work::Readback(SegmentRead { identity, file, segment, segment_bytes, end })
        })
    }

    pub fn handle_read(&mut self, frames: Frames) {
        (self.next, self.is_reading) = (self.next + 1, false);
        self.frames.extend(frames);
    }

    pub fn take_frame(&mut self) -> Option<(Location, Option<Bytes>)> {
        self.frames.pop_front()
    }
}

/// One step of a readback, for the disk's thread.
#[derive(Debug)]
pub struct SegmentRead {
    identity: Identity,
    file: u64,
    segment: u64,
    segment_bytes: u32,
    end: Position,
}

impl SegmentRead {
    pub fn execute(&self, storage: &mut impl Storage) -> Result<Frames, Error> {
        let mut buffer = vec![0; self.segment_bytes as usize];
        disk::read_what_is_left(storage, self.file, &mut buffer)?;
        let (buffer, mut frames) = (Bytes::from(buffer), Frames::new());
        let mut next = Some(self.identity.start_of(self.segment));
        while let Some(start) = next {
            let stop =
                recovery::replay(self.identity, start, &buffer, &mut |location, contents| {
                    if location.start() < self.end {
                        frames.push((location, Some(buffer.slice_ref(contents))));
                    }
                });
            let Some(hole) = stop.filter(|&stop| stop < self.end) else { break };
            frames.push((Location { segment: hole.segment, offset: hole.offset, len: 0 }, None));
            next = recovery::frame_after(self.identity, hole, &buffer)
                .filter(|_| !planted!("readback-hides-hole"));
        }
        Ok(frames)
    }
}
