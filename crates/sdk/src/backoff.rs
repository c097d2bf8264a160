//! Pauses between tries.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// Pauses that double, each cut short at random so that those who failed together part ways.
pub(crate) struct Backoff {
    ceiling: Duration,
}

impl Backoff {
    pub fn new() -> Self {
        Self { ceiling: PAUSE_MIN }
    }

    pub async fn pause(&mut self) {
        let chance = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
        tokio::time::sleep(self.ceiling.mul_f64(0.5 + chance / 2.0)).await;
        self.ceiling = PAUSE_MAX.min(self.ceiling * 2);
    }
}
