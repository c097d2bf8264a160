//! How the peer's instances are set up.

use std::path::Path;

use super::Tuning;
use crate::{postgres::Setup, workload::Workload};

/// More than a transaction writes to the logs of all instances together, payload aside.
const WAL_BYTES_PER_TRANSACTION: f64 = 4000.0;

const SETTINGS: &[&str] = &[
    // Ends the run, should an error have left a prepared transaction behind.
    "lock_timeout=30s",
    "shared_buffers=256MB",
    // Durability is as shipped. Only the work that a run can put off is switched off.
    "wal_buffers=16MB",
    "min_wal_size=2GB",
    "max_wal_size=64GB",
    "checkpoint_timeout=1d",
    "autovacuum=off",
    "track_activities=off",
    "track_counts=off",
    "update_process_title=off",
    // The tables start empty, which must not mislead the planner.
    "enable_seqscan=off",
    "plan_cache_mode=force_generic_plan",
    "jit=off",
];

const ONE_COPY: &[&str] = &["wal_level=minimal", "max_wal_senders=0"];

/// As with us, a commit waits until three copies of four are on disk, and not until they are applied.
const FOUR_COPIES: &[&str] = &[
    "wal_level=replica",
    "synchronous_standby_names=ANY 2 (standby0, standby1, standby2)",
    // A session asks for the wait where it needs it. `COMMIT PREPARED` does not, since its vote and
    // its decision are on the standbys already, and it would keep its locks while it waited.
    "synchronous_commit=local",
    // Nobody reads from the standbys, so they need not track locks and snapshots.
    "hot_standby=off",
];

pub fn setup(
    workload: &Workload,
    connections: usize,
    tuning: &Tuning,
    parent: Option<&Path>,
) -> Setup {
    let copies = if tuning.durable { FOUR_COPIES } else { ONE_COPY };
    let sized = [
        format!("max_connections={}", connections + 10),
        format!("max_prepared_transactions={connections}"),
    ];
    let settings = SETTINGS.iter().chain(copies).map(|&it| it.to_owned());
    Setup {
        syncs: true,
        count: workload.hosts.into(),
        standbys: tuning.standbys(),
        settings: settings.chain(sized).chain(tuning.settings.clone()).collect(),
        wal_segment_mib: wal_segment_mib(workload),
        parent: parent.map(Path::to_owned),
    }
}

/// A server that has run for a while reuses its log segments, whereas a new one stalls its commits
/// to fill each with zeros. So the first segment, which `initdb` fills, is made to last the run.
fn wal_segment_mib(workload: &Workload) -> u64 {
    let bytes_each = WAL_BYTES_PER_TRANSACTION + 4.0 * f64::from(workload.payload_bytes);
    let bytes = workload.rate * workload.seconds * bytes_each / f64::from(workload.hosts);
    let used_by_initdb = 24;
    ((bytes as u64 >> 20) + used_by_initdb).next_power_of_two().min(1024)
}
