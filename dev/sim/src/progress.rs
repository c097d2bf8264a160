//! The judges of progress: who is owed an answer by when, and whether all has come to rest.

use std::time::Duration;

use amalgam_core::{Host, Time, replica::Standing};
use amalgam_wire::{
    HostId, Outcome, TxnId,
    record::{LedgerImage, NewsRow},
    replica::Position,
};
use prost::{Message, encoding::encoded_len_varint};

use crate::{
    actors::Role,
    dice::ms,
    truth::require,
    world::{Process, ProcessId, Soundness, World},
};

pub const DECISION_TIME_MAX: Duration = ms(5000);
pub const LOOK_INTERVAL: Duration = ms(100);
/// More than a small ledger waits for its save.
const SAVE_PAUSE: Duration = ms(1500);
/// The save that was due, the trim that follows it, and the save that the trim calls for.
const SAVES_TO_REST: u32 = 3;
/// For some time after the last transaction, hosts log that they release redo and forget outcomes.
const PAUSES_TO_REST_MAX: u32 = 20;

#[derive(Default)]
struct LogState {
    ends: Vec<Position>,
    cleanings: u64,
}

fn cleanings(daemon: &mut Host) -> u64 {
    daemon.outbox().counter("cleanings")
}

/// How many sound replicas of a group it takes to meet every majority.
pub fn gate_quorum(replicas: usize) -> usize {
    replicas.div_ceil(2)
}

/// The least that the news in a host's ledgers takes when saved, which is with short numbers.
fn news_bytes(daemon: &Host) -> u64 {
    saved_news(daemon, |row| 8 + 2 * row.dead.len())
}

/// What its numbers take beyond that. A term may begin them at twelve digits.
fn long_numbers_bytes(daemon: &Host) -> u64 {
    saved_news(daemon, |row| {
        row.dead.iter().map(|&it| encoded_len_varint(it).saturating_sub(2)).sum()
    })
}

/// A learner whose move was abandoned never hears that its last entries have committed. They are live until it is dropped.
fn learners_bytes(daemon: &Host) -> u64 {
    let learners = daemon.replicas().reports().into_iter().filter(|it| it.is_apprentice);
    learners.map(|it| it.unapplied_bytes).sum()
}

/// It is cut into many small frames, which add up to a quarter.
fn saved_news(daemon: &Host, bytes_of: impl Fn(&NewsRow) -> usize) -> u64 {
    let groups = daemon.replicas().reports().into_iter().map(|report| report.roster.group);
    let ledgers = groups.filter_map(|group| daemon.replicas().ledger(group));
    let rows = ledgers.flat_map(|ledger| ledger.news().rows());
    rows.map(|row| bytes_of(&row) as u64).sum::<u64>() * 5 / 4
}

/// What the outcomes take that a host's ledgers must remember. A log at rest holds its last two saves.
fn outcomes_bytes(daemon: &Host) -> u64 {
    let groups = daemon.replicas().reports().into_iter().map(|report| report.roster.group);
    let ledgers = groups.filter_map(|group| daemon.replicas().ledger(group));
    let terms =
        ledgers.flat_map(|it| LedgerImage::decode(it.encode()).expect("it is one").committed);
    2 * terms.map(|term| term.encoded_len() as u64).sum::<u64>()
}

impl World {
    /// Runs until nobody has anything left to do or to hold.
    pub fn expect_rest(&mut self, within: Duration) {
        self.await_rest(within);
        self.truth.spares_tokens = false;
    }

    fn await_rest(&mut self, within: Duration) {
        let (halfway, mut limit) = (self.now() + within / 2, self.now() + within);
        let limit_max = limit + self.longest_readback();
        loop {
            // Otherwise bad luck with its own transport could keep an errand from ever committing.
            self.truth.spares_tokens = self.now() >= halfway;
            let cleanings = self.cleanings();
            self.run_until(self.now() + LOOK_INTERVAL);
            self.judge_timeliness();
            self.vouch_if_asked();
            if self.makes_up_for_slow_readbacks() {
                limit = limit_max.min(limit + LOOK_INTERVAL);
            }
            let cleans =
                (self.cleanings() != cleanings).then(|| "a log is still being cleaned".into());
            let (unrest, limit) = match (self.unrest(), cleans) {
                (Some(unrest), _) => (unrest, limit),
                // A trim comes between two saves.
                (None, Some(cleans)) => (cleans, limit + 2 * self.longest_pause_for_news()),
                (None, None) => return,
            };
            if self.now() >= limit || self.truth.violation().is_some() {
                let unrest =
                    if self.is_any_excused() { self.unrest_beside_ruins() } else { Some(unrest) };
                let Some(unrest) = unrest else { return };
                return require!(self.truth, false, Rest, "after {within:?}, {unrest}");
            }
        }
    }

