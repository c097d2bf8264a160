//! A branch that has failed: why, and whom it has yet to tell.

use std::collections::BTreeMap;

use amalgam_wire::{Abort, Reason};

use super::{calls::Caller, causes::unknown_cause};
use crate::Time;

#[derive(Debug)]
pub(crate) struct Stop {
    abort: Abort,
    cause: Cause,
    since: Time,
    /// The callers that have yet to be answered, by the sequence numbers that their calls had here.
    owed: BTreeMap<u64, Caller>,
}

/// How well the abort says why.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Cause {
    /// News or a cancel has stopped it, and a return or an objection may yet bring the true cause.
    Unknown,
    Known,
    /// It came in a cancel, and so may be passed on as it is.
    Told,
}

/// Who says that a transaction has aborted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Word {
    /// Only this branch.
    None,
    /// Its birth group.
    Forced,
}

impl Stop {
    pub fn new(now: Time, abort: Abort) -> Self {
        let cause = if abort == unknown_cause() { Cause::Unknown } else { Cause::Known };
        Self { abort, cause, since: now, owed: BTreeMap::new() }
    }

    pub fn abort(&self) -> &Abort {
        &self.abort
    }

    pub fn cause(&self) -> Cause {
        self.cause
    }

    pub fn since(&self) -> Time {
        self.since
    }

    /// For one that has just stopped.
    pub fn set_cause(&mut self, cause: Cause) {
        self.cause = cause;
    }

    /// Whether the returns of cancelled calls may bring the cause, or must prove it.
    pub fn cause_needs_returns(&self) -> bool {
        self.cause == Cause::Unknown || self.abort.reason() == Reason::Vetoed
    }

    /// True if this is the cause that was unknown. A failure that names no lost host may only follow from the stop, as
    /// when a bearer was turned away.
    pub fn learn_cause(&mut self, abort: &Abort) -> bool {
        let is_it = self.cause == Cause::Unknown
            && (abort.reason() != Reason::Failure || abort.lost_host.is_some());
        if is_it {
            self.settle(abort.clone());
        }
        is_it
    }

    /// From now on this is the cause.
    pub fn settle(&mut self, abort: Abort) {
        (self.abort, self.cause) = (abort, Cause::Known);
    }

    pub fn owe(&mut self, sequence: u64, caller: Caller) {
        self.owed.insert(sequence, caller);
    }

    pub fn owes(&self, caller: Caller) -> bool {
        self.owed.values().any(|&it| it == caller)
    }

    pub fn owes_owner(&self) -> bool {
        self.owed.values().any(|caller| caller.session().is_some())
    }

    /// Gives up the owner's calls, to be answered.
    pub fn take_owners(&mut self) -> impl Iterator<Item = Caller> {
        self.owed.extract_if(.., |_, it| it.session().is_some()).map(|(_, caller)| caller)
    }

    /// The same for the calls of other hosts, from this sequence number on.
    pub fn take_peers(&mut self, from: u64) -> Vec<Caller> {
        self.owed
            .extract_if(from.., |_, it| it.session().is_none())
            .map(|(_, caller)| caller)
            .collect()
    }

    /// And for all that are left.
    pub fn take_all(&mut self) -> BTreeMap<u64, Caller> {
        std::mem::take(&mut self.owed)
    }
}
