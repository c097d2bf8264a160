//! What is left of a damaged log. The core erases one before it can know whether others still have
//! what it held, so its files stay, under other names, for as long as they may be the last copy.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use amalgam_core::{Host, Time};

use crate::chore::Chore;

const EXTENSION: &str = "damaged-";
const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// A new log knows only the host's first groups. This leaves time to hear of the others.
const CAUGHT_UP_FOR: Duration = Duration::from_secs(3);

/// Tells the host of the kept files, and deletes them once it has all that they held.
pub struct Wreck {
    directory: PathBuf,
    /// None once there are no files. Only a start makes any.
    pub look_at: Option<Time>,
    caught_up_since: Option<Time>,
    is_being_cleared: bool,
    /// It gives the size of the files that are left.
    looking: Option<Chore<u64>>,
}

impl Wreck {
    /// For a start, which may wait for the disk.
    pub fn new(directory: &Path, host: &mut Host) -> Self {
        let bytes = bytes(directory);
        host.note_kept_bytes(bytes);
        let (directory, look_at) = (directory.to_owned(), (bytes > 0).then(Time::default));
        Self { directory, look_at, caught_up_since: None, is_being_cleared: false, looking: None }
    }

    pub fn watch(&mut self, now: Time, host: &mut Host) {
        let Some(look_at) = self.look_at else { return };
        // To catch up with a group that began again from fewer replicas proves nothing. The files
        // then stay until an operator removes them.
        let has_all = host.replicas().is_caught_up() && !host.replicas().knows_refounding();
        self.caught_up_since = self.caught_up_since.or(Some(now)).filter(|_| has_all);
        if look_at > now {
            return;
        }
        if let Some(Ok(bytes)) = self.looking.take_if(|it| it.is_done()).map(Chore::finish) {
            host.note_kept_bytes(bytes);
            self.look_at = (bytes > 0).then(|| now + LOOK_INTERVAL);
            return;
        }
        if self.looking.is_none() {
            let may_go =
                self.caught_up_since.is_some_and(|since| now.since(since) >= CAUGHT_UP_FOR);
            let clears = may_go && !std::mem::replace(&mut self.is_being_cleared, true);
            let directory = self.directory.clone();
            let look = move || {
                if clears {
                    _ = list(&directory).into_iter().try_for_each(fs::remove_file);
                }
                Ok(bytes(&directory))
            };
            self.looking = Chore::start(now, look).ok();
        }
        self.look_at =
            Some(self.looking.as_ref().map_or(now + LOOK_INTERVAL, |it| it.look_at(now)));
    }
}

/// Takes a file out of the log. Its inode tells it from its namesake in an earlier wreck.
pub fn keep(file: &Path) -> io::Result<()> {
    let inode = file.metadata()?.ino();
    fs::rename(file, file.with_extension(format!("segment.{EXTENSION}{inode}")))
}

/// The size of all that is kept.
pub fn bytes(directory: &Path) -> u64 {
    list(directory).iter().flat_map(|path| path.metadata()).map(|it| it.len()).sum()
}

fn list(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_kept = |path: &PathBuf| {
        path.extension().is_some_and(|it| it.to_string_lossy().starts_with(EXTENSION))
    };
    paths.filter(is_kept).collect()
}

#[cfg(test)]
mod tests {
    use amalgam_core::{
        Config, Input, Output, Placement,
        log::{ERASE_MARKER, MemoryStorage, Storage},
    };

    use super::*;
    use crate::Files;

    #[test]
    fn a_wreck_goes_once_the_host_has_caught_up_but_not_with_a_log_that_was_founded_anew() {
        for is_refounded in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let file = directory.path().join("00000001.segment");
            fs::write(&file, "records").and_then(|()| keep(&file)).unwrap();
            let (config, disk) = (Config::new(0, Placement::ring(1, 1)), &mut MemoryStorage::new());
            Host::init(&config, disk).unwrap();
            let mut host = Host::recover(config, disk, Time(0), 0).unwrap();
            if is_refounded {
                host.refound(Time(0), 0, vec![0]).unwrap();
            }
            let mut wreck = Wreck::new(directory.path(), &mut host);
            for now in (0..1000).map(|step| Time(step * 10_000)) {
                host.flush(now);
                while let Some(output) = host.outbox().poll() {
                    if let Output::Disk(request) = output {
                        host.handle(now, Input::Disk(request.execute(disk)));
                    }
                }
                wreck.watch(now, &mut host);
                // This clock must not outrun that thread.
                while wreck.looking.as_ref().is_some_and(|it| !it.is_done()) {
                    std::thread::yield_now();
                }
            }
            assert!(host.replicas().is_caught_up());
            assert_eq!(wreck.is_being_cleared, !is_refounded);
        }
    }

    #[test]
    fn a_wreck_stays_even_when_the_disk_is_full() {
        let directory = tempfile::tempdir().unwrap();
        let mut files = Files::open(directory.path()).unwrap();
        let count = || fs::read_dir(&directory).unwrap().count();
        [1, ERASE_MARKER].into_iter().for_each(|file| files.create(file, 0).unwrap());
        [1, ERASE_MARKER].into_iter().for_each(|file| files.remove(file).unwrap());
        assert_eq!((files.list().unwrap(), count()), (vec![], 1));

        let mut create_on_a_full_disk = |file| {
            std::os::unix::fs::symlink("/dev/full", directory.path().join("unfinished")).unwrap();
            files.create(file, 4096).map_err(|error| error.kind())
        };
        assert_eq!(create_on_a_full_disk(1), Err(io::ErrorKind::StorageFull));
        assert_eq!((list(directory.path()).len(), count()), (1, 1));
    }
}
