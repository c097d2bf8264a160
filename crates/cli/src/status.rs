//! `amalgam status`

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Duration,
};

use amalgam_daemon::{Cluster, HostConfig, Probe, setup::Layout};
use amalgam_wire::{HostId, local::Status};
use anyhow::{Context, Result, ensure};
use serde::Serialize;

const PATIENCE: Duration = Duration::from_secs(1);

/// Each running transaction is in doubt for a moment. The table lists those that stay so.
const DOUBT_SHOWN_FROM_MS: u64 = 100;
const DOUBTS_SHOWN_MAX: usize = 20;

/// Which daemons a command talks to.
#[derive(clap::Args)]
pub struct Daemons {
    /// A cluster's directory, or one host's
    #[arg(long, default_value = crate::DEFAULT_DIRECTORY)]
    dir: PathBuf,
}

impl Daemons {
    /// The hosts whose files are on this machine, with their sockets.
    pub fn sockets(&self) -> Result<Vec<(HostId, PathBuf)>> {
        let config = self.dir.join("amalgam.toml");
        if config.exists() {
            let config = HostConfig::load(&config)?;
            return Ok(vec![(config.host, config.socket)]);
        }
        let layout = Layout(self.dir.clone());
        let cluster = Cluster::load(&layout.cluster_file())
            .context("found no cluster; start one with `amalgam up`, or name one with --dir")?;
        let here = (0..cluster.hosts.len() as HostId).filter(|&host| layout.host(host).exists());
        let sockets: Vec<_> = here.map(|host| (host, layout.socket(host))).collect();
        ensure!(!sockets.is_empty(), "{} holds no host's directory", self.dir.display());
        Ok(sockets)
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    daemons: Daemons,
    /// Print JSON, with each daemon's counters
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Report {
    host: HostId,
    /// "open", "closed" or "down".
    state: &'static str,
    why: String,
    replicas: u32,
    servers: Vec<String>,
    transactions: u64,
    in_doubt: Vec<Doubt>,
    counters: BTreeMap<String, u64>,
}

#[derive(Serialize)]
struct Doubt {
    txn: String,
    waited_ms: u64,
    why: String,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let sockets = args.daemons.sockets()?;
    // All at once, so that any number of silent hosts cost one wait.
    let reports: Vec<Report> = thread::scope(|scope| {
        let asking: Vec<_> =
            sockets.iter().map(|(host, socket)| scope.spawn(|| ask(*host, socket))).collect();
        asking.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    });
    if args.json {
        println!("{}", serde_json::to_string_pretty(&reports)?);
    } else {
        print_hosts(&reports);
        print_doubts(&reports);
    }
    let all_open = reports.iter().all(|report| report.state == "open");
    Ok(if all_open { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn ask(host: HostId, socket: &Path) -> Report {
    match Probe::connect(socket, PATIENCE).and_then(|mut probe| probe.status()) {
        Ok(status) => report(host, status),
        Err(error) => Report { host, state: "down", why: error.to_string(), ..Report::default() },
    }
}

fn report(host: HostId, status: Status) -> Report {
    let in_doubt = status.in_doubt.into_iter().map(|doubt| Doubt {
        txn: doubt.txn.to_string(),
        waited_ms: doubt.waited_ms,
        why: doubt.why,
    });
    Report {
        host,
        state: if status.open { "open" } else { "closed" },
        why: status.standing,
        replicas: status.replicas,
        servers: status.servers,
        transactions: status.transactions,
        in_doubt: in_doubt.collect(),
        counters: status.counters.into_iter().collect(),
    }
}

fn print_hosts(reports: &[Report]) {
    println!("HOST  STATE   REPLICAS  SERVERS  TRANSACTIONS  IN DOUBT  NOTE");
    for report in reports {
        let Report { host, state, why, .. } = report;
        let figure = |figure: u64| if *state == "down" { "-".into() } else { figure.to_string() };
        let line = format!(
            "{host:>4}  {state:<6}  {:>8}  {:>7}  {:>12}  {:>8}  {}",
            figure(report.replicas.into()),
            figure(report.servers.len() as u64),
            figure(report.transactions),
            figure(report.in_doubt.len() as u64),
            if why == state { "" } else { why },
        );
        println!("{}", line.trim_end());
    }
}

fn print_doubts(reports: &[Report]) {
    let mut doubts: Vec<(HostId, &Doubt)> = reports
        .iter()
        .flat_map(|report| report.in_doubt.iter().map(|doubt| (report.host, doubt)))
        .filter(|(_, doubt)| doubt.waited_ms >= DOUBT_SHOWN_FROM_MS)
        .collect();
    if doubts.is_empty() {
        return;
    }
    doubts.sort_by_key(|(_, doubt)| std::cmp::Reverse(doubt.waited_ms));
    println!("\nHOST  {:<20}  {:>9}  WHY", "IN DOUBT", "FOR");
    for (host, Doubt { txn, waited_ms, why }) in doubts.iter().take(DOUBTS_SHOWN_MAX) {
        println!("{host:>4}  {txn:<20}  {:>7.1} s  {why}", *waited_ms as f64 / 1000.0);
    }
    if doubts.len() > DOUBTS_SHOWN_MAX {
        println!("and {} more; --json lists them", doubts.len() - DOUBTS_SHOWN_MAX);
    }
}
