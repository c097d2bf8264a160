//! What the replicas of one host share, and how it is lent to one of them.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::replica::Roster;
use rand::rngs::SmallRng;

use super::{Event, Lags, Replicas, directory::Directory, disk::Disk};
use crate::{Outbox, Time, pager::Pager};

/// What all the groups use.
pub(super) struct Shared {
    pub disk: Disk,
    pub rng: SmallRng,
    pub events: VecDeque<Event>,
    pub directory: Directory,
    pub handed_over: Vec<Roster>,
    pub answer_time: Duration,
    pub lags: Lags,
    pub skips_idle_parts: bool,
    /// None while anything unusual goes on, and once a turn has been lent. A steady group needs one to change.
    pub quiet: Option<Quiet>,
}

/// The groups have had no input since a flush, which found these timers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Quiet {
    pub since: Time,
    pub wake_at: Option<Time>,
    pub look_at: Option<Time>,
}

/// All that a part needs of the world to handle one input.
pub(super) struct Turn<'a> {
    pub now: Time,
    /// Nobody is asked again, or given up, faster than hosts are answering.
    pub answer_time: Duration,
    pub lags: &'a Lags,
    pub skips_idle_parts: bool,
    pub disk: &'a mut Disk,
    pub rng: &'a mut SmallRng,
    pub events: &'a mut VecDeque<Event>,
    pub directory: &'a mut Directory,
    /// Rosters that a replica has just found committed.
    pub handed_over: &'a mut Vec<Roster>,
    pub out: &'a mut Outbox,
}

impl Replicas {
    /// The host's other copiers use the same links, and so the same pager.
    pub fn pager(&mut self) -> &mut Pager {
        &mut self.shared.disk.pager
    }
}

impl Shared {
    /// Whoever takes one has the next flush look at every group, the cleaner and the disk.
    pub fn turn<'a>(&'a mut self, now: Time, out: &'a mut Outbox) -> Turn<'a> {
        self.quiet = None;
        let Self { answer_time, skips_idle_parts, .. } = *self;
        let Self { lags, disk, rng, events, directory, handed_over, .. } = self;
        Turn {
            now,
            answer_time,
            lags,
            skips_idle_parts,
            disk,
            rng,
            events,
            directory,
            handed_over,
            out,
        }
    }
}
