//! The steps of all transactions in one table, and a walk through some of them.

use std::{ops::Range, time::Duration};

use amalgam_lab::trace::{Step, Trace};
use amalgam_wire::{
    TxnId,
    local::{Call, PlannedCall},
};
use bytes::Bytes;

use crate::actors::Context;

/// An index into the plan, and all that a call's payload holds.
pub type StepId = u32;

/// It begins with a sequence for each transaction, in the trace's order.
pub struct Plan(Vec<(Option<StepId>, Kind)>);

pub enum Kind {
    Sequence(Range<StepId>),
    All(Range<StepId>),
    Sleep(Duration),
    Op { host: u16, service: u16, key: Box<str>, access: Access, then: Option<StepId> },
}

pub enum Access {
    Read,
    Write,
    /// An add to a counter. Its floor is left out.
    Bump(i64),
}

impl Plan {
    pub fn new(trace: &Trace) -> Self {
        let mut plan = Self(Vec::new());
        plan.reserve(trace.transactions.len(), None);
        for (transaction, id) in trace.transactions.iter().zip(0..) {
            plan.0[id as usize].1 = plan.group(id, &transaction.steps, Kind::Sequence);
        }
        plan
    }

    pub fn kind(&self, id: StepId) -> &Kind {
        &self.0[id as usize].1
    }

    /// The calls of a step and of all its parts, without those that servers make.
    pub fn calls(&self, id: StepId) -> Vec<PlannedCall> {
        match self.kind(id) {
            Kind::Sequence(ids) | Kind::All(ids) => {
                ids.clone().flat_map(|id| self.calls(id)).collect()
            }
            Kind::Sleep(_) => Vec::new(),
            &Kind::Op { host, service, .. } => {
                let payload = Bytes::copy_from_slice(&id.to_le_bytes());
                vec![PlannedCall {
                    host: Some(host.into()),
                    service: service_name(service),
                    payload,
                }]
            }
        }
    }

    /// The last step of the transaction at this place in the trace.
    pub fn last_step(&self, index: usize) -> StepId {
        let Kind::Sequence(ids) = &self.0[index].1 else { unreachable!("it begins with those") };
        ids.end - 1
    }

    fn reserve(&mut self, count: usize, parent: Option<StepId>) -> Range<StepId> {
        let first = self.0.len();
        self.0.resize_with(first + count, || (parent, Kind::Sleep(Duration::ZERO)));
        first as StepId..self.0.len() as StepId
    }

    /// An empty group gets one step that does nothing.
    fn group(&mut self, id: StepId, steps: &[Step], kind: fn(Range<StepId>) -> Kind) -> Kind {
        let ids = self.reserve(steps.len().max(1), Some(id));
        for (step, id) in steps.iter().zip(ids.clone()) {
            self.0[id as usize].1 = match step {
                Step::All(steps) => self.group(id, steps, Kind::All),
                Step::Sleep { us } => Kind::Sleep(Duration::from_micros(*us)),
                Step::Op(op) => {
                    let then = (!op.then.is_empty()).then(|| self.reserve(1, None).start);
                    if let Some(then) = then {
                        self.0[then as usize].1 = self.group(then, &op.then, Kind::Sequence);
                    }
                    let access = match op.delta {
                        None => Access::Read,
                        Some(delta) if op.is_bump => Access::Bump(delta),
                        Some(_) => Access::Write,
                    };
                    let key = op.key.as_str().into();
                    Kind::Op { host: op.host, service: op.service, key, access, then }
                }
            };
        }
        kind(ids)
    }
}

pub fn service_name(index: u16) -> String {
    format!("s{index}")
}

/// Makes the calls of one sequence. Its tags and timers hold its own number and a step.
pub struct Walk {
    pub txn: TxnId,
    number: u32,
    within: Option<u64>,
    /// The groups that run at once, each once for every step of it that is not done.
    pending: Vec<StepId>,
}

impl Walk {
    pub fn new(number: u32, txn: TxnId, within: Option<u64>) -> Self {
        Self { txn, number, within, pending: Vec::new() }
    }

    pub fn tag(number: u32, id: StepId) -> u64 {
        u64::from(number) << 32 | u64::from(id)
    }

    pub fn number_in(tag: u64) -> u32 {
        (tag >> 32) as u32
    }

    pub fn start(&mut self, plan: &Plan, id: StepId, cx: &mut Context) {
        let (tag, txn, within) = (Self::tag(self.number, id), self.txn, self.within);
        match plan.kind(id) {
            Kind::Sequence(ids) => self.start(plan, ids.start, cx),
            Kind::All(ids) => {
                self.pending.extend(ids.clone().map(|_| id));
                ids.clone().for_each(|id| self.start(plan, id, cx));
            }
            Kind::Sleep(time) => cx.after(*time, tag),
            &Kind::Op { host, service, .. } => {
                let (host, service) = (host.into(), service_name(service));
                let payload = Bytes::copy_from_slice(&id.to_le_bytes());
                cx.send(Call {
                    tag,
                    txn,
                    host: Some(host),
                    service,
                    payload,
                    within,
                    tasks: vec![],
                });
            }
        }
    }

    /// Goes on after the step that the tag names. True if the whole walk is done.
    pub fn proceed(&mut self, plan: &Plan, tag: u64, cx: &mut Context) -> bool {
        let mut id = tag as StepId;
        while let Some(parent) = plan.0[id as usize].0 {
            if matches!(plan.kind(parent), Kind::Sequence(ids) if id + 1 < ids.end) {
                self.start(plan, id + 1, cx);
                return false;
            }
            if let Some(at) = self.pending.iter().position(|&group| group == parent) {
                self.pending.swap_remove(at);
            }
            if self.pending.contains(&parent) {
                return false;
            }
            id = parent;
        }
        true
    }
}
