//! Makes sure that a cycle is real before its victim is aborted.
//!
//! The victim's root asks each server whether that very edge still stands, and each member's root
//! whether it is still active. Every one of these facts was seen before the confirmation began and
//! is vouched for after, and none of them returns once it has ended. So all were true together when
//! it began. No clocks are compared, and loss, delay or a restart can only make it fail.
//!
//! A confirmation *lingers* after its last repeat, or the cycles of a slow server or host would never be broken.
//! It then holds up no other. If it is answered after all, it asks again the roots that had answered in time, so
//! that a cycle which has lost a member meanwhile loses no second one.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId, SessionId, Time, TxnId, Wait,
    deadlock::{
        Accusation, AskActive, AskStands, Check, Checked, Edge, FromDetector, Look, QueueId, Route,
        Step, Testimony,
    },
    inspect::Deadlock,
};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Sink, Transactions,
    patience::Patience,
    post::Post,
    queues::Queues,
    routes::{Routes, direct, for_repeat},
    trees::routes_over,
};

/// More than one, so that a stale accusation does not keep out a true one. Each look has so many of its own.
const CONFIRMATIONS_PER_VICTIM_MAX: usize = 3;
const CHECKS_MAX: usize = 1 << 16;
const LINGERING_TIME: Duration = Duration::from_secs(2);

/// The recent deadlocks are kept up to this many steps in all.
const RECENT_STEPS_MAX: usize = 2048;

pub(super) struct Confirmations {
    random: SmallRng,
    running: FxHashMap<u64, Confirmation>,
    by_victim: FxHashMap<TxnId, Vec<u64>>,
    timers: BTreeSet<(Time, u64)>,
    /// Other confirmations' questions that a server here has yet to answer.
    checks: BTreeMap<u64, PassedOn>,
    last_check: u64,
    victims: VecDeque<Vec<Wait>>,
    recent: VecDeque<(Time, Vec<Wait>)>,
    recent_steps: usize,
}

struct Confirmation {
    accusation: Accusation,
    accuser: Route,
    /// How the accuser reaches the hosts.
    onward: Routes,
    /// Question 2n is about the edges of step n, and question 2n + 1 about its waiter.
    unanswered: BTreeSet<u32>,
    /// The questions that roots have answered before it lingered.
    prompt_roots: BTreeSet<u32>,
    patience: Patience,
    is_lingering: bool,
}

struct PassedOn {
    session: SessionId,
    asker: Route,
    topic: u64,
    question: u32,
    /// The queue and its version, if the server's own reports say yes.
    reported: Option<(QueueId, u64)>,
}

