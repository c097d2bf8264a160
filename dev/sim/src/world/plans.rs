//! A plan's calls run before its owner hears of it, and it may commit although the replies never arrive. So what an
//! owner would tell the truth of its calls is taken from what goes into its daemon and comes out.
//! The same goes for the begin of any transaction whose owner is on another host.

use std::{collections::BTreeMap, time::Duration};

use amalgam_core::{Host, Input, SessionId, Time};
use amalgam_wire::{
    HostId, TxnId,
    local::{Begin, Notice, PlanReport, Request},
    peer::{Forwarded, Message, OwnerNotice, OwnerRequest},
};
use prost::Message as _;

use crate::{
    actors::{JobId, Jobs, Service, decode},
    mix::Workload,
    truth::Truth,
};

/// The plans and remote owners' transactions that one daemon has been sent, and has not begun, by session and tag.
#[derive(Default)]
pub struct SentPlans(BTreeMap<(SessionId, u64), Sent>);

struct Sent {
    at: Time,
    timeout: Duration,
    can_yield: bool,
    /// None unless it is a plan.
    jobs: Option<Vec<JobId>>,
}

impl SentPlans {
    pub fn note_input(&mut self, input: &Input, host: &Host, truth: &mut Truth) {
        match input {
            Input::Request(session, Request::Begin(begin)) if begin.plan.is_some() => {
                self.note_sent(*session, begin, truth.now);
            }
            Input::Message(from, message) => {
                if let Some((connection, begin)) = remote_begin(message) {
                    self.note_sent(SessionId::remote(*from, connection), &begin, truth.now);
                }
            }
            Input::Disconnected(session) => {
                let left = host.running_plans().filter(|(owner, ..)| owner == session);
                left.for_each(|(_, _, txn)| truth.abandon(txn));
                self.0.retain(|(owner, _), _| owner != session);
            }
            _ => {}
        }
    }

    fn note_sent(&mut self, session: SessionId, begin: &Begin, at: Time) {
        let calls = begin.plan.as_ref().map(|plan| plan.calls.iter());
        let sent = Sent {
            at,
            timeout: Duration::from_millis(begin.timeout_ms.into()),
            can_yield: begin.can_yield(),
            jobs: calls.map(|calls| calls.flat_map(|call| decode(&call.payload)).collect()),
        };
        self.0.entry((session, begin.tag)).or_insert(sent);
    }

    /// Tells the truth of the plans that the host has just begun.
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
            let Some(sent) = self.begin((session, tag), txn, is_displaced, truth) else { continue };
            truth.ask(txn);
            for job in sent.jobs.into_iter().flatten() {
                truth.tell(txn, None, job);
                match jobs[job].service {
                    Service::Roaming => truth.call_roaming(txn, workload.roaming_hosts),
                    _ => truth.call(txn, jobs[job].host),
                }
            }
        }
    }

    /// Sees what the host tells the owners of another.
    pub fn note_forwarded(
        &mut self,
        to: HostId,
        it: &Forwarded,
        is_displaced: bool,
        truth: &mut Truth,
    ) {
        let told = OwnerNotice::decode(&*it.content).expect("a daemon has made it");
        match told.notice.notice {
            Some(Notice::Begun(begun)) if begun.is_plan_proved.is_none() => {
                let owner = (SessionId::remote(to, told.connection), begun.tag);
                self.begin(owner, begun.txn, is_displaced, truth);
            }
            Some(Notice::PlanReport(report)) => note_report(&report, truth),
            _ => {}
        }
    }

    fn begin(
        &mut self,
        (session, tag): (SessionId, u64),
        txn: TxnId,
        is_displaced: bool,
        truth: &mut Truth,
    ) -> Option<Sent> {
        let sent = self.0.remove(&(session, tag))?;
        // Its request may have come twice.
        if session.remote_host().is_some_and(|host| truth.has_begun_for(txn, (host, tag))) {
            return None;
        }
        truth.begin(txn, sent.at, sent.timeout, is_displaced);
        if sent.can_yield {
            truth.allow_to_yield(txn);
        }
        if let Some(host) = session.remote_host() {
            truth.begin_remotely(txn, (host, tag), sent.jobs.is_some());
        }
        Some(sent)
    }
}

/// The connection and the request of another host's owner that asks to begin.
pub fn remote_begin(message: &Message) -> Option<(u64, Begin)> {
    let Message::Forwarded(it @ Forwarded { is_for_root: true, .. }) = message else { return None };
    let OwnerRequest { connection, request, .. } =
        OwnerRequest::decode(&*it.content).expect("a daemon has made it");
    match request?.request? {
        Request::Begin(begin) => Some((connection, begin)),
        _ => None,
    }
}

/// The replies leave as the planner asks to commit.
pub fn note_report(report: &PlanReport, truth: &mut Truth) {
    truth.show(report.txn, report.replies.iter().flat_map(|reply| decode(reply)));
    truth.commit_plan(report.txn);
}
