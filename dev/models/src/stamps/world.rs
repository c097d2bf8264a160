//! The hosts, their guardians, and the rollback.

use rand::Rng;

use super::{
    Rule,
    env::{Env, Event, FIRST, FORKED, SECOND, Time},
    host::Host,
    judge::Mix,
    message::{Entry, HostId, Id, Kind, Message, Record, Release, Stamp, Timer},
    stories::{ROLLBACK, SNAPSHOT, Story},
};

pub struct World {
    env: Env,
    story: Option<Story>,
    hosts: Vec<Host>,
    /// The entries that each host's guardians hold. They take those of whichever history reaches them first.
    stored: Vec<Vec<Id>>,
    /// So many more events at [`FORKED`] come before its snapshot.
    countdown: Option<u32>,
    snapshot: Option<Snapshot>,
}

struct Snapshot {
    host: Host,
    timers: Vec<(Time, Timer)>,
    /// What the first history has got since. A sender's kernel may send some of it again.
    received: Vec<Message>,
}

impl World {
    pub fn play(seed: u64, without: Option<Rule>, has_rollback: bool) -> Self {
        let mut world = Self::new(Env::new(seed, None, without), None);
        let (shape, env) = (world.env.shape, &mut world.env);
        for _ in 0..shape.transactions {
            let root = env.rng.random_range(0..shape.hosts);
            env.within(shape.span, Event::Message(root, Message::Begin(None)));
        }
        for _ in 0..shape.restarts {
            let host = env.rng.random_range(FORKED + 1..shape.hosts);
            env.within(2 * shape.span, Event::Restart(host));
        }
        world.countdown = has_rollback.then(|| env.rng.random_range(0..40));
        world.run()
    }

    pub fn tell(story: Story, seed: u64, without: Option<Rule>) -> Self {
        let mut world = Self::new(Env::new(seed, Some(story.shape), without), Some(story));
        let env = &mut world.env;
        for &(time, root, script) in story.transactions {
            env.after(time, Event::Message(root, Message::Begin(Some(script))));
        }
        for _ in 0..story.shape.restarts {
            let time = env.rng.random_range(SNAPSHOT..ROLLBACK);
            env.after(time, Event::Restart(1));
        }
        env.after(SNAPSHOT, Event::Snapshot);
        env.after(ROLLBACK, Event::RollBack);
        world.run()
    }

    fn new(mut env: Env, story: Option<Story>) -> Self {
        let hosts = Vec::from_iter((0..env.shape.hosts).map(|id| Host::new(id, &mut env)));
        let stored = vec![Vec::new(); hosts.len()];
        Self { env, story, hosts, stored, countdown: None, snapshot: None }
    }

    fn run(mut self) -> Self {
        while let Some(((now, _), event)) = self.env.events.pop_first() {
            self.env.now = now;
            self.step(event);
        }
        self
    }

    pub fn mix(&self) -> Option<Mix> {
        self.env.judge.verdict()
    }

    pub fn commits(&self) -> usize {
        self.env.judge.commits()
    }

    pub fn has_ended_everything(&self) -> bool {
        self.hosts.iter().all(|it| it.is_idle() && !it.is_halted)
    }

    fn step(&mut self, event: Event) {
        match event {
            Event::Message(to, message) => {
                if let Some(snapshot) = self.snapshot.as_mut().filter(|_| to == FORKED) {
                    snapshot.received.push(message.clone());
                }
                self.on_host(to, |host, env| host.handle(env, message));
            }
            Event::Timer(FORKED, Timer::Ship)
                if self.env.history == FIRST
                    && self.story.is_some_and(|it| it.first_history_loses) => {}
            Event::Timer(host, timer) => self.on_host(host, |host, env| host.fire(env, timer)),
            Event::Append(host, entries) => self.append(host, entries),
            Event::Restart(host) if self.hosts[host].is_idle() => {
                self.hosts[host].restart(&self.env)
            }
            Event::Restart(_) => {}
            Event::Snapshot => self.take_snapshot(),
            Event::RollBack => self.roll_back(),
        }
    }

    fn on_host(&mut self, id: HostId, step: impl FnOnce(&mut Host, &mut Env)) {
        let host = &mut self.hosts[id];
        if !host.is_halted {
            step(host, &mut self.env);
        }
        if !host.is_halted {
            host.advance(&mut self.env);
        }
        if id == FORKED
            && let Some(left) = self.countdown
        {
            self.countdown = left.checked_sub(1);
            if left == 0 {
                self.take_snapshot();
                // After a short first history the second usually wins, and after a long one it loses.
                let longest = if self.env.chance(0.3) { 20 } else { self.env.shape.span };
                self.env.within(longest, Event::RollBack);
            }
        }
    }

    fn take_snapshot(&mut self) {
        let timers = self.env.events.iter().filter_map(|(&(due, _), event)| match event {
            Event::Timer(FORKED, timer) => Some((due - self.env.now, *timer)),
            _ => None,
        });
        let (host, timers) = (self.hosts[FORKED].clone(), timers.collect());
        self.snapshot = Some(Snapshot { host, timers, received: Vec::new() });
        self.env.history = FIRST;
    }

    fn roll_back(&mut self) {
        let (snapshot, env) = (self.snapshot.take().expect("there is one"), &mut self.env);
        env.events.retain(|_, event| !matches!(event, Event::Timer(FORKED, _)));
        env.history = SECOND;
        self.hosts[FORKED] = snapshot.host;
        self.hosts[FORKED].log.reset_clock(env);
        for (left, timer) in snapshot.timers {
            env.after(left, Event::Timer(FORKED, timer));
        }
        let repeat_chance = if self.story.is_some() { 0.0 } else { env.rng.random() };
        for message in snapshot.received {
            if env.chance(repeat_chance) {
                env.soon(Event::Message(FORKED, message));
            }
        }
    }

    fn append(&mut self, host: HostId, entries: Vec<Entry>) {
        let stored = &self.stored[host];
        if stored.iter().zip(&entries).any(|(&id, entry)| id != entry.id) {
            return;
        }
        for Entry { id, record, .. } in entries.into_iter().skip(stored.len()) {
            self.stored[host].push(id);
            match record {
                Record::Pledge | Record::Ceiling(_) => self.env.send(host, Message::Proved(id)),
                Record::Return(to, returned) => self.env.send(to, Message::Return(returned)),
                Record::Release(release) => self.announce(release),
            }
        }
    }

    /// The root tells the hosts that it has ballots of. Any host may also ask the guardians, or watch their answers.
    fn announce(&mut self, release: Release) {
        let env = &mut self.env;
        if release.kind == Kind::Commit {
            env.judge.note_commit(release.txn, &release.view);
        }
        for host in 0..self.hosts.len() {
            if release.view.ballots.iter().any(|it| it.host == host) {
                env.send(host, Message::Release(release.clone()));
            }
            if release.kind != Kind::Prepare && env.chance(0.3) {
                let stamp = release.stamp * Stamp::from(env.keeps(Rule::StampInTheDecision));
                let told = Message::Release(Release { stamp, ..release.clone() });
                env.within(env.shape.span / 4, Event::Message(host, told));
            }
        }
    }
}
