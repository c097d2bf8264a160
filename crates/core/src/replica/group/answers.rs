//! When a majority last answered the leader, and how long that took.

use std::time::Duration;

use super::Group;
use crate::Time;

/// A leader times one entry and one round of polls at once.
#[derive(Default)]
pub struct Answers {
    latest: Option<Time>,
    entry: Option<Sent>,
    round: Option<Sent>,
    /// What the last round that was timed took, until somebody asks.
    poll_time: Option<Duration>,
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

    pub fn note_answered(&mut self, now: Time, index: u64, round: u64) {
        if let Some(sent) = self.round.as_ref().filter(|sent| sent.number <= round) {
            self.poll_time = Some(now.since(sent.at));
        }
        for (sent, answered) in [(&mut self.entry, index), (&mut self.round, round)] {
            let sent = sent.take_if(|sent| sent.number <= answered);
            self.latest = self.latest.max(sent.map(|sent| sent.at));
        }
    }
}

impl Group {
    /// When it last sent something, as the leader, that a majority has answered.
    pub fn answered(&self, now: Time) -> Option<Time> {
        let leader = self.leader.as_ref()?;
        if self.seats() == 1 { Some(now) } else { leader.answers.latest }
    }

    pub fn take_poll_time(&mut self) -> Option<Duration> {
        // A group of one finds its poll answered whenever it next looks, which says nothing of the network.
        self.leader.as_mut()?.answers.poll_time.take().filter(|_| self.has_guardians())
    }

    pub fn timed_poll_sent_at(&self) -> Option<Time> {
        let sent = self.leader.as_ref()?.answers.round.as_ref()?;
        self.has_guardians().then_some(sent.at)
    }

    pub fn has_guardians(&self) -> bool {
        self.seats() > 1
    }

    pub fn is_polling(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.answers.round.is_some())
    }
}