    /// A log that seems at rest may only be waiting for its next save. This runs until none has been cleaned for
    /// longer than that wait, and then judges the disks' sizes.
    pub fn expect_cleaning_to_end(&mut self) {
        if self.is_any_excused() {
            return;
        }
        let quiet = SAVE_PAUSE + self.longest_pause_for_news();
        let (mut before, mut spells) = (self.log_states(), vec![0; self.machines.len()]);
        for _ in 0..PAUSES_TO_REST_MAX {
            self.run_until(self.now() + quiet);
            let after = self.log_states();
            let mut has_cleaned = false;
            for (id, (old, new)) in before.iter().zip(&after).enumerate() {
                let (is_idle, is_cleaned) = (old.ends == new.ends, old.cleanings != new.cleanings);
                has_cleaned |= is_cleaned;
                spells[id] = if is_idle { spells[id] + u32::from(is_cleaned) } else { 0 };
                let (host, ends) = (self.machines[id].host, spells[id] <= SAVES_TO_REST);
                require!(self.truth, ends, Rest, "host {host} cleans its idle log again and again");
            }
            if !has_cleaned || self.truth.violation().is_some() {
                return self.expect_rest(DECISION_TIME_MAX);
            }
            self.count("sim_cleanings_resumed", 1);
            before = after;
        }
        require!(self.truth, false, Rest, "the logs of an idle fleet keep growing");
    }

    fn log_states(&mut self) -> Vec<LogState> {
        let state = |host: &mut Host| LogState {
            ends: host.replicas().reports().iter().map(|it| it.last).collect(),
            cleanings: cleanings(host),
        };
        let daemons = self.machines.iter_mut().map(|machine| machine.daemon.as_mut());
        daemons.map(|daemon| daemon.map(|it| state(&mut it.host)).unwrap_or_default()).collect()
    }

    /// A storm that delays each read of a readback may leave logs of any length, since nothing is cleaned
    /// before it is read. So the time that a disk then takes to read such a log is not the host's.
    fn makes_up_for_slow_readbacks(&self) -> bool {
        let mut daemons = self.machines.iter().filter_map(|machine| machine.daemon.as_ref());
        !self.mix.weather.fetch_delay.is_zero() && daemons.any(|it| it.awaits_readback())
    }

    /// A save waits a quarter of a second for each segment that it fills, and a large fleet's news fills some.
    fn longest_pause_for_news(&self) -> Duration {
        let daemons = self.machines.iter().filter_map(|machine| machine.daemon.as_ref());
        let bytes = daemons.map(|daemon| news_bytes(&daemon.host)).max().unwrap_or(0);
        ms(250) * (bytes / u64::from(self.mix.config.segment_bytes)) as u32
    }

    /// What a disk may take to read the longest log once. A read takes four forces' time at most.
    fn longest_readback(&self) -> Duration {
        let bytes = self.machines.iter().map(|machine| machine.disk.used_bytes()).max();
        let segments = bytes.unwrap_or_default() / u64::from(self.mix.config.segment_bytes);
        self.mix.speeds.fsync * 4 * segments as u32
    }

    /// Runs until no replica of a living host's group holds redo for another.
    pub fn expect_release(&mut self, within: Duration) {
        let limit = self.now() + within;
        while let Some((host, group)) = self.holder_of_redo().filter(|_| !self.is_any_excused()) {
            if self.now() >= limit || self.truth.violation().is_some() {
                return require!(
                    self.truth,
                    false,
                    Rest,
                    "host {host} holds redo in group {group}"
                );
            }
            self.run_until(self.now() + 10 * LOOK_INTERVAL);
        }
    }

