//! The coordinator log at one participant: trust, the fence, release, withdrawal and restoring.
//!
//! Two transactions lock one key of one server, and vote to their birth hosts. The participant may
//! crash and lose any suffix of its unforced log, also in the middle of a restart. It may be replaced
//! while its old copy goes on serving, since no vote rests on a lease. How ballots reach the root is
//! the subject of [`crate::ballots`].

mod cluster;
mod ledger;
mod participant;

use stateright::{Model, Property};

use self::cluster::{Cluster, Step};
use crate::broken_property;

const DURABLE: &str = "an open server shows the last commit";
const FRESH: &str = "whatever commits has read the last commit";
const PROGRESS: &str = "the server can serve again";

type TxnId = usize;
type Txns<T> = [T; 2];
type Births<T> = [T; 2];
type Term = u8;
type Lsn = u8;

/// A place in the participant's log. A later run's are greater.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
struct Position {
    run: u8,
    lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// An implicit vote waits until the trust in its birth host is forced.
    ForceTrust,
    /// After a withdrawal that is the new record, although the ledger may still show the old one.
    ForceRenewedTrust,
    /// Trust does not cover the transactions of a later term.
    TrustNamesTerm,
    /// Large redo is left out of a vote only once it is forced.
    ForceLargeRedo,
    /// A plain vote logs that it is prepared, even if its redo happens to be forced already.
    LogPlainVotes,
    /// A plain vote that forces nothing is confirmed by the participant's own group.
    ConfirmPlainVotes,

    /// A decision counts only in the transaction's own term.
    DecideInTerm,
    /// So does the confirmation of one that only read.
    ConfirmInTerm,
    /// The root refuses a fenced vote even if that is read-only.
    FenceReaders,

    /// The watermark covers only what is in the ledger.
    ReleaseOnlyForcedRedo,
    /// A new run sends none until what it collected is forced.
    ReleaseAfterRestoring,
    /// Nor does it agree that outcomes are forgotten, or a group dissolved, while it is fencing.
    NoDoubtsAfterFencing,

    /// A withdrawal stops implicit votes at once, before it is forced.
    StopVotingOnWithdrawal,
    /// It logs each branch whose implicit vote stands as prepared.
    LogVotesOnWithdrawal,
    /// And each that was recovered as in doubt.
    LogDoubtsOnWithdrawal,
    /// It names the servers whose locks are not all logged, which a successor keeps closed.
    NameUnloggedLocks,
    /// The withdrawal itself comes after those records.
    WithdrawLast,
    KeepTrustWhileFencing,

    /// A restart keeps the server closed until every trusted group has answered.
    Fence,
    /// A replica answers only if its ledger has passed the trusted term.
    ReplicaIsPastTerm,
    /// The birth host answers only in the run of exactly that term.
    RunIsOfTrustedTerm,
    /// It refuses the earlier votes from then on.
    NoteFence,
    /// It waits for the pending decisions that hold the participant's redo.
    AwaitDecisions,

    /// Records without an end are in doubt if their birth host is trusted.
    InDoubtIfTrusted,
    /// Even those of a plain server, which may have voted implicitly before it last attached.
    InDoubtWhateverTheStyle,
    /// Trust outlasts the restart, so that they still are after the next.
    KeepTrustAfterFencing,
    /// Collected redo is written only if the ledger lacks it.
    SkipLoggedRedo,
    RestoreInLsnOrder,
    /// Before that, each transaction that is in doubt closes the server until it ends.
    CloseBehindDoubts,
    /// Even one that was collected, and is about to get its end.
    CloseBehindCollected,

    /// A server that dies with locks that are not logged stays closed while their votes stand.
    CloseDeadServer,
    /// It cannot be logged as a plain server meanwhile, which a restart would open at once.
    KeepStyleWhileClosed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// Its lock is in no log. So it also stands for volatile state, and for a writer's read locks.
    Reader,
    Writer,
    LargeWriter,
}

#[derive(Clone, Copy, Debug)]
struct Plan {
    kind: Kind,
    birth: usize,
    term: Term,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Crash,
    /// A successor starts, and the old copy goes on.
    Replace,
    ServerDies,
}

/// The transactions, the faults in their order, and what else may happen at any moment.
#[derive(Clone, Copy, Debug)]
struct Scenario {
    without: Option<Rule>,
    txns: Txns<Plan>,
    faults: &'static [Fault],
    starts_trusting: bool,
    withdrawals: u8,
    takes_over: bool,
    votes_plainly: bool,
    forgets: bool,
    changes_style: bool,
}

impl Scenario {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn born_at(&self, birth: usize) -> impl Iterator<Item = TxnId> {
        (0..2).filter(move |&txn| self.txns[txn].birth == birth)
    }

    fn holds(self) {
        assert_eq!(broken_property(self), None);
    }

    fn needs(self, rules: &[Rule]) {
        for &rule in rules {
            let broken = broken_property(Self { without: Some(rule), ..self });
            assert!(matches!(broken, Some(DURABLE | FRESH)), "{rule:?}: {broken:?}");
        }
    }
}

impl Model for Scenario {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        let is_trusted = |birth| self.starts_trusting && self.born_at(birth).next().is_some();
        vec![Cluster::new([0, 1].map(|birth| is_trusted(birth).then_some(0)))]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        cluster.steps(self, steps);
    }

    fn next_state(&self, cluster: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = cluster.clone();
        cluster.step(self, step).map(|()| cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DURABLE, |_, it: &Cluster| it.shows_last_commit()),
            Property::always(FRESH, |_, it: &Cluster| !it.has_stale_commit()),
            Property::always(PROGRESS, |rules, it: &Cluster| it.can_serve_again(rules)),
            Property::sometimes("both commit, through every fault", |rules, it: &Cluster| {
                it.has_committed_all(rules)
            }),
        ]
    }
}

