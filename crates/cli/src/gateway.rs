//! `amalgam gateway`

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use amalgam::store::Durability::{Recoverable, Volatile};
use amalgam_daemon::SocketPath;
use amalgam_gateway::{Listener, ServiceKind};
use amalgam_postgres::proxy::bind_unix;
use anyhow::{Context, Result, ensure};
use nix::sys::{
    resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit},
    signal::{SigSet, Signal},
};
use rustls::ServerConfig;
use tokio::net::TcpListener;

use crate::{
    address::when_free, inspect::INSTALLED_SOCKET, operate::daemon::Logging,
    postgres::read_password,
};

#[derive(clap::Args)]
pub struct Args {
    /// Where clients connect: IP:PORT, which needs a password, or the path of a Unix socket
    #[arg(long, default_value = "127.0.0.1:7480")]
    listen: String,
    /// A file with the password that clients must send, as `Authorization: Bearer PASSWORD`
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    // It lets clients in other network namespaces connect, and costs no speed. It is off because the
    // password travels in the clear. Turn it on only on a private network. See `journal/gateway.md`.
    /// Allow an address that is not loopback, even without TLS
    #[arg(long)]
    allow_remote: bool,
    #[command(flatten)]
    tls: crate::tls::Args,
    /// Keep a recoverable store with this name, whose calls the clients handle. May be repeated
    #[arg(long, value_name = "NAME")]
    store: Vec<String>,
    /// The same, for a store that starts empty whenever the gateway or its daemon does
    #[arg(long, value_name = "NAME")]
    volatile_store: Vec<String>,
    /// The same, for a service that keeps nothing and only calls others
    #[arg(long, value_name = "NAME")]
    stateless: Vec<String>,
    /// Abort a transaction whose owner or handler has no request under way for this long
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    idle_ms: u64,
    /// The daemon's socket
    #[arg(long, env = "AMALGAM_SOCKET", default_value = INSTALLED_SOCKET)]
    socket: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let _logs = args.logging.start()?;
    // The gateway needs no orderly stop, for which logging holds this signal back.
    SigSet::from(Signal::SIGTERM).thread_unblock()?;
    let (_, files_max) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, files_max, files_max)?;
    serve(args)
}

#[tokio::main(flavor = "current_thread")]
async fn serve(args: Args) -> Result<ExitCode> {
    let (socket, idle) = (SocketPath::new(&args.socket)?, Duration::from_millis(args.idle_ms));
    let listener = args.listener_when_free(socket.as_path()).await;
    let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
    let kinds = [
        (args.store, ServiceKind::Store(Recoverable)),
        (args.volatile_store, ServiceKind::Store(Volatile)),
        (args.stateless, ServiceKind::Stateless),
    ];
    let services =
        kinds.into_iter().flat_map(|(names, kind)| names.into_iter().map(move |it| (it, kind)));
    match amalgam_gateway::serve(socket.as_path(), listener, services.collect(), idle).await? {}
}

impl Args {
    async fn listener_when_free(&self, socket: &Path) -> Result<Listener> {
        let tls = self.tls.server_config()?;
        let names = [&self.store, &self.volatile_store, &self.stateless];
        let names = Vec::from_iter(names.into_iter().flatten().map(String::as_str));
        let password = || self.password_file.as_deref().map(read_password).transpose();
        let listen = async |it: &Option<String>| self.listener(it.as_deref(), tls.clone()).await;
        when_free(&self.listen, (socket, &names), password, listen).await
    }

    async fn listener(
        &self,
        password: Option<&str>,
        tls: Option<Arc<ServerConfig>>,
    ) -> Result<Listener> {
        if self.listen.contains('/') && !self.listen.contains("://") {
            let socket = bind_unix(Path::new(&self.listen)).await?;
            tracing::info!("listening on {}", self.listen);
            return Ok(Listener::unix(socket, password)?.with_tls(tls));
        }
        let address: SocketAddr =
            self.listen.parse().context("give IP:PORT, or a path such as ./gateway.sock")?;
        ensure!(
            address.ip().is_loopback() || tls.is_some() || self.allow_remote,
            "other machines could reach it, and it has no TLS. Give --tls-cert and --tls-key, or else --allow-remote"
        );
        let password = password.context(
            "any user of this machine can reach a port. Give --password-file, or --listen a socket's path",
        )?;
        let socket = TcpListener::bind(address).await?;
        tracing::info!("listening on {}", socket.local_addr()?);
        Ok(Listener::tcp(socket, password).with_tls(tls))
    }
}
