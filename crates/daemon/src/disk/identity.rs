//! Tells a log's own files from copies of them, by the times that no copy can keep.
//!
//! The file `identity` holds the change time of the file `cluster`, which is written once. A copy of that file has
//! another, even if it is written over the original. A tool that copies only what differs leaves both alone, and gives
//! itself away by segments that were modified before they were made.
//!
//! An image or a snapshot of the file system keeps all those times, and is not noticed.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use super::{list, path};
use crate::durably;

const FILE: &str = "identity";

/// What a start finds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Identity {
    /// The log is new, or was last used by a release that kept no such file.
    Unnoted,
    Original,
    /// The files have been restored or moved since [`note`].
    Copy,
}

/// To be called before anything writes to the log, which changes the times of its segments. For the same reason a
/// copy's file is emptied, so that each later start finds a copy too, until [`note`]. That takes no room on the disk.
pub fn examine(log: &Path) -> io::Result<Identity> {
    let identity = read(log)?;
    if identity == Identity::Copy {
        fs::File::create(log.join(FILE))?.sync_all()?;
    }
    Ok(identity)
}

fn read(log: &Path) -> io::Result<Identity> {
    let noted_at = match fs::metadata(log.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Identity::Unnoted),
        found => found?.modified()?,
    };
    let is_put_back = |&(segment, _): &(u64, u64)| {
        let times =
            fs::metadata(path(log, segment)).and_then(|it| Ok((it.created()?, it.modified()?)));
        times.is_ok_and(|(created, modified)| created > noted_at && created > modified)
    };
    let is_same = text(log).is_ok_and(|it| fs::read(log.join(FILE)).is_ok_and(|noted| noted == it));
    Ok(if is_same && !list(log)?.iter().any(is_put_back) {
        Identity::Original
    } else {
        Identity::Copy
    })
}

/// From now on the present files are the originals.
pub fn note(log: &Path) -> anyhow::Result<()> {
    durably::write(&log.join(FILE), &text(log)?, durably::SECRET)
}

fn text(log: &Path) -> io::Result<Vec<u8>> {
    let witness = fs::metadata(log.join("cluster"))?;
    Ok(format!("{}.{:09}\n", witness.ctime(), witness.ctime_nsec()).into())
}

#[cfg(test)]
mod tests {
    use std::{
        fs::File,
        process::Command,
        thread,
        time::{Duration, SystemTime},
    };

    use super::*;

    /// Returns once the coarse clock that stamps files has gone on.
    fn outwait_tick(directory: &Path) {
        let now =
            || tempfile::tempfile_in(directory).unwrap().metadata().unwrap().modified().unwrap();
        let began = now();
        while now() == began {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn found_after(script: &str) -> Identity {
        let directory = tempfile::tempdir().unwrap();
        let log = &directory.path().join("log");
        fs::create_dir(log).unwrap();
        crate::disk::name::write(log, 7).unwrap();
        File::create(path(log, 1)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(read(log).unwrap(), Identity::Unnoted);
        note(log).unwrap();
        outwait_tick(directory.path());
        let mut shell = Command::new("sh");
        assert!(shell.args(["-ec", script]).current_dir(&directory).status().unwrap().success());
        let found = examine(log).unwrap();
        fs::write(path(log, 1), "written by the start").unwrap();
        assert_eq!(examine(log).unwrap(), found);
        note(log).unwrap();
        assert_eq!(read(log).unwrap(), Identity::Original);
        found
    }

    #[test]
    fn a_log_that_is_written_or_renamed_stays_the_original() {
        let script =
            "cp -a log backup; echo more >> log/00000001.segment; echo new > log/00000002.segment";
        assert_eq!(found_after(script), Identity::Original);
        assert_eq!(found_after("mv log away; mv away log"), Identity::Original);
    }

    #[test]
    fn files_that_are_put_back_are_noticed_however_they_were_copied() {
        for script in [
            "cp -a log backup; rm -r log; mv backup log",
            "cp -a log backup; cp -a backup/. log",
            "cp -r log backup; rm log/*; cp backup/* log",
        ] {
            assert_eq!(found_after(script), Identity::Copy, "{script}");
        }
        // Not every file system says when a file was made.
        if tempfile::tempfile().unwrap().metadata().unwrap().created().is_ok() {
            let script = "cp -a log/00000001.segment draft; mv draft log/00000001.segment";
            assert_eq!(found_after(script), Identity::Copy);
        }
    }
}
