//! Tokens as they travel: the transaction, the issuing host and a secret, joined by dashes.

use std::fmt;

use crate::{HostId, TxnId};

/// What makes a token unguessable.
pub type Secret = [u8; 16];

/// The right to one call in a transaction, or to its ownership.
#[derive(Clone, Copy)]
pub struct Token {
    /// The transaction.
    pub txn: TxnId,
    /// The only host that can tell whether the token is good.
    pub issuer: HostId,
    /// Chosen by the process that asked for the token.
    pub secret: Secret,
}

impl Token {
    /// Reads what `Display` wrote.
    pub fn parse(text: &str) -> Option<Self> {
        let (txn, rest) = text.split_once('-')?;
        let (issuer, secret) = rest.split_once('-')?;
        let secret = u128::from_str_radix(secret, 16).ok()?.to_be_bytes();
        Some(Self { txn: txn.parse().ok()?, issuer: issuer.parse().ok()?, secret })
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:032x}", self.txn, self.issuer, u128::from_be_bytes(self.secret))
    }
}
