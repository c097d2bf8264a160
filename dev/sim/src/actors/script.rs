//! What a transaction means to do: a tree of calls, drawn before it begins.

use std::{rc::Rc, time::Duration};

use amalgam_wire::{HostId, TxnId, local::Call};
use bytes::Bytes;

use super::Service;
use crate::{
    dice::{Dice, ms, us},
    mix::Workload,
    truth::AccessId,
};

/// Longer than any promised bound, so that a timeout cannot stand in for a promise.
pub const LONG_DEADLINE: Duration = ms(9000);
const DEPTH_MAX: u32 = 4;
const CONFIRMING_ONE_IN: usize = 16;

/// An index into [`Jobs`], and all that a call's payload holds.
pub type JobId = u32;

/// What one call asks of a server, in this order.
#[derive(Clone, Debug)]
pub struct Job {
    pub host: HostId,
    pub service: Service,
    pub by_token: bool,
    /// How long it waits before it turns to its store.
    pub hesitation: Duration,
    /// Servers without a store ignore it.
    pub key: u8,
    /// If set, it replaces the value with one of this size.
    pub write_bytes: Option<u32>,
    pub dawdle: Duration,
    /// Calls of its own, all at once.
    pub nested: Vec<JobId>,
    pub quirk: Option<Quirk>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quirk {
    /// It answers the call with an abort.
    Abort,
    /// It votes no.
    Veto,
    /// It never votes.
    Mute,
    /// It makes this call before it votes.
    CallLate(JobId),
}

impl Quirk {
    /// The detail of the abort that [`Self::Abort`] answers with.
    pub const ABORT: &str = "it was told to";
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Commit,
    /// This long after it began, whatever it is doing, unless it has asked to commit by then.
    Cancel(Duration),
    /// This long after it began, the owner's process dies.
    Die(Duration),
}

/// What an owner does between two stages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Interlude {
    Checkpoint,
    HandOver,
    Confirm,
}

#[derive(Clone, Debug)]
pub struct Script {
    /// One after the other; the calls of a stage go at once.
    pub stages: Vec<Vec<JobId>>,
    /// Each comes once so many stages are done.
    pub interludes: Vec<(usize, Interlude)>,
    pub timeout: Duration,
    pub ending: Ending,
}

/// Every job of the run.
#[derive(Default)]
pub struct Jobs {
    all: Vec<Rc<Job>>,
    /// What the script that is being drawn may still write, since all may end up in one record.
    room_bytes: u32,
}

impl Job {
    /// Reads a cell, or writes it, and does nothing else.
    pub fn plain(host: HostId, service: Service, key: u8, writes: bool) -> Self {
        let (write_bytes, dawdle) = (writes.then_some(4), Duration::ZERO);
        let by_token = service == Service::Gateway;
        let (hesitation, nested, quirk) = Default::default();
        Self { host, service, by_token, hesitation, key, write_bytes, dawdle, nested, quirk }
    }
}

impl Script {
    /// It has all the time that it needs, and commits.
    pub fn plain(stages: Vec<Vec<JobId>>) -> Self {
        Self { stages, interludes: Vec::new(), timeout: LONG_DEADLINE, ending: Ending::Commit }
    }
}

impl std::ops::Index<JobId> for Jobs {
    type Output = Job;

    fn index(&self, id: JobId) -> &Job {
        &self.all[id as usize]
    }
}

impl Jobs {
    pub fn add(&mut self, job: Job) -> JobId {
        self.all.push(Rc::new(job));
        self.all.len() as JobId - 1
    }

    /// A script that makes these calls at once, and commits.
    pub fn errand(&mut self, jobs: impl IntoIterator<Item = Job>) -> Script {
        Script::plain(vec![jobs.into_iter().map(|job| self.add(job)).collect()])
    }

    pub fn call(&self, id: JobId, tag: u64, txn: TxnId, within: Option<u64>) -> Call {
        let Job { host, service, .. } = *self.all[id as usize];
        Call {
            tag,
            txn,
            host: Some(host),
            service: service.name().into(),
            payload: encode(&[id]),
            within,
            tasks: vec![],
        }
    }

    /// Whether the job, or a call that it makes, goes to this host.
    pub fn needs(&self, id: JobId, host: HostId, workload: &Workload) -> bool {
        let (job, needs) = (&self[id], |id| self.needs(id, host, workload));
        job.host == host
            || job.service == Service::Roaming && host < workload.roaming_hosts
            || job.nested.iter().copied().any(needs)
            || matches!(job.quirk, Some(Quirk::CallLate(late)) if needs(late))
    }

    pub fn named_by(&self, payload: &[u8]) -> (JobId, Rc<Job>) {
        let id = decode(payload).next().expect("a payload arrives as it was sent");
        (id, self.all[id as usize].clone())
    }

