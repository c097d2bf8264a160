//! Before the last resort a replica calls the roll, since the operator may be the only one who misses the
//! other members. It applies the operator's own rule to those that answer it: nothing need be lost while a
//! majority votes, and some voter lacks no record.
//!
//! It goes on calling until the order comes again, so the verdict is never old. Time is counted in calls,
//! so that a pause of this host adds nothing.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::replica::{Body, CaughtUp, Probe};

use super::Group;
use crate::{
    Time,
    replica::{Seat, Turn},
};

const CALL_EVERY: Duration = Duration::from_millis(250);

/// So many in a row, which take a second, must find no majority.
const CALLS_IN_VAIN: u32 = 5;

/// For how long it goes on after the operator last asked.
const SOUNDING: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Sounding {
    until: Time,
    pub call_at: Time,
    /// Since the group was last found to work.
    roll: Roll,
}

#[derive(Default)]
struct Roll {
    calls: u32,
    voters: BTreeSet<Seat>,
    /// A leader has shown a majority, which this replica need not reach.
    is_led: bool,
    has_whole_voter: bool,
}

impl Group {
    /// Whether the group may still work. If so, it is finding that out.
    pub fn sound_out(&mut self, turn: &mut Turn) -> bool {
        // A leader that lacks nothing goes by its polls.
        let polls = self.is_leader() && !self.store.lacks_records();
        if polls || self.is_learner() || self.is_halted() {
            return false;
        }
        self.sounding.take_if(|it| it.until <= turn.now);
        let fresh = || Sounding { call_at: turn.now, ..Sounding::default() };
        let sounding = self.sounding.get_or_insert_with(fresh);
        sounding.until = turn.now + SOUNDING;
        sounding.roll.calls < CALLS_IN_VAIN
    }

    pub(super) fn tick_sounding(&mut self, turn: &mut Turn) {
        self.sounding.take_if(|it| it.until <= turn.now);
        let Some(sounding) = self.sounding.as_mut().filter(|it| it.call_at <= turn.now) else {
            return;
        };
        sounding.call_at = turn.now + CALL_EVERY;
        sounding.roll.calls = sounding.roll.calls.saturating_add(1);
        self.others().for_each(|seat| self.send(seat, Probe { is_roll_call: Some(true) }, turn));
    }

    /// For a replica that has recovered. The caller may reach nobody else, so it passes on its leader's word.
    pub(super) fn answer_roll_call(&mut self, from: Seat, turn: &mut Turn) {
        let is_led = self.check_on_leader(2 * CALL_EVERY, turn).then_some(true);
        self.send(from, CaughtUp { is_whole: Some(!self.store.lacks_records()), is_led }, turn);
    }

    /// An answer counts in any term, and during a recovery too.
    pub(super) fn note_roll(&mut self, from: Seat, body: &Body) {
        let (votes, quorum) = (self.role.votes(), self.quorums.commit);
        let Some(Sounding { roll, .. }) = &mut self.sounding else { return };
        match body {
            Body::InCharge(_) => roll.is_led = true,
            Body::CaughtUp(CaughtUp { is_whole: Some(is_whole), is_led }) => {
                roll.voters.insert(from);
                roll.is_led |= *is_led == Some(true);
                roll.has_whole_voter |= is_whole;
            }
            _ => return,
        }
        let has_majority = roll.is_led || roll.voters.len() + usize::from(votes) >= quorum;
        if has_majority && (roll.has_whole_voter || votes && !self.store.lacks_records()) {
            *roll = Roll::default();
        }
    }
}
