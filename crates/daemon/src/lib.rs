//! Sockets, TLS and the disk that drive the core.
//!
//! [`setup`] makes a cluster's files, [`HostConfig`] reads one host's, and [`run`] is that host's
//! daemon: one event loop for every socket and timer, and threads that only wait for the disk.
//! [`Probe`] asks a running daemon a question, and the [`operator`] changes a running cluster.

pub mod backup;
mod certificate;
mod chore;
mod clock;
mod config;
mod disk;
mod durably;
mod event_loop;
mod examine;
mod generation;
mod guard;
mod kinship;
mod links;
pub mod machine;
pub mod operator;
mod overlay;
mod poller;
mod privacy;
mod probe;
mod quarantine;
mod sessions;
pub mod setup;
mod socket_path;
mod steward;
mod stop;
mod stream;
mod supervisor;
mod telemetry;
mod upgrade;

pub use config::{Address, Cluster, HostConfig, Member, Settings};
pub use disk::Files;
pub use event_loop::{Superseded, run, run_with};
pub use examine::Finding;
pub use links::Tap;
pub use probe::{Probe, unexpected};
pub use socket_path::SocketPath;
pub use telemetry::{LogFormat, Logs};
