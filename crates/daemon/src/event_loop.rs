//! The daemon's one loop. A turn reads all that is ready, lets the core handle it, and then writes
//! once to each socket that the core had something for. So the busier a host is, the more each
//! system call carries, and nothing ever waits for a batch to fill.

use std::{convert::Infallible, fs::File, io, thread, time::Duration};

use amalgam_core::{Fatal, Host, Output, SessionId, log::Storage};
use anyhow::{Context, Result};
use mio::{Events, event::Event};
use nix::{
    fcntl::{FcntlArg, fcntl},
    sys::resource::{Resource, getrlimit, setrlimit},
    unistd::close,
};

use crate::{
    Files, HostConfig, Tap,
    clock::{self, Clock, Wait},
    disk::{self, Disk},
    links::Links,
    poller::{Source, Turn},
    sessions::Sessions,
};

const FILES_EXPECTED: u64 = 4096;

/// Is a host's daemon until it cannot go on. There is no orderly way to stop: a kill is one.
pub fn run(config: HostConfig) -> Result<Infallible> {
    serve(config, |files| (files.clone(), Some(files)), Box::new(()))
}

/// Like [`run`], with something between the daemon and its disk, and something beside its links.
pub fn run_with<S: Storage + Clone + Send + 'static>(
    config: HostConfig,
    wrap: impl FnOnce(Files) -> S,
    tap: Box<dyn Tap>,
) -> Result<Infallible> {
    serve(config, |files| (wrap(files), None), tap)
}

fn serve<S: Storage + Clone + Send + 'static>(
    config: HostConfig,
    open: impl FnOnce(Files) -> (S, Option<Files>),
    tap: Box<dyn Tap>,
) -> Result<Infallible> {
    let log = config.log.display();
    let mut files = Files::open(&config.log).with_context(|| format!("cannot open {log}"))?;
    let lock = disk::lock(&config.log)?;
    files.outwait_last_run().with_context(|| format!("cannot read {log}"))?;
    let files_max = make_room_for_files(&lock)?;

    let mut may_hold_wreck = Some(config.log.clone());
    let (storage, bare) = open(files);
    let mut daemon = Daemon::start(config, storage, bare, tap, files_max)?;
    let mut events = Events::with_capacity(1024);
    loop {
        daemon.turn(&events)?;
        if let Some(log) = may_hold_wreck.take_if(|_| daemon.host.replicas().is_caught_up()) {
            thread::spawn(move || disk::wreck::clear(&log));
        }
        daemon.wait(&mut events)?;
    }
}

/// Lifts the limit on open files, and grows the kernel's table of them now. Once there are threads,
/// each doubling of that table stalls the caller for tens of milliseconds. Returns the limit.
fn make_room_for_files(any: &File) -> nix::Result<u64> {
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, limit, limit)?;
    close(fcntl(any, FcntlArg::F_DUPFD_CLOEXEC(limit.min(FILES_EXPECTED) as i32 - 1))?)?;
    Ok(limit)
}

struct Daemon {
    host: Host,
    turn: Turn,
    clock: Clock,
    sessions: Sessions,
    links: Links,
    disk: Disk,
}

impl Daemon {
    /// Listens only after recovery, so that meanwhile callers are refused instead of kept waiting.
    fn start(
        config: HostConfig,
        mut storage: impl Storage + Clone + Send + 'static,
        bare: Option<Files>,
        tap: Box<dyn Tap>,
        files_max: u64,
    ) -> Result<Self> {
        let turn = Turn::new()?;
        let clock = Clock::new(&turn.poller)?;
        let core = config.settings.core_config(config.host, config.cluster.placement());
        let patience = core.patience;
        let host = Host::recover(core, &mut storage, clock.now(), clock::unique_seed())
            .with_context(|| format!("cannot start from {}", config.log.display()))?;
        let links = Links::listen(&config, patience, tap, &turn.poller)?;
        let sessions = Sessions::listen(&config.socket, files_max, &turn.poller)
            .with_context(|| format!("cannot listen at {}", config.socket.display()))?;
        let disk = Disk::start(storage, bare, &turn.poller)?;
        if let Some(address) = config.metrics {
            crate::telemetry::http::serve(address, config.socket.clone())?;
        }
        tracing::info!(host = config.host, address = %config.listen, "started");
        Ok(Self { host, turn, clock, sessions, links, disk })
    }

    fn turn(&mut self, events: &Events) -> Result<()> {
        self.turn.now = self.clock.now();
        self.disk.collect(&mut self.turn.inputs);
        for event in events {
            self.read(event)?;
        }
        for input in self.turn.inputs.drain(..) {
            self.host.handle(self.turn.now, input);
        }
        self.host.flush(self.turn.now);
        self.route_outputs()?;
        let packets = self.links.flush(&mut self.turn);
        if packets > 0 {
            self.host.outbox().add("packets", packets);
        }
        self.sessions.flush(&mut self.turn);
        Ok(())
    }

    fn read(&mut self, event: &Event) -> io::Result<()> {
        let turn = &mut self.turn;
        match event.token().into() {
            Source::Wake => {}
            Source::SessionListener => self.sessions.accept(&turn.poller)?,
            Source::LinkListener => self.links.accept(turn)?,
            Source::Session(id) => self.sessions.on_ready(SessionId(id), event, turn),
            Source::Connection(id) => self.links.on_ready(id, event, turn),
        }
        Ok(())
    }

    fn route_outputs(&mut self) -> Result<(), Fatal> {
        while let Some(output) = self.host.outbox().poll() {
            match output {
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
        let mut hurry = !self.turn.inputs.is_empty();
        if let Some(due) = self.host.wake_at().into_iter().chain(self.links.wake_at()).min() {
            hurry |= self.clock.wake_by(due)? == Wait::Over;
        }
        self.turn.poller.wait(events, hurry.then_some(Duration::ZERO))
    }
}
