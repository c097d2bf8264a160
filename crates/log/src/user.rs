//! What the log needs from its user, and how it fails.

use std::{io, time::Duration};

use crate::DiskRequest;

/// A log's settings.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The version that new labels name. A release that does not read it refuses the log.
    pub format: u32,
    /// Names the cluster in every label. A log of another cluster is refused.
    pub cluster: u64,
    /// Keys the headers of a new log, so that no stored value passes for one.
    pub salt: u64,
    /// The size of each file of a new log.
    pub segment_bytes: u32,
    /// The least time between the starts of two forces.
    pub force_pace: Duration,
    /// Whether each force is also written to a second file, so that it outlives the loss of either.
    pub is_mirrored: bool,
}

/// Why a log cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An operation of the [`Storage`](crate::Storage) failed.
    #[error("the disk failed: {0}")]
    Disk(#[from] io::Error),
    /// The files do not hold what was written to them.
    #[error("the log is damaged: {0}")]
    Damaged(String),
    /// The files are of another cluster, or of a later format.
    #[error("this disk cannot be used: {0}")]
    Unusable(String),
}

/// Takes the log's outputs.
pub trait Sink {
    /// Work to execute. Its reply goes to [`SharedLog::handle_disk`](crate::SharedLog::handle_disk).
    fn request(&mut self, request: DiskRequest);
    /// The log has failed, and has no more outputs.
    fn stop(&mut self, error: Error);
    /// Adds to a counter.
    fn add(&mut self, counter: &'static str, amount: u64);
    /// Records how long a force took.
    fn time_force(&mut self, took: Duration);

    /// Adds one to a counter.
    fn count(&mut self, event: &'static str) {
        self.add(event, 1);
    }
}
