//! An owner: one transaction at a time, and questions about those of others in between.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_core::Time;
use amalgam_wire::{
    Abort, Answer, Outcome, Reason, TxnId,
    local::{
        AskOutcome, Begin, Begun, Cancel, Checkpoint, Commit, Confirm, Finished, HandOver, Known,
        Notice, Returned, TakeOver,
    },
};

use super::{
    Actor, Context, Deed, Post, Role,
    courier::{BY_TOKEN, Courier},
    plan::PlanTry,
    script::{Ending, Interlude, Script, decode},
    snapshot::SnapshotTry,
};
use crate::{dice::ms, mix::Workload, truth::require};

/// The timer between transactions. Any other is the courier's, or the tag of a Begin and the end of
/// that transaction.
const RESTED: u64 = 0;
/// Added to the tag of a plan's Begin, it is the timer after which a slow owner asks to commit.
const DAWDLED: u64 = 1 << 61;

/// A transaction that must commit, and transactions whose outcomes must then be known.
#[derive(Clone, Debug)]
pub struct Errand {
    pub script: Script,
    pub questions: Vec<TxnId>,
}

/// A transaction that was handed over, and how far it had got.
#[derive(Clone, Debug)]
pub struct Baton {
    token: String,
    script: Script,
    next_stage: usize,
    next_interlude: usize,
}

pub struct Owner {
    baton: Option<Baton>,
    courier: Courier,
    errand: Option<Errand>,
    /// It must have a definite answer to its questions.
    insistent: bool,
    tag: u64,
    current: Option<Current>,
    /// In place of `current`.
    plan: Option<PlanTry>,
    snapshot: Option<SnapshotTry>,
    /// The script and the age of one that is to be tried again.
    retry: Option<(Script, u64)>,
    questions: BTreeMap<u64, TxnId>,
}

struct Current {
    script: Script,
    tag: u64,
    begun_at: Time,
    begun: Option<Begun>,
    next_stage: usize,
    next_interlude: usize,
    calls: BTreeSet<u64>,
    commit_asked_at: Option<Time>,
    is_handing_over: bool,
    is_confirming: bool,
}

impl Current {
    fn new(script: Script, tag: u64, begun_at: Time) -> Self {
        let (begun, next_stage, next_interlude, calls, commit_asked_at, is_handing_over) =
            Default::default();
        Self {
            script,
            tag,
            begun_at,
            begun,
            next_stage,
            next_interlude,
            calls,
            commit_asked_at,
            is_handing_over,
            is_confirming: false,
        }
    }
}

/// Every other try says that it has tries to spare, unless it must commit.
fn can_yield(insistent: bool, tag: u64) -> bool {
    !insistent && tag.is_multiple_of(2)
}

impl Owner {
    pub fn new(errand: Option<Errand>) -> Self {
        let (insistent, questions) = (errand.is_some(), BTreeMap::new());
        let (baton, courier) = Default::default();
        Self {
            baton,
            courier,
            errand,
            insistent,
            tag: RESTED,
            current: None,
            plan: None,
            snapshot: None,
            retry: None,
            questions,
        }
    }

    pub fn succeeding(baton: Baton) -> Self {
        Self { baton: Some(baton), ..Self::new(None) }
    }

    fn take_over(&mut self, baton: Baton, cx: &mut Context) {
        let (Baton { token, script, next_stage, next_interlude }, tag) = (baton, self.next_tag());
        cx.send(TakeOver { tag, token });
        self.current =
            Some(Current { next_stage, next_interlude, ..Current::new(script, tag, cx.now) });
    }

    fn hand_over(&mut self, token: String, cx: &mut Context) {
        let current = self.current.take().expect("it asked to hand over");
        let Current { script, next_stage, next_interlude, .. } = current;
        let baton = Baton { token, script, next_stage, next_interlude };
        cx.deeds.push(Deed::Spawn(Role::Successor(baton)));
        self.rest(cx);
    }

    fn next_tag(&mut self) -> u64 {
        self.tag += 1;
        self.tag
    }

