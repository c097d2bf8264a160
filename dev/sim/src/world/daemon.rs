//! Drives one [`Host`] as the real daemon does: inputs gather, a turn takes them, and its outputs
//! go to the network, the disk and the sockets.

use std::{collections::BTreeMap, mem, time::Duration};

use amalgam_core::{Host, Input, Output, SessionId, Time, log::DiskRequest};
use amalgam_wire::{
    Answer, HostId,
    local::{Finished, Notice, Request},
    peer::Message,
    replica::{Body, GroupMessage},
};

use super::{
    Event, MachineId, ProcessId, RunId, World,
    network::{Network, Passage},
    plans::{self, SentPlans},
};
use crate::{truth::require, world::trace};

/// A host that asks this often in a row for a turn that is already due is burning its processor.
const IDLE_TURNS_MAX: u32 = 100;

/// One run of a daemon.
pub struct Daemon {
    pub host: Host,
    pub paused_until: Time,
    /// It has had SIGTERM, and ends as soon as its host is drained.
    pub is_stopping: bool,
    pub(super) run: RunId,
    pub(super) sessions: BTreeMap<SessionId, ProcessId>,
    /// The machine at the other end of the link to each host that it has talked to.
    pub(super) peers: BTreeMap<HostId, MachineId>,
    pub(super) disk_work: BTreeMap<u64, DiskRequest>,
    inbox: Vec<Input>,
    plans: SentPlans,
    turn_at: Option<Time>,
    busy_until: Time,
    /// When its last turn began, and since when it has had a reason for another.
    turned_at: Time,
    wanted_at: Option<Time>,
    idle_turns: u32,
}

impl Daemon {
    pub(super) fn new(host: Host, run: RunId) -> Self {
        Self {
            host,
            paused_until: Time(0),
            is_stopping: false,
            run,
            sessions: BTreeMap::new(),
            peers: BTreeMap::new(),
            disk_work: BTreeMap::new(),
            inbox: Vec::new(),
            plans: SentPlans::default(),
            turn_at: None,
            busy_until: Time(0),
            turned_at: Time(0),
            wanted_at: None,
            idle_turns: 0,
        }
    }

    /// It has stood still for so long.
    pub(super) fn postpone(&mut self, span: Duration) {
        self.turn_at = self.turn_at.map(|at| at + span);
    }

    /// Whether its disk is reading a segment back.
    pub fn awaits_readback(&self) -> bool {
        self.disk_work.values().any(DiskRequest::is_readback)
    }
}

impl World {
    /// A machine that is down gets the disk and the daemon that it has in a twin of this world. Its
    /// other processes start afresh.
    pub fn set_back(&mut self, id: MachineId, mut twin: Self) {
        let (run, snapshot) = (self.next_id(), twin.machines.swap_remove(id));
        let Some(old) = snapshot.daemon else { return };
        let mut daemon =
            Daemon { disk_work: old.disk_work, inbox: old.inbox, ..Daemon::new(old.host, run) };
        if self.mix.workload.has_plans {
            // A plan would begin by itself, under an id of the lost history. Only a revert's judges can follow that.
            daemon.inbox.retain(|it| !matches!(it, Input::Request(_, Request::Begin(_))));
            daemon.plans = old.plans;
        }
        daemon.inbox.extend(old.sessions.into_keys().map(Input::Disconnected));
        for &number in daemon.disk_work.keys() {
            self.agenda.after(self.mix.speeds.fsync, Event::Disk(id, run, number));
        }
        let machine = &mut self.machines[id];
        (machine.daemon, machine.disk) = (Some(daemon), snapshot.disk);
        machine.was_set_back = true;
        trace!(self, id, "FAULT is set back");
        self.note_illness(id, self.now());
        self.schedule_turn(id, self.now());
    }

    pub(super) fn give(&mut self, id: MachineId, run: RunId, input: Input) {
        if let Some(daemon) = self.machines[id].daemon.as_mut().filter(|it| it.run == run) {
            daemon.inbox.push(input);
            self.schedule_turn(id, self.now());
        }
    }

    pub fn tell_daemon(&mut self, id: MachineId, input: Input) {
        if let Some(daemon) = &self.machines[id].daemon {
            self.give(id, daemon.run, input);
        }
    }

    /// An operator's command, if the daemon is there to take it.
    pub fn command<T>(
        &mut self,
        id: MachineId,
        act: impl FnOnce(&mut Host, Time) -> T,
    ) -> Option<T> {
        let (now, machine) = (self.now(), &mut self.machines[id]);
        let daemon = machine.daemon.as_mut().filter(|it| it.paused_until <= now)?;
        let result = act(&mut daemon.host, machine.clock.read(now));
        self.schedule_turn(id, now);
        Some(result)
    }

