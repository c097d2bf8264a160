//! `amalgam init-old-size`: a local cluster with a number of replicas that only earlier releases offered. Such clusters go
//! on, so tests need them.

use std::{path::PathBuf, process::ExitCode};

use amalgam_daemon::setup::{Choices, Layout};
use amalgam_lab::cluster::init_trial;
use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// Where to put the files
    #[arg(long)]
    dir: PathBuf,
    /// How many hosts
    #[arg(long)]
    hosts: u32,
    /// Copies of each host's log
    #[arg(long)]
    replicas: u32,
}

pub fn run(Args { dir, hosts, replicas }: Args) -> Result<ExitCode> {
    init_trial(&Layout(dir), hosts, Some(replicas), Choices::default()).map(|_| ExitCode::SUCCESS)
}
