//! Log lines that cost the event loop next to nothing. Each line of code has a ration, which is
//! checked before anything is formatted. What passes goes through a bounded queue to a thread that
//! writes, and is dropped if that is stuck.

use std::{
    io::{self, Write},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;
use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{
    Layer,
    filter::LevelFilter,
    fmt,
    layer::{Context, SubscriberExt},
    util::SubscriberInitExt,
};

const PERIOD: Duration = Duration::from_secs(1);
const LINES_PER_PERIOD: u64 = 20;
const QUEUED_MAX: usize = 1024;
/// How long a daemon that stops waits for its last lines to be written.
const FAREWELL: Duration = Duration::from_secs(1);

static DROPPED: AtomicU64 = AtomicU64::new(0);

/// The lines that were over their ration, or could not be written.
pub(super) fn lines_dropped() -> u64 {
    DROPPED.load(Ordering::Relaxed)
}

/// How a line looks.
#[derive(Clone, Copy)]
pub enum LogFormat {
    /// For people.
    Text,
    /// One object.
    Json,
}

/// Sends this process's log to standard error. Dropping it waits a little for the last lines.
pub struct Logs(Arc<Queue>);

impl Logs {
    /// Only once in a process.
    pub fn start(level: Level, format: LogFormat) -> io::Result<Self> {
        let (lines, queued) = mpsc::sync_channel::<Vec<u8>>(QUEUED_MAX);
        let queue = Arc::new(Queue { lines, unwritten: AtomicU64::new(0) });
        let written = queue.clone();
        crate::stop::hold_signal()?;
        thread::Builder::new().name("log lines".into()).spawn(move || {
            for line in queued {
                if io::stderr().write_all(&line).is_err() {
                    DROPPED.fetch_add(1, Ordering::Relaxed);
                }
                written.unwritten.fetch_sub(1, Ordering::Relaxed);
            }
        })?;
        let lines = fmt::layer().log_internal_errors(false).with_writer(queue.clone());
        let lines = match format {
            LogFormat::Text => lines.boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        let level = LevelFilter::from_level(level);
        tracing_subscriber::registry().with(lines).with(Rations::default()).with(level).init();
        Ok(Self(queue))
    }
}

impl Drop for Logs {
    fn drop(&mut self) {
        let began = Instant::now();
        while self.0.unwritten.load(Ordering::Relaxed) > 0 && began.elapsed() < FAREWELL {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

struct Queue {
    lines: SyncSender<Vec<u8>>,
    unwritten: AtomicU64,
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.unwritten.fetch_add(1, Ordering::Relaxed);
        if self.lines.try_send(as_one_line(line)).is_err() {
            self.unwritten.fetch_sub(1, Ordering::Relaxed);
            DROPPED.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Clients and peers choose some of the text. It must not begin a line of its own, or steer a terminal.
fn as_one_line(event: &[u8]) -> Vec<u8> {
    let mut line = String::with_capacity(event.len());
    for it in String::from_utf8_lossy(event.strip_suffix(b"\n").unwrap_or(event)).chars() {
        if it.is_control() || matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            // This form is valid in JSON too.
            line += &format!("\\u{:04x}", u32::from(it));
        } else {
            line.push(it);
        }
    }
    (line + "\n").into_bytes()
}

#[derive(Default)]
struct Rations(Mutex<FxHashMap<Identifier, Ration>>);

struct Ration {
    since: Instant,
    asked: u64,
}

impl<S: Subscriber> Layer<S> for Rations {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let now = Instant::now();
        let mut rations = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let ration = rations.entry(event.metadata().callsite());
        let ration = ration.or_insert(Ration { since: now, asked: 0 });
        if now - ration.since < PERIOD {
            ration.asked += 1;
            let is_over = ration.asked > LINES_PER_PERIOD;
            DROPPED.fetch_add(is_over.into(), Ordering::Relaxed);
            return !is_over;
        }
        let lines = ration.asked.saturating_sub(LINES_PER_PERIOD);
        *ration = Ration { since: now, asked: 1 };
        drop(rations);
        if lines > 0 {
            tracing::warn!(lines, "lines like the next were left out");
        }
        true
    }
}