    pub(super) fn schedule_turn(&mut self, id: MachineId, due: Time) {
        let Some(daemon) = &mut self.machines[id].daemon else { return };
        let free_at = daemon.paused_until.max(daemon.busy_until);
        let due = due.max(self.agenda.now());
        daemon.wanted_at = Some(daemon.wanted_at.map_or(due, |it| it.min(due)));
        let at = due.max(free_at) + self.mix.speeds.turn;
        if daemon.turn_at.is_none_or(|planned| at < planned) {
            daemon.turn_at = Some(at);
            self.agenda.at(at, Event::Turn(id));
        }
    }

    /// A daemon that has waited for a core gets one.
    pub(super) fn take_queued_turn(&mut self, id: MachineId) {
        if let Some(daemon) = &mut self.machines[id].daemon {
            daemon.turn_at = Some(self.agenda.now());
            self.take_turn(id);
        }
    }

    pub(super) fn take_turn(&mut self, id: MachineId) {
        let (now, cpu) = (self.now(), self.cpu(id));
        let machine = &mut self.machines[id];
        let (host, clock) = (machine.host, machine.clock);
        let Some(daemon) = machine.daemon.as_mut().filter(|it| it.turn_at == Some(now)) else {
            return;
        };
        if !self.kernel.admits(id) {
            return;
        }
        daemon.turn_at = None;
        if now < daemon.paused_until {
            return self.schedule_turn(id, now);
        }
        let (reading, was_idle) = (clock.read(now), daemon.inbox.is_empty());
        if daemon.busy_until + self.mix.speeds.turn < now {
            self.kernel.charge(id, |it| it.wake_up);
        }
        let wanted_at = daemon.wanted_at.take().unwrap_or(now);
        let ready_at = wanted_at.max(daemon.busy_until).max(daemon.paused_until);
        daemon.host.note_wait_for_core(reading, now.since(ready_at + self.mix.speeds.turn));
        let asleep = wanted_at.since(daemon.busy_until);
        let awake = now.since(mem::replace(&mut daemon.turned_at, now)).saturating_sub(asleep);
        daemon.host.note_busy(reading, awake.saturating_sub(self.mix.speeds.turn));
        daemon.busy_until = now + cpu * daemon.inbox.len() as u32;
        let mut was_short = false;
        let (has_plans, is_displaced) = (self.mix.workload.has_plans, !self.current.contains(&id));
        let work = (&self.jobs, &self.mix.workload);
        for input in daemon.inbox.drain(..) {
            if has_plans || self.mix.workload.birth_hosts > 0 {
                daemon.plans.note_input(&input, &daemon.host, &mut self.truth);
            }
            daemon.host.handle(reading, input);
            daemon.plans.note_begun((&daemon.host, is_displaced), work, &mut self.truth);
            was_short |= daemon.host.replicas().is_short_of_space();
        }
        daemon.host.flush(reading);
        daemon.plans.note_begun((&daemon.host, is_displaced), work, &mut self.truth);
        let wake_at = daemon.host.wake_at();
        let spins = was_idle && wake_at.is_some_and(|at| at <= reading);
        daemon.idle_turns = if spins { daemon.idle_turns + 1 } else { 0 };
        require!(self.truth, daemon.idle_turns < IDLE_TURNS_MAX, Conduct, "host {host} spins");
        let lacking = daemon.host.logs_with_losses();
        require!(
            self.truth,
            lacking.is_empty(),
            Conduct,
            "host {host} misses commits of {lacking:?}"
        );
        // A disk may reach its quota, and its host refuse calls and find room again, all within one turn.
        if was_short && self.machines[id].quota_bytes.is_some() {
            self.health.note_full_disk(host, now);
        }
        self.note_progress(id);
        self.carry_out_turn(id);
        let is_done =
            |it: &Daemon| it.is_stopping && it.paused_until <= now && it.host.is_drained();
        if self.machines[id].daemon.as_ref().is_some_and(is_done) {
            self.count("sim_stops_in_order", 1);
            return self.kill_daemon(id);
        }
        if let Some(at) = wake_at {
            self.schedule_turn(id, clock.when(at));
        }
    }

