//! A host whose whole group may have been restored compares its log with every other host's before it
//! serves. That is so when most of its replicas have started without proof, as after a reboot.
//!
//! A dead host must not keep it closed, so it waits only a short time. It asks each silent host again
//! when that shows a sign of life. It does not wait at all if the operator rules a restore out.

use std::{collections::BTreeSet, mem, time::Duration};

use amalgam_wire::{HostId, peer::Message, replica::Body};

use crate::{Config, State, Time, replica::Replicas};

const WAIT: Duration = Duration::from_secs(2);
const ASK_INTERVAL: Duration = Duration::from_millis(500);

pub struct RollCall {
    host: HostId,
    /// The replicas of its own group that have started without proof. None once it has begun.
    unproven: Option<BTreeSet<HostId>>,
    is_vouched_for: bool,
    /// The hosts that have not answered, and those of them that a question may be on its way to.
    silent: BTreeSet<HostId>,
    asked: BTreeSet<HostId>,
    /// Those to ask in this turn.
    due: BTreeSet<HostId>,
    /// While it waits: when to ask all again, and when to give up.
    waiting: Option<(Time, Time)>,
}

impl RollCall {
    pub fn new(host: HostId) -> Self {
        let (silent, asked, due) = Default::default();
        Self {
            host,
            unproven: Some([host].into()),
            is_vouched_for: false,
            silent,
            asked,
            due,
            waiting: None,
        }
    }

    pub fn note_marker(&mut self) {
        self.unproven.iter_mut().for_each(|hosts| _ = hosts.remove(&self.host));
    }

    pub fn note_vouched_for(&mut self) {
        self.is_vouched_for = true;
    }

    pub fn note_message(&mut self, from: HostId, message: &Message) {
        if let (Some(unproven), Message::Replica(message)) = (&mut self.unproven, message) {
            let lacks_proof = match &message.body {
                Some(Body::Knock(knock)) => knock.origin.is_none(),
                Some(Body::Holding(holding)) => holding.may_be_old(),
                Some(Body::Rebuilding(_)) => true,
                _ => false,
            };
            unproven.extend((lacks_proof && message.group == self.host).then_some(from));
        } else if self.silent.contains(&from) && !self.asked.contains(&from) {
            self.due.insert(from);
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
        if is_new || 2 * unproven.len() <= guardians.len() + 1 {
            return;
        }
        let is_peer =
            |&it: &HostId| it != self.host && config.placement.state(it) != Some(State::Removed);
        self.silent = (0..config.placement.hosts()).filter(is_peer).collect();
        self.due.clone_from(&self.silent);
        if !(self.silent.is_empty() || self.is_vouched_for || config.disks_are_never_restored) {
            self.waiting = Some((now + ASK_INTERVAL, now + WAIT));
        }
    }

    pub fn note_answer(&mut self, from: HostId) {
        self.silent.remove(&from);
        self.due.remove(&from);
        self.waiting.take_if(|_| self.silent.is_empty());
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.asked.remove(&peer);
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// The hosts to ask now.
    pub fn take_due(&mut self, now: Time) -> BTreeSet<HostId> {
        if self.waiting.take_if(|(_, until)| *until <= now).is_some() {
            let silent = Vec::from_iter(self.silent.iter().take(16));
            tracing::warn!(?silent, "opens without having compared its log with these hosts'");
            self.asked.clear();
        } else if let Some((ask_at, _)) = self.waiting.as_mut().filter(|it| it.0 <= now) {
            *ask_at = now + ASK_INTERVAL;
            self.due.clone_from(&self.silent);
        }
        self.asked.extend(&self.due);
        mem::take(&mut self.due)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.waiting.map(|(ask_at, until)| ask_at.min(until))
    }
}
