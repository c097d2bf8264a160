//! The SDK against a daemon whose every notice the test chooses.

mod daemon;
mod servers;