    fn begin(&mut self, cx: &mut Context) {
        let (mut script, age) = match (&self.errand, self.retry.take()) {
            (Some(errand), retry) => (errand.script.clone(), retry.map(|(_, age)| age)),
            _ if !cx.working || self.insistent || self.baton.is_some() => return,
            (None, Some((script, age))) => (script, Some(age)),
            (None, None) if cx.workload.has_snapshots && cx.dice.chance(300) => {
                return self.snapshot = Some(SnapshotTry::begin(self.next_tag(), cx));
            }
            (None, None) if cx.workload.has_early_locks && cx.dice.chance(850) => {
                let has_to_move = cx.workload.birth_hosts > 0;
                let host = if has_to_move { cx.dice.pick(&[0, 0, 0, 1]) } else { cx.host };
                (cx.jobs.draw_hot_script(host, cx.workload, cx.dice), None)
            }
            (None, None) => (cx.jobs.draw_script(cx.workload, cx.dice), None),
        };
        let tag = self.next_tag();
        let can_yield = can_yield(self.insistent, tag).then_some(true);
        let timeout_ms = script.timeout.as_millis() as u32;
        let Workload { birth_hosts, hosts_called, .. } = *cx.workload;
        let birth_host = (birth_hosts > 0 && !self.insistent && cx.dice.chance(500)).then(|| {
            let hosts = cx.dice.pick(&[birth_hosts, hosts_called]);
            cx.dice.below(hosts)
        });
        if birth_host.is_some_and(|it| it != cx.host) {
            script.interludes.retain(|(_, it)| *it == Interlude::Confirm);
        }
        let begin = Begin { tag, timeout_ms, age, can_yield, birth_host, ..Default::default() };
        let plans = if cx.workload.has_early_locks { 900 } else { 700 };
        if cx.workload.has_plans && !self.insistent && cx.dice.chance(plans) {
            if let Ending::Cancel(delay) | Ending::Die(delay) = script.ending {
                cx.after(delay, tag);
            }
            self.plan = Some(PlanTry::begin(script, begin, cx));
        } else {
            cx.send(begin);
            self.current = Some(Current::new(script, tag, cx.now));
        }
        let begun = cx.truth.begun();
        if !self.insistent && !begun.is_empty() && cx.dice.chance(cx.workload.questions) {
            let txn = begun[begun.len() - cx.dice.spread(1, begun.len() as u32) as usize];
            self.ask(txn, cx);
        }
    }

    fn ask(&mut self, txn: TxnId, cx: &mut Context) {
        let tag = self.next_tag();
        self.questions.insert(tag, txn);
        cx.send(AskOutcome { tag, txn });
    }

    fn handle_begun(&mut self, begun: Begun, cx: &mut Context) {
        let current = self.current.as_mut().expect("it asked to begin");
        match (current.begun.replace(begun), &self.baton) {
            (Some(forebear), _) => {
                require!(cx.truth, begun.age == forebear.age, Conduct, "{begun:?} lost its age");
                cx.truth.crown(forebear.txn, begun.txn);
                current.commit_asked_at = None;
            }
            (None, Some(baton)) => cx.truth.redeem(&baton.token, cx.host),
            (None, None) if begun.txn.birth != cx.host => {
                cx.count("sim_remote_owners");
                cx.truth.disclose(cx.life(begun.txn, current.tag));
            }
            (None, None) => {
                cx.truth.begin(begun.txn, current.begun_at, current.script.timeout, cx.displaced);
                if can_yield(self.insistent, current.tag) {
                    cx.truth.allow_to_yield(begun.txn);
                }
            }
        }
        if let Ending::Cancel(delay) | Ending::Die(delay) = current.script.ending {
            cx.after(delay, current.tag);
        }
        self.proceed(cx);
    }

