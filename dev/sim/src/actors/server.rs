//! A server of any style. It does the [`Job`] that each call names, on a store if it is two-phase.

use std::{collections::BTreeMap, rc::Rc};

use amalgam::{
    server::Offer,
    store::{Hurdle, Machine, Stop, is_built_in},
};
use amalgam_core::Time;
use amalgam_wire::{
    Abort, Answer, Reason, Style, TxnId, Vote,
    local::{
        Attach, Ballot, Bequeath, End, Invoke, Notice, Prepare, Quit, Ready, Request, Returned,
    },
};
use bytes::Bytes;

use super::{
    Actor, Context, Deed, Job, MOVED_AWAY, Post, Service,
    courier::{BY_TOKEN, Courier, OTHER_RUN, Porter},
    script::{JobId, Quirk, decode, encode},
    store::{Setback, Store},
};
use crate::truth::{AccessId, Knowledge, require};

/// The timer of the lock table. Any other is the courier's, or the number of a call that has dawdled enough.
const ALARM: u64 = 0;

pub struct Server {
    service: Service,
    store: Option<Store>,
    /// The store of its last connection.
    earlier: Option<Machine>,
    is_ready: bool,
    parts: BTreeMap<TxnId, Part>,
    /// By the number of the call.
    tasks: BTreeMap<u64, Task>,
    /// The requests for the store itself that have to wait.
    built_ins: Vec<(Hurdle, Invoke)>,
    /// Its own calls, by tag: the transaction, and the task unless it calls to prepare.
    calls: BTreeMap<u64, (TxnId, Option<u64>)>,
    last_tag: u64,
    courier: Courier,
    porter: Porter,
}

/// A transaction whose end it has yet to hear.
struct Part {
    since: Time,
    promised: bool,
    keep_locks: Option<bool>,
    /// What it will do when it is asked to vote.
    quirks: Vec<Quirk>,
}

struct Task {
    txn: TxnId,
    knowledge: Knowledge,
    id: JobId,
    job: Rc<Job>,
    /// It is one of a plan's last calls, and may take a lock early.
    is_last: bool,
    /// It has yet to turn to its store.
    hesitates: bool,
    hurdle: Option<Hurdle>,
    accesses: Vec<AccessId>,
}

impl Server {
    pub fn new(service: Service) -> Self {
        Self {
            service,
            store: None,
            earlier: None,
            is_ready: false,
            parts: BTreeMap::new(),
            tasks: BTreeMap::new(),
            built_ins: Vec::new(),
            calls: BTreeMap::new(),
            last_tag: 1,
            courier: Courier::default(),
            porter: Porter::default(),
        }
    }

    fn invoke(&mut self, mut invoke: Invoke, cx: &mut Context) {
        if invoke.is_last() {
            return self.take_last_call(&invoke, cx);
        }
        if is_built_in(&invoke.payload) {
            return self.answer(invoke, cx);
        }
        self.porter.admit(&mut invoke, cx);
        let Invoke { call, txn, payload, passes_after, .. } = invoke;
        let (id, job) = cx.jobs.named_by(&payload);
        if self.service.style() != Style::Stateless {
            self.part(txn, cx.now).quirks.extend(job.quirk);
        }
        let (hesitation, accesses) = (job.hesitation, Vec::new());
        let hesitates = !hesitation.is_zero();
        let knowledge = cx.truth.start_handler(txn, id, cx.host);
        let is_last = passes_after.is_some();
        let task = Task { txn, knowledge, id, job, is_last, hesitates, hurdle: None, accesses };
        self.tasks.insert(call, task);
        if hesitates { cx.after(hesitation, call) } else { self.access(call, cx) }
    }

    fn answer(&mut self, invoke: Invoke, cx: &mut Context) {
        self.part(invoke.txn, cx.now);
        let result = match self.store.as_mut().expect("only stores are asked").answer(&invoke, cx) {
            Ok(reply) => Answer::Reply(reply).into(),
            Err(Stop::Wait(hurdle)) => return self.built_ins.push((hurdle, invoke)),
            Err(Stop::Aborted(abort)) => abort.into(),
            Err(Stop::Rejected(why)) => Answer::Rejected(why).into(),
        };
        let offer = self.offer(invoke.txn, cx);
        cx.send(Offer::reply(invoke.call, result, offer));
    }

    fn take_last_call(&mut self, &Invoke { call, txn, .. }: &Invoke, cx: &mut Context) {
        cx.count("sim_last_calls");
        if self.service.style() != Style::Stateless {
            self.part(txn, cx.now);
        }
        let offer = self.offer(txn, cx);
        cx.send(Offer::reply(call, Answer::Reply(Bytes::new()).into(), offer));
    }

