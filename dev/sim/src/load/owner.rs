//! The owners of one host, which try again as the lab's driver does.

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    rc::Rc,
};

use amalgam::{DAEMON_WAIT_MAX, RETRIES_QUEUED_MAX};
use amalgam_core::Time;
use amalgam_lab::trace::{End, Transaction};
use amalgam_wire::{
    Answer, NEVER_BEGUN, Outcome, Reason, TxnId,
    local::{self, Begin, Cancel, Commit, Notice},
};

use super::{
    Ending, START, Story,
    plan::{Plan, StepId, Walk},
};
use crate::{
    actors::{Actor, Context},
    dice::{Dice, ms},
};

/// The timer for those that are due. Any other is a walk's.
const DUE: u64 = 0;

/// The transactions that are born on one host. They outlive its processes.
pub struct Birthplace {
    entries: Vec<Entry>,
    due: BinaryHeap<Reverse<(Time, usize)>>,
    ended: usize,
    dice: Dice,
}

struct Entry {
    steps: StepId,
    commits: bool,
    is_plan: bool,
    birth_host: Option<u32>,
    retries: u32,
    timeout_ms: u32,
    age: Option<u64>,
    story: Story,
}

impl Birthplace {
    pub fn new(host: u16) -> Self {
        Self { entries: Vec::new(), due: BinaryHeap::new(), ended: 0, dice: Dice::new(host.into()) }
    }

    pub fn add(&mut self, index: usize, transaction: &Transaction) {
        let Transaction { at_us, end, retries, timeout_ms, .. } = *transaction;
        let (steps, commits, story) = (index as StepId, end == End::Commit, Story::default());
        self.due.push(Reverse((Time(START.0 + at_us), self.entries.len())));
        let is_plan = transaction.planned_ops().is_some();
        let (birth_host, age) = (transaction.birth.map(Into::into), None);
        self.entries.push(Entry {
            steps,
            commits,
            is_plan,
            birth_host,
            retries,
            timeout_ms,
            age,
            story,
        });
    }

    pub fn is_done(&self) -> bool {
        self.ended == self.entries.len()
    }

    pub fn tell(&mut self, stories: &mut [Story]) {
        self.entries.drain(..).for_each(|entry| stories[entry.steps as usize] = entry.story);
    }

    fn pop_due(&mut self, now: Time) -> Option<(Time, usize)> {
        self.due.peek().filter(|Reverse((at, _))| *at <= now)?;
        self.due.pop().map(|Reverse(due)| due)
    }

    fn end(&mut self, now: Time, index: usize, ending: Ending) {
        self.entries[index].story.end = Some((now.0 - START.0, ending));
        self.ended += 1;
    }

    fn abort(&mut self, now: Time, index: usize, reason: Reason) {
        let Entry { story, retries, age, .. } = &mut self.entries[index];
        story.aborts.push((now.0 - START.0, reason));
        age.get_or_insert(NEVER_BEGUN);
        if story.aborts.len() > *retries as usize {
            return self.end(now, index, Ending::Aborted);
        }
        let pauses = |reason| !matches!(reason, Reason::Deadlock | Reason::Timeout);
        let count = story.aborts.iter().filter(|(_, reason)| pauses(*reason)).count();
        let backoff = if pauses(reason) { ms(500.min(5 << count.min(8))) } else { ms(0) };
        self.due.push(Reverse((now + backoff * self.dice.between(750, 1250) / 1000, index)));
    }
}

pub struct Owner {
    plan: Rc<Plan>,
    place: Rc<RefCell<Birthplace>>,
    tries: BTreeMap<u32, Try>,
    /// The numbers of those that are plans, and have begun.
    plans: BTreeMap<TxnId, u32>,
    /// As in the SDK, only so many retries ask to begin at once.
    retries: VecDeque<usize>,
    retries_asking: usize,
    last_try: u32,
    alarm: Option<Time>,
}

struct Try {
    index: usize,
    asked_at: Time,
    walk: Option<Walk>,
    committing_since: Option<Time>,
    reported_at: Option<Time>,
}

impl Owner {
    pub fn new(plan: Rc<Plan>, place: Rc<RefCell<Birthplace>>) -> Self {
        let (tries, plans, retries) = Default::default();
        Self { plan, place, tries, plans, retries, retries_asking: 0, last_try: 0, alarm: None }
    }

    fn begin_due(&mut self, cx: &mut Context) {
        let mut place = self.place.borrow_mut();
        loop {
            let due = place.pop_due(cx.now).map(|(_, index)| index);
            if let Some(index) = due.filter(|&it| place.entries[it].age.is_some()) {
                self.retries.push_back(index);
                continue;
            }
            let has_place = self.retries_asking < RETRIES_QUEUED_MAX;
            let Some(index) = due.or_else(|| self.retries.pop_front_if(|_| has_place)) else {
                break;
            };
            let Entry { retries, timeout_ms, age, ref story, .. } = place.entries[index];
            let can_yield = Some(Transaction::can_yield(retries, story.aborts.len() as u32));
            let Entry { steps, is_plan, birth_host, .. } = place.entries[index];
            let plan = is_plan.then(|| local::Plan { calls: self.plan.calls(steps), key: None });
            self.retries_asking += usize::from(age.is_some());
            self.last_try += 1;
            let it = Try {
                index,
                asked_at: cx.now,
                walk: None,
                committing_since: None,
                reported_at: None,
            };
            self.tries.insert(self.last_try, it);
            cx.send(Begin {
                tag: Walk::tag(self.last_try, 0),
                timeout_ms,
                age,
                can_yield,
                plan: plan.map(Box::new),
                birth_host,
                ..Default::default()
            });
        }
        if let Some(&Reverse((at, _))) = place.due.peek()
            && self.alarm.is_none_or(|alarm| alarm <= cx.now || at < alarm)
        {
            self.alarm = Some(at);
            cx.after(at.since(cx.now), DUE);
        }
    }

