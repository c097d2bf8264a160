//! The owner of one transaction of a trace: it makes each try, and notes what it sent and heard.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use amalgam::{Caller, Error, Result};
use amalgam_wire::{Abort, NEVER_BEGUN, Reason as WireReason};
use tokio::time::{sleep, timeout};

use super::{Clock, birthplace::Birthplace, worker::Worker};
use crate::{
    cells,
    history::{self, Attempt, AttemptId, Cell, OpKind, Outcome, Reason, Txn},
    trace::{self, End, Op, Transaction},
};

/// The system enforces a try's deadline. The owner gives up by itself only this much later.
const GRACE: Duration = Duration::from_millis(250);

/// A commit is decided within this time, so it is never given up on sooner, whatever the deadline.
const COMMIT_PATIENCE: Duration = Duration::from_secs(5);

const BACKOFF_FIRST: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);

pub struct Owner<'a> {
    worker: &'a Worker,
    birthplace: &'a Birthplace,
    transaction: &'a Transaction,
    /// That of the first try which began.
    age: Option<u64>,
    /// The handlers of its parallel calls have clashed, so its retries make those one by one.
    has_raced: bool,
}

impl<'a> Owner<'a> {
    pub fn new(
        worker: &'a Worker,
        birthplace: &'a Birthplace,
        transaction: &'a Transaction,
    ) -> Self {
        Self { worker, birthplace, transaction, age: None, has_raced: false }
    }

    /// Tries until the transaction ends as the trace asks, or has no retries left.
    pub async fn run(mut self) {
        let mut backoff = BACKOFF_FIRST;
        for try_index in 0..=self.transaction.retries {
            let attempt = self.attempt(try_index).await;
            let (decided, reason) = (attempt.decided(), attempt.reason);
            self.worker.record(attempt);
            let aborted = matches!(decided, Some((Outcome::Aborted, _)));
            let last = try_index == self.transaction.retries || self.worker.run.is_stopped();
            if !aborted || last || reason == Some(Reason::Requested) {
                return;
            }
            self.age.get_or_insert(NEVER_BEGUN);
            // What caused a deadlock or a timeout is over. Anything else takes time to pass.
            if !matches!(reason, Some(Reason::Deadlock | Reason::Timeout)) {
                sleep(backoff.mul_f64(0.75 + self.worker.chance() / 2.0)).await;
                backoff = BACKOFF_MAX.min(backoff * 2);
            }
        }
    }

    async fn attempt(&mut self, try_index: u32) -> Attempt {
        let Transaction { id, at_us, from, .. } = *self.transaction;
        let clock = self.worker.run.clock;
        let begin_us = clock.now_us();
        let mut attempt =
            Attempt { id, try_index, from, due_us: at_us, begin_us, ..Attempt::default() };
        let ops = Ops { name: attempt.name(), clock, sent: Mutex::default() };
        let ended = self.drive(&mut attempt, &ops).await;
        attempt.end_us = clock.now_us();
        attempt.ops = std::mem::take(&mut ops.sent());
        match ended {
            Ok(()) => attempt.outcome = Outcome::Committed,
            Err(Error::Unknown(txn)) => {
                attempt.outcome = Outcome::Unknown;
                let Worker { informants, run, .. } = self.worker;
                attempt.informants = informants.if_only_some(from, run.hosts);
                let asked_at = clock.instant(attempt.end_us);
                let resolved = informants.resolve(txn, || run.is_past_hope(asked_at));
                attempt.resolved = Box::pin(resolved).await;
                attempt.resolved_us = attempt.resolved.map(|_| clock.now_us());
            }
            Err(error) => {
                attempt.outcome = Outcome::Aborted;
                let abort = match error {
                    Error::Aborted(abort) => abort,
                    // The daemon or the service is not there.
                    other => Abort::new(WireReason::Failure, other.to_string()),
                };
                self.has_raced |= abort.detail.starts_with(amalgam::flows::RACE);
                attempt.reason = Some(abort.reason().into());
                attempt.cycle_txns = abort.cycle.iter().map(|wait| Txn(wait.waiter)).collect();
                attempt.detail = Some(abort.detail.into());
            }
        }
        attempt
    }

    async fn drive(&mut self, attempt: &mut Attempt, ops: &Ops) -> Result<()> {
        let Transaction { steps, end, retries, timeout_ms, .. } = self.transaction;
        let deadline = Duration::from_millis((*timeout_ms).into());
        let work = async {
            let host = match end {
                End::Abandon => Box::pin(self.birthplace.private()).await?,
                End::Commit | End::Abort => self.birthplace.shared()?,
            };
            let host = if self.has_raced { host.with_calls_one_by_one(true) } else { host };
            let can_yield = Transaction::can_yield(*retries, attempt.try_index);
            let txn =
                host.with_timeout(deadline).with_yielding(can_yield).begin_aged(self.age).await?;
            self.birthplace.heard();
            self.age = Some(txn.age());
            attempt.txn = Some(Txn(txn.unproved_id()));
            cells::run_steps(steps, &|op| ops.perform(&txn, op)).await?;
            Ok::<_, Error>((host, txn))
        };
        let gave_up = |_| Abort::new(WireReason::Timeout, "the owner gave up");
        let (host, txn) = timeout(deadline + GRACE, work).await.map_err(gave_up)??;
        match end {
            End::Commit => {
                let id = txn.unproved_id();
                attempt.commit_us = Some(ops.clock.now_us());
                let told = timeout(deadline.max(COMMIT_PATIENCE) + GRACE, txn.commit()).await;
                return told.unwrap_or(Err(Error::Unknown(id)));
            }
            End::Abort => txn.abort(),
            End::Abandon => host.disconnect().await,
        }
        Err(Abort::new(WireReason::Requested, "the trace says so").into())
    }
}

/// The reads and adds of one attempt.
struct Ops {
    name: AttemptId,
    clock: Clock,
    sent: Mutex<Vec<history::Op>>,
}

impl Ops {
    /// Notes `op` and all that is nested in it before it is sent, since no answer may ever come.
    async fn perform(&self, caller: &Caller, op: &Op) -> Result<Vec<Cell>> {
        let sent_us = self.clock.now_us();
        let noted = {
            let mut sent = self.sent();
            let first = sent.len();
            sent.push(note(op, sent_us, false));
            sent.extend(trace::ops(&op.then).map(|nested| note(nested, sent_us, true)));
            first..sent.len()
        };
        let seen = cells::access(caller, self.name, op).await?;
        let done_us = self.clock.now_us();
        let (refusal, sent) = (cells::refusal(op, &seen), &mut self.sent()[noted]);
        sent[0].refused = refusal.is_some();
        for (op, cell) in sent.iter_mut().zip(seen) {
            (op.done_us, op.saw) = (Some(done_us), Some(cell).filter(|_| op.kind != OpKind::Bump));
        }
        refusal.map_or(Ok(Vec::new()), Err)
    }

    fn sent(&self) -> MutexGuard<'_, Vec<history::Op>> {
        self.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn note(op: &Op, sent_us: u64, nested: bool) -> history::Op {
    let Op { host, service, delta, min, .. } = *op;
    let (kind, key) = (op.kind(), op.key.clone());
    let sleep_us = Some(trace::sleep_us(&op.then)).filter(|&us| us > 0);
    history::Op {
        kind,
        host,
        service,
        key,
        delta,
        min,
        sent_us,
        nested,
        sleep_us,
        ..history::Op::default()
    }
}
