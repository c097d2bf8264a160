//! What has happened in the fleet between two surveys.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use amalgam_wire::{
    HostId, TxnId,
    inspect::{Histogram, Report},
};
use serde::Serialize;

use crate::inspect::survey::Survey;

const HISTORY_MAX: usize = 512;
const ROWS_MAX: usize = 100;
/// The weight of the newest look in a key's average, which so spans about five of them.
const SMOOTHING: f64 = 0.2;

#[derive(Default, Serialize)]
pub struct Pulse {
    pub seen_from: HostId,
    pub open: usize,
    pub closed: Vec<HostId>,
    pub down: Vec<HostId>,
    pub fleet: Rates,
    /// The slowest first.
    pub hosts: Vec<(HostId, Rates)>,
    pub hottest_keys: Vec<Key>,
    pub longest_waits: Vec<Wait>,
    /// The fleet's commits a second and p99 in microseconds, newest first.
    #[serde(skip)]
    pub history: VecDeque<(u64, u64)>,
    /// Why the figures are old.
    #[serde(skip)]
    pub failure: Option<String>,
    #[serde(skip)]
    before: BTreeMap<HostId, Report>,
}

/// Counts are per second.
#[derive(Default, Serialize)]
pub struct Rates {
    pub commits: f64,
    pub aborts: BTreeMap<String, f64>,
    pub forces: f64,
    pub fsyncs: f64,
    pub p50_us: Option<u64>,
    pub p99_us: Option<u64>,
    pub fsync_p99_us: Option<u64>,
    pub waits: u64,
    pub in_doubt: u64,
}

#[derive(Serialize)]
pub struct Key {
    pub host: HostId,
    pub server: String,
    pub key: String,
    /// On average, which is also the seconds of waiting that it causes each second.
    pub waiters: f64,
    pub waiters_now: u32,
}

#[derive(Serialize)]
pub struct Wait {
    pub ms: u64,
    pub txn: TxnId,
    pub holder: Option<TxnId>,
    pub host: HostId,
    pub server: String,
    pub key: String,
}

impl Pulse {
    pub fn take(&mut self, survey: Survey) {
        let is_first = self.before.is_empty();
        // A host that has restarted counts from zero again, and sits this interval out.
        let pairs = survey.reports.iter().filter_map(|(&host, after)| {
            let before = self.before.get(&host)?;
            (before.summary.uptime_ms < after.summary.uptime_ms).then_some((host, (before, after)))
        });
        self.fleet = Rates::of(pairs.clone().map(|(_, pair)| pair));
        self.hosts = pairs.map(|(host, pair)| (host, Rates::of([pair]))).collect();
        self.hosts.sort_by_key(|(_, rates)| Reverse((rates.p99_us, rates.waits)));
        if !is_first {
            self.history.push_front((self.fleet.commits as u64, self.fleet.p99_us.unwrap_or(0)));
            self.history.truncate(HISTORY_MAX);
        }
        self.take_locks(&survey, if is_first { 1.0 } else { SMOOTHING });

        let closed = survey.reports.iter().filter(|(_, report)| !report.summary.open);
        self.closed = closed.map(|(&host, _)| host).collect();
        self.open = survey.reports.len() - self.closed.len();
        self.down = survey.missing.into_keys().collect();
        (self.seen_from, self.before, self.failure) = (survey.through, survey.reports, None);
    }

    fn take_locks(&mut self, survey: &Survey, weight: f64) {
        let faded = |it: Key| ((it.host, it.server, it.key), (it.waiters * (1.0 - weight), 0));
        let mut keys: BTreeMap<_, _> = self.hottest_keys.drain(..).map(faded).collect();
        self.longest_waits.clear();
        for (&host, report) in &survey.reports {
            for lock in &report.locks {
                let (server, key) = (lock.server.clone(), lock.key.clone());
                let (mean, now) = keys.entry((host, server.clone(), key.clone())).or_default();
                (*mean, *now) = (*mean + weight * f64::from(lock.waiters), *now + lock.waiters);
                let holder = lock.claims.iter().find(|claim| claim.holds).map(|claim| claim.txn);
                if let Some(wait) = lock.claims.iter().find(|claim| !claim.holds) {
                    let (ms, txn) = (wait.for_ms, wait.txn);
                    self.longest_waits.push(Wait { ms, txn, holder, host, server, key });
                }
            }
        }
        for ((host, server, key), (waiters, waiters_now)) in keys {
            if waiters >= SMOOTHING / 4.0 {
                self.hottest_keys.push(Key { host, server, key, waiters, waiters_now });
            }
        }
        self.hottest_keys.sort_by(|a, b| b.waiters.total_cmp(&a.waiters));
        self.hottest_keys.truncate(ROWS_MAX);
        self.longest_waits.sort_by_key(|wait| Reverse(wait.ms));
        self.longest_waits.truncate(ROWS_MAX);
    }
}

impl Rates {
    /// Each host's growth is timed by its own clock, so a late answer skews nothing.
    fn of<'a>(pairs: impl IntoIterator<Item = (&'a Report, &'a Report)>) -> Self {
        let (mut rates, [mut commits, mut fsyncs]) = (Self::default(), <[Histogram; 2]>::default());
        for (before, after) in pairs {
            let seconds = (after.summary.uptime_ms - before.summary.uptime_ms) as f64 / 1e3;
            rates.waits += after.summary.waits;
            rates.in_doubt += after.summary.in_doubt;
            let (Some(before), Some(after)) = (&before.figures, &after.figures) else { continue };
            commits.add_growth(&before.commits, &after.commits);
            fsyncs.add_growth(&before.fsyncs, &after.fsyncs);
            for (name, count) in &after.counters {
                let growth = count.saturating_sub(before.counters.get(name).copied().unwrap_or(0));
                let rate = match (name.as_str(), name.strip_prefix("aborts_")) {
                    _ if growth == 0 => continue,
                    ("commits", _) => &mut rates.commits,
                    ("forces", _) => &mut rates.forces,
                    ("fsyncs", _) => &mut rates.fsyncs,
                    (_, Some(reason)) => rates.aborts.entry(reason.into()).or_default(),
                    _ => continue,
                };
                *rate += growth as f64 / seconds;
            }
        }
        let micros = |of: &Histogram, share| of.quantile(share).map(|it| it.as_micros() as u64);
        let (p50_us, p99_us) = (micros(&commits, 0.5), micros(&commits, 0.99));
        Self { p50_us, p99_us, fsync_p99_us: micros(&fsyncs, 0.99), ..rates }
    }

    pub fn all_aborts(&self) -> f64 {
        self.aborts.values().fold(0.0, |sum, rate| sum + rate)
    }
}
