//! Sending: each message leaves once the disk holds what it promises.

use std::collections::VecDeque;

use amalgam_wire::{
    HostId,
    peer::Stored,
    replica::{Appended, Ballot, Body, GroupMessage, Ready},
};

use super::{
    Group,
    detours::{Detours, Way},
};
use crate::{
    Fatal, Outbox, Output,
    log::Location,
    replica::{Event, Seat, Turn},
};

/// Beyond this a message is dropped, as the network might have.
const HELD_MAX: usize = 1024;

#[derive(Default)]
pub struct Post {
    /// The frame that first held the present term.
    pub term_frame: Option<Location>,
    /// The frame that holds the present term and incarnations.
    pub promises_frame: Option<Location>,
    /// The last frame that the replica had written when it finished its recovery.
    pub recovery_frame: Option<Location>,
    /// The same, when it last came to lack no record.
    pub backfill_frame: Option<Location>,
    pub detours: Detours,
    held: Vec<(Option<Location>, Word)>,
}

/// What may have to wait for the disk.
#[allow(clippy::large_enum_variant, reason = "nearly all are of the large kind")]
pub enum Word {
    ToReplica(HostId, GroupMessage),
    ToWatcher(HostId, Stored),
    /// The answers to this host wait for no paced link.
    Hurry(HostId),
    Stop(Fatal),
}

impl Post {
    pub fn new(written: Option<Location>) -> Self {
        Self { backfill_frame: written, ..Self::default() }
    }

    pub fn hold(&mut self, frame: Option<Location>, word: Word, turn: &mut Turn) {
        if turn.disk.is_durable(frame) {
            word.give(turn.out, turn.events);
        } else if self.held.len() < HELD_MAX {
            turn.disk.hurry(frame);
            self.held.push((frame, word));
        }
    }

    pub fn release(&mut self, turn: &mut Turn) {
        let disk = &*turn.disk;
        for (_, word) in self.held.extract_if(.., |&mut (frame, _)| disk.is_durable(frame)) {
            word.give(turn.out, turn.events);
        }
    }
}

impl Word {
    fn give(self, out: &mut Outbox, events: &mut VecDeque<Event>) {
        match self {
            Self::ToReplica(to, message) => out.send(to, message),
            Self::ToWatcher(to, word) => events.push_back(Event::Stored(to, word)),
            Self::Hurry(to) => out.hurry(to),
            Self::Stop(fatal) => out.push(Output::Stop(fatal)),
        }
    }
}

impl Group {
    pub(super) fn send(&mut self, to: Seat, body: impl Into<Body>, turn: &mut Turn) {
        let mut body = body.into();
        let counts_in_a_quorum =
            matches!(body, Body::Appended(_) | Body::Ballot(_) | Body::Polled(_));
        assert!(self.role.votes() || !counts_in_a_quorum, "only a voter votes or acknowledges");
        if let Body::Appended(appended) = &mut body {
            appended.lacks_records = self.store.lacks_records().then_some(true);
        }
        let frame = self.frame_promised_by(&body);
        let Some(to) = self.host_in(to) else { return };
        let way = self.post.detours.choose_way(turn.now, to, &body);
        // Stamped now, so that an answer to one incarnation never passes for one to the next.
        let message = GroupMessage {
            group: self.store.group,
            term: self.node.term(),
            incarnations: self.store.promises.incarnations.clone(),
            epoch: Some(self.roster().epoch).filter(|&epoch| epoch > 0),
            end: (!matches!(body, Body::Append(_) | Body::Poll(_)) && self.stands_for_its_branch())
                .then(|| self.node.end()),
            seal: turn.directory.seal_of(self.store.group),
            shut_outs: turn.directory.shut_outs().filter(|_| self.store.has_handover()),
            ward_in_service: self.store.promises.ward_in_service,
            room: turn.disk.room.filter(|_| matches!(body, Body::Appended(_) | Body::Polled(_))),
            lost_term: self.witness.lost_term.filter(|_| matches!(body, Body::Appended(_))),
            pass_to: None,
            passed_on: None,
            sent_us: None,
            echo_us: None,
            interval_ms: None,
            body: Some(body),
        };
        if let Way::Through(via) | Way::DirectAndThrough(via) = way {
            turn.out.count("replica_detours");
            let copy = GroupMessage { pass_to: Some(to), ..message.clone() };
            self.post.hold(frame, Word::ToReplica(via, copy), turn);
        }
        if !matches!(way, Way::Through(_)) {
            self.post.hold(frame, Word::ToReplica(to, message), turn);
        }
    }

    fn frame_promised_by(&self, body: &Body) -> Option<Location> {
        match body {
            Body::Appended(Appended { hint: None, .. })
            | Body::Ready(Ready { last: Some(_), .. })
            | Body::Ballot(Ballot { trial: false, granted: true }) => {
                self.store.written.filter(|_| !planted!("ack-before-fsync"))
            }
            // Whoever has a handover may count on its leader's copy.
            Body::Append(_) | Body::Pulled(_) | Body::HasHandover(_)
                if self.store.has_handover() =>
            {
                self.store.written
            }
            // A candidate asks for votes while its own is being written, but leads only afterwards.
            Body::Append(_) => self.post.term_frame,
            Body::Holding(_) | Body::Pulled(_) => self.post.promises_frame,
            // The next run must know of this incarnation if anybody else does.
            _ if self.is_recovering() => self.post.promises_frame,
            _ => None,
        }
    }
}
