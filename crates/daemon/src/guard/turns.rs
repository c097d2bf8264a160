//! A fair share of the event loop and of the log's queue. Whoever has had its share is not refused:
//! its requests stay in its socket for a later turn.

use amalgam_core::{UNREAD_BYTES_MAX, replica::Replicas};
use amalgam_wire::{
    frame::FRAME_BYTES_MAX,
    local::{Begin, Request},
};

use super::{Client, Guard, account::User};

/// Effort is counted in plain requests, which take about a microsecond each.
const EFFORT_PER_TURN: usize = 8192;
const EFFORT_PER_USER: usize = 2048;
const EFFORT_PER_CONNECTION: std::ops::RangeInclusive<usize> = 8..=1024;
/// For a request that makes the core look through all its transactions, or read a file.
const EFFORT_OF_A_SURVEY: usize = 256;
/// So many steps of the decoder take as long as a plain request.
const STEPS_PER_EFFORT: usize = 32;

/// While so much waits for the disks, a server that has written so much is not heard. The core
/// refuses everybody's new work at four times the first.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
const WRITTEN_BYTES_MAX: usize = 1 << 20;
const RECORD_OVERHEAD_BYTES: usize = 64;

/// Callers are pushed back before they can make a server's buffers this large. So the rest is what
/// the server has asked for itself, and it may ask for no more until it has read some.
const SERVER_BUFFER_BYTES_MAX: usize = UNREAD_BYTES_MAX + 2 * FRAME_BYTES_MAX;

impl Guard {
    /// Gives the effort that each of so many connections may ask for.
    pub fn begin_turn(&mut self, connections: usize) -> usize {
        self.turn += 1;
        let (least, most) = EFFORT_PER_CONNECTION.into_inner();
        (EFFORT_PER_TURN / connections.max(1)).clamp(least, most)
    }

    pub fn has_turn(&self, client: &Client) -> bool {
        let user = &self.users[&client.identity.uid];
        user.is_trusted || self.owed_by(user) < EFFORT_PER_USER
    }

    /// Whoever overdraws its share with one large request sits out as many turns.
    fn owed_by(&self, user: &User) -> usize {
        let (turn, effort) = user.effort;
        effort.saturating_sub(EFFORT_PER_USER.saturating_mul((self.turn - turn) as usize))
    }

    /// Gives the effort of decoding a frame, which may turn out to be no request at all.
    pub fn spend_on_reading(&mut self, client: &Client, steps: usize) -> usize {
        self.charge_effort(client, steps / STEPS_PER_EFFORT)
    }

    /// Gives the request's effort.
    pub fn spend(&mut self, client: &mut Client, request: &Request, frame_bytes: usize) -> usize {
        let effort = match request {
            Request::AskStatus(_) | Request::Reload(_) => EFFORT_OF_A_SURVEY,
            Request::Attach(_) | Request::Seize(_) | Request::Scan(_) => EFFORT_OF_A_SURVEY,
            Request::Previewed(_) => EFFORT_OF_A_SURVEY,
            Request::MoveTail(_) | Request::Follow(_) | Request::Inspect(_) => EFFORT_OF_A_SURVEY,
            Request::Deadlock(_) => 1 + frame_bytes / 32,
            Request::Begin(Begin { plan: Some(plan), .. }) => {
                1 + plan.calls.len() + frame_bytes / 1024
            }
            _ => 1 + frame_bytes / 1024,
        };
        if let Request::Write(_) | Request::MoveTail(_) = request {
            client.written_bytes += frame_bytes + RECORD_OVERHEAD_BYTES;
        }
        self.charge_effort(client, effort)
    }

    fn charge_effort(&mut self, client: &Client, effort: usize) -> usize {
        if effort > 0 {
            let owed = (self.turn, self.owed_by(&self.users[&client.identity.uid]) + effort);
            self.user(client).effort = owed;
        }
        effort
    }
}

impl Client {
    /// Whether it must wait for the log, which drains without its help, or must first read.
    pub fn is_held_back(&mut self, replicas: &Replicas) -> bool {
        if replicas.backlog_bytes() < BACKLOG_BYTES_MAX {
            self.written_bytes = 0;
        }
        self.written_bytes > WRITTEN_BYTES_MAX
            || self.server_buffer_bytes > Some(SERVER_BUFFER_BYTES_MAX)
    }
}
