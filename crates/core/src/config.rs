//! What a host must know before it starts.

use std::{sync::Arc, time::Duration};

use amalgam_wire::HostId;

/// Which hosts guard which host's log. The same on every host.
#[derive(Clone, Debug)]
pub struct Placement {
    guardians: Arc<[Vec<HostId>]>,
}

impl Placement {
    /// From the guardians of each host, in order of host.
    pub fn new(guardians: Vec<Vec<HostId>>) -> Self {
        Self { guardians: guardians.into() }
    }

    /// Each host guarded by those that follow it.
    pub fn ring(hosts: u32, replicas: u32) -> Self {
        let after = |host| (1..replicas.min(hosts)).map(|step| (host + step) % hosts).collect();
        Self::new((0..hosts).map(after).collect())
    }

    /// The size of the cluster.
    pub fn hosts(&self) -> u32 {
        self.guardians.len() as u32
    }

    /// The other replicas of `ward`'s log; none if there is no such host.
    pub fn guardians(&self, ward: HostId) -> &[HostId] {
        self.guardians.get(ward as usize).map_or(&[], Vec::as_slice)
    }

    /// The hosts whose logs `guardian` keeps a replica of, besides its own.
    pub fn wards(&self, guardian: HostId) -> impl Iterator<Item = HostId> {
        (0..self.hosts()).filter(move |&ward| self.guardians(ward).contains(&guardian))
    }
}

/// One host's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This host.
    pub host: HostId,
    /// The cluster.
    pub placement: Placement,
    /// The size of one file of the shared log.
    pub segment_bytes: u32,
    /// The least time from the start of one fsync to the start of the next, since each costs as
    /// much CPU as a packet. While fsyncs meet a queue, the log waits up to three times as long.
    pub force_pace: Duration,
    /// A server is asked to checkpoint when its records have doubled, and grown by this much.
    pub checkpoint_bytes: u64,
    /// A peer that leaves a ping unanswered for this long counts as down.
    pub patience: Duration,
    /// How many transactions may be born here and unfinished at once.
    pub transactions_max: usize,
    /// How long `outcome` can tell a commit from an abort, at least.
    pub outcome_retention: Duration,
}

impl Config {
    /// The default settings.
    pub fn new(host: HostId, placement: Placement) -> Self {
        Self {
            host,
            placement,
            segment_bytes: 4 << 20,
            force_pace: Duration::from_micros(750),
            checkpoint_bytes: 256 << 10,
            patience: Duration::from_millis(250),
            transactions_max: 4096,
            outcome_retention: Duration::from_secs(24 * 3600),
        }
    }
}
