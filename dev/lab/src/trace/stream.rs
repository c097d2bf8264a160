//! A trace that is too long for memory is read twice: to check all of it, and as it is run.

use std::{
    fs::File,
    io::{self, BufReader, Seek},
    path::Path,
};

use anyhow::{Context, Result};

use super::{Event, Reader, Trace, Transaction};

const RATE_WINDOW_US: u64 = 100_000;

/// The transactions of a trace that has been checked, read as they are asked for.
pub struct TraceFile {
    reader: Reader<BufReader<File>>,
    /// Transactions a second in the busiest tenth of a second.
    pub peak_rate: f64,
}

impl Trace<TraceFile> {
    /// Checks the whole file, and keeps all of it in memory but the transactions.
    pub fn open(path: &Path) -> Result<Self> {
        Self::survey(path).with_context(|| format!("cannot use the trace {}", path.display()))
    }

    fn survey(path: &Path) -> Result<Self> {
        let mut file = rewindable(File::open(path)?)?;
        let (mut faults, mut window, mut count, mut count_max) = (Vec::new(), 0, 0_u64, 0);
        for event in Reader::new(BufReader::new(&file))? {
            match event? {
                Event::Fault(line) => faults.push(line),
                Event::Transaction(Transaction { at_us, .. }) => {
                    count = if at_us / RATE_WINDOW_US == window { count + 1 } else { 1 };
                    (window, count_max) = (at_us / RATE_WINDOW_US, count_max.max(count));
                }
            }
        }
        file.rewind()?;
        let reader = Reader::new(BufReader::with_capacity(256 << 10, file))?;
        let peak_rate = count_max as f64 * 1e6 / RATE_WINDOW_US as f64;
        let header = reader.header().clone();
        Ok(Self { header, faults, transactions: TraceFile { reader, peak_rate } })
    }
}

/// What comes through a pipe is kept in a file first.
fn rewindable(mut input: File) -> io::Result<File> {
    if input.metadata()?.is_file() {
        return Ok(input);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut input, &mut copy)?;
    copy.rewind().map(|()| copy)
}

impl Iterator for TraceFile {
    type Item = Result<Transaction>;

    fn next(&mut self) -> Option<Self::Item> {
        self.reader.find_map(|event| match event {
            Ok(Event::Transaction(transaction)) => Some(Ok(transaction)),
            Ok(Event::Fault(_)) => None,
            Err(error) => Some(Err(error).context("the trace changed while it was run")),
        })
    }
}
