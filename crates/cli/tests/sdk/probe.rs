//! A server of any style that notes what it hears.

use std::sync::{Arc, Mutex};

use amalgam::{
    Bytes, Caller, HostId, Result, Style, TxnId, Vote,
    server::{self, Server},
};

use crate::fleet::{Fleet, eventually};

#[derive(Clone, Default)]
pub struct Probe {
    pub vote: Vote,
    /// Host, service and request.
    pub calls_when_voting: Option<(HostId, &'static str, &'static str)>,
    pub heard: Arc<Mutex<Vec<&'static str>>>,
}

/// Notes that its handler was dropped.
struct Unfinished<'a>(&'a Probe);

impl Probe {
    pub fn voting(vote: Vote) -> Self {
        Self { vote, ..Self::default() }
    }

    pub async fn start(
        self,
        fleet: &Fleet,
        host: HostId,
        name: &'static str,
        style: Style,
    ) -> Self {
        let probe = self.clone();
        let recover = move |_| std::future::ready(Ok(probe.clone()));
        tokio::spawn(server::serve(fleet.cluster.socket(host), name, style, recover));
        fleet.wait_for_server(host, name).await;
        self
    }

    pub fn heard(&self) -> Vec<&'static str> {
        self.heard.lock().unwrap().clone()
    }

    /// Waits until it has heard as many things, which must be these.
    pub async fn expect(&self, expected: &[&str]) {
        eventually(async || self.heard().len() >= expected.len()).await;
        assert_eq!(self.heard(), expected);
    }

    fn note(&self, what: &'static str) {
        self.heard.lock().unwrap().push(what);
    }
}

impl Server for Probe {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        self.note(if txn.is_late() { "late call" } else { "call" });
        if request == "hang" {
            let _unfinished = Unfinished(self);
            std::future::pending::<()>().await;
        }
        Ok(request)
    }

    async fn vote(&self, mut txn: Caller) -> Vote {
        self.note("vote");
        if let Some((host, service, request)) = self.calls_when_voting {
            _ = txn.call(host, service, request).await;
        }
        self.vote
    }

    async fn end(&self, _: TxnId, committed: bool) {
        self.note(if committed { "committed" } else { "ended" });
    }
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        self.0.note("dropped");
    }
}
