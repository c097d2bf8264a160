//! A token bucket: how pings and the detector's questions are kept from becoming a storm.

use std::time::Duration;

use crate::Time;

/// Earns tokens at a steady rate, up to its capacity.
#[derive(Clone, Copy)]
pub struct Bucket {
    per_second: f64,
    capacity: f64,
    /// How many tokens it held at `counted_at`.
    tokens: f64,
    counted_at: Time,
}

impl Bucket {
    /// One that begins with all the tokens that it can hold.
    pub fn full(per_second: f64, capacity: f64) -> Self {
        Self { per_second, capacity, tokens: capacity, counted_at: Time::default() }
    }

    /// From when it has a token.
    pub fn ready_at(&self) -> Time {
        self.spares_at(0.0)
    }

    /// From when it has a token beyond a reserve.
    pub fn spares_at(&self, reserve: f64) -> Time {
        let missing_us = (reserve + 1.0 - self.tokens).max(0.0) * 1e6 / self.per_second;
        self.counted_at + Duration::from_micros(missing_us.ceil() as u64)
    }

    /// Takes a token, if there is one.
    pub fn take(&mut self, now: Time) -> bool {
        let is_ready = self.ready_at() <= now;
        if is_ready {
            self.add(now, -1.0);
        }
        is_ready
    }

    /// Puts tokens in, or takes them out if the number is negative.
    pub fn add(&mut self, now: Time, tokens: f64) {
        let earned = now.since(self.counted_at).as_secs_f64() * self.per_second;
        self.tokens = (self.capacity.min(self.tokens + earned) + tokens).clamp(0.0, self.capacity);
        self.counted_at = now;
    }
}
