//! `amalgam-lab`: demos, benchmarks and the simulator. `amalgam` runs it for these commands.
//!
//! It is a second binary of the package in `crates/cli`, so that `cargo install` and `cargo test`
//! build both.

// Its `println!` and the like ignore a closed pipe, where the standard ones panic.
#[macro_use]
extern crate anstream;

mod local;
mod measure;
mod sim;

use std::process::ExitCode;

use amalgam_cli::{DaemonArgs, lab};
use amalgam_lab::faults::run_rigged_daemon;
use clap::{CommandFactory, FromArgMatches, Parser};

use self::{
    local::{demo, freight, old_size, orders, up},
    measure::{bare, bench, cells, chaos, check, compare, failover, merge, replay, takeover},
};

// The summaries are in `lab::COMMANDS`, since `amalgam --help` shows them too.
/// Try, measure and test Amalgam. `amalgam` takes these commands too.
#[derive(Parser)]
#[command(name = "amalgam-lab", version)]
enum Command {
    Demo,
    Orders(orders::Args),
    OrdersBilling(orders::Billing),
    Up(up::Up),
    Down(up::Down),
    InitOldSize(old_size::Args),
    Replay(replay::Args),
    Bench(Box<bench::Args>),
    Bare(bare::Args),
    Compare(compare::Args),
    Chaos(chaos::Args),
    Takeover(takeover::Args),
    Failover(failover::Args),
    Merge(merge::Args),
    Cells(cells::Args),
    Check(check::Args),
    Freight(freight::Args),
    Sim(sim::seeds::Args),
    SimDeadlock(sim::deadlock::Args),
    SimLoad(sim::load::Args),
    RiggedDaemon(DaemonArgs),
}

fn main() -> ExitCode {
    let described = lab::COMMANDS.iter().fold(Command::command(), |all, &(name, summary)| {
        all.mut_subcommand(name, |command| lab::describe(command, summary))
    });
    let command = Command::from_arg_matches(&described.get_matches());
    amalgam_cli::report(run(command.unwrap_or_else(|error| error.exit())))
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Demo => demo::run(),
        Command::Orders(args) => orders::run(args),
        Command::OrdersBilling(args) => orders::bill(args),
        Command::Up(args) => up::up(args),
        Command::Down(args) => up::down(args),
        Command::InitOldSize(args) => old_size::run(args),
        Command::Replay(args) => replay::run(args),
        Command::Bench(args) => bench::run(*args),
        Command::Bare(args) => bare::run(args),
        Command::Compare(args) => compare::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Takeover(args) => takeover::run(args),
        Command::Failover(args) => failover::run(args),
        Command::Merge(args) => merge::run(args),
        Command::Cells(args) => cells::run(args),
        Command::Check(args) => check::run(args),
        Command::Freight(args) => freight::run(args),
        Command::Sim(args) => sim::seeds::run(args),
        Command::SimDeadlock(args) => sim::deadlock::run(args),
        Command::SimLoad(args) => sim::load::run(args),
        Command::RiggedDaemon(args) => args.with_logs(run_rigged_daemon),
    }
}

#[test]
fn amalgam_hands_over_exactly_the_commands_that_the_lab_has() {
    let command = Command::command();
    let ours: Vec<_> = command.get_subcommands().map(|it| it.get_name()).collect();
    assert_eq!(ours, lab::COMMANDS.iter().map(|&(name, _)| name).collect::<Vec<_>>());
}
