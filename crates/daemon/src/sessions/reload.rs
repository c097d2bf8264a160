//! Reads the config again on another thread. Its disk may hang, and a lookup of a user may wait for a network.

use std::{
    collections::VecDeque,
    path::PathBuf,
    thread::{self, JoinHandle},
    time::Duration,
};

use amalgam_core::{Host, SessionId, Time};
use anyhow::{Result, anyhow};

use crate::{HostConfig, privacy};

const LOOK_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How long an answer waits for the log. `amalgam reload` waits twice as long.
const LOG_PATIENCE: Duration = Duration::from_secs(5);

/// A session, and the tag of its request.
type Asker = (SessionId, u64);

/// The users that a config names and this machine lacks, or why the reload has failed.
type Outcome = Result<Vec<String>>;

pub(super) struct Reloader {
    file: PathBuf,
    /// They asked after the reading under way had begun, which may therefore miss their changes.
    waiting: Vec<Asker>,
    reading: Option<(JoinHandle<Result<HostConfig>>, Vec<Asker>)>,
    /// Reloads that have ended, each with the time by which its askers must hear.
    unanswered: VecDeque<(Time, Outcome, Vec<Asker>)>,
    look_at: Time,
    /// Set while the policy in force lacks users, because they could not be looked up at the start.
    retry_at: Option<Time>,
}

impl Reloader {
    pub fn new(config: &HostConfig) -> Self {
        let retry_at = config.access.check_lookups().err().map(|error| {
            tracing::warn!("{error}; until that succeeds it has no rights, and if it is among readers, all who might be it only read");
            Time(0)
        });
        Self {
            file: config.path.clone(),
            waiting: Vec::new(),
            reading: None,
            unanswered: VecDeque::new(),
            look_at: Time(0),
            retry_at,
        }
    }

    pub fn ask(&mut self, asker: Asker) {
        self.waiting.push(asker);
    }

    /// Gives a reading that has ended, and those who asked for it. Otherwise begins one, if it is wanted.
    pub fn poll(&mut self, now: Time) -> Option<(Result<HostConfig>, Vec<Asker>)> {
        self.look_at = now + LOOK_INTERVAL;
        if let Some((thread, askers)) = self.reading.take_if(|(thread, _)| thread.is_finished()) {
            let config = thread.join().unwrap_or_else(|_| Err(anyhow!("cannot read the config")));
            self.retry_at.take_if(|_| config.is_ok());
            return Some((config, askers));
        }
        if self.reading.is_none()
            && (!self.waiting.is_empty() || self.retry_at.is_some_and(|at| at <= now))
        {
            self.retry_at = self.retry_at.map(|_| now + RETRY_INTERVAL);
            let (file, askers) = (self.file.clone(), std::mem::take(&mut self.waiting));
            let read = move || {
                privacy::protect_policy(&file)?;
                let config = HostConfig::load(&file)?;
                config.access.check_lookups().map(|()| config)
            };
            match thread::Builder::new().name("reload".into()).spawn(read) {
                Ok(thread) => self.reading = Some((thread, askers)),
                Err(error) => return Some((Err(error.into()), askers)),
            }
        }
        None
    }

    pub fn note_outcome(&mut self, now: Time, outcome: Outcome, askers: Vec<Asker>) {
        self.unanswered.push_back((now + LOG_PATIENCE, outcome, askers));
    }

    /// A reload counts only once the services' lists of callers are logged, since a crash would bring the old ones back.
    pub fn next_answer(&mut self, now: Time, host: &Host) -> Option<(Outcome, Vec<Asker>)> {
        let (deadline, outcome, _) = self.unanswered.front()?;
        let unlogged = host.unlogged_list().filter(|_| outcome.is_ok());
        if unlogged.is_some() && now < *deadline {
            return None;
        }
        let (_, outcome, askers) = self.unanswered.pop_front()?;
        let failure = unlogged.map(|server| {
            anyhow!(
                "the config is in force here, but the list of callers of {server:?} is not logged, so a \
                 standby could take over with the old one. Give each of its hosts the new list, and \
                 reload them all"
            )
        });
        Some((failure.map_or(outcome, Err), askers))
    }

    pub fn wake_at(&self) -> Option<Time> {
        let is_busy = self.reading.is_some() || !self.unanswered.is_empty();
        is_busy.then_some(self.look_at).or(self.retry_at)
    }
}
