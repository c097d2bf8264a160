//! A host that was down, paused or cut off may have missed a decree that shuts a key out, and would
//! believe whoever has that key. So what comes on a new link is held back from the core until the
//! host has lately seen enough other maps.
//!
//! A removal succeeds only once its decree is with some member of every majority of every group, and
//! of the fleet. So the maps of any one such majority are enough. The host asks its own group first,
//! without which it can serve no call anyway, and then more and more others. The fleet's majority is
//! for a host whose rosters are so old that most members of each are gone. The operator's map will do
//! as well, for the commands that mend a group which has no majority.
//!
//! A thief with several removed keys may be such a majority, and need only answer first. So a host that
//! believes none of its guardians, as after a start, gives its whole group and its [`outsiders`] a second to
//! answer. An outsider that cannot be dialled is not waited for.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter, mem,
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

/// How long it waits for the rest, once it has only a majority.
const WAIT_FOR_ALL: Duration = Duration::from_secs(1);

/// A host of a wide fleet asks only so many outsiders at once, since all may be starting together.
const OUTSIDERS_IN_A_WIDE_FLEET: usize = 8;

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
    has_majority: bool,
    /// Until then it takes its whole group, and the outsiders.
    wants_all_until: Option<Time>,
    /// Those that it has not failed to reach. None unless it has been alone in this round.
    outsiders: Option<BTreeSet<HostId>>,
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
        let round = self.round.as_ref()?;
        Some(round.wants_all_until.map_or(round.retry_at, |it| it.min(round.retry_at)))
    }

    /// Takes the messages of new links out of a turn's inputs, and puts back those that may now be
    /// believed. Returns the hosts that must be asked for the decrees which this one lacks.
    pub fn sift(
        &mut self,
        now: Time,
        cluster: &Cluster,
        replicas: &Replicas,
        has_sent_to: impl Fn(HostId) -> bool,
        inputs: &mut Vec<Input>,
    ) -> Vec<HostId> {
        let is_plain = |input: &Input| match input {
            Input::Message(from, _) => *from == self.host || self.cleared.contains(from),
            other => !matches!(other, Input::LinkLost(_)),
        };
        if !inputs.iter().all(is_plain) {
            let arrived = mem::take(inputs).into_iter();
            inputs.extend(arrived.filter_map(|it| self.screen(now, it, &has_sent_to)));
        }
        while !self.held.is_empty() && !self.release(inputs) {
            let is_wide_start =
                self.is_current_until.is_none() && relays::is_wide(cluster.hosts.len() as u32);
            let retry = if is_wide_start { RETRY_AT_A_WIDE_START } else { RETRY };
            let own = replicas.roster(self.host).map(|it| it.members).unwrap_or_default();
            let round = self.round.get_or_insert_with(|| Round::new(self.host, now, retry));
            let is_alone = match own.len() {
                0 | 1 => self.cleared.is_empty(),
                _ => !own.iter().any(|it| self.cleared.contains(it)),
            };
            if is_alone && round.outsiders.is_none() {
                round.want_all(now, outsiders(self.host, &own, cluster.present().collect()));
            }
            let fleet = iter::once_with(|| cluster.present().collect());
            if round.has_heard_enough(now, &own, groups(replicas).chain(fleet)) {
                self.is_current_until = self.is_current_until.max(Some(round.began_at + RECENT));
                self.round = None;
            } else {
                return round.ask(now, self.host, replicas, &self.held);
            }
        }
        self.round = None;
        Vec::new()
    }

    fn screen(
        &mut self,
        now: Time,
        input: Input,
        has_sent_to: impl Fn(HostId) -> bool,
    ) -> Option<Input> {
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
                let was_used = self.cleared.remove(&peer) || has_sent_to(peer);
                self.held.remove(&peer);
                self.round.iter_mut().for_each(|round| round.note_link_lost(peer));
                // An outsider may merely start a moment later. The core has lost nothing, and would take it to be down.
                let is_asking_all = self.round.as_ref().is_some_and(|it| it.outsiders.is_some());
                (was_used || !is_asking_all).then_some(input)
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
        Self {
            began_at: now,
            asked: BTreeSet::new(),
            shown_by: [host].into(),
            counted: 0,
            has_majority: false,
            wants_all_until: None,
            outsiders: None,
            retry,
            retry_at: now,
            retries: 0,
        }
    }

    fn want_all(&mut self, now: Time, outsiders: BTreeSet<HostId>) {
        (self.wants_all_until, self.outsiders) = (Some(now + WAIT_FOR_ALL), Some(outsiders));
    }

    fn note_link_lost(&mut self, peer: HostId) {
        self.asked.remove(&peer);
        self.outsiders.iter_mut().for_each(|outsiders| _ = outsiders.remove(&peer));
    }

    /// It takes a majority of any of the `groups`.
    fn has_heard_enough(
        &mut self,
        now: Time,
        own: &[HostId],
        mut groups: impl Iterator<Item = Vec<HostId>>,
    ) -> bool {
        let has_news = mem::replace(&mut self.counted, self.shown_by.len()) < self.shown_by.len();
        let shown =
            |members: &[HostId]| members.iter().filter(|it| self.shown_by.contains(it)).count();
        self.has_majority =
            self.has_majority || has_news && groups.any(|it| 2 * shown(&it) > it.len());
        self.wants_all_until.take_if(|it| *it <= now);
        let mut all = own.iter().chain(self.outsiders.iter().flatten());
        self.has_majority
            && (self.wants_all_until.is_none() || all.all(|it| self.shown_by.contains(it)))
    }

    /// Its own group and the outsiders at first. Later those that wait too, and each time twice as many other groups.
    fn ask(
        &mut self,
        now: Time,
        host: HostId,
        replicas: &Replicas,
        waiting: &BTreeMap<HostId, Held>,
    ) -> Vec<HostId> {
        let mut wanted = self.outsiders.clone().unwrap_or_default();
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

/// Those outside its own group that a host asks when it is alone: all, or in a wide fleet a few that lie far apart.
fn outsiders(host: HostId, own: &[HostId], mut fleet: Vec<HostId>) -> BTreeSet<HostId> {
    let is_wide = relays::is_wide(fleet.len() as u32);
    fleet.retain(|it| *it != host && !own.contains(it));
    fleet.sort_by_key(|it| it.wrapping_sub(host));
    let step = if is_wide { fleet.len().div_ceil(OUTSIDERS_IN_A_WIDE_FLEET) } else { 1 };
    fleet.into_iter().step_by(step.max(1)).collect()
}

/// The members of each, as far as this host knows.
fn groups(replicas: &Replicas) -> impl Iterator<Item = Vec<HostId>> {
    (0..).map_while(|group| replicas.roster(group)).map(|roster| roster.members)
}

#[test]
fn a_host_that_has_just_started_believes_a_mere_majority_only_after_a_second() {
    let (own, start) = (vec![0, 1, 2, 3], Time(0));
    let believes = |has_just_started, shown_by: &[HostId], waited| {
        let mut round = Round::new(0, start, RETRY);
        if has_just_started {
            round.want_all(start, BTreeSet::new());
        }
        round.shown_by.extend(shown_by);
        [start, start + waited]
            .map(|now| round.has_heard_enough(now, &own, iter::once(own.clone())))
    };
    assert_eq!(believes(true, &[1, 2], WAIT_FOR_ALL / 2), [false, false]);
    assert_eq!(believes(true, &[1, 2], WAIT_FOR_ALL), [false, true]);
    assert_eq!(believes(true, &[1], WAIT_FOR_ALL), [false, false]);
    assert_eq!(believes(true, &[1, 2, 3], Duration::ZERO), [true, true]);
    assert_eq!(believes(false, &[1, 2], Duration::ZERO), [true, true]);
}

#[test]
fn the_keys_of_all_its_guardians_are_not_believed_while_another_host_may_yet_answer() {
    let (own, start) = (vec![0, 1, 2, 3], Time(0));
    let believes = |shown_by: &[HostId], unreached: &[HostId], waited| {
        let mut round = Round::new(0, start, RETRY);
        round.want_all(start, outsiders(0, &own, (0..6).collect()));
        round.shown_by.extend(shown_by);
        unreached.iter().for_each(|&peer| round.note_link_lost(peer));
        round.has_heard_enough(start + waited, &own, iter::once(own.clone()))
    };
    assert!(!believes(&[1, 2, 3], &[], WAIT_FOR_ALL / 2));
    assert!(!believes(&[1, 2, 3, 4], &[], WAIT_FOR_ALL / 2));
    assert!(!believes(&[1, 2, 4, 5], &[3], WAIT_FOR_ALL / 2));
    assert!(believes(&[1, 2, 3, 4, 5], &[], Duration::ZERO));
    assert!(believes(&[1, 2, 3, 4], &[5], Duration::ZERO));
    assert!(believes(&[1, 2, 3], &[], WAIT_FOR_ALL));
}

#[test]
fn a_host_of_a_wide_fleet_asks_a_few_outsiders_from_all_over() {
    assert_eq!(outsiders(7, &[6, 7, 8, 9], (0..48).collect()).len(), 44);
    let asked = outsiders(7, &[6, 7, 8, 9], (0..404).collect());
    assert_eq!(Vec::from_iter(asked), [10, 60, 110, 160, 210, 260, 310, 360]);
}

#[test]
fn the_core_hears_of_no_failed_dial_that_only_asked_an_outsider() {
    let hears = |is_asking_all, has_sent, is_cleared: bool| {
        let (mut quarantine, start) = (Quarantine::new(0), Time(0));
        let round = quarantine.round.insert(Round::new(0, start, RETRY));
        if is_asking_all {
            round.want_all(start, [5].into());
        }
        quarantine.cleared.extend(is_cleared.then_some(5));
        quarantine.screen(start, Input::LinkLost(5), |_| has_sent).is_some()
    };
    assert!(!hears(true, false, false));
    assert!(hears(true, true, false) && hears(true, false, true) && hears(false, false, false));
}
