//! `amalgam service`: names a service and its standbys, moves it, and shows where it runs.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use amalgam_daemon::setup::Layout;
use amalgam_fleet::{Fleet, ServiceView};
use amalgam_wire::HostId;
use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::text;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The directory that `amalgam init` made, with authority.key
    #[arg(long, global = true, default_value = crate::DEFAULT_DIRECTORY)]
    dir: PathBuf,
    /// How long to wait for a change to take effect. The command can be run again
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 600)]
    timeout: u32,
    /// Print JSON: what was done, and the services as they are then
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Name a running server, and say which hosts take over from it. Run it again to change those
    Add {
        /// What callers will name it by
        name: String,
        /// The server and its host, such as inventory@1
        #[arg(long, value_name = "SERVER@HOST", value_parser = server_and_host)]
        is: (String, HostId),
        /// Such as 2,3, in the order in which they take over
        #[arg(long, value_name = "HOSTS", value_delimiter = ',', value_parser = host)]
        standby: Vec<HostId>,
    },
    /// Move a service to another host while it runs. Its former host becomes a standby
    Move {
        name: String,
        /// It becomes a standby first, if it is none. A process of the service must run there
        #[arg(long, value_name = "HOST")]
        to: HostId,
        /// If its newest copy was lost with a log, let it open with an older one, or empty
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// End a service that no longer runs, and delete its data on every host
    Retire {
        name: String,
        /// Really delete it. Its name cannot be used again
        #[arg(long)]
        delete_its_data: bool,
    },
    /// Show where each service runs, and its standbys; exits 1 if one runs nowhere
    List,
}

#[derive(Serialize)]
struct Report {
    done: bool,
    message: String,
    services: Vec<ServiceView>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let patience = Duration::from_secs(args.timeout.into());
    let mut fleet = Fleet::open(Layout(args.dir), patience, |news| eprintln!("{news}"))?;
    fleet.ensure_answers()?;
    fleet.check_services();
    let changed = match &args.command {
        Command::Add { name, is: (server, host), standby } => {
            fleet.add_service(name, (server, *host), standby).map(|()| Some(name))?
        }
        Command::Move { name, to, accept_data_loss } => {
            if *accept_data_loss {
                fleet.give_up_lost_copy(name, *to)?;
            }
            fleet.move_service(name, *to).map(|()| Some(name))?
        }
        Command::Retire { name, delete_its_data } => {
            ensure!(
                *delete_its_data,
                "that deletes the data of {name} for ever; say --delete-its-data"
            );
            fleet.retire_service(name).map(|()| Some(name))?
        }
        Command::List => None,
    };
    let mut services = fleet.services();
    services.retain(|it| changed.is_none_or(|name| *name == it.name));
    let message = match &services[..] {
        [] if let Some(name) = changed => format!("Retired {name}.\n"),
        [] => "No service has a name yet; see `amalgam service add`.\n".into(),
        _ => services.iter().flat_map(troubles).map(|it| it + "\n").collect::<String>(),
    };
    let done = services.iter().all(|it| it.outage().is_none());
    if args.json {
        text::print_json(&Report { done, message: message.trim_end().into(), services })?;
    } else {
        let headings = if services.is_empty() { "" } else { "SERVICE\tSERVER\tHOST\tSTANDBYS\n" };
        text::print(&format!(
            "{headings}{}{message}",
            String::from_iter(services.iter().map(row))
        ))?;
    }
    Ok(if done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn row(ServiceView { name, server, host, standbys, .. }: &ServiceView) -> String {
    let host = host.map_or("none".into(), |it| it.to_string());
    let standbys = text::list(standbys.iter().map(|it| it.host));
    format!("{name}\t{}\t{host}\t{standbys}\n", text::name(server))
}

fn troubles(service: &ServiceView) -> Vec<String> {
    let unready = service.standbys.iter().filter(|it| !it.ready);
    let unready = unready.map(|it| {
        format!("host {} cannot take {} over now: {}", it.host, service.name, it.standing)
    });
    service.outage().map_or_else(|| unready.collect(), |outage| vec![outage])
}

fn server_and_host(text: &str) -> Result<(String, HostId)> {
    let parts = text.rsplit_once('@').filter(|(server, _)| !server.is_empty());
    let (server, id) = parts.context("write it as SERVER@HOST, such as inventory@1")?;
    Ok((server.into(), host(id)?))
}

fn host(text: &str) -> Result<HostId> {
    text.trim().parse().context("a host is a number")
}
