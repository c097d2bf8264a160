//! `amalgam orders`: the example with PostgreSQL and Python, and its billing process.

use std::{
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, ExitCode},
    time::Duration,
};

use amalgam_lab::cluster::amalgam_binary;
use orders::{billing, drill::Drill};

#[derive(clap::Args)]
pub struct Args {
    /// Each has a daemon, a shop, an inventory, a billing service and a PostgreSQL server
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(3..=32))]
    hosts: u32,
    /// How long to take orders, and to kill
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// How many orders are under way at once
    #[arg(long, default_value_t = 12)]
    customers: u64,
    /// Chooses the orders and the kills
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A Python that has FastAPI, uvicorn, psycopg and amalgam [default: install them in target/orders-venv]
    #[arg(long)]
    python: Option<PathBuf>,
    /// Bill with the Rust adapter, not with psycopg and `amalgam postgres`
    #[arg(long)]
    billing_in_rust: bool,
}

pub fn run(
    Args { hosts, seconds, customers, seed, python, billing_in_rust }: Args,
) -> anyhow::Result<ExitCode> {
    let (binary, span) = (amalgam_binary()?, Duration::from_secs(seconds));
    Drill { binary, python, billing_in_rust, hosts, span, customers, seed }.run()?;
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
pub struct Billing {
    /// The daemon's socket
    #[arg(long, env = "AMALGAM_SOCKET")]
    socket: PathBuf,
    /// Where this runs
    #[arg(long, env = "AMALGAM_HOST")]
    host: usize,
    /// Which of billing's processes this is
    #[arg(long, default_value = "rust")]
    program: Program,
    #[arg(long, default_value = "python3")]
    python: PathBuf,
    /// The connection string of each host's database
    databases: Vec<String>,
}

#[derive(Clone, clap::ValueEnum)]
enum Program {
    Rust,
    Python,
    Proxy,
}

#[tokio::main(flavor = "current_thread")]
pub async fn bill(
    Billing { socket, host, program, python, databases }: Billing,
) -> anyhow::Result<ExitCode> {
    let database =
        databases.get(host).ok_or_else(|| anyhow::anyhow!("this host has no database"))?;
    let directory = socket.with_file_name("");
    let error = match program {
        Program::Rust => match billing::serve(&socket, database, host.try_into()?).await? {},
        Program::Python => {
            let proxy = format!("host='{}' port=6432 user=postgres", directory.display());
            Command::new(python).args(["-B", billing::IN_PYTHON, &proxy]).exec()
        }
        Program::Proxy => Command::new(amalgam_binary()?)
            .args([
                "postgres",
                "books",
                database,
                "--adopted-by",
                &format!("books@{host}"),
                "--listen",
            ])
            .arg(directory)
            .exec(),
    };
    Err(error.into())
}
