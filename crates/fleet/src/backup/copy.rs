//! Copies those records of one log that the backup lacks.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use amalgam_core::ledger::Ledger;
use amalgam_wire::{HostId, Lsn, backup::ReadRecords, replica::Copies};
use anyhow::{Result, ensure};
use prost::Message;

use super::source::Source;
use amalgam_daemon::backup::{Log, PIECE_BYTES, Progress, Run, Writer};

/// A command that is killed loses the copying of about this long.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Copier<'a> {
    pub writer: &'a Writer,
    pub progress: Progress<'a>,
    pub bytes_per_second: u64,
}

impl Copier<'_> {
    pub fn copy(&self, source: &mut Source, group: HostId, ledger: &Ledger) -> Result<Log> {
        let streams = self.reusable(group, ledger).unwrap_or_default();
        self.progress.add(streams.values().flatten().map(|run| run.piece.bytes).sum());
        let mut log = Log { ledger: self.writer.write(&ledger.encode())?, streams };
        let copied = self.extend(&mut log, source, group, ledger);
        self.writer.set_latest(group, &log)?;
        copied.map(|()| log)
    }

    /// The runs of earlier cuts that this one needs too. A log that has lost commits, as by the last resort, gives
    /// their numbers to other records. So it must be known to have gone on from where it was last copied.
    fn reusable(&self, group: HostId, ledger: &Ledger) -> Option<BTreeMap<String, Vec<Run>>> {
        let (archive, mut latest) = (&self.writer.archive, self.writer.latest(group)?);
        let earlier = Ledger::decode(archive.read(&latest.ledger).ok()?)?;
        let goes_on =
            ledger.watermarks().reaches(&earlier.watermarks().own()?) && ledger.extends(&earlier);
        for (server, runs) in &mut latest.streams {
            let tail = ledger.stream(server)?.tail;
            runs.retain(|run| tail < run.next);
            runs.truncate(runs.iter().take_while(|run| archive.read(&run.piece).is_ok()).count());
        }
        goes_on.then_some(latest.streams)
    }

    fn extend(&self, log: &mut Log, from: &mut Source, group: HostId, to: &Ledger) -> Result<()> {
        let mut saved_at = Instant::now();
        for (server, stream) in to.streams() {
            let last = log.streams.get(server).and_then(|runs| runs.last());
            let first = last.map_or(stream.tail, |run| run.next);
            let cut_at = to.watermarks().own().filter(|_| !from.groups.contains(&group));
            let until = Some(stream.next);
            let mut read =
                ReadRecords { group, server: server.clone(), from: first, cut_at, until };
            while read.from < stream.next {
                let first = read.from;
                let contents = self.fetch(from, &mut read, stream.next)?;
                let runs = log.streams.entry(server.clone()).or_default();
                self.append(runs, first, read.from, contents)?;
                if saved_at.elapsed() >= SAVE_INTERVAL {
                    self.writer.set_latest(group, log)?;
                    saved_at = Instant::now();
                }
            }
        }
        Ok(())
    }

    /// About a piece of records, encoded. It moves `read` past them.
    fn fetch(&self, source: &mut Source, read: &mut ReadRecords, end: Lsn) -> Result<Vec<u8>> {
        let mut contents = Vec::new();
        while read.from < end && contents.len() < PIECE_BYTES {
            let (began, before) = (Instant::now(), contents.len());
            let records = source.ask(read.clone())?.records;
            let expected = (read.from..end).take(records.len().max(1));
            let are_right = records.iter().map(|it| it.lsn).eq(expected);
            ensure!(are_right, "host {} has sent other records than it was asked for", source.host);
            read.from += records.len() as u64;
            // Encoded lists that follow each other are one list.
            Copies { records, are_spares: None }.encode(&mut contents)?;
            let bytes = (contents.len() - before) as u64;
            source.copied_bytes += bytes;
            self.progress.add(bytes);
            let share = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
            thread::sleep(share.saturating_sub(began.elapsed()));
        }
        Ok(contents)
    }

    /// A short run takes in those before it that are not much longer. So frequent cuts leave a server only a
    /// few short runs, and manifests stay small.
    fn append(
        &self,
        runs: &mut Vec<Run>,
        mut first: Lsn,
        next: Lsn,
        mut contents: Vec<u8>,
    ) -> Result<()> {
        let mut kept = runs.len();
        for run in runs.iter().rev() {
            let bytes = run.piece.bytes as usize;
            if bytes > 2 * contents.len() || bytes + contents.len() > PIECE_BYTES {
                break;
            }
            contents = [&self.writer.archive.read(&run.piece)?[..], &contents].concat();
            (first, kept) = (run.first, kept - 1);
        }
        let piece = self.writer.write(&contents)?;
        runs.truncate(kept);
        runs.push(Run { first, next, piece });
        Ok(())
    }
}