    /// A fault may strike between any two outputs.
    fn carry_out_turn(&mut self, id: MachineId) {
        let (mut addressees, mut woken) = (Vec::new(), Vec::new());
        while let Some(output) = self.next_output(id) {
            if self.is_judged {
                self.observe(id, &output);
            }
            let sprung = self.spring_trap(id, &output);
            match output {
                Output::Notice(session, notice) => {
                    woken.push(session);
                    self.notify(id, session, notice);
                }
                Output::Close(session) => self.expel(id, session),
                Output::Message(to, message) => {
                    addressees.push(to);
                    self.send(id, to, message);
                }
                Output::Disk(request) => self.start_disk_work(id, request),
                Output::Stop(fatal) => self.stop(id, fatal),
            }
            if let Some(action) = sprung {
                self.act(action);
            }
        }
        addressees.sort_unstable();
        addressees.dedup();
        if !addressees.is_empty() {
            self.count("sim_packets", addressees.len() as u64);
        }
        addressees.iter().for_each(|&to| self.charge_packet(id, self.current[to as usize]));
        woken.sort_unstable();
        woken.dedup();
        self.kernel.charge(id, |it| it.wake_up * woken.len() as u32);
        let spent = self.cpu(id) * addressees.len() as u32 + self.kernel.take_debt(id);
        if let Some(daemon) = &mut self.machines[id].daemon {
            daemon.busy_until = daemon.busy_until + spent;
            let until = daemon.busy_until;
            self.occupy_core(until);
            if !self.is_judged {
                self.count("sim_turns", 1);
                self.count("sim_cpu_us", until.since(self.now()).as_micros() as u64);
            }
        }
    }

    fn cpu(&self, id: MachineId) -> Duration {
        let (speeds, is_slow) = (&self.mix.speeds, id + 4 >= self.machines.len());
        if is_slow { speeds.cpu.max(speeds.slow_cpu) } else { speeds.cpu }
    }

    /// What a paused daemon had yet to do waits for its next turn.
    fn next_output(&mut self, id: MachineId) -> Option<Output> {
        let now = self.now();
        let daemon = self.machines[id].daemon.as_mut()?;
        if now < daemon.paused_until {
            self.schedule_turn(id, now);
            return None;
        }
        daemon.host.outbox().poll()
    }

    /// Tells the truth what only a host's outputs show.
    fn observe(&mut self, id: MachineId, output: &Output) {
        let host = self.machines[id].host;
        if let Output::Message(_, Message::Replica(message)) = output {
            self.truth.lineage.note(message);
        }
        match output {
            Output::Message(_, Message::Abort(it)) if it.txn.birth == host => {
                self.truth.doom(it.txn);
                self.truth.judge_victim(&it.abort.cycle);
            }
            Output::Message(
                _,
                Message::Replica(GroupMessage { body: Some(Body::Roster(it)), .. }),
            ) => self.judge_roster(it),
            Output::Message(
                _,
                Message::Replica(GroupMessage { group, body: Some(Body::Ready(it)), .. }),
            ) => {
                self.health.note_move(*group, self.now());
                self.note_ready(id, it.ticket);
            }
            Output::Message(
                _,
                Message::Replica(it @ GroupMessage { body: Some(Body::Append(_)), .. }),
            ) => self.note_led(it.group, it.epoch()),
            Output::Message(_, Message::Fence(fence)) if fence.host == host => {
                self.health.note_fence(host, fence.birth, self.now());
            }
            Output::Message(_, Message::Fences(batch)) => {
                for fence in batch.to_pass_on.iter().filter(|it| it.host == host) {
                    self.health.note_fence(host, fence.birth, self.now());
                }
            }
            Output::Message(_, Message::ClaimService(claim)) if claim.claimer == host => {
                self.note_claim(claim);
            }
            Output::Notice(_, Notice::End(end)) if end.txn.birth == host && !end.committed => {
                self.truth.doom(end.txn);
            }
            Output::Notice(_, Notice::PlanReport(it)) if it.txn.birth == host => {
                plans::note_report(it, &mut self.truth);
            }
            Output::Message(to, Message::Forwarded(it)) if !it.is_for_root => {
                let is_displaced = !self.current.contains(&id);
                let daemon = self.machines[id].daemon.as_mut().expect("it has an output");
                daemon.plans.note_forwarded(*to, it, is_displaced, &mut self.truth);
            }
            Output::Notice(_, Notice::Finished(Finished { abort: Some(abort), .. }))
                if self.mix.workload.has_plans =>
            {
                self.truth.judge_victim(&abort.cycle);
            }
            Output::Notice(_, Notice::Returned(returned)) => {
                if let Some(Answer::Aborted(abort)) = &returned.result.answer {
                    self.truth.judge_victim(&abort.cycle);
                }
            }
            _ => {}
        }
    }

