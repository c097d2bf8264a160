//! Followers that complete a handover without their leader, while disks are lost or rolled back in turn.
//!
//! Replica 0 leads the first term, and proposes the handover. Its appends and the followers' news of it
//! may arrive at any time, or never. Any majority may elect a leader for the second term. A gate hears
//! one replica after another, and every message carries the incarnations that its sender knew.
//!
//! A follower that has once *taken* the handover takes part from then on: at the gate, in a later term, and
//! from a disk that was restored to that moment.

use stateright::{Model, Property};

use crate::broken_property;

const ENDED: &str = "a handover that is completed is in every later leader's log";

const LEADER: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The leader stores the handover before it sends it.
    LeaderStoresFirst,
    /// A follower takes it only while it is in the handover's term.
    SameTerm,
    /// And past the gate, in the incarnation that the handover names.
    SameRun,
    /// And while it knows of no later incarnation of the leader, whether that stays or leaves.
    SameLeader,
    /// The followers must be all but one of a majority.
    Majority,
}

#[derive(Clone, Copy, Debug)]
struct Completion {
    replicas: usize,
    restarts: u32,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Replica {
    holds: bool,
    has_taken: bool,
    is_in_second_term: bool,
    /// Whose second incarnations it knows of. Sets of replicas are bits.
    knows: u8,
    /// At the gate, whom it has heard.
    heard: Option<u8>,
    /// What it knew when it said that it holds the handover.
    told: Option<u8>,
    holders: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    replicas: Vec<Replica>,
    is_sent: bool,
    restarted: u8,
    has_bad_disk: bool,
    votes: u8,
    candidate_knows: u8,
    is_completed: bool,
    is_overwritten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Sound,
    Empty,
    /// From when it took the handover.
    Restored,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Store,
    Send,
    Append(usize),
    Take(usize),
    Tell(usize),
    /// The news arrives, and a follower that lacks the handover copies it.
    Hear {
        from: usize,
        to: usize,
    },
    Complete(usize),
    Restart {
        replica: usize,
        disk: Disk,
    },
    Answer {
        from: usize,
        to: usize,
    },
    /// For a candidate that lacks the handover.
    Vote(usize),
}

impl Completion {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> u32 {
        self.replicas as u32 / 2 + 1
    }

    /// One after another, and each once.
    fn may_restart(&self, state: &State, replica: usize) -> bool {
        state.restarted.count_ones() < self.restarts
            && state.restarted & 1 << replica == 0
            && state.replicas.iter().all(|it| it.heard.is_none())
    }

    fn may_take(&self, state: &State, replica: usize) -> bool {
        let own = state.replicas[replica];
        let ignored = u8::from(!self.keeps(Rule::SameLeader)) << LEADER
            | u8::from(!self.keeps(Rule::SameRun)) << replica;
        replica != LEADER
            && own.holds
            && own.knows & !ignored == 0
            && !(own.is_in_second_term && self.keeps(Rule::SameTerm))
    }

