//! `amalgam up` and `amalgam down`.
//!
//! `up` leaves one process in the background that owns the cluster. That process holds a lock on
//! the file with its id, so `down` never signals a stranger who was given the same id later.

use std::{
    env,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Command, ExitCode, Stdio},
};

use amalgam_cli::{DEFAULT_DIRECTORY, count, explain_replicas};
use amalgam_daemon::{
    Cluster, Finding, HostConfig,
    setup::{self, Assignment, Choices, Layout},
};
use amalgam_lab::cluster::{Hosts, LocalCluster, Spec, amalgam_binary};
use anyhow::{Context, Result, ensure};
use nix::{
    sys::signal::{self, SigSet, Signal},
    unistd::Pid,
};

const HOSTS_DEFAULT: u32 = 5;
/// Keeps the examples out of a cluster when it is started again.
const EMPTY_FILE: &str = "up.empty";
const PID_FILE: &str = "up.pid";

#[derive(clap::Args)]
pub struct Up {
    /// How many hosts [default: as many as the directory holds, or 5]
    #[arg(long)]
    hosts: Option<u32>,
    /// Replicas of each log of a new cluster [default: 6, or at most 4 with fewer hosts]
    #[arg(long)]
    replicas: Option<u32>,
    /// A setting of a new cluster, as for `init`. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
    /// The cluster's directory. A cluster that is there already goes on with its data
    #[arg(long, default_value = DEFAULT_DIRECTORY)]
    dir: PathBuf,
    /// Stay, and stop the cluster on Ctrl-C
    #[arg(long)]
    foreground: bool,
    /// Start no services, now or later, so that all names are free for your own
    #[arg(long)]
    empty: bool,
    /// With --foreground: also stop when standard input ends, as it does when a test dies
    #[arg(long, requires = "foreground")]
    until_input_ends: bool,
}

#[derive(clap::Args)]
pub struct Down {
    /// The cluster's directory
    #[arg(long, default_value = DEFAULT_DIRECTORY)]
    dir: PathBuf,
}

pub fn up(args: Up) -> Result<ExitCode> {
    if args.foreground { own_cluster(args) } else { detach() }
}

pub fn down(args: Down) -> Result<ExitCode> {
    let held = File::open(args.dir.join(PID_FILE)).ok().filter(|file| file.try_lock().is_err());
    let Some(file) = held else {
        println!("No cluster is up in {}.", args.dir.display());
        return Ok(ExitCode::SUCCESS);
    };
    let owner = io::read_to_string(&file)?.trim().parse().context("it is just starting")?;
    signal::kill(Pid::from_raw(owner), Signal::SIGTERM)?;
    file.lock()?;
    println!("Stopped. Its data stays in {}.", args.dir.display());
    Ok(ExitCode::SUCCESS)
}

/// Runs this command again in the background, and repeats what it says up to an empty line.
fn detach() -> Result<ExitCode> {
    let mut owner = Command::new(env::current_exe()?)
        .args(env::args_os().skip(1))
        .arg("--foreground")
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    for line in BufReader::new(owner.stdout.take().expect("it is piped")).lines() {
        match line?.as_str() {
            "" => return Ok(ExitCode::SUCCESS),
            line => println!("{line}"),
        }
    }
    io::stderr().write_all(&owner.wait_with_output()?.stderr)?;
    Ok(ExitCode::FAILURE)
}

fn own_cluster(args: Up) -> Result<ExitCode> {
    // Only the end of this process releases the lock, so `down` returns when nothing is left.
    std::mem::forget(claim(&args.dir)?);
    let spec = spec(&args)?;
    let services = match spec.services.is_empty() {
        true => "no services, so start your own".into(),
        false => freight::SERVICES.join(", "),
    };
    let cluster = LocalCluster::start(spec)?;
    if args.empty {
        fs::write(args.dir.join(EMPTY_FILE), "")?;
    }
    let stop = SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]);
    stop.thread_block()?;

    let hosts = count(cluster.hosts().len() as u32, "host");
    println!("Up in {}: {hosts} with {services}.", args.dir.display());
    println!("{}", explain_replicas(cluster.status(cluster.hosts()[0])?.replicas));
    println!("Next: `amalgam shell`, `amalgam status` or `amalgam down`.\n");
    if args.until_input_ends {
        std::thread::spawn(|| {
            _ = io::copy(&mut io::stdin(), &mut io::sink());
            signal::kill(Pid::this(), Signal::SIGTERM)
        });
    }
    stop.wait()?;
    Ok(ExitCode::SUCCESS)
}

