//! Seeded mutation fuzzing of everything that parses. Bad input may be refused, but must not cause
//! a panic, a hang or an unbounded allocation.
//!
//! The samples are never written by hand: a small [`cluster`] does real work, and its messages,
//! disks and records are [`mutate`]d. So new messages are fuzzed as soon as they are used.
//!
//! ```text
//! FUZZ_INPUTS=10000000 FUZZ_SEED=7 cargo test --release -p amalgam-fuzz -- --nocapture
//! ```
#![cfg(test)]

mod cluster;
mod config;
mod disks;
mod mutate;
mod processes;
mod protocols;

use std::{env, sync::mpsc, thread, time::Duration};

use rand::{SeedableRng, rngs::SmallRng};

/// For each target, unless `FUZZ_INPUTS` says otherwise.
const INPUTS: u64 = 20_000;
/// A round starts from nothing, and works with a few megabytes for a few milliseconds.
const ROUND_BYTES_MAX: u64 = 64 << 20;
const HANG: Duration = Duration::from_secs(300);

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// Plays rounds, each from a seed of its own, until they have tried enough inputs between them.
fn fuzz(round: fn(&mut SmallRng) -> u64) {
    let (wanted, first_seed) = (setting("FUZZ_INPUTS", INPUTS), setting("FUZZ_SEED", 0));
    let (mut inputs, mut peak_bytes, mut seed) = (0, 0, first_seed);
    while inputs < wanted {
        let (tried, bytes) = play(round, seed);
        (inputs, peak_bytes, seed) = (inputs + tried, peak_bytes.max(bytes), seed + 1);
    }
    let target = thread::current().name().unwrap_or_default().to_owned();
    println!("{target}: {inputs} inputs, seeds {first_seed}..{seed}, at most {peak_bytes} bytes");
}

/// The number of inputs that a round tried, and the most memory that it held.
fn play(round: fn(&mut SmallRng) -> u64, seed: u64) -> (u64, u64) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut tried = 0;
        let measured = || tried = round(&mut SmallRng::seed_from_u64(seed));
        let memory = allocation_counter::measure(measured);
        sender.send((tried, memory.bytes_max))
    });
    let (tried, bytes) = match receiver.recv_timeout(HANG) {
        Ok(result) => result,
        Err(mpsc::RecvTimeoutError::Timeout) => panic!("FUZZ_SEED={seed} hangs"),
        Err(mpsc::RecvTimeoutError::Disconnected) => panic!("FUZZ_SEED={seed} panics"),
    };
    assert!(bytes <= ROUND_BYTES_MAX, "FUZZ_SEED={seed} holds {bytes} bytes");
    (tried, bytes)
}
