//! Each force ends in a frame that says where the replicas' logs end. A start that has to
//! [salvage](super::store) the log can so tell what damage before that frame has taken.
//!
//! The first in each page names all replicas, and the others only those that have written since.

use amalgam_wire::{
    HostId,
    replica::{End, Ends, Frame, Place},
};
use prost::Message;

use crate::log::{Location, SharedLog};

/// A host with more replicas names those that have written last.
const NAMED_MAX: usize = 16;

#[derive(Default)]
pub struct EndKeeper {
    pub is_wanted: bool,
    /// The latest first.
    replicas: Vec<End>,
    is_due: bool,
    /// The last frame that named all, and the replicas that have written since.
    whole_at: Option<Location>,
    writers: Vec<HostId>,
}

impl EndKeeper {
    pub fn note_written(&mut self, group: HostId) {
        self.is_due = true;
        if self.whole_at.is_some() && !self.writers.contains(&group) {
            self.writers.push(group);
        }
    }

    /// Takes what a replica's frames so far add up to.
    pub fn note(&mut self, end: End) {
        self.forget(end.group);
        self.replicas.insert(0, end);
        self.replicas.truncate(NAMED_MAX);
    }

    pub fn forget(&mut self, group: HostId) {
        self.replicas.retain(|end| end.group != group);
    }

    /// The reserve is not for these.
    pub fn write(&mut self, log: &mut SharedLog) {
        if !std::mem::take(&mut self.is_due) || !self.is_wanted || log.is_cramped(0) {
            return;
        }
        let mut replicas = self.replicas.clone();
        replicas.retain(|end| self.writers.contains(&end.group));
        // To leave out one that was dropped would say that it is still there.
        self.whole_at
            .take_if(|at| log.has_left_page_of(*at) || replicas.len() < self.writers.len());
        let since = self.whole_at.map(|Location { segment, offset, .. }| Place { segment, offset });
        if since.is_none() {
            (replicas, self.writers) = (self.replicas.clone(), Vec::new());
        }
        let content = Some(Ends { replicas, since }.into());
        let frame = log.append_trailer(&Frame { content, ..Frame::default() }.encode_to_vec());
        self.whole_at.get_or_insert(frame);
    }
}
