//! The one binary. Each command lives in a module of its own.

mod bench;
mod cells;
mod chaos;
mod check;
mod compare;
mod daemon;
mod demo;
mod findings;
mod freight;
mod init;
mod merge;
mod orders;
mod outcome;
mod replay;
mod shell;
mod sim;
mod sim_deadlock;
mod status;
mod takeover;
mod up;
mod waits;

use std::process::ExitCode;

use clap::Parser;

/// The C library's took a sixth of a busy daemon's time. `journal/cpu.md` has the figures.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Where a local cluster is, unless a command is told otherwise.
const DEFAULT_DIRECTORY: &str = ".amalgam";

/// All-or-nothing updates across hosts, through crashes, with deadlocks broken.
#[derive(Parser)]
#[command(name = "amalgam", version)]
enum Command {
    /// Watch a freight company on five hosts survive a crash and a deadlock
    Demo,
    /// Take orders through FastAPI, PostgreSQL and Rust while all are killed, and check the books
    Orders(orders::Args),
    #[command(hide = true)]
    OrdersBilling(orders::Billing),
    /// Start a local cluster in the background, with the Tidewater Freight services
    Up(up::Up),
    /// Stop the local cluster; its data stays
    Down(up::Down),
    /// Run transactions by hand or from a script
    Shell(shell::Args),
    /// Show how the hosts on this machine are; exits 1 unless all are open
    Status(status::Args),
    /// Show who waits for whom, on every host; exits 1 if a host does not answer
    Waits(waits::WaitsArgs),
    /// Show the latest deadlocks and their victims; exits 1 if a host does not answer
    Deadlocks(waits::DeadlocksArgs),
    /// Ask what became of a transaction
    Outcome(outcome::Args),
    /// Make the files of a new cluster: placement, certificates and a directory for each host
    Init(init::Args),
    /// Run one host's recovery manager
    Daemon(daemon::Args),
    /// Run a trace on a new local cluster, with its faults, and record the history
    Replay(replay::Args),
    /// Measure the standard mix on a new local cluster, and check every answer
    Bench(bench::Args),
    /// Run the same traffic on Amalgam and on PostgreSQL with two-phase commit, and print ratios
    Compare(compare::Args),
    /// Run the standard mix under random faults, and check every answer
    Chaos(chaos::Args),
    /// Measure what the loss of a birth host costs the others
    Takeover(takeover::Args),
    /// Join the histories that several machines recorded, check the whole and report on it
    Merge(merge::Args),
    #[command(hide = true)]
    Cells(cells::Args),
    /// Judge a history against the promises; exits 1 if one was broken, 2 if it cannot be read
    Check(check::Args),
    #[command(hide = true)]
    Freight(freight::Args),
    /// Run the production logic through simulated faults, from seeds that replay exactly
    Sim(sim::Args),
    /// Try the deadlock detector's promises in simulation; exits 1 if one is broken
    SimDeadlock(sim_deadlock::Args),
    #[command(hide = true)]
    RiggedDaemon(daemon::Args),
}

/// An error is for the user, who has no use for a backtrace.
fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo => demo::run(),
        Command::Orders(args) => orders::run(args),
        Command::OrdersBilling(args) => orders::bill(args),
        Command::Shell(args) => shell::run(args),
        Command::Freight(args) => freight::run(args),
        Command::Up(args) => up::up(args),
        Command::Down(args) => up::down(args),
        Command::Status(args) => status::run(args),
        Command::Waits(args) => waits::waits(args),
        Command::Deadlocks(args) => waits::deadlocks(args),
        Command::Outcome(args) => outcome::run(args),
        Command::Init(args) => init::run(args),
        Command::Daemon(args) => daemon::run(args),
        Command::Replay(args) => replay::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Compare(args) => compare::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Takeover(args) => takeover::run(args),
        Command::Merge(args) => merge::run(args),
        Command::Cells(args) => cells::run(args),
        Command::Check(args) => check::run(args),
        Command::Sim(args) => sim::run(args),
        Command::SimDeadlock(args) => sim_deadlock::run(args),
        Command::RiggedDaemon(args) => daemon::run_rigged(args),
    }
}
