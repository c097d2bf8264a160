//! Real processes under load and faults, with every answer checked.
//!
//! 1. A [`trace`] says what to send and when. It comes from a file, or from a [`workload`] and a
//!    [`chaos`] schedule.
//! 2. [`replay`] runs it on a local [`cluster`] whose services hold [`cells`], and applies its [`faults`]
//!    and the [`conditions`] of real machines.
//! 3. What was sent and heard is a [`history`], which [`check`] judges and [`report`] measures.
//!
//! [`bench`](mod@bench) and [`takeover`] are two uses of that. For comparison, [`peer`] runs the
//! same traffic on [`postgres`] with two-phase commit, and [`bare`] only its packets and forces.

mod alarm;
pub mod bare;
pub mod bench;
pub mod cells;
pub mod chaos;
pub mod check;
pub mod cluster;
pub mod conditions;
pub mod cpu;
pub mod failover;
pub mod faults;
pub mod history;
pub mod peer;
pub mod postgres;
pub mod replay;
pub mod report;
pub mod segments;
pub mod takeover;
pub mod trace;
pub mod workload;
