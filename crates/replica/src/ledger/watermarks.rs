//! What a ledger knows of how far its own log and the logs of other hosts have come. The
//! comparison finds lost commits with it.
//!
//! A term and an index would not name a batch, since a restored group uses them again. So each run of
//! the host draws an id, and the ledger counts that run's batches.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    HostId,
    record::{Loss, Run, Watermark, WatermarksImage},
};
use smallvec::SmallVec;

use super::by_host::ByHost;

/// A host's watermark must outlast the first one of its next run, which may have started from a backup.
const RUNS_SEEN_KEPT: usize = 2;

/// The latest watermarks of other hosts: one for each of their last runs, oldest first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen(ByHost<SmallVec<[Watermark; 1]>>);

impl Seen {
    /// True if it is news.
    pub fn insert(&mut self, new: Watermark) -> bool {
        let marks = self.0.get_or_default(new.host);
        match marks.binary_search_by_key(&run_of(&new), run_of) {
            Ok(at) if new.batches <= marks[at].batches => return false,
            Ok(at) => marks[at] = new,
            Err(0) if marks.len() == RUNS_SEEN_KEPT => return false,
            Err(at) => marks.insert(at, new),
        }
        marks.drain(..marks.len().saturating_sub(RUNS_SEEN_KEPT));
        true
    }

    /// Those of one host, oldest first.
    pub fn of(&self, host: HostId) -> &[Watermark] {
        self.0.get(host).map_or(&[], SmallVec::as_slice)
    }

    /// Whether one of them is of the same run as this one.
    pub fn has_run_of(&self, mark: &Watermark) -> bool {
        self.of(mark.host).iter().any(|it| run_of(it) == run_of(mark))
    }

    /// Drops those of one host.
    pub fn forget(&mut self, host: HostId) {
        self.0.remove(host);
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = Watermark> {
        self.0.iter().flat_map(|(_, marks)| marks).copied()
    }
}

fn run_of(mark: &Watermark) -> (u64, u64, u64) {
    (mark.generation, mark.serial, mark.run)
}

/// One ledger's share.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Watermarks {
    /// Where each run of this generation has ended, oldest first. A witness may stay away for any number of them.
    /// Release 0.2.0 kept only 16, and a watermark from before the first is taken to be in the log.
    runs: VecDeque<Watermark>,
    seen: Seen,
    /// By the host whose log lacks something.
    losses: BTreeMap<HostId, Loss>,
}

impl Watermarks {
    /// The end of this log. None until a run of format 8 has written to it.
    pub fn own(&self) -> Option<Watermark> {
        self.runs.back().copied()
    }

    /// That of [`Self::own`].
    pub fn generation(&self) -> u64 {
        self.own().map_or(0, |own| own.generation)
    }

    /// What the records of this log may rest on.
    pub fn seen(&self) -> &Seen {
        &self.seen
    }

    /// Those that no operator has accepted.
    pub fn losses(&self) -> &BTreeMap<HostId, Loss> {
        &self.losses
    }

    /// Whether this log is known not to reach a watermark of its own host.
    pub fn lacks(&self, mark: &Watermark) -> bool {
        let is_forgotten =
            |first: &Watermark| (mark.generation, mark.serial) < (first.generation, first.serial);
        !self.runs.front().is_some_and(is_forgotten) && !self.reaches(mark)
    }

    /// Whether this log is known to reach it.
    pub fn reaches(&self, mark: &Watermark) -> bool {
        self.runs.iter().rev().any(|end| run_of(end) == run_of(mark) && mark.batches <= end.batches)
    }

    /// What they take in a saved ledger.
    pub fn bytes(&self) -> usize {
        self.encode().as_ref().map_or(0, prost::Message::encoded_len)
    }

    pub(super) fn begin_run(&mut self, &Run { host, id, generation }: &Run) {
        let serial = self.own().map_or(0, |last| last.serial.saturating_add(1));
        self.runs.retain(|run| run.generation == generation);
        self.runs.push_back(Watermark { host, generation, serial, run: id, batches: 0 });
    }

    pub(super) fn count_batch(&mut self) {
        if let Some(run) = self.runs.back_mut() {
            run.batches = run.batches.saturating_add(1);
        }
    }

    pub(super) fn see(&mut self, mark: Watermark) {
        self.seen.insert(mark);
    }

    pub(super) fn note_loss(&mut self, loss: Loss) {
        self.losses.insert(loss.lacking.host, loss);
    }

    pub(super) fn accept_losses(&mut self) {
        std::mem::take(&mut self.losses).into_keys().for_each(|host| self.seen.forget(host));
    }

    pub(super) fn encode(&self) -> Option<WatermarksImage> {
        (*self != Self::default()).then(|| WatermarksImage {
            runs: self.runs.iter().copied().collect(),
            seen: self.seen.iter().collect(),
            losses: self.losses.values().copied().collect(),
        })
    }

    pub(super) fn decode(image: WatermarksImage) -> Self {
        let mut decoded = Self { runs: image.runs.into(), ..Self::default() };
        image.seen.into_iter().for_each(|mark| decoded.see(mark));
        image.losses.into_iter().for_each(|loss| decoded.note_loss(loss));
        decoded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Logs a run with so many batches, and returns its end.
    fn run(log: &mut Watermarks, id: u64, generation: u64, batches: u64) -> Watermark {
        log.begin_run(&Run { host: 1, id, generation });
        (0..batches).for_each(|_| log.count_batch());
        log.own().unwrap()
    }

    #[test]
    fn a_restored_log_lacks_what_followed_its_backup_however_much_it_writes() {
        let mut log = Watermarks::default();
        let early = run(&mut log, 7, 0, 3);
        let mut restored = log.clone();
        log.count_batch();
        let late = [log.own().unwrap(), run(&mut log, 8, 0, 1)];
        assert!(late.iter().all(|mark| !log.lacks(mark)));
        for id in 20..30 {
            run(&mut restored, id, 0, 100);
            assert!(!restored.lacks(&early) && late.iter().all(|mark| restored.lacks(mark)));
        }
        run(&mut restored, 30, 1, 1);
        assert!(late.iter().all(|mark| !restored.lacks(mark)));
    }

    #[test]
    fn a_log_that_has_forgotten_a_run_is_not_taken_to_lack_it() {
        let mut log = Watermarks::default();
        let marks = Vec::from_iter((0..100).map(|id| run(&mut log, id, 0, 2)));
        log.runs.drain(..84);
        assert!(marks.iter().all(|mark| !log.lacks(mark)));
        assert_eq!(Watermarks::decode(log.encode().unwrap()), log);
    }

    #[test]
    fn a_watermark_outlasts_those_of_the_next_run() {
        let (mut log, mut seen) = (Watermarks::default(), Seen::default());
        let marks = [1, 2, 3].map(|id| run(&mut log, id, 0, 5));
        assert!(marks.iter().all(|&mark| seen.insert(mark)));
        assert!(!seen.insert(marks[0]) && !seen.insert(Watermark { batches: 4, ..marks[2] }));
        assert_eq!(seen.of(1), &marks[1..]);
    }
}
