//! The checker, on histories that break each rule and on odd ones that break none.

mod cells;
mod counters;
mod deadlocks;
mod decisions;
mod order;
mod plans;
mod script;
mod stranded;
