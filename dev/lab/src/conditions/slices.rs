//! Hosts that keep losing slices of their time, as a virtual machine does to its neighbours.

use std::{str::FromStr, thread, time::Duration};

use amalgam_wire::HostId;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;

use super::Spread;
use crate::{
    cluster::{LocalCluster, Process},
    history::{Fault, FaultKind},
    trace::parse_hosts,
};

/// Real machines have stalled for this long. After much longer, owners give their daemon up.
const SLICE_MAX: Duration = Duration::from_millis(500);

/// Some hosts that stand still together, again and again. It is written `HOSTS:PERCENT/P50,P99`.
#[derive(Clone, Debug)]
pub struct Slices {
    hosts: Vec<HostId>,
    lost_share: f64,
    lengths: Spread,
}

impl Slices {
    /// The hosts that it names.
    pub fn hosts(&self) -> &[HostId] {
        &self.hosts
    }

    /// Goes on for as long as `is_wanted`. Only the daemons are stopped: whatever a host does goes
    /// through its daemon, and signalling thirty services as well would itself take a core.
    pub fn take_from(&self, cluster: &LocalCluster, is_wanted: impl Fn() -> bool) {
        let signal = |send: fn(&mut Process)| {
            let ours = cluster.hosts.iter().filter(|host| self.hosts.contains(&host.id));
            ours.for_each(|host| send(&mut host.daemon()));
        };
        for (lost, kept) in self.turns().take_while(|_| is_wanted()) {
            signal(Process::pause);
            thread::sleep(lost);
            signal(Process::resume);
            thread::sleep(kept);
        }
    }

    /// The slices that begin in so many first seconds, as pauses for the simulator.
    pub fn pauses(&self, seconds: f64) -> impl Iterator<Item = Fault> {
        let hosts = Vec::from_iter(self.hosts.iter().map(|&host| host as u16));
        self.turns().scan(Duration::ZERO, move |next, (lost, kept)| {
            let at = std::mem::replace(next, *next + lost + kept);
            let (at_us, for_us) = (at.as_micros() as u64, Some(lost.as_micros() as u64));
            let pause = Fault { kind: FaultKind::Pause, at_us, hosts: hosts.clone(), for_us };
            (at.as_secs_f64() < seconds).then_some(pause)
        })
    }

    /// For how long the hosts stand still, and for how long they then run. The same in every run.
    pub(super) fn turns(&self) -> impl Iterator<Item = (Duration, Duration)> {
        let mut rng = SmallRng::seed_from_u64(self.hosts[0].into());
        let slice = |rng: &mut SmallRng| self.lengths.draw(rng).min(SLICE_MAX);
        let slice_mean = (0..10_000).map(|_| slice(&mut rng)).sum::<Duration>() / 10_000;
        let gap_mean = slice_mean.mul_f64(1.0 / self.lost_share - 1.0);
        std::iter::repeat_with(move || (slice(&mut rng), gap_mean.mul_f64(rng.sample(Exp1))))
    }
}

impl FromStr for Slices {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const FORM: &str = "it is HOSTS:PERCENT/P50,P99, such as 0-3:30/3,50, with 1 to 99 percent";
        let (hosts, rest) = text.split_once(':').ok_or(FORM)?;
        let (percent, lengths) = rest.split_once('/').ok_or(FORM)?;
        let percent =
            percent.parse::<f64>().ok().filter(|it| (1.0..=99.0).contains(it)).ok_or(FORM)?;
        let hosts: Vec<_> = parse_hosts(hosts)?.into_iter().map(HostId::from).collect();
        if hosts.is_empty() {
            return Err(FORM.into());
        }
        Ok(Self { hosts, lost_share: percent / 100.0, lengths: lengths.parse()? })
    }
}
