//! PostgreSQL's errors as aborts.

use std::{error::Error as _, io, sync::Arc};

use amalgam::{Abort, HostId, Reason, TxnId, Wait, flows::RACE};
use tokio_postgres::Error;

use crate::{
    adapter::Adapter,
    connection::Trouble,
    lock,
    part::{Activity, Part},
    report::Report,
};

/// The error and its cause, which it does not show by itself.
pub fn describe(error: &Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(db), _) => Report::from(db).to_string(),
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

/// Whether another try may go better, and if so why this one failed.
pub fn reason(trouble: &Trouble) -> Reason {
    let report = match trouble {
        Trouble::Sql(report) => report,
        Trouble::Refused(reason, _) => return *reason,
        Trouble::Driver(error) => {
            // It has the same type for a message that it cannot encode or read.
            let cause = error.source().and_then(|it| it.downcast_ref::<io::Error>());
            let is_cut = error.is_closed()
                || cause.is_some_and(|it| it.kind() != io::ErrorKind::InvalidInput);
            return if is_cut { Reason::Failure } else { Reason::Vetoed };
        }
        _ => return Reason::Failure,
    };
    let routine = report.routine();
    match report.code() {
        // Any function can raise that code, or pass it on from another database.
        "40P01" if routine == Some("DeadLockReport") => Reason::Deadlock,
        // The others are a serialization failure, and a lock that was not to be waited for.
        "40P01" | "40001" | "55P03" => Reason::Conflict,
        // A table has changed under the adapter's parsed copy of a sound statement.
        "0A000" if routine == Some("RevalidateCachedQuery") => Reason::Conflict,
        "57014" | "25P03" | "25P04" => Reason::Timeout,
        code if code.starts_with("53") => Reason::Overload,
        code if matches!(code.get(..2), Some("08" | "57" | "58")) => Reason::Failure,
        _ => Reason::Vetoed,
    }
}

/// Where a service runs.
#[derive(Clone)]
pub struct Place {
    pub host: HostId,
    pub service: String,
}

impl Place {
    /// What a transaction's owner is told.
    pub fn explain(&self, trouble: &Trouble) -> Abort {
        let Self { host, service } = self;
        let place = format!("the database of {service:?} on host {host}");
        let detail = match trouble {
            // By these first words, an owner knows to try again.
            Trouble::Refused(_, why) if why.starts_with(RACE) => format!("{why} ({place})"),
            _ => format!("{place}: {trouble}"),
        };
        match reason(trouble) {
            Reason::Failure => Abort::lost(*host, detail),
            reason => Abort::new(reason, detail),
        }
    }
}

impl Adapter {
    /// The same, with the cycle if `txn` is PostgreSQL's victim. It finds one with all of its lock
    /// table held still, so that was real. Sessions that bypass the adapter have no name in it.
    pub fn explain(&self, txn: TxnId, trouble: &Trouble) -> Abort {
        let abort = self.place.explain(trouble);
        let (Reason::Deadlock, Trouble::Sql(report)) = (abort.reason(), trouble) else {
            return abort;
        };
        let parts = Vec::from_iter(lock(&self.parts).values().cloned());
        // Each line is a wait, from the victim's on, and its first number is the waiter's pid.
        let lines = report.detail().unwrap_or("a lock").lines();
        let mut cycle = Vec::new();
        for line in lines {
            let pid = line.split(|it: char| !it.is_ascii_digit()).find_map(|it| it.parse().ok());
            let is_its = |part: &&Arc<Part>| {
                let Activity { backend, has_seat, .. } = part.activity();
                has_seat && backend.is_some_and(|it| Some(it.pid) == pid)
            };
            let waiter = match parts.iter().find(is_its) {
                _ if cycle.is_empty() => txn,
                Some(part) => part.txn.id(),
                // A backend outlives its transaction by a moment, so these waits may never have
                // stood together among living ones. If they did, that abort has broken the cycle.
                None if pid.is_some_and(|pid| lock(&self.cut_short).contains(&pid)) => {
                    return Abort::new(Reason::Conflict, abort.detail);
                }
                None => continue,
            };
            let (host, server) = (self.place.host, self.place.service.clone());
            cycle.push(Wait { waiter, host, server, key: line.to_owned().into() });
        }
        Abort { cycle, ..abort }
    }
}

#[test]
fn each_timeout_of_postgres_is_a_timeout() {
    for code in ["57014", "25P03", "25P04"] {
        assert_eq!(reason(&Trouble::Sql(Report::new(code, "it took too long"))), Reason::Timeout);
    }
}
