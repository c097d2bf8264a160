//! `amalgam init`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    process::ExitCode,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use amalgam_daemon::{
    Address, Cluster, NEVER_ROLLED_BACK,
    setup::{self, Assignment, Choices, Layout, REPLICAS_SAFE, Site},
};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use crate::text::{self, count};

pub(super) const PORT_DEFAULT: u16 = 7400;
/// Progress is shown each time that so many more hosts are ready.
const PROGRESS_HOSTS: u32 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the files
    #[arg(long, default_value = crate::DEFAULT_DIRECTORY)]
    dir: PathBuf,
    /// How many hosts [default: one for each machine]
    #[arg(long, required_unless_present = "machines")]
    hosts: Option<u32>,
    /// Names or IP addresses. Each machine gets a run of hosts, which share a failure domain
    /// [default: this machine, with a failure domain for each host]
    #[arg(long, value_delimiter = ',')]
    machines: Vec<String>,
    /// The port of each machine's first host; the others follow it [default: 7400, or free ones without --machines]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// Take the machines' names unchecked, since they do not exist yet or are unknown here
    #[arg(long, requires = "machines")]
    no_lookup: bool,
    /// The numbers of hosts that are too flaky to guard the logs of others
    #[arg(long, value_delimiter = ',')]
    edge: Vec<usize>,
    /// Copies of each host's log: 6, 4, 3 or 1 [default: 6, or 4 with fewer than six failure domains]
    #[arg(long)]
    replicas: Option<u32>,
    /// A key of [settings] for every host, or vmclock, or machines_are_never_rolled_back, which fewer
    /// than four replicas need. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let hosts = args.hosts.unwrap_or(args.machines.len() as u32);
    let mut sites = match (&args.machines[..], args.port) {
        ([], None) => setup::loopback_sites(hosts)?,
        ([], Some(port)) => {
            let sites = machine_sites(&["127.0.0.1".into()], hosts as usize, port)?.into_iter();
            sites.map(|site| Site { failure_domain: site.address.to_string(), ..site }).collect()
        }
        (machines, port) => machine_sites(machines, hosts as usize, port.unwrap_or(PORT_DEFAULT))?,
    };
    if !args.no_lookup {
        check_machines(&mut sites)?;
    }
    for host in args.edge {
        sites.get_mut(host).with_context(|| format!("there is no host {host}"))?.edge = true;
    }
    args.replicas.map_or_else(|| ensure_room_for_default(&sites), setup::ensure_offered)?;
    let choices = Choices::default().with(&args.set)?;
    let layout = Layout(args.dir);
    let ready = AtomicU32::new(0);
    let cluster = setup::init_counting(&layout, &sites, args.replicas, &choices, || {
        let ready = ready.fetch_add(1, Relaxed) + 1;
        if ready.is_multiple_of(PROGRESS_HOSTS) {
            eprintln!("prepared {ready} of {hosts} hosts");
        }
    })?;
    let replicas = cluster.hosts[0].guardians.len() as u32 + 1;
    if args.json {
        let hosts =
            (0..).zip(&sites).map(|(host, site)| host_as_json(&layout, host, &site.address));
        text::print_json(&json!({ "replicas": replicas, "hosts": Vec::from_iter(hosts) }))?;
        return Ok(ExitCode::SUCCESS);
    }

    println!("Made a cluster of {} in {}.", count(hosts, "host"), layout.0.display());
    println!("{}", explain_replicas(replicas));
    if !args.machines.is_empty() {
        println!("Copy each host's directory to its machine, and keep authority.key safe:");
        for share in cluster.hosts.chunk_by(|a, b| a.failure_domain == b.failure_domain) {
            let names: Vec<&str> = share.iter().map(|member| member.name.as_str()).collect();
            println!("  {}: {}", share[0].failure_domain, names.join(" "));
        }
    }
    println!("Start each host like this: amalgam daemon {}", layout.config(0).display());
    Ok(ExitCode::SUCCESS)
}

