//! A log directory names its cluster, by the fingerprint of the first authority.

use std::{fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result, bail};

use crate::{certificate, durably};

/// Refuses the log of another cluster, and names one that has no name yet.
pub fn check(log: &Path, first_authority: &[u8]) -> Result<()> {
    let (path, ours) = (log.join("cluster"), certificate::fingerprint(first_authority));
    match fs::read_to_string(&path) {
        Ok(theirs) if theirs.trim() == format!("{ours:016x}") => Ok(()),
        Ok(theirs) => {
            bail!(
                "{} belongs to the cluster {}, and this is {ours:016x}",
                log.display(),
                theirs.trim()
            )
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            durably::write(&path, &format!("{ours:016x}\n"), durably::SECRET)
        }
        Err(error) => Err(error).context(format!("cannot read {}", path.display())),
    }
}
