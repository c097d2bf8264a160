//! A host that starts may have missed a decree that shuts a key out, and would believe whoever has
//! that key. So what peers say to its core is held back until it has seen enough other maps.
//!
//! A command that shuts a key out succeeds only once its decree is with some member of every majority
//! of every group. So the maps of a majority of any one group are enough. That is no more than the
//! host needs to hear before any of its replicas can do anything. The operator's map will do as well,
//! for the commands that mend a group which has no majority.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use amalgam_core::{Input, replica::Replicas};
use amalgam_wire::{HostId, peer::Message};

/// For each peer. Any message may be lost, so the rest is dropped.
const HELD_BYTES_MAX: usize = 256 << 10;

pub struct Quarantine {
    host: HostId,
    /// It has all the decrees that these hosts had at some moment of this run.
    shown_by: BTreeSet<HostId>,
    /// How many those were when it last looked for a majority among them.
    looked_at: usize,
    is_over: bool,
    held: BTreeMap<HostId, Held>,
}

#[derive(Default)]
struct Held {
    messages: Vec<Message>,
    bytes: usize,
}

impl Quarantine {
    pub fn new(host: HostId) -> Self {
        Self { host, shown_by: [host].into(), looked_at: 0, is_over: false, held: BTreeMap::new() }
    }

    pub fn note_shown_by(&mut self, peer: HostId) {
        self.shown_by.insert(peer);
    }

    pub fn note_shown_by_operator(&mut self) {
        self.is_over = true;
    }

    /// Takes the peers' messages out of a turn's inputs. If it is over, it puts back all that came
    /// on links which still stand, and returns true. A decree breaks the link of whom it shuts out.
    pub fn sift(&mut self, replicas: &Replicas, inputs: &mut Vec<Input>) -> bool {
        for input in mem::take(inputs) {
            match input {
                // These change nothing, and let `status` show why a host is stalled.
                Input::Message(_, Message::Asked(_) | Message::Answered(_)) => inputs.push(input),
                Input::Message(from, message) if from != self.host => self.hold(from, message),
                Input::LinkLost(peer) => {
                    self.held.remove(&peer);
                    inputs.push(input);
                }
                _ => inputs.push(input),
            }
        }
        if mem::replace(&mut self.looked_at, self.shown_by.len()) < self.shown_by.len() {
            let mut rosters = (0..).map_while(|group| replicas.roster(group));
            self.is_over |= rosters.any(|roster| self.has_seen_most_of(&roster.members));
        }
        if self.is_over {
            for (from, Held { messages, .. }) in mem::take(&mut self.held) {
                inputs.extend(messages.into_iter().map(|message| Input::Message(from, message)));
            }
        }
        self.is_over
    }

    fn hold(&mut self, from: HostId, message: Message) {
        let held = self.held.entry(from).or_default();
        held.bytes = held.bytes.saturating_add(size_of::<Message>() + message.encoded_len());
        if held.bytes <= HELD_BYTES_MAX {
            held.messages.push(message);
        }
    }

    fn has_seen_most_of(&self, members: &[HostId]) -> bool {
        2 * members.iter().filter(|host| self.shown_by.contains(host)).count() > members.len()
    }
}
