//! How long to wait for the few who were asked, before asking one more.

use std::time::Duration;

const DELAY_MIN: Duration = Duration::from_micros(500);

/// Follows the time that answers take, much as TCP does for its retransmissions.
#[derive(Clone, Copy)]
pub struct Hedge {
    mean: Duration,
    deviation: Duration,
}

impl Default for Hedge {
    fn default() -> Self {
        Self { mean: DELAY_MIN, deviation: DELAY_MIN }
    }
}

impl Hedge {
    /// How long to wait before asking one more.
    pub fn delay(&self) -> Duration {
        DELAY_MIN.max(self.mean + (4 * self.deviation).max(self.mean / 8))
    }

    /// What the quicker answers take. Zero until some have been timed.
    pub fn quick_answer(&self) -> Duration {
        self.mean.saturating_sub(self.deviation)
    }

    /// One stall must not teach it to sit through the next, so it grows only step by step.
    pub fn note(&mut self, took: Duration) {
        let took = took.min(self.delay());
        self.deviation = (7 * self.deviation + took.abs_diff(self.mean)) / 8;
        self.mean = (7 * self.mean + took) / 8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_follows_a_lasting_change_but_not_one_stall() {
        let mut hedge = Hedge::default();
        let slow = Duration::from_millis(20);
        (0..100).for_each(|_| hedge.note(slow));
        assert!(slow < hedge.delay() && hedge.delay() < slow * 5 / 4);
        hedge.note(Duration::from_secs(10));
        assert!(hedge.delay() < slow * 3 / 2);
    }
}
