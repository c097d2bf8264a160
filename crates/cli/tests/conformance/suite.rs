//! Starts drivers, and talks to them.

use std::{pin::Pin, process::Stdio};

use amalgam::{
    HostId,
    store::{self, Durability},
};
use data_encoding::HEXLOWER;
use tokio::{
    io::{self, AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    process::{Child, Command},
    task::JoinSet,
    time::timeout,
};

use crate::{
    DRIVERS, cases,
    fleet::{Fleet, LIMIT},
    rust,
};

/// Every host has a store of this name.
pub const STORE: &str = "cells";

/// What an SDK may lack.
#[derive(PartialEq)]
pub enum Part {
    /// Without it, a payload is one line of text.
    Bytes,
    LongWork,
    Plans,
    /// Without it, the cases use Rust's stores.
    Store,
}

#[derive(Clone, Copy)]
pub enum Driver<'a> {
    Rust,
    Program(&'a dyn Fn(HostId) -> Command),
}

pub struct Suite<'a> {
    pub fleet: &'a Fleet,
    pub parts: &'a [Part],
    driver: Driver<'a>,
    stores: (Vec<Child>, JoinSet<()>),
}

pub async fn cluster() -> Fleet {
    Fleet::implicit(3, |_| {}).await
}

impl<'a> Suite<'a> {
    pub async fn run(fleet: &'a Fleet, parts: &'a [Part], driver: Driver<'a>) {
        let mut suite = Self { fleet, parts, driver, stores: Default::default() };
        suite.restart_stores().await;
        cases::run_all(&mut suite).await;
    }

    /// Kills the stores that run, and starts new ones.
    pub async fn restart_stores(&mut self) {
        for mut process in self.stores.0.drain(..) {
            process.kill().await.unwrap();
        }
        self.stores.1.shutdown().await;
        for host in self.fleet.cluster.hosts() {
            match self.driver {
                Driver::Program(command) if self.parts.contains(&Part::Store) => {
                    self.stores.0.push(self.spawn(command(host), host, &["store", STORE]));
                }
                _ => {
                    let socket = self.fleet.cluster.socket(host);
                    let serving =
                        store::serve(socket, STORE, Durability::Recoverable, rust::handle);
                    self.stores.1.spawn(async { panic!("{}", serving.await.unwrap_err()) });
                }
            }
        }
        self.wait_for_stores().await;
    }

    pub async fn wait_for_stores(&self) {
        for host in self.fleet.cluster.hosts() {
            self.fleet.wait_for_server(host, STORE).await;
            self.fleet.call(host, STORE, "=").await;
        }
    }

    pub fn owner(&self, host: HostId) -> Owner {
        let Driver::Program(command) = self.driver else {
            let (ours, theirs) = io::duplex(1 << 16);
            tokio::spawn(rust::own(self.fleet.cluster.socket(host), theirs));
            return Owner { pipe: BufReader::new(Box::pin(ours)), _process: None };
        };
        let mut process = self.spawn(command(host), host, &["owner"]);
        let pipe = io::join(process.stdout.take().unwrap(), process.stdin.take().unwrap());
        Owner { pipe: BufReader::new(Box::pin(pipe)), _process: Some(process) }
    }

    /// What is committed, as the Rust SDK reads it.
    pub async fn get(&self, host: HostId, key: &str) -> String {
        String::from_utf8(self.fleet.call(host, STORE, &format!("get {key}")).await.into()).unwrap()
    }

    fn spawn(&self, mut command: Command, host: HostId, args: &[&str]) -> Child {
        command
            .args(args)
            .current_dir(DRIVERS)
            .env("AMALGAM_SOCKET", self.fleet.cluster.socket(host));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    }
}

trait Pipe: AsyncRead + AsyncWrite {}

impl<T: AsyncRead + AsyncWrite> Pipe for T {}

/// A driver that owns transactions. Dropping it kills it.
pub struct Owner {
    _process: Option<Child>,
    pipe: BufReader<Pin<Box<dyn Pipe>>>,
}

impl Owner {
    pub async fn ask(&mut self, command: &str) -> String {
        self.pipe.write_all(format!("{command}\n").as_bytes()).await.unwrap();
        let mut answer = String::new();
        timeout(LIMIT, self.pipe.read_line(&mut answer)).await.expect("no answer").unwrap();
        answer.trim_end().to_owned()
    }

    /// What follows the `ok`.
    pub async fn ok(&mut self, command: &str) -> String {
        let answer = self.ask(command).await;
        let rest = answer.strip_prefix("ok").unwrap_or_else(|| panic!("{command:.80}: {answer}"));
        rest.trim_start().to_owned()
    }

    /// With a deadline that no case reaches. Returns the id.
    pub async fn begin(&mut self) -> String {
        self.ok("begin 600000").await
    }

    /// The reply as text, or else the error.
    pub async fn call(&mut self, host: HostId, request: &str) -> String {
        let request = HEXLOWER.encode(request.as_bytes());
        let answer = self.ask(&format!("call {host} {STORE} {request}")).await;
        match answer.strip_prefix("ok") {
            Some(it) => String::from_utf8(HEXLOWER.decode(it.trim().as_bytes()).unwrap()).unwrap(),
            None if answer.is_empty() => panic!("the driver has exited"),
            None => answer,
        }
    }

    /// The replies as text, with a comma between them, or else the error. The key `-` stands for none.
    pub async fn plan(&mut self, key: &str, calls: &[(HostId, &[u8])]) -> String {
        let words =
            |(host, request): &(_, &[u8])| format!(" {host} {STORE} {}", HEXLOWER.encode(request));
        let calls: String = calls.iter().map(words).collect();
        let answer = self.ask(&format!("plan {key} 1 {STORE}{calls}")).await;
        let Some(replies) = answer.strip_prefix("ok") else { return answer };
        let decode = |it: &str| HEXLOWER.decode(it.as_bytes()).unwrap().escape_ascii().to_string();
        Vec::from_iter(replies.trim().split(',').map(decode)).join(",")
    }

    pub async fn put(&mut self, host: HostId, key: &str, value: &str) {
        assert_eq!(self.call(host, &format!("put {key} {value}")).await, "");
    }
}
