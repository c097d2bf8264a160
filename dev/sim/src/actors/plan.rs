//! An owner's try of a plan. Its daemon makes the calls, so the [world](crate::world) tells the truth of those.

use amalgam_core::Time;
use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{self, Begin, Begun, Cancel, Commit, Finished, PlanReport, PlannedCall},
};

use super::{
    Context, Job, JobId, Jobs, ROAMING, Service,
    script::{Quirk, Script, decode},
};
use crate::truth::require;

pub struct PlanTry {
    pub script: Script,
    pub tag: u64,
    jobs: Vec<JobId>,
    pub begun: Option<Begun>,
    has_committed: bool,
    /// When its replies came. From then on it is owed the outcome.
    reported_at: Option<Time>,
    /// The life of its id that has sent them.
    reporter: Option<TxnId>,
}

impl PlanTry {
    /// Sends all the stages of a script as one plan.
    pub fn begin(script: Script, begin: Begin, cx: &mut Context) -> Self {
        let jobs = Vec::from_iter(script.stages.iter().flatten().map(|&job| {
            let job = cx.jobs[job].clone();
            let service =
                if job.service == Service::Gateway { Service::Stock } else { job.service };
            cx.jobs.add(Job { service, by_token: false, ..job })
        }));
        let calls = jobs.iter().map(|&job| {
            let call = cx.jobs.call(job, 0, TxnId::default(), None);
            let has_name = call.service == ROAMING && cx.workload.roaming_from.is_none();
            let host = call.host.filter(|_| !has_name || job.is_multiple_of(4));
            PlannedCall { host, service: call.service, payload: call.payload }
        });
        let plan = Some(local::Plan { calls: calls.collect(), key: None }.into());
        let (tag, has_raced) = (begin.tag, cx.dice.chance(100).then_some(true));
        cx.count("sim_plans");
        cx.send(Begin { plan, has_raced, ..begin });
        Self {
            script,
            tag,
            jobs,
            begun: None,
            has_committed: false,
            reported_at: None,
            reporter: None,
        }
    }

    pub fn handle_begun(&mut self, begun: Begun, cx: &mut Context) {
        self.begun = Some(begun);
        if begun.is_plan_proved() {
            cx.truth.disclose(cx.life(begun.txn, self.tag));
        }
        if begun.txn.birth != cx.host {
            cx.count("sim_remote_plans");
        }
    }

    /// An owner may take its time over this, or never do it.
    pub fn commit(&mut self, tag: u64, cx: &mut Context) {
        let Some(begun) = self.begun.filter(|_| !self.has_committed) else { return };
        self.has_committed = true;
        // One without a proved id would not ask for the outcome, so nothing of it may commit.
        if begun.is_plan_proved() {
            for life in cx.truth.lives_for(begun.txn, (cx.host, self.tag)) {
                cx.truth.allow_commit(life);
            }
        }
        cx.send(Commit { tag, txn: begun.txn });
    }

    /// False if it is too early or too late for that.
    pub fn cancel(&self, cx: &mut Context) -> bool {
        let Some(Begun { txn, .. }) = self.begun.filter(|_| !self.has_committed) else {
            return false;
        };
        self.abandon(cx);
        cx.send(Cancel { txn });
        true
    }

    pub fn abandon(&self, cx: &mut Context) {
        self.begun.into_iter().for_each(|it| cx.truth.abandon(cx.life(it.txn, self.tag)));
    }

    pub fn handle_report(&mut self, report: &PlanReport, cx: &mut Context) {
        let is_whole = self.has_committed && report.replies.len() == self.jobs.len();
        require!(cx.truth, is_whole, Conduct, "a plan of {:?} was told {report:?}", self.jobs);
        self.reported_at = Some(cx.now);
        if report.txn.birth != cx.host {
            let replies = Vec::from_iter(report.replies.iter().flat_map(|reply| decode(reply)));
            self.reporter = Some(cx.truth.life_with(report.txn, (cx.host, self.tag), &replies));
        }
    }

    /// Gives the transaction, unless it never began.
    pub fn handle_finished(&self, finished: &Finished, cx: &mut Context) -> Option<TxnId> {
        let txn = self.begun?.txn;
        let life = self.reporter.unwrap_or_else(|| cx.life(txn, self.tag));
        match finished.outcome() {
            Outcome::Committed => {
                require!(cx.truth, self.reported_at.is_some(), Conduct, "{txn} gave no replies");
                cx.truth.acknowledge(life);
                cx.count("sim_plans_committed");
            }
            Outcome::Aborted => {
                self.hear_abort(life, &finished.abort.clone().unwrap_or_default(), cx)
            }
            Outcome::Undecided | Outcome::Forgotten => cx.count("sim_plans_unknown"),
        }
        // No SDK asks about an id that is not proved.
        Some(txn)
            .filter(|_| txn.birth == cx.host || self.begun.is_some_and(|it| it.is_plan_proved()))
    }

    fn hear_abort(&self, txn: TxnId, abort: &Abort, cx: &mut Context) {
        let blamed = abort.plan_call.and_then(|place| self.jobs.get(place as usize).copied());
        if abort.detail == Quirk::ABORT {
            cx.count("sim_plans_vetoed_by_a_call");
            let is_fair = blamed.is_none_or(|job| may_abort(job, cx.jobs));
            require!(cx.truth, is_fair, Reasons, "{txn} blames the wrong call: {abort}");
            blamed.into_iter().for_each(|job| cx.truth.hear_veto(txn, job));
        }
        // No server has turned this call down, but the host that lacks it.
        let lacks = |job| abort.detail.contains(&format!("{:?}", cx.jobs[job].service.name()));
        if abort.reason() == Reason::Vetoed && blamed.is_some_and(lacks) {
            cx.truth.object(txn, Reason::Vetoed);
        }
        let needs = |host| self.jobs.iter().any(|&job| cx.jobs.needs(job, host, cx.workload));
        cx.truth.report_abort(txn, abort, needs);
    }

    pub fn awaited(&self) -> Option<(TxnId, Time)> {
        Some((self.begun?.txn, self.reported_at?))
    }
}

/// Whether the job, or a call from within it, answers with an abort.
fn may_abort(job: JobId, jobs: &Jobs) -> bool {
    jobs[job].quirk == Some(Quirk::Abort) || jobs[job].nested.iter().any(|&it| may_abort(it, jobs))
}
