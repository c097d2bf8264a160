//! A transaction that a Java thread owns, with the XA resources that it has enlisted.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use amalgam::{Abort, Caller, Error, Host, Reason, Result, Transaction, TxnId};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
    time::Instant,
};

use crate::{
    resource::{Part, Prepare, Prepared, Resource, failure},
    suspensions::{Report, Suspensions},
};

pub struct Owner {
    pub caller: Caller,
    /// The flows that have made calls, by the numbers that Java gives them.
    flows: Mutex<BTreeMap<i64, Caller>>,
    host: Host,
    is_ending: watch::Sender<bool>,
    prepares: mpsc::UnboundedSender<Prepare>,
    resources: Mutex<Vec<Arc<Resource>>>,
    /// Taken by the commit or the abort.
    active: Mutex<Option<Active>>,
}

struct Active {
    txn: Transaction,
    prepares: mpsc::UnboundedReceiver<Prepare>,
    joins: Vec<JoinHandle<Result<()>>>,
    suspension: Option<Arc<Report>>,
}

impl Owner {
    pub fn new(host: Host, txn: Transaction) -> Self {
        let (caller, (sender, prepares)) = (Caller::clone(&txn), mpsc::unbounded_channel());
        Self {
            caller,
            flows: Mutex::default(),
            host,
            is_ending: watch::Sender::new(false),
            prepares: sender,
            resources: Mutex::default(),
            active: Mutex::new(Some(Active { txn, prepares, joins: Vec::new(), suspension: None })),
        }
    }

    /// Flow 0 is that of the transaction's own thread. One with a negative number makes only this call.
    pub fn caller_in(&self, flow: i64) -> Caller {
        match flow {
            ..0 => self.caller.clone(),
            0 => self.caller.shared(),
            _ => self.flows.lock().entry(flow).or_insert_with(|| self.caller.clone()).shared(),
        }
    }

    /// Returns the global part of the Xid for its branches there. The resource joins in the background,
    /// while the owner's first statements run.
    pub fn enlist(&self, resource: Arc<Resource>) -> Result<String> {
        // The daemon would veto it too, but only after the first statements had run.
        if self.host.makes_snapshots() {
            let why = format!(
                "{:?} cannot join a snapshot, since it keeps no earlier values for one. Use it in \
                 an ordinary transaction",
                resource.name
            );
            let abort = Abort::new(Reason::Vetoed, why);
            self.caller.doom(abort.clone());
            return Err(abort.into());
        }
        let (mut active, mut resources) = (self.active.lock(), self.resources.lock());
        let (active, mut txn) = (active.as_mut().ok_or_else(has_ended)?, self.caller.for_chores());
        let global_id = resource.add_part(Part {
            txn: txn.clone(),
            since: Instant::now(),
            is_ending: self.is_ending.subscribe(),
            index: resources.len(),
            prepares: self.prepares.clone(),
        })?;
        resources.push(resource.clone());
        active.joins.push(tokio::spawn(async move {
            let joined = txn.call(resource.host.id(), &resource.name, "").await;
            joined.map(drop).inspect_err(|_| resource.interrupt(txn.unproved_id()))
        }));
        Ok(global_id)
    }

    /// Reports that it waits for its thread, unless it does so already. See [`Report::is_in_cycle`].
    pub fn wait_for(&self, inner: TxnId, is_guess: bool, suspensions: &Suspensions) -> bool {
        let Some(active) = &mut *self.active.lock() else { return false };
        if active.suspension.is_none()
            && let Some((report, call)) =
                suspensions.report(self.caller.for_chores(), inner, is_guess)
        {
            active.suspension = Some(report);
            active.joins.push(call);
        }
        active.suspension.as_ref().is_some_and(|report| report.is_in_cycle())
    }

    pub fn stop_waiting(&self) {
        self.active.lock().as_mut().and_then(|active| active.suspension.take());
    }

    /// A resource joins by a call of the owner's, so the receipt waits for those.
    pub async fn receipt(&self) -> Result<amalgam::Receipt> {
        let joins = std::mem::take(&mut self.active.lock().as_mut().ok_or_else(has_ended)?.joins);
        if let Err(error) = await_joins(joins).await {
            self.caller.doom(match &error {
                Error::Aborted(abort) => abort.clone(),
                other => failure(other.to_string()),
            });
            return Err(error);
        }
        self.caller.receipt().await
    }

    /// `prepare` gets the index of a resource, and may block. An unknown outcome is resolved if it can be.
    pub async fn commit(
        &self,
        mut prepare: impl FnMut(usize) -> Result<Prepared, Abort>,
    ) -> Result<()> {
        let Active { txn, mut prepares, joins, suspension } = self.end().ok_or_else(has_ended)?;
        drop(suspension);
        await_joins(joins).await?;
        let mut commit = pin!(txn.commit());
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut commit => break outcome,
                Some(asked) = prepares.recv() => drop(asked.vote.send(prepare(asked.index))),
            }
        };
        drop(prepares);
        match outcome {
            Err(Error::Unknown(id)) => self.host.settle(id).await,
            known => known,
        }
    }

    pub fn abort(&self) {
        self.end();
    }

    fn end(&self) -> Option<Active> {
        self.is_ending.send_replace(true);
        self.active.lock().take()
    }

    /// Unless all its branches are finished, recovery takes them over.
    pub fn release(&self, is_finished: bool) {
        self.abort();
        for resource in self.resources.lock().drain(..) {
            resource.remove_part(self.caller.unproved_id(), is_finished);
        }
    }
}

fn has_ended() -> Error {
    Error::Refused("the transaction has ended".into())
}

async fn await_joins(joins: Vec<JoinHandle<Result<()>>>) -> Result<()> {
    for join in joins {
        match join.await.map_err(|error| failure(error.to_string()))? {
            Err(Error::Refused(why) | Error::Rejected(why)) => return Err(failure(why).into()),
            joined => joined?,
        }
    }
    Ok(())
}
