//! What a host must know before it starts.

use std::{sync::Arc, time::Duration};

use amalgam_wire::{HostId, fleet::Reopen, replica::Roster};

use crate::Service;

/// The cluster's map. It only grows, and hosts may hold different versions of it.
#[derive(Clone, Debug)]
pub struct Placement {
    sites: Arc<[Site]>,
    rosters: Arc<[Roster]>,
    reopenings: Arc<[Reopen]>,
    shut_outs: u32,
    seals: Arc<[Seal]>,
    is_unsettled: bool,
    changes: u64,
    protocol: u32,
    log_format: u32,
    machines_are_never_rolled_back: bool,
    services: Arc<[Service]>,
    proposed_standbys: Arc<[(HostId, String)]>,
    descent: Option<Descent>,
}

/// How a cluster has begun with the data of an earlier one.
#[derive(Clone, Copy, Debug)]
pub struct Descent {
    /// No log begins in an earlier term, so no transaction gets an id that the earlier cluster may have used.
    pub first_term: u64,
    /// The first term after the data last came from a backup. The cluster that was backed up may still run, even if
    /// the restored one has been rescued since.
    pub restored_in: Option<u64>,
}

impl Descent {
    /// The first term, if the cluster began by a rescue.
    pub fn rescued_in(self) -> Option<u64> {
        Some(self.first_term).filter(|&it| self.restored_in != Some(it))
    }
}

/// The authority's word that the map has every true roster which was made before some keys were shut out.
#[derive(Clone, Debug)]
pub struct Seal {
    /// See [`Placement::shut_outs`].
    pub shut_outs: u32,
    /// The groups of which it could not be sure.
    pub exempt: Vec<HostId>,
}

/// What the map says of one host.
#[derive(Clone, Debug, PartialEq)]
pub struct Site {
    /// Those with which its group began. Who guards it now is for the group itself to say.
    pub guardians: Vec<HostId>,
    /// Hosts that may fail together share one.
    pub domain: u32,
    /// Too flaky to guard the logs of others.
    pub edge: bool,
    /// What the operator wants of it.
    pub state: State,
}

/// A host's part in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// It may be chosen as a guardian.
    Active,
    /// The groups that it guards move to others.
    Draining,
    /// It is gone for good, and its id is never used again.
    Removed,
}

impl Placement {
    /// From the sites, in order of host.
    pub fn of(sites: Vec<Site>) -> Self {
        Self {
            sites: sites.into(),
            rosters: Arc::default(),
            reopenings: Arc::default(),
            shut_outs: 0,
            seals: Arc::default(),
            is_unsettled: false,
            changes: 0,
            protocol: amalgam_wire::PEER_VERSION,
            log_format: amalgam_log::FORMAT,
            machines_are_never_rolled_back: false,
            services: Arc::default(),
            proposed_standbys: Arc::default(),
            descent: None,
        }
    }

    /// The same, with the rosters that were sealed, or by which groups were [reopened](crate::replica::reopening).
    /// No majority holds the latter, so the map keeps them, and a host that loses its log still knows them.
    pub fn with_rosters(self, rosters: Vec<Roster>) -> Self {
        Self { rosters: rosters.into(), ..self }
    }

    /// Those rosters.
    pub fn rosters(&self) -> &[Roster] {
        &self.rosters
    }

    /// The same, with the reopenings that were begun, whatever came of them.
    pub fn with_reopenings(self, reopenings: Vec<Reopen>) -> Self {
        Self { reopenings: reopenings.into(), ..self }
    }

    /// Those reopenings.
    pub fn reopenings(&self) -> &[Reopen] {
        &self.reopenings
    }

    /// The same, after keys have been shut out so often.
    pub fn with_seals(self, shut_outs: u32, mut seals: Vec<Seal>) -> Self {
        seals.sort_by_key(|seal| seal.shut_outs);
        Self { shut_outs, seals: seals.into(), ..self }
    }

    /// How often keys have been shut out, by a removal or by voiding certificates.
    pub fn shut_outs(&self) -> u32 {
        self.shut_outs
    }

    /// How many of those times this group's last seal covers.
    pub fn seal_of(&self, group: HostId) -> u32 {
        self.seals.iter().rfind(|it| !it.exempt.contains(&group)).map_or(0, |it| it.shut_outs)
    }

    /// The same, in a fleet that has reached this version of the protocol.
    pub fn with_protocol(self, protocol: u32) -> Self {
        Self { protocol, ..self }
    }

    /// The latest version whose records and messages this host may write. While that is not this build's own,
    /// the previous release may have to read them.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    /// The same, in a fleet whose logs name this format.
    pub fn with_log_format(self, log_format: u32) -> Self {
        Self { log_format, ..self }
    }

