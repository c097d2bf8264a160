//! The restart gate of four replicas: what may happen to them, and what must hold.
//!
//! The tests that begin with `by_default` are of the gate as it is without `disks_are_never_restored`. Those that
//! begin with `if_vouchers_are_trusted` add the word on rollbacks.
//! The others are of the rules that both gates share, and of what the one with the timeout survives.

mod protocol;

use stateright::{Model, Property};

use self::protocol::{
    Fault::{self, Replace, Restart, Resume, Revert, RollBack, Wipe},
    Group, HOSTS, OLD_COPY, Replica, Role, Step,
};
use crate::broken_property;

const NOTHING_LOST: &str = "committed logs agree";
const DURABLE: &str = "a majority holds what is committed, or is at the gate to fetch it";
const ONE_LEADER: &str = "a term has one leader";
const PROGRESS: &str =
    "any three replicas can commit, unless an empty one must wait for the fourth";
const NO_RETURN: &str = "an old copy does not pass the gate again once its successor has led";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A replica that starts neither votes nor acknowledges until it has passed the gate.
    Gate,
    HearTwo,
    /// A peer that knows a higher incarnation makes the asker start again above it.
    HigherIncarnation,
    /// No two runs have the same.
    UniqueIncarnation,
    /// A replica that hears of a higher incarnation of itself goes through the gate again.
    StartOverWhenOutranked,
    /// What an incarnation said counts for nothing with those who know of a newer one.
    Void,
    /// The same goes for its answers at the gate.
    VoidAnswers,
    /// A learner adds up only words whose senders knew the same incarnations.
    SameIncarnations,
    /// Those answers bring back what the asker once knew of the others' incarnations.
    LearnIncarnations,
    SpendVote,
    /// The copy includes what its holder does not know to be committed.
    CopyUncommitted,
    /// From the holder, without waiting for a leader.
    CopyDirectly,
    AnswerAtGate,
    /// The answer of a replica that knows itself to be empty does not count.
    IgnoreEmpty,
    /// An empty replica that lacks two answers from past the gate waits for everybody.
    EmptyWaitsForAll,
    /// So does any other, for as long as it takes to hear those who can be heard.
    AllWaitForAll,
    /// An answer from the gate counts only if it was made after all who answered had started.
    AskAgainAfterAnyStart,
    /// A replica that has outbid a rival passes only if there has been no election meanwhile.
    StopIfTermChanged,
    /// Of the fault model: an old disk has at most one other bad disk beside it, and that is an
    /// empty one unless everybody can be heard.
    OneForgetter,
    /// Of the fault model: a replaced copy counts as that one for as long as it runs.
    OldCopyIsForgetter,
    /// Only a current replica leaves proof in its marker.
    MarkOnlyIfCurrent,
    /// A run that resumes ranks just above its forerunner, and so below any successor of that.
    ResumeKeepsCount,
    /// It vouches at once, but votes only after the gate.
    ResumePassesGate,
    /// A start on another machine must be noted by everybody.
    ReplacementHearsAll,
    /// So must the starts after it, until one has passed.
    ReplacementUntilPassed,
    /// Any restart that it learns of voids all its answers, even those of current replicas.
    ReplacementAsksAgain,
    /// The want of a marker does not make a start a replacement.
    RebootIsNoReplacement,
    /// An empty replica that has heard of only two logs needs both to be current.
    LastTwoMustBeCurrent,
    /// A start without a marker hears everybody, since one that vouches may have been rolled back.
    RebootHearsAll,
}

#[derive(Clone, Debug)]
struct Gate {
    without: Option<Rule>,
    /// The faults of a run, in order. Each may strike any replica at any moment.
    faults: Vec<Fault>,
    /// Whom each of them strikes, where that has to be narrowed.
    victims: Vec<usize>,
    campaigns_max: u8,
    check_progress: bool,
    /// A host outside the group hears every acknowledgement too, however long ago its leader gave up.
    has_learner: bool,
    /// No replica is silent for so long that another gives it up.
    everybody_is_heard: bool,
    /// An old copy may take its successor for a dead rival, once, whatever its poll would have shown.
    old_copy_outbids: bool,
    /// It has markers and replacements, and no timeout.
    has_defaults: bool,
    /// Nothing rules out that a machine was rolled back unawares.
    doubts_vouchers: bool,
}

