//! On whose behalf each call of a branch is made, and whether it may only read. [`crate::rights`] judges by that.

use std::{collections::BTreeMap, sync::Arc};

use amalgam_wire::{Abort, Identity, Reason, peer};

use super::calls::Caller;
use crate::{SessionId, context::TxnContext};

/// The protocol from which every host heeds `is_read_only`, and passes it on.
const READ_ONLY_SINCE: u32 = 12;

#[derive(Default)]
pub(crate) struct Credentials {
    /// That of a call by the owner.
    usual: Credential,
    /// For each outstanding call that has another.
    by_call: BTreeMap<u64, Credential>,
    /// What has come with the call that another host is making just now.
    arriving: Credential,
}

/// A host of 0.3.0 passes on no identities.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Credential {
    owner: Option<Arc<Identity>>,
    /// Left out if that is the owner.
    caller: Option<Arc<Identity>>,
    pub is_read_only: bool,
}

impl Credential {
    pub fn caller(&self) -> Option<&Identity> {
        self.caller.as_deref().or(self.owner.as_deref())
    }

    /// The `owner` and the `caller` of a message.
    pub fn fields(&self) -> [Option<Box<Identity>>; 2] {
        [&self.owner, &self.caller].map(|it| it.as_deref().cloned().map(Box::new))
    }
}

impl Credentials {
    /// At the root: this session has begun the transaction, or taken it over.
    pub fn note_owner(&mut self, cx: &TxnContext, session: SessionId) {
        self.usual.owner = cx.rights.client(session).map(|it| it.identity.clone());
    }

    pub fn for_heir(&self) -> Self {
        Self { usual: self.usual.clone(), ..Self::default() }
    }

    pub fn expect(&mut self, call: &peer::Call) {
        if call.owner.is_some() && call.owner.as_deref() != self.usual.owner.as_deref() {
            self.usual.owner = call.owner.as_deref().cloned().map(Arc::new);
        }
        self.arriving = Credential {
            owner: call.owner.as_ref().and_then(|_| self.usual.owner.clone()),
            caller: call.caller.as_deref().cloned().map(Arc::new),
            is_read_only: call.is_read_only(),
        };
    }

    /// A call has been given this number.
    pub fn add(&mut self, cx: &TxnContext, call: u64, caller: Caller, is_by_owner: bool) {
        let credential = match caller {
            Caller::Peer { .. } => std::mem::take(&mut self.arriving),
            Caller::Token(token) => self.of(token.sequence).clone(),
            Caller::Session { session, within, .. } => {
                let mut credential = within.map_or(&self.usual, |it| self.of(it)).clone();
                let client = cx.rights.client(session);
                credential.is_read_only |= client.is_some_and(|it| it.is_reader);
                if !is_by_owner {
                    let server = cx.servers.of(session).map(|it| cx.servers[it].name.clone());
                    let server = server.filter(|it| !it.is_empty());
                    credential.caller = client
                        .map(|it| Arc::new(Identity { server, ..Identity::clone(&it.identity) }));
                }
                credential
            }
            // These bring no request to a server.
            Caller::Root | Caller::Retraction(_) | Caller::Confirmer { .. } => return,
        };
        // A later call may bring the owner, and must not lend it to one that came without.
        if credential != self.usual || credential.owner.is_none() {
            self.by_call.insert(call, credential);
        }
    }

    pub fn remove(&mut self, call: u64) {
        self.by_call.remove(&call);
    }

    pub fn of(&self, call: u64) -> &Credential {
        self.by_call.get(&call).unwrap_or(&self.usual)
    }

    /// The server's host allows no more, and that holds for the handler's own calls too.
    pub fn restrict(&mut self, call: u64) {
        self.by_call.entry(call).or_insert_with(|| self.usual.clone()).is_read_only = true;
    }

    /// Fails if the call must not leave this host.
    pub fn check_departure(&self, cx: &TxnContext, call: u64) -> Result<(), Abort> {
        if self.of(call).is_read_only && cx.config.placement.protocol() < READ_ONLY_SINCE {
            let why =
                "a read-only call cannot go to another host until the fleet's upgrade is finished";
            return Err(Abort::new(Reason::Vetoed, why));
        }
        Ok(())
    }
}