    /// That format. A host reads it when it starts.
    pub fn log_format(&self) -> u32 {
        self.log_format
    }

    /// The same, with or without [the operator's word on rollbacks](Self::machines_are_never_rolled_back).
    pub fn with_machines_are_never_rolled_back(self, is_said: bool) -> Self {
        Self { machines_are_never_rolled_back: is_said, ..self }
    }

    /// The operator's word that no machine of the fleet is reverted with its memory or cloned while it runs, and that a
    /// replaced machine is really off. It may change while a host runs, and hosts hear of that at different moments.
    ///
    /// It gains a commit with a third of the packets, whose calls take one round trip instead of one and a half, and
    /// the right to run with fewer than four replicas. It is off because a false word loses commits, and nobody
    /// notices. Turn it on for bare metal, or where nobody can snapshot a machine's memory. See
    /// `journal/commit-without-proofs.md` and `journal/never-rolled-back.md`.
    pub fn machines_are_never_rolled_back(&self) -> bool {
        self.machines_are_never_rolled_back
    }

    /// Whether that word spares proofs. A release before protocol 12 could not tell from a log that it has.
    pub fn waives_proofs(&self) -> bool {
        self.machines_are_never_rolled_back && self.protocol >= 12
    }

    /// The same, with or without a removed host whose servers may have left transactions prepared elsewhere.
    pub fn with_unsettled(self, is_unsettled: bool) -> Self {
        Self { is_unsettled, ..self }
    }

    /// Whether it has such a host, for which an operator may yet need any outcome.
    pub fn is_unsettled(&self) -> bool {
        self.is_unsettled
    }

    /// The same, as the outcome of so many decrees.
    pub fn with_changes(self, changes: u64) -> Self {
        Self { changes, ..self }
    }

    /// That number.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The same, in a cluster that may have begun with another's data.
    pub fn with_descent(self, descent: Option<Descent>) -> Self {
        Self { descent, ..self }
    }

    /// None if the cluster began empty.
    pub fn descent(&self) -> Option<Descent> {
        self.descent
    }

    /// The same, with these services.
    pub fn with_services(self, services: Vec<Service>) -> Self {
        Self { services: services.into(), ..self }
    }

    /// Those services.
    pub fn services(&self) -> &[Service] {
        &self.services
    }

    /// The same, with the hosts and servers that an unfinished change may yet make standbys.
    pub fn with_proposed_standbys(self, standbys: Vec<(HostId, String)>) -> Self {
        Self { proposed_standbys: standbys.into(), ..self }
    }

    /// Those servers of one host.
    pub fn proposed_standbys(&self, host: HostId) -> impl Iterator<Item = &str> {
        self.proposed_standbys.iter().filter(move |it| it.0 == host).map(|it| &*it.1)
    }

    /// The service that callers know by this name.
    pub fn service(&self, name: &str) -> Option<&Service> {
        self.services.iter().find(|it| it.name == name)
    }

    /// The service to which this server of this host belongs.
    pub fn service_at(&self, host: HostId, server: &str) -> Option<&Service> {
        self.services.iter().find(|it| it.server == server && it.hosts.contains(&host))
    }

    /// From the guardians of each host, in order of host. Each is a failure domain of its own.
    pub fn new(guardians: Vec<Vec<HostId>>) -> Self {
        let site =
            |(guardians, domain)| Site { guardians, domain, edge: false, state: State::Active };
        Self::of(guardians.into_iter().zip(0..).map(site).collect())
    }

    /// Each host guarded by those that follow it.
    pub fn ring(hosts: u32, replicas: u32) -> Self {
        let after = |host| (1..replicas.min(hosts)).map(|step| (host + step) % hosts).collect();
        Self::new((0..hosts).map(after).collect())
    }

    /// How many ids have been given out.
    pub fn hosts(&self) -> u32 {
        self.sites.len() as u32
    }

    /// In order of host.
    pub fn sites(&self) -> &[Site] {
        &self.sites
    }

    /// None for a host that this version does not know.
    pub fn state(&self, host: HostId) -> Option<State> {
        self.sites.get(host as usize).map(|site| site.state)
    }

    /// The first guardians of `ward`; none if there is no such host.
    pub fn guardians(&self, ward: HostId) -> &[HostId] {
        self.sites.get(ward as usize).map_or(&[], |site| &site.guardians)
    }

