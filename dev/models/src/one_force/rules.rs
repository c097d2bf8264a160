//! The rules of the protocol. Each is a switch, so that a test can show what happens without it.

macro_rules! rules {
    ($($(#[$doc:meta])* $rule:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Rule {
            $($(#[$doc])* $rule,)*
        }

        pub const ALL: &[Rule] = &[$(Rule::$rule,)*];
    };
}

rules! {
    // Proofs and elections.

    /// An entry is proved once three of the four replicas have it in memory.
    ProofTakesThree,
    /// A replica rejects a log that forks from its own within one term.
    Checksum,
    /// A blank replica rejects every term in which it may have acknowledged.
    BlankRejectsItsTerm,
    /// So a replica has a term on its disk before it acknowledges anything in that term.
    TermIsSyncedFirst,
    /// The ward's own replica is blank too, after it has lost its memory.
    WardCanBeBlank,
    /// A blank replica is whole again only once it holds a forced entry of a later term.
    WholeOnlyOnceForced,
    /// A term opens with a gap unless three of its voters are whole.
    ThreeWholeVoters,

    // Leading again without a restart.

    /// The ward stops if the elected log has records that it does not know.
    ElectedLogIsOwn,
    /// It proposes the records that the election dropped again, in order.
    TailIsProposedAgain,
    /// A decision counts only if it lands in the term of its transaction.
    DecisionCountsInItsTerm,
    /// So a root that outlives its term takes the outcome from the ledger.
    RootAsksLedger,

    // Calls and returns.

    /// A host runs each call at most once in a term.
    CallRunsOnce,
    /// A call is for one term of its callee.
    CallNamesCalleesTerm,
    /// The root writes a record of each call to another host, and shows no reply that depends on
    /// the call until that record is proved.
    CallsAreRecorded,
    /// That holds for the first call too.
    FirstCallIsRecorded,
    /// It shows no reply while a ballot has taken a call that no record and no other ballot names.
    Accounting,
    /// A return whose redo cannot travel is used only once it is forced.
    HeavyBallotIsForced,
    /// A ballot's id covers its content and the log before it.
    BallotIdHasChecksum,

    // Branches.

    /// A branch with a ballot keeps its locks until it hears the outcome.
    VoterNeverEndsAlone,
    /// So does a branch that has made a call.
    CallerNeverEndsAlone,
    /// After a restart it takes its read locks again too.
    ReadLocksOutlastRestart,
    /// It commits only if the outcome names one of its ballots.
    UnnamedBranchIsUndone,
    /// It undoes whatever it has done after that ballot.
    LaterWorkIsUndone,
    /// A server that cannot undo a part of a branch gets one more call before the commit, `Prepare`.
    ServerWithoutUndoIsPrepared,
    /// Its branch takes no call after that.
    PreparedBranchTakesNoCalls,
    /// The ballot that answers it is accounted for like any other.
    PrepareIsAccountedFor,

    // Decisions.

    /// A commit that has changed something is forced before anybody hears of it.
    WritersDecisionIsForced,
    /// A commit that has only read is proved first. It needs no disk.
    ReadersDecisionIsProved,
    /// An abort is forced first.
    AbortIsForced,
    /// The owner waits for that force too.
    OwnerHearsOfAbortOnceForced,
    /// A root sends the outcome only once it has the returns of its cancelled calls, or has given up.
    RootAwaitsCancels,
    /// A stopped handler returns on the same terms.
    HandlerAwaitsCancels,
    /// The return of a refused or cancelled call needs a proof like any other.
    RefusalIsProved,
    /// A ward that is asked about an id that it has yet to issue ends its term.
    UnissuedIdEndsTerm,

    // News.

    /// The first entry of a term publishes that the earlier terms are closed.
    NewTermIsNews,
    /// Whoever gives up on a cancel publishes that, in the callee's row.
    GivingUpIsNews,
    /// Each entry holds the news, so a restart keeps it.
    NewsIsLogged,
    /// A root aborts when the term of a callee's ballot closes.
    RootDependsOnTerms,
    /// That holds for the ballots that come from further below too.
    RootDependsOnTermsBelow,
    /// A handler stops when the term of a ballot that has reached it closes.
    HandlerDependsOnTerms,
    /// A root's call carries the terms that the root depends on.
    CallCarriesTerms,
    /// A handler's call carries those of its branch.
    NestedCallCarriesTerms,
    /// A call is for one lap of its callee.
    CallNamesCalleesLap,
    /// A handler's call also carries the laps of the calls above it.
    NestedCallCarriesLaps,

    // Custody.

    /// A decision holds the redo of the ballots that it names.
    DecisionHoldsRedo,
    /// A voter reports a ballot as settled only once the end of its branch is forced.
    SettledMeansForced,
    /// It reports nothing from a ledger that has a gap.
    NothingSettlesInGap,

    // The fence.

    /// A gap stays in the ledger through later terms, until a fence has mended it.
    GapLastsUntilMended,
    /// The record of that counts only in the term that wrote it, not when it is proposed again.
    MendedCountsInItsTerm,
    /// In a gap the ward takes no calls.
    NoCallsInGap,
    /// A ward that never stopped fences too, since it may have been rolled back.
    LiveWardFences,
    /// A fence asks every group, even the ward's own.
    FenceAsksOwnGroup,
    /// A group answers only once it has forced the news of the ward's new term.
    FenceIsForced,
    /// An answer counts only for the term that asked.
    FenceAnswerNamesTerm,
    /// The missing redo is applied in the order of its first positions.
    RedoInOrder,
    /// A ballot at or below the ledger's mark is not missing, unless it is in doubt.
    Mark,
    /// The ledger lists the ballots beyond the mark that have committed. They are not missing either.
    CommitsBeyondMarkAreListed,
    /// The mark is a position that was known to be forced.
    MarkIsForced,
    /// It does not move while the ledger has a gap.
    MarkRestsInGap,
}

/// All rules, less those that a test has removed.
#[derive(Clone, Copy, Default)]
pub struct Rules {
    removed: u128,
}

impl Rules {
    pub fn without(self, rule: Rule) -> Self {
        Self { removed: self.removed | 1 << rule as u32 }
    }

    pub fn has(self, rule: Rule) -> bool {
        self.removed & 1 << rule as u32 == 0
    }
}
