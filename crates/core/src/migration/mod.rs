//! Coordinator migration: a transaction may be born on another host than its owner's.
//!
//! ```text
//!   owner ◄─ socket ─► its daemon's forwarder ◄─ channel ─► a stand-in on the birth host ◄─► transaction manager
//! ```
//!
//! No decision is ever handed over. The [forwarder] passes an owner's requests on, and on the birth host a
//! [stand-in](stand_ins) makes them as an ordinary session. So admission, plans and the commit have no rule for it.
//!
//! What is new is that an owner and its root no longer share their fate. Three rules make up for that:
//!
//! 1. Each takes only the very messages that the other has sent, in order, or their [channel] ends.
//! 2. The end of a channel is the loss of its owners, so it aborts whatever has not asked to commit. A request to
//!    commit is never answered with an abort but by the root.
//! 3. A remote owner gets only proved ids, so that a rolled-back birth host cannot give it one twice.
//!
//! An owner may name the birth host. A plan that names none goes to the [hottest server](hot_servers) that it calls,
//! of which that server's host [tells](heat). See `journal/migration.md`.

mod asked;
mod channel;
mod forwarder;
mod heat;
mod hot_servers;
mod route;
mod stand_ins;

pub(crate) use self::{
    asked::refuse_over_limit,
    forwarder::Forwarder,
    heat::Thermometer,
    stand_ins::{StandIns, Visit},
};
use crate::Config;

/// Hosts of an earlier protocol would close the link on these messages.
const SINCE: u32 = 12;

fn is_available(config: &Config) -> bool {
    config.placement.protocol() >= SINCE
}
