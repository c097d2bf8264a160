//! `amalgam rescue`

use std::{path::PathBuf, process::ExitCode};

use amalgam_core::Fate;
use amalgam_core::replica::Rescued;
use amalgam_daemon::{
    Address,
    setup::{self, Layout, Remains, Site},
};
use amalgam_wire::HostId;
use anyhow::Result;
use serde_json::{Value, json};

use super::init::{PORT_DEFAULT, check_machines, explain_descendant, host_as_json, machine_sites};
use crate::text::{self, count};

#[derive(clap::Args)]
pub struct Args {
    /// The directories of the hosts that are left, or copies of them. They are only read
    #[arg(required = true, value_name = "HOST_DIR")]
    directories: Vec<PathBuf>,
    /// Where to put the new cluster. It must not exist
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// Names or IP addresses, as for `init` [default: every host stays where it was]
    #[arg(long, value_delimiter = ',')]
    machines: Vec<String>,
    /// The port of each machine's first host; the others follow it
    #[arg(long, default_value_t = PORT_DEFAULT, requires = "machines", value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Take the machines' names unchecked, since they do not exist yet or are unknown here
    #[arg(long, requires = "machines")]
    no_lookup: bool,
    /// Copies of each host's log [default: as before, or 4 if too few machines are left for that]
    #[arg(long)]
    replicas: Option<u32>,
    /// machines_are_never_rolled_back=true, which fewer than four replicas need, or =false [default: as before]
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = crate::operate::init::word_on_rollbacks)]
    word_on_rollbacks: Option<bool>,
    /// Has a host-N.toml for hosts whose amalgam.toml is not left, as `configs` in the old operator's
    /// directory does
    #[arg(long, value_name = "DIR")]
    configs: Option<PathBuf>,
    /// You know that no daemon of the old cluster runs, on any machine, and that none will again
    #[arg(long)]
    old_cluster_is_off: bool,
    /// Do it. Otherwise this only says what would happen, and exits 1
    #[arg(long)]
    accept_data_loss: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let remains = Remains::read(&args.directories, |news| eprintln!("{news}"))?;
    let mut sites = remains.sites();
    if !args.machines.is_empty() {
        let mut moved = machine_sites(&args.machines, sites.len(), args.port)?;
        if !args.no_lookup {
            check_machines(&mut moved)?;
        }
        move_to(&mut sites, moved);
    }
    let replicas = choose_replicas(args.replicas, remains.replicas(), &sites)?;
    let cluster = remains.place(&sites, replicas, args.word_on_rollbacks)?;
    let explanation = explain_descendant(&cluster);
    let logs = remains.logs();
    let mut lines = Vec::from_iter(logs.iter().map(|(host, log)| describe(*host, log.as_ref())));
    for (service, fate, host) in remains.outdated_services() {
        let name = &service.name;
        let consent = format!("`amalgam service move {name} --to HOST --accept-data-loss`");
        lines.push(match (fate, host) {
            (Fate::InDoubt, Some(host)) => format!(
                "The newest copy of the service {name} may be LOST, and then that on host {host} is \
                 OUTDATED. It stays closed until {consent} opens it with that."
            ),
            (Fate::InDoubt, None) => format!(
                "The newest copy of the service {name} is LOST. It stays closed until {consent} opens it empty."
            ),
            (_, Some(host)) => format!(
                "The service {name} does not begin empty. It opens with its copy on host {host}, \
                 which MAY BE OUTDATED by any length of time."
            ),
            (_, None) => format!("The newest copy of the service {name} is LOST, so it begins empty."),
        });
    }
    if !logs.iter().all(|(_, log)| log.as_ref().is_some_and(has_every_commit)) {
        lines.push(
            "Transactions that were told \"committed\" may vanish from those hosts, and stay on the \
             others that took part. Name every directory that is left."
                .into(),
        );
    }
    let (done, mut listed) = (args.accept_data_loss && args.old_cluster_is_off, Vec::new());
    let advice = if done {
        let addresses = Vec::from_iter(cluster.hosts.iter().map(|it| it.address.clone()));
        let hosts = remains.found(&args.into, cluster, args.configs.as_deref())?;
        let (layout, size) = (Layout(args.into), count(hosts.len() as u32, "host"));
        lines.push(format!("Made a new cluster of {size} in {}.", layout.0.display()));
        lines.push(explanation);
        for (host, config) in hosts {
            let address = &addresses[host as usize];
            lines.push(format!("{} is for {address}. {config}", layout.host(host).display()));
            listed.push(host_as_json(&layout, host, address));
        }
        lines.push(how_to_start(&layout, &sites));
        "Keep the new authority.key safe, and never start an old directory again."
    } else {
        "Every machine of the old cluster must be off, or its daemon stopped for good. One that \
         runs on behind a cut commits what the new cluster never sees.\nNothing was changed. To \
         go ahead, say --old-cluster-is-off --accept-data-loss."
    };
    let message = format!("{}\n{advice}", lines.join("\n"));
    if args.json {
        let logs = Vec::from_iter(logs.iter().map(|(host, log)| log_as_json(*host, log.as_ref())));
        text::print_json(
            &json!({ "done": done, "message": message, "logs": logs, "hosts": listed }),
        )?;
    } else {
        println!("{message}");
    }
    Ok(if done { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn has_every_commit(log: &Rescued) -> bool {
    log.is_whole && !log.may_be_left_out
}

fn log_as_json(host: HostId, log: Option<&Rescued>) -> Value {
    json!({
        "host": host,
        "from": log.map(|it| it.from),
        "has_every_commit": log.is_some_and(has_every_commit),
        "incomplete_servers": log.map(|it| &it.incomplete_servers),
    })
}

/// The next step for a cluster that has just been made.
pub(super) fn how_to_start(layout: &Layout, sites: &[Site]) -> String {
    if sites.iter().all(|site| matches!(site.address, Address::Ip(it) if it.ip().is_loopback())) {
        let directory = layout.0.display();
        format!(
            "Start the hosts with `amalgam up --dir {directory}`, or each with `amalgam daemon`."
        )
    } else {
        "Move each directory to its machine, and start `amalgam daemon` on all of them.".into()
    }
}

/// A cluster may keep any size that it had. Fewer than four replicas give up a promise, so the user must ask for them.
pub(super) fn choose_replicas(wanted: Option<u32>, before: u32, sites: &[Site]) -> Result<u32> {
    Ok(match (wanted, setup::room_for_replicas(sites)) {
        (Some(wanted), _) if wanted != before => setup::ensure_offered(wanted).map(|()| wanted)?,
        (None, room) if room < before => {
            setup::replicas_default(room).max(before.min(setup::REPLICAS_SAFE))
        }
        _ => before,
    })
}

/// A host at the edge stays there. If machines are shared, the others are spread over all of them, since only they can guard.
pub(super) fn move_to(sites: &mut [Site], mut moved: Vec<Site>) {
    let mut sites = Vec::from_iter(sites);
    let are_shared = moved.iter().any(|it| it.address.port() != moved[0].address.port());
    if are_shared && sites.iter().any(|it| it.edge) {
        sites.sort_by_key(|it| it.edge);
        moved.sort_by_key(|it| it.address.port());
    }
    for (site, new) in sites.into_iter().zip(moved) {
        *site = Site { edge: site.edge, ..new };
    }
}

fn describe(host: HostId, log: Option<&Rescued>) -> String {
    let Some(Rescued {
        from,
        index,
        is_whole,
        may_be_left_out,
        incomplete_servers,
        passed_over,
        witness,
    }) = log
    else {
        return format!(
            "The log of host {host} is LOST: no disk has it. Its services begin empty."
        );
    };
    let mut line =
        format!("The log of host {host} is taken from host {from}, up to entry {index}. ");
    line += &match witness {
        Some(witness) => format!(
            "It LACKS COMMITS that host {witness} has seen, so these disks are copies of different \
             times. Both hosts will refuse to serve until `amalgam fleet accept-loss`."
        ),
        None if *is_whole && *may_be_left_out => {
            "It MAY LACK COMMITS, if `amalgam fleet reopen` or `refound` has gone on without these disks."
                .into()
        }
        None if *is_whole => {
            "It has every commit, unless a disk is older than its host's last run.".into()
        }
        None => "It MAY LACK COMMITS.".into(),
    };
    if !passed_over.is_empty() {
        let hosts = text::hosts(passed_over.iter().copied());
        line += &format!(" The log on {hosts} is longer, but lacks records.");
    }
    if !incomplete_servers.is_empty() {
        // Any process chooses its own name, and must not reach the operator's terminal with it.
        let names = incomplete_servers.iter().map(|name| name.escape_debug().to_string());
        let names = Vec::from_iter(names).join(", ");
        line += &format!(" These services keep only the records before their first gap: {names}.");
    }
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_that_get_a_machine_each_keep_their_order_beside_an_edge_host() {
        let machines = Vec::from_iter((1..=5).map(|it| format!("127.0.0.{it}")));
        let moved = || machine_sites(&machines, 5, 7400).unwrap();
        let mut sites = moved();
        sites[0].edge = true;
        move_to(&mut sites, moved());
        assert!(
            sites[0].edge && sites.iter().zip(moved()).all(|(it, new)| it.address == new.address)
        );
    }
}
