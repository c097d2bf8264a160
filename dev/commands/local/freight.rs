//! `amalgam freight`: the processes of the example.

use std::{path::PathBuf, process::ExitCode};

use amalgam::Host;
use clap::builder::PossibleValuesParser;
use freight::{SERVICES, edge, shipping::Order};

#[derive(clap::Args)]
pub struct Args {
    /// A service, or `edge` for an owner that ships single crates of tea from port-0 to port-1
    #[arg(value_parser = PossibleValuesParser::new(SERVICES.into_iter().chain(["edge"])))]
    process: String,
    /// The daemon's socket
    #[arg(long, env = "AMALGAM_SOCKET")]
    socket: PathBuf,
    /// Where the edge keeps its place
    #[arg(long, required_if_eq("process", "edge"))]
    bookmark: Option<PathBuf>,
    /// How many orders the edge ships
    #[arg(long, default_value_t = 100)]
    orders: u64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let ("edge", Some(bookmark)) = (args.process.as_str(), &args.bookmark) else {
        match freight::serve(&args.socket, &args.process).await? {}
    };
    let order = |number| Order {
        number,
        customer: "acme",
        sku: "tea",
        crates: 1,
        from: "port-0",
        to: "port-1",
    };
    let orders: Vec<_> = (0..args.orders).map(order).collect();
    edge::ship_all(&Host::connect(&args.socket).await?, bookmark, &orders).await?;
    Ok(ExitCode::SUCCESS)
}