    fn proceed(&mut self, cx: &mut Context) {
        let Some(current @ &mut Current { begun: Some(Begun { txn, .. }), .. }) =
            self.current.as_mut()
        else {
            return;
        };
        let life = cx.life(txn, current.tag);
        let interlude = current.script.interludes.get(current.next_interlude);
        if let Some(&(_, interlude)) = interlude.filter(|(done, _)| *done == current.next_stage) {
            current.next_interlude += 1;
            self.tag += 1;
            if interlude == Interlude::Confirm {
                current.calls.insert(self.tag);
                current.is_confirming = true;
                cx.truth.ask(life);
                return cx.send(Confirm { tag: self.tag, txn, within: None });
            }
            if interlude == Interlude::HandOver {
                current.is_handing_over = true;
                let secret = cx.draw_secret();
                return cx.send(HandOver { tag: self.tag, txn, secret });
            }
            current.commit_asked_at = Some(cx.now);
            cx.truth.ask_commit(life);
            let timeout_ms = current.script.timeout.as_millis() as u32;
            cx.send(Checkpoint { tag: self.tag, txn, timeout_ms });
        } else if let Some(stage) = current.script.stages.get(current.next_stage) {
            current.next_stage += 1;
            cx.truth.ask(life);
            for &job in stage {
                self.tag += 1;
                current.calls.insert(self.tag);
                let job = cx.tell(life, None, job);
                self.courier.call(job, self.tag, txn, None, cx);
            }
        } else {
            self.tag += 1;
            current.commit_asked_at = Some(cx.now);
            cx.truth.ask_commit(life);
            cx.send(Commit { tag: self.tag, txn });
        }
    }

    fn handle_returned(&mut self, returned: Returned, cx: &mut Context) {
        let returned = self.courier.complete(returned, cx);
        let Some(current) = &mut self.current else { return };
        let Some(Begun { txn, .. }) = current.begun.filter(|_| current.calls.remove(&returned.tag))
        else {
            return;
        };
        let life = cx.life(txn, current.tag);
        if matches!(returned.result.answer, Some(Answer::Reply(_))) {
            cx.truth.disclose(life);
        }
        if let Some(sequence) = returned.receipt {
            cx.truth.note_receipt(TxnId { sequence, ..txn });
        }
        match returned.result.answer {
            Some(Answer::Aborted(abort)) => {
                self.hear_abort(&abort, cx);
                return self.cancel(cx);
            }
            _ if std::mem::take(&mut current.is_confirming) => cx.truth.confirm(life),
            Some(Answer::Reply(reply)) => cx.truth.show(life, decode(&reply)),
            Some(Answer::Rejected(_)) | None => cx.count("sim_calls_rejected"),
        }
        if current.calls.is_empty() {
            self.proceed(cx);
        }
    }

    fn hear_abort(&mut self, abort: &Abort, cx: &mut Context) {
        let Some(current @ Current { begun: Some(begun), script, .. }) = &self.current else {
            return;
        };
        let life = cx.life(begun.txn, current.tag);
        let needs =
            |host| script.stages.iter().flatten().any(|&job| cx.jobs.needs(job, host, cx.workload));
        match current.commit_asked_at {
            Some(_) => cx.truth.report_abort(life, abort, needs),
            None => cx.truth.report_aborted_call(life, abort, needs),
        }
        if abort.reason() == Reason::Deadlock || self.errand.is_some() {
            self.retry = Some((script.clone(), begun.age));
        }
    }

    fn handle_finished(&mut self, finished: Finished, cx: &mut Context) {
        let current = self.current.as_ref().expect("it asked to begin or to commit");
        current.begun.into_iter().for_each(|begun| cx.truth.disown_heir(begun.txn));
        match (current.begun.zip(current.commit_asked_at), finished.outcome()) {
            _ if current.is_handing_over => {
                self.hear_abort(&finished.abort.unwrap_or_default(), cx)
            }
            (None, _) => cx.count("sim_begins_refused"),
            (Some((begun, asked_at)), Outcome::Committed) => {
                cx.truth.acknowledge(cx.life(begun.txn, current.tag));
                let waited_us = cx.now.since(asked_at).as_micros() as u64;
                cx.deeds.push(Deed::Count("sim_commit_wait_us", waited_us));
                let took_us = cx.now.since(current.begun_at).as_micros() as u64;
                cx.deeds.push(Deed::Count("sim_transaction_us", took_us));
                for txn in self.errand.take().into_iter().flat_map(|errand| errand.questions) {
                    self.ask(txn, cx);
                }
            }
            (Some(_), Outcome::Aborted) => self.hear_abort(&finished.abort.unwrap_or_default(), cx),
            (Some((begun, _)), Outcome::Undecided | Outcome::Forgotten) => {
                cx.count("sim_commits_unknown");
                self.ask(begun.txn, cx);
            }
        }
        self.rest(cx);
    }

