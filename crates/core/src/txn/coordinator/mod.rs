//! What only the root of a transaction does.

pub mod owner;