    fn send(&mut self, id: MachineId, to: HostId, mut message: Message) {
        let (now, from) = (self.now(), self.machines[id].host);
        let machine = self.route(id, to);
        self.replay_answer_to_fence(id, to, &message);
        if !self.is_judged {
            self.count_by_kind(&message);
            self.charge_news(id, machine, &mut message);
        }
        let ready_at = self.link_ready_at(id, machine);
        match self.network.carry(now, ready_at, from, to, &message, &mut self.dice) {
            Passage::Arrives { mut at, repeated } => {
                if let Message::Replica(GroupMessage { body: Some(Body::Fetched(_)), .. }) = message
                {
                    at = at + self.network.fetch_delay;
                }
                trace!(self, id, "sends h{to} {message:?}");
                self.censuses.note_sent(&message, at);
                self.agenda.at(at, Event::Arrive { from: id, to: machine, message, repeated });
            }
            Passage::Lost { noticed } => {
                trace!(self, id, "loses for h{to} {message:?}");
                self.count("sim_messages_lost", 1);
                if noticed {
                    self.lose_link(id, to);
                }
            }
        }
    }

    fn count_by_kind(&mut self, message: &Message) {
        match message {
            Message::Replica(GroupMessage { body: Some(body), .. }) => self.count(body.into(), 1),
            Message::Deadlock(it) => {
                let kinds = it.letters.iter().filter_map(|letter| letter.kind.as_ref());
                kinds.for_each(|kind| self.count(kind.into(), 1));
            }
            _ => self.count(message.into(), 1),
        }
    }

    /// A link that leads to an old copy of a host is mostly kept.
    fn route(&mut self, id: MachineId, to: HostId) -> MachineId {
        let current = self.current[to as usize];
        let Some(daemon) = &mut self.machines[id].daemon else { return current };
        let linked = *daemon.peers.entry(to).or_insert(current);
        let is_alive = self.machines[linked].daemon.is_some();
        if linked != current && is_alive && self.dice.chance(800) { linked } else { current }
    }

    pub(super) fn arrive(&mut self, from: MachineId, to: MachineId, message: Message, twice: bool) {
        let (now, sender) = (self.now(), self.machines[from].host);
        let machine = &mut self.machines[to];
        let Some(daemon) = &mut machine.daemon else {
            let (host, refuses) = (machine.host, machine.dark_until <= now);
            return if refuses {
                self.lose_link(from, host)
            };
        };
        let run = daemon.run;
        if now <= machine.bears_nothing_until && plans::remote_begin(&message).is_some() {
            let host = machine.host;
            return self.lose_link(from, host);
        }
        daemon.peers.insert(sender, from);
        if twice {
            let again = Event::Input(to, run, Input::Message(sender, message.clone()));
            let at = now + Network::lateness(&mut self.dice);
            self.network.note_noise(sender, self.machines[to].host, at);
            self.agenda.at(at, again);
        }
        self.deliver(to, run, Input::Message(sender, message));
    }

    /// Gives a daemon an input that belongs in the trace.
    pub(super) fn deliver(&mut self, id: MachineId, run: RunId, input: Input) {
        match &input {
            Input::Message(from, message) => trace!(self, id, "hears h{from} {message:?}"),
            Input::LinkLost(peer) => trace!(self, id, "loses its link to h{peer}"),
            _ => {}
        }
        self.give(id, run, input);
    }

    pub(super) fn lose_link(&mut self, id: MachineId, peer: HostId) {
        if let Some(daemon) = &self.machines[id].daemon {
            let event = Event::Input(id, daemon.run, Input::LinkLost(peer));
            self.agenda.after(self.network.delay(&mut self.dice), event);
        }
    }

    fn start_disk_work(&mut self, id: MachineId, request: DiskRequest) {
        let (now, number) = (self.now(), self.next_id());
        let machine = &mut self.machines[id];
        let Some(daemon) = &mut machine.daemon else { return };
        self.kernel.charge(id, |it| it.disk);
        let (slowness, slow_until) = machine.slowness;
        let mut takes = self.mix.speeds.fsync;
        if request.is_background() {
            takes = takes * self.dice.spread(1, 32) / 8;
        }
        if request.is_readback() {
            takes += self.network.fetch_delay;
        }
        if now < slow_until {
            takes += self.dice.about(slowness).min(slow_until.since(now));
        }
        daemon.disk_work.insert(number, request);
        self.agenda.after(takes, Event::Disk(id, daemon.run, number));
    }

    /// The work is done at the last moment, so that nothing is durable sooner than it has to be.
    pub(super) fn finish_disk_work(&mut self, id: MachineId, run: RunId, number: u64) {
        let machine = &mut self.machines[id];
        if let Some(request) = machine.daemon.as_mut().and_then(|it| it.disk_work.remove(&number)) {
            let reply = request.execute(&mut machine.disk);
            trace!(self, id, "disk {reply:?}");
            self.give(id, run, Input::Disk(reply));
        }
    }
}
