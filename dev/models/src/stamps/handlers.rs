//! A host's servers: what a call or a reply waits for before its handler gets it, and what a release waits for.

use std::{collections::BTreeSet, mem};

use rand::Rng;

use super::{
    Rule,
    env::{Env, Event, FIRST, SECOND},
    host::Host,
    judge::Mix,
    message::{Ballot, Call, Hop, Id, Key, Kind, Record, Release, Return, Stamp, Timer, View},
    stories::{Step, next_step},
};

const DEPTH_MAX: usize = 3;

/// One transaction's part on one host.
#[derive(Clone, Default)]
pub struct Branch {
    /// Those that a handler has got.
    calls: Vec<Call>,
    /// With whether each is exclusive.
    locks: BTreeSet<(Key, bool)>,
    /// With the histories that had a part in each.
    writes: Vec<(Key, Id, u8)>,
    /// It takes no more calls.
    is_closed: bool,
}

#[derive(Clone)]
pub struct Handler {
    call: Call,
    view: View,
    state: State,
    /// Without a script.
    steps_left: u32,
    /// Its call is an owner's and had no values, and it has had no reply. All that it knows is under this host's locks.
    is_blank: bool,
    /// It sees nothing more, and fails once its own call has returned.
    is_stopped: bool,
}

#[derive(Clone)]
enum State {
    /// The daemon has its call, or the reply to its own, and has yet to hand that over.
    Withheld {
        values: View,
        is_reply: bool,
    },
    Running,
    Locking {
        key: Key,
        is_write: bool,
    },
    Calling,
}

/// Which of a host's two counters a server goes by.
fn counter_of(env: &Env, server: usize) -> usize {
    if env.shape.servers_share_locks && env.keeps(Rule::SharedLocksShareSeen) { 0 } else { server }
}

fn table_of(env: &Env, server: usize) -> usize {
    if env.shape.servers_share_locks { 0 } else { server }
}

/// Calls and replies.
impl Host {
    pub fn take_call(&mut self, env: &mut Env, call: Call) {
        if self.branches.get(&call.txn).is_some_and(|it| it.is_closed)
            || !self.taken.insert(call.hop().call)
        {
            return;
        }
        self.hear_ballots(env, &call.view);
        self.branches.entry(call.txn).or_default();
        let handler = Handler {
            view: View::default(),
            state: State::Withheld { values: call.view.clone(), is_reply: false },
            steps_left: env.rng.random_range(1..=3),
            is_blank: call.path.len() == 1 && !call.view.has_values(),
            is_stopped: false,
            call,
        };
        self.handlers.insert(handler.call.hop().call, handler);
    }

    pub fn take_reply(&mut self, env: &mut Env, call: Id, returned: Return) {
        self.hear_ballots(env, &returned.view);
        let Some(handler) = self.handlers.get_mut(&call) else { return };
        handler.is_blank &= !env.keeps(Rule::ReplyEndsTheExemption);
        handler.state = State::Withheld { values: returned.view, is_reply: true };
        if returned.has_failed || handler.is_stopped {
            self.stop(env, call);
        }
    }

    fn hear_ballots(&mut self, env: &Env, view: &View) {
        self.is_halted |= !self.log.hear_ballots(env, view) && env.keeps(Rule::UnknownBallotHalts);
    }

    pub fn advance_handlers(&mut self, env: &mut Env) {
        for call in Vec::from_iter(self.handlers.keys().copied()) {
            match self.handlers[&call].state {
                State::Withheld { .. } => self.hand_over(env, call),
                State::Locking { key, is_write } => _ = self.lock(env, call, key, is_write),
                State::Running | State::Calling => {}
            }
        }
    }

    fn hand_over(&mut self, env: &mut Env, id: Id) {
        let mut handler = self.handlers.remove(&id).expect("it is withheld");
        if let State::Withheld { values, is_reply } = &handler.state
            && self.may_hand_over(env, &handler, values, *is_reply)
        {
            if !is_reply {
                self.branches.entry(handler.call.txn).or_default().calls.push(handler.call.clone());
            }
            handler.view.merge(values);
            handler.state = State::Running;
            env.judge.note_view(&handler.view);
            self.set_timer(env, Timer::Handler(id));
        }
        self.handlers.insert(id, handler);
    }

