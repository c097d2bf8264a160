//! A host that was down, paused or cut off may have missed a decree that shuts a key out, and would
//! believe whoever has that key. So what comes on a new link is held back from the core until the
//! host has lately seen enough other maps.
//!
//! A removal succeeds only once its decree is with some member of every majority of every group, and
//! of the fleet. So the maps of any one such majority are enough. The host asks its own group first,
//! without which it can serve no call anyway, and then more and more others. The fleet's majority is
//! for a host whose rosters are so old that most members of each are gone. The operator's map will do
//! as well, for the commands that mend a group which has no majority.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use amalgam_core::{Input, Time, relays, replica::Replicas};
use amalgam_wire::{HostId, peer::Message};
use rustc_hash::FxHashSet;

use crate::Cluster;

/// For each peer. Any message may be lost, so the rest is dropped.
const HELD_BYTES_MAX: usize = 4 << 20;

/// One look at the maps does for the links of this long afterwards, so a crowd of them costs little.
const RECENT: Duration = Duration::from_secs(1);

/// The wait before it asks again, and more widely. It doubles twice.
const RETRY: Duration = Duration::from_millis(200);

/// The same at the start of a host in a wide fleet. Its own group is most likely still starting, and so are all others,
/// which each new link would slow down further.
const RETRY_AT_A_WIDE_START: Duration = Duration::from_secs(2);

pub struct Quarantine {
    host: HostId,
    /// The peers whose present links are believed.
    cleared: FxHashSet<HostId>,
    held: BTreeMap<HostId, Held>,
    /// A link that is first used by then is believed at once.
    is_current_until: Option<Time>,
    round: Option<Round>,
}

struct Held {
    since: Time,
    messages: Vec<Message>,
    bytes: usize,
}

/// One look at other hosts' maps.
struct Round {
    began_at: Time,
    /// Those that were asked, except where the link has broken since.
    asked: BTreeSet<HostId>,
    /// This host has all the decrees that these had when they answered.
    shown_by: BTreeSet<HostId>,
    /// How many those were when it last looked for a majority among them.
    counted: usize,
    retry: Duration,
    retry_at: Time,
    retries: u32,
}

impl Quarantine {
    pub fn new(host: HostId) -> Self {
        let (cleared, held) = Default::default();
        Self { host, cleared, held, is_current_until: None, round: None }
    }

    pub fn note_shown_by(&mut self, peer: HostId) {
        if let Some(round) = self.round.as_mut().filter(|round| round.asked.contains(&peer)) {
            round.shown_by.insert(peer);
        }
    }

    pub fn note_shown_by_operator(&mut self, now: Time) {
        self.is_current_until = Some(now + RECENT);
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.round.as_ref().map(|round| round.retry_at)
    }

    /// Takes the messages of new links out of a turn's inputs, and puts back those that may now be
    /// believed. Returns the hosts that must be asked for the decrees which this one lacks.
    pub fn sift(
        &mut self,
        now: Time,
        cluster: &Cluster,
        replicas: &Replicas,
        inputs: &mut Vec<Input>,
    ) -> Vec<HostId> {
        let is_plain = |input: &Input| match input {
            Input::Message(from, _) => *from == self.host || self.cleared.contains(from),
            other => !matches!(other, Input::LinkLost(_)),
        };
        if !inputs.iter().all(is_plain) {
            mem::take(inputs).into_iter().for_each(|it| inputs.extend(self.screen(now, it)));
        }
        while !self.held.is_empty() && !self.release(inputs) {
            let is_wide_start =
                self.is_current_until.is_none() && relays::is_wide(cluster.hosts.len() as u32);
            let retry = if is_wide_start { RETRY_AT_A_WIDE_START } else { RETRY };
            let round = self.round.get_or_insert_with(|| Round::new(self.host, now, retry));
            if round.has_majority(cluster, replicas) {
                self.is_current_until = self.is_current_until.max(Some(round.began_at + RECENT));
                self.round = None;
            } else {
                return round.ask(now, self.host, replicas, &self.held);
            }
        }
        self.round = None;
        Vec::new()
    }