    fn part(&mut self, txn: TxnId, since: Time) -> &mut Part {
        self.parts.entry(txn).or_insert(Part {
            since,
            promised: false,
            keep_locks: None,
            quirks: Vec::new(),
        })
    }

    fn access(&mut self, call: u64, cx: &mut Context) {
        let Some(task) = self.tasks.get_mut(&call) else { return };
        (task.hurdle, task.hesitates) = (None, false);
        let access = |store: &mut Store| store.access(task.txn, &task.job, task.is_last, cx);
        match self.store.as_mut().map(access).transpose() {
            Ok(access) => {
                access.into_iter().for_each(|it| cx.truth.show_cell(&mut task.knowledge, it));
                task.accesses.extend(access);
            }
            Err(Setback::Wait(hurdle)) => {
                if let Hurdle::Log(_) = hurdle {
                    cx.count("sim_waits_for_the_log");
                }
                return task.hurdle = Some(hurdle);
            }
            Err(Setback::Aborted(abort)) => {
                if abort.reason() == Reason::Vetoed {
                    cx.count("sim_late_locks_refused");
                }
                cx.truth.object(task.txn, abort.reason());
                return self.reply(call, Some(abort), cx);
            }
        }
        if task.job.dawdle.is_zero() {
            self.call_nested(call, cx);
        } else {
            cx.after(task.job.dawdle, call);
        }
    }

    fn call_nested(&mut self, call: u64, cx: &mut Context) {
        let Some(task) = self.tasks.get(&call) else { return };
        let (txn, knowledge, job) = (task.txn, task.knowledge, task.job.clone());
        for &nested in &job.nested {
            let nested = cx.tell(txn, Some(knowledge), nested);
            self.call(nested, txn, Some(call), cx);
        }
        if job.nested.is_empty() {
            self.reply(call, None, cx);
        }
    }

    fn call(&mut self, job: JobId, txn: TxnId, within: Option<u64>, cx: &mut Context) {
        self.last_tag += 1;
        self.calls.insert(self.last_tag, (txn, within));
        self.courier.call(job, self.last_tag, txn, within, cx);
    }

    fn handle_returned(&mut self, returned: Returned, cx: &mut Context) {
        let Returned { tag, result, .. } = self.courier.complete(returned, cx);
        let Some(purpose @ (txn, within)) = self.calls.remove(&tag) else { return };
        let (accesses, abort) = match result.answer {
            Some(Answer::Reply(reply)) => (decode(&reply).collect(), None),
            Some(Answer::Aborted(abort)) => (Vec::new(), Some(abort)),
            Some(Answer::Rejected(_)) | None => (Vec::new(), None),
        };
        let Some(call) = within else {
            if let Some(abort) = abort.filter(|abort| abort.detail == OTHER_RUN) {
                cx.send(Quit { txn, abort });
            }
            cx.truth.claim(txn, accesses);
            return self.prepare(txn, cx);
        };
        let Some(task) = self.tasks.get_mut(&call) else { return };
        cx.truth.show_reply(&mut task.knowledge, &accesses);
        task.accesses.extend(accesses);
        if abort.is_some() || !self.calls.values().any(|other| *other == purpose) {
            self.reply(call, abort, cx);
        }
    }

    fn reply(&mut self, call: u64, abort: Option<Abort>, cx: &mut Context) {
        let Some(task) = self.tasks.remove(&call) else { return };
        let result = match (abort, task.job.quirk) {
            (Some(abort), _) => abort.into(),
            (None, Some(Quirk::Abort)) => {
                cx.truth.object(task.txn, Reason::Vetoed);
                cx.truth.note_veto(task.txn, task.id, &task.accesses);
                Abort::new(Reason::Vetoed, Quirk::ABORT).into()
            }
            (None, _) => {
                cx.truth.finish_handler(task.txn, task.id);
                Answer::Reply(encode(&task.accesses)).into()
            }
        };
        let offer = self.offer(task.txn, cx);
        let mut reply = Offer::reply(call, result, offer);
        self.store.iter_mut().for_each(|it| it.pass_on(task.txn, &mut reply));
        reply.wants_last_call = (cx.workload.has_last_calls && cx.dice.chance(333)).then_some(true);
        self.porter.reply(reply, encode(&task.accesses), cx);
    }

