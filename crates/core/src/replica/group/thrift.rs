//! A majority is enough, so a ward lets its slowest guardian *rest*: what is meant for that one
//! gathers for a moment, and then costs one packet and one fsync instead of many.
//!
//! If an answer is late, the rest ends at once, and all guardians race. The loser rests next. To the
//! protocol this is only a slow link, so nothing here bears on safety.

use std::time::Duration;

use amalgam_wire::replica::{Append, Body, Poll};

use super::Group;
use crate::{
    Time,
    hedge::Hedge,
    replica::{Seat, Turn, WARD, consensus::end_of},
};

/// How long messages gather for a guardian that rests. Less than a retry takes.
const GATHERING: Duration = Duration::from_millis(25);

/// How long a rest lasts at most, since the others may have become slower meanwhile.
const REST: Duration = Duration::from_secs(1);

/// Nobody rests until so many answers have shown what "late" means.
const TRAINING: u64 = 16;

#[derive(Default)]
pub struct Thrift {
    goals_met: u64,
    rest: Option<Rest>,
    /// The oldest that a majority has yet to reach, and since when it has been asked to.
    goal: Option<(Progress, Time)>,
    hedge: Hedge,
}

struct Rest {
    seat: Seat,
    until: Time,
    append: Option<Append>,
    append_bytes: usize,
    poll: Option<Poll>,
    send_at: Option<Time>,
}

/// In entries, and in rounds of polls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Progress {
    pub index: u64,
    pub round: u64,
}

impl Progress {
    fn covers(self, goal: Self) -> bool {
        self.index >= goal.index && self.round >= goal.round
    }
}

impl Thrift {
    pub fn wake_at(&self) -> Option<Time> {
        self.rest.as_ref()?.send_at.into_iter().chain(self.hedge_at()).min()
    }

    /// What has gathered was meant for an earlier incarnation.
    pub fn forget(&mut self, seat: Seat) {
        self.rest.take_if(|rest| rest.seat == seat);
    }

    fn hedge_at(&self) -> Option<Time> {
        self.goal.map(|(_, since)| since + self.hedge.delay())
    }
}

impl Rest {
    /// Returns an earlier append that the new one does not continue.
    fn gather(&mut self, append: Append) -> Option<Append> {
        self.append_bytes += append.entries.iter().map(|entry| entry.batch.len()).sum::<usize>();
        match &mut self.append {
            Some(earlier) if end_of(earlier) == append.after => {
                earlier.entries.extend(append.entries);
                earlier.commit = append.commit;
                None
            }
            other => other.replace(append),
        }
    }
}

impl Group {
    /// Sends what a follower must answer, now or when its rest allows.
    pub(super) fn send_thriftily(&mut self, to: Seat, body: Body, turn: &mut Turn) {
        let Some(rest) = self.rest().filter(|rest| rest.seat == to) else {
            return self.send(to, body, turn);
        };
        rest.send_at.get_or_insert(turn.now + GATHERING);
        let urgent = match body {
            Body::Append(append) => rest.gather(append).map(Body::from),
            Body::Poll(poll) => return rest.poll = Some(poll),
            other => Some(other),
        };
        let is_full = rest.append_bytes >= turn.disk.limits.chunk_bytes;
        if let Some(body) = urgent {
            self.send(to, body, turn);
        }
        if is_full {
            self.send_gathered(turn);
        }
    }

    pub(super) fn is_resting(&mut self, seat: Seat) -> bool {
        self.rest().is_some_and(|rest| rest.seat == seat)
    }

    pub(super) fn tick_thrift(&mut self, turn: &mut Turn) {
        let (now, asked, reached) = (turn.now, self.asked(), self.reached_by_majority());
        let Some(thrift) = self.thrift() else { return };
        let met = thrift.goal.take_if(|(goal, _)| reached.covers(*goal));
        if let Some((_, since)) = met {
            thrift.hedge.note(now.since(since));
            thrift.goals_met += 1;
        }
        let is_new_goal = thrift.goal.is_none() && !reached.covers(asked);
        if is_new_goal {
            thrift.goal = Some((asked, now));
        }
        let is_late = thrift.hedge_at().is_some_and(|due| due <= now);
        match (&thrift.rest, met) {
            (None, Some((goal, _))) if thrift.goals_met > TRAINING => {
                self.rest_the_loser(goal, now)
            }
            (None, _) => {}
            (Some(rest), _) if is_late || (is_new_goal && rest.until <= now) => {
                turn.out.add("hedges", is_late.into());
                self.end_rest(turn);
            }
            (Some(rest), _) if rest.send_at.is_some_and(|due| due <= now) => {
                self.send_gathered(turn)
            }
            (Some(_), _) => {}
        }
    }

    fn end_rest(&mut self, turn: &mut Turn) {
        self.send_gathered(turn);
        if let Some(thrift) = self.thrift() {
            thrift.rest = None;
        }
    }

    /// If the ward's own disk lost the race, every guardian is needed and none rests.
    fn rest_the_loser(&mut self, goal: Progress, now: Time) {
        let behind = self.others().filter(|&seat| !self.reached_by(seat).covers(goal));
        let loser = behind.min_by_key(|&seat| self.reached_by(seat));
        if let (Some(seat), Some(thrift)) = (loser, self.thrift()) {
            let (append, poll, send_at) = (None, None, None);
            thrift.rest =
                Some(Rest { seat, until: now + REST, append, append_bytes: 0, poll, send_at });
        }
    }

    fn send_gathered(&mut self, turn: &mut Turn) {
        let Some(rest) = self.rest() else { return };
        (rest.append_bytes, rest.send_at) = (0, None);
        let gathered = [rest.append.take().map(Body::from), rest.poll.take().map(Body::from)];
        let seat = rest.seat;
        gathered.into_iter().flatten().for_each(|body| self.send(seat, body, turn));
    }

    /// A guardian that leads has one entry to commit, and needs everybody for it.
    fn thrift(&mut self) -> Option<&mut Thrift> {
        self.leader.as_mut().filter(|_| self.seat == WARD).map(|leader| &mut leader.thrift)
    }

    fn rest(&mut self) -> Option<&mut Rest> {
        self.thrift()?.rest.as_mut()
    }
}
