//! Keeps a flow from overwriting what one of its own calls has changed in the background.
//!
//! The flow reads by one call, and writes back by another. If a third changes the data in between, the three
//! have an order, and yet that change is lost. The flow cannot have known, unless it made all three in turn.

use std::fmt::Display;

use amalgam_wire::{Abort, Reason};
use rustc_hash::FxHashSet;

use super::Use;
use crate::locks::Mode;

/// A read, and a later change of the same data by another call of its flow.
pub struct Outdated {
    read: Use,
    change: Use,
    /// The calls that have seen the change, although the flow may not have.
    witnesses: Vec<u64>,
}

impl Outdated {
    /// For a server that keeps all uses: what these leave, if they are all of the same data, and in order.
    pub fn after<'a>(uses: impl Iterator<Item = &'a Use>) -> Option<Self> {
        let (mut known, mut reads) = (None::<Self>, Vec::<&Use>::new());
        let mut changers = FxHashSet::default();
        for new in uses {
            if new.mode() == Mode::Shared {
                known.take_if(|it| it.is_ended_by(new));
                reads.extend((!changers.contains(&new.call())).then_some(new));
                continue;
            }
            if known.as_ref().is_none_or(|it| !it.is_by_race()) {
                known = Self::by(new, reads.iter().copied()).or(known);
            }
            changers.insert(new.call());
            reads.retain(|it| new.has_raced_with(it));
        }
        known
    }

    /// Fails if this overwrite of `what` may rest on the read, and knows nothing of the change.
    pub fn check(&self, write: &Use, what: impl Display) -> Result<(), Abort> {
        if self.witnesses.contains(&write.call())
            || !write.may_rest_on(&self.read)
            || !(self.is_by_race() || write.has_raced_with(&self.change))
        {
            return Ok(());
        }
        let why = format!(
            "one call has read {what}, a parallel one has changed it, and a third would overwrite that \
             change: await the change, and then read again"
        );
        Err(Abort::new(Reason::Vetoed, why))
    }

    /// A change that has neither raced with a read nor rests on the old value has no update to lose.
    pub(super) fn by<'a>(
        change: &Use,
        earlier: impl Iterator<Item = &'a Use> + Clone,
    ) -> Option<Self> {
        let mut reads = earlier.filter(|it| it.mode() == Mode::Shared);
        let mut others = reads.clone().filter(|it| it.call() != change.call());
        let first = others.clone().next()?;
        let is_update = change.mode() == Mode::Add || reads.any(|it| it.call() == change.call());
        let read = others.find(|it| change.has_raced_with(it)).or(is_update.then_some(first))?;
        Some(Self { read: read.clone(), change: change.clone(), witnesses: vec![change.call()] })
    }

    pub(super) fn is_by_race(&self) -> bool {
        self.change.has_raced_with(&self.read)
    }

    /// Notes a further read, and says whether the flow has seen the change by that.
    pub(super) fn is_ended_by(&mut self, read: &Use) -> bool {
        if self.witnesses.last() != Some(&read.call()) {
            self.witnesses.push(read.call());
        }
        read.may_rest_on(&self.change)
    }
}
