//! Says once a second how far a long job has come.

use std::{
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

const INTERVAL: Duration = Duration::from_secs(1);

/// Takes a line of news for the user.
pub type Narrate<'a> = &'a (dyn Fn(&str) + Sync);

pub struct Progress<'a> {
    /// Such as "copied".
    verb: &'static str,
    total_bytes: u64,
    /// The bytes that are done, and when that was last said.
    done: Mutex<(u64, Instant)>,
    narrate: Narrate<'a>,
}

impl<'a> Progress<'a> {
    pub fn new(verb: &'static str, total_bytes: u64, narrate: Narrate<'a>) -> Self {
        Self { verb, total_bytes, done: Mutex::new((0, Instant::now())), narrate }
    }

    pub fn add(&self, bytes: u64) {
        let (done, said_at) = &mut *self.done.lock().unwrap_or_else(PoisonError::into_inner);
        *done += bytes;
        if said_at.elapsed() >= INTERVAL {
            *said_at = Instant::now();
            let [done, total] = [*done, self.total_bytes.max(*done)].map(|it| it as f64 / 1e6);
            (self.narrate)(&format!("{} {done:.1} of {total:.1} MB", self.verb));
        }
    }
}
