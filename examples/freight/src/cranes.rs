//! The cranes of a port. One-phase: a crane is lent for as long as a transaction lasts, and comes
//! back however that ends. There is nothing to vote on and nothing to recover.

use std::{convert::Infallible, path::Path};

use amalgam::{
    Abort, Bytes, Caller, Error, Reason, Result, Style, TxnId,
    server::{self, Server},
};
use futures::lock::Mutex;

use crate::text::words;

const CRANES: usize = 32;

/// Who is using each.
#[derive(Default)]
struct Cranes(Mutex<[Option<TxnId>; CRANES]>);

/// Serves `borrow`, which replies with a crane's number, and `idle`, which counts the free ones.
pub async fn serve(socket: &Path) -> Result<Infallible> {
    server::serve(socket, "cranes", Style::Standard, |_| async { Ok(Cranes::default()) }).await
}

impl Server for Cranes {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        let mut users = self.0.lock().await;
        let reply = match words(&request)?[..] {
            ["borrow"] => {
                let crane = users.iter().position(Option::is_none);
                let crane =
                    crane.ok_or_else(|| Abort::new(Reason::Overload, "no crane is free"))?;
                users[crane] = Some(txn.id());
                crane
            }
            ["idle"] => users.iter().filter(|user| user.is_none()).count(),
            _ => return Err(Error::rejected("try: borrow, idle")),
        };
        Ok(reply.to_string().into())
    }

    async fn may_reject(&self, _txn: TxnId) -> bool {
        true
    }

    async fn end(&self, txn: TxnId, _committed: bool) {
        for user in self.0.lock().await.iter_mut() {
            user.take_if(|user| *user == txn);
        }
    }
}