    fn holder_of_redo(&self) -> Option<(HostId, HostId)> {
        self.hosts().find_map(|host| {
            let replicas = self.machine_of(host).daemon.as_ref()?.host.replicas();
            let holds = |&group: &HostId| {
                let mut ledger =
                    replicas.ledger(group).into_iter().filter(|_| !self.is_removed(group));
                // A removed host may run on and ask, so its parts stay for as long as their outcomes do.
                ledger.any(|ledger| {
                    ledger.held().iter().any(|part| {
                        !self.is_removed(part.host)
                            || ledger.outcome(part.txn) == Outcome::Forgotten
                    })
                })
            };
            // A learner whose move was abandoned hears no more, and is dropped whole much later.
            let seated = replicas.reports().into_iter().filter(|report| !report.is_apprentice);
            Some((host, seated.map(|report| report.roster.group).find(holds)?))
        })
    }

    fn cleanings(&mut self) -> u64 {
        let daemons = self.machines.iter_mut().filter_map(|machine| machine.daemon.as_mut());
        daemons.map(|daemon| cleanings(&mut daemon.host)).sum()
    }

    fn unrest(&self) -> Option<String> {
        let host_unrest = |host| {
            let machine = self.machine_of(host);
            let Some(daemon) = &machine.daemon else { return Some("is down".into()) };
            let status = daemon.host.status();
            // Known issue: journal/bugs/idle-log-keeps-the-spares-of-a-shortage.md
            let spares = machine.quota_bytes.map_or(0, |_| {
                let uncounted = long_numbers_bytes(&daemon.host);
                daemon.host.replicas().surplus_spare_bytes().min(3 * uncounted)
            });
            let excess = || {
                let allowed = self.disk_bytes_max(&daemon.host) + 3 * learners_bytes(&daemon.host);
                machine.disk.used_bytes().saturating_sub(allowed + spares)
            };
            if !status.open {
                Some(format!("is not open: {}", status.standing))
            } else if !daemon.host.replicas().is_caught_up() {
                Some("has not caught up".into())
            } else if excess() > 0 && excess() > outcomes_bytes(&daemon.host) {
                Some(format!("keeps {} bytes on its disk", machine.disk.used_bytes()))
            } else {
                daemon.host.leftovers().pop().map(|leftover| format!("holds {leftover}"))
            }
        };
        let process_unrest = |(id, process): (usize, &Process)| {
            let host = self.machines[process.machine].host;
            let unrest = match &process.actor {
                _ if self.current[host as usize] != process.machine || self.is_removed(host) => {
                    None
                }
                Some(actor) if process.is_connected() => actor.unfinished(),
                _ => Some("is not connected".into()),
            };
            Some(format!("{}#{id} on host {host} {}", process.role.name(), unrest?))
        };
        self.hosts()
            .find_map(|host| Some(format!("host {host} {}", host_unrest(host)?)))
            .or_else(|| self.processes.iter().enumerate().find_map(process_unrest))
            .or_else(|| self.fleet_unrest())
            .or_else(|| self.service_unrest())
    }

    /// A group that never opens keeps its transactions' locks, and the stores that must fence at it may stay
    /// closed. But every other host must open, and its owners must hear how their transactions ended.
    fn unrest_beside_ruins(&self) -> Option<String> {
        self.hosts().filter(|&host| !self.is_excused(host)).find_map(|host| {
            let machine = self.machine_of(host);
            let Some(daemon) = &machine.daemon else { return Some(format!("host {host} is down")) };
            let status = daemon.host.status();
            if !status.open {
                return Some(format!("host {host} is not open: {}", status.standing));
            }
            machine.processes.iter().find_map(|&id| {
                let Process { role: Role::Owner, actor, .. } = &self.processes[id] else {
                    return None;
                };
                let actor = actor.as_ref().filter(|it| it.is_in_transaction())?;
                Some(format!("owner#{id} on host {host} {}", actor.unfinished()?))
            })
        })
    }

