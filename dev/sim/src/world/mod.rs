//! Machines, the network between them and the processes on them, moved by one agenda.

mod agenda;
mod censuses;
mod clock;
mod daemon;
mod kernel;
mod machine;
mod network;
mod plans;
mod post;
mod process;
mod snapshot;

use std::{collections::BTreeMap, fmt};

use amalgam_core::{Input, SessionId, Time};
use amalgam_wire::{HostId, peer::Message};

use self::{agenda::Agenda, kernel::Kernel, network::Network};
pub use self::{
    censuses::Censuses,
    kernel::Overheads,
    machine::{Machine, Soundness},
    network::{Censor, Cut, Manner, Noise, SlowLink},
    process::{Process, Stimulus},
};
use crate::{
    actors::{Deed, Jobs, Post},
    dice::Dice,
    faults::{Action, Nemesis},
    health::Health,
    mix::Mix,
    truth::{Truth, require},
};

/// An index into the machines. A host has several if it was replaced.
pub type MachineId = usize;
/// An index into the processes. It stays the same when one dies and is started again.
pub type ProcessId = usize;
/// One run of a daemon.
type RunId = u64;

/// One in so many of a run's steps may be pending at once, so that messages which multiply are
/// noticed before they fill the memory.
const PENDING_SHARE: u64 = 25;

/// Takes the lines of a trace.
pub type Tracer = Box<dyn FnMut(fmt::Arguments) + Send>;
/// How often each thing happened.
pub type Counters = BTreeMap<&'static str, u64>;

/// Writes a line of the trace, if there is one.
macro_rules! trace {
    ($world:expr, $machine:expr, $($line:tt)*) => {
        if $world.tracer.is_some() {
            $world.write_trace($machine, format!($($line)*));
        }
    };
}
pub(crate) use trace;

pub enum Event {
    /// It may find any run of the daemon, or none.
    Arrive {
        from: MachineId,
        to: MachineId,
        message: Message,
        repeated: bool,
    },
    Input(MachineId, RunId, Input),
    Turn(MachineId),
    CoreFree,
    /// A segment between these may still lack its acknowledgement.
    AckDue {
        from: MachineId,
        to: MachineId,
    },
    Disk(MachineId, RunId, u64),
    Dial(ProcessId),
    Stir(ProcessId, SessionId, Stimulus),
    Post(ProcessId, Post),
    Resume(ProcessId),
    Fault(Action),
}

pub struct World {
    pub mix: Mix,
    pub dice: Dice,
    pub agenda: Agenda<Event>,
    pub network: Network,
    pub kernel: Kernel,
    pub machines: Vec<Machine>,
    /// The newest machine of each host.
    pub current: Vec<MachineId>,
    pub processes: Vec<Process>,
    pub jobs: Jobs,
    /// Until then, owners begin transactions.
    pub work_until: Time,
    pub nemesis: Nemesis,
    pub health: Health,
    pub truth: Truth,
    /// False if the actors do not tell the truth what they do.
    pub is_judged: bool,
    pub tracer: Option<Tracer>,
    /// How many events may be scheduled in all. A run that needs more is taken for one that never ends.
    pub steps_max: u64,
    censuses: Censuses,
    counters: Counters,
    /// Runs, sessions and disk requests are numbered from here.
    last_id: u64,
    deeds: Vec<Deed>,
}

impl World {
    /// A new cluster, whose daemons and servers are starting.
    pub fn new(mix: Mix, dice: Dice, tracer: Option<Tracer>) -> Self {
        let mut truth = Truth::default();
        truth.retention = mix.config.outcome_retention;
        truth.crowded = mix.config.transactions_max < 100;
        let mut world = Self {
            network: Network::new(mix.speeds),
            kernel: Kernel::default(),
            mix,
            dice,
            agenda: Agenda::new(),
            machines: Vec::new(),
            current: Vec::new(),
            processes: Vec::new(),
            jobs: Jobs::default(),
            work_until: Time(0),
            nemesis: Nemesis::default(),
            health: Health::default(),
            truth,
            is_judged: true,
            tracer,
            steps_max: u64::MAX,
            censuses: Censuses::default(),
            counters: Counters::new(),
            last_id: 0,
            deeds: Vec::new(),
        };
        (0..world.mix.hosts()).for_each(|host| world.found_host(host, false));
        if world.mix.workload.roaming_hosts > 0 {
            world.act(Action::OperateService);
        }
        world
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// Lets time pass, unless a promise is broken first.
    pub fn run_until(&mut self, limit: Time) {
        self.run_until_event(limit, |_, _| false);
    }

    /// Stops sooner, just after the first event that `is_last` picks.
    pub fn run_until_event(&mut self, limit: Time, mut is_last: impl FnMut(&Self, &Event) -> bool) {
        let mut is_over = false;
        while !is_over && self.truth.violation().is_none() {
            let event = self.agenda.next(limit);
            self.truth.now = self.now();
            let Some(event) = event else { return };
            is_over = is_last(self, &event);
            self.handle(event);
            if self.is_judged {
                self.judge_the_well();
            }
            let (steps, pending) = (self.agenda.scheduled(), self.agenda.pending());
            let is_bounded = steps <= self.steps_max.saturating_add(self.censuses.steps())
                && pending
                    <= self.steps_max / PENDING_SHARE + self.censuses.pending_max(self.truth.now);
            require!(self.truth, is_bounded, Ends, "after {steps} steps, {pending} are pending");
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Arrive { from, to, message, repeated } => {
                self.arrive(from, to, message, repeated);
            }
            Event::Input(machine, run, input) => self.deliver(machine, run, input),
            Event::Turn(machine) => self.take_turn(machine),
            Event::CoreFree => self.free_core(),
            Event::AckDue { from, to } => self.acknowledge(from, to),
            Event::Disk(machine, run, request) => self.finish_disk_work(machine, run, request),
            Event::Dial(process) => self.dial(process),
            Event::Stir(process, session, stimulus) => self.stir(process, session, stimulus),
            Event::Post(process, post) => self.deliver_post(process, post),
            Event::Resume(process) => self.resume(process),
            Event::Fault(action) => self.act(action),
        }
    }

    pub fn machine_of(&self, host: HostId) -> &Machine {
        &self.machines[self.current[host as usize]]
    }

    pub fn count(&mut self, event: &'static str, amount: u64) {
        *self.counters.entry(event).or_default() += amount;
    }

    /// What the simulator and every run of every daemon have counted so far.
    pub fn counters(&mut self) -> Counters {
        let mut counters = self.counters.clone();
        counters.insert("sim_steps", self.agenda.scheduled());
        for daemon in self.machines.iter_mut().filter_map(|machine| machine.daemon.as_mut()) {
            for (event, amount) in daemon.host.outbox().counters() {
                *counters.entry(event).or_default() += amount;
            }
        }
        counters
    }

    pub fn write_trace(&mut self, machine: MachineId, line: String) {
        const LINE_CHARS_MAX: usize = 800;
        let (ms, us) = (self.now().0 / 1000, self.now().0 % 1000);
        let host = self.machines[machine].host;
        let copy = if self.current.get(host as usize) == Some(&machine) { "" } else { " (old)" };
        if let Some(tracer) = &mut self.tracer {
            tracer(format_args!("{ms:>6}.{us:03} h{host}{copy} {line:.LINE_CHARS_MAX$}"));
        }
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}
