//! Lets a process on any host look into every other. Each part of a host describes itself in a
//! file of this name; this one passes questions on, and joins the descriptions into a report.
//!
//! A report costs far more than its question. So each user has one question under way to each host, and a host
//! spends only a part of its time on answers.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use amalgam_wire::{
    HostId, PEER_VERSION,
    frame::FRAME_BYTES_MAX,
    inspect::{
        Answered, Asked, Figures, Inspect, Inspected, Process, Question, Report, Slow, Summary,
    },
};
use prost::Message as _;

use crate::{
    SessionId, State, Time,
    context::Context,
    deadlock::Detector,
    replica::{Standing, Ticket},
    txn::Table,
};

/// These keep the making of a report short.
const OLDEST_MAX: u32 = 4096;
const ABOUT_MAX: usize = 64;
const SLOW_KEPT: usize = 256;
const ABORT_CHARS_MAX: usize = 300;
const REPORT_BYTES_MAX: usize = FRAME_BYTES_MAX / 4 * 3;
/// A question or its answer may be lost, so the next waits no longer than this.
const TURN_TIME_MAX: Duration = Duration::from_millis(500);
/// Of one host's questions, so many wait for their answers. The oldest is dropped.
const UNANSWERED_MAX: usize = 64;
/// A report earns a rest of a few times what it takes to make: so much for each transaction or claim that the host
/// has, and for each kilobyte that is sent.
const REST_PER_ENTRY: Duration = Duration::from_micros(1);
const REST_PER_KIB: Duration = Duration::from_micros(100);
/// Rests add up to this before the first is taken.
const REST_OWED_MAX: Duration = Duration::from_millis(100);

/// A local process's question.
struct Errand {
    id: u64,
    tag: u64,
    /// Until it is sent.
    question: Option<Question>,
}

pub(crate) struct Inspector {
    started: Time,
    /// Starts at random, so that an answer to an earlier run finds nobody.
    last_id: u64,
    waiting: BTreeMap<(HostId, SessionId), Errand>,
    /// By host and local user: the id of the question that is under way, and when its turn ends.
    under_way: BTreeMap<(HostId, u32), (u64, Time)>,
    /// The hosts that have asked this one, which take turns.
    askers: VecDeque<(HostId, VecDeque<Asked>)>,
    rested_at: Time,
    /// See [`Question::polls`].
    confirmation: Ticket,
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
            under_way: BTreeMap::new(),
            askers: VecDeque::new(),
            rested_at: now,
            confirmation: Ticket::default(),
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

    pub fn process(&self, session: Option<SessionId>) -> Option<Process> {
        self.processes.get(&session?.connection()).copied()
    }

    pub fn ask(&mut self, cx: &mut Context, session: SessionId, inspect: Inspect) {
        let Inspect { tag, host, mut question } = inspect;
        match cx.config.placement.state(host) {
            None => cx.refuse(session, tag, format!("there is no host {host}")),
            Some(State::Removed) => {
                cx.notify(session, Inspected { tag, host, report: None, removed: true });
            }
            Some(_) => {
                if question.polls()
                    && host == cx.config.host
                    && self.confirmation <= cx.replicas.confirmed()
                {
                    self.confirmation = cx.replicas.confirm();
                }
                question.about.truncate(ABOUT_MAX);
                self.last_id = self.last_id.wrapping_add(1);
                let errand = Errand { id: self.last_id, tag, question: Some(question) };
                self.waiting.insert((host, session), errand);
                self.send_next(cx, host, cx.user(session));
            }
        }
    }

