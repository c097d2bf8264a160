//! Disk work that failed for lack of space, and is tried again until there is room.
//!
//! A copy-on-write file system, such as btrfs or ZFS, needs free space even to overwrite a file. A retry
//! writes all of its bytes again before it syncs, so it does not rely on what the failed attempt left in
//! the page cache. To the rest of the log, the work simply takes long.

use std::time::Duration;

use super::disk::Work;
use amalgam_wire::Time;

/// How long the log leaves a full disk alone.
pub const FULL_DISK_RETRY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Retries {
    waiting: Vec<Work>,
    due: Time,
    is_disk_full: bool,
}

impl Retries {
    pub fn push(&mut self, now: Time, work: Work) {
        if self.waiting.is_empty() {
            self.due = now + FULL_DISK_RETRY;
        }
        self.waiting.push(work);
        self.is_disk_full = true;
    }

    /// Says that some work which writes has ended, and needs no retry.
    pub fn note_done(&mut self) {
        self.is_disk_full = !self.waiting.is_empty();
    }

    /// True from a failed write until one ends and none waits.
    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    pub fn due_at(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.due)
    }

    pub fn pop_due(&mut self, now: Time) -> Option<Work> {
        self.waiting.pop_if(|_| self.due <= now)
    }
}
