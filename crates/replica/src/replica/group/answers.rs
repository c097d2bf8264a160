//! When a majority last answered the leader.

use super::Group;
use crate::Time;

/// A leader times one entry and one round of polls at once.
#[derive(Default)]
pub struct Answers {
    latest: Option<Time>,
    entry: Option<Sent>,
    round: Option<Sent>,
}

struct Sent {
    number: u64,
    at: Time,
}

impl Answers {
    pub fn note_proposed(&mut self, index: u64, at: Time) {
        self.entry.get_or_insert(Sent { number: index, at });
    }

    pub fn note_polled(&mut self, round: u64, at: Time) {
        self.round.get_or_insert(Sent { number: round, at });
    }

    pub fn note_answered(&mut self, index: u64, round: u64) {
        for (sent, answered) in [(&mut self.entry, index), (&mut self.round, round)] {
            let sent = sent.take_if(|sent| sent.number <= answered);
            self.latest = self.latest.max(sent.map(|sent| sent.at));
        }
    }
}

impl Group {
    /// When it last sent something, as the leader, that a majority has answered.
    pub fn answered(&self, now: Time) -> Option<Time> {
        let leader = self.role.leader()?;
        if self.seats() == 1 { Some(now) } else { leader.answers.latest }
    }

    pub fn has_guardians(&self) -> bool {
        self.seats() > 1
    }

    pub fn is_polling(&self) -> bool {
        self.role.leader().is_some_and(|leader| leader.answers.round.is_some())
    }
}
