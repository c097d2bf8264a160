//! Deadlocks among real daemons, and waits that are not deadlocks.

mod census;
mod commands;
mod cycles;
mod dock;
mod other_ends;
mod pools;
mod yard;
