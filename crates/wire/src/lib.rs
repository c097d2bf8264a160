//! The protocol: ids, votes and messages. The files in `proto/` define and document them, and this
//! crate adds the framing and a few conveniences.

mod abort;
mod bounds;
mod bucket;
mod claim;
mod commit;
mod decrees;
mod delays;
pub mod flows;
pub mod frame;
mod histogram;
mod id;
mod identity;
mod marks;
mod notice;
mod shares;
mod time;
mod token;
mod traceparent;
mod words;

pub use bounds::{
    CYCLE_WAITS_MAX, IDEMPOTENCY_KEY_BYTES_MAX, KEY_BYTES_MAX, NAME_BYTES_MAX, PAYLOAD_BYTES_MAX,
    PLAN_BYTES_MAX, PLAN_CALLS_MAX, TEXT_BYTES_MAX,
};
pub use bucket::Bucket;
pub use delays::Delays;
pub use id::{ParseIdError, plain_name};
pub use marks::Marks;
pub use shares::{Share, Shares};
pub use time::Time;
pub use token::{Secret, Token};
pub use traceparent::Traceparent;
pub use txn::{
    Abort, CallResult, Identity, Outcome, Predecessor, Reason, Stamp, Style, TxnId, Vote, Wait,
    call_result::Answer,
};

/// A host's place in the cluster file, from 0.
pub type HostId = u32;

/// A local connection. The driver never reuses one while the host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

impl SessionId {
    /// No driver has so many connections.
    const PLANNER: u64 = 1 << 63;
    const REMOTE: u64 = 1 << 62;
    /// A remote session has its number below this bit, and its host from there on.
    const HOST_SHIFT: u32 = 44;

    /// The session, within the host, that stands in for an owner on another host.
    pub fn remote(host: HostId, number: u64) -> Self {
        let number = number % (1 << Self::HOST_SHIFT);
        Self(Self::REMOTE | u64::from(host) << Self::HOST_SHIFT | number)
    }

    /// Whether it is [such a session](Self::remote), or the planner of one.
    pub fn is_remote(self) -> bool {
        self.0 & Self::REMOTE != 0
    }

    /// The owner's host, if it [is remote](Self::is_remote).
    pub fn remote_host(self) -> Option<HostId> {
        self.is_remote().then_some(((self.0 % Self::REMOTE) >> Self::HOST_SHIFT) as HostId)
    }

    /// The session, within the host, that runs this connection's plans as their owner.
    pub fn planner(self) -> Self {
        Self(self.0 | Self::PLANNER)
    }

    /// Whether it is the [planner](Self::planner) of some connection.
    pub fn is_planner(self) -> bool {
        self.0 & Self::PLANNER != 0
    }

    /// Itself, or the connection whose planner it is.
    pub fn connection(self) -> Self {
        Self(self.0 & !Self::PLANNER)
    }
}

/// The number of a record among those of its server, from 0.
pub type Lsn = u64;

/// The version of the local protocol. `crates/wire/README.md` says when it must change.
pub const VERSION: u32 = 1;

/// The latest version of what daemons send each other and write to their logs, which no client sees.
/// `CONTRIBUTING.md` says how a release raises it.
pub const PEER_VERSION: u32 = 13;

/// The earliest version that this build can send and write.
pub const PEER_VERSION_MIN: u32 = 11;

/// The age that a retry passes if none of its earlier tries got as far as having one.
pub const NEVER_BEGUN: u64 = 0;

/// The sequence number of the id that stands in for one that was never proved. It has had no effect.
pub const NEVER_ISSUED: u64 = u64::MAX;

/// In [`local::Invoke::tasks`]: one of several parallel tasks that may have no numbers.
pub const UNNAMED_TASK: u64 = 0;

macro_rules! generated {
    ($(#[$doc:meta])* $visibility:vis $name:ident $(: $export:path)?  $(, $more:path)*) => {
        $(#[$doc])*
        #[allow(missing_docs, clippy::large_enum_variant)]
        $visibility mod $name {
            include!(concat!(env!("OUT_DIR"), "/amalgam.", stringify!($name), ".rs"));
            $(pub use $export;)?
            $(pub use $more;)*
        }
    };
}

generated!(txn);
generated!(
    /// What an operator sees.
    pub inspect
);
generated!(
    /// Between a process and its host's daemon.
    pub local: request_frame::Request, notice_frame::Notice
);
generated!(
    /// Between daemons.
    pub peer: message_frame::Message
);
generated!(
    /// What a host writes to its log.
    pub record: record_frame::Record
);
generated!(
    /// Between the replicas of one host's log.
    pub replica: group_message::Body, frame::Content, reopening_order::Step
);
/// Begins the refusal of an Attach that could [wait](local::Hello::waits_for_name).
pub const NAME_IS_HELD: &str = "another process is already the server";
/// A call whose payload begins so is one of the requests in [`store`].
pub const STORE_REQUEST_PREFIX: &[u8] = b"\xffamalgam\xff?";
/// A reply that begins so is a store's own answer to such a request.
pub const STORE_REPLY_PREFIX: &[u8] = b"\xffamalgam\xff!";
generated!(
    /// Requests that a store answers itself.
    pub store
);
generated!(
    /// Waits, and the search for cycles among them.
    pub deadlock
);
generated!(
    /// Changes to the cluster's map, and an operator's orders.
    pub fleet: decree_frame::Decree, gossip::News, order::Action
);
generated!(
    /// The orders that take a backup, or restore one server.
    pub backup: backup_order::Step
);