    /// Each of the three waits begins at once, so that they overlap.
    fn may_hand_over(
        &mut self,
        env: &mut Env,
        it: &Handler,
        values: &View,
        is_reply: bool,
    ) -> bool {
        let (needs_rule, valid_rule) = match is_reply {
            true => (Rule::ReplyWaitsForItsNeeds, Rule::ReplyWaitsIfNotValid),
            false => (Rule::CallWaitsForItsNeeds, Rule::CallWaitsIfNotValid),
        };
        let is_covered = !env.keeps(needs_rule) || self.log.covers(env, values.needs);
        let is_valid = it.is_blank
            || self.seen[counter_of(env, it.call.server)] <= it.call.valid
            || !env.keeps(valid_rule)
            || self.confirm(env, &it.call);
        let audit_rule = if is_reply { Rule::ReplyIsAudited } else { Rule::CallIsAudited };
        let is_audited = !env.keeps(audit_rule) || self.audit(env, &it.call, values);
        let is_awaited = |hop: &Hop| hop.caller != self.id || self.awaits(hop.call);
        let is_wanted = it.call.path.iter().all(is_awaited) || !env.keeps(Rule::OwnCallsAreAwaited);
        is_covered && is_valid && is_audited && is_wanted
    }

    /// Calls that know nothing of each other may be from two histories, and must not read each other's writes.
    fn audit(&mut self, env: &mut Env, call: &Call, values: &View) -> bool {
        let is_strange = |other: &&Call| {
            let id = other.hop().call;
            table_of(env, other.server) == table_of(env, call.server)
                && call.path.iter().all(|it| it.call != id)
                && values.ballots.iter().all(|it| it.call != id)
        };
        let earlier = self.branches.get(&call.txn).map_or(&[][..], |it| &it.calls);
        let strange = Vec::from_iter(earlier.iter().filter(is_strange).cloned());
        strange.is_empty()
            || strange.iter().chain([call]).filter(|it| !self.confirm(env, it)).count() == 0
    }
}

/// What handlers do.
impl Host {
    pub fn run_handler(&mut self, env: &mut Env, id: Id) {
        let Some(handler) = self.handlers.get_mut(&id) else { return };
        let table = table_of(env, handler.call.server);
        let (row, is_write) = match handler.next_step(env) {
            Some(Step::Read(row)) => (row, false),
            Some(Step::Write(row)) => (row, true),
            Some(Step::Sleep(time)) => {
                return env.after(time, Event::Timer(self.id, Timer::Handler(id)));
            }
            Some(Step::Call(target)) => {
                handler.state = State::Calling;
                let (call, mut view) = (handler.call.clone(), handler.view.clone());
                view.needs = view.needs.max(self.seen[counter_of(env, call.server)]);
                return self.call(env, call.txn, Some(&call), view, target);
            }
            Some(step) => unreachable!("a handler cannot {step:?}"),
            None => return self.finish(env, id),
        };
        if !self.lock(env, id, Key { host: self.id, table, row }, is_write) {
            env.after(2 * env.shape.span, Event::Timer(self.id, Timer::LockWait(id)));
        }
    }

    /// Reads the key, and may write it. The daemon has no say in this.
    fn lock(&mut self, env: &mut Env, id: Id, key: Key, is_write: bool) -> bool {
        let Handler { call, view, state, .. } = self.handlers.get_mut(&id).expect("it runs");
        let mut others = self.branches.iter().filter(|(txn, _)| **txn != call.txn);
        if others.any(|(_, it)| it.locks.iter().any(|it| it.0 == key && (it.1 || is_write))) {
            *state = State::Locking { key, is_write };
            return false;
        }
        let branch = self.branches.get_mut(&call.txn).expect("a handler has a branch");
        branch.locks.insert((key, is_write));
        view.histories |= env.history_of(self.id);
        match branch.writes.iter().rfind(|it| it.0 == key) {
            Some(&(.., theirs))
                if matches!((theirs, view.histories), (FIRST, SECOND) | (SECOND, FIRST)) =>
            {
                env.judge.note_mix(Mix::OfHistories);
            }
            Some(_) => {}
            None if view.writes.iter().any(|it| it.0 == key) => env.judge.note_mix(Mix::LostWrite),
            None => _ = view.reads.insert((key, self.values.get(&key).copied())),
        }
        if is_write {
            let write = env.next_id();
            branch.writes.push((key, write, view.histories));
            view.writes.insert((key, write));
        }
        env.judge.note_view(view);
        *state = State::Running;
        self.set_timer(env, Timer::Handler(id));
        true
    }

    pub fn end_lock_wait(&mut self, env: &mut Env, id: Id) {
        if self.handlers.get(&id).is_some_and(|it| matches!(it.state, State::Locking { .. })) {
            self.stop(env, id);
        }
    }

    pub fn lose_patience(&mut self, env: &mut Env, id: Id) {
        if self.handlers.get(&id).is_some_and(|it| !self.is_confirmed(env, &it.call)) {
            self.stop(env, id);
        }
    }

    fn stop(&mut self, env: &mut Env, id: Id) {
        let handler = self.handlers.get_mut(&id).expect("it has not returned");
        handler.is_stopped = true;
        if !matches!(handler.state, State::Calling) {
            self.finish(env, id);
        }
    }

