//! Sockets, TLS and the disk that drive the core.
//!
//! [`setup`] makes a cluster's files, [`HostConfig`] reads one host's, and [`run`] is that host's
//! daemon: one event loop for every socket and timer, and threads that only wait for the disk.
//! [`Probe`] asks a running daemon a question.

pub mod backup;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
pub mod certificate;
mod chore;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
pub mod clock;
mod config;
mod disk;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
pub mod durably;
mod event_loop;
mod examine;
mod generation;
mod guard;
mod kinship;
mod links;
mod load;
pub mod machine;
mod open_files;
mod overlay;
mod poller;
mod privacy;
mod probe;
mod quarantine;
mod sessions;
pub mod setup;
mod small_fleet;
mod socket_path;
mod steward;
mod stop;
mod stream;
mod supervisor;
mod telemetry;
mod upgrade;
mod waiting_room;

pub use config::{
    Address, Authorities, Cluster, HostConfig, Member, NEVER_ROLLED_BACK, Settings, changes_file,
    rollback_risk,
};
pub use disk::Files;
pub use event_loop::{Superseded, run, run_with};
pub use examine::Finding;
pub use links::{Credentials, Tap, explain};
pub use probe::{Probe, unexpected};
pub use socket_path::SocketPath;
pub use steward::OLD_KEY;
pub use telemetry::{LogFormat, Logs};
