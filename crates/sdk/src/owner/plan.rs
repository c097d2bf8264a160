//! Plans. The daemon runs them, so to this crate one is a transaction that begins with its calls, and commits at once.

use std::sync::{Arc, Mutex};

use amalgam_wire::{
    HostId, TxnId,
    local::{self, PlanKey, PlannedCall},
};
use bytes::Bytes;

use crate::{
    Caller, Error, Host, Once, Reason, Result, Transaction,
    link::{AwaitedReport, lock},
    store::escape,
};

/// The calls of one transaction, none of which needs another's reply. See [`Host::run_plan`].
#[derive(Clone, Debug, Default)]
pub struct Plan {
    calls: Vec<PlannedCall>,
}

/// A plan that has committed.
#[derive(Clone, Debug, PartialEq)]
pub struct Committed {
    /// Of the try that did. If that only found the replies of an idempotency key, it has had no effect itself.
    pub id: TxnId,
    /// One for each call, in order. They are lost, rarely, if the daemon dies as it commits, or its machine is rolled
    /// back. The plan has taken effect all the same. [`Host::run_plan_once`] gets them back.
    pub replies: Option<Vec<Bytes>>,
}

/// One try of a plan, whose calls are under way. It is aborted if it is dropped.
#[must_use = "a plan that is dropped is aborted"]
pub struct BegunPlan {
    txn: Transaction,
    calls: usize,
}

impl Plan {
    /// One without calls.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a call, as [`Caller::call`] would make it.
    pub fn call(&mut self, host: HostId, service: &str, request: impl Into<Bytes>) -> &mut Self {
        self.add(Some(host), service, request.into())
    }

    /// Adds a call, as [`Caller::call_service`] would make it.
    pub fn call_service(&mut self, name: &str, request: impl Into<Bytes>) -> &mut Self {
        self.add(None, name, request.into())
    }

    fn add(&mut self, host: Option<HostId>, service: &str, request: Bytes) -> &mut Self {
        self.calls.push(PlannedCall { host, service: service.into(), payload: escape(request) });
        self
    }
}

impl Host {
    /// Makes all of a plan's calls at once, and commits. Retries and unknown outcomes are as in [`Self::transact`].
    ///
    /// If a call is rejected or vetoed, the error is a veto. It has the server's words as its `detail`, and the call's
    /// place as its `plan_call`. A plan beyond [`crate::PLAN_CALLS_MAX`] or [`crate::PLAN_BYTES_MAX`] is
    /// [`Error::Refused`]. If this future is dropped, the plan may still commit.
    pub async fn run_plan(&self, plan: &Plan) -> Result<Committed> {
        self.with_plan(plan, None)?.run_own_plan(|| async {}).await
    }

    /// Like [`Self::run_plan`], and saves the replies as [`Self::transact_once`] does. If the store turns the key down,
    /// the error is [`Error::Rejected`].
    pub async fn run_plan_once(&self, once: &Once, plan: &Plan) -> Result<Committed> {
        let host = self.with_plan(plan, Some(once.for_plan()))?;
        // If this fails, so does the next try, and that says why.
        let make_room = || async { _ = self.delete_expired(once).await };
        let committed = host.run_own_plan(make_room).await?;
        if committed.replies.is_some() {
            return Ok(committed);
        }
        // The key may have expired meanwhile, and the calls must not run twice.
        let saved = host.with_saved_replies_only().run_own_plan(make_room).await;
        Ok(Committed { replies: saved.ok().and_then(|it| it.replies), ..committed })
    }

    /// Begins one try of a plan, for those who retry by hand. `age` is as in [`Self::begin_aged`].
    pub async fn begin_plan(&self, plan: &Plan, age: Option<u64>) -> Result<BegunPlan> {
        let txn = self.with_plan(plan, None)?.begin_aged(age).await?;
        Ok(BegunPlan { txn, calls: plan.calls.len() })
    }

    fn with_plan(&self, plan: &Plan, key: Option<PlanKey>) -> Result<Self> {
        let plan = local::Plan { calls: plan.calls.clone(), key };
        plan.check(0).map_err(|refusal| Error::Refused(refusal.why))?;
        Ok(Self { plan: Some(Arc::new(plan)), ..self.clone() })
    }

    fn with_saved_replies_only(&self) -> Self {
        let mut plan = self.plan.as_deref().cloned().unwrap_or_default();
        plan.key.iter_mut().for_each(|key| key.must_be_saved = Some(true));
        Self { plan: Some(Arc::new(plan)), ..self.clone() }
    }

    async fn run_own_plan<R>(&self, make_room: impl Fn() -> R) -> Result<Committed>
    where
        R: Future<Output = ()>,
    {
        let latest = &Mutex::new(None::<AwaitedReport>);
        let take_report = || lock(latest).take().and_then(|it| it.take());
        let await_report = |txn: Caller| async move {
            *lock(latest) = Some(txn.link.await_report(txn.unproved_id()));
            Ok(())
        };
        let make_room = || async {
            if take_report().is_some_and(|it| it.has_expired()) {
                make_room().await;
            }
        };
        match self.transact_or_make_room(await_report, make_room).await {
            Ok(()) => {
                let report = lock(latest).take().expect("the try that committed has begun");
                Ok(Committed::of(&report, self.plan.as_ref().map_or(0, |it| it.calls.len())))
            }
            Err(Error::Aborted(abort))
                if abort.reason() == Reason::Vetoed
                    && take_report().is_some_and(|it| it.is_key_rejected()) =>
            {
                Err(Error::Rejected(abort.detail))
            }
            Err(error) => Err(error),
        }
    }
}

impl BegunPlan {
    /// As [`Caller::age`].
    pub fn age(&self) -> u64 {
        self.txn.age()
    }

    /// As [`Caller::unproved_id`].
    pub fn unproved_id(&self) -> TxnId {
        self.txn.unproved_id()
    }

    /// Lets it commit once its calls have replied, and waits for that. The errors are those of [`Transaction::commit`].
    pub async fn commit(self) -> Result<Committed> {
        let id = self.unproved_id();
        let (outcome, replies) = self.commit_for_recorder().await;
        outcome.map(|()| Committed { id, replies })
    }

    /// The same for a recorder, which resolves an unknown outcome itself, and needs the replies if that is a commit.
    #[doc(hidden)]
    pub async fn commit_for_recorder(self) -> (Result<()>, Option<Vec<Bytes>>) {
        let report = self.txn.link.await_report(self.unproved_id());
        let outcome = self.txn.commit().await;
        (outcome, Committed::of(&report, self.calls).replies)
    }
}

impl Committed {
    fn of(report: &AwaitedReport, calls: usize) -> Self {
        let replies = report.take().map(|it| it.replies).filter(|it| it.len() == calls);
        Self { id: report.txn(), replies }
    }
}
