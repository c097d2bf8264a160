//! Seeded mutation fuzzing of everything that parses. Bad input may be refused, but must not cause
//! a panic or a hang, nor [`cost`] time or memory out of proportion to its size.
//!
//! The samples are never written by hand: a small `cluster` does real work, and its messages,
//! disks and records are [`mutate`]d. So new messages are fuzzed as soon as they are used. The
//! targets are the tests of this crate, and the daemon's modules named `fuzz`.
//!
//! `scripts/fuzz` gives each ten million inputs, and `FUZZ_SEED` repeats a round that failed.

#[cfg(test)]
mod cluster;
#[cfg(test)]
mod config;
pub mod cost;
#[cfg(test)]
mod disks;
pub mod mutate;
#[cfg(test)]
mod processes;
#[cfg(test)]
mod protocols;
#[cfg(test)]
mod steps;
#[cfg(test)]
mod waits;

use std::{
    env,
    sync::{
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use rand::{SeedableRng, rngs::SmallRng};

/// For each target, unless `FUZZ_INPUTS` says otherwise.
const INPUTS: u64 = 20_000;
/// A round starts from nothing, and works with a few megabytes for a few milliseconds.
const ROUND_BYTES_MAX: u64 = 64 << 20;
const HANG: Duration = Duration::from_secs(300);

/// Tries some inputs, and says how many.
pub trait Round: Fn(&mut SmallRng) -> u64 + Clone + Send + Sync + 'static {}

impl<F: Fn(&mut SmallRng) -> u64 + Clone + Send + Sync + 'static> Round for F {}

fn setting(name: &str, default: u64) -> u64 {
    env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// Plays rounds, each from a seed of its own, until they have tried enough inputs between them.
pub fn fuzz(round: impl Round) {
    let (wanted, first_seed) = (setting("FUZZ_INPUTS", INPUTS), setting("FUZZ_SEED", 0));
    let [inputs, peak_bytes, seed] = [0, 0, first_seed].map(AtomicU64::new);
    let work = || {
        while inputs.load(Relaxed) < wanted {
            let (tried, bytes) = play(round.clone(), seed.fetch_add(1, Relaxed));
            inputs.fetch_add(tried, Relaxed);
            peak_bytes.fetch_max(bytes, Relaxed);
        }
    };
    thread::scope(|scope| (0..setting("FUZZ_THREADS", 1)).for_each(|_| drop(scope.spawn(work))));
    let target = thread::current().name().unwrap_or_default().to_owned();
    println!(
        "{target}: {inputs:?} inputs, seeds {first_seed}..{seed:?}, at most {peak_bytes:?} bytes"
    );
}

/// The number of inputs that a round tried, and the most memory that it held.
fn play(round: impl Round, seed: u64) -> (u64, u64) {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let tried = round(&mut SmallRng::seed_from_u64(seed));
        sender.send((tried, cost::peak_bytes()))
    });
    let (tried, bytes) = match receiver.recv_timeout(HANG) {
        Ok(result) => result,
        Err(mpsc::RecvTimeoutError::Timeout) => panic!("FUZZ_SEED={seed} hangs"),
        Err(mpsc::RecvTimeoutError::Disconnected) => panic!("FUZZ_SEED={seed} panics"),
    };
    assert!(bytes <= ROUND_BYTES_MAX, "FUZZ_SEED={seed} holds {bytes} bytes");
    (tried, bytes)
}
