//! Sockets, TLS and the disk thread that drive the core.

/// Overrides of [`amalgam_core::Config`]'s defaults.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct Settings {
    pub segment_bytes: Option<u32>,
    pub force_pace_us: Option<u64>,
    pub checkpoint_bytes: Option<u64>,
    pub patience_ms: Option<u64>,
    pub transactions_max: Option<usize>,
    pub outcome_retention_s: Option<u64>,
}
