//! Percentiles of waits, some of which may be endless.

use std::fmt;

use serde::{Serialize, Serializer};

/// The latency of a transaction that never committed. In JSON it is `null`.
pub const NEVER: u64 = u64::MAX;

/// The percentiles of some waits; all zero if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    /// How many waits.
    pub count: u64,
    /// The median.
    #[serde(serialize_with = "null_if_never")]
    pub p50_us: u64,
    /// At most one in a hundred took longer.
    #[serde(serialize_with = "null_if_never")]
    pub p99_us: u64,
    /// At most one in a thousand took longer.
    #[serde(serialize_with = "null_if_never")]
    pub p999_us: u64,
    /// The longest.
    #[serde(serialize_with = "null_if_never")]
    pub max_us: u64,
}

impl Latency {
    /// The four figures, from the median up.
    pub fn figures(&self) -> [Micros; 4] {
        [self.p50_us, self.p99_us, self.p999_us, self.max_us].map(Micros)
    }
}

impl FromIterator<u64> for Latency {
    fn from_iter<I: IntoIterator<Item = u64>>(waits_us: I) -> Self {
        let mut waits_us: Vec<_> = waits_us.into_iter().collect();
        waits_us.sort_unstable();
        let at = |permille: usize| {
            let rank = (waits_us.len() * permille).div_ceil(1000);
            rank.checked_sub(1).map_or(0, |index| waits_us[index])
        };
        let count = waits_us.len() as u64;
        Self { count, p50_us: at(500), p99_us: at(990), p999_us: at(999), max_us: at(1000) }
    }
}

fn null_if_never<S: Serializer>(&us: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    (us != NEVER).then_some(us).serialize(serializer)
}

/// A wait, shown in the unit that suits it.
#[derive(Clone, Copy, Debug)]
pub struct Micros(pub u64);

impl fmt::Display for Micros {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = self.0 as f64 / 1e3;
        f.pad(&match self.0 {
            NEVER => "never".to_owned(),
            ..10_000 => format!("{ms:.2} ms"),
            10_000..1_000_000 => format!("{ms:.1} ms"),
            _ => format!("{:.2} s", ms / 1e3),
        })
    }
}
