//! Gives this host's [confirmations](super::confirmation) their turns, the smallest first.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{Time, TxnId, deadlock::Testimony};

use super::{
    Sink,
    confirmation::{Confirmation, Source},
    knot::{Knot, VISITS_PER_TURN},
    post::Post,
};

/// Large knots take turns with the host's other work.
pub(super) const TURN_PAUSE: Duration = Duration::from_micros(100);

/// Beyond so many nodes in all, the oldest are dropped. Those have had time for any server that answers.
const SIZE_MAX: usize = 1 << 22;
/// A confirmation takes as much memory as so many nodes.
const SIZE_OF_EACH: usize = 32;
/// Quick searches find a knot again and again while it stands. More than one is confirmed, so that a stale one does
/// not keep out a true one.
const ALIKE_MAX: usize = 3;

pub(super) struct Confirmations {
    /// By topic, which rises. Each with its timer, unless it is ready.
    running: BTreeMap<u64, (Confirmation, Option<Time>)>,
    last_topic: u64,
    /// The topics, by the youngest member of the knot.
    by_youngest: BTreeSet<(TxnId, u64)>,
    size: usize,
    timers: BTreeSet<(Time, u64)>,
    /// Those that are due, by size.
    ready: BTreeSet<(usize, u64)>,
    resume_at: Time,
}

impl Confirmations {
    /// No answer that was meant for an earlier run may count, so `seed` differs from run to run.
    pub fn new(seed: u64) -> Self {
        let (running, by_youngest, size, timers, ready, resume_at) = Default::default();
        Self { running, last_topic: seed >> 1, by_youngest, size, timers, ready, resume_at }
    }

    /// Whether it has enough knots like this one in hand. A sweep's knots do not wait for those.
    pub fn has_alike(&self, knot: &Knot) -> bool {
        let youngest = knot.youngest();
        self.by_youngest.range((youngest, 0)..=(youngest, u64::MAX)).nth(ALIKE_MAX - 1).is_some()
    }

    pub fn begin(&mut self, now: Time, knot: Knot, source: Source, out: &mut impl Sink) {
        if !knot.is_deadlocked() {
            return;
        }
        out.count("confirmations_begun");
        self.last_topic += 1;
        self.size += SIZE_OF_EACH + knot.size();
        self.by_youngest.insert((knot.youngest(), self.last_topic));
        self.ready.insert((knot.size(), self.last_topic));
        self.running.insert(self.last_topic, (Confirmation::new(now, knot, source), None));
        while let Some(&oldest) = self.running.keys().next().filter(|_| self.size > SIZE_MAX) {
            self.end(oldest, out);
        }
    }

    pub fn handle_testimony(&mut self, now: Time, topic: u64, testimony: Testimony) {
        let Some((confirmation, timer)) = self.running.get_mut(&topic) else { return };
        confirmation.handle_testimony(now, testimony);
        if let Some(due) = timer.take() {
            self.timers.remove(&(due, topic));
            self.ready.insert((confirmation.size(), topic));
        }
    }

    pub fn handle_time(&mut self, now: Time, post: &mut Post, out: &mut impl Sink) {
        while let Some(&(due, topic)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.remove(&(due, topic));
            let (confirmation, timer) = self.running.get_mut(&topic).expect("it has a timer");
            *timer = None;
            self.ready.insert((confirmation.size(), topic));
        }
        let mut visits = 0;
        while let Some(&(size, topic)) = self.ready.first().filter(|_| self.resume_at <= now) {
            let (confirmation, timer) = self.running.get_mut(&topic).expect("it is ready");
            visits += confirmation.advance(now, topic, post, out);
            match confirmation.due(now, post) {
                Some(due) if due <= now => {}
                Some(due) => {
                    *timer = Some(due);
                    self.timers.insert((due, topic));
                    self.ready.remove(&(size, topic));
                }
                None => self.end(topic, out),
            }
            if visits >= VISITS_PER_TURN {
                self.resume_at = now + TURN_PAUSE;
            }
        }
    }

    /// Whether more is due than its last turn had time for.
    pub fn is_behind(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        let timer = self.timers.first().map(|&(due, _)| due);
        timer.into_iter().chain(self.is_behind().then_some(self.resume_at)).min()
    }

    fn end(&mut self, topic: u64, out: &mut impl Sink) {
        let Some((confirmation, timer)) = self.running.remove(&topic) else { return };
        self.size -= SIZE_OF_EACH + confirmation.size();
        self.ready.remove(&(confirmation.size(), topic));
        self.by_youngest.remove(&(confirmation.knot().youngest(), topic));
        timer.inspect(|&due| _ = self.timers.remove(&(due, topic)));
        confirmation.finish(out);
    }
}
