//! Hosts, each with a detector and its servers' lock tables, and the time between them.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use amalgam::locks::{LockTable, Reporter};
use amalgam_core::{Config, Outbox, Output, Placement, SessionId, Time, deadlock::Detector};
use amalgam_wire::{Reason, deadlock::DetectorMessage, local::Notice, peer::Message};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    Options, Second,
    transactions::{Attempts, Step, View},
};

const LOCAL_US: u64 = 50;

pub enum Event {
    Step(Step),
    Message(u16, DetectorMessage),
    WakeDetector,
    WakeServer(u16),
}

struct Host {
    detector: Detector,
    out: Outbox,
    alarm: Option<Time>,
    tables: Vec<LockTable>,
    pauses: Vec<Range<u64>>,
}

pub struct World {
    pub now: u64,
    pub random: SmallRng,
    pub commit_us: u64,
    pub attempts: Attempts,
    /// Of each host.
    pub wary_until: Vec<u64>,
    pub seconds: Vec<Second>,
    pub detector_messages: u64,
    one_way_us: u64,
    hosts: Vec<Host>,
    events: BTreeMap<(u64, u64), (u16, Event)>,
    scheduled: u64,
}

impl World {
    pub fn new(&Options { ref workload, one_way_us, commit_us }: &Options) -> Self {
        let placement = Placement::ring(workload.hosts.into(), 1);
        let host = |id: u16| Host {
            detector: Detector::new(&Config::new(id.into(), placement.clone()), id.into()),
            out: Outbox::default(),
            alarm: None,
            tables: (0..workload.services).map(|_| LockTable::new()).collect(),
            pauses: (workload.faults.iter().filter(|fault| fault.hosts.contains(&id)))
                .map(|fault| fault.at_us..fault.for_us.map_or(u64::MAX, |us| fault.at_us + us))
                .collect(),
        };
        Self {
            now: 0,
            random: SmallRng::seed_from_u64(workload.seed),
            commit_us,
            attempts: Attempts::default(),
            wary_until: vec![0; workload.hosts.into()],
            seconds: vec![Second::default(); workload.seconds.ceil() as usize],
            detector_messages: 0,
            one_way_us,
            hosts: (0..workload.hosts).map(host).collect(),
            events: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn schedule(&mut self, at: u64, host: u16, event: Event) {
        self.scheduled += 1;
        self.events.insert((at.max(self.now), self.scheduled), (host, event));
    }

    /// A transaction's messages take the same time on the same link, and so keep their order.
    pub fn distance_us(&self, from: u16, to: u16) -> u64 {
        let spread = (u64::from(from) * 7919 + u64::from(to) * 104_729) % (self.one_way_us / 2 + 1);
        LOCAL_US + if from == to { 0 } else { self.one_way_us + spread }
    }

    pub fn send(&mut self, from: u16, to: u16, event: Event) {
        self.schedule(self.now + self.distance_us(from, to), to, event);
    }

    pub fn draw_us(&mut self, least: u64) -> u64 {
        self.random.random_range(least..=least + least / 2)
    }

    pub fn pause_of(&self, host: u16) -> Option<Range<u64>> {
        self.hosts[host as usize].pauses.iter().find(|pause| pause.contains(&self.now)).cloned()
    }

    pub fn run_until(&mut self, end: u64) {
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            self.now = next.key().0;
            let (host, event) = next.remove();
            if let Some(pause) = self.pause_of(host) {
                if let Event::Step(step) = &event {
                    self.miss(step, &pause);
                }
                self.schedule(pause.end, host, event);
                continue;
            }
            match event {
                Event::Step(step) => self.take(host, step),
                Event::Message(from, message) => self.detect(host, |detector, now, view, out| {
                    detector.handle_message(now, from.into(), message, view, out);
                }),
                Event::WakeDetector => self.detect(host, |_, _, _, _| {}),
                Event::WakeServer(service) => self.serve(host, service, |_, _| {}),
            }
        }
        self.now = end;
    }

    /// Lets a lock table act, and carries out what follows.
    pub fn serve<T>(
        &mut self,
        host: u16,
        service: u16,
        act: impl FnOnce(&mut LockTable, Duration) -> T,
    ) -> T {
        let now = Duration::from_micros(self.now);
        let alarm = self.table(host, service).wake_at();
        let result = act(self.table(host, service), now);
        self.settle(host, service, alarm);
        result
    }

    fn settle(&mut self, host: u16, service: u16, alarm: Option<Duration>) {
        let now = Duration::from_micros(self.now);
        while let Some(grant) = self.table(host, service).poll_grant() {
            self.granted(grant.txn, host, service);
        }
        while let Some(request) = self.table(host, service).poll_detector(now) {
            self.detect(host, |detector, now, view, out| {
                detector.handle_request(now, SessionId(service.into()), request, view, out);
            });
        }
        if let Some(due) = self.table(host, service).wake_at().filter(|&due| Some(due) != alarm) {
            self.schedule(due.as_micros() as u64, host, Event::WakeServer(service));
        }
    }

    fn table(&mut self, host: u16, service: u16) -> &mut LockTable {
        &mut self.hosts[host as usize].tables[service as usize]
    }

    fn detect(&mut self, id: u16, act: impl FnOnce(&mut Detector, Time, &View, &mut Outbox)) {
        let (now, view) = (Time(self.now), View { host: id, attempts: &self.attempts });
        let Host { detector, out, alarm, .. } = &mut self.hosts[id as usize];
        act(detector, now, &view, out);
        detector.flush(now, &view, out);
        let is_sooner = |&due: &Time| alarm.is_none_or(|alarm| alarm <= now || due < alarm);
        if let Some(due) = detector.wake_at().filter(is_sooner) {
            *alarm = Some(due);
            self.schedule(due.0, id, Event::WakeDetector);
        }
        while let Some(cycle) = self.hosts[id as usize].detector.poll_victim() {
            self.abort(cycle[0].waiter, Reason::Deadlock);
        }
        while let Some(output) = self.hosts[id as usize].out.poll() {
            match output {
                Output::Message(to, Message::Deadlock(message)) => {
                    self.detector_messages += 1;
                    self.send(id, to as u16, Event::Message(id, message));
                }
                Output::Notice(session, Notice::Deadlock(notice)) => {
                    self.serve(id, session.0 as u16, |table, _| table.handle_detector(&notice));
                }
                other => panic!("a detector gave {other:?}"),
            }
        }
    }
}
