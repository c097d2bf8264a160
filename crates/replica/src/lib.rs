//! A host's replicated log, as state machines without I/O. It knows records, and nothing of how
//! transactions run. Start at [`replica`].
//!
//! The [`ledger`] is what a log adds up to. The [`Config`], the [`Outbox`] and the rest are here
//! because this is the lowest part of a host that needs them.

#[macro_use]
extern crate amalgam_planted;

mod config;
pub mod copysets;
pub mod deadlock;
pub mod hedge;
pub mod ledger;
pub mod log;
mod outbox;
pub mod pager;
pub mod replica;
pub mod room;
mod service;

pub use amalgam_wire::{SessionId, Time};
pub use config::{Config, Descent, Placement, Seal, Site, State};
pub use outbox::{Fatal, Outbox, Output};
pub use service::{Fate, Service};