    /// A disk may hold a few times what its servers' records take, but no more however old it is.
    pub fn disk_bytes_max(&self, daemon: &Host) -> u64 {
        let groups = daemon.replicas().reports().into_iter().map(|report| report.roster.group);
        let ledgers = groups.filter_map(|group| daemon.replicas().ledger(group));
        let live = ledgers.map(|ledger| {
            let streams = ledger.streams().values();
            let records: u64 = streams.map(|it| it.bytes + 64 * (it.next - it.tail)).sum();
            // Saved ledgers are live too, and a host that is away lets milestones pile up in them.
            records
                + 32 * ledger.decisions().milestones().len() as u64
                + ledger.watermarks().bytes() as u64
        });
        // So is the roster of every group that has changed.
        let changed = (0..self.mix.hosts()).filter(|&group| daemon.replicas().epoch(group) > 0);
        // The slack covers the promises and the empty ledgers of the first few replicas only.
        let more_replicas = daemon.replicas().reports().len().saturating_sub(8);
        // A copy that was set aside stays until an operator discards it.
        let aside: u64 = daemon.replicas().copies_aside().iter().map(|copy| copy.bytes).sum();
        let live = live.sum::<u64>() + news_bytes(daemon);
        3 * (live + aside + 128 * changed.count() as u64 + 256 * more_replicas as u64)
            + 16 * u64::from(self.mix.config.segment_bytes)
    }

    /// Once no fault strikes anywhere, the time also counts that replicas spend at their gates.
    pub fn judge_timeliness(&self) {
        let (now, steady_since) = (self.now(), self.nemesis.struck_at);
        for (id, host, txn, since) in self.awaited_ends() {
            let is_late = self.released_at(host, txn).is_some_and(|released| {
                now.since(released.max(since).max(steady_since)) > DECISION_TIME_MAX
            });
            require!(
                self.truth,
                !(is_late && self.is_owed_the_end(host, txn)),
                DecidedInTime,
                "{}#{id} on host {host} still waits for the end of {txn}",
                self.processes[id].role.name()
            );
        }
        // No cut excuses a cycle. One that stops a member's own calls must abort that member.
        let is_sound = |host| self.is_awake(host) && !self.is_excused(host);
        self.truth.judge_cycles(|process, waiter, _| {
            let Process { machine, paused_until, .. } = self.processes[process];
            // A server that is paused on an old copy cannot hear that its waits have ended.
            let is_deaf = paused_until > now && !self.current.contains(&machine);
            let is_owed = is_sound(self.machines[machine].host) && is_sound(waiter.birth);
            (is_owed && !is_deaf).then_some(steady_since)
        });
    }

    /// Who waits on which host for the end of which transaction, and since when.
    pub fn awaited_ends(&self) -> Vec<(ProcessId, HostId, TxnId, Time)> {
        // One that wakes at this very instant has not yet read what it was sent.
        let awake =
            self.processes.iter().enumerate().filter(|(_, it)| it.paused_until < self.now());
        let ends = awake.flat_map(|(id, process)| {
            let host = self.machines[process.machine].host;
            let awaited = process.actor.iter().flat_map(|actor| actor.awaited());
            awaited.map(move |(txn, since)| (id, host, txn, since))
        });
        ends.collect()
    }

    /// Since when the transaction's end has been up to the hosts alone. A lost birth host has no time.
    pub fn released_at(&self, host: HostId, txn: TxnId) -> Option<Time> {
        self.truth.released_at(txn).or_else(|| (!self.reaches_root(host, txn)).then_some(Time(0)))
    }

    pub fn is_owed_the_end(&self, host: HostId, txn: TxnId) -> bool {
        !self.is_excused(host)
            && !self.is_excused(txn.birth)
            && self.reaches_majority(host, txn.birth)
    }

    /// A roster that only lost hosts know is not yet in force: to the others, its handover may never have
    /// been committed. They need a majority of the roster that they do know to find out.
    fn reaches_majority(&self, host: HostId, ward: HostId) -> bool {
        let latest = self.members(ward);
        let askable = || latest.iter().chain([&host]).filter(|&&it| self.are_in_touch(host, it));
        let is_near = |&other: &HostId| askable().any(|&it| self.are_in_touch(it, other));
        let roster_at = |host| self.machine_of(host).daemon.as_ref()?.host.replicas().roster(ward);
        let known = (0..self.mix.hosts()).filter(is_near).filter_map(roster_at);
        let known = known.max_by_key(|roster| roster.epoch);
        self.reaches_majority_of(host, ward, &latest)
            && known.is_none_or(|known| self.reaches_majority_of(host, ward, &known.members))
    }

