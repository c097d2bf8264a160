//! The SDK and the example, against real daemons.

mod commands;
mod costs;
mod crashes;
mod example;
mod fleet;
mod owners;
mod probe;
mod raw_log;
mod styles;
mod trees;
mod tripwire;