    /// False if the message is from an incarnation that the receiver knows to be over.
    fn admit(state: &mut State, from: usize, knows: u8, to: usize) -> bool {
        let own = &mut state.replicas[to];
        let is_stale = own.knows & !knows & (1 << from | 1 << to) != 0;
        own.knows |= knows;
        !is_stale
    }
}

impl Model for Completion {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { replicas: vec![Replica::default(); self.replicas], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        actions.extend([Step::Store, Step::Send]);
        for to in 0..self.replicas {
            actions.extend([Step::Append(to), Step::Tell(to), Step::Complete(to), Step::Vote(to)]);
            let disks = [Disk::Sound, Disk::Empty, Disk::Restored];
            actions.extend(disks.map(|disk| Step::Restart { replica: to, disk }));
            actions.push(Step::Take(to));
            for from in (0..self.replicas).filter(|&from| from != to) {
                actions.extend([Step::Hear { from, to }, Step::Answer { from, to }]);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let leader = state.replicas[LEADER];
        let leads = leader.knows & 1 << LEADER == 0 && !leader.is_in_second_term;
        match step {
            Step::Store => next.replicas[LEADER].holds |= leads,
            Step::Send => {
                next.is_sent |= leads && (leader.holds || !self.keeps(Rule::LeaderStoresFirst));
            }
            Step::Append(to) => {
                let is_taken = to != LEADER && Self::admit(&mut next, LEADER, 0, to);
                let own = &mut next.replicas[to];
                own.holds |=
                    state.is_sent && is_taken && own.heard.is_none() && !own.is_in_second_term;
            }
            Step::Take(by) if self.may_take(state, by) => next.replicas[by].has_taken = true,
            Step::Tell(from) if state.replicas[from].has_taken => {
                next.replicas[from].told = Some(state.replicas[from].knows);
            }
            Step::Hear { from, to } => {
                Self::admit(&mut next, from, state.replicas[from].told?, to).then_some(())?;
                next.replicas[to].holds |= state.replicas[from].holds;
                // One follower stands for all that count, since they differ only in their names.
                next.replicas[to].holders |= u8::from(to == 1) << from;
            }
            Step::Complete(by) if state.replicas[by].has_taken => {
                let count = 2 + state.replicas[by].holders.count_ones();
                next.is_completed |=
                    count + u32::from(!self.keeps(Rule::Majority)) >= self.majority();
            }
            Step::Restart { replica, disk } if self.may_restart(state, replica) => {
                let (own, has_bad_disk) = (state.replicas[replica], disk != Disk::Sound);
                let disk = match disk {
                    Disk::Sound => own,
                    Disk::Empty => Replica::default(),
                    Disk::Restored if !own.has_taken => return None,
                    Disk::Restored => {
                        Replica { holds: true, has_taken: true, ..Replica::default() }
                    }
                };
                next.replicas[replica] = Replica {
                    knows: disk.knows | 1 << replica,
                    heard: Some(0),
                    told: own.told,
                    ..disk
                };
                next.restarted |= 1 << replica;
                next.has_bad_disk |= has_bad_disk;
            }
            Step::Answer { from, to } => {
                let (other, own) = (state.replicas[from], &mut next.replicas[to]);
                let heard = own.heard? | 1 << from;
                own.holds |= other.holds;
                own.knows |= other.knows;
                own.is_in_second_term |= other.is_in_second_term;
                let needed = self.replicas as u32 - self.majority() + 1;
                own.heard = Some(heard).filter(|heard| heard.count_ones() < needed);
                next.replicas[from].knows |= 1 << to;
            }
            Step::Vote(by) if !state.replicas[by].holds && state.replicas[by].heard.is_none() => {
                next.replicas[by].is_in_second_term = true;
                // The candidate voids the vote of an incarnation that this voter knows to be over.
                let knows = state.replicas[by].knows;
                next.votes = state.votes & !(knows & !state.candidate_knows) | 1 << by;
                next.candidate_knows |= knows;
                next.is_overwritten |= next.votes.count_ones() >= self.majority();
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ENDED, |_, it: &State| !(it.is_completed && it.is_overwritten)),
            Property::sometimes("it is completed beside a bad disk", |_, it: &State| {
                it.is_completed && it.has_bad_disk
            }),
        ]
    }
}

#[test]
fn followers_complete_only_a_handover_that_no_leader_can_lack() {
    for (replicas, restarts) in [(3, 3), (4, 2), (5, 1)] {
        assert_eq!(broken_property(Completion { replicas, restarts, without: None }), None);
    }
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for (rule, replicas) in
        [(LeaderStoresFirst, 3), (SameTerm, 5), (SameRun, 5), (SameLeader, 5), (Majority, 5)]
    {
        let model = Completion { replicas, restarts: 1, without: Some(rule) };
        assert_eq!(broken_property(model), Some(ENDED), "{model:?}");
    }
}
