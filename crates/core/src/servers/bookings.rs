//! A server is asked for a large checkpoint only once the disks hold room for all of it.
//!
//! One that stopped half written could neither end nor be given up, and would keep the room that it had taken. So
//! the host books that room first, for one server at a time, on its own disk and those of a majority.

use std::time::Duration;

use crate::{SessionId, Time, replica::Replicas};

/// Guardians hear of bookings, and say how much room they have, when they are polled.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(2);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(500);

/// A booking that is not held after this long, and a second for each 10 MB, makes way for the next server's.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Bookings {
    /// The checkpoints that are due, in order, each with its size.
    wanted: Vec<(SessionId, u64)>,
    /// The one for which the disks are making room, and since when.
    pending: Option<(SessionId, u64, Time)>,
    /// What those under way have yet to write.
    granted: Vec<(SessionId, u64)>,
    /// What the replicas were last told.
    booked: u64,
    books_at: Time,
    polls_at: Time,
}

impl Bookings {
    /// This server should write a checkpoint of so many bytes.
    pub fn want(&mut self, server: SessionId, bytes: u64) {
        // Its records leave a little of each segment unused.
        let bytes = bytes.saturating_add(bytes / 16);
        match self.wanted.iter_mut().find(|it| it.0 == server) {
            Some(wanted) => wanted.1 = bytes,
            None => self.wanted.push((server, bytes)),
        }
    }

    pub fn note_written(&mut self, server: SessionId, bytes: u64) {
        if let Some((_, left)) = self.granted.iter_mut().find(|it| it.0 == server) {
            *left = left.saturating_sub(bytes);
        }
    }

    /// It needs no room any more.
    pub fn cancel(&mut self, server: SessionId) {
        self.wanted.retain(|it| it.0 != server);
        self.pending.take_if(|it| it.0 == server);
        self.granted.retain(|it| it.0 != server);
    }

    /// What the checkpoints of the other servers have yet to write.
    pub fn beside(&self, server: SessionId) -> u64 {
        self.granted.iter().filter(|it| it.0 != server).map(|it| it.1).sum()
    }

    /// Returns a server that may begin its checkpoint now.
    pub fn flush(&mut self, now: Time, replicas: &mut Replicas) -> Option<SessionId> {
        self.wake_at()?;
        let ready =
            self.pending.take_if(|_| replicas.is_booking_held()).map(|(server, bytes, _)| {
                self.cancel(server);
                self.granted.push((server, bytes));
                server
            });
        let granted: u64 = self.granted.iter().map(|it| it.1).sum();
        let room = replicas.room_for_records().saturating_sub(granted);
        let is_vain = |&mut (_, bytes, since): &mut (_, u64, Time)| {
            bytes > room || now.since(since) > PATIENCE + Duration::from_micros(bytes / 10)
        };
        if let Some((server, ..)) = self.pending.take_if(is_vain) {
            self.wanted.sort_by_key(|it| it.0 == server);
            // Another host may have booked at the same moment. Both give way, for different times.
            let pause_us =
                replicas.run().wrapping_mul(now.0 | 1) % POLL_INTERVAL_MAX.as_micros() as u64;
            (self.books_at, self.polls_at) = (now + Duration::from_micros(pause_us), now);
        } else if self.pending.is_none()
            && self.books_at <= now
            && let Some(&(server, bytes)) = self.wanted.iter().find(|it| it.1 <= room)
        {
            (self.pending, self.polls_at) = (Some((server, bytes, now)), now);
        }
        let bytes = granted + self.pending.map_or(0, |it| it.1);
        replicas.book(now, bytes);
        let has_ended = std::mem::replace(&mut self.booked, bytes) > 0 && bytes == 0;
        if self.polls_at <= now || has_ended {
            let waited = self.pending.map_or(POLL_INTERVAL_MAX, |it| now.since(it.2) / 2);
            self.polls_at = now + waited.clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX);
            if self.books_at > now {
                self.polls_at = self.books_at;
            }
            replicas.confirm();
        }
        ready
    }

    pub fn wake_at(&self) -> Option<Time> {
        (self.booked > 0 || !self.wanted.is_empty()).then_some(self.polls_at)
    }
}
