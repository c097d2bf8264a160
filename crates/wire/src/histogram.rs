//! Durations, counted in buckets that every host shares, so that histograms add up.

use std::time::Duration;

use crate::inspect::Histogram;

/// Ten steps to a decade, each about a quarter above the last.
const STEPS_US: [u64; 10] = [100, 125, 160, 200, 250, 315, 400, 500, 630, 800];

impl Histogram {
    /// The upper limit of each bucket but the last, which has none.
    pub const LIMITS_US: [u64; 60] = {
        let (mut limits, mut bucket) = ([0; 60], 0);
        while bucket < limits.len() {
            limits[bucket] = STEPS_US[bucket % 10] * 10_u64.pow(bucket as u32 / 10);
            bucket += 1;
        }
        limits
    };

    /// Counts one duration.
    pub fn record(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        *self.bucket(Self::LIMITS_US.partition_point(|&limit| limit < micros)) += 1;
        self.sum_us = self.sum_us.wrapping_add(micros);
    }

    /// Adds what another histogram has counted between two looks at it.
    pub fn add_growth(&mut self, before: &Self, after: &Self) {
        for (bucket, count) in after.buckets.iter().enumerate() {
            let earlier = before.buckets.get(bucket).copied().unwrap_or(0);
            *self.bucket(bucket) += count.saturating_sub(earlier);
        }
        self.sum_us = self.sum_us.wrapping_add(after.sum_us.wrapping_sub(before.sum_us));
    }

    /// How many it has counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }

    /// The limit within which this share of them stayed; the highest limit for anything longer.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let rank = (self.count() as f64 * share).ceil().max(1.0) as u64;
        let mut seen = 0;
        let bucket = self.buckets.iter().position(|count| {
            seen += count;
            seen >= rank
        })?;
        Some(Duration::from_micros(Self::LIMITS_US[bucket.min(Self::LIMITS_US.len() - 1)]))
    }

    fn bucket(&mut self, bucket: usize) -> &mut u64 {
        if self.buckets.len() <= bucket {
            self.buckets.resize(bucket + 1, 0);
        }
        &mut self.buckets[bucket]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_those_of_the_growth_alone() {
        let ms = Duration::from_millis;
        let mut before = Histogram::default();
        (0..500).for_each(|_| before.record(ms(900)));
        let mut after = before.clone();
        (0..98).for_each(|_| after.record(ms(5)));
        after.record(ms(33));
        after.record(ms(1_000_000));

        let mut growth = Histogram::default();
        assert_eq!(growth.quantile(0.5), None);
        growth.add_growth(&before, &after);
        let quantiles = [0.5, 0.99, 1.0].map(|share| growth.quantile(share).unwrap());
        assert_eq!((growth.count(), quantiles), (100, [ms(5), ms(40), ms(80_000)]));
    }
}
