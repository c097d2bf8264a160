//! `amalgam postgres`, in place of the first bank's service.

mod compared;
mod declared;
mod drivers;
mod gateway;
mod joins;
mod leftovers;
mod pairs;
mod readers;
mod rights;
mod savepoints;
mod sessions;
mod stalls;
mod surprises;
mod tls;
mod unjoined;

use std::{fs, path::PathBuf, process::Stdio};

use amalgam::Caller;
use amalgam_postgres::tokio_postgres::{self, Client, NoTls, SimpleQueryMessage};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::fleet::{BINARY, Fleet, eventually};

const PASSWORD: &str = "sesame";
const SETTINGS: &str = "App.B, app.c,app.cell,app.request,schema.version,session.user_id,local.a,plpgsql.print_strict_params";
/// At a login, each of these lets a client join. With the second it may also use tables outside a join.
const JOINING: &str = "--amalgam.unjoined_writes=refused";
const MIXED: &str = "--amalgam.unjoined_writes=allowed";

struct Proxy {
    process: Child,
    port: u16,
    directory: TempDir,
}

impl Proxy {
    async fn start() -> (Fleet, Self) {
        Self::start_with(|fleet| fleet.cluster.socket(1)).await
    }

    async fn start_with(socket: impl FnOnce(&Fleet) -> PathBuf) -> (Fleet, Self) {
        let mut fleet = Fleet::start(8).await;
        fleet.stop_service(1).await;
        fleet.wait_for_servers(1, 1).await;
        let proxy = Self::launch(Self::command_for(&fleet, socket(&fleet)), 0).await;
        (fleet, proxy)
    }

    /// With these in place of the usual ones.
    async fn start_with_options(options: &[&str]) -> (Fleet, Self) {
        let mut fleet = Fleet::start(2).await;
        fleet.stop_service(1).await;
        fleet.wait_for_servers(1, 1).await;
        let mut command = Self::bare_command(&fleet, fleet.cluster.socket(1));
        command.args(options);
        (fleet, Self::launch(command, 0).await)
    }

    fn command(fleet: &Fleet) -> Command {
        Self::command_for(fleet, fleet.cluster.socket(1))
    }

    fn command_for(fleet: &Fleet, socket: PathBuf) -> Command {
        let mut command = Self::bare_command(fleet, socket);
        command.args(["--setting", "app.a", "--setting", SETTINGS, "--all-settings-declared"]);
        command
    }

    fn bare_command(fleet: &Fleet, socket: PathBuf) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["postgres", "db", &fleet.address(1), "--socket"]).arg(socket);
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn on_port(fleet: &Fleet, port: u16) -> Self {
        Self::launch(Self::command(fleet), port).await
    }

    async fn launch(mut command: Command, port: u16) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let password = directory.path().join("password");
        fs::write(&password, format!("\u{feff}{PASSWORD}\r\n")).unwrap();
        command.args(["--listen", &format!("127.0.0.1:{port}"), "--password-file"]).arg(password);
        command.stderr(fs::File::create(directory.path().join("log")).unwrap());
        let mut proxy = Self { process: command.spawn().unwrap(), port, directory };
        eventually(async || {
            let log = proxy.log();
            assert!(proxy.process.try_wait().unwrap().is_none(), "{log}");
            let port = log.split("listening on 127.0.0.1:").nth(1).and_then(|it| it.lines().next());
            proxy.port = port.map_or(0, |it| it.trim().parse().unwrap());
            proxy.port != 0 && proxy.connect_with("").await.is_ok()
        })
        .await;
        proxy
    }

    fn log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    async fn connect_with(&self, more: &str) -> Result<Client, tokio_postgres::Error> {
        let address = format!(
            "host=127.0.0.1 port={} user=clerk dbname=postgres password={PASSWORD} {more}",
            self.port
        );
        let (client, connection) = tokio_postgres::connect(&address, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    }

    async fn connect(&self) -> Client {
        self.connect_with(&format!("options={MIXED}")).await.unwrap()
    }

    async fn joining(&self) -> Client {
        self.connect_with(&format!("options={JOINING}")).await.unwrap()
    }
}

/// The first value of the last row, or `error` and the SQLSTATE.
async fn ask(client: &Client, text: &str) -> String {
    let value = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or_default().to_owned()),
        _ => None,
    };
    match client.simple_query(text).await {
        Ok(messages) => messages.iter().rev().find_map(value).unwrap_or_default(),
        Err(error) => format!("error {}", error.code().map_or("", |it| it.code())),
    }
}

/// The same in one call of a transaction. The text must end the call.
async fn joined(txn: &Caller, client: &Client, text: &str) -> amalgam::Result<String> {
    let send = |token| async move {
        ask(client, &format!("SELECT amalgam_join('{token}'); {text}")).await
    };
    txn.shared().carry(send, |answer, _| !answer.starts_with("error")).await
}

async fn count_tea(txn: &Caller) -> amalgam::Result<String> {
    Ok(String::from_utf8(txn.shared().call(3, "inventory", "count tea").await?.into()).unwrap())
}
