//! A process and its socket, which is reliable and keeps its order.

use std::{collections::VecDeque, time::Duration};

use amalgam_core::{Input, SessionId, Time};
use amalgam_wire::{
    VERSION,
    local::{Hello, Notice},
};

use super::{Event, MachineId, ProcessId, RunId, World};
use crate::{
    actors::{Actor, Context, Deed, MOVED_AWAY, Post, ROAMING, Role},
    dice::ms,
    truth::{HostCopy, require},
    world::trace,
};

const REDIAL: Duration = ms(50);
/// With early locks, so many owners come in place of one.
const CROWD: usize = 4;

pub struct Process {
    pub machine: MachineId,
    pub role: Role,
    /// None while it is dead.
    pub actor: Option<Box<dyn Actor>>,
    pub paused_until: Time,
    /// It is not started before then.
    down_until: Time,
    socket: Option<Socket>,
    /// What has come while it was paused.
    inbox: VecDeque<Stimulus>,
}

struct Socket {
    run: RunId,
    session: SessionId,
    last_request_at: Time,
    last_notice_at: Time,
}

pub enum Stimulus {
    Notice(Notice),
    Timer(u64),
    Post(Post),
    Closed,
}

impl Process {
    fn new(machine: MachineId, role: Role) -> Self {
        let (actor, paused_until, down_until, socket, inbox) = Default::default();
        Self { machine, role, actor, paused_until, down_until, socket, inbox }
    }

    /// It has stood still for so long.
    fn postpone(&mut self, span: Duration) {
        if let Some(socket) = &mut self.socket {
            socket.last_request_at = socket.last_request_at + span;
            socket.last_notice_at = socket.last_notice_at + span;
        }
    }

    pub fn is_connected(&self) -> bool {
        self.socket.is_some()
    }
}

impl World {
    pub fn add_process(&mut self, machine: MachineId, role: Role) {
        let is_crowd = matches!(role, Role::Owner) && self.mix.workload.has_early_locks;
        for role in std::iter::repeat_n(role, if is_crowd { CROWD } else { 1 }) {
            self.add_one_process(machine, role);
        }
    }

    pub(super) fn add_one_process(&mut self, machine: MachineId, role: Role) {
        let id = self.processes.len();
        self.processes.push(Process::new(machine, role));
        self.machines[machine].processes.push(id);
        self.agenda.after(Duration::ZERO, Event::Dial(id));
    }

    /// Puts a process back to where it was in a snapshot of this age. An owner takes the place of one that
    /// started later.
    pub(super) fn revert_process(&mut self, id: ProcessId, snapshot: &mut Self, age: Duration) {
        self.truth.revert_waits(id, &snapshot.truth);
        if let Some(old) = snapshot.processes.get_mut(id) {
            old.postpone(age);
            std::mem::swap(&mut self.processes[id], old);
        } else {
            self.processes[id] = Process::new(self.processes[id].machine, Role::Owner);
            self.agenda.after(REDIAL, Event::Dial(id));
        }
    }

    /// SIGKILL. It is started again at `until`.
    pub fn kill_process(&mut self, id: ProcessId, until: Time) {
        self.hang_up(id);
        let process = &mut self.processes[id];
        if let Role::Server(_) = process.role {
            self.health.note_closed(self.machines[process.machine].host, until);
        }
        process.actor = None;
        process.paused_until = Time(0);
        process.down_until = until.max(process.down_until);
        self.agenda.at(until, Event::Dial(id));
    }

    pub fn pause_process(&mut self, id: ProcessId, until: Time) {
        let process = &mut self.processes[id];
        process.paused_until = until.max(process.paused_until);
        self.agenda.at(until, Event::Resume(id));
    }

