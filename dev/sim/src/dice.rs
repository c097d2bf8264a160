//! The one source of chance.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Every choice of a run comes from here, in integers alone, so that a seed replays anywhere.
pub struct Dice(pub SmallRng);

/// A probability, in parts of a thousand.
pub type Permille = u32;

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn chance(&mut self, permille: Permille) -> bool {
        permille > 0 && self.below(1000) < permille
    }

    pub fn below(&mut self, bound: u32) -> u32 {
        self.0.random_range(0..bound)
    }

    pub fn between(&mut self, least: u32, most: u32) -> u32 {
        self.0.random_range(least..=most)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }

    /// A number whose every order of magnitude is as likely as any other. `least` is above zero.
    pub fn spread(&mut self, least: u32, most: u32) -> u32 {
        let floor = 1 << self.between(least.ilog2(), most.ilog2());
        self.between(least.max(floor), most.min(floor + (floor - 1)))
    }

    /// A time that is spread as by [`Self::spread`].
    pub fn span(&mut self, least: Duration, most: Duration) -> Duration {
        us(self.spread(least.as_micros() as u32, most.as_micros() as u32))
    }

    /// A time between half and one and a half of `mean`.
    pub fn about(&mut self, mean: Duration) -> Duration {
        mean * self.between(500, 1500) / 1000
    }

    /// Half of all runs lack any one ingredient: one that is always there hides the others' bugs.
    pub fn sometimes(&mut self, most: Permille) -> Permille {
        if self.chance(500) { self.spread((most / 16).max(1), most) } else { 0 }
    }
}

pub const fn us(microseconds: u32) -> Duration {
    Duration::from_micros(microseconds as u64)
}

pub const fn ms(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds as u64)
}
