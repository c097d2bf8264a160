//! A host whose whole group may have been restored compares its log with every other host's before it
//! serves. That is so when three of its replicas, or most, have started without proof, as after a reboot.
//!
//! Guardians [answer](super::exchange) for a host that is down. A dead group must not keep it closed either, so it waits
//! only a short time. It goes on asking, and does so at once when a silent host shows a sign of life. It does not wait at
//! all if the operator rules a restore out. Until two hosts have compared, no transaction may use both.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use amalgam_wire::{HostId, peer::Message, replica::Body};

use crate::{
    Config, Placement, State, Time, relays,
    replica::{BAD_DISKS_BORNE, Quorums, Replicas, STRAGGLER_WAIT},
};

const WAIT: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(150);
const ASK_INTERVAL_RELAYED: Duration = Duration::from_millis(500);
const ASK_INTERVAL_OPEN: Duration = Duration::from_millis(500);

pub struct RollCall {
    host: HostId,
    started_at: Time,
    /// The replicas of its own group that have started without proof. None once it has begun.
    unproven: Option<BTreeSet<HostId>>,
    is_vouched_for: bool,
    /// The hosts that have not answered themselves, and those of them that a question may be on its way to.
    silent: BTreeSet<HostId>,
    asked: BTreeSet<HostId>,
    /// Those of them for which no guardian has answered, and that have shown their watermarks in no other way.
    uncompared: BTreeSet<HostId>,
    /// Silent hosts that have shown a sign of life in this turn.
    returned: BTreeSet<HostId>,
    /// Those that have answered themselves, the next to pass a question on first.
    detours: VecDeque<HostId>,
    detours_taken: usize,
    rounds: Option<Rounds>,
}

/// The time in which a host asks all others, again and again.
struct Rounds {
    since: Time,
    until: Time,
    interval: Duration,
    ask_at: Time,
    /// Hosts that have started with this one have had the time to answer by then.
    overdue_at: Time,
    /// Otherwise it opens meanwhile.
    must_wait: bool,
}

impl RollCall {
    pub fn new(host: HostId, now: Time) -> Self {
        let (silent, asked, uncompared, returned) = Default::default();
        Self {
            host,
            started_at: now,
            unproven: Some([host].into()),
            is_vouched_for: false,
            silent,
            asked,
            uncompared,
            returned,
            detours: VecDeque::new(),
            detours_taken: 0,
            rounds: None,
        }
    }

    pub fn note_marker(&mut self) {
        self.unproven.iter_mut().for_each(|hosts| _ = hosts.remove(&self.host));
    }

    pub fn note_vouched_for(&mut self) {
        self.is_vouched_for = true;
    }

    pub fn note_message(&mut self, from: HostId, message: &Message) {
        if !self.is_waiting()
            && (matches!(message, Message::Call(_))
                || matches!(message, Message::Return(it) if !it.ballots.is_empty()))
        {
            // Its watermarks have come first on this link.
            self.uncompared.remove(&from);
            self.rounds.take_if(|_| self.uncompared.is_empty());
        }
        if let (Some(unproven), Message::Replica(message)) = (&mut self.unproven, message) {
            let lacks_proof = match &message.body {
                Some(Body::Knock(knock)) => knock.origin.is_none(),
                Some(Body::Holding(holding)) => holding.may_be_old(),
                Some(Body::Rebuilding(_)) => true,
                _ => false,
            };
            let sender = message.passed_on.map_or(from, |it| it.sender);
            unproven.extend((lacks_proof && message.group == self.host).then_some(sender));
        } else if self.silent.contains(&from) && !self.asked.contains(&from) {
            self.returned.insert(from);
        }
    }

