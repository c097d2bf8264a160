//! Changing a group's members twice, while disks are lost and rolled back.
//!
//! Each epoch has fixed members and runs the protocol of the gate's model, so here a gate, and an
//! election with its commit, are single steps. The first guardian leaves, and later comes back in
//! another's place. News of a roster reaches any host at any time, or never, and a host with an
//! empty disk starts from the first roster.

use stateright::{Model, Property};

use crate::broken_property;

const CURRENT: &str = "no majority of an ended epoch acts";
const DURABLE: &str = "every leader has every commit";
const COPIES: &str = "a majority of the present members has every commit, but for bad disks";

const LAST_EPOCH: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A handover is committed by a majority of the old members, not of the new.
    OldMajorityCommits,
    /// Nothing is committed after it in the old epoch.
    HandoverEndsTheLog,
    /// The newcomer has the whole log before it is proposed.
    NewcomerCopiesFirst,
    /// Every replica passes a gate in every epoch.
    GateInEachEpoch,
    /// A member with no replica is a lost disk, unless it has the ticket of its own apprenticeship.
    NoReplicaKnowsNothing,
    /// A lost disk that is rebuilt from a log with a handover is a lost disk in the next epoch too.
    AmnesiaLasts,
    /// No disk is good again while a handover is pending in its log.
    BadWhilePending,
    /// Nor until it knows the present roster, even if that does not name it.
    BadUntilItKnowsTheRoster,
}

/// What may go wrong in one run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Faults {
    /// So many disks are lost, at any time.
    Lost(u8),
    /// So many are lost or rolled back, one at a time.
    InTurn(u8),
}

#[derive(Clone, Copy, Debug)]
struct Handovers {
    replicas: usize,
    faults: Faults,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    /// The latest roster that it knows. If that does not name it, this is its tombstone.
    epoch: u8,
    /// How many commits it holds.
    log: u8,
    is_pending: bool,
    has_passed: bool,
    rebuilding: bool,
    amnesic: bool,
    /// The first epoch that names its apprenticeship.
    ticket: Option<u8>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    hosts: Vec<Host>,
    bad: u8,
    backup: Option<(usize, Host)>,
    faults: u8,
    epoch: u8,
    commits: u8,
    /// The commits before each epoch.
    after: [u8; LAST_EPOCH as usize + 1],
    broken: Option<&'static str>,
}

/// Sets of hosts are bits.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit { by: u8 },
    HandOver { by: u8 },
    Gate { host: usize, hears: u8 },
    Learn { host: usize, epoch: u8 },
    Wipe(usize),
    BackUp(usize),
    RollBack,
}

fn each(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |host| set & 1 << host != 0)
}

impl Handovers {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> u32 {
        self.replicas as u32 / 2 + 1
    }

    /// The spare host takes the place of host 1, and then host 1 that of host 2.
    fn members(&self, epoch: u8) -> u8 {
        let all = (1 << (self.replicas + 1)) - 1;
        all & !(1 << [self.replicas, 1, 2][epoch as usize])
    }

    fn is_member(&self, host: usize, epoch: u8) -> bool {
        self.members(epoch) & 1 << host != 0
    }

    /// The epoch in which all of these are members, and the best of their logs.
    fn meet(&self, state: &State, set: u8) -> Option<(u8, Host)> {
        let hosts = each(set).map(|host| state.hosts[host]);
        let best = hosts.clone().max_by_key(|it| (it.log, it.is_pending))?;
        let agree = hosts.clone().all(|it| it.epoch == best.epoch);
        (agree && set & !self.members(best.epoch) == 0).then_some((best.epoch, best))
    }

    /// A majority elects its best log, which may then write.
    fn elect(&self, state: &mut State, by: u8) -> Option<u8> {
        let (epoch, best) = self.meet(state, by)?;
        let is_stopped = best.is_pending && self.keeps(Rule::HandoverEndsTheLog);
        if is_stopped || each(by).any(|host| !state.hosts[host].has_passed) {
            return None;
        }
        if epoch < state.epoch {
            state.broken = Some(CURRENT);
        } else if best.log < state.commits {
            state.broken = Some(DURABLE);
        }
        each(by).for_each(|host| state.hosts[host].log = best.log);
        Some(epoch)
    }

    fn hand_over(&self, state: &mut State, by: u8) -> Option<()> {
        let epoch = self.elect(state, by).filter(|&epoch| epoch < LAST_EPOCH)?;
        let newcomer = each(self.members(epoch + 1) & !self.members(epoch)).next()?;
        let log = if self.keeps(Rule::NewcomerCopiesFirst) { state.commits } else { 0 };
        state.hosts[newcomer] = Host { epoch, log, ticket: Some(epoch + 1), ..Host::default() };
        let spared = usize::from(!self.keeps(Rule::OldMajorityCommits));
        each(by).skip(spared).for_each(|host| state.hosts[host].is_pending = true);
        state.epoch = epoch + 1;
        state.after[state.epoch as usize] = state.commits;
        Some(())
    }

    fn pass_gate(&self, state: &mut State, host: usize, hears: u8) -> Option<()> {
        let (epoch, best) = self.meet(state, hears | 1 << host)?;
        let is_heard = each(hears).all(|other| other != host && !state.hosts[other].rebuilding);
        if !is_heard || state.hosts[host].has_passed || best.log < state.after[epoch as usize] {
            return None;
        }
        let own = &mut state.hosts[host];
        own.amnesic |= own.rebuilding && best.is_pending && self.keeps(Rule::AmnesiaLasts);
        (own.log, own.is_pending) = (best.log, best.is_pending);
        (own.has_passed, own.rebuilding) = (true, false);
        Some(())
    }

