//! What is left of a damaged log. The core erases one before it can know whether others still have
//! what it held, so its files stay, under other names, until the host has caught up.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

const EXTENSION: &str = "damaged-";

/// Takes a file out of the log. Its inode tells it from its namesake in an earlier wreck.
pub fn keep(file: &Path) -> io::Result<()> {
    let inode = file.metadata()?.ino();
    fs::rename(file, file.with_extension(format!("segment.{EXTENSION}{inode}")))
}

/// Removes all that was kept, and says whether there was anything.
pub fn clear(directory: &Path) -> io::Result<bool> {
    let mut any = false;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it.to_string_lossy().starts_with(EXTENSION)) {
            any |= fs::remove_file(path).is_ok();
        }
    }
    Ok(any)
}

#[cfg(test)]
mod tests {
    use amalgam_core::log::{ERASE_MARKER, Storage};

    use super::*;
    use crate::Files;

    #[test]
    fn a_wreck_gives_way_when_the_disk_is_full() {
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
        assert_eq!((create_on_a_full_disk(1), count()), (Ok(()), 1));
        assert_eq!(create_on_a_full_disk(2), Err(io::ErrorKind::StorageFull));
    }
}
