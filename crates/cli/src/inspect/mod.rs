//! The commands with which an operator looks into a cluster, from any one of its machines.
//!
//! Each takes a [`survey`] of all hosts through the [`daemons`] that are at hand. [`groups`] and
//! [`why`] draw the conclusions that no single host can.

pub mod abort;
mod daemons;
mod groups;
pub mod log;
mod machines;
pub mod outcome;
pub mod services;
pub mod slow;
pub mod status;
mod survey;
pub mod top;
pub mod txn;
pub mod txns;
pub mod waits;
mod why;

use std::{io, process::ExitCode};

pub use daemons::{Daemons, INSTALLED_SOCKET};

/// 0 if all is well, 1 if the answer is bad news or is not whole, and 2 if there is none.
pub fn exit_code(is_well: anyhow::Result<bool>) -> anyhow::Result<ExitCode> {
    let has_seen_enough = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    Ok(match is_well {
        Ok(is_well) => ExitCode::from(u8::from(!is_well)),
        Err(error) if error.downcast_ref().is_some_and(has_seen_enough) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("Error: {error:#}");
            ExitCode::from(2)
        }
    })
}
