//! One of a trace's services: the SDK's store, and a walk for the steps that are nested in a call.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use amalgam::{
    locks::Mode,
    server::Offer,
    store::{Addition, Hurdle, Machine, Operation, Options, Step},
};
use amalgam_core::Time;
use amalgam_wire::{
    Abort, Answer, Reason, TxnId,
    local::{End, Interrupt, Invoke, Notice, Reply},
};
use bytes::{Buf, Bytes};

use super::plan::{Access, Kind, Plan, StepId, Walk, service_name};
use crate::actors::{Actor, Context};

/// The timer of the lock table, which names no walk.
const ALARM: u64 = 0;
/// As large as one of the lab's cells.
const VALUE: Bytes = Bytes::from_static(&[0; 20]);

/// When each step first had to wait for a lock.
pub type Waits = Rc<RefCell<BTreeMap<StepId, Time>>>;

pub struct Server {
    plan: Rc<Plan>,
    waits: Waits,
    index: u16,
    options: Options,
    store: Machine,
    /// Numbered in order of arrival.
    tasks: BTreeMap<(TxnId, u32), Task>,
    txns: BTreeMap<u32, TxnId>,
    last_task: u32,
    alarm: Option<Duration>,
}

struct Task {
    call: u64,
    step: StepId,
    hurdle: Option<Hurdle>,
    walk: Walk,
}

impl Server {
    pub fn new(plan: Rc<Plan>, waits: Waits, index: u16, options: Options) -> Self {
        let store = Machine::new(&service_name(index), options);
        let (tasks, txns) = Default::default();
        Self { plan, waits, index, options, store, tasks, txns, last_task: 0, alarm: None }
    }

    fn invoke(&mut self, Invoke { call, txn, mut payload, .. }: Invoke, cx: &mut Context) {
        self.last_task += 1;
        let (number, step) = (self.last_task, payload.get_u32_le());
        let walk = Walk::new(number, txn, Some(call));
        self.tasks.insert((txn, number), Task { call, step, hurdle: None, walk });
        self.txns.insert(number, txn);
        self.access((txn, number), cx);
    }

    fn access(&mut self, id @ (txn, _): (TxnId, u32), cx: &mut Context) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let Kind::Op { key, access, then, .. } = self.plan.kind(task.step) else { unreachable!() };
        let key = Bytes::copy_from_slice(key.as_bytes());
        let now = clock(cx);
        let step = match *access {
            Access::Read => self.store.execute(now, txn, &Operation::Read(key, Mode::Shared)),
            Access::Write => self.store.execute(now, txn, &Operation::Write(key, Some(VALUE))),
            Access::Bump(delta) => {
                let addition = Addition { delta, floor: i64::MIN, ceiling: i64::MAX };
                match self.store.add(now, txn, &key, addition) {
                    Step::Wait(hurdle) => Step::Wait(hurdle),
                    Step::Aborted(abort) => Step::Aborted(abort),
                    Step::Done(_) => Step::Done(None),
                }
            }
        };
        if matches!(step, Step::Wait(Hurdle::Lock(..))) {
            self.waits.borrow_mut().entry(task.step).or_insert(cx.now);
        }
        task.hurdle = None;
        match (step, *then) {
            (Step::Wait(hurdle), _) => task.hurdle = Some(hurdle),
            (Step::Aborted(abort), _) => self.reply(id, Answer::Aborted(abort), cx),
            (Step::Done(_), Some(then)) => task.walk.start(&self.plan, then, cx),
            (Step::Done(_), None) => self.reply(id, Answer::Reply(VALUE), cx),
        }
    }

    fn proceed(&mut self, tag: u64, answer: Answer, cx: &mut Context) {
        let number = Walk::number_in(tag);
        let Some(id) = self.txns.get(&number).map(|&txn| (txn, number)) else { return };
        let walk = &mut self.tasks.get_mut(&id).expect("both maps have every task").walk;
        if !matches!(answer, Answer::Reply(_)) || walk.proceed(&self.plan, tag, cx) {
            self.reply(id, answer, cx);
        }
    }

    fn reply(&mut self, id @ (txn, number): (TxnId, u32), answer: Answer, cx: &mut Context) {
        let Some(task) = self.tasks.remove(&id) else { return };
        self.txns.remove(&number);
        let offer = self.store.offer(txn);
        let taken = self.store.pass_on(txn, task.call, &answer);
        self.send_requests(cx);
        cx.send(Reply { taken, ..Offer::reply(task.call, answer.into(), offer) });
    }

    fn tasks_of(&self, txn: TxnId, is_it: impl Fn(&Task) -> bool) -> Vec<(TxnId, u32)> {
        let tasks = self.tasks.range((txn, 0)..=(txn, u32::MAX));
        tasks.filter(|(_, task)| is_it(task)).map(|(&id, _)| id).collect()
    }

    fn drive(&mut self, cx: &mut Context) {
        while let Some(hurdle) = self.store.poll_cleared() {
            for id in self.tasks_of(hurdle.txn(), |task| task.hurdle == Some(hurdle)) {
                self.access(id, cx);
            }
        }
        self.send_requests(cx);
        if let Some(at) = self.store.wake_at().filter(|&at| Some(at) != self.alarm) {
            self.alarm = Some(at);
            cx.after(at.saturating_sub(clock(cx)), ALARM);
        }
    }

    fn send_requests(&mut self, cx: &mut Context) {
        while let Some(request) = self.store.poll_request(clock(cx)) {
            cx.send(request);
        }
    }
}

impl Actor for Server {
    fn connected(&mut self, cx: &mut Context) {
        self.drive(cx);
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        if !matches!(notice, Notice::Returned(_)) {
            self.store.handle_notice(&notice).expect("the store can recover");
        }
        match notice {
            Notice::Invoke(invoke) => self.invoke(invoke, cx),
            Notice::Returned(returned) => {
                let answer = returned.result.answer.expect("every call is answered");
                self.proceed(returned.tag, answer, cx);
            }
            Notice::End(End { txn, .. }) | Notice::Interrupt(Interrupt { txn }) => {
                for id in self.tasks_of(txn, |_| true) {
                    let abort = Abort::new(Reason::Failure, "it ended during the call");
                    self.reply(id, Answer::Aborted(abort), cx);
                }
            }
            _ => {}
        }
        self.drive(cx);
    }

    fn timer(&mut self, token: u64, cx: &mut Context) {
        self.proceed(token, Answer::Reply(VALUE), cx);
        self.drive(cx);
    }

    fn disconnected(&mut self, _: &mut Context) {
        *self = Self::new(self.plan.clone(), self.waits.clone(), self.index, self.options);
    }
}

fn clock(cx: &Context) -> Duration {
    Duration::from_micros(cx.now.0)
}
