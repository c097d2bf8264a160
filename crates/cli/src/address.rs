//! Lets a second gateway or proxy take over the address of the first.

use std::{future::pending, io, path::Path, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;

const PAUSE: Duration = Duration::from_millis(20);

/// Tries to `listen` until the address is free. Meanwhile the daemon at `socket` shows that a process waits for `names`.
///
/// Only the first reading of the passwords must succeed. A file that is being rewritten leaves them as they were.
pub async fn when_free<P, T>(
    address: &str,
    (socket, names): (&Path, &[&str]),
    read_passwords: impl Fn() -> Result<P>,
    listen: impl AsyncFn(&P) -> Result<T>,
) -> Result<T> {
    let mut passwords = read_passwords()?;
    if let Some(listener) = unless_in_use(address, listen(&passwords).await)? {
        return Ok(listener);
    }
    tracing::warn!("{address} is in use; this process takes over when it is free");
    let take_over = async {
        loop {
            tokio::time::sleep(PAUSE).await;
            passwords = read_passwords().unwrap_or(passwords);
            if let Some(listener) = unless_in_use(address, listen(&passwords).await)? {
                return Ok(listener);
            }
        }
    };
    let be_shown = async {
        try_join_all(names.iter().map(|name| amalgam::server::stand_by(socket, name))).await?;
        pending().await
    };
    tokio::select! {
        listening = take_over => listening,
        refused = be_shown => refused,
    }
}

fn unless_in_use<T>(address: &str, listening: Result<T>) -> Result<Option<T>> {
    let is_in_use = |error: &anyhow::Error| {
        error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::AddrInUse)
    };
    match listening {
        // The kernel gives the same error for a plain file, and no process will free that.
        Err(error) if is_in_use(&error) && !Path::new(address).is_file() => Ok(None),
        listening => listening.map(Some),
    }
}
