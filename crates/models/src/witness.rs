//! A vote that asks nobody: early force and witnesses, against a successor that starts meanwhile.
//!
//! Our transaction locks `x` on a host, then reads `y` elsewhere, and commits. At any moment the
//! host may get a successor, while the old copy runs on. A rival then writes `x` at the successor,
//! and `y`. Whatever a guardian says is heard at once, which loses nothing, since nobody has to act
//! on it at once.

use stateright::{Model, Property};

use crate::broken_property;

const SERIAL: &str = "it sees all of the rival, or nothing";
const FRESH: &str = "it sees a rival that committed before it began";
const DURABLE: &str = "the successor has what it wrote";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// An early force is proof only for locks that a successor takes again.
    ReadLocksNeedWitnesses,
    /// Witnesses are asked only when every lock has been taken, on every host.
    AskAfterLastLock,
    /// They are half of the guardians, rounded up.
    EnoughWitnesses,
    /// A guardian that knows the successor does not vouch for the old copy.
    WitnessesRefuse,
    VoteAfterForce,
}

/// What it does on the host.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Reads,
    Updates,
    /// It reads `x`, and writes something else.
    ReadsAndWrites,
}

#[derive(Clone, Copy, Debug)]
struct Witnesses {
    replicas: usize,
    work: Work,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Guardian {
    has_record: bool,
    knows_successor: bool,
    has_vouched: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    guardians: Vec<Guardian>,
    /// Whether the rival had committed, when `x` was read at the old copy. It never shows there.
    x_was_stale: Option<bool>,
    y_was_new: Option<bool>,
    committed: bool,
    /// The successor has copied the record, and so holds the locks of what it writes.
    successor_has_record: bool,
    rival_committed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    LockX,
    ReadY,
    /// The early force reaches this guardian.
    Append(usize),
    Witness(usize),
    Commit,
    /// The successor hears this guardian at its gate.
    Knock(usize),
    RivalCommits,
}

impl State {
    fn count(&self, by: fn(&Guardian) -> bool) -> usize {
        self.guardians.iter().filter(|guardian| by(guardian)).count()
    }
}

impl Witnesses {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.replicas / 2 + 1
    }

    fn successor_is_open(&self, state: &State) -> bool {
        let needed = (self.replicas - self.majority() + 1).min(self.replicas - 1);
        state.count(|it| it.knows_successor) >= needed
    }

    fn may_commit(&self, state: &State) -> bool {
        let is_forced = 1 + state.count(|it| it.has_record) >= self.majority();
        let witnesses = match self.work {
            Work::Updates => 0,
            Work::ReadsAndWrites if !self.keeps(Rule::ReadLocksNeedWitnesses) => 0,
            _ => (self.replicas - 1).div_ceil(2) - usize::from(!self.keeps(Rule::EnoughWitnesses)),
        };
        state.y_was_new.is_some()
            && (is_forced || self.work == Work::Reads || !self.keeps(Rule::VoteAfterForce))
            && state.count(|it| it.has_vouched) >= witnesses
    }

    /// The rival needs both locks, and ours are held until we commit.
    fn rival_must_wait(&self, state: &State) -> bool {
        let holds_x = self.work == Work::Updates && state.successor_has_record;
        !state.committed && (holds_x || state.y_was_new.is_some())
    }
}

impl Model for Witnesses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { guardians: vec![Guardian::default(); self.replicas - 1], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([LockX, ReadY, Commit, RivalCommits]);
        actions.extend((0..self.replicas - 1).flat_map(|at| [Append(at), Witness(at), Knock(at)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let (has_x, has_y) = (state.x_was_stale.is_some(), state.y_was_new.is_some());
        let is_ignorant = |at: usize| !state.guardians[at].knows_successor;
        match step {
            Step::LockX if !has_x => next.x_was_stale = Some(state.rival_committed),
            Step::ReadY if has_x && !has_y => next.y_was_new = Some(state.rival_committed),
            Step::Append(at) if has_x && self.work != Work::Reads && is_ignorant(at) => {
                next.guardians[at].has_record = true;
            }
            Step::Witness(at) if has_y || has_x && !self.keeps(Rule::AskAfterLastLock) => {
                next.guardians[at].has_vouched |=
                    is_ignorant(at) || !self.keeps(Rule::WitnessesRefuse);
            }
            Step::Commit if self.may_commit(state) => next.committed = true,
            Step::Knock(at) if !self.successor_is_open(state) => {
                next.guardians[at].knows_successor = true;
                next.successor_has_record |= state.guardians[at].has_record;
            }
            Step::RivalCommits if self.successor_is_open(state) && !self.rival_must_wait(state) => {
                next.rival_committed = true;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SERIAL, |_, it: &State| !it.committed || it.y_was_new == Some(false)),
            Property::always(FRESH, |_, it: &State| !it.committed || it.x_was_stale == Some(false)),
            Property::always(DURABLE, |model: &Self, it: &State| {
                let is_owed = it.committed && model.work != Work::Reads;
                !(is_owed && model.successor_is_open(it)) || it.successor_has_record
            }),
            Property::sometimes("both commit", |_, it: &State| it.committed && it.rival_committed),
        ]
    }
}

#[test]
fn an_old_copy_commits_nothing_stale_and_loses_nothing() {
    for replicas in 2..=6 {
        for work in [Work::Reads, Work::Updates, Work::ReadsAndWrites] {
            assert_eq!(broken_property(Witnesses { replicas, work, without: None }), None);
        }
    }
}

#[test]
fn every_rule_is_needed() {
    for (rule, work) in [
        (Rule::ReadLocksNeedWitnesses, Work::ReadsAndWrites),
        (Rule::AskAfterLastLock, Work::Reads),
        (Rule::EnoughWitnesses, Work::Reads),
        (Rule::WitnessesRefuse, Work::Reads),
        (Rule::VoteAfterForce, Work::Updates),
    ] {
        for replicas in 2..=4 {
            let model = Witnesses { replicas, work, without: Some(rule) };
            assert!(broken_property(model).is_some(), "{model:?}");
        }
    }
}
