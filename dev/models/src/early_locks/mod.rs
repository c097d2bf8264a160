//! Early locks: a store passes a hot lock on as its handler returns.
//!
//! Plans are born on the host of one hot key. Some first use a cold key on another host. Each then makes its call to the
//! hot store, and with that call the root *allows* the store to pass the lock on. So the root does not know the reply
//! yet, and may abort at any time after. A *taker* gets the lock before the outcomes of those *ahead* of it are known.
//! An *outsider* is an ordinary transaction that is born elsewhere, and writes the hot key.
//!
//! The cold host may restart, and the hot host's machine may be rolled back with its store. Its whole group may lose
//! power in any state: the judges look at every log that could then be elected, which covers a takeover too.
//! What follows that election, and standbys, are in [`takeovers`]. Cold keys beside a rollback are not modelled.

mod steps;
mod takeovers;

use stateright::{Model, Property};

use self::steps::{State, Step};
use crate::broken_property;

const SERIAL: &str = "the commits form one chain of the hot key's values";
const SHOWN: &str = "no owner is shown a write that is lost";
const WHOLE: &str = "no plan commits without its cold key";
const UNMIXED: &str = "no handler sees a mix";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// The root allows only with the plan's last call, when it has all other votes.
    AllowsLast,
    /// Only such a call takes a lock early.
    OutsiderWaits,
    /// A taker's veto stays in the store until those ahead have committed.
    VetoWaits,
    /// A taker's reply names those ahead, and the root decides it only behind their decisions.
    TakerFollows,
    /// A taker's decision is forced, even if it only read.
    TakerIsForced,
    /// The root has the reply proved before it decides, unless rollbacks are ruled out.
    ReplyIsProved,
    /// News still stops a plan whose lock the root has allowed to pass.
    NewsStops,
    /// The store gets an Interrupt before any call that the root makes later.
    InterruptGoesFirst,
    /// An Interrupt withdraws a write that was passed on. To wait for the End is too late.
    InterruptWithdraws,
    /// It also stops all who came after that write.
    InterruptStopsTakers,
    /// A handler that was interrupted passes nothing on, although it was allowed to.
    InterruptRevokes,
    /// A withdrawn write keeps outsiders from its key until its End, which follows the force of its abort.
    WithdrawnKeyStaysLocked,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Write,
    Read,
    /// It reads, and vetoes.
    Veto,
}

#[derive(Clone, Copy, Debug)]
struct Plan {
    work: Work,
    uses_cold_key: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct EarlyLocks {
    plans: &'static [Plan],
    has_outsider: bool,
    may_roll_back: bool,
    /// `machines_are_never_rolled_back` is on, so no reply or vote is proved.
    has_word: bool,
    without: Option<Rule>,
}

impl EarlyLocks {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for EarlyLocks {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.plans.len())]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Step>) {
        actions.extend(Step::all(self.plans.len()));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        next.take(self, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SERIAL, |_, it: &State| it.commits_form_a_chain()),
            Property::always(SHOWN, |_, it: &State| it.all_shown_lasts()),
            Property::always(WHOLE, |_, it: &State| it.no_commit_lacks_its_cold_key()),
            Property::always(UNMIXED, |_, it: &State| !it.has_shown_a_mix),
            Property::sometimes("a taker commits", |model: &Self, it: &State| {
                it.has_told_a_taker || model.plans.len() == 1
            }),
        ]
    }
}

const WRITER: Plan = Plan { work: Work::Write, uses_cold_key: false };
const READER: Plan = Plan { work: Work::Read, uses_cold_key: false };
const VETOER: Plan = Plan { work: Work::Veto, uses_cold_key: false };
const MOVER: Plan = Plan { work: Work::Write, uses_cold_key: true };

fn of(plans: &'static [Plan]) -> EarlyLocks {
    EarlyLocks { plans, ..EarlyLocks::default() }
}

fn beside_an_outsider() -> EarlyLocks {
    EarlyLocks { has_outsider: true, ..of(&[WRITER, WRITER]) }
}

#[test]
fn a_store_may_pass_a_lock_on_as_its_handler_returns() {
    let models = [of(&[MOVER, WRITER, MOVER]), of(&[WRITER, READER, VETOER]), beside_an_outsider()];
    for (model, has_word) in models.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        assert_eq!(broken_property(EarlyLocks { has_word, ..model }), None, "{model:?}");
    }
}

#[test]
fn a_rollback_does_no_harm() {
    let model = EarlyLocks { may_roll_back: true, has_outsider: true, ..of(&[WRITER]) };
    assert_eq!(broken_property(model), None);
}

#[test]
#[ignore = "2.5 million states"]
fn a_rollback_does_no_harm_to_a_taker() {
    assert_eq!(broken_property(EarlyLocks { may_roll_back: true, ..beside_an_outsider() }), None);
}

#[test]
fn a_rollback_needs_two_more_rules_and_no_word_against_it() {
    let model = EarlyLocks { may_roll_back: true, has_outsider: true, ..of(&[WRITER]) };
    for rule in [Rule::ReplyIsProved, Rule::WithdrawnKeyStaysLocked] {
        assert_eq!(broken_property(EarlyLocks { without: Some(rule), ..model }), Some(SERIAL));
    }
    assert_eq!(broken_property(EarlyLocks { has_word: true, ..model }), Some(SERIAL));
}

#[test]
fn every_other_rule_is_needed_with_the_word_on_rollbacks_and_without() {
    use Rule::*;
    let (movers, three) = (of(&[MOVER, MOVER]), of(&[MOVER, WRITER, MOVER]));
    for (rule, model, broken) in [
        (AllowsLast, movers, UNMIXED),
        (OutsiderWaits, beside_an_outsider(), SERIAL),
        (VetoWaits, of(&[WRITER, VETOER]), SHOWN),
        (TakerFollows, of(&[WRITER, WRITER]), SERIAL),
        (TakerIsForced, of(&[WRITER, READER]), SHOWN),
        (NewsStops, of(&[MOVER]), WHOLE),
        (InterruptGoesFirst, movers, UNMIXED),
        (InterruptWithdraws, movers, UNMIXED),
        (InterruptStopsTakers, three, UNMIXED),
        (InterruptRevokes, movers, UNMIXED),
    ] {
        for has_word in [false, true] {
            let model = EarlyLocks { without: Some(rule), has_word, ..model };
            assert_eq!(broken_property(model), Some(broken), "{model:?}");
        }
    }
}