    /// How many of a group's replicas are owed a decision. Five take four:
    /// journal/bugs/three-of-five-replicas-wait.md.
    pub fn quorum(&self, replicas: usize) -> usize {
        if replicas == 5 { 4 } else { replicas / 2 + 1 }
    }

    /// Whether `host` is in touch with a majority of these replicas, and they with each other.
    fn reaches_majority_of(&self, host: HostId, ward: HostId, group: &[HostId]) -> bool {
        // With an odd number of replicas, the gate needs the word of more than a majority.
        let is_sound = |host| self.machine_of(host).soundness == Soundness::Sound;
        let may_vote = |&replica: &HostId| {
            let daemon = self.machine_of(replica).daemon.as_ref();
            let heard = group.iter().filter(|&&it| self.are_in_touch(replica, it) && is_sound(it));
            group.len() == 1
                || group.len().is_multiple_of(2)
                || heard.count() > gate_quorum(group.len())
                || daemon.is_some_and(|daemon| daemon.host.replicas().has_passed_gates())
        };
        let near = group.iter().copied().filter(|&replica| self.are_in_touch(host, replica));
        let near: Vec<_> = if self.mix.config.disks_are_never_restored {
            near.filter(may_vote).filter(|&it| !self.awaits_rebuilding(it, ward)).collect()
        } else {
            let kept_at_gate = self.kept_at_gate(ward, group);
            near.filter(|it| !kept_at_gate.contains(it)).collect()
        };
        (0..1_u32 << near.len()).any(|subset| {
            let some = || (0..).zip(&near).filter(move |(bit, _)| subset >> bit & 1 == 1);
            some().count() >= self.quorum(group.len())
                && some().all(|(_, &one)| some().all(|(_, &other)| self.are_in_touch(one, other)))
        })
    }

    /// Whether a replica has lost its disk, and can hear neither all the others nor enough that have
    /// passed the gate. Those that it can hear may have old disks, so it must not vote.
    fn awaits_rebuilding(&self, replica: HostId, ward: HostId) -> bool {
        let standing = |host| {
            let reports = self.machine_of(host).daemon.as_ref()?.host.replicas().reports();
            Some(reports.into_iter().find(|it| it.roster.group == ward)?.standing)
        };
        let group = self.members(ward);
        let others = || group.iter().copied().filter(|&it| it != replica && !self.is_removed(it));
        let vouches = |&other: &HostId| {
            self.are_in_touch(replica, other)
                && !matches!(standing(other), Some(Standing::AtGate | Standing::Rebuilding))
        };
        standing(replica) == Some(Standing::Rebuilding)
            && self.machine_of(replica).soundness != Soundness::Sound
            && others().any(|other| !self.are_in_touch(replica, other))
            && (others().filter(vouches).count() < gate_quorum(group.len())
                || self.doubts_vouchers(replica, group.len()))
    }

    /// A transaction that is still running outlives a cut link that none of its calls took.
    fn reaches_root(&self, mut host: HostId, txn: TxnId) -> bool {
        for _ in 0..self.mix.hosts() {
            if self.are_in_touch(host, txn.birth) {
                return true;
            }
            let daemon = self.machine_of(host).daemon.as_ref();
            match daemon.and_then(|it| it.host.superior(txn)) {
                Some(superior) if self.are_in_touch(host, superior) => host = superior,
                _ => break,
            }
        }
        false
    }

    pub fn are_in_touch(&self, one: HostId, other: HostId) -> bool {
        self.is_awake(one) && self.is_awake(other) && self.network.joins(self.now(), one, other)
    }

    fn is_awake(&self, host: HostId) -> bool {
        self.machine_of(host).daemon.as_ref().is_some_and(|it| it.paused_until <= self.now())
    }
}
