//! Calls that travel by the application's own transport, as a token.
//!
//! To its issuer's host, a token is an outstanding call whose callee is not yet known. Whoever
//! receives it, its *bearer*, has its own host show it to the issuer's. The first time that
//! happens, the issuer's host makes an ordinary call to the bearer. So the tree, the ballots, the
//! aborts and the detector need nothing new, and a second copy of the token, however late, is
//! refused.
//!
//! The transport's response proves nothing by itself: a proxy may have made it up, or have tried
//! twice. So the call stays outstanding until the issuer recalls the token, and says whether the
//! response came with the bearer's receipt.
//!
//! A request must be complete before its token is issued, which the SDKs ensure. So the call that the
//! issuer's host makes names all the hosts on whose locks the request rests.
//!
//! The transport does not wait for [proofs](crate::txn::proofs), so a request may outlive a rollback of
//! its issuer's machine. If the snapshot is older than the token, the token is refused, because it
//! depends on the time of its issue. If it is newer, the host still knows all that the request rests on.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{Abort, Secret, Stamp, Token, TxnId, peer::Redeem};
use bytes::Bytes;

use crate::{
    SessionId, Time,
    context::{TxnContext, Violation},
    peers::{Health, Urgency},
    servers::ServerId,
    txn::{causes::unreachable, coordinator::owner::refuse},
};

const BEARERS_MAX: usize = 1 << 14;
/// An issuer that answers pings but not this has lost the question.
const ISSUER_PATIENCE: Duration = Duration::from_secs(1);

/// The local processes that wait to hear whether their tokens are good.
#[derive(Default)]
pub(crate) struct Bearers(BTreeMap<Stamp, Bearer>);

struct Bearer {
    session: SessionId,
    tag: u64,
    token: Token,
    since: Time,
}

impl Bearers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= BEARERS_MAX
    }

    /// Shows a token to its issuer, whose answer will name `id`.
    pub fn redeem(
        &mut self,
        cx: &mut TxnContext,
        id: Stamp,
        session: SessionId,
        tag: u64,
        token: Token,
    ) {
        if token.issuer != cx.config.host && cx.peers.is_down(cx.now, token.issuer) {
            return refuse(cx, session, tag, unreachable(token.issuer));
        }
        self.0.insert(id, Bearer { session, tag, token, since: cx.now });
        let secret = Bytes::copy_from_slice(&token.secret);
        let server = cx.servers.of(session).map(|it| &cx.servers[it]);
        let listener = server.filter(|it| it.takes_recalls).map(|it| it.name.clone());
        cx.send(token.issuer, Redeem { id, txn: token.txn, secret, listener });
    }

    /// The issuer has found a token good. None if its bearer has gone.
    pub fn take(
        &mut self,
        cx: &TxnContext,
        id: Stamp,
        txn: TxnId,
    ) -> Option<(ServerId, (SessionId, u64))> {
        let bearer = self.0.remove(&id).filter(|bearer| bearer.token.txn == txn)?;
        Some((cx.servers.of(bearer.session)?, (bearer.session, bearer.tag)))
    }

    /// The issuer has found a token good, if there is one, but its transaction can do no work here.
    pub fn turn_away(&mut self, cx: &mut TxnContext, id: Option<Stamp>, abort: Abort) {
        if let Some(Bearer { session, tag, .. }) = id.and_then(|id| self.0.remove(&id)) {
            refuse(cx, session, tag, abort);
        }
    }

    pub fn handle_dishonoured(&mut self, cx: &mut TxnContext, id: Stamp) {
        if let Some(Bearer { session, tag, .. }) = self.0.remove(&id) {
            cx.refuse(session, tag, "the token is used or forged, or its transaction is over");
        }
    }

    pub fn watch(&mut self, cx: &mut TxnContext) {
        let mut is_hopeless = |bearer: &Bearer| {
            cx.now.since(bearer.since) >= ISSUER_PATIENCE
                || cx.peers.watch(cx.now, bearer.token.issuer, bearer.since, Urgency::Routine)
                    == Health::Down
        };
        let hopeless: Vec<_> = self.0.extract_if(.., |_, it| is_hopeless(it)).collect();
        for (_, Bearer { session, tag, token, .. }) in hopeless {
            refuse(cx, session, tag, unreachable(token.issuer));
        }
    }
}

pub(crate) fn new_token(cx: &TxnContext, txn: TxnId, secret: &[u8]) -> Result<Token, Violation> {
    let secret = secret.try_into().map_err(|_| Violation("a secret has 16 bytes".into()))?;
    Ok(Token { txn, issuer: cx.config.host, secret })
}

/// What a token shows of a secret. A machine that was set back may draw the same one again, but at another time.
pub(crate) fn dated(secret: &Secret, issued_at: Time) -> Secret {
    (u128::from_be_bytes(*secret)
        ^ u128::from(if planted!("token-undated") { 0 } else { issued_at.0 }))
    .to_be_bytes()
}

/// Compares in one piece, so that the time it takes says nothing of how close a guess was.
pub(crate) fn is_same(one: &Secret, other: &Secret) -> bool {
    u128::from_ne_bytes(*one) ^ u128::from_ne_bytes(*other) == 0
        || planted!("any-secret") && one[..15] == other[..15]
}