    /// The store always offers its vote. Other servers do not, so this one mostly does.
    fn offer(&mut self, txn: TxnId, cx: &mut Context) -> Option<Offer> {
        let offers = 1000 - cx.workload.reticent;
        self.parts.get(&txn).filter(|part| part.quirks.is_empty() && cx.dice.chance(offers))?;
        let offer = self.store.as_mut()?.offer(txn)?;
        self.send_requests(cx);
        if offer.vote > Vote::ReadOnly {
            self.promise(txn, cx);
        }
        Some(offer)
    }

    fn promise(&mut self, txn: TxnId, cx: &mut Context) {
        cx.truth.promise(txn);
        self.part(txn, cx.now).promised = true;
    }

    /// Works off the quirks, and then lets the store vote.
    fn prepare(&mut self, txn: TxnId, cx: &mut Context) {
        while let Some(quirk) = self.parts.get_mut(&txn).and_then(|part| part.quirks.pop()) {
            match quirk {
                Quirk::Abort => continue,
                Quirk::Mute => cx.count("sim_votes_withheld"),
                Quirk::CallLate(job) => self.call(job, txn, None, cx),
                Quirk::Veto => self.send(Ballot { txn, vote: Vote::Abort.into() }.into(), cx),
            }
            return;
        }
        if let Some(store) = &mut self.store {
            let keep_locks = self.parts.get(&txn).and_then(|part| part.keep_locks);
            store.handle(&Prepare { txn, keep_locks }.into(), cx);
        }
    }

    fn end(&mut self, End { txn, committed, .. }: End, cx: &mut Context) {
        let promised = self.parts.remove(&txn).is_some_and(|part| part.promised);
        // An old copy may wake when the commit is forgotten; what it then does reaches nobody.
        if committed {
            cx.truth.keep(txn, cx.host, self.service);
        } else if promised && !cx.displaced {
            cx.truth.undo(txn, cx.host, self.service);
        }
        // The immediate style hears of the end while late calls can still come.
        if self.service.style() != Style::Immediate {
            self.stop_tasks(txn, cx);
        }
    }

    fn stop_tasks(&mut self, txn: TxnId, cx: &mut Context) {
        for (call, _) in self.tasks.extract_if(.., |_, task| task.txn == txn) {
            let result = Abort::new(Reason::Failure, "it ended during the call").into();
            let mut reply = Offer::reply(call, result, None);
            self.store.iter_mut().for_each(|it| it.pass_on(txn, &mut reply));
            self.porter.reply(reply, encode(&[]), cx);
        }
        for (_, invoke) in self.built_ins.extract_if(.., |(_, it)| it.txn == txn) {
            let result = Abort::new(Reason::Failure, "it ended during the call").into();
            cx.send(Offer::reply(invoke.call, result, None));
        }
        self.calls.retain(|_, (of, _)| *of != txn);
    }

    fn bequeath(&mut self, Bequeath { txn, committed, heir }: Bequeath, cx: &mut Context) {
        self.end(End { txn, committed, reason: None }, cx);
        cx.truth.name_heir(txn, heir);
        self.part(heir, cx.now);
    }

    fn send(&mut self, request: Request, cx: &mut Context) {
        match &request {
            Request::Ready(_) => self.is_ready = true,
            &Request::Ballot(ballot @ Ballot { txn, .. }) => match ballot.vote() {
                Vote::Abort => cx.truth.object(txn, Reason::Vetoed),
                Vote::ReadOnly => drop(self.parts.remove(&txn)),
                Vote::Volatile | Vote::Recoverable => self.promise(txn, cx),
            },
            _ => {}
        }
        cx.send(request);
    }

    /// Lets the store finish what the last step has made possible.
    fn drive_store(&mut self, cx: &mut Context) {
        if cx.workload.has_snapshots {
            // That ends the pauses which are due.
            self.send_requests(cx);
        }
        while let Some(hurdle) = self.store.as_mut().and_then(Store::poll_cleared) {
            let waiting = self.tasks.iter().filter(|(_, task)| task.hurdle == Some(hurdle));
            let calls: Vec<_> = waiting.map(|(&call, _)| call).collect();
            calls.into_iter().for_each(|call| self.access(call, cx));
            let cleared = Vec::from_iter(self.built_ins.extract_if(.., |(it, _)| *it == hurdle));
            cleared.into_iter().for_each(|(_, invoke)| self.answer(invoke, cx));
        }
        self.send_requests(cx);
        if let Some(delay) = self.store.as_mut().and_then(|store| store.settle(cx)) {
            cx.after(delay, ALARM);
        }
    }

