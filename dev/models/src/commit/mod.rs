//! Commit with takeover, restarts and forgetting: what may happen, and what must hold.
//!
//! This is about how a decision is made and how branches learn of it, so all votes here are plain.
//! [`crate::one_force`] and [`crate::forgetting`] have the votes that come with returns.

mod protocol;

use stateright::{Model, Property};

use self::protocol::{ALL_WORK, Cluster, LEAF, MIDDLE, Step};
use crate::broken_property;

const RESTARTS_MAX: u8 = 2;
const NO_MIX: &str = "nobody ends against the decision";
const WHOLE: &str = "a host commits all its work, once";
const PROGRESS: &str = "a takeover and a question settle every host";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A decision counts only in an entry of the id's own term.
    OwnTerm,
    /// A replica says "aborted" only once it has applied an entry of a later term.
    LaterTermFirst,
    /// A root that has proposed to commit never gives up.
    ProposalIsFinal,
    /// Nor does a branch that is prepared.
    NeverAlone,
    /// Only the branch that did the work may vote.
    Stamps,
    /// A branch that is not prepared aborts, even if it hears that the transaction committed.
    OrphansAbort,
    /// A branch that is prepared takes an abort only from the branch that asked for its vote.
    ObeyOnlyWhoAsked,
    AskBeforeForgetting,
    ForceBeforeNoDoubts,
    /// A branch that a restart finds in doubt may lack later work, so it only waits.
    RecoveredNeverVotes,
    /// A repeated call starts no orphan, which a restart could take for a branch in doubt.
    CallsRunOnce,
}

#[derive(Debug)]
struct Commit {
    without: Option<Rule>,
    /// A restart may find a branch in doubt that never voted, because its birth host is trusted or
    /// its redo was large. Otherwise calls may run twice, and do no harm.
    doubts_before_voting: bool,
}

impl Commit {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_no_mix(&self, cluster: &Cluster) -> bool {
        let committed = cluster.is_committed(self);
        let agrees = |host: &protocol::Host| match committed {
            true => !host.withdrew_vote,
            false => host.committed == [0, 0],
        };
        cluster.hosts.iter().all(agrees)
    }

    fn is_whole(&self, cluster: &Cluster) -> bool {
        let mut hosts = cluster.hosts.iter().zip(ALL_WORK);
        hosts.all(|(host, all)| [[0, 0], [all, 0], [0, all]].contains(&host.committed))
    }

    /// With no help from the root or from a superior.
    fn can_settle(&self, cluster: &Cluster) -> bool {
        let mut cluster = cluster.clone();
        cluster.step(self, Step::TakeOver);
        for host in [LEAF, MIDDLE] {
            cluster.step(self, Step::Inquire(host, cluster.entries()));
        }
        let all_have_it = cluster.hosts.iter().all(|host| host.committed != [0, 0]);
        cluster.is_idle() && (all_have_it || !cluster.is_committed(self))
    }
}

impl Model for Commit {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::new()]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Step>) {
        use Step::*;
        actions.extend([RootGivesUp, RootCrashes, DecisionReplicates, TakeOver, Forget]);
        actions.extend(cluster.messages.iter().copied().map(Deliver));
        for host in [MIDDLE, LEAF] {
            actions.extend([GiveUp(host), Force(host), SayNoDoubts(host)]);
            actions.extend(self.doubts_before_voting.then_some(LogRedo(host)));
            actions.extend((0..=cluster.entries()).map(|applied| Inquire(host, applied)));
            actions.extend((cluster.restarts < RESTARTS_MAX).then_some(Restart(host)));
        }
    }

    fn next_state(&self, cluster: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = cluster.clone();
        cluster.step(self, step).map(|()| cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_MIX, Self::has_no_mix),
            Property::always(WHOLE, Self::is_whole),
            Property::always(PROGRESS, Self::can_settle),
            Property::sometimes(
                "it commits and is forgotten",
                |rules: &Self, cluster: &Cluster| {
                    let latest = cluster.outcome(rules, cluster.entries());
                    cluster.is_committed(rules) && latest == Some(protocol::Outcome::Forgotten)
                },
            ),
        ]
    }
}

#[test]
fn commit_is_atomic_and_never_stranded() {
    for doubts_before_voting in [false, true] {
        assert_eq!(broken_property(Commit { without: None, doubts_before_voting }), None);
    }
}

#[test]
fn every_rule_is_needed() {
    use Rule::*;
    let rules = [OwnTerm, LaterTermFirst, ProposalIsFinal, NeverAlone, Stamps, OrphansAbort];
    for rule in
        rules.into_iter().chain([ObeyOnlyWhoAsked, AskBeforeForgetting, ForceBeforeNoDoubts])
    {
        let model = Commit { without: Some(rule), doubts_before_voting: false };
        assert!(broken_property(model).is_some(), "{rule:?}");
    }
}

#[test]
fn doubt_without_a_vote_needs_two_more() {
    for rule in [Rule::RecoveredNeverVotes, Rule::CallsRunOnce] {
        let model = Commit { without: Some(rule), doubts_before_voting: true };
        assert!(broken_property(model).is_some(), "{rule:?}");
    }
}
