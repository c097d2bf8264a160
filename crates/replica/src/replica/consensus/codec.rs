//! Between our messages and the library's, whose own parser never sees outside bytes.

use amalgam_wire::replica::{Append, Appended, Ballot, Body, Canvass, Entry, Position};
use raft::eraftpb::{self, Message, MessageType};

use super::{NUMBER_MAX, window::Window};

pub fn library_entry(index: u64, entry: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term: entry.term, data: entry.batch, ..Default::default() }
}

/// Whether a replica in `term` could have sent this. The library panics on some that it could not.
pub fn is_plausible(append: &Append, term: u64) -> bool {
    let Position { term: first_term, index } = append.after;
    let terms = append.entries.iter().map(|entry| entry.term);
    index < NUMBER_MAX
        && (index == 0) == (first_term == 0)
        && [first_term.max(1)].into_iter().chain(terms).chain([term]).is_sorted()
}

/// A message of the present `term`, if it is one of Raft's and makes sense.
pub fn decode(body: Body, term: u64, last_index: u64) -> Option<Message> {
    let mut message = Message { term, ..Message::default() };
    match body {
        Body::Append(append) if is_plausible(&append, term) => {
            let Append { after, entries, commit, .. } = append;
            let entries = (after.index + 1..).zip(entries);
            message.msg_type = MessageType::MsgAppend;
            message.entries = entries.map(|(index, entry)| library_entry(index, entry)).collect();
            (message.index, message.log_term, message.commit) = (after.index, after.term, commit);
        }
        Body::Appended(Appended { index, commit, hint, .. }) if index <= last_index => {
            message.msg_type = MessageType::MsgAppendResponse;
            (message.index, message.commit, message.reject) = (index, commit, hint.is_some());
            let hint = hint.unwrap_or_default();
            (message.reject_hint, message.log_term) = (hint.index.min(index), hint.term);
        }
        Body::Canvass(Canvass { trial, last }) => {
            message.msg_type =
                if trial { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote };
            message.term += u64::from(trial);
            (message.index, message.log_term) = (last.index, last.term);
        }
        Body::Ballot(Ballot { trial, granted }) => {
            message.msg_type = match trial {
                true => MessageType::MsgRequestPreVoteResponse,
                false => MessageType::MsgRequestVoteResponse,
            };
            message.term += u64::from(trial && granted);
            message.reject = !granted;
        }
        _ => return None,
    }
    Some(message)
}

/// None for heartbeats, whose place our polls take. The library has no room for checksums, so they are
/// taken from the window.
pub fn encode(message: Message, window: &Window) -> Option<Body> {
    let Message { index, commit, reject, .. } = message;
    let position = Position { term: message.log_term, index };
    Some(match message.msg_type {
        MessageType::MsgAppend => {
            let checksum = |index| window.point(index)?.checksum;
            let our_entry = |it: eraftpb::Entry| Entry {
                term: it.term,
                batch: it.data,
                checksum: checksum(it.index),
            };
            let entries = message.entries.into_iter().map(our_entry).collect();
            Append {
                after: position,
                entries,
                commit,
                checksum: checksum(index),
                is_lazy: None,
                is_stale: None,
            }
            .into()
        }
        MessageType::MsgAppendResponse => {
            let hint = reject.then_some(Position { index: message.reject_hint, ..position });
            Appended { index, commit, hint, lacks_records: None }.into()
        }
        MessageType::MsgRequestPreVote => Canvass { trial: true, last: position }.into(),
        MessageType::MsgRequestVote => Canvass { trial: false, last: position }.into(),
        MessageType::MsgRequestPreVoteResponse => Ballot { trial: true, granted: !reject }.into(),
        MessageType::MsgRequestVoteResponse => Ballot { trial: false, granted: !reject }.into(),
        _ => return None,
    })
}
