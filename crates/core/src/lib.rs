//! One host's recovery manager, as state machines: inputs and the time go in, outputs come out.
//! Nothing here touches a socket, a file, a thread or a clock, so the daemon and the simulator run
//! the very same code. Start at [`Host`].

#[macro_use]
extern crate amalgam_planted;

pub mod backup;
mod comparison;
mod config;
mod context;
pub mod copysets;
pub mod deadlock;
#[allow(dead_code, reason = "the import and the routes use it next")]
mod failover;
mod fencing;
mod gossip;
mod hedge;
mod host;
mod inspect;
pub mod ledger;
pub mod log;
mod news;
mod observer;
mod outbox;
mod overload;
mod peers;
pub mod relays;
pub mod replica;
mod room;
mod servers;
mod stopping;
mod txn;

pub use amalgam_wire::{SessionId, Time};
pub use config::{Config, Descent, Placement, Seal, Service, Site, State};
pub use host::{Host, Input};
pub use observer::{Operation, Span};
pub use outbox::{Fatal, Outbox, Output};
pub use room::{Recipient, UNREAD_BYTES_MAX};
pub use txn::Intake;
