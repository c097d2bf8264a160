//! Ballots and the states of a branch: when the root may decide, and a branch abort alone.
//!
//! A root and two subordinates make a few calls in every possible graph: nested, side by side, in
//! cycles, back to the root, and late, while they vote. An *implicit* vote carries its redo, and a *plain*
//! one has forced it. A return may carry the first kind, and an answer to `Prepare` either.
//!
//! That the redo in a decision finds its way back to a host that has crashed
//! is the subject of [`crate::one_force`], as are rollbacks.

mod tree;

use stateright::{Model, Property};

use self::tree::{Step, Tree};
use crate::broken_property;

const NO_MIX: &str = "nobody aborts what commits";
const WHOLE: &str = "all the work of a commit is durable";
const PROGRESS: &str = "without a fault it is decided";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A branch whose last ballot was a vote does not abort alone, until it is called or asked again.
    PreparedNeverAbortsAlone,
    /// A host whose branch has changed its stamp has lost work, which aborts the transaction.
    Stamps,
    /// Ballots overtake each other, so the one with the highest position counts.
    Positions,
    /// A branch passes on the ballots that it has received.
    RelayBallots,
    /// It returns only after the calls that it made for that, and votes only with none outstanding.
    AnswerAfterOwnCalls,
    /// The force for a plain vote starts again if a late call has come meanwhile.
    ForceAfterLastCall,
    /// The root decides only when the latest ballot of every host is a vote.
    AwaitEveryVote,
    /// And only when every `Prepare` is answered, although a late call may bring that vote sooner.
    AwaitEveryPrepare,
    /// A chained transaction begins with a ballot without a vote for each host that it inherits.
    ChainAsksEveryHost,
}

#[derive(Clone, Copy, Debug)]
struct Ballots {
    without: Option<Rule>,
    calls: usize,
    faults: u8,
    /// It has inherited locks on both subordinates, one of which is below the other.
    is_chained: bool,
}

impl Ballots {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn needs(self, rules: &[Rule]) {
        for &rule in rules {
            let broken = broken_property(Self { without: Some(rule), ..self });
            assert!(matches!(broken, Some(NO_MIX | WHOLE)), "{rule:?}: {broken:?}");
        }
    }
}

impl Model for Ballots {
    type State = Tree;
    type Action = Step;

    fn init_states(&self) -> Vec<Tree> {
        vec![Tree::new(self)]
    }

    fn actions(&self, tree: &Tree, steps: &mut Vec<Step>) {
        tree.steps(self, steps);
    }

    fn next_state(&self, tree: &Tree, step: Step) -> Option<Tree> {
        let mut tree = tree.clone();
        tree.step(self, step).map(|()| tree)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_MIX, |_, tree: &Tree| !tree.has_mix()),
            Property::always(WHOLE, |_, tree: &Tree| tree.is_whole()),
            Property::eventually(PROGRESS, |_, tree: &Tree| tree.is_decided_or_struck()),
            Property::sometimes("it commits on both kinds of vote", |_, tree: &Tree| {
                tree.commits_on_both_kinds_of_vote()
            }),
        ]
    }
}

const UNCHAINED: Ballots = Ballots { without: None, calls: 3, faults: 1, is_chained: false };
const CHAINED: Ballots = Ballots { calls: 2, is_chained: true, ..UNCHAINED };

#[test]
fn any_graph_of_calls_commits_whole_or_not_at_all() {
    assert_eq!(broken_property(UNCHAINED), None);
}

#[test]
fn a_chained_transaction_commits_whole_or_not_at_all() {
    assert_eq!(broken_property(CHAINED), None);
    CHAINED.needs(&[Rule::ChainAsksEveryHost]);
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    UNCHAINED.needs(&[
        PreparedNeverAbortsAlone,
        Stamps,
        Positions,
        RelayBallots,
        AnswerAfterOwnCalls,
    ]);
    UNCHAINED.needs(&[ForceAfterLastCall, AwaitEveryVote, AwaitEveryPrepare]);
}

#[test]
#[ignore = "takes minutes"]
fn with_one_more_call_and_fault() {
    for model in [UNCHAINED, CHAINED] {
        assert_eq!(broken_property(Ballots { calls: model.calls + 1, faults: 2, ..model }), None);
    }
}
