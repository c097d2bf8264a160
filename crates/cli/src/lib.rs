//! The `amalgam` command: the daemon, and what an operator runs. Each command lives in a module of
//! its own, in a folder for what it is used for. Those in [`lab`] are run by `amalgam-lab`.

// Its `println!` and the like ignore a closed pipe, where the standard ones panic.
#[macro_use]
extern crate anstream;

mod address;
mod gateway;
mod help;
mod inspect;
pub mod lab;
mod operate;
mod postgres;
mod relay;
mod shell;
mod store;
mod text;
mod tls;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use self::operate::{admin, backup, daemon, fleet, init, rescue, service};
pub use self::{
    operate::{daemon::Args as DaemonArgs, init::explain_replicas},
    text::count,
};

/// The C library's took a sixth of a busy daemon's time. `journal/cpu.md` has the figures.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Where a local cluster is, unless a command is told otherwise.
pub const DEFAULT_DIRECTORY: &str = ".amalgam";

/// All-or-nothing updates across hosts, through crashes, with deadlocks broken.
#[derive(Parser)]
#[command(name = "amalgam", version)]
enum Command {
    /// Run transactions by hand or from a script
    Shell(shell::Args),
    /// Show the hosts and their replica groups, the troubled ones first
    Status(inspect::status::Args),
    /// List every server with its host, state and size; exits 1 if one is missing
    Services(inspect::services::Args),
    /// Watch the rate, p99, aborts, forces, the hottest keys and the longest waits
    Top(inspect::top::Args),
    /// List the transactions in flight and in doubt, oldest first
    Txns(inspect::txns::Args),
    /// Show one transaction's tree, votes and locks, and say why it waits
    Txn(inspect::txn::Args),
    /// List the slowest recent transactions, and where their time went
    Slow(inspect::slow::Args),
    /// Show who waits for whom
    Waits(inspect::waits::WaitsArgs),
    /// Show the latest deadlocks and their victims
    Deadlocks(inspect::waits::DeadlocksArgs),
    /// Ask what became of a transaction
    Outcome(inspect::outcome::Args),
    /// Read the keys of any store, from a snapshot that holds no lock
    #[command(subcommand)]
    Store(store::Command),
    /// Dump or verify a log, or show who pins the logs' tails
    #[command(subcommand)]
    Log(inspect::log::Command),
    /// Make the files of a new cluster: placement, certificates and a directory for each host
    Init(init::Args),
    /// Change a running cluster: add, drain, remove and replace hosts, and rotate certificates
    Fleet(fleet::Args),
    /// Give a service a name and standbys, so that it outlives its host; move it; list them
    Service(service::Args),
    /// Add a consistent cut of a running cluster to a backup, or list or verify the cuts
    Backup(backup::Args),
    /// Make a new cluster from a backup, or bring one service back under another name
    Restore(backup::restore::Args),
    /// Found a new cluster from the disks that are left of one that has lost most of its hosts
    Rescue(rescue::Args),
    /// Run one host's recovery manager
    Daemon(daemon::Args),
    /// Let services in any language join transactions with their PostgreSQL drivers
    Postgres(postgres::Args),
    /// Let programs in any language own transactions and serve calls, over HTTP and JSON
    Gateway(gateway::Args),
    /// Print the completions for a shell
    Completions(help::Completions),
    /// Deliver the events that a store has published, to a command or to NATS
    Relay(relay::Args),
    /// Make a daemon read the [access] and [limits] of its config again
    Reload(inspect::Daemons),
    /// Abort a transaction that is not decided yet; exits 1 if it is not aborted
    Abort(inspect::abort::Args),
    /// Delete the records of a service that is gone for good
    Retire(admin::Retire),
}

/// Runs the command that this process was started with.
pub fn main() -> ExitCode {
    if lab::is_called() {
        return report(Err(lab::exec()));
    }
    let matches = help::in_sections(lab::list_in(Command::command())).get_matches();
    report(run(Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())))
}

/// Prints a command's error. It is for the user, who has no use for a backtrace.
pub fn report(result: anyhow::Result<ExitCode>) -> ExitCode {
    result.unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Shell(args) => shell::run(args),
        Command::Status(args) => inspect::exit_code(inspect::status::run(args)),
        Command::Services(args) => inspect::exit_code(inspect::services::run(args)),
        Command::Top(args) => inspect::exit_code(inspect::top::run(args)),
        Command::Txns(args) => inspect::exit_code(inspect::txns::run(args)),
        Command::Txn(args) => inspect::exit_code(inspect::txn::run(args)),
        Command::Slow(args) => inspect::exit_code(inspect::slow::run(args)),
        Command::Abort(args) => inspect::exit_code(inspect::abort::run(args)),
        Command::Waits(args) => inspect::exit_code(inspect::waits::waits(args)),
        Command::Deadlocks(args) => inspect::exit_code(inspect::waits::deadlocks(args)),
        Command::Outcome(args) => inspect::exit_code(inspect::outcome::run(args)),
        Command::Store(args) => inspect::exit_code(store::run(args)),
        Command::Log(args) => inspect::exit_code(inspect::log::run(args)),
        Command::Completions(args) => help::completions(args, lab::list_in(Command::command())),
        Command::Init(args) => init::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Service(args) => service::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => backup::restore::run(args),
        Command::Rescue(args) => rescue::run(args),
        Command::Daemon(args) => daemon::run(args),
        Command::Postgres(args) => postgres::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Relay(args) => relay::run(args),
        Command::Reload(args) => admin::reload(args),
        Command::Retire(args) => admin::retire(args),
    }
}
