//! Joins the parts of one host.
#![allow(unused_variables)]

use amalgam_wire::{HostId, local::Request, peer::Message};

use crate::{
    Config, Fatal, Outbox, SessionId, Time,
    log::{DiskReply, Storage},
};

/// One thing that happened outside.
#[derive(Debug)]
pub enum Input {
    /// A local process asks. Its first request makes the session known.
    Request(SessionId, Request),
    /// A local process has gone.
    Disconnected(SessionId),
    /// A peer says.
    Message(HostId, Message),
    /// The link to a peer broke or could not be made, and messages may be lost.
    LinkLost(HostId),
    /// The disk answers.
    Disk(DiskReply),
}

/// A host's recovery manager. One turn of its driver is any number of [`Host::handle`], then
/// [`Host::flush`], then carrying out what is in [`Host::outbox`].
pub struct Host {}

impl Host {
    /// Prepares an empty disk for a host of a new cluster.
    pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
        todo!()
    }

    /// Starts from whatever the disk holds. `seed` differs from run to run.
    pub fn recover(
        config: Config,
        storage: &mut impl Storage,
        now: Time,
        seed: u64,
    ) -> Result<Self, Fatal> {
        todo!()
    }

    /// Takes one input.
    pub fn handle(&mut self, now: Time, input: Input) {
        todo!()
    }

    /// Fires timers, and sends and writes what this turn has gathered.
    pub fn flush(&mut self, now: Time) {
        todo!()
    }

    /// What the driver must do.
    pub fn outbox(&mut self) -> &mut Outbox {
        todo!()
    }

    /// When the next turn is due if nothing happens.
    pub fn wake_at(&self) -> Option<Time> {
        todo!()
    }
}
