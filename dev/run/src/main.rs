//! What `cargo run` starts. Cargo builds only the binary that it runs, but most commands need both
//! `amalgam` and `amalgam-lab`. So this builds the two in its own profile, and then runs `amalgam`.

use std::{
    env,
    error::Error,
    os::unix::process::CommandExt,
    process::{Command, ExitCode},
};

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let program = env::current_exe()?;
    let folder = program.parent().ok_or("this program has no folder")?;
    let (target, profile) =
        folder.parent().zip(folder.file_name()).ok_or("start this with `cargo run`")?;

    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--manifest-path"]);
    build.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../crates/cli/Cargo.toml"));
    build.arg("--profile").arg(if profile == "debug" { "dev".as_ref() } else { profile });
    build.arg("--target-dir").arg(target);
    // `cargo run` sets these for this package. Build scripts watch them, and would run again.
    for (name, _) in env::vars_os() {
        if ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|it| name.to_string_lossy().starts_with(it))
        {
            build.env_remove(name);
        }
    }
    if !build.status()?.success() {
        return Ok(ExitCode::FAILURE);
    }
    Err(Command::new(folder.join("amalgam")).args(env::args_os().skip(1)).exec().into())
}
