//! The shared log, which is the crate `amalgam-log`, and what connects it to a host.

use std::time::Duration;

pub use amalgam_log::*;

use crate::{Fatal, Outbox, Output};

impl From<&crate::Config> for Config {
    fn from(config: &crate::Config) -> Self {
        let crate::Config { cluster, salt, segment_bytes, force_pace, .. } = *config;
        // A host without guardians does not outlive damage elsewhere in its log either.
        let is_mirrored = !config.placement.guardians(config.host).is_empty();
        let format = config.placement.log_format();
        Self { format, cluster, salt, segment_bytes, force_pace, is_mirrored }
    }
}

impl From<Error> for Fatal {
    fn from(error: Error) -> Self {
        match error {
            Error::Disk(error) => Self::Disk(error),
            Error::Damaged(why) => Self::Damaged(why),
            Error::Unusable(why) => Self::Unusable(why),
        }
    }
}

impl Sink for Outbox {
    fn request(&mut self, request: DiskRequest) {
        self.push(Output::Disk(request));
    }

    fn stop(&mut self, error: Error) {
        self.push(Output::Stop(error.into()));
    }

    fn add(&mut self, counter: &'static str, amount: u64) {
        Outbox::add(self, counter, amount);
    }

    fn time_force(&mut self, took: Duration) {
        self.fsync_times.record(took);
    }
}
