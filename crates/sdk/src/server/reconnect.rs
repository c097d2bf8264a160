//! A server's life is a series of connections. The daemon takes the end of each for a crash.

use std::{
    convert::Infallible,
    future::pending,
    io::{self, Write},
    path::Path,
    time::Duration,
};

use amalgam_wire::{
    NAME_IS_HELD,
    local::{Attach, Welcome},
};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

use crate::{
    Error, Result,
    backoff::Backoff,
    link::{Link, Socket, unexpected},
};

/// A refusal may be over after a reload, or once the daemon has seen the end of another process.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(2);
/// A daemon that restarts is back sooner. After so long, the path is more likely wrong.
const SILENT_PATIENCE: Duration = Duration::from_secs(3);
/// After a restart of the daemon, the holder of a name has this long to take it back before a waiting process asks.
/// A program may have several names, and two copies that each got some would wait for each other for ever.
const HEAD_START: Duration = Duration::from_secs(3);
const STAND_BY_PAUSE: Duration = Duration::from_millis(200);

/// Runs `session` on a new connection whenever the daemon can be reached, until it fails for good. Unless it
/// `may_wait`, it does so if another process keeps the name.
pub(crate) async fn keep_connected<F>(
    path: &Path,
    (name, may_wait): (&str, bool),
    mut session: impl FnMut(Link, Socket, Welcome) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<Infallible>>,
{
    let mut backoff = Backoff::new();
    let mut first_refusal = None;
    // It first asks without waiting, so that it can say why it does not start.
    let mut waits = false;
    // Another process has had the name since this one last did.
    let mut is_second = false;
    loop {
        let (link, mut socket, welcome) = connect(path, name, may_wait.then_some(waits)).await?;
        let Err(error) = async {
            if is_second && !waits {
                socket.run_until(sleep(HEAD_START).map(Ok)).await?;
            }
            session(link.clone(), socket, welcome).await
        }
        .await;
        is_second &= !link.has_attached();
        if link.has_voted_volatile() {
            announce(
                &format!("the server {name:?} has lost its volatile state with its connection"),
                &error,
            );
        }
        match &error {
            Error::Disconnected(_) => {
                (backoff, first_refusal, waits) = (Backoff::new(), None, false)
            }
            Error::Refused(why) if may_wait && why.starts_with(NAME_IS_HELD) => {
                is_second = true;
                if !std::mem::replace(&mut waits, true) {
                    announce("this process waits, and takes over when the other stops", &error);
                }
                backoff.pause().await;
                continue;
            }
            // The name was its own, and the next connection recovers as after any crash.
            Error::Refused(_) if link.is_expelled() => first_refusal = None,
            Error::Refused(_) => {
                if first_refusal.get_or_insert_with(Instant::now).elapsed() > REFUSAL_PATIENCE {
                    return Err(error);
                }
            }
            _ => return Err(error),
        }
        tracing::warn!(%error, "starting over");
        backoff.pause().await;
    }
}

/// Has the daemon show that a process waits for this name, which it never gets. That is for one that must first get
/// something else, such as an address. Returns only if the daemon refuses it the name.
#[doc(hidden)]
pub async fn stand_by(path: &Path, name: &str) -> Result<Infallible> {
    let mut first_refusal = None;
    loop {
        let (link, mut socket, _) = connect(path, name, Some(true)).await?;
        let (name, only_stands_by) = (name.into(), Some(true));
        let attach = |tag| Attach { tag, name, only_stands_by, ..Attach::default() };
        // Release 0.4.0, which tells no rights either, would give it the name, and log that server as stateless.
        let refusal =
            async { if link.tells_rights() { link.ask(attach).await } else { pending().await } };
        match socket.run_until(refusal).await {
            Ok(notice) => return Err(unexpected(notice)),
            Err(Error::Disconnected(_)) => first_refusal = None,
            Err(error)
                if first_refusal.get_or_insert_with(Instant::now).elapsed() > REFUSAL_PATIENCE =>
            {
                return Err(error);
            }
            Err(_) => {}
        }
        sleep(STAND_BY_PAUSE).await;
    }
}

async fn connect(path: &Path, name: &str, waits: Option<bool>) -> Result<(Link, Socket, Welcome)> {
    let (mut backoff, mut silent_since) = (Backoff::new(), Some(Instant::now()));
    loop {
        match Link::open_as_server(path, waits).await {
            Err(error @ Error::Disconnected(_)) => {
                if silent_since.take_if(|since| since.elapsed() > SILENT_PATIENCE).is_some() {
                    let who = if name.is_empty() {
                        "this process"
                    } else {
                        &format!("the server {name:?}")
                    };
                    announce(&format!("{who} keeps trying to connect"), &error);
                }
                backoff.pause().await;
            }
            opened => return opened,
        }
    }
}

/// For what must be seen even by a program that has set up no logging.
fn announce(news: &str, error: &Error) {
    if tracing::event_enabled!(tracing::Level::ERROR) {
        tracing::error!(%error, "{news}");
    } else {
        _ = writeln!(io::stderr(), "amalgam: {news}: {error}");
    }
}
