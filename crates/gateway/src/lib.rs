//! The Rust SDK behind HTTP and JSON, for programs in languages that have no SDK.
//!
//! A client gets a secret *handle* when it begins a transaction or takes a call, and names it in each
//! later request. The gateway keeps the SDK's object for each handle, and aborts the transaction if
//! the client goes silent. To the daemon it is an ordinary process with its own user's rights.
//!
//! `docs/gateway.md` is the manual.

mod api;
mod attendance;
mod bodies;
mod json;
mod listener;
mod problem;
mod repeats;
mod services;
mod sessions;

use std::{
    collections::HashMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use amalgam::{Error, Host, Result};
use futures::{FutureExt, future::select_all};
use tokio::sync::OnceCell;

pub use self::{listener::Listener, services::ServiceKind};
use self::{services::Service, sessions::Sessions};

/// How long a request may go on retrying, or waiting for an outcome.
const PATIENCE: Duration = Duration::from_secs(15);

/// What all requests share.
struct Gateway {
    socket: PathBuf,
    host: OnceCell<Host>,
    sessions: Arc<Sessions>,
    /// By name. The one with the empty name lets a client join a transaction only to call others.
    services: HashMap<String, Arc<Service>>,
}

impl Gateway {
    /// It connects at the first request that finds the daemon, and from then on keeps connecting by itself.
    async fn host(&self) -> Result<&Host> {
        if let Some(host) = self.host.get() {
            return Ok(host);
        }
        // Not within the cell, where requests would take turns to wait for a daemon that stands still.
        let host = Host::connect(&self.socket).await?.with_patience(PATIENCE);
        Ok(self.host.get_or_init(async || host).await)
    }
}

/// Serves the API and these services, through any number of restarts of the daemon. Returns only if
/// the daemon refuses this user or one of the names.
///
/// `idle` is how long a client may be silent, unless it asks for another limit.
pub async fn serve(
    socket: &Path,
    listener: Listener,
    named: Vec<(String, ServiceKind)>,
    idle: Duration,
) -> Result<Infallible> {
    let sessions = Arc::new(Sessions::new(idle));
    let (mut services, mut tasks) = (HashMap::new(), Vec::new());
    for (name, kind) in named.into_iter().chain([(String::new(), ServiceKind::Stateless)]) {
        let service = Arc::new(Service::new(&name, kind, sessions.clone()));
        if services.insert(name.clone(), service.clone()).is_some() {
            return Err(Error::Refused(format!("the name {name:?} is empty or given twice")));
        }
        tasks.push(async move { service.serve(socket, &name).await }.boxed_local());
    }
    let router =
        api::router(Gateway { socket: socket.into(), host: OnceCell::new(), sessions, services });
    tasks.push(listener.serve(router).map(Ok).boxed_local());
    select_all(tasks).await.0
}
