//! Shows a resource manager's lock waits to the deadlock detector.
//!
//! They can only be polled. So each confirmation takes a new look, and a wait counts as the same in
//! two looks only if it is for the same lock, in the same statement.

use std::{collections::HashMap, sync::Arc, time::Duration};

use amalgam::{
    Caller, TxnId,
    locks::Blockers,
    server::{Waiting, Waits},
};
use futures::future::join_all;
use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, sleep},
};

use crate::resource::Resource;

/// A transaction that is over sooner costs no look.
const TICK: Duration = Duration::from_millis(50);

/// Begins the name of a lock whose blockers only may hold it. Such a wait makes no victim.
const GUESS: &str = "perhaps ";

/// One wait, as long as it lasts.
#[derive(PartialEq, Eq, Hash)]
pub struct Wait {
    pub txn: TxnId,
    /// Differs for each statement of the transaction.
    pub statement: String,
    pub lock: String,
}

pub struct Watch {
    resource: Arc<Resource>,
    waits: Waits,
    last_look: Mutex<Look>,
}

struct Look {
    began: Instant,
    reports: HashMap<Wait, Report>,
}

struct Report {
    waiting: Waiting,
    visitor: Caller,
    /// The call that stands for the statement returns when this is dropped.
    _call: oneshot::Sender<()>,
}

impl Watch {
    pub fn new(resource: Arc<Resource>, waits: Waits) -> Self {
        let look = Look { began: Instant::now(), reports: HashMap::new() };
        Self { resource, waits, last_look: Mutex::new(look) }
    }

    pub async fn run(&self) {
        loop {
            sleep(TICK).await;
            if self.resource.parts().iter().any(|part| part.since.elapsed() >= TICK)
                || !self.last_look.lock().await.reports.is_empty()
            {
                self.refresh().await;
            }
        }
    }

    /// Brings the reports up to a look that began after this was called. One that fails shows no waits.
    pub async fn refresh(&self) {
        let asked = Instant::now();
        let mut look = self.last_look.lock().await;
        if look.began > asked {
            return;
        }
        look.began = Instant::now();
        let mut seen = self.resource.manager.list_waits().await.unwrap_or_default();
        look.reports.retain(|wait, report| {
            if report.waiting.has_ended() && !report.visitor.is_over() && seen.contains_key(wait) {
                self.resource.manager.give_way(wait.txn);
            }
            seen.remove(wait).map(|it| report.waiting.update(Blockers::All(it))).is_some()
        });
        let new = join_all(seen.into_iter().map(|(wait, blockers)| self.report(wait, blockers)));
        look.reports.extend(new.await.into_iter().flatten());
    }

    /// The daemon believes in a wait only during a call. Statements make none, so this makes one.
    async fn report(&self, wait: Wait, blockers: Vec<TxnId>) -> Option<(Wait, Report)> {
        let (part, door) = (self.resource.part(wait.txn)?, self.resource.door.clone());
        let ((enter, entered), (_call, over)) = (oneshot::channel(), oneshot::channel());
        let mut is_ending = part.is_ending.clone();
        let stay = async move |visit| {
            _ = enter.send(visit);
            tokio::select! {
                _ = over => Ok(()),
                _ = is_ending.wait_for(|&it| it) => Ok(()),
            }
        };
        tokio::spawn(async move { door.join(&mut part.txn.shared(), stay).await });
        let visit = entered.await.ok()?;
        let waiting = self.waits.begin(&visit, &wait.lock, Blockers::All(blockers));
        if wait.lock.starts_with(GUESS) {
            waiting.mark_as_guess();
        }
        Some((wait, Report { waiting, visitor: Caller::clone(&visit), _call }))
    }
}
