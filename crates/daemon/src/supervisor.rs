//! What systemd is told, if it started the daemon.

use amalgam_core::replica::Standing;
use sd_notify::NotifyState;

/// The daemon is ready once it listens. To wait until it is open would hang the start of the first
/// machine, which needs the others for that; so whether it is open is only its status.
#[derive(Default)]
pub struct Supervisor {
    told: Option<Standing>,
}

impl Supervisor {
    pub fn tell(&mut self, standing: Standing) {
        if self.told.as_ref() != Some(&standing) {
            say(&standing.to_string());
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