    fn send_requests(&mut self, cx: &mut Context) {
        while let Some(request) = self.store.as_mut().and_then(|store| store.poll_request(cx)) {
            self.send(request, cx);
        }
    }
}

impl Actor for Server {
    fn connected(&mut self, cx: &mut Context) {
        match self.service.style() {
            _ if self.service == Service::Gateway => self.is_ready = true,
            Style::TwoPhase => {
                self.store = Some(Store::open(self.service, self.earlier.take(), cx))
            }
            style => cx.send(Attach {
                tag: 1,
                name: self.service.name().into(),
                style: style.into(),
                ..Attach::default()
            }),
        }
        self.drive_store(cx);
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        let is_ours = matches!(
            notice,
            Notice::Prepare(_)
                | Notice::Returned(_)
                | Notice::Refused(_)
                | Notice::Issued(_)
                | Notice::Finished(_)
        );
        if let Some(store) = self.store.as_mut().filter(|_| !is_ours) {
            store.handle(&notice, cx);
        }
        match notice {
            Notice::Attached(_) if self.store.is_none() => self.send(Ready {}.into(), cx),
            Notice::Attached(attached) => {
                for txn in attached.in_doubt {
                    cx.count("sim_locks_retaken");
                    self.part(txn, cx.now).promised = true;
                }
            }
            Notice::Invoke(invoke) => self.invoke(invoke, cx),
            Notice::Returned(returned) => self.handle_returned(returned, cx),
            Notice::Prepare(Prepare { txn, keep_locks }) => {
                // In a later round, a read-only vote has taken the part away.
                if keep_locks.is_some() {
                    self.part(txn, cx.now).keep_locks = keep_locks;
                }
                self.prepare(txn, cx);
            }
            Notice::Bequeath(bequest) => self.bequeath(bequest, cx),
            Notice::Issued(issued) => self.courier.handle_issued(issued, cx),
            Notice::Finished(refusal) if self.porter.turn_away(refusal.tag, cx) => {}
            Notice::Refused(refusal) if self.porter.turn_away(refusal.tag, cx) => {}
            Notice::Interrupt(interrupt) => self.stop_tasks(interrupt.txn, cx),
            Notice::End(end) => self.end(end, cx),
            // The daemon has yet to notice that the last holder of the name is dead.
            Notice::Refused(refused) if refused.tag == 1 && !self.is_ready => {
                cx.deeds.push(Deed::Die)
            }
            // The daemon closes the connection next, and that is judged.
            Notice::Refused(refused)
                if refused.why.ends_with("must be undone, so start again")
                    || self.service == Service::Roaming && refused.why.contains(MOVED_AWAY) => {}
            Notice::Refused(refused) => {
                require!(cx.truth, false, Conduct, "a server got {refused:?}")
            }
            _ => {}
        }
        self.drive_store(cx);
    }

    fn timer(&mut self, token: u64, cx: &mut Context) {
        match token {
            ALARM => {}
            BY_TOKEN.. => self.courier.give_up(token, cx),
            call if self.tasks.get(&call).is_some_and(|it| it.hesitates) => self.access(call, cx),
            call => self.call_nested(call, cx),
        }
        self.drive_store(cx);
    }

    fn receive(&mut self, post: Post, cx: &mut Context) {
        match post {
            Post::Request(order) if self.is_ready => {
                self.last_tag += 1;
                self.porter.receive(order, self.last_tag, cx);
            }
            Post::Request(_) => {}
            Post::Response { token, body } => self.courier.handle_response(token, body, cx),
        }
    }

    fn disconnected(&mut self, cx: &mut Context) {
        let Self { store, earlier, .. } = std::mem::replace(self, Self::new(self.service));
        self.earlier = store.map(|it| it.close(cx)).or(earlier);
    }

    fn awaited(&self) -> Vec<(TxnId, Time)> {
        let parts = self.parts.iter().filter(|_| self.store.is_some() && self.is_ready);
        parts.map(|(&txn, part)| (txn, part.since)).collect()
    }

    fn unfinished(&self) -> Option<String> {
        if !self.is_ready {
            (self.service != Service::Roaming).then(|| "is not ready".into())
        } else if let Some(txn) = self.parts.keys().next() {
            Some(format!("awaits the end of {txn}"))
        } else if !self.porter.is_idle() {
            Some("waits to hear of a token".into())
        } else if let Some(task) = self.tasks.values().next() {
            Some(format!("works for {}", task.txn))
        } else {
            self.store.as_ref().filter(|store| !store.is_idle()).map(|_| "holds locks".into())
        }
    }
}
