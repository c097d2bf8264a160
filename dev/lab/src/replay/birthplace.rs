//! The owners' connection to one host.
//!
//! A real owner is paused together with its host, but the recorder runs on. So that its attempts still
//! end, a watchdog drops the connection to a paused daemon. The SDK then says what it says when a daemon
//! dies: aborted, or unknown if the commit had been asked for.
//!
//! A daemon that is merely slow keeps its connection. To drop it would abort all that was born there,
//! which sheds load and breaks cycles as no real owner would. Where the faults come from outside, a daemon
//! counts as merely slow for as long as its machine answers.

use std::{
    net::SocketAddr,
    path::PathBuf,
    pin::pin,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{Host, Result};
use amalgam_wire::{Abort, Reason};
use tokio::time::{sleep, timeout};

use super::relay;

/// The daemon is asked for a sign of life only if no transaction has given one for this long.
const QUIET: Duration = Duration::from_millis(200);

/// It then has this many ticks to answer. Counting ticks forgives a stall of the recorder itself.
const TICKS: u32 = 5;
const TICK: Duration = Duration::from_millis(100);

const RECONNECT_PAUSE: Duration = Duration::from_millis(10);

pub struct Birthplace {
    socket: PathBuf,
    /// `None` while the daemon is silent.
    host: Mutex<Option<Host>>,
    heard: AtomicBool,
}

impl Birthplace {
    /// A host that has no socket has yet to be added, and counts as silent until then.
    pub async fn connect(socket: PathBuf) -> Result<Self> {
        let host =
            Mutex::new(if socket.exists() { Some(Host::connect(&socket).await?) } else { None });
        Ok(Self { socket, host, heard: AtomicBool::new(true) })
    }

    /// The connection that all owners on this host share.
    pub fn shared(&self) -> Result<Host> {
        self.slot()
            .clone()
            .ok_or_else(|| Abort::new(Reason::Failure, "the daemon is silent").into())
    }

    /// A connection for one owner alone.
    pub async fn private(&self) -> Result<Host> {
        self.shared()?;
        Host::connect(&self.socket).await
    }

    /// The daemon has just answered.
    pub fn heard(&self) {
        self.heard.store(true, Relaxed);
    }

    /// Runs for ever. `may_drop` says whether anybody waits for this host while a fault may have stopped it.
    /// A host on another machine has an `address`.
    pub async fn watch(&self, may_drop: impl Fn() -> bool, address: Option<SocketAddr>) {
        loop {
            if self.slot().is_none() {
                let host = self.reconnect().await;
                *self.slot() = Some(host);
            }
            sleep(QUIET).await;
            if self.heard.swap(false, Relaxed) || !may_drop() {
                continue;
            }
            // A dead daemon needs no watchdog: requests fail at once, until the SDK connects anew.
            if let Ok(host) = self.shared()
                && patiently(sign_of_life(&host, address)).await.is_none()
                && may_drop()
            {
                *self.slot() = None;
                let _ = timeout(TICK, host.disconnect()).await;
            }
        }
    }

    async fn reconnect(&self) -> Host {
        loop {
            match patiently(Host::connect(&self.socket)).await {
                Some(Ok(host)) => return host,
                _ => sleep(RECONNECT_PAUSE).await,
            }
        }
    }

    fn slot(&self) -> MutexGuard<'_, Option<Host>> {
        self.host.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn sign_of_life(host: &Host, address: Option<SocketAddr>) {
    let machine = async {
        // Most daemons answer at once, and need not be bothered with another connection.
        sleep(TICK).await;
        relay::hear_machine(address?).await;
        Some(())
    };
    tokio::select! {
        _ = host.status() => {}
        Some(()) = machine => {}
    }
}

async fn patiently<T>(answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = pin!(answer);
    for _ in 0..TICKS {
        if let Ok(answer) = timeout(TICK, &mut answer).await {
            return Some(answer);
        }
    }
    None
}