    fn send_next(&mut self, cx: &mut Context, host: HostId, user: u32) {
        if self.under_way.contains_key(&(host, user)) {
            return;
        }
        let errands = self.waiting.range_mut(askers_of(host));
        let unsent =
            errands.filter(|((_, asker), it)| it.question.is_some() && cx.user(*asker) == user);
        if let Some((_, oldest)) = unsent.max_by_key(|(_, it)| self.last_id.wrapping_sub(it.id))
            && let Some(question) = oldest.question.take()
        {
            self.under_way.insert((host, user), (oldest.id, cx.now + TURN_TIME_MAX));
            cx.send(host, Asked { id: oldest.id, question });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.under_way.is_empty() && self.askers.is_empty()
    }

    /// Sends the questions whose turn has come.
    pub fn flush(&mut self, cx: &mut Context) {
        let over = self.under_way.extract_if(.., |_, (_, ends_at)| *ends_at <= cx.now);
        for ((host, user), _) in Vec::from_iter(over) {
            self.send_next(cx, host, user);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let turns = self.under_way.values().map(|&(_, ends_at)| ends_at);
        turns.chain(self.askers.front().map(|_| self.answer_at())).min()
    }

    pub fn handle_answered(&mut self, cx: &mut Context, host: HostId, answered: Answered) {
        let Answered { id, report } = answered;
        let asked = self.waiting.extract_if(askers_of(host), |_, it| it.id == id).next();
        if let Some(((_, session), Errand { tag, .. })) = asked {
            cx.notify(session, Inspected { tag, host, report: Some(report), removed: false });
        }
        let turn =
            self.under_way.extract_if((host, 0)..=(host, u32::MAX), |_, it| it.0 == id).next();
        if let Some(((_, user), _)) = turn {
            self.send_next(cx, host, user);
        }
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, host: HostId) {
        self.under_way.retain(|&(asked, _), _| asked != host);
        for ((_, session), Errand { tag, .. }) in
            self.waiting.extract_if(askers_of(host), |_, _| true)
        {
            cx.notify(session, Inspected { tag, host, report: None, removed: false });
        }
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.processes.remove(&session);
        self.waiting.retain(|&(_, asker), _| asker != session);
    }

    pub fn handle_asked(&mut self, from: HostId, asked: Asked) {
        let Some((_, questions)) = self.askers.iter_mut().find(|(host, _)| *host == from) else {
            return self.askers.push_back((from, [asked].into()));
        };
        if questions.len() == UNANSWERED_MAX {
            questions.pop_front();
        }
        questions.push_back(asked);
    }

    fn answer_at(&self) -> Time {
        Time(self.rested_at.0.saturating_sub((Time(0) + REST_OWED_MAX).0))
    }

    /// Who gets the next answer, whether that is to list the servers, and the rest of it, unless this host must rest first.
    pub fn answer_next(
        &mut self,
        cx: &Context,
        txns: &Table,
        waits: &Detector,
    ) -> Option<(HostId, bool, Answered)> {
        if cx.now < self.answer_at() {
            return None;
        }
        let (asker, mut questions) = self.askers.pop_front()?;
        let asked = questions.pop_front()?;
        let wants_servers = asked.question.servers();
        let answer = self.answer(cx, txns, waits, asked);
        if !questions.is_empty() {
            self.askers.push_back((asker, questions));
        }
        let entries = answer.report.summary.transactions as usize + waits.entries();
        let rest = REST_PER_ENTRY * entries as u32
            + REST_PER_KIB * answer.encoded_len().div_ceil(1024) as u32;
        self.rested_at = self.rested_at.max(cx.now) + rest;
        Some((asker, wants_servers, answer))
    }

    fn answer(&self, cx: &Context, txns: &Table, waits: &Detector, asked: Asked) -> Answered {
        let Asked { id, mut question } = asked;
        question.oldest = question.oldest.min(OLDEST_MAX);
        question.about.truncate(ABOUT_MAX);
        let mut report = self.report(cx, &question);
        cx.replicas.inspect(&question, &mut report);
        txns.inspect(cx.now, &cx.servers, &question, &mut report);
        waits.inspect(cx.now, &question, &mut report);
        for branch in &mut report.branches {
            let birth = branch.txn.birth;
            branch.birth_group = [&[birth], cx.replicas.guardians(birth)].concat();
            branch.owner = self.process(txns.last_owner(branch.txn));
        }
        if question.delays() {
            report.long_calls = cx.observer.long_calls.longest_of(&question.about);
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
            machines_are_never_rolled_back: Some(
                cx.config.placement.machines_are_never_rolled_back(),
            ),
            is_unconfirmed: (cx.replicas.confirmed() < self.confirmation).then_some(true),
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
