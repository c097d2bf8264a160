//! Restores one server of a backup into a running cluster, under a new name.

use std::{thread, time::Instant};

use amalgam_wire::{
    HostId, Lsn,
    backup::Import,
    record::{Data, Restoring},
};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use prost::Message;

use super::source::Source;
use crate::{Fleet, POLL_PAUSE, configs::Fetched};
use amalgam_daemon::{
    backup::{Cut, Progress},
    certificate,
};

/// About one batch of the log, so that commits wait for little.
const ORDER_BYTES: usize = 256 << 10;

/// The PostgreSQL adapter's log begins with this, followed by its identity in the database. An adapter of an
/// earlier release shows in no other way that its data is elsewhere.
const POSTGRES_HEADERS: [&[u8]; 2] = [b"postgres/", b"postgres "];

pub(super) fn is_postgres_header(record: &Data) -> bool {
    POSTGRES_HEADERS.iter().any(|header| record.data.starts_with(header))
}

impl Fleet {
    /// Gives a new server the records that an old one had committed at the cut. Each is a host and a name.
    /// It goes on where an interrupted call has stopped.
    pub fn restore_server(
        &self,
        cut: &Cut,
        (old_host, old_name): (HostId, &str),
        (host, name): (HostId, &str),
    ) -> Result<()> {
        self.ensure_present(host)?;
        let settlement = (cut.ledgers.settle(old_host, old_name))
            .with_context(|| format!("this cut has no {old_name:?} on host {old_host}"))?;
        let stream = &cut.ledgers.0[&old_host].streams()[old_name];
        ensure!(
            stream.restoring.is_none(),
            "this cut has only a part of {old_name:?}, whose own restore was unfinished then; \
             restore the service that it came from"
        );
        self.ensure_copy_is_guarded(cut, (old_host, old_name), (host, name))?;
        // Nothing is written unless all of it is intact.
        for records in cut.records(old_host, old_name, stream.tail) {
            ensure!(
                !stream.marks_cuts
                    && (!records?.iter().any(is_postgres_header) || stream.coordinator_log),
                "{old_name:?} keeps its data outside the log, where a copy would act in its name"
            );
        }

        let origin = format!("{} {old_host} {old_name}", cut.fingerprint());
        let source = Some(certificate::fingerprint(origin.as_bytes()));
        let mut importer = Importer {
            target: Source::dial(self, host, 0)?,
            restoring: Restoring { server: name.into(), first: stream.shown(stream.tail), source },
            progress: Progress::new("restored", stream.bytes, &*self.narrate),
            deadline: self.deadline,
        };
        let next = importer.order(&[], false)?.saturating_add(stream.shift);
        let shown = |it: Data| Data { lsn: stream.shown(it.lsn), ..it };
        for records in cut.records(old_host, old_name, next) {
            let mut records = records?;
            for record in records.iter_mut().filter(|it| settlement.is_aborted(it)) {
                (record.void, record.data) = (true, Bytes::new());
            }
            importer.send(&Vec::from_iter(records.into_iter().map(shown)))?;
        }
        let collected = settlement.collected.into_iter().filter(|it| next <= it.lsn);
        importer.send(&Vec::from_iter(collected.map(shown)))?;
        importer.order(&[], true).map(drop)
    }

    /// A copy under a new name would be open to every client, unless its host lists the callers of that name.
    fn ensure_copy_is_guarded(
        &self,
        cut: &Cut,
        (old_host, old_name): (HostId, &str),
        (host, name): (HostId, &str),
    ) -> Result<()> {
        let fetched = self.fetch_configs();
        if !cut.may_list_callers(old_host, old_name)?
            && !self.lists_callers_now(old_host, old_name, &fetched)
        {
            return Ok(());
        }
        let (file, _) = fetched
            .configs
            .get(&host)
            .with_context(|| format!("host {host} has not given its config"))?;
        let loaded = self.loaded_configs([host].into_iter()).remove(&host);
        ensure!(
            file.lists_callers(name) && loaded.is_none_or(|it| it.lists_callers(name)),
            "{old_name:?} is only for the callers on its list, and {name:?} would be open to all. Give \
             host {host} an [access.calls.{name}], reload it, and run this again"
        );
        Ok(())
    }

    /// A list may be later than the cut, and a cut has no config of a removed host.
    fn lists_callers_now(&self, host: HostId, server: &str, fetched: &Fetched) -> bool {
        let mut services = self.cluster.services().into_iter();
        let (name, hosts) = services
            .find(|it| it.server == server && it.hosts.contains(&host))
            .map_or((server.into(), vec![host]), |it| (it.name, it.hosts));
        // The cut may be another cluster's.
        let mut hosts = hosts.into_iter().filter(|&it| (it as usize) < self.cluster.hosts.len());
        hosts.any(|host| {
            let mut configs = self.last_configs(host);
            configs.extend(fetched.configs.get(&host).map(|(file, _)| file.clone()));
            configs.iter().any(|it| it.lists_callers(server) || it.lists_callers(&name))
        })
    }
}

struct Importer<'a> {
    target: Source,
    restoring: Restoring,
    progress: Progress<'a>,
    deadline: Instant,
}

impl Importer<'_> {
    fn send(&mut self, mut records: &[Data]) -> Result<()> {
        while let Some(first) = records.first() {
            let mut bytes = 0;
            let fitting = records.iter().take_while(|it| {
                bytes += it.encoded_len();
                bytes <= ORDER_BYTES
            });
            let sent = &records[..fitting.count().max(1)];
            let taken = self.order(sent, false)?.checked_sub(first.lsn);
            let split = taken.and_then(|count| records.split_at_checked(count as usize));
            let (taken, rest) = (split.filter(|(taken, _)| !taken.is_empty()))
                .context("another command is restoring the same service")?;
            self.progress.add(taken.iter().map(|it| it.data.len() as u64).sum());
            records = rest;
        }
        Ok(())
    }

    /// Returns the record that the host wants next.
    fn order(&mut self, records: &[Data], is_last: bool) -> Result<Lsn> {
        loop {
            let (restoring, records) = (self.restoring.clone(), records.to_vec());
            match self.target.ask(Import { restoring, records, is_last })?.next {
                Some(next) => return Ok(next),
                None => self.wait("it is busy with another restore")?,
            }
        }
    }

    fn wait(&self, why: &str) -> Result<()> {
        let host = self.target.host;
        ensure!(Instant::now() < self.deadline, "gave up waiting for host {host}: {why}");
        thread::sleep(POLL_PAUSE);
        Ok(())
    }
}
