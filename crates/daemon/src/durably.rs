//! Small files, which a crash leaves either as they were or as they were meant to be.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result};

use crate::clock;

pub const PUBLIC: u32 = 0o644;
pub const SECRET: u32 = 0o600;

pub fn write(path: &Path, contents: &impl AsRef<[u8]>, mode: u32) -> Result<()> {
    let draft = path.with_extension(format!("draft-{:x}", clock::unique_seed()));
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    let written = write().inspect_err(|_| _ = fs::remove_file(&draft));
    written.with_context(|| format!("cannot write {}", path.display()))
}
