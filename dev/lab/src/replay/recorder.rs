//! Turns the attempts that owners report into a history, in memory that does not grow with their number.

use std::{
    fs::File,
    io::{BufWriter, Seek, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    history::{Attempt, AttemptId, Final, Header, History, Key, OpKind, Outcome, Txn},
    trace::{FaultLine, write_line},
};

/// A victim hears of its cycle well within this time of any other member's end.
const NAMES_KEPT_US: u64 = 10_000_000;

/// A first try that begins later than this after its due time is late.
pub const LATE: Duration = Duration::from_millis(10);

/// Where a history goes.
pub trait Sink {
    /// Takes the header before anything else, and again if its `clock_error_us` has shrunk.
    fn header(&mut self, header: &Header) -> Result<()>;
    /// Takes an attempt.
    fn attempt(&mut self, attempt: Attempt) -> Result<()>;
    /// Takes a fault as it was applied.
    fn fault(&mut self, line: FaultLine) -> Result<()>;
    /// Takes a final cell.
    fn final_cell(&mut self, cell: Final) -> Result<()>;
}

impl Sink for History {
    fn header(&mut self, header: &Header) -> Result<()> {
        self.header = header.clone();
        Ok(())
    }

    fn attempt(&mut self, mut attempt: Attempt) -> Result<()> {
        attempt.ops.shrink_to_fit();
        self.attempts.push(attempt);
        Ok(())
    }

    fn fault(&mut self, line: FaultLine) -> Result<()> {
        self.faults.push(line.fault);
        Ok(())
    }

    fn final_cell(&mut self, cell: Final) -> Result<()> {
        self.finals.push(cell);
        Ok(())
    }
}

/// A history that is written as it happens.
pub struct HistoryFile {
    output: BufWriter<File>,
    header_bytes: usize,
}

impl HistoryFile {
    /// Creates the file.
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { output: BufWriter::with_capacity(256 << 10, file), header_bytes: 0 })
    }

    /// Writes what is still buffered.
    pub fn close(mut self) -> Result<()> {
        self.output.flush().context("cannot write the history")
    }

    fn write(&mut self, line: &impl serde::Serialize) -> Result<()> {
        write_line(&mut self.output, line).context("cannot write the history")
    }
}

impl Sink for HistoryFile {
    fn header(&mut self, header: &Header) -> Result<()> {
        let mut line = serde_json::to_vec(header)?;
        if self.header_bytes == 0 {
            self.header_bytes = line.len();
            return self.write(header);
        }
        line.resize(self.header_bytes, b' ');
        self.output.rewind()?;
        self.output.write_all(&line)?;
        Ok(self.output.seek(std::io::SeekFrom::End(0)).map(drop)?)
    }

    fn attempt(&mut self, attempt: Attempt) -> Result<()> {
        self.write(&attempt)
    }

    fn fault(&mut self, line: FaultLine) -> Result<()> {
        self.write(&line)
    }

    fn final_cell(&mut self, cell: Final) -> Result<()> {
        self.write(&cell)
    }
}

/// What has been recorded so far.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Tally {
    /// Those whose first try has ended.
    pub transactions: u64,
    /// Attempts that committed.
    pub committed: u64,
    /// Attempts that were aborted.
    pub aborted: u64,
    /// Attempts whose outcome nobody could tell.
    pub unresolved: u64,
    /// Transactions that the driver started late.
    pub late: u64,
    /// The longest delay from a due time to its first try.
    pub lag_us_max: u64,
}

impl Tally {
    /// Whether the driver's own delays may show in the 99.9th percentile.
    pub fn fell_behind(&self) -> bool {
        self.late * 1000 > self.transactions
    }

    fn count(&mut self, attempt: &Attempt) {
        match attempt.decided() {
            Some((Outcome::Committed, _)) => self.committed += 1,
            Some(_) => self.aborted += 1,
            None => self.unresolved += 1,
        }
        if attempt.try_index == 0 {
            let lag_us = attempt.begin_us.saturating_sub(attempt.due_us);
            self.transactions += 1;
            self.late += u64::from(Duration::from_micros(lag_us) > LATE);
            self.lag_us_max = self.lag_us_max.max(lag_us);
        }
    }
}

