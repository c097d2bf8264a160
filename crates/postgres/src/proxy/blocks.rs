//! A client's savepoints, as it names them. [`crate::savepoints`] makes them in PostgreSQL, with its next statement.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pgwire::messages::response::TransactionStatus;

use super::{
    client::Client,
    commands::{Command, Modes},
    session::{Binding, Session, Statement},
    variables::Variables,
};
use crate::{query::Action, report::Report};

static IDS: AtomicU64 = AtomicU64::new(0);

pub struct Savepoint {
    pub id: u64,
    name: String,
    variables: Variables,
    modes: Modes,
    unfetched: usize,
}

/// How badly a block has failed, each with the first error.
#[derive(Clone)]
pub enum Failure {
    /// Its transaction lives, and `ROLLBACK TO` can mend it.
    Statement(Report),
    Transaction(Report),
    /// The same, and its client has since asked for a savepoint. A driver may only log that error, and then take the
    /// end of the whole block for what its program had asked.
    Savepoint(Report),
}

impl Session {
    pub(super) fn make_savepoint(&mut self, name: &str) -> Result<(), Report> {
        self.check_in_block()?;
        let (id, variables) = (IDS.fetch_add(1, Relaxed), self.variables.clone());
        self.savepoints.push(Savepoint {
            id,
            name: name.into(),
            variables,
            modes: self.modes,
            unfetched: self.unfetched,
        });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<(), Report> {
        let place = self.place_of(name)?;
        self.modes = self.savepoints[place].modes;
        self.savepoints.truncate(place);
        Ok(())
    }

    pub(super) async fn roll_back_to(
        &mut self,
        name: &str,
        client: &mut Client,
    ) -> Result<(), Report> {
        let place = self.place_of(name)?;
        self.savepoints.truncate(place + 1);
        if self.work.is_some() {
            let nothing =
                Statement { text: String::new(), command: Command::Sql, types: Vec::new() };
            // An error is noted as the block's failure.
            _ = self.relay(&nothing, &Binding::default(), Action::RollBack, client).await;
        }
        if let Some(Failure::Transaction(report) | Failure::Savepoint(report)) = self.failure.take()
        {
            let lost = nothing_committed(&report);
            self.failure = Some(Failure::Savepoint(report));
            return Err(lost);
        }
        self.unfetched = self.unfetched.min(self.savepoints[place].unfetched);
        self.variables.roll_back_to(&self.savepoints[place].variables);
        (self.modes, self.status) = (self.savepoints[place].modes, TransactionStatus::Transaction);
        Ok(())
    }

    /// The id of its latest savepoint, which is the greatest.
    pub fn innermost(&self) -> Option<u64> {
        self.savepoints.last().map(|it| it.id)
    }

    fn place_of(&self, name: &str) -> Result<usize, Report> {
        self.check_in_block()?;
        let place = self.savepoints.iter().rposition(|it| it.name == name);
        place.ok_or_else(|| Report::new("3B001", format!("savepoint {name:?} does not exist")))
    }

    fn check_in_block(&self) -> Result<(), Report> {
        match self.status {
            TransactionStatus::Idle => {
                Err(Report::new("25P01", "savepoints can only be used in transaction blocks"))
            }
            _ => Ok(()),
        }
    }
}

impl Failure {
    /// The error for the `COMMIT` or `ROLLBACK` that ends the block, if PostgreSQL's might have gone on.
    pub fn at_the_end(&self, is_commit: bool) -> Option<Report> {
        let (Self::Statement(report) | Self::Transaction(report) | Self::Savepoint(report)) = self;
        let is_refusal = report.code() == "0A000" && report.routine().is_none();
        (matches!(self, Self::Savepoint(_)) || is_commit && is_refusal)
            .then(|| nothing_committed(report))
    }
}

fn nothing_committed(cause: &Report) -> Report {
    Report::new(
        cause.code(),
        format!(
            "nothing was committed: the whole transaction was rolled back at this error: {cause}"
        ),
    )
}