    fn finish(&mut self, env: &mut Env, id: Id) {
        let Handler { call, mut view, state, is_stopped, .. } =
            self.handlers.remove(&id).expect("it has not returned");
        if let State::Withheld { values, .. } = state {
            view.merge(&values);
        }
        let entry = env.next_id();
        view.ballots.insert(Ballot { host: self.id, call: id, entry, stamp: self.log.stamp(env) });
        view.needs = view.needs.max(self.seen[counter_of(env, call.server)]);
        view.histories |= env.history_of(self.id);
        let returned = Return { call: id, view, has_failed: is_stopped };
        self.log.append(env, entry, 0, Record::Return(call.hop().caller, returned));
    }
}

/// Releases.
impl Host {
    pub fn take_release(&mut self, env: &mut Env, release: Release) {
        let Some(branch) = self.branches.get_mut(&release.txn) else { return };
        branch.is_closed |= env.keeps(Rule::HeldReleaseRefusesCalls);
        for call in &branch.calls {
            let seen = &mut self.seen[counter_of(env, call.server)];
            *seen = release.stamp.max(*seen);
        }
        self.hear_ballots(env, &release.view);
        // The root has had all its returns, so these are of the other history.
        self.handlers.retain(|_, it| it.call.txn != release.txn);
        self.held.push(release);
    }

    pub fn apply_releases(&mut self, env: &mut Env) {
        for release in mem::take(&mut self.held) {
            if !self.branches.contains_key(&release.txn) {
                continue;
            }
            let has_room =
                self.log.has_room_for(env, release.stamp) || !env.keeps(Rule::CeilingFirst);
            if self.may_show_writes(env, &release) && has_room {
                self.apply(&release);
            } else {
                self.held.push(release);
            }
        }
    }

    fn may_show_writes(&mut self, env: &mut Env, release: &Release) -> bool {
        let written = Vec::from_iter(self.writes_of(release).map(|key| key.table));
        if written.is_empty() {
            return true;
        }
        let is_covered =
            !env.keeps(Rule::CommitWaitsForItsNeeds) || self.log.covers(env, release.view.needs);
        let exposed =
            self.handlers.values().filter(|it| it.is_exposed(env, &written, release.stamp));
        let mut exposed = Vec::from_iter(exposed.map(|it| it.call.clone()));
        exposed.retain(|call| env.keeps(Rule::CommitWaitsForHandlers) && !self.confirm(env, call));
        for call in &exposed {
            env.after(env.shape.span, Event::Timer(self.id, Timer::Patience(call.hop().call)));
        }
        is_covered && exposed.is_empty()
    }

    /// Only the writes that the decision names commit.
    fn writes_of(&self, release: &Release) -> impl Iterator<Item = Key> {
        let is_named = |it: &&(Key, Id, u8)| {
            release.kind == Kind::Commit && release.view.writes.contains(&(it.0, it.1))
        };
        self.branches[&release.txn].writes.iter().filter(is_named).map(|it| it.0)
    }

    fn apply(&mut self, release: &Release) {
        let written = Vec::from_iter(self.writes_of(release));
        self.values.extend(written.into_iter().map(|key| (key, release.txn)));
        let mut branch = self.branches.remove(&release.txn).expect("it was just found");
        if release.kind == Kind::Prepare {
            branch.locks.retain(|&(_, is_exclusive)| is_exclusive);
            branch.is_closed = true;
            self.branches.insert(release.txn, branch);
        } else if self.handlers.values().any(|it| it.call.txn == release.txn) {
            self.branches.insert(release.txn, Branch::default());
        }
    }
}

impl Handler {
    fn next_step(&mut self, env: &mut Env) -> Option<Step> {
        if let Some(script) = &mut self.call.script {
            return next_step(script, env);
        }
        self.steps_left = self.steps_left.checked_sub(1)?;
        if self.call.path.len() < DEPTH_MAX && env.chance(env.shape.nested_chance) {
            return Some(Step::Call(env.draw_target()));
        }
        // Some transactions only read, and some only write.
        let is_write = env.chance([0.0, 0.5, 1.0][self.call.txn as usize % 3]);
        let row = env.rng.random_range(0..env.shape.rows);
        Some(if is_write { Step::Write(row) } else { Step::Read(row) })
    }

    /// Whether it could read what a commit with this stamp has written in these tables, and may hold older values.
    fn is_exposed(&self, env: &Env, tables: &[usize], stamp: Stamp) -> bool {
        tables.contains(&table_of(env, self.call.server))
            && self.call.valid < stamp
            && !matches!(self.state, State::Withheld { .. })
            && !self.is_blank
            && !self.is_stopped
    }
}
