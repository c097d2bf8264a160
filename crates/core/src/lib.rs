//! One host's recovery manager, as state machines: inputs and the time go in, outputs come out.
//! Nothing here touches a socket, a file, a thread or a clock, so the daemon and the simulator run
//! the very same code. Start at [`Host`].

#[macro_use]
extern crate amalgam_planted;

pub mod backup;
mod by_session;
mod comparison;
mod context;
mod failover;
mod fencing;
mod gossip;
mod host;
mod inspect;
mod migration;
mod news;
mod observer;
mod overload;
mod peers;
mod plans;
pub mod relays;
pub mod rights;
mod servers;
pub mod shares;
mod stopping;
mod stragglers;
mod txn;

pub use amalgam_replica::{
    Config, Descent, Fatal, Fate, Outbox, Output, Placement, Seal, Service, Site, State, copysets,
    deadlock, ledger, log, replica,
};
use amalgam_replica::{hedge, room};
pub use amalgam_wire::{SessionId, Time};
pub use host::{Host, Input};
pub use observer::{Operation, Span};
pub use room::{Recipient, UNREAD_BYTES_MAX};
pub use txn::Intake;