    /// The hosts that have `guardian` among their first guardians.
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
    /// The cluster's name. Every file of the log bears it, and a file with another is refused.
    pub cluster: u64,
    /// A secret for a log that has none yet. No client may be able to guess it.
    pub salt: u64,
    /// Tells this machine from others on which the host has run. 0 if that is not known.
    pub machine: u32,
    /// The size of one file of the shared log.
    pub segment_bytes: u32,
    /// A restart point is set after so many segments, or more if the ledgers are large. A start reads
    /// about that much of the log before the host votes, and the rest afterwards.
    pub restart_segments: u64,
    /// From one reading of all live records to the next.
    pub scrub_interval: Duration,
    /// The least time from the start of one fsync to the start of the next, since each costs as
    /// much CPU as a packet. While fsyncs meet a queue, the log waits up to nine times as long.
    pub force_pace: Duration,
    /// The links of a copyset are paced at least this much, even while no packets queue. 2 ms halve a busy fleet's
    /// packets, so that a slow machine keeps up. It is off because a calm transaction then takes 6 ms longer, with its
    /// locks held, and a host that waits for cores paces its links by itself. Turn it on where packets take much of the
    /// CPU, but the kernel does not show that wait. See `journal/always-paced.md`.
    pub packet_interval: Duration,
    /// A turn passes over the parts that say that they are idle. Only the simulator turns this off, to show that those
    /// would have done nothing. See `journal/cheaper-turns.md`.
    pub skips_idle_parts: bool,
    /// Plans treat every store with early locks as hot. That gains nothing, and costs each two round trips. Only
    /// tests turn it on, whose few plans would seldom heat a store. See `journal/early-locks.md`.
    pub stores_are_always_hot: bool,
    /// A server is asked to checkpoint when its records have doubled, and grown by this much.
    pub checkpoint_bytes: u64,
    /// Standbys import a service's records ahead of time from this size on. That writes them once more for each
    /// standby, and a smaller service is imported in a moment anyway. See `journal/moving-records.md`.
    pub follow_bytes: u64,
    /// A peer that leaves a ping unanswered for this long counts as down.
    pub patience: Duration,
    /// How many transactions may be born here and unfinished at once.
    pub transactions_max: usize,
    /// How long `outcome` can tell a commit from an abort, at least.
    pub outcome_retention: Duration,
    /// A guardian that has been silent for this long, or up to twice as long, is replaced.
    pub grace: Duration,
    /// Whether stores may vote with their returns, and leave their redo to the birth host's decision. If not,
    /// every commit is plain two-phase commit, which takes four round trips and two forces instead of one
    /// of each, and no restart waits for another group.
    ///
    /// The daemon leaves it off with one replica, where it gains nothing. See `journal/one-force.md`.
    pub coordinator_log: bool,
    /// A host that has had no call for so long records that all its votes are on disk. Its next call then takes
    /// a force, and after a loss of power it waits for no other group.
    pub trust_idle: Duration,
    /// No host is ever started from a backup, a snapshot or a copy of its directory. A replica at the
    /// gate then waits only 1.5 s for a silent one, so a group opens by itself after a power loss that
    /// leaves a member down. If it is not true, an old disk or an old copy beside another bad disk can
    /// lose commits, and nobody notices.
    ///
    /// It gains availability: that wait otherwise lasts until the member is back or an operator
    /// vouches. No gain in speed was measured. It is off because a restored disk looks like one
    /// that has only lost power. Turn it on where nobody ever restores or copies a host's
    /// directory, and a site must come back unattended. See `journal/bugs/two-old-disks.md` and
    /// `journal/bugs/power-loss-with-a-host-down.md`.
    pub disks_are_never_restored: bool,
}

impl Config {
    /// The least [`Self::segment_bytes`] that a daemon accepts. Tests go lower.
    pub const SEGMENT_BYTES_MIN: u32 = 2 << 20;

    /// The largest record that fits a segment of every replica. Hosts may differ in their settings, and a log keeps
    /// the size that it began with.
    pub fn record_bytes_max(&self) -> usize {
        self.segment_bytes.min(Self::SEGMENT_BYTES_MIN) as usize / 4 * 3
    }

    /// The default settings.
    pub fn new(host: HostId, placement: Placement) -> Self {
        Self {
            host,
            placement,
            cluster: 0,
            salt: 0,
            machine: 0,
            segment_bytes: 4 << 20,
            restart_segments: 8,
            scrub_interval: Duration::from_secs(6 * 3600),
            force_pace: Duration::from_micros(250),
            packet_interval: Duration::ZERO,
            skips_idle_parts: true,
            stores_are_always_hot: false,
            checkpoint_bytes: 256 << 10,
            follow_bytes: 1 << 20,
            patience: Duration::from_secs(1),
            transactions_max: 4096,
            outcome_retention: Duration::from_secs(24 * 3600),
            grace: Duration::from_secs(600),
            coordinator_log: true,
            trust_idle: Duration::from_secs(10),
            disks_are_never_restored: false,
        }
    }
}