/// One host of a new cluster.
pub(super) fn host_as_json(layout: &Layout, host: u32, address: &Address) -> Value {
    json!({ "host": host, "directory": layout.host(host).display().to_string(), "address": address })
}

/// Fewer than four replicas give up a promise, so the user must ask for them.
fn ensure_room_for_default(sites: &[Site]) -> Result<()> {
    let room = setup::room_for_replicas(sites);
    let fewer = setup::replicas_default(room);
    let more = match REPLICAS_SAFE.saturating_sub(room) {
        1 => "a fourth machine".into(),
        lacking => format!("{lacking} more machines"),
    };
    ensure!(
        room == 0 || room >= REPLICAS_SAFE,
        "cannot place {REPLICAS_SAFE} replicas of each log: each needs a failure domain of its \
         own that is not at the edge, and there is room for {room}. Either add {more}, which may be \
         small and only guard, with no service. Or say --replicas {fewer} --set \
         {NEVER_ROLLED_BACK}=true, if no machine is ever reverted with its memory or cloned: {}",
        setup::what_replicas_buy(fewer)
    );
    Ok(())
}

/// Parses the `KEY=VALUE` of a command that takes only the setting of the whole fleet.
pub(super) fn word_on_rollbacks(text: &str) -> Result<bool> {
    text.parse::<Assignment>()?.word_on_rollbacks()
}

/// Says what the replicas of a cluster that has begun with another's data survive, and what its hosts will wait for.
pub(super) fn explain_descendant(cluster: &Cluster) -> String {
    let word = cluster.lack_of_word(false).map(|risk| {
        format!(
            "\nIts hosts will wait for your word, since {risk}. If that is so, start them and run \
             `amalgam fleet set {NEVER_ROLLED_BACK}=true`."
        )
    });
    explain_replicas(cluster.first_replicas()) + &word.unwrap_or_default()
}

/// Says what so many replicas survive.
pub fn explain_replicas(replicas: u32) -> String {
    format!("Each log has {}: {}.", count(replicas, "replica"), setup::what_replicas_buy(replicas))
}

/// Each machine gets a run of hosts.
pub(super) fn machine_sites(
    machines: &[String],
    hosts: usize,
    first_port: u16,
) -> Result<Vec<Site>> {
    let mut sites = Vec::new();
    for (index, machine) in machines.iter().enumerate() {
        let share = (hosts * (index + 1)).div_ceil(machines.len()) - sites.len();
        for port in (usize::from(first_port)..).take(share) {
            let address = Address::new(machine, port.try_into().context("too few ports")?)?;
            ensure!(
                sites.iter().all(|site: &Site| site.address != address),
                "the machine {machine} is listed twice"
            );
            sites.push(Site { failure_domain: address.machine(), address, edge: false });
        }
    }
    Ok(sites)
}

/// Looks the names up once, to catch one that is mistyped, or two for one machine.
pub(super) fn check_machines(sites: &mut [Site]) -> Result<()> {
    let mut found = BTreeMap::new();
    for site in sites.iter_mut() {
        let (socket, machine) = (site.address.look_up()?[0], site.address.machine());
        ensure!(found.insert(socket, site).is_none(), "the machine {machine} is listed twice");
    }
    let is_one_machine = found.keys().all(|socket| socket.ip().is_loopback());
    let mut notes = BTreeSet::new();
    for (socket, site) in found.into_iter().filter(|(socket, _)| socket.ip().is_loopback()) {
        let ip = socket.ip();
        match &site.address {
            // With a name the daemons would listen to the network too.
            _ if is_one_machine => site.address = socket.into(),
            Address::Ip(_) => bail!("the other machines cannot reach the loopback address {ip}"),
            Address::Name(name, _) => {
                ensure!(name != "localhost", "the other machines cannot reach localhost");
                notes.insert(format!(
                    "Here {name} has the loopback address {ip}. The cluster keeps the name, so the \
                     other machines must know its real address."
                ));
            }
        }
    }
    notes.iter().for_each(|note| eprintln!("{note}"));
    Ok(())
}
