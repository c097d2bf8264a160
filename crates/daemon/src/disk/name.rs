//! A log names its cluster in every label, by the fingerprint of the first authority, and the core
//! checks that. Logs before format 5 did not, so for those the file `cluster` beside them must do.

use std::{fs, io::ErrorKind, path::Path};

use amalgam_core::log::{Naming, Storage, naming};
use anyhow::{Context, Result, bail, ensure};

use crate::durably;

/// Follows the name in that file, once the log in this directory names its cluster itself.
const LABELLED: &str = "labelled";

/// Refuses the segments of an earlier format, unless that file vouches for them. A cluster that `is_young` has never had any.
pub fn check(log: &Path, storage: &mut impl Storage, ours: u64, is_young: bool) -> Result<()> {
    if naming(storage)? != Naming::Unnamed {
        return Ok(());
    }
    let (path, log) = (log.join("cluster"), log.display());
    ensure!(
        !is_young,
        "the segments in {log} are another cluster's, since their format is older than this \
         cluster. Move them away to rebuild the log"
    );
    let text = match fs::read(&path) {
        Ok(bytes) => String::from_utf8_lossy(&bytes).into_owned(),
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
    };
    let words = Vec::from_iter(text.split_whitespace());
    let [theirs] = words[..] else {
        bail!(
            "the segments in {log} are of an earlier format, and nothing says that they are this \
             cluster's. Remove them to rebuild the log. Only if you know that they are, write \
             {ours:016x} into {}, and nothing else",
            path.display()
        )
    };
    ensure!(
        theirs == format!("{ours:016x}"),
        "{log} belongs to the cluster {theirs}, and this is {ours:016x}"
    );
    Ok(())
}

/// After a start. From now on, segments without a name can only have come from elsewhere.
pub fn note_start(log: &Path, storage: &mut impl Storage, ours: u64) -> Result<()> {
    let is_noted = fs::read(log.join("cluster")).is_ok_and(|it| it == text(ours).as_bytes());
    if !is_noted && naming(storage)? == Naming::Named {
        // A full disk must not keep the host down. The next start tries again.
        let _ = write(log, ours).inspect_err(|error| tracing::warn!("{error:#}"));
    }
    Ok(())
}

/// For a directory whose log names its cluster, or will.
pub fn write(log: &Path, ours: u64) -> Result<()> {
    durably::write(&log.join("cluster"), &text(ours), durably::SECRET)
}

fn text(ours: u64) -> String {
    format!("{ours:016x} {LABELLED}\n")
}

#[cfg(test)]
mod tests {
    use amalgam_core::{Config, Host, Placement, log::MemoryStorage};

    use super::*;

    #[test]
    fn segments_of_format_4_need_the_name_beside_them_and_later_ones_do_not() {
        let (mut unnamed, mut named) = (MemoryStorage::new(), MemoryStorage::new());
        let fields = [&b"amalgam\n"[..], &[4, 0, 0, 0, 0, 16, 0, 0, 1], &[0; 15]].concat();
        let label = [&fields[..], &crc32c::crc32c(&fields).to_le_bytes()].concat();
        unnamed.create(1, 4096).and_then(|()| unnamed.write(1, 0, &label)).unwrap();
        Host::init(&Config::new(0, Placement::ring(1, 1)), &mut named).unwrap();

        let directory = tempfile::tempdir().unwrap();
        let log = directory.path();
        assert!(check(log, &mut unnamed, 7, false).is_err());
        for (name, is_ours) in [("0000000000000008\n", false), ("0000000000000007\n", true)] {
            fs::write(log.join("cluster"), name).unwrap();
            assert_eq!(check(log, &mut unnamed, 7, false).is_ok(), is_ours);
            check(log, &mut named, 7, false).unwrap();
        }
        note_start(log, &mut named, 7).unwrap();
        assert!(check(log, &mut unnamed, 7, false).is_err());
    }
}
