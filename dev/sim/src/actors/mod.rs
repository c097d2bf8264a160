//! The processes on a host: owners and servers. They speak the local protocol to their daemon, and
//! tell the truth what they do and hear.

mod courier;
mod diary;
mod owner;
mod plan;
mod script;
mod server;
mod snapshot;
mod store;

use std::{fmt, rc::Rc, time::Duration};

use amalgam_core::Time;
use amalgam_wire::{
    HostId, Style, TxnId,
    local::{Notice, Request},
};
use bytes::Bytes;

pub use self::{
    courier::{Address, Order, Post},
    owner::{Baton, Errand},
    script::{Interlude, Job, JobId, Jobs, LONG_DEADLINE, Script, decode},
};
use crate::{
    dice::Dice,
    mix::Workload,
    truth::{HostCopy, Knowledge, Truth},
    world::ProcessId,
};

/// The name of [`Service::Roaming`], on each host and in the fleet.
pub const ROAMING: &str = "roaming";
/// Part of what its process is told when another host takes over.
pub const MOVED_AWAY: &str = "is moving to another host";

/// A kind of server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Service {
    /// The SDK's store, recoverable.
    Stock,
    /// Another, so that a host has several voters.
    Bills,
    /// The SDK's store, volatile.
    Names,
    /// The SDK's store, with standbys. There is only one in the cluster.
    Roaming,
    Stateless,
    Immediate,
    Standard,
    Delayed,
    /// Uses the log directly, and takes no calls.
    Diary,
    /// Never attaches, so that only tokens lead to it.
    Gateway,
}

/// What a process is started as, and started as again after it dies.
#[derive(Clone, Debug)]
pub enum Role {
    Server(Service),
    /// Draws transactions for as long as there is work.
    Owner,
    /// Runs one errand, and is done.
    Messenger(Errand),
    /// Takes one transaction over, and tries to again in every life.
    Successor(Baton),
    Other(Starter),
}

/// Makes the actor for each life of a process.
#[derive(Clone)]
pub struct Starter(pub Rc<dyn Fn() -> Box<dyn Actor>>);

impl fmt::Debug for Starter {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Starter")
    }
}

/// One life of a process.
pub trait Actor {
    /// Its daemon has welcomed it.
    fn connected(&mut self, cx: &mut Context);
    fn notice(&mut self, notice: Notice, cx: &mut Context);
    fn timer(&mut self, token: u64, cx: &mut Context);
    fn receive(&mut self, _post: Post, _cx: &mut Context) {}
    /// It has lost its daemon, or is about to die.
    fn disconnected(&mut self, cx: &mut Context);
    /// The transactions whose end it is owed within a bounded time, each with since when.
    fn awaited(&self) -> Vec<(TxnId, Time)> {
        Vec::new()
    }
    /// Whether it owns a transaction, or has asked for one.
    fn is_in_transaction(&self) -> bool {
        false
    }
    /// What keeps it from being at rest, if anything.
    fn unfinished(&self) -> Option<String> {
        None
    }
}

/// What an actor can see and do.
pub struct Context<'a> {
    pub now: Time,
    pub process: ProcessId,
    pub host: HostId,
    /// It runs on a copy of the host that a newer one has taken over from.
    pub displaced: bool,
    /// Its daemon has been reverted with it, and has not restarted since.
    pub is_reverted: bool,
    pub copy: HostCopy,
    /// Whether the daemons let a store use the coordinator log.
    pub coordinator_log: bool,
    /// Whether to start anything new.
    pub working: bool,
    pub workload: &'a Workload,
    pub dice: &'a mut Dice,
    pub jobs: &'a mut Jobs,
    pub truth: &'a mut Truth,
    pub deeds: &'a mut Vec<Deed>,
}

/// What an actor has done.
pub enum Deed {
    Send(Request),
    /// It is dropped if the connection ends first.
    Timer(Duration, u64),
    Count(&'static str, u64),
    Post(Address, Post),
    /// Starts another process on its machine.
    Spawn(Role),
    Die,
}

impl Service {
    pub const OPTIONAL: [Self; 8] = [
        Self::Bills,
        Self::Names,
        Self::Stateless,
        Self::Immediate,
        Self::Standard,
        Self::Delayed,
        Self::Diary,
        Self::Gateway,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Stock => "stock",
            Self::Bills => "bills",
            Self::Names => "names",
            Self::Roaming => ROAMING,
            Self::Stateless => "stateless",
            Self::Immediate => "immediate",
            Self::Standard => "standard",
            Self::Delayed => "delayed",
            Self::Diary => "diary",
            Self::Gateway => "gateway",
        }
    }

    pub fn has_store(self) -> bool {
        self.style() == Style::TwoPhase
    }

    pub fn style(self) -> Style {
        match self {
            Self::Stock | Self::Bills | Self::Names | Self::Roaming => Style::TwoPhase,
            Self::Stateless | Self::Diary | Self::Gateway => Style::Stateless,
            Self::Immediate => Style::Immediate,
            Self::Standard => Style::Standard,
            Self::Delayed => Style::Delayed,
        }
    }
}

impl Role {
    pub fn start(&self) -> Box<dyn Actor> {
        match self {
            Self::Server(Service::Diary) => Box::<diary::Diary>::default(),
            Self::Server(service) => Box::new(server::Server::new(*service)),
            Self::Owner => Box::new(owner::Owner::new(None)),
            Self::Messenger(errand) => Box::new(owner::Owner::new(Some(errand.clone()))),
            Self::Successor(baton) => Box::new(owner::Owner::succeeding(baton.clone())),
            Self::Other(starter) => starter.0(),
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::Server(service) => service.name(),
            Self::Owner => "owner",
            Self::Messenger(_) => "messenger",
            Self::Successor(_) => "successor",
            Self::Other(_) => "other",
        }
    }
}

impl Context<'_> {
    pub fn send(&mut self, request: impl Into<Request>) {
        self.deeds.push(Deed::Send(request.into()));
    }

    pub fn after(&mut self, delay: Duration, token: u64) {
        self.deeds.push(Deed::Timer(delay, token));
    }

    /// Gives a job its argument, and returns the job to call.
    fn tell(&mut self, txn: TxnId, caller: Option<Knowledge>, mut job: JobId) -> JobId {
        while !self.truth.tell(txn, caller, job) {
            job = self.jobs.add(self.jobs[job].clone());
        }
        job
    }

    /// What the truth calls the transaction that an owner has begun with this tag.
    fn life(&self, txn: TxnId, tag: u64) -> TxnId {
        self.truth.life_for(txn, (self.host, tag))
    }

    fn draw_secret(&mut self) -> Bytes {
        [self.dice.any(), self.dice.any()].iter().flat_map(|half| half.to_le_bytes()).collect()
    }

    fn count(&mut self, event: &'static str) {
        self.deeds.push(Deed::Count(event, 1));
    }
}