    fn proceed(&mut self, tag: u64, cx: &mut Context) {
        let Some(it) = self.tries.get_mut(&Walk::number_in(tag)) else { return };
        let Some(walk) = &mut it.walk else { return };
        if walk.proceed(&self.plan, tag, cx) {
            let commits = self.place.borrow().entries[it.index].commits;
            it.committing_since = commits.then_some(cx.now);
            match commits {
                true => cx.send(Commit { tag, txn: walk.txn }),
                false => self.end(tag, Ok(Ending::Done), cx),
            }
        }
    }

    fn end(&mut self, tag: u64, ending: Result<Ending, Reason>, cx: &mut Context) {
        let Some(it) = self.tries.remove(&Walk::number_in(tag)) else { return };
        let was_asking = it.walk.is_none() && self.place.borrow().entries[it.index].age.is_some();
        self.retries_asking -= usize::from(was_asking);
        let was_plan = it.walk.as_ref().is_some_and(|walk| self.plans.remove(&walk.txn).is_some());
        if let Some(since) = it.committing_since {
            let since = if was_plan { it.reported_at.unwrap_or(cx.now) } else { since };
            let story = &mut self.place.borrow_mut().entries[it.index].story;
            story.slowest_decision = story.slowest_decision.max(cx.now.since(since));
        } else if let Some(walk) = it.walk {
            cx.send(Cancel { txn: walk.txn });
        }
        if ending == Err(Reason::Overload) {
            let story = &mut self.place.borrow_mut().entries[it.index].story;
            story.refusals.push(cx.now.since(it.asked_at));
        }
        match ending {
            Ok(ending) => self.place.borrow_mut().end(cx.now, it.index, ending),
            Err(reason) => self.place.borrow_mut().abort(cx.now, it.index, reason),
        }
        self.begin_due(cx);
    }
}

impl Actor for Owner {
    /// Whatever was due while there was no daemon has failed, perhaps several times. As in the SDK,
    /// a retry has first waited for it.
    fn connected(&mut self, cx: &mut Context) {
        let mut place = self.place.borrow_mut();
        let mut waiting = Vec::new();
        while let Some((at, index)) = place.pop_due(cx.now) {
            let until = place.entries[index].age.map_or(at, |_| at + DAEMON_WAIT_MAX);
            match until > cx.now {
                true => waiting.push(Reverse((at, index))),
                false => place.abort(until, index, Reason::Failure),
            }
        }
        place.due.extend(waiting);
        drop(place);
        self.begin_due(cx);
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        match notice {
            Notice::Begun(begun) => {
                let number = Walk::number_in(begun.tag);
                let it = self.tries.get_mut(&number).expect("it asked to begin");
                let entry = &mut self.place.borrow_mut().entries[it.index];
                self.retries_asking -= usize::from(entry.age.replace(begun.age).is_some());
                entry.story.held_back += cx.now.since(it.asked_at);
                let walk = it.walk.insert(Walk::new(number, begun.txn, None));
                if entry.is_plan {
                    it.committing_since = Some(cx.now);
                    self.plans.insert(begun.txn, number);
                    cx.send(Commit { tag: begun.tag, txn: begun.txn });
                } else {
                    walk.start(&self.plan, entry.steps, cx);
                }
            }
            // Its waits for locks are no part of the decision.
            Notice::PlanReport(report) => {
                let number = self.plans.get(&report.txn).expect("it has begun");
                self.tries.get_mut(number).expect("it is not over").reported_at = Some(cx.now);
            }
            Notice::Returned(returned) => match returned.result.answer {
                Some(Answer::Reply(_)) => self.proceed(returned.tag, cx),
                Some(Answer::Aborted(abort)) => self.end(returned.tag, Err(abort.reason()), cx),
                _ => self.end(returned.tag, Err(Reason::Failure), cx),
            },
            Notice::Finished(finished) => {
                let ending = match finished.outcome() {
                    Outcome::Committed => Ok(Ending::Done),
                    Outcome::Aborted => Err(finished.abort.unwrap_or_default().reason()),
                    _ => Ok(Ending::Unknown),
                };
                self.end(finished.tag, ending, cx);
            }
            other => panic!("an owner was told {other:?}"),
        }
    }

    fn timer(&mut self, token: u64, cx: &mut Context) {
        if token == DUE { self.begin_due(cx) } else { self.proceed(token, cx) }
    }

    fn disconnected(&mut self, cx: &mut Context) {
        self.alarm = None;
        for index in self.retries.drain(..) {
            self.place.borrow_mut().abort(cx.now, index, Reason::Failure);
        }
        self.retries_asking = 0;
        self.plans.clear();
        for it in std::mem::take(&mut self.tries).into_values() {
            match it.committing_since.is_some() {
                true => self.place.borrow_mut().end(cx.now, it.index, Ending::Unknown),
                false => self.place.borrow_mut().abort(cx.now, it.index, Reason::Failure),
            }
        }
    }
}
