//! A loopback on which packets take their time.
//!
//! The run moves into a network namespace of its own, where all that is sent is routed out through
//! a TUN device. We read each packet there, hold it, and write it back, which delivers it. So the
//! daemons are the production ones, and TCP itself sees the delay. The kernel's `netem` would do
//! this too, but the small kernels of virtual machines often lack it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::OpenOptionsExt,
    },
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    errno::Errno,
    libc,
    poll::{PollFd, PollFlags, ppoll},
    sched::{CloneFlags, unshare},
};
use rand::{SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;

use super::Spread;

const DEVICE: &str = "slow";
const PACKET_BYTES_MAX: usize = 65_535;
/// One thread carries about what so many cores can send.
const CORES_PER_THREAD: usize = 8;

/// What a process sends counts as coming from `lo`, and must not be found to be local at once.
const ROUTES: [&str; 6] = [
    "link set lo up",
    "link set slow up mtu 60000 txqueuelen 10000",
    "route add 127.0.0.0/8 dev slow src 127.0.0.1 table 1",
    "rule add preference 1 iif lo lookup 1",
    "rule add preference 2 lookup local",
    "rule delete preference 0",
];

/// Packets flow for as long as this value lives.
pub struct SlowNetwork {
    /// Closing it ends the threads.
    _alive: PipeWriter,
}

impl SlowNetwork {
    /// Moves this thread there for good, and with it all threads and processes that it starts later.
    pub fn enter(round_trip: Spread) -> Result<Self> {
        unshare(CloneFlags::CLONE_NEWNET)
            .context("a slow network needs root, or a start under `unshare --map-root-user`")?;
        let (ended, alive) = io::pipe()?;
        let cores = thread::available_parallelism().map_or(1, usize::from);
        for seed in 0..cores.div_ceil(CORES_PER_THREAD) as u64 {
            let (queue, ended) =
                (open_queue().context("cannot use /dev/net/tun")?, ended.try_clone()?);
            let line = DelayLine::new(round_trip.half(), seed);
            thread::spawn(move || carry(queue, line, ended).expect("the network must not fail"));
        }
        for setting in ["route_localnet", "accept_local"] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE}/{setting}"), "1")?;
        }
        for command in ROUTES {
            let status = Command::new("ip").args(command.split(' ')).status();
            ensure!(status.context("cannot run `ip`")?.success(), "`ip {command}` failed");
        }
        Ok(Self { _alive: alive })
    }
}

/// One more queue of the device. The kernel keeps each connection to one of them.
fn open_queue() -> io::Result<File> {
    let mut options = File::options();
    let queue =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as u16;
    // A `struct ifreq` holds the name, and then the flags.
    let mut request = [0_u8; size_of::<libc::ifreq>()];
    request[..DEVICE.len()].copy_from_slice(DEVICE.as_bytes());
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: the call reads and writes one `struct ifreq`, and the buffer is as large.
    #[allow(unsafe_code)]
    Errno::result(unsafe {
        libc::ioctl(queue.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr())
    })?;
    Ok(queue)
}

fn carry(mut queue: File, mut line: DelayLine, ended: PipeReader) -> io::Result<()> {
    let mut buffer = vec![0; PACKET_BYTES_MAX];
    loop {
        while let Some(packet) = line.pop_due(Instant::now()) {
            queue.write_all(&packet)?;
        }
        match queue.read(&mut buffer) {
            Ok(length) => line.push(&buffer[..length], Instant::now()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let mut files =
                    [ended.as_fd(), queue.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
                ppoll(&mut files, line.time_to_next(Instant::now()).map(Into::into), None)?;
                if files[0].any() == Some(true) {
                    return Ok(());
                }
            }
            Err(error) => return Err(error),
        }
    }
}

/// The packets under way. None passes an earlier one of its connection, or TCP would take the
/// earlier one for lost.
pub(super) struct DelayLine {
    one_way: Spread,
    rng: SmallRng,
    /// By when they arrive, and then in the order in which they were sent.
    packets: BTreeMap<(Instant, u64), Vec<u8>>,
    sent: u64,
    last_arrivals: FxHashMap<Connection, Instant>,
}

/// Both addresses and both ports, as they stand in an IPv4 packet with no options.
type Connection = [u8; 12];

impl DelayLine {
    pub fn new(one_way: Spread, seed: u64) -> Self {
        let (packets, last_arrivals) = Default::default();
        Self { one_way, rng: SmallRng::seed_from_u64(seed), packets, sent: 0, last_arrivals }
    }

    pub fn push(&mut self, packet: &[u8], now: Instant) {
        let Some(&connection) = packet.get(12..).and_then(<[u8]>::first_chunk) else { return };
        let arrival = self.last_arrivals.entry(connection).or_insert(now);
        *arrival = (now + self.one_way.draw(&mut self.rng)).max(*arrival);
        self.sent += 1;
        self.packets.insert((*arrival, self.sent), packet.to_vec());
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Vec<u8>> {
        Some(self.packets.first_entry().filter(|first| first.key().0 <= now)?.remove())
    }

    pub fn time_to_next(&self, now: Instant) -> Option<Duration> {
        self.packets.keys().next().map(|(arrival, _)| arrival.saturating_duration_since(now))
    }
}
