//! `amalgam demo`: Tidewater Freight on five hosts, through a crash, a deadlock and a failover.

mod books;
mod failover;
mod gridlock;
mod report;
mod traffic;

use std::{
    fmt::Display,
    io::{IsTerminal, stdout},
    path::Path,
    process::ExitCode,
    sync::Arc,
};

use amalgam::{Host, HostId};
use amalgam_lab::cluster::{LocalCluster, Spec, amalgam_binary};
use anyhow::Result;
use freight::SERVICES;
use futures::future::try_join_all;
use tokio::signal::unix::{SignalKind, signal};

/// One host each.
const PORTS: [&str; 5] = ["Rotterdam", "Singapore", "Mombasa", "Santos", "Halifax"];
const CARGO: [&str; 8] = ["tea", "rice", "wool", "salt", "rope", "tin", "cork", "figs"];
const CUSTOMERS: [&str; 6] = ["acme", "borealis", "corvid", "dunmore", "elan", "fathom"];

#[tokio::main(flavor = "current_thread")]
pub async fn run() -> Result<ExitCode> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let directory = tempfile::Builder::new().prefix("amalgam-demo-").tempdir()?;
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(ExitCode::from(130)),
        done = perform(directory.path()) => done.map(|()| ExitCode::SUCCESS),
    }
}

async fn perform(directory: &Path) -> Result<()> {
    heading("Tidewater Freight opens in five ports");
    let spec = Spec::new(amalgam_binary()?, directory, PORTS.len() as u32);
    let spec = SERVICES.iter().fold(spec, |spec, name| spec.service(name, ["freight", name]));
    let cluster = Arc::new(LocalCluster::start(spec)?);
    println!("  {}.", PORTS.join(", "));
    println!("  Each is a host: one daemon, and a process each for {}.", SERVICES.join(", "));
    let hosts = try_join_all(every_host().map(|host| Host::connect(cluster.socket(host)))).await?;
    books::open(&hosts[0]).await?;

    heading("Cargo moves, and a host dies");
    println!("  A shipment is one transaction: find the ports, borrow a crane, move the crates,");
    println!("  move the money, file the bill of lading.\n");
    let shipped = traffic::ship_through_a_crash(&cluster, &hosts).await?;

    heading("The books");
    books::audit(&hosts[0], &shipped).await?;

    heading("A report beside live bookings");
    println!(
        "  A snapshot reads one port after the other, slowly, while cargo moves between them.\n"
    );
    report::read_beside_shipments(&hosts).await?;

    heading("A deadlock across all five hosts");
    gridlock::make_and_break(&hosts).await?;

    heading("A service outlives its host");
    failover::lose_a_host(&cluster, &hosts[0]).await?;

    cluster.check()?;
    println!("\nTo try it by hand: amalgam up --hosts 5, then amalgam shell.");
    Ok(())
}

fn every_host() -> impl Iterator<Item = HostId> {
    0..PORTS.len() as HostId
}

fn port(host: HostId) -> &'static str {
    PORTS[host as usize]
}

fn next_host(host: HostId) -> HostId {
    (host + 1) % PORTS.len() as HostId
}

fn heading(text: &str) {
    println!("\n{}", paint(Ink::Bold, text));
}

#[derive(Clone, Copy)]
enum Ink {
    Bold = 1,
    Faint = 2,
    Red = 31,
    Green = 32,
    Blue = 34,
}

fn paint(ink: Ink, text: impl Display) -> String {
    if stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none() {
        format!("\x1b[{}m{text}\x1b[0m", ink as u8)
    } else {
        text.to_string()
    }
}