    /// Starts the process if it is dead, and connects it.
    pub(super) fn dial(&mut self, id: ProcessId) {
        let (now, session) = (self.now(), SessionId(self.next_id()));
        let process = &mut self.processes[id];
        if process.socket.is_some() || now < process.down_until {
            return;
        }
        let machine = &mut self.machines[process.machine];
        let Some(daemon) = machine.daemon.as_mut().filter(|_| process.paused_until <= now) else {
            let at = now.max(machine.down_until).max(process.paused_until);
            return self.agenda.at(at + self.dice.about(REDIAL), Event::Dial(id));
        };
        process.actor.get_or_insert_with(|| process.role.start());
        daemon.sessions.insert(session, id);
        let run = daemon.run;
        process.socket = Some(Socket { run, session, last_request_at: now, last_notice_at: now });
        self.pass_up(
            id,
            Input::Request(
                session,
                Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None }.into(),
            ),
        );
    }

    pub(super) fn notify(&mut self, machine: MachineId, session: SessionId, notice: Notice) {
        if matches!(&notice, Notice::Refused(it) if it.why.contains(MOVED_AWAY)) {
            self.machines[machine].moved_away = Some(session);
        }
        let daemon = self.machines[machine].daemon.as_ref();
        if let Some(&id) = daemon.and_then(|daemon| daemon.sessions.get(&session)) {
            self.pass_down(id, session, Stimulus::Notice(notice));
        }
    }

    /// The processes here keep to the protocol. So the only cause is that a store must start again, since a
    /// machine that was set back has made it work on after the ballot that committed, or since it has moved away.
    pub(super) fn expel(&mut self, machine: MachineId, session: SessionId) {
        if self.machines[machine].moved_away == Some(session) {
            let store =
                self.machines[machine].daemon.as_mut().and_then(|it| it.sessions.remove(&session));
            return store.into_iter().for_each(|id| self.close(id, session));
        }
        let (host, may_have_strays) =
            (self.machines[machine].host, self.machines.iter().any(|it| it.was_set_back));
        let Some(daemon) = &mut self.machines[machine].daemon else { return };
        let has_undone = daemon.host.outbox().counter("stray_work_undone") > 0;
        let is_store =
            |&id: &ProcessId| matches!(self.processes[id].role, Role::Server(it) if it.has_store());
        // A store hangs up by itself when it reads why.
        let store = daemon.sessions.remove(&session);
        let is_justified = may_have_strays && has_undone && store.iter().all(is_store);
        require!(self.truth, is_justified, Conduct, "host {host} closed {session:?}");
        self.count("sim_stores_restarted_for_strays", 1);
        store.into_iter().for_each(|id| self.close(id, session));
    }

    pub(super) fn close(&mut self, id: ProcessId, session: SessionId) {
        self.pass_down(id, session, Stimulus::Closed);
    }

    pub(super) fn stir(&mut self, id: ProcessId, session: SessionId, stimulus: Stimulus) {
        let process = &mut self.processes[id];
        if process.socket.as_ref().is_some_and(|socket| socket.session == session) {
            process.inbox.push_back(stimulus);
            self.resume(id);
        }
    }

    pub(super) fn deliver_post(&mut self, id: ProcessId, post: Post) {
        if let Some(session) = self.processes[id].socket.as_ref().map(|socket| socket.session) {
            self.stir(id, session, Stimulus::Post(post));
        }
    }

    pub(super) fn resume(&mut self, id: ProcessId) {
        while self.processes[id].paused_until <= self.now()
            && let Some(stimulus) = self.processes[id].inbox.pop_front()
        {
            match stimulus {
                Stimulus::Notice(Notice::Welcome(_)) => {
                    self.run_actor(id, |it, cx| it.connected(cx))
                }
                Stimulus::Notice(notice) => {
                    self.trace_process(id, "is told", &notice);
                    self.run_actor(id, |actor, cx| actor.notice(notice, cx));
                }
                Stimulus::Timer(token) => self.run_actor(id, |actor, cx| actor.timer(token, cx)),
                Stimulus::Post(post) => {
                    self.trace_process(id, "receives", &post);
                    self.run_actor(id, |actor, cx| actor.receive(post, cx));
                }
                Stimulus::Closed => {
                    self.hang_up(id);
                    self.agenda.after(self.dice.about(REDIAL), Event::Dial(id));
                }
            }
        }
    }

    fn hang_up(&mut self, id: ProcessId) {
        let Some(session) = self.processes[id].socket.as_ref().map(|it| it.session) else { return };
        self.trace_process(id, "hangs up", &session);
        self.pass_up(id, Input::Disconnected(session));
        let process = &mut self.processes[id];
        process.socket = None;
        process.inbox.clear();
        if let Some(daemon) = &mut self.machines[process.machine].daemon {
            daemon.sessions.remove(&session);
        }
        self.run_actor(id, |actor, cx| actor.disconnected(cx));
    }

    fn run_actor(&mut self, id: ProcessId, step: impl FnOnce(&mut dyn Actor, &mut Context)) {
        let (now, mut deeds) = (self.now(), std::mem::take(&mut self.deeds));
        let process = &mut self.processes[id];
        let machine = &self.machines[process.machine];
        let ledger = machine.daemon.as_ref().map(|it| it.host.replicas().own_ledger());
        let number = ledger.and_then(|it| it.copy_number(ROAMING)).unwrap_or(0);
        let mut cx = Context {
            now,
            process: id,
            host: machine.host,
            displaced: process.socket.as_ref().is_some_and(|it| it.run < machine.displaced_below),
            is_reverted: process
                .socket
                .as_ref()
                .is_some_and(|it| Some(it.run) == machine.reverted_run),
            copy: HostCopy { term: machine.opened_in, number },
            coordinator_log: self.mix.config.coordinator_log,
            working: now < self.work_until,
            workload: &self.mix.workload,
            dice: &mut self.dice,
            jobs: &mut self.jobs,
            truth: &mut self.truth,
            deeds: &mut deeds,
        };
        step(process.actor.as_deref_mut().expect("a process with a socket is alive"), &mut cx);
        deeds.drain(..).for_each(|deed| self.carry_out_deed(id, deed));
        self.deeds = deeds;
    }

    fn carry_out_deed(&mut self, id: ProcessId, deed: Deed) {
        match (deed, self.processes[id].socket.as_ref().map(|socket| socket.session)) {
            (Deed::Count(event, amount), _) => self.count(event, amount),
            (_, None) => {}
            (Deed::Send(request), Some(session)) => {
                self.trace_process(id, "asks", &request);
                self.pass_up(id, Input::Request(session, request));
                // A process may die between any two of its requests.
                if let Some(action) = self.spring_process_trap(id) {
                    self.act(action);
                }
            }
            (Deed::Timer(delay, token), Some(session)) => {
                self.agenda.after(delay, Event::Stir(id, session, Stimulus::Timer(token)));
            }
            (Deed::Post(to, post), Some(_)) => self.post(to, post),
            (Deed::Spawn(role), Some(_)) => self.add_process(self.processes[id].machine, role),
            (Deed::Die, Some(_)) => {
                self.count("sim_owners_died", 1);
                self.kill_process(id, self.now() + self.mix.workload.rest);
            }
        }
    }

    fn pass_up(&mut self, id: ProcessId, input: Input) {
        let due = self.now() + self.dice.about(self.mix.speeds.socket);
        let process = &mut self.processes[id];
        if let Some(socket) = &mut process.socket {
            socket.last_request_at = due.max(socket.last_request_at);
            let event = Event::Input(process.machine, socket.run, input);
            self.agenda.at(socket.last_request_at, event);
        }
    }

    fn pass_down(&mut self, id: ProcessId, session: SessionId, stimulus: Stimulus) {
        let due = self.now() + self.dice.about(self.mix.speeds.socket);
        if let Some(socket) = &mut self.processes[id].socket {
            socket.last_notice_at = due.max(socket.last_notice_at);
            self.agenda.at(socket.last_notice_at, Event::Stir(id, session, stimulus));
        }
    }

    fn trace_process(&mut self, id: ProcessId, verb: &str, what: &impl std::fmt::Debug) {
        let (machine, name) = (self.processes[id].machine, self.processes[id].role.name());
        trace!(self, machine, "{name}#{id} {verb} {what:?}");
    }
}
