//! Reads the config again on another thread. Its disk may hang, and a lookup of a user may wait for a network.

use std::{
    path::PathBuf,
    thread::{self, JoinHandle},
    time::Duration,
};

use amalgam_core::{SessionId, Time};
use anyhow::{Result, anyhow};

use crate::{HostConfig, privacy};

const LOOK_INTERVAL: Duration = Duration::from_millis(2);

/// A session, and the tag of its request.
type Asker = (SessionId, u64);

pub(super) struct Reloader {
    file: PathBuf,
    /// They asked after the reading under way had begun, which may therefore miss their changes.
    waiting: Vec<Asker>,
    reading: Option<(JoinHandle<Result<HostConfig>>, Vec<Asker>)>,
    look_at: Time,
}

impl Reloader {
    pub fn new(file: PathBuf) -> Self {
        Self { file, waiting: Vec::new(), reading: None, look_at: Time(0) }
    }

    pub fn ask(&mut self, asker: Asker) {
        self.waiting.push(asker);
    }

    /// Gives a reading that has ended, and those who asked for it. Otherwise begins one, if it is wanted.
    pub fn poll(&mut self, now: Time) -> Option<(Result<HostConfig>, Vec<Asker>)> {
        self.look_at = now + LOOK_INTERVAL;
        if let Some((thread, askers)) = self.reading.take_if(|(thread, _)| thread.is_finished()) {
            let config = thread.join().unwrap_or_else(|_| Err(anyhow!("cannot read the config")));
            return Some((config, askers));
        }
        if self.reading.is_none() && !self.waiting.is_empty() {
            let (file, askers) = (self.file.clone(), std::mem::take(&mut self.waiting));
            let read = move || {
                privacy::protect_policy(&file)?;
                HostConfig::load(&file)
            };
            match thread::Builder::new().name("reload".into()).spawn(read) {
                Ok(thread) => self.reading = Some((thread, askers)),
                Err(error) => return Some((Err(error.into()), askers)),
            }
        }
        None
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.reading.as_ref().map(|_| self.look_at)
    }
}