const READER: Plan = Plan { kind: Kind::Reader, birth: 0, term: 0 };
const WRITER: Plan = Plan { kind: Kind::Writer, ..READER };
const RIVAL: Plan = Plan { birth: 1, ..WRITER };

const WRITERS: Scenario = Scenario {
    without: None,
    txns: [WRITER, RIVAL],
    faults: &[Fault::Crash],
    starts_trusting: true,
    withdrawals: 0,
    takes_over: false,
    votes_plainly: false,
    forgets: false,
    changes_style: false,
};
const READER_AND_WRITER: Scenario = Scenario { txns: [READER, RIVAL], ..WRITERS };

#[test]
fn an_old_copy_commits_only_what_its_successor_collects() {
    use Rule::*;
    let faults = &[Fault::Replace, Fault::Crash];
    let scenario = Scenario { faults, takes_over: true, ..WRITERS };
    scenario.holds();
    scenario.needs(&[Fence, ReplicaIsPastTerm, NoteFence, AwaitDecisions, DecideInTerm]);
}

#[test]
fn a_restart_may_be_cut_short_again_and_again() {
    use Rule::*;
    let scenario = Scenario { faults: &[Fault::Crash; 3], ..WRITERS };
    scenario.holds();
    scenario.needs(&[ReleaseOnlyForcedRedo, ReleaseAfterRestoring]);
    scenario.needs(&[InDoubtIfTrusted, KeepTrustAfterFencing]);
    scenario.needs(&[SkipLoggedRedo, RestoreInLsnOrder, CloseBehindDoubts, CloseBehindCollected]);
}

#[test]
fn a_writer_outlasts_the_withdrawal_of_trust() {
    use Rule::*;
    let scenario = Scenario { faults: &[Fault::Crash; 2], withdrawals: 1, ..WRITERS };
    scenario.holds();
    scenario.needs(&[ForceTrust, ForceRenewedTrust, StopVotingOnWithdrawal, WithdrawLast]);
    scenario.needs(&[LogVotesOnWithdrawal, LogDoubtsOnWithdrawal, KeepTrustWhileFencing]);
}

#[test]
fn a_reader_at_an_old_copy_commits_nothing_stale() {
    use Rule::*;
    let replaced = Scenario { faults: &[Fault::Replace], ..READER_AND_WRITER };
    let with_takeovers = Scenario { takes_over: true, votes_plainly: true, ..replaced };
    with_takeovers.holds();
    with_takeovers.needs(&[FenceReaders, ConfirmInTerm, ConfirmPlainVotes]);
    let with_withdrawal = Scenario { withdrawals: 1, ..replaced };
    with_withdrawal.holds();
    with_withdrawal.needs(&[NameUnloggedLocks]);
}

#[test]
fn a_vote_outlasts_its_server() {
    use Rule::*;
    let scenario = Scenario {
        faults: &[Fault::ServerDies, Fault::Crash],
        withdrawals: 1,
        votes_plainly: true,
        changes_style: true,
        ..READER_AND_WRITER
    };
    scenario.holds();
    scenario.needs(&[CloseDeadServer, KeepStyleWhileClosed, InDoubtWhateverTheStyle]);
}

#[test]
fn trust_follows_the_terms_of_a_birth_host() {
    let scenario = Scenario {
        txns: [WRITER, Plan { term: 1, ..WRITER }],
        faults: &[Fault::Replace, Fault::Crash],
        starts_trusting: false,
        takes_over: true,
        ..WRITERS
    };
    scenario.holds();
    scenario.needs(&[Rule::TrustNamesTerm, Rule::RunIsOfTrustedTerm]);
}

#[test]
fn plain_votes_and_large_redo_mix_with_the_rest() {
    let scenario = Scenario {
        txns: [Plan { kind: Kind::LargeWriter, ..WRITER }, RIVAL],
        faults: &[Fault::Crash, Fault::ServerDies],
        withdrawals: 1,
        votes_plainly: true,
        ..WRITERS
    };
    scenario.holds();
    scenario.needs(&[Rule::ForceLargeRedo, Rule::LogPlainVotes]);
}

#[test]
fn no_commit_is_forgotten_before_it_is_restored() {
    let forgetting = Scenario { faults: &[Fault::Crash; 2], forgets: true, ..WRITERS };
    let dissolving = Scenario { takes_over: true, ..forgetting };
    dissolving.holds();
    forgetting.needs(&[Rule::NoDoubtsAfterFencing]);
}

#[test]
#[ignore = "takes minutes"]
fn more_at_once() {
    use Fault::*;
    let busy = Scenario { withdrawals: 1, takes_over: true, votes_plainly: true, ..WRITERS };
    let later = Plan { term: 1, ..WRITER };
    for txns in [[WRITER, RIVAL], [READER, RIVAL], [WRITER, later], [READER, later]] {
        Scenario { txns, faults: &[Replace], forgets: true, ..busy }.holds();
        Scenario { txns, faults: &[Replace, Crash], votes_plainly: false, ..busy }.holds();
        Scenario { txns, faults: &[ServerDies, Crash], changes_style: true, ..busy }.holds();
    }
    Scenario { faults: &[Crash; 3], withdrawals: 2, ..WRITERS }.holds();
}
