//! Named failpoints that switch on a bug, to show that the tests can fail.
//!
//! ```
//! # use amalgam_planted::planted;
//! # let (answers, needed) = (1, 2);
//! let has_quorum = answers >= needed || planted!("no-quorum");
//! assert!(!has_quorum);
//! ```
//!
//! Read `planted!(..)` as `false`, which is what an ordinary build compiles it to. `scripts/plant-bugs` builds
//! with the feature `enabled`, and runs the tests once for each name in `dev/sim/planted.toml`.

/// Whether the bug with this name is switched on: never, in this build.
#[cfg(not(feature = "enabled"))]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {
        $crate::never()
    };
}

/// Whether the bug with this name is switched on, by `PLANTED_BUG` in the environment. That may list several, with
/// commas between them, for a promise that has more than one guard.
#[cfg(feature = "enabled")]
#[macro_export]
macro_rules! planted {
    ($name:literal) => {{
        static IS_ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {
            std::env::var("PLANTED_BUG").is_ok_and(|names| names.split(',').any(|it| it == $name))
        });
        *IS_ON
    }};
}

/// A plain `false` would make Clippy report each condition with a failpoint as a logic bug.
#[doc(hidden)]
#[inline(always)]
pub const fn never() -> bool {
    false
}
