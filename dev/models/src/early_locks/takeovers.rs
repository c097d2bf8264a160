//! What follows an election: the hot host leads again in a later term, or a standby takes its store over.
//!
//! The host does not know of the election at once, and goes on passing its lock on. When it leads again it sends the
//! entries that were lost, whose decisions are then void. A standby replays the elected log, checkpoints included.

use stateright::{Model, Property};

use crate::broken_property;

const SERIAL: &str = "the commits form one chain of the hot key's values";
const SHOWN: &str = "no owner is told of a commit that is lost";

const PLANS: usize = 3;
const STANDBY: usize = PLANS;
const ELECTIONS: u8 = 2;

/// The hot key holds the list of all who have written it.
type Value = Vec<usize>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A plan takes no lock early from one of an earlier term.
    PassesWithinTerm,
    /// A checkpoint copies only what has committed.
    CheckpointHoldsCommits,
    /// A taker's decision is appended behind that of the writer ahead.
    TakerFollows,
}

#[derive(Clone, Copy, Debug)]
struct Takeovers {
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Its handler runs, and passes the lock on.
    Call(usize),
    Decide(usize),
    Stop(usize),
    /// The host finds its decision forced, void or not.
    End(usize),
    Checkpoint,
    Send,
    Force,
    /// The new leader has so many entries.
    Elect(usize),
    LeadAgain,
    TakeOver,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    log: Vec<Entry>,
    forced: usize,
    term: u8,
    /// What the host has appended and its group lacks, and the term that it takes itself to lead.
    unsent: Vec<Entry>,
    host_term: u8,
    plans: [Plan; PLANS],
    committed: Value,
    passed: Vec<usize>,
    has_checkpointed: bool,
    /// The value that the standby has replaced.
    standby_saw: Option<Value>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
enum Entry {
    Decision { plan: usize, is_void: bool },
    Chunk(Value),
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Plan {
    fate: Fate,
    term: u8,
    saw: Value,
    ahead: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Fate {
    #[default]
    Unborn,
    Open,
    Decided,
    Committed,
    Aborted,
}

impl State {
    fn left_by(&self, plan: usize) -> Value {
        [&self.plans[plan].saw[..], &[plan]].concat()
    }

    fn latest(&self) -> Value {
        self.passed.last().map_or(self.committed.clone(), |&it| self.left_by(it))
    }

    /// Its write goes, and so do those that came after it. Of their plans, those abort that still can.
    fn withdraw(&mut self, plan: usize) {
        self.plans[plan].fate = Fate::Aborted;
        let at = self.passed.iter().position(|&it| it == plan).unwrap_or(self.passed.len());
        for taker in self.passed.split_off(at) {
            if self.plans[taker].fate == Fate::Open {
                self.plans[taker].fate = Fate::Aborted;
            }
        }
    }

    fn take(&mut self, model: &Takeovers, step: Step) -> Option<()> {
        let (keeps, leads) = (|rule| model.without != Some(rule), self.host_term == self.term);
        match step {
            Step::Call(plan) if self.plans[plan].fate == Fate::Unborn => {
                let (ahead, term) = (self.passed.last().copied(), self.host_term);
                let is_of_its_term = ahead.is_none_or(|it| self.plans[it].term == term);
                let serves = self.standby_saw.is_none() || !leads;
                (serves && (is_of_its_term || !keeps(Rule::PassesWithinTerm))).then_some(())?;
                self.plans[plan] = Plan { fate: Fate::Open, term, saw: self.latest(), ahead };
                self.passed.push(plan);
            }
            Step::Decide(plan) if self.plans[plan].fate == Fate::Open => {
                let is_behind =
                    self.plans[plan].ahead.is_none_or(|it| self.plans[it].fate != Fate::Open);
                (is_behind || !keeps(Rule::TakerFollows)).then_some(())?;
                self.plans[plan].fate = Fate::Decided;
                self.unsent.push(Entry::Decision { plan, is_void: false });
            }
            Step::Stop(plan) if self.plans[plan].fate == Fate::Open => self.withdraw(plan),
            Step::End(plan) if leads && self.plans[plan].fate == Fate::Decided => {
                let is_forced =
                    |is_void| self.log[..self.forced].contains(&Entry::Decision { plan, is_void });
                if is_forced(true) {
                    self.withdraw(plan);
                } else {
                    (is_forced(false) && self.passed.first() == Some(&plan)).then_some(())?;
                    self.passed.remove(0);
                    (self.plans[plan].fate, self.committed) = (Fate::Committed, self.left_by(plan));
                }
            }
            Step::Checkpoint if !self.has_checkpointed => {
                self.has_checkpointed = true;
                let is_careful = keeps(Rule::CheckpointHoldsCommits);
                let value = if is_careful { self.committed.clone() } else { self.latest() };
                self.unsent.push(Entry::Chunk(value));
            }
            Step::Send if leads && !self.unsent.is_empty() => {
                let mut entry = self.unsent.remove(0);
                if let Entry::Decision { plan, is_void } = &mut entry {
                    *is_void = self.plans[*plan].term != self.term;
                }
                self.log.push(entry);
            }
            Step::Force if leads && self.forced < self.log.len() => self.forced += 1,
            Step::Elect(length) if (self.forced..=self.log.len()).contains(&length) => {
                (self.term < ELECTIONS && self.standby_saw.is_none()).then_some(())?;
                self.unsent.splice(..0, self.log.split_off(length));
                (self.forced, self.term) = (length, self.term + 1);
            }
            Step::LeadAgain if !leads => self.host_term = self.term,
            // A guardian answers the claim once it has ended the host's term.
            Step::TakeOver if !leads && self.standby_saw.is_none() => {
                let chunk = self.log.iter().find_map(|entry| match entry {
                    Entry::Chunk(value) => Some(value.clone()),
                    Entry::Decision { .. } => None,
                });
                // Redo is in the order in which the handlers ran, and wins over a chunk.
                let redo = self.commits().map(|it| self.left_by(it)).max_by_key(Vec::len);
                self.standby_saw = Some(redo.or(chunk).unwrap_or_default());
            }
            _ => return None,
        }
        Some(())
    }

    /// The plans whose decisions are forced, and count.
    fn commits(&self) -> impl Iterator<Item = usize> {
        self.log[..self.forced].iter().filter_map(|entry| match *entry {
            Entry::Decision { plan, is_void: false } => Some(plan),
            _ => None,
        })
    }

    fn commits_form_a_chain(&self) -> bool {
        let standby = self.standby_saw.iter().map(|saw| [&saw[..], &[STANDBY]].concat());
        let mut values = Vec::from_iter(self.commits().map(|it| self.left_by(it)).chain(standby));
        values.sort_by_key(Vec::len);
        let earlier = [&Vec::new()].into_iter().chain(&values).cloned().collect::<Vec<_>>();
        values.iter().zip(earlier).all(|(value, earlier)| value[..value.len() - 1] == earlier)
    }
}

impl Model for Takeovers {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend((0..PLANS).flat_map(|it| [Call, Decide, Stop, End].map(|step| step(it))));
        actions.extend((0..=state.log.len()).map(Elect));
        actions.extend([Checkpoint, Send, Force, LeadAgain, TakeOver]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SERIAL, |_, it: &State| it.commits_form_a_chain()),
            Property::always(SHOWN, |_, it: &State| {
                let mut told = (0..PLANS).filter(|&plan| it.plans[plan].fate == Fate::Committed);
                told.all(|plan| it.commits().any(|it| it == plan))
            }),
            Property::sometimes("a standby finds a taker's write", |_, it: &State| {
                let has_taker = it.commits().any(|plan| it.plans[plan].ahead.is_some());
                has_taker && it.standby_saw.is_some()
            }),
        ]
    }
}

#[test]
fn a_store_with_standbys_may_pass_its_locks_on() {
    assert_eq!(broken_property(Takeovers { without: None }), None);
}

#[test]
fn an_election_needs_three_rules() {
    for rule in [Rule::PassesWithinTerm, Rule::CheckpointHoldsCommits, Rule::TakerFollows] {
        assert_eq!(broken_property(Takeovers { without: Some(rule) }), Some(SERIAL), "{rule:?}");
    }
}
