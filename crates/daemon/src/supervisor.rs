//! What systemd is told, if it started the daemon.

use std::{
    io,
    sync::mpsc::{self, Sender},
    thread,
};

use amalgam_core::replica::Standing;
use sd_notify::NotifyState;

/// The daemon is ready once it listens. To wait until it is open would hang the start of the first
/// machine, which needs the others for that; so whether it is open is only its status.
pub struct Supervisor {
    told: Option<Standing>,
    statuses: Sender<String>,
}

impl Supervisor {
    /// A service manager that does not read blocks its sender, so that is a thread.
    pub fn start() -> io::Result<Self> {
        let (statuses, unsaid) = mpsc::channel::<String>();
        thread::Builder::new().name("supervisor".into()).spawn(move || {
            unsaid.iter().for_each(|status| say(&unsaid.try_iter().last().unwrap_or(status)))
        })?;
        Ok(Self { told: None, statuses })
    }

    pub fn tell(&mut self, standing: Standing) {
        if self.told.as_ref() != Some(&standing) {
            _ = self.statuses.send(standing.to_string());
            self.told = Some(standing);
        }
    }
}

/// Nothing need wait for the daemon any longer, and it has this status.
pub fn say(status: &str) {
    if let Err(error) = sd_notify::notify(&[NotifyState::Ready, NotifyState::Status(status)]) {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}
