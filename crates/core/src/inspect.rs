//! Lets a process on any host look into every other. Each part of a host describes itself in a
//! file of this name; this one passes questions on, and joins the descriptions into a report.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    HostId, PEER_VERSION,
    frame::FRAME_BYTES_MAX,
    inspect::{
        Answered, Asked, Figures, Inspect, Inspected, Process, Question, Report, Slow, Summary,
    },
};
use prost::Message as _;

use crate::{
    SessionId, State, Time, context::Context, deadlock::Detector, replica::Standing, txn::Table,
};

/// These keep the making of a report short.
const OLDEST_MAX: u32 = 4096;
const ABOUT_MAX: usize = 64;
const SLOW_KEPT: usize = 256;
const ABORT_CHARS_MAX: usize = 300;
const REPORT_BYTES_MAX: usize = FRAME_BYTES_MAX / 4 * 3;

pub(crate) struct Inspector {
    started: Time,
    /// Starts at random, so that an answer to an earlier run finds nobody.
    last_id: u64,
    /// The id and the tag of each question that is under way.
    waiting: BTreeMap<(HostId, SessionId), (u64, u64)>,
    processes: BTreeMap<SessionId, Process>,
    /// Each with the time of its end.
    slow: VecDeque<(Time, Slow)>,
    pub vm_generation: Option<u64>,
}

impl Inspector {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            started: now,
            last_id: seed,
            waiting: BTreeMap::new(),
            processes: BTreeMap::new(),
            slow: VecDeque::new(),
            vm_generation: None,
        }
    }

    pub fn note_process(&mut self, session: SessionId, process: Process) {
        self.processes.insert(session, process);
    }

    pub fn note_slow(&mut self, now: Time, slow: Slow, owner: Option<SessionId>) {
        if self.slow.len() == SLOW_KEPT {
            self.slow.pop_front();
        }
        let abort = slow.abort.map(|it| it.chars().take(ABORT_CHARS_MAX).collect());
        self.slow.push_back((now, Slow { owner: self.process(owner), abort, ..slow }));
    }

    fn process(&self, session: Option<SessionId>) -> Option<Process> {
        self.processes.get(&session?).copied()
    }

    pub fn ask(&mut self, cx: &mut Context, session: SessionId, inspect: Inspect) {
        let Inspect { tag, host, mut question } = inspect;
        match cx.config.placement.state(host) {
            None => cx.refuse(session, tag, format!("there is no host {host}")),
            Some(State::Removed) => {
                cx.notify(session, Inspected { tag, host, report: None, removed: true });
            }
            Some(_) => {
                question.about.truncate(ABOUT_MAX);
                self.last_id = self.last_id.wrapping_add(1);
                self.waiting.insert((host, session), (self.last_id, tag));
                cx.send(host, Asked { id: self.last_id, question });
            }
        }
    }

    pub fn handle_answered(&mut self, cx: &mut Context, host: HostId, answered: Answered) {
        let asked =
            self.waiting.extract_if(askers_of(host), |_, (id, _)| *id == answered.id).next();
        if let Some(((_, session), (_, tag))) = asked {
            let report = Some(answered.report);
            cx.notify(session, Inspected { tag, host, report, removed: false });
        }
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, host: HostId) {
        for ((_, session), (_, tag)) in self.waiting.extract_if(askers_of(host), |_, _| true) {
            cx.notify(session, Inspected { tag, host, report: None, removed: false });
        }
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.processes.remove(&session);
        self.waiting.retain(|&(_, asker), _| asker != session);
    }

    pub fn answer(&self, cx: &Context, txns: &Table, waits: &Detector, asked: Asked) -> Answered {
        let Asked { id, mut question } = asked;
        question.oldest = question.oldest.min(OLDEST_MAX);
        question.about.truncate(ABOUT_MAX);
        let mut report = self.report(cx, &question);
        cx.replicas.inspect(&question, &mut report);
        txns.inspect(cx, &question, &mut report);
        waits.inspect(cx.now, &question, &mut report);
        for branch in &mut report.branches {
            branch.owner = self.process(txns.last_owner(branch.txn));
        }
        if question.slow() {
            let dated =
                |(at, it): &(Time, Slow)| Slow { ago_ms: cx.now.millis_since(*at), ..it.clone() };
            report.slow = self.slow.iter().map(dated).collect();
        }
        // The detector bounds its own lists, but a branch is as large as its callers make it.
        while !report.branches.is_empty() && report.encoded_len() > REPORT_BYTES_MAX {
            report.branches.truncate(report.branches.len() / 2);
            report.truncated = true;
        }
        Answered { id, report: report.into() }
    }

    fn report(&self, cx: &Context, question: &Question) -> Report {
        let standing = cx.replicas.standing();
        let servers = cx.servers.iter().filter(|server| server.ready().is_some());
        let summary = Summary {
            open: standing == Standing::Open,
            standing: cx.replicas.standing_in_words(),
            draining: cx.config.placement.state(cx.config.host) == Some(State::Draining),
            disk_wait_ms: Some(cx.replicas.disk_wait(cx.now).as_millis() as u64),
            strained: cx.strain.is_high(),
            uptime_ms: cx.now.millis_since(self.started),
            servers: servers.map(|server| server.name.clone()).collect(),
            release: Some(env!("CARGO_PKG_VERSION").into()),
            protocol: Some(PEER_VERSION),
            active_protocol: Some(cx.config.placement.protocol()),
            vm_generation: self.vm_generation,
            ..Summary::default()
        };
        let figures = question.figures.then(|| Figures {
            counters: cx.out.counters().map(|(name, value)| (name.into(), value)).collect(),
            commits: cx.out.commit_times.clone(),
            fsyncs: cx.out.fsync_times.clone(),
            services: cx.observer.services(&cx.servers),
        });
        Report { summary, figures, ..Report::default() }
    }
}

fn askers_of(host: HostId) -> std::ops::RangeInclusive<(HostId, SessionId)> {
    (host, SessionId(0))..=(host, SessionId(u64::MAX))
}
