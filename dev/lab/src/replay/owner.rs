//! The owner of one transaction of a trace: it makes each try, and notes what it sent and heard.

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use amalgam::{Bytes, Caller, Error, Host, Result};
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
            let last = try_index == self.transaction.retries || self.worker.run.has_given_up();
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
        let (ended, replies) = match self.transaction.planned_ops() {
            Some(planned) => Box::pin(self.drive_plan(&mut attempt, &ops, &planned)).await,
            None => (self.drive(&mut attempt, &ops).await, None),
        };
        attempt.end_us = clock.now_us();
        attempt.ops = std::mem::take(&mut ops.sent());
        match ended {
            Ok(()) => attempt.outcome = Outcome::Committed,
            Err(Error::Unknown(txn)) => {
                attempt.outcome = Outcome::Unknown;
                let Worker { informants, run, .. } = self.worker;
                attempt.informants = informants.if_only_some(attempt.birth(), run.hosts);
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
        if let Some(replies) = replies.filter(|_| attempt.committed_us().is_some()) {
            let seen = replies.into_iter().flat_map(cells::decode_cells);
            note_answers(&mut attempt.ops, seen, attempt.end_us);
        }
        attempt
    }

    /// The replies count only if it commits.
    async fn drive_plan(
        &mut self,
        attempt: &mut Attempt,
        ops: &Ops,
        planned: &[&Op],
    ) -> (Result<()>, Option<Vec<Bytes>>) {
        attempt.plan = true;
        let begun = async {
            let host = self.settle_on(self.birthplace.shared()?, attempt.try_index);
            let plan = cells::plan(ops.name, planned)?;
            let sent_us = ops.clock.now_us();
            planned.iter().for_each(|op| _ = ops.note_sent(op, sent_us));
            host.begin_plan(&plan, self.age).await
        };
        let begun = begun.await;
        attempt.admitted_us = Some(ops.clock.now_us());
        let begun = match begun {
            Ok(begun) => begun,
            Err(error) => return (Err(error), None),
        };
        self.birthplace.heard();
        (self.age, attempt.txn) = (Some(begun.age()), Some(Txn(begun.unproved_id())));
        match begun.commit_for_recorder().await {
            // Cell services turn nothing down, so the one that was called is not there.
            (Err(Error::Aborted(abort)), _) if abort.detail.contains("has no service named") => {
                (Err(Error::Rejected(abort.detail)), None)
            }
            ended => ended,
        }
    }

    /// The host with the settings of this try.
    fn settle_on(&self, host: Host, try_index: u32) -> Host {
        let Transaction { retries, timeout_ms, birth, .. } = *self.transaction;
        let host = if let Some(birth) = birth { host.with_birth_host(birth.into()) } else { host };
        let host = if self.has_raced { host.with_calls_one_by_one(true) } else { host };
        let can_yield = Transaction::can_yield(retries, try_index);
        host.with_timeout(Duration::from_millis(timeout_ms.into())).with_yielding(can_yield)
    }

    async fn drive(&mut self, attempt: &mut Attempt, ops: &Ops) -> Result<()> {
        let Transaction { steps, end, timeout_ms, .. } = self.transaction;
        let deadline = Duration::from_millis((*timeout_ms).into());
        let work = async {
            let host = match end {
                End::Abandon => Box::pin(self.birthplace.private()).await?,
                End::Commit | End::Abort => self.birthplace.shared()?,
            };
            let host = self.settle_on(host, attempt.try_index);
            let txn = host.begin_aged(self.age).await?;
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
    fn note_sent(&self, op: &Op, sent_us: u64) -> Range<usize> {
        let mut sent = self.sent();
        let first = sent.len();
        sent.push(note(op, sent_us, false));
        sent.extend(trace::ops(&op.then).map(|nested| note(nested, sent_us, true)));
        first..sent.len()
    }

    async fn perform(&self, caller: &Caller, op: &Op) -> Result<Vec<Cell>> {
        let noted = self.note_sent(op, self.clock.now_us());
        let seen = cells::access(caller, self.name, op).await?;
        let done_us = self.clock.now_us();
        let (refusal, sent) = (cells::refusal(op, &seen), &mut self.sent()[noted]);
        sent[0].refused = refusal.is_some();
        note_answers(sent, seen, done_us);
        refusal.map_or(Ok(Vec::new()), Err)
    }

    fn sent(&self) -> MutexGuard<'_, Vec<history::Op>> {
        self.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn note_answers(ops: &mut [history::Op], seen: impl IntoIterator<Item = Cell>, done_us: u64) {
    for (op, cell) in ops.iter_mut().zip(seen) {
        (op.done_us, op.saw) = (Some(done_us), Some(cell).filter(|_| op.kind != OpKind::Bump));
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