impl Gate {
    fn new(faults: &[Fault], campaigns_max: u8) -> Self {
        let faults = faults.to_vec();
        Self {
            without: None,
            faults,
            victims: Vec::new(),
            campaigns_max,
            check_progress: false,
            has_learner: false,
            everybody_is_heard: false,
            old_copy_outbids: false,
            has_defaults: false,
            doubts_vouchers: false,
        }
    }

    fn with_everybody_heard(self) -> Self {
        Self { everybody_is_heard: true, ..self }
    }

    fn with_outbidding(self) -> Self {
        Self { old_copy_outbids: true, ..self }
    }

    fn with_learner(self) -> Self {
        Self { has_learner: true, ..self }
    }

    fn without(self, rule: Rule) -> Self {
        Self { without: Some(rule), ..self }
    }

    fn with_progress(self) -> Self {
        Self { check_progress: true, ..self }
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn tolerates(&self, group: &Group, victim: usize, fault: Fault) -> bool {
        let old_copy_runs = group.replicas[OLD_COPY].role != Role::Stopped;
        let others = (0..HOSTS).filter(|&it| it != victim).map(|it| &group.replicas[it]);
        let (empty, old): (Vec<&Replica>, _) =
            others.filter(|it| it.forgot).partition(|it| it.disk.empty);
        let is_bearable = match (fault, empty.len(), old.len()) {
            (_, 0, 0) | (Wipe, _, 0) | (Wipe, 0, 1) | (RollBack, 1, 0) => true,
            (RollBack, 0, 1) => self.everybody_is_heard,
            _ => false,
        };
        if self.has_defaults {
            // Any two bad disks, or any number of which at most one is not known to be bad.
            let unknown = old.len() + usize::from(fault != Wipe);
            return matches!(fault, Restart | Resume) || unknown < 2 || empty.len() + old.len() < 2;
        }
        let clash = !is_bearable || old_copy_runs && self.keeps(Rule::OldCopyIsForgetter);
        fault == Restart || !clash || !self.keeps(Rule::OneForgetter)
    }

    /// Whether some replica has only `dead` and those that may be old to ask for a second voucher.
    fn must_wait_for(&self, group: &Group, dead: usize) -> bool {
        let live = || (0..HOSTS).filter(|&it| it != dead).map(|it| &group.replicas[it]);
        if self.has_defaults {
            let is_replaced = self.faults.contains(&Replace) && live().any(|it| it.replaces);
            let unproven_max = usize::from(!self.doubts_vouchers);
            return is_replaced || live().filter(|it| !it.vouches()).count() > unproven_max;
        }
        live().any(|it| it.disk.empty) && live().filter(|it| it.role == Role::AtGate).count() > 1
    }

    /// Whether the others commit a new entry, if `dead` stays away and nothing more fails.
    fn can_commit_without(&self, group: &Group, dead: Option<usize>) -> bool {
        let live: Vec<_> = (0..HOSTS).filter(|&host| Some(host) != dead).collect();
        let others = |me| live.iter().copied().filter(move |&host| host != me);
        let mut group = group.clone();
        for _round in 0..4 {
            for &me in &live {
                let peers: Vec<_> = others(me).collect();
                for &peer in &peers {
                    group.step(self, me, Step::Ask(peer));
                }
                if group.replicas[me].role == Role::Leader {
                    self.exchange(&mut group, me, peers);
                }
            }
        }
        let best = *live.iter().max_by_key(|&&it| group.replicas[it].disk.log).expect("three live");
        let term = group.replicas.iter().map(|it| it.disk.term).max().expect("four replicas");
        while group.replicas[best].disk.term <= term {
            if group.step(self, best, Step::Campaign).is_none() {
                return false;
            }
        }
        self.exchange(&mut group, best, others(best).collect());
        self.exchange(&mut group, best, others(best).collect());
        group.committed >> (term + 1) == 1
    }

    fn exchange(&self, group: &mut Group, me: usize, peers: Vec<usize>) {
        group.promises.clear();
        for peer in peers {
            group.step(self, peer, Step::Receive(group.replicas[me].request()));
        }
        if let (Some(&first), Some(&second)) = (group.promises.first(), group.promises.last()) {
            group.step(self, me, Step::Count(first, second));
        }
    }
}

impl Model for Gate {
    type State = Group;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Group> {
        vec![Group::new()]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<(usize, Step)>) {
        for (me, replica) in group.replicas.iter().enumerate() {
            let mut offer = |step| actions.push((me, step));
            match replica.role {
                Role::Stopped => continue,
                Role::AtGate | Role::Follower => {}
                Role::Candidate | Role::Leader => {
                    for second in &group.promises {
                        group
                            .promises
                            .range(..second)
                            .for_each(|&it| offer(Step::Count(it, *second)));
                    }
                }
            }
            (0..=OLD_COPY).for_each(|peer| offer(Step::Ask(peer)));
            group.requests.iter().for_each(|&request| offer(Step::Receive(request)));
            if group.campaigns < self.campaigns_max {
                offer(Step::Campaign);
            }
            let is_victim = self.victims.get(group.faults as usize).is_none_or(|&it| it == me);
            match self.faults.get(group.faults as usize).filter(|_| is_victim) {
                Some(Resume) if me == OLD_COPY && replica.vouches() => {
                    [Step::Stop, Step::Suffer(Resume)].into_iter().for_each(offer);
                }
                _ if me == OLD_COPY => offer(Step::Stop),
                Some(&fault) if self.tolerates(group, me, fault) => offer(Step::Suffer(fault)),
                _ => {}
            }
        }
    }

