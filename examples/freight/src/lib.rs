//! Tidewater Freight, on the public SDK alone. Each service is a process of its own.
//!
//! | service | keeps | style |
//! | --- | --- | --- |
//! | [`inventory`] | crates in a warehouse | recoverable |
//! | [`billing`] | accounts | recoverable |
//! | [`files`] | papers, up to hundreds of megabytes | recoverable |
//! | [`names`] | which host serves which port, copied on several hosts | volatile |
//! | [`cranes`] | which transaction is using which crane | one-phase |
//!
//! [`shipping`] is a transaction across all five, and [`edge`] an owner that survives its own
//! crashes. Requests are lines of words, so that `amalgam shell` can make them too.

pub mod billing;
pub mod cranes;
pub mod edge;
pub mod files;
pub mod inventory;
pub mod names;
pub mod shipping;
mod text;

use std::{convert::Infallible, path::Path};

use amalgam::{Error, Result};

/// The name of every service.
pub const SERVICES: [&str; 5] = ["inventory", "billing", "files", "names", "cranes"];

/// Runs one of [`SERVICES`] on the host whose daemon listens at `socket`.
pub async fn serve(socket: &Path, service: &str) -> Result<Infallible> {
    match service {
        "inventory" => inventory::serve(socket).await,
        "billing" => billing::serve(socket).await,
        "files" => files::serve(socket).await,
        "names" => names::serve(socket).await,
        "cranes" => cranes::serve(socket).await,
        _ => Err(Error::Refused(format!("there is no service {service}"))),
    }
}
