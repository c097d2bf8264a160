//! A server's life is a series of connections that share nothing.

use std::{
    convert::Infallible,
    io::{self, Write},
    path::Path,
    time::Duration,
};

use amalgam_wire::local::Welcome;
use tokio::time::Instant;

use crate::{
    Error, Result,
    backoff::Backoff,
    link::{Link, Socket},
};

/// The name may still be held by this server's last process, whose death the daemon has yet to see.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(2);

/// Runs `session` on a new connection whenever the daemon can be reached, until it fails for good.
pub(crate) async fn keep_connected<F>(
    path: &Path,
    name: &str,
    mut session: impl FnMut(Link, Socket, Welcome) -> F,
) -> Result<Infallible>
where
    F: Future<Output = Result<Infallible>>,
{
    let mut backoff = Backoff::new();
    let mut first_refusal = None;
    loop {
        let (link, socket, welcome) = match Link::open(path).await {
            Err(Error::Disconnected(_)) => {
                backoff.pause().await;
                continue;
            }
            opened => opened?,
        };
        let Err(error) = session(link.clone(), socket, welcome).await;
        if link.has_voted_volatile() {
            announce_loss(name, &error);
        }
        match &error {
            Error::Disconnected(_) => (backoff, first_refusal) = (Backoff::new(), None),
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

/// Committed data is gone, so this must be seen even by a program that has set up no logging.
fn announce_loss(name: &str, error: &Error) {
    let news = format!("the server {name:?} has lost its volatile state with its connection");
    if tracing::event_enabled!(tracing::Level::ERROR) {
        tracing::error!(%error, "{news}");
    } else {
        _ = writeln!(io::stderr(), "amalgam: {news}: {error}");
    }
}
