//! The daemon's one loop. A turn reads all that is ready, lets the core handle it, and then writes
//! once to each socket that the core had something for. So the busier a host is, the more each
//! system call carries, and nothing ever waits for a batch to fill.

use std::{
    collections::VecDeque,
    io, thread,
    time::{Duration, Instant},
};

use amalgam_core::{
    Fatal, Host, Intake, Output, SessionId,
    log::{FORMAT, Storage, format_of},
};
use amalgam_wire::fleet::State;
use anyhow::{Context, Result, ensure};
use mio::{Events, event::Event};

use crate::{
    Files, HostConfig, Tap, certificate,
    clock::{self, Clock, Wait},
    disk::{self, Disk, wreck::Wreck},
    links::Links,
    load::{Meter, Usage},
    machine::Machine,
    open_files,
    poller::{Source, Turn},
    privacy,
    sessions::{Sessions, claim_socket},
    small_fleet::SmallFleet,
    steward::{Parts, Steward},
    stop::Stop,
    supervisor::Supervisor,
    telemetry::traces::Exporter,
    upgrade, waiting_room,
};

/// A dial is soon given up and made again, so that a link is back soon after a cut has healed.
const DIAL_TIME_MIN: Duration = Duration::from_millis(250);
/// While a daemon waits for an upgrade, all hosts dial each other at once, and no work is held up.
const DIAL_TIME_UPGRADING: Duration = Duration::from_secs(1);
/// A disk that hangs delays a stop by no more than this.
const REST_TIME_MAX: Duration = Duration::from_secs(2);
/// So many outputs may wait for the file `machine`.
const HELD_MAX: usize = 1 << 16;
const REMOVED: &str = "this host has been removed from the cluster, and stops";

/// In the error of a daemon whose host runs on another machine now. It should not be started again.
#[derive(Debug)]
pub struct Superseded;

impl std::fmt::Display for Superseded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("this copy must stay down")
    }
}

/// Is a host's daemon until it is told to stop, is removed, or cannot go on. A kill is safe too.
pub fn run(config: HostConfig) -> Result<()> {
    serve(config, |files| (files.clone(), Some(files)), Box::new(()))
}

/// Like [`run`], with something between the daemon and its disk, and something beside its links.
pub fn run_with<S: Storage + Clone + Send + 'static>(
    config: HostConfig,
    wrap: impl FnOnce(Files) -> S,
    tap: Box<dyn Tap>,
) -> Result<()> {
    serve(config, |files| (wrap(files), None), tap)
}

fn serve<S: Storage + Clone + Send + 'static>(
    mut config: HostConfig,
    open: impl FnOnce(Files) -> (S, Option<Files>),
    tap: Box<dyn Tap>,
) -> Result<()> {
    if config.cluster.hosts[config.host as usize].state == State::Removed {
        tracing::warn!("{REMOVED}");
        return Ok(());
    }
    let mut turn = Turn::new()?;
    let mut stop = Stop::listen(&turn.poller)?;
    let log = config.log.display().to_string();
    let mut files = Files::open(&config.log).with_context(|| format!("cannot open {log}"))?;
    privacy::enforce(&config)?;
    let lock = disk::lock(&config.log)?;
    let _socket_lock = claim_socket(&config)?;
    files.outwait_last_run().with_context(|| format!("cannot read {log}"))?;
    open_files::claim(config.cluster.hosts.len(), &lock)?;

    let format = format_of(&mut files)?;
    if let Some(mut fleet) = SmallFleet::of(&mut config)? {
        let links = Links::listen(fleet.config(), DIAL_TIME_UPGRADING, Box::new(()), &turn.poller)?;
        if !waiting_room::wait(&mut fleet, links, &mut turn, &mut stop)? {
            return Ok(());
        }
    }
    if format < Some(FORMAT) && !config.cluster.can_roll() {
        config.ensure_log_is_usable().with_context(|| format!("cannot start from {log}"))?;
        let links = Links::listen(&config, DIAL_TIME_UPGRADING, Box::new(()), &turn.poller)?;
        if !upgrade::wait_for_fleet(&config, format, links, &mut turn, &mut stop)? {
            return Ok(());
        }
    }

    let (storage, bare) = open(files);
    let mut daemon = Daemon::start(config, storage, bare, tap, turn, stop)?;
    let mut events = Events::with_capacity(1024);
    let mut supervisor = Supervisor::start()?;
    loop {
        daemon.turn(&events)?;
        if daemon.is_done()? {
            if daemon.held.is_empty() {
                daemon.come_to_rest()?;
            }
            return daemon.machine.finish(daemon.turn.now, daemon.host.replicas(), REST_TIME_MAX);
        }
        supervisor.tell(daemon.host.replicas().standing());
        daemon.wreck.watch(daemon.turn.now, &mut daemon.host);
        daemon.wait(&mut events)?;
    }
}