    pub fn draw_script(&mut self, workload: &Workload, dice: &mut Dice) -> Script {
        self.room_bytes = workload.record_bytes_max;
        let stages = dice.between(1, workload.stages_max);
        let stages: Vec<_> = (0..stages).map(|_| self.draw_stage(workload, dice, 1)).collect();
        let short = dice.chance(workload.short_deadlines);
        let timeout = if short { ms(dice.spread(1, 500)) } else { LONG_DEADLINE };
        let ending = match (dice.chance(workload.fickle), dice.chance(500)) {
            (false, _) => Ending::Commit,
            (true, false) => Ending::Cancel(dice.span(us(10), ms(50))),
            (true, true) => Ending::Die(dice.span(us(10), ms(50))),
        };
        let mut interludes = Vec::new();
        for done in 1..=stages.len() {
            while dice.chance(workload.interludes) {
                let kinds = [Interlude::Checkpoint, Interlude::Checkpoint, Interlude::HandOver];
                interludes.push((done, dice.pick(&kinds)));
            }
        }
        if self.all.len().is_multiple_of(CONFIRMING_ONE_IN) {
            interludes.push((stages.len(), Interlude::Confirm));
        }
        Script { stages, interludes, timeout, ending }
    }

    /// One that calls a hot store of the owner's own host once or twice, and seldom much else.
    pub fn draw_hot_script(
        &mut self,
        host: HostId,
        workload: &Workload,
        dice: &mut Dice,
    ) -> Script {
        let mut script = self.draw_script(workload, dice);
        script.stages.truncate(dice.pick(&[0, 1, 1]));
        script.interludes.clear();
        let (host, service) = match workload.services.contains(&Service::Names) {
            _ if host < workload.roaming_hosts && dice.chance(800) => {
                (workload.roaming_from.unwrap_or(host), Service::Roaming)
            }
            true if host % 3 == 2 => (host, Service::Names),
            _ => (host, Service::Stock),
        };
        for _ in 0..dice.pick(&[1, 1, 1, 2]) {
            let depth = dice.pick(&[DEPTH_MAX - 1, DEPTH_MAX, DEPTH_MAX, DEPTH_MAX]);
            let job = self.draw_job(workload, dice, depth);
            let key = dice.pick(&[0, 0, 0, 1]) % workload.keys;
            let quirk = if dice.chance(50) { Some(Quirk::Abort) } else { self[job].quirk };
            let job = Job { host, service, key, quirk, by_token: false, ..self[job].clone() };
            script.stages.push(vec![self.add(job)]);
        }
        script
    }

    fn draw_stage(&mut self, workload: &Workload, dice: &mut Dice, depth: u32) -> Vec<JobId> {
        let calls = if dice.chance(workload.parallel / depth) { dice.between(2, 3) } else { 1 };
        (0..calls).map(|_| self.draw_job(workload, dice, depth)).collect()
    }

    fn draw_job(&mut self, workload: &Workload, dice: &mut Dice, depth: u32) -> JobId {
        let host = dice.below(workload.hosts_called);
        let service = match dice.pick(&workload.services) {
            service if service == Service::Diary || dice.chance(300) => Service::Stock,
            service => service,
        };
        let (host, service) = match workload.roaming_hosts {
            hosts @ 1.. if dice.chance(400) => {
                (workload.roaming_from.unwrap_or(host % hosts), Service::Roaming)
            }
            _ => (host, service),
        };
        let mut job = Job::plain(host, service, dice.below(workload.keys.into()) as u8, false);
        job.by_token |= dice.chance(workload.tokens);
        if dice.chance(workload.writes) {
            let bytes = dice.between(4, workload.value_bytes_max).min(self.room_bytes);
            self.room_bytes -= bytes;
            job.write_bytes = Some(bytes.max(4));
        }
        if dice.chance(workload.slow) {
            job.dawdle = dice.span(us(500), ms(100));
        }
        if depth < DEPTH_MAX && dice.chance(workload.nested) {
            job.nested = self.draw_stage(workload, dice, depth + 1);
        }
        if dice.chance(workload.quirks) {
            job.quirk = Some(match dice.below(20) {
                0 => Quirk::Mute,
                1..3 => Quirk::Abort,
                3..7 => Quirk::Veto,
                _ => Quirk::CallLate(self.draw_late_job(&job, workload, dice)),
            });
        }
        self.add(job)
    }

    /// Often it comes back to a lock that the transaction holds, as only then may it use a store.
    fn draw_late_job(&mut self, caller: &Job, workload: &Workload, dice: &mut Dice) -> JobId {
        let earlier = self.all.last().filter(|_| dice.chance(500)).map_or(caller, |job| job);
        let again = Job::plain(earlier.host, earlier.service, earlier.key, dice.chance(500));
        if dice.chance(600) { self.add(again) } else { self.draw_job(workload, dice, DEPTH_MAX) }
    }
}

/// A reply lists the accesses of the call and of all calls below it.
pub fn encode(ids: &[AccessId]) -> Bytes {
    ids.iter().flat_map(|id| id.to_le_bytes()).collect()
}

pub fn decode(bytes: &[u8]) -> impl Iterator<Item = AccessId> + Clone {
    bytes.as_chunks().0.iter().map(|&chunk| AccessId::from_le_bytes(chunk))
}
