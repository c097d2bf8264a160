//! What makes a vote safe that only memory holds.
//!
//! The birth host logs the redo of such a vote with its decision. If the voter's replicas then lose their memory,
//! as when a site loses power, the voter's log has a *gap*: it may lack that redo, and all trace of the vote's locks.
//!
//! 1. A host votes from memory only to birth hosts that its ledger knows of.
//! 2. A host that opens with a [`Gap`] keeps its stores closed. If enough of its replicas still
//!    [remember](crate::replica::Memory), that is over in a moment. Otherwise it *fences* its earlier terms at each
//!    of those birth hosts, and collects the parts that they have committed.
//! 3. A birth host counts no ballot of a term that is fenced. As a [`Custodian`] it hands the parts over when
//!    asked, and drops each once its voter has forced the end.
//!
//! So every vote of an earlier term has either been decided, and its redo collected, or never will count. That
//! includes the votes of readers, and of an old copy of the host that is still running.

mod custodian;
mod gap;
mod restore;

use amalgam_wire::{HostId, TxnId, peer::Settled};

pub(crate) use self::{custodian::Custodian, gap::Gap};
use crate::context::Context;

/// A host votes from memory only while no more than this waits for its own log. That bounds what others hold for it.
const UNLOGGED_BYTES_MAX: usize = 4 << 20;

/// With more exceptions than this, what is [`settled`] does not ride a ballot. The birth host asks for it.
pub(crate) const EXCEPTIONS_MAX: usize = 64;

/// Whether this host would get a vote back from that birth host, after a gap.
pub(crate) fn would_collect(cx: &Context, birth: HostId) -> bool {
    let is_known =
        cx.replicas.own_ledger().news().term(birth) > 0 || planted!("vote-to-a-stranger");
    is_known && cx.replicas.backlog_bytes() <= UNLOGGED_BYTES_MAX
}

/// Which of this host's parts that birth host need no longer hold. A gap leaves that unknown for
/// the terms that it covers.
pub(crate) fn settled(cx: &Context, birth: HostId) -> Option<Settled> {
    let ledger = cx.replicas.own_ledger();
    let born_there =
        ledger.open().range(TxnId::none_at(birth)..).take_while(|(txn, _)| txn.birth == birth);
    let in_doubt = born_there.filter(|(_, open)| open.prepared && !planted!("release-in-doubt"));
    let settled = Settled {
        birth,
        position: ledger.ballots().last(),
        except: in_doubt.map(|(&txn, _)| txn).collect(),
        after_term: ledger.gap_term().filter(|_| !planted!("release-in-a-gap")),
    };
    (birth != cx.config.host).then_some(settled)
}
