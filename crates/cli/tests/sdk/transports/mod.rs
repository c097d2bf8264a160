//! Transactions over HTTP and gRPC, with real axum, hyper and tonic.

mod blocks;
mod framing;
mod grpc;
mod handshake;
mod http;
mod responses;
mod storm;
mod streams;
mod web;

use std::{net::TcpListener, path::PathBuf};

use amalgam::HostId;
use tokio::runtime::{Builder, Runtime};

use crate::fleet::Fleet;

/// A service with a runtime of its own. Killing that closes all its sockets, as a crash would.
pub struct Site {
    pub url: String,
    listener: TcpListener,
    socket: PathBuf,
    runtime: Option<Runtime>,
}

impl Site {
    pub fn new(fleet: &Fleet, host: HostId) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        Self { url, listener, socket: fleet.cluster.socket(host), runtime: None }
    }

    /// Kills what it ran before.
    pub fn run<F: Future<Output: Send> + Send + 'static>(
        &mut self,
        serve: impl FnOnce(PathBuf, tokio::net::TcpListener) -> F,
    ) {
        self.kill();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let _inside = runtime.enter();
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone().unwrap());
        runtime.spawn(serve(self.socket.clone(), listener.unwrap()));
        self.runtime = Some(runtime);
    }

    /// Runs [`web::serve_accounts`], and waits until it takes part.
    pub async fn accounts(fleet: &Fleet, host: HostId) -> Self {
        let mut site = Self::new(fleet, host);
        site.run(web::serve_accounts);
        fleet.wait_for_server(host, "accounts").await;
        site
    }

    /// Runs [`web::serve_shop`], and waits until it takes part.
    pub async fn shop(fleet: &Fleet, host: HostId) -> Self {
        let mut site = Self::new(fleet, host);
        site.run(web::serve_shop);
        let url = &format!("{}/ready", site.url);
        let ask = |mut txn| async move { web::post(&web::client(), &mut txn, url, "").await };
        fleet.hosts[0].transact(ask).await.unwrap();
        site
    }

    pub fn at(&self, path: &str) -> String {
        format!("{}/{path}", self.url)
    }

    fn kill(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Read by an ordinary call, which would wait for any lock that was left behind.
async fn balance(fleet: &Fleet, host: HostId, account: &str) -> u64 {
    str::from_utf8(&fleet.call(host, "accounts", account).await).unwrap().parse().unwrap()
}
