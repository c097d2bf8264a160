//! The one binary. Each command lives in a module of its own, in a folder for what it is used for.

mod help;
mod inspect;
mod local;
mod measure;
mod operate;
mod sim;
mod text;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use self::{
    local::{demo, freight, orders, shell, up},
    measure::{bare, bench, cells, chaos, check, compare, merge, replay, takeover},
    operate::{admin, daemon, fleet, init},
};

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
    /// Show the hosts and their replica groups, the troubled ones first
    Status(inspect::status::Args),
    /// Watch the rate, p99, aborts, forces, the hottest keys and the longest waits
    Top(inspect::top::Args),
    /// List the transactions in flight and in doubt, oldest first
    Txns(inspect::txns::Args),
    /// Show one transaction's tree, votes and locks, and say why it waits
    Txn(inspect::txn::Args),
    /// Show who waits for whom
    Waits(inspect::waits::WaitsArgs),
    /// Show the latest deadlocks and their victims
    Deadlocks(inspect::waits::DeadlocksArgs),
    /// Ask what became of a transaction
    Outcome(inspect::outcome::Args),
    /// Dump or verify a log, or show who pins the logs' tails
    #[command(subcommand)]
    Log(inspect::log::Command),
    /// Make the files of a new cluster: placement, certificates and a directory for each host
    Init(init::Args),
    /// Change a running cluster: add, drain, remove and replace hosts, and rotate certificates
    Fleet(fleet::Args),
    /// Run one host's recovery manager
    Daemon(daemon::Args),
    /// Print the completions for a shell
    Completions(help::Completions),
    /// Make a daemon read the [access] and [limits] of its config again
    Reload(inspect::Daemons),
    /// Delete the records of a service that is gone for good
    Retire(admin::Retire),
    /// Run a trace on a new local cluster, with its faults, and record the history
    Replay(replay::Args),
    /// Measure the standard mix on a new local cluster, and check every answer
    Bench(Box<bench::Args>),
    /// Measure only the packets and forces that the standard mix needs: what the machines allow
    Bare(bare::Args),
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
    Sim(sim::seeds::Args),
    /// Try the deadlock detector's promises in simulation; exits 1 if one is broken
    SimDeadlock(sim::deadlock::Args),
    /// Play the standard mix or a trace on simulated machines, and show each second's latency
    SimLoad(sim::load::Args),
    #[command(hide = true)]
    RiggedDaemon(daemon::Args),
}

/// An error is for the user, who has no use for a backtrace.
fn main() -> ExitCode {
    let matches = help::in_sections(Command::command()).get_matches();
    run(Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())).unwrap_or_else(
        |error| {
            eprintln!("Error: {error:#}");
            ExitCode::FAILURE
        },
    )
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
        Command::Status(args) => inspect::exit_code(inspect::status::run(args)),
        Command::Top(args) => inspect::exit_code(inspect::top::run(args)),
        Command::Txns(args) => inspect::exit_code(inspect::txns::run(args)),
        Command::Txn(args) => inspect::exit_code(inspect::txn::run(args)),
        Command::Waits(args) => inspect::exit_code(inspect::waits::waits(args)),
        Command::Deadlocks(args) => inspect::exit_code(inspect::waits::deadlocks(args)),
        Command::Outcome(args) => inspect::exit_code(inspect::outcome::run(args)),
        Command::Log(args) => inspect::exit_code(inspect::log::run(args)),
        Command::Completions(args) => help::completions(args, Command::command()),
        Command::Init(args) => init::run(args),
        Command::Fleet(args) => fleet::run(args),
        Command::Daemon(args) => daemon::run(args),
        Command::Reload(args) => admin::reload(args),
        Command::Retire(args) => admin::retire(args),
        Command::Replay(args) => replay::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::Bare(args) => bare::run(args),
        Command::Compare(args) => compare::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Takeover(args) => takeover::run(args),
        Command::Merge(args) => merge::run(args),
        Command::Cells(args) => cells::run(args),
        Command::Check(args) => check::run(args),
        Command::Sim(args) => sim::seeds::run(args),
        Command::SimDeadlock(args) => sim::deadlock::run(args),
        Command::SimLoad(args) => sim::load::run(args),
        Command::RiggedDaemon(args) => daemon::run_rigged(args),
    }
}