    /// The host leads its group for the first time in this run.
    pub fn begin(&mut self, now: Time, config: &Config, replicas: &Replicas) {
        let (guardians, logged) =
            (replicas.guardians(self.host), replicas.own_ledger().watermarks());
        let mut unproven = self.unproven.take().unwrap_or_default();
        unproven.retain(|it| *it == self.host || guardians.contains(it));
        // Nobody has seen anything of a new log, or of one that the last resort has just founded.
        let is_new = logged.own().is_none_or(|it| it.generation < replicas.last_resort_epoch());
        if is_new || unproven.len() <= BAD_DISKS_BORNE.min(guardians.len().div_ceil(2)) {
            return;
        }
        let is_peer =
            |&it: &HostId| it != self.host && config.placement.state(it) != Some(State::Removed);
        self.silent = (0..config.placement.hosts()).filter(is_peer).collect();
        self.uncompared = self.silent.clone();
        // A dead host's guardians can answer only once they have stopped waiting for it.
        let may_wait = Quorums::of(guardians.len() + 1).recovers_by_count();
        let gate_time = if may_wait { STRAGGLER_WAIT } else { Duration::ZERO };
        let until = now + gate_time + WAIT;
        self.rounds = (!self.silent.is_empty()).then(|| Rounds {
            since: now,
            until,
            interval: if relays::are_used(config) { ASK_INTERVAL_RELAYED } else { ASK_INTERVAL },
            ask_at: now,
            overdue_at: (self.started_at + gate_time + config.patience).max(now + 2 * ASK_INTERVAL),
            must_wait: !(self.is_vouched_for || config.disks_are_never_restored),
        });
    }

    pub fn note_answer(&mut self, host: HostId, is_by_guardian: bool) {
        self.uncompared.remove(&host);
        if is_by_guardian {
            self.asked.remove(&host);
        } else {
            self.detours.extend(self.silent.take(&host));
            self.returned.remove(&host);
        }
        self.rounds.take_if(|_| self.uncompared.is_empty());
    }

    pub fn uncompared(&self) -> &BTreeSet<HostId> {
        &self.uncompared
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.asked.remove(&peer);
    }

    pub fn is_waiting(&self) -> bool {
        self.rounds.as_ref().is_some_and(|it| it.must_wait)
    }

    /// The hosts to ask now, if a round is due, and since when they have been awaited.
    pub fn take_round(&mut self, now: Time, map: &Placement) -> Option<(BTreeSet<HostId>, Time)> {
        let mut rounds = self.rounds.take_if(|it| it.ask_at <= now)?;
        self.uncompared.retain(|&it| map.state(it) != Some(State::Removed));
        if rounds.must_wait && now >= rounds.until {
            let silent = Vec::from_iter(self.uncompared.iter().take(16));
            tracing::warn!(?silent, "opens without having compared its log with these hosts'");
            rounds.must_wait = false;
        }
        match now < rounds.until {
            true => self.asked.extend(&self.uncompared),
            false => self.asked.clear(),
        }
        rounds.ask_at = match rounds.must_wait {
            true => (now + rounds.interval).min(rounds.until),
            false => now + ASK_INTERVAL_OPEN,
        };
        let since = rounds.since;
        self.rounds = (!self.uncompared.is_empty()).then_some(rounds);
        Some((self.uncompared.clone(), since))
    }

    /// Whether the guardians of those that are still silent should be asked too.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.rounds.as_ref().is_some_and(|it| it.overdue_at <= now)
    }

    /// A host through which this round's questions go too, since only the direct link may be cut, and whose they are.
    /// While this host waits it is one in turn, or the questions would take the processors from hosts that are starting.
    pub fn next_detour(&mut self, now: Time) -> Option<(HostId, Vec<HostId>)> {
        let rounds = self.rounds.as_ref().filter(|it| now > it.since)?;
        let detour = self.detours.pop_front()?;
        self.detours.push_back(detour);
        self.detours_taken += 1;
        let count = if rounds.must_wait { 1 } else { self.uncompared.len() };
        let first = self.detours_taken.checked_rem(self.uncompared.len())?;
        Some((detour, self.uncompared.iter().cycle().skip(first).take(count).copied().collect()))
    }

    /// The hosts to ask now because they are back. There is a link to each.
    pub fn take_returned(&mut self) -> BTreeSet<HostId> {
        self.asked.extend(&self.returned);
        mem::take(&mut self.returned)
    }

    pub fn is_idle(&self) -> bool {
        self.rounds.is_none() && self.returned.is_empty()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.rounds.as_ref().map(|it| it.ask_at)
    }
}
