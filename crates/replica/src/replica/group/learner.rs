//! A replica on a host that is about to become a member. It copies the log when the leader invites
//! it, but neither votes nor acknowledges.
//!
//! A member with an empty disk may have forgotten promises, and must not vouch for others. A
//! newcomer needs to show that it is not one of those. So it draws a random *ticket* when its
//! replica is made, and every roster repeats that ticket for as long as it keeps the seat. If the two
//! match, this disk is older than the first of them, and so has forgotten nothing since.

use std::time::Duration;

use amalgam_wire::replica::{Body, Ready};

use super::{Group, Role};
use crate::{
    Time,
    replica::{Seat, Turn},
};

/// It outlasts its last invitation by the period of grace and this, since a handover may be on its way.
const RESPITE: Duration = Duration::from_secs(10);

/// It is busy for this long after an invitation.
const ENGAGEMENT: Duration = Duration::from_secs(1);

impl Group {
    pub fn is_learner(&self) -> bool {
        matches!(self.role, Role::Learner { .. })
    }

    pub fn is_engaged(&self, now: Time) -> bool {
        self.invited_at().is_some_and(|at| now.since(at) < ENGAGEMENT)
    }

    fn invited_at(&self) -> Option<Time> {
        let Role::Learner { invited_at } = self.role else { return None };
        (!self.is_aside()).then_some(invited_at)
    }

    /// When its copy is dropped, unless it has been invited again or given a seat.
    pub fn dismissal_at(&self, grace: Duration) -> Option<Time> {
        // No handover names a learner that has gaps, unless they are only of this start's making.
        let has_gaps = self.store.lacks_records() && !self.store.awaits_index();
        let wait = if has_gaps { RESPITE } else { grace + RESPITE };
        self.invited_at().filter(|_| self.node.last().index > 0).map(|at| at + wait)
    }

    pub(super) fn handle_as_learner(&mut self, from: Seat, term: u64, body: Body, turn: &mut Turn) {
        if term > self.node.term() {
            self.node.stand_down(term);
        }
        match body {
            // The leader then tries another host, and this half of a copy is soon dismissed.
            Body::Invite(_) if turn.disk.log.is_short_of_space() && self.store.lacks_records() => {}
            Body::Invite(invite) => {
                self.role = Role::Learner { invited_at: turn.now };
                // A tail among those entries may close a gap that nobody could fill any more.
                invite.applied.inspect(|&applied| self.node.commit_through(applied));
                // A copy is written in one go, and must not keep the host's own decisions from the disk.
                if invite.last > self.node.last() && !turn.disk.is_overloaded() {
                    self.start_pull(from, turn);
                }
                self.start_backfill(from, turn);
                self.tell_ready(from, turn);
            }
            Body::Pulled(pulled) => self.handle_pulled(from, pulled, turn),
            Body::Fetched(fetched) => self.handle_fetched(from, fetched, turn),
            _ => {}
        }
        self.settle(turn);
    }

    pub(super) fn tell_ready(&mut self, to: Seat, turn: &mut Turn) {
        // The message waits for the entries that this writes.
        self.settle(turn);
        let last =
            (self.copying.pull.is_none() && !self.store.lacks_records()).then(|| self.node.last());
        self.send(to, Ready { ticket: self.store.promises.ticket, last }, turn);
    }
}
