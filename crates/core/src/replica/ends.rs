//! Every few hundred bytes, and after each save, a frame says where each replica's log ends. A start
//! that has to [salvage](super::store) the log can so tell what damage before that frame has taken.

use amalgam_wire::{
    HostId,
    replica::{End, Ends, Frame},
};
use prost::Message;

use crate::log::{Location, SharedLog};

/// A host with more replicas names those that have written last.
const NAMED_MAX: usize = 16;

/// So much is written between two such frames, for each byte of theirs.
const SPACING: usize = 8;

#[derive(Default)]
pub struct EndKeeper {
    pub is_wanted: bool,
    /// The latest first.
    replicas: Vec<End>,
    bytes_until_due: usize,
}

impl EndKeeper {
    pub fn note_written(&mut self, frame: Location) {
        self.bytes_until_due = self.bytes_until_due.saturating_sub(frame.len as usize);
    }

    /// Takes what a replica's frames so far add up to.
    pub fn note(&mut self, end: End, log: &mut SharedLog) {
        self.forget(end.group);
        self.replicas.insert(0, end);
        self.replicas.truncate(NAMED_MAX);
        if self.bytes_until_due == 0 {
            self.write(log);
        }
    }

    pub fn forget(&mut self, group: HostId) {
        self.replicas.retain(|end| end.group != group);
    }

    /// The reserve is not for these.
    pub fn write(&mut self, log: &mut SharedLog) {
        if self.is_wanted && !log.is_cramped(0) {
            let content = Some(Ends { replicas: self.replicas.clone() }.into());
            let frame = Frame { content, ..Frame::default() }.encode_to_vec();
            self.bytes_until_due = SPACING * frame.len();
            log.append(&frame);
            log.sync();
        }
    }
}
