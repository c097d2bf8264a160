//! The client that coordinates one transaction across instances.
//!
//! It does no more than each host's part needs:
//!
//! | the host | when votes are due | at the decision | afterwards |
//! | --- | --- | --- | --- |
//! | only read | commits, which writes nothing | | |
//! | wrote only volatile cells | | | commits, with no force |
//! | the last that wrote recoverable ones | | commits, with the decision record | |
//! | any other that did | prepares | | commits what it prepared |
//!
//! The owner counts as told once the decision is on disk. With ordered locks and no faults nothing
//! that has begun ever aborts, so any error ends the run.

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::{sync::Semaphore, time::timeout_at};
use tokio_postgres::Config;

use super::session::Session;
use crate::{
    history::{Attempt, AttemptId, Header, Op, OpKind, Outcome, Reason},
    trace::{self, Transaction},
};

/// What the owners of one thread share.
pub struct Owners {
    header: Header,
    /// There are as many permits as each host has sessions, so nobody waits for a session with
    /// locks held.
    admission: Semaphore,
    /// By host. The one that was used last is used next, while its backend is still in the cache.
    idle: Mutex<Vec<Vec<Session>>>,
}

/// One host's part in a transaction.
struct Part {
    host: u16,
    session: Session,
    effect: Effect,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    ReadOnly,
    Volatile,
    Recoverable,
}

impl Owners {
    pub async fn open(configs: &[Config], header: &Header, in_flight: usize) -> Result<Self> {
        let pool = async |config| {
            let mut sessions = Vec::new();
            for _ in 0..in_flight {
                let session = Session::open(config, header).await?;
                session.warm_up().await?;
                sessions.push(session);
            }
            anyhow::Ok(sessions)
        };
        let idle = Mutex::new(try_join_all(configs.iter().map(pool)).await?);
        Ok(Self { header: header.clone(), admission: Semaphore::new(in_flight), idle })
    }

    /// A transaction that is not admitted by its deadline is given up, so that a collapse ends.
    pub async fn run(self: Arc<Self>, zero: Instant, transaction: Transaction) -> Result<Attempt> {
        let Transaction { id, at_us, from, timeout_ms, .. } = transaction;
        let mut attempt =
            Attempt { id, from, due_us: at_us, begin_us: now_us(zero), ..<_>::default() };
        let deadline = Instant::now() + Duration::from_millis(timeout_ms.into());
        let Ok(_permit) = timeout_at(deadline.into(), self.admission.acquire()).await else {
            let (outcome, reason) = (Outcome::Aborted, Some(Reason::Overload));
            return Ok(Attempt { outcome, reason, end_us: now_us(zero), ..attempt });
        };

        let ops: Vec<_> = trace::ops(&transaction.steps).collect();
        let mut parts = Vec::new();
        for ops in ops.chunk_by(|one, other| one.host == other.host) {
            let part = self.join(ops)?;
            // A host runs its statements in order, so they can all be sent at once.
            let answers = ops.iter().map(|op| send(&part.session, op, attempt.name(), zero));
            let answers = try_join_all(answers).await?;
            attempt.ops.extend(answers);
            parts.push(part);
        }

        attempt.commit_us = Some(now_us(zero));
        attempt.end_us = commit(&mut parts, attempt.name(), zero).await?;
        attempt.outcome = Outcome::Committed;
        let mut idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        parts.into_iter().for_each(|part| idle[usize::from(part.host)].push(part.session));
        Ok(attempt)
    }

    fn join(&self, ops: &[&trace::Op]) -> Result<Part> {
        let effect = |op: &&trace::Op| match op.delta {
            None => Effect::ReadOnly,
            Some(_) if self.header.is_volatile(op.service) => Effect::Volatile,
            Some(_) => Effect::Recoverable,
        };
        let (host, effect) = (ops[0].host, ops.iter().map(effect).fold(Effect::ReadOnly, Ord::max));
        let mut idle = self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let session = idle[usize::from(host)].pop().context("an earlier error lost a session")?;
        Ok(Part { host, session, effect })
    }
}

async fn send(session: &Session, op: &trace::Op, name: AttemptId, zero: Instant) -> Result<Op> {
    let sent_us = now_us(zero);
    let saw = Some(session.run(op, name).await?);
    let trace::Op { host, service, delta, .. } = *op;
    let kind = if delta.is_some() { OpKind::Add } else { OpKind::Read };
    let (key, done_us) = (op.key.clone(), Some(now_us(zero)));
    Ok(Op { kind, host, service, key, delta, sent_us, done_us, saw, ..Op::default() })
}

/// Returns when the decision was on disk.
async fn commit(parts: &mut [Part], name: AttemptId, zero: Instant) -> Result<u64> {
    parts.sort_by_key(|part| part.effect);
    let (last, others) = parts.split_last().context("a transaction has no steps")?;
    try_join_all(others.iter().map(async |part| match part.effect {
        Effect::ReadOnly => part.session.commit().await,
        Effect::Volatile => Ok(()),
        Effect::Recoverable => part.session.prepare(name).await,
    }))
    .await?;
    if others.iter().any(|part| part.effect == Effect::Recoverable) {
        last.session.commit_with_decision(name).await?;
    } else {
        last.session.commit().await?;
    }
    let decided_us = now_us(zero);
    try_join_all(others.iter().map(async |part| match part.effect {
        Effect::ReadOnly => Ok(()),
        Effect::Volatile => part.session.commit().await,
        Effect::Recoverable => part.session.commit_prepared(name).await,
    }))
    .await?;
    Ok(decided_us)
}

fn now_us(zero: Instant) -> u64 {
    zero.elapsed().as_micros() as u64
}
