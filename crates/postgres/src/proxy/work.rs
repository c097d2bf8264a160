//! The call in which a client's statements run. It lasts from its first statement to its `COMMIT`.

use std::sync::atomic::Ordering::Relaxed;

use amalgam::{Abort, Caller, Error, Host, Reason, Result, Transaction, server::Visit};
use futures::{FutureExt, future::BoxFuture};
use tokio::sync::oneshot;

use super::Proxy;
use crate::{Postgres, Sql, part::outlived_call, report::Report};

type Call = BoxFuture<'static, Result<()>>;
type Handler = Box<dyn FnOnce(Visit<Postgres>) -> Call + Send>;

/// Dropping it aborts its transaction.
pub struct Work {
    pub sql: Sql,
    /// What the call's handler waits for, and then returns.
    verdict: oneshot::Sender<Result<()>>,
    call: Call,
    /// Unless the client has joined a transaction.
    own: Option<(Host, Transaction)>,
}

pub fn client_has_gone() -> Abort {
    Abort::new(Reason::Failure, "a client of the database went away before its COMMIT")
}

impl Work {
    pub async fn join(proxy: &Proxy, token: String) -> Result<Self> {
        let door = proxy.door.clone();
        Self::start(|handler| async move { door.enter(&token, handler).await }.boxed()).await
    }

    /// In a new transaction, which the proxy owns.
    pub async fn own(proxy: &Proxy) -> Result<Self> {
        let host = proxy.owner.get_or_try_init(|| Host::connect(&proxy.socket)).await?;
        let txn = host.with_timeout(proxy.timeout).begin().await?;
        let (door, mut caller) = (proxy.door.clone(), Caller::clone(&txn));
        let work =
            Self::start(|handler| async move { door.join(&mut caller, handler).await }.boxed());
        let work = work.await?;
        work.sql.part.is_unjoined.store(true, Relaxed);
        Ok(Self { own: Some((host.clone(), txn)), ..work })
    }

    pub fn is_joined(&self) -> bool {
        self.own.is_none()
    }

    async fn start(enter: impl FnOnce(Handler) -> Call) -> Result<Self> {
        let ((admit, admitted), (verdict, judged)) = (oneshot::channel(), oneshot::channel());
        let mut call = enter(Box::new(|visit| {
            _ = admit.send(Sql::from(visit).shared());
            judged.map(|it| it.unwrap_or_else(|_| Err(client_has_gone().into()))).boxed()
        }));
        tokio::select! {
            Ok(sql) = admitted => Ok(Self { sql, verdict, call, own: None }),
            ended = &mut call => ended.and(Err(has_aborted())),
        }
    }

    /// Fails if the transaction has aborted since the last statement.
    pub fn check(&self) -> Result<()> {
        self.sql.part.check()?;
        if self.sql.is_over() { Err(has_aborted()) } else { Ok(()) }
    }

    /// Ends the call. A joined transaction goes on, and its owner decides.
    pub async fn commit(self) -> Result<()> {
        let checked = self.check();
        _ = self.verdict.send(checked);
        self.call.await?;
        let Some((host, txn)) = self.own else { return Ok(()) };
        match txn.commit().await {
            Err(Error::Unknown(txn)) => host.settle(txn).await,
            known => known,
        }
    }

    /// A joined transaction goes on if it has written nothing here, and its service may respond with what it has read.
    /// So this fails if the call has, as it does in a run that a rollback of its machine has repeated.
    pub async fn roll_back(self) -> Result<()> {
        _ = self.verdict.send(Err(Error::rejected("a client of the database rolled back")));
        match self.call.await {
            Err(error)
                if self.own.is_none()
                    && (matches!(error, Error::Disconnected(_))
                        || error.reason() == Some(Reason::Failure)) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Aborts the transaction, and returns what to tell the client. Only an owner hears why one has aborted elsewhere.
    pub async fn abort(self, error: Error) -> Report {
        // A client's call ends under its statement only by an abort elsewhere.
        let error = if error == outlived_call().into() { has_aborted() } else { error };
        let report = self.sql.part.report();
        _ = self.verdict.send(Err(error.clone()));
        let heard = self.call.await.err().filter(|_| self.own.is_some());
        match (report, heard) {
            // The adapter ends the backend of a transaction that has aborted.
            (Some(report), _) if report.code() != "57P01" => report.with_severity("ERROR"),
            (_, heard) => heard.unwrap_or(error).into(),
        }
    }
}

fn has_aborted() -> Error {
    Abort::new(Reason::Failure, "the transaction has aborted").into()
}

impl From<Error> for Report {
    fn from(error: Error) -> Self {
        let code = match (&error, error.reason()) {
            (Error::Unknown(_), _) => "08007",
            (Error::Refused(_), _) => "22023",
            (Error::Disconnected(_), _) | (_, Some(Reason::Conflict | Reason::Failure)) => "40001",
            (_, Some(Reason::Deadlock)) => "40P01",
            (_, Some(Reason::Timeout)) => "57014",
            (_, Some(Reason::Overload)) => "53000",
            (_, Some(Reason::Vetoed)) => "0A000",
            _ => "40000",
        };
        Self::new(code, error)
    }
}
