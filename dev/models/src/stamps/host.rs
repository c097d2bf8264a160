//! One host: its state, its owners, and the calls that it makes and confirms.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;

use super::{
    Rule,
    env::{Env, Event, FORKED},
    handlers::{Branch, Handler},
    log::Log,
    message::{
        Call, Hop, HostId, Id, Key, Kind, Message, Record, Release, Return, Stamp, Timer, View,
    },
    stories::{Script, Step, Target, next_step},
};

/// A snapshot is a clone of this.
#[derive(Clone)]
pub struct Host {
    pub id: HostId,
    pub log: Log,
    /// It has found out that it was rolled back.
    pub is_halted: bool,
    /// The last commit that wrote each key.
    pub values: BTreeMap<Key, Id>,
    /// For each server, the highest stamp of a release that it has got.
    pub seen: [Stamp; 2],
    pub branches: BTreeMap<Id, Branch>,
    pub handlers: BTreeMap<Id, Handler>,
    /// The calls that it has taken, so that it takes none twice.
    pub taken: BTreeSet<Id>,
    /// The releases that have come, and must wait.
    pub held: Vec<Release>,
    made: BTreeMap<Id, Made>,
    roots: BTreeMap<Id, Root>,
    /// The calls whose callers it has asked to confirm them, and whether they have.
    confirmations: BTreeMap<Id, bool>,
}

/// A call, at its caller.
#[derive(Clone)]
struct Made {
    txn: Id,
    /// The call whose handler has made it, unless the owner has.
    within: Option<Id>,
    has_returned: bool,
    /// The value of an entry that was logged after it.
    pledge: Option<Stamp>,
    askers: Vec<HostId>,
}

#[derive(Clone, Default)]
struct Root {
    view: View,
    script: Option<Script>,
    /// Without a script.
    stages_left: u32,
    has_failed: bool,
    has_prepared: bool,
    /// While the owner waits for its replies: the value of the entry that must be proved first.
    pledge: Option<Stamp>,
}

impl Root {
    fn next_step(&mut self, env: &mut Env) -> Option<Step> {
        if self.has_failed {
            Some(Step::Abort)
        } else if let Some(script) = &mut self.script {
            next_step(script, env)
        } else if self.stages_left > 0 {
            self.stages_left -= 1;
            Some(Step::Call(env.draw_target()))
        } else if !self.has_prepared && env.chance(env.shape.prepare_chance) {
            Some(Step::Prepare)
        } else {
            env.chance(env.shape.abort_chance).then_some(Step::Abort)
        }
    }
}

