//! The bare pattern: the packets and the one replicated force that the standard mix cannot do
//! without, and nothing else. It shows what the machines allow, to hold Amalgam's latency against.
//!
//! A transaction sends one datagram to each other host that a stage calls, and waits for the
//! answers. Then its birth host and two others force a block each, and it is done. Last, the hosts
//! that it called are told. There are no locks, services, TLS or acknowledgements, and a nested
//! call goes straight from the birth host. The two others are always the same, so a system that
//! avoids slow guardians can beat this tail.

mod disk;
mod host;
mod packet;

use std::{
    net::{Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::PathBuf,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use disk::Disk;
use host::{Host, Plan};
use nix::sys::socket::{setsockopt, sockopt};

use crate::{
    conditions::{SlowNetwork, Spread},
    workload::Workload,
};

/// With the birth host they are a majority of four replicas.
const GUARDIANS: usize = 2;
/// How long the hosts go on answering after the last transaction was due.
const DRAIN: Duration = Duration::from_secs(2);
const HEAD_START: Duration = Duration::from_millis(100);
/// Nothing is sent twice, so a host that stalls must have room for all that comes meanwhile.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

/// Where and when the pattern is played. The default is on this machine alone, at once.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A directory on the disk to measure
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub data: PathBuf,
    /// Delay all packets, as for `bench`
    #[arg(long, value_name = "P50[,P99]", conflicts_with = "machines")]
    pub round_trip_ms: Option<Spread>,
    /// Names or IP addresses of machines that all run this, with as many hosts each
    #[arg(long, value_delimiter = ',', requires = "start_at")]
    pub machines: Vec<String>,
    /// This machine's place among them, from 0
    #[arg(long, default_value_t = 0, requires = "machines")]
    pub machine: usize,
    /// The UDP port of each machine's first host; the others follow it
    #[arg(long, default_value_t = 9000, requires = "machines")]
    pub port: u16,
    /// When the run begins, in seconds since 1970; the same on every machine
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
}

/// One transaction that was born on this machine.
#[derive(Clone, Copy, Debug)]
pub struct Played {
    /// From the start of the run.
    pub due_us: u64,
    /// From then until it was done, or [`crate::report::NEVER`] if it lost a packet.
    pub latency_us: u64,
}

/// Plays this machine's share of `workload`.
pub fn play(workload: &Workload, options: &Options) -> Result<Vec<Played>> {
    let hosts = usize::from(workload.hosts);
    let _network = options.round_trip_ms.map(SlowNetwork::enter).transpose()?;
    let (sockets, addresses) = bind(hosts, options)?;
    // Guardians are on the next machines, if there are any.
    let stride = if options.machines.len() > GUARDIANS { sockets.len() } else { 1 };
    let mut prepared = Vec::new();
    for (id, socket) in (options.machine * sockets.len()..).zip(&sockets) {
        let _ = setsockopt(socket, sockopt::RcvBufForce, &RECEIVE_BUFFER_BYTES)
            .or_else(|_| setsockopt(socket, sockopt::RcvBuf, &RECEIVE_BUFFER_BYTES));
        let guardians = (1..=GUARDIANS).map(|nth| addresses[(id + nth * stride) % hosts]).collect();
        let plans = workload.transactions_from([id as u16]).map(|it| Plan::of(&it, &addresses));
        let (disk, forces) = Disk::new(&options.data)?;
        prepared.push((Host::new(socket, guardians, forces, plans.collect()), disk, socket));
    }
    let zero = zero(options.start_at)?;
    let end = zero + Duration::from_secs_f64(workload.seconds) + DRAIN;
    thread::scope(|scope| {
        let mut threads = Vec::new();
        for (host, disk, socket) in prepared {
            threads
                .push((scope.spawn(|| disk.run(socket)), scope.spawn(move || host.run(zero, end))));
        }
        let mut played = Vec::new();
        for (disk, host) in threads {
            played.extend(host.join().expect("it does not panic")?);
            disk.join().expect("it does not panic").context("a force failed")?;
        }
        Ok(played)
    })
}

/// The sockets of this machine's hosts, and the addresses of all.
fn bind(hosts: usize, options: &Options) -> Result<(Vec<UdpSocket>, Vec<SocketAddr>)> {
    let Options { machines, machine, port, .. } = options;
    let bind = |address: &SocketAddr| {
        UdpSocket::bind(address).with_context(|| format!("cannot listen at {address}"))
    };
    if machines.is_empty() {
        let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let sockets: Vec<_> = (0..hosts).map(|_| bind(&any)).collect::<Result<_>>()?;
        let addresses = sockets.iter().map(UdpSocket::local_addr).collect::<Result<_, _>>()?;
        return Ok((sockets, addresses));
    }
    ensure!(*machine < machines.len(), "there is no machine {machine}");
    ensure!(hosts.is_multiple_of(machines.len()), "every machine needs as many hosts");
    let hosts_each = hosts / machines.len();
    let mut addresses = Vec::new();
    for name in machines {
        let found = (name.as_str(), 0).to_socket_addrs().ok().and_then(|mut all| all.next());
        let ip = found.with_context(|| format!("cannot find the machine {name}"))?.ip();
        addresses.extend((*port..=u16::MAX).take(hosts_each).map(|it| SocketAddr::new(ip, it)));
    }
    ensure!(addresses.len() == hosts, "too few ports");
    let ours = &addresses[machine * hosts_each..][..hosts_each];
    Ok((ours.iter().map(bind).collect::<Result<_>>()?, addresses))
}

/// A latency starts and ends on one machine, so their clocks need agree only roughly.
fn zero(start_at: Option<u64>) -> Result<Instant> {
    let Some(seconds) = start_at else { return Ok(Instant::now() + HEAD_START) };
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let left = start.duration_since(SystemTime::now()).ok();
    Ok(Instant::now() + left.context("the start time had passed before the hosts were ready")?)
}

#[cfg(test)]
mod tests;