struct Daemon {
    host: Host,
    turn: Turn,
    clock: Clock,
    meter: Meter,
    sessions: Sessions,
    links: Links,
    disk: Disk,
    wreck: Wreck,
    machine: Machine,
    /// See [`Machine::store`].
    held: VecDeque<Output>,
    steward: Steward,
    traces: Exporter,
    stop: Stop,
}

impl Daemon {
    /// Listens only after recovery, so that meanwhile callers are refused instead of kept waiting.
    fn start(
        config: HostConfig,
        mut storage: impl Storage + Clone + Send + 'static,
        bare: Option<Files>,
        tap: Box<dyn Tap>,
        turn: Turn,
        mut stop: Stop,
    ) -> Result<Self> {
        let first_authority = certificate::read(&config.tls.authority)?;
        let name = certificate::fingerprint(&first_authority);
        disk::name::check(&config.log, &mut storage, name, config.cluster.is_young())?;
        let identity =
            disk::identity::examine(&config.log).context("cannot check the log's files")?;
        let clock = Clock::new(&turn.poller)?;
        let mut core = config.settings.core_config(name, config.host, config.cluster.placement());
        core.machine = Machine::number(&config)?;
        let (dial_time, transactions_max) =
            (DIAL_TIME_MIN.max(core.patience / 4), core.transactions_max);
        let recover =
            || Host::recover(core.clone(), &mut storage, clock.now(), clock::unique_seed());
        let mut host = disk::room::wait_for(&config.log, &mut stop, recover)
            .with_context(|| format!("cannot start from {}", config.log.display()))?;
        disk::name::note_start(&config.log, &mut storage, name)?;
        host.allow_callers(config.access.callers());
        let machine = Machine::recall(&config, identity, &mut host)?;
        let links = Links::listen(&config, dial_time, tap, &turn.poller)?;
        let sessions = Sessions::listen(&config, transactions_max, &turn.poller)
            .with_context(|| format!("cannot listen at {}", config.socket.display()))?;
        let disk = Disk::start(storage, bare, &turn.poller)?;
        if let Some(address) = config.metrics {
            crate::telemetry::http::serve(address, &config)?;
        }
        let traces = Exporter::start(config.host, config.traces.clone())?;
        tracing::info!(host = config.host, address = %config.listen, "started");
        let wreck = Wreck::new(&config.log, &mut host);
        let steward = Steward::new(config, first_authority);
        Ok(Self {
            host,
            turn,
            meter: Meter::start(clock.now()),
            clock,
            sessions,
            links,
            disk,
            wreck,
            machine,
            held: VecDeque::new(),
            steward,
            traces,
            stop,
        })
    }

    fn turn(&mut self, events: &Events) -> Result<()> {
        self.turn.now = self.clock.now();
        if let Some(Usage { busy, waited }) = self.meter.begin_turn(self.turn.now) {
            self.host.note_busy(self.turn.now, busy);
            self.host.note_wait_for_core(self.turn.now, waited);
            self.host.outbox().add("loop_busy_us", busy.as_micros() as u64);
            self.host.outbox().add("loop_waited_us", waited.as_micros() as u64);
        }
        for event in events {
            self.read(event)?;
        }
        // After a pause since the last reading, new work would get deadlines that have already passed.
        self.turn.now = self.clock.now();
        let Self { host, links, turn, steward, stop, .. } = self;
        steward.serve(&mut Parts { host, links, turn });
        host.set_intake(if stop.deadline.is_some() { Intake::Nothing } else { steward.intake() });
        for input in self.turn.inputs.drain(..) {
            self.host.handle(self.turn.now, input);
        }
        self.sessions.serve(&mut self.host, &self.turn);
        self.host.flush(self.turn.now);
        let is_stored = self.machine.store(self.turn.now, self.host.replicas())?;
        if let Err(fatal) = self.route_outputs(is_stored) {
            self.machine.finish(self.turn.now, self.host.replicas(), REST_TIME_MAX)?;
            let is_superseded = self.host.replicas().is_superseded();
            return if is_superseded { Err(fatal).context(Superseded) } else { Err(fatal.into()) };
        }
        ensure!(self.held.len() <= HELD_MAX, "the disk of the host's directory does not answer");
        self.steward.share_config(self.sessions.reloaded.take(), &self.host, &mut self.links);
        Steward::answer_backups(&mut self.host, &mut self.links);
        let packets = self.links.flush(&mut self.turn);
        if packets > 0 {
            self.host.outbox().add("packets", packets);
        }
        self.sessions.flush(&mut self.turn);
        self.links.report_unread(self.host.outbox());
        self.sessions.report_unread(self.host.outbox());
        self.traces.export(&self.clock, self.host.take_spans());
        Ok(())
    }