    fn learn(&self, own: Host, host: usize, epoch: u8) -> Host {
        if !self.is_member(host, epoch) {
            return Host { epoch, ..Host::default() };
        }
        let keeps_seat =
            |since| since <= epoch && (since..=epoch).all(|it| self.is_member(host, it));
        let has_replica = self.is_member(host, own.epoch) || own.ticket.is_some_and(keeps_seat);
        Host {
            epoch,
            log: own.log,
            has_passed: own.has_passed && !self.keeps(Rule::GateInEachEpoch),
            rebuilding: own.rebuilding
                || own.amnesic
                || !has_replica && self.keeps(Rule::NoReplicaKnowsNothing),
            ..Host::default()
        }
    }

    fn spoil(&self, state: &mut State, host: usize, disk: Host) -> Option<()> {
        let is_allowed = match self.faults {
            Faults::Lost(count) => state.faults < count,
            Faults::InTurn(count) => state.faults < count && state.bad & !(1 << host) == 0,
        };
        state.hosts[host] = Host { has_passed: false, ..disk };
        state.bad |= 1 << host;
        state.faults += 1;
        is_allowed.then_some(())
    }

    /// What the operator sees before the next disk may fail.
    fn looks_good(&self, state: &State, host: usize) -> bool {
        let own = state.hosts[host];
        if self.is_member(host, own.epoch) {
            own.has_passed && !(own.is_pending && self.keeps(Rule::BadWhilePending))
        } else {
            own.epoch == state.epoch || !self.keeps(Rule::BadUntilItKnowsTheRoster)
        }
    }
}

impl Model for Handovers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let host = |host| Host { has_passed: self.is_member(host, 0), ..Host::default() };
        vec![State { hosts: (0..=self.replicas).map(host).collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        let sets = |size| (0..2u8 << self.replicas).filter(move |set| set.count_ones() == size);
        let heard = self.replicas as u32 - self.majority() + 1;
        actions.extend(
            sets(self.majority()).flat_map(|by| [Step::Commit { by }, Step::HandOver { by }]),
        );
        for host in 0..=self.replicas {
            actions.extend(sets(heard).map(|hears| Step::Gate { host, hears }));
            let news = state.hosts[host].epoch + 1..=state.epoch;
            actions.extend(news.map(|epoch| Step::Learn { host, epoch }));
            match self.faults {
                Faults::Lost(_) => actions.push(Step::Wipe(host)),
                Faults::InTurn(_) => actions.extend([Step::Wipe(host), Step::BackUp(host)]),
            }
        }
        actions.push(Step::RollBack);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let empty = |host| Host { rebuilding: self.is_member(host, 0), ..Host::default() };
        match step {
            Step::Commit { by } => {
                self.elect(&mut next, by)?;
                // One commit is enough to be lost, but a stale majority is wrong at any time.
                if state.commits == 0 {
                    each(by).for_each(|host| next.hosts[host].log = 1);
                    next.commits = 1;
                }
            }
            Step::HandOver { by } => self.hand_over(&mut next, by)?,
            Step::Gate { host, hears } => self.pass_gate(&mut next, host, hears)?,
            Step::Learn { host, epoch } => {
                next.hosts[host] = self.learn(state.hosts[host], host, epoch)
            }
            Step::Wipe(host) => self.spoil(&mut next, host, empty(host))?,
            Step::BackUp(host) if state.backup.is_none() && state.bad & 1 << host == 0 => {
                next.backup = Some((host, state.hosts[host]));
            }
            Step::BackUp(_) => return None,
            Step::RollBack => {
                let (host, disk) = next.backup.take()?;
                self.spoil(&mut next, host, disk)?;
            }
        }
        for host in each(next.bad) {
            next.bad &= !(u8::from(self.looks_good(&next, host)) << host);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CURRENT, |_, it: &State| it.broken != Some(CURRENT)),
            Property::always(DURABLE, |_, it: &State| it.broken != Some(DURABLE)),
            Property::always(COPIES, |model: &Self, it: &State| {
                let holds =
                    |&host: &usize| it.hosts[host].log == it.commits || it.bad & 1 << host != 0;
                each(model.members(it.epoch)).filter(holds).count() >= model.majority() as usize
            }),
            Property::sometimes(
                "all of the last roster pass after a fault",
                |model: &Self, it: &State| {
                    let has_passed = |host: usize| {
                        it.hosts[host].has_passed && it.hosts[host].epoch == LAST_EPOCH
                    };
                    it.faults > 0
                        && it.commits > 0
                        && each(model.members(LAST_EPOCH)).all(has_passed)
                },
            ),
        ]
    }
}

const FAULTS: [Faults; 2] = [Faults::Lost(4), Faults::InTurn(2)];

#[test]
fn members_change_and_no_stale_set_acts() {
    for replicas in 3..=4 {
        for faults in FAULTS {
            assert_eq!(broken_property(Handovers { replicas, faults, without: None }), None);
        }
    }
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for (rule, replicas, faults) in [
        (OldMajorityCommits, 4, Faults::InTurn(1)),
        (HandoverEndsTheLog, 4, Faults::Lost(1)),
        (NewcomerCopiesFirst, 4, Faults::Lost(1)),
        (GateInEachEpoch, 4, Faults::InTurn(2)),
        (NoReplicaKnowsNothing, 4, Faults::Lost(3)),
        (AmnesiaLasts, 4, Faults::Lost(3)),
        (BadWhilePending, 4, Faults::InTurn(2)),
        (BadUntilItKnowsTheRoster, 4, Faults::InTurn(2)),
    ] {
        let model = Handovers { replicas, faults, without: Some(rule) };
        assert!(broken_property(model).is_some(), "{model:?}");
    }
}