fn claim(directory: &Path) -> Result<File> {
    let name = directory.display();
    fs::create_dir_all(directory).with_context(|| format!("cannot make {name}"))?;
    let mut file = File::options().create(true).append(true).open(directory.join(PID_FILE))?;
    ensure!(
        file.try_lock().is_ok(),
        "a cluster is up in {name} already. To bring back a host that has died, run `amalgam down \
         --dir {name}`, and then this command again. The data stays"
    );
    file.set_len(0)?;
    file.write_all(format!("{}\n", process::id()).as_bytes())?;
    Ok(file)
}

fn spec(args: &Up) -> Result<Spec> {
    let hosts = Hosts::New { count: args.hosts.unwrap_or(HOSTS_DEFAULT), replicas: args.replicas };
    let mut spec = Spec { hosts, ..Spec::new(amalgam_binary()?, &args.dir, 0) };
    spec.assignments.clone_from(&args.set);
    let layout = Layout(args.dir.clone());
    let cluster_file = layout.cluster_file();
    if cluster_file.exists() {
        let cluster = Cluster::load(&cluster_file)?;
        let replicas = cluster.hosts[0].guardians.len() as u32 + 1;
        ensure!(
            args.replicas.is_none_or(|wanted| wanted == replicas),
            "the cluster in {} was made with {}; leave --replicas out",
            args.dir.display(),
            count(replicas, "replica")
        );
        let present: Vec<_> = cluster.present().collect();
        let hosts = present.len() as u32;
        ensure!(
            args.hosts.is_none_or(|wanted| wanted == hosts),
            "{} holds a cluster of {}; delete it, or choose another with --dir",
            args.dir.display(),
            count(hosts, "host")
        );
        let config = layout.config(present[0]);
        settle_settings(&layout, &HostConfig::load(&config)?, &args.set)?;
        spec.hosts = Hosts::Existing(present);
        // The services of a restored cluster may have the examples' names.
        if cluster.placement().descent().is_some() && !has_run_the_examples(&config)? {
            return Ok(spec);
        }
    } else {
        args.replicas.map_or(Ok(()), setup::ensure_offered)?;
    }
    if args.empty || args.dir.join(EMPTY_FILE).exists() {
        return Ok(spec);
    }
    Ok(freight::SERVICES.iter().fold(spec, |spec, name| spec.service(name, ["freight", name])))
}

/// A cluster that exists keeps its settings. But a small trial of an earlier release gets the word on rollbacks.
fn settle_settings(layout: &Layout, config: &HostConfig, wanted: &[Assignment]) -> Result<()> {
    let mut choices = Choices::of(config);
    let lack = config.cluster.lack_of_word(choices.vmclock.is_some());
    if lack.is_some() {
        choices.machines_are_never_rolled_back = Some(true);
    }
    ensure!(
        choices.clone().with(wanted)? == choices,
        "the cluster in {} has other settings. Leave --set out, and edit each host's amalgam.toml \
         or run `amalgam fleet set`",
        layout.0.display()
    );
    let Some(risk) = lack else { return Ok(()) };
    ensure!(
        config.cluster.hosts.iter().all(|it| it.address.ip().is_some_and(|ip| ip.is_loopback())),
        "this is no local trial, and {risk}. Start its daemons, and see `amalgam fleet set`"
    );
    setup::rule_rollbacks_out(layout)
}

fn has_run_the_examples(config: &Path) -> Result<bool> {
    let Finding::Sound(groups) = HostConfig::load(config)?.verify_log()? else { return Ok(false) };
    let has = |name: &&str| groups.iter().flat_map(|it| &it.streams).any(|it| it.server == *name);
    Ok(freight::SERVICES.iter().all(has))
}
