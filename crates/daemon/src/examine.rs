//! Reads all of a host's log, and changes nothing. Its daemon may be running.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use amalgam_core::{
    Config, Fatal,
    log::{self, Condition, Location, SharedLog, Start, Storage},
    replica::{Examined, Replicas},
};
use anyhow::Result;
use bytes::Bytes;

use crate::{HostConfig, certificate, disk};

/// What a log is like.
#[derive(Debug)]
pub enum Finding {
    /// There is none.
    Empty,
    /// Every checksum is right. A replica may still lack records that it has yet to fetch.
    Sound(Vec<Examined>),
    /// It changed while it was read, so its end could not be judged.
    Moving,
    /// A daemon would rebuild it, or refuse it.
    Bad(String),
}

impl HostConfig {
    /// Checks the whole log. A running daemon can make its end look damaged, but never twice at the
    /// same place.
    pub fn verify_log(&self) -> Result<Finding> {
        let core = self.core()?;
        if let Err(error) = disk::name::check(
            &self.log,
            &mut ReadOnly::new(&self.log),
            core.cluster,
            self.cluster.is_young(),
        ) && !matches!(error.downcast_ref(), Some(log::Error::Disk(_)))
        {
            return Ok(Finding::Bad(error.to_string()));
        }
        let examine = || match Replicas::examine(&core, &mut ReadOnly::new(&self.log)) {
            Ok(groups) => Ok(groups.map_or(Finding::Empty, Finding::Sound)),
            Err(Fatal::Disk(error)) => Err(anyhow::Error::new(error)),
            Err(fatal) => Ok(Finding::Bad(fatal.to_string())),
        };
        let first = match examine() {
            Ok(Finding::Bad(why)) => Some(why),
            Err(_) => None,
            fine => return fine,
        };
        Ok(match examine()? {
            Finding::Bad(why) if first.as_ref() != Some(&why) => Finding::Moving,
            second => second,
        })
    }

    /// Fails if a start would refuse the log. Damage is left to the start, which may mend it.
    pub(crate) fn ensure_log_is_usable(&self) -> Result<()> {
        let (core, storage) = (self.core()?, &mut ReadOnly::new(&self.log));
        disk::name::check(&self.log, storage, core.cluster, self.cluster.is_young())?;
        match Replicas::examine(&core, storage) {
            Ok(_) | Err(Fatal::Damaged(_)) => Ok(()),
            Err(fatal) => Err(fatal.into()),
        }
    }

    /// Shows each frame once and in order, up to the end or to damage, which it returns.
    pub fn read_log(&self, visit: impl FnMut(Location, Bytes)) -> Result<Option<String>> {
        let core = self.core()?;
        read_past_writes(visit, |visit| {
            let storage = &mut ReadOnly::new(&self.log);
            Ok(match SharedLog::recover(&core, storage, Start::Floor, visit)?.1 {
                Condition::Damaged(why) => Some(why),
                Condition::Empty | Condition::Sound => None,
            })
        })
    }

    fn core(&self) -> Result<Config> {
        let name = certificate::fingerprint(&certificate::read(&self.tls.authority)?);
        Ok(self.settings.core_config(name, self.host, self.cluster.placement()))
    }
}

/// A running daemon can make the log's end look damaged, or delete a file before it is read. That never happens twice at
/// the same place, so this reads again, and goes on where it was.
fn read_past_writes(
    mut visit: impl FnMut(Location, Bytes),
    mut read: impl FnMut(&mut dyn FnMut(Location, Bytes)) -> Result<Option<String>>,
) -> Result<Option<String>> {
    let (mut shown, mut last_trouble) = (None, None);
    loop {
        let ending = read(&mut |location, frame| {
            if shown < Some(location) {
                shown = Some(location);
                visit(location, frame);
            }
        });
        let why = ending.as_ref().map_or_else(|error| Some(error.to_string()), Clone::clone);
        let trouble = why.map(|it| (shown, it));
        if trouble.is_none() || trouble == last_trouble {
            return ending;
        }
        last_trouble = trouble;
    }
}

/// Drops the writes with which recovery settles the end of a log.
pub struct ReadOnly {
    directory: PathBuf,
    /// Recovery reads the last segment twice running, and must not see it grow in between.
    latest: (Option<(u64, u64)>, Vec<u8>),
}

impl ReadOnly {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), latest: Default::default() }
    }
}

impl Storage for ReadOnly {
    fn list(&mut self) -> io::Result<Vec<(u64, u64)>> {
        if fs::exists(&self.directory)? { disk::list(&self.directory) } else { Ok(Vec::new()) }
    }

    fn read(&mut self, file: u64, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (place, bytes) = &mut self.latest;
        if place.replace((file, offset)) != Some((file, offset)) || bytes.len() != buffer.len() {
            bytes.resize(buffer.len(), 0);
            let read = File::open(disk::path(&self.directory, file))?.read_exact_at(bytes, offset);
            read.inspect_err(|_| *place = None).map_err(disk::as_loss)?;
        }
        buffer.copy_from_slice(bytes);
        Ok(())
    }

    fn create(&mut self, _: u64, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn remove(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn write(&mut self, _: u64, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn a_log_that_is_being_written_is_shown_whole_and_only_lasting_damage_counts() {
    let dump = |readings: &[(u32, bool)]| {
        let (mut shown, mut readings) = (Vec::new(), readings.iter());
        let damage = read_past_writes(
            |at, _| shown.push(at.offset),
            |visit| {
                let &(frames, is_torn) = readings.next().unwrap();
                (0..frames).for_each(|offset| {
                    visit(Location { offset, ..Location::default() }, Bytes::new())
                });
                Ok(is_torn.then(|| "a torn frame".into()))
            },
        );
        (shown, damage.unwrap().is_some())
    };
    assert_eq!(dump(&[(1, true), (2, true), (3, false)]), (vec![0, 1, 2], false));
    assert_eq!(dump(&[(2, true), (2, true)]), (vec![0, 1], true));
}
