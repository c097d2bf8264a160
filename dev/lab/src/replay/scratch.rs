//! A temporary directory that goes away even if this process is interrupted or killed, since a cluster's
//! disks are large. A shell removes it when a pipe closes that only this process holds.

use std::{
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};
use tempfile::TempDir;

/// The cluster's processes may still be dying, and making files.
const SCRIPT: &str = r#"read _; rm -rf "$0" || { sleep 1; rm -rf "$0"; }"#;

pub struct Scratch {
    pub path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn new() -> Result<Self> {
        let directory =
            TempDir::with_prefix("amalgam-").context("cannot make a temporary directory")?;
        let mut shell = Command::new("sh");
        shell.args(["-c", SCRIPT]).arg(directory.path()).process_group(0).stdin(Stdio::piped());
        let janitor = shell.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { path: directory.keep(), janitor })
    }

    /// Leaves the directory after all.
    pub fn keep(&mut self) {
        let _ = self.janitor.kill();
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
    }
}
