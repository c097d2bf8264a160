//! Lets a second gateway or proxy take over the address of the first.

use std::{io, time::Duration};

use anyhow::Result;

const PAUSE: Duration = Duration::from_millis(20);

/// Tries to `listen` until the address is free.
pub async fn when_free<T>(address: &str, listen: impl AsyncFn() -> Result<T>) -> Result<T> {
    let is_in_use = |error: &anyhow::Error| {
        error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::AddrInUse)
    };
    let mut has_warned = false;
    loop {
        match listen().await {
            Err(error) if is_in_use(&error) && !is_plain_file(address) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{address} is in use; this process takes over when it is free");
                }
                tokio::time::sleep(PAUSE).await;
            }
            listening => return listening,
        }
    }
}

/// The kernel gives the same error for that, and no process will free it.
fn is_plain_file(address: &str) -> bool {
    std::path::Path::new(address).is_file()
}
