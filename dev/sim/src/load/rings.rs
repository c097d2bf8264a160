//! Times the cycles that a trace builds on purpose, from when each has closed.

use amalgam_wire::Reason;

use super::Story;

/// What became of a ring, in which each member takes a lock and then asks for that of the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ring {
    /// Its members never all waited at once, as when one began late or was refused.
    NeverClosed,
    /// A victim's owner was told so many microseconds after the last member had begun to wait.
    BrokenAfter(u64),
    /// It closed, and then stood to the end of the run or lost a member for another reason.
    WithoutVictim,
}

impl Ring {
    /// The fate of the ring with these members, none of which tries again.
    pub fn of<'s>(members: impl Iterator<Item = &'s Story> + Clone) -> Self {
        let waits: Option<Vec<_>> = members.clone().map(|it| it.last_step_waited_at).collect();
        let aborts = members.flat_map(|it| &it.aborts);
        let closed_us = waits.and_then(|it| it.into_iter().max());
        let Some(closed_us) = closed_us.filter(|&it| aborts.clone().all(|abort| it <= abort.0))
        else {
            return Self::NeverClosed;
        };
        let victims = aborts.filter(|(_, reason)| *reason == Reason::Deadlock);
        victims.map(|(at, _)| at - closed_us).min().map_or(Self::WithoutVictim, Self::BrokenAfter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(waits: [Option<u64>; 2], aborts: &[(u64, Reason)]) -> Ring {
        let mut members = waits.map(|it| Story { last_step_waited_at: it, ..Story::default() });
        members[0].aborts = aborts.to_vec();
        Ring::of(members.iter())
    }

    #[test]
    fn a_ring_counts_only_from_when_all_its_members_wait() {
        let waits = [Some(10), Some(500)];
        assert_eq!(ring(waits, &[(520, Reason::Deadlock)]), Ring::BrokenAfter(20));
        assert_eq!(ring(waits, &[(520, Reason::Timeout)]), Ring::WithoutVictim);
        assert_eq!(ring(waits, &[]), Ring::WithoutVictim);
        assert_eq!(ring(waits, &[(400, Reason::Failure)]), Ring::NeverClosed);
        assert_eq!(ring([Some(10), None], &[]), Ring::NeverClosed);
    }
}
