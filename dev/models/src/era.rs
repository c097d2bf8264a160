//! Eras: what a reader is shown after a host has lost its lock.
//!
//! Three transactions lock two of three cells each, in any order, and each cell is on a host of its own.
//! If the reader is before the first writer at one cell, and that is before the second writer at the
//! next, the reader must not be shown the second's write at the third. A host may let go of a lock or
//! start again. The run that it replaces may live on, so that is taken to vouch for all that it can.

use stateright::{Model, Property};

use crate::broken_property;

const READER: usize = 0;
/// The hosts of the reader, the first writer and the second.
const HOSTS: [[usize; 2]; 3] = [[0, 2], [0, 1], [1, 2]];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    NewEraOnLettingGo,
    StartAboveCeiling,
    VouchBelowCeiling,
    VouchOnlyForHeldLocks,
    /// A writer's replies are checked like any others, which takes its era to all its hosts.
    CommitOnlyWhenVouched,
}

#[derive(Clone, Copy, Debug)]
struct Eras {
    faults: u8,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    era: u8,
    ceiling: u8,
    holder: Option<usize>,
    /// The last transaction that committed here.
    last: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Txn {
    /// By host, from its reply on.
    vouchers: [Option<u8>; 3],
    follows: [Option<usize>; 3],
    shown: u8,
    committed: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    hosts: [Host; 3],
    txns: [Txn; 3],
    faults: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call { txn: usize, at: usize },
    Vouch { txn: usize, at: usize },
    Commit(usize),
    RaiseCeiling(usize),
    LetGo(usize),
    Restart(usize),
}

impl State {
    /// Whether its owner is handed both replies.
    fn is_vouched(&self, txn: usize) -> bool {
        let Txn { vouchers, shown, .. } = self.txns[txn];
        HOSTS[txn].iter().all(|&at| vouchers[at] >= Some(shown))
    }

    fn shows_a_mix(&self) -> bool {
        let [reader, _, second] = self.txns;
        let is_ring = reader.follows == [None, None, Some(2)] && second.follows[1] == Some(1);
        is_ring && self.is_vouched(READER)
    }
}

impl Eras {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn voucher(&self, Host { era, ceiling, .. }: Host) -> Option<u8> {
        Some(if self.keeps(Rule::VouchBelowCeiling) { era.min(ceiling) } else { era })
    }

    fn may_commit(&self, state: &State, txn: usize) -> bool {
        HOSTS[txn].iter().all(|&at| state.hosts[at].holder == Some(txn))
            && (state.is_vouched(txn) || !self.keeps(Rule::CommitOnlyWhenVouched))
    }
}

impl Model for Eras {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Step>) {
        use Step::*;
        for txn in (0..3).filter(|&txn| !state.txns[txn].committed) {
            actions.extend(HOSTS[txn].iter().flat_map(|&at| [Call { txn, at }, Vouch { txn, at }]));
            actions.extend((txn != READER).then_some(Commit(txn)));
        }
        actions.extend((0..3).map(RaiseCeiling));
        if state.faults < self.faults {
            actions.extend((0..3).flat_map(|at| [LetGo(at), Restart(at)]));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let State { hosts, txns, faults } = &mut next;
        match step {
            Step::Call { txn, at } if txns[txn].vouchers[at].is_none() => {
                hosts[at].holder.replace(txn).is_none().then_some(())?;
                txns[txn].follows[at] = hosts[at].last;
                txns[txn].shown = txns[txn].shown.max(hosts[at].era);
                txns[txn].vouchers[at] = self.voucher(hosts[at]);
            }
            Step::Vouch { txn, at } if txns[txn].vouchers[at].is_some() => {
                let is_held = hosts[at].holder == Some(txn);
                (is_held || !self.keeps(Rule::VouchOnlyForHeldLocks)).then_some(())?;
                hosts[at].era = hosts[at].era.max(txns[txn].shown);
                txns[txn].vouchers[at] = self.voucher(hosts[at]);
            }
            Step::Commit(txn) if self.may_commit(state, txn) => {
                txns[txn].committed = true;
                HOSTS[txn]
                    .iter()
                    .for_each(|&at| (hosts[at].holder, hosts[at].last) = (None, Some(txn)));
            }
            Step::RaiseCeiling(at) => hosts[at].ceiling = hosts[at].ceiling.max(hosts[at].era),
            Step::LetGo(at) => {
                let vouched = txns[hosts[at].holder.take()?].vouchers[at]?;
                if self.keeps(Rule::NewEraOnLettingGo) {
                    hosts[at].era = hosts[at].era.max(vouched + 1);
                }
                *faults += 1;
            }
            Step::Restart(at) => {
                let ceiling = hosts[at].ceiling;
                if let Some(txn) = hosts[at].holder.take() {
                    txns[txn].vouchers[at] = txns[txn].vouchers[at].max(Some(ceiling));
                }
                hosts[at].era = ceiling + u8::from(self.keeps(Rule::StartAboveCeiling));
                *faults += 1;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it is shown no mix", |_, it: &State| !it.shows_a_mix()),
            Property::sometimes("it is shown both writers, in a later era", |_, it: &State| {
                let Txn { follows, shown, .. } = it.txns[READER];
                follows == [Some(1), None, Some(2)] && shown > 0 && it.is_vouched(READER)
            }),
        ]
    }
}

#[test]
fn a_reader_that_has_lost_a_lock_is_shown_nothing_that_came_of_it() {
    assert_eq!(broken_property(Eras { faults: 3, without: None }), None);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    for rule in [
        NewEraOnLettingGo,
        StartAboveCeiling,
        VouchBelowCeiling,
        VouchOnlyForHeldLocks,
        CommitOnlyWhenVouched,
    ] {
        assert!(broken_property(Eras { faults: 3, without: Some(rule) }).is_some(), "{rule:?}");
    }
}
