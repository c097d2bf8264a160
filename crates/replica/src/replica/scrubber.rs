//! Reads all live records again every few hours.
//!
//! Nothing else reads a record that stays needed on a disk that has no garbage. Its copies could rot one
//! after another for years, and the next loss of power would find none. Damage stops the host like any
//! that it meets, and the next start fetches what it has taken.

use std::time::Duration;

use amalgam_wire::{HostId, Lsn};

use super::{Turn, disk::Reader, group::Group};
use crate::{Config, Time};

/// After each chunk, so that it reads at most about 10 MB a second.
const PAUSE: Duration = Duration::from_millis(50);

pub struct Scrubber {
    interval: Duration,
    /// None while it reads, and on a host without guardians, which could mend nothing.
    look_at: Option<Time>,
    /// The group, the server and the record that are next.
    cursor: (HostId, String, Lsn),
}

impl Scrubber {
    /// A start reads the whole log anyway.
    pub fn new(config: &Config, now: Time) -> Self {
        let (interval, cursor) = (config.scrub_interval, Default::default());
        let has_guardians = !config.placement.guardians(config.host).is_empty();
        Self { interval, look_at: has_guardians.then_some(now + interval), cursor }
    }

    pub fn look_at(&self) -> Option<Time> {
        self.look_at
    }

    pub fn handle_read(&mut self, now: Time) {
        self.look_at = Some(now + PAUSE);
    }

    pub fn flush(&mut self, groups: &[Group], turn: &mut Turn) {
        if self.look_at.take_if(|at| *at <= turn.now).is_none() {
            return;
        }
        let (group, server, from) = std::mem::take(&mut self.cursor);
        let stores = groups.iter().map(|it| &it.store);
        let streams = stores.flat_map(|store| store.index.servers().map(move |it| (store, it)));
        let left = streams.filter(|(store, name)| (store.group, *name) >= (group, &server));
        let mut left = Vec::from_iter(left);
        left.sort_by_key(|&(store, name)| (store.group, name));
        for (store, name) in left {
            let from = if (store.group, name) == (group, &server) { from } else { 0 };
            let records = store.index.find(name, from..Lsn::MAX);
            if let Some(last) = turn.disk.read(Reader::Scrubber, name, records) {
                self.cursor = (store.group, name.clone(), last + 1);
                return;
            }
        }
        self.look_at = Some(turn.now + self.interval);
        turn.out.count("scrubs");
    }
}