    /// Takes a notice about its plan, or gives it back.
    fn follow_plan(&mut self, notice: Notice, cx: &mut Context) -> Option<Notice> {
        let Some(plan) = &mut self.plan else { return Some(notice) };
        match notice {
            Notice::Begun(begun) => {
                plan.handle_begun(begun, cx);
                if cx.dice.chance(200) {
                    let delay = cx.dice.span(ms(1) / 10, ms(50));
                    cx.after(delay, plan.tag + DAWDLED);
                } else {
                    self.tag += 1;
                    plan.commit(self.tag, cx);
                }
            }
            Notice::PlanReport(report) => plan.handle_report(&report, cx),
            Notice::Finished(finished) => {
                let txn = plan.handle_finished(&finished, cx);
                if finished.abort.as_ref().is_some_and(|it| it.reason() == Reason::Deadlock) {
                    self.retry = plan.begun.map(|begun| (plan.script.clone(), begun.age));
                }
                if let Some(txn) = txn.filter(|_| finished.outcome() == Outcome::Undecided) {
                    self.ask(txn, cx);
                }
                self.rest(cx);
            }
            other => return Some(other),
        }
        None
    }

    fn handle_plan_timer(&mut self, token: u64, cx: &mut Context) {
        let Some(plan) = &mut self.plan else { return };
        if token == plan.tag + DAWDLED {
            self.tag += 1;
            plan.commit(self.tag, cx);
        } else if token != plan.tag {
        } else if let Ending::Die(_) = plan.script.ending {
            cx.deeds.push(Deed::Die);
        } else if plan.cancel(cx) {
            self.rest(cx);
        }
    }

    /// `step` says whether the snapshot goes on.
    fn follow_snapshot(
        &mut self,
        cx: &mut Context,
        step: impl FnOnce(&mut SnapshotTry, &mut u64, &mut Context) -> bool,
    ) {
        if let Some(over) = self.snapshot.take_if(|it| !step(it, &mut self.tag, cx)) {
            over.abandon(cx).into_iter().for_each(|cancel| cx.send(cancel));
            self.rest(cx);
        }
    }

    fn handle_known(&mut self, known: Known, cx: &mut Context) {
        let txn = self.questions.remove(&known.tag).expect("one answer for each question");
        cx.truth.answer(txn, known.outcome(), cx.host);
        let is_owed = self.insistent && cx.truth.healthy_since.is_some();
        let evasive = is_owed && known.outcome() == Outcome::Undecided;
        if evasive && cx.truth.outcast == Some(cx.host) {
            // A host that is cut off from its guardians cannot know. It must tell once it is back.
            return self.ask(txn, cx);
        }
        require!(cx.truth, !evasive, Rest, "host {} cannot tell how {txn} ended", cx.host);
        if known.outcome() == Outcome::Forgotten {
            cx.count("sim_answers_forgotten");
        }
    }

    fn cancel(&mut self, cx: &mut Context) {
        if let Some(Current { begun: Some(Begun { txn, .. }), tag, .. }) = self.current {
            cx.truth.abandon(cx.life(txn, tag));
            cx.send(Cancel { txn });
        }
        self.rest(cx);
    }

    fn rest(&mut self, cx: &mut Context) {
        (self.current, self.plan) = (None, None);
        let rest = cx.dice.about(if self.insistent { ms(100) } else { cx.workload.rest });
        // Owners wake on a common beat, so that even a few of them meet.
        let beat_us = cx.workload.rest.as_micros().max(1) as u64;
        let wake = Time((cx.now + rest).0.next_multiple_of(beat_us));
        let slack = cx.dice.span(ms(1) / 100, ms(if cx.workload.has_early_locks { 4 } else { 20 }));
        cx.after(wake.since(cx.now) + slack, RESTED);
    }
}