    fn next_state(&self, group: &Group, (me, step): (usize, Step)) -> Option<Group> {
        let mut group = group.clone();
        group.step(self, me, step).map(|()| group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, group: &Group| !group.diverged),
            Property::always(DURABLE, |_, group: &Group| {
                let holds =
                    |it: &&Replica| it.forgot || it.disk.log & group.committed == group.committed;
                group.replicas[..HOSTS].iter().filter(holds).count() > HOSTS / 2
            }),
            Property::always(ONE_LEADER, |_, group: &Group| !group.two_leaders),
            Property::always(PROGRESS, |gate: &Gate, group| {
                let can_spare = |dead| {
                    let awaited = gate.must_wait_for(group, dead);
                    gate.can_commit_without(group, (!awaited).then_some(dead))
                };
                !gate.check_progress || (0..HOSTS).all(can_spare)
            }),
            Property::always(NO_RETURN, |_, group: &Group| !group.old_copy_returned),
        ]
    }

    /// Two copies could outbid each other for ever. With an election, the second bid is left out.
    fn within_boundary(&self, group: &Group) -> bool {
        !self.old_copy_outbids
            || group.replicas.iter().all(|it| it.starts() + self.campaigns_max <= 3)
    }
}

fn holds(faults: &[Fault], campaigns_max: u8) {
    assert_eq!(broken_property(Gate::new(faults, campaigns_max)), None);
}

#[test]
fn it_is_safe_through_two_elections() {
    holds(&[RollBack], 2);
}

#[test]
fn it_is_safe_when_replicas_forget_one_after_another() {
    holds(&[RollBack, RollBack], 1);
    holds(&[RollBack, RollBack, RollBack], 0);
}

#[test]
fn it_is_safe_when_a_replica_forgets_while_another_is_at_the_gate() {
    holds(&[Restart, RollBack, RollBack], 0);
}

#[test]
fn it_is_safe_with_two_empty_disks_or_an_old_copy() {
    holds(&[Wipe, Wipe], 0);
    holds(&[Replace, RollBack], 0);
}

#[test]
fn it_is_safe_with_an_old_disk_beside_an_empty_one() {
    for faults in [[RollBack, Wipe], [Wipe, RollBack]] {
        assert_eq!(broken_property(Gate::new(&faults, 0).with_progress()), None);
    }
}

#[test]
fn it_is_safe_with_two_old_disks_if_everybody_is_heard() {
    let gate = Gate::new(&[RollBack; 2], 0).with_everybody_heard();
    assert_eq!(broken_property(gate), None);
}

#[test]
#[ignore = "it takes several minutes"]
fn two_bad_disks_are_safe_through_an_election_or_a_third_fault() {
    let heard = [Gate::new(&[RollBack, RollBack, Wipe], 0), Gate::new(&[RollBack; 2], 1)];
    let unheard = [
        Gate::new(&[RollBack, Wipe, Wipe], 0),
        Gate::new(&[Wipe, RollBack, RollBack], 0),
        Gate::new(&[RollBack, Wipe], 1),
    ];
    for gate in heard.map(Gate::with_everybody_heard).into_iter().chain(unheard) {
        assert_eq!(broken_property(gate), None);
    }
}