impl Host {
    pub fn new(id: HostId, env: &mut Env) -> Self {
        let (values, seen, branches, handlers, taken, held, made, roots, confirmations) =
            Default::default();
        let (log, is_halted) = (Log::new(id, env), false);
        Self {
            id,
            log,
            is_halted,
            values,
            seen,
            branches,
            handlers,
            taken,
            held,
            made,
            roots,
            confirmations,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.branches.is_empty() && self.handlers.is_empty() && self.roots.is_empty()
    }

    /// Its servers keep their values, and forget the stamps behind them.
    pub fn restart(&mut self, env: &Env) {
        self.seen = [if env.keeps(Rule::RestartAtTheCeiling) { self.log.ceiling } else { 0 }; 2];
    }

    pub fn handle(&mut self, env: &mut Env, message: Message) {
        match message {
            Message::Begin(script) => {
                let (txn, stages_left) = (env.next_id(), env.rng.random_range(1..=3));
                self.roots.insert(txn, Root { stages_left, script, ..Root::default() });
                self.set_timer(env, Timer::Owner(txn));
            }
            Message::Call(call) => self.take_call(env, call),
            Message::Return(returned) => self.take_return(env, returned),
            Message::Release(release) => self.take_release(env, release),
            Message::Proved(entry) => _ = self.log.note_proved(env, entry),
            Message::Confirm { call, asker } => {
                if let Some(made) = self.made.get_mut(&call) {
                    made.pledge.get_or_insert_with(|| self.log.pledge(env, 0));
                    made.askers.push(asker);
                }
            }
            Message::Confirmed(call) => _ = self.confirmations.insert(call, true),
        }
    }

    pub fn fire(&mut self, env: &mut Env, timer: Timer) {
        match timer {
            Timer::Handler(call) => self.run_handler(env, call),
            Timer::Owner(txn) => self.run_owner(env, txn),
            Timer::LockWait(call) => self.end_lock_wait(env, call),
            Timer::Patience(call) => self.lose_patience(env, call),
            Timer::Ship => env.soon(Event::Append(self.id, self.log.entries.clone())),
        }
    }

    pub fn set_timer(&self, env: &mut Env, timer: Timer) {
        env.soon(Event::Timer(self.id, timer));
    }

    /// Does whatever need wait no longer.
    pub fn advance(&mut self, env: &mut Env) {
        self.apply_releases(env);
        self.advance_handlers(env);
        let is_proved = |pledge: Option<Stamp>| pledge.is_some_and(|it| it <= self.log.cover);
        for (&call, made) in self.made.iter_mut().filter(|(_, it)| is_proved(it.pledge)) {
            made.askers.drain(..).for_each(|asker| env.send(asker, Message::Confirmed(call)));
        }
        for (&txn, root) in self.roots.iter_mut().filter(|(_, it)| is_proved(it.pledge)) {
            if self.made.values().all(|it| it.txn != txn || it.within.is_some() || it.has_returned)
            {
                root.pledge = None;
                env.soon(Event::Timer(self.id, Timer::Owner(txn)));
            }
        }
    }

    /// A call leaves at once, and nothing proves it unless somebody asks.
    pub fn call(
        &mut self,
        env: &mut Env,
        txn: Id,
        within: Option<&Call>,
        mut view: View,
        target: Target,
    ) {
        let id = env.next_id();
        let (mut path, mut valid) = (Vec::new(), self.log.cover);
        if let Some(within) = within {
            path.clone_from(&within.path);
            if env.keeps(Rule::ValidOfTheWholePath) && !self.is_confirmed(env, within) {
                valid = valid.min(within.valid);
            }
        }
        path.push(Hop { caller: self.id, call: id });
        view.histories |= env.history_of(self.id);
        let (within, askers) = (within.map(|it| it.hop().call), Vec::new());
        self.made.insert(id, Made { txn, within, has_returned: false, pledge: None, askers });
        let Target { host, server, delay, script } = target;
        let call =
            Event::Message(host, Message::Call(Call { txn, server, path, view, valid, script }));
        if delay == 0 { env.soon(call) } else { env.after(delay, call) }
    }

    pub fn awaits(&self, call: Id) -> bool {
        self.made.get(&call).is_some_and(|it| !it.has_returned)
    }

    fn take_return(&mut self, env: &mut Env, returned: Return) {
        let Some(made) = self.made.get_mut(&returned.call).filter(|it| !it.has_returned) else {
            return;
        };
        made.has_returned = true;
        match (made.within, self.roots.get_mut(&made.txn)) {
            (Some(call), _) => self.take_reply(env, call, returned),
            (None, Some(root)) => {
                root.view.merge(&returned.view);
                root.has_failed |= returned.has_failed;
            }
            (None, None) => unreachable!("a root waits for its returns"),
        }
    }

    fn hops_to_confirm<'a>(env: &Env, call: &'a Call) -> &'a [Hop] {
        let first = if env.keeps(Rule::ConfirmTheWholePath) { 0 } else { call.path.len() - 1 };
        &call.path[first..]
    }

    /// Whether each caller on its path has made its call in the history that has won. That lasts.
    pub fn is_confirmed(&self, env: &Env, call: &Call) -> bool {
        let is_confirmed = |hop: &Hop| self.confirmations.get(&hop.call) == Some(&true);
        Self::hops_to_confirm(env, call).iter().all(is_confirmed)
    }

    /// The same, and it asks those that it has not asked yet.
    pub fn confirm(&mut self, env: &mut Env, call: &Call) -> bool {
        for hop in Self::hops_to_confirm(env, call) {
            self.confirmations.entry(hop.call).or_insert_with(|| {
                env.send(hop.caller, Message::Confirm { call: hop.call, asker: self.id });
                false
            });
        }
        self.is_confirmed(env, call)
    }

    fn run_owner(&mut self, env: &mut Env, txn: Id) {
        let mut root = self.roots.remove(&txn).expect("an owner has one timer at a time");
        match root.next_step(env) {
            Some(Step::Call(target)) => {
                self.call(env, txn, None, root.view.clone(), target);
                if env.chance(env.shape.parallel_chance) {
                    let target = env.draw_target();
                    self.call(env, txn, None, root.view.clone(), target);
                }
                root.pledge = Some(self.log.pledge(env, 0));
            }
            Some(Step::Sleep(time)) => env.after(time, Event::Timer(self.id, Timer::Owner(txn))),
            Some(Step::Prepare) => {
                root.has_prepared = true;
                self.log_release(env, txn, Kind::Prepare, root.view.clone());
                self.set_timer(env, Timer::Owner(txn));
            }
            Some(Step::Abort) => return drop(self.log_release(env, txn, Kind::Abort, root.view)),
            Some(step) => unreachable!("an owner cannot {step:?}"),
            None => {
                let commit = self.log_release(env, txn, Kind::Commit, root.view);
                return self.pass_locks_early(env, commit);
            }
        }
        self.roots.insert(txn, root);
    }

    /// The guardians send it out once they have it.
    fn log_release(&mut self, env: &mut Env, txn: Id, kind: Kind, view: View) -> Release {
        let is_stamped = match kind {
            Kind::Prepare => env.keeps(Rule::PrepareIsStamped),
            Kind::Abort => env.keeps(Rule::AbortIsStamped),
            Kind::Commit => true,
        };
        let parts = [
            (Rule::StampOfTheRoot, self.log.stamp(env)),
            (Rule::StampsOfTheBallots, view.ballots.iter().map(|it| it.stamp).max().unwrap_or(0)),
            (Rule::StampOfTheNeeds, view.needs),
        ];
        let parts = parts.into_iter().filter(|(rule, _)| is_stamped && env.keeps(*rule));
        let release = Release { txn, kind, stamp: parts.map(|it| it.1).max().unwrap_or(0), view };
        let id = env.next_id();
        self.log.append(env, id, 0, Record::Release(release.clone()));
        release
    }

    /// The root's own servers may hand their locks on before the decision is stored. That of a host which is never
    /// rolled back will be.
    fn pass_locks_early(&mut self, env: &mut Env, mut commit: Release) {
        if self.id != FORKED && env.chance(env.shape.early_chance) {
            env.judge.note_commit(commit.txn, &commit.view);
            commit.stamp *= Stamp::from(env.keeps(Rule::EarlyPassIsStamped));
            self.take_release(env, commit);
        }
    }
}
