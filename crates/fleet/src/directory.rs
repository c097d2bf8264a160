//! The operator's directory, which several commands may use at once.
//!
//! Its `cluster.changes` only says where to find the hosts. It may be from before they were all restored, or have a
//! decree that an interrupted command never delivered. So a decree from there is *unconfirmed*, and is given to
//! nobody, until some host shows that it has it. Once most hosts have answered, the rest are dropped.

use std::{
    fs::{self, File, TryLockError},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use amalgam_wire::fleet::Signed;
use anyhow::{Context, Result, ensure};

use super::Fleet;
use amalgam_daemon::{Cluster, changes_file, durably};

/// A command holds the lock for one round of answers.
const LOCK_PATIENCE: Duration = Duration::from_secs(60);
const LOCK_PAUSE: Duration = Duration::from_millis(5);

/// No other command writes to the directory while this lives.
pub(super) struct Lock {
    _file: File,
}

impl Fleet {
    pub(super) fn lock_directory(&self) -> Result<Lock> {
        self.lock_within(LOCK_PATIENCE)
    }

    fn lock_within(&self, patience: Duration) -> Result<Lock> {
        let (file, began) = (File::open(self.layout.0.join("."))?, Instant::now());
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if began.elapsed() < patience => {
                    thread::sleep(LOCK_PAUSE)
                }
                locked => {
                    let busy =
                        || format!("another command is writing to {}", self.layout.0.display());
                    return locked.map(|()| Lock { _file: file }).with_context(busy);
                }
            }
        }
    }

    /// Adds this map to the one in the directory, which another command may have changed.
    pub(super) fn save_map(&self, _: &Lock) -> Result<()> {
        let file = self.layout.cluster_file();
        let mut saved = Cluster::load(&file)?;
        let before = saved.changes();
        while let Some(later) =
            saved.with(self.cluster.beyond(&saved.held()), &self.first_authority)?
        {
            saved = later;
        }
        if saved.changes() > before { saved.save(&file) } else { Ok(()) }
    }

    /// Adds a decree that may yet be turned down. Returns the map to save again in that case.
    pub(super) fn save_in_advance(&self, signed: Signed, lock: &Lock) -> Result<Cluster> {
        self.save_map(lock)?;
        let file = self.layout.cluster_file();
        let before = Cluster::load(&file)?;
        let after = before.with(vec![signed].into(), &self.first_authority)?;
        after.map_or(Ok(()), |it| it.save(&file)).map(|()| before)
    }

    /// Saves what the hosts have told. They can tell it again, so the directory may be read-only.
    pub(super) fn cache_map(&self) {
        _ = self.lock_within(Duration::from_secs(1)).and_then(|lock| self.save_map(&lock));
    }

    /// Drops the unconfirmed decrees from this map, if enough hosts have answered without them.
    pub(super) fn disown_unconfirmed(&mut self) -> Result<()> {
        self.was_confirmed |= self.unconfirmed.is_empty();
        if self.unconfirmed.is_empty() || self.ensure_quorum(None).is_err() {
            return Ok(());
        }
        ensure!(
            !self.was_confirmed,
            "the hosts that answer have lost changes to the map, as by a restore; run this command again"
        );
        let news = self.unconfirmed_in_words();
        self.adopt(Some(self.cluster.without(&self.unconfirmed)?)).context(news.clone())?;
        (self.narrate)(&format!("{news}; they are ignored"));
        self.disowned = std::mem::take(&mut self.unconfirmed);
        Ok(())
    }

    /// Fails if the map may have changes that a restore has undone.
    pub(super) fn ensure_confirmed(&self) -> Result<()> {
        ensure!(
            self.unconfirmed.is_empty(),
            "{}, and too few hosts answer to tell why. If the hosts were restored from earlier copies, \
             delete that file. If they have only missed those changes, copy it into their directories, \
             and restart them",
            self.unconfirmed_in_words()
        );
        Ok(())
    }

    /// Fails if a new decree would rest on unconfirmed ones. It sets those aside that were dropped.
    pub(super) fn prepare_to_sign(&mut self, lock: &Lock) -> Result<()> {
        self.ensure_confirmed()?;
        if !self.disowned.is_empty() {
            // Another command may have been just about to deliver them.
            self.exchange()?;
            self.ensure_answers()?;
        }
        self.set_disowned_aside(lock)
    }

    /// The hosts must have answered since the lock was taken.
    pub(super) fn set_disowned_aside(&mut self, _: &Lock) -> Result<()> {
        if !self.disowned.is_empty() {
            let file = changes_file(&self.layout.cluster_file());
            fs::copy(&file, file.with_added_extension("ignored"))?;
            self.cluster.save(&self.layout.cluster_file())?;
            self.disowned.clear();
        }
        Ok(())
    }

    fn unconfirmed_in_words(&self) -> String {
        let file = changes_file(&self.layout.cluster_file());
        format!("{} has changes that no host which answers has", file.display())
    }

    /// Keeps something that only a running host can tell. A directory that is read-only stops no command.
    pub(super) fn keep(&self, path: &Path, text: &str) {
        if fs::read_to_string(path).is_ok_and(|old| old == text) {
            return;
        }
        let write = || {
            fs::create_dir_all(path.with_file_name(""))?;
            durably::write(path, &text, durably::SECRET)
        };
        if let Err(error) = write() {
            (self.narrate)(&format!("cannot keep {}: {}", path.display(), error.root_cause()));
        }
    }
}