    fn is_done(&self) -> Result<bool> {
        if self.steward.state() == State::Removed {
            tracing::warn!("{REMOVED}");
            return Ok(true);
        }
        self.steward.check(&self.links).context(Superseded)?;
        let Some(deadline) = self.stop.deadline else { return Ok(false) };
        let is_done = self.host.is_drained() || deadline <= self.turn.now;
        if is_done {
            tracing::info!(unfinished = self.host.status().transactions, "stopped");
        }
        Ok(is_done)
    }

    /// Lets the log say where it ends. Nothing is sent meanwhile, so nothing more is acknowledged.
    fn come_to_rest(&mut self) -> Result<(), Fatal> {
        let (began, mut replies) = (Instant::now(), Vec::new());
        while !self.host.come_to_rest(self.clock.now()) && began.elapsed() < REST_TIME_MAX {
            while let Some(output) = self.host.outbox().poll() {
                match output {
                    Output::Disk(request) => self.disk.submit(request)?,
                    Output::Stop(fatal @ Fatal::Disk(_)) => return Err(fatal),
                    _ => {}
                }
            }
            thread::sleep(Duration::from_millis(1));
            self.disk.collect(&mut replies)?;
            replies.drain(..).for_each(|reply| self.host.handle(self.clock.now(), reply));
        }
        Ok(())
    }

    fn read(&mut self, event: &Event) -> io::Result<()> {
        let turn = &mut self.turn;
        match event.token().into() {
            Source::Wake => {}
            Source::Signal => self.stop.on_signal(turn.now)?,
            Source::SessionListener => self.sessions.accept(turn)?,
            Source::LinkListener => self.links.accept(turn)?,
            Source::Session(id) => self.sessions.on_ready(SessionId(id), event, turn),
            Source::Connection(id) => self.links.on_ready(id, event, turn),
        }
        Ok(())
    }

    fn route_outputs(&mut self, is_machine_stored: bool) -> Result<(), Fatal> {
        let mut freed =
            if is_machine_stored { std::mem::take(&mut self.held) } else { VecDeque::new() };
        while let Some(output) = freed.pop_front().or_else(|| self.host.outbox().poll()) {
            match output {
                Output::Message(..) | Output::Disk(_) if !is_machine_stored => {
                    self.held.push_back(output)
                }
                Output::Notice(session, notice) => self.sessions.send(session, &notice),
                Output::Close(session) => self.sessions.close(session),
                Output::Message(to, message) => self.links.send(to, message, &mut self.turn),
                Output::Disk(request) => self.disk.submit(request)?,
                Output::Stop(fatal) => return Err(fatal),
            }
        }
        Ok(())
    }

    fn wait(&mut self, events: &mut Events) -> io::Result<()> {
        // A write that failed has left news for the core.
        let mut hurry = !self.turn.inputs.is_empty() || self.sessions.has_work(&self.host);
        let times = [
            self.host.wake_at(),
            self.links.wake_at(),
            self.sessions.wake_at(),
            self.stop.deadline,
            self.wreck.look_at,
            self.machine.wake_at(self.turn.now),
        ];
        let due = times.into_iter().flatten().fold(self.steward.wake_at(), Ord::min);
        self.meter.end_turn(self.clock.now());
        loop {
            hurry |= self.clock.wake_by(due)? == Wait::Over;
            self.turn.poller.wait(events, hurry.then_some(Duration::ZERO))?;
            let is_wake = |event: &Event| Source::from(event.token()) == Source::Wake;
            if hurry || events.iter().any(is_wake) {
                self.disk.collect(&mut self.turn.inputs)?;
            }
            // An alarm that is no longer needed, or one of a force's two copies, is not worth a turn.
            let has_news = !self.turn.inputs.is_empty() || !events.iter().all(is_wake);
            if hurry || has_news || due <= self.clock.now() {
                return Ok(());
            }
        }
    }
}