impl Confirmations {
    pub fn new(seed: u64) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            running: FxHashMap::default(),
            by_victim: FxHashMap::default(),
            timers: BTreeSet::new(),
            checks: BTreeMap::new(),
            last_check: 0,
            victims: VecDeque::new(),
            recent: VecDeque::new(),
            recent_steps: 0,
        }
    }

    pub fn begin(
        &mut self,
        now: Time,
        accuser: Route,
        mut accusation: Accusation,
        txns: &impl Transactions,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        let mut onward = Routes::default();
        accusation.detours.drain(..).for_each(|route| onward.note(route));
        let victim = accusation.precedence.victim;
        let is_alike = |other: &&Accusation| other.precedence.look == accusation.precedence.look;
        if !self.is_alive(victim, txns)
            || !is_closed(&accusation)
            || self.against(victim).filter(is_alike).count() >= CONFIRMATIONS_PER_VICTIM_MAX
            || self.against(victim).any(|other| *other == accusation)
        {
            return;
        }
        out.count("confirmations_begun");
        if planted!("no-confirmation") {
            return self.condemn(now, accusation);
        }
        let questions = 0..2 * accusation.steps.len() as u32;
        let unanswered = questions.filter(|it| it % 2 == 1 || !accusation.is_polled()).collect();
        self.start(now, (accusation, accuser, onward), unanswered, post);
    }

    fn start(
        &mut self,
        now: Time,
        (accusation, accuser, onward): (Accusation, Route, Routes),
        unanswered: BTreeSet<u32>,
        post: &mut Post,
    ) {
        let (id, victim) = (self.random.random(), accusation.precedence.victim);
        let patience = Patience::due_at(now + post.round_trip.first_silence());
        let (prompt_roots, is_lingering) = (BTreeSet::new(), false);
        let confirmation = Confirmation {
            accusation,
            accuser,
            onward,
            unanswered,
            prompt_roots,
            patience,
            is_lingering,
        };
        confirmation.ask(id, |host| [direct(host)], post);
        self.timers.insert((confirmation.patience.due(), id));
        self.by_victim.entry(victim).or_default().push(id);
        self.running.insert(id, confirmation);
    }

    /// A member that is likely to be aborted itself would break the cycle anyway. Precedence is a
    /// total order, so of accusations that wait for each other in this way one always goes ahead.
    pub fn testify(&self, ask: AskActive, txns: &impl Transactions) -> Testimony {
        let doomed = ask.txn != ask.precedence.victim
            && self.against(ask.txn).any(|accusation| accusation.precedence < ask.precedence);
        Testimony { question: ask.question, yes: self.is_alive(ask.txn, txns) && !doomed }
    }

    /// Only the server knows: the detector's copy of its queues may be behind.
    pub fn pass_on(
        &mut self,
        (now, asker, topic): (Time, Route, u64),
        AskStands { question, queue, edges, look }: AskStands,
        session: Option<SessionId>,
        queues: &mut Queues,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        let is_lasting = look <= i32::from(Look::Lasting);
        let Some(session) = session.filter(|&it| out.reserve_notice(it)) else {
            if is_lasting {
                queues.witnesses.doubt(now, queue.reporter);
            }
            return post.send(asker, topic, Testimony { question, yes: false });
        };
        if self.checks.len() == CHECKS_MAX {
            self.checks.pop_first();
        }
        let is_reported = edges.iter().all(|edge| queues.shows(queue, edge));
        let reported = queues.version(queue).filter(|_| is_reported).map(|it| (queue, it));
        let id = self.check(now, (session, queue), edges, queues, out);
        if is_lasting {
            queues.witnesses.note_lasting_check(now, queue.reporter, id);
        }
        self.checks.insert(id, PassedOn { session, asker, topic, question, reported });
    }

    /// Asks a server that has waits about no edge at all, to see whether it answers. One that reads nothing, and
    /// so has no room for the question, owes an answer all the same.
    pub fn check_on(
        &mut self,
        now: Time,
        (session, reporter): (SessionId, u64),
        queues: &mut Queues,
        out: &mut impl Sink,
    ) {
        let Some(queue) = queues.reported_by(reporter).next() else { return };
        if out.reserve_notice(session) {
            self.check(now, (session, queue), Vec::new(), queues, out);
        } else {
            queues.witnesses.note_check(now, reporter, self.last_check + 1);
        }
    }

    fn check(
        &mut self,
        now: Time,
        (session, queue): (SessionId, QueueId),
        edges: Vec<Edge>,
        queues: &mut Queues,
        out: &mut impl Sink,
    ) -> u64 {
        self.last_check += 1;
        queues.witnesses.note_check(now, queue.reporter, self.last_check);
        let check = Check { id: self.last_check, table: queue.table, edges };
        out.notify(session, FromDetector { kind: Some(check.into()) });
        self.last_check
    }

    pub fn handle_checked(
        &mut self,
        now: Time,
        (session, reporter): (SessionId, u64),
        checked: Checked,
        queues: &mut Queues,
        post: &mut Post,
    ) {
        queues.witnesses.note_answer(now, reporter, checked);
        if self.checks.get(&checked.id).is_some_and(|check| check.session == session)
            && let Some(PassedOn { asker, topic, question, reported, .. }) =
                self.checks.remove(&checked.id)
        {
            let is_unchanged = |&(queue, version): &_| queues.version(queue) == Some(version);
            if let Some((queue, version)) =
                reported.filter(|it| !checked.stands && is_unchanged(it))
            {
                queues.witnesses.note_denial(now, queue, version);
            }
            post.send(asker, topic, Testimony { question, yes: checked.stands });
        }
    }

    pub fn handle_testimony(
        &mut self,
        now: Time,
        id: u64,
        testimony: Testimony,
        txns: &impl Transactions,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        let Some(confirmation) = self.running.get_mut(&id) else { return };
        let is_new = confirmation.unanswered.remove(&testimony.question);
        if is_new && testimony.question % 2 == 1 && !confirmation.is_lingering {
            confirmation.prompt_roots.insert(testimony.question);
        }
        if !testimony.yes {
            out.count("confirmations_refuted");
            self.end(id);
        } else if confirmation.unanswered.is_empty()
            && let Some(Confirmation {
                accusation,
                accuser,
                onward,
                prompt_roots,
                is_lingering,
                ..
            }) = self.end(id)
            && self.is_alive(accusation.precedence.victim, txns)
        {
            if is_lingering && !prompt_roots.is_empty() {
                return self.start(now, (accusation, accuser, onward), prompt_roots, post);
            }
            out.count("deadlocks");
            self.condemn(now, accusation);
        }
    }

    pub fn handle_time(&mut self, now: Time, post: &mut Post, out: &mut impl Sink) {
        while let Some(&(due, id)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.remove(&(due, id));
            let Some(confirmation) = self.running.get_mut(&id) else { continue };
            if !confirmation.is_lingering && confirmation.patience.persist(now, post.round_trip) {
                confirmation.ask_again(id, post);
            } else if !confirmation.is_lingering {
                confirmation.is_lingering = true;
                confirmation.patience = Patience::due_at(now + LINGERING_TIME);
            } else {
                out.count("confirmations_abandoned");
                self.end(id);
                continue;
            }
            self.timers.insert((confirmation.patience.due(), id));
        }
    }

    pub fn poll_victim(&mut self) -> Option<Vec<Wait>> {
        self.victims.pop_front()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.timers.first().map(|&(due, _)| due)
    }

    pub fn recent(&self, now: Time) -> Vec<Deadlock> {
        let deadlock = |(at, cycle): &(Time, Vec<Wait>)| Deadlock {
            ago_ms: now.since(*at).as_millis() as u64,
            cycle: cycle.clone(),
        };
        self.recent.iter().map(deadlock).collect()
    }

    fn is_alive(&self, txn: TxnId, txns: &impl Transactions) -> bool {
        txns.is_active(txn) && self.victims.iter().all(|cycle| cycle[0].waiter != txn)
    }

    fn against(&self, victim: TxnId) -> impl Iterator<Item = &Accusation> {
        let all = self.by_victim.get(&victim).into_iter().flatten().map(|id| &self.running[id]);
        all.filter(|it| !it.is_lingering).map(|it| &it.accusation)
    }

    fn end(&mut self, id: u64) -> Option<Confirmation> {
        let confirmation = self.running.remove(&id)?;
        let victim = confirmation.accusation.precedence.victim;
        self.timers.remove(&(confirmation.patience.due(), id));
        let others = self.by_victim.get_mut(&victim)?;
        others.retain(|&other| other != id);
        if others.is_empty() {
            self.by_victim.remove(&victim);
        }
        Some(confirmation)
    }

    fn condemn(&mut self, now: Time, accusation: Accusation) {
        let steps = accusation.steps.into_iter().take(accusation.cycle_length as usize);
        let cycle: Vec<_> = steps
            .map(|step| {
                let key = Bytes::copy_from_slice(&step.key);
                Wait { waiter: step.waiter, host: step.queue.host, server: step.server, key }
            })
            .collect();
        self.recent_steps += cycle.len();
        while self.recent_steps > RECENT_STEPS_MAX
            && let Some((_, oldest)) = self.recent.pop_front()
        {
            self.recent_steps -= oldest.len();
        }
        self.recent.push_back((now, cycle.clone()));
        self.victims.push_back(cycle);
    }
}

