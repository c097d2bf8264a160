//! How many deaths a host may declare in haste.
//!
//! Each death crosses every link, so the fleet pays for it with the square of its size. Most deaths only spare a wait
//! for a late host. Without a limit, their news would make more hosts late. So a host that has used up its ration
//! waits on, for the returns or for the news of a deposition. See `journal/calls-name-terms.md`.

use std::time::Duration;

use amalgam_wire::Bucket;

use crate::Time;

/// With every host at its ration, each sends so many deaths a second over all its links, at seven to ten bytes each.
const SENT_PER_SECOND: f64 = 160_000.0;
/// A host may save up the ration of so many seconds.
const SECONDS_SAVED: f64 = 6.0;
/// Nothing waits for the ration longer than this, which is well within the 5 s for a stranded lock.
const WAIT_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Ration {
    /// For a fleet of so many hosts.
    bucket: Option<(u32, Bucket)>,
}

impl Ration {
    /// Whether a transaction that has `waited` so long may die now. Half of the savings are kept for blockers.
    pub fn take(&mut self, now: Time, hosts: u32, waited: Duration, is_blocker: bool) -> bool {
        let per_second = (SENT_PER_SECOND / f64::from(hosts).powi(2)).max(0.5);
        let capacity = per_second * SECONDS_SAVED;
        self.bucket.take_if(|(for_hosts, _)| *for_hosts != hosts);
        let (_, bucket) = self.bucket.get_or_insert((hosts, Bucket::full(per_second, capacity)));
        let reserve = if is_blocker { 0.0 } else { capacity / 2.0 };
        bucket.spares_at(reserve) <= now && bucket.take(now) || waited >= WAIT_MAX
    }
}
