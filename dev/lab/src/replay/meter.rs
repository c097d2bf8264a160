//! What the load cost: CPU, packets, and what the daemons counted.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{
    cluster::LocalCluster,
    cpu::{machine_cpu_seconds, process_cpu_seconds},
    segments::Segments,
};

/// What this machine has used. A part is `None` if it could not be read.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Usage {
    /// By all that runs on the machine, the kernel included.
    pub machine_cpu_seconds: Option<f64>,
    /// By the run's own processes.
    pub process_cpu_seconds: Option<ByRole>,
    /// Sent by the daemons.
    #[serde(skip)]
    pub tcp_segments: Option<Segments>,
    /// The daemons' counters, summed.
    pub counters: Option<BTreeMap<String, u64>>,
}

/// CPU seconds, by who used them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ByRole {
    /// The recovery managers.
    pub daemons: f64,
    /// The cell services.
    pub services: f64,
    /// The owners and the recorder.
    pub driver: f64,
}

impl Usage {
    /// Processes count from their own start, so with `restarts` only the machine's figure means anything.
    pub(super) fn read(cluster: Option<&LocalCluster>, restarts: bool) -> Self {
        let cluster = cluster.filter(|_| !restarts);
        Self {
            machine_cpu_seconds: machine_cpu_seconds(),
            process_cpu_seconds: cluster.and_then(ByRole::read),
            tcp_segments: cluster.and_then(|cluster| Segments::read(daemons(cluster))),
            counters: cluster.and_then(counters),
        }
    }

    pub(super) fn since(self, earlier: Self) -> Self {
        let machine = self.machine_cpu_seconds.zip(earlier.machine_cpu_seconds);
        let processes = self.process_cpu_seconds.zip(earlier.process_cpu_seconds);
        let segments = self.tcp_segments.zip(earlier.tcp_segments);
        let counters = self.counters.zip(earlier.counters).map(|(mut now, then)| {
            for (name, count) in &mut now {
                *count = count.saturating_sub(then.get(name).copied().unwrap_or(0));
            }
            now
        });
        Self {
            machine_cpu_seconds: machine.map(|(now, then)| now - then),
            process_cpu_seconds: processes.map(|(now, then)| ByRole {
                daemons: now.daemons - then.daemons,
                services: now.services - then.services,
                driver: now.driver - then.driver,
            }),
            tcp_segments: segments.map(|(now, then)| now.since(&then)),
            counters,
        }
    }

    /// One of the daemons' counters.
    pub fn counter(&self, name: &str) -> Option<u64> {
        self.counters.as_ref().map(|counters| counters.get(name).copied().unwrap_or(0))
    }
}

impl ByRole {
    fn read(cluster: &LocalCluster) -> Option<Self> {
        let mut used = Self { driver: process_cpu_seconds(std::process::id())?, ..Self::default() };
        for host in cluster.hosts() {
            let mut seconds = cluster.pids(host).into_iter().map(process_cpu_seconds);
            used.daemons += seconds.next()??;
            used.services += seconds.sum::<Option<f64>>()?;
        }
        Some(used)
    }
}

fn daemons(cluster: &LocalCluster) -> impl Iterator<Item = u32> {
    cluster.hosts().into_iter().filter_map(|host| cluster.pids(host).first().copied())
}

fn counters(cluster: &LocalCluster) -> Option<BTreeMap<String, u64>> {
    let mut sums = BTreeMap::new();
    for host in cluster.hosts() {
        for (name, count) in cluster.status(host).ok()?.counters {
            *sums.entry(name).or_default() += count;
        }
    }
    Some(sums)
}
