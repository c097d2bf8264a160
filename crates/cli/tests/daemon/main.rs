//! Real daemons against bad input, bad disks and bad networks, and the commands that run them.

mod access;
mod bad_disks;
mod bad_input;
mod catching_up;
mod commands;
mod configs;
mod descriptors;
mod faults;
mod fixture;
mod fleet;
mod floods;
mod gate;
mod greed;
mod last_resort;
mod oversize;
mod package;
mod removal;
mod reopen;
mod rescue;
mod restore;
mod seals;
mod seeing;
mod shutting_out;
mod telemetry;
mod upgrade;
mod upheaval;
