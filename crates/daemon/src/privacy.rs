//! The key and the log are for the daemon's user alone, and nobody else may rewrite the policy
//! or the map.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use anyhow::{Context, Result, ensure};

use crate::{HostConfig, config::changes_file};

const ANY_FOR_OTHERS: u32 = 0o077;
const WRITE_FOR_OTHERS: u32 = 0o022;
const STICKY: u32 = 0o1000;

/// Takes away what others should not have, and complains. A copy or a new directory often has too
/// wide a mode, and that should not keep a host down. What it cannot mend is an error.
pub fn enforce(config: &HostConfig) -> Result<()> {
    protect(&config.tls.key, ANY_FOR_OTHERS)?;
    protect(&config.log, ANY_FOR_OTHERS)?;
    let changes = Some(changes_file(&config.cluster_file)).filter(|it| it.exists());
    let shared = [&config.tls.authority, &config.tls.certificate, &config.cluster_file];
    shared.into_iter().chain(&changes).try_for_each(|path| protect(path, WRITE_FOR_OTHERS))?;
    protect_policy(&config.path)
}

pub fn protect_policy(config: &Path) -> Result<()> {
    protect(config, WRITE_FOR_OTHERS)
}

/// Whoever may write to a directory can swap its files, unless it is sticky, as `/tmp` is.
fn protect(path: &Path, bits: u32) -> Result<()> {
    withhold(path, bits)?;
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let is_sticky = fs::metadata(parent).is_ok_and(|it| it.mode() & STICKY != 0);
    withhold(parent, if is_sticky { 0 } else { WRITE_FOR_OTHERS })
}

fn withhold(path: &Path, bits: u32) -> Result<()> {
    let name = path.display();
    let file = fs::metadata(path).with_context(|| format!("cannot read {name}"))?;
    let (mode, me) = (file.mode() & 0o7777, nix::unistd::geteuid());
    let is_safe_owner = [0, me.as_raw()].contains(&file.uid());
    ensure!(is_safe_owner, "{name} belongs to user {}, who is not the daemon's", file.uid());
    if mode & bits != 0 {
        let complaint = format!("{name} was open to other users, with mode {mode:o}");
        fs::set_permissions(path, Permissions::from_mode(mode & !bits))
            .with_context(|| format!("{complaint}, and that cannot be changed"))?;
        tracing::warn!("{complaint}; it now has {:o}", mode & !bits);
    }
    Ok(())
}
