//! This host's own share of a transaction.

pub mod held;
pub mod records;
pub mod servers;
pub mod untold;
