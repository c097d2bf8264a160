//! Leaves no process behind, even if this one is killed with SIGKILL.
//!
//! A shell leads a process group that all of the cluster's processes join. It reads a pipe that
//! only this process can write to, and when the pipe closes it kills the group. Being in a group of
//! their own also hides Ctrl-C from them, so none seems to have ended by itself.

use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
};

/// A group with stopped members gets SIGHUP when its parent dies.
const SCRIPT: &str = "trap '' HUP; read _; kill -s KILL 0";

/// Kills all that it has adopted when it is dropped, or this process dies.
pub struct Reaper(Child);

impl Reaper {
    /// Starts the shell.
    pub fn start() -> io::Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", SCRIPT]).process_group(0).stdin(Stdio::piped());
        shell.stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    /// Adopts every process that `command` will start.
    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.0.id() as i32);
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.0.wait();
    }
}
