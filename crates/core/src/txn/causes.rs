//! The aborts that several parts give, in the same words.

use amalgam_wire::{Abort, HostId, Reason};

use crate::{context::TxnContext, replica::Standing};

/// Why this host serves no calls, unless it does or is just about to again.
pub(crate) fn not_open(cx: &TxnContext) -> Option<Abort> {
    let (host, standing) = (cx.config.host, cx.log.standing());
    let is_closed = standing != Standing::Open && !cx.log.is_reopening();
    is_closed.then(|| Abort::lost(host, format!("host {host} is not open: {standing}")))
}

pub(crate) fn unreachable(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} cannot be reached"))
}

pub(crate) fn lost_its_part(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} has lost its part"))
}

pub(crate) fn already_ended() -> Abort {
    Abort::new(Reason::Failure, "it had already ended")
}

/// Stands in for a cause that may yet come with a return.
pub(crate) fn unknown_cause() -> Abort {
    Abort::new(Reason::Failure, "another of its hosts has had to stop it")
}

pub(crate) fn forgotten_call(cx: &mut TxnContext) -> Abort {
    cx.out.count("trees_of_two_histories");
    Abort::new(Reason::Failure, "one of its hosts was rolled back, and has forgotten a call")
}
