//! A connection to one host, for one attempt at a cut.

use amalgam_core::ledger::Ledger;
use amalgam_wire::{
    HostId,
    backup::{BackupOrder, BackupReply, ReadLedger, Step},
    fleet::Order,
};
use anyhow::{Context, Error, Result};

use crate::{
    Fleet,
    line::{self, Line},
};
use amalgam_daemon::Address;

/// A failure in the cluster, which may pass. One in the backup's directory is not tried again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Spoiled(pub String);

pub struct Source {
    pub host: HostId,
    /// Those whose logs it supplies.
    pub groups: Vec<HostId>,
    pub copied_bytes: u64,
    cut: u64,
    address: Address,
    /// None once an answer was missed, since that could pass for the next one.
    line: Option<Line>,
}

impl Source {
    pub fn dial(fleet: &Fleet, host: HostId, cut: u64) -> Result<Self> {
        let dialled = line::connect(&fleet.cluster, &fleet.credentials, host);
        let (line, address) =
            (Some(dialled.map_err(|it| spoiled(host, it))?.0), fleet.address(host));
        Ok(Self { host, groups: Vec::new(), copied_bytes: 0, cut, address: address.clone(), line })
    }

    pub fn has_own_log(&self) -> bool {
        self.groups.contains(&self.host)
    }

    pub fn ask(&mut self, step: impl Into<Step>) -> Result<BackupReply> {
        let mut line = self.line.take().context("the connection is lost")?;
        let action = Some(BackupOrder { cut: self.cut, step: Some(step.into()) }.into());
        let answer = line::exchange(&mut line, Order { action, ..Order::default() });
        self.line = answer.is_ok().then_some(line);
        let answer = line::granted(answer, &self.address).map_err(|it| spoiled(self.host, it))?;
        answer.backup.with_context(|| format!("host {} runs a build without backups", self.host))
    }

    /// Those of its groups, at the cut.
    pub fn ledgers(&mut self) -> Result<Vec<(HostId, Ledger)>> {
        self.groups.clone().into_iter().map(|group| Ok((group, self.ledger(group)?))).collect()
    }

    fn ledger(&mut self, group: HostId) -> Result<Ledger> {
        let mut image = Vec::new();
        loop {
            match self.ask(ReadLedger { group, offset: image.len() as u64 })?.ledger() {
                [] => return Ledger::decode(image.into()).context("a ledger cannot be read"),
                page => image.extend_from_slice(page),
            }
        }
    }
}

fn spoiled(host: HostId, error: Error) -> Spoiled {
    Spoiled(format!("host {host}: {error:#}"))
}
