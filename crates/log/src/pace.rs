//! When the next force may start, judging by how long the last ones took.
//!
//! The quickest recent force shows what the disk itself needs. If the usual one takes much longer,
//! it is queueing for a disk or a CPU that others use too. Then forces are spaced further apart: to
//! wait here is cheaper than to wait in that queue, since more frames can still join the batch.
//!
//! If even the quickest is slow, the disk is probably across a network, and may be able to work on
//! several forces at once. Only trying shows whether it does, so forces overlap until a queue
//! forms.

use std::time::Duration;

use amalgam_wire::Time;

/// How many forces may be under way at once.
pub const FORCES_MAX: usize = 4;

/// A queue makes the pace at most so many times the least.
const STRETCH_MAX: u32 = 9;

/// On a quicker disk, overlapping would cost many fsyncs and save little.
const SLOW: Duration = Duration::from_millis(2);

/// So many forces are timed, one at a time, before each verdict. Each failed try doubles it.
const SURVEY_MIN: u32 = 32;
const SURVEY_MAX: u32 = 4096;

pub struct Pace {
    least: Duration,
    started_at: Option<Time>,
    usual: Duration,
    /// Of the last survey, and since.
    best: Duration,
    overlaps: bool,
    survey: Survey,
}

struct Survey {
    length: u32,
    forces: u32,
    best: Duration,
}

impl Survey {
    fn new(length: u32) -> Self {
        Self { length: length.min(SURVEY_MAX), forces: 0, best: Duration::MAX }
    }
}

impl Pace {
    pub fn new(least: Duration) -> Self {
        let (usual, best, survey) = (Duration::ZERO, Duration::ZERO, Survey::new(SURVEY_MIN));
        Self { least, started_at: None, usual, best, overlaps: false, survey }
    }

    /// Whether a force may start before the last has ended.
    pub fn overlaps(&self) -> bool {
        self.overlaps
    }

    /// When the next force may start, if so many are under way.
    pub fn next_at(&self, under_way: usize) -> Option<Time> {
        let gap = match under_way {
            0 => (3 * self.queueing()).clamp(self.least, STRETCH_MAX * self.least),
            1..FORCES_MAX if self.overlaps => self.least.max(self.usual / FORCES_MAX as u32),
            _ => return None,
        };
        Some(self.started_at.map_or(Time::default(), |at| at + gap))
    }

    pub fn note_start(&mut self, now: Time) {
        self.started_at = Some(now);
    }

    pub fn note_end(&mut self, took: Duration) {
        // One stall says little about the next force.
        self.usual = (7 * self.usual + took.min(2 * self.usual + SLOW)) / 8;
        self.best = self.best.min(took);
        let survey = &mut self.survey;
        (survey.forces, survey.best) = (survey.forces.saturating_add(1), survey.best.min(took));
        let Survey { length, forces, best } = *survey;
        if self.overlaps && !self.is_far() {
            self.overlaps = false;
            self.survey = Survey::new(if forces < length { 2 * length } else { SURVEY_MIN });
        } else if !self.overlaps && forces >= length {
            self.best = best;
            self.overlaps = self.is_far();
            self.survey = Survey::new(if self.usual < SLOW { SURVEY_MIN } else { length });
        }
    }

    fn queueing(&self) -> Duration {
        self.usual.saturating_sub(self.best)
    }

    fn is_far(&self) -> bool {
        self.best >= SLOW && self.queueing() <= self.best / 2
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LEAST: Duration = Duration::from_micros(750);
    const MS: Duration = Duration::from_millis(1);

    /// Keeps a log busy for a minute, on a disk that takes `takes` for each force and starts one every
    /// `gap` at most. Returns the mean time from a frame's arrival until it is durable.
    fn mean_wait(takes: Duration, gap: Duration) -> Duration {
        let (mut pace, mut under_way) = (Pace::new(LEAST), VecDeque::new());
        let (mut now, mut last_start, mut free_at, mut waited) = (Time(0), Time(0), Time(0), 0.0);
        while now < Time(0) + 60_000 * MS {
            while let Some((start, end)) = under_way.pop_front_if(|&mut (_, end)| end <= now) {
                pace.note_end(Time::since(end, start));
            }
            if pace.next_at(under_way.len()).is_some_and(|at| at <= now) {
                pace.note_start(now);
                let end = free_at.max(now) + takes;
                free_at = free_at.max(now) + gap;
                under_way.push_back((now, end));
                let gathered = now.since(last_start);
                waited += gathered.as_secs_f64() * (gathered / 2 + end.since(now)).as_secs_f64();
                last_start = now;
            }
            now = now + MS / 20;
        }
        Duration::from_secs_f64(waited / 60.0)
    }

    #[test]
    fn overlapping_gains_on_a_distant_disk_and_is_given_up_on_one_that_takes_turns() {
        let one_at_a_time = 5 * MS * 3 / 2;
        let (distant, serial) = (mean_wait(5 * MS, Duration::ZERO), mean_wait(5 * MS, 5 * MS));
        assert!(distant < one_at_a_time * 4 / 5, "{distant:?}");
        assert!(serial < one_at_a_time * 21 / 20, "{serial:?}");
    }

    #[test]
    fn a_queue_lengthens_the_pace_within_bounds_and_a_steady_disk_does_not() {
        let pace_after = |times: [Duration; 2]| {
            let mut pace = Pace::new(LEAST);
            (0..1000).for_each(|force| pace.note_end(times[force % 2]));
            pace.note_start(Time(0));
            assert_eq!(pace.next_at(1), None);
            pace.next_at(0).unwrap().since(Time(0))
        };
        assert_eq!(pace_after([MS, MS * 6 / 5]), LEAST);
        assert_eq!(pace_after([MS / 5, 20 * MS]), STRETCH_MAX * LEAST);
    }
}
