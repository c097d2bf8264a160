//! `amalgam reload` and `amalgam retire`, which are for a host's admins.

use std::{path::Path, process::ExitCode, time::Duration};

use amalgam_daemon::{Probe, unexpected};
use amalgam_wire::local::{Attached, Force, MoveTail, Notice, Reload, Seize};
use anyhow::{Result, bail, ensure};

use crate::{inspect::Daemons, text::count};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Retire {
    /// The service's name
    name: String,
    /// Really delete, on every replica. Without this, only say what would go
    #[arg(long)]
    delete_its_data: bool,
    #[command(flatten)]
    daemons: Daemons,
}

/// One daemon that fails does not keep the others on their old configs.
pub fn reload(daemons: Daemons) -> Result<ExitCode> {
    let mut code = ExitCode::SUCCESS;
    for (_, socket) in daemons.sockets()? {
        if let Err(error) = reload_one(&socket) {
            code =
                crate::report(Err(error.context(format!("not reloaded at {}", socket.display()))));
        }
    }
    Ok(code)
}

fn reload_one(socket: &Path) -> Result<()> {
    let reloaded = match Probe::connect(socket, PATIENCE)?.ask(Reload { tag: 1 })? {
        Notice::Reloaded(reloaded) => reloaded,
        other => return unexpected(other),
    };
    println!("Reloaded [access] and [limits] at {}.", socket.display());
    for name in reloaded.unknown {
        eprintln!("Warning: this machine has no {name}, so that entry admits nobody.");
    }
    for name in reloaded.unknown_servers {
        eprintln!(
            "Warning: no server {name:?} has run on this host, so its [access.calls] guards nothing yet."
        );
    }
    Ok(())
}

/// Holds the name meanwhile, so the service cannot come back in between.
pub fn retire(Retire { name, delete_its_data, daemons }: Retire) -> Result<ExitCode> {
    let [(_, socket)] = &daemons.sockets()?[..] else {
        bail!("that is several hosts; give one host's directory with --dir");
    };
    let mut probe = Probe::connect(socket, PATIENCE)?;
    let Attached { tail, next, in_doubt, .. } =
        match probe.ask(Seize { tag: 1, name: name.clone() })? {
            Notice::Attached(attached) => attached,
            other => return unexpected(other),
        };
    if let Some(txn) = in_doubt.first() {
        bail!("{name} has a part in {txn}, which has not ended; try again when it has");
    }
    let records = count((next - tail).try_into().unwrap_or(u32::MAX), "record");
    ensure!(delete_its_data, "{name} has {records}; --delete-its-data deletes them for ever");
    probe.send(MoveTail { lsn: next })?;
    match probe.ask(Force { tag: 2 })? {
        Notice::Forced(_) => println!("Retired {name}: deleted {records}."),
        other => return unexpected(other),
    }
    Ok(ExitCode::SUCCESS)
}
