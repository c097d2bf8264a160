//! The `[limits]` table: how much of the daemon one connection, or one user, may take.
//! The defaults are parts of what the core allows a whole host.

use std::time::Duration;

use amalgam_core::shares::{Allowance, TRANSACTIONS_MIN, WORDS, half_of};
use serde::{Deserialize, Deserializer};

use super::settings::within;

/// The largest number that TOML has.
const LIMIT_MAX: u64 = i64::MAX as u64;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    #[serde(deserialize_with = "positive")]
    pub connections_per_process: usize,
    #[serde(deserialize_with = "positive")]
    pub connections_per_user: usize,
    #[serde(deserialize_with = "positive")]
    transaction_s: u32,
    #[serde(deserialize_with = "positive")]
    log_mib: u64,
    connection: Shares,
    user: Shares,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Shares {
    #[serde(deserialize_with = "within::<_, _, 1, LIMIT_MAX>")]
    transactions: Option<usize>,
    #[serde(deserialize_with = "within::<_, _, 1, LIMIT_MAX>")]
    requests: Option<usize>,
    #[serde(deserialize_with = "within::<_, _, 1, LIMIT_MAX>")]
    call_mib: Option<usize>,
    #[serde(deserialize_with = "within::<_, _, 1, LIMIT_MAX>")]
    buffer_mib: Option<usize>,
    #[serde(deserialize_with = "within::<_, _, 1, LIMIT_MAX>")]
    waits: Option<usize>,
}

/// What a connection holds of the daemon. The first three are in the order of [`WORDS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Resource {
    Transactions,
    Requests,
    CallBytes,
    BufferBytes,
    Waits,
}

/// An amount of each [`Resource`].
pub type Amounts = [usize; 5];

impl Resource {
    /// What it is, and its key.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Transactions | Self::Requests | Self::CallBytes => WORDS[self as usize],
            Self::BufferBytes => ("bytes unread or half sent", "buffer_mib"),
            Self::Waits => ("reported queues and claims", "waits"),
        }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections_per_process: 2048,
            connections_per_user: 1024,
            transaction_s: 3600,
            log_mib: 16 << 10,
            connection: Shares::default(),
            user: Shares::default(),
        }
    }
}

impl Limits {
    pub fn per_connection(&self, transactions_max: usize) -> Amounts {
        self.connection.or([
            (transactions_max * 3 / 4).max(TRANSACTIONS_MIN),
            8192,
            32,
            64,
            3 << 15,
        ])
    }

    pub fn per_user(&self, transactions_max: usize) -> Amounts {
        self.user.or([half_of(transactions_max), 8192, 32, 128, 1 << 16])
    }

    /// Those of a user's limits that its owners on other hosts count against.
    pub fn allowance(&self) -> Allowance {
        let [_, requests, call_bytes, ..] = self.per_user(0);
        Allowance { transactions: self.user.transactions, requests, call_bytes }
    }

    pub fn transaction_time(&self) -> Duration {
        Duration::from_secs(self.transaction_s.into())
    }

    pub fn log_bytes(&self) -> u64 {
        self.log_mib.saturating_mul(1 << 20)
    }
}

impl Shares {
    fn or(&self, [transactions, requests, call_mib, buffer_mib, waits]: Amounts) -> Amounts {
        [
            self.transactions.unwrap_or(transactions),
            self.requests.unwrap_or(requests),
            self.call_mib.unwrap_or(call_mib).saturating_mul(1 << 20),
            self.buffer_mib.unwrap_or(buffer_mib).saturating_mul(1 << 20),
            self.waits.unwrap_or(waits),
        ]
    }
}

/// 0 may be meant as "no limit", but would let nothing through.
fn positive<'de, D: Deserializer<'de>, T: TryFrom<u64>>(deserializer: D) -> Result<T, D::Error> {
    within::<D, T, 1, LIMIT_MAX>(deserializer).map(|it| it.expect("it has read a value"))
}