    fn screen(&mut self, now: Time, input: Input) -> Option<Input> {
        match input {
            // These change nothing, and let `status` show why a host is stalled.
            Input::Message(_, Message::Asked(_) | Message::Answered(_)) => Some(input),
            Input::Message(from, message) if from != self.host && !self.cleared.contains(&from) => {
                let new = Held { since: now, messages: Vec::new(), bytes: 0 };
                let held = self.held.entry(from).or_insert(new);
                held.bytes += size_of::<Message>() + message.encoded_len();
                held.messages.extend((held.bytes <= HELD_BYTES_MAX).then_some(message));
                None
            }
            // A decree breaks the link of whom it shuts out, and so drops what is held from there.
            Input::LinkLost(peer) => {
                self.cleared.remove(&peer);
                self.held.remove(&peer);
                self.round.iter_mut().for_each(|round| _ = round.asked.remove(&peer));
                Some(input)
            }
            _ => Some(input),
        }
    }

    /// True if nothing is held any more.
    fn release(&mut self, inputs: &mut Vec<Input>) -> bool {
        let is_covered = |_: &HostId, held: &mut Held| Some(held.since) <= self.is_current_until;
        for (from, Held { messages, .. }) in self.held.extract_if(.., is_covered) {
            self.cleared.insert(from);
            inputs.extend(messages.into_iter().map(|message| Input::Message(from, message)));
        }
        self.held.is_empty()
    }
}

impl Round {
    fn new(host: HostId, now: Time, retry: Duration) -> Self {
        let (asked, shown_by) = (BTreeSet::new(), [host].into());
        Self { began_at: now, asked, shown_by, counted: 0, retry, retry_at: now, retries: 0 }
    }

    fn has_majority(&mut self, cluster: &Cluster, replicas: &Replicas) -> bool {
        let has_news = mem::replace(&mut self.counted, self.shown_by.len()) < self.shown_by.len();
        let is_shown = |members: Vec<HostId>| {
            2 * members.iter().filter(|host| self.shown_by.contains(host)).count() > members.len()
        };
        has_news && (groups(replicas).any(is_shown) || is_shown(cluster.present().collect()))
    }

    /// Its own group at first. Later those that wait too, and each time twice as many other groups.
    fn ask(
        &mut self,
        now: Time,
        host: HostId,
        replicas: &Replicas,
        waiting: &BTreeMap<HostId, Held>,
    ) -> Vec<HostId> {
        let mut wanted = BTreeSet::new();
        let is_due = self.retry_at <= now;
        let own = replicas.roster(host).map(|roster| roster.members).unwrap_or_default();
        // A member that has just linked need not wait for the next try.
        let is_late = self.retries > 0 && is_due;
        wanted.extend(waiting.keys().filter(|it| is_late || own.contains(it)));
        if is_late {
            // A cut may leave only one group in reach, most likely one that has members on this side.
            let is_near = |it: &&HostId| self.shown_by.contains(it) || waiting.contains_key(it);
            let mut others = Vec::from_iter(groups(replicas));
            others.sort_by_cached_key(|members| Reverse(members.iter().filter(is_near).count()));
            let mut budget = 2_u32.saturating_pow(self.retries - 1);
            for members in others {
                let is_new = |it: &HostId| {
                    !(own.contains(it) || wanted.contains(it) || self.asked.contains(it))
                };
                if budget > 0 && members.iter().any(is_new) {
                    wanted.extend(members);
                    budget -= 1;
                }
            }
        }
        if is_due {
            wanted.extend(own);
            self.retry_at = now + self.retry * (1 << self.retries.min(2));
            self.retries += 1;
        }
        wanted.retain(|it| !self.shown_by.contains(it) && self.asked.insert(*it));
        wanted.into_iter().collect()
    }
}

/// The members of each, as far as this host knows.
fn groups(replicas: &Replicas) -> impl Iterator<Item = Vec<HostId>> {
    (0..).map_while(|group| replicas.roster(group)).map(|roster| roster.members)
}
