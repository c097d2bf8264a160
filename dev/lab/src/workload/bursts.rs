//! Load that comes in bursts, on all hosts at once.

use std::str::FromStr;

use crate::trace::parse_us;

/// Each period ends with a stretch in which the rate is so many times as high.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    factor: f64,
    for_us: u64,
    every_us: u64,
}

impl Bursts {
    pub(super) fn factor(self) -> f64 {
        self.factor
    }

    /// The rate at this time, as a part of that in a burst.
    pub(super) fn share_of_peak(self, at_us: u64) -> f64 {
        if at_us % self.every_us < self.every_us - self.for_us { 1.0 / self.factor } else { 1.0 }
    }
}

impl FromStr for Bursts {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const FORM: &str =
            "bursts are FACTOR:FOR/EVERY, such as 3:200ms/2s, with a factor of 1 to 1000";
        let (factor, times) = text.split_once(':').ok_or(FORM)?;
        let (length, period) = times.split_once('/').ok_or(FORM)?;
        let factor =
            factor.parse::<f64>().ok().filter(|it| (1.0..=1000.0).contains(it)).ok_or(FORM)?;
        let (for_us, every_us) = (parse_us(length)?, parse_us(period)?);
        if for_us >= every_us {
            return Err("a burst must be shorter than its period".into());
        }
        Ok(Self { factor, for_us, every_us })
    }
}
