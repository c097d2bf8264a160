//! The adapter behind PostgreSQL's own protocol, which is what `amalgam postgres` runs. A service keeps its
//! driver, and joins a connection to a transaction with `SELECT amalgam_join(token)`.
//! `docs/postgres-proxy.md` is the guide.
//!
//! A client has no backend of its own. Each of its statements runs as a handler's would, in the transaction
//! that it has joined, or else in one that the proxy owns for it.
//!
//! | module | |
//! | --- | --- |
//! | `listener`, `peers`, `client`, `login` | accept a client, frame its messages, and let it in |
//! | `protocol` | the simple and the extended query protocols: statements, portals and `Sync` |
//! | `commands`, `session`, `blocks`, `held` | the statements that the proxy carries out itself, such as `BEGIN` and `SET` |
//! | `variables`, `set_config`, `read_back` | check and keep a client's settings |
//! | `rights` | what a client may do, by its password and by the list of callers |
//! | `work` | the call in which a client's statements run |

mod blocks;
mod client;
mod commands;
mod held;
mod listener;
mod login;
mod peers;
mod protocol;
mod read_back;
mod rights;
mod session;
mod set_config;
mod variables;
mod work;

use std::{
    collections::HashMap,
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use amalgam::{Error, Host, Result, Style, server};
use tokio::{
    sync::{Notify, OnceCell},
    task::JoinSet,
};

pub use self::listener::{Listener, bind_unix};
use self::{
    client::Client,
    listener::Pass,
    protocol::Conversation,
    variables::{READS, UNJOINED_WRITES},
};
use crate::{
    Database, Door, Postgres,
    adapter::{Adapter, Handler},
    declared::Declared,
    lock, recovery,
    report::Report,
};

const CLIENTS_MAX: usize = 900;
/// More wait in the kernel's queue, where they take no file descriptor from PostgreSQL's connections.
const TURNED_AWAY_MAX: usize = 32;
/// After a failure to accept, as when the process has no file descriptor left.
const PAUSE: Duration = Duration::from_millis(100);

/// What all clients share.
struct Proxy {
    door: Door,
    socket: PathBuf,
    /// Owns the transactions of clients that have joined none.
    owner: OnceCell<Host>,
    timeout: Duration,
    declared: Declared,
    /// There is a new one for each connection to the daemon.
    adapter: Mutex<Weak<Adapter>>,
    /// By the two numbers that a request to cancel must show.
    cancellations: Mutex<HashMap<(i32, i32), Weak<Notify>>>,
}

impl Proxy {
    /// Fails unless it is declared, or is a setting of PostgreSQL or of a library that every session has.
    async fn check_setting(&self, name: &str) -> Result<(), Report> {
        if self.declared.allows(name) {
            return Ok(());
        }
        let listed = "SELECT FROM pg_catalog.pg_settings WHERE lower(name) = $1";
        if !self
            .adapter()?
            .control
            .query(listed, &[&name])
            .await
            .map_err(variables::report)?
            .is_empty()
        {
            return Ok(());
        }
        commands::unsupported(&format!(
            "a setting that is not declared. This statement or its code may use {name:?}, so start the proxy \
             with --setting {name}"
        ))
    }

    fn adapter(&self) -> Result<Arc<Adapter>, Report> {
        let adapter = lock(&self.adapter).upgrade().filter(|_| self.door.is_open());
        adapter.ok_or_else(|| {
            Report::new("57P03", "the proxy is waiting for its daemon or for PostgreSQL")
        })
    }
}

/// Runs the service `name` for the clients of `listener`, and returns as [`crate::serve`] does. A client's
/// transaction that has joined no other is aborted after `timeout`.
pub async fn serve(
    socket: &Path,
    name: &str,
    mut database: Database,
    listener: Listener,
    timeout: Duration,
) -> Result<Infallible> {
    let declared = database.declared.get_or_insert_default();
    [READS, UNJOINED_WRITES].into_iter().for_each(|it| declared.add(it));
    let declared = declared.clone();
    let (door, owner, adapter, cancellations) = Default::default();
    let proxy = &Arc::new(Proxy {
        door,
        socket: socket.into(),
        owner,
        timeout,
        declared,
        adapter,
        cancellations,
    });
    let why = "this service takes no calls. Give a token to `SELECT amalgam_join(..)`";
    let handler: Handler = Arc::new(move |_, _| Box::pin(async move { Err(Error::rejected(why)) }));
    let (database, handler) = (&database, &handler);
    let recover = |start: server::Start| async move {
        let server =
            Postgres::new(recovery::recover(start, name, database).await?, handler.clone());
        *lock(&proxy.adapter) = Arc::downgrade(&server.adapter);
        Ok(server)
    };
    tokio::select! {
        ended = proxy.door.serve(socket, name, Style::TwoPhase, recover) => ended,
        never = accept(proxy, listener) => Ok(never),
    }
}

async fn accept(proxy: &Arc<Proxy>, listener: Listener) -> Infallible {
    let mut clients = JoinSet::new();
    loop {
        if clients.len() >= CLIENTS_MAX + TURNED_AWAY_MAX {
            clients.join_next().await;
        }
        match listener.accept().await {
            Ok((client, pass)) => {
                while clients.try_join_next().is_some() {}
                let has_room = clients.len() < CLIENTS_MAX;
                clients.spawn(attend(proxy.clone(), client, pass, has_room));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(PAUSE).await;
            }
        }
    }
}

async fn attend(proxy: Arc<Proxy>, mut client: Client, pass: Pass, has_room: bool) {
    let ended = match login::admit(&proxy, &mut client, pass, has_room).await {
        Ok(Some(session)) => Conversation::new(session, &mut client).run().await,
        other => other.map(drop),
    };
    if let Err(report) = ended {
        client.send_error(report.with_severity("FATAL"));
        _ = client.flush().await;
    }
}
