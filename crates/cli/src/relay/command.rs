//! Delivers an event to a command. Unless that succeeds, none of its processes outlives the delivery,
//! since their work could land after later events.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    process::Stdio,
};

use amalgam::store::Event;
use anyhow::{Context, Result, ensure};
use nix::{
    sys::{
        memfd::{MFdFlags, memfd_create},
        signal::{Signal, killpg},
    },
    unistd::Pid,
};
use tokio::process::{Child, Command};

/// Reads the number of a process group, and kills that group when its input ends.
const WATCHDOG: &str = r#"read -r group || exit; read -r _; kill -s KILL -- "-$group""#;

pub async fn run(words: &[OsString], topic: &str, event: &Event) -> Result<()> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).env("AMALGAM_EVENT_ID", &event.id).env("AMALGAM_TOPIC", topic);
    // Through a pipe, the command would get half an event if the relay died.
    let input = File::from(memfd_create("event", MFdFlags::MFD_CLOEXEC)?);
    input.write_all_at(&event.data, 0)?;
    let mut watchdog = watch(command.stdin(input).process_group(0))?;
    let mut child =
        command.spawn().with_context(|| format!("cannot run {}", words[0].display()))?;
    let mut group = Group(child.id());
    let status = child.wait().await?;
    ensure!(status.success(), "{} ended with {status}", words[0].display());
    group.0 = None;
    Ok(watchdog.kill().await?)
}

/// Starts a process that kills the command's group even if the relay gets SIGKILL. Its input is a
/// pipe, which ends when `command` is dropped or the relay dies.
#[allow(unsafe_code)]
fn watch(command: &mut Command) -> Result<Child> {
    let (reader, mut writer) = io::pipe()?;
    // SAFETY: between fork and exec this only calls `getpid` and `write`, and allocates nothing.
    unsafe { command.pre_exec(move || writeln!(writer, "{}", std::process::id())) };
    let mut watchdog = Command::new("/bin/sh");
    watchdog.args(["-c", WATCHDOG]).stdin(reader).stdout(Stdio::null()).stderr(Stdio::null());
    watchdog.process_group(0).kill_on_drop(true).spawn().context("cannot run /bin/sh")
}

/// Kills the group at once if the delivery fails, or is given up.
struct Group(Option<u32>);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            _ = killpg(Pid::from_raw(leader as i32), Signal::SIGKILL);
        }
    }
}
