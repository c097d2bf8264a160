//! The `[settings]` table.

use std::time::Duration;

use amalgam_core::{Config, Placement};
use amalgam_wire::HostId;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

/// Departures from the defaults of [`Config`], where each is explained.
#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// See [`Config::segment_bytes`]. A segment must hold the largest record.
    #[serde(
        deserialize_with = "within::<_, _, { Config::SEGMENT_BYTES_MIN as u64 }, { 1 << 30 }>"
    )]
    pub segment_bytes: Option<u32>,
    /// See [`Config::force_pace`].
    #[serde(deserialize_with = "within::<_, _, 0, 100_000>")]
    pub force_pace_us: Option<u64>,
    /// See [`Config::packet_interval`]. A longer one would take hot keys past their limit.
    #[serde(deserialize_with = "within::<_, _, 0, 4000>")]
    pub packet_interval_us: Option<u64>,
    /// See [`Config::checkpoint_bytes`].
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 40 }>")]
    pub checkpoint_bytes: Option<u64>,
    /// See [`Config::patience`].
    #[serde(deserialize_with = "within::<_, _, 10, 60_000>")]
    pub patience_ms: Option<u64>,
    /// See [`Config::transactions_max`].
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 24 }>")]
    pub transactions_max: Option<usize>,
    /// See [`Config::outcome_retention`].
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 32 }>")]
    pub outcome_retention_s: Option<u64>,
    /// See [`Config::grace`].
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 32 }>")]
    pub grace_s: Option<u64>,
    /// See [`Config::coordinator_log`].
    pub coordinator_log: Option<bool>,
    /// See [`Config::trust_idle`].
    #[serde(deserialize_with = "within::<_, _, 1, { 1 << 32 }>")]
    pub trust_idle_s: Option<u64>,
    /// See [`Config::disks_are_never_restored`].
    pub disks_are_never_restored: Option<bool>,
}

impl Settings {
    /// The config of one host's core, with these settings.
    pub fn core_config(&self, cluster: u64, host: HostId, placement: Placement) -> Config {
        // With one replica, the loss of a birth host's disk would take other hosts' commits along.
        let is_replicated = !placement.guardians(host).is_empty();
        let default = Config::new(host, placement);
        Config {
            cluster,
            salt: crate::clock::unique_seed(),
            segment_bytes: self.segment_bytes.unwrap_or(default.segment_bytes),
            force_pace: self.force_pace_us.map_or(default.force_pace, Duration::from_micros),
            packet_interval: self
                .packet_interval_us
                .map_or(default.packet_interval, Duration::from_micros),
            checkpoint_bytes: self.checkpoint_bytes.unwrap_or(default.checkpoint_bytes),
            patience: self.patience_ms.map_or(default.patience, Duration::from_millis),
            transactions_max: self.transactions_max.unwrap_or(default.transactions_max),
            outcome_retention: self
                .outcome_retention_s
                .map_or(default.outcome_retention, Duration::from_secs),
            grace: self.grace_s.map_or(default.grace, Duration::from_secs),
            coordinator_log: self
                .coordinator_log
                .unwrap_or(default.coordinator_log && is_replicated),
            trust_idle: self.trust_idle_s.map_or(default.trust_idle, Duration::from_secs),
            disks_are_never_restored: self
                .disks_are_never_restored
                .unwrap_or(default.disks_are_never_restored),
            ..default
        }
    }

    /// The same settings, with the value that is in effect for each that is not set.
    pub(crate) fn with_defaults(&self, host: HostId, placement: Placement) -> Self {
        let core = self.core_config(0, host, placement);
        Self {
            segment_bytes: Some(core.segment_bytes),
            force_pace_us: Some(core.force_pace.as_micros() as u64),
            packet_interval_us: Some(core.packet_interval.as_micros() as u64),
            checkpoint_bytes: Some(core.checkpoint_bytes),
            patience_ms: Some(core.patience.as_millis() as u64),
            transactions_max: Some(core.transactions_max),
            outcome_retention_s: Some(core.outcome_retention.as_secs()),
            grace_s: Some(core.grace.as_secs()),
            coordinator_log: Some(core.coordinator_log),
            trust_idle_s: Some(core.trust_idle.as_secs()),
            disks_are_never_restored: Some(core.disks_are_never_restored),
        }
    }
}

/// Checks a range while parsing, when the line is still known.
pub(super) fn within<'de, D: Deserializer<'de>, T: TryFrom<u64>, const MIN: u64, const MAX: u64>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    let value = u64::deserialize(deserializer)?;
    match T::try_from(value) {
        Ok(setting) if (MIN..=MAX).contains(&value) => Ok(Some(setting)),
        _ => Err(D::Error::custom(format!("{value} is not between {MIN} and {MAX}"))),
    }
}