impl Actor for Owner {
    fn connected(&mut self, cx: &mut Context) {
        match self.baton.clone() {
            Some(baton) => self.take_over(baton, cx),
            None => self.begin(cx),
        }
    }

    fn notice(&mut self, notice: Notice, cx: &mut Context) {
        if self.snapshot.as_ref().is_some_and(|it| it.awaits(&notice)) {
            return self.follow_snapshot(cx, |it, tags, cx| it.handle(notice, tags, cx));
        }
        let Some(notice) = self.follow_plan(notice, cx) else { return };
        match notice {
            Notice::Begun(begun) => self.handle_begun(begun, cx),
            Notice::Returned(returned) => self.handle_returned(returned, cx),
            Notice::Finished(finished) => self.handle_finished(finished, cx),
            Notice::Known(known) => self.handle_known(known, cx),
            Notice::Issued(issued) if issued.tag >= BY_TOKEN => {
                self.courier.handle_issued(issued, cx)
            }
            Notice::Issued(issued) => self.hand_over(issued.token, cx),
            Notice::Refused(_)
                if self.current.as_ref().is_some_and(|it| it.begun.is_none())
                    && self.baton.is_some() =>
            {
                cx.count("sim_take_overs_refused");
                self.current = None;
            }
            // The birth host that it has named was removed.
            Notice::Refused(it) if it.why.starts_with("there is no host") => self.rest(cx),
            other => require!(cx.truth, false, Conduct, "an owner was told {other:?}"),
        }
    }

    fn timer(&mut self, token: u64, cx: &mut Context) {
        match &self.current {
            _ if token >= BY_TOKEN => self.courier.give_up(token, cx),
            _ if self.snapshot.is_some() => {
                self.follow_snapshot(cx, |it, tags, cx| token != it.tag || it.go_on(tags, cx))
            }
            _ if self.plan.is_some() => self.handle_plan_timer(token, cx),
            None if token == RESTED => self.begin(cx),
            Some(current) if current.tag == token => match current.script.ending {
                Ending::Die(_) => cx.deeds.push(Deed::Die),
                _ if current.commit_asked_at.is_none() && !current.is_handing_over => {
                    self.cancel(cx)
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn receive(&mut self, post: Post, cx: &mut Context) {
        if let Post::Response { token, body } = post {
            self.courier.handle_response(token, body, cx);
        }
    }

    fn disconnected(&mut self, cx: &mut Context) {
        // One that has been handed over to nobody lives until its deadline.
        let current = self.current.take().filter(|current| !current.is_handing_over);
        if let Some(Current { begun: Some(begun), tag, .. }) = current {
            cx.truth.abandon(cx.life(begun.txn, tag));
            cx.truth.disown_heir(begun.txn);
        }
        self.plan.take().into_iter().for_each(|it| it.abandon(cx));
        self.snapshot.take().into_iter().for_each(|it| _ = it.abandon(cx));
        self.questions.clear();
    }

    fn awaited(&self) -> Vec<(TxnId, Time)> {
        let asked = self.current.as_ref().and_then(|it| it.begun.zip(it.commit_asked_at));
        let planned = self.plan.as_ref().and_then(PlanTry::awaited);
        asked.map(|(begun, at)| (begun.txn, at)).or(planned).into_iter().collect()
    }

    fn is_in_transaction(&self) -> bool {
        self.current.is_some() || self.plan.is_some() || self.snapshot.is_some()
    }

    fn unfinished(&self) -> Option<String> {
        if let Some(current) = &self.current {
            Some(format!("runs {:?}", current.begun.map(|begun| begun.txn)))
        } else if let Some(plan) = &self.plan {
            Some(format!("runs the plan {:?}", plan.begun.map(|begun| begun.txn)))
        } else if self.snapshot.is_some() {
            Some("reads from a snapshot".into())
        } else if let Some(txn) = self.questions.values().next() {
            Some(format!("has no answer about {txn}"))
        } else {
            self.errand.as_ref().map(|_| "has not committed".into())
        }
    }
}