/// The keys that attempts tried to write, by host and service.
pub type Written = FxHashMap<(u16, u16), FxHashSet<Key>>;

#[derive(Default)]
pub struct Recorder {
    pub tally: Tally,
    written: Written,
    /// The names of the attempts that ended lately, and of those in the period before.
    recent: [FxHashMap<Txn, AttemptId>; 2],
    recent_until_us: u64,
    /// Held back, since the other members of their cycles are named only when they end.
    victims: Vec<Attempt>,
    members: FxHashMap<Txn, Option<AttemptId>>,
}

impl Recorder {
    pub fn record(&mut self, attempt: Attempt, sink: &mut impl Sink) -> Result<()> {
        self.tally.count(&attempt);
        for op in attempt.ops.iter().filter(|op| op.kind != OpKind::Read) {
            self.written.entry((op.host, op.service)).or_default().insert(op.key.clone());
        }
        self.remember_name(&attempt);
        if attempt.cycle_txns.is_empty() {
            return sink.attempt(attempt);
        }
        for txn in &attempt.cycle_txns {
            let name = self.recent.iter().find_map(|names| names.get(txn).copied());
            let known = self.members.entry(*txn).or_default();
            *known = known.or(name);
        }
        self.victims.push(attempt);
        Ok(())
    }

    fn remember_name(&mut self, attempt: &Attempt) {
        if attempt.end_us > self.recent_until_us {
            self.recent_until_us = attempt.end_us + NAMES_KEPT_US;
            self.recent.swap(0, 1);
            self.recent[0].clear();
        }
        let Some(txn) = attempt.txn else { return };
        self.recent[0].insert(txn, attempt.name());
        if let Some(member) = self.members.get_mut(&txn) {
            *member = Some(attempt.name());
        }
    }

    /// Passes on the victims. A cycle with a member from another machine is named when histories merge.
    pub fn finish(self, sink: &mut impl Sink) -> Result<Written> {
        for mut victim in self.victims {
            victim.name_cycle(|txn| *self.members.get(txn)?);
            sink.attempt(victim)?;
        }
        Ok(self.written)
    }
}

#[cfg(test)]
mod tests {
    use amalgam_wire::TxnId;

    use super::*;

    #[test]
    fn a_cycle_is_named_whenever_and_wherever_its_members_end() {
        let txn = |sequence| Txn(TxnId { birth: 0, term: 1, sequence });
        let attempt = |id, end_us, cycle: &[u64]| Attempt {
            id,
            end_us,
            txn: Some(txn(id)),
            cycle_txns: cycle.iter().copied().map(txn).collect(),
            ..Attempt::default()
        };
        let empty = History::new(Header::new("", 1, Vec::new()));
        let (mut here, mut elsewhere, mut recorder) = (empty.clone(), empty, Recorder::default());
        for attempt in [
            attempt(1, 1, &[]),
            attempt(2, NAMES_KEPT_US + 5, &[2, 1, 3]),
            attempt(4, NAMES_KEPT_US * 3, &[4, 9]),
            attempt(3, NAMES_KEPT_US * 5, &[]),
        ] {
            recorder.record(attempt, &mut here).unwrap();
        }
        recorder.finish(&mut here).unwrap();
        let cycles = |history: &History| -> Vec<u64> {
            history.attempts.iter().flat_map(|it| &it.cycle).map(|member| member.id).collect()
        };
        assert_eq!(cycles(&here), [2, 1, 3]);
        elsewhere.attempts.push(attempt(9, 0, &[]));
        let here = History::merge([Ok(here), Ok(elsewhere)]).unwrap();
        assert_eq!(cycles(&here), [2, 1, 3, 4, 9]);
    }
}
