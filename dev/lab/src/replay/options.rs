//! Where and how a trace is run.

use std::{path::PathBuf, str::FromStr};

use amalgam_daemon::setup::Assignment;

use crate::{
    conditions::{Slices, Spread},
    trace::parse_hosts,
};

/// The default is a new cluster on this machine alone, with default settings.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// Keep the cluster's disks and logs in a new directory inside this one [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    pub data: Option<PathBuf>,
    /// Replicas of each host's log [default: 6, or at most 4 with fewer hosts]
    #[arg(long)]
    pub replicas: Option<u32>,
    /// The least time between the starts of two fsyncs on a host [default: the daemon's]
    #[arg(long)]
    pub force_pace_us: Option<u64>,
    /// A setting of the new cluster, as for `init`. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<Assignment>,
    /// Add to the history's header which hosts guard which, so that `check` can excuse fewer delays
    #[arg(long)]
    pub note_groups: bool,
    /// Keep each host's processes and owners on so many cores, as on a small machine of its own
    #[arg(long, value_name = "CORES", conflicts_with = "threads")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub pin: Option<u16>,
    /// Threads for the owners [default: by the rate]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,

    /// Delay all packets, so that a round trip has about this median and p99, such as 2,10. It needs
    /// root or `unshare -r`
    #[arg(long, value_name = "P50[,P99]", conflicts_with = "cluster", help_heading = REAL)]
    pub round_trip_ms: Option<Spread>,
    /// These hosts together keep losing so much of their time, in slices with this median and p99
    /// in ms, such as 0-3:30/3,50. Give it once for each slow machine
    #[arg(long, value_name = "HOSTS:PERCENT/P50[,P99]", help_heading = REAL)]
    #[arg(conflicts_with_all = ["hosts_only", "owners_only", "attach"])]
    pub steal: Vec<Slices>,

    /// Use the fresh cluster that `amalgam init` made in this directory
    #[arg(long, value_name = "DIR", help_heading = SEVERAL)]
    #[arg(conflicts_with_all = ["data", "replicas", "force_pace_us", "set"])]
    pub cluster: Option<PathBuf>,
    /// This machine's hosts, such as 0-7; it runs the transactions that are born there
    #[arg(long, value_name = "HOSTS", requires = "cluster", help_heading = SEVERAL)]
    pub share: Option<Share>,
    /// When the run begins, in seconds since 1970; the same on every machine
    #[arg(long, value_name = "SECONDS", help_heading = SEVERAL)]
    pub start_at: Option<u64>,
    /// Print "ready" once all machines are, and only then read that time from standard input. A second
    /// line there ends the load early
    #[arg(long, requires = "share", conflicts_with = "start_at", help_heading = SEVERAL)]
    pub start_on_cue: bool,
    /// So long into the run, stop retrying, and wait only briefly for hosts to recover. This ends a jam
    #[arg(long, value_name = "SECONDS", help_heading = SEVERAL)]
    pub give_up_at: Option<u32>,
    /// Run only the share's daemons and services, for ever, and let anybody use them over TCP at each
    /// host's port plus 1000. Run it again to restart them from their disks
    #[arg(long, requires = "cluster", help_heading = SEVERAL)]
    pub hosts_only: bool,
    /// Run only the owners, against machines that run --hosts-only and may be broken from outside
    #[arg(long, requires = "cluster", conflicts_with = "hosts_only", help_heading = SEVERAL)]
    pub owners_only: bool,
    /// Run only the owners, against hosts that run on this machine and may be added and removed
    #[arg(long, requires = "cluster", conflicts_with_all = ["hosts_only", "owners_only", "share"])]
    pub attach: bool,

    /// The most transactions a second that the whole trace has, for choosing the number of threads.
    #[arg(skip)]
    pub peak_rate: f64,
    /// What the load costs is counted from here.
    #[arg(skip)]
    pub warm_up_us: u64,
    /// Usage is counted until then, and not until the last transaction has ended.
    #[arg(skip)]
    pub timed_until_us: Option<u64>,
    /// Make a wipe or rollback a mere power loss, if it would be the second in some replica group that
    /// has not caught up.
    #[arg(skip)]
    pub spare_last_copies: bool,
    /// Say how the run is going, on standard error.
    #[arg(skip)]
    pub progress: bool,
}

const REAL: &str = "As on real machines";
const SEVERAL: &str = "Several machines";

/// Some of a cluster's hosts, in order.
#[derive(Clone, Debug)]
pub struct Share(pub Vec<u16>);

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut hosts = parse_hosts(text)?;
        hosts.sort_unstable();
        hosts.dedup();
        Ok(Self(hosts))
    }
}