#[test]
fn an_old_copy_may_outbid_a_successor_that_has_not_led() {
    assert_eq!(broken_property(Gate::new(&[Replace], 0).with_outbidding()), None);
    let gate = Gate::new(&[Replace], 1).with_outbidding();
    assert_eq!(broken_property(gate.clone()), None);
    assert_eq!(broken_property(gate.without(Rule::StopIfTermChanged)), Some(NO_RETURN));
}

#[test]
fn a_learner_may_add_up_words_that_name_the_same_incarnations() {
    let once = [RollBack, Wipe, Replace].map(|fault| Gate::new(&[fault], 1));
    let twice = [
        [RollBack; 2],
        [Wipe; 2],
        [RollBack, Wipe],
        [Wipe, RollBack],
        [Restart, RollBack],
        [Replace, RollBack],
    ];
    let twice = twice.map(|faults| Gate::new(&faults, 0));
    let two_old_disks = Gate::new(&[RollBack; 2], 0).with_everybody_heard();
    let bid = Gate::new(&[Replace], 0).with_outbidding();
    for gate in once.into_iter().chain(twice).chain([two_old_disks, bid]) {
        assert_eq!(broken_property(gate.with_learner()), None);
    }
    let careless = Gate::new(&[RollBack], 0).with_learner().without(Rule::SameIncarnations);
    assert_eq!(broken_property(careless), Some(DURABLE));
}

#[test]
fn any_three_replicas_can_always_go_on() {
    let one = [RollBack, Wipe, Replace].map(|fault| Gate::new(&[fault], 1));
    let two = [Restart, RollBack, Wipe].map(|fault| Gate::new(&[Restart, fault], 0));
    for gate in one.into_iter().chain(two).chain([Gate::new(&[RollBack, RollBack], 0)]) {
        assert_eq!(broken_property(gate.with_progress()), None);
    }
}

#[test]
fn every_rule_for_safety_is_needed() {
    let cases: [(Rule, &[Fault]); 12] = [
        (Rule::Gate, &[RollBack]),
        (Rule::HearTwo, &[RollBack]),
        (Rule::Void, &[RollBack]),
        (Rule::CopyUncommitted, &[RollBack]),
        (Rule::UniqueIncarnation, &[RollBack, RollBack]),
        (Rule::HigherIncarnation, &[RollBack, RollBack, RollBack]),
        (Rule::LearnIncarnations, &[RollBack, RollBack, RollBack]),
        (Rule::VoidAnswers, &[Restart, RollBack, RollBack]),
        (Rule::IgnoreEmpty, &[RollBack, Wipe]),
        (Rule::EmptyWaitsForAll, &[RollBack, Wipe]),
        (Rule::OneForgetter, &[RollBack, RollBack]),
        (Rule::OldCopyIsForgetter, &[Replace, RollBack]),
    ];
    for (rule, faults) in cases {
        assert_eq!(broken_property(Gate::new(faults, 0).without(rule)), Some(DURABLE), "{rule:?}");
    }
    for rule in [Rule::AllWaitForAll, Rule::AskAgainAfterAnyStart] {
        let gate = Gate::new(&[RollBack, RollBack, Wipe], 0).with_everybody_heard().without(rule);
        assert_eq!(broken_property(gate), Some(DURABLE), "{rule:?}");
    }
    let gate = Gate::new(&[RollBack, RollBack], 1).without(Rule::SpendVote);
    assert_eq!(broken_property(gate), Some(ONE_LEADER));
}

#[test]
fn every_rule_for_progress_is_needed() {
    for rule in [Rule::CopyDirectly, Rule::AnswerAtGate, Rule::StartOverWhenOutranked] {
        let gate = Gate::new(&[Restart, RollBack], 0).with_progress().without(rule);
        assert_eq!(broken_property(gate), Some(PROGRESS), "{rule:?}");
    }
}

fn trusting(faults: &[Fault], campaigns_max: u8) -> Gate {
    Gate { has_defaults: true, ..Gate::new(faults, campaigns_max).with_everybody_heard() }
}