/// The steps lead from the victim round to it, and nobody in them waits for an outsider. Servers vouch only
/// for single edges, so without this an accuser's mistake could make a false victim.
fn is_closed(Accusation { steps, cycle_length, precedence, .. }: &Accusation) -> bool {
    let members: FxHashSet<_> = steps.iter().map(|step| step.waiter).collect();
    let is_held = |step: &Step| {
        let is_inside = |edge: &Edge| edge.waiter == step.waiter && members.contains(&edge.blocker);
        !step.edges.is_empty() && step.edges.iter().all(is_inside)
    };
    let cycle = steps.get(..*cycle_length as usize).unwrap_or_default();
    let mut pairs = cycle.iter().zip(cycle.iter().cycle().skip(1));
    cycle.first().is_some_and(|step| step.waiter == precedence.victim)
        && pairs.all(|(step, next)| step.edges.iter().any(|edge| edge.blocker == next.waiter))
        && steps.iter().all(is_held)
}

impl Confirmation {
    /// Its detours follow the cycle's own links and the accuser's routes in turn. The first are all that the
    /// promise counts on, and the second also lead round a link that a member no longer needs.
    fn ask_again(&self, id: u64, post: &mut Post) {
        let here = post.host();
        let links =
            if self.patience.silences() % 2 == 1 { &self.accusation.links[..] } else { &[] };
        let own = routes_over(links, here);
        let routes_to = |host| match own.is_direct(host) {
            true => for_repeat(here, self.accuser.clone(), self.onward.to(host)),
            false => for_repeat(here, own.to(host), direct(host)),
        };
        self.ask(id, routes_to, post);
    }

    fn ask<R: IntoIterator<Item = Route>>(
        &self,
        id: u64,
        routes_to: impl Fn(HostId) -> R,
        post: &mut Post,
    ) {
        let Accusation { steps, precedence, .. } = &self.accusation;
        for &question in &self.unanswered {
            let step = &steps[question as usize / 2];
            if question % 2 == 0 {
                let (queue, edges) = (step.queue, step.edges.clone());
                let ask = AskStands { question, queue, edges, look: precedence.look };
                routes_to(step.queue.host)
                    .into_iter()
                    .for_each(|to| post.send(to, id, ask.clone()));
            } else {
                let ask = AskActive { question, txn: step.waiter, precedence: *precedence };
                routes_to(step.waiter.birth).into_iter().for_each(|to| post.send(to, id, ask));
            }
        }
    }
}
