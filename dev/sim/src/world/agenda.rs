//! What is due, and when.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use amalgam_core::Time;

/// Events in order of time, and of scheduling among those of one time. It owns the true time.
pub struct Agenda<E> {
    now: Time,
    scheduled: u64,
    /// Events are large, so the heap holds only their places in `slots`.
    due: BinaryHeap<Reverse<(Time, u64, usize)>>,
    slots: Vec<Option<E>>,
    free: Vec<usize>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        let due = BinaryHeap::new();
        Self { now: Time(0), scheduled: 0, due, slots: Vec::new(), free: Vec::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// How many events there have been, those still to come included.
    pub fn scheduled(&self) -> u64 {
        self.scheduled
    }

    pub fn pending(&self) -> u64 {
        self.due.len() as u64
    }

    pub fn at(&mut self, time: Time, event: E) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.scheduled += 1;
        self.due.push(Reverse((time.max(self.now), self.scheduled, slot)));
    }

    pub fn after(&mut self, delay: Duration, event: E) {
        self.at(self.now + delay, event);
    }

    /// Takes out the events that `picks` picks, in the order in which they are due.
    pub fn extract(&mut self, picks: impl Fn(&E) -> bool) -> Vec<(Time, E)> {
        let mut picked = Vec::new();
        for entry in std::mem::take(&mut self.due).into_sorted_vec().into_iter().rev() {
            let Reverse((time, _, slot)) = entry;
            match self.slots[slot].take_if(|event| picks(event)) {
                Some(event) => {
                    self.free.push(slot);
                    picked.push((time, event));
                }
                None => self.due.push(entry),
            }
        }
        picked
    }

    /// Moves the time on to the next event, or to `limit` if that comes first.
    pub fn next(&mut self, limit: Time) -> Option<E> {
        match self.due.peek() {
            Some(&Reverse((time, _, slot))) if time <= limit => {
                self.due.pop();
                self.now = time;
                self.free.push(slot);
                self.slots[slot].take()
            }
            _ => {
                self.now = self.now.max(limit);
                None
            }
        }
    }
}
