//! Moments by a clock that never jumps, and that the next relay on this machine reads too.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The monotonic clock of this boot of this machine.
pub struct Clock {
    boot: u64,
}

#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Moment {
    boot: u64,
    ms: u64,
}

impl Clock {
    pub fn new() -> Result<Self> {
        let path = "/proc/sys/kernel/random/boot_id";
        let id = fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        let id = u128::from_str_radix(&id.trim().replace('-', ""), 16)?;
        // A container may have this boot's clock with an offset.
        let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
        let boot = (id ^ id >> 64) as u64 ^ u64::from(crc32c::crc32c(&offsets));
        Ok(Self { boot })
    }

    pub fn now(&self) -> Moment {
        let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock");
        Moment { boot: self.boot, ms: Duration::from(time).as_millis() as u64 }
    }

    /// `None` for a moment of another boot or machine.
    pub fn since(&self, earlier: Moment) -> Option<Duration> {
        let ms = self.now().ms.checked_sub(earlier.ms).filter(|_| earlier.boot == self.boot)?;
        Some(Duration::from_millis(ms))
    }
}
