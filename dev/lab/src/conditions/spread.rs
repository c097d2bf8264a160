//! Random lengths of time with a tail.

use std::{str::FromStr, time::Duration};

use rand::Rng;
use rand_distr::StandardNormal;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// A log-normal distribution. It is written `P50,P99` in ms, or as one number that never varies.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    median: Duration,
    /// The standard deviation of the logarithm.
    sigma: f64,
}

impl Spread {
    /// One length.
    pub fn draw(self, rng: &mut impl Rng) -> Duration {
        self.median.mul_f64((self.sigma * rng.sample::<f64, _>(StandardNormal)).exp())
    }

    /// The spread of which two draws add up to about this one, by matching mean and variance.
    pub fn half(self) -> Self {
        let variance = self.sigma.powi(2);
        let halves_variance = (2.0 * variance.exp_m1()).ln_1p();
        let median = self.median.mul_f64(((variance - halves_variance) / 2.0).exp() / 2.0);
        Self { median, sigma: halves_variance.sqrt() }
    }
}

impl FromStr for Spread {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (p50, p99) = text.split_once(',').unwrap_or((text, text));
        match (p50.parse::<f64>(), p99.parse::<f64>()) {
            (Ok(p50), Ok(p99)) if 0.001 <= p50 && p50 <= p99 && p99 <= 10_000.0 => Ok(Self {
                median: Duration::from_secs_f64(p50 / 1e3),
                sigma: (p99 / p50).ln() / NORMAL_P99,
            }),
            _ => Err(format!("`{text}` is not a median and a p99 in ms, such as 2,10")),
        }
    }
}
