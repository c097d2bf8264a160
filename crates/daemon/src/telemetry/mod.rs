//! What a daemon tells unasked, or to a scraper: [`logs`], [`traces`], and [`metrics`] over [`http`].
//! Each has a thread of its own, so that no reader can hold up the event loop.

pub(crate) mod http;
mod logs;
mod metrics;
mod spans;
pub(crate) mod traces;

pub use logs::{LogFormat, Logs};