fn by_default(faults: &[Fault], campaigns_max: u8) -> Gate {
    Gate { doubts_vouchers: true, ..trusting(faults, campaigns_max) }
}

#[test]
fn by_default_any_two_faults_are_safe_and_it_waits_only_where_it_must() {
    assert_any_two_faults_are_borne(by_default);
}

#[test]
fn if_vouchers_are_trusted_any_two_faults_are_safe_and_it_waits_less() {
    assert_any_two_faults_are_borne(trusting);
}

fn assert_any_two_faults_are_borne(gate: fn(&[Fault], u8) -> Gate) {
    let pairs = [
        [RollBack, RollBack],
        [RollBack, Resume],
        [Resume, Resume],
        [Resume, Restart],
        [Resume, Wipe],
        [Replace, RollBack],
        [Replace, Wipe],
        [Replace, Resume],
    ];
    for faults in pairs {
        assert_eq!(broken_property(gate(&faults, 0).with_progress()), None, "{faults:?}");
    }
    assert_eq!(broken_property(gate(&[Revert], 1)), None);
}

#[test]
fn if_vouchers_are_trusted_every_rule_is_needed() {
    let cases: [(Rule, &[Fault], &[usize]); 7] = [
        (Rule::MarkOnlyIfCurrent, &[RollBack, Resume, RollBack], &[1, 1, 3]),
        (Rule::ResumeKeepsCount, &[Replace, Resume, RollBack], &[1, OLD_COPY, 3]),
        (Rule::ResumePassesGate, &[Revert], &[]),
        (Rule::ReplacementHearsAll, &[Replace, RollBack], &[0, 3]),
        (Rule::ReplacementUntilPassed, &[Replace, Restart, RollBack], &[0, 0, 3]),
        (Rule::ReplacementAsksAgain, &[Replace, RollBack, RollBack], &[0, 1, 3]),
        (Rule::LastTwoMustBeCurrent, &[RollBack, Wipe, Wipe], &[0, 1, 2]),
    ];
    for (rule, faults, victims) in cases {
        let gate = Gate { victims: victims.to_vec(), ..trusting(faults, 0) };
        assert_eq!(broken_property(gate.clone()), None, "{rule:?}");
        assert_eq!(broken_property(gate.without(rule)), Some(DURABLE), "{rule:?}");
    }
    let gate = trusting(&[Restart], 0).with_progress();
    assert_eq!(broken_property(gate.clone()), None);
    assert_eq!(broken_property(gate.without(Rule::RebootIsNoReplacement)), Some(PROGRESS));
}

#[test]
fn by_default_a_machine_that_is_cloned_or_set_back_is_safe_beside_a_bad_disk() {
    for machine in [Fault::Clone, Revert] {
        for faults in [[machine, RollBack], [RollBack, machine], [machine, Wipe], [Wipe, machine]] {
            assert_eq!(broken_property(by_default(&faults, 0)), None, "{faults:?}");
        }
        let careless = by_default(&[machine, RollBack], 0).without(Rule::RebootHearsAll);
        assert_eq!(broken_property(careless), Some(DURABLE), "{machine:?}");
    }
}

/// A VM generation does not show such a clone, so it is no reason to trust them.
#[test]
fn if_vouchers_are_trusted_a_clone_that_boots_loses_a_commit_beside_a_bad_disk() {
    assert_eq!(broken_property(trusting(&[Fault::Clone], 0)), None);
    assert_eq!(broken_property(trusting(&[Fault::Clone, RollBack], 0)), Some(DURABLE));
}

#[test]
#[ignore = "it takes several minutes"]
fn if_vouchers_are_trusted_it_is_safe_with_a_third_fault_or_an_election() {
    let gates = [
        trusting(&[Resume, RollBack, RollBack], 0),
        trusting(&[RollBack, Resume, RollBack], 0),
        trusting(&[RollBack, RollBack, Resume], 0),
        trusting(&[Resume, RollBack, Wipe], 0),
        trusting(&[Wipe, RollBack, Wipe], 0),
        trusting(&[Resume, Resume, Restart], 0).with_progress(),
        trusting(&[Resume, RollBack], 1),
        trusting(&[RollBack, Resume], 1),
    ];
    for gate in gates {
        assert_eq!(broken_property(gate), None);
    }
}
