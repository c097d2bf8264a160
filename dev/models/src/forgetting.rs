//! Forgetting a commit whose vote was only in memory.
//!
//! One transaction has committed. Its birth host holds the outcome and a copy of a participant's redo,
//! and forgets both once that participant consents. Meanwhile the participant's group may lose its
//! memory, and its machine may be rolled back to before the vote. [`crate::commit`] has plain votes.

use stateright::{Model, Property};

use crate::broken_property;

const FAULTS_MAX: u8 = 3;
const KEPT: &str = "the participant never loses the commit";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A host does not consent while it waits for the outcome.
    NotInDoubt,
    /// Nor while its log has a gap, which may hide a vote.
    NotInGap,
    /// The consent waits until the log is forced.
    ForceFirst,
    /// Then it waits until the guardians confirm that this machine has forgotten nothing.
    ConfirmFirst,
    /// It is dropped if a new term has begun meanwhile.
    SameTerm,
    /// The birth host drops its copy only of redo that is forced.
    ReleaseOnlyForcedRedo,
}

#[derive(Clone, Copy, Debug)]
struct Forgetting {
    without: Option<Rule>,
}

impl Forgetting {
    /// `None` if the rule is kept, and forbids the step.
    fn demand(&self, rule: Rule, is_met: bool) -> Option<()> {
        (is_met || self.without == Some(rule)).then_some(())
    }
}

/// What a log says of the transaction.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Entry {
    Nothing,
    Voted,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Consent {
    is_forced: bool,
    is_of_this_term: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Hosts {
    /// The participant's log in the memory of its group, and on the disks.
    proved: Entry,
    forced: Entry,
    has_gap: bool,
    /// Its machine knows nothing of the transaction, whatever its group has.
    is_rolled_back: bool,
    consent: Option<Consent>,
    has_consented: bool,
    birth_has_redo: bool,
    is_forgotten: bool,
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    AskOutcome,
    Force,
    ReleaseRedo,
    Fence,
    Consent,
    Confirm,
    Forget,
    LoseMemory,
    RollBack,
    NewTerm,
}

impl Hosts {
    fn is_in_doubt(&self) -> bool {
        self.proved == Entry::Voted && !self.is_rolled_back
    }

    fn has_lost_the_commit(&self) -> bool {
        self.proved == Entry::Aborted || self.proved == Entry::Nothing && !self.has_gap
    }

    fn begin_term(&mut self) {
        self.is_rolled_back = false;
        self.consent = self.consent.map(|it| Consent { is_of_this_term: false, ..it });
    }

    /// `None` if this step cannot be taken.
    fn step(&mut self, rules: &Forgetting, step: Step) -> Option<()> {
        match step {
            Step::AskOutcome => {
                self.is_in_doubt().then_some(())?;
                self.proved = if self.is_forgotten { Entry::Aborted } else { Entry::Committed };
            }
            Step::Force => {
                // A machine that was rolled back may have nothing to force, and then asks nobody.
                if !self.is_rolled_back {
                    self.forced = self.proved;
                }
                self.consent = self.consent.map(|it| Consent { is_forced: true, ..it });
            }
            Step::ReleaseRedo => {
                rules.demand(Rule::ReleaseOnlyForcedRedo, self.forced != Entry::Nothing)?;
                self.birth_has_redo = false;
            }
            Step::Fence => {
                (std::mem::take(&mut self.has_gap) && !self.is_rolled_back).then_some(())?;
                if self.birth_has_redo {
                    self.proved = Entry::Committed;
                }
            }
            Step::Consent => {
                rules.demand(Rule::NotInDoubt, !self.is_in_doubt())?;
                rules.demand(Rule::NotInGap, !self.has_gap || self.is_rolled_back)?;
                self.consent = Some(Consent { is_forced: false, is_of_this_term: true });
            }
            Step::Confirm => {
                let consent = self.consent.take()?;
                rules.demand(Rule::ForceFirst, consent.is_forced)?;
                rules.demand(Rule::ConfirmFirst, !self.is_rolled_back)?;
                rules.demand(Rule::SameTerm, consent.is_of_this_term)?;
                self.has_consented = true;
            }
            Step::Forget => {
                self.has_consented.then_some(())?;
                (self.is_forgotten, self.birth_has_redo) = (true, false);
            }
            Step::LoseMemory => {
                (self.proved, self.has_gap) = (self.forced, true);
                self.faults += 1;
                self.begin_term();
            }
            Step::RollBack => {
                self.is_rolled_back = true;
                self.faults += 1;
            }
            Step::NewTerm => self.begin_term(),
        }
        Some(())
    }
}

impl Model for Forgetting {
    type State = Hosts;
    type Action = Step;

    fn init_states(&self) -> Vec<Hosts> {
        vec![Hosts {
            proved: Entry::Voted,
            forced: Entry::Nothing,
            has_gap: false,
            is_rolled_back: false,
            consent: None,
            has_consented: false,
            birth_has_redo: true,
            is_forgotten: false,
            faults: 0,
        }]
    }

    fn actions(&self, hosts: &Hosts, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([AskOutcome, Force, ReleaseRedo, Fence, Consent, Confirm, Forget, NewTerm]);
        if hosts.faults < FAULTS_MAX {
            steps.extend([LoseMemory, RollBack]);
        }
    }

    fn next_state(&self, hosts: &Hosts, step: Step) -> Option<Hosts> {
        let mut hosts = *hosts;
        hosts.step(self, step).map(|()| hosts)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, it: &Hosts| !it.has_lost_the_commit()),
            Property::sometimes("it is forgotten", |_, it: &Hosts| it.is_forgotten),
        ]
    }
}

#[test]
fn no_commit_is_forgotten_while_a_participant_may_need_it() {
    assert_eq!(broken_property(Forgetting { without: None }), None);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for rule in [NotInDoubt, NotInGap, ForceFirst, ConfirmFirst, SameTerm, ReleaseOnlyForcedRedo] {
        assert_eq!(broken_property(Forgetting { without: Some(rule) }), Some(KEPT), "{rule:?}");
    }
}
