//! A plan's calls run before its owner hears of it, and it may commit although the replies never arrive. So what an
//! owner would tell the truth of its calls is taken from what goes into its daemon and comes out.

use std::{collections::BTreeMap, time::Duration};

use amalgam_core::{Host, Input, SessionId, Time};
use amalgam_wire::local::{Begin, PlanReport, Request};

use crate::{
    actors::{JobId, Jobs, Service, decode},
    mix::Workload,
    truth::Truth,
};

/// The plans that one daemon has been sent, and has not begun, by session and tag.
#[derive(Default)]
pub struct SentPlans(BTreeMap<(SessionId, u64), Sent>);

struct Sent {
    at: Time,
    timeout: Duration,
    can_yield: bool,
    jobs: Vec<JobId>,
}

impl SentPlans {
    pub fn note_input(&mut self, input: &Input, host: &Host, truth: &mut Truth) {
        match input {
            Input::Request(session, Request::Begin(begin @ Begin { plan: Some(plan), .. })) => {
                let sent = Sent {
                    at: truth.now,
                    timeout: Duration::from_millis(begin.timeout_ms.into()),
                    can_yield: begin.can_yield(),
                    jobs: plan.calls.iter().flat_map(|call| decode(&call.payload)).collect(),
                };
                self.0.insert((*session, begin.tag), sent);
            }
            Input::Disconnected(session) => {
                let left = host.running_plans().filter(|(owner, ..)| owner == session);
                left.for_each(|(_, _, txn)| truth.abandon(txn));
                self.0.retain(|(owner, _), _| owner != session);
            }
            _ => {}
        }
    }

    /// Tells the truth of those that the host has just begun.
    pub fn note_begun(
        &mut self,
        (host, is_displaced): (&Host, bool),
        (jobs, workload): (&Jobs, &Workload),
        truth: &mut Truth,
    ) {
        if self.0.is_empty() {
            return;
        }
        for (session, tag, txn) in host.running_plans() {
            let Some(sent) = self.0.remove(&(session, tag)) else { continue };
            truth.begin(txn, sent.at, sent.timeout, is_displaced);
            if sent.can_yield {
                truth.allow_to_yield(txn);
            }
            truth.ask(txn);
            for job in sent.jobs {
                truth.tell(txn, None, job);
                match jobs[job].service {
                    Service::Roaming => truth.call_roaming(txn, workload.roaming_hosts),
                    _ => truth.call(txn, jobs[job].host),
                }
            }
        }
    }
}

/// The replies leave as the planner asks to commit.
pub fn note_report(report: &PlanReport, truth: &mut Truth) {
    truth.show(report.txn, report.replies.iter().flat_map(|reply| decode(reply)));
    truth.commit_plan(report.txn);
}
