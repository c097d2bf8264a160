//! `amalgam postgres`

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use amalgam::TxnId;
use amalgam_postgres::{
    Database,
    proxy::{self, Listener},
};
use anyhow::{Context, Result, ensure};
use nix::sys::{
    resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit},
    signal::{SigSet, Signal},
};
use rustls::ServerConfig;

use crate::{address::when_free, inspect::INSTALLED_SOCKET, operate::daemon::Logging};

const PORT: u16 = 6432;
const SOCKET_PREFIX: &str = ".s.PGSQL.";

#[derive(clap::Args)]
pub struct Args {
    /// The name of the service, such as billing-db
    name: String,
    /// How to reach PostgreSQL, such as "host=/run/postgresql user=billing", or a URL
    #[arg(env = "AMALGAM_POSTGRES_DATABASE", hide_env_values = true)]
    database: String,
    /// Where drivers connect: IP:PORT, which needs a password, or a directory for a Unix socket
    #[arg(long, default_value_t = format!("127.0.0.1:{PORT}"))]
    listen: String,
    /// Allow an address that is not loopback, although it has no TLS
    #[arg(long)]
    allow_remote: bool,
    /// A file with the password that drivers must give
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// A file with a second password, which allows only read-only transactions
    #[arg(long, value_name = "FILE")]
    reader_password_file: Option<PathBuf>,
    #[command(flatten)]
    tls: crate::tls::Args,
    /// The daemon's socket
    #[arg(long, env = "AMALGAM_SOCKET", default_value = INSTALLED_SOCKET)]
    socket: PathBuf,
    /// How many transactions may use the database at once
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// Abort a driver's transaction after this long, unless it has joined another, which has its own deadline
    #[arg(long, default_value_t = 60, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: u64,
    /// Declare a setting of your own that clients or stored code use, such as app.tenant. Repeat it for each
    #[arg(long = "setting", value_name = "NAME", value_delimiter = ',')]
    settings: Vec<String>,
    /// Vouch that dynamic SQL, and functions in languages such as Python, use no other setting of your own
    #[arg(long)]
    all_settings_declared: bool,
    /// Let this service be the database's first. HOST is the one for which the database was made
    #[arg(long, value_name = "NAME@HOST")]
    adopted_by: Option<String>,
    /// Vouch that the service which the refusal named has stopped for good, and that the database has all its commits
    #[arg(long, value_name = "SERVICE")]
    taken_over_from: Option<String>,
    /// Accept another database than last time, as after pg_upgrade
    #[arg(long)]
    moved: bool,
    /// Accept a database that lacks the commit which the refusal named, and give up its half of such commits
    #[arg(long, value_name = "TXN")]
    restored_without: Option<TxnId>,
    /// Do not serve, but give the database up for good, so that another cluster can take it over
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    logging: Logging,
}

#[derive(Clone)]
struct Passwords {
    password: Option<String>,
    reader_password: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let _logs = args.logging.start()?;
    // Logging holds this signal back for a daemon's orderly stop. The proxy may end at any time.
    SigSet::from(Signal::SIGTERM).thread_unblock()?;
    // Its clients, and those that it is turning away, would use up the usual 1,024.
    let (_, files_max) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, files_max, files_max)?;
    serve(args).map(|()| ExitCode::SUCCESS)
}

#[tokio::main(flavor = "current_thread")]
async fn serve(args: Args) -> Result<()> {
    let database = args.database()?;
    if args.release {
        return Ok(amalgam_postgres::release(&args.socket, &args.name, database).await?);
    }
    let tls = args.tls.server_config()?;
    let listen = async |it: &Passwords| args.listener(it, tls.clone()).await;
    let names = (args.socket.as_path(), &[args.name.as_str()][..]);
    let listener = when_free(&args.listen, names, || args.passwords(), listen).await?;
    let timeout = Duration::from_secs(args.timeout);
    match proxy::serve(&args.socket, &args.name, database, listener, timeout).await? {}
}

impl Args {
    fn database(&self) -> Result<Database> {
        let mut database = Database::new(&self.database)?.with_connections(self.connections.into());
        for name in &self.settings {
            database = database.with_setting(name.trim())?;
        }
        if self.all_settings_declared {
            database = database.with_all_settings_declared();
        }
        if let Some(service) = &self.adopted_by {
            database = database.adopted_by(service);
        }
        if let Some(service) = &self.taken_over_from {
            database = database.taken_over_from(service);
        }
        if let Some(txn) = self.restored_without {
            database = database.restored_without(txn);
        }
        Ok(if self.moved { database.moved() } else { database })
    }

    fn passwords(&self) -> Result<Passwords> {
        let password = self.password_file.as_deref().map(read_password).transpose()?;
        let reader_password =
            self.reader_password_file.as_deref().map(read_password).transpose()?;
        ensure!(
            reader_password.is_none() || reader_password != password,
            "--reader-password-file must have another password than --password-file"
        );
        Ok(Passwords { password, reader_password })
    }

    async fn listener(
        &self,
        passwords: &Passwords,
        tls: Option<Arc<ServerConfig>>,
    ) -> Result<Listener> {
        let Passwords { password, reader_password } = passwords.clone();
        let listener = if let Ok(address) = self.listen.parse::<SocketAddr>() {
            ensure!(
                address.ip().is_loopback() || self.allow_remote || tls.is_some(),
                "other machines could reach {address}, without TLS. Give --tls-cert and --tls-key, or if you mean that, --allow-remote"
            );
            let why = "any user of this machine can reach a port. Give --password-file, or --listen a directory";
            Listener::tcp(address, &password.context(why)?).await
        } else {
            ensure!(tls.is_none(), "drivers use no TLS on a Unix socket. Give --listen IP:PORT");
            let mut path = PathBuf::from(&self.listen);
            if !path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(SOCKET_PREFIX)) {
                ensure!(
                    path.is_dir(),
                    "--listen {} is neither IP:PORT nor a directory",
                    self.listen
                );
                path.push(format!("{SOCKET_PREFIX}{PORT}"));
            }
            Listener::unix(&path, password.as_deref()).await
        };
        let mut listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
        if let Some(password) = reader_password {
            listener = listener.with_reader_password(&password);
        }
        Ok(tls.into_iter().fold(listener, Listener::with_tls))
    }
}

pub fn read_password(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let password = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        password.lines().count() == 1,
        "{} must have one line, with the password",
        path.display()
    );
    Ok(password.to_owned())
}
