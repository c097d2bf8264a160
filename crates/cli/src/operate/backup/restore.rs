//! `amalgam restore`

use std::{path::PathBuf, process::ExitCode, time::Duration};

use amalgam_daemon::{
    backup::{Archive, Cut},
    setup::{self, Layout},
};
use amalgam_fleet::Fleet;
use amalgam_wire::HostId;
use anyhow::{Result, bail};
use serde_json::{Value, json};

use super::{
    cuts::{self, At, Summary},
    narrate,
};
use crate::{
    operate::{
        init::{check_machines, explain_descendant, machine_sites},
        rescue::{choose_replicas, how_to_start, move_to},
    },
    text::{self, count},
};

const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// The directory that `amalgam backup` wrote. It is only read
    backup: PathBuf,
    /// Where to put the new cluster; it must not exist. With --service, the running cluster's directory
    #[arg(long)]
    dir: PathBuf,
    /// A cut's number, or a time: the last cut up to then [default: the last cut]
    #[arg(long, value_name = "CUT")]
    at: Option<At>,
    /// Names or IP addresses, as for `init` [default: this machine]
    #[arg(long, value_delimiter = ',', conflicts_with = "service")]
    machines: Vec<String>,
    /// The port of each machine's first host; the others follow it
    #[arg(long, default_value_t = 7400, requires = "machines", value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Take the machines' names unchecked, since they do not exist yet or are unknown here
    #[arg(long, requires = "machines")]
    no_lookup: bool,
    /// Copies of each host's log [default: as before, or 4 if there are too few machines for that]
    #[arg(long, conflicts_with = "service")]
    replicas: Option<u32>,
    /// machines_are_never_rolled_back=true, which fewer than four replicas need, or =false [default: as before]
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = crate::operate::init::word_on_rollbacks, conflicts_with = "service")]
    word_on_rollbacks: Option<bool>,
    /// Has a host-N.toml for hosts whose config the cut lacks, as `configs` in the old operator's directory does
    #[arg(long, value_name = "DIR", conflicts_with = "service")]
    configs: Option<PathBuf>,
    /// Restore only this service, into a running cluster
    #[arg(long, value_name = "NAME", requires = "new_name")]
    service: Option<String>,
    /// Its new name, which that host has never had
    #[arg(long = "as", value_name = "NAME", requires = "service")]
    new_name: Option<String>,
    /// The host that had the service [default: the only one]
    #[arg(long, requires = "service")]
    host: Option<HostId>,
    /// The host that gets it [default: the same]
    #[arg(long, value_name = "HOST", requires = "service")]
    onto: Option<HostId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let archive = Archive::open(&args.backup)?;
    let name = cuts::choose(&archive, args.at)?;
    let cut = Cut::open(&archive, name, &narrate)?;
    let summary = Summary::new(name, cut.manifest())?;
    let (words, more) = match args.service.as_ref().zip(args.new_name.as_ref()) {
        Some((service, new_name)) => restore_service(&args, &cut, service, new_name)?,
        None => restore_cluster(&args, cut)?,
    };
    summary.print(args.json, &format!("Restored {summary}.\n{words}"), more)?;
    Ok(ExitCode::SUCCESS)
}

fn restore_cluster(args: &Args, cut: Cut) -> Result<(String, Value)> {
    let replicas = cut.manifest().replicas;
    let remains = cut.into_remains()?;
    let mut sites = remains.sites();
    let mut moved = match args.machines.is_empty() {
        true => setup::loopback_sites(sites.len() as u32)?,
        false => machine_sites(&args.machines, sites.len(), args.port)?,
    };
    if !args.no_lookup {
        check_machines(&mut moved)?;
    }
    move_to(&mut sites, moved);
    let replicas = choose_replicas(args.replicas, replicas, &sites)?;
    let cluster = remains.place(&sites, replicas, args.word_on_rollbacks)?;
    let explanation = explain_descendant(&cluster);
    let hosts = remains.found(&args.dir, cluster, args.configs.as_deref())?;

    let (layout, size) = (Layout(args.dir.clone()), count(hosts.len() as u32, "host"));
    let mut lines = vec![format!("Made a new cluster of {size} in {}.", layout.0.display())];
    lines.push(explanation);
    let mut listed = Vec::new();
    for ((host, config), site) in hosts.into_iter().zip(&sites) {
        let directory = layout.host(host).display().to_string();
        lines.push(format!("{directory} is for {}. {config}", site.address));
        listed.push(crate::operate::init::host_as_json(&layout, host, &site.address));
    }
    lines.push(how_to_start(&layout, &sites));
    lines.push("Keep the new authority.key safe.".into());
    Ok((lines.join("\n"), json!({ "hosts": listed })))
}

fn restore_service(args: &Args, cut: &Cut, old: &str, new: &str) -> Result<(String, Value)> {
    let servers = cut.find(old);
    let old_host = match (args.host, &Vec::from_iter(servers.keys().copied())[..]) {
        (_, []) => bail!("this cut has no records of a service {old:?}"),
        (None, &[host]) => host,
        (Some(host), hosts) if hosts.contains(&host) => host,
        (_, hosts) => {
            bail!("{old:?} was on {}; name one with --host", text::hosts(hosts.iter().copied()))
        }
    };
    let host = args.onto.unwrap_or(old_host);
    let fleet = Fleet::open(Layout(args.dir.clone()), PATIENCE, narrate)?;
    fleet.restore_server(cut, (old_host, &servers[&old_host]), (host, new))?;
    let words = format!(
        "{new:?} on host {host} has what {old:?} on host {old_host} had committed. Start the \
         service under that name."
    );
    Ok((words, json!({ "host": host, "service": new })))
}
