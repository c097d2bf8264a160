//! Whether plans meet so often at a store's locks that these should be [passed on early](crate::txn).
//!
//! A daemon cannot see keys. So all plans that call a hot store [move to its host](crate::migration) and call it last,
//! which takes them two round trips longer. That pays only near a key's limit. To meet one other at a lock says nothing of
//! that. To meet several does, be they in its queue or on their way to the commit, and so does a refusal.
//!
//! This counts calls and not time, so a store is as hot after a pause as it was before.

use amalgam_wire::{Answer, Reason, local::Reply};

use crate::Config;

/// What a refusal weighs. Any other call weighs one for each but the first who is ahead of it, and at most as much.
const REFUSAL: u32 = 8;
/// The mean weight is that of about so many calls, and is kept in such fractions.
const CALLS: u32 = 128;
const ONE: u32 = 1 << 16;
/// A store gets hot with one refusal in 16 calls, and cools at a quarter of that.
const HOT: u32 = ONE / 2;
const COOL: u32 = HOT / 4;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Heat {
    is_hot: bool,
    mean: u32,
}

impl Heat {
    /// For the reply to a call of a plan.
    pub fn note(&mut self, reply: &Reply) {
        let ahead = reply.taken.as_ref().map_or(0, |it| it.ahead.saturating_sub(1));
        let weight = if is_refusal(reply) { REFUSAL } else { ahead.min(REFUSAL) };
        self.mean = self.mean - self.mean.div_ceil(CALLS) + weight * ONE / CALLS;
        self.is_hot = self.mean >= if self.is_hot { COOL } else { HOT };
    }

    pub fn is_hot(self, config: &Config) -> bool {
        self.is_hot || config.stores_are_always_hot
    }

    /// To compare hot stores.
    pub fn degree(self) -> u32 {
        self.mean
    }
}

pub(crate) fn is_refusal(reply: &Reply) -> bool {
    matches!(&reply.result.answer, Some(Answer::Aborted(it)) if it.reason() == Reason::Overload)
}

#[cfg(test)]
mod tests {
    use amalgam_wire::{Abort, local::Taken};

    use super::*;

    #[test]
    fn a_store_gets_hot_by_refusals_stays_so_while_plans_meet_several_and_then_cools() {
        let refusal = Reply { result: Abort::new(Reason::Overload, "").into(), ..Reply::default() };
        let taker = |ahead| Reply {
            taken: Some(Taken { ahead, ..Taken::default() }.into()),
            ..Reply::default()
        };
        let waiter = Reply { has_waited: Some(true), ..Reply::default() };
        let mut heat = Heat::default();
        let spells =
            [(&waiter, 1), (&refusal, 40), (&refusal, 10), (&taker(3), 10), (&taker(1), 1)];
        let is_hot_after = spells.map(|(reply, one_in)| {
            for call in 0..2000 {
                heat.note(if call % one_in == 0 { reply } else { &waiter });
            }
            heat.is_hot
        });
        assert_eq!(is_hot_after, [false, false, true, true, false]);
    }
}
